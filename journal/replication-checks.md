# The model checks of replication, and their shortcuts

**Problem.** The design lists 27 shortcuts that each break a promise. The first model ran only the machines of votes and commits, and could express 8 of them.

Four small models were added in `crates/protocol/replication/tests`, because one model of everything would have the product of their states. Each runs production code, and explores every order of its steps.

| model | production code | states |
|---|---|---|
| `model` | `OwnerMachine`, `StandbyMachine`, `WitnessMachine`, under any policy | 61,461 and 807,417 |
| `packets` | Those, and the reservation of packet numbers | 60,756 |
| `survival` | Those machines, in the order in which an owner replaces its standby | 273 |
| `leases` | Those machines, and both sides of the lease | 5,961 |
| `handoffs` | `SourceMachine`, `TargetMachine`, `HandoffRecords` | 325 |

## The shortcuts

All 27 are caught. A **mutation** switches the production code. A **variant** changes how the model calls that code, so it shows that the rule is needed and that the property
can fail, but not that the worker obeys it. The simulator checks that.

| shortcut | model | as | violation |
|---|---|---|---|
| An ACK, stream bytes, or a key update leaves before the commit (3) | `packets` | variants; the simulator has the mutation `SkipOutputGate` | lost input, changed output, a newer key on a lower number |
| The standby continues at the logged number; the owner exceeds the reservation (2) | `packets` | mutations | reused number |
| The standby takes over on a timeout, or on a proof of death (2) | `packets` | variants | reused number |
| The standby acknowledges past a gap, or after its takeover, or rejoins on a repeated start (3) | `model` | mutations | a successor lacks a commit |
| The owner gates only after the first ACK, or drops its standby on a timeout (2) | `model` | mutations | the same |
| A restarted witness votes; a witness votes again (2) | `model` | mutations | the same, or two successors |
| The new standby may take over beside the old; the owner runs alone between two (2) | `model` | mutations `SplitBallotOfTwoStandbys`, `DismissStandbyWithoutAck` | the same |
| The old standby leaves before the copy; only the owner enables the new one; a standby discards on a timeout; the loser discards on the refusal (4) | `survival` | variants | lost connection |
| No egress deadline; a deadline in user space (2) | `leases` | variants | late packet |
| The lease counts from the ACK's arrival; one standby's lease is ignored (2) | `leases` | mutations | late packet |
| The target runs alone; the source discards its copy at COMMIT; COMMIT precedes the transmit queue (3) | `handoffs` | variants | two owners, lost connection, late packet |

Eight further shortcuts concern this implementation's own rules. The product does discard on long timeouts, after 30 s or 1 s after a refusal, as [its limits](../docs/replication.md#limits) say.

The models have one connection, so none of them could have found the bugs of [KB583](bugs/kb583-failing-seeds-with-replication.md), which concern groups, partial copies and time.
