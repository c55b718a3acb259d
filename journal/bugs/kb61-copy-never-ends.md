# The copy of a download on many streams never ended

- **Found by** a model testing handoffs. A download on 90 streams filled a link of 100 Mbit/s for the whole drain, and was neither moved nor refused.
- **Cause.** Each stream may buffer 4 KiB despite the throttle, so no pass became short, and a copy had no limit but the target's silence.
- **Fix.** After four throttled passes, a pass within a quarter of the stall budget allows the freeze. Without one for 2 s, the copy is refused as `stall_budget`.
- **Rejected.** Removing the 4 KiB: small messages on other streams would then wait behind the download.
- **Tests.** `copy_whose_passes_never_become_short_ends_in_a_freeze_within_the_budget` and `copy_whose_passes_exceed_the_budget_is_refused`.
- **Cost.** Such a connection's freeze includes one pass of up to 52 ms.
