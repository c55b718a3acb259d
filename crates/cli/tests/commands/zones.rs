//! The evacuation of a zone whose route the operator withdraws by hand. `guide.rs` has one with health checks.

use std::net::{Ipv4Addr, SocketAddr};

use quic_handoff_cluster::run_in_new_namespace;
use quic_handoff_config::{ReplyMode, ServiceConfig};
use quic_handoff_load::{Generator, Workload};

use crate::support::*;
use crate::zone_network::{ROUTER_IPS, SERVICE_ADDRESSES, ZoneNetwork, route_service_addresses};

/// The first three are in zone `a`.
const NODE_IPS: [Ipv4Addr; 5] = [
    Ipv4Addr::new(10, 0, 0, 11),
    Ipv4Addr::new(10, 0, 0, 12),
    Ipv4Addr::new(10, 0, 0, 13),
    Ipv4Addr::new(10, 0, 1, 11),
    Ipv4Addr::new(10, 0, 1, 12),
];
const CLIENT_COUNT: u64 = 30;

/// Players, clients that only listen, and clients that send nothing between their first and their last request.
const WORKLOAD: &str = r#"
[connection]
idle_timeout = "60s"
keep_alive_interval = "0s"

[[class]]
name = "player"
rtt_ms = 2
echo = { rate_hz = 20, request_bytes = [40, 90], response_bytes = [150, 2500] }

[[class]]
name = "listener"
rtt_ms = 2
ticks = { rate_hz = 20, bytes = 100 }

[[class]]
name = "idle"
rtt_ms = 2
echo = { rate_hz = 0.03, request_bytes = 50, response_bytes = 200 }
"#;

fn start_site(network: &ZoneNetwork) -> TestSite {
    let service_address = SERVICE_ADDRESSES[0].parse().unwrap();
    let service = ServiceConfig::new(vec![service_address], ReplyMode::Relay);
    let get_address = |ip| SocketAddr::from((ip, 7000));
    let get_labels = |ip: Ipv4Addr| {
        [(
            "zone".into(),
            ["a", "b"][usize::from(ip.octets()[2])].into(),
        )]
        .into()
    };
    let mut site = TestSite::prepare_with(
        NODE_IPS.len(),
        |options| {
            (options.router_count, options.workers) = (ROUTER_IPS.len(), 1);
            options.node_addresses = NODE_IPS.map(get_address).into();
            options.router_addresses = ROUTER_IPS.map(get_address).into();
        },
        |layout| {
            for (node, ip) in layout.nodes.iter_mut().zip(NODE_IPS) {
                (node.service, node.labels) = (service.clone(), get_labels(ip));
            }
            for (router, ip) in layout.routers.iter_mut().zip(ROUTER_IPS) {
                (router.service, router.labels) = (service.clone(), get_labels(ip));
            }
        },
    );
    let cluster = &mut *site;
    let members = cluster.nodes.iter_mut().chain(&mut cluster.routers);
    for (member, ip) in members.zip(NODE_IPS.iter().chain(&ROUTER_IPS)) {
        member.command_prefix = network.machines[ip].build_command_prefix();
    }
    for ip in &ROUTER_IPS {
        (network.machines[ip].run_script("ip address add 192.0.2.1 dev lo")).unwrap();
    }
    site.start_members().unwrap();
    site.wait_until_serving().unwrap();
    site
}

fn connect_varied_clients(site: &TestSite) -> Generator {
    let mut options = create_client_options(&site.describe(), CLIENT_COUNT as usize);
    options.workload = Workload::parse(WORKLOAD).unwrap();
    connect_clients(options)
}

fn count_connections(site: &TestSite, indices: std::ops::Range<usize>) -> u64 {
    indices.map(|index| site.count_connections(index)).sum()
}

#[test]
#[ignore = "needs root and iproute2"]
fn evacuated_zone_is_powered_off_and_returns() {
    run_in_new_namespace(|| {
        let network = ZoneNetwork::create(NODE_IPS.into_iter().chain(ROUTER_IPS));
        let mut site = start_site(&network);
        let mut clients = connect_varied_clients(&site);
        assert_eq!(count_connections(&site, 0..3), CLIENT_COUNT);
        clients.open_window();

        let result = site.run_as_admin("drain --select zone=a --json");
        let result = result.expect_success().parse_json();
        assert_eq!(result["routers"][0]["state"], "draining");
        assert_eq!(count_connections(&site, 3..5), CLIENT_COUNT);
        site.run_as_admin("drain --router 10.0.0.10 --timeout 200ms")
            .expect_failure(4, &["withdraw its route"]);
        route_service_addresses(ROUTER_IPS[1]);
        site.run_as_admin("drain --select zone=a --role router")
            .expect_success();

        let zone_ips = || NODE_IPS[..3].iter().chain(&ROUTER_IPS[..1]);
        zone_ips().for_each(|&ip| network.set_power(ip, false));
        (0..3).for_each(|index| site.nodes[index].kill().unwrap());
        site.routers[0].kill().unwrap();
        // A hold needs a quorum.
        let status = site.connect_admin(3).unwrap().set_hold("test".into());
        assert_eq!(status.unwrap().hold.unwrap(), "test");
        site.undrain(3).unwrap();
        let later_clients = connect_varied_clients(&site);

        zone_ips().for_each(|&ip| network.set_power(ip, true));
        (0..3).for_each(|index| site.nodes[index].start().unwrap());
        site.routers[0].start().unwrap();
        site.wait_until_serving().unwrap();
        route_service_addresses(ROUTER_IPS[0]);
        let last_clients = connect_varied_clients(&site);
        assert_eq!(count_connections(&site, 0..3), CLIENT_COUNT);
        site.run_as_admin("drain --select zone=b").expect_success();
        assert_eq!(count_connections(&site, 0..3), 3 * CLIENT_COUNT);
        println!("{result}\n{}", verify_clients(clients));
        drop([later_clients, last_clients].map(verify_clients));
    });
}
