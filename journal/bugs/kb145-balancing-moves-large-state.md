# KB145: worker balancing moved a large state again and again

**Found by** a model testing clients and applications.

**Symptom.** On a node of 8 workers, one connection with 256 MiB of state was copied four times in 15 s. It stalled 516 to 628 ms, and all
39 other clients over 300 ms.

**Cause.** The selection ignored the snapshot's size. The slow `save` then saturated a worker, which started further moves.

**Fix.** Balancing skips a connection whose snapshot exceeds 32 KiB. Such a move could only save CPU time, and costs more than it saves.

**Test.** `balancing::connections_with_large_buffers_stay_on_their_workers` in the simulator.

**Cost.** A worker that has only large connections is not relieved.
