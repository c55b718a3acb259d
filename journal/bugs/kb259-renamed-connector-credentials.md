# KB259: a connector whose credential files were renamed refused every link

**Found by** a model testing deployment.

**Symptom.** `upgrade` with the new paths exited with 1, and no node could open a link. Only a restart, which closes every client, or the old files helped.

**Cause.** The connector read its old paths for each connection, also for the admin API through which `upgrade` finds it. A gateway node did the same for each link that it dialed.

**Fix.** Both keep the latest valid credentials, use them while the files are missing or invalid, and log each new error once. A start or a reload still needs valid files.

**Tests.** `credentials::connector_whose_credentials_are_renamed_accepts_links_and_upgrades` and
`node_whose_credentials_are_renamed_dials_a_restarted_connector`, in the gateway suite.

**Cost.** Deleting the files no longer stops new links. The connector's expiry metric is that of the credentials in use, where it was 0 for unreadable files.
