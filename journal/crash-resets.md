# Resetting a crashed node's clients

After SIGKILL, every client of 8a0f9d9 waited for its idle timeout (30.1 to 31.2 s in the crash run), because reset keys were random
and died with the worker. Meanwhile each of its packets started a lookup that asked every node seven times. In a site of 400 that
took the other nodes from 3-5 cores to 22.

Some clients honour the token of a retired ID. So an ID of the dead process may be reset only if its connection is alive nowhere.

## Who can say that a connection has ended

| option | cost for 15,000 connections and 400 nodes | verdict |
|---|---|---|
| Ask every node for each key, with negative answers | 6 million table probes and 48 MB, twice, from 400 askers (calculated) | Grows with the site times the connections |
| The dead process had deposited its reset key and its targets with witnesses | constant | A drain would have to wait for a silent witness before its first COMMIT |
| Each target remembers the keys that it got from each source | one round | The record dies with the first target, while the connection lives on at the second |
| The process writes its targets to a local file first | constant | Needs a disk, is wrong with an old copy of it, and does nothing after a power loss |
| **Snapshots name their earlier owners, and one node takes a census** | 21 datagrams in a site of 4, 240 in one of 40, 3,981 in one of 400 (measured in virtual time) | Chosen |

The census asks about a process, not about keys, and its usual answer is empty. It adds 8 bytes to a snapshot for each earlier owner.
Its price is that one silent node anywhere withholds every reset. That is the rule itself, and the reason for `declare-dead`.

One round is not enough: a connection can move from a node that has yet to answer to one that has answered. Neither is the union of
two rounds, which it can dodge twice. Reports therefore count arrivals, and the census ends when two rounds agree. The model check
(3 nodes, a further death, a node that only one other knows, late reports) found no false reset in 14.7 million states with four
moves. CI runs three moves, 1.6 million states. It finds one for each of five shortcuts.

A node that drained and was powered off counts as having denied. Otherwise the main job would block all resets. That leaves one
assumption, which `docs/crashes.md` states: somebody who survives has heard each node that takes a handoff. Routers answer the census
only to widen that set. Requiring a majority to know a target would remove most of the assumption, but would refuse a shutdown's
drain in a partition, which loses connections for certain.

## Proof of death

The first idea was for each member to conclude a death when it hears a new incarnation at a known address. A delayed heartbeat of the
old process would then kill the new one. Now the member tells the successor about the predecessor, and the successor concludes: no
process can have heard of its own successor. `report-exit` is the same proof from a process that never joins.

## Tokens

A token is a MAC of the ID and the issuer's incarnation. Without the incarnation, a wrong guess of the issuer, or a second site with
copied keys, would be an oracle. With it, the result is a reset that the client ignores. An 8-bit tag of the incarnation in the serial
would have left a 24-bit counter, which a client can make wrap within minutes. Serials start at a hash of the incarnation instead, and
the nearest start wins.

## Each change's gain

The crash run on a quiet machine with 32 cores, 5,022 connections on the killed node, three alternating runs each:

| | other clients' largest stall | last client served again |
|---|---|---|
| handshakes get 500 µs of each iteration until the worker is 50 ms behind | 42, 87, 497 ms | 1.7, 2.4, 2.2 s |
| they get 5% of the time once it is 2 ms behind | 31, 19, 12 ms | 1.8, 1.5, 1.5 s |
| no crash | 9, 15, 10 ms | |

Clients were then told after 0.60 s in the median and 1.25 s at most, although the census takes milliseconds. For the routing lag of
500 ms the router addressed the dead incarnation, the restarted node rejected those datagrams, and clients backed off. It now takes
the client packets among them. On a busy machine with 1,040 connections, the median fell from 0.67 to 0.12 s.

## Clients that only listen

What remained above 1 s was the voice class between two bursts: it sends nothing until its keep-alive, and no surviving node knows its address.

| option | verdict |
|---|---|
| Hold the packets that arrive between the kill and the verdict | Misses every client whose last acknowledgment came before the kill |
| Nodes copy their clients' addresses to a peer | Traffic for every connection and every rebinding, for a rare event |
| A ring of recent headers in the router | At 300,000 packets a second, 4 MB cover 200 ms, less than the routing lag |
| **The router caches each key's latest header, and repeats it after the verdict** | One hash table write for each packet, and about 150 bytes for each client. The node still decides, so the rule is unchanged |

The last client was told after 1,176 ms without it, and after 772, 786 and 859 ms with it. 500 ms of that is the routing lag, which also delays the verdict.

## A silent node

One silent node withheld every reset. To skip it, one must know that the dead process gave it nothing.

| option | verdict |
|---|---|
| The dead process's last heartbeat said that no connection had left it | Unsafe: it may have drained to the silent node afterwards, inside a partition |
| A source first tells f + 1 witnesses, and the census skips f silent members | Safe, but returns and group moves would wait a round trip, and a shutdown in a small partition could not drain |
| **Each worker keeps its current generation of IDs in a file on a tmpfs** | No message and no assumption. A running worker already resets those IDs when their connection is gone, and its successor now does the same |

The objections to a file in the first table were a disk and old copies of it. A tmpfs has neither, and a missing file only falls back to the census. It does
nothing after a power loss, or for a client whose IDs are older than the worker's last freeze. For those, a returning node is now surveyed at once instead of within
a second, and an alert names silent nodes before a crash needs them.

## Lookups

Only connections whose clients still have old IDs 150 ms after a handoff are registered, by their owner and repeatedly. Registering
every connection at the source would cost about one message for each handoff in a large site, and nobody would repair a lost entry.

A rate limit for each worker does not bound the site's cost: after a crash, 400 workers each send their first round of 400 messages
at once. So a worker waits a random part of its period before its first round, and the period grows with the site.

## The other clients

| attempt | result |
|---|---|
| `bench` restarts the node without `fork`, which had write-protected the generators' memory at the moment of the crash | Measured only with the next row |
| A busy worker passes a handshake that has waited 100 ms to a node of a greater weight | With the row above and the routers' cache: stall 61 to 76 ms before and 12 to 27 ms after, last client served after 1.6 to 2.2 s and 1.0 to 1.3 s |
| Weights proportional to the square of the spare capacity (`experiments/handshake-weights.patch`) | Stall 15, 19 and 10 ms, but served after 1.37, 2.00 and 1.34 s: the restarted node gets most handshakes. Rejected |

## 400 nodes on one machine

The first two runs were stopped after 115 s, and a storm of suspicions or an endless census was suspected. It is neither: every client is reset, without a lookup. In a profile,
workers have 33% of the samples, generators 33%, the router 19% and control threads 12%, and the two largest symbols are the kernel's wake-up path. The 5,022 clients reconnect to
396 idle processes, so no tunnel datagram holds two packets, and the nodes need 15 cores instead of 2.7.

| attempt | told, served, other clients' stall |
|---|---|
| The feed of changes, on a busy machine | No report within 95 s |
| Also no `fork`, the routers' cache and the squared weights, on a quiet machine | 1.9 s, 3.2 s, 4.0 s |
| The idle nodes together get one node's share of handshakes, and the loaded threads are pinned (`experiments/large-site-crash.patch`), on a machine with a load of 27 from other work | 1.2 s, 7.8 s, 3.7 s |

The 396 further nodes stand for other machines, so they now get 9 of the 32 cores, and the measured nodes, the router and the generator are pinned to the rest.
The workload and the weights are unchanged. One run each, beside other work that was only partly paused:

| change | told, served, other clients' stall | generator's lag |
|---|---|---|
| Separate cores | 1.06 s, 1.22 s, 15 ms | 14 ms |
| No scan of all peers for a router at each wake-up, which was 10% of the control threads' samples. 6 router threads instead of 7 | 0.94 s, 1.09 s, 86 ms | 58 ms |
| Routers repeat the headers within 64 ms instead of 128 | 0.92 s, 1.11 s, 75 ms; under `perf` 1.17 s, 1.33 s, 35 ms | 72, 32 ms |
| 7 router threads again, because 6 were 85% busy. The choice of a coordinator looks up 3 peers instead of all, and no sleep precedes a report | 0.95 s, 1.18 s, 146 ms, while the host took 1.9 cores | 55 ms |
| The same at `d2f2ddf`, twice. Without the crash the stall was 71 ms. The second run has no profile, and its cause is unknown | 0.94 s, 1.18 s, 95 ms; 1.22 s, 1.51 s, 742 ms | 28, 144 ms |

For 400 ms after the crash those 9 cores run almost only control threads, about 7 ms for each node, which is what the site's size adds to the time until a
client is told. Afterwards workers have 5.5 cores and control threads 3, of which 37% is in the kernel and no function has over 8%. The timeline has stalls of 25 to 66 ms before
the crash too, so this machine cannot resolve the target of 20 ms.

## A drained node's IDs

A client that was offline during a drain, or was moved just before the crash, has IDs that the dead process never issued. Only the source's record of its commits
covered those, and the source is usually off by then.

| option | verdict |
|---|---|
| Directory workers report the keys that were registered by the dead process | Misses the first 150 ms after a handoff, and the keys whose directory worker died |
| A census of keys whose lookup fails | Needs another census for each client that returns later |
| A census of every drained process after each crash | After a rollout, 400 verdicts of 48 kB for each of 400 members |
| **A census of the ID's issuer, once a lookup fails after a crash** | Chosen |

A drained process is not dead, and may serve again inside a partition. So it announces the index of its next ID with `drained`, all its workers skip to that
index, and the verdict covers only lower ones. The first version also applied the keys that had been committed to the subject, as after a crash. A generated
gateway scenario showed that this resets live connections of a node that serves again. The independent check then found that no member knew the issuer after a
rollout without a router, so a leaving node passes its drained processes to the oldest serving one. That message is not repeated.

## A census during a rollout

The logs of the run on 40 machines showed that the changing set of processes was only one cause of the 30 s.

| cause | change |
|---|---|
| A node reported only once its workers had applied every command. One slow node never had, and most censuses ended together when it stopped | It waits only for the survey's own command |
| Each round waited for drained nodes that had just been killed, until their heartbeats timed out | It waits two ticks, as for routers |
| Two rounds needed the same processes | A version counts all arrivals since the start, so a newcomer at 0 changes nothing. A process that drains must still report. The model check has a mutation for each |
| A member that had missed a drain named a stopped node, and those that knew better had already reported | They are asked again |
| Such a member took a restart for a crash, and the others joined its census | A member that saw the drain ends it |

One silent node still withholds the resets that need a census. For the other members, "the dead node never drained" and "it drained to the silent node inside a
partition" are the same history. Telling them apart needs a disk, whose old copy would reset live connections, or a rule that refuses such drains, which loses them.

## The survivor query in 0.2.0

**After a restart**, the new process resets the IDs that its predecessor issued since it last froze a connection, because no other
node can hold those connections. It reads that range from `RUNTIME_DIRECTORY`, which must be on a tmpfs. The systemd unit sets it. A file that was copied or restored there is ignored.

All other resets need a **survivor query**, which costs about ten datagrams for each member:

1. Each snapshot names the processes that have owned the connection.
2. After a proof, one node asks every member which connections of the dead process it holds, and which other processes it knows.
3. It repeats that until no such connection has arrived anywhere between two rounds.
4. It sends every member the survivors. For 10 minutes, nodes reset the dead process's other connections, and those committed to it.
5. Routers repeat the header of each such connection's latest packet, at once and after 2 s and 8 s, so a client that only listens is
   reset too. Behind ECMP or kernel forwarding, it is reset at its next packet.

A client that was offline during a drain still has the drained node's IDs. When their lookup fails after a crash, that node gets a survivor query too.

An ID does not name the process that issued it. A node infers that from the ID's serial, and a wrong inference gives a token that the
client ignores. So a packet follows a redirect, or goes to the live node that its ID names, before any reset. A node that sends a
reset also [looks for the owner](../docs/crashes.md#finding-an-owner), and forwards the packet if one answers.

The query asks every process that the registry lists, or that any member has heard of or has on its disk. Its messages are relayed around a cut link.

## `declare-dead`'s checks in 0.2.0

`declare-dead` refuses a node that answers it or any member's heartbeats, and otherwise takes your word. A process that was only paused or cut off loses its clients.
If the nodes that you reach hear no router, and at most half of the nodes, they may be the ones that are cut off. The command then needs `--force`.
