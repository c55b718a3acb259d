//! The connector's part of `status`, `cordon` and `undrain`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use quic_handoff_admin::NodeStatus;
use quic_handoff_config::AnyConfig;
use quic_handoff_gateway::ConnectorConfig;
use quic_handoff_gateway::connector::{ConnectorRequest, ConnectorStatus, call_connector};
use serde::Serialize;

use crate::output::{format_list, print_outcome, print_table};
use crate::site::NodeSelection;

/// A connector, as the nodes see it.
#[derive(Serialize)]
pub struct ConnectorSummary {
    name: String,
    address: SocketAddr,
    state: &'static str,
    sessions: u64,
    /// The server IDs of the nodes that lack a working link.
    unreachable_from: Vec<u16>,
}

/// Sends `request` if `selection` has a connector's file.
pub fn call_selected_connector(
    selection: &NodeSelection,
    request: ConnectorRequest,
) -> Result<Option<ConnectorStatus>> {
    let path = &selection.config;
    if AnyConfig::load(path)? != AnyConfig::Connector {
        return Ok(None);
    }
    ensure!(
        selection.node.is_none(),
        "--node does not apply to the connector's file {}",
        path.display()
    );
    call_connector(&ConnectorConfig::load(path)?, request).map(Some)
}

pub fn print_connector_state(status: &ConnectorStatus) {
    print_outcome(format_args!(
        "the connector at {} is {}, with {} sessions",
        status.address, status.state, status.sessions
    ));
}

pub fn print_connector(status: &ConnectorStatus) -> Result<()> {
    let fields = [
        ("connector", status.id.clone()),
        ("address", status.address.to_string()),
        ("state", status.state.to_string()),
        ("release", status.release.clone()),
        ("pid", status.pid.to_string()),
    ];
    let metrics = (status.metrics.iter())
        .filter(|(name, value)| **value > 0 || *name == "sessions")
        .map(|(name, value)| (name.as_str(), value.to_string()));
    print_table((fields.into_iter().chain(metrics)).map(|(name, value)| [name.to_owned(), value]))
}

/// Reads the gauges `connector_*.ADDRESS.NAME` of `nodes`.
pub fn summarize_connectors(nodes: &[NodeStatus]) -> Vec<ConnectorSummary> {
    let mut summaries = BTreeMap::new();
    for node in nodes {
        for (key, sessions) in &node.application_metrics {
            let Some(labels) = key.strip_prefix("connector_sessions.") else {
                continue;
            };
            let Some((address, name)) = (labels.match_indices('.'))
                .find_map(|(end, _)| Some((labels[..end].parse().ok()?, &labels[end + 1..])))
            else {
                continue;
            };
            let is_set =
                |gauge| node.application_metrics.get(&format!("{gauge}.{labels}")) > Some(&0);
            let summary = summaries.entry(address).or_insert(ConnectorSummary {
                name: name.to_owned(),
                address,
                state: "serving",
                sessions: 0,
                unreachable_from: Vec::new(),
            });
            summary.sessions += sessions;
            if is_set("connector_unreachable_workers") {
                summary.unreachable_from.push(node.server_id.0);
                summary.state = "unreachable";
            } else if is_set("connector_cordoned_workers") && summary.unreachable_from.is_empty() {
                summary.state = "cordoned";
            }
        }
    }
    summaries.into_values().collect()
}

impl ConnectorSummary {
    /// The member, address, state and connections of the table of `status --site`.
    pub fn format_cells(&self) -> [String; 4] {
        let state = match &self.unreachable_from[..] {
            [] => self.state.to_owned(),
            nodes => format!("unreachable from node {}", format_list(nodes)),
        };
        [
            format!("connector {}", self.name.escape_debug()),
            self.address.to_string(),
            state,
            self.sessions.to_string(),
        ]
    }
}
