# KB773: a node that pauses just after its drain is evicted

**Found by** a model that paused two nodes for 5 s as soon as their joint drain had ended, with `site.eviction_timeout = "3s"`.

**Symptom.** In 4 of 4 trials, one of the two exited when it resumed, although a node that is safe to stop should not be evicted. Its next process served. Nothing was lost.

**Likely cause.** A drained node withdraws its eviction timeout with a later heartbeat, and the leader evicts by the registered one. That was not verified.
