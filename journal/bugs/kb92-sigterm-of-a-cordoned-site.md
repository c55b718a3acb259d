# KB92: SIGTERM to a cordoned site closed every connection

**Found by** a model testing the operator's commands.

**Symptom.** With all three nodes cordoned, none served for the others, and all 150 connections were closed at `drain.timeout`.

**Cause.** A node that withdrew from simultaneous shutdowns returned to its earlier state, which was `cordoned`.

**Fix.** It serves. A cordoned node whose peers are not stopping stays `draining`, so it takes no clients, and a later shutdown sees it.

**Tests.** `shutdown::one_node_serves_for_the_shutdowns_of_a_cordoned_site`.

**Cost.** Such a node takes new clients despite its cordon, until a peer is back.
