# KB152: a cordon stopped worker balancing

**Found by** a model testing clients and applications.

**Symptom.** A node that had concentrated its connections on one worker was cordoned, and its load then rose. Delays reached 5 s, against 37
ms without the cordon.

**Cause.** Balancing needed a node that accepts new connections, and a cordoned worker refused its siblings' handoffs.

**Fix.** A cordoned node that balances keeps doing so, and accepts handoffs as one with groups does.

**Failed attempt.** The first version tested `local_key`, which is taken once the node has joined. It fixed nothing, and also made a
cordoned node refuse joins. Writing the test showed both.

**Test.** `balancing::connections_of_a_cordoned_node_spread_when_their_load_quadruples` in the simulator.

**Cost.** Such a node also accepts a batch from a peer that has not yet learned of the cordon.
