# KB369 (partly open): a silent client's acknowledged chats were discarded

**Found by** a model checking clients' records. `f22cd66` has it too.

**Symptom.** A client sent JOIN, CHAT and LEAVE for 8 rooms of one healthy node, saw them acknowledged, and was offline for 12 s. Two joins failed, and their chats reached no room.
A client whose close was lost had the same result.

**Cause.** [KB194](kb194-closed-client-cannot-change-worker.md)'s: a connection changes its worker only once its client has confirmed the latest move. That fix covers only a close that arrives.

**Fix.** A join that has waited 3 s moves within its node without a confirmation. That excludes a connection whose client has not confirmed its arrival from another node.

**Failed attempt.** The first fix had no such exception. A model reviewing it found that the worker change hid the connection from its source's recall. With a target that drops its replies, and a round trip of 0.5 s
or a source that paused for 3.5 s, up to 10 of 10 clients were lost.

**Still open.** A client that is silent when it reaches another node cannot join a room on that node's other workers. The finder's script with a cut-off node still lost a chat in 1 of 2 runs.
No test shows that. The failed attempt's loss has only the reviewer's script, which now passes 4 of 4 runs, and a test of the transport's condition.

**Failed attempt at a test.** The simulator's clients do not pipeline their requests, so its scenario passed without the fix.

**Test.** `room_joins::chats_of_a_client_that_acknowledges_nothing_reach_the_rooms_of_other_workers` failed in 20 of 20 runs before, and in 0 of 240 after.

**Cost.** Each such join takes 3 s.
