# KB239: a stopping gateway node discarded input that its backend was still reading

**Found by** a model that reviewed the fix of KB221. A site's only node got SIGTERM while 40 uploaders held more than the connector's store of
128 MiB, and the backend read each stream at 100 kB/s. The node exited with 0 after about 5 s, and discarded 18 MB of acknowledged input.

**Cause.** A stopping node waited 4 s for progress, and its only sign of progress is the connector's confirmation. With a full store, the connector
confirms only what it writes to the backend's socket. The kernel reports that socket writable after a third of a send buffer of megabytes has
drained, which takes such a backend longer than 4 s.

**Fix.** `Application::is_input_backpressured` tells the node that pending input waits for a live receiver. A stopping node then applies
`unread_input_timeout`, as a running one does, and extends the drain's deadline and systemd's timeout meanwhile. The gateway reports it while
the link is up, the connector has echoed the close, and bytes are unconfirmed. After 10 minutes without progress the rest is discarded, logged and
counted, and the backend gets a reset.

**Rejected.** Polling the socket for finer progress: a receiver also opens its TCP window in large steps, and a backend may pause for 4 s.
The long timeout for all input: an application that never reads, or a dead connector, would delay every stop.

**Tests.** `unread_input::stopping_node_keeps_backpressured_input_until_the_unread_input_timeout` got 0 of 20,000 bytes without the node's change.
`simulation::linger::input_beyond_the_connectors_store_is_backpressured_while_the_link_is_up` covers the gateway's part.
With real processes, the first case now discards nothing and stops after 8 s, or 39 s at 25 kB/s. Those times are in line with the cause; the socket was not traced.
A connector that was paused during the wait ended it 7 s later.

**Cost.** If the store is full and a backend has stopped reading, the stop takes 10 minutes instead of 4 s. No format or protocol changed.

**Second fix.** The wait had stayed 4 s while the link was down, and with a connector of `f22cd66`, which does not echo a close. The gateway now reports backpressure
whenever input waits for a connector, and the link's own timer ends the wait after `resume_timeout`. That end, and a restarted connector, had discarded a closed client's input
without a log line or a count, also on a running node. Both now count. A stopping node that discards input exits with 6, and `--on-timeout close` counts each such connection as `lost`.

**Its tests.** `closed_clients::stopping_node_keeps_input_until_its_link_returns` and `stopping_node_whose_connector_loses_its_input_exits_with_6` failed without it.
`linger::input_is_backpressured_while_the_link_is_down_or_the_connector_ignores_the_close` replaces an assertion of the opposite, which was this bug.

**Its cost.** A stop beside a dead connector takes up to 8.5 s after the close instead of 4 s, and exits with 6 if clients had streams: the node cannot know what arrived.

**Limit.** A connector of `f22cd66` itself resets an unfinished stream at the close, and so drops what its socket still holds.
