# KB45: a new client got a closed client's UDP port

**Found by** a model testing deployments. Of 900 clients in turn, 10 to 18 got an earlier client's session at the backend.

**Cause.** The kernel chose each port at random, including those freed a moment before. A UDP backend cannot see a close.

**Fix.** The workers share a table of released ports for each backend port (`connector/ports.rs`), which a handover carries along. A port is avoided
for 10 minutes. If 32 choices of the kernel are all in the table, the oldest is used, but never within 2 minutes of its release.

**Second fix.** A restart lost that table, and two connectors did not share it: with 282 ports, 79 to 83 of 150 new clients got another's session after SIGKILL,
after SIGTERM, and through a second connector. A file in `/dev/shm` now records each port when it is bound and when it is released (`connector/port_history.rs`).
A port that is marked as bound, and that the kernel hands out, belonged to a process that died, and its quarantine starts then. The bound socket is the only lock.
All three cases then gave 0.

**Third fix.** A reboot or a new container lost that file. A thread now also appends each use and release to a file in the state directory (`connector/port_journal.rs`),
and a start puts its ports in quarantine. `ports::no_client_gets_the_port_of_a_client_from_before_a_reboot` failed without it. It costs two lines for each UDP client and at
most five flushes a second, off the workers' threads (not measured).

**Rejected.** A start without a record that uses the ports outside the ephemeral range for 10 minutes: its predecessor's first clients can still have had those. Keeping the old socket open: it would cost a descriptor for each client of the last 10 minutes.
A file that all users can write. A stateless rule, such as ports by time of day: a session can end at any time.

**Limit.** Connectors of different users share no file, nor does a new container without a volume:
`known_issue_connectors_that_share_no_file_reuse_each_others_ports`. A power failure loses the ports that were bound in its last 0.2 s.

**Tests.** `ports::no_client_gets_the_port_of_a_closed_one_even_after_an_upgrade`, `ports::no_client_gets_the_port_of_a_client_from_before_a_crash`, and the unit tests of both tables.

**Cost.** Four more system calls for each UDP client, and up to 7 MB of shared memory with the default range, which stay after the connector exits. One backend port that
is not on IPv4 loopback can get about 530 new UDP clients a second in the long run, and all backend ports together 32 times that (computed, not measured).
The handover state has a trailing list that `f22cd66` ignores.
