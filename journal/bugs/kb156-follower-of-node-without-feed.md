# KB156: nodes followed a node of f22cd66, which has no feed

**Found by** a model testing the operator's tools, before any release had the bug.

**Symptom.** In a mixed site of 100 nodes without a router, a plain drain stalled clients 1,356 ms, against 59 ms in the control.

**Cause.** `is_publisher` took `reads_ingress` for the ability to answer a cursor. f22cd66 has that flag, but only its routers publish.

**Fix.** A node announces `publishes_as_node`, and only such nodes are followed.

**Test.** `large_sites::no_node_follows_one_whose_release_offers_no_feed`.

**Cost.** One heartbeat field.
