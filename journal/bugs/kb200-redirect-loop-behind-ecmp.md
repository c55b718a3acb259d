# KB200: behind ECMP, packets circled through a connection's former owners

**Found by** a model checking clients' histories.

**Symptom.** With 60 clients that changed rooms once a second, nodes dropped about 200 packets at the hop limit, and 42 to 59 voice frames were lost.

**Cause.** The worker that the balancer chose preferred its own redirect to the ID's issuer, so for 30 s each packet followed every later owner. At the fourth hop
a worker forgot its redirect and that redirect's epoch, accepted an older one from a lookup, and so closed a loop.

**Fix.** A packet from the balancer goes to its ID's live issuer. A forgotten redirect's epoch still rules out older ones, and every fourth hop starts a lookup.

**Tests.** `balancer_packet_goes_to_its_issuer_past_a_redirect_to_another_worker` and `lookup::worker_that_forgets_a_redirect_accepts_no_older_one`.

**Cost.** One more hop for a client that keeps a former owner's ID, if the balancer's worker knew the owner.
