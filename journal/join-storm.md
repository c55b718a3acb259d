# Thousands of joins of one room

## The problem

2,048 clients of three nodes join one room in 0.5 s, while one member speaks at 15 Hz. The joins took up to 3 s, and delayed the voice by 1 to 2 s.
A profile of the room's worker had about half of its time in `access_all` and the writes below it: each join wrote 19 bytes to every member,
2.1 million writes in all, and one poll admitted every due join before it read a packet. A joiner then stayed unconfirmed for 0.7 s, which moved the whole room.

## The changes

- `rooms` collects joins and leaves, and sends them at most once in 25 µs for each member, or with the next voice or chat. A storm at 4,000 a second then
  visits under 15 members for each join, where it visited half of the room.
- The batch is not saved. `can_freeze` is false while it has frames, and `prepare_freeze` sends them, so 0.1.1 still reads the room's state.
- A worker returns to its packets after admitting joins to groups of 4,096 members in all, for applications that do visit every member.
- An answer of the directory visited every join of its name, and each join asks, so that was quadratic too. It now visits those that wait for an answer.
- A refused join no longer scans the members, and a query no longer scans the leader's doubted locations.

They were measured only together. Two alternatives were not built. A `Group::flush` that the worker calls after each batch of joins needs no timer, but with
a steady trickle each poll would still make one pass. A list of pending events in the saved state would be lost by a rollback.

## Figures

Three nodes of two workers and a `direct` router on 16 shared cores, release builds without LTO, alternately. The time has steps of 0.25 s, and includes
the generator's start. The new build also has BBR and the handshake backlog. Stolen time was under 0.02 cores.

| build | until one node has every member, s | longest voice delay (generator lag), ms | failed joins |
|---|---|---|---|
| old | 2.8; 2.2; over 5 | 1,179 (360); 339 (132); 9,865 (276) | 0; 0; 222 |
| new | 1.9; 1.5; 1.9; 1.6; 1.7 | 351 (236); 288 (123); 398 (69); 56 (18); 72 (22) | 0 |

## What remains

The protocol sends each member every event, and each joiner every ID: 48 MB for this storm. With 2,048 arrivals and the voice, that saturates the
room's worker for about 0.8 s.

While the host stole 5 to 9 of the 16 cores, the room did not gather in 5 s in most runs, with either build. In two runs of the new one, joins failed
for over a minute, and 1,110 and 1,242 clients were lost; the one such run of the old one lost none. The workers were 10% busy. In shorter runs in that state the room's
node aborted over 1,000 outgoing connection handoffs, which suggests moves of the whole room for unconfirmed joiners. The cause is not established.

Stopping each process at random for half of the time, 80 ms on average, lost no client: the new build gathered in 5.1 and 3.0 s without a failed join, and
the old one in 7.7 and 7.6 s with 61 and 147. Each run moved or froze the whole room at least once.

Ten runs of `7e48214d` lost no client and failed no join. With up to 2.1 of 16 cores stolen, seven gathered in 1.6 to 1.9 s, with a longest delay of 65 to 107 ms.
With 3.8 to 5.0 stolen, three took 2.2 to 2.6 s, with 202, 304 and 704 ms. The generator lagged by up to 13 and 95 ms.

## A late joiner moved the room

With the whole site and its clients on three contended cores, and on one, both runs moved the complete room to another node in the middle of the storm. A joiner that had not
confirmed within 0.7 s was recalled, and took its group with it. Every member then had to confirm the next node. Beside eight busy loops on one core, the room never had 700 members,
4,168 joins failed, 735 clients were lost and 1,199 never connected.

A group of over 32 now admits a joiner from another node only once its client has confirmed the node, or was silent before. A late joiner is therefore no member yet, and returns alone.
That costs one round trip of the client for such a join. A smaller group still follows its joiner, which also frees it from a node that reaches nobody.

Admitting nobody before a confirmation would need no threshold. It would add that round trip to every join, and leave an empty lobby on a broken node for good.

| 2,048 joins | Before | With that rule |
|---|---|---|
| 16 cores, steal under 0.05: until the room is complete, s; largest delay, ms | 1.6 to 1.9; 65 to 107 (above) | 1.9, 1.6, 1.6; 77, 58, 70 |
| The site and all clients on about half a core, alternately: clients lost | 285, 520, 952 | none in one run. Two runs had not ended after 100 s, so their losses are unknown |
| Their failed joins | 1,338, 2,063, 3,260 | 2,169 in that run |

So the rule ends the moves of the room, which a simulated test shows, but a storm at a sixth or less of the CPU time that it needs still fails joins for a long time. A run beside eight busy loops did not
end in 100 s either. These runs predate the [new checks of targets](target-health.md). Each failed join is repeated after 200 ms, and can cost two handoffs. Limiting the unconfirmed joiners of one group is the next thing to try.

A complete room of 2,000 with three speakers froze for 37, 26 and 31 ms in a drain, beside other work on the machine. The target of 10 ms is missed, and nothing was changed for it.

## Ten runs on `75190649`

2,048 clients on three nodes joined one room at 4,000 a second. No run lost a connection or a datagram, or failed a join. The room was complete 1.1 to 1.9 s after the generator's start, with 0.06 to 0.45 cores
stolen and a generator lag of 6 to 23 ms.
