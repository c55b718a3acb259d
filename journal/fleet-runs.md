# 400 nodes and 6 million connections on separate machines

## The question

0.1.1 collapsed at this size. [The amplifiers that were found](overload-collapse.md) were removed on one machine and in the simulator, and 400 loaded nodes do not fit on one machine.
Does the site now stay stable with 6 million connections, does `rollout --max-unavailable 40` patch it without a loss, and where does its time go? Only the failed runs' own shape can answer that:
160 machines of 4 vCPUs, of which 80 run five nodes each, and 80 a router and 75,000 clients each.

[The scripts](../tests/fleet/README.md) use the failed runs' settings and workload. The machines are joined by software tunnels, with round trips of 3 to 8 ms, and of 30 to 100 ms on a few
whose hosts are busy. Each run below is a single one.

## Run 1: `6059b69f`

**The site did not collapse. All 400 nodes were patched, and none of the 6,000,000 connections was lost.** It took 100.6 s, against a target of 54 s and a limit of 27 s, and 14 drains took over 10 s.

| Measure | Result |
|---|---|
| Drains ended: half, 90%, last | 43, 81, 97 s after the first began |
| One drain: median, 90%, slowest | 5.0, 7.2, 22.2 s |
| One node's turn, medians | 0.27 s of checks, 4.44 s of moves, 0.45 s until safe to stop, 1.32 s down, 0.68 s to join, 0.22 s of checks |
| Node machines during the rollout | 41% idle, 12% stolen, 18% the five nodes, 28% the tunnels and the rest |
| Datagrams of a node machine each second: before, during | 10,040; 11,700 to 12,400 (0.1.1: 13,000; 86,000) |
| A request's delay: median, slowest 1%, 0.1% | 4.8, 110, 2,023 ms. The generators' lag was 0.3, 12 and 191 ms |
| Largest delay in 20 s, of the median generator: before, during | 265 ms; 211 to 1,480 ms |

The machines mostly waited. A source moved 3,700 connections a second with only 33 frozen on average, because its limit of 128 counted connections that waited for credit, were frozen or were in doubt,
which is three round trips. The last ones were last for three reasons:

- **Slow machines.** With round trips of 60 ms, the READY timeout of at most 100 ms aborted up to 1,319 attempts of one drain.
- **One slow router.** While it dropped packets for 15 s, every drain took 11 to 15 s, and moved 30 to 60 silent clients back, although no target was at fault.
- **The rollout** halved its concurrency twice, each time for one slow drain of 40. It now takes a quarter of the latest drains.

## Run 2: the same with faults

One machine was paused for 10 s, another was cut off for 10 s, and a third lost power. **82,987 connections were lost, which is exactly what the dead machine's five nodes had last reported.**
Traffic peaked at 1.4 times its usual level, and returned to it.

The rollout stopped after 211 nodes, and wrongly. Two drains had left 769 and 452 connections on a target that was cut off, and counted them as lost, although that target came back with all of them.
It now continues past silent targets, and asks them again at its end. For processes that are really gone we considered three rules:

| Rule | Why not |
|---|---|
| Any loss stops the rollout | With 400 machines, one failure during a rollout is ordinary |
| Failed nodes only count against `--max-unavailable` | A release that crashes would take 40 nodes' clients before it is stopped |
| **One machine may fail. A crash beside a running process, or a second machine, stops it** | Chosen. A kernel patch that hangs machines costs two of them |

## Run 3: the new control plane

The question: does the registry start and stay quiet with 480 members, and do the new pace, timeouts and judgment of targets bring the rollout to 54 s?

`81188a28` with the pace of `9836c486`: **400 nodes patched in 79.8 s, and none of 6,000,000 connections lost.** One handshake had failed before the rollout, on an expired Retry token.
The hosts were busier than in run 1, and at least two routers' machines and one node machine had 50 to 70% of their time stolen for minutes.

| Measure | Run 1 | Run 3 |
|---|---|---|
| Drains ended: half, 90%, last | 43, 81, 97 s | 35, 66, 76 s |
| One drain: median, 90%, slowest | 5.0, 7.2, 22.2 s | 4.0, 6.2, 30 s, which timed out and was repeated |
| Drains over 10 s | 14 | 13 |
| Median turn: checks, moves, until safe to stop, down, join, checks | 0.27, 4.44, 0.45, 1.32, 0.68, 0.22 s | 0.14, 3.17, 0.87, 1.32, 0.76, 0.18 s |
| Node machines: idle, stolen, nodes, the rest | 41, 12, 18, 28% | 37, 13, 21, 29% |
| A request's delay: median, 1%, 0.1% | 4.8, 110, 2,023 ms | 5.7, 320, 6,816 ms |
| The generators' lag, the same | 0.3, 12, 191 ms | 0.3, 45, 510 ms |
| Largest delay in 20 s, of the median generator: before, during | 265; 211 to 1,480 ms | 4,649; 286 to 971 ms |

**What stands in the way of 54 s.** That allows 5.4 s for a turn, and the median one takes 6.4 s.

- The moves run at 5,200 a second, and follow the freeze time: 6,800 at 6 to 9 ms, 4,100 at 15 to 30 ms, and 1,650 above that. The machines still wait for more than they compute.
- While one of the 80 routers is slow, each drain waits another 0.5 s for that router's clients.
- A restarted node waits for the routing lag a second time, which the limit of 27 s does not count.
- The slowest drain's source was a machine with 70% of its time stolen and 5% idle. It did not keep up with its clients before the drain either.

## Run 4: run 3's build with run 2's faults

The rollout went on, and ended after 134 s with 397 nodes patched. Two of the others were on the dead machine, and one was killed before the rollout had read its last status.
It reported the losses of the four drains whose target lost power, and no longer those on the target that came back.

96,723 connections were lost. The dead machine's samples could not be collected, so we know only from the times of the losses that **about 70 to 160 were on surviving nodes** (KB660).
About 69 belonged to one machine that had 63 to 73% of its time stolen, got six times its usual datagrams during the faults, and dropped them. Its clients heard nothing for 30 s.
Another 94 timed out after the dead machine's clients had, and we do not know why. We first suspected lookups beside silent nodes, but the simulator finds such clients in 12 of 12 seeds.

## Runs 5 and 6: a deeper pipeline

Do [a deeper pipeline of moves](drain-pace.md) and shorter checks bring the rollout to 54 s? Where do the packets of KB660's clients go? Neither shows on one machine or in the simulator.

`659acec1` without LTO, with added log lines for each idle timeout and failed lookup. One site got two rollouts, the second with run 2's faults.

| Measure | Run 3 | Run 5 | Run 6, with faults |
|---|---|---|---|
| Nodes patched: half, 90%, 98%, last | | 31, 55, 60, 80 s | 29, 56, 62, 63 s, apart from the dead machine's |
| One drain: median; over 10 s | 4.0 s; 13 | 2.5 s; 14 | 3.3 s; 5 |
| Median turn: checks, moves, until safe to stop, down, join, checks | 0.14, 3.17, 0.87, 1.32, 0.76, 0.18 s | 0.18, 2.17, 0.31, 1.33, 0.70, 0.11 s | 0.27, 2.46, 0.42, 1.33, 0.69, 0.11 s |
| Node machines: idle, stolen, nodes, the rest | 37, 13, 21, 29% | 37, 6, 24, 33% | 37, 5, 25, 33% |
| Lost | 0 | 4 | 96,453. The dead machine last reported 98,699, in the middle of a drain |

**The last ones were two machines.** All 14 drains over 10 s in run 5 were theirs. One had 55 to 75% of its time stolen from second 50 on, and reported an overload and no spare time before the rollout began.
It dropped up to 8,000 datagrams a second during its drains, and the 4 clients timed out then. Routers took its nodes for dead now and then, so each of their packets also cost a query, a forward and
their answers. The other had slow processors and 6% idle time, and its drains, which used only idle time, moved 400 to 900 connections a second.

In run 6 the surviving nodes closed 3 moved connections for silence, which is about what run 5's lost clients left behind. So KB660's 94 did not recur, and their cause stays unknown.

| Wait in a turn | Cause | Change |
|---|---|---|
| 0.25 s in each drain | The source waited for two repetitions of its state, which the publishers make without it | One tick less |
| 0.5 s in 48 drains of run 5, and 0.85 s in 191 of run 6, up to 3 s | A drained node waited for its lookups of a silent node's clients to fail. Each join restarted them | It passes those packets on after 300 ms |
| 0.12 s before each drain | The target check ran after the other checks | It runs beside them |
| The tail | The slow machines' nodes had their turns by server ID, the last after 50 s | Nodes with under a third of the median spare time come first, at every fifth position |

## Runs 7 to 9: deferred IDs, and overload

Do those changes reach 54 s? Does [deferring the new IDs of idle connections](idle-handoffs.md) help at this size, where each costs a registration? What breaks first when the load and the share of draining nodes rise?

`b7813c48` with the pace of `248d5acc`, without LTO, on one site. Each restarted process deferred and compacted from 10,000 connections on instead of 20,000, so run 7's targets already did.

| Measure | Run 7 | Run 8: deferring sources | Run 9: the same, 200 at once |
|---|---|---|---|
| Nodes patched: half, 90%, last | 30, 54, 61 s | Last: 76 s | Stopped after 32 s |
| One drain: median, slowest; over 10 s | 2.8, 8.7 s; 0 | 3.8, 26.9 s; 14 | 181 timed out, 37 were refused |
| Node machines: idle, stolen, nodes | 32, 10, 27% | 24, 11, 34% | 9, 16, 45% |
| A node's forwarded packets and lookup messages each second | 23, 41 | 400, 370 | 666, 370 |
| Largest delay in 15 s, of the median generator. Before: 151 to 442 ms | 229 to 443 ms | 290 to 780 ms | 13.6 s |
| Lost | 0 | 0 | 0 |

**Deferring loses here.** A keep-alive every 10 s restores a compact connection each time, which doubled the nodes' user time.

**Draining half of the site at once filled the node machines.** Probes between them were lost, so healthy targets failed and the rollout stopped. Clients stalled, and the delays were back to normal within 30 s of the drains' end.
The rollout had started all 200 before it had any result to adapt to. It now starts with a tenth of the site, and doubles that with each wave that goes well.

**Load.** Extra clients of 20 Hz then ran for 15 s, on top of the usual 270,000 requests a second.

| Extra requests a second | Their delay: median, slowest 1% | Lost | Afterwards |
|---|---|---|---|
| 0.8 million | 21, 151 ms | 0 | Usual delays in the next 15 s |
| 3.2 million | 467, 3,047 ms | 1,569 of the idle clients, 85% of them behind two routers | The median generator's largest delay was 1.1 s after 15 s, and 0.3 s after 30 s |

The routers' machines break first: they also run the clients and the tunnels. The 13 that lost clients kept dropping datagrams for 20 to 50 s. The nodes dropped almost none, and no recovery traffic remained.

## Which pace holds the moves back?

A source moves 7,000 connections a second with its thread 55% busy, and five rules can each delay a batch. Which one does? That depends on the machines' wake-up delays and tunnels, and not on the site's size, so 40 machines answer it.

`5dda00a2`, 100 nodes and 1.5 million connections, with four rollouts of 10 at once. A switch changed the rules on every machine each 10 s, twice around. Each row has 33 to 48 drains.

| Rule that is off | Moves a second, median | Freeze: median, largest |
|---|---|---|
| None | 10,060 | 13, 38 ms |
| Half of the CPU pace | 10,650 | 16, 38 ms |
| Yielding to waiting packets | 9,000 | 15, 39 ms |
| The pace for a path's queue | 10,340 | 13, 31 ms |
| The recovery budget | 9,700 | 15, 40 ms |
| The target's pace of credit | 9,950 | 15, 43 ms |
| All five | 11,350 | 15, 39 ms |

None of them does: all five together cost 13%, which is about the noise. This build already yields to the work of waiting packets and not to their delay, and its first rollout took 42 s. What remains is the CPU time of a handoff and of its packets in the tunnels.

## Runs 10 to 13: `aaebdfa6`

Does that hold at the full size, with faults, and with the slow start? The release build, unchanged. Runs 10 and 11 shared one site, and runs 12 and 13 a new one on the same machines.

| Measure | Run 10 | Run 12 | Run 11: faults | Run 13: up to 200 at once |
|---|---|---|---|---|
| The command. The limit is 27 s, and the target 54 s | **47.9 s** | 56.0 s | 125 s, the last 63 of them waiting for the dead nodes | 23.8 s |
| Nodes patched: half, 90%, last | 24, 41, 47 s | 27, 48, 55 s | 29, 54, 62 s | 16, 20, 23 s |
| One drain: median, slowest; over 10 s | 1.8, 8.1 s; 0 | 2.1, 23.4 s; 4 | 2.7, 15.7 s; 3 | 4.0, 10.1 s; 1 |
| Median turn: checks, moves, until safe to stop, down, join, checks | 0.09, 1.57, 0.19, 1.33, 0.63, 0.09 s | 0.19, 1.62, 0.27, 1.33, 0.70, 0.18 s | Moves 1.74, until safe to stop 0.86 s | Moves 2.97, until safe to stop 0.83 s |
| Node machines: idle, stolen, nodes, the rest | 42, 10, 20, 28% | 40, 13, 20, 27% | 40, 11, 21, 28% | 29, 10, 31, 31% |
| A request's mean delay, and in the 25 s before | 7.8, 11.7 ms | 22.6, 8.2 ms | | |
| Largest delay of the median (worst) generator, and before | 291 (1,400), 202 (3,215) ms | 4,138 (9,860), 208 (1,076) ms | 12 s, for the paused and isolated nodes' clients | 479 (8,088) ms |
| The same for the generators' lag, during | 19 (176) ms | 23 (657) ms | | |
| Lost | 0 | 0 | **73,275, exactly what the dead machine last reported** | 0 |

The rollout's machine has no router, so it tried no client on the patched nodes.

**What stands in the way.**

- Run 12's four slow drains were on two machines with 60 to 66% of their time stolen. Their clients waited for seconds. The rollout's own machine lost 37%, which doubled the checks.
- Of run 10's median turn of 3.9 s, 1.3 s are the prescribed restart and 0.5 s the routing lag after it. The moves are at 10,500 a second, where the limit assumes 16,700.
- While a machine is dead, a drained node passes that machine's clients' packets on, 64 for each round trip. That took 1.0 s in 283 of run 11's drains. A window would probably remove it.
  Run 11's slowest drain was that of a paused node, and the other two had over half of their time stolen.

The changes were measured only together.

## Runs 14 and 15: with the rollout's own client

No run so far tried a client on the patched nodes, which a rollout does by default. Does that slow 400 patches, or stop the rollout falsely when machines fail?
Does a window for each destination remove the 1.0 s that a dead machine added to most drains? Both depend on the site's size.

`e073275b`, on one site. **Both rollouts stopped**, after 227 and 197 nodes, and the trial client was not the cause: it raised no false alarm. The first had no fault.

| Bug | What happened | Change |
|---|---|---|
| KB941 | Moving slow nodes forward put all five nodes of the slowest machine into the first waves. It was 22% idle before, and with up to four drains at once it dropped up to 39,000 datagrams a second. Three drains timed out after 30 s. In run 15, three at once on another machine took up to 19 s | Of the next wave, the node whose machine has the fewest drains goes first. A slow node is no preferred target, even once it is empty |
| KB942 | During one of those 30 s, the rollout patched one of that drain's targets. The starved source missed its drain, and took it for crashed, which stopped the rollout | A target that the rollout itself has drained meanwhile is excused |
| KB943 | A source chose a target 1 s before that one's isolation ended, and failed it as unreachable for one router. That stopped the rollout, although the node was not patched yet | A second check of the path, until [run 19](#runs-18-and-19-the-release) |
| KB944 | 2,124 connections were reported lost on an isolated target that came back, because the final check met the process that had replaced it | The uptime at its own drain counts |

80,696 connections were lost in all. The dead machine last reported 90,978, in the middle of a drain. We had guessed that slow nodes first could only shorten the tail, and merged that without a run.

## Runs 16 and 17: one drain on each machine

Does a rollout with those changes finish in 54 s on a site that has such machines, and does it continue through faults?

`db871b84`, on one site of new machines. Yes, and it does.

| Measure | Run 16 | Run 17: faults |
|---|---|---|
| The command | **51.0 s** | 124 s, the last 64 of them waiting for the dead nodes |
| Nodes patched: half, 90%, last | 24, 42, 50 s | 31, 52, 58 s |
| One drain: median, slowest; over 10 s | 1.9, 8.6 s; 0 | 2.4, 20.2 s; 2 |
| Median turn: checks, moves, until safe to stop, down, join, checks | 0.10, 1.70, 0.22, 1.32, 0.70, 0.10 s | 0.34, 2.04, 0.27, 1.33, 0.70, 0.12 s |
| Node machines: idle, stolen, nodes, the rest | 40, 7, 22, 31% | 37, 7, 24, 32% |
| Lost | 0 | **73,276, exactly what the dead machine's four loaded nodes last reported** |

- The trial client costs nothing visible: the checks took 0.09 to 0.19 s without it.
- The last ones of run 16 were on machines that lost 42 and 50% of their time only after the rollout had ordered its nodes.
- Run 17's two slow drains were an isolated node's own, and one that waited for a silent target and then chose four nodes of the machine that died.
- Held packets delayed 115 drains of run 17, by 0.14 s at the median. In run 11 it was 283, by 1.0 s.

The machines differ between runs, so runs 14 and 16 do not show what the new order gains by itself.

## Runs 18 and 19: the release

Since run 17, a drain's pace, the routers' reset triggers and the registry's start have changed. Do the results hold on the commit whose figures the manual gives?

`75190649`. Run 18 took **52.1 s**, and had lost nothing at its end. Half, 90% and all were patched after 25, 45 and 51 s, and a drain took 2.1 s at the median and 7.6 s at most.
Its last drains waited 1.5 to 3 s for a starved router to acknowledge their state.

**Run 19, with faults, stopped after 196 nodes** (KB945). One router's machine had 55% of its time stolen and 2% idle for over a minute, and its generator was 8.8 s late.

- A source failed a healthy target because 78% of that router's probes were lost. Another failed one that had just returned from its isolation. Each stopped the rollout.
  The fix for KB943 had covered one wording of one cause. It is replaced by a rule for all: without a loss, one target may fail for each 16 patched nodes, and the command names them at its end.
- 24 drains took over 10 s. The router's clients answered no target in time, so sources moved them last and slowly.
- 76,016 connections were lost, and the dead machine last reported 74,638. That router's generator lost 2,322 where the others lost about 930, which explains the other 1,378 (KB660).

## Runs 20 and 21: with that rule

Does the rollout now continue through the same faults?

It does. `8816a1de`, on new machines.

| Measure | Run 20 | Run 21: faults |
|---|---|---|
| The command | **53.6 s** | 87 s, with 397 nodes patched. Two targets failed, and it went on |
| Nodes patched: half, 90%, last | 24, 47, 53 s | 36, 67, 81 s |
| One drain: median, slowest; over 10 s | 2.1, 8.8 s; 0 | 2.9, 30 s; 22 |
| Median turn: checks, moves, until safe to stop, down, join, checks | 0.10, 1.73, 0.23, 1.32, 0.70, 0.11 s | 0.14, 2.13, 0.76, 1.33, 0.97, 0.12 s |
| Node machines: idle, stolen, nodes, the rest | 42, 5, 21, 32% | 39, 5, 23, 33% |
| Lost | 0 at its end, and 320 in the next 21 s | 100,011 in all. The dead machine last reported 97,745 |

**What stands in the way** is a router whose machine starves (KB660). In runs 18 and 20, the host began to take 41 to 71% of one such machine in the middle of the planned rollout, and kept doing so for minutes.
That machine also runs the router's 75,000 clients, so the run cannot tell the router's share from theirs. It had 1% idle time and dropped up to 5,500 datagrams a second, while it sent no more than before.
Its clients waited for up to 100 s. None had timed out when the rollouts ended, but 691 and 320 had before the faults began. Each drain also waits for that router's acknowledgment, which took 0.6 s at the median.
A balancer would move clients away from such a router, and this fleet has none.

Run 21's four drains that timed out had moved everything, and were repeated. For three, one router's packets did not reach the isolated machine for 30 s after it had returned. We did not find out whether the machines' tunnel was at fault.

## Wrong guesses

- We took run 1's pace for the limit on connections in doubt. It was the floors of three paces, of 250 to 300 µs each.
- `load` reported a lag of 6 s in run 2, and voided its count of lost connections. After an outage an ACK sets the probe timer to a past time, which it had counted as its own delay.
- We thought that `load` does not notice an idle connection's loss at the end of a run, and added a PING. It does: the summary had left out the connections that were still waiting when
  the script stopped the generators. There were 948 of those in run 1, when the nodes held 5,999,995 at the rollout's end, and 242 in run 2.
- We suspected the registration of moved connections for KB660. It did have an amplifier: each change of the serving nodes, ten a second in a rollout, made a node register
  all of its unconfirmed connections again, with 400 messages. Now only keys whose registry node has changed are sent. No run has shown that it lost a connection.
- A node avoids a router that has missed two heartbeats, and behind NAT the replies through another one reach nobody. A copy through the client's own router seemed the fix, but
  it puts one packet number on the wire twice. Without it, a simulated pause of 900 ms stalls that router's clients for 972 to 979 ms, so we left it.
