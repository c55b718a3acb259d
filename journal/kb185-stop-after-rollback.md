# KB185: a stop after a rollback to `f22cd66` kills the node without a drain (open)

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** After a rollback by `systemctl reload`, `systemctl stop` lost 200 of 200 connections.

**Cause.** The rollback runs the `upgrade` of `f22cd66`, which has KB36.

**Workaround.** The rollback in `docs/upgrades.md` now adds `systemctl daemon-reload`, with which the stop drains. No code has changed.

**Tests.** None: it needs a running systemd.

**Cost.** One more command in a rollback.
