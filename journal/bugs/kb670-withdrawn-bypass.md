# KB670: a drain waits for the routing lag after its last move

**Found by** the fleet's third run, in which half of the drains took 0.86 s or more from their last move until safe to stop, and the others about 0.3 s.

**Cause.** A burst could trigger the request for a bypass early. Two lags later it was withdrawn, and never repeated. One late probe at the end withdrew it too. The logs did not show which of the two happened.

**Fix.** The request stays while the rest of the transfer is under three lags, and can be repeated. A late probe withdraws it only after 300 ms. The next run's median was 0.31 s.

**Tests.** `request_that_follows_a_burst_stays_while_the_transfer_nears_its_end` and `request_is_withdrawn_during_a_stall_and_repeated_after_it`. No test has the late probe.
