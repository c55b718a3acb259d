# KB831: large states without `save_changes` saturate the log

**Found by** `simulate --replication --application matches`, seeds 2205, 4162 and 4199 on `4c6ebf5e`, with replies 320 to 590 ms late. Seed 4059 also starves its successor. **Open.**

**Cause.** Each connection has 8 to 80 kB of state, which every callback writes whole. With about 50 clients, a run has 540 to 1,900 entries of over 300 kB, a few milliseconds apart. Some of those are copies of whole rooms,
which are not divided between entries. Every client of the worker waits behind them.

**Not built.** A copy in chunks, as a handoff has. An application avoids the larger part with `save_changes`.
