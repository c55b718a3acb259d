# KB55: messages to a closing WebTransport session were `Delivered` and never handled

**Found by** a model testing groups.

**Symptom.** About 19 messages were reported as `Delivered` after a player's close capsule.

**Cause.** The layer discarded notices while the connection lingered, and the worker answered for any established connection that it had
handled the message.

**Fix.** The worker passes messages only to a connection that has not ended, and answers for the others that they were not handled.

**Tests.** `session_end::message_to_an_ended_session_is_delivered_only_if_it_is_handled`.

**Cost.** None.
