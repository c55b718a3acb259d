# KB83: a decrease of the site's MTU was never detected

**Found by** a model testing routing and crashes.

**Symptom.** After the MTU fell to 1,450, nothing was logged, and clients stalled for 1 to 20 s.

**Cause.** A link was probed only until it first carried `site.mtu`.

**Fix.** Each member probes its monitored links in turn: one at each tick, or at every third with over 8 peers. An unanswered probe
continues as a full round. Probing every link at every tick would triple the heartbeat traffic, so a decrease on a single link is found only
at its turn, and on an unmonitored link not at all.

**Tests.** `cut_links::decrease_of_the_mtu_is_detected` and `cut_links::pause_or_cut_link_lowers_no_mtu`.

**Cost.** Up to 10 probes of `site.mtu` a second from each member, and their answers.
