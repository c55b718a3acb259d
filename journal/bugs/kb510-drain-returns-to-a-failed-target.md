# KB510: a drain took a connection back to a target that could not reach its client

**Symptom.** A node could not reach one client, and passed it on. The next node drained to the first 50 ms later. With a round trip of 300 ms, that client timed out.

**Cause.** [KB371](kb371-join-returns-to-a-failed-target.md)'s: it arrived as a client that had been silent before, which both checks excuse. Only joins waited for the confirmation.

**Fix.** A drain holds a connection that has arrived silent, and its group, until the client has confirmed this node, or for four probe timeouts. It does not wait shortly before a close.

**Failed attempt.** Holding every unconfirmed arrival delayed chained drains until the first source recalled its connections, although it had no other target.
Holding open handshakes too made msquic time out in the interop suite's `handshake_before_flight`, through KB662.

**Test.** `connection_that_leaves_a_node_unconfirmed_does_not_stay_on_a_target_that_cannot_reach_it` lost that client before.
