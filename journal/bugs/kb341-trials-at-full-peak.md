# KB341 (partly fixed): `chaos --peak` fails at its full load

**Found by** `chaos --peak --seed 11 --trials 1`, on 30 of 32 vCPUs while a build used the other two. The load generator shares them.

| Scenario | Full load | With `--fit-load --event-cost-us 40` |
|---|---|---|
| `planned` | Passed, with a stall of 49 ms | Passed |
| `source-terminated` | The node had not exited after 20 s, in both runs. Nothing was lost. Its targets were overloaded, and connections moved back and forth ([KB143](../../docs/known-issues.md)) | Passed |
| `source-paused` | 1 and 3 of about 12,500 connections timed out. The second run also had a stall of 1,280 ms, and 565 packets that were never acknowledged | Passed |
| `target-killed` | Nothing moved, and the drain ended after 0.5 s, as a refusal for load does. Clients stalled up to 443 ms | Passed |
| `target-paused`, `source-killed` | Nothing moved. Clients stalled up to 398 and 381 ms | Not run |

**Cause.** Not established. The stalls without any handoff show that the load itself breaks the bound on this machine. One timeout was traced: the source's receive buffer overflowed in its pause of 1.3 s,
and it answered the client's next packet 3 s late. The client, on an impaired path, then received none of its packets. That fits a change of address, as in [KB4](../../docs/known-issues.md), which the record does not show.

**Measured again** on a quiet machine, after the fair queue and the changes to the drain's pace. No change was made for this bug, and each cell is one trial with seed 11.

| Scenario | Full load | With `--event-cost-us 40`, without `--fit-load` |
|---|---|---|
| `source-terminated` | Passed, with a stall of 53 ms | Passed, 24 ms |
| `source-paused` | Passed, 14 ms | Passed, 70 ms |
| `target-killed` | Passed, 46 ms | Passed, 26 ms |
| `planned`, `target-paused`, `source-killed` | Not run | Passed, 18, 49 and 9 ms |

The other scenarios were not run at peak. On a host with twice as many runnable threads as cores, two of the six drains were refused for lack of CPU time, and lost nothing. The model below still shows its timeouts.

**Tests.** Those commands, which CI does not run, because a trial needs 24 cores and 3 GB of disk or more.

`known_issues::known_issue_client_that_changes_its_address_times_out_after_a_pause_at_peak` models the traced timeout without a drain. A node at 90% of its core pauses for 1.3 s, and then gets 30% of it.
All 8 clients that return from an outage of 500 ms with a new port time out, and none does with its old port. That shows that a change of address suffices, not that the traced client had one.
The model is harsher than the trial: its clients stall for up to 8 s. With half of the core or more none timed out, nor in any variant with a drain. No test shows the other rows.
