//! Slow and failing routers.

use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{
    Action, Direction, Ingress, LinkConditions, Member, Scenario, Trigger, create_mixed_workload,
};

use crate::{
    START, assert_stall_is_bounded, at_step, create_drain, create_echo_workload, millis,
    run_lossless, run_passing,
};

#[test]
fn routing_lag_of_2_s_drops_nothing_and_nothing_loops() {
    for ingress in [Ingress::Relay, Ingress::Direct, Ingress::Ecmp] {
        let mut scenario = create_drain(0, create_echo_workload(), 30);
        (scenario.node_count, scenario.worker_count) = (4, 2);
        (scenario.ingress, scenario.router_count) = (ingress, u8::from(ingress != Ingress::Ecmp));
        scenario.routing_lag = millis(2000);
        for delay in [500, 1500, 2200] {
            scenario.add_action(Trigger::Time(millis(delay)), Action::Connect(5));
        }
        let outcome = run_lossless(&scenario);
        assert_stall_is_bounded(&scenario, &outcome);
        assert!(outcome.drains[0].progress.safe_to_stop_ms.unwrap() >= 2000.0);
        assert_eq!(outcome.totals.dropped_packet_count, 0, "{ingress:?}");
        assert!(
            outcome.totals.max_hop_count <= 2 && outcome.totals.max_held_bytes < 16 << 10,
            "{:?}",
            outcome.totals
        );
    }
}

#[test]
fn router_killed_during_the_drain_and_restarted_loses_nothing() {
    for router_count in [1, 2] {
        for (seed, step) in (0..).zip([Step::Frozen, Step::CommitSent, Step::DoneReceived]) {
            let mut scenario = create_drain(seed, create_mixed_workload(), 20);
            (scenario.node_count, scenario.router_count) = (3, router_count);
            scenario.add_action(
                at_step(step),
                Action::Kill {
                    member: Member::Router(0),
                    restart_after: Some(millis(400)),
                },
            );
            run_lossless(&scenario);
        }
    }
}

#[test]
fn handshakes_and_closes_that_race_the_drain_all_complete() {
    for seed in 0..10 {
        let mut scenario = create_drain(seed, create_echo_workload(), 20);
        (scenario.node_count, scenario.worker_count) = (3, 2);
        scenario.retry_threshold = if seed % 2 == 0 { 1024 } else { 0 };
        for index in 0..20 {
            let trigger = Trigger::Time(millis(60 + 3 * index as u64));
            scenario.add_action(trigger, Action::Connect(1));
            scenario.add_action(
                trigger,
                Action::Close {
                    clients: index..index + 1,
                    is_graceful: index % 2 == 0,
                },
            );
        }
        run_lossless(&scenario);
    }
}

#[test]
fn dead_node_gets_no_new_connections_after_a_second() {
    let mut scenario = quic_handoff_simulator::Scenario::new(0, create_echo_workload(), 1);
    scenario.node_count = 3;
    scenario
        .add_action(Trigger::Time(millis(0)), Action::kill(2))
        .add_action(Trigger::Time(millis(1000)), Action::Connect(30));
    scenario.logs_packets = true;
    let outcome = run_lossless(&scenario);
    assert!(
        outcome.log.contains("node 3 FromClient") && !outcome.log.contains("node 2 FromClient")
    );
}

#[test]
fn drain_waits_for_a_paused_router_that_would_send_to_the_stopped_node() {
    let mut scenario = create_drain(0, create_echo_workload(), 8);
    scenario.routing_lag = millis(2_000);
    let pause = Action::Pause {
        member: Member::Router(0),
        duration: millis(1_000),
    };
    scenario.add_action(Trigger::Time(millis(100)), pause);
    let stall = crate::compute_max_stall(&run_lossless(&scenario));
    assert!(stall < millis(1_300), "{stall:?}");
}

#[test]
fn lagging_router_relays_to_a_restarted_target_whose_link_is_cut() {
    let mut scenario = create_drain(0, create_echo_workload(), 8);
    (scenario.actions[0].0, scenario.routing_lag) = (Trigger::Time(millis(3_300)), millis(2_000));
    let restart = Action::Kill {
        member: Member::Node(2),
        restart_after: Some(millis(3_000)),
    };
    let cut = Action::ImpairLink {
        members: [Member::Node(1), Member::Node(2)],
        direction: Direction::Both,
        conditions: LinkConditions::CUT,
        duration: millis(3_000),
    };
    (scenario.add_action(crate::START, restart)).add_action(at_step(Step::DoneReceived), cut);
    assert_stall_is_bounded(&scenario, &run_lossless(&scenario));
}

#[test]
fn clients_of_another_router_are_timed_during_a_router_fault() {
    let count_timed_replies = |router_count| {
        let mut scenario = create_drain(0, create_echo_workload(), 20);
        (scenario.ingress, scenario.router_count) = (Ingress::Direct, router_count);
        let pause = Action::Pause {
            member: Member::Router(0),
            duration: millis(1000),
        };
        scenario.add_action(START, pause);
        run_passing(&scenario).report.counts.timed_replies
    };
    assert!(count_timed_replies(2) > count_timed_replies(1) + 500);
}

#[test]
fn listeners_survive_when_their_router_loses_only_its_link_to_the_clients() {
    for (router_count, rate_hz, bytes) in [(2, 20, 100), (3, 20, 100), (2, 1, 100), (2, 30, 8_000)]
    {
        let ticks = format!("{{ rate_hz = {rate_hz}, bytes = {bytes} }}");
        let text = format!("class = [{{ name = 'listener', rtt_ms = 40, ticks = {ticks} }}]");
        let mut scenario = Scenario::new(0, Workload::parse(&text).unwrap(), 20);
        (scenario.router_count, scenario.routing_lag) = (router_count, millis(300));
        scenario.workload.connection.idle_timeout = millis(5_000);
        scenario.workload.connection.keep_alive_interval = millis(0);
        scenario
            .add_action(Trigger::Time(millis(3_000)), Action::DisconnectRouter(0))
            .add_action(Trigger::Time(millis(12_000)), Action::Connect(1));
        run_lossless(&scenario);
        // A client that has not recovered within 3 s has only the ticks from before the fault.
        scenario.actions[1] = (Trigger::Time(millis(6_000)), Action::kill(1));
        let clients = quic_handoff_simulator::run_scenario(&scenario).clients;
        let min_count = clients.iter().map(|it| it.counters.ticks_verified).min();
        assert!(
            min_count > Some(4 * rate_hz),
            "{min_count:?} ticks at {rate_hz} Hz"
        );
    }
}

#[test]
fn listeners_survive_when_all_routers_but_one_lose_their_link_to_the_clients() {
    for router_count in [3, 6] {
        let text =
            "class = [{ name = 'listener', rtt_ms = 200, ticks = { rate_hz = 5, bytes = 100 } }]";
        let mut scenario = Scenario::new(0, Workload::parse(text).unwrap(), 100);
        (scenario.router_count, scenario.routing_lag) = (router_count, millis(300));
        scenario.workload.connection.idle_timeout = millis(5_000);
        scenario.workload.connection.keep_alive_interval = millis(0);
        for index in 1..router_count {
            let disconnect = Action::DisconnectRouter(index);
            scenario.add_action(Trigger::Time(millis(3_000)), disconnect);
        }
        scenario.add_action(Trigger::Time(millis(10_000)), Action::Connect(1));
        run_lossless(&scenario);
    }
}
