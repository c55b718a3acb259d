# KB48: WebTransport members that left kept a room from freezing

**Found by** a model testing groups.

**Symptom.** With one member leaving every 125 ms, the room never moved, and SIGTERM closed it after 30 s.

**Cause.** A connection stayed for 200 ms after its session's end. It was still a member, and the layer's `can_freeze` was false.

**Fix.** The worker now runs that delay (`Connection::shut_down`), and so knows that the connection has ended. A member that must end on
this worker leaves its group when the group is checked for a freeze. After the application's own `close` it leaves at once.

**Tests.** `session_end::group_moves_while_its_members_end_their_sessions`.

**Cost.** The first version also removed members with unread input, which was KB169.
