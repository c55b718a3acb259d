# KB711: `demo --crash` failed in most runs

**Symptom.** On a quiet host it stalled clients for 330 to 410 ms, or handshakes were refused or timed out, often before the kill.

**Cause.** `demo` divided the cores before it turned replication on, and so got a drain's layout: four source workers, not the six of `bench --parts failover`. Those four had a load of 80%, and refused
handshakes as overloaded workers do. Each successor then got 3,750 connections in place of 2,500, and two of the peers' six workers got none. The runs that had passed used a temporary switch for the layout.

**Wrong guesses.** A busy host, and then a regression in one of three commits. The report's `threads` field showed the layout, but only `--json` prints it.

**Fix.** The cores are divided last. No limit or workload has changed, and neither has the server. [The runs](../replication-takeover-time.md#with-the-intended-layout) passed 8 of 8, against 0 of 8.

**Test.** `crash_gives_each_worker_of_the_source_its_own_successor`.
