# KB331: the order of groups ended too early

**Found by** a model reviewing the fix of [KB312](kb312-small-rooms-take-the-slots-of-a-large-room.md).

**Symptom.** SIGTERM still closed a room that had fitted: beside a room that fitted nowhere, as the third of three large rooms, and after
its return from a target without replies.

**Cause.** Only the largest group counted. The free slots came from heartbeats that omitted the groups that had just moved. The rest started
before those groups were confirmed.

**Fix.** The largest group that fits a target has priority. Departures that no heartbeat shows count as waiting connections, and each size
waits for the confirmations of the previous one.

**Test.** The three in `controller/tests/group_order.rs`.

**Cost.** A round trip to the clients for each size, within the same 3 s. Each status lists the groups' sizes (not measured).
