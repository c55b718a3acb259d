//! Generated scenarios.

use quic_handoff_simulator::{Coverage, generate_scenario, run_scenario};

use crate::run_passing;

#[test]
fn first_seeds_keep_every_promise() {
    for seed in 0..300 {
        run_passing(&generate_scenario(seed));
    }
}

/// Only seeds from 10,000 on race the clients' and the operator's actions against a copy.
#[test]
fn seeds_with_races_against_a_copy_keep_every_promise() {
    for seed in (10_000..10_360).filter(|seed| seed % 18 == 17) {
        run_passing(&generate_scenario(seed));
    }
}

#[test]
fn seed_replays_the_same_packets_at_the_same_times() {
    for seed in 0..30 {
        let [first, second] = [seed; 2].map(|seed| run_scenario(&generate_scenario(seed)));
        assert_eq!(
            (first.digest, first.log),
            (second.digest, second.log),
            "seed {seed}"
        );
    }
}

/// `quic-handoff simulate` prints the same table.
#[test]
#[ignore = "needs a release build"]
fn seeds_inject_each_kind_of_fault_at_each_step() {
    let mut coverage = Coverage::default();
    let is_complete = (0..20_000).any(|seed| {
        coverage.add_outcome(&run_scenario(&generate_scenario(seed)));
        coverage.counts.len() >= 33 && coverage.counts.values().all(|counts| !counts.contains(&0))
    });
    assert!(is_complete, "\n{coverage}");
}
