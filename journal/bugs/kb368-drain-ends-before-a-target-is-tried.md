# KB368: the tests' drain could end before it had tried the faulty target

**Found by** a model repeating CI's tests while random threads were stopped for 20 to 200 ms.

**Symptom.** Three `unfit_targets::` tests with three nodes expect the drain to name node 2, whose firewall drops replies. In most failures, node 2 had got no connection.

**Cause.** The tests were wrong. A drain waits 50 ms for a slow link if the other targets have room, and node 3 takes all 200 connections in about 50 ms more.

**Fix.** Both targets start with a limit of 150 connections. The drain therefore waits for both links, and cannot end without node 2. A reload restores the limits once
node 2 has got 16 connections, or has returned one. No assertion has changed.

| Failures with those stalls, at 4 copies on 4 cores | Before | After |
|---|---|---|
| `drain_avoids_a_target_whose_replies_are_dropped` | 16 of 115 | 11 of 280 |
| The tests with one address family and with idle clients | 21 of 229 | 0 of 310 |

**Failed attempts.** As the preferred target, node 2 gets 24 or more connections. By reading, a dry run alone does not help, because each drain dials its targets and checks their paths again.

**Not changed.** The first test still fails if a stall hits the drain itself. A router that stops for over 100 ms while the returned clients are tested makes them look silent, so
they move on unconfirmed, or node 2 is not named. Other stalls bring a 17th connection back, or give node 2 a second window. None of these runs reported a lost connection.

**Cost.** None.
