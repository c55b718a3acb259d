//! `undrain`, `cordon` and `reload`.

use anyhow::{Result, ensure};
use quic_handoff_admin::NodeStatus;
use quic_handoff_config::AnyConfig;
use quic_handoff_gateway::connector::ConnectorRequest;

use crate::connector::{call_selected_connector, print_connector_state};
use crate::output::print_outcome;
use crate::site::NodeSelection;

pub fn run_undrain(selection: &NodeSelection) -> Result<()> {
    match call_selected_connector(selection, ConnectorRequest::Uncordon)? {
        Some(status) => print_connector_state(&status),
        None => print_state(&selection.connect()?.0.undrain()?),
    }
    Ok(())
}

pub fn run_cordon(selection: &NodeSelection) -> Result<()> {
    match call_selected_connector(selection, ConnectorRequest::Cordon)? {
        Some(status) => print_connector_state(&status),
        None => print_state(&selection.connect()?.0.cordon()?),
    }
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
