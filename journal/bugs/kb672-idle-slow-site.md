# KB672: a small idle site with round trips of 180 ms cannot drain

**Cause.** The stall budget grows with the delay that clients have anyway. Only every 61st reply through a router measured that, so an idle node assumed none, and found every target too slow.

**Fix.** Each round of a drain measures it.

**Test.** `small_idle_site_with_long_round_trips_drains`, with 180 and 400 ms, in both reply modes.
