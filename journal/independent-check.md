# The independent check

## Problem

`chaos`, the simulator and their checker share one load generator, whose clients mostly have a 5 s idle timeout, and one
set of exemptions. A bug that those hide is hidden from all three. A model that wrote none of them built `audit/`.

## Options

| Option | For | Against |
|---|---|---|
| quinn's defaults, faults at random times, and a new judge (chosen) | Shares no assumption. No pause or partition excuses a lost connection | Hits a given protocol step only by chance |
| New workloads for `chaos` | No new tool | The same exemptions |

## Bugs in the product

| Symptom | Cause | Fix |
|---|---|---|
| A 4.8 s partition of a target lost 48 connections, without a crash | The source discarded its snapshots 4 s after COMMIT. The checker excuses any loss after a 2 s outage | Keep them for the idle timeout, up to 20 s. The same plan then lost none. A drain whose target dies takes that much longer |
| 4 new connections were closed with PROTOCOL_VIOLATION | After a router's pause, two nodes answered one client, which acknowledged both Initial packets | Ignore an Initial ACK beyond the node's own numbers |
| SIGTERM during a 1.4 s partition closed 279 connections | The node took itself for the site's last | It was fixed while the older binary was being checked |

All three appeared only on separate machines, where a 2 ms round trip keeps batches in doubt for longer.

## Repeated outages

An edited plan, with a 4.8 s pause or partition every 7 s, lost 4 connections in one of 3 runs on separate machines. It
became the plan `repeated-outages`, and the clients' packets are now captured. Commit `854847c` then lost 32 connections in
4 of 8 runs on separate machines (seeds 10, 11, 13 and 21), and none in one run on one machine. These are the causes in the
traces that were read:

| Build | Lost | Cause | Fix |
|---|---|---|---|
| `854847c` | 32, by this cause and the next two | Each backed-off probe of the client fell into one of its owner's two or three outages, and the owner was silent in between | The node sends PING frames before the idle timeout |
| `854847c` | | The ACK after a pause gave the client an RTT sample of seconds. Its probe timeout was then 7 to 10 s, so two outages sufficed | The same |
| `854847c` | | With such an RTT, the node saw a gap in a packet that was not ack-eliciting, and did not report it. quinn's probes carry no data, so only an ACK makes it retransmit | A gap after a silence gets a PING and an ACK |
| `bfa2033` | 9 in one run | A regression: without a spare connection ID of the client, the node did not follow it to a new port, and sent the retirements that would have brought one to the old port | `b017029`: the new path shares an ID as a last resort |
| `00a9736` | 1 in 6 runs | The client got the PING frames, but quinn sends no ACK while its window is full and it has other frames to send. Its next probe came 0.16 s after the node's idle timeout | `f6adb59`: the node keeps such a connection for twice the timeout |

With all of them, 7 runs on separate machines and 2 on one machine lost nothing.

## The checker's exemptions

| Exemption | Finding |
|---|---|
| Any refused handshake | Now only while a peer is full or unreachable. Seed 39058 needs the second case |
| A fault of any node that had ever handled the connection, for P5 and P6 | Now only the owner, or a node that handled it in the last 5 s |
| A connection in doubt that was silent until an outage ended | Now silent for 2 s, as documented, because a late RELEASE resumes it (seeds 23400 and 24303) |
| Packets that a fail-open balancer sends to a stopped node | New, in the simulator (seeds 89361 and 89514), and stated as a limit |
| Slow readers, links slower than 200 ms, timeouts before the first drain, a router that wakes, a connection's last 400 ms | Sound, but undocumented. They are now in `docs/guarantees.md` |
| An outage of 2 s; any node's crash, for a handshake; no bound on connections in doubt | Wider than the promise, and [narrowed later](#reviews-of-changed-fault-tests) |

## False alarms of the new tool

- **Unreachable clients never returned.** A capture showed that they sent nothing: quinn's window was full and its probe
  timeout had backed off past the end of the run. They now go silent with nothing in flight.
- **Echoes took up to 374 ms during the first 2,000 handshakes**, once before any drain. Only the thread with the shared
  socket was late; other clients stayed under 100 ms. The record now shows when a client thread is saturated, and the first
  drain starts after those handshakes.
- **382 handshakes failed at a load average of 76.** The client took 6 s for each, and a drain allows 4 s.
- **Four runs had packets missing from their captures.** On cold machines, tcpdump started 0.7 s after the nodes. Members
  now wait for it.
- **A key rotation lost 20 connections.** `keys` had begun to update the members' copies too, so the generated site started
  with the last keyring, and the first step took its active keys away. The steps are now generated in other directories.
  That run also lost one DATAGRAM frame during a lossy link, for a reason that its records do not show.
- **Echoes took up to 411 ms, and 17 DATAGRAM frames were lost**, in a `maintenance` run (seed 41). One node's virtual machine
  had 232 s of steal time, against 12 to 62 s on the site's others. The connections that were examined stayed on that node,
  and their packets were delayed or lost after they had left it. The record now shows steal time and interface drops. The
  judge excuses neither.

## Sensitivity

With the mutation `DeriveHeaderKeysAgain` in a real binary, the judge reported 42 lost connections. It missed
`DropHeldPacket` in two runs on one machine, where few packets are held, and reported 4 and 23 dropped datagrams in two
runs on separate machines.

In the final check, crashes ended every connection of some workloads. The judge read only the DATAGRAM frames of survivors, so
it examined none in two runs, and `audit/run` then failed because `mutations.py` found no connection to alter. The judge now
reads them until 1.8 s before a connection's last reply. The records from one machine passed that stricter check too; those
from separate machines were gone. The mutations now have two runs of their own, without crashes.

## Reviews of changed fault tests

The model that maintains `audit/`, which wrote none of these changes, judged whether each is as strict as before.

| Commit | Change | Verdict |
|---|---|---|
| `1cfca24` | A node stops reporting steps once no fault waits for it | As strict. The faults, steps and limits are the same, and no deployed node has that cost |
| `f3f529a` | `target-fails-before-ready` gets two router threads at 15,000 connections | Accepted, although it gives a failing trial more resources: one thread was 90% busy before the drain, which P5 excludes. The guarantees state the sizing |
| `356bc8f` | Narrower exemptions for outages, handshakes and connections in doubt | Stricter on every branch. Any crash still excuses a handshake that reached no node, and the bound of 512 is summed over faults. Both are documented |
| `c772b55` | Adjoining outages add up, and count twice for an impaired client | Wider than `356bc8f`, but within the exemption of `854847c`. It also covers impaired clients that kept their address, as documented |
| `cb19078` | Forwarded packets leave from the handoff socket, which the simulator's rate limit does not cover | Slightly weaker in the simulator. Accepted, because the rate limits of `chaos` are unchanged |
| `7bffc37` | Removes the unit test of relayed copies | As strict. That mechanism is gone, the simulations of cut links are unchanged, and a new one allows no lost DATAGRAM frame |
| `287fef6` | The decoder keeps the ID length of the accepted handshake | As strict. It decrypts more packets, and excuses nothing |
| `72bb7f6` | Any node's outage of 2 s excuses a handshake that no node answered | Wider than `356bc8f`, but within the exemption of `854847c` |
| `594e53a` | An Initial packet no longer shows that a connection in doubt was running | Slightly wider, and right: a duplicate can start a second handshake |
| `884231e` | A reply's injected delay starts at its kernel timestamp | As strict for the server. Only a wait in the client's own socket, shorter than the injected delay, is no longer counted |
| `41d1966` | A Handshake packet needs no key if its node got the client's Initial and a firewall dropped the answer | Slightly wider, and right: no client has those keys, and short headers are judged as before. The trial that showed it still counts as failed |
| `9610a84` | In the simulator, a crash lasts for the rest of any router's pause, and packets that a cut link drops are recorded | Slightly wider. The checker is unchanged, and both changes describe real routes. The longer crash also covers clients of a router that was not paused. Seed 457600 still stalls for 403 ms, and passes under a new limit of P5 |
| `0132e1e` | A finishing client with over 1,000 pending requests loses its injected delay | Slightly weaker, in every test that uses the load generator's clients: the 30 s finish timeout is less likely to reveal a slow recovery on a long path. Every reply is still verified, and a stall excludes only the delay that was really injected |
| `24066d8`, `61cadd7`, `88adf60` | The benchmark pins its threads, and its two load generators share theirs | As strict. The flood test pins nothing, and keeps its limits, load and total thread count |
| `4aadf67` | The benchmark gives its generator threads the same mix of classes | As strict. Only the benchmark sets `balances_threads`. In `chaos` and `load`, each thread gets the same clients in the same order |
| `251f28e` | The Initial queue is first in, first out, and its unit test asserts the new order | As strict. The bounds on packets and bytes are the same. The longest wait, and its test, go from 1 s to 2 s |
| `53b5463`, `69ed669` | The probe buffers its history until `Application::flush` | Slightly weaker for P1. A kill between handoff steps hides each worker's reads since its last flush, at most one iteration's, so a wrong or repeated read among them goes unseen. No ACK, reply or COMMIT that follows them has left the node. `53b5463` alone also hid reads before a kill at a step; `69ed669` flushes there |

Reading the changes to `ownership`, `routing` and `node` found two defects:

- Each acknowledgment of a forwarded packet scanned all earlier ones, which is quadratic after a burst loss. `381b948` fixed it.
- A target repeated RELEASE for 20 s to a source that had restarted, which could delay its own planned drain beyond 10 s.
  `6730f8a` fixed it.

## The check of `88adf60`

These promises are new or changed since `be9d91a`:

| Promise | Checked by |
|---|---|
| Each target gets the newest snapshot format that it reads | The mixed run: 9,239 handoffs from the new release to the old, 7,866 from old to new, and 5,342 from new to new |
| A clock jump shortens the wait for a balancer by at most 2% or 8 ms | The controller's tests and the simulator. `audit/` injects no clock jump, and shows only that a power-off after `drain` still loses nothing |
| A node that joins behind a cut link learns of the other node within 100 ms, so P5 loses that limit | The membership tests and the simulator. No plan builds that case on purpose |
| A new limit of P5: an old ID that is hashed to a failed third node stalls for up to 700 ms and the routing lag | Not by `audit/`, which times no echo during an outage |
| A keep-alive is acknowledged at once, and an idle client's ID retirement up to 16 ms early | The transport's tests |

All 10 runs passed at the first attempt, and the judge reported all 14 mutations. The host took 1,515 s of CPU time during the
543 s of `audit/run`, and 30 s during the 152 s of the mixed run. The judge times no echo while a thread waits for a core, so
contention can reduce its coverage: the large `maintenance` run, which has no outage, had only 18% of its echoes timed. The runs on
separate machines were not repeated. On `6730f8a`, 9 runs on one machine had passed, with echoes of at most 61 ms.

Reading the changes found no violation of a promise, and two small weaknesses. Neither was reproduced:

- If a peer link is removed between a credit and the freeze, the source writes format 2 without knowing the target's release.
  An older target would refuse it, so the connection stays on the source. The oldest format would be the safer default.
- A forwarded packet that joins a relayed record for the same destination now leaves from the tunnel socket, not the handoff
  socket. If that peer's link is slow, such packets can delay a COMMIT to another peer.

`c9bebce` addresses both.

## The check of `69ed669`

P1 to P6 are unchanged since `018e1d6`. These promises and behaviours are new or changed:

| Promise | Checked by |
|---|---|
| `Application::flush` precedes packets to clients and each handoff step | A worker test for replies, and reading for the steps. `audit/` does not use the probe's history, so its own check of P1 is unchanged |
| Router workers send each other's replies, and lose none | The router's unit tests, and the `relay` runs' checks of P1, P5 and P6. No counter shows how many replies were shared in them |
| An Initial packet that waited over 100 ms gets no ACK, and a late client's lost flight is repeated after 240 ms | The transport's and the worker's tests. `audit/` requires only that no handshake fails outside an outage |
| An Initial packet waits at most 2 s, and P6 no longer excludes one that took over 200 ms to forward | The queue's unit tests, for the wait. No plan floods a node or slows a peer link |

All 10 runs passed at the first attempt, and the judge reported all 14 mutations. The host took 188 s of CPU time during the 543 s
of `audit/run`, and 36 s during the 146 s of the mixed run. The large `maintenance` run had 82% of its echoes timed. The runs on
separate machines were not repeated. On `88adf60`, the slowest timed echo had taken 68 ms.

Reading the changes found no violation of a promise, and these weaknesses. None was reproduced:

- A router passes one client's replies to the kernel in order, but from several sockets and cores. A network card with several
  transmit queues may reorder them.
- A router worker that is preempted while it sends another's batch delays half of that worker's clients. If the router stops at that
  moment, their pending replies are dropped and not counted.
- Under sustained overload, each Initial packet can wait 2 s, so a client that gets a Retry can wait 4 s.
- A panic in `Application::flush` is not confined to one connection. The probe panics there if its history's disk is full.
- The changes of `c9bebce` have no test of their own.

## The check after release `8a0f9d9`

[The tool's README](../tests/audit/README.md#promises-and-checks) lists each promise with its check, and those that it does not check. New since `8a0f9d9`
are honest drain reports, the refusal of a full site, resets after each proof of death, G1 to G3, upgrades in place, moving handshakes and copied connections.

### Gaps of the tool

| Gap | Change |
|---|---|
| A rename had left `check.py` with a wrong import, so every run failed | Fixed |
| Any member's outage exempted every connection from P5 and P6, so a failure at peak showed nothing about the other nodes' clients | Only an outage on the connection's path does. A peak run now times 0.3 to 1 million echoes during outages |
| One saturated client thread exempted all clients. On separate machines, 13% of a run's echoes were timed | It exempts its own connections. The same plan then had 50% timed, on other hosts |
| Only a restart proved a death. Gateway echoes were not timed. No client left bytes unread, for a copy. Initial packets after a Retry were not decrypted | All are covered |
| One client machine cannot load four nodes | Clients and routers run on several machines |

Three rules were wrong, and are now wider. A moved handshake did not count as a handoff, so a true `confirmed` seemed too high. A voice frame that
a handoff had reordered counted as lost if its listener left within 300 ms. A drain to all peers could never be refused, even at 275% load on three nodes.

### Findings in the product

| Commit | Finding | Outcome |
|---|---|---|
| `029f400` | With one saturated connector worker, a node closed 333 established connections as "the connector is unreachable". Each handover of the connector froze longer, up to 984 ms | Fixed: the connector read that link only once for each pass over its backlog |
| `029f400` | At peak, 427 joins failed in one run, some with no fault near them | Fixed for a holder that is only full. With an overloaded holder, 29 still failed on `67e2d75` |
| `029f400` | A refused drain reported joins as `moved` | Fixed |
| `029f400` | A target's pause of 2.5 s gave exit status 6 and 175 `unrecovered` connections, none of which was lost | Fixed in `07488d6` |
| `029f400` | A drain of rooms into a nearly full site took 16.6 s, with 902 returns of 520 connections | Reported. The next run of that plan, with 20% fewer clients, had no such drain |
| `029f400`, `137e076` | After a crash at peak on separate machines, 212 reconnecting clients got no handshake. In a later run, 22 waited 7.5 to 16 s: a node at 79% load deferred Initial packets for 11 s, and routers kept sending them there | No fix is known. No later run lost such a handshake |
| `f0f626f` | A source that was paused repeatedly during its drain reported 1 to 5% load, and overloaded a target. 114 chats of that target's own clients took up to 411 ms, with 10% steal time | No fix is known. The same plan passed on `78d1e89` |
| `5c69738` | A client that was offline during a drain gets no reset if its new owner crashes: 15 of 87 such clients | A documented limit. P4 allows the timeout |

### The exemptions of the `chaos` and simulator checker

To find unnecessary ones, a temporary build checked each history of 100,000 seeds and 10,000 `rooms` seeds of `029f400` again with one exemption
turned off. The counts are the connections, or runs, that needed it.

| Exemption | Needed | Verdict |
|---|---|---|
| A drain ends an open handshake | | Removed in `cf6c376`, because handshakes move |
| A router wakes and sends to a stopped node (P6) | 511 | Narrowed in `07488d6` to pauses of 5 s, because a drain now waits that long |
| A faulty peer link drops a forwarded packet (P6) | 1 | **Narrowed.** A former owner retransmits through other members, so it needs a second fault, as in seed 12735 |
| Any node sends within 200 ms after a reset (P6) | 0 | **Narrowed** to the queue of a node that had crashed before the reset. It accepted the reset of a live connection whose owner crashed just afterwards |
| A router's fault delays replies (P5) | 3,377 | Kept, as a limit of P5 |
| A faulty peer link, or a target that fails before READY, lifts the 10 s bound | 13, 150 | Kept. That drain is not planned |
| An unconfirmed handshake is lost as any connection may be | 562 | Kept. In doubt, it counts towards the 512 |
| A target fails up to 5 s after the drain, or resumes too late | 122, 30 | Kept. The simulator now also requires the COMMIT |
| An outage counts twice for a client that injects loss or rebinding | 153 | Kept, as a limit of P4 |
| A handshake is refused while a node is unreachable | 90 | Kept |
| A joining connection dies with its target | 32 | Kept, as a limit of G2 |
| An outage of the only ingress node, of a router, or of a handshake's node; a fault 0.4 to 5 s after a node's last packet | 8, 1, 1, 1 | Kept |
| A reset that a close overtakes | 3 | Kept |
| Packets that a firewall or qdisc hides from the capture, a missing ACK among them; refusals by full peers; adjoining outages | 0 | Kept. They describe real processes or rare combinations, and this release did not change their causes |

Since `82b53cc`, each missing ACK needs its own dropped packet within the fault. That rejects a history which the evidence check of `8a0f9d9` accepted,
in which an unrelated later gap permitted a second missing ACK. The earlier review did not record its own wrong history, so it may have been another one.
The wire cannot show whether a dropped packet had an ACK frame, so a node that never acknowledges still passes if a packet is dropped each time an ACK is due.

### Changed tests and rules

| Commit | Change | Verdict |
|---|---|---|
| `6a4f77b`, `82b53cc` | `lost_joining` | New, for a new kind of handoff. It needs an unanswered join of at most 5.5 s. In `chaos`, any node's failure then counts, and the 512 do not apply |
| `cf6c376` | An unconfirmed handshake can be in doubt | Wider for a failed target, and stricter for a drain, which may end none. Right, because handshakes move |
| `5410623`, `a77c693` | `ConnectorCrash` | Only new scenarios record it, and only after both processes have ended. It permits no wrong byte and no drop |
| `235f1c2`, `5ef6b1b` | A reset that a close overtakes | Stricter overall: it still needs a fatal fault, and no node may send afterwards |
| `2b9f7cb` | Initial packets have one sender, and an unaccepted handshake is known by its ID | Stricter for P3 |
| `d1aa7f0` | `cancelled_drain` cancels after 50 ms, not 200 | As strict. The drain is faster, another test shows 64 connections frozen by then, and the assertions are the same |
| `6c863be` | The gateway's replay test jumps to 5000, not 500 | As strict. The shared window has 1,024 entries, not 128, and the test still rejects a duplicate and a counter below it |
| | The flush test no longer covers the step `BeforeFreeze` | Slightly weaker: a kill there can hide reads from the history. They were not acknowledged |
| | A killed source that restarts must reset its clients. A node that is down fails a rollout | Stricter |
| `b11cd87`, `90ffe71` | The simulator tells the checker each activation and COMMIT | Stricter: a crash explains only that node's connections. It relies on the nodes' own tables, unlike the rest of the checker |
| `b11cd87` | A crash that leaves only nodes whose replies are dropped is their outage | Wider, and right: no node can reach a client. The same commit combines dropped replies with more faults |
| | A killed-target test waits until all connections have moved, not until the source is empty. A descriptor test needs root | As strict. The first now has no batch in doubt, and its assertions are the same |
| `5fcbb9b` | A COMMIT to the failed node counts unless another node activated the connection before the fault | Wider than `90ffe71`, and right: it is still the connection's latest handoff. Stricter than `8a0f9d9` |
| `7fec32c` | The previous read key is discarded within 1 s, not after three probe timeouts | The test follows the product, which keeps the key for forwarded packets |
| `db8ac07` | `restart_proves_the_interim_node_dead` kills only after every client has confirmed the interim node | Weaker: it no longer covers a kill during the move, where 1 of 20 clients got no reset. That fits the documented limit for a drained node's IDs, which is not fixed |
| `8b5e9e8` and later | `chaos --peak` uses a costly application, halves the load if only two nodes remain, quarters a starved node's, and lets competing drains be refused | Weaker than its first form, which never passed. Those scenarios are not at the site's peak, so nothing tests a SIGTERM that overloads the peers |

### The check of `78d1e89`

Each run was made once. **Two failed**, and a third because of a wrong rule. At peak, four nodes have one worker each, and the load is the median and maximum that they report, so three nodes
carry a third more than the median. The separate machines were four nodes and four with clients and routers, in `relay` mode, over a tunnel with a
9,000-byte MTU. Their clocks were assumed to agree within 3 ms, and their `peak` runs added 6 µs to each application event.

| Machines | Load and plan | Load, % | Connections | Timed echoes, millions | Slowest, ms | Violations |
|---|---|---|---|---|---|---|
| One | `peak`, `single-faults` | 48, 91 | 13,890 | 5.1 | 164 | **2,113** |
| | `peak`, `crashes` | 46, 93 | 12,237 | 1.9 | 35 | 0 |
| | `peak`, `interrupted-upgrades` | 47, 83 | 12,881 | 2.6 | 33 | 0 |
| | `peak-rooms`, `single-faults` | 61, 97 | 1,383 | 0.2 | 155 | 0 |
| | `peak-gateway`, half of `single-faults` | 45, 81 | 4,088 | 1.3 | 97 | 0 |
| | `peak`, `release-change` from and to `8a0f9d9` | 59, 85 | 8,855 | 3.9 | 63 | 0 |
| Separate | `peak`, `single-faults` | 59, 83 | 33,152 | 5.4 | 224 | **14** |
| | `peak`, `crashes` | 52, 81 | 21,741 | 1.5 | 135 | 0 |
| | `peak-rooms`, most of `single-faults` | 37, 71 | 1,775 | 0.2 | 50 | 0 |
| | `large`, `release-change` | 5, 12 | 9,120 | 0.4 | 148 | 0 |

- **An upgrade in place at 84% load, and then a drain, lost 2,112 connections.** The capacity rule refused the handover after 2,155 of 2,244
  connections had moved, and refused their return too. `drain` of the old node then exited with 0 while the interim node held 2,160, and the power-off
  that followed ended that process. `--load peak --event-cost-us 40 --busy-count 1700 --plan interrupted-upgrades` reproduces the refusal.
- **14 of 2.1 million DATAGRAM frames got no reply.** All were sent within 9 ms from one machine to one node, and none of the four connections that were examined moved
  within 14 s of it. That fits a tunnel datagram that the network lost, but the records do not prove it.
- In a mixed site at peak, a drain with open handshakes takes up to 8.0 s, because they cannot move to `8a0f9d9`.

CI's five runs with their 23 mutations passed, as did the contract with 15,000 connections, random faults on the fast path, and a gateway's `release-change`.
Random faults behind ECMP had one violation: a drain confirmed 165 connections, and the wire showed 162. Exactly three open handshakes went from another draining
node to that drain's only target meanwhile, which fits a passage through the source without a packet. The rule now counts such handshakes, and the same record passes.
A second model accepted that as slightly wider.

### The check of `a0ae419`

That commit [fixes the upgrade of a full node](in-place-upgrade.md#a-full-node), and `db8ac07` adds only tests and documents. Seven runs at peak on one machine passed:

| Load and plan | Load, % | Slowest echo, ms |
|---|---|---|
| The reproduction, with 1,700 and 2,000 clients | 80, 90 and 83, 95 | 55, 75 |
| `peak`, `single-faults`, with the seed that had failed | 58, 90 | 169 |
| `peak`, `interrupted-upgrades` | 57, 86 | 65 |
| `peak-rooms` and `peak-gateway`, half of `single-faults` | 58, 96 and 57, 87 | 160, 238 |
| `peak`, `release-change` | 68, 85 | 122 |

**One of CI's five runs failed**, so the mutations did not run. `rebalance` exited with 1 because a drained node, which had been powered off 0.46 s earlier, did not answer.
Nothing was lost. The host took 272 s of CPU time during that run, and the drain before it took 2.5 s. The runs on separate machines, `crashes`, the contract, ECMP and the
fast path were not repeated.

Two more rules of the audit were widened after false alarms: Initial packets need not be decrypted after a Retry, and an isolated node's packets may be
missing from its capture. The only later change to the product is that `rebalance` contacts only serving nodes.

## The check of `5c78da1`

### Findings from reading

Each was reproduced, and its fix has a test.

| Finding | Fix |
|---|---|
| A retried join started a second copy of a large connection, whose end removed what the first needed. After a RELEASE the connection was lost, against P4 | `7347b45` |
| The first join or recall on a path used no copy, so 4 MB of state moved within the freeze | `7347b45` |
| An upgrade that started just before a drain undrained the node after `drain` had exited with 0 | `426a874` |
| `declare-dead` left the interim node silent, which blocked every later census | `81a1ec2` |
| With one node off, a dry run accepted a restarted target that could not enroll. The drain then froze rooms for 30 s, and SIGTERM closed them | `aed69f2` refuses that drain. SIGTERM still closes them unless the silent node is declared dead |
| On the fast path, one router's forwarded frames ended another's trial, although the network dropped that one's. 150 of 150 connections were lost | `8f03748` |

Not fixed: a pause of the owner for 6, 10 or 13 s stalled streaming gateway clients for 15, 25 and over 31 s. Their inflated RTT sample is the likely cause, which was not verified.

### Changes of the tool

The plans `shutdowns`, `full-shutdown` and `paused-sources` are new. The record has each member's drop counters, and the bytes that the network lost between each pair of machines.

| Rule | Direction |
|---|---|
| A handshake takes at most 3 s outside an outage, and no outage permits one that is never answered | Stricter |
| Idle and unreachable clients of a crashed node must be reset, unless every node has restarted since they connected | Stricter. Without that condition, 6 clients got no reset. `d2f2ddf` addresses it, but that run was not repeated |
| SIGTERM may close connections after 30 s, if every peer reports over 70% | Wider, for the new plan. It is the documented behaviour |
| A voice gap that ends within 100 ms of the member's JOINED is permitted | Wider. Three members that joined during their rooms' handoff got one late frame of each speaker, but not its successor. No other member missed a frame |

A second model accepted both wider rules. The checker of `chaos` and the simulator did not change, and its exemptions were not measured again.
Two tests became weaker, and follow the design: a state reaches a large site without routers in 105 ms, not 5 (`f3df4ec`), and the load that moves no connection
between workers is lower (`6b484ce`). `restart_proves_the_interim_node_dead` kills during the move again. The other changed tests are as strict as before.

### Runs

`055dfe2` lacks only the backoff of `5c78da1`. Each run was made once. The load is the median and maximum that nodes report, and a paused source reports over 100%.
The separate machines used `relay` mode and a 9,000-byte MTU, with clocks within 3 ms.

| Commit, machines | Load and plan | Load, % | Timed echoes, millions | Slowest, ms | Violations |
|---|---|---|---|---|---|
| `055dfe2`, one | `peak`, `single-faults` | 50, 95 | 4.3 | 168 | 0 |
| | `peak`, `crashes` | 48, 92 | 1.8 | 50 | 0 |
| | `peak`, `paused-sources` | 41, 181 | 1.3 | 25 | 0 |
| | `peak`, `interrupted-upgrades` | 49, 92 | 2.5 | 58 | 0 |
| | `peak-rooms`, `single-faults` | 54, 95 | 0.2 | 168 | 0 |
| | `peak-gateway`, 56 s of `single-faults` | 43, 72 | 1.8 | 258 | 0 |
| | `peak`, `release-change` from and to `8a0f9d9` | 70, 96 | 3.0 | 103 | 0 |
| `055dfe2`, seven | `peak`, `single-faults` | 69, 116 | 3.6 | **380** | **522** |
| | `peak`, `crashes` | 78, 112 | 1.1 | **401** | **848** |
| | `peak`, `paused-sources` | 69, 166 | 1.6 | 225 | **1**: no drain succeeded |
| | `peak-rooms`, 56 s of `single-faults` | 61, 101 | 0.06 | **570** | **367**, and the 48 voice gaps above |
| | `peak-gateway`, 30 s of `single-faults` | 26, 88 | 0: the clients' machine was saturated | | 0 |
| `055dfe2`, six | `peak`, `single-faults` | 42, 89 | 3.2 | 100 | 0 |
| | `peak`, `crashes`, two seeds | 31, 75 and 36, 88 | 1.8, 1.7 | 89, 125 | 0 |
| | `peak`, `paused-sources` | 48, 179 | 1.3 | 54 | 0 |
| | `peak-rooms`, 56 s of `single-faults` | 28, 51 | 0.1 | 40 | 0 |
| | `peak`, `release-change` | 22, 38 | 0.9 | 49 | 0 |
| `5c78da1`, one | `peak`, `single-faults`, with 1 and 8 workers | 47, 96 and 12, 36 | 4.4, 4.4 | 176, 163 | 0 |
| | `peak`, 27 s of `single-faults` on the fast path | 57, 79 | 1.3 | 101 | 0 |
| | `peak`, `shutdowns` | 51, 101 | 2.2 | 49 | 0 |
| | `peak`, `interrupted-upgrades` | 57, 86 | 2.3 | 77 | 0 |
| | `peak`, `full-shutdown` that just fitted | 80, 91 | 0.7 | 39 | 0 |
| | `peak`, `full-shutdown` that closed 423 connections after 30 s | 88, 120 | 1.1 | 96 | 0 |
| `5c78da1`, five | `peak`, `single-faults` | 40, 85 | 1.8 | 90 | 0 |
| | `peak`, `full-shutdown` that fitted | 62, 89 | 0.2 | 47 | 0 |

**The runs on seven machines failed, and the later ones passed at a lower load, not because of a fix.** Three nodes could hardly carry their load, and the hosts took about 10 to 80% of a
node's CPU time during the five episodes of stalls that were examined. None broke P1 to P3, P6 or G1 to G3.

| Finding | Outcome |
|---|---|
| A SIGTERM that nearly fitted moved about 700 connections to a starved target and back every 2 s, for 28 s | `5c78da1` backs off from such a target. The failing run was not repeated at its load. The later `full-shutdown` at 88% logged 23 recalls in 30 s, and stalled no client over 96 ms |
| 813 echoes took 300 to 570 ms, on nodes at 85 to 116%. A pause of that source also stalled 928 connections of a concurrent drain, where 512 are allowed | Open |
| After a crash that left the other nodes at 85 to 95%, 883 handshakes took 3 to 15 s, and one timed out. Initial packets were dropped as undeliverable, even while a restarted node was under 65% | Open. In the passing `crashes` runs, the slowest took 1.1 s |
| 38 silent clients got no reset after that oscillating source crashed | Open, cause unknown. P4 allows the timeout |

Of the three earlier open findings, the late handshakes remain, as above. A paused source overloaded no target. All 8.9 million DATAGRAM frames of these runs on separate machines
were answered, and the network lost no site datagram, so the 14 of `78d1e89` were neither reproduced nor explained.

One more `release-change` on seven machines is void, with 9,590 violations. Its routers had three service addresses, which `8a0f9d9` does not support, so handshakes failed
before any member ran the new release. The network lost 87 kB in it, so that tunnel does drop datagrams.

## The check of replication

The audit, `chaos` and the interoperability suite got takeovers. Routers fence a replaced owner, so the first two also capture the routers' output, and P3 fails
if a router sends a packet that left its node after the successor's first. All runs shared one machine whose load average was 70 to 135 on 32 cores. Most
runs therefore timed few echoes, and say little about P5.

| Finding | Outcome |
|---|---|
| A router sent a woken owner's packets, 226 ms after the takeover | [KB635](bugs/kb635-fence-misses-inactive-router-workers.md), fixed |
| An isolation and a pause lost 106 members of rooms, because a standby refused a whole room for one member's third takeover | KB567, fixed. The same plan then lost none |
| An owner that could send but not receive was never replaced, and lost its 31 clients | Fixed with KB580 |
| SIGTERM to all nodes refused a handshake | [KB637](bugs/kb637-handshake-refused-while-all-nodes-drain.md), fixed |

**A wrong first rule.** The audit first permitted any loss that followed a node's wait for a core, and so passed the run that lost the rooms. A connection
without a standby outlasts a pause on its owner, so that wait and the limit on takeovers now permit a loss only in a crash.

These ran for 100 s each on `bc31d116` with the fix of KB637, and had no violation:

| Plan, mode and load | Connections | Decrypted packets | Takeovers | Lost |
|---|---|---|---|---|
| `takeovers`, `relay`, `large` | 13,719 | 2.9 million | 8,587 | 403 in a crash after two takeovers in a minute (KB582), 4 handshakes |
| `takeovers`, `relay`, `small` | 4,167 | 1.6 million | 2,692 | 1 handshake |
| `takeovers`, `direct`, `small` | 4,222 | 1.5 million | 1,197 | 3 handshakes |
| `takeovers`, `relay`, `small-rooms` | 120 | 1.1 million | 401 | 0 |
| `takeovers`, `relay`, `small-gateway` | 65 | 87,000 | 147 | 15, as in the first row |
| Without replication, `large`: `random` in `relay` mode, on the fast path and behind ECMP; `repeated-outages`; `maintenance` | 69,801 | 13.1 million | | Only with a crashed owner, and 9 handshakes |

Four rules of the audit were wrong:

| False alarm | Evidence | New rule |
|---|---|---|
| A datagram got no reply on overloaded cores | The owner's `expired_datagram_frames` rose by exactly 1 then. The node had processed the packet, and the reply had waited for the congestion window | Each counted expiry explains one reply of that node, if the connection had an echo of 100 ms then. A mutation drops two for one |
| `drain` exited with 6 and counted no loss | Its report had `has_unknown_losses`, as the documents require after a pause of the source | The status is 6 exactly if any of the four documented fields is set |
| `drain` exited with 1 | The plan killed the node during that command, because an earlier drain had ended | That power-off permits status 1 |
| A reply named a node that had sent no 1-RTT packet | That node crashed 2 ms after the request, and its standby sent the committed reply | Only a reply that was outstanding at a takeover may name such a node |

**Open.** One earlier run lost connections that a recall for overload had moved to a node that then crashed. The guarantees allow that for a batch in doubt, but the audit
knows only the moves of a node that drains. Eight runs of that seed on three cores did not repeat it, and its records are gone, so the rule is unchanged and can report it again.
With three runs at once on those cores, clients needed over 10 s for handshakes, which the audit reports too.

## Review of the tests that changed with the control plane

A model that wrote none of them read the changes to existing tests and checkers since `6059b69f`. Two findings are closed. The test of random loss between distant nodes is back, and passes.
A trigger that went from 26 to 40 batches only makes up for smaller batches: at 26, the target still fails and nothing is lost, but 253 connections return where the test expects over 300.
Seven were weaker than they should be, and a second model then changed them:

| Where | What | Now |
|---|---|---|
| `tools/checker`, survival and stall | With replication, a second failure excused every connection | Only if its owner failed, or stopped answering streams when a node and its witness failed |
| `tests/audit`, `descheduled_standby` | A 20 ms wait for a core on any node excused a loss | Only on the owner or one of its `standbys`. All three limits need a failed owner or target |
| `tools/chaos`, unrelayed replies | Any node's were excused after the first fault | Only those of a node that had a fault, or whose successor skipped packet numbers |
| `tests/interop`, takeover cases | They did not check the sequence of owners | The expected ones must be a subsequence |
| `connections_move_back_from_a_target_that_falls_behind` | Its target slows later and by less | The earlier workload must have returns in 3 of 8 seeds. It has them in 6, but not in its earlier seed |
| The SIGTERM test of KB143 | An expected failure over 24 seeds hid a regression | 12 seeds must lose nothing, and at most 6 may have returns. 3 have |
| Three deleted tests of `health` and of path probes | They had no replacement | Ported |

**A wrong first rule.** Requiring a failed owner made 4 of 2,000 seeds with replication fail. In each, a router restarted while a standby failed, and the healthy owner stopped,
which is a documented limit. A restart of 9 ms sufficed (seed 770). Requiring that it sends nothing was wrong too (seed 369): what needs no commit still leaves.

P4 allows 1,024 connections in doubt, which needs a round trip of over 24 ms. Both checkers still enforce 512.

### Exemptions added since `0e361c63`

| Exemption | Needs replication | Outcome |
|---|---|---|
| The audit: each counted expiry explained a missing reply | No | Deleted. The loads that share cores turn the probe application's expiry off, and the peak loads must answer every datagram with it on |
| The checker: an eviction counted as a crash, even of a healthy node | No | An eviction without an earlier fault of that node violates P4 |
| The audit: `drain` may exit with 1 if the plan powers its node off meanwhile | No | Kept. The audit itself kills that process |
| The checker: any node could read a byte again after any fault | Yes | Only after a fault of a reader, or a takeover on the wire |

### The 77 tests of `0e361c63` whose names are gone

| Count | Tests | Result |
|---|---|---|
| 43 | Mostly of the survivor query, the directory and joins | Renamed or merged, with the same or more assertions |
| 12 | Expected failures | They pass now, with the same promise |
| 10 | Gateway links of version 1, and limits of `8a0f9d9` and `f22cd66` | Their subject is gone |
| 4 | The three above, and the last node's declarations | Ported. The declarations now need `--force` |
| 4 | Handshakes on a worker that is behind or at its limit | They follow the new admission, in which they wait or get a Retry |
| 1 | Input during a login | It follows the design: the connection now moves after the call, not during it |
| 1 | The messages of a group's creation | 10 instead of 4, because the directory has three lanes |
| 1 | A rollout's report after an earlier drain | That node is now `held`, and `moved` is still checked |
| 1 | The expected failure of seeds that restart while cut off | Weaker: the test of [KB545](bugs/kb545-reinstalled-seeds.md) shows the second registry, not the second group |

## The check of eviction, joint drains and rollouts

`be45c7f6` ran in `relay` mode on one machine, with 3 to 6 nodes, 120 or 300 clients, and mostly an eviction timeout of 3 or 4 s.

| Runs | Faults | Result |
|---|---|---|
| 7 with rooms, 70 s each | Pauses, partitions, kills, power losses, erased registry files and holds, of up to half of the nodes | Two copies of a room in the 4 runs of one seed: [KB772](bugs/kb772-groups-run-without-a-lease.md), fixed |
| 1 of joint drains | Wrong selections, three racks at once, holds through restarts with erased files, a paused or stopped node | No loss. [KB770](bugs/kb770-selection-misses-a-silent-node.md), fixed, and [KB771](bugs/kb771-hold-of-a-stopped-node.md) |
| 8 rollouts, 2 with replication | A power loss, pause or partition of a random node | Only a dead machine's clients were lost, and none with replication. Each rollout ended or resumed |
| 3 with echoes, 8 faults each | Pauses and partitions of one node or of over a third, erased files of drained nodes and of both routers | Exactly the evicted nodes' clients were reset. [KB773](bugs/kb773-drained-node-is-evicted.md) |
| 5 with rooms and replication, after the fix of KB772 | Two nodes and a router are cut off for 5 s | 2 failed: [KB774](bugs/kb774-replicated-rooms-split-in-a-partition.md), open |

The audit's plan `evictions` then ran for 62 s in `relay` mode with a timeout of 3 s. Each run had three evictions, and none in a pause of 2 s or of two nodes at once.

| Load | Cores | Active clients reset | Latest reset after the fault | Violations |
|---|---:|---:|---:|---|
| `small-rooms` | 2, shared | 194 | 3.3 s | 0 |
| `small` | 2, shared | 217 | 3.7 s | 1: no drain succeeded. The only one was still waiting when the first pause hit its target, and reported that |
| `small` | 16 | 243 | 3.1 s | 0 |

## Review of the tests that changed since `be45c7f6`

A model that wrote none of them read each change to an existing test or checker, up to `9d68c09a`.

| Change | Result |
|---|---|
| Two tests of `rebalance` got clients of 1 Hz instead of 20 Hz | **Weaker, and restored.** They had found a wrong plan. On a core with 4 or 12 busy loops they fail in 4 of 19 runs before `b544470e`, and in 0 of 22 after it |
| The test of SIGTERM's reserve has 90% load instead of 96% | Accepted: the guarantee ends at 95%. It has 12 seeds instead of 4, and requires that the reserve was used |
| The simulator's single-failure rule omits a kill without a fence whose proof follows the idle timeout | Accepted: without a fence, a takeover needs the proof. The rule now covers pauses and partitions with a lease |
| The audit lets an eviction end connections | Accepted: `crashes.md` says so, and a new check bounds when and for which node |
| The checkers' rules on second failures, fenced packets, repeated reads and expiries. A drained router's stop is no fault | Stricter |
| Four expected failures became ordinary tests | The same assertions, or more |
| The mutation that replies before its commit runs behind ECMP | As strict: the routers' replay hid it |
| Tests of early registration, the package, the pod and the alerts | They follow the design, with the same or more assertions |

## The check of joining, routers' drains and the rollback

`5dda00a2`, and then its fixes, ran on one machine, mostly in `relay` mode, with 2 to 8 nodes and 60 to 400 clients. The balancer was a UDP proxy that checks `/ready` twice a second.

| Runs | Faults and inputs | Result |
|---|---|---|
| Tokens, joins and removals | Five joins for three uses, a paused seed, no quorum, a key rotation, simultaneous removals, and removals against `undrain`, a pause and an upgrade | [KB801](bugs/kb801-simultaneous-removals-of-routers.md) and [KB802](bugs/kb802-removed-nodes-stay-contacts-and-seeds.md), fixed. [KB805](bugs/kb805-seeds-that-left-without-a-removal.md) |
| 56 variants of a token, `admin.toml` and the CA's files | Encodings, line ends, whitespace and missing parts | 47 accepted, and 9 invalid ones refused |
| 10 evacuations with a power-off, 4 with replication | A paused target, a paused or restarted router | No connection or room lost. [KB803](bugs/kb803-selection-misses-a-silent-router.md), fixed |
| Routers' drains, holds and rollouts | Both at once, the other router's death, and a balancer's outage of 6 s during SIGTERM | No loss. A held router that stood in for a dead one failed `/ready` one check before the balancer used the restarted one |
| Rollouts | A foreign CA, a paused router, and 3 s without the service address | Only the foreign CA stopped it. No loss |
| `connection find` and `close` | Continuous drains, a paused owner | [KB804](bugs/kb804-search-omits-silent-nodes.md), fixed. [KB806](bugs/kb806-search-misses-moving-connections.md) |
| A site of 0.1.1 rolls forward, gains a node and a router by `join`, loses a node by `remove`, and rolls back and forward again | 400 clients, once with echoes and once in 91 rooms | [KB800](bugs/kb800-rollback-stops-at-the-routers.md). With its fix, and again on `9d68c09a`, no connection, room or datagram was lost |
| 2 runs of 130 s with 100 members of rooms, 1 with replication | 40 joins and 39 removals, each beside a pause or an isolation of a random member for up to 2.5 s | Every command succeeded, and each join took one use of the token. No connection or room lost |
| `direct` mode behind ECMP, in network namespaces | Outages of 3 and 10 s during a node's SIGTERM, with the old route for 8 s more. Then a join, a rollout and a removal | The node waited, and no connection was lost |

## The check of takeovers, idle connections and the drain's pace

`tests/audit` ran on 3 to 6 cores of a machine whose load average was 26 to 173 on 32 cores. The host took at most 0.2 cores. "Lag" counts the periods in which a client thread was 50 ms late or never idle.
Runs with much lag time few echoes or none, and say nothing about P5. No run had a violation of P1, P2, P3 or G1 to G3, and no run with replication needed the exemption for handshakes in an outage.

| Commit | Plan, mode, load | Seed | Lag | Timed echoes, and the slowest | Violations |
|---|---|---:|---:|---|---|
| `9f00fc00` | `takeovers`, `relay`, `small` | 8151 | 1,279 | 0 | **22** datagrams, [KB815](bugs/kb815-datagrams-lost-in-a-starved-replicated-drain.md) |
| | `takeovers`, `direct`, `small` | 8152 | 1,434 | 0 | **464** datagrams, as in [KB726](bugs/kb726-expired-lease-drops-datagrams.md). **2** handshakes refused while two nodes drained and the others were full. It permitted 2 lost connections, for a starved standby |
| | `takeovers`, `direct`, `small-rooms` | 8154 | 902 | 0 | **2,094** voice gaps, some with expiries or the drops of KB726 |
| | `takeovers`, `relay`, `small-gateway` | 8155 | 302 | 0 | 0 |
| | `random`, ECMP and `relay`, `small` | 8156, 8157 | 975, 728 | 0, 6 | 0 |
| | `maintenance`, `direct`, `small` and `small-gateway` | 8159, 8160 | 505, 0 | 0 and 10,992, 54 ms | 0 |
| | `single-faults`, `direct`, and `evictions`, `relay`, `small-rooms` | 8161, 8162 | 4, 16 | 558, 13 ms | 0 |
| | `whole-node-moves` with a crash, `direct`, up to 37,856 connections on a node | 8158 | 51 | 6,790, 17 ms | **8**, by the new plan's mistakes: a target began to drain too soon, and the checker did not count the filler |
| with 0.1.1 | The same, `relay`, nodes of both releases in turn | 8163 | 58 | 69,681, 162 ms | **1**: 0.1.1 took 12 s for 47,972 connections. P5 covers 15,000 |
| `52579394` | `takeovers`, `relay`, `small`, on twice the cores | 8151 | 705 | 38,117, 38 ms | 0. It permitted 48 stalls of over 1 s, for starved nodes |
| | `takeovers`, `direct`, `small`, on twice the cores | 8152 | 66 | 232,950, 83 ms | **2** of 415,808 datagrams, with no drop counter |
| | `takeovers`, `relay`, `small-rooms` | 8165 | 2 | 8,162, 34 ms | 0. Takeovers stalled up to 122 ms |
| | `random`, `direct`, `small`, and `relay`, `small-gateway` | 8166, 8167 | 766, 0 | 80 and 19,840, 32 ms | 0 |
| | `whole-node-moves` with a crash, `direct` | 8164 | 25 | 43,918, 174 ms | **745**, see below |
| | `whole-node-moves`, `relay` | 8169 | 106 | 31,309, 30 ms | 0. Four drains of about 49,000 took 4.9 to 9.5 s, and each source was killed at once |

In the second `direct` run of seed 8152, a drain whose source was isolated for 1.4 s took 21 s. That is [KB817](bugs/kb817-replaced-source-waits-for-its-batch.md).
The repeated seeds had more cores, so their better results show no fix. The partition of KB774 split no room in 6 runs on `52579394`.
On these records the checker caught an altered CRC, a repeated packet number and a second sender, with and without replication.

**Seed 8164.** The filler's generator was 17 s late, a starved target dropped 15 datagrams and counted them, and that drain was refused. The target then crashed. The checker infers owners from packets, so it reported 730 violations
for connections that had moved there without one. By the nodes' logs, exactly that node's 1,668 recorded connections ended, and the other 1,372 completed. The plan therefore has no crash now, and **no plan checks crashes of compact connections**.
Of those clients, 545 got no reset: [KB816](bugs/kb816-no-reset-after-a-refused-idle-drain.md).

**A failed first design.** With 45,000 quinn clients at 3,000 handshakes a second on starved cores, only about 4,000 connected, and decrypting shared sockets took minutes. The binary's own generator now fills the nodes.

**Regression scripts.** Of 139 scripts for earlier bugs, 136 passed on `9f00fc00`. The four for systemd did not run. One shows KB129. One, with an authorization callback in the clients' own process, passed when the machine was less busy.
One counts a drain's losses, and failed in 4 of 7 runs that finished. In both that were examined, its clients were still connecting when the drain began, and the excess was half of those that never reached the source.

## The check of release 0.2.0

### Promises

[The audit's README](../tests/audit/README.md#promises-and-checks) has each rule. "Elsewhere" means that only the authors' own tests check a promise.

| Source | Promise | Checked by |
|---|---|---|
| Brief, `guarantees.md` | P1 to P3 | Every run: the clients' CRCs and counts, and every decrypted packet number |
| | P4, and "safe to stop" | `random`, `repeated-outages`, `single-faults`. Each drained node is killed at once |
| | P5, and 15,000 connections in 10 s | Every run's timed echoes, and the contract |
| | P6, and old connection IDs | Every datagram's reply, and the clients that are unreachable across drains |
| | G1 to G3 | The loads with rooms |
| Brief | 400 nodes and 6 million connections | Elsewhere: [the fleet's runs](fleet-runs.md) |
| `replication.md` | No single failure loses a connection or a room. A datagram is delivered at most once, also when routers repeat packets | `takeovers` in `relay` and `direct` mode, with echoes, rooms and the gateway |
| | An open handshake is protected | `takeovers` with the load `handshakes` |
| | Routers, or in `direct` mode the lease, fence a replaced owner | P3 on the routers' capture, or on the nodes' |
| | A takeover stalls 80 ms and 50 µs for each connection. Protection returns in 1 s | Only a bound of 1 s on the stall. Elsewhere: the benchmark |
| `crashes.md` | A connection is reset only if no process holds it, and then within 1 s of the proof. Evictions | Every crash, `evictions`, and `connection find` after the crashes of idle connections |
| `architecture.md` | Idle connections move without a packet, and stay encoded | `idle-source-crash`, `idle-target-crash`, `idle-owner-crash` |
| `capacity.md` | Only the heaviest connections lose packets in an overload, and queued packets follow a handoff | `saturated-source` |
| | A drain that does not fit is refused before anything moves | Every refused drain |
| `targets.md`, `commands.md` | Honest reports and exit statuses, `--dry-run`, `--limit`, `--target`, SIGTERM, a muted target | Every drain, and the contract |
| `upgrades.md` | A rollout starts with 16 nodes, and stays within `--max-unavailable`. An upgrade in place loses nothing | `rollout.py`, `single-faults`, `takeovers` |
| `routing.md`, `data-path.md` | Routers keep no state. ECMP and the fast path keep the guarantees | `random` in those modes |
| `gateway.md` | One socket and an exact prefix for each stream, across connector handovers | The gateway's loads |
| `operations.md`, `security.md` | Key rotation loses nothing. No secret reaches a log, a file or the site's network | `maintenance`, and every capture |
| The other pages | Joining, zones, HTTP/3, WebTransport, the async and C interfaces, other QUIC stacks, limits, metrics, packages | Elsewhere. [Joining and zones](#the-check-of-joining-routers-drains-and-the-rollback) were checked from outside on earlier commits |

### Exemptions since `0e361c63`

| Exemption | Before | Now |
|---|---|---|
| `confirmed` beside the filler | 46,000 more than the wire shows | One more for each full-size packet that a target sent to the filler during the drain |
| `drain` exits with 1 when the audit kills its node | Any such command | Only one that printed no report |
| An eviction ends a connection | As a crash, also of a target, and of any join for 13.5 s | Only after the timeout, on that node or in a join within 300 ms of its outage's start |
| The same in the simulator | After any earlier fault of that node | After its faults have lasted three quarters of the timeout. 120 seeds of failing voters pass |
| With replication, a handshake fails in an outage | As without replication | Only if no Handshake packet has left a node, or within the limits of established connections |
| A datagram is lost in a takeover that no fault explains | Within 1.5 s of it | From the owner's last echo to its successor's first |
| In the simulator, a copy with an earlier epoch runs | Always, with replication | After a fault or a takeover. Requiring a takeover was wrong in at least 5 of 3,600 seeds. In the three that were examined, a target paused at its activation |
| A second failure within 1 s, and a wait of 20 ms for a core before a crash | | Unchanged. `replication.md` states the first, and a standby that is silent for 25 ms has failed |

Four rules are wider, each for a documented promise of a new feature:

| Rule | Promise |
|---|---|
| In `relay` mode with replication, P3 holds at the routers' output for Handshake packets too | Open handshakes are protected. The earlier rule reported a woken owner's packet that no router had sent, also in CI's plan |
| A connection that moves silently may end with any node that the drains can have given it to. `connection find` must then not show it | Idle connections move without a packet |
| A `hot` connection may lose datagrams while its node counts drops for overload | `capacity.md` |
| An unreachable client may be lost if it has been silent since before two takeovers | `replication.md`. The rule does not cover [KB898](bugs/kb898-silent-client-stays-unprotected.md), whose losses the rule on waits for a core had hidden |

### Sensitivity

| Fault | Tests that report it, all run and passing |
|---|---|
| A wrong byte | `alter_crc` in `tests/audit/mutations.py`, with and without replication. `wrong_bytes_violate_p1` in `tools/checker`. In the simulator, `dropping_an_out_of_order_range_loses_acknowledged_bytes` and `reply_before_its_commit_loses_bytes_in_a_takeover` change the product's code |
| A repeated packet number | `reuse_packet_number`, with and without replication, and `reuse_initial_packet_number`. `repeated_initial_1_rtt_or_close_packet_violates_p2`. In the simulator, `restarting_the_packet_numbers_of_a_moved_handshake_reuses_them` |

### Changed tests

| Change | Verdict |
|---|---|
| An interoperability case allows one reported return of a client that was not silent | **Looser**, and accepted: a stall of 150 ms causes one by design. A case with one handoff no longer notices a false return |
| `idle_clients_of_a_crashed_target_are_reset_by_their_source` ignores P4 | New, and accepted. It requires resets, but would miss the reset of a live connection, which the audit's idle plans check |
| The drain's expected duration of 450 ms, the WebTransport request that waits for SETTINGS, `te: trailers`, the guide's wait, the owner after a second takeover | As strict. They follow the design |

### Runs before the last fixes

The site and its clients had 8 cores, of which the host took 0.8 to 2.3. `full` ran on `e073275b` with seed 896, and was stopped after 25 minutes, before its last 8 runs. Its runs in parallel timed few echoes.

| Commit | Run | Finding |
|---|---|---|
| `4c6ebf5e` | `takeovers`, `direct`, seed 8152 | 11 of 303,199 datagrams were lost. Each time the owner had skipped packet numbers without a takeover, which proved the cause of [KB726](bugs/kb726-expired-lease-drops-datagrams.md). `full` lost 168 |
| | The same in `relay` mode, seed 8151 | All 334,373 were answered, so [KB815](bugs/kb815-datagrams-lost-in-a-starved-replicated-drain.md) did not recur |
| | A crash of 35,000 idle connections | The triggers of their resets stalled the restarted node's live clients for 650 ms: KB895 |
| `e073275b` | The idle plans | KB816 again, [KB896](bugs/kb896-idle-arrivals-inflate-the-load.md) and [KB897](bugs/kb897-aligned-keep-alives.md) |
| | `takeovers`, `large` | KB898 |
| | `takeovers` with rooms, beside two other runs | 180 voice gaps, all in one takeover of an owner that waited for a core. That loss is documented, and the audit still reports it |
| | The contract | `moved` was 15,230 for 15,000 connections, because `status` showed 230 surplus handshakes. The contract now waits for their timeout |

**Wrong first designs.** With one node taking all 49,000 handshakes, only 30,000 to 46,000 had connected in time, so the idle plans gather them by drains. Two runs were void because quinn 0.11 panics
if it gets a reset and a new socket in one iteration. Dormant clients now change their port without telling it.

### The result on `75190649`

That commit has the last fixes of behaviour. **23 of 25 runs passed, and two without replication failed.** Each ran once, on 8 cores of which the host took 0.3 to 1.3, and the audit caught all 58 mutations.
`full` takes over 25 minutes there, so its plans ran separately for 40 to 100 s, some with the load `small`, followed by the default `tests/audit/run`. Seeds 8152 and 8961 to 8963 had failed earlier, and 8972 to 8983 are new.

| Promise | Replication off: 19 runs, 66,138 connections | Replication on: 6 runs, 33,924 connections, 13,889 takeovers |
|---|---|---|
| P1 | Passed: 4.1 million echoes, 6.4 GB | Passed: 1.7 million echoes, 2.3 GB. No datagram was answered twice |
| P2 | Passed: 10.3 million packets, 48,471 changes of sender | Passed: 5.9 million packets |
| P3 | Passed | Passed, also on the lease in three `direct` runs. Routers fenced 291 packets |
| P4 | Passed for established connections: only those of a crashed or evicted node ended, and 64 handshakes in outages. **Failed in `saturated-source`**, see below | Passed within its limits: 26 crashes, 15 pauses and 20 isolations lost **3** connections, whose clients had been unreachable through two takeovers. 127 handshakes were open in their node's crash, and completed. No run needed a second failure or a wait for a core as its explanation |
| P5 | **Failed in `idle-source-crash`:** 20 echoes took up to 992 ms in a drain of 49,000 on one worker, which is KB897. The slowest other took 167 ms, of 375,000 timed. 15,000 connections moved within 1.4 s | Passed: 240,000 timed echoes, at most 140 ms |
| P6 | Passed: 1.15 million datagrams. Hot connections lost 22 in an overload | Passed: all 672,272 were answered. Seed 8152 had lost 464, 2 and 11 before the fix of KB726 |
| G1 to G3 | Passed: 1,085 joins, 1.0 million voice frames | Passed: 658 joins, 755,000 voice frames |
| Takeovers | | Within the audit's 1 s in `relay` mode. The longest stalls of its three runs were 492, 530 and 734 ms, far above the documented 80 ms and 50 µs for each connection |
| Resets and evictions | Passed: 329 active clients, at most 814 ms after the proof, 6,148 silent ones, and 6 evictions. No node held a connection that had been reset | |
| Idle connections | Crashes of the source, the target and the later owner lost only what those nodes can have held. KB816, KB895 and KB896 did not recur | Not checked |
| Reports, exit statuses, the rollout of 40 nodes, the gateway, key rotation, secrets | Passed | Passed, but for the rollout and key rotation, which did not run |

In `saturated-source`, the only serving node refused 27 handshakes while hot connections saturated it, before any drain of its own. `capacity.md` allows that, and the audit has no rule for it.
Neither failed plan was changed or repeated, so `full` can fail in both.

**Not checked.** The plans of `peak`, separate machines, mixed releases, `whole-node-moves`, datagram expiry outside `saturating` and rooms, and the promises marked "elsewhere". Runs that shared their cores, and those with the load `large` and outages,
timed few echoes, some of them under 500. For a connection that moves silently, the audit cannot tell on which side of a crashed source or target it was. It would miss one that the survivor had dropped.
