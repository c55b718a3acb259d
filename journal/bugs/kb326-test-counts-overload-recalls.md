# KB326: a test of a target without replies also counted the recalls from a healthy one

**Found by** a model repeating CI's tests on busy cores.

**Symptom.** `drain_avoids_a_target_whose_replies_are_dropped` failed in 1 of 185 runs at 12 copies on 4 cores, with `returned` at 66 instead of 16.

**Cause.** The test was wrong. `returned` covers every target. The healthy one was overloaded, so the drain took a quarter of its connections back, as designed.

**Fix.** The test bounds the faulty target's own count of arrivals by 16. The same bound on `returned` holds unless the source has logged an overloaded target.

**Not changed.** At 16 copies on 4 cores, 3 of 231 runs still fail, and none lost a client. In one, the overload refused the drain. In two, the faulty target got 18 and 24
connections. By reading, a worker waits 20 ms after a failure for the controller's verdict, and then fills its window again.

**Cost.** None.
