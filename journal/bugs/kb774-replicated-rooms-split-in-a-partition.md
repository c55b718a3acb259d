# KB774: replicated rooms split in a partition with a router on each side

**Found by** a model that repeated the check of [KB772](kb772-groups-run-without-a-lease.md) with replication. **Open.**

**Workload.** Six nodes and two routers in `relay` mode had 300 members of rooms, and `site.eviction_timeout = "3s"`. Two nodes and a router were cut off from the other
members for 5 s, and clients reached both routers.

**Symptom.** Two of five runs failed, each after a takeover across the cut:

- Two members got another event than the others for one sequence number. A node of the larger side had taken over one of the smaller side.
- A room had two copies for 0.8 s, before any eviction. A node of the smaller side had taken over one of the larger side.

`be45c7f6` also had two copies in 2 of 6 runs with a cut of 2.5 s, which is too short for an eviction. The earlier copies ran until those runs ended, about 2 s after the cut.

**Cause.** Unknown.
