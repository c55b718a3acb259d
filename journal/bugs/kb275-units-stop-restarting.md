# KB275: a unit stayed failed after five failed starts

**Found by** a model testing deployment, as a lead.

**Symptom.** Under systemd in a container, a node whose site address appeared 12 s after its start stayed `failed`, with 5 restarts.

**Cause.** `RestartSec=1` reaches systemd's default limit of five starts in 10 s.

**Fix.** The three units set `StartLimitIntervalSec=0`. In the same container the node then became active.

**Test.** `upgrade::units::units_restart_without_a_start_limit` checks only the units' text.

**Cost.** A process with a lasting error restarts and logs it every second, and its unit shows `activating`, not `failed`. `systemctl start` still exits with 1.
