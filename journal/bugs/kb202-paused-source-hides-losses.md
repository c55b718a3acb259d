# KB202: `drain` exited with 0 after a pause of the source had lost clients

**Found by** a model fixing [KB178](kb178-pause-hides-losses.md), in the simulator.

**Symptom.** The source paused for 5.5 s during its drain, against an idle timeout of 5 s. It then moved the dead connections, and was safe to stop with 31 of 40 `unconfirmed` and no loss.

**Cause.** A drain followed only its targets' outages.

**Fix.** The controller measures the intervals between its polls while the node has connections. One of 3/4 of a moved connection's idle timeout sets `has_unknown_losses`.

**Test.** `losses::losses_are_unknown_if_the_source_pauses_with_connections_for_their_idle_timeout`.

**Cost.** A pause between 3/4 of the idle timeout and all of it, or such a jump of the monotonic clock, gives status 6 even if every client survives.
