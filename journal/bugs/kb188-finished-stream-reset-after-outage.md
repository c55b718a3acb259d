# KB188: a close during a link outage reset a finished stream that the backend was still reading

**Found by** a model testing clients. With the link cut for 4 s, the backend read 11,740 of 20,000 acknowledged bytes, and nothing was logged.

**Cause.** The fix of KB163 kept a closed connection until the connector knew of the close, but only while it had a channel. The close itself removes the
channels whose end is confirmed. So the node forgot the connection, and the connector took the silence for the node's death.

**Fix.** Every connection that has ever had a channel waits for the connector's echo.

**Rejected.** Letting finished streams linger when a session expires: after a node's death, a backend that is sending a download would get its reset 30 s late.

**Test.** `linger::closed_client_with_only_finished_streams_also_waits_for_the_connector`.

**Cost.** Such a connection stays on its node for one more round trip of the link.
