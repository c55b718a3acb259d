# Upgrading a connector

## Problem

A connector holds the backend's sockets, so restarting it for a patch closed every client.

## Options

Only the last one was built, so the others have arguments and no numbers.

| option | verdict |
|---|---|
| `exec` the new program in the same process | keeps the process ID, but a failed start has nothing to return to |
| old and new run side by side until the old sessions end | a match or a voice call lasts hours, and the port needs steering by session |
| pass the backend sockets, and let nodes dial again | every session attaches again and repeats its unconfirmed bytes. Datagrams in the old sockets are lost, and so is a CLOSE in flight |
| pass the links too | chosen. Nodes take no part, and nothing is repeated or lost |

rustls cannot resume a connection in another process. Link version 1.1 therefore uses TLS for the handshake only, and then seals its
TCP records under exported keys, as its UDP packets always were. A link's state is then four keys, their counters and its buffers.

## Who serves

Two processes that seal under the same key and counter would reuse a nonce, so exactly one may go on. The first design copied the
handoff's READY, COMMIT and RELEASE. There, a new process that is paused after COMMIT blocks the old one for good. On one machine
the kernel can decide: both hold an event counter of 1, and whoever reads it serves. The new process reads it when it has
restored everything, and the old one after an answer, an end of file or 1 s. Neither ever waits for the other's decision.

## What sharing a socket changes

All of these were found by reading, before the first run.

| hazard | handling |
|---|---|
| a paused loser keeps its copies, so closing a socket sends no reset, and epoll still reports it | the owner disconnects and deregisters explicitly; a non-owner only closes |
| stopping a listener with `shutdown` stops it for both processes | the old process exits without that |
| each doubling of a threaded process's descriptor table waits for an RCU grace period | the table is allocated before the freeze |
| a process started from a shell would leave systemd with a main process that exits | the old process refuses, and names `systemctl reload` |
| `upgrade` in a script would never see its pipe close | the new process takes over the old one's standard error |

## The freeze

15,000 sessions with 19,500 sockets and 8 workers, at 5% of the reference rate, on a machine with other load:

| | freeze, ms |
|---|---|
| sockets and state in one step | 38 to 98 (10 handovers). Sending took 10 to 24 ms, and registering 11 to 25 |
| sockets first, while the old process serves, and no huge pages | 19 to 40 (4 handovers, under more load) |

The two changes were not measured apart. At the full rate on an idle EPYC machine, which that rate nearly saturates, three freezes took 32, 65 and
100 ms. The largest stalls were 136, 237 and 311 ms, against 66 to 207 ms without a handover. No connection, byte or datagram was lost.

The state was then one message for each worker, serialized a byte at a time and copied four times. It now copies buffers whole, and goes
in parts of 32 KiB that the new process restores while the old one saves the next. The two were not measured apart. At a tenth of the rate on
a busy machine, two freezes took 13 and 18 ms. In one whose steps were logged, six workers were done in 5 ms.

The independent check saturated one worker with 3,000 clients, and handed it over every 4 s. Before, the freezes grew from 183 to 984 ms, one
handover timed out, and 640 clients were closed as "unreachable" while their requests waited in a link. With this and the
[sliced backlog](gateway-speed.md#change-4-shared-ticks-and-a-sliced-backlog), the same run froze for 8 to 65 ms and closed nobody. A new
session now also waits for as long as its link answers pings.

## Faults

`chaos` pauses and kills each process at each of 8 steps, during a drain: 49 trials passed. Connections ended only in the 5 that kill the
one process with the state. The first rule for those trials demanded an explicit close, and failed twice on a lossy client that lost its
close and got a stateless reset. It now allows that for such clients only.

## Outcomes in 0.2.0

An [upgrade in place](../docs/upgrades.md) applies a new program or `connector.toml`. The new process takes the old one's sockets and state, so
backends and nodes see only a pause. The bytes that wait for slow readers are copied before it.

| situation | result |
|---|---|
| the new process fails, has too low a limit of open files, or has not restored everything 1 s after the old one stopped serving | the old one serves, and `upgrade` exits with 1 |
| the old process dies after it has sent its state | the new one serves |
| the only process with the state dies | as if [the connector dies](../docs/gateway.md#failures) |
| `address` or `workers` has changed | refused. It needs a restart, which closes its clients |
