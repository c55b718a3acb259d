# KB442: a reload kept a replaced shared library

**Found by** a model auditing the assumptions about Linux.

**Symptom.** After an update of `libgcc_s`, `systemctl reload` exited with 0, and the deleted library stayed mapped.

**Cause.** `upgrade --if-needed` compared only the program's own file.

**Fix.** A node or router looks for a deleted library in its own mappings whenever it reports its program's ID. The command cannot do that, because the
process is not dumpable. Comparing both processes' libraries would fail for those that only one has loaded, such as a resolver's.

**Test.** `upgrade::libraries::reload_replaces_a_process_only_once_its_library_has_been_replaced`.
