# KB950 (open): four of the first seven trials of `chaos --peak` fail

**Found by** `chaos --peak` on `198d58dc`, on 32 otherwise idle vCPUs. A timeout of 7 minutes ended it after 7 of its 61 trials. None was diagnosed.
[KB341](kb341-trials-at-full-peak.md) has the earlier trials, with another seed.

| Scenario, seed 0 | Result |
|---|---|
| `planned`, `lossy-peer-link`, `late-peer-link` | Passed, with stalls of 48, 29 and 128 ms |
| `source-terminated` | The node had not exited after 20 s. 35 violations of P4, of which the first was a refused handshake |
| `starved-target` | The drain ended after 0.5 s with nothing moved |
| `slow-peer-link` | Nothing moved, and clients stalled up to 5.1 s |
| `routing-lag` | 905 violations of P4, of which the first was a refused handshake |
