# KB362: `drain --limit` ran to its timeout while clients kept arriving

**Found by** a model testing histories, and the second cause by the model that fixed the first.

**Symptom.** With a room of 600 and 25 new clients a second, `drain --limit 500` exited with 4 after its 10 s, although everything that fitted had moved.

**Cause.** A drain that cannot reach its limit ends after rounds in which nothing moves, and a round ends when no confirmation is pending. The node still serves.
So its workers kept admitting new clients, and clients that left to join a room on another node kept some confirmation pending.

**Fix.** A limited drain moves only the connections and groups that a worker has listed within its first second, in any round. It does not wait for the
confirmation of a join, unless that is overdue. The worker follows the join after the drain as at any other time.

**Failed attempt.** The first change alone ended the finder's drains in 1.4 to 1.9 s. With 200 short-lived clients in 100 rooms, 3 of 3 still timed out.

**Tests.** `drain::limited_drain_admits_no_new_connection_after_a_second_in_any_round` and `limited_drain_waits_for_its_own_confirmations_and_not_for_those_of_joins`.

**Cost.** A limited drain of over 1 s moves fewer than its limit if only later arrivals could fill it. It keeps a set of the worker's keys until it ends.
