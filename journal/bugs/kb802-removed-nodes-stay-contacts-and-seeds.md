# KB802: removed nodes stay contacts and seeds (fixed)

**Found by** replacing all nodes of `init` with joined ones, by three simultaneous `remove` commands.

**Symptoms.** `admin.toml` listed only removed nodes, so no command reached the site. After all members had restarted, no room could be created.

**Causes.** Each command edited the file from the members that it had listed before its drain. And a directory of groups starts only when every seed is up.

**Fix.** Removals take turns on a lock of the file's directory, list the members again, and add only serving nodes. A removed address is no absent seed.

**Test.** `site_whose_seeds_are_removed_at_once_stays_reachable_and_has_rooms_after_a_restart`.
