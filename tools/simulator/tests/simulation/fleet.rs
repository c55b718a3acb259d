//! Rollouts in sites that are large enough to follow a feed.

use quic_handoff_load::Outcome::Completed;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{Action, Ingress, Member, Scenario, Trigger};

use crate::{START, compute_max_stall, millis, run_passing};

const WORKLOAD: &str = r#"
    [[class]]
    name = "player"
    rtt_ms = 20
    echo = { rate_hz = 5, request_bytes = 50, response_bytes = 100 }
"#;

/// Drains, kills and restarts every node, a tenth of them at a time.
fn assert_rollout_keeps_promises(node_count: u16, client_count: usize) {
    for (ingress, router_count) in [(Ingress::Direct, 2), (Ingress::Ecmp, 0)] {
        let mut scenario = Scenario::new(1, Workload::parse(WORKLOAD).unwrap(), client_count);
        (scenario.ingress, scenario.router_count) = (ingress, router_count);
        (scenario.node_count, scenario.worker_count) = (node_count, 1);
        (scenario.is_concentrated, scenario.routing_lag) = (false, millis(500));
        let group_size = node_count / 10;
        for node in 1..=node_count {
            let drain = Action::drain(node);
            match node.saturating_sub(group_size) {
                0 => scenario.add_action(START, drain),
                previous => {
                    scenario.add_action(Trigger::SafeToStop(previous), drain.delay_by(millis(400)))
                }
            };
            let restart = Action::Kill {
                member: Member::Node(node),
                restart_after: Some(millis(100)),
            };
            scenario.add_action(Trigger::SafeToStop(node), restart);
        }
        let outcome = run_passing(&scenario);
        let durations = outcome
            .drains
            .iter()
            .map(|it| it.progress.safe_to_stop_ms.unwrap());
        println!(
            "{ingress:?}: {} handoffs, longest drain {} ms, longest stall {:?}",
            outcome
                .drains
                .iter()
                .map(|it| it.progress.moved)
                .sum::<u64>(),
            durations.fold(0.0, f64::max),
            compute_max_stall(&outcome)
        );
        assert_eq!(outcome.drains.len(), usize::from(node_count));
        assert!(outcome.clients.iter().all(|it| it.outcome == Completed));
    }
}

#[test]
fn rollout_to_70_nodes_loses_nothing() {
    assert_rollout_keeps_promises(70, 210);
}

#[test]
#[ignore = "needs minutes of CPU time"]
fn rollout_to_400_nodes_loses_nothing() {
    assert_rollout_keeps_promises(400, 8_000);
}
