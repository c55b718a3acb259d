# KB411: A rollout installed a wrong certificate on every node

It checked only that connections could move, which needs no handshake. It now compares what handshakes depend on, and cordons the first node that differs.

Tests: `rollout::handshakes`. [The design](../rollout.md).
