# After an upgrade in place, the interim address stayed a required seed

- **Found by** a model testing groups. Upgraded nodes that had to found the directory waited for an address that was in no file, and no room could be created.
- **Cause.** The new node adds its interim node to its seeds in order to find it, and founding needs a live member at every seed.
- **Fix.** That address stands for the node's own machine, so the directory does not wait for it.
- **Test.** `upgrade_in_place_that_removes_an_absent_seed_lets_rooms_be_created`.
- **Cost.** None.
