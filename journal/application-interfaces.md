# Asynchronous handlers, the C interface, and the size of `Application`

## The problem

A quinn game server of 186 lines became 570 on `Application`, because each `await` had to become a saved state. A C++ match host could not move at all.
`Application` had 36 methods, and the simulator's wrapper forgot to forward 12 of them.

## `Application` stays flat

The plan was 8 methods, and accessors such as `group_host()` for the rest. That breaks the room server of the manual and each known program that uses groups,
pages or metrics, and their authors gain nothing: they already write only the methods that they need. Only wrappers suffered. So `delegate_worker_methods!`
forwards the methods without a state, and `clippy::missing_trait_methods` fails a layer that omits one. The small interface is `Server`, with two required methods.

## Asynchronous handlers

| question | chosen | rejected, and why |
|---|---|---|
| What does a handler get? | A complete request, and it returns the whole reply | Streams as in quinn: a handler would await its client, which could then block a drain. A task for each connection: it never ends, so it must unwind to a checkpoint |
| Where does it run? | On the worker, in tokio's context, first polled inside the packet's callback | `tokio::spawn`: 26 to 30 µs for a request instead of 12 to 15 (below), `Send` bounds, and locks on a match. The price is that a handler that blocks its thread stalls the worker |
| Who owns a future? | The worker | The connection: a close would drop a handler between two effects |
| The state's format | MessagePack with names | postcard cannot read `flatten`, `untagged` or `serde_json::Value` |
| A stuck member of a group | The pause is suspended for the others, and the group moves at the handler's timeout | Cancelling it for the drain loses its reply. Evicting the member stalls it. A fixed threshold for "stuck" starves a group whose calls are all slow, so it is twice the longest call that has returned |
| Calls of over 5 s | A busy unit stays paused for 0.5 s after `cancel_freeze` | Resuming at once restarts slow calls at each end of a preparation, so they overlap for ever |
| A takeover | A handler starts after the commit of its start, and a takeover resets its stream | Running it again repeats a purchase |

The example has a login, 30 Hz matches that are loaded and stored, chat and purchases. After rustfmt it has 71 code lines, and its quinn equivalent 149.
Both share the protocol and the database client, and the same author wrote both.

With `examples/async-server/run`, a debug build on three busy cores, one run each. No effect ran twice, and no chat line was lost.

| players; database | event | ticks missed; longest gap | purchases answered; interrupted |
|---|---|---|---|
| 4 × 10; 150 ms | drain, upgrade | 0 of 4,170; 40 ms | 559; 0 |
| 1 × 100; 1.5 s | drain, upgrade | 0 of 20,400; 52 ms | 400; 0 |
| 4 × 2, with replies of 5 MB and states of 1 MB | drain, upgrade | 59 of 966; 159 ms | 68; 0 |
| 4 × 10; 150 ms | SIGKILL with replication | 0 of 2,036; 94 ms | 216; 30 |
| 1 × 40; 150 ms | the same | 59 of 2,076; 151 ms | 209; 5 |

## The C interface

| option | result |
|---|---|
| The engine's thread runs the worker | Not built: acknowledgments and handoff messages would wait for frames |
| The worker calls C callbacks | Not built: engines and Python would need locks around their whole state |
| Queues under one lock; the program answers a save event and forgets the object | Chosen. An aborted move is a restore on the source, so a program has one path for both |

Input stays with its connection until `qh_poll` takes it, so a save may be deferred without a stall. A group is saved as one value with its members, because
engines keep players inside their match.

A wrong guess: a state's size is unknown before its save, so a drain took 300 states of 1 MiB for small ones and asked for them together. They then stalled while they
waited for their copies: 411, 391 and 327 ms. With the latest saved size as each unit's estimate, the stalls were 201, 175 and 162 ms, although that build was unoptimized.

**WebTransport** is an option, and wraps the same bridge. The program chooses a stream's ID before the worker opens it, so a session's count starts after HTTP/3's control stream.

**Replication** is not built. A standby needs the program's state after each input, so the program would have to answer a checkpoint event, and its output would wait for that. A join between two checkpoints
would also have to be replayed over two units' states.

**From outside,** a C++ server of the probe protocol, with matches and an assertion for each rule of the header, ran under `load` with up to 300 clients. The runs had five workloads, joins every 150 ms,
states of 4 MB, deferred saves, drains, pauses, SIGTERM and upgrades. They found [KB786](bugs/kb786-c-upgrade-loses-groups.md) and [KB787](bugs/kb787-c-write-discarded.md). Under `bulk` on two saturated cores, some joins failed
and a drain of 9 connections took 6.6 s.

## Costs

By [`interface-costs.patch`](../experiments/interface-costs.patch): one worker in `relay` mode, and echoes of 100 bytes that the client checks. Every 20th connection is four times
as busy. The runs alternated, while compilers used the machine at a lower priority. Steal was at most 0.1 cores. The generator lagged by 2 to 15 ms at the 99th percentile.

CPU time of the whole process in µs, at 29,000 messages a second on 2,000 connections:

| interface | datagram | request |
|---|---|---|
| `Application` | 8.6, 9.9, 7.9 | 11.1, 11.6, 11.0 |
| `Server` | 9.8, 9.7, 10.4 | 14.2, 12.3, 14.7 |
| `Server` that awaits `tokio::spawn` | | 25.6, 29.7, 26.2 |
| C, polled at 60 Hz | 11.6, 11.0 | 17.0, 14.6 |
| C, woken by events | 18.5, 17.3, 16.7 | 23.8, 21.9, 25.6 |

The slowest request in ms during a drain, with the longest freeze in parentheses:

| interface | 300 states of 100 bytes | 20 states of 1 MiB |
|---|---|---|
| `Application` | 14, 11, 11 (5.4) | 9, 11, 9 (8.6) |
| `Server` with `Bytes` | 10, 10, 11 (8.2) | 10, 11, 7 (7.3) |
| `Server` with strings of 32 bytes | 15, 10, 12 (5.0) | 16, 10, 14 (11.3) |
| C, woken by events | 18, 41, 25 (5.5) | 77, 72, 52 (9.9) |
| C, polled at 60 Hz | 51, 59, 39 (3.1) | 87, 80, 71 (8.6) |

The C rows precede the size estimate. A C program that sleeps between events pays for two wake-ups of threads. Signalling it once for each iteration of the worker, and not at
the first event, should help, and was not tried.

## The gateway

**HTTP routes and the callback.** The callback admits a session once, and HTTP authenticates each request, so it cannot protect a route. An operator could assume that it does.
A configuration with both is therefore refused until each route says `public = true`.

**New connectors.** A registration through the site would need every node to know every connector. The callback already knows the match's host, so it names the address, and
nodes dial on demand, as a handoff's target did already.

**GOAWAY** is not sent. A node closes clients only at a drain's deadline, without a target. Sent then, it would classify only the requests of the last round trip.
Sent earlier, it cannot be taken back if the connection moves after all.
