# KB470: 1,000 clients of one NAT or proxy address fill a node (fixed)

**Symptom.** After a drain had moved 614 connections of one address to a node with about 600, it refused that address with 1% of `max_connections` in use.

**Cause.** `limits.max_connections_per_address` was a fixed 1,000, and moved and vanished connections count.

**Fix.** The default applies only once 80% of `max_connections` or of the memory is used. An address with 1,000 connections also goes last in the
handshake queue, and cannot take the last fifth of the half-open handshakes.

| Option | Why not |
|---|---|
| An address may have 4 times the free slots | Four addresses fill a node. With the reserve it takes 21 |
| A larger default, with the reserve always on | Every existing file has the 1,000 that `init` wrote. A proxy with a raised limit would lose a fifth of its node |
| Every value applies only to a full node | It weakens the limit of an operator who has chosen one |

**Cost.** The value 1,000 is special: a fixed limit needs another. One address can open 80,000 connections first and fill their buffers afterwards.

**Tests.** `one_address_may_fill_four_fifths_of_a_node_by_default`, `unfinished_handshakes_of_one_address_delay_no_other_address` and
`default_address_limit_locks_no_nat_out_of_a_node_with_room`. The memory condition has no test.
