# HTTP/3

## The problem

Every request but WebTransport's got 404. Login, matchmaking and downloads needed a second server, whose transfers broke at each reboot.
The goal was requests that move like any other stream, and a proxy with twice the small requests of nginx for each core.

## The layer

No HTTP/3 library can save a connection, so the state machine is ours, and stops after any byte. Without a QPACK dynamic table there is no compression state.

| Question | Options | Choice |
|---|---|---|
| Telling the layer's saved state from the application's | A prefix byte on every state, as `WebTransport` had. It renames the application, so adding the layer made every new node an invalid target | **A 16-byte marker on HTTP/3 states only.** A native state that starts with the marker is escaped, and `activate` checks the ALPN protocol, since a node without the layer escapes nothing |
| WebTransport states | The new format, or that of 0.1.1 | **That of 0.1.1** until the connection has a request for a handler. The old node then refuses it, which is right, because it would answer 404 |
| The handler's interface | One trait | **Two.** `Service` sees a connection and the worker's `poll`, which the proxy and an async runtime need. `Handler` is written on it |
| The one timer | Deadlines in the worker, served by `poll`; or shared with the session | **Shared.** It moves with the connection. It needed `Connection::timer`, because a state of 0.1.1 does not hold the session's deadline |

## The proxy

| Question | Options | Choice |
|---|---|---|
| Where to translate | All on the node, over the existing TCP channels: the connector then knows no message boundary, so clients cannot share connections. All on the connector: the node must still decode the head to route it | **The request on the node, the response on the connector.** The node passes response frames through with no state |
| Resuming after a handoff | A second protocol on the link | **The existing sessions.** The requests for one connector are shown to the gateway as a connection with a derived key. The link has no new frame |
| A reused connection that the server has closed | Repeat idempotent requests, as nginx does: a server that read one and died sees it twice. Never repeat: 502 at each keep-alive race | **Repeat if the server's FIN acknowledges none of the request**, whatever the method |

The last choice leaves one race. A server that closes with the request unread sends a reset, as does one that aborts after reading it. Against nginx with a keep-alive timeout of 1 ms,
curl got 13,219 responses and 93 times 502 over about 12,000 backend connections, and no request arrived twice. The pool's 4 s idle timeout avoids the race with ordinary settings.

Two holes were found in review, after the tests passed. A cancelled request returned its stream credit while its head still waited for a channel, so memory was unbounded while a backend
read nothing. And 128 stalled downloads held 16 MiB on the node and again on the connector; they now share a window.

## Speed

[`compare_proxies.py`](../experiments/http3-proxy/compare_proxies.py) runs each proxy on one core: the node and the connector share it. The backend is nginx on two other cores, and returns each request's
path, which the generator checks. A request has 9 fields. The loops are closed, so the generator has no lag; it used at most 1.7 of its 4 cores.
The peers are Debian's nginx 1.26.3, with `quic_gso` and 2,048 kept connections, and Caddy 2.11.2. The machine is an AMD EPYC VM, whose cores other work shared.

| Workload | Connections | Open requests |
|---|---|---|
| `uneven` | 100 | 100/i on connection i, 482 in all |
| `single` | 400 | one each |
| `one` | 1 | one |

[docs/performance.md](../docs/performance.md#http3) has the latest runs with little steal. Earlier ones, at `2b902a5c`, gave 2.04, 1.85 and 0.77 times nginx.
For twenty minutes in between, the host stole 16 to 69% of the core, and the gateway lost more than nginx did. The cause was not found;
it switches between two processes, which nginx does not. Thousands of requests for each CPU second, at `18a07ad4`:

| Workload | Gateway | nginx | Caddy | Ratio of medians |
|---|---|---|---|---|
| `uneven` | 15.8, 11.1, 14.4, 14.3, 8.5, 19.1, 12.4, 12.8, 15.7 | 13.1, 10.0, 10.9, 8.8, 9.7, 10.7, 9.1, 10.1, 9.3 | 3.1, 3.0, 3.5, 2.8, 2.0 | 1.4 |
| `single` | 7.4, 11.9 | 6.9, 7.8 | | 1.3 |
| `one` | 1.4, 1.6, 1.3 | 3.0, 1.9, 2.5 | 1.1, 0.6, 0.6 | 0.6 |

Each change, on `uneven` without link-time optimization. The runs are alternated and noisy, so the profile's ratio of user to kernel time is given too.

| Build | Steal of at most 1% | Heavy steal, median of 7 | User / kernel |
|---|---|---|---|
| `h3`'s QPACK codec ([patch](../experiments/http3-proxy/h3-codec.patch)) | 24.8, 24.6, 25.9, 27.6 | 11.5 | 1.29 |
| Our field lines, with the Huffman code of `octets` | 26.7, 36.8, 23.9, 30.6 | 12.5 | 1.02 |
| Hash maps for requests and exchanges | 31.6, 30.9, 28.4, 27.1 | 12.3 | |
| No `HeaderMap` for the proxy | | 12.5 | 0.87 |
| nginx | 16.1, 17.4, 17.3, 20.5 | 9.6 | |

The last two changes are within the noise of these runs, and show only in the profile. The first was meant to be unnecessary: `wtransport-proto` decodes only UTF-8 into a map, and `quiche`'s codec
comes with a TLS library, so `h3` was the choice. It allocates several times for each string. It still supplies the static table and is the tests' reference.

**What stands in the way.** The kernel takes 54% of the time: 27% in the connector's one `send` for each request, which runs loopback TCP and wakes the backend, and 11% in the node's UDP sends. With no user time at all,
the rate would less than double. No function in user space is above 2%. Only pipelining would save the `send`, and it would make one client wait for another's response.

### A lone request

`strace` showed two sends that a request does not need. The client's next request acknowledges the previous response, which closed that stream, so MAX_STREAMS left in a packet of its own. And the node
woke the connector to remove the finished channel. MAX_STREAMS now waits for the delayed ACK or the response while the client has over half of its credit, and the removal for the link's next frame.

Thousands of requests for each CPU second, alternated, without link-time optimization. Steal was at most 2%, but compilers loaded the sibling threads, so runs vary by up to 80%. The two changes were not measured apart.

| Workload | Before | After | nginx | After / nginx, medians |
|---|---|---|---|---|
| `uneven` | 23.4, 39.0, 26.6, 26.3 | 27.0, 28.3, 22.6, 28.7 | 14.3, 16.7, 16.7, 16.1 | 1.7 |
| `single` | 20.7, 16.6, 11.4, 18.8 | 19.7, 15.3, 13.8, 17.7 | 9.2, 8.3, 15.4, 8.9 | 1.8 |
| `one` | 3.6, 3.7, 3.6 | 4.9, 3.7, 4.5 | 4.8, 6.7, 6.2 | 0.7 |

Only `one` shows a gain, of about a fifth. In `single` the guess was 10%, and the rates do not resolve it. The node's CPU time there fell from 1.6 to 1.8 times the connector's to 1.3 to 1.5 times, and the generator's by a quarter.

Before the change, context switches and wake-ups were 43% of a lone request's profile, and user space 27%. The request crosses the link twice, so the gateway blocks about twice as often as nginx.
Twice nginx's rate would need the node to hold the backend's socket, which could then not move.

## Handoffs

A drain to one target in `relay` mode, with two workers, three runs each. The clients checked every response. Steal was 0.02 cores.

| State | Median freeze, ms | Longest freeze, ms | Safe to stop, ms |
|---|---|---|---|
| 300 connections, each with one small request in a closed loop | 2.8, 3.4, 3.4 | 9.4, 8.9, 9.7 | 389, 412, 327 |
| 20 slow clients, each in four downloads of 1 MiB | 3.3, 2.1, 2.2 | 16.9, 4.1, 5.6 | 142, 165, 101 |

## Status 431

Chromium 156 sent four POST requests with 40 kB of fields, and bodies of 1 kB, 5 MB and twice 30 MB. With STOP_SENDING after the response, the last three had not ended after 5 s. With the body read and discarded,
all got 431. A node without a handler still sends STOP_SENDING, because the state of a discarded body would not fit the format of release 0.1.1.

## The end of a WebTransport session in 0.2.0

| topic | behaviour |
|---|---|
| other requests | go to the [HTTP/3](../docs/http3.md) handler, or get status 404. On a session's own connection, they end with it |
| `close` | sends the close capsule, with a 32-bit code and a reason of at most 1,024 bytes. The connection waits up to 5 s for its acknowledgment. If flow control blocks it, the session's streams are reset |
| the client's close | the application still [reads what has arrived](../docs/applications.md#after-the-close). The stream resets that a browser sends with it discard nothing: those streams stay unfinished |
