# KB673: a client that returns from a target with a lossy link can time out

**Found by** `drain_leaves_no_connection_on_a_node_with_a_lossy_link`, with 75% loss, after a change of the pace.

**Cause.** A returned connection got new IDs at once only if the target's probes were unanswered. A lossy link answers some. The rotation so waited for acknowledgments that carried the target's IDs, and crossed that link.

**Fix.** A target with lost probes counts as unreachable for this. That test's case lost a connection in 1 of 12 seeds before, and in none of 40 after.
