# KB120: an unrelated connector's failure blocked handoffs

**Found by** a model testing the gateway. A name led to a second connector, which was down. The target refused the sessions of the first, and SIGTERM lost 5 of 5.

**Cause.** While the named connector did not answer, the target assumed that it might be the one, and never dialed the address in the handoff.

**Fix.** The target dials that address unless a reachable connector has the session's ID.

Two tests gave the target a wrong address for the name, and expected a refusal: that was this bug. They keep their assertions, and now the
source's address is unreachable for the target too (`links::give_owner_a_private_path`). The dry run names that address.

**Test.** `connectors::session_moves_while_the_connector_that_now_has_its_name_is_down`.

**Cost.** None known.
