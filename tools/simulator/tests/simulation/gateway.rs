//! The gateway on the nodes, with the backend's record as the application history.

use quic_handoff_handoff::Step;
use quic_handoff_simulator::{Action, Member, Scenario, create_mixed_workload, generate_scenario};

use crate::{at_step, create_drain, millis, run_lossless, run_passing};

pub fn generate_gateway_scenario(seed: u64) -> Scenario {
    let mut scenario = generate_scenario(seed);
    scenario.enable_gateway();
    scenario
}

#[test]
fn random_faults_keep_every_promise_at_the_backend() {
    for seed in (0..100).chain([4_988, 10_959]) {
        run_passing(&generate_gateway_scenario(seed));
    }
}

#[test]
fn sessions_survive_aborted_and_released_handoffs() {
    for (step, node, outcome) in [
        (Step::Prepared, 2, Step::Aborted),
        (Step::Committed, 1, Step::Released),
    ] {
        for seed in 0..10 {
            let mut scenario = create_drain(seed, create_mixed_workload(), 12);
            scenario.enable_gateway();
            let pause = Action::Pause {
                member: Member::Node(node),
                duration: millis(2000),
            };
            // The second action must fire, which shows that the handoff had this outcome.
            scenario
                .add_action(at_step(step), pause)
                .add_action(at_step(outcome), Action::Connect(1));
            run_lossless(&scenario);
        }
    }
}

#[test]
fn closed_connection_does_not_repeat_its_close_once_the_node_is_safe_to_stop() {
    run_passing(&generate_gateway_scenario(5_108_216));
}
