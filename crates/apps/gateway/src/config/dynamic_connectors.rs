use std::net::SocketAddr;

use anyhow::{Result, ensure};
use ipnet::IpNet;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::BackendRange;

/// The connectors that the callback can name by their addresses, without an entry in `connectors`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DynamicConnectors {
    /// The networks, such as `10.0.0.0/16`, in which the callback may name any connector by its address.
    #[schemars(with = "Vec<String>")]
    pub networks: Vec<IpNet>,
    /// The backends that the callback may select through such a connector.
    #[schemars(with = "Vec<String>")]
    pub allowed_backends: Vec<BackendRange>,
}

impl DynamicConnectors {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!(
            !self.networks.is_empty(),
            "networks = [] must list at least one network"
        );
        ensure!(
            !self.allowed_backends.is_empty(),
            "allowed_backends = [] must list at least one backend"
        );
        Ok(())
    }

    pub(super) fn contains(&self, address: SocketAddr) -> bool {
        let ip = address.ip();
        address.port() > 0
            && !ip.is_unspecified()
            && self.networks.iter().any(|it| it.contains(&ip))
    }
}
