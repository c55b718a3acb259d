# KB304: offline clients made a drain try every node of a large site

**Found by** a model recording clients' requests.

**Symptom.** With 80 nodes, a routing lag of 300 ms, 1 active and 12 offline clients, `drain` took 13 and 16 s, and recalled connections from over 40 nodes. Nothing was lost.

**Cause.** A target with only silent clients was excluded and its connections recalled, but an untried node took its place among the 8 targets, and got some of them.

**Fix.** After such a recall the drain uses only confirmed targets, until those lack room or refuse a connection. The same drain now takes 1.3 s, and recalls from 2 nodes.

**Test.** `confirmation::silent_clients_move_to_the_confirmed_target_instead_of_trying_further_nodes`.

**Cost.** None.
