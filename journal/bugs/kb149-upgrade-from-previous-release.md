# KB149: no node of `f22cd66` could be upgraded in place

**Found by** a model testing the operator's tools, and by reading.

**Symptom.** `upgrade` failed with "does not understand the request".

**Cause.** The new process sent `ReserveUpgrade` to every release, and no test upgraded an earlier one in place.

**Fix.** The status says whether a process accepts reservations. Without one, the takeover still never undrains a drained node, and keeps a cordon that arrives meanwhile.

**Tests.** `upgrade::previous_release::site_of_the_previous_release_is_upgraded_in_place_and_rolled_back`.

**Cost.** CI builds one more revision.
