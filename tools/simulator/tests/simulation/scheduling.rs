//! Workers that are behind share their time by connection, and move connections to other workers.

use quic_handoff_load::ClientSummary;
use quic_handoff_simulator::{Ingress, Member};

use super::overload::slow_down_node;
use super::*;

/// Players send 20 messages a second, and the other clients at least three times or under half of that.
const PLAYER_CLASS: &str = r#"
    [[class]]
    name = "player"
    share = 40
    rtt_ms = [10, 40]
    echo = { rate_hz = 20, request_bytes = [40, 90], response_bytes = [150, 500] }
"#;

/// 40 players and `other_count` clients with the settings `other_class`, on node 1 of two.
fn create_mixed_site(seed: u64, other_count: usize, other_class: &str) -> Scenario {
    let text = format!(
        "{PLAYER_CLASS}\n[[class]]\nname = \"other\"\nshare = {other_count}\n{other_class}"
    );
    let mut workload = Workload::parse(&text).unwrap();
    workload.connection.mean_lifetime = None;
    let mut scenario = Scenario::new(seed, workload, 40 + other_count);
    scenario.ingress = Ingress::Direct;
    scenario
}

fn at_millis(time_ms: u64) -> Trigger {
    Trigger::Time(millis(time_ms))
}

/// The players, and the other clients.
fn partition_clients(outcome: &Outcome) -> (Vec<&ClientSummary>, Vec<&ClientSummary>) {
    let mut counts: Vec<_> = (outcome.clients.iter().map(|it| it.counters.messages_sent)).collect();
    counts.sort_unstable();
    let median = counts[counts.len() / 2];
    let clients = outcome.clients.iter();
    let groups: (Vec<_>, _) =
        clients.partition(|it| it.counters.messages_sent.abs_diff(median) < median / 2);
    assert_eq!(groups.0.len(), 40);
    groups
}

fn find_max_stall(clients: &[&ClientSummary]) -> Duration {
    clients.iter().filter_map(|it| it.stall).max().unwrap()
}

fn count_lost_datagrams<'a>(clients: impl IntoIterator<Item = &'a ClientSummary>) -> u64 {
    (clients.into_iter().map(|it| it.counters.datagrams_lost)).sum()
}

#[test]
fn players_do_not_wait_behind_downloads_and_neither_does_the_drain() {
    let class = "rtt_ms = 100\ntransfer = { request_bytes = 16, response_bytes = 100_000_000 }";
    let mut scenario = create_mixed_site(0, 30, class);
    scenario.checks_histories = false;
    scenario
        .add_action(START, slow_down_node(1, 60))
        .add_action(at_millis(2_000), Action::drain(1));
    let outcome = run_scenario(&scenario);
    let (stall, progress) = (
        find_max_stall(&partition_clients(&outcome).0),
        &outcome.drains[0].progress,
    );
    assert!(stall < millis(50), "{stall:?}");
    assert_eq!(progress.phase, DrainPhase::SafeToStop, "{progress:?}");
    assert_eq!(outcome.count_lost_connections(), 0);
}

/// The players need 70% of the core, which is more than their equal share, and the others 130%.
/// Their largest delay is the first round, before any demand is known.
#[test]
fn clients_that_cause_an_overload_bear_its_delay_and_its_losses() {
    for seed in 0..3 {
        let class = "rtt_ms = 20\ndatagrams = { rate_hz = 100, bytes = [40, 60] }";
        let mut scenario = create_mixed_site(seed, 24, class);
        scenario
            .add_action(at_millis(500), slow_down_node(1, 350))
            .add_action(at_millis(5_500), slow_down_node(1, 0));
        let outcome = run_scenario(&scenario);
        let (players, others) = partition_clients(&outcome);
        let stalls = [&players, &others].map(|it| find_max_stall(it));
        assert!(stalls[0] < millis(400), "seed {seed}: {stalls:?}");
        assert!(stalls[1] < millis(1_000), "seed {seed}: {stalls:?}");
        assert!(count_lost_datagrams(others) > 0);
        assert_eq!(outcome.count_lost_connections(), 0);
    }
}

/// Node 1 is about 60% busy with 50 clients that send only datagrams, which nobody retransmits.
fn create_datagram_site(seed: u64) -> Scenario {
    let text = r#"
        [[class]]
        name = "voice"
        rtt_ms = [10, 40]
        datagrams = { rate_hz = 50, bytes = [80, 160] }
    "#;
    let mut scenario = Scenario::new(seed, Workload::parse(text).unwrap(), 50);
    scenario.ingress = Ingress::Direct;
    scenario.add_action(START, slow_down_node(1, 120));
    scenario
}

fn pause_node(node: u16, duration_ms: u64) -> Action {
    let (member, duration) = (Member::Node(node), millis(duration_ms));
    Action::Pause { member, duration }
}

#[test]
fn backlog_of_a_pause_loses_no_datagram() {
    let mut scenario = create_datagram_site(0);
    scenario.min_duration = millis(5_000);
    scenario.add_action(at_millis(500), pause_node(1, 1_200));
    assert_eq!(count_lost_datagrams(&run_lossless(&scenario).clients), 0);
}

/// A pause of the target makes the source resume connections that had queued packets.
#[test]
fn queued_packets_follow_their_connections_through_handoffs_and_aborts() {
    for (seed, aborts) in [(0, false), (1, true)] {
        let mut scenario = create_datagram_site(seed);
        scenario
            .add_action(at_millis(500), pause_node(1, 250))
            .add_action(at_millis(750), Action::drain(1))
            .add_action(Trigger::SafeToStop(1), Action::kill(1));
        if aborts {
            scenario.add_action(at_step(Step::Prepared), pause_node(2, 150));
        }
        let outcome = run_lossless(&scenario);
        assert_eq!(outcome.drains[0].progress.aborted > 0, aborts);
        assert!(
            outcome.totals.max_held_bytes > 2_000,
            "{:?}",
            outcome.totals
        );
        assert_eq!(count_lost_datagrams(&outcome.clients), 0);
    }
}

/// Each of 8 connections takes 30% of a core. Most placements on four workers saturate one.
#[test]
fn hot_connections_spread_over_the_workers_and_then_stay() {
    let mut moved_seed_count = 0;
    for seed in 0..6 {
        let class = "rtt_ms = 20\ndatagrams = { rate_hz = 250, bytes = [80, 160] }";
        let mut scenario = create_mixed_site(seed, 8, class);
        (scenario.worker_count, scenario.checks_histories) = (4, false);
        scenario
            .add_action(START, slow_down_node(1, 400))
            .add_action(START, slow_down_node(2, 400))
            .add_action(at_millis(4_000), Action::drain(1));
        let outcome = run_scenario(&scenario);
        let list_freeze_times = outcome
            .log
            .lines()
            .filter(|it| it.ends_with("1 reaches frozen"));
        let parse_time = |line: &str| line.split_whitespace().next()?.parse::<u64>().ok();
        let times: Vec<_> = list_freeze_times.filter_map(parse_time).collect();
        let progress = &outcome.drains[0].progress;
        moved_seed_count += usize::from(times[0] < 2_000_000);
        assert!(
            !times.iter().any(|it| (2_000_000..4_000_000).contains(it)),
            "seed {seed}: {times:?}"
        );
        assert_eq!(
            (progress.phase, progress.returned),
            (DrainPhase::SafeToStop, 0),
            "seed {seed}: {progress:?}"
        );
        assert!(compute_max_stall(&outcome) < MAX_STALL, "seed {seed}");
    }
    assert!(moved_seed_count >= 3, "{moved_seed_count}");
}
