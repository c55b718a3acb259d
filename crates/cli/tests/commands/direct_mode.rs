//! `direct` mode with a network namespace for each member. The test's own namespace holds the
//! clients and a bridge, and is the gateway that routes the service addresses.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use quic_handoff_admin::{DrainOptions, DrainPhase, NodeState};
pub use quic_handoff_cluster::run_in_new_namespace;
use quic_handoff_cluster::{Namespace, SiteLayout, run_script};
use quic_handoff_config::{ReplyMode, ServiceConfig, XdpConfig};
use quic_handoff_load::{Generator, GeneratorOptions};
use rustix::process::Signal;

use crate::support::{
    TIMEOUT, TestSite, connect_clients, create_client_options, fetch_http, has_logged,
    verify_clients, wait_until,
};

pub const SITE_SIZE: usize = 3;
const WORKER_COUNT: usize = 2;
const CLIENTS_PER_FAMILY: usize = 150;
const SERVICE_ADDRESSES: [&str; 2] = ["192.0.2.1:443", "[2001:db8::1]:443"];
const GATEWAY_MAC: [u8; 6] = [2, 0, 0, 0, 0, 1];
const METRICS_PORT: u16 = 9464;

#[test]
#[ignore = "needs root and iproute2"]
fn node_behind_the_router_replies_itself() {
    run_in_new_namespace(|| drain_behind_router(get_ipv4_address, None));
}

#[test]
#[ignore = "needs root and iproute2"]
fn node_on_an_ipv6_site_replies_through_af_xdp() {
    let xdp = XdpConfig {
        interface: "uplink".into(),
        gateway_mac: GATEWAY_MAC,
    };
    run_in_new_namespace(|| drain_behind_router(get_ipv6_address, Some(xdp)));
}

#[test]
#[ignore = "needs root and iproute2"]
fn node_behind_ecmp_forwards_until_its_route_is_withdrawn() {
    run_in_new_namespace(|| {
        let (mut site, _namespaces) = start_site(0, get_ipv4_address, None);
        route_service_addresses(0..SITE_SIZE);
        let clients = connect_both_families(&site);

        let mut admin = site.connect_admin(0).unwrap();
        admin.start_drain(&DrainOptions::default()).unwrap();
        assert!(!is_ready(0) && is_ready(1));
        wait_until("the node is empty", || site.count_connections(0) == 0);
        let progress = admin
            .wait_for_drain(3 * site.layout.nodes[0].drain.balancer_quiet_period)
            .unwrap();
        assert_eq!(progress.phase, DrainPhase::WaitingForRouters);
        assert!(progress.moved > 0);

        route_service_addresses(1..SITE_SIZE);
        wait_until("the node is safe to stop", || {
            site.get_status(0).unwrap().state == NodeState::Drained
        });
        kill_source_and_verify(&mut site, clients);
    });
}

#[test]
#[ignore = "needs root and iproute2"]
fn router_forwards_until_its_route_is_withdrawn_or_reports_the_timeout() {
    run_in_new_namespace(|| {
        let (mut site, _namespaces) = start_site_with(3, get_ipv4_address, |layout| {
            layout.routers[1].drain.balancer_timeout = Duration::from_millis(500);
        });
        route_service_addresses(SITE_SIZE..SITE_SIZE + 3);
        let clients = connect_both_families(&site);
        site.routers[0].send_signal(Signal::TERM).unwrap();
        std::thread::sleep(Duration::from_millis(2500));
        assert!(site.routers[0].is_running());
        route_service_addresses(SITE_SIZE + 1..SITE_SIZE + 3);
        assert!(site.routers[0].terminate(TIMEOUT).unwrap().success());

        assert_eq!(site.routers[1].terminate(TIMEOUT).unwrap().code(), Some(6));
        assert!(has_logged(&site.routers[1], "drain.balancer_timeout"));
        route_service_addresses(SITE_SIZE + 2..SITE_SIZE + 3);
        drop(clients.map(verify_clients));
    });
}

/// The clients of one address on the nodes' subnet stay offline for the whole drain.
#[test]
#[ignore = "needs root and iproute2"]
fn unresolved_neighbor_delays_only_its_own_connections() {
    const OFFLINE_COUNT: usize = 9;
    run_in_new_namespace(|| {
        let (mut site, namespaces) = start_site(1, get_ipv4_address, None);
        let run_on_gateway = |script: &str| run_script(script).unwrap();
        let router = get_ipv4_address(SITE_SIZE);
        (1..SITE_SIZE).for_each(|index| drop(site.connect_admin(index).unwrap().cordon().unwrap()));
        run_on_gateway(&format!(
            "ip address add 10.9.0.200/32 dev gateway
             ip route add 192.0.2.1 via {router} src 10.9.0.200"
        ));
        let mut description = site.describe();
        description.service_address = SERVICE_ADDRESSES[0].parse().unwrap();
        let offline_clients = connect_clients(create_client_options(&description, OFFLINE_COUNT));
        route_service_addresses(SITE_SIZE..SITE_SIZE + 1);
        let mut clients = connect_both_families(&site);
        clients.iter_mut().for_each(Generator::open_window);
        (1..SITE_SIZE).for_each(|index| drop(site.undrain(index).unwrap()));

        // The neighbor stays unresolved until this count of ARP requests has had no answer.
        let set_request_count = |count: u32| {
            let script = format!("echo {count} | tee /proc/sys/net/ipv4/neigh/*/mcast_solicit");
            namespaces[0].run_script(&script).unwrap();
        };
        set_request_count(1000);
        run_on_gateway("ip address delete 10.9.0.200/32 dev gateway");
        namespaces[0]
            .run_script(
                "ip neighbor flush to 10.9.0.200
             until ip neighbor show to 10.9.0.200 | grep -q INCOMPLETE; do sleep 0.01; done",
            )
            .unwrap();
        let mut admin = site.connect_admin(0).unwrap();
        admin.start_drain(&DrainOptions::default()).unwrap();
        let progress = admin.wait_for_drain(Duration::from_millis(1500)).unwrap();
        assert!(
            progress.moved >= 2 * CLIENTS_PER_FAMILY as u64,
            "{progress:?}"
        );
        set_request_count(3);
        let progress = admin.wait_for_drain(Duration::from_secs(10)).unwrap();
        assert_eq!(progress.phase, DrainPhase::SafeToStop, "{progress:?}");
        site.nodes[0].kill().unwrap();
        run_on_gateway("ip address add 10.9.0.200/32 dev gateway");

        for report in clients.map(verify_clients) {
            let stall_ms = report.stall.compute_headline().max_ms();
            assert!(stall_ms < 1000.0, "{report}");
        }
        // Their next probe or reply can be seconds away, after a long backoff.
        std::thread::sleep(Duration::from_secs(4));
        verify_clients(offline_clients);
    });
}

fn drain_behind_router(get_site_ip: fn(usize) -> IpAddr, xdp: Option<XdpConfig>) {
    let (mut site, namespaces) = start_site(1, get_site_ip, xdp);
    route_service_addresses(SITE_SIZE..SITE_SIZE + 1);
    // Replies cannot return through the router, because its service sockets cannot send.
    for family in ["-4", "-6"] {
        namespaces[SITE_SIZE]
            .run_script(&format!(
                "ip {family} rule add ipproto udp sport 443 prohibit"
            ))
            .unwrap();
    }
    let clients = connect_both_families(&site);
    assert!(site.drain(0).unwrap().moved > 0);
    kill_source_and_verify(&mut site, clients);
}

pub fn kill_source_and_verify(site: &mut TestSite, clients: [Generator; 2]) {
    site.nodes[0].kill().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let statuses: Vec<_> = (1..SITE_SIZE)
        .map(|index| site.get_status(index).unwrap())
        .collect();
    assert_eq!(
        statuses
            .iter()
            .map(|status| status.connections)
            .sum::<u64>(),
        2 * CLIENTS_PER_FAMILY as u64
    );
    assert!(
        statuses
            .iter()
            .all(|status| status.counters["packets.stateless_reset"] == 0)
    );
    clients
        .into_iter()
        .for_each(|clients| drop(verify_clients(clients)));
    site.restart_node(0).unwrap();
}

/// Members are numbered from 0, the nodes first.
fn start_site(
    router_count: usize,
    get_site_ip: fn(usize) -> IpAddr,
    xdp: Option<XdpConfig>,
) -> (TestSite, Vec<Namespace>) {
    start_site_with(router_count, get_site_ip, |layout| {
        (layout.nodes.iter_mut()).for_each(|node| node.xdp = xdp.clone());
    })
}

pub fn start_site_with(
    router_count: usize,
    get_site_ip: fn(usize) -> IpAddr,
    edit_layout: impl FnOnce(&mut SiteLayout),
) -> (TestSite, Vec<Namespace>) {
    let namespaces = create_member_namespaces(SITE_SIZE + router_count);
    let site_addresses: Vec<_> = (0..namespaces.len())
        .map(|index| SocketAddr::new(get_site_ip(index), 7000))
        .collect();
    let service = ServiceConfig::new(
        SERVICE_ADDRESSES
            .map(|address| address.parse().unwrap())
            .into(),
        ReplyMode::Direct,
    );
    let mut site = TestSite::prepare_with(
        SITE_SIZE,
        |options| {
            (options.router_count, options.workers) = (router_count, WORKER_COUNT);
            options.node_addresses = site_addresses[..SITE_SIZE].into();
            options.router_addresses = site_addresses[SITE_SIZE..].into();
        },
        |layout| {
            for (index, node) in layout.nodes.iter_mut().enumerate() {
                node.service = service.clone();
                node.metrics_address = Some(SocketAddr::new(get_ipv4_address(index), METRICS_PORT));
            }
            layout
                .routers
                .iter_mut()
                .for_each(|router| router.service = service.clone());
            edit_layout(layout);
        },
    );
    let cluster = &mut *site;
    for (member, namespace) in cluster
        .nodes
        .iter_mut()
        .chain(&mut cluster.routers)
        .zip(&namespaces)
    {
        member.command_prefix = namespace.build_command_prefix();
    }
    site.start_members().unwrap();
    site.wait_until_serving().unwrap();
    (site, namespaces)
}

pub fn connect_both_families(site: &TestSite) -> [Generator; 2] {
    create_family_options(site).map(connect_clients)
}

/// The options of one generator for each address family.
pub fn create_family_options(site: &TestSite) -> [GeneratorOptions; 2] {
    SERVICE_ADDRESSES.map(|address| {
        let mut description = site.describe();
        description.service_address = address.parse().unwrap();
        create_client_options(&description, CLIENTS_PER_FAMILY)
    })
}

/// Spreads the clients' flows over these members by a hash of their ports.
pub fn route_service_addresses(members: std::ops::Range<usize>) {
    let list_next_hops = |get_ip: fn(usize) -> IpAddr| {
        members
            .clone()
            .map(|index| format!(" nexthop via {}", get_ip(index)))
            .collect::<String>()
    };
    run_script(&format!(
        "ip route replace 192.0.2.1 {}
         ip route replace 2001:db8::1 {}",
        list_next_hops(get_ipv4_address),
        list_next_hops(get_ipv6_address)
    ))
    .unwrap();
}

fn is_ready(index: usize) -> bool {
    let address = (get_ipv4_address(index), METRICS_PORT).into();
    fetch_http(address, "/ready").starts_with("HTTP/1.1 200")
}

pub fn get_ipv4_address(index: usize) -> IpAddr {
    [10, 9, 0, 10 + index as u8].into()
}

pub fn get_ipv6_address(index: usize) -> IpAddr {
    [0xfd00, 9, 0, 0, 0, 0, 0, 10 + index as u16].into()
}

/// Creates the bridge in the test's namespace, and a namespace on it for each member.
pub fn create_member_namespaces(member_count: usize) -> Vec<Namespace> {
    let gateway_mac = GATEWAY_MAC.map(|byte| format!("{byte:02x}")).join(":");
    run_script(&format!(
        "echo 1 > /proc/sys/net/ipv4/fib_multipath_hash_policy
         echo 1 > /proc/sys/net/ipv6/fib_multipath_hash_policy
         echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
         ip link set lo up
         ip link add gateway address {gateway_mac} up type bridge
         ip address add 10.9.0.1/24 dev gateway
         ip address add fd00:9::1/64 dev gateway"
    ))
    .unwrap();
    (0..member_count).map(create_member_namespace).collect()
}

fn create_member_namespace(index: usize) -> Namespace {
    let namespace = Namespace::create().unwrap();
    let queues = format!("numtxqueues {WORKER_COUNT} numrxqueues {WORKER_COUNT}");
    run_script(&format!(
        "ip link add member{index} {queues} type veth peer name uplink {queues} netns {}
         ip link set member{index} master gateway up",
        namespace.pid()
    ))
    .unwrap();
    let script = format!(
        "echo 0 > /proc/sys/net/ipv6/conf/uplink/accept_dad
         ip link set lo up
         ip link set uplink up
         ip address add {}/24 dev uplink
         ip address add {}/64 dev uplink nodad
         ip address add 192.0.2.1 dev lo
         ip address add 2001:db8::1 dev lo nodad",
        get_ipv4_address(index),
        get_ipv6_address(index)
    );
    namespace.run_script(&script).unwrap();
    namespace
}
