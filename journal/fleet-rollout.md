# Patching 40 machines, and an hour of drains

The current figures are in `docs/performance.md`.

## A site on machines that cannot share an address

The test network drops packets whose source is not the machine's own address, and one machine sends about 40,000 packets a second.

| Option | Result |
|---|---|
| `relay` mode with one router | Not run: 600,000 connections send 180,000 messages a second even in the `fleet` workload |
| `relay` mode with a router for each generator | Cannot work: a node replies through any router, because routers are meant to share an address. Remembering the router would add a field to every snapshot for the sake of a test |
| **`direct` mode, each node replying from its own address** | The data path of production. Only the generator changes: `--any-reply-source` leaves its sockets unconnected |

That replies come from the service address is tested separately, in network namespaces (`direct_mode.rs`).

## What the runs found

Each pair of runs has one without a fault, and one in which a target is killed and a source is cut off, 11 s into the rollout.
The target was first disconnected, so that its connection count could be read, and then powered off.

| | first pair | second pair |
|---|---|---|
| no fault: lost, largest stall, time | 0, 140 ms, 49.7 s | 0, 106 ms, 50.5 s |
| faults: lost, owned by the two machines, in doubt | 13,793, 13,761, 80 | 15,559, 15,543, 48 |
| faults: largest stall of a survivor | 162 ms | 209 ms |
| faults: the drain whose target died | timed out after 30 s | safe to stop after 6.4 s |
| faults: datagrams for lookups | 18 million | 6.5 million |

The last row is all datagrams sent, less replies to clients and the 0.6 million that handoffs took in the run without a fault.

- **`drain_duration` had no effect above 250 µs for each connection of a worker.** A fixed floor on the pace, meant to end small drains early, would have
  turned 3 s into 1.9 s. The floor now scales with the setting. A rehearsal on one machine showed this before the first pair.
- **An empty node never became safe to stop.** Its 32 lost connections kept sending packets, each packet kept a lookup pending, and the node waited for
  its lookups before it announced `drained`. It now announces first.
- **Lookups for dead connections sent three times as many datagrams as the replies to all live clients in the same 30 s.** Each failed lookup asks every node seven times, each
  key on its own schedule, so queries were hardly ever batched.

| Option for the lookups | Assessment |
|---|---|
| Cache negative answers | A node that returns from a pause or a partition would lose its connections |
| A lower rate limit while lookups fail | It delays the lookups of live connections, by up to 400 ms at 400 nodes |
| **A key that has failed before asks once at once, and repeats with all other such keys every 300 ms** | 111,930 queries became 11,388 in the test with 50 dead keys at 2 Hz. On the machines the gain was 2.8 times: those clients send rarely, and each of their 105,000 lookups still has its own first query |

A third pair, on commit 6730f8a, gave the figures in the docs. Its run without a fault had a worse tail than the second pair's: 155 ms during the rollout, at
a moment when that generator was itself 68 ms late, and 302 ms on another generator after the last drain. The drain whose target died took 23.3 s, against
6.4 s, because a source keeps a batch in doubt for the clients' idle timeout, up to 20 s. The cut-off source's first drain timed out after 30 s.

## The mixed-release test

Its first run failed, rightly. The snapshot had been made smaller without a new format version, so the upgrade passed and the rollback was refused with
`invalid_snapshot`. No connection left its node, but the drain retried its one preferred target for 30 s, although a third node could have taken them.
A drain now drops its preference after a round with refusals. The test names a commit hash, because a clone may have no tags, and it fails if that commit is missing.

## Following the guide

The `sh` blocks of `docs/operations.md` were extracted and run unchanged in five Debian 12 containers (`systemd-nspawn`), each with its own network namespace,
systemd and sshd, from the Debian package. None of about 650 IPv4 and IPv6 connections was lost. The restart of the only router dropped about 340 QUIC datagrams.

- The guide put the site's keys in `target/dist`, where `cargo clean` would have deleted the CA key.
- After the canary, `rollout --skip 1` avoided the patched and empty node 1: 833 handoffs, and 591 of 600 connections on one node. With skipped nodes
  as preferred targets it takes 590.

## An hour of drains

The first hour (16,182 drains, 10.8 million handoffs) had flat memory and descriptors and lost no connection, but it **failed**: 1 of the 3,026 connections
opened during the run timed out before its first reply. **The cause was not found.**

The guess was a ClientHello whose two datagrams reach different nodes. That does happen, but every such client recovered. With the same binary, 119,000 more
connections under drains or rapid cordons, with up to 2% loss and 150 ms of jitter, had no failure, nor had 149,000 with a later binary. Between the two, the transport
fixed two rare handshake timeouts (it now repeats the ServerHello after a repeated ClientHello or a PING), but nothing shows that either was this one.
The second hour, with those fixes and with table sizes added, passed.

These runs showed a cost that remains. The node with the unused half of a split ClientHello keeps a handshake that never completes, and its drain waits up to 4 s for it.
At 40 new connections a second, 33 of 2,316 back-to-back drains took over 2 s, and there were 33 failed handshakes.

The second hour ran before commit 854847c. Three nodes with 1,000 connections were drained in turn: 16,884 drains and 11.2 million handoffs,
with no connection lost and no wrong byte. These are the ranges of 24 samples:

| | |
|---|---|
| memory | 48.0 to 51.5 MB for a node, 27.7 to 28.0 MB for the router |
| descriptors | always 16 for a node and 13 for the router |
| redirects in the site | 1,013 to 1,030 |
| handoff outcomes | 5,742 to 6,773 |
| link keys | 498 to 602 |

## The figures of `8a0f9d9`

Each of 40 virtual machines with 4 cores runs a node with 2 workers and 15,000 connections, in
`direct` mode. Each of 40 more runs a router and
`load --workload fleet --connections 15000 --any-reply-source`. During
`rollout --max-unavailable 4`, a node gets SIGKILL 0.5 s after it is safe to stop, and starts again
1 s later.

The links are software tunnels with an MTU of 1,500 that carry about 40,000 packets a second, and
their speed varies between runs. So a node gets 4,500 messages a second, 1.4% of the reference
workload, and `handoff.drain_duration` is 3 s. The machines cannot share an address, so each node
replies from its own.

| | no fault | one target killed, and one source cut off for 45 s |
|---|---|---|
| connections | 600,000 | 600,000 |
| lost | 0 | 13,628 |
| wrong bytes | 0 | 0 |
| stall of the 6,000 connections at 20 Hz, median | 22 ms | 29 ms |
| largest stall of any surviving connection, during the rollout | 155 ms | 128 ms |
| the same, with the time before and after the rollout | 302 ms | 143 ms |
| largest freeze time | 57 ms | 115 ms |
| moves for each connection | 1.10 | 1.11 |
| one node safe to stop, median and maximum | 3.1 s, 3.2 s | 3.1 s, 23 s |
| total time | 50 s | 35 s until it stopped, and 40 s after it was resumed |

Each column is one run. Much of the stall is the test machines': the 302 ms came from one generator while no node was
draining, and 38 of that run's 40 generators saw at most 74 ms.

Both faults hit in the middle of a drain. Of the lost connections, the two machines owned 13,612, and
the other 16 were among the 111 in doubt. The 23 s belong to the drain whose target died, which keeps those for 20 s.

Sites share nothing. Extrapolated, 6 million connections in ten such sites take 6.6 million
handoffs, and 50 s if the sites are patched together or 8.4 minutes one after another, plus ten
times the duration of the patch for each site.

## 400 machines

One site of 400 nodes and 396 routers, with a router and a generator beside each node, because a machine's tunnel carries about 40,000 packets a
second and a separate router would double the crossings. The workload was `fleet` with half as many clients
at 20 Hz and half the idle rate. Everything before it had passed: the simulator, 400 members in virtual time, and 40 machines. None of
those had lossy links *and* hundreds of members.

| Attempt | What happened | Cause | Change |
|---|---|---|---|
| Formation | Each idle node sent 14,000 heartbeats a second, and the tunnels lost links | A reply that confirmed a suspect also named the replier's suspects, so two members with a suspect each answered each other without pause. Every link's MTU was probed at once | Only scheduled heartbeats name suspects, a broadcast names only new ones, and probes are bounded: 175 a second. The two were changed together |
| Run 1 | 192 nodes patched, 4,780 connections lost, spread evenly over the generators | One machine with much stolen time fell behind for a minute. Once it was suspect, 795 members probed it at every tick and then probed its MTU again: it received 640 MB of heartbeats | Links take turns, a verified link is not probed again, and unmonitored members stop probing a failed one |
| Run 1 | Drains reported 40,315 connections as left on a failed target, far more than were lost | One to three clients on a bad link failed a target | A widely confirmed target now stays (`d9b218b`). The fleet did not run with that change |
| Run 2 | 347 patched, 48 lost. Drains timed out after 30 s | Not established. The pace follows the path's queueing, and the slowest paths were never idle | `--timeout 90s` in run 3 |
| Run 3 | 320 patched, 3,177 lost, 335 of them by a reset. A drain took 12 s at the median | Not established. Generators were up to 62 s late, which is twice the idle timeout, so a node may have ended those connections and then reset them | None |

The wrong guess was that 3 cores leave room, from a rehearsal in which 40 machines were already 30 to 60 ms late without a drain. The generators' lag rose
with the rollout, so some of it is caused by the product: each of 1,200 changes reaches 795 members, and each builds a table. The next run needs generators on
machines of their own, and a profile of the control threads.

Each virtual machine has 3 AMD EPYC cores and runs a node
with one worker and 15,000 connections, in one site in `relay` mode. All but a few also run a router and `load`. The links are software
tunnels with an MTU of 1,500, which use the same cores. A node gets SIGKILL 0.3 s after it is safe to stop, and starts the same build 1 s later.

| | 40 machines | 400 machines, 3 runs | 400 machines, with faults |
|---|---|---|---|
| commit | `ba175d4` | `6f6ba9e`, then `e580295` | `e580295` |
| connections | 600,020 | 6,000,192 | 6,000,192 |
| messages a second for each node; clients at 20 Hz | 4,500; 150 | 2,250; 75 | 2,250; 75 |
| `--max-unavailable` | 4 | 40 | 10 |
| nodes patched | 40, in 45 s | **192, 347 and 320** | 30 in 42 s |
| connections lost | 0 | **4,780, 48 and 3,177** | 14,661 |
| wrong bytes | 0 | 0 | 0 |
| stall at 20 Hz, median | 58 ms | 67 to 166 ms | 55 to 74 ms |
| largest delay | 203 ms | **65 to 181 s** | 34 s |
| the generators' largest lag | 94 ms | 6 to 62 s | 6 s |

At 400 the slowest machines were overloaded: in two runs, clients were seconds late before the rollout began. `rollout` stopped at drains that timed out
and at targets whose clients did not answer. It was resumed in the second and third run, until the load ended. How much of the loss is the
product's is not known.

The faults were a power loss with a restart after 2 s, a pause of 4 s and an isolation of 4 s, each of one machine. The first machine held 14,940
connections. The 383 of 396 generators whose reports were collected lost 14,455 by a stateless reset, which is their share of those, and 206 by a
timeout. 830 of their handshakes failed. The first planned run lacks one generator's report.

## 400 nodes on fewer machines

Generators now had machines of their own, each with a router, and a machine ran 8 or 10 nodes. Nodes followed a router's feed (`site-size-costs.md`).

| Attempt | What happened | Cause | Change |
|---|---|---|---|
| 64 nodes on 8 machines of 2 cores, 960,000 connections | Drains of 15,000 took 8.7 to 16.6 s. A target sent 23,500 messages for about 950 batches | Its pace fell to 500 µs for each connection, below the source's floor, and it refused most requests | A floor of 250 µs and a larger burst: 4.0 to 7.6 s. Those machines also had 4 cores and a lighter load, so the gain is not the change's alone |
| `0864505` to `f8cae3f`: 400 nodes on 50 machines, 50 generators of 3 cores, 5,979,195 connections | 60 drains ended and 39 timed out, nearly all with at most 7 connections left and about 200 moved back. Stopped after 105 s, without reports. One generator, which dropped up to 32,000 packets a second, had counted 17 failed connections, and the other 49 none | Five generators were overloaded, so about 1% of the clients answered seconds late. They came back for a test, proved only late, moved again, and were late again. Silent clients that resumed kept adding tests | After 256 confirmations a late client is tested once, a resumed one is left to the target, and no wait exceeds 1 s. With 3% of the clients behind a proxy with 0.2 to 1.6 s of delay and 10% loss, local drains fell from 6.6, 8.3, 9.3 and 14.9 s to 4.0, 4.0, 7.6 and 7.4 s |
| `75f23e5` to `982c3eb`: 400 nodes on 40 machines, 32 generators of 4 cores, 2.4 million connections | All 400 in 62 s, nothing lost, every handoff confirmed | | |

The last run is smaller than the second because no machine time was left for 6 million. Its generators were not overloaded, so it does not test the second change at scale.

The earlier guess, that the control plane had stopped the runs on 400 machines, was at best a part. Both causes above give the same symptoms.
The control threads of 10 nodes took 15% of a core without a rollout and 18% during one.

In the run with faults, the census of the 10 crashed nodes ended 0.8 s after the last of them had restarted. Within 3 s, 23,000 of their 28,579 clients were reset,
although they sent only every 40 s. Some members, probably the paused and the isolated ones, missed other nodes' drains and took their restarts for crashes. Those censuses took over 30 s,
because two rounds rarely have the same processes at six restarts a second. `crash-resets.md` has the causes and the fix.

## The drain of 13.7 s

Its only target, the node patched before it, was on a machine whose host took 56 to 69% of the CPU time. The median freeze was 81 ms and 914 attempts aborted,
while hundreds of other nodes had room. The next slowest drain, of 9.2 s, had its target on the same machine.

`experiments/local-fleet/run.py --nodes 4 --stride 1 --connections 8000 --threads 2 --max-unavailable 1 --starve-first` stops the preferred target for 120 of every 160 ms:

| rule for using further targets | safe to stop |
|---|---|
| Only after a refusal or a failure | 9.3 s |
| After 64 aborted attempts | Not run: the run above had only 144, so it would act after about 4 s |
| **When the drain is 1 s behind a pace of 5 s** | 4.5 s |

## The causes of the failed runs, and their tests

| cause | test |
|---|---|
| Replies that name suspects | `cut_links_and_loss_cause_no_storm_of_heartbeats` |
| MTU probes of all links at once, and again after an outage | `links_are_probed_in_turns_and_not_again_after_an_outage` |
| Every member probes a slow node | `slow_node_is_not_probed_by_every_other` |
| A few clients fail a target | `outages_of_a_few_clients_do_not_fail_a_target_that_hundreds_confirm` |
| A target's pace has no floor | `slowest_pace_of_a_target_takes_15_000_connections_within_5_seconds` |
| Late clients move back and forth | `few_clients_on_congested_paths_do_not_delay_a_large_drain` |
| One slow preferred target | `drain_adds_targets_when_its_preferred_one_is_too_slow` |

The symptoms without an established cause got these local attempts. They show that a cause suffices, not that it was the one.

| symptom | attempt | result |
|---|---|---|
| Run 2: drains time out | The starved target above | Reproduced in kind, and fixed |
| Run 2: 48 connections lost | The generator is stopped for 4 of every 7 s: once with 100 nodes, and five times with 12 nodes and 5% loss on every path | Not reproduced: none of 120,000 lost, and no drain above 7.9 s |
| `rollout` stops at a target whose clients do not answer | The same runs | Reproduced in one of the five with loss: 17 clients failed a healthy target. Nothing was lost. **Not fixed** |
| Run 3: losses by reset and timeout, and drains of 12 s | The generator is stopped for 62 s, twice the idle timeout | Reproduced: 4,953 resets and 5,370 timeouts among 16,000, and a drain of 9.5 s because every client was tested |
| Handshakes wait 16 s after a crash at peak | One of three nodes has 2,000 busy connections, and shares its core with a busy loop at a higher priority. 900 clients connect in 3 s | Reproduced twice: the handshakes hung for 17 s, until the loop ended. With the change in `admission.rs`, twice no delay was visible in counts of each second |

## 400 local processes

`experiments/local-fleet/run.py` on one shared machine with 32 cores, one run each:

| connections | result |
|---|---|
| 240,000, on 16 of the nodes, at `d2f2ddf` | All 400 in 25.6 s, nothing lost, and a largest stall of 37.5 ms. The drains of 15,000 took 4.1 to 4.5 s |
| 999,975, on 67 of the nodes | No rollout began within 240 s. The machine was 93% busy from the start, and 9,143 connections failed while the rest connected. Memory use stayed at or under 40 GB |
