# One queue of moves

## The problem

A drain had a queue. Joins, recalls, moves of unreached clients and three kinds of balancing did not: each made one attempt, and repeated it by its own timer.
So two plans could hold one connection, and the first with credit won. A new round of a drain dropped everyone's plans. A busy application needed a
second lease and a callback only for balancing. KB146, KB248 and KB370 came from that.

## The design

`MoveQueue` has at most one entry for each connection or group. The entry has an optional request, an optional rank in the drain, and one state: ready,
delayed or taken. One ordered set has every ready unit, by class: recall, unreached client, join, balancing, and then the drain's classes.

| Case | Rule |
|---|---|
| Two requests for one unit | The higher priority stays |
| A join on a draining node | It goes first, which saves a move. After one failed attempt the drain takes the unit next, and the join moves with it |
| A join of a unit that a limited drain has selected | The unit leaves that drain, which lists another |
| A cooldown, a busy application, a refusal, no link | One backoff, a quarter of the wait so far, until the request's deadline |
| A silent destination | It gets 16 plans at most. Before, 16 in all could block every other destination |

A join still asks the directory at its own interval, because its group can move.

## Not built

**Delivering a member's messages wherever it is.** A join would then need no move. But `Members::access` gives a group `&mut` access to each member's state and connection
within one callback, and a group's state is saved in the same freeze as its members' stream offsets. That is what makes its delivery exactly once. Remote members need an
asynchronous API, which breaks every program with groups, and an ordered, acknowledged log for each member, which must itself move. Applications that want
that have `send_message`. The one case in which the move did harm was a joiner that took its group back with it, and [that](join-storm.md#a-late-joiner-moved-the-room) has a simpler fix.

**Both ranks at once**, so that the drain and the request compete. It is the old race with fewer timers.

## What it did not achieve

The files that decide what moves when had 3,710 lines and 52 durations, and now have about 4,000 and 44. The aim was fewer lines and 26. The queue replaced about as much as it adds,
and ordering by cost and the [pace](drain-pace.md#a-pace-that-left-the-workers-idle) are new. Of the remaining durations, 20 belong to pacing and to a path's window, which one
congestion controller for handoffs could replace. That was not tried.

`NodeLifecycle` has the controller's flags, and a drain sets no field of `SiteView` any more. It still calls the membership, the links and the probes through it.

## Bugs that scheduling cannot fix

KB2, KB10 and KB364 need the old path to be empty at a move. In each, that path holds packets for longer than a stall may last: 480 ms of replies, seconds of a silent owner's
input, or over 250 ms of uploads. Waiting while frozen breaks P5. Waiting before the freeze does not empty a path that the connection keeps filling, and the move is what ends
its delay. So no order or time of moves helps, and their files name what could.
