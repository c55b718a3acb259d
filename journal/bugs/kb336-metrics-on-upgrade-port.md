# KB336: an upgrade dismissed the old process although `metrics_address` had the interim node's port

**Found by** a model reviewing the fix of KB316.

**Symptom.** The old process exited, and the new node could not bind its `metrics_address`.

**Cause.** The check of that address ran before the interim node had bound its port.

**Fix.** The takeover compares the two addresses first. Such a file still loads, because a node that is not upgraded in place can run with it.

**Test.** `upgrade::taken_resources::old_process_stays_if_the_metrics_address_is_the_interim_nodes_admin_address`.

**Cost.** None.
