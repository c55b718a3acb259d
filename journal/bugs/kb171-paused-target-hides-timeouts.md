# KB171: a target that returned from a pause hid the timeouts of its clients

**Found by** a model reviewing the fixes of the confirmation.

**Symptom.** After a pause of 5.5 s, 100 of 100 confirmed clients had timed out, and `drain` exited with 0.

**Cause.** A target that returned within 5 s of its removal from the member table left no trace.

**Fix.** An outage of 3/4 of a moved connection's idle timeout sets `has_unknown_losses`.

**Test.** `losses::losses_are_unknown_if_a_target_returns_after_its_clients_idle_timeout`.

**Cost.** Such a drain exits with 6 even if every client has survived.
