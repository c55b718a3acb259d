# KB248: a target's group balancing hid rooms from a long drain's recall

**Found by** a model looking for the mistake of [KB146](kb146-balancing-hides-connections-from-recall.md) elsewhere.

**Symptom.** In a simulated drain with a timeout of 70 s, the router lost its path to the target after 50 s. The source took back 0 and 3 of
21 members, in two seeds. After 20 s, or without load on the target, it took back all. It was not tried with real processes.

**Cause.** A busy or full worker gave a room to another worker 10 s after its arrival. A source's query follows that move for only 30 s, and
then finds the room absent.

**Fix.** A group that has ever moved stays on its worker while any node is draining, as a connection does. Both seeds then took back all 21.

**Test.** `room_recalls::rooms_stay_on_the_worker_that_a_recall_asks_while_their_source_drains` in the simulator.

**Cost.** While a node drains, a busy worker can give away only groups that have never moved. Not measured.
