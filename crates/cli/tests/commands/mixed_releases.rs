//! Handoffs between this build and the previous release.

use std::path::Path;

use quic_handoff_load::Workload;

use crate::crashes::check_crash_in_site;
use crate::previous_release::build_previous_release;
use crate::registry::wait_for_voters;
use crate::replication::wait_until_protected;
use crate::rooms::{connect_members, select_rooms, verify_members};
use crate::router_drains::run_router_rollout;
use crate::support::*;

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn connections_survive_an_upgrade_and_a_rollback() {
    let old_binary = build_previous_release();
    upgrade_and_roll_back(&old_binary, Workload::reference());
    let downloads = Workload::load_by_name("downloads").unwrap();
    upgrade_and_roll_back(&old_binary, downloads.scale_rates(3.0).unwrap());
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn webtransport_sessions_survive_an_upgrade_and_a_rollback() {
    let workload = Workload::load_by_name("webtransport").unwrap();
    upgrade_and_roll_back(&build_previous_release(), workload);
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn site_with_rooms_gains_its_registry_by_a_rollout_also_after_a_rollback() {
    let old_binary = build_previous_release();
    let edit_options = |options: &mut quic_handoff_cluster::ClusterOptions| {
        select_rooms(options);
        options.binary = old_binary.clone();
    };
    let mut site = TestSite::start_with(3, edit_options, |_| {});
    let members = connect_members(&site, 60, false);
    for binary in [get_binary(), old_binary.clone(), get_binary()] {
        site.iter_members()
            .for_each(|member| member.binary = binary.clone());
        site.run_rollout("sleep 1", "").expect_success();
        if binary != old_binary {
            wait_for_voters(&site, 0, 3);
            wait_until("silence evicts node 1", || {
                let registry = site.get_status(0).unwrap().registry.unwrap();
                registry.eviction_timeout_ms.is_some()
            });
        }
    }
    verify_members(members);
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn rollback_patches_the_routers_after_the_nodes() {
    let old_binary = build_previous_release();
    let mut site = TestSite::start_with(2, |options| options.router_count = 2, |_| {});
    let clients = site.connect_clients(20);
    site.iter_members()
        .for_each(|member| member.binary = old_binary.clone());
    site.run_rollout("sleep 1", "").expect_success();
    let outcome = run_router_rollout(&mut site, "true", |_, _| {});
    let report = outcome.expect_success().parse_json();
    assert_eq!(report["patched_routers"].as_array().unwrap().len(), 2);
    verify_clients(clients);
}

fn upgrade_and_roll_back(old_binary: &Path, workload: Workload) {
    let edit_options = |options: &mut quic_handoff_cluster::ClusterOptions| {
        options.binary = old_binary.to_owned();
        options.workers = 2;
    };
    let mut site = TestSite::start_with(3, edit_options, |_| {});
    let mut options = create_client_options(&site.describe(), 500);
    options.workload = workload;
    let clients = connect_clients(options);
    for binary in [get_binary(), old_binary.to_owned()] {
        site.iter_members()
            .for_each(|member| member.binary = binary.clone());
        let report = site
            .run_rollout("sleep 1", "")
            .expect_success()
            .parse_json();
        assert!(report["moved"].as_u64().unwrap() >= 490, "{report}");
        site.routers[0].restart().unwrap();
        site.wait_until_serving().unwrap();
    }
    println!("{}", verify_clients(clients));
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn crash_resets_only_the_connections_that_died_whichever_node_has_the_previous_release() {
    for old_index in 0..3 {
        let mut site = TestSite::prepare_with(3, |_| {}, |_| {});
        site.nodes[old_index].binary = build_previous_release();
        site.start_members().unwrap();
        site.wait_until_serving().unwrap();
        check_crash_in_site(site, |site| site.nodes[0].start().unwrap());
    }
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn open_handshakes_move_to_and_from_the_previous_release() {
    for old_index in [0, 1] {
        drain_during_handshakes(old_index);
    }
}

fn drain_during_handshakes(old_index: usize) {
    let mut site = TestSite::prepare_with(2, |_| {}, |_| {});
    site.nodes[old_index].binary = build_previous_release();
    site.start_members().unwrap();
    site.wait_until_serving().unwrap();
    let mut options = create_client_options(&site.describe(), 100);
    options.workload = quic_handoff_load::Workload::builtin("handshakes").unwrap();
    options.handshake_rate = 200;
    let clients = connect_clients(options);
    site.drain(0).unwrap();
    site.nodes[0].kill().unwrap();
    verify_clients(clients);
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn node_of_the_previous_release_is_never_a_standby() {
    const CLIENT_COUNT: u64 = 40;
    let mut site = TestSite::prepare_with(
        3,
        |options| (options.workers, options.has_replication) = (2, true),
        |layout| layout.nodes[1].replication = Default::default(),
    );
    site.nodes[1].binary = build_previous_release();
    site.start_members().unwrap();
    site.wait_until_serving().unwrap();
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    // A node's workers use different standbys if they can, so both share node 3 only because they must.
    wait_until_protected(&site, &[0], CLIENT_COUNT);
    site.nodes[2].kill().unwrap();
    wait_until_protected(&site, &[0], 0);
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(site.get_status(0).unwrap().protected_connections, 0);
    verify_clients(clients);
}
