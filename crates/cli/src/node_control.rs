//! `undrain`, `cordon` and `reload`.

use anyhow::{Result, ensure};
use quic_handoff_admin::{Client, NodeStatus};
use quic_handoff_config::AnyConfig;
use quic_handoff_gateway::connector::ConnectorRequest;

use crate::connector::{call_selected_connector, print_connector_state};
use crate::node_set::{NodeSet, call_concurrently};
use crate::output::print_outcome;
use crate::routers::describe_router;
use crate::site::NodeSelection;
use crate::stopped_holds::{end_stopped_hold, warn_of_stopped_holds};

pub fn run_undrain(nodes: &NodeSet) -> Result<()> {
    let result = change_state(nodes, ConnectorRequest::Uncordon, Client::undrain);
    match nodes.to_single_node().map(|selection| selection.node) {
        Some(Some(id)) if result.is_err() && end_stopped_hold(&nodes.config, id)? => return Ok(()),
        Some(_) => {}
        None => warn_of_stopped_holds(&nodes.config),
    }
    result
}

pub fn run_cordon(nodes: &NodeSet) -> Result<()> {
    change_state(nodes, ConnectorRequest::Cordon, Client::cordon)
}

fn change_state(
    nodes: &NodeSet,
    connector_request: ConnectorRequest,
    request: fn(&mut Client) -> Result<NodeStatus, quic_handoff_admin::Error>,
) -> Result<()> {
    if let Some(selection) = nodes.to_single_node() {
        match call_selected_connector(&selection, connector_request)? {
            Some(status) => print_connector_state(&status),
            None => print_state(&request(&mut selection.connect()?.0)?),
        }
        return Ok(());
    }
    let is_undrain = matches!(connector_request, ConnectorRequest::Uncordon);
    let mut selection = nodes.connect(is_undrain)?;
    let results = call_concurrently(&mut selection.nodes, |node| {
        let result = request(&mut node.client).map(|status| print_state(&status));
        result.map_err(|error| format!("node {}: {error}", node.status.server_id))
    });
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    // The nodes come first, so that the routers' new clients find some in their zone.
    selection.relay.undrain(&mut selection.routers)?;
    (selection.routers.iter().map(describe_router)).for_each(print_outcome);
    Ok(())
}

pub fn run_reload(selection: &NodeSelection) -> Result<()> {
    ensure!(
        AnyConfig::load(&selection.config)? != AnyConfig::Connector,
        "a connector reads its credentials for each link, and its file again with `upgrade`"
    );
    let status = selection.connect()?.0.reload_config()?;
    print_outcome(format_args!(
        "node {} has reloaded its settings, certificates and keyrings",
        status.server_id
    ));
    Ok(())
}

fn print_state(status: &NodeStatus) {
    print_outcome(format_args!(
        "node {} is {}, with {} connections",
        status.server_id, status.state, status.connections
    ));
}
