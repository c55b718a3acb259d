# KB13: a drain overloads a worker with part of a core (partly fixed)

**Found by** models running fault trials on contended machines.

**Symptom.** A drain overloaded its target, and stalled clients for up to 835 ms.

**Cause.** An idle worker [overstates its share of a core](kb140-idle-target-overstates-its-share.md), and it granted 42% of a core before its first measurement.

**Fix.** Unmeasured arrivals may add a tenth of a core, or as much as the worker already carries. It also [remembers its share](kb143-sigterm-oscillates.md).

**Failed attempt.** A first step that shrinks with the square of the share, and a least share of 2% instead of 10%. With 15% of a core the largest simulated stall fell from 317 to 243 ms,
but with 4% it stayed over 1 s, and a SIGTERM that had fitted closed a connection.

**Tests.** `idle_target_takes_a_tenth_of_a_core_before_its_first_measurement`.

**Still open.** A target with a tenth of a core or less stalls its first
arrivals: `known_issue_first_connections_on_a_starved_target_stall`. The pause that stalled 928 connections, against a limit of 512, was not reproduced.

**Cost.** A drain of 0.5 cores to one idle worker took 0.74 s instead of 0.40 s, in one run each.
