# KB164: a closed client with over 256 finished streams lost the oldest

**Found by** a model that reviewed the fixes of KB32, KB33, KB45 and KB50. 94 of 350 were closed unread.

**Cause.** The limit of lingering channels closed the oldest.

**Fix.** At the limit the connector withholds the confirmations of further ends, so an open client's new streams wait. A closed client opens none.

**Test.** `closed_clients::hundreds_of_finished_streams_wait_for_a_backend_that_starts_late`.

**Cost.** None known.
