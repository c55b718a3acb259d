//! The bandwidth that a node takes for its capacity.

use quic_handoff_cluster::run_script;
use quic_handoff_config::{NodeConfig, ReplyMode};

use crate::direct_mode::run_in_new_namespace;
use crate::support::*;

/// Starts one node without a router, in a mount namespace whose `/sys` shows the test's interfaces.
fn read_bandwidth_mbit_s(edit_config: impl FnOnce(&mut NodeConfig)) -> f64 {
    let mut site = TestSite::prepare_with(
        1,
        |options| (options.mode, options.router_count) = (ReplyMode::Direct, 0),
        |layout| edit_config(&mut layout.nodes[0]),
    );
    let script = r#"mount -t sysfs sysfs /sys && exec "$@""#;
    let prefix = ["unshare", "--mount", "sh", "-c", script, "sh"];
    site.nodes[0].command_prefix = prefix.map(Into::into).into();
    site.start_members().unwrap();
    let mut load = None;
    wait_until("the node reports its load", || {
        load = site.get_status(0).ok().and_then(|status| status.load);
        load.is_some()
    });
    load.unwrap().total.bandwidth as f64 / 125e3
}

#[test]
#[ignore = "needs root, iproute2 and ethtool"]
fn bandwidth_is_that_of_the_interface_that_replies_take() {
    run_in_new_namespace(|| {
        run_script(
            "ip link set lo up
             for speed in 10 100 1000; do
                 ip tuntap add tap$speed mode tap
                 ip link set tap$speed up
                 ethtool -s tap$speed speed $speed duplex full autoneg off
             done
             ip address add 10.0.1.2/24 dev tap10
             ip address add 10.0.2.2/24 dev tap100
             ip address add 10.0.3.2/24 dev tap1000
             ip address add 192.0.2.1/32 dev lo
             ip route add default via 10.0.1.1
             ip route add default via 10.0.3.1 table 7
             ip rule add from 192.0.2.1 table 7",
        )
        .unwrap();
        let use_direct_mode =
            |node: &mut NodeConfig| node.service.addresses[0].set_ip([192, 0, 2, 1].into());
        assert_eq!(read_bandwidth_mbit_s(use_direct_mode), 1000.0);
        let use_relay_mode = |node: &mut NodeConfig| {
            node.service.mode = ReplyMode::Relay;
            node.site.address.set_ip([10, 0, 2, 2].into());
            node.site.seeds.clear();
        };
        assert_eq!(read_bandwidth_mbit_s(use_relay_mode), 100.0);
        let override_speed = |node: &mut NodeConfig| {
            use_direct_mode(node);
            node.bandwidth_mbit_s = Some(250);
        };
        assert_eq!(read_bandwidth_mbit_s(override_speed), 250.0);
    });
}
