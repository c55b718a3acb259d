# KB387: a download delayed its client's datagrams by 0.9 s

**Symptom.** On a path with a queue of 1 s, game datagrams waited behind the download.

**Cause.** CUBIC slows down only once the queue overflows.

**Fix.** BBR is the default. See [congestion-control.md](../congestion-control.md).

**Test.** `datagrams_beside_a_download_wait_in_no_deep_queue`.
