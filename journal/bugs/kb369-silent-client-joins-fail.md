# KB369: a silent client's acknowledged chats were discarded

**Found by** a model checking clients' records. `f22cd66` has it too.

**Symptom.** A client sent JOIN, CHAT and LEAVE for 8 rooms of one healthy node, saw them acknowledged, and was offline for 12 s. Two joins failed, and their chats reached no room.
A client whose close was lost had the same result.

**Cause.** [KB194](kb194-closed-client-cannot-change-worker.md)'s: a connection changes its worker only once its client has confirmed the latest move. That fix covers only a close that arrives.

**Fix.** A join that has waited 3 s moves within its node without a confirmation. That excludes an arrival from another node whose client sends but acknowledges nothing. A recall follows any other to its new worker.

**Failed attempt.** The first fix had no such exception. A model reviewing it found that the worker change hid the connection from its source's recall. With a target that drops its replies, and a round trip of 0.5 s
or a source that paused for 3.5 s, up to 10 of 10 clients were lost.

**Second fix.** The exception at first covered every unconfirmed arrival, so a client that was silent during a drain could not join the rooms of its target's other workers.

**Failed attempt at a test.** The simulator's clients do not pipeline their requests, so its scenario passed without the fix.

**Test.** `room_joins::chats_of_a_client_that_acknowledges_nothing_reach_the_rooms_of_other_workers` failed in 20 of 20 runs before, and in 0 of 240 after.

**Cost.** Each such join takes 3 s.
