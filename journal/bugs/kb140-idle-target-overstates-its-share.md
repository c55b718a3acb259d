# KB140: an idle target announces more CPU time than it gets (partly fixed)

**Found by** a model testing an idle target beside three busy loops.

**Symptom.** The target announced 85% spare. The drain overloaded it, stalled clients for up to 417 ms, and was refused after 2.3 s.

**Cause.** A worker learns its share only from its own waits, and an idle one hardly waits.

**Fix.** [The load grows in steps](kb13-part-of-a-core.md), and the worker [remembers its share](kb143-sigterm-oscillates.md). In 3 of 3 real runs no client then stalled over 300 ms, and none moved back.
Before, 2 of 5 had stalls.

**Not built.** A busy loop that measures the share would show it before the drain. It would cost every idle node CPU time, or else delay every drain by the time of the measurement.

**Still open.** The refusal still comes after connections have moved: `known_issue_idle_target_announces_more_than_its_share_of_a_core`.
