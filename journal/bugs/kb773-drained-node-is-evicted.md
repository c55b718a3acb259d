# KB773: a node that pauses just after its drain is evicted

**Found by** a model that paused two nodes for 5 s as soon as their joint drain had ended, with `site.eviction_timeout = "3s"`.

**Symptom.** In 4 of 4 trials, one of the two exited when it resumed, although a node that is safe to stop should not be evicted. Its next process served. Nothing was lost.

**Cause.** A drained node withdraws its eviction timeout with a later heartbeat, and the leader evicts by the registered one.

**Fix.** The leader evicts no drained node without groups (`node_without_groups_is_not_evicted_if_it_pauses_right_after_its_drain`).

**Second fix.** A node with groups leaves their directory only at the end of its drain. It now tells the leader at once, with a request for its lease, and the leader evicts no drained node that has
left (`node_with_groups_is_not_evicted_if_it_pauses_right_after_it_has_left_their_directory`). The drain does not wait for an answer, so if that datagram is lost, the next heartbeat decides as before.
