# KB103: the DaemonSet's liveness probe failed for a healthy node whose file had an error

**Found by** a model testing the deployment files.

**Symptom.** With a misspelled key in the file, `health live` exited with 1 while `/live` answered 200. The kubelet would have stopped the
node, which could not start again.

**Cause.** `health` validated the whole file.

**Fix.** It reads only `metrics_address`, with a parser that recovers from syntax errors elsewhere. A changed `metrics_address` still fails
the probe, and the restart then applies it.

**Test.** `configuration_errors::health_check_passes_while_the_file_of_a_running_node_has_an_error`.

**Cost.** None.
