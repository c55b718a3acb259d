# KB637: SIGTERM to every node refused new clients for about 25 ms

**Symptom.** In the audit's plan `shutdowns`, one handshake got CONNECTION_REFUSED in each of two runs, just after SIGTERM to all four nodes.

**Cause.** Each node announces that it drains before it learns that the others do. Until one served again, no node's table had a serving node, and a node then refuses.

**Fix.** While any node drains, a node drops Initial packets for the first 300 ms of its own drain, and the client's retransmission succeeds. A site whose nodes are all cordoned still refuses.
Without that bound, clients timed out while a drain's only target was dead (simulator seeds 2582 and 4094).

**Test.** `site_without_a_serving_node_refuses_a_client_at_once_only_if_no_node_drains`.
