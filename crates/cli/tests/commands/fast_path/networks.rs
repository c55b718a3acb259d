//! Networks that treat the fast path's frames differently from a socket's packets.

use std::net::UdpSocket;
use std::time::Duration;

use quic_handoff_cluster::{Namespace, SERVER_NAME, SiteLayout, run_script};

use super::{count_fast_packets, count_router_packets, get_router_metrics_address};
use crate::direct_mode::{
    SITE_SIZE, create_family_options, get_ipv4_address, route_service_addresses,
    run_in_new_namespace, start_site_with,
};
use crate::quinn_endpoint::create_endpoint;
use crate::support::*;

/// Starts a site with one router. `prepare` runs when the bridge exists, before any member starts.
fn start_site(prepare: impl FnOnce(&mut SiteLayout)) -> (TestSite, Vec<Namespace>) {
    let site = start_site_with(1, get_ipv4_address, |layout| {
        layout.routers[0].metrics_address = Some(get_router_metrics_address());
        layout.enable_fast_path();
        prepare(layout);
    });
    route_service_addresses(SITE_SIZE..SITE_SIZE + 1);
    site
}

#[test]
#[ignore = "needs root and iproute2"]
fn frame_that_a_gateway_routes_back_to_the_router_is_not_forwarded_again() {
    run_in_new_namespace(|| {
        // The clients share the gateway's namespace, so `accept_local` stands for remote ones.
        let (site, _namespaces) = start_site(|_| {
            run_script(&format!(
                "cd /proc/sys/net/ipv4
                 echo 1 | tee ip_forward conf/gateway/proxy_arp_pvlan conf/all/accept_local
                 echo 0 | tee neigh/gateway/proxy_delay conf/*/send_redirects conf/*/rp_filter
                 for index in $(seq 0 {SITE_SIZE}); do bridge link set dev member$index isolated on; done"
            ))
            .unwrap()
        });
        let [options, _] = create_family_options(&site);
        let clients = connect_voice_clients(options);
        wait_until("the clients have sent 5,000 packets", || {
            count_router_packets("routed_by_id") > 5_000
        });
        verify_clients(clients);
        wait_until("no packet circulates", || {
            let packet_count = count_router_packets("routed_by_id");
            std::thread::sleep(Duration::from_millis(500));
            count_router_packets("routed_by_id") == packet_count
        });
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn packet_above_the_site_mtu_takes_the_tunnel() {
    run_in_new_namespace(|| {
        let (site, _namespaces) = start_site(|layout| {
            layout.routers[0].site.mtu = 1_400;
            (layout.nodes.iter_mut()).for_each(|node| node.site.mtu = 1_400);
        });
        run_script(&format!(
            "nft add table netdev switch
             nft add chain netdev switch from_router '{{ type filter hook ingress device member{SITE_SIZE} priority 0 ; }}'
             nft add rule netdev switch from_router udp dport 443 meta length '>' 1400 counter"
        ))
        .unwrap();
        let [options, _] = create_family_options(&site);
        let service_address = options.server_address;
        let clients = connect_voice_clients(options);
        wait_until("the kernel forwards short packets", || {
            count_router_packets("routed_in_kernel") > 1_000
        });
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let connection = runtime.block_on(async {
            let endpoint = create_endpoint(&site, quic_handoff_probe::PROTOCOL);
            endpoint
                .rebind(UdpSocket::bind("10.9.0.1:0").unwrap())
                .unwrap();
            (endpoint
                .connect(service_address, SERVER_NAME)
                .unwrap()
                .await)
                .unwrap()
        });
        wait_until("a longer probe of the client has arrived", || {
            connection.stats().path.current_mtu > 1_400
        });
        run_script("nft list table netdev switch | grep 'packets 0 '").unwrap();
        verify_clients(clients);
    });
}

#[test]
#[ignore = "needs root and iproute2"]
fn replies_follow_a_routing_rule_for_the_service_port() {
    run_in_new_namespace(|| {
        let (site, namespaces) = start_site(|_| {});
        let script = "ip neighbour add 10.9.0.254 lladdr 02:00:00:00:00:fe dev uplink
             ip route add default via 10.9.0.254 table 100
             ip rule add from 192.0.2.1 lookup 100
             ip rule add ipproto udp sport 443 lookup main";
        namespaces[0].run_script(script).unwrap();
        let [options, _] = create_family_options(&site);
        let clients = connect_voice_clients(options);
        wait_until("replies take the fast path", || {
            count_fast_packets(&site, 0)[1] > 1_000
        });
        assert_eq!(verify_clients(clients).counters.datagrams_lost, 0);
    });
}
