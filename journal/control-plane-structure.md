# The structure of the control plane

Two crates, `node` and `ownership`, held the whole control plane. Each had one type that every module reached into, so any change touched the same files.
[The architecture](../docs/architecture.md) lists the crates that replaced them. This entry records the rules, and what is left.

## Rules

- **Modules import only downwards.** `tests/check_imports.py` fails on a cycle among the top-level modules of the six crates. The worker's `lib.rs` lists its layers.
- **A protocol knows only its own host trait.** `handoff::ProtocolStack` owns the links, the locator, the health monitor and the handoff endpoint, and only dispatches between them.
- **The worker and the controller share only `worker-messages`**, which has one command and one status type for each subsystem.
- **`Egress::send_to_client` is the only path to a client.** An output gate for replication belongs there.
- **A drain's stage determines the member state** (`Stage::get_member_state`). Only a failure chooses another.

## How it was checked

The simulator is deterministic, so each step was compared with its parent on 600 seeds of each of four applications. The splits and the drain's types gave identical output.
The one difference came from deleting code for releases before 0.1.1, and vanished when the parent got the same deletion.

The new crate boundaries cost no measurable time. In `bench --parts steady --servers direct --connections 3000`, a message took a median of 6.7 µs of user CPU time both before (6.2–7.3) and after (5.7–7.6), in five runs each.

One figure depends on the exact size of a heartbeat. Without one always-true field of two bytes, `large_sites::restart_costs_fewer_datagrams…` measured 296 instead of 79, against a bound of 240. The field stayed.

Replacing two flags with `MoveReason` exposed [KB380](bugs/kb380-first-request-of-a-join.md).

## Rejected

| Proposal | Why not |
|---|---|
| `OutputGate`, `ConnectionTable::modify` | Nothing holds output or reads a changed mark yet, so both would be stubs |
| A `compat` module in each crate | 0.1.1 needs only a few always-true flags, each inside an encoder |
| One `NodeLifecycle` enum | An interim node can hand over, and either can have an upgrade reserved. The states are independent, so only `Acceptance` became an enum |

## Left

- Directed moves have a `MoveReason`, but still bypass the drain's queue. Their callers repeat the request, each with its own backoff.
- The fields of the worker's `Core` are visible to the whole crate.
- The drain's transitions read and change `SiteView` and `Workers`, so they are not a pure function.
