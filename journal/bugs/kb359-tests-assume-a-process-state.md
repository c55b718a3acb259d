# KB359: tests assumed the state of another process

**Found by** a model repeating CI's tests while random threads were stopped for 20 to 200 ms, and reading them.

**Symptom.** `main_process_is_named_again_after_a_rollback_to_the_previous_release` lost its supervisor in 4 runs, because the stop interrupted a read that has
a timeout. A SIGCHLD can do the same. The other three cases come from the code, and none has been seen to fail.

| Cause | Fix |
|---|---|
| Four readers of `NOTIFY_SOCKET` took `EINTR` for a failure | `receive_notification` reads again |
| `Member::pause` returned while the process could still run | It waits until the process has stopped |
| Gateway tests called the connector before it had to be listening | `GatewaySite` waits for its status |
| Prometheus got an ephemeral port that another socket could take first | It gets a reserved port |

**Tests.** No assertion has changed.

**Cost.** None.
