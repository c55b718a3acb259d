# KB157: a restarted fast-path router skipped its forwarding trial

**Found by** a model testing the operator's tools, before any release had the bug.

**Symptom.** If the network had begun to refuse its frames meanwhile, 100 of 100 clients timed out.

**Cause.** Nodes still announced the address of the router's previous process.

**Fix.** The announcement expires after 0.5 s (KB75), and a router keeps the tunnel for its first second.

**Test.** `fast_path::restarted_router_does_not_trust_the_frames_of_its_predecessor`.

**Cost.** A router sends each packet both ways for 1 s after its start.
