# H2: tests that were relaxed after they had failed

**Found by** a model reading the history.

| commit | what it relaxed | now |
|---|---|---|
| 8b5e9e8 | `chaos --peak` reached its load with 40 µs for each event, and so with far fewer packets | The default is 0 again. `--event-cost-us 40` gives the lighter trial |
| 0abda96 | It lowered the load of scenarios that starve a node or leave only two | The default is the full load again. `--fit-load` gives the lighter trial |
| 0abda96 | It let two simultaneous drains at peak be refused | Kept. The site carries 2.55 nodes' capacity and two nodes remain, so the earlier test demanded the impossible. The guarantees allow the refusal |
| 96db0ef | The flood test no longer requires that exactly the initial count of connections moves | Kept. The workload opens and closes connections, so that count is not the source's at the drain. The test requires that none remains, is lost or is closed, and that every client passes |
| 2e57701 | The large site's rollout ran at a quarter of the rate, with twice the router workers | `rollout_patches_a_large_site_at_the_reference_rate` has the earlier values |
| e094c5f | A simulated drain may be refused, and its actions need not fire | Strict again for cuts under 500 ms. With the earlier assertion, the first failure is the cut of 620 ms: the node has reached no target for the documented 0.5 s, and refuses |
| 169fdf9, 712098b | The interop suite allows one return to the source for each handoff in which the proxy silences the client | Kept. A source cannot tell such a client from a target whose replies are dropped, so it has to test it. No promise fixes the list of owners. Every byte, and every other handoff's owner, is still checked |
| 0da3f49 | `nodes_notify_each_other_once_the_last_router_has_stopped` became a test that allows 105 ms in place of 5 | Restored, and it failed. A follower that knows routers and hears none now tells every node of a change of its state. For up to an hour, each such change then costs two datagrams for each node |
| 0da3f49 | 69 of the first 1,000 `rooms` seeds drew other scenarios | They have their earlier ones. `--application matches` adds those draws to any seed |

At the full load, a scenario that leaves two nodes, or starves a node to a quarter of a core at 35% load, overloads the site by itself. Its stalls then say
nothing about a handoff, so `--fit-load` is the meaningful trial for it.

The restored `--peak` [fails in five of six scenarios](kb341-trials-at-full-peak.md). **Not run:** the rollout at the reference rate, which needs an idle machine of about 32 cores.
