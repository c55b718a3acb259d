# KB440: the speed of an unused interface made SIGTERM close connections

**Found by** a model auditing the assumptions about Linux.

**Symptom.** With the default route on an unused device of 10 Mbit/s, idle `relay` nodes counted as full, and SIGTERM closed 43 of 51 connections.

**Cause.** The bandwidth was the speed of the first route to destination 0, read once, whatever its mask, the policy rules and the reply mode.

**Fix.** Every 5 s the node asks the kernel for the route from its service address to the internet, or in `relay` mode from its site address to a seed.
`bandwidth_mbit_s` overrides the result, and the refusal names that key.

**Still open.** In `direct` mode, clients behind a more specific route on another interface need the key. Sampling the replies' destinations would find them,
but an idle target has none.

**Test.** `bandwidth::bandwidth_is_that_of_the_interface_that_replies_take`.
