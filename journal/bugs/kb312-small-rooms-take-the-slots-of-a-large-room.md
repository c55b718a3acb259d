# KB312: small rooms used up the slots that a large room needed

**Found by** a model checking clients' histories.

**Symptom.** A node had a room of 150 and 300 members of small rooms, and four empty peers with a limit of 200. SIGTERM closed all 150 with
500 slots free.

**Cause.** The plan checked the largest group only at the start. The small rooms then spread evenly over the targets.

**Fix.** If the other connections could leave every target a slot short, the workers queue only the largest groups, for the targets that
have their slots, and then the next size (`controller/group_order.rs`). That ends with the risk, or after 3 s.

**Test.** `losses::small_rooms_do_not_take_the_slots_that_a_large_room_needs`. Without the fix, each of its seeds loses the large room.

**Cost.** On a site that is near its connection limits, the other connections wait for up to 3 s. A group whose copy takes longer can still
lose its slots, and the order does not find every packing that exists.
