# KB302: a pause hid the loss of clients with a shorter idle timeout than the others

**Found by** a model reviewing the fixes of [KB178](kb178-pause-hides-losses.md) and [KB202](kb202-paused-source-hides-losses.md).

**Symptom.** After a pause of 12 s, 20 clients with an idle timeout of 5 s had timed out beside 200 with 60 s. `drain` and `upgrade` exited
with 0.

**Cause.** The pause was compared with the idle timeouts of the connections that moved. The others ended when the process woke.

**Fix.** After a pause of 3 s, any connection that ends by its idle timeout sets `has_unknown_losses`.

**Test.** `pauses::idle_timeouts_after_a_pause_are_a_possible_loss`.

**Cost.** A client that had vanished anyway gives status 6 after such a pause too.
