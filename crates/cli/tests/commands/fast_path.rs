//! Nodes and routers on the fast path, with a network namespace for each member.

mod interfaces;
mod networks;

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_cluster::{Namespace, SiteLayout, run_script};
use quic_handoff_config::{FastPathConfig, ReplyMode};

use crate::direct_mode::{
    SITE_SIZE, connect_both_families, create_family_options, get_ipv4_address, get_ipv6_address,
    kill_source_and_verify, route_service_addresses, run_in_new_namespace, start_site_with,
};
use crate::support::{TestSite, connect_voice_clients, fetch_http, verify_clients, wait_until};

const ROUTER_METRICS_PORT: u16 = 9465;

#[test]
#[ignore = "needs root and iproute2"]
fn router_forwards_in_the_kernel_and_nodes_steer_to_the_owner_through_a_drain() {
    run_in_new_namespace(|| {
        let (mut site, _namespaces) = start_site(get_ipv6_address, ReplyMode::Direct);
        let status = site.run_on_node(0, "status").expect_success().stdout;
        assert!(
            status.contains("fast path on uplink, 2 of 2 workers"),
            "{status}"
        );
        let clients = connect_both_families(&site);
        wait_until("the kernel forwards most packets", || {
            count_router_packets("routed_in_kernel") > count_router_packets("routed_by_id")
        });
        for index in 0..SITE_SIZE {
            wait_until("the node uses the fast path in both directions", || {
                count_fast_packets(&site, index)
                    .iter()
                    .all(|&count| count > 1000)
            });
            assert_eq!(
                site.get_status(index).unwrap().counters["packets.forwarded"],
                0
            );
        }
        assert!(site.drain(0).unwrap().moved > 0);
        kill_source_and_verify(&mut site, clients);
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn relay_router_bypasses_its_ip_layer_through_a_drain() {
    run_in_new_namespace(|| {
        let (mut site, namespaces) = start_site(get_ipv4_address, ReplyMode::Relay);
        let script = "nft add table inet firewall
             nft add chain inet firewall input '{ type filter hook input priority 0 ; }'
             nft add rule inet firewall input udp dport 443 drop";
        namespaces[SITE_SIZE].run_script(script).unwrap();
        let clients = connect_both_families(&site);
        assert!(site.drain(0).unwrap().moved > 0);
        kill_source_and_verify(&mut site, clients);
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn router_keeps_the_tunnel_when_the_network_drops_forwarded_frames() {
    run_in_new_namespace(|| {
        let (mut site, _namespaces) = start_site(get_ipv4_address, ReplyMode::Direct);
        drop_forwarded_frames(SITE_SIZE);
        let clients = connect_both_families(&site);
        assert!(site.drain(0).unwrap().moved > 0);
        assert_eq!(count_router_packets("routed_in_kernel"), 0);
        kill_source_and_verify(&mut site, clients);
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn router_keeps_the_tunnel_when_only_another_routers_frames_arrive() {
    run_in_new_namespace(|| {
        let (site, _namespaces) = start_site_with(2, get_ipv4_address, |layout| {
            layout.routers[0].metrics_address = Some(get_router_metrics_address());
            layout.enable_fast_path();
        });
        drop_forwarded_frames(SITE_SIZE + 1);
        route_service_addresses(SITE_SIZE..SITE_SIZE + 1);
        let clients = create_family_options(&site).map(connect_voice_clients);
        wait_until("the first router's kernel forwards most packets", || {
            count_router_packets("routed_in_kernel") > count_router_packets("routed_by_id")
        });
        route_service_addresses(SITE_SIZE + 1..SITE_SIZE + 2);
        std::thread::sleep(Duration::from_secs(1));
        for clients in clients {
            assert_eq!(verify_clients(clients).counters.datagrams_lost, 0);
        }
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn router_returns_to_the_tunnel_when_the_network_starts_to_drop_forwarded_frames() {
    run_in_new_namespace(|| check_late_refusal(|_| {}));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn restarted_router_does_not_trust_the_frames_of_its_predecessor() {
    run_in_new_namespace(|| check_late_refusal(|site| site.routers[0].restart().unwrap()));
}

fn check_late_refusal(after_refusal: impl FnOnce(&mut TestSite)) {
    let (mut site, _namespaces) = start_site(get_ipv4_address, ReplyMode::Direct);
    let clients = connect_both_families(&site);
    wait_until("the kernel forwards most packets", || {
        count_router_packets("routed_in_kernel") > count_router_packets("routed_by_id")
    });
    drop_forwarded_frames(SITE_SIZE);
    after_refusal(&mut site);
    for clients in clients {
        verify_clients(clients);
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn router_keeps_the_tunnel_for_ipv4_when_only_ipv6_frames_arrive() {
    run_in_new_namespace(|| check_family_refusal("ip"));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn router_keeps_the_tunnel_for_ipv6_when_only_ipv4_frames_arrive() {
    run_in_new_namespace(|| check_family_refusal("ip6"));
}

fn check_family_refusal(protocol: &str) {
    let (site, _namespaces) = start_site(get_ipv4_address, ReplyMode::Direct);
    drop_matching_frames(SITE_SIZE, &format!("meta protocol {protocol}"));
    let clients = create_family_options(&site).map(connect_voice_clients);
    wait_until("the kernel forwards the other family's packets", || {
        count_router_packets("routed_in_kernel") > 1_000
    });
    for clients in clients {
        assert_eq!(verify_clients(clients).counters.datagrams_lost, 0);
    }
}

fn drop_forwarded_frames(member_index: usize) {
    drop_matching_frames(member_index, "");
}

/// Drops the forwarded frames of a router that match the nftables expression `condition`.
fn drop_matching_frames(member_index: usize, condition: &str) {
    run_script(&format!(
        "nft add table netdev switch
         nft add chain netdev switch port '{{ type filter hook ingress device member{member_index} priority 0 ; }}'
         nft add rule netdev switch port {condition} udp dport 443 drop"
    ))
    .unwrap();
}

#[test]
#[ignore = "needs root and iproute2"]
fn replies_follow_a_gateway_that_changes_its_mac_address() {
    run_in_new_namespace(|| {
        let (site, _namespaces) = start_site(get_ipv4_address, ReplyMode::Direct);
        let clients = connect_both_families(&site);
        wait_until("replies take the fast path", || {
            count_fast_packets(&site, 0)[1] > 1000
        });
        run_script(
            "echo 1 > /proc/sys/net/ipv4/conf/gateway/arp_notify
             echo 1 > /proc/sys/net/ipv6/conf/gateway/ndisc_notify
             ip link set gateway address 02:00:00:00:00:02",
        )
        .unwrap();
        std::thread::sleep(Duration::from_secs(1));
        let [_, sent_count] = count_fast_packets(&site, 0);
        wait_until("they take it again", || {
            count_fast_packets(&site, 0)[1] > sent_count + 1000
        });
        clients
            .into_iter()
            .for_each(|clients| drop(verify_clients(clients)));
    });
}

#[test]
#[ignore = "needs root and iproute2"]
fn packet_from_a_loopback_address_is_left_to_the_kernel() {
    run_in_new_namespace(|| {
        let (_site, _namespaces) = start_site(get_ipv4_address, ReplyMode::Relay);
        run_script("echo 1 > /proc/sys/net/ipv4/conf/gateway/route_localnet").unwrap();
        let mut expected_count = 0;
        // The last packet follows all others through the router, so that none is counted later.
        let routed = "10.9.0.1:0";
        for (source, count) in [(routed, 1), ("127.0.0.9:0", 10), (routed, 100), (routed, 1)] {
            let socket = std::net::UdpSocket::bind(source).unwrap();
            (0..count).for_each(|_| _ = socket.send_to(&[0x40; 50], "192.0.2.1:443").unwrap());
            expected_count += if source == routed { count } else { 0 };
            wait_until("the packets are counted", || {
                count_router_packets("routed_by_hash") >= expected_count
            });
        }
        assert_eq!(count_router_packets("routed_by_hash"), 102);
    });
}

#[test]
#[ignore = "needs root and iproute2"]
fn restarted_node_takes_its_transmit_queues_when_they_are_free() {
    run_in_new_namespace(|| {
        let (mut site, _namespaces) = start_site(get_ipv4_address, ReplyMode::Direct);
        site.restart_node(0).unwrap();
        let clients = connect_both_families(&site);
        wait_until("both workers have a queue", || {
            site.get_status(0).unwrap().data_path.contains("2 of 2")
                && count_fast_packets(&site, 0)[1] > 1000
        });
        assert!(site.drain(0).unwrap().moved > 0);
        kill_source_and_verify(&mut site, clients);
    });
}

#[test]
#[ignore = "needs root and iproute2"]
fn direct_router_is_replaced_without_a_lost_packet() {
    run_in_new_namespace(|| check_router_upgrade(ReplyMode::Direct, "routed_in_kernel"));
}

#[test]
#[ignore = "needs root and iproute2"]
fn relay_router_is_replaced_without_a_lost_packet() {
    run_in_new_namespace(|| check_router_upgrade(ReplyMode::Relay, "replied"));
}

fn check_router_upgrade(mode: ReplyMode, expected_outcome: &str) {
    let (mut site, _namespaces) = start_site(get_ipv4_address, mode);
    let clients = create_family_options(&site).map(connect_voice_clients);
    for upgrade_count in 1..=2 {
        let mut successor = site.routers[0].prepare_successor();
        successor.start().unwrap();
        wait_until("the successor has taken over", || {
            successor.check_running().unwrap();
            let log = std::fs::read_to_string(successor.log_path()).unwrap();
            log.matches("the takeover is complete").count() == upgrade_count
        });
        assert!(site.routers[0].poll_exit().unwrap().success());
        site.routers[0] = successor;
        wait_until("the new router carries the traffic", || {
            count_router_packets(expected_outcome) > 1000
        });
    }
    for clients in clients {
        assert_eq!(verify_clients(clients).counters.datagrams_lost, 0);
    }
}

#[test]
fn unknown_interface_is_named_with_the_valid_ones() {
    let site = TestSite::prepare_with(
        1,
        |_| {},
        |layout| {
            let interface = Some("absent0".to_owned());
            layout.routers[0].fast_path = FastPathConfig {
                enabled: true,
                interface,
            };
        },
    );
    crate::support::run_with_config("router", site.routers[0].config_path())
        .expect_failure(1, &["fast_path.interface is absent0", "\"lo\""]);
}

fn start_site(
    get_site_ip: fn(usize) -> std::net::IpAddr,
    mode: ReplyMode,
) -> (TestSite, Vec<Namespace>) {
    let site = start_site_with(1, get_site_ip, |layout: &mut SiteLayout| {
        (layout.nodes.iter_mut()).for_each(|node| node.service.mode = mode);
        layout.routers[0].service.mode = mode;
        layout.routers[0].metrics_address = Some(get_router_metrics_address());
        // A drain that took forwarded frames for a balancer's would time out.
        (layout.nodes.iter_mut())
            .for_each(|node| node.drain.balancer_quiet_period = Duration::from_secs(600));
        layout.enable_fast_path();
    });
    route_service_addresses(SITE_SIZE..SITE_SIZE + 1);
    site
}

fn get_router_metrics_address() -> SocketAddr {
    (get_ipv4_address(SITE_SIZE), ROUTER_METRICS_PORT).into()
}

fn count_router_packets(outcome: &str) -> u64 {
    let metrics = fetch_http(get_router_metrics_address(), "/metrics");
    let (_, rest) = metrics
        .split_once(&format!("outcome=\"{outcome}\"}} "))
        .unwrap();
    rest.lines().next().unwrap().parse().unwrap()
}

fn count_fast_packets(site: &TestSite, index: usize) -> [u64; 2] {
    let counters = site.get_status(index).unwrap().counters;
    ["received", "sent"].map(|direction| counters[&format!("fast_path_packets.{direction}")])
}
