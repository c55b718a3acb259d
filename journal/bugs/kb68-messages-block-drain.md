# Messages to a disconnected player kept a node from being safe to stop

- **Found by** a model testing groups. `Application::poll` sent a message every 250 ms to a closed connection, and `drain` timed out with nothing left to move.
- **Cause.** A drained node waited for an empty message queue, and for its lookups, although the lookup of a recipient holds no packet.
- **Fix.** It waits only for the messages that were queued when it became drained, and only for lookups that hold packets.
- **Tests.** `drained_node_waits_only_for_the_messages_from_before_its_drain` and `lookup_without_a_packet_keeps_no_node_from_stopping`.
- **Cost.** A message that a drained node sends may be cut off by its stop, as by any exit.
