# KB169: a drain removed a WebTransport member from its room before its input was read

**Found by** a model reviewing the fixes of KB32 and KB48.

**Symptom.** A member sent 150 chat messages, got their ACK and ended its session. A drain within the close delay left the room with 38.

**Cause.** The fix of KB48 made every member in its close delay leave its group, so that the group could freeze.

**Fix.** If the client has ended the session, the check for a handoff ends the delay. The member then moves with its group, as a closed
connection.

**Tests.** `unread_input::member_that_has_ended_its_session_moves_with_its_group_until_its_input_is_read`.

**Cost.** Such a client gets CONNECTION_CLOSE up to 200 ms earlier. Towards `8a0f9d9` or `f22cd66`, which cannot take a closed connection,
the member still leaves its group first.
