# Fault campaign on real processes

## Problem

The model check and the simulator run the production logic, but not sockets, the qdisc, TCP, signals or CPU limits.

## Method

| decision | alternative | why |
|---|---|---|
| Capture with a packet ring after the qdisc | Let nodes log what they send | A log shows the order of system calls. P3 is about the order on the wire |
| One user and network namespace for each trial | Root, and veth pairs | No privileges, fixed ports, and trials in parallel. The cost: every node shares one interface, so the capture cannot attribute `direct` mode replies |
| A failpoint blocks on a socket, and the injector acts | The node kills itself | The same hook serves SIGKILL, SIGSTOP, SIGTERM and firewall rules |
| Separate machines follow the clock | A coordinator | Nothing listens for commands, and a partition cannot cut off the injector. The cost: 42 s for each trial |
| Log waits for a core, and still fail the trial | Excuse stalls on an overloaded machine | Bugs 1 and 2 first looked like the machine's fault |

To confirm that the P3 check can fail on real processes, we ran `backed-up-queue` with a preloaded `ioctl` that reports an
empty send queue. That removes the barrier before COMMIT. Both variants failed P3, on 129 and 240 connections.

## Bugs in the system

None broke P1, P2 or P3.

1. **Handshake collapse** (`planned`, 15,000 connections, busy machine): 3,991 handshakes failed during setup. A
   retransmitted Initial waited in the queue while its handshake completed, and then started a second handshake. The queue
   grew until it answered 6 s late, after the clients' timeout. Now a handshake's packets share one queue position, and
   expire after 1 s. Tests: `initial_queue.rs`.
2. **A starved target took more than it could serve** (`starved-target`, 15,000 connections): a 3,583 ms stall, 5,478
   packets dropped by the receive buffer, and 58 connections lost, while no freeze exceeded 156 ms. Peer messages bypass
   the client queue, so the source saw a responsive target. Now a worker gives no credit while it is over 10 ms behind its
   client sockets. The same seed then had a 116 ms stall and no loss, and the drain took 5.8 s instead of 2.5 s. That is
   one run each, and the machine's other load differed. Test:
   `target_takes_nothing_until_it_has_caught_up_with_client_packets`.
3. **A lost ServerHello was repeated too rarely** (`chained-handoffs --seed 1`, 10% loss): four copies in 10 s, all lost,
   although the client's Initial packets kept arriving and got bare ACKs. We first suspected that the client discarded the
   copies; replaying the loss generator showed an unlucky seed. Now each such Initial repeats the flight, and both probes
   carry it.
4. **Probes carried no ACK** (`unreachable-clients --seed 0`, separate machines): after a 7 s gap, ten probes got no
   answer. The record fits a client that had missed our one ACK and was blocked by its congestion window. Now probes and
   PATH_CHALLENGE packets repeat the ACK.
5. **A lookup never asked a returning owner** (`target-paused --seed 11`): one connection lost. The lookup had sent its
   queries while the owner was out of the member table, and dropped the held packets after the owner had woken. Now a new
   member restarts pending lookups. Test: `lookup_finds_owner_that_rejoins_after_its_last_query`.
6. **One TCP timeout refused a drain** (`lossy-peer-link --seed 1`, 10% loss): the peer link's setup exceeded its 1.5 s
   step timeout. Now a dial is tried three times. Test: the scenario `late-peer-link`.

The runs on separate machines also hit a bug that the simulator had just found: a handshake with a node that had woken from
a pause was lost, because the router still hashed its packets to another node.

## Bugs in the checks

A second model reviewed both changes that allow more than before.

| symptom | cause | change |
|---|---|---|
| P6: "no key decrypts" an Initial packet | The checker expanded a second handshake's random packet number from the first one's | Also try the number as sent |
| P5: 307 ms, 2.5 s after a 1.3 s pause of the owner | The client was still sending its backlog through a collapsed congestion window | Allow more: the recovery lasts until that backlog is answered |
| P4: a handshake timed out | The client was unreachable, and the drain ended the handshake after 4 s, as designed | Allow more: only for an impaired client, and only after 4 s |
| P5: 411 ms, with the target "paused before READY" | SIGSTOP is asynchronous, so the released worker still sent READY | Wait until the process has stopped |
| `late-peer-link` was refused | Its first version also cut heartbeats, so the refusal was correct | Drop only TCP |
| A client machine missed the next phase | It waited 30 s for one failing handshake | Separate machines do not wait |

## Bugs that the first full campaign left

7. **A link cut just after DONE** (`peer-link-cut --seed 322`, one connection, 614 ms). The source kept forwarding into the
   cut link for about 800 ms. The client could not switch to the target's IDs, because the rotation waited for an ACK that
   was lost the same way. Now a redirect that is 50 ms to 2 s old also sends a relayed copy, on the first hop only. Copies
   at every age would double all forwarded traffic behind ECMP, so we did not build that. The same seed then stalled
   176 ms. Test: `link_cut_after_done_does_not_stall_clients_that_still_reach_the_source`, which stalls 550 ms without the
   copy.
8. **A lost Finished on an overloaded node.** The Initial queue inflated the client's first RTT sample to about 500 ms, and
   quinn did not repeat its lost Finished within the 5 s idle timeout. Tests: the `finished` tests in `handshake.rs`.

   | attempt | result |
   |---|---|
   | Answer early 1-RTT packets with a probe and a Handshake ACK (`experiments/early-handshake-ack.patch`) | Lost a connection in simulation seed 2. quinn declares the Finished lost, cannot retransmit it while 1-RTT data fills its window, and then probes only with 1-RTT packets |
   | A Handshake PING each second, with an ACK if at most 3,600 early 1-RTT bytes have arrived | Passed 40,000 simulation seeds, but lost 5 and 8 connections on real processes. One trace fits the same deadlock: the count misses 1-RTT packets that were lost. In another the handshake completed, but the node had no 1-RTT packet to acknowledge, and the client stayed silent |
   | Chosen: that PING, an ACK only in the last 2.5 s before the handshake's deadline, and a buffer for the latest early 1-RTT packet | Passed 30,000 simulation seeds, and lost no connection in the same two trials. We did not measure the last two parts separately |

9. **A busy source starved its own clients** (`target-fails-before-ready`, 15,000 connections). The scenario gives each node
   and each router one worker. We sampled each thread's `schedstat` every second. With seed 3, the source's worker used 100%
   of a core during the 7 s of handshakes, which triggered bug 8, and about 70% afterwards. It waited at most 3% of the time
   for a core, so the machine was not the cause. Handoffs take priority over client packets, so the drain delayed those by
   over 300 ms and overflowed the receive buffer. Now a source that is over 20 ms behind slows its drain. Test:
   `source_that_is_behind_its_client_packets_drains_slower_but_finishes`.

   | build | seed 3: stall, P4 failures | seed 4: stall, P4 failures |
   |---|---|---|
   | The first campaign | 23,183 ms, 542 | 3,112 ms, 31 |
   | The same, with free cores | 1,119 ms, 9 | not run |
   | Slower drain, and the second attempt at bug 8 | 263 ms, 5 | 390 ms, 8 |
   | Slower drain, and the chosen fix of bug 8 | 127 ms, 0 | 528 ms, 0 |

   Each cell is one run, and the machine's other load differed. With the slower pace, the drain of seed 3 took 2.3 s instead
   of 1.7 s. Seed 4 has one router, whose only thread reached 98% of a core.

## What the second campaign found

It ran on commit `d2a702c`, at a load average of 13 to 28 in the large trials and 42 to 53 in the others.

| application | connections on the source | trials | failed | handoffs | packets decrypted | longest timed stall |
|---|---|---|---|---|---|---|
| Probe | 400 | 592 | 0 | 208,094 | 44.7 million | 192 ms |
| Gateway | 400 | 46 | 0 | 17,415 | 2.7 million | 221 ms |
| Probe | 15,000 | 20 | 8 | 283,491 | 20.8 million | 4,079 ms |

| scenario and seed | failure | what the records show for the first counterexample |
|---|---|---|
| `slow-peer-link` 3 | P4, P6: 6 connections lost | Before the drain, handshakes saturated the source, and its receive buffer overflowed as a keep-alive arrived |
| `lossy-peer-link` 3 | P4, P6: 3 connections lost | Before the drain, two packets of a client that injects loss never arrived. The scenario's keep-alives leave only 800 ms of the idle timeout |
| `backed-up-queue` 3 | P4: 1 connection lost | No reply left the rate-limited source for 3.6 s, and the target's first packet came 21 ms after the client's idle timeout |
| `backed-up-queue` 4 | P4: 1 connection lost. P5: 306 ms | No reply left for 3.8 s, and the client, which injects loss, answered neither of the next two. Router threads later waited 50% of the time for a core |
| `router-killed` 3 | P5: 386 ms | The source's workers waited 41% to 53% of the time for a core |
| `source-paused` 4 | P5: 794 ms | The router's threads ran 70% of the time and waited the rest for a core, and a receive buffer overflowed |
| `target-fails-before-ready` 3 | P5: 377 ms | The scenario gives each member one worker, and the source's used up to 98% of a core before the drain |
| `target-fails-before-ready` 4 | P5: 4,079 ms. P6: unacknowledged packets | The same at 100%, with the only router's thread near 95%. Receive buffers dropped about 16,000 datagrams |

10. **Handshakes overflowed the receive buffer** (`slow-peer-link --seed 3`, 15,000 connections). Handshakes got 500 µs
    after each 16 KiB of client packets, however far behind the worker was. Keep-alives of established connections went
    unanswered. Now a worker that is over 50 ms behind starts no handshake. Test:
    `handshakes_wait_until_the_worker_has_caught_up_with_client_packets`. We ran the first list of five large trials once
    with the fix:

    | build | receive buffer drops | failed trials | connections lost |
    |---|---|---|---|
    | Before | 1,950 | 2 | 9 |
    | After | 0 | 1 | 2 |

    The failure is again `slow-peer-link --seed 3`. In its first counterexample, the keep-alive of a client that injects
    loss never arrived, and its probe came 157 ms after the node's idle timeout. Its handshake had waited about 200 ms,
    which probably inflated its probe timeout.

Left for the third round:

- **Bug 9 is only reduced.** A single worker that is saturated before the drain has no time even for the slower pace. Both
  such drains took about 4.7 s, and stalled 377 ms and 4,079 ms. The worker was also neither running nor runnable for up to
  about a fifth of the time. We suspect the failpoints, which block at every step, but did not measure them.
- **`backed-up-queue` can outlast a client's idle timeout.** It limits the source to about half of its traffic for 4 s, and
  the idle timeout is 5 s. In each large trial, one connection got no reply for the last 3.6 s or more of the fault, and
  moved too late.

## The third round

### Bugs in the system

11. **A backed-up transmit queue** starved connections and stopped the drain: [transmit-queue.md](transmit-queue.md).
12. **One lost keep-alive ended a connection** with 800 ms of margin (`slow-peer-link` and `lossy-peer-link`, seed 3). Nodes now
    send PING frames to a silent client before its idle timeout, and the checker's exemption for that case is gone.
13. **One node's burst delayed every node's clients in the router** (`source-paused --seed 4`). The woken source answers
    400 ms of packets at once, and the router sent replies in the order of its socket. It now serves sources in turn.

    | machine | stall without the fair queue | with it |
    |---|---|---|
    | Idle, alternating runs | 41, 40 and 29 ms | 26, 31 and 29 ms |
    | Load average about 30, alternating runs | 94, 140 and 143 ms | 144, 546 and 104 ms, with 512 replies in an iteration |
    | Busy, earlier | 1,149, 205 and 109 ms | not run |

    So the gain is small, and the main cause of this trial's failures was the machine's other load. In the 546 ms run a
    client packet never reached its node, probably because the router's service socket overflowed, so an iteration now
    sends 192 replies. `starved-target --seed 3` depends on the machine in the same way: 342 ms while threads waited up to
    150 ms of 250 ms for a core, and 64 to 90 ms in six runs on the idle machine.
14. **A stale Initial packet inflated the client's RTT** (simulation seed 49222). It had been retransmitted to a restarting
    node for 730 ms, and the client then took 4.8 s to repeat a lost Finished. A node now drops an Initial packet that took
    over 200 ms to forward.
15. **A target was powered off before the source had its RELEASE** (seeds 115727, 202719 and 218292). One of the two was
    isolated for 1.2 to 2 s, just as COMMIT left. The target gave up on RELEASE after 1 s and finished its own drain, so the
    source lost the batch without any crash. The first 100,000 seeds do not contain this case. The target now repeats
    RELEASE for as long as the source waits. That can delay the target's own drain by 20 s, so it stops when the source
    has drained or restarted.
16. **PING frames started too late after a cut of only the replies** (gateway seed 7959), because client packets kept
    postponing them. Now only a packet that acknowledges something does, while anything is in flight.

Two more seeds were first stated as limits, and fixed later:

- **Seed 187722 failed P6.** A clock jump of 368 ms ended a node's wait for the external balancer early, and one packet reached
  it after its power-off. The 20 ms wait for the tunnel had the same flaw. Both are now sums of the intervals between worker
  statuses, each counted as at most 2% of the wait or 8 ms. Restarting the wait after a long interval would be simpler, but a
  starved node might then never finish it.
- **Seed 316237 failed P5 with 305 ms**, for a packet at a restarted node whose link to the owner was cut. The node knew the
  owner only from the member list, and asked others about it after the usual 300 ms of silence. Until then no lookup included
  the owner. A node that was never heard is now a suspect at the first tick. Asking at once would make every join of a large site
  a burst of suspicions, and delaying the join would cost 500 ms whenever the list names a node that has just died. We built neither.
- **That seed then passed for a wrong reason**: the packet was lost, which the cut link excused. All lookups shared one relay
  counter, which advanced twice between the relayed queries of a key. With two relays, all three went to the same one, a drained
  node that had just stopped. Each lookup now takes the relays in order.

After these fixes seeds 0 to 99,999 passed, and two of seeds 400,000 to 499,999 failed. Both also fail before the fixes. In both, a
router hashed an old ID to a third node that had failed, which the checker excuses if the history shows that route. It did not:

- **Seed 450079, P6.** The router was paused when the node crashed, so it used the dead process for longer than the simulator
  recorded. The recorded crash now includes the rest of the pause.
- **Seed 457600, P5 with 403 ms.** The node's link to the router was cut, so its packets left no record. The checker infers the route
  from the next packet, but the source had restarted by then and got that one. The simulator now records the packets that a cut
  link drops. The stall is real, and is now a stated limit: a router keeps no state, so it cannot retransmit.

A model that did not write these two changes to the simulator reviewed them.

**Bug 8 was not gone.** On commit `df59e42`, one handshake of `target-paused --seed 3` at 15,000 connections timed out, 2.5 s before the
drain. The node answered 1.6 s after the client began, and the client's Finished never arrived, although it sent 1-RTT packets for 30 s.
The final ACK, after 28 s, did not help. [lost-finished.md](lost-finished.md) has the reproduction, the root cause and
the fix, which also replaces that of bug 14.

**Seed 749639 failed P6**, alone among seeds 700,000 to 799,999, and also on `018e1d6`. A router paused just after a node had crashed.
On waking, it read heartbeats in which the live nodes said that they did not hear it, so for one round trip its table held only the dead
node, and one packet went there. The recorded crash had ended by then, because it allowed only for a pause that had begun before it. A later
pause now extends it too. A model that did not write this change found the test wrong, but the change less strict: it excuses more for P4
to P6 during the added time. So it now counts overlapping pauses once, and skips a node that has restarted. Before that narrowing, it
removed 296 of 7.1 million timed replies in seeds 0 to 99,999, and changed no count of P4 or P6.

**A resumed router removed its live nodes**, as that seed showed. A router whose tick is 300 ms late now keeps such a node for two ticks.
In 1,024 virtual pauses, 233 removed a live node without that, and none with it. A node that died during the pause can stay 100 ms longer.
Review found two mistakes in the first version:

- The table marked the node as unreachable, so its packets went to another router, which could be dead or send them back. With two paused
  routers and one cut link, about 11,000 packets were dropped, against 300 before the change and 0 to 124 now.
- Seed 749639 passed, so we took the longer crash record out again. Seed 944388 then failed, because the pause does delay the detection.

**Two of seeds 900,000 to 999,999 fail**, also on `018e1d6`. We first thought that nothing could prevent them.

- 900860, P5: of three nodes behind ECMP, one is dead, one has drained and the last gets SIGTERM. The balancer fails open, and sends
  packets to the stopped node for its routing lag, 485 ms. Now a draining node with connections and no serving peer stays ready.
- 979954, P4: the owner pauses for 1.45 s while its client changes its port. The client's 3% loss takes three of its four remaining probes,
  the fourth comes while the routers have removed the owner, and the idle timeout follows. Now a router without a live node keeps sending to the last ones.

On `6730f8a`, two of 46 gateway trials stalled 344 and 317 ms with `--jobs 12`, while threads waited up to 185 ms of 250 ms for a core.

### Bugs in the trials

A model that wrote none of these changes reviewed those to the trials and the checker.

- **Failpoints slowed every drain.** Each step of each batch was a blocking round trip to the injector. Now a node's socket
  closes once no fault waits for it. `target-fails-before-ready --seed 3` then stalled 37 ms.
- **`target-fails-before-ready` gave the router one thread**, as a side effect of giving the target one worker. With seed 4,
  which has one router, three more runs all failed P5, with 2,171, 1,048 and 1,218 ms. In the last, `schedstat` showed that
  thread running 89% to 92% of the time before the drain and 98% to 99% during it, without waiting for a core. Routers now
  have two threads at 15,000 connections, as in every other scenario, and the trial stalled 19 ms. Nodes still have one worker.
- **On separate machines, we downloaded and checked each trial's records during the next trial**, on the routers' machine.
  With the check after the last trial, and 4 cores for routers and for clients, a rehearsal passed all 158 trials that ran.
  The code had changed too, so this is the probable cause of the 7 earlier failures and not a proven one. One more trial
  missed its start time, because a client of the previous trial was still running.
- **The checker lost a connection's ID length** when another node refused its handshake late (simulation seed 85897).
  It also took a second handshake's Initial packet as proof that a connection was not in doubt (seed 238774).

### A reply without an ACK

`backed-up-queue --seed 0` failed once in CI: a client had a reply, but the capture had no 1-RTT ACK. That history was not kept, and 96
repetitions passed. But the seed gives that connection 0.4 s and two requests, at about the time when the qdisc drops packets. With a mean
lifetime of 400 ms for all clients, 107 of 144 trials failed like that. In each timeline that we read, the packet with the ACK was dropped
before the capture, the retransmission had only data, and the client closed before its own probe timeout.

| option | result |
|---|---|
| Repeat the ACK when its packet is lost | Not built. RFC 9000 §13.3 does not ask for it, and warns that it inflates the client's RTT, as in [lost-finished.md](lost-finished.md). That packet can be lost too |
| Excuse a connection with a fault and any gap in its packet numbers | Three reviews by models that had not written it found ten wrong histories that it or its successors accepted, such as a gap that is only a skipped number |
| **Require a drop at the faulty owner for each ACK that was due** | Accepts the 107 trials |

The check is also stricter than before. It requires the client's packet, a node's data, and every packet that the client acknowledged.
The old one passed a capture that lacked any number of a node's packets.

Repeating each of CI's eight trials 30 times found a second wrong test. `target-killed --seed 2` once injected no fault, because it waits
for node 2's second batch, and the source draws each batch's target at random. For the 13 or more batches of 200 connections, the chance of
that is up to 4%. The trial now has 600 connections, with the same seed and assertions, and passed 60 of 60 runs. At the campaign's 400
connections, each such trial still has a chance of up to 0.05%. A deterministic choice of targets would remove that, and
balance small drains better (that one gave 16, 96 and 91), and is not built.

`audit/run` then failed for incomplete evidence: the first connections of two plans had no handshake in the nodes' captures. With `outbound`
in its filter, tcpdump 4.99.3 omits the first second after it reports that it is listening, and counts no drop. Clients normally start later
than that, but this time tcpdump took 1.9 s to start. The captures now use `-Q out`, and the judge is unchanged.

### A stricter checker

| exemption | before | now | what that found |
|---|---|---|---|
| An outage | Any of 2 s | It must also outlast an idle timer, whose timeout is read from the handshake | The congestion window blocked the PING frames before an idle timeout (seeds 5956 and 12684). A node expired a client that still received from it (seed 51285) |
| A failed handshake | A crash of any node | Of a node that got its packets | With every node draining, an Initial packet was dropped instead of refused (seed 27640) |
| Connections in doubt | Any number | 512, lost or stalled | Nothing |
| A lossy client's timeout before the drain | Allowed | A violation | Nothing after fix 12 |

Our first outage rule was too strict. It failed 45 of 30,000 seeds on a client that changes its port every 1.5 s, in outages
of about 3 to 4.5 s with a 5 s idle timeout. No node can know such a client's address, and the client's own probes back off.
The rule now counts the outage twice for clients with an impaired path. The handshake rule was too strict where a cut link
leaves no record of the route (seeds 109459 and 167477).

### Runs

`docs/guarantees.md` has the final campaign. These came before it, on a machine that other jobs shared:

| run | trials or seeds | failed | causes |
|---|---|---|---|
| 15,000 connections, after fix 11 and those of the trials | 20 | 2 | The two trials under 13 |
| 400 connections | 148, and 48 with `--gateway` | 0 | |
| Simulation seeds 0 to 99,999, with the stricter checker | 100,000 | 4 | Seeds 27640, 49222, 51285 and 85897 |
| Seeds 100,000 to 249,999 | 150,000 | 8 | Bug 15 in three, the checker in three, seed 187722, and seed 228940, which passes since fixes 15 and 16 |
| Seeds 250,000 to 349,999, after fix 16 | 100,000 | 1 | Seed 316237 |

The final campaign's false P6 alarm needs a firewall on the sending machine, which a trial on one machine does not have. We
reproduced it with `chaos machine` in six network namespaces. The packets are probably liveness PING frames, which a node
also sends before the client has Handshake keys. That wastes a few packets, and is not fixed.

## The first full campaign

It followed fixes 1 to 6. Other jobs kept the one machine at a load average of about 40 to 80. No trial violated P1, P2 or
P3. No failed trial was run again for these counts, except the corrected `late-peer-link` on separate machines. Those were
virtual machines with 2 to 8 cores, clocks within 1 ms, and a tunnelled network with a 1,500-byte MTU and a 2 ms round trip.
`docs/guarantees.md` has the current campaign.

| setting | connections on the source | trials | failed | handoffs | packets decrypted |
|---|---|---|---|---|---|
| One machine | 400 | 592 | 3 | 206,974 | 45.5 million |
| One machine | 15,000 | 20 | 7 | 280,633 | 24.0 million |
| Separate machines | 600 in 148 trials, 5,000 in 12 | 160 | 7 | 124,838 | 65.8 million |

| setting | trials | failure | what the records show |
|---|---|---|---|
| 400 connections | 1 | P5: one connection, 614 ms | The peer link was cut just after DONE |
| 15,000 connections | 5 | P5 in 4, up to 2.1 s. P4 and P6 in 3, first in handshakes before the drain | Threads waited up to 223 ms of 250 ms for a core |
| 15,000 connections | 2 | P4, P5 and P6, first before the drain; up to 23 s | `target-fails-before-ready` runs all connections on one worker, which is probably overloaded |
| Separate machines | 6 | P5, up to 708 ms | In 5, routers or clients waited for a core. In 1, packets were lost outside the nodes |
| 400 connections, and separate machines | 2 and 1 | No promise: an unexpected refusal | An error in the scenario `late-peer-link`, which is corrected |

## Earlier runs

These runs came before the first full campaign:

| run | trials | failed | causes |
|---|---|---|---|
| 400 connections | 317 | 3 | Bug 5, the SIGSTOP race, the handshake that a drain ended |
| 400 connections, `--gateway` | 46 | 1 | Bug 6 |
| 15,000 connections | 13 | 5 | Bugs 1 and 2. In two, threads waited up to 238 ms of 250 ms for a core |
| Separate machines, 600 connections | 146 | 9, and 6 missed their schedule | Bugs 3 and 4, the woken node's handshakes, two checker errors, two stalls on a saturated network |
| Separate machines, 15,000 connections | 4 | 4, with stalls up to 14 s | The router's machine could not carry the traffic: its interface dropped 308,806 packets. We stopped this series, and the later one has 5,000 connections |

## The campaigns of `f22cd66` and `5c78da1`

Each variant of each scenario ran once on one machine, with 400 connections and up to 12 trials at a time. All 380 trials passed on both commits.
The largest timed stall on `5c78da1` was 293 ms. Simulator seeds 0 to 99,999 passed on it too.
