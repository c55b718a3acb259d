//! What the running site must show before a step of a key rotation is safe.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quic_handoff_admin::{IdRotationStatus, MemberStatus};
use quic_handoff_config::SiteKeyring;
use quic_handoff_types::KeyringFingerprints;

use crate::output::{format_list, print_progress};
use crate::site::{NodeAddress, Site, select_nodes};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Repeats `check` until it passes. Returns its last error after `timeout`.
pub fn wait_for_preconditions(timeout: Duration, check: impl Fn() -> Result<()>) -> Result<()> {
    let start_time = Instant::now();
    let mut previous_reason = String::new();
    loop {
        match check() {
            Err(error) if start_time.elapsed() < timeout => {
                let reason = format!("{error:#}");
                if reason != previous_reason {
                    print_progress(format_args!("waiting: {reason}"));
                    previous_reason = reason;
                }
            }
            result => return result,
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Checks that `keyring` derives from the keys of some member, unless none reports its keys. A member
/// refuses to reload an outdated keyring, but would start with it.
pub fn check_keyring_is_current(
    site: &Site,
    keyring_path: &Path,
    keyring: &SiteKeyring,
) -> Result<()> {
    let members = (site.collect_views().into_iter()).flat_map(|(_, view)| view.unwrap_or_default());
    let fingerprints: Vec<_> = (members.map(|member| member.keyring_fingerprints))
        .filter(|&fingerprints| fingerprints != KeyringFingerprints::default())
        .collect();
    if fingerprints.is_empty() {
        print_progress(format_args!(
            "the keyring is not compared with the site's: no member reports its keys"
        ));
        return Ok(());
    }
    ensure!(
        fingerprints
            .into_iter()
            .any(|loaded| keyring.is_derived_from(loaded)),
        "no running member has the keys of {}; if that file is outdated, replace it with a member's keyring, and otherwise copy it to the members and reload",
        keyring_path.display()
    );
    Ok(())
}

/// Fails if a node of the configuration file is not among the members, or if another one is silent.
fn list_all_members(site: &Site) -> Result<Vec<MemberStatus>> {
    let members = site.list_members()?;
    let absent_nodes = site.find_absent_nodes(&members);
    ensure!(
        absent_nodes.is_empty(),
        "no live node is at {}; start it, or remove its address from the configuration file",
        format_list(absent_nodes)
    );
    let silent_ids = site.find_silent_nodes(&members)?;
    ensure!(
        silent_ids.is_empty(),
        "node {} is silent; start it, or run `declare-dead` if it is down",
        format_list(silent_ids)
    );
    Ok(members)
}

/// Checks that `is_current` holds for the keys of every node and router.
pub fn check_keyring_is_loaded(
    site: &Site,
    keyring_path: &Path,
    is_current: impl Fn(KeyringFingerprints) -> bool,
) -> Result<()> {
    let members = list_all_members(site)?;
    let name_members = |is_selected: &dyn Fn(KeyringFingerprints) -> bool| {
        let selected = (members.iter()).filter(|member| is_selected(member.keyring_fingerprints));
        format_list(selected.map(format_member_name))
    };
    let names = name_members(&|fingerprints| fingerprints == KeyringFingerprints::default());
    ensure!(
        names.is_empty(),
        "the keys of {names} are unknown, because part of the site runs a release that does not report them"
    );
    let names = name_members(&|fingerprints| !is_current(fingerprints));
    ensure!(
        names.is_empty(),
        "the previous step is not loaded on {names}; copy {} there, and reload",
        keyring_path.display()
    );
    // No file lists the routers, and a paused one returns with the keys that it had.
    for node in select_nodes(&members) {
        let mut routers = site.connect(node)?.1.silent_routers;
        routers.retain(|router| !is_current(router.keyring_fingerprints));
        ensure!(
            routers.is_empty(),
            "the previous step is not loaded on {}, which is silent; start it and reload, or wait until it has been silent for an hour",
            format_list(routers.iter().map(format_member_name))
        );
    }
    // A router that has just returned is neither among `members` nor silent.
    let is_checked =
        |member: &MemberStatus| (members.iter()).any(|it| it.incarnation == member.incarnation);
    ensure!(
        site.list_members()?.iter().all(is_checked),
        "a member has just joined"
    );
    Ok(())
}

/// Checks that no client can still use a connection ID from before its node's latest reload.
///
/// A handoff can hide a connection from one pass over the nodes. It cannot hide it from two passes
/// between which no node activated a connection that may have such an ID.
pub fn check_connection_ids_are_replaced(site: &Site) -> Result<()> {
    let statuses = query_id_rotation(site)?;
    let pending_counts: Vec<_> = (statuses.iter())
        .filter(|(_, status)| status.pending_connections > 0)
        .map(|(node, status)| format!("{} on node {}", status.pending_connections, node.server_id))
        .collect();
    ensure!(
        pending_counts.is_empty(),
        "some connections may still use an ID of an old key: {}",
        format_list(pending_counts)
    );
    ensure!(
        query_id_rotation(site)? == statuses,
        "connections are moving between nodes"
    );
    Ok(())
}

fn query_id_rotation(site: &Site) -> Result<Vec<(NodeAddress, IdRotationStatus)>> {
    let query_node = |node| {
        let mut status = site.connect(node)?.0.get_id_rotation()?;
        // Joins move other connections all the time.
        status.activated_connections =
            (status.old_key_activations).unwrap_or(status.activated_connections);
        Ok((node, status))
    };
    let nodes = select_nodes(&list_all_members(site)?);
    nodes.into_iter().map(query_node).collect()
}

fn format_member_name(member: &MemberStatus) -> String {
    match member.server_id {
        Some(server_id) => format!("node {server_id}"),
        None => format!("the router at {}", member.address),
    }
}

#[cfg(all(test, feature = "tools"))]
mod tests {
    use std::cell::OnceCell;

    use quic_handoff::{Node, ServerId};
    use quic_handoff_cluster::{ClusterOptions, SiteLayout};
    use quic_handoff_probe::Probe;

    use super::*;

    fn create_layout(directory: &Path) -> SiteLayout {
        let options = ClusterOptions::new("quic-handoff", directory, 2);
        SiteLayout::generate(&options).unwrap()
    }

    fn start_node(layout: &SiteLayout, index: usize) -> Node {
        Node::start(&layout.node_config_path(index), |_| Ok(Probe::default())).unwrap()
    }

    #[test]
    fn connection_ids_are_not_replaced_while_a_node_is_absent() {
        let directory = tempfile::tempdir().unwrap();
        let layout = create_layout(directory.path());
        layout.write_configs().unwrap();
        let _node = start_node(&layout, 0);
        let site = Site::load(&layout.admin_config_path()).unwrap();
        let error = check_connection_ids_are_replaced(&site).unwrap_err();
        assert!(error.to_string().contains("no live node"), "{error:#}");
    }

    #[test]
    fn keyring_is_not_loaded_if_a_member_joins_during_the_check() {
        let directory = tempfile::tempdir().unwrap();
        let mut layout = create_layout(directory.path());
        layout.admin.nodes.truncate(1);
        layout.write_configs().unwrap();
        let (_first_node, second_node) = (start_node(&layout, 0), OnceCell::new());
        let site = Site::load(&layout.admin_config_path()).unwrap();
        let start_second_node = |_| {
            second_node.get_or_init(|| start_node(&layout, 1));
            let check_member = || site.find_node(ServerId(2)).map(drop);
            wait_for_preconditions(Duration::from_secs(60), check_member).unwrap();
            true
        };
        let error = check_keyring_is_loaded(&site, Path::new(""), start_second_node).unwrap_err();
        assert!(error.to_string().contains("just joined"), "{error:#}");
    }
}
