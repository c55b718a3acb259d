# KB247: a shutdown that waited for a peer forgot what had died with its target

**Found by** a model running simulated shutdowns.

**Symptom.** After SIGTERM the only target took 21 connections and died. The source served again until its deadline, and then reported `unrecovered` 0 and no unknown losses.

**Cause.** The wait cancelled the workers' drain, so the next round reset their counts for each target. During the wait the source did not follow its targets either.
A drain that had begun to close connections reset the counts alike, if it was the last node for a while.

**Fix.** The wait only pauses the workers' drain, and the targets are followed throughout. A closing drain starts no further round.

**Test.** `losses::shutdown_that_waits_for_a_peer_counts_what_died_with_its_earlier_target`. The closing drain's case was found by reading, and has no test.

**Cost.** None is known.
