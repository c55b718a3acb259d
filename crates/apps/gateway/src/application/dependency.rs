//! Finds, on a handoff's target, the connector that holds a session's sockets.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::links::{Endpoint, Links};
use crate::GatewaySettings;
use crate::protocol::ConnectorId;

/// The connector that a session needs.
#[derive(Serialize, Deserialize)]
pub(super) struct Dependency {
    pub connector: String,
    /// Its address on the source, and its identity. Unknown until it has answered.
    pub process: Option<(SocketAddr, ConnectorId)>,
}

impl Dependency {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self {
            connector: endpoint.name.clone(),
            process: endpoint.id.map(|id| (endpoint.address, id)),
        }
    }

    /// The index of the connector, under any name and address. Unless the settings lead to
    /// it now, it is dialed at the source's address.
    ///
    /// A released connection returns to its source and has nowhere else to go, so with
    /// `is_released` the connector need not be reachable.
    pub fn find_connector(
        &self,
        settings: &GatewaySettings,
        links: &mut Links,
        is_released: bool,
    ) -> Result<usize, String> {
        let name = &self.connector;
        let named_index =
            (settings.resolve_connector(name)).map(|(address, _)| links.find_or_add(name, address));
        let index = match self.process {
            None => named_index.map_err(|error| error.to_string())?,
            Some((address, id)) => {
                let known = links.iter().filter(|(_, it)| it.id == Some(id));
                match known.min_by_key(|(_, endpoint)| !endpoint.is_reachable()) {
                    Some((index, endpoint)) if is_released || endpoint.is_reachable() => index,
                    // The named connector is dialed too, and is known once it answers with this ID.
                    _ => links.find_or_add(name, address),
                }
            }
        };
        let endpoint = links.use_endpoint(index);
        let address = endpoint.address;
        match (self.process, endpoint.id) {
            _ if is_released => Ok(index),
            _ if !endpoint.is_reachable() => Err(format!(
                "connector {name:?} at {address} is unreachable from this node"
            )),
            (Some((_, expected)), Some(id)) if id != expected => Err(format!(
                "the sessions are on connector {expected}, but {address} is connector {id}"
            )),
            _ => Ok(index),
        }
    }
}
