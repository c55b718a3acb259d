# KB250: a fast-path node could not hand off after its interface was removed

**Found by** a model recording clients' requests.

**Symptom.** The node's interface was created again, or stayed down while another took its address. Clients worked through the sockets, but
`drain` moved nothing, and SIGTERM closed 60 of 60.

**Cause.** Frames stayed in the transmit ring of the dead `AF_XDP` socket, and each COMMIT waited for them.

**Fix.** A socket whose device is down or removed sends nothing more, so its frames are fenced. A thread closes it, and opens the queue
again when the device is up. Withdrawing the frames from the ring was rejected, because kernels differ in how they treat invalid
descriptors.

**Test.** `fast_path::interfaces::node_drains_after_its_interface_was_removed` and `node_drains_while_its_first_interface_stays_down`.

**Cost.** The frames that were queued when the interface went down are lost, as a socket's are. After its removal, the member uses sockets
until its restart.
