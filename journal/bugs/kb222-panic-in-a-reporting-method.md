# KB222: a panic in `report_metrics` or `is_idle` stopped the node with its connections

**Found by** a model reading the fix of KB25, as a lead. In a test, none of 5 connections survived.

**Cause.** Those two methods, `list_dependencies`, `next_batch_time` and `check_dependency` ran outside any panic boundary.

**Fix.** After a panic in the first four, the worker uses a default value, and the node drains and then fails, as for `poll` (`worker/queries.rs`). A panic in
`check_dependency` fails that check. A panic in the `Drop` of a discarded state, which the report also named, was already caught.

**Tests.** `embedded::callbacks::panic_in_a_status_method_drains_the_node_before_it_stops` and `panic_in_a_planning_method_drains_the_node_before_it_stops`. None covers `check_dependency`.

**Cost.** Not measured.
