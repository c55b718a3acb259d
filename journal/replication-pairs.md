# Pairs, witnesses and fences

**Problem.** A crash ended every connection of the node, and a target that died after READY took its batch (KB5, KB6). The design to build was: an owner logs
durable changes to a standby and gates its output on them, and a witness's single vote decides who continues. This file records where the code departs
from that design, and why. The state machines are in `crates/protocol/replication/src/machine`.

## Decisions

| question | first design | built | why |
|---|---|---|---|
| Pairs of a worker | Two, to spread a takeover | One | A join never changes a connection's log. A reply names no connection, so a router can fence and redirect a worker, but not half of one. Entries are twice as full. The cost: one standby worker gets a whole worker's load |
| Changing the standby | Freeze, OFFER to the new one, and the old one enables it | Both get the same log, and both compete for the one vote | No freeze, and no message between standbys. "At most one may take over" follows from the vote |
| Changing the witness | The same exchange | A configuration item in the log. Until it is acknowledged, the owner needs both votes | No copy |
| A late standby | Dropped and replaced | It loses its eligibility, and regains it if it catches up within 100 ms | A hiccup of 25 ms is common on a shared host, and would copy every connection each time |
| A standby's nonce | Drawn for each pair | Replica IDs rise, and a standby remembers the highest | No round trip |
| The witness's memory | Every vote | The latest of each owner worker; earlier ballots are refused | Bounded. A refusal is always safe |
| Placement | Not specified. The first version kept a standby for as long as it was suitable | One ring of the nodes for each worker index, and a worker always returns to its successor there | Nodes start one after another, so the first two got all replicas: 70,821 of 90,000 on one of six nodes |
| The fence | By pair | By a range of tunnel session IDs, which the owner leaves when it resigns | No byte more in a reply, and no message that lifts it. The 20-bit sender tag alone would have fenced an unrelated worker in 1 of 440 takeovers at 2,400 workers |
| `direct` mode | An egress deadline in BPF | [The same](replication-leases.md), or else a proof of death | |

Two nodes without a router have no witness, and so no protection. Letting the standby take over on a proof of death alone repeats packet numbers, because the owner may
have continued alone before it died.

## Handoffs

The design turns a drain into three changes of role. That would have been a second handoff protocol. Instead the existing one is replicated: READY, COMMIT and DONE wait
until the sender's standby has a note of them, in the same item as the connections' changes.

- A target's successor that has the preparation and no activation knows that nothing was sent, and reports RELEASE. Otherwise it reports DONE.
- A source's successor holds back the connections of each noted COMMIT, and asks the target, which releases the batch if it is still prepared.
- If both were workers of one node, a router passes that question to the target's successor.

The first version removed a connection from the standby at its freeze. It was safe, and failed 38 of 300 seeds: a source that paused while frozen was replaced, and then
neither side had the connection.

## What the checks found

The model check lets the owner make every call that its machine accepts, so it holds for any policy. It has 61,461 states for one standby and two witnesses, and 807,417
for two standbys. It finds [each shortcut](replication-checks.md), and no violation in the machines. The simulator found the real bugs:

| bug | effect |
|---|---|
| The standby was also the target, and had the same connection prepared or committed | The promotion was refused as a duplicate. This caused most of 52 failures in 400 seeds |
| A replaced owner kept connections that had arrived or resumed, but were not written yet | A repeated packet number |
| The fix dropped every connection with a protection, also those enrolled after the takeover | Lost connections. The standby's notice now names its last item |
| A moved handshake was not gated | Two senders |
| In a site of three members, the new standby was also the witness | One pause stalled the owner for 1.3 s |
| New connections entered a log whose partners had both died | The worker served nobody for 30 s |
| A node without connections was drained after 8 ms, and dropped its replicas | 12 of 12 connections lost to one kill |
| A worker took the standby whose dial ended first | Both workers of a node used one peer |

One more was found by reading: a replica that had been invited during one log survived into the next, and so could hold a stale copy.

## Stalls

The first version missed the targets under load. In virtual time, every kind of loss of an owner stalls for at most 250 ms at round trips up to
100 ms, and the loss of a standby for at most 40 ms. With 2,500 connections for each worker, the successor is saturated for 80 to 100 ms, and its profile is flat.
Clients then still have to repeat the packets that went to the dead owner. [Routers now repeat those](replication-takeover-time.md), which with other changes meets the target.
