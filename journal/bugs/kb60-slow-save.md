# A slow `save` was repeated for the whole drain

- **Found by** a model testing handoffs. A state of 768 MiB stalled its worker 20 times for up to 750 ms, and the drain blamed the target.
- **Cause.** No prediction counted `save`, and its time counted as the target's silence, after which the copy was retried at once.
- **Fix.** A state without pages is not saved if it exceeds 1 MiB for each ms of the stall budget. A copy or freeze whose call took the whole budget is retried after 1 s, 8 s and then 30 s.
  Both are refused as `stall_budget`. The first delay is short, because a pause of the process looks the same.
- **Tests.** `state_too_large_for_the_stall_budget_is_never_saved_unless_it_has_pages` and `save_that_exceeds_the_budget_is_repeated_rarely_and_refused_for_that`.
- **Cost.** A state of over 210 MiB without `save_pages` is refused, even on a machine that would have been fast enough. A `save` that is slow for another reason still stalls its worker, three times in a drain of 30 s.
