# KB3 and KB147: a target that dropped large packets was confirmed

**Found by** models checking clients' histories against the promises.

**Symptom.** A target whose path dropped packets of 1,200 bytes was confirmed, and `drain` exited with 0. After the first fix, that still held for
one address family, or for a few clients.

**Cause.** Any acknowledged packet counted. The first fix required a long one only until some client had confirmed the target.

**Fix.** A target pads its first packet for every connection from another node, and counts only the acknowledgment of such a packet. Its own
check after the drain does too. A byte at the end of REPORT tells the source, which must not take a slow client of release `f22cd66` for a failure.

**Tests.** `confirmation::target_whose_path_drops_only_full_size_replies_fails` and `client_paths::few_clients_whose_full_size_replies_are_dropped_move_to_another_target`.

**Cost.** 1,200 bytes for each moved connection, or 18 MB for 15,000. REPORT is one byte longer, which `f22cd66` ignores. A target of that release still counts any packet.
