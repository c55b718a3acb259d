# KB166: the port quarantine left reconnecting clients without datagrams

**Found by** a model that reviewed the fixes of KB32, KB33, KB45 and KB50. Of 150 clients on 282 ports, 18 got no reply after all had reconnected.

**Cause.** The fix of KB45 keeps a port for at least 2 minutes, and the old and the new clients together needed more ports than the range has.

**Fix.** For a backend on IPv4 loopback, the connector then sends from another address of 127.0.0.0/8. For any other backend the limit stays, because the only
alternative is to give a client another's session. Its port range must cover twice its UDP clients.

**Test.** `clients_get_other_loopback_addresses_while_every_port_is_in_quarantine`.

**Cost.** Under that pressure, a backend sees clients from addresses other than 127.0.0.1.
