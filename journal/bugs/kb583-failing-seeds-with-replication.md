# KB583: seeds that fail with replication (open)

A sweep of `simulate --replication` over 12,000 seeds found 11 failures. Eight no longer fail, one of them because its expectation was wrong. One is KB581.
The sweep was repeated only for the first 2,000 seeds, which pass. These remain, without an established cause:

| arguments | failure |
|---|---|
| `--seed 10156` | P4: a client times out, which no fault explains |
| `--seed 10804` | P5: a reply is about 0.4 s late. A bound of 150 ms on the standby's timeout did not fix it |
| `--application matches --seed 284`, on `ed7c3a88` | A paused owner is replaced by a new standby that has only 2 of its connections, and 4 clients are lost |

[The data path's entry](../replication-data-path.md#limits) describes the other failures with rooms and matches.
