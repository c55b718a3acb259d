# KB9: a connector's upgrade lost datagrams of nodes that run 8a0f9d9

**Found by** the model that wrote the handover, which documented it as a limit. Such a node dialed again, and dropped its clients' datagrams for 100 ms.

**Cause.** Link version 1 stays in TLS, and the state of a rustls connection cannot leave its process.

**Fix.** After the handshake, the connector runs that link's TLS 1.3 record layer itself, from the traffic secrets (`link/tls_records.rs`). Its state is plain
data, so the link moves like any other. It handles key updates in both directions.

**Limit.** A process of `f22cd66` can neither send nor read such a link, so an upgrade from or to that release still makes those nodes dial again.

**Test.** `links::link_of_version_1_outlives_key_updates_and_upgrades_of_the_connector`, against a rustls client.

**Cost.** About 170 lines of record protection beside that of rustls, used only for nodes of `8a0f9d9`.
