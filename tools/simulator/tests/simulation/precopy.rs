//! Large connections, whose buffers are copied before their freeze.

use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{
    Action, Direction, LinkConditions, Member, Scenario, Trigger, create_rooms_workload,
};

use crate::{at_step, create_drain, millis, run_lossless, run_passing};

/// Drains one download and one lossy upload, once their windows are open.
fn create_large_drain(seed: u64, download_mbit_s: u32, start_millis: u64) -> Scenario {
    let text = format!(
        r#"
        [[class]]
        name = "download"
        rtt_ms = 100
        downlink_mbit_s = {download_mbit_s}
        transfer = {{ request_bytes = 16, response_bytes = {} }}

        [[class]]
        name = "upload"
        rtt_ms = 100
        transfer = {{ request_bytes = 500_000, response_bytes = 16 }}
        impairment = {{ fraction = 1, loss_percent = 0.5 }}
        "#,
        download_mbit_s * 250_000
    );
    let mut scenario = create_drain(seed, Workload::parse(&text).unwrap(), 2);
    scenario.actions[0].0 = Trigger::Time(millis(start_millis));
    scenario
}

fn impair_peer_link(conditions: LinkConditions) -> Action {
    Action::ImpairLink {
        members: [Member::Node(1), Member::Node(2)],
        direction: Direction::Both,
        conditions,
        duration: millis(4000),
    }
}

#[test]
fn freeze_does_not_grow_with_the_buffers() {
    for (one_way_delay, mbit_s) in [(0, 1000), (0, 200), (15, 1000)] {
        let mut scenario = create_large_drain(0, 60, 1000);
        let link = impair_peer_link(LinkConditions {
            delay: millis(one_way_delay),
            mbit_s: Some(mbit_s),
            ..LinkConditions::default()
        });
        scenario.add_action(Trigger::Time(millis(0)), link);
        let progress = &run_lossless(&scenario).drains[0].progress;
        assert!(
            progress.max_snapshot_bytes > 1 << 20
                && progress.aborted == 0
                && progress.max_freeze_ms < 10.0 + 4.0 * one_way_delay as f64,
            "{one_way_delay} ms, {mbit_s} Mbit/s: {progress:?}"
        );
    }
}

#[test]
fn download_that_is_faster_than_the_peer_link_is_throttled_and_moves() {
    let mut scenario = create_large_drain(0, 60, 700);
    let link = impair_peer_link(LinkConditions {
        mbit_s: Some(40),
        ..LinkConditions::default()
    });
    scenario.add_action(Trigger::Time(millis(0)), link);
    let progress = &run_lossless(&scenario).drains[0].progress;
    assert!(
        progress.moved == 2 && progress.max_freeze_ms < 30.0,
        "{progress:?}"
    );
}

#[test]
fn copy_survives_loss_duplication_and_reordering() {
    for seed in 0..3 {
        let mut scenario = create_large_drain(seed, 8, 500);
        let link = impair_peer_link(LinkConditions {
            loss_rate: 0.05,
            duplication_rate: 0.1,
            jitter: millis(2),
            ..LinkConditions::default()
        });
        scenario.add_action(at_step(Step::CopySent), link);
        run_lossless(&scenario);
    }
}

/// A source that pauses at `Committed` gets RELEASE, and restores its snapshot from its own copy.
#[test]
fn pause_at_each_step_of_a_copied_connection_loses_nothing() {
    let later_steps = [Step::Frozen, Step::Prepared, Step::Committed];
    for (seed, step) in (0..).zip(Step::PRECOPY.into_iter().chain(later_steps)) {
        for node in [1, 2] {
            let mut scenario = create_large_drain(seed, 8, 500);
            scenario.workload.classes.truncate(1);
            scenario.client_count = 1;
            let (member, duration) = (Member::Node(node), millis(400));
            scenario.add_action(at_step(step), Action::Pause { member, duration });
            run_lossless(&scenario);
        }
    }
}

#[test]
fn copy_that_is_interrupted_leaves_the_connection_running() {
    let restart_target = Action::Kill {
        member: Member::Node(2),
        restart_after: Some(millis(50)),
    };
    let cut_link = Action::ImpairLink {
        members: [Member::Node(1), Member::Node(2)],
        direction: Direction::Both,
        conditions: LinkConditions::CUT,
        duration: millis(300),
    };
    for (seed, step) in (0..).zip(Step::PRECOPY) {
        for fault in [&restart_target, &cut_link, &Action::Undrain(1)] {
            let mut scenario = create_large_drain(seed, 8, 500);
            scenario.workload.classes.truncate(1);
            scenario.client_count = 1;
            scenario.allows_refusal = true;
            scenario.add_action(at_step(step), fault.clone());
            let outcome = run_passing(&scenario);
            let mut triggers = outcome.fired_actions.iter().map(|(trigger, _)| trigger);
            assert!(triggers.any(|trigger| matches!(trigger, Trigger::Step { .. })));
            assert_eq!(outcome.count_lost_connections(), 0, "{step:?}, {fault:?}");
        }
    }
}

/// Its members are encoded after the freeze, and the source restores them itself after a RELEASE.
#[test]
fn pause_at_each_step_of_a_large_room_loses_nothing() {
    let later_steps = [Step::OfferSent, Step::Prepared, Step::Committed];
    for (seed, step) in (0..).zip(Step::PRECOPY.into_iter().chain(later_steps)) {
        let mut workload = create_rooms_workload();
        let rooms = workload.rooms.as_mut().unwrap();
        (
            rooms.members.min,
            rooms.members.max,
            rooms.mean_membership_duration,
        ) = (40, 40, None);
        (rooms.speakers, rooms.chat_rate_hz) = (1, 0.1);
        let mut scenario = create_drain(seed, workload, 40);
        let member = Member::Node(if step.is_on_source() { 1 } else { 2 });
        let duration = millis(400);
        scenario.add_action(at_step(step), Action::Pause { member, duration });
        assert_eq!(run_lossless(&scenario).drains[0].progress.moved, 40);
    }
}
