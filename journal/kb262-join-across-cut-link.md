# KB262 (open): joins do not cross a cut link once one of its ends has restarted

**Found by** a model checking clients' histories.

**Symptom.** With the link between two nodes cut, one of them was drained and restarted. Each join of its new clients to a room on the other failed after 5 s, until the repair. No connection was lost.

**Cause.** Handoff messages pass through a third member, but their key comes from a direct TLS connection between the two processes.

**Not fixed.** The TLS handshake would need a relay of its own, which is a new protocol. That was not tried. A third member must not learn the key, so it cannot pass one on.

**Test.** `rooms::known_issue_joins_do_not_cross_a_cut_link_after_one_end_has_restarted`.
