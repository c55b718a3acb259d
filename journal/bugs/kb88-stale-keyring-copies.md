# KB88: `keys` skipped the members' copies, and a reload accepted retired keys

**Found by** a model testing the operator's tools.

**Symptom.** After the main keyring had been saved with CRLF or a comment, or after an interrupt, every step exited with 0 and left the
copies unchanged. Installing a member's directory later brought the retired keys back, and the node lost every connection.

**Cause.** A copy was replaced only if its bytes equalled the old main file's, and after that file. A reload accepted any valid keyring.

**Fix.** `keys` compares keys, not bytes. It replaces every copy that shares a key with the main file, and fails before any change if one
shares none. It stages all files before it renames any, and renames the main file last, so a step that was killed can be run again. A reload
refuses a keyring that lacks both the running active key and the running newest key. Requiring only some common key was rejected: a file
from before `add` shares the old key with a member that has activated the new one, and cuts it off.

**Test.** `keys::copies_follow_whatever_their_format_or_step`, `keys::copy_with_unrelated_keys_is_named_and_nothing_changes` and
`keys::reload_refuses_a_keyring_from_before_a_rotation`.

**Cost.** A member that has missed a whole rotation needs a restart, not a reload.
