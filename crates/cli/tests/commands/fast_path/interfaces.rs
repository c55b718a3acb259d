//! Changes of a node's interface while it sends through `AF_XDP`.

use quic_handoff_cluster::{Namespace, SiteLayout, run_script};

use super::count_fast_packets;
use crate::direct_mode::{
    SITE_SIZE, connect_both_families, get_ipv4_address, get_ipv6_address, kill_source_and_verify,
    route_service_addresses, run_in_new_namespace, start_site_with,
};
use crate::support::{TestSite, wait_until};

/// Runs `change` on the first node's namespace under traffic, and then drains that node.
fn check_drain_after(change: impl FnOnce(&TestSite, &Namespace)) {
    let (mut site, namespaces) = start_site_with(1, get_ipv4_address, SiteLayout::enable_fast_path);
    route_service_addresses(SITE_SIZE..SITE_SIZE + 1);
    let clients = connect_both_families(&site);
    wait_for_fast_replies(&site);
    change(&site, &namespaces[0]);
    assert!(site.drain(0).unwrap().moved > 0);
    kill_source_and_verify(&mut site, clients);
}

fn wait_for_fast_replies(site: &TestSite) {
    let [_, sent_count] = count_fast_packets(site, 0);
    wait_until("both workers send replies through AF_XDP", || {
        site.get_status(0).unwrap().data_path.contains("2 of 2")
            && count_fast_packets(site, 0)[1] > sent_count + 1000
    });
}

/// Runs `script`, which must end with `interface` up, and gives that the first node's addresses.
fn move_addresses(namespace: &Namespace, script: &str, interface: &str) {
    let (ipv4_address, ipv6_address) = (get_ipv4_address(0), get_ipv6_address(0));
    let script = format!(
        "{script}
         ip address replace {ipv4_address}/24 dev {interface}
         ip address replace {ipv6_address}/64 dev {interface} nodad"
    );
    namespace.run_script(&script).unwrap();
}

fn check_failover(failure_script: &str) {
    check_drain_after(|_, namespace| {
        run_script(&format!(
            "ip link add backup type veth peer name standby netns {}
             ip link set backup master gateway up",
            namespace.pid()
        ))
        .unwrap();
        let script = format!(
            "echo 0 > /proc/sys/net/ipv6/conf/standby/accept_dad
             ip link set standby address $(ip -brief link show uplink | awk '{{print $3}}')
             {failure_script}
             ip link set standby up"
        );
        move_addresses(namespace, &script, "standby");
    });
}

#[test]
#[ignore = "needs root and iproute2"]
fn node_drains_after_its_interface_was_removed() {
    run_in_new_namespace(|| check_failover("ip link delete uplink"));
}

#[test]
#[ignore = "needs root and iproute2"]
fn node_drains_while_its_first_interface_stays_down() {
    run_in_new_namespace(|| check_failover("ip link set uplink down; ip address flush dev uplink"));
}

#[test]
#[ignore = "needs root and iproute2"]
fn replies_take_the_fast_path_again_once_the_interface_is_up() {
    run_in_new_namespace(|| {
        check_drain_after(|site, namespace| {
            let script = "ip link set uplink down; sleep 0.1; ip link set uplink up";
            move_addresses(namespace, script, "uplink");
            wait_for_fast_replies(site);
        })
    });
}

#[test]
#[ignore = "needs root, iproute2 and ethtool"]
fn worker_without_a_transmit_queue_sends_through_sockets_and_blocks_no_drain() {
    run_in_new_namespace(|| {
        let (mut site, namespaces) =
            start_site_with(1, get_ipv4_address, SiteLayout::enable_fast_path);
        route_service_addresses(SITE_SIZE..SITE_SIZE + 1);
        site.nodes[0].kill().unwrap();
        wait_until("the kernel has released the second queue", || {
            namespaces[0].run_script("ethtool -L uplink tx 1").is_ok()
        });
        site.nodes[0].start().unwrap();
        site.wait_until_serving().unwrap();
        let clients = connect_both_families(&site);
        wait_until("one worker sends replies through AF_XDP", || {
            site.get_status(0).unwrap().data_path.contains("1 of 2")
                && count_fast_packets(&site, 0)[1] > 1000
        });
        assert!(site.drain(0).unwrap().moved > 0);
        kill_source_and_verify(&mut site, clients);
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn replies_carry_the_current_mac_address_of_the_interface() {
    const MAC: &str = "02:01:00:00:00:02";
    run_in_new_namespace(|| {
        check_drain_after(|site, namespace| {
            let script = format!(
                "echo 1 > /proc/sys/net/ipv4/conf/uplink/arp_notify
                 echo 1 > /proc/sys/net/ipv6/conf/uplink/ndisc_notify
                 ip link set uplink address {MAC}"
            );
            namespace.run_script(&script).unwrap();
            run_script(&format!(
                "nft add table netdev switch
                 nft add chain netdev switch port '{{ type filter hook ingress device member0 priority 0 ; }}'
                 nft add rule netdev switch port ether saddr {MAC} udp sport 443 udp length '<' 1100 counter
                 nft add rule netdev switch port ether saddr != {MAC} drop"
            ))
            .unwrap();
            wait_until("1,000 short replies have the new address", || {
                run_script("nft list table netdev switch | grep -Eq 'packets [0-9]{4}'").is_ok()
            });
            wait_for_fast_replies(site);
        })
    });
}
