//! Connection ID formats for external balancers, and QUIC-LB config rotation.

use quic_handoff_handoff::Step;
use quic_handoff_routing::IdFormat;
use quic_handoff_simulator::{Action, Ingress, Scenario, Trigger, run_scenario};

use crate::{
    START, assert_stall_is_bounded, at_step, create_drain, create_echo_workload, millis,
    run_lossless, run_passing,
};

/// The checker cannot read connection keys in this format, so the clients check the run.
#[test]
fn balancer_that_reads_plaintext_server_ids_follows_a_drain() {
    let mut scenario = create_drain(0, create_echo_workload(), 30);
    (scenario.ingress, scenario.router_count) = (Ingress::Ecmp, 0);
    (scenario.id_format, scenario.node_count) = (IdFormat::Katran, 4);
    let outcome = run_scenario(&scenario);
    assert_eq!(outcome.count_lost_connections(), 0);
    assert_eq!(outcome.drains[0].progress.moved, 30);
    assert_stall_is_bounded(&scenario, &outcome);
    // Each client sends over 100 packets. Only those of one round trip reach a wrong node.
    let counts = outcome.report.counts;
    assert!(counts.redirected_packets < 30 * 10, "{counts:?}");
}

fn create_old_config_removal() -> Scenario {
    let mut scenario = Scenario::new(0, create_echo_workload(), 4);
    scenario.add_action(Trigger::Time(millis(1000)), Action::RemoveOldIdConfig);
    scenario
}

#[test]
fn config_rotation_replaces_every_id_before_the_old_config_is_removed() {
    let mut scenario = create_old_config_removal();
    scenario
        .add_action(START, Action::ActivateNewIdConfig(1))
        .add_action(Trigger::Time(millis(1200)), Action::drain(1));
    assert_eq!(run_lossless(&scenario).totals.invalid_packet_count, 0);
}

#[test]
fn removing_a_config_that_is_in_use_discards_packets() {
    let outcome = run_scenario(&create_old_config_removal());
    assert!(outcome.totals.invalid_packet_count > 0);
}

#[test]
fn connection_that_is_frozen_during_a_config_rotation_gets_new_ids_after_an_abort() {
    let mut scenario = create_old_config_removal();
    scenario
        .add_action(START, Action::drain(1))
        .add_action(at_step(Step::Frozen), Action::kill(2))
        .add_action(at_step(Step::OfferSent), Action::ActivateNewIdConfig(1))
        .add_action(at_step(Step::Aborted), Action::Undrain(1));
    assert_eq!(run_passing(&scenario).totals.invalid_packet_count, 0);
}
