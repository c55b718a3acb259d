# KB82: a verdict and a declared death did not outlive a rolling restart

**Found by** a model testing routing and crashes.

**Symptom.** After a rollout, none of 16 returning clients of a crashed node was reset, and a paused node that had been declared dead
rejoined.

**Cause.** Only the census's coordinator told new members of a verdict, and nobody told them of a death.

**Fix.** Every member sends its verdicts, and the deaths of processes that have no successor, to the monitored peers that started later.
Both carry their age, so that restarts do not prolong them, and an old death starts no new census.

**Tests.** `restarts::verdict_outlives_a_rolling_restart_and_expires_on_time` and
`restarts::declared_node_is_told_of_its_death_after_a_rolling_restart`.

**Cost.** For 10 minutes after a crash, a new member gets the verdict from each neighbour and router. Two new fields, which f22cd66 ignores.
