# KB4: seed 4104505 loses a client after a pause of 2.2 s (open)

**Found by** the simulator.

**Symptom.** A mobile client times out after 5 s, although its owner pauses for only 2.2 s.

**Cause.** In the seed's packet log, the client's last packet arrives at 2.12 s from port 10001. The owner resumes at 2.74 s, and from then on
the nodes send to both ports that they have seen, 10000 and 10001. The client's timeout at 5.56 s shows that it received none of those packets:
it has changed its address again. Its path is cut from 2.81 s to 3.83 s, and no packet of it arrives until it gives up.

**No fix.** No member ever sees the client's new address. Until 2.74 s only the paused owner has the keys, and afterwards nothing can be
sent to an unknown address. The checker has no new allowance.

A second reading of the log agrees. The client's probes are due at 3.44 s, inside the cut, and at 6.1 s, after its timeout. The site can reach it only until 2.36 s, and
only a new authentic packet restarts its idle timer. Node 4 has its address from 1.13 s on, but no keys. It would need packets that the owner had encrypted
in advance, which makes a second sender of the connection and so breaks P3.

**Test.** `regressions::known_issue_short_pause_loses_a_client_whose_new_address_is_never_seen`, which is expected to fail.
