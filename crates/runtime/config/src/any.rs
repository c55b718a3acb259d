use std::net::SocketAddr;
use std::path::Path;

use toml::de::DeTable;

use crate::file::{Secrecy, load_config, read_text, read_toml};
use crate::{AdminConfig, ConfigError, NodeConfig, RouterConfig};

/// A configuration file of any kind.
#[derive(Clone, Debug, PartialEq)]
pub enum AnyConfig {
    /// A node's file.
    Node(Box<NodeConfig>),
    /// A router's file.
    Router(Box<RouterConfig>),
    /// An administrator's file.
    Admin(AdminConfig),
    /// A connector's file, which the gateway crate reads.
    Connector,
}

impl AnyConfig {
    /// Reads and validates the file. Its top-level keys tell its kind, even if one is misspelled.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let table: toml::Table = read_toml(path, Secrecy::Public)?;
        let has_any_key = |keys: &[&str]| keys.iter().any(|key| table.contains_key(*key));
        if has_any_key(&["server_id", "node_keyring", "application"]) {
            load_config(path).map(|config| Self::Node(Box::new(config)))
        } else if has_any_key(&["allowed_backends", "address"]) {
            Ok(Self::Connector)
        } else if has_any_key(&["site_name", "nodes"]) {
            load_config(path).map(Self::Admin)
        } else if has_any_key(&["keyring", "site", "service"]) {
            load_config(path).map(|config| Self::Router(Box::new(config)))
        } else {
            let reason =
                "is not the configuration file of a node, router, connector or administrator";
            Err(ConfigError::invalid(path, reason))
        }
    }
}

/// The `metrics_address` of a member's file, whatever errors its other keys have. A process keeps
/// running with its previous settings while its file is invalid.
pub fn read_metrics_address(path: &Path) -> Result<SocketAddr, ConfigError> {
    let text = read_text(path, Secrecy::Public)?;
    let (table, _) = DeTable::parse_recoverable(&text);
    let value = (table.get_ref().get("metrics_address"))
        .ok_or_else(|| ConfigError::invalid(path, "has no metrics_address"))?;
    let address = value.get_ref().as_str().and_then(|it| it.parse().ok());
    address.ok_or_else(|| ConfigError::invalid(path, "key metrics_address: expected \"IP:PORT\""))
}
