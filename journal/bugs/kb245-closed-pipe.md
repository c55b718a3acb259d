# KB245: the tools panicked on a closed pipe

**Found by** a model running `quic-handoff chaos list | head`.

**Symptom.** `chaos` and `check` exited with 101, and `simulate` with 1. `load` and `bench` printed in the same way, so a closed standard error would have ended their run.

**Cause.** `println!` and `eprintln!` panic when a write fails. Only the operator's commands had output functions that ignore a closed pipe.

**Fix.** Every command uses those functions, finishes its work and keeps its exit status.

**Test.** `closed_pipe_does_not_change_the_exit_status`.

**Cost.** None.
