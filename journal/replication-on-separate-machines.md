# Takeovers on separate machines

## The question

Do connections survive a machine's real loss of power, a pause and an isolation, and do hosts that steal CPU time for tens of milliseconds start takeovers by themselves?
One machine has neither a real network nor independent pauses. The site has six machines with one node and 15,000 connections each, and four with a router and a generator each.

[The fleet's scripts](../tests/fleet/README.md) ran it, with their mostly idle workload and one worker on each node. Round trips were 2 to 10 ms, and the hosts took up to 30% of the CPU time.
One node was drained and killed first. Then, 15 s apart, one machine was paused for 5 s, one was cut off for 5 s, and one lost power. Each column is one run.

| | `34074ab9` | `bc31d116`, with a second power loss |
|---|---|---|
| Connections lost, of 90,000 | **38,708** | **0** |
| Takeovers of a running node | 0 | 0 |
| Largest delay after the pause; the isolation | 839; 1,957 ms | 391; 522 ms |
| The same after a power loss | | 316; 900 ms |
| The most replicas on one node, before the faults | 55,205 | 18,715 |

In the first run the standby of the machine without power did not take over, and logged nothing. Most likely that machine could still send but no longer receive in its last 25 ms, and took the
witness's vote (KB580). Neither the simulator nor the tests on one machine had a fault of that kind.

The stall misses its target of 250 ms. One worker restored 17,000 to 36,000 connections here, on a machine that it shared with its host's other guests.
