# KB163: a close during a link outage lost acknowledged bytes

**Found by** a model that reviewed the fixes of KB32, KB33, KB45 and KB50. The backend got 125,913 of 1,000,000 bytes, uncounted.

**Cause.** With nothing unconfirmed, the node removed the connection at once, and its last frames were lost. The connector took that for the node's death.

**Fix.** The node keeps a closed connection that has streams until the connector echoes `Closing`. An expired session's undelivered bytes are counted.

**Test.** `closed_client_stays_on_its_node_until_the_connector_knows_of_the_close`.

**Cost.** One round trip of the link for each such close.
