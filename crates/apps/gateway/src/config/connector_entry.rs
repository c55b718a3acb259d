use std::net::{Ipv4Addr, SocketAddr};

use quic_handoff_config::HostAddress;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::BackendRange;

/// A connector, as nodes know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "EntryText", into = "EntryText")]
pub struct ConnectorEntry {
    /// The name that routes use. It must be the same on every node.
    pub name: String,
    /// The connector's `address`. With `host`, its IP address is unspecified until a lookup.
    pub address: SocketAddr,
    /// The host name that the file has in place of an IP address.
    pub host: Option<String>,
    /// The backends that the authorization callback can select through this connector.
    pub allowed_backends: Vec<BackendRange>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct EntryText {
    /// The name that routes use.
    name: String,
    /// The connector's `HOST:PORT`. A host name is resolved every 2 s.
    #[schemars(with = "String")]
    address: HostAddress,
    /// The backends that the callback may select.
    #[serde(default)]
    #[schemars(with = "Vec<String>")]
    allowed_backends: Vec<BackendRange>,
}

impl ConnectorEntry {
    /// The address as the file has it.
    pub fn to_host_address(&self) -> HostAddress {
        match &self.host {
            Some(host) => HostAddress::Name(host.clone(), self.address.port()),
            None => HostAddress::Ip(self.address),
        }
    }
}

impl From<EntryText> for ConnectorEntry {
    fn from(text: EntryText) -> Self {
        let (address, host) = match text.address {
            HostAddress::Ip(address) => (address, None),
            HostAddress::Name(host, port) => ((Ipv4Addr::UNSPECIFIED, port).into(), Some(host)),
        };
        Self {
            name: text.name,
            address,
            host,
            allowed_backends: text.allowed_backends,
        }
    }
}

impl From<ConnectorEntry> for EntryText {
    fn from(entry: ConnectorEntry) -> Self {
        Self {
            address: entry.to_host_address(),
            name: entry.name,
            allowed_backends: entry.allowed_backends,
        }
    }
}
