# Takeovers in `direct` mode

**Problem.** No router sees a direct reply, so nothing fenced a replaced owner, and a takeover needed a proof of death. In the mode meant for production, connections then
survived neither a power loss without a fence command, nor a pause, nor an isolation. P1 and P2 never needed that proof. Only P3 did: an owner that wakes still has released packets,
and answers datagrams until it hears of its successor.

## Options

Only the last was built, so the others have arguments and no numbers.

| option | what still leaves late | verdict |
|---|---|---|
| Check the lease before each system call | Up to 64 messages, after a pause between the check and the call | One of the design's shortcuts |
| A timer's signal invalidates the pending call | The rest of a `sendmmsg` that the scheduler interrupts | It needs no privilege, but a starved worker is both the usual cause of a false takeover and often inside that call |
| `SO_TXTIME` with the `etf` qdisc | Nothing | It replaces the machine's qdisc, and delays every packet until its deadline |
| A cgroup egress program | Packets that wait for a neighbor's address, or whose thread is preempted after it | One attachment, but too early in the stack |
| **A `tcx` egress program on every interface** | Packets in the qdisc, and one message of a virtual CPU that the host stops between the program and the driver | It runs after neighbor resolution, without preemption |

The program finds a worker by the socket's cookie, because a mark would collide with routing rules, and an ECN control message overwrites the priority. The deadline is a
word of mapped memory, so renewing it costs a store. `AF_XDP` bypasses the program, so a node with a deadline replies through sockets.

## The lease

Each item of the log carries a lease of 40 ms, or up to 160 ms at long round trips. The owner counts it from the item's sending, once it is acknowledged, and uses the least among
its eligible standbys. A standby counts from the arrival, and adds an eighth and 12 ms: its clock reading can precede the arrival by a pause. The wait of 57 ms ends before the
usual 80 ms of detection, so it adds no stall. While the lease has ended, protected connections hold their packets for the next entry, so a short pause drops only one iteration's.

## What the simulator found

| seed of `matches` | bug | fix |
|---|---|---|
| 597 | A clock jump inflated the round trip, and so the lease, to 5 s. The successor waited until its clients had timed out | The bound of 160 ms |
| 941 | Packets that waited for a neighbor could pass once the replaced owner had resigned and lifted its deadline | The deadline stays in the past until the kernel has dropped them |

**Cost.** An owner whose standby and witness are both lost no longer answers even its protected connections' datagrams.
