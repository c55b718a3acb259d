# KB74: the only relay of a cut link was safe to stop

**Found by** a model testing routing.

**Symptom.** Behind ECMP, with the link between two of three nodes cut, a drain of the third exited with 0. About half of another node's clients timed out.

**Cause.** Members relay no client packets through a drained node, so its tunnel fell silent, which it took for being unneeded.

**Fix.** A member names a node that it cannot reach as a suspect for as long as another confirms it. From those names a node knows the cut links around it,
also those of routers, and whether another member bridges them. If none does, a drain is refused, and one in progress does not announce `drained`.

**Tests.** `client_paths::only_relay_of_a_cut_link_is_not_safe_to_stop`.

**Cost.** SIGTERM to such a node takes the whole `drain.timeout`. No message changed.
