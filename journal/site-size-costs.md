# Costs that grew with the site

Four costs of a drain or of a packet depended on the number of members.

## Hashing for each packet

A packet whose issuer is gone is routed by rendezvous hashing over all serving nodes.

| Option | Assessment |
|---|---|
| A fixed table of buckets, or a tree of hashes | Constant or logarithmic, but it gives other results than `8a0f9d9`, so routers of two releases would disagree during an upgrade |
| A table that is filled when the members change | 65,536 buckets times 400 nodes for each of a rollout's 1,200 changes, on every member |
| **A direct-mapped cache in the member table** | The same results, no lock, and it ends with its table |

Nanoseconds for each packet, over 15,000 keys in turn, in three runs on a busy machine:

| nodes | 4 | 40 | 400 |
|---|---|---|---|
| hashed | 10-11 | 69-81 | 638-729 |
| cached | not used | 19-26 | 135-185 |

What remains at 400 nodes is the fifth of the keys that share an entry, which this order makes miss each time. The first packet of a
handshake is not cached: its 0.7 µs stand beside 250 µs of TLS.

## Heartbeats of nodes times routers

Each router and each node exchanged 10 heartbeats a second. With a router on each of 400 machines, that is 4,000 a second for each member.

| Option | Assessment |
|---|---|
| Each node monitors a few routers, and the others every 10 s | A link that is cut between a router and a node would go unnoticed for longer than an idle timeout, also in a site of 5 routers |
| **One interval for all pairs, `routers / 8` ticks, and ring neighbours at every tick** | Sites of up to 8 routers do not change. The router states the interval and the node follows it, so a router of `8a0f9d9` still gets every tick |

With 60 nodes and 40 routers in virtual time, the site sends 16,500 datagrams a second; the pairs with a router alone were 63,600. The price
is that nodes avoid a dead router after 500 ms instead of 300, and that a single cut link between a router and a node takes `routers / 80`
seconds longer to notice.

## A drain's wait for the slowest node

A drain waited twice for every node's acknowledgment, so one paused node delayed every drain of the site by up to 0.9 s, twice.

- **At the start** it waited in order to count the nodes that remain. It now waits for `min_serving_nodes` acknowledgments from nodes that
  are serving. Of all drains that go ahead, the one that was announced last has that many nodes which knew of it and do not drain, so the limit holds.
- **At the end** it still waits for every router and for its monitored neighbours. It waits for other nodes until the announcement has been
  sent three times. A paused node finds it in its socket buffer, which is all that the longer wait achieved.

## The notifications of a rollout

A restart was thought to cost each member three datagrams in each direction. By the code it was nearer 30: the stopped node's four neighbours each
broadcast their suspicion, every member probed it five times, and the new process then exchanged heartbeats and MTU probes with everybody. In a profile of a
rollout of 400 local processes, control threads took 45% of the CPU time, most of it in building tables.

| Option | Assessment |
|---|---|
| Gossip in the nodes' periodic heartbeats | No further datagram, but about four ticks until 400 nodes know, and each change arrives some 20 times |
| Tell only routers and linked nodes | Every node routes and forwards by the table |
| Every router lists its recent changes in its heartbeats | With many routers a node decodes each change 40 times, and a paused node misses it for good |
| **Each node follows one router's numbered log of changes** | Routers hear every change first hand and send a heartbeat at every tick anyway. A cursor repairs loss, and cursor 0 is the member list |

A follower takes a new node's link to work until their first scheduled heartbeat, which is what it assumed between two heartbeats before. It probes a
suspect only once its router has given up on it, so a node that is 400 ms late is probed by five members instead of 400.

The prices: a drained node waits 200 to 300 ms for the feeds before it is safe to stop, so sites of up to 64 members still notify directly. A site without
a router does too. Each router is still told of each change, so a router beside every node brings the N² back.

| Change | Its gain |
|---|---|
| The feed | One restart costs a site of 400 in all 87 datagrams beyond its idle heartbeats, in virtual time |
| The feed and the next three rows together | 400 local processes, one run each on a busy machine: control threads 234 s of CPU time before and 56 s after, rollout 19.2 and 13.8 s |
| A table merges only changed peers into the roster, and sorts by cached keys | Those functions were 12% of all samples |
| A wake-up no longer visits every peer and the roster | 2.2% of all samples |
| A worker finds a router's sockets on demand, in a hash table | Not measured. Each table had cost it routers², and each reply a linear search |

## The feed without a router

Behind ECMP every node still notified every other: 10,499 datagrams for one restart among 400, and 2,633 among 120, in virtual time.

| Option | Result |
|---|---|
| Eight nodes publish, and each monitors only its followers | A dead node stayed in the tables beyond 1.2 s, and a slow node got 344 datagrams a second |
| **Three nodes publish, and monitor every node as a router does** | 241 datagrams among 400, against 271 with a router. Each of the three handles 4,000 heartbeats a second |

The publishers are the serving nodes with the lowest hash of their incarnation. A node follows only a lower one, so no views can form a cycle.

## Lookups in 0.2.0

A node that gets a packet with an earlier owner's ID holds it, and looks for the owner:

| step | asks | cost |
|---|---|---|
| 1 | Its own redirects. Routers hash a stopped node's IDs to the key's **directory worker**, with which owners register | none |
| 2 | The ID's issuer and the directory worker | 2 queries |
| 3 | Every node, after a round trip | at most 4,000 messages a second for the whole site, or 20,000 for each worker if the issuer has drained and the site has up to 32 nodes |

An owner registers a connection 150 ms after its arrival if the client still has old IDs, and repeats that at doubling intervals
of up to 10 s, and 150 ms after the serving nodes change. The directory is a cache: step 3 and the next registration replace a lost entry.

Failed lookups back off for up to 2 s. Their packets stay held for twice `transport.idle_timeout`, and are looked up again with the client's next
packet, or when a node joins or returns from a pause. A full buffer drops the oldest packet of the connection that has the most, failed lookups first.
