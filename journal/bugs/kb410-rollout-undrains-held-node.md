# KB410: A rollout returned drained nodes to service

It restarted every node, and a new process serves. It now leaves a node alone whose drain or cordon is not its own.

Tests: `rollout::holds`. [The design](../rollout.md).
