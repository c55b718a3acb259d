//! A site with 30% of spare capacity returns to its usual traffic after a fault.

use std::ops::Range;
use std::time::Duration;

use quic_handoff_admin::DrainPhase;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{
    Action, Bottleneck, Direction, Ingress, LinkConditions, Member, Outcome, Scenario,
    TrafficSample, Trigger, run_scenario,
};

use quic_handoff_types::Purpose;

use crate::{create_drain, millis, run_lossless};

const WORKLOAD: &str = r#"
    [connection]
    idle_timeout = "15s"
    keep_alive_interval = "5s"
    [[class]]
    name = "lobby"
    share = 99
    rtt_ms = [10, 100]
    echo = { rate_hz = 0.2, poisson = true, request_bytes = [50, 200], response_bytes = [200, 2000] }
    [[class]]
    name = "player"
    share = 1
    rtt_ms = [10, 60]
    echo = { rate_hz = 20, request_bytes = [40, 90], response_bytes = [150, 500] }
"#;

/// Keep-alives have begun by then, and the capacity is not limited yet.
const USUAL_SECONDS: Range<usize> = 5..8;
const FAULT_TIME: Trigger = Trigger::Time(millis(9_000));
/// From 8 s after a fault of 1 s. With no wasted packet, the backlog of an outage takes 3.3 s.
const RECOVERED_SECONDS: Range<usize> = 18..21;
/// The most traffic then, relative to the usual. Without a fault it is about 1.1.
const MAX_RATIO: f64 = 1.25;

fn create_site(
    (node_count, router_count, client_count): (u16, u8, usize),
    bottleneck: Bottleneck,
    queue_ms: u64,
) -> Scenario {
    let mut scenario = Scenario::new(0, Workload::parse(WORKLOAD).unwrap(), client_count);
    (scenario.node_count, scenario.router_count) = (node_count, router_count);
    (scenario.is_concentrated, scenario.checks_histories) = (false, false);
    scenario.min_duration = millis(1000 * RECOVERED_SECONDS.end as u64);
    let limit = Action::LimitCapacity {
        bottleneck,
        percent: 130,
        queue_time: millis(queue_ms),
    };
    scenario.add_action(
        Trigger::Time(millis(1000 * USUAL_SECONDS.end as u64)),
        limit,
    );
    scenario
}

fn create_outage() -> Action {
    Action::ImpairNetwork {
        conditions: LinkConditions::CUT,
        duration: millis(1000),
    }
}

#[track_caller]
fn run_recovering(scenario: &Scenario, max_ratio: f64) -> Outcome {
    let outcome = run_scenario(scenario);
    let samples = &outcome.traffic.0;
    let compute_ratio = |get_count: fn(&TrafficSample) -> u64| {
        let sum = |seconds: Range<usize>| samples[seconds].iter().map(get_count).sum::<u64>();
        sum(RECOVERED_SECONDS) as f64 / sum(USUAL_SECONDS) as f64
    };
    let max_delay = (samples[RECOVERED_SECONDS].iter())
        .map(|it| it.max_delay)
        .max();
    let description = format!("{:?}\n{}", scenario.actions, outcome.traffic);
    println!("{description}");
    assert!(
        compute_ratio(TrafficSample::count_site_datagrams) <= max_ratio
            && compute_ratio(TrafficSample::count_client_packets) <= max_ratio
            && max_delay <= Some(millis(1000)),
        "the traffic has not returned to its usual level"
    );
    assert_eq!(outcome.invariant_violations, [""; 0]);
    outcome
}

fn assert_outage_is_harmless(mut scenario: Scenario) {
    let outcome = run_recovering(scenario.add_action(FAULT_TIME, create_outage()), MAX_RATIO);
    assert_eq!(outcome.count_lost_connections(), 0);
}

#[test]
fn site_behind_a_policer_recovers_from_an_outage() {
    for (ingress, router_count) in [
        (Ingress::Relay, 1),
        (Ingress::Relay, 4),
        (Ingress::Direct, 4),
    ] {
        let mut scenario = create_site((4, router_count, 2000), Bottleneck::Network, 100);
        (scenario.ingress, scenario.has_router_nat) = (ingress, ingress == Ingress::Relay);
        assert_outage_is_harmless(scenario);
    }
}

#[test]
fn site_recovers_from_an_outage_whatever_limits_its_machines() {
    for bottleneck in [
        Bottleneck::Interfaces,
        Bottleneck::WorkerCpu,
        Bottleneck::RouterCpu,
    ] {
        assert_outage_is_harmless(create_site((2, 2, 1000), bottleneck, 100));
    }
}

/// Runs each of `faults` in a site of its own. Returns how many connections each lost.
fn run_faults<const N: usize>(ingress: Ingress, max_ratio: f64, faults: [Action; N]) -> [usize; N] {
    faults.map(|fault| {
        let router_count = if ingress == Ingress::Ecmp { 0 } else { 3 };
        let mut scenario = create_site((3, router_count, 900), Bottleneck::Network, 100);
        scenario.ingress = ingress;
        run_recovering(scenario.add_action(FAULT_TIME, fault), max_ratio).count_lost_connections()
    })
}

const DURATION: Duration = millis(1000);
const NODE: Member = Member::Node(2);
const ROUTER: Member = Member::Router(0);

#[test]
fn traffic_returns_after_a_fault_of_a_node() {
    let (node, duration) = (2, DURATION);
    let faults = [
        Action::Pause {
            member: NODE,
            duration,
        },
        Action::Starve {
            node,
            percent: 1,
            duration,
        },
        Action::SlowDown {
            node,
            cost: Duration::from_micros(500),
        },
        Action::JumpClock {
            node,
            distance: duration,
        },
        Action::LimitTransmitRate {
            node,
            kbit_s: 100,
            duration,
        },
    ];
    assert_eq!(run_faults(Ingress::Relay, MAX_RATIO, faults), [0; 5]);
}

#[test]
fn traffic_returns_after_a_fault_of_a_router() {
    let faults = [
        Action::Pause {
            member: ROUTER,
            duration: DURATION,
        },
        Action::Kill {
            member: ROUTER,
            restart_after: Some(DURATION),
        },
        Action::DisconnectRouter(0),
        Action::SlowDownRouter {
            index: 0,
            cost: Duration::from_millis(2),
        },
    ];
    assert_eq!(run_faults(Ingress::Relay, MAX_RATIO, faults), [0; 4]);
}

#[test]
fn traffic_returns_after_a_fault_of_the_links() {
    let duration = DURATION;
    let conditions = LinkConditions {
        loss_rate: 0.5,
        duplication_rate: 0.2,
        delay: millis(200),
        jitter: millis(200),
        mbit_s: Some(10),
    };
    let isolate = |member, direction| Action::Partition {
        members: vec![member],
        direction,
        duration,
    };
    let faults = [
        Action::ImpairNetwork {
            conditions,
            duration,
        },
        Action::ImpairLink {
            members: [NODE, ROUTER],
            direction: Direction::Both,
            conditions,
            duration,
        },
        isolate(NODE, Direction::Both),
        isolate(NODE, Direction::Inbound),
        isolate(ROUTER, Direction::Outbound),
    ];
    assert_eq!(run_faults(Ingress::Relay, MAX_RATIO, faults), [0; 5]);
    assert_eq!(run_faults(Ingress::Ecmp, MAX_RATIO, [create_outage()]), [0]);
}

#[test]
fn traffic_returns_after_all_clients_have_acted_at_once() {
    let (clients, duration) = (0..900, DURATION);
    let faults = [
        Action::CutClients {
            clients: clients.clone(),
            direction: Direction::Both,
            duration,
            rebinds: false,
        },
        Action::UpdateClientKeys(clients),
        Action::UpdateServerKeys(2),
        Action::UnresolveNeighbor {
            client: 0,
            duration,
        },
        Action::ActivateNewIdConfig(2),
    ];
    assert_eq!(run_faults(Ingress::Relay, MAX_RATIO, faults), [0; 5]);
}

#[test]
fn drain_that_saturates_the_network_slows_down_and_loses_nothing() {
    let mut scenario = create_site((5, 12, 2000), Bottleneck::Network, 100);
    let outcome = run_recovering(
        scenario.add_action(FAULT_TIME, Action::Terminate(2)),
        MAX_RATIO,
    );
    assert_eq!(outcome.count_lost_connections(), 0);
    assert_eq!(outcome.drains[0].progress.phase, DrainPhase::SafeToStop);
}

#[test]
fn small_idle_site_with_long_round_trips_drains() {
    const IDLE_WORKLOAD: &str = r#"
        [connection]
        idle_timeout = "30s"
        keep_alive_interval = "10s"
        [[class]]
        name = "idle"
        rtt_ms = [10, 60]
        echo = { rate_hz = 0.05, request_bytes = 50, response_bytes = 200 }
    "#;
    for ingress in [Ingress::Relay, Ingress::Direct] {
        for delay_ms in [90, 200] {
            let mut scenario = Scenario::new(0, Workload::parse(IDLE_WORKLOAD).unwrap(), 10);
            scenario.ingress = ingress;
            let delay = Action::ImpairNetwork {
                conditions: LinkConditions {
                    delay: millis(delay_ms),
                    ..LinkConditions::default()
                },
                duration: millis(20_000),
            };
            (scenario.add_action(Trigger::Time(millis(100)), delay))
                .add_action(Trigger::Time(millis(3_000)), Action::drain(1));
            run_lossless(&scenario);
        }
    }
}

#[test]
fn probes_of_a_drain_do_not_grow_with_the_number_of_routers() {
    let [few, many] = [8, 40].map(|router_count| {
        let mut scenario = create_drain(0, Workload::parse(WORKLOAD).unwrap(), 20);
        (scenario.node_count, scenario.router_count) = (6, router_count);
        let samples = run_lossless(&scenario).traffic.0.into_iter();
        samples
            .map(|it| it.purposes[Purpose::LinkProbe])
            .sum::<u64>()
    });
    assert!(
        few > 0 && many < 2 * few,
        "{few} with 8 routers, {many} with 40"
    );
}

/// These faults last, so their clients are still retransmitting until they time out.
#[test]
fn traffic_returns_while_a_third_of_the_clients_find_no_node() {
    let faults = [
        Action::kill(2),
        Action::Kill {
            member: NODE,
            restart_after: Some(DURATION),
        },
        Action::BlockTunnel {
            sender: ROUTER,
            receiver: NODE,
            first_worker: 0,
        },
    ];
    let lost_counts = (run_faults(Ingress::Relay, 2.0, faults).into_iter())
        .chain(run_faults(Ingress::Direct, 2.0, [Action::DropReplies(2)]))
        .chain(run_faults(
            Ingress::Ecmp,
            2.0,
            [Action::BlockServiceAddress(2)],
        ));
    for lost_count in lost_counts {
        assert!(lost_count < 360, "{lost_count} of 900 connections are lost");
    }
}

/// Their probes exceed the budget, and they send nothing by themselves.
#[test]
fn many_listeners_with_a_short_idle_timeout_survive_an_outage_and_a_failed_router() {
    let outage = Action::CutClients {
        clients: 0..2500,
        direction: Direction::Both,
        duration: millis(2500),
        rebinds: false,
    };
    for fault in [outage, Action::DisconnectRouter(0)] {
        let text = "connection = { idle_timeout = '5s', keep_alive_interval = '0s' }
            class = [{ name = 'listener', rtt_ms = 40, ticks = { rate_hz = 1, bytes = 100 } }]";
        let mut scenario = Scenario::new(0, Workload::parse(text).unwrap(), 2500);
        (scenario.router_count, scenario.routing_lag) = (2, millis(300));
        (scenario.checks_histories, scenario.min_duration) = (false, millis(8000));
        let outcome = run_scenario(scenario.add_action(Trigger::Time(millis(2000)), fault));
        assert_eq!(outcome.count_lost_connections(), 0, "{}", outcome.traffic);
    }
}

#[test]
fn probes_for_silent_clients_stay_within_the_budget() {
    let mut scenario = create_site((1, 24, 0), Bottleneck::Network, 100);
    scenario.workload = Workload::parse(
        "connection = { idle_timeout = '30s' }
         class = [{ name = 'player', rtt_ms = 20, echo = { rate_hz = 1, request_bytes = 60, response_bytes = 200 }, ticks = { rate_hz = 1, bytes = 100 } }]",
    )
    .unwrap();
    (scenario.client_count, scenario.min_duration) = (1000, millis(0));
    let outage = Action::CutClients {
        clients: 0..1000,
        direction: Direction::Both,
        duration: millis(4000),
        rebinds: false,
    };
    scenario.actions = vec![(Trigger::Time(millis(2000)), outage)];
    let outcome = run_scenario(&scenario);
    let purposes = [Purpose::Probe, Purpose::Ping, Purpose::Detour];
    let samples = outcome.traffic.0[2..6].iter();
    let count: u64 = samples
        .flat_map(|it| purposes.map(|purpose| it.purposes[purpose]))
        .sum();
    // The rate is below 1,000 a second, and the bucket holds that of 2 s.
    assert!(
        (1000..6000).contains(&count),
        "{count}\n{}",
        outcome.traffic
    );
    assert_eq!(outcome.count_lost_connections(), 0);
}

#[test]
#[ignore = "needs minutes of CPU time"]
fn site_of_400_nodes_and_80_routers_recovers_from_an_outage() {
    let mut scenario = create_site((400, 80, 60_000), Bottleneck::Interfaces, 100);
    scenario.has_router_nat = true;
    assert_outage_is_harmless(scenario);
}
