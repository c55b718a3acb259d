# KB360: `keys activate` missed a router that returned from a pause during its check

**Found by** a model testing the operator's tools.

**Symptom.** A router lacked the new key, and paused for 1.1 s. About 1 pause in 25 made `activate` exit with 0, and the nodes' reload then lost 40 of 40 connections.

**Cause.** The check read the live members first, and the silent routers later. A router that returned in between was in neither list.

**Fix.** The check ends by listing the members again, and is repeated if one is new.

**Test.** `keyring_is_not_loaded_if_a_member_joins_during_the_check`.

**Cost.** One request for each attempt.
