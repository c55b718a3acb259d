# KB127: a queue of callbacks made a node refuse nearly every client

**Found by** a model testing the gateway. At 100 clients a second and a callback of 1 s, 560 to 609 of 2,000 were admitted, and at most 2 of the last 1,000.

**Cause.** 64 threads served the oldest request first, so under a backlog each started just before its timeout.

**Fix.** Threads start on demand, up to 1,024, and end when idle. Once the oldest request has waited a tenth of the timeout, the newest goes first. All 2,000 were then admitted.

Refusals that were later seen under CPU contention came from the test's own starved callback server. With only the node starved, beside eight busy processes on its core, all 2,000 were admitted.

**Test.** `authorization::slow_callbacks_do_not_delay_the_next_requests` and `backlog_is_served_newest_first_and_expired_jobs_never`.

**Cost.** A callback server can get 1,024 requests at once from each node.
