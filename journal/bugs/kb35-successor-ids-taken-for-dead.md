# KB35: after a crash, a restarted node's live connections were answered with resets

**Found by** a model testing routing and crashes.

**Symptom.** After SIGKILL, `report-exit` and a restart, other nodes answered the new process's IDs with stateless resets, and forwarded
nothing. The token was wrong, so the clients timed out. After 18 hours of the dead process's uptime, every worker was affected.

**Cause.** An ID names a server, not a process. `find_issuer_of_ended` infers the process from the serial, among a copy of the roster. The
copy lacked a process that joined after the verdict, and kept a listed successor's age at 0 s. The dead process was then the only
candidate. Worse, `classify_packet` let that inference override the redirect and the live issuer, and dropped the packet.

**Fix.**

- The death table is rebuilt whenever the roster grows. A process that still runs prevents a reset whatever its listed age.
- The inference can still be wrong: two processes' ranges of serials can overlap, and a member may never have heard the issuer. So it no
  longer decides where a packet goes. A redirect and a live issuer come first. A worker that sends a reset also holds the packet for one
  rate-limited lookup, and forwards it if an owner answers.
- The resets from a worker's own range of serials, and from the range in `RUNTIME_DIRECTORY`, had the same flaw with a probability of the
  range's length over 2^32. They take the same path.

**Failed attempt.** At first a running process could also be *named* as the issuer whatever its age. A restarted node that did not know
its predecessor then reset committed connections with its own tokens, which failed 3 of 10,000 simulator seeds.

**Rejected.** Fixing only the table leaves a loss whose probability grows with the number of issued IDs. Holding the reset until the
lookup has failed would delay every crash's resets by 0.6 s.

Other uses of a process's age or of a counter were read: uptimes travel as 64-bit values, and a wrong guess in `start_census_of_issuer`
only withholds resets.

**Tests.** `deaths::ids_of_a_successor_are_not_taken_for_those_of_the_crashed_process` (uptimes of up to 60 days),
`handoffs::packet_with_the_serial_of_an_ended_connection_still_reaches_its_owner` and
`classification::tests::known_owner_and_live_issuer_precede_a_reset`.

**Cost.** Behind ECMP, a crashed node's client is reset by the successor, one hop later. Each reset key costs one lookup, within the site's
limit of 4,000 broadcast messages a second and half of the lookup buffer. A drain can wait up to 2 s for such a lookup. No format changes.
