//! `undrain` for the holds of nodes that do not run.

use std::path::Path;

use anyhow::Result;
use quic_handoff_admin::Client;
use quic_handoff_types::ServerId;

use crate::output::{format_list, print_outcome, print_progress};
use crate::registry::connect_to_registry;
use crate::site::Site;

/// Ends the hold of node `server_id` if it is not live and has one. Returns whether it did.
pub fn end_stopped_hold(config_path: &Path, server_id: ServerId) -> Result<bool> {
    let Ok((mut client, held_ids)) = list_stopped_holds(config_path) else {
        return Ok(false);
    };
    if held_ids.contains(&server_id) {
        client.end_hold(server_id)?;
        print_outcome(format_args!(
            "node {server_id} does not run; its hold has ended"
        ));
    }
    Ok(held_ids.contains(&server_id))
}

/// Only a running node tells its labels, so a selection by labels misses the others.
pub fn warn_of_stopped_holds(config_path: &Path) {
    if let Ok((_, held_ids)) = list_stopped_holds(config_path)
        && !held_ids.is_empty()
    {
        print_progress(format_args!(
            "warning: node {} does not run, and stays held until `undrain --node ID`",
            format_list(held_ids)
        ));
    }
}

fn list_stopped_holds(config_path: &Path) -> Result<(Client, Vec<ServerId>)> {
    let mut client = connect_to_registry(&Site::load(config_path)?, None)?;
    let (members, registry) = (client.list_members()?, client.get_status()?.registry);
    let held_ids = registry.into_iter().flat_map(|it| it.holds).map(|it| it.0);
    let is_stopped = |id: &ServerId| members.iter().all(|it| it.server_id != Some(*id));
    Ok((client, held_ids.filter(is_stopped).collect()))
}
