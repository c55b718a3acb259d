use std::net::SocketAddr;

use anyhow::{Result, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::BackendRange;

/// The connectors that the callback can name by their addresses, without an entry in `connectors`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DynamicConnectors {
    /// The networks of their addresses, such as `10.0.0.0/16`.
    pub networks: Vec<IpNet>,
    /// The backends that the callback can select through each of them.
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
