# `keys retire connection-id` never succeeded while members joined rooms

- **Found by** a model testing clients. With 3,000 members who changed rooms, `retire` failed after 2 minutes, although every old ID had been replaced in the first second.
- **Cause.** It waited for an instant at which no connection was in a handoff or replacing IDs, and for two passes without any activation. Each join broke both.
- **Fix.** A connection remembers the config ID of each of its IDs, also across handoffs. Only connections that may have an ID of another key, and their activations, count.
- **Test.** `moved_client_that_has_only_ids_of_the_active_key_delays_no_retirement`.
- **Cost.** An optional snapshot field of 2 bytes for each ID, and one in the admin API. An ID that has passed through `f22cd66` counts as old until it is retired.
