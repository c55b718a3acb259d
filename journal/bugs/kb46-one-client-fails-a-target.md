# KB46: one client's errors failed a healthy target

**Found by** a model testing clients.

**Symptom.** One client sent an invalid request on each of its moved connections. The target failed, and SIGTERM closed the 20 other clients.

**Cause.** Every close by the server before the confirmation counted against the target.

**Fix.** A close that follows a packet of the client is reported with a hash of its address. Such closes count only once they come from 8 addresses.
A close before any packet counts as before.

**Rejected.** Ignoring only transport errors misses the application's closes. Ignoring every close after a packet would let a broken release close a whole node's clients.

**Open.** A client that acknowledges the source but deliberately not the target looks like one behind a firewall. With most of a node's connections, it still fails the target.

**Tests.** `closes_after_input_fail_a_target_only_if_many_addresses_share_them`, and the transport's `close_for_a_protocol_violation_names_the_clients_address`.

**Cost.** A target that closes connections only after their first packet is noticed later, and never if all clients share fewer than 8 addresses.
A target of `f22cd66` reports all closes as before.
