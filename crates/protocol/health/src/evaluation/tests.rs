use super::TargetState::{Failed, Suspect, Unverified, Usable, Verified};
use super::*;
use crate::policy::POLICY;
use crate::stats::TrialStats;

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn create_delivery(delivered_count: u32, lost_count: u32) -> Delivery {
    Delivery {
        delivered_count,
        lost_count,
    }
}

fn create_clean_probes(round_trip_ms: u64) -> ProbeStats {
    ProbeStats {
        relay: Some(([192, 0, 2, 1], 7000).into()),
        round_trip: millis(round_trip_ms),
        verified_at: Some(Instant::default()),
        has_answer: true,
        deliveries: [create_delivery(8, 0); 2],
        ..ProbeStats::default()
    }
}

fn evaluate_probes(probes: &[ProbeStats]) -> TargetState {
    let evidence = Evidence {
        probes: Some(probes),
        ..Evidence::default()
    };
    evaluate_target(&POLICY, &evidence, &Baseline::default())
}

fn evaluate_arrivals(arrivals: ArrivalStats, baseline: &Baseline<'_>) -> TargetState {
    let evidence = Evidence {
        probes: Some(&[]),
        arrivals,
        ..Evidence::default()
    };
    evaluate_target(&POLICY, &evidence, baseline)
}

fn create_arrivals(confirmed_count: u64, trials: TrialStats) -> ArrivalStats {
    ArrivalStats {
        confirmed_count,
        trials,
        ..ArrivalStats::default()
    }
}

#[test]
fn timeouts_of_a_silent_worker_follow_the_round_trip() {
    let evaluate = |round_trip_ms, silence_ms| {
        evaluate_probes(&[ProbeStats {
            worker_silence: millis(silence_ms),
            ..create_clean_probes(round_trip_ms)
        }])
    };
    assert_eq!([evaluate(1, 50), evaluate(1, 100)], [Verified, Unverified]);
    assert!(matches!(evaluate(1, 2_000), Failed(Fault::Unreachable(..))));
    assert_eq!(
        [evaluate(300, 800), evaluate(300, 3_000)],
        [Verified, Unverified]
    );
}

#[test]
fn relay_that_is_silent_or_far_slower_than_the_others_is_left_out() {
    let unanswered = ProbeStats {
        verified_at: None,
        ..create_clean_probes(1)
    };
    for (relay, expected) in [
        (unanswered, Unverified),
        (
            ProbeStats {
                relay_silence: millis(300),
                ..unanswered
            },
            Verified,
        ),
        (
            ProbeStats {
                round_trip: millis(900),
                ..unanswered
            },
            Verified,
        ),
    ] {
        assert_eq!(evaluate_probes(&[create_clean_probes(1), relay]), expected);
    }
}

#[test]
fn only_recent_probes_verify_a_target() {
    let evidence = Evidence {
        probes: Some(&[create_clean_probes(1)]),
        ..Evidence::default()
    };
    let baseline = Baseline {
        min_probe_time: Instant::from_micros(1),
        ..Baseline::default()
    };
    assert_eq!(evaluate_target(&POLICY, &evidence, &baseline), Usable);
}

#[test]
fn probe_loss_counts_only_if_it_lasts_and_the_source_does_not_share_it() {
    let evaluate = |source_lost_count, duration_ms| {
        evaluate_probes(&[ProbeStats {
            deliveries: [create_delivery(30, 30); 2],
            source_delivery: create_delivery(60 - source_lost_count, source_lost_count),
            loss_duration: millis(duration_ms),
            ..create_clean_probes(1)
        }])
    };
    assert!(matches!(evaluate(0, 300), Failed(Fault::ProbeLoss(_, 50))));
    assert_eq!([evaluate(0, 100), evaluate(24, 300)], [Suspect, Verified]);
}

#[test]
fn lost_answers_count_only_on_the_path_of_the_replies() {
    for has_reply_path in [false, true] {
        let state = evaluate_probes(&[ProbeStats {
            deliveries: [create_delivery(60, 0), create_delivery(20, 40)],
            has_reply_path,
            source_delivery: create_delivery(60, 0),
            loss_duration: millis(300),
            ..create_clean_probes(1)
        }]);
        assert_eq!(matches!(state, Failed(_)), has_reply_path, "{state:?}");
    }
}

#[test]
fn lost_replies_fail_a_target_only_if_rechecks_lose_more_than_other_nodes() {
    let (lossy, clean, none) = (
        create_delivery(24, 24),
        create_delivery(16, 0),
        Delivery::default(),
    );
    let create = |recheck_delivery, source_delivery| {
        create_arrivals(
            48,
            TrialStats {
                first_delivery: lossy,
                recheck_delivery,
                source_delivery,
                ..TrialStats::default()
            },
        )
    };
    let alone = Baseline::default();
    let fault = Fault::ReplyLoss(50);
    assert_eq!(evaluate_arrivals(create(none, none), &alone), Suspect);
    assert_eq!(evaluate_arrivals(create(clean, none), &alone), Verified);
    assert_eq!(
        evaluate_arrivals(create(lossy, clean), &alone),
        Failed(fault)
    );
    let very_lossy = create_delivery(16, 24);
    assert_eq!(
        evaluate_arrivals(create(lossy, very_lossy), &alone),
        Verified
    );
    let other = TrialStats {
        first_delivery: very_lossy,
        ..TrialStats::default()
    };
    let baseline = Baseline {
        other_targets: &[create_arrivals(40, other)],
        ..alone
    };
    assert_eq!(evaluate_arrivals(create(lossy, none), &baseline), Verified);
}

#[test]
fn failures_count_only_with_a_second_trial_or_a_simultaneous_control() {
    for (reproduced_failure_count, controlled_failure_count, other_failure_count, expected) in [
        (0, 0, 0, false),
        (0, 8, 8, false),
        (0, 8, 0, true),
        (1, 0, 8, true),
    ] {
        let trials = TrialStats {
            consecutive_failure_counts: [8, 0],
            failure_count: 8,
            reproduced_failure_count,
            controlled_failure_count,
            ..TrialStats::default()
        };
        let other = TrialStats {
            failure_count: other_failure_count,
            ..TrialStats::default()
        };
        let baseline = Baseline {
            other_targets: &[create_arrivals(40, other)],
            ..Baseline::default()
        };
        let state = evaluate_arrivals(create_arrivals(0, trials), &baseline);
        assert_eq!(
            state == Failed(Fault::UnreachedClients(8)),
            expected,
            "{trials:?}"
        );
    }
}

#[test]
fn three_failures_fail_a_confirmed_target_only_in_a_family_that_it_has_never_reached() {
    for (reached_count, failure_count, expected) in [(0, 3, true), (0, 2, false), (1, 3, false)] {
        let trials = TrialStats {
            reached_counts: [100, reached_count],
            consecutive_failure_counts: [0, failure_count],
            failure_count,
            reproduced_failure_count: 1,
            ..TrialStats::default()
        };
        let state = evaluate_arrivals(create_arrivals(100, trials), &Baseline::default());
        assert_eq!(matches!(state, Failed(_)), expected, "{trials:?}");
    }
}

#[test]
fn refused_logins_fail_no_target() {
    for (closed_count, open_count, source_close_count, is_final, expected) in [
        (4, 0, 0, false, false),
        (13, 3, 0, true, false),
        (16, 0, 10, false, false),
        (16, 0, 0, false, true),
        (2, 0, 0, true, true),
        (60, 40, 0, false, true),
        (100, 0, 10_000, false, true),
    ] {
        let arrivals = ArrivalStats {
            closed_count,
            pending_count: open_count,
            ..ArrivalStats::default()
        };
        let baseline = Baseline {
            source_close_count,
            is_final,
            ..Baseline::default()
        };
        let state = evaluate_arrivals(arrivals, &baseline);
        assert_eq!(
            state == Failed(Fault::Closes(closed_count)),
            expected,
            "{arrivals:?}"
        );
    }
}

#[test]
fn closes_after_input_fail_a_target_only_if_many_addresses_share_them() {
    for (closing_client_mask, expected) in [(0x01, false), (0x7f, false), (0xff, true)] {
        let arrivals = ArrivalStats {
            closed_after_input_count: 700,
            closing_client_mask,
            ..ArrivalStats::default()
        };
        let state = evaluate_arrivals(arrivals, &Baseline::default());
        assert_eq!(matches!(state, Failed(_)), expected);
    }
}
