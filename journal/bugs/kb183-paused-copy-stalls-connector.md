# KB183: a new connector process that was paused during the copy stalled the old one

**Found by** a model that reviewed the link and the connector. With 200 slow downloads, all clients of the worker stalled for 2.05 s. It was never released.

**Cause.** The fix of KB136 wrote each batch of copies on the worker's thread. The write timeout of 1 s applied twice: to a partial write, and then to a failed one.

**Fix.** A thread writes the batches (`connector/worker/copy_sender.rs`), and the worker makes the next one only when the queue has room. With the same pause the longest echo took 6 ms.
The upgrade still fails, and the old process serves.

The list of sockets, which exceeds the channel's buffer from some thousands of sockets on, had the same mistake. That thread now writes it too, and shares the sockets until then.

**Tests.** `worker::tests::copy_does_not_block_the_worker_while_the_new_process_reads_nothing` and `socket_list_does_not_block_the_worker_while_the_new_process_reads_nothing`.

**Cost.** During the copy, one more thread and up to two batches of about 512 KiB for each worker. One more allocation for each socket.
