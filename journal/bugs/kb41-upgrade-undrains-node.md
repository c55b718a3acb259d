# KB41: a failed upgrade undrained a node, and an isolated interim node took client packets

**Found by** models testing upgrades and the operator's tools.

**Symptom.** `drain` reported safe to stop, a leftover upgrade then undrained the node, and SIGKILL lost half of the connections. An interim node behind a firewall, or with an
old keyring, shared the service address, dropped half of the clients, and never exited.

**Cause.** The takeover took any failure for "the old node is drained by my handover", and sent `Undrain` in a loop without a bound. A node that hears nobody is ready.

**Fix.** Each iteration now asks which process has the node's address and in what state, and derives its step from the answer (`takeover/mod.rs`).

- The interim node starts cordoned and in standby. It gets no handshake, handoff or packet of the service address until both nodes hear each other, it hears
  a router, and the old node's plan accepts it. Until then it can leave at no cost, which it does after 5 s without contact.
- A drained node is never undrained. A cordon is lifted only to give connections back, on the reserving connection, and the node restores it if that connection closes.
- A reserved node refuses `drain`, `cordon`, `undrain` and a second upgrade.
- After a failure the interim node drains to the old node, then to any node, and closes what nobody takes.

**Tests.** `upgrade::failures::interim_node_that_cannot_join_takes_no_packet_and_exits` and `paused_upgrade_refuses_every_change_of_state_and_keeps_a_cordon`.
`upgrade::drain_is_refused_while_an_interim_node_serves_without_a_handover` is back. It had been deleted, and as written it could not start its second node, whose
certificate named another ID.

**Cost.** `cordon` and `undrain` fail during an upgrade. An upgrade takes one more announcement and one more dial; that is not measured. The `upgrade` of `f22cd66`, which
a rollback runs, still has the bug.
