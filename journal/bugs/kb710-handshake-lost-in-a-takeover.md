# KB710: a handshake that was open at its owner's loss timed out

**Found by** `bench --parts failover,kill-standby`, in three of five runs. `demo --crash` counts such a client as an infinite stall, and so failed by chance.

**Cause.** A connection entered the log when its handshake completed. A client that had the ServerHello could not start again, and no node had its keys.

**Fix.** A handshake is in the log from its first packet. Each of its packets waits for a whole snapshot, so the successor knows every packet number that has left, and needs no
reservation. That also replaces the separate gate for handshakes that arrive by a handoff.

**Test.** `open_handshake_survives_the_loss_of_its_owner`.
