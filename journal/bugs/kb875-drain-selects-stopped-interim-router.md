# KB875: `drain --router IP` selects an interim router that has just stopped

**Found by** a model that followed the manual's commands.

**Symptom.** Right after `upgrade` of a router returns, `drain --router 127.0.0.1` exits with 1: "nothing has been changed: no router
answers at 127.0.0.1:15111". That is the interim router's port. The same command 0.85 s later no longer selected it.

**Cause.** An address without a port matches every router of the machine, and the member list still has the interim router, as
`draining`, after it has exited.

**State.** Open. The command changes nothing, and works when it is repeated or given the port.
