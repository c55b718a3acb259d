# KB612: a handoff made BBR keep a standing queue

**Symptom.** A download that moved while its path had a queue kept that queue. After a fall from 50 to 5 Mbit/s and three drains, the median round trip of its client's
datagrams was 1,008 ms over 24 s, and 118 ms without the drains. With more datagrams than a link of 1 Mbit/s carries, they arrived 1,114 ms old, and 378 ms without.

**Cause.** After a freeze, the first RTT sample replaced the minimum, because the target's path may be longer. That sample included the queue.

**Fix.** The minimum stays. The detector of RTT jumps, which starts from the smoothed RTT, notices a longer path. Across the drains, those medians are now 80 and 380 ms.

**Tests.** `handoff_does_not_take_a_standing_queue_for_the_path`, `download_keeps_its_rate_after_a_handoff_to_a_longer_path`.
