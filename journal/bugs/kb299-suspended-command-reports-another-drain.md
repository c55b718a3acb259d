# KB299: a suspended `drain` or `rollout` took a later drain's result for its own

**Found by** a model testing the operator's tools.

**Symptom.** The command was suspended, and an operator ran `undrain` and a canary. `drain` then exited with 0, and `rollout` stopped the
serving node: 137 connections were lost, and none was reported.

**Cause.** A node reports its latest drain, and the client accepted any successful end.

**Fix.** `Client::run_drain` reports a cancellation if a drain without a limit ends with `limit_reached`, or if the client has missed 0.4 s
and the node is no longer drained.

**Test.** `drain_controls::suspended_client_takes_no_later_state_for_the_result_of_its_drain`.

**Cost.** One status request after such a delay. An `undrain` after the command has its result is still not noticed.
