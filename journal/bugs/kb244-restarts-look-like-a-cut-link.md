# KB244: a drain was refused for a cut link in a site without a fault

**Found by** a model checking clients' records under random drains and upgrades. It showed once.

**Symptom.** `drain` exited with 3: "reaches the node ... only through this node; repair that link".

**Cause.** A router names a stopped node as a suspect, and its last such heartbeat can arrive after another node has heard the new process. Real processes
did that in 2 of about 40 restarts. Two of those, 0.3 to 0.6 s apart, counted as a link that was cut throughout. The refusal itself has repeated only in
virtual time, so it is not certain that this was its cause.

**Fix.** A link is cut only if it is named for 0.3 s, with at most one heartbeat missing in a row.

**Test.** `cut_links::two_quick_restarts_of_a_node_are_no_cut_link`.

**Cost.** Two lost heartbeats in a row restart those 0.3 s.
