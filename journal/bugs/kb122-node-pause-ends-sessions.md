# KB122: a node's pause ended its sessions if the backend sent meanwhile

**Found by** a model testing the gateway. A pause of 12 s closed 20 of 20 clients with 0x4705.

**Cause.** `TCP_USER_TIMEOUT` also ends a connection whose peer is alive and keeps a zero window. The sessions expired 5 s later.

**Fix.** The connector clears that option, and reads the link's count of received segments eight times a second (`worker/liveness.rs`). A paused node's
kernel sends a keep-alive probe every second, and a dead machine sends nothing. A paused virtual machine still looks dead.

**Test.** `links::session_outlives_a_pause_of_its_node_while_the_backend_sends`.

**Cost.** A node that hangs keeps its sessions until it is killed, as it did with silent backends. If a connector goes back to `f22cd66` in place, the links
that it inherits lack the option, so it notices a dead machine later.
