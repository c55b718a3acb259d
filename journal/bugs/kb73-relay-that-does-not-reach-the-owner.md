# KB73: a cut link's packets went to a relay that did not work

**Found by** a model testing routing and crashes.

**Symptom.** Behind ECMP with a cut link, 29 to 54 of 100 connections timed out if the first relay was a stopped router, or did not reach
the owner.

**Cause.** Packets for an unreachable node always took the first entry of a fixed list, and a dead router stayed at its head for an hour.

**Fix.** The relay is the member whose confirmations keep the node in the table, so it has just heard both ends. Another confirming member
replaces it after 300 ms without a confirmation, or at once if it drains. Silent routers come last in the list that repeated messages go
through.

**Tests.** `cut_links::relay_of_a_cut_link_reaches_both_ends_and_is_replaced_when_it_stops` and
`handoffs::records_for_an_unreachable_node_avoid_a_silent_router`.

**Cost.** No format changes. Speed is not measured; the path of a working link has no new work.
