# KB148 (open): a target with a smaller path MTU stalls its new clients

**Found by** a model checking clients' histories.

**Symptom.** The target's packets of over 1,400 bytes were dropped without ICMP. Clients stalled for up to 759 ms, and lost nothing on streams.

**Cause.** The path MTU moves unchanged, the confirmation tests 1,200 bytes, and the MTU falls only after three loss events.

**Not fixed.** Lowering it at each handoff, or at the first loss after one, would drop the long DATAGRAM frames of healthy clients. Neither was tried.

**Test.** `known_issue_target_with_a_smaller_path_mtu_stalls_its_clients`: responses of 1,380 bytes at 20 Hz stall for 621 ms in virtual time.
The size matters: responses of 1,420 or 3,000 bytes stayed within the bound.
