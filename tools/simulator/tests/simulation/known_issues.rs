//! Promises that do not hold yet. Each test asserts the promise, and is expected to fail.

use quic_handoff_load::Outcome::{Completed, Lost};
use quic_handoff_simulator::{Direction, LinkConditions, Member};

use super::overload::{
    DRAIN_TIME, count_timeouts_on_target_without_replies, create_site, run_rooms_with_slow_node,
    run_starved_source, slow_down_node, starve_node,
};
use super::*;

/// The source cannot know whether COMMIT arrived, so it must not resume the batch.
#[test]
#[should_panic(expected = "connections were lost although their source lives")]
fn known_issue_target_that_dies_after_ready_takes_its_batch() {
    let mut scenario = create_drain(0, create_echo_workload(), 20);
    scenario.node_count = 3;
    scenario.add_action(at_step(Step::ReadySent), Action::kill(2));
    let lost_count = run_passing(&scenario).count_lost_connections();
    assert!(
        lost_count == 0,
        "{lost_count} connections were lost although their source lives"
    );
}

/// The source needs longer for a handoff's messages than the target waits for them.
#[test]
#[should_panic(expected = "connections were closed although the peers are idle")]
fn known_issue_sigterm_of_a_starved_source_closes_connections() {
    let closed_count = run_starved_source(3, Action::Terminate(1)).drains[0]
        .progress
        .closed;
    assert!(
        closed_count == 0,
        "{closed_count} connections were closed although the peers are idle"
    );
}

#[test]
fn starved_source_takes_connections_back_from_a_target_without_replies() {
    for seed in 0..4 {
        let timeout_count = count_timeouts_on_target_without_replies(seed, 6);
        assert!(
            timeout_count == 0,
            "seed {seed}: {timeout_count} connections timed out on a target without replies"
        );
    }
}

/// The source needs longer than that to forward the client packets that have queued up.
#[test]
#[should_panic(expected = "the drain to idle peers took")]
fn known_issue_drain_of_a_starved_source_exceeds_10_seconds() {
    let elapsed_ms = run_starved_source(6, Action::drain(1)).drains[0]
        .progress
        .elapsed_ms;
    assert!(
        elapsed_ms <= 10_000.0,
        "the drain to idle peers took {elapsed_ms} ms"
    );
}

/// The peer's share of a core just fits the clients, and the first arrivals overload it.
#[test]
#[should_panic(expected = "connections moved back and forth during SIGTERM")]
fn known_issue_sigterm_moves_connections_back_from_a_peer_that_they_fit() {
    for seed in 0..24 {
        let mut scenario = create_site(seed, 2, 18);
        scenario
            .add_action(START, starve_node(2, 30))
            .add_action(DRAIN_TIME, Action::Terminate(1));
        let returned_count = run_scenario(&scenario).drains[0].progress.returned;
        assert!(
            returned_count == 0,
            "seed {seed}: {returned_count} connections moved back and forth during SIGTERM"
        );
    }
}

/// The only target is idle, and gets `percent` of its core. The clients need 65% of one.
fn run_drain_to_starved_target(percent: u32) -> Outcome {
    let mut scenario = create_site(0, 2, 50);
    scenario
        .add_action(START, starve_node(2, percent))
        .add_action(DRAIN_TIME, Action::drain(1));
    run_scenario(&scenario)
}

#[test]
#[should_panic(expected = "connections moved to a target without room for the drain")]
fn known_issue_idle_target_announces_more_than_its_share_of_a_core() {
    let progress = &run_drain_to_starved_target(40).drains[0].progress;
    let moved_count = progress.moved + progress.returned;
    assert!(
        moved_count == 0,
        "{moved_count} connections moved to a target without room for the drain"
    );
}

#[test]
#[should_panic(expected = "the starved target stalled a client")]
fn known_issue_first_connections_on_a_starved_target_stall() {
    let stall = compute_max_stall(&run_drain_to_starved_target(4));
    assert!(
        stall <= MAX_STALL,
        "the starved target stalled a client for {stall:?}"
    );
}

/// The simulator has no scheduler. The target's loss of its core, once 20 batches have arrived, stands
/// for the connector's threads, whose work no node measures.
#[test]
#[should_panic(expected = "threads that compete with the gateway's target stalled a client")]
fn known_issue_gateway_drain_stalls_clients_when_other_threads_take_the_targets_core() {
    let mut scenario = create_site(0, 2, 40);
    scenario.enable_gateway();
    let arrival = Trigger::Step {
        node: 2,
        step: Step::Activated,
        skip_count: 20,
    };
    let contention = Action::Starve {
        node: 2,
        percent: 20,
        duration: millis(700),
    };
    for action in [Action::drain(1), contention.clone()] {
        let mut control = scenario.clone();
        control.add_action(DRAIN_TIME, action.clone());
        let stall = compute_max_stall(&run_scenario(&control));
        assert!(stall <= MAX_STALL, "{action:?} alone stalls {stall:?}");
    }
    scenario
        .add_action(DRAIN_TIME, Action::drain(1))
        .add_action(arrival, contention);
    let stall = compute_max_stall(&run_scenario(&scenario));
    assert!(
        stall <= MAX_STALL,
        "threads that compete with the gateway's target stalled a client for {stall:?}"
    );
}

#[test]
fn joins_succeed_on_a_worker_that_is_seconds_behind() {
    let clients = (0..4).flat_map(|seed| run_rooms_with_slow_node(seed, 5_000).clients);
    let failure_count: u64 = clients.map(|client| client.counters.failed_joins).sum();
    assert!(
        failure_count == 0,
        "{failure_count} joins failed while a worker was seconds behind"
    );
}

/// The source's replies reach the router 480 ms late, until after the clients have closed.
fn count_datagram_losses_behind_delay(is_drained: bool) -> u64 {
    let mut workload = Workload::reference();
    workload.classes.retain(|class| class.name == "competitive");
    workload.connection.mean_lifetime = None;
    let mut scenario = Scenario::new(0, workload, 100);
    let delay = Action::ImpairLink {
        members: [Member::Node(1), Member::Router(0)],
        direction: Direction::Outbound,
        conditions: LinkConditions {
            delay: millis(480),
            ..LinkConditions::default()
        },
        duration: millis(6_000),
    };
    let close = Action::Close {
        clients: 0..100,
        is_graceful: true,
    };
    scenario
        .add_action(Trigger::Time(millis(1_900)), delay)
        .add_action(Trigger::Time(millis(3_500)), close);
    if is_drained {
        scenario.add_action(Trigger::Time(millis(2_000)), Action::drain(1));
    }
    let clients = run_passing(&scenario).clients;
    assert!(clients.iter().all(|client| client.outcome == Completed));
    (clients.iter().map(|client| client.counters.datagrams_lost)).sum()
}

#[test]
#[should_panic(expected = "DATAGRAM frames were lost only because of the drain")]
fn known_issue_replies_that_the_target_overtakes_are_discarded() {
    assert_eq!(count_datagram_losses_behind_delay(false), 0);
    let lost_count = count_datagram_losses_behind_delay(true);
    assert!(
        lost_count == 0,
        "{lost_count} DATAGRAM frames were lost only because of the drain"
    );
}

#[test]
fn busy_node_drains_to_an_empty_starved_target_that_fits_its_clients() {
    assert_starved_target_takes_all(true);
}

/// The target has half of the clients, and so knows its share of a core.
#[test]
#[should_panic(expected = "a drain that fits its starved target was refused")]
fn known_issue_drain_that_fits_a_starved_target_is_refused() {
    assert_starved_target_takes_all(false);
}

/// All clients need 90% of a core on the source. They cost a seventh of that on the target, which
/// stands for its larger batches. With `is_concentrated`, the source has them all.
fn assert_starved_target_takes_all(is_concentrated: bool) {
    let create_starved_site = |seed, node| {
        let mut scenario = create_site(seed, 2, 70);
        scenario
            .add_action(START, starve_node(node, 25))
            .add_action(Trigger::Time(millis(1)), slow_down_node(node, 40));
        scenario
    };
    for seed in 0..4 {
        let mut control = create_starved_site(seed, 1);
        control.add_action(DRAIN_TIME, Action::Cordon(2));
        assert_stall_is_bounded(&control, &run_lossless(&control));

        let mut scenario = create_starved_site(seed, 2);
        scenario.is_concentrated = is_concentrated;
        let outcome = run_scenario(scenario.add_action(DRAIN_TIME, Action::drain(1)));
        assert_eq!(outcome.count_lost_connections(), 0);
        let progress = &outcome.drains[0].progress;
        let lacks_room =
            (progress.reasons.iter()).any(|it| it.contains("the targets have room for"));
        assert!(
            !lacks_room,
            "seed {seed}: a drain that fits its starved target was refused: {progress:?}"
        );
    }
}

/// Node 1, whose clients need 90% of a core, pauses for 1.3 s, and gets 30% of its core until 5 s. The
/// simulator has no receive buffer, so a cut stands for its overflow. 8 clients have an outage of 500 ms.
fn count_timeouts_after_pause_at_peak(rebinds: bool) -> usize {
    let mut scenario = create_site(0, 3, 70);
    let pause = Action::Pause {
        member: Member::Node(1),
        duration: millis(1_300),
    };
    let contention = Action::Starve {
        node: 1,
        percent: 30,
        duration: millis(5_000),
    };
    let overflow = Action::ImpairLink {
        members: [Member::Router(0), Member::Node(1)],
        direction: Direction::Outbound,
        conditions: LinkConditions::CUT,
        duration: millis(300),
    };
    let outage = Action::CutClients {
        clients: 0..8,
        direction: Direction::Both,
        duration: millis(500),
        rebinds,
    };
    for (delay_ms, action) in [
        (0, pause),
        (0, contention),
        (1_000, overflow),
        (1_000, outage),
    ] {
        scenario.add_action(DRAIN_TIME, action.delay_by(millis(delay_ms)));
    }
    let clients = run_scenario(&scenario).clients;
    let timeout = Lost("timed out".to_owned());
    clients.iter().filter(|it| it.outcome == timeout).count()
}

/// The owner reads its backlog in order, and replies to the old addresses until the idle timeout.
#[test]
#[should_panic(expected = "clients with new addresses timed out behind their owner's backlog")]
fn known_issue_client_that_changes_its_address_times_out_after_a_pause_at_peak() {
    assert_eq!(count_timeouts_after_pause_at_peak(false), 0);
    let timeout_count = count_timeouts_after_pause_at_peak(true);
    assert!(
        timeout_count == 0,
        "{timeout_count} clients with new addresses timed out behind their owner's backlog"
    );
}
