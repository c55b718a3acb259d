# KB805: seeds that have left without a removal block groups after a full restart

**Found by** stopping both nodes of `init` after two others had joined, and then restarting those together. All 10 joins of rooms failed. **Open.**

**Cause.** `join` writes up to eight live nodes as seeds, and a directory starts only on a node whose seeds are all up or removed. Spot machines need no `remove`.

**What a fix needs.** A joined node's seeds shared its registry, so waiting for them protects nothing. The node must know that it has joined, without a key that 0.1.1 refuses.
