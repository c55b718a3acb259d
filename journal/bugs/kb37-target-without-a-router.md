# KB37: a drain to a node that no router reaches lost every connection

**Found by** models testing routing and the operator's commands.

**Symptom.** In `direct` mode, with the link between the router and the only target cut, `drain` and `rollout` confirmed every connection
and exited with 0. All clients then timed out.

**Cause.** Only a `relay` target had to share a router with the source. The clients' acknowledgments reached the target through the source,
which the router used only until it was `drained`.

**Fix.** The source's first worker has each router relay a padded probe to the tunnel port of each of the target's workers: before the first
handoff, every 50 ms, and after the routers have applied `drained`. Behind a balancer, the source and up to 8 nodes take the routers' place.
The probe is the record that repairs forwarded packets, which both releases relay and answer. A probe to the source itself is the control.
Once a balancer has left the source, a sample of the clients must also acknowledge their targets again.

**Rejected.** Requiring a common router misses a second router and a firewall on the workers' ports. Counting only acknowledgments that
arrive without forwarding needs a new target, and comes after the client has switched its IDs.

**Tests.** `client_paths::drain_is_refused_if_a_router_does_not_reach_the_only_target` and `node_is_not_safe_to_stop_if_the_balancer_reaches_no_other`.

**Cost.** A drain starts one status interval later (4 ms in the simulator). It sends up to about 64 probes of 1.3 kB to each target every 50 ms.
A refusal takes 2 s. A target that one of several routers cannot reach is not used, even if a third node would forward for it. QUERY has one more instruction, which `f22cd66` ignores.
