# KB214: an unused service address made every join between two nodes fail

**Found by** a model testing groups.

**Symptom.** Node 2 had another IPv6 service address than node 1, and the joins of IPv4 clients failed after 5 s.

**Cause.** The fix of KB58 excluded a node for any mismatch that it does not check itself.

**Fix.** The result is kept for each address family.

**Test.** `node_with_another_ipv6_service_address_is_a_join_target_for_ipv4`.

**Cost.** None.
