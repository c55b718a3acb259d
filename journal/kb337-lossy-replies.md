# KB337 (open): a target whose direct replies are lossy passes every check

**Found by** a model reviewing the fix of KB1. Earlier builds have it too.

**Symptom.** In `direct` mode, a target lost 50 to 55% of its packets to clients, and none within the site. `drain` exited with 0, and the moved clients stalled for up to 5.1 s in 8 of 8 runs.
One run lost a connection that had an idle timeout of 5 s. At 60 to 70%, the confirmations failed the target.

**Cause.** Loss probes stay inside the site, and one acknowledged packet confirms a client.

**Not attempted.** A fix must compare the clients' loss on the target with their loss on the source, which needs new fields in the target's reports.
A threshold on the target's loss alone would refuse healthy drains of clients with lossy paths.

**Test.** `lossy_targets::known_issue_drain_avoids_a_target_whose_direct_replies_are_lossy`.
