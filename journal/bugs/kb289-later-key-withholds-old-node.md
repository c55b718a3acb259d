# KB289: a failed upgrade with a later site key withheld the serving node

**Found by** a model reviewing the fixes of membership.

**Symptom.** Within 2 s of an upgrade of a site's only node, a second upgrade with a keyring that was a rotation ahead failed. The old
process then stayed unready, and 20 of 20 new clients timed out.

**Cause.** The interim address was still one of its seeds, and a seed with the next key counted for ever.

**Fix.** That of [KB269](kb269-one-way-outage-withholds-node.md).

**Test.** `unfit_nodes::new_node_takes_traffic_when_a_seed_that_it_has_heard_returns_with_other_site_keys`.

**Cost.** None.
