# The admin API, and when a drain may start and end

## One listener with mutual TLS

`drain` runs on the node's machine, but `rollout` and `status --site` must reach every node, and the API must be closed to strangers.

| Option | For | Against |
|---|---|---|
| A Unix socket, plus mutual TLS for remote use | File permissions are familiar | Two transports and two sets of errors. A socket path is limited to 108 bytes, and a killed node leaves its file behind |
| HTTP with a bearer token | `curl` works | One more secret to rotate, and it needs TLS anyway |
| **Mutual TLS alone, on the port that peer links use** | No new port, file or secret: the node's own file already names a certificate | Every command pays for a TLS handshake |

A node certificate may call the API as well as an admin certificate. That grants nothing new, because a node can already receive any connection's keys.
Each connection gets a thread, up to a limit. An event loop would save nothing at a few connections a minute, and would put certificate verification on the
thread that sends heartbeats.

## Two drains at the same instant

`drain.min_serving_nodes` must hold without a coordinator.

1. Counting serving peers from the latest heartbeats fails: two nodes each see the other serving, and both leave.
2. Announce `draining` first, wait until every node has acknowledged it, and then count. An acknowledgement carries its sender's state, so each of the two
   sees the other. That is safe, but both are refused where one could have gone.
3. **The same, with a tie-break.** A node that finds too few waits, for up to 500 ms, while a node with a higher ID is draining. The highest withdraws first.
   With four simultaneous drains and a minimum of 1, 2 or 3, exactly that many nodes keep serving (`simultaneous_drains_leave_exactly_the_minimum`).

It costs one heartbeat round trip. It is not a consensus: in a partition each side counts only the nodes that it hears, which errs towards refusing.

## Choosing targets

A link to all 399 peers would be 399 TLS handshakes for one drain. A drain takes the 8 nodes with the most room, and more only if those lack room. With a plain sort,
20 simultaneous drains would all take the same 8, so nodes with about the same room are ordered by a hash of the pair. In the unit test, 20 drains in a site of 400 then
use more than 110 distinct targets.

Filling the emptiest node first would level the site best, but it sends every simultaneous drain to the one node that has just restarted. `rollout` asks for that
explicitly with a preference list, when it knows that there are as many patched nodes as drains.

Every drain dials its targets again. A cached link would save the handshake, but a dial that fails half-way leaves a key at one end only, and a cached link would
outlive a change of the trust bundle.

## Safe to stop

The node announces `drained` only when it is empty, because routers then stop sending it even its own connection IDs. It is safe to stop when every live router and node has
acknowledged applying that, and each worker has afterwards seen 20 ms without a tunnel packet. A fixed sleep was rejected: it is too long for a fast router and wrong for a slow one.
An external balancer acknowledges nothing, so in `direct` mode the service address must also have been silent for `drain.balancer_quiet_period`.

A worker's status is dated before its last read of the sockets. Dated at the time of sending, a worker that was descheduled with packets in its socket would look quiet.

## Heartbeats and detection times in 0.2.0

A member contacts `site.seeds`, gets the member list, and then exchanges heartbeats with every member. It
believes only heartbeats that are addressed to its own incarnation. A site has at most 1,400 members, of which the [registry](../docs/registry.md) can hold 700 nodes.

A node also contacts the members that its previous process listed in `STATE_DIRECTORY`, or else beside its configuration file. Until one
answers, it takes no client and is not ready. It starts alone only if `site.seeds` is empty or names it, or if it was the site's last node.
A seed whose [registry](../docs/registry.md) lists two or more other nodes first waits for `site.eviction_timeout`, or until they are declared dead.

| Event | Who notices, and when |
|---|---|
| A change of state | Every member, at once. The sender repeats it until each has acknowledged it. A router acknowledges only after its `routing_lag` |
| A node dies | Its neighbours and up to 8 routers within 700 ms, all others within 900 ms |
| A router dies | Nodes prefer other routers within 300 ms, or 500 ms in a site of more than 8 routers |
| A member restarts, or resumes from a pause | Every member, at once |
| The link between two nodes is cut | Both, within 1.4 s. They relay through a member that has just heard both, and replace it within 400 ms if it stops |
| A node joins with a live node's server ID | The new node, which exits before it enters any table |
| A node joins with a silent node's server ID | The new node, which takes no connections until the other is [proven dead or evicted](../docs/crashes.md). After 5 s it does if the last other nodes drain. It exits whenever the other returns |
| A node starts with connection ID keys that do not match most nodes' | The new node, which takes no traffic, and exits with an error. The steps of a rotation all match |
| A node starts with site keys that its seeds do not have | The new node, within 0.5 s. It takes no traffic and logs why, until it gets the current keyring or those seeds fall silent |

While a node takes no traffic for one of these reasons, the members that hear it show it as `cordoned`, and it fails `/ready`. One that waits for
an eviction is ready after 5 s if another node serves, and passes the packets that it gets to the other nodes.

A node sends 10 heartbeats a second to each router and to four neighbours (to all nodes, in a site of up to 9),
and 40 a second to the remaining nodes in turn. More than 8 routers share 80 a second.

With over 64 members, a node tells only its neighbours and the **publishers** of a change: the routers, or three nodes if there is none. Each other node
follows one publisher's heartbeats, which list the changes. It so learns of one within 100 ms, and of a death within 1.3 s.
For an hour after the last router has stopped, a node also tells every other node of a change of its state.
Such a node has two neighbours, and sends 20 heartbeats a second to the other nodes, and 20 to over 8 routers. So a router notices its own cut
link to a node within 0.6 s, and 50 ms more for each router.

Those times hold while under 2% of the heartbeats are lost or late. Above that a member needs longer silence, up to ten times at 70%, and limits its
probes and member lists. One that stops hearing three or more members at once, and hears no other, keeps them for 2.2 s, or 30 s if it does not monitor them.

When a link forms, both ends check it. Afterwards a member probes the MTU of its links to routers and neighbours in turn: one every 100 ms, or
every 300 ms if it has over 8 peers. So it finds a decrease in the whole site within 0.6 s or 0.8 s, and one on a single link at that link's turn.
With over 64 members, the probes average 4 kB a second, and nodes do not probe their links to publishers again. Loss suspends those probes.

| Fault | Result |
|---|---|
| The link drops datagrams of `site.mtu` | Within 0.6 s the member sends the largest common size that crosses, to all members, and logs it. It probes again every 10 s |
| A member receives nothing at the address that it announces | Its peers log that address after 2 to 6 s |
| A router has a service address that a `direct` node lacks | The node logs both |
