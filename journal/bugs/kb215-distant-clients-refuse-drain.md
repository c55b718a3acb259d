# KB215: behind ECMP, clients with a round trip of over 800 ms made a healthy drain fail

**Found by** a model checking clients' histories.

**Symptom.** 60 clients with a round trip of 900 ms moved and confirmed their targets. `drain` then exited with 3.

**Cause.** The check of [KB174](kb174-balancer-reaches-no-target.md) counted a client as silent after 800 ms, whatever its round trip.

**Fix.** A client is silent only after two probe timeouts, or after 3 s. The first fix caused [KB233](kb233-distant-clients-pass-balancer-check.md).

**Test.** `client_paths::distant_clients_do_not_fail_the_check_of_the_balancer`.

**Cost.** The check takes up to 3 s if one of its clients is slow and silent.
