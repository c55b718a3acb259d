# A group without `estimate_state_size` did not move in 30 s

- **Found by** a model testing handoffs. A group of 200 members with 36 KiB each stayed until SIGTERM closed it.
- **Cause.** A freeze ended at the first member whose state exceeded its estimate, so each attempt learned one size. States of 8 to 32 KiB were never learned, and all travelled in the freeze.
- **Fix.** Every save records its size. The limit of 32 KiB for unexpected states applies to the whole group, and an attempt that exceeds it measures the other members, up to 64 MiB in all.
- **Test.** `members_without_an_estimate_are_all_measured_in_one_attempt_and_copied`, with 12 and 36 KiB.
- **Cost.** Such a group is saved once more for each move.
