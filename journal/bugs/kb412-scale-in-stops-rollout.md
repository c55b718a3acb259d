# KB412: A scale-in stopped a rollout as a bad release

A patched node that did not answer always counted as crashed. Its peers know whether it had drained, and now report that.

Tests: `rollout::slow_sites`.
