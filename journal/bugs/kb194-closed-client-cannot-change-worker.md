# KB194: a closed client's acknowledged chats were discarded

**Found by** a model testing groups.

**Symptom.** A client sent JOIN, CHAT and LEAVE for six rooms, saw them acknowledged, and closed. 13 to 18 of 60 chats reached no room.

**Cause.** A connection moves to another worker of its node only when its client has confirmed the latest move, which a closed client never
does. The join failed after 5 s, and `rooms` ignores a CHAT outside a room.

**Fix.** A closed connection needs no confirmation, because no source takes it back.

**Test.** `room_joins::acknowledged_chats_of_a_closed_client_reach_the_rooms_of_every_worker`.

**Cost.** None.
