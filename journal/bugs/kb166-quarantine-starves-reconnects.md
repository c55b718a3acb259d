# KB166: the port quarantine left reconnecting clients without datagrams

**Found by** a model that reviewed the fixes of KB32, KB33, KB45 and KB50. Of 150 clients on 282 ports, 18 got no reply after all had reconnected.

**Cause.** The fix of KB45 keeps a port for at least 2 minutes, and the old and the new clients together needed more ports than the range has.

**Fix.** For a backend on IPv4 loopback, the connector then sends from another address of 127.0.0.0/8. For any other backend it takes the unprivileged ports outside the
ephemeral range, highest first, except reserved ports and those of its backends (`connector/spare_ports.rs`). With a backend on another address, 18 of 150 got no reply before, and 0 after.

**Limit.** One address has 64,512 such ports, so over 32,256 clients of one backend port cannot all get a new one at once.

**Tests.** `clients_get_other_loopback_addresses_while_every_port_is_in_quarantine` and `client_of_another_machines_backend_gets_a_port_after_a_mass_reconnection`.
The latter was expected to fail, and put all 65,535 ports in quarantine, which no fix can serve. It now puts the ephemeral range there, as a mass reconnection does.

**Cost.** Under that pressure, a backend sees clients from addresses other than 127.0.0.1, or from other ports. A service that starts then can find its UDP port taken, unless that is reserved.
