# KB290: connections that a cancelled drain had closed could never move

**Found by** a model testing clients, as a lead. After `drain --on-timeout close` and `undrain`, a closed connection with unread input stayed through every later drain.

**Cause.** It kept the mark of a node that is about to stop, which forbids a move and shortens the wait for its input.

**Fix.** The end of a drain removes that mark.

**Test.** `unread_input::unread_input_moves_after_a_cancelled_drain_has_closed_its_connection`.

**Cost.** One pass over a worker's connections at the end of each drain (not measured).
