# KB583: seeds that failed with replication

About 1% of the seeds of `simulate --replication` lost clients with rooms or matches. They had these causes. A seed replays only on its commit, and some appeared only with earlier fixes.

| seed | cause | fix |
|---|---|---|
| `rooms` 63, 469 and eight more | In `direct` mode, a proof of death came after the clients had timed out, and the successor revived their connections | A connection whose owner was silent for its idle timeout ends. The [lease](../replication-leases.md) makes most of these takeovers timely |
| `matches` 284 | A node that had just restarted was a standby before it could hold groups, and refused them at the takeover | It answers no invitation until then |
| `matches` 307, 641 | A protected connection joined a group that the standby lacked. The replaced owner dropped the whole group with it | A join waits until a takeover would take both or neither |
| `matches` 513, 550 | A successor had the epoch of an uncommitted activation on the replaced node | A takeover raises the epoch by 3 |
| `probe` 1705 | A target changed its standby after READY. The new one had no note of that batch, and so never answered its source | A new standby gets the last second's notes |
| `rooms` 493 | A refused owner counted its second of waiting from the start of its isolation. It resigned before the winner's notice, and dropped a handshake that only it had | It counts from the refusal |
| `gateway` 173 | A replaced target had passed a held datagram to the backend, and the source passed it again | A batch that a successor returns ignores datagrams, as in [KB581](kb581-datagram-twice-in-a-takeover.md) |
| `matches` 550 | A replaced source reported its standby's connections as `lost` | They do not count |
| `matches` 58 | A replaced owner dropped units that were in a handoff or had returned from one, although its standby had never got them | A unit keeps its first entry across a freeze |
| `matches` 65, 529 | A takeover revived a room whose name was free | [KB774](kb774-replicated-rooms-split-in-a-partition.md) |
| `probe` 1978 | A router that restarted after a takeover never got its fence, and passed the old owner's replies | A successor fences each new router for 30 s |
| Read | A standby that joined an open log could become eligible with a part of the connections, while its owner took all for copied | It needs a whole copy |
| Read | A connection that joined or left a group during a copy was skipped | It is queued again |

On `4c6ebf5e`, 7 of the 12,000 seeds from 3000 on failed, and 2 earlier ones. Seven are [KB830](kb830-replaced-source-repeats-a-datagram.md), [KB831](kb831-large-states-saturate-the-log.md) and
[KB832](kb832-standby-behind-a-cut-link.md). The other two break no promise, but the checker lacks the evidence for that, and still fails them:

| seed | report | what happened |
|---|---|---|
| `rooms` 2078 | P6: packets that no key decrypts | A successor passed a replayed Initial packet to its ID's issuer, which had restarted and began a second handshake. That node was cut off from the router, so the capture has no ServerHello, only three later Handshake probes. The client had long been served elsewhere |
| `rooms` 4362 | P1: a node got an offset twice | A target that could not send ran its input without a commit, and was replaced. A later handoff gave it the connection and that input again. The checker permits one run on each node, because its records have no epoch |

On `75190649`, 3 of 8,500 runs from seed 10000 on failed, and lost no client. `probe` 10974 looks like `rooms` 4362. In 12185, with `probe` and `gateway`, the checker cannot decrypt
the probes of a replaced owner that is still cut off. Neither was traced further.

**Open.** `probe` 10156, which dropped the successor's replies, and `matches` 743, which starved the successor, stopped failing without a fix of their own.
