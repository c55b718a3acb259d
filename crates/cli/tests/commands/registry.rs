//! The registry on real processes: its files, evictions, the fence command and the recovery.

use std::path::PathBuf;
use std::time::Duration;

use quic_handoff::admin::NodeState;

use crate::crashes::{CLIENT_COUNT, verify_resets};
use crate::rooms::{connect_fixed_members, connect_members, select_rooms};
use crate::support::*;

pub fn wait_for_voters(site: &TestSite, index: usize, voter_count: usize) {
    wait_until("the registry has a leader and all of its voters", || {
        let registry = site
            .get_status(index)
            .ok()
            .and_then(|status| status.registry);
        registry.is_some_and(|it| it.leader.is_some() && it.voters.len() == voter_count)
    });
}

pub fn get_registry_path(site: &TestSite, index: usize) -> PathBuf {
    let config = &site.layout.nodes[index];
    let name = format!(
        "{}-{}-{}.registry",
        config.site.name, config.server_id, config.site.address
    );
    site.layout.node_config_path(index).with_file_name(name)
}

#[test]
fn paused_node_is_evicted_after_its_timeout_and_exits_when_it_resumes() {
    let mut site = TestSite::start_with(
        3,
        |_| {},
        |layout| {
            layout.nodes[0].site.eviction_timeout = Some(Duration::from_secs(2));
        },
    );
    wait_for_voters(&site, 1, 4);
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT);
    site.nodes[0].pause().unwrap();
    verify_resets(clients);
    site.nodes[0].resume().unwrap();
    wait_until("node 1 has exited", || !site.nodes[0].is_running());
    assert!(has_logged(&site.nodes[0], "site.eviction_timeout"));
}

#[test]
fn fence_command_is_repeated_until_it_reports_the_machine_as_off() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().display();
    let command = format!("cd '{path}' && touch asked && test -e off-$QUIC_HANDOFF_SERVER_ID");
    let mut site = TestSite::start_with(
        2,
        |_| {},
        |layout| {
            layout.nodes[1].site.fence_command = Some(command);
        },
    );
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT);
    site.nodes[0].kill().unwrap();
    wait_until("the command has run", || {
        directory.path().join("asked").exists()
    });
    assert_eq!(site.get_status(1).unwrap().silent_nodes.len(), 1);
    std::fs::write(directory.path().join("off-1"), "").unwrap();
    verify_resets(clients);
}

/// Node 1 is the only seed, and node 2 has the rooms. The router restarts too, without its file.
fn restart_seed_beside_a_paused_node(edit_file: impl FnOnce(PathBuf)) -> TestSite {
    let mut site = TestSite::start_with(2, select_rooms, |layout| {
        let seeds = vec![layout.nodes[0].site.address.into()];
        (layout.nodes.iter_mut()).for_each(|node| node.site.seeds = seeds.clone());
        layout.routers[0].site.seeds = seeds;
    });
    site.cordon(0).unwrap();
    let _members = connect_fixed_members(&site);
    wait_for_voters(&site, 0, 3);
    site.nodes[1].pause().unwrap();
    site.nodes[0].kill().unwrap();
    site.routers[0].kill().unwrap();
    let config = &site.layout.routers[0].site;
    let router_file = format!("{}-router-{}.registry", config.name, config.address);
    std::fs::remove_file(site.directory().join(router_file)).unwrap();
    edit_file(get_registry_path(&site, 0));
    site.routers[0].start().unwrap();
    site.nodes[0].start().unwrap();
    wait_until("node 1 has refused to bootstrap a second directory", || {
        has_logged(&site.nodes[0], "this node takes no groups")
    });
    site.nodes[1].kill().unwrap();
    site
}

#[test]
fn seed_that_remembers_a_paused_node_takes_no_groups_until_that_is_declared_dead() {
    let site = restart_seed_beside_a_paused_node(drop);
    assert!(has_logged(&site.nodes[0], "silent_nodes=[2]"));
    site.run_on_node(0, "declare-dead --node 2")
        .expect_success();
    verify_clients(connect_fixed_members(&site));
}

#[test]
fn seed_with_a_restored_file_takes_no_groups_until_the_registry_is_recovered() {
    let site = restart_seed_beside_a_paused_node(|path| {
        let backup_path = path.with_added_extension("backup");
        std::fs::copy(&path, &backup_path).unwrap();
        std::fs::rename(backup_path, path).unwrap();
    });
    site.run_on_node(0, "recover-registry").expect_success();
    verify_clients(connect_fixed_members(&site));
    site.run_on_node(0, "recover-registry")
        .expect_failure(1, &["has a quorum"]);
}

#[test]
fn held_rack_stays_drained_through_a_restart_and_a_rollout_until_undrain() {
    let mut site = TestSite::start_with(
        4,
        |_| {},
        |layout| {
            (layout.nodes[..2].iter_mut())
                .for_each(|node| node.labels = [("rack".into(), "r12".into())].into());
        },
    );
    let clients = site.connect_clients(CLIENT_COUNT);
    site.run_as_admin("drain --select rack=r12 --hold --reason CHG-1")
        .expect_success();
    let is_held = |site: &TestSite, index| {
        (site.get_status(index))
            .is_ok_and(|it| it.state == NodeState::Drained && it.hold.as_deref() == Some("CHG-1"))
    };
    site.nodes[0].restart().unwrap();
    wait_until("node 1 has drained again", || is_held(&site, 0));
    site.run_rollout("true", "");
    wait_until("both nodes are drained", || {
        is_held(&site, 0) && is_held(&site, 1)
    });
    assert_eq!(
        site.count_connections(2) + site.count_connections(3),
        CLIENT_COUNT as u64
    );
    site.run_as_admin("undrain --select rack=r12")
        .expect_success();
    site.restart_node(0).unwrap();
    assert_eq!(site.get_status(0).unwrap().hold, None);
    verify_clients(clients);
}

#[test]
fn hold_of_a_stopped_node_is_listed_and_can_be_ended() {
    let mut site = TestSite::start(3);
    wait_for_voters(&site, 0, 4);
    (site.run_as_admin("drain --node 2 --hold --reason CHG-2")).expect_success();
    site.nodes[1].terminate(TIMEOUT).unwrap();
    let get_holds =
        |site: &TestSite| site.run_as_admin("status --site --json").parse_json()["holds"].clone();
    wait_until("the other nodes have the hold, and miss node 2", || {
        [0, 2].iter().all(|&index| {
            let status = site.get_status(index).unwrap();
            status.node_count == 2 && !status.registry.unwrap().holds.is_empty()
        })
    });
    assert_eq!(get_holds(&site)["2"], "CHG-2");
    let outcome = site.run_as_admin("undrain --node 1,3").expect_success();
    assert!(
        outcome
            .stderr
            .contains("node 2 does not run, and stays held")
    );
    site.run_as_admin("undrain --node 2").expect_success();
    site.restart_node(1).unwrap();
    assert_eq!(get_holds(&site), serde_json::json!({}));
}

#[test]
fn check_fails_without_room_for_a_drain_a_router_or_a_quorum() {
    let mut site = TestSite::start(2);
    wait_for_voters(&site, 0, 3);
    let check = |site: &TestSite| site.run_on_node(0, "status --site --check");
    wait_until("the check passes", || check(&site).exit_code == Some(0));
    site.cordon(1).unwrap();
    wait_until("node 1 has no target", || {
        check(&site).stderr.contains("node 1 could not be drained")
    });
    site.routers[0].kill().unwrap();
    site.nodes[1].kill().unwrap();
    wait_until("the check names all three problems", || {
        let problems = [
            "node 2 is silent",
            "no router is live",
            "the registry has no quorum",
        ];
        let outcome = check(&site);
        outcome.exit_code == Some(1) && problems.iter().all(|it| outcome.stderr.contains(it))
    });
}

/// Node 1 has every client. The other nodes vote, and lead most of the directory's shards.
#[test]
#[ignore = "takes a minute"]
fn rooms_outlast_kills_pauses_and_erased_disks_of_the_voters() {
    let mut site = TestSite::start_with(6, select_rooms, |layout| {
        (layout.nodes[1..].iter_mut())
            .for_each(|it| it.site.eviction_timeout = Some(Duration::from_secs(2)));
    });
    (1..6).for_each(|index| _ = site.cordon(index).unwrap());
    let members = connect_members(&site, 100, false);
    for (round, index) in (1..6).cycle().take(15).enumerate() {
        wait_for_voters(&site, 0, 5);
        match round % 3 {
            0 => site.nodes[index].pause().unwrap(),
            _ => site.nodes[index].kill().unwrap(),
        }
        if round % 3 == 1 {
            std::fs::remove_file(get_registry_path(&site, index)).unwrap();
        }
        let has_silent_node = || !site.get_status(0).unwrap().silent_nodes.is_empty();
        wait_until("the node is silent", has_silent_node);
        wait_until("the node is evicted", || !has_silent_node());
        if round % 3 == 0 {
            site.nodes[index].resume().unwrap();
            wait_until("the node has exited", || !site.nodes[index].is_running());
        }
        site.restart_node(index).unwrap();
        site.cordon(index).unwrap();
    }
    let report = verify_clients(members);
    assert_eq!(report.counters.failed_joins, 0, "{report}");
}
