# KB663: takeovers at full load stalled clients for up to 900 ms

**Found by** `demo --crash` with 15,000 connections, which exited with 1. `bench --parts failover` stopped earlier, on refused handshakes.

**Cause.** Clients had to detect the loss of their packets, the successor promoted idle connections while active ones waited, and replication cost so much CPU time that the
benchmark's four workers were saturated before the kill.

**Fix.** Routers replay the owner's last packets, the successor serves them oldest first, and a replica rarely needs a new base. The replicated benchmark gives its source six
workers. [The measurements](../replication-takeover-time.md) show what each gains. The demo got those six only with [KB711](kb711-crash-demo-had-the-cores-of-a-drain.md).

**Test.** `stall_of_a_takeover_does_not_grow_with_the_clients_round_trip`, and `demo --crash`.
