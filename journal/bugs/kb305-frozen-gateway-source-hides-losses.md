# KB305: a freeze of a gateway's source hid the clients that it closed

**Found by** a model reviewing the fix of KB294.

**Symptom.** The source's machine froze for 12 s in mid-drain. About 70 of 200 clients were closed, because their connector had given them
up, and `drain` exited with 0.

**Cause.** The limit of 5 s for applications with dependencies applied only to targets.

**Fix.** It applies to the source's own pauses too, and so to an upgrade in place.

**Test.** `pauses::pause_of_5_seconds_is_a_possible_loss_if_connections_have_dependencies`.

**Cost.** A pause of 5 s gives status 6 even if every session survives it, as it does when only the process stops.
