# KB147: one address family's confirmation ended the trial of full-size packets for both

**Found by** a model that checked clients' histories, before any release had the bug.

**Symptom.** A target that dropped only large IPv6 packets was confirmed, the drain exited with 0, and 35 to 66 of 100 IPv6 clients got no
response.

**Cause.** The first attempt at KB3 tested only a target's first clients, with one flag for both families.

**Fix.** Every client must acknowledge a packet of 1,200 bytes: see [KB3](kb3-only-small-packets-confirmed.md).

**Test.** `client_paths::few_clients_whose_full_size_replies_are_dropped_move_to_another_target`.

**Cost.** That of KB3.
