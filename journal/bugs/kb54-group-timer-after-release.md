# A group's timer fired twice after a RELEASE

- **Found by** two models, testing groups and deployment. After a released handoff, `handle_timer` ran twice for one deadline.
- **Cause.** The restored group replaced its entry, but the deadline from before the freeze stayed in the worker's timer set. The two differed by microseconds.
- **Fix.** `Groups::insert` first removes the earlier entry with its timer and members. A released join likewise keeps its deadline, which used to start again.
- **Test.** `timer_of_a_group_fires_once_after_a_release`. Its first form passed without the fix, because the harness's clock made both deadlines equal.
- **Cost.** None.
