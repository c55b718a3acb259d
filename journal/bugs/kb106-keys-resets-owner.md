# KB106: `keys` reset a file's owner and mode

**Found by** a model testing the operator's tools.

**Symptom.** After root ran `keys add`, the keyring of a node of another user belonged to root with mode 0600. The node could neither reload
nor restart.

**Cause.** The atomic write created a new file with a fixed mode. It also replaced a symbolic link, and left its target stale.

**Fix.** `StagedFile` gives the new file the old one's owner, group and mode, without access for other users if it is secret, and follows
symbolic links. If it cannot keep the owner of a file that not all users may read, it fails before any change. `certificate issue` uses it
too.

**Test.** `keyrings::saved_keyring_keeps_its_owner_mode_and_symbolic_link`.

**Cost.** None.
