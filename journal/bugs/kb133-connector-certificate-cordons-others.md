# KB133: any connector's certificate could cordon every other connector

**Found by** a model testing the guards. A second certificate cordoned the first connector, which then refused new clients.

**Cause.** The admin API only logged its peer's role, and all connectors share one name.

**Fix.** A cordon needs the connector's own certificate, the administrator's or a node's. Others, including routers, can only read the status.

**Test.** `connectors::only_its_own_certificate_and_the_administrators_cordon_a_connector`.

**Cost.** None known.
