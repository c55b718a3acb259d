# KB148: a target with a smaller path MTU stalled its new clients

**Found by** a model checking clients' histories.

**Symptom.** The target's packets of over 1,400 bytes were dropped without ICMP. Clients stalled for up to 759 ms, and lost nothing on streams.

**Cause.** The path MTU moved unchanged, the confirmation tests 1,200 bytes, and the MTU fell only after three loss events. While every packet was too large,
no ACK showed a loss, and each new packet postponed the probe timeout.

**Fix.** After a handoff, only one packet at a time exceeds the largest size that this owner has had acknowledged. If it is lost, the MTU falls to 1,200 and the search starts again.
A connection that sends a DATAGRAM frame that needs more than 1,200 bytes still takes three losses, because a false alarm would drop such frames. The first fix left it unchanged,
and its streams stalled for the whole 3 s of a test. Such a frame now shares an untested packet with no stream data, and after one loss only those frames and MTU probes exceed the tested size.
The streams of that test are now not delayed.

**Failed attempt.** Lowering the MTU at the first loss, without the limit of one packet, only cut the stall from 621 to 417 ms.

**Tests.** `client_paths::target_with_a_smaller_path_mtu_stalls_no_client_beyond_the_bound`, and the transport's `first_large_loss_after_a_handoff_lowers_the_mtu_unless_datagrams_need_it`
and `long_datagrams_stall_no_stream_on_an_owner_with_a_smaller_path_mtu`.

**Cost.** A download uses packets of 1,200 bytes for one round trip after a handoff. That is not measured.
