# KB170: after a connector's rollback to f22cd66, stored streams never got their FIN

**Found by** a model that reviewed the fixes of KB32, KB33, KB45 and KB50. The backend got all bytes, and no end.

**Cause.** Storing the last byte marked the end as delivered, and that release sends a FIN only when it delivers the end.

**Fix.** The end stays undelivered until the FIN is written. Only its confirmation comes early.

**Test.** `mixed_releases::connector_upgrades_from_and_back_to_the_previous_release_with_full_buffers`.

**Cost.** None known.
