# KB480: a deferred call was lost when its client closed

**Symptom.** In the `login` example, a purchase that arrived during a preparation never ran if its client closed right after the
acknowledgement. Without a drain it ran.

**Cause.** The application had consumed the request and kept it in its state, so the closed connection had no input left and was removed.

**Fix.** The example counts its deferred calls in `count_pending_input`, and the documented steps include that.

**Tests.** `login::deferred_purchase_runs_although_its_client_has_closed`.
