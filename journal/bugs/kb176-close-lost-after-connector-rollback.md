# KB176: after a connector's rollback to f22cd66, no close reached the backend

**Found by** a model that reviewed the link and the connector, before any release had the bug.

**Symptom.** A client's close with an open stream left the backend's socket open, and the node kept the connection.

**Cause.** The links stayed, so nodes still waited for the echo of `Closing`.

**Fix.** The old process withdraws `SupportsClosing` before it hands over to that release.

**Test.** `mixed_releases::connector_upgrades_from_and_back_to_the_previous_release_with_full_buffers`.

**Cost.** None.
