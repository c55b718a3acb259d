# KB110: any local user could block a router's upgrade

**Found by** a model testing guards.

**Symptom.** A process that held the abstract socket name, or connected to it 200 times a second, made `upgrade` fail.

**Cause.** The name was predictable, and the listener slept after each refused connection.

**Fix.** The name has a random suffix. A client lists the names in `/proc/net/unix`, connects without blocking, and uses the one whose owner is its own user. A refusal costs no sleep.

**Tests.** `upgrade::routers::process_with_the_predictable_socket_name_does_not_block_an_upgrade`.

**Cost.** The router also binds the plain name, for a rollback to `f22cd66`. Another user can still block that rollback.
