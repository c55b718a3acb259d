# Tests that failed by chance

**Problem.** CI failed three times for one test each, on a virtual machine whose host steals CPU time. It also took 1,540 s of its 1,800.

**Method.** The suites on real processes ran on 6 or 8 cores beside compilers, at up to twice CI's density. One to four tracers each stopped a running thread with
`PTRACE_INTERRUPT`, for a mean of 15 to 60 ms and at most 60 to 250 ms. Like steal, such a stop does not show as a wait in `schedstat`. Real steal was milder:
at 5%, the longest stop in 240 s was 15 ms.

| Test | Failed runs | Cause | Result |
|---|---|---|---|
| `rooms::ten_rolling_restarts` | 4 of 5 | [KB860](bugs/kb860-late-worker-expires-datagrams.md) | Fixed: 0 of 3 |
| The same | 1 of 5, at a load average of 140 | The rollout cordoned a patched node for 19 failed handshakes of 19, although no client was connecting. They may have been late copies of Initial packets | Not diagnosed |
| Interoperability, `ten_handoffs` | 1 of 9 | A stall made the drain take the connection back and move it to the other target. The test then drained the first | It follows the drain's report. One such return in a case is allowed, which is looser |
| Interoperability, `takeover_in_key_updates` | 1 of 18 | A second takeover had moved the connection | It asks every node |
| `join::rollout_tolerates_a_join_and_removals` | Once in CI, on an idle machine | KB946: `remove` returned before the node knew, and a rollout took that drained node for a held one | Fixed: `remove` waits, and a rollout skips a node that knows |
| `guide::` | 1 of 3 | A member listed a node as drained before its new process listened | It waits for that process |
| `rooms::drain_to_a_node_that_cannot_enroll` | 4 of 16, without tracers | It raced with the registry's election, after which the node may enroll | The node restarts without its vote: 0 of 12, and 0 of 12 with 5 s more before the drains |
| The audit's `takeovers` plan | 1 of 2 | The checker applied the routers' fence only to 1-RTT packets | Fixed in the checker |
| The same | 1 of 2, with takeovers after 1.4 to 2.4 s | 2 datagrams had no reply, 240 ms before their owner failed | Not diagnosed. 0 of 3 with stops of up to 60 ms |
| `replication::clients_survive_a_pause` | 1 of 10 | A stall caused a takeover before the test's own pause | Unchanged |
| `direct_mode::unresolved_neighbor` | 1 of 10 | Its stall limit of 1 s, with a generator 330 ms late | Unchanged |
| Two of `unfit_targets::` | 1 of 3 each, with stops of up to 200 ms | One client was unconfirmed. A drain took 12 s, and its silenced clients probably timed out | Unchanged |

No other test failed. CI now runs the tests that the product's short timeouts decide two at a time, and the others on half as many threads as cores.

**A wrong guess.** The lost voice frames had been put down to a late generator. The nodes' counters showed expiry, in runs whose generator was on time.

## CI's duration

| Waste | Change |
|---|---|
| The interoperability suite built a second debug program with other features, and held the lock that the tests' build needed | It uses the tests' program |
| The previous release (about 110 s), the long tests in virtual time (120 s) and the simulator's seeds (75 s) ran one after another, while the last 150 s of the builds used few cores | They run among the builds |
| The four crates with models had three builds of their dependencies | They share one |
| One job linted six workspaces in turn | Two jobs do |

The gain of each change alone was not measured.
