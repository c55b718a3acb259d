# KB204: installing the package reverted sysctl values that were set at run time

**Found by** a model testing deployment, by reading.

**Symptom.** Each `dpkg -i`, also that of an upgrade under load, would reset every value that a file in `sysctl.d` names.

**Cause.** `postinst` restarted `systemd-sysctl`, which applies all of those files.

**Fix.** It applies only `net.core.rmem_max` and `wmem_max`, at the first installation, and if they are below the package's value.

**Tests.** `package::package_upgrade_applies_no_sysctl_value` and `first_installation_applies_only_the_buffer_limit_that_is_too_low` trace the script.
Both fail with the script of `f22cd66`.

**Cost.** None.
