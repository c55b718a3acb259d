# KB50: each attachment sent 128 KiB of every download again

**Found by** a model testing the gateway. A drain with 1,000 slow downloads stalled other clients for 1.3 s. With 500 on a link of 100 Mbit/s,
the link failed every 3 s and never recovered.

**Cause.** Three things. An attachment repeated each channel's whole window. All channels shared one queue without a limit, so short replies and
ping echoes waited behind it. The node counted only echoes as signs of life, so it closed the busy link, which repeated everything again.

**Fix.** After an attachment a channel's window starts at 4 KiB, and grows by each confirmed byte. At most 256 KiB wait for a link, and
`TCP_NOTSENT_LOWAT` bounds the kernel's part. Beyond that, bulk channels take turns and short messages pass (`protocol/output.rs`). Both ends do
this, so uploads are covered too. Any frame on the TCP connection keeps the link open.

**Result.** In the drain with 1,000 downloads, the largest delay was 18 ms, against 15 ms before the drain (one run).

**Tests.** `simulation::congestion`.

**Cost.** A stream with over 4 KiB in flight needs five round trips of the link to regain its window after an attachment. Throughput was not measured.
No frame changed.
