//! `drain --hold`.

use anyhow::{Result, ensure};
use quic_handoff_membership::MAX_REASON_LENGTH;

use crate::node_set::{ConnectedNode, NodeSet, call_concurrently};
use crate::output::print_progress;

pub fn parse_reason(text: &str) -> Result<String, String> {
    match text.len() <= MAX_REASON_LENGTH {
        true => Ok(text.to_owned()),
        false => Err(format!(
            "it has {} bytes, but the maximum is {MAX_REASON_LENGTH}",
            text.len()
        )),
    }
}

/// Fails unless each of `nodes` runs a release with holds.
pub fn check_nodes(nodes: &NodeSet) -> Result<()> {
    for ConnectedNode { status, .. } in connect_nodes(nodes)? {
        ensure!(
            status.registry.is_some(),
            "node {} runs release {}, which has no --hold; nothing has been changed",
            status.server_id,
            status.release
        );
    }
    Ok(())
}

pub fn store_holds(nodes: &NodeSet, reason: String) -> Result<()> {
    let results = call_concurrently(&mut connect_nodes(nodes)?, |node| {
        let server_id = node.status.server_id;
        let result = node.client.set_hold(reason.clone());
        result
            .map(|_| print_progress(format_args!("node {server_id} is held until `undrain`")))
            .map_err(|error| format!("node {server_id} may serve again after a restart: {error}"))
    });
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}

fn connect_nodes(nodes: &NodeSet) -> Result<Vec<ConnectedNode>> {
    let Some(selection) = nodes.to_single_node() else {
        return Ok(nodes.connect_nodes()?.0);
    };
    let (client, status) = selection.connect()?;
    Ok(vec![ConnectedNode { client, status }])
}
