# KB345: a source's reply could leave after the target's first packet

**Found by** a model repeating CI's tests, in `chaos --scenario backed-up-queue --seed 0`.

**Symptom.** P3 failed: "node 1 sent packet 63 1913 us after node 2 sent packet 64". No packet number was reused.

**Cause.** In `relay` mode, a COMMIT waits until the source's tunnel sockets are empty. A drain's path and loss checks send probes to a router's tunnel port from
the handoff socket. All records of one flush for one destination share a socket, and the first record selected it. So the replies that followed a probe
left from the handoff socket, for which no COMMIT waits. The failed trial's history has no source ports, so it does not prove this cause.

**Fix.** If any of those records is for the tunnel socket, all leave from it.

**Result.** In two further trials, tcpdump showed 12 and 7 datagrams from a handoff socket to a router's tunnel port whose length was not that of probes. Two trials with the fix had none.

**Test.** `site_datagrams::reply_leaves_from_the_tunnel_socket_before_and_after_a_probe`.

**Cost.** One comparison for each record. A probe that shares a flush with replies waits behind them, as it did when a reply came first.
