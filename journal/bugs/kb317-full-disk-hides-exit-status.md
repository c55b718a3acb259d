# KB317: with its output on a full disk, `upgrade` exited with 1 after it had succeeded

**Found by** a model testing the operator's tools.

**Symptom.** `upgrade >> node.log 2>&1` exited with 1, which means refused or undone, while the new process served. `drain` and `undrain` did the same.

**Cause.** The error of writing the final line became the command's error. It could also replace status 6, and kept `rollout` from removing its state file.

**Fix.** Each command whose status reports an action or a check keeps that status, and writes the error and the lost line or JSON object to
standard error. Queries and dry runs still exit with 1, because their text is their result.

**Test.** `upgrade::full_disk::failed_write_does_not_replace_the_exit_status_of_an_action`.

**Cost.** After a failed write, a script can get status 0 with an empty `--json` output.
