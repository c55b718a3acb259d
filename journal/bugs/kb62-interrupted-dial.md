# An interrupted dial left two nodes with different link keys

- **Found by** two models, testing groups and deployment. A dry run's dial was cut after the listener had installed its key. Joins between the two nodes then failed until the next drain.
- **Cause.** Each end had some key, so neither dialled again.
- **Fix.** A worker that gets a message under a key that it lacks asks its controller for a dial. That repairs a mismatch of any cause, when it first matters.
- **Tests.** `message_under_a_key_that_only_its_sender_has_is_reported` and `requested_dial_is_made_once_and_checks_the_dependencies`.
- **Cost.** The first join or message after such a fault waits for a status and a dial, about 0.4 s by the intervals.
