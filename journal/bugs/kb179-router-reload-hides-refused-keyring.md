# KB179: a router's reload reported success although the router refused its keyring

**Found by** a model reviewing the fixes of upgrades.

**Symptom.** With a keyring that lacked the key in use, `upgrade --if-needed` exited with 0. With a changed program, it installed that keyring.

**Cause.** The command only sent SIGHUP, and only the router compared the keys.

**Fix.** The router's greeting on its upgrade socket says whether it would refuse its keyring file. A reload and a takeover then fail.

**Tests.** `upgrade::units::reload_of_a_router_fails_if_it_refuses_its_keyring`.

**Cost.** None. A router of `f22cd66` makes no such check, and a changed `keyring` path is not checked.
