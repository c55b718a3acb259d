# One judge of targets

## Problem

Twelve mechanisms judged a target, each with its own thresholds, and their verdicts contradicted each other. A router's outage, a client's outage or two refused
logins failed a healthy node, while a node that lost half of its replies passed. In a fleet of 400, one slow router made every drain take 11 to 15 s: about 25 sources
repeated their checks at that router, 4,500 probes a second, and took silent clients back. [Targets](../docs/targets.md) has the result, and
[the earlier note](confirmation.md) why a client's acknowledgment is the proof.

## Design

| Part | Replaces |
|---|---|
| One probe stream: numbered, full-size probes for each relay and worker, and control probes back to the source while one is missing | Path checks, their repetition, loss checks, and the checks of the nodes that old IDs hash to |
| One record for each moved connection, whose phase alone changes the counts | Ten maps and sets |
| One recheck, in which confirmed clients acknowledge a new packet | The passive recheck after a failure, and the balancer's reconfirmation |
| `evaluate_target`, with `HealthPolicy` | The verdicts in five files |

| | Before (`6059b69f`) | After |
|---|---|---|
| Lines without tests, of `health`, the probes, and the controller's judging, stop conditions and losses | 4,334 | 4,358, of which 38 belong to the deferral of idle connections |
| Durations among their constants and in the policy | 44 | 18 |
| Words of `docs/targets.md` | 2,478 in 0.1.1 | under 800 |

Some of the removed durations live on as multiples of others, such as the backoff of 8 retry delays after a second overload.

**Not built: a holder that returns its overdue arrivals by itself, and reports only counters.** A peer of 0.1.1 needs QUERY and REPORT in both roles, so counters would have been
a second protocol. A source must also announce that it is no longer drained before anything returns, which the holder cannot know. The holder observes each arrival,
and the source sums the reports. Compatibility so costs one suffix, which 0.1.1 ignores.

## What each rule gains

| Rule | Before | After |
|---|---|---|
| In `relay` mode, a silent client stays on a target that a later client has confirmed. Elsewhere two are tested, and each that is silent on the source stands for 64 | Clients in an outage came back | 0 of 1,003 and of 1,012 with real processes, in drains of 0.84 and 0.78 s |
| A control must have reached a client within 50 ms of the failed trial, with its first packet. No client returns while no relay works, nor for as long again | One outage of the router failed a target in 16 of 16 drains ([KB344](bugs/kb344-router-outage-fails-healthy-target.md)) | 0 of 12, half of them with two outages |
| The holder reports whether a client lost its first full-size packet. Rechecks then measure the rate | A target that lost 40 or 50% of its replies passed ([KB337](bugs/kb337-lossy-replies.md)) | 19 and 20 of 20 simulated drains of 20 clients are refused, and 6 of 20 at 25% |
| Closes count against all arrivals, including those that are still awaited, and beyond the source's own closes | Two closes, which are known at once, outweighed confirmations that take a round trip | 12 are needed, and 8 for each survivor |
| An absence does not count while the source hears nobody. An unanswered arrival is unconfirmed, and stays followed | The source's isolation reported its connections as unrecovered | None, for isolations of 1 to 14 s |
| A silent relay's interval doubles, and it is left out after three timeouts, as is one far slower than the median | Retries every 25 ms | Not measured alone |
| The loss is measured from the start of the stream, and queries become urgent once a worker has moved everything | The loss check began after the last move, and the last query waited up to 60 ms | See below |

## From the last move to safe to stop

In `relay` mode, a client on a target with 256 confirmations is awaited for one probe timeout, and at most 150 ms. It stays followed, and counts as confirmed if it answers in time.

`quic-handoff bench --parts drain --repeats 1 --duration 1s` ran alternately, four times each, on 32 AMD EPYC vCPUs. The host was busy, so the runs show little, and **0.6 s was not reached**.
The later commit also has a new pace, which changes when the last connection moves. Two runs of the first commit and one of the second were refused for lack of CPU time.

| Commit | Stolen cores | Largest generator lag, ms | All moved, ms | Safe to stop, ms | Tail, ms |
|---|---|---|---|---|---|
| `8d8e09cc` | 9.2 | 243 | 3,713 | 3,965 | 252 |
| | 7.6 | 161 | 2,738 | 3,175 | 437 |
| `bc31d116` | 2.7 | 9 | 813 | 952 | 139 |
| | 4.1 | 35 | 977 | 1,033 | 56 |
| | 8.9 | 118 | 6,495 | 7,023 | 528 |

No connection was lost. The three runs with over 7 stolen cores lost 2,630 to 4,433 datagrams.

## What failed

| Tried | Result |
|---|---|
| The source ignores an overload for its first 500, 100 or 50 ms | A target that is five times slower than the source stalled clients for 536, 398 and 315 ms (the last with recalls of a third). The target itself now tells a backlog from an overload: it must be behind and busy in two samples, with a backlog that does not shrink. That stalls 255 ms |
| The probes' round trip as the measure of a target's backlog | It stayed at 13 to 16 ms while clients waited 500 ms, because the backlog is in the connections' queues and probes are answered at once |
| A worker that does not get its core is overloaded only after 500 ms | It then announced spare capacity while it was behind. The limit is 300 ms |
| Rechecks for lost replies in `relay` mode too | In a saturated site they caused the loss that they measured, and the drain never ended. There the probes' answers through the routers show it |
| Once a relay has been silent, its probes take all other ways for good | Five records for each probe: 1,200 a second for 12 s. One answer by the ordinary way now ends that |
| Every lost probe suspends a target until its rate is decided | With 5% loss on all links and 12 routers, a drain took 3.1 s instead of 1.0. Only a rate below the limit does so |
| 16 probes through each relay at once | 2,321 records in the first second, in a site with 750 to spare. The undecided relays now share one rate |
| A second padded packet as the sign of a lost first one | An acknowledged MTU probe hid the loss: 31% was measured for 40%. The holder now follows the first packet's number |
| Other targets that close as many connections excuse a target | Not built. A faulty build on every target would then close all connections |

## What the design cannot fix

| Bug | Why |
|---|---|
| [KB16](bugs/kb16-stall-on-a-target-with-dropped-replies.md) | A client that one target cannot reach and a client in a radio outage send the same packets for the first 300 ms. No comparison helps, because the fault affects only that client |
| [KB279](bugs/kb279-vanished-idle-clients-refuse-drain.md) | Every node sees the same whether idle clients have vanished or the balancer has cut them off. No probe takes the balancer's path |
