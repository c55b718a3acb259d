//! Targets that cannot serve a drain's connections. No test may lose a client.

use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use quic_handoff_admin::DrainOptions;
use quic_handoff_cluster::{Namespace, SiteLayout, run_script};
use quic_handoff_config::{ReplyMode, ServiceConfig, SiteKeyring};
use quic_handoff_load::{Generator, Workload};
use serde_json::{Value, json};

use crate::direct_mode::{create_member_namespaces, get_ipv4_address, run_in_new_namespace};
use crate::support::*;

const CLIENT_COUNT: usize = 100;
/// The connections that a target gets before any client has confirmed it.
const INITIAL_WINDOW: u64 = 16;
const SERVICE_ADDRESSES: [&str; 2] = ["192.0.2.1:443", "[2001:db8::1]:443"];

/// Two `direct` nodes behind a router on loopback.
fn start_direct_site(edit_layout: impl FnOnce(&mut SiteLayout)) -> TestSite {
    TestSite::start_with(2, |options| options.mode = ReplyMode::Direct, edit_layout)
}

fn connect_to_first_node(
    site: &TestSite,
    address: SocketAddr,
    workload: Option<&str>,
) -> Generator {
    let peers = 1..site.nodes.len();
    peers
        .clone()
        .for_each(|peer| drop(site.cordon(peer).unwrap()));
    let mut options = create_client_options(&site.describe(), CLIENT_COUNT);
    options.server_address = address;
    if let Some(text) = workload {
        options.workload = Workload::parse(text).unwrap();
    }
    let clients = connect_clients(options);
    peers.for_each(|peer| drop(site.undrain(peer).unwrap()));
    clients
}

/// Asserts that the dry run and the drain are both refused for `reason`, and that nothing moved.
#[track_caller]
fn assert_refusal(site: &TestSite, reason: &str) {
    let dry_run = site
        .run_on_node(0, "drain --dry-run")
        .expect_failure(3, &[]);
    assert!(dry_run.stdout.contains(reason), "{dry_run:?}");
    (site.run_on_node(0, "drain")).expect_failure(3, &["node 2 is not a target", reason]);
    assert_eq!(site.count_connections(0), CLIENT_COUNT as u64);
    assert!(site.get_status(0).unwrap().is_ready);
}

fn start_site_whose_target_lacks_ipv6() -> (TestSite, SocketAddr) {
    let site = start_direct_site(|layout| {
        let port = layout.nodes[0].service.addresses[0].port();
        let address = (Ipv6Addr::LOCALHOST, port).into();
        layout.nodes[0].service.addresses.push(address);
        layout.routers[0].service.addresses.push(address);
        layout.nodes[0].drain.timeout = Duration::from_secs(3);
    });
    let address = site.layout.nodes[0].service.addresses[1];
    (site, address)
}

#[test]
#[ignore = "needs IPv6 on loopback"]
fn target_without_the_address_family_is_refused_only_while_clients_use_it() {
    let (site, address) = start_site_whose_target_lacks_ipv6();
    let clients = connect_to_first_node(&site, address, None);
    assert_refusal(
        &site,
        &format!("cannot reply from the service address {address}"),
    );
    verify_clients(clients);

    wait_until("the clients have left", || site.count_connections(0) == 0);
    let clients = connect_to_first_node(&site, site.service_address(), None);
    let report = site.run_on_node(0, "drain --json").expect_success();
    assert_eq!(report.parse_json()["confirmed"], CLIENT_COUNT);
    verify_clients(clients);
}

#[test]
#[ignore = "needs IPv6 on loopback"]
fn shutdown_moves_the_connections_that_the_target_can_serve() {
    let (mut site, address) = start_site_whose_target_lacks_ipv6();
    let _ipv6_clients = connect_to_first_node(&site, address, None);
    let ipv4_clients = connect_to_first_node(&site, site.service_address(), None);
    assert!(site.nodes[0].terminate(TIMEOUT).unwrap().success());
    assert_eq!(site.count_connections(1), CLIENT_COUNT as u64);
    verify_clients(ipv4_clients);
}

#[test]
fn target_with_another_service_address_is_refused() {
    let site = start_direct_site(|layout| {
        layout.nodes[1].service.addresses[0].set_ip([127, 0, 0, 2].into())
    });
    let clients = connect_to_first_node(&site, site.service_address(), None);
    assert_refusal(&site, "only from [127.0.0.2:");
    verify_clients(clients);
}

#[test]
fn target_with_another_connection_id_key_is_refused() {
    let site = start_direct_site(|layout| {
        let keyring = SiteKeyring::load(&layout.nodes[1].keyring).unwrap();
        layout.nodes[1].keyring.set_extension("other");
        keyring.save(&layout.nodes[1].keyring).unwrap();
    });
    let clients = connect_to_first_node(&site, site.service_address(), None);
    site.replace_connection_id_key(1).unwrap();
    assert_refusal(&site, "connection ID key");
    verify_clients(clients);
}

#[test]
fn targets_with_other_modes_and_limits_serve_the_connections() {
    let site = start_direct_site(|layout| {
        let target = &mut layout.nodes[1];
        target.service.mode = ReplyMode::Relay;
        target.site.mtu = 1280;
        target.limits.max_connections_per_address = 1;
        target.transport.idle_timeout = Some(Duration::from_secs(1));
        target.transport.max_udp_payload_size = Some(1200);
        target.transport.max_bidirectional_streams = Some(1);
        target.transport.max_unidirectional_streams = Some(1);
        target.transport.stream_receive_window = Some(4096);
    });
    let clients = connect_to_first_node(&site, site.service_address(), None);
    assert_eq!(site.drain(0).unwrap().confirmed, CLIENT_COUNT as u64);
    std::thread::sleep(Duration::from_millis(1500));
    verify_clients(clients);
}

#[test]
fn silent_clients_are_unconfirmed_and_do_not_stop_the_drain() {
    for silent_count in [CLIENT_COUNT / 2, CLIENT_COUNT] {
        let site = TestSite::start(2);
        let clients = site.connect_clients_to_node(0, CLIENT_COUNT);
        clients.set_blackhole(0..silent_count, true);
        wait_until_packets_have_arrived();
        let report = site
            .run_on_node(0, "drain --json")
            .expect_success()
            .parse_json();
        assert_eq!(
            (
                &report["moved"],
                &report["unconfirmed"],
                &report["failed_targets"]
            ),
            (&json!(CLIENT_COUNT), &json!(silent_count), &json!([])),
        );
        clients.set_blackhole(0..silent_count, false);
        verify_clients(clients);
    }
}

#[test]
fn target_that_is_killed_during_a_drain_gives_its_own_exit_status() {
    let mut site = TestSite::start_with(
        3,
        |options| options.routing_lag = Duration::from_secs(3),
        |_| {},
    );
    let _clients = site.connect_clients_to_node(0, CLIENT_COUNT);
    (site.run_on_node(0, "drain --detach --target 2")).expect_success();
    wait_until("every connection has moved", || {
        site.get_status(0).unwrap().drain.unwrap().moved == CLIENT_COUNT as u64
    });
    site.nodes[1].kill().unwrap();
    let outcome = site.run_on_node(0, "drain --json");
    let outcome = outcome.expect_failure(6, &["safe to stop", "node 2 failed as a target"]);
    assert_eq!(outcome.parse_json()["unrecovered"], CLIENT_COUNT);
}

/// `direct` nodes, and then `router_count` routers, each in its own namespace.
fn start_site_in_namespaces(
    node_count: usize,
    router_count: usize,
    get_addresses: impl Fn(usize) -> Vec<SocketAddr>,
) -> (TestSite, Vec<Namespace>) {
    let namespaces = create_member_namespaces(node_count + router_count);
    let get_site_address = |index| SocketAddr::new(get_ipv4_address(index), 7000);
    let mut site = TestSite::prepare_with(
        node_count,
        |options| {
            (options.router_count, options.workers) = (router_count, 2);
            options.node_addresses = (0..node_count).map(get_site_address).collect();
            options.router_addresses = (node_count..namespaces.len())
                .map(get_site_address)
                .collect();
        },
        |layout| {
            let nodes = layout.nodes.iter_mut().map(|node| &mut node.service);
            let routers = layout.routers.iter_mut().map(|router| &mut router.service);
            for (index, service) in nodes.chain(routers).enumerate() {
                *service = ServiceConfig::new(get_addresses(index), ReplyMode::Direct);
            }
        },
    );
    let cluster = &mut *site;
    let members = cluster.nodes.iter_mut().chain(&mut cluster.routers);
    for (member, namespace) in members.zip(&namespaces) {
        member.command_prefix = namespace.build_command_prefix();
    }
    site.start_members().unwrap();
    site.wait_until_serving().unwrap();
    (site, namespaces)
}

/// Node 2's firewall drops the replies that `condition` selects. The clients use both families.
fn start_site_with_firewall(
    node_count: usize,
    condition: &str,
    workload: Option<&str>,
) -> (TestSite, Vec<Namespace>, [Generator; 2]) {
    let addresses = SERVICE_ADDRESSES.map(|address| address.parse().unwrap());
    let (site, namespaces) = start_site_in_namespaces(node_count, 1, |_| addresses.into());
    run_script(&format!(
        "ip route add 192.0.2.1 via 10.9.0.{0}
         ip route add 2001:db8::1 via fd00:9::{0:x}",
        10 + node_count
    ))
    .unwrap();
    let clients = addresses.map(|address| connect_to_first_node(&site, address, workload));
    wait_until_packets_have_arrived();
    let rule = format!(
        "nft add table inet test
         nft 'add chain inet test output {{ type filter hook output priority 0 ; }}'
         nft add rule inet test output {condition} udp sport 443 drop"
    );
    namespaces[1].run_script(&rule).unwrap();
    (site, namespaces, clients)
}

fn count_arrivals(site: &TestSite, index: usize) -> u64 {
    site.get_status(index).unwrap().counters["incoming_handoffs.activated"]
}

/// Drains node 1 of three. A drain skips a slow target if the other has room for every connection,
/// so neither has until node 2 has got its first ones.
fn drain_to_both_targets(site: &TestSite) -> Outcome {
    const REDUCED_LIMIT: usize = 3 * CLIENT_COUNT / 2;
    let set_limits = |max_connections| {
        for index in [2, 1] {
            let mut config = site.layout.nodes[index].clone();
            config.limits.max_connections = max_connections;
            config.save(site.nodes[index].config_path()).unwrap();
            site.connect_admin(index).unwrap().reload_config().unwrap();
        }
    };
    set_limits(REDUCED_LIMIT);
    let mut source = site.connect_admin(0).unwrap();
    wait_until("node 1 plans with both targets and their limits", || {
        let plan = source.plan_drain(&DrainOptions::default()).unwrap();
        let capacities = plan.targets.iter().map(|target| target.free_capacity);
        capacities.eq([REDUCED_LIMIT as u64; 2])
    });
    std::thread::scope(|scope| {
        let drain = scope.spawn(|| site.run_on_node(0, "drain --json"));
        wait_until("node 2 has got its first connections", || {
            count_arrivals(site, 1) >= INITIAL_WINDOW
                || (source.get_status().unwrap().drain).is_some_and(|it| it.returned > 0)
                || drain.is_finished()
        });
        set_limits(site.layout.nodes[2].limits.max_connections);
        drain.join().unwrap()
    })
}

fn drain_past_firewall(node_count: usize, condition: &str, workload: Option<&str>) -> Value {
    drain_and_check_site(node_count, condition, workload, |_, _| {})
}

/// `check_site` gets the site and the drain's report, once the clients have stopped.
fn drain_and_check_site(
    node_count: usize,
    condition: &str,
    workload: Option<&str>,
    check_site: impl FnOnce(&TestSite, &Value),
) -> Value {
    let (mut site, _namespaces, clients) =
        start_site_with_firewall(node_count, condition, workload);
    let (outcome, exit_code) = match node_count {
        2 => (site.run_on_node(0, "drain --json"), 3),
        _ => (drain_to_both_targets(&site), 0),
    };
    let outcome = outcome.expect_failure(exit_code, &["node 2 failed as a target"]);
    println!("{}", outcome.stderr);
    if exit_code == 0 {
        site.nodes[0].kill().unwrap();
    }
    for clients in clients {
        println!("{}", verify_clients(clients));
    }
    let report = outcome.parse_json();
    check_site(&site, &report);
    report
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn drain_avoids_a_target_whose_replies_are_dropped() {
    run_in_new_namespace(|| {
        let report = drain_and_check_site(3, "", None, |site, report| {
            let arrival_count = count_arrivals(site, 1);
            assert!(
                arrival_count <= INITIAL_WINDOW,
                "{arrival_count} arrivals, {report}"
            );
            // On busy cores, the drain also takes connections back from node 3.
            let has_overloaded_target = has_logged(&site.nodes[0], "a target is overloaded");
            let returned_count = report["returned"].as_u64().unwrap();
            assert!(
                returned_count <= INITIAL_WINDOW || has_overloaded_target,
                "{report}"
            );
        });
        assert_eq!(report["confirmed"], 2 * CLIENT_COUNT);
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn drain_is_refused_if_the_replies_of_its_only_target_are_dropped() {
    run_in_new_namespace(|| assert_eq!(drain_past_firewall(2, "", None)["moved"], 0));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn drain_avoids_a_target_that_reaches_only_one_address_family() {
    run_in_new_namespace(|| {
        let report = drain_past_firewall(3, "meta nfproto ipv6", None);
        assert_eq!(report["confirmed"], 2 * CLIENT_COUNT);
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn idle_clients_come_back_from_a_target_whose_replies_are_dropped() {
    let workload = r#"
        [connection]
        idle_timeout = "60s"
        keep_alive_interval = "30s"

        [[class]]
        name = "idle"
        rtt_ms = [2, 20]
        echo = { rate_hz = 0.001, request_bytes = 40, response_bytes = 40 }
    "#;
    run_in_new_namespace(|| {
        let report = drain_past_firewall(3, "", Some(workload));
        assert_eq!(report["confirmed"], 2 * CLIENT_COUNT);
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn direct_nodes_with_their_own_addresses_behind_dnat_are_refused() {
    run_in_new_namespace(|| {
        let get_addresses = |index| vec![SocketAddr::new(get_ipv4_address(index), 443)];
        let (site, _namespaces) = start_site_in_namespaces(2, 0, get_addresses);
        run_script(
            "ip route add 198.51.100.1 dev gateway
             nft add table ip test
             nft 'add chain ip test output { type nat hook output priority 0 ; }'
             nft add rule ip test output ip daddr 198.51.100.1 dnat to 10.9.0.10",
        )
        .unwrap();
        let clients = connect_to_first_node(&site, "198.51.100.1:443".parse().unwrap(), None);
        assert_refusal(&site, "only from [10.9.0.11:443]");
        verify_clients(clients);
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn clients_that_return_after_the_drain_leave_a_target_whose_replies_are_dropped() {
    run_in_new_namespace(|| {
        let (mut site, _namespaces, clients) = start_site_with_firewall(3, "", None);
        let set_blackhole =
            |is_on| (clients.iter()).for_each(|it| it.set_blackhole(0..CLIENT_COUNT, is_on));
        set_blackhole(true);
        wait_until_packets_have_arrived();
        site.run_on_node(0, "drain --target 2").expect_success();
        site.nodes[0].kill().unwrap();
        set_blackhole(false);
        wait_until("node 3 has every connection", || {
            site.count_connections(2) == 2 * CLIENT_COUNT as u64
        });
        assert!(has_logged(
            &site.nodes[1],
            "acknowledge no packet of this node"
        ));
        drop(clients.map(verify_clients));
    });
}
