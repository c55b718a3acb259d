//! The rooms application on real processes.

use quic_handoff_load::{Generator, Workload};

use crate::registry::{get_registry_path, wait_for_voters};
use crate::support::*;

pub fn select_rooms(options: &mut quic_handoff_cluster::ClusterOptions) {
    options.application = "rooms".to_owned();
    options.workers = 2;
}

fn start_site(node_count: usize) -> TestSite {
    TestSite::start_with(node_count, select_rooms, |_| {})
}

pub fn connect_members(site: &TestSite, member_count: usize, is_webtransport: bool) -> Generator {
    let workload = format!(
        "[connection]
        idle_timeout = '20s'
        webtransport = {is_webtransport}
        [rooms]
        members = [2, 6]
        speakers = 1
        voice = {{ rate_hz = 20, bytes = [80, 160] }}
        chat_rate_hz = 2
        chat_bytes = [40, 400]
        mean_membership_duration = '3s'
        [[class]]
        name = 'member'
        rtt_ms = [2, 20]"
    );
    let mut options = create_client_options(&site.describe(), member_count);
    options.workload = Workload::parse(&workload).unwrap();
    connect_clients(options)
}

/// Eight rooms of five members, who stay.
pub fn connect_fixed_members(site: &TestSite) -> Generator {
    let mut options = create_client_options(&site.describe(), 40);
    let workload = "rooms = { members = 5, chat_rate_hz = 2, chat_bytes = 40 }
        class = [{ name = 'member' }]
        connection = { idle_timeout = '20s' }";
    options.workload = Workload::parse(workload).unwrap();
    connect_clients(options)
}

pub fn verify_members(members: Generator) {
    let report = verify_clients(members);
    let counters = report.counters;
    assert!(counters.replies_verified > 0, "{report}");
    assert_eq!(
        (counters.datagrams_lost, counters.failed_joins),
        (0, 0),
        "{report}"
    );
}

fn restart_every_node(round_count: usize, member_count: usize) {
    let mut site = start_site(3);
    // The same seed and count put native and WebTransport clients into the same rooms.
    let members =
        [false, true].map(|is_webtransport| connect_members(&site, member_count, is_webtransport));
    for _ in 0..round_count {
        let report = site.run_rollout("true", "").expect_success().parse_json();
        assert!(
            report["moved"].as_u64().unwrap() >= member_count as u64,
            "{report}"
        );
    }
    members.into_iter().for_each(verify_members);
}

#[test]
fn rolling_restart_loses_no_chat_and_no_voice() {
    restart_every_node(1, 15);
}

#[test]
#[ignore = "takes a minute, and needs idle cores"]
fn ten_rolling_restarts_lose_no_chat_and_no_voice() {
    restart_every_node(10, 300);
}

#[test]
fn rebalance_moves_whole_rooms_and_a_cordoned_node_still_gets_joins() {
    let site = start_site(2);
    site.cordon(1).unwrap();
    let first_members = connect_members(&site, 40, false);
    site.undrain(1).unwrap();
    site.run_as_admin("rebalance").expect_success();
    let moved_count = site.count_connections(1);
    assert!((5..=35).contains(&moved_count), "{moved_count}");
    site.cordon(0).unwrap();
    let later_members = connect_members(&site, 40, false);
    [first_members, later_members]
        .into_iter()
        .for_each(verify_members);
}

#[test]
fn limited_drain_moves_the_whole_rooms_that_fit_its_limit() {
    let site = start_site(2);
    site.cordon(1).unwrap();
    let members = connect_fixed_members(&site);
    site.undrain(1).unwrap();
    for (limit, expected_count) in [(4, 0), (5, 5), (13, 10)] {
        let command = format!("drain --node 1 --limit {limit} --json");
        let report = site.run_as_admin(&command).expect_success().parse_json();
        assert_eq!(report["moved"], expected_count, "{report}");
    }
    verify_members(members);
}

#[test]
fn drain_to_a_node_that_cannot_enroll_is_refused_until_the_silent_node_is_declared_dead() {
    let mut site = start_site(3);
    site.cordon(0).unwrap();
    site.cordon(2).unwrap();
    let members = connect_fixed_members(&site);
    (0..2).for_each(|index| wait_for_voters(&site, index, 4));
    site.nodes[2].kill().unwrap();
    // With its vote, the registry would elect a leader within seconds, and then let node 1 enroll.
    site.nodes[0].kill().unwrap();
    std::fs::remove_file(get_registry_path(&site, 0)).unwrap();
    site.restart_node(0).unwrap();
    for command in ["drain --target 1 --dry-run", "drain --target 1"] {
        let outcome = site.run_on_node(1, command).expect_failure(3, &[]);
        let output = outcome.stdout + &outcome.stderr;
        assert!(output.contains("declare-dead"), "{output}");
    }
    wait_until("node 3 is declared dead", || {
        site.run_on_node(1, "declare-dead --node 3").exit_code == Some(0)
    });
    wait_until("node 1 has enrolled", || {
        site.run_on_node(1, "drain --dry-run").exit_code == Some(0)
    });
    assert_eq!(site.drain(1).unwrap().moved, 40);
    verify_members(members);
}

#[test]
fn restarted_node_whose_seed_is_a_router_takes_no_groups_beside_a_paused_node() {
    let mut site = TestSite::start_with(2, select_rooms, |layout| {
        let seeds = vec![layout.routers[0].site.address.into()];
        (layout.nodes.iter_mut()).for_each(|node| node.site.seeds = seeds.clone());
        layout.routers[0].site.seeds = seeds;
    });
    site.cordon(0).unwrap();
    let _members = connect_fixed_members(&site);
    site.nodes[1].pause().unwrap();
    site.nodes[0].restart().unwrap();
    wait_until("node 1 has refused to found a second site", || {
        has_logged(&site.nodes[0], "silent_nodes=[2]")
    });
    // Node 1 has heard of that process only from the router.
    site.nodes[1].kill().unwrap();
    site.run_on_node(0, "declare-dead --node 2")
        .expect_success();
    verify_clients(connect_fixed_members(&site));
}

#[test]
fn room_above_a_workers_share_of_the_limit_gets_its_joins_and_moves() {
    let site = TestSite::start_with(2, select_rooms, |layout| {
        (layout.nodes.iter_mut()).for_each(|node| node.limits.max_connections = 60);
    });
    site.cordon(1).unwrap();
    let mut options = create_client_options(&site.describe(), 50);
    let workload = "rooms = { members = 50, chat_rate_hz = 1, chat_bytes = 40 }
        class = [{ name = 'member' }]
        connection = { idle_timeout = '20s' }";
    options.workload = Workload::parse(workload).unwrap();
    let members = connect_clients(options);
    site.undrain(1).unwrap();
    assert_eq!(site.drain(0).unwrap().moved, 50);
    assert_eq!(verify_clients(members).counters.failed_joins, 0);
}

#[test]
fn upgrade_in_place_that_removes_an_absent_seed_lets_rooms_be_created() {
    let mut ports = quic_handoff_cluster::PortRange::reserve(16).unwrap();
    let mut site = TestSite::start_with(1, select_rooms, |layout| {
        layout.nodes[0].site.upgrade_port = Some(ports.take_address(16).port());
        let seeds = &mut layout.nodes[0].site.seeds;
        seeds.push("127.0.0.99:9".parse().unwrap());
    });
    site.layout.nodes[0].site.seeds.pop();
    site.layout.write_configs().unwrap();
    let mut successor = site.nodes[0].prepare_successor();
    successor.start().unwrap();
    wait_until("the successor has taken over", || {
        successor.check_running().unwrap();
        let process = site.get_status(0).ok().and_then(|status| status.process);
        process.is_some_and(|it| Some(it.pid) == successor.pid() && !it.is_taking_over)
    });
    site.nodes[0] = successor;
    verify_clients(connect_fixed_members(&site));
}

#[test]
fn seed_whose_host_name_has_another_address_of_the_node_blocks_no_room() {
    let site = TestSite::start_with(1, select_rooms, |layout| {
        let site = &mut layout.nodes[0].site;
        site.address.set_ip([127, 0, 0, 2].into());
        site.seeds = vec![
            format!("localhost:{}", site.address.port())
                .parse()
                .unwrap(),
        ];
        layout.routers[0].site.seeds = vec![site.address.into()];
    });
    verify_clients(connect_fixed_members(&site));
}
