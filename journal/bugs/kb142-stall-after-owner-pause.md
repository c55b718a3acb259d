# KB142: streams stalled for 15 to 31 s after a pause of their owner

**Found by** a model's independent check of the gateway, with pauses of 6 to 13 s. It is not specific to the gateway.

**Cause.** Seen in quinn's statistics, for a client that sent 64 bytes every 20 ms. Its first 35 packets waited in the paused node's socket. Routers sent
the next 80, and all probes, to another node, whose lookups failed. The owner then acknowledged the first ones, which raised the client's RTT to 2.8
to 6.2 s. The dropped ones still filled its window, so it sent nothing until a probe timeout of several times the pause. Only the acknowledgment
of a later packet shows it the loss sooner, and that happened only if a lookup was still holding a probe.

**Fix.** A worker keeps the newest packet of each failed lookup, and looks those keys up again when a node joins or returns. In 9 runs with 7 clients
each, every client then found its losses within 0.5 s of the pause's end.

**Failed attempt.** Removing the lookups' backoff changed nothing.

**What remains.** The client paces by its inflated RTT, so a client with a backlog makes progress at once but needs a few seconds to catch up.

**Test.** `lookup::owner_that_returns_after_the_lookups_have_failed_gets_the_newest_packet`.

**Cost.** Up to 4 MiB for each worker, and one more lookup of each such key when a node joins. A kept packet still counts as dropped.
