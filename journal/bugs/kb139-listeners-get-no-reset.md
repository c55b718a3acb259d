# KB139: silent clients got no reset after a crash at peak

**Found by** a model checking the system on overloaded machines.

**Symptom.** 38 clients that only listened waited for their idle timeout.

**Cause.** By reading: a router repeated each such client's header once, 50 ms after the verdict, and then forgot the client. An overloaded node can
drop that packet, or get it before its worker has the verdict. The original run was not repeated, so another cause is possible.

**Fix.** The router repeats it after 2 s and 8 s too. Three resets stay within QUIC's amplification limit.

**Test.** `crashes::clients_that_only_listen_are_reset_although_their_first_triggers_are_lost`.

**Cost.** Up to two more resets for each client of a crashed node.
