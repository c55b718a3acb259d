//! Handoffs between this build and a build of an earlier commit.

use std::path::Path;

use quic_handoff_load::Workload;

use self::earlier_release::build_earlier_release;
use crate::crashes::{CLIENT_COUNT, count_resets, verify_resets};
use crate::support::*;
use crate::upgrade::previous_release::build_previous_release;

#[path = "../earlier_release/mod.rs"]
pub mod earlier_release;

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn connections_survive_an_upgrade_and_a_rollback() {
    let old_binary = build_earlier_release();
    upgrade_and_roll_back(&old_binary, Workload::reference());
    // The earlier release neither sends nor takes a copy, so these large snapshots travel whole.
    let downloads = Workload::load_by_name("downloads").unwrap();
    upgrade_and_roll_back(&old_binary, downloads.scale_rates(3.0).unwrap());
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn connections_survive_a_rollout_from_the_previous_release_and_back() {
    upgrade_and_roll_back(&build_previous_release(), Workload::reference());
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

/// Release `8a0f9d9` answers no census, and drops a snapshot's list of owners. Later ones do not.
#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn crash_resets_no_connection_that_is_on_or_has_passed_through_the_earlier_release() {
    let mut site = TestSite::prepare_with(3, |_| {}, |_| {});
    site.nodes[1].binary = build_earlier_release();
    site.start_members().unwrap();
    site.wait_until_serving().unwrap();
    let survivors = site.connect_clients_to_node(0, CLIENT_COUNT);
    survivors.set_blackhole(0..CLIENT_COUNT, true);
    wait_until_packets_have_arrived();
    site.cordon(2).unwrap();
    site.drain(0).unwrap();
    site.undrain(0).unwrap();
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT);
    site.restart_node(0).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(count_resets(&site, &[0, 2]), 0);

    site.cordon(0).unwrap();
    site.drain(1).unwrap();
    site.nodes[1].kill().unwrap();
    wait_until("the site has sent resets", || {
        count_resets(&site, &[0, 2]) > 0
    });
    survivors.set_blackhole(0..CLIENT_COUNT, false);
    verify_resets(clients);
    verify_clients(survivors);
}

/// Only release `8a0f9d9` takes no open handshake.
#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn handshakes_complete_on_the_source_if_the_target_has_the_earlier_release() {
    let mut site = TestSite::prepare_with(2, |_| {}, |_| {});
    site.nodes[1].binary = build_earlier_release();
    site.start_members().unwrap();
    site.wait_until_serving().unwrap();
    let mut options = create_client_options(&site.describe(), 100);
    options.workload = quic_handoff_load::Workload::builtin("handshakes").unwrap();
    options.handshake_rate = 200;
    let clients = connect_clients(options);
    let progress = site.drain(0).unwrap();
    site.nodes[0].kill().unwrap();
    // The abandoned handshakes have timed out on the source.
    assert!(progress.safe_to_stop_ms > Some(4_000.0), "{progress:?}");
    verify_clients(clients);
}
