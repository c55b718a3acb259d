# Finishing an application's calls before a freeze

## The problem

An application that awaits a database had two choices, and a port of a small game server tried both. Starting a call again in `activate`
ran 10 purchases twice in two drains of 100 connections. Returning `false` from `can_freeze` kept a match of 100 members, each with a
150 ms call every 2 s, from moving at all: all members are idle at once 0.925^100 = 0.04% of the time, and nothing told the
application to stop starting calls.

## The design

`prepare_freeze` tells a connection, or a group and all its members, to start no more calls. `can_freeze` stays the one answer to
"is it ready", and the worker asks it again after each callback with the unit. `cancel_freeze` undoes the first.

| question | chosen | rejected, and why |
|---|---|---|
| Who is paused? | Only a unit that is busy when its turn comes | Everybody at the drain's start: a drain of 60 s would stop purchases for up to 60 s. Each unit before its turn: applications without calls would pay a callback and a turn for each connection |
| How does the application report readiness? | By `can_freeze`, asked after callbacks, and at the drain's retries for state that changes elsewhere | A `ready()` call: a second source of truth that can disagree with `can_freeze`. Polling each millisecond: a million calls a second for 1,000 paused connections |
| Who keeps the flag? | The worker, as `is_preparing_freeze` | The state: serde would save it, and the connection would stay paused on its target. `activate` cannot clear it, because it also follows the save of a copy |
| How does a preparation end? | It is a lease of 500 ms that each attempt renews, for at most 5 s. An abort, a refusal and a cancelled drain end it at once | A cancellation from each caller: joins, recalls, unreached clients and balancing drop their moves in many ways, and one omission would pause a connection for good |
| How many prepare at once? | A preparation uses the unit's turn of the drain's pace, and at least 150 µs for each connection or 16 KiB. Prepared units then move first, outside the pace | A window of N paused units: N stuck calls would stop the drain. No charge: a busy connection used no turn before, so one batch would have swept the whole queue and paused everybody |
| When is a large state prepared? | When it is next among the large ones. The lease lasts through its copy | When it is classified, which is at the drain's start |

A check of a group continues at the member that was busy last, so a callback costs no pass over the members.

A large unit that is idle at its turn is copied without a pause. If it is busy at the copy's end, that copy is wasted, and the
second runs paused.

## Figures

In virtual time, with calls of 150 ms (`cargo test --test handoff --test harness preparation`):

| drain of one worker | duration | most paused at once | longest pause |
|---|---|---|---|
| 15,000 connections, all busy | 2.41 s | 1,139 | 155 ms |
| 2,400, with `drain_duration` 10 s | 10.11 s | 52 | 152 ms |
| 600 of 100 kB | 0.67 s | 190 | 155 ms |
| a group of 100 that each call every 2 s | at most 0.18 s; never before | 100 | |

On a site of three nodes and a relay router, on three busy cores, 100 aioquic clients bought items from the `login` example through two drains,
each followed by SIGKILL of the source. One run each:

| clients | ownership moved in | purchases; answered; run twice |
|---|---|---|
| in one group, a purchase every 2 s, receipts of 20 kB | 153 and 162 ms | 495; 495; 0 |
| alone, a purchase every 0.3 s | 174 and 249 ms | 2,989; 2,989; 0 |

A wrong guess: the first version answered each attempt to move a busy group with a pass over all members, for its size. A recall repeats its
attempt with each query, so the size is now kept with the preparation.
