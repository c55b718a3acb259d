# A panic in `Group::can_freeze` blocked the drain

- **Found by** a model testing groups. The group panicked at each retry, and the drain timed out as `application_delayed`.
- **Cause.** The check before a freeze caught the panic and took it for `false`. `estimate_state_size` had the same handling.
- **Fix.** Both run through `call_group`, like every other callback, so a panic ends the group and closes its members.
- **Test.** `panic_in_can_freeze_ends_the_group`.
- **Cost.** None.
