//! The control traffic and the false alarms of a site whose network loses datagrams.

use std::time::Duration;

use quic_handoff_membership::Membership;
use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::{Cost, KeyringFingerprints, NodeLoad};

use crate::virtual_site::VirtualSite;

const SECOND: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(100);

/// A mean for each second and member.
#[derive(Clone, Copy, Debug)]
struct Rate {
    datagram_count: u64,
    byte_count: u64,
}

#[derive(Debug)]
struct Measurement {
    node_rate: Rate,
    router_rate: Rate,
    /// The mean share of the nodes that a router's table lacks.
    missing_share: f64,
    /// The most members that have lowered their MTU at one time.
    max_limited_count: usize,
}

fn create_load(is_overloaded: bool) -> NodeLoad {
    let cost = Cost::from_array([600_000_000, 1_000_000_000, 80_000_000_000]);
    NodeLoad {
        used: cost,
        spare: cost,
        total: cost,
        is_overloaded,
    }
}

/// Its heartbeats are as long as those of a real site.
fn start_site(node_count: usize, router_count: usize, site_mtu: usize) -> VirtualSite {
    let mut site = VirtualSite::start_with_mtu(node_count, router_count, Duration::ZERO, site_mtu);
    for member in &mut site.members {
        member.set_keyring_fingerprints(KeyringFingerprints {
            site_keys: 1,
            connection_id_keys: 2,
            each_connection_id_key: [3, 0, 0, 0, 0, 0, 0],
        });
        if member.local().role != Role::Router {
            member.set_load(15_000);
            member.set_measured_load(create_load(false));
        }
    }
    // By then every link has been tested.
    site.run_for(2 * SECOND + TICK * site.members.len() as u32 / 2);
    site
}

fn measure_site(
    site: &mut VirtualSite,
    seconds: u64,
    mut before_tick: impl FnMut(&mut VirtualSite, u64),
) -> Measurement {
    let is_router = |member: &&Membership| member.local().role == Role::Router;
    let router_count = site.members.iter().filter(is_router).count();
    let node_count = site.members.len() - router_count;
    let initial: Vec<_> = site.members.iter().map(Membership::counters).collect();
    let (mut missing_count, mut max_limited_count) = (0, 0);
    for tick in 0..10 * seconds {
        before_tick(site, tick);
        site.run_for(TICK);
        let routers = site.members.iter().filter(is_router);
        missing_count += routers
            .map(|it| node_count - it.table().nodes().len())
            .sum::<usize>();
        let limited = site
            .members
            .iter()
            .filter(|it| it.table().mtu_limit().is_some());
        max_limited_count = max_limited_count.max(limited.count());
    }
    let compute_rate = |indexes: std::ops::Range<usize>| {
        let divisor = seconds * indexes.len() as u64;
        let counters = indexes.map(|index| (initial[index], site.members[index].counters()));
        let datagrams =
            (counters.clone()).map(|(old, new)| new.sent_datagrams - old.sent_datagrams);
        Rate {
            datagram_count: datagrams.sum::<u64>() / divisor,
            byte_count: counters
                .map(|(old, new)| new.sent_bytes - old.sent_bytes)
                .sum::<u64>()
                / divisor,
        }
    };
    Measurement {
        node_rate: compute_rate(0..node_count),
        router_rate: compute_rate(node_count..site.members.len()),
        missing_share: missing_count as f64
            / (10 * seconds as usize * node_count * router_count) as f64,
        max_limited_count,
    }
}

/// Runs each disturbance for `seconds`, and returns the idle site's figures.
fn assert_disturbances_add_little(site: &mut VirtualSite, seconds: u64) -> Measurement {
    let idle = measure_site(site, seconds, |_, _| {});
    println!("idle: {idle:?}");
    let mut failures = Vec::new();
    let mut check = |name: &str, before_tick: &dyn Fn(&mut VirtualSite, u64)| {
        let result = measure_site(site, seconds, before_tick);
        println!("{name}: {result:?}");
        let is_bounded = |rate: Rate, idle: Rate| {
            rate.datagram_count <= 2 * idle.datagram_count && rate.byte_count <= 2 * idle.byte_count
        };
        if !is_bounded(result.node_rate, idle.node_rate)
            || !is_bounded(result.router_rate, idle.router_rate)
            || result.missing_share > 0.005
            || result.max_limited_count > 0
        {
            failures.push(name.to_owned());
        }
        site.loss_rate = 0.0;
        site.run_for(SECOND * seconds as u32);
    };
    for loss_rate in [0.02, 0.1, 0.3, 0.6] {
        check(&format!("loss of {loss_rate}"), &|site, _| {
            site.loss_rate = loss_rate
        });
    }
    check("outage of 1 s", &|site, tick| {
        site.loss_rate = f64::from(tick < 10)
    });
    assert_eq!(failures, [""; 0]);
    idle
}

#[test]
fn loss_neither_multiplies_the_traffic_nor_removes_nodes() {
    assert_disturbances_add_little(&mut start_site(4, 4, 1500), 10);
    assert_disturbances_add_little(&mut start_site(60, 12, 1500), 5);
}

/// `QUIC_HANDOFF_NODE_COUNT=400` runs the largest site, which takes minutes.
#[test]
#[ignore = "needs a release build to be quick"]
fn large_site_sends_little_with_and_without_loss() {
    let node_count = std::env::var("QUIC_HANDOFF_NODE_COUNT").map_or(100, |it| it.parse().unwrap());
    let mut site = start_site(node_count, node_count / 5, 9000);
    let idle = assert_disturbances_add_little(&mut site, 5);
    assert!(idle.node_rate.byte_count < 15_000 && idle.node_rate.datagram_count < 80);
    site.run_for(5 * SECOND);
    assert_deaths_are_noticed_in_time(site, node_count, node_count / 5);
}

#[test]
fn overloads_that_come_and_go_add_little_traffic_and_reach_a_draining_node() {
    let mut site = start_site(60, 12, 1500);
    site.members[0].set_state(MemberState::Draining);
    let toggle_overloads = |site: &mut VirtualSite, tick| {
        for (index, node) in (1..).zip(&mut site.members[1..60]) {
            node.set_measured_load(create_load((tick + index) % 10 < 5));
        }
    };
    measure_site(&mut site, 2, toggle_overloads);
    let result = measure_site(&mut site, 8, toggle_overloads);
    println!("{result:?}");
    assert!(result.router_rate.byte_count < 60_000);
    for node in site.members[0]
        .members()
        .filter(|it| it.role != Role::Router)
    {
        let index = usize::from(node.endpoint.site_address.port());
        assert_eq!(
            node.measured_load,
            site.members[index].local().measured_load
        );
    }
}

#[test]
fn narrow_link_is_found_despite_loss() {
    let mut site = start_site(3, 1, 1500);
    (site.loss_rate, site.max_datagram_length) = (0.1, 1410 - 48);
    site.run_for(2 * SECOND);
    site.start_member(4, Role::Router);
    site.run_until(10 * SECOND, |site| {
        site.members
            .iter()
            .all(|it| it.table().mtu_limit().is_some())
    });
}

#[test]
fn dead_node_is_removed_despite_loss() {
    for (node_count, router_count) in [(4, 2), (60, 12)] {
        let mut site = start_site(node_count, router_count, 1500);
        site.loss_rate = 0.2;
        site.run_for(3 * SECOND);
        site.stopped.insert(2);
        let routers = node_count..node_count + router_count;
        let delay = site.run_until(6 * SECOND, |site| {
            routers
                .clone()
                .all(|index| site.get_entry(index, 2).is_none())
        });
        println!("{node_count} nodes: {delay:?}");
    }
}

fn assert_deaths_are_noticed_in_time(
    mut site: VirtualSite,
    node_count: usize,
    router_count: usize,
) {
    site.stopped.insert(node_count);
    let router_delay = site.run_until(Duration::from_millis(505), |site| {
        (site.members[..node_count].iter()).all(|it| it.table().routers().len() == router_count - 1)
    });
    // A tenth of the nodes, among which some are neighbours.
    let dead = 1..=node_count / 10;
    site.stopped.extend(dead.clone());
    let (start_time, mut delays) = (site.now, Vec::new());
    let routers = node_count..node_count + router_count;
    for (observers, timeout_ms) in [(routers, 905), (0..node_count, 1305)] {
        site.run_until(
            Duration::from_millis(timeout_ms) - (site.now - start_time),
            |site| {
                (observers
                    .clone()
                    .filter(|index| !site.stopped.contains(index)))
                .all(|index| site.members[index].table().nodes().len() == node_count - dead.end())
            },
        );
        delays.push(site.now - start_time);
    }
    println!("a router: {router_delay:?}; nodes, at routers and at nodes: {delays:?}");
}

#[test]
fn large_site_notices_deaths_in_time() {
    assert_deaths_are_noticed_in_time(start_site(60, 12, 1500), 60, 12);
}

#[test]
fn brief_heartbeats_keep_the_load_of_a_monitored_node_current() {
    let mut site = start_site(70, 1, 1500);
    site.members[5].set_load(7);
    site.run_until(SECOND + TICK, |site| {
        site.members[70].members().any(|it| it.load == 7)
    });
    site.run_while_asserting(SECOND, |site| {
        let mut nodes = site.members[70].members();
        nodes.all(|it| it.load > 0 && it.measured_load.is_some())
    });
}
