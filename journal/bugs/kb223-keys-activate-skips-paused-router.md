# KB223: `keys activate` did not wait for a paused router

**Found by** a model testing the operator's tools.

**Symptom.** A router had missed the reload after `add`, and paused for 1.5 s while `activate` waited for it. The command succeeded, and
after the nodes' reload all 200 connections timed out.

**Cause.** The check saw only live members, and no file lists the routers.

**Fix.** A node's status names the routers that have fallen silent without announcing a stop, with their last keys, and the check covers
those. Remembering the routers of the command's earlier polls was rejected, because it misses one that pauses before the command starts.

**Test.** `keys::activate_waits_for_a_paused_router_that_lacks_the_new_key`.

**Cost.** A router that crashes for good blocks `activate` and `retire` for an hour, unless `--force` is given. Each poll asks every node.
