//! Scenarios whose fault strikes at an exact protocol step.

use std::time::Duration;

use quic_handoff_handoff::Step;
use rand::RngExt;

use super::{Builder, DRAIN_DELAY, TARGET, milliseconds};
use crate::plan::NodeAction::{
    self, DropPackets, Kill, Pause, Start, Terminate, Wait, WaitForStep,
};
use crate::plan::{ClientAction, Directions, DrainOutcome, Peers, SOURCE, Script};

const SOURCE_STEPS: [Step; 8] = [
    Step::BeforeFreeze,
    Step::Frozen,
    Step::OfferSent,
    Step::ReadyReceived,
    Step::Committed,
    Step::CommitSent,
    Step::DoneReceived,
    Step::Aborted,
];
const TARGET_STEPS: [Step; 6] = [
    Step::OfferReceived,
    Step::Prepared,
    Step::ReadySent,
    Step::CommitReceived,
    Step::Activated,
    Step::Released,
];

/// Longer than the READY and COMMIT timeouts, and shorter than failure detection.
const SHORT_OUTAGE: Duration = milliseconds(400);
/// Longer than failure detection, and well within the clients' idle timeout.
const MEDIUM_OUTAGE: Duration = milliseconds(1300);
/// Longer than the clients' idle timeout.
const LONG_OUTAGE: Duration = milliseconds(7000);

/// Adds a script that runs `actions` on the node that reaches `step`, while it is there.
fn add_fault_at_step(builder: &mut Builder, step: Step, actions: &[NodeAction]) {
    let mut skip_count = builder.random.random_range(0..=1);
    // A node aborts or releases a batch only when its peer is late.
    match step {
        Step::Aborted => builder.add_script(
            TARGET,
            [wait_for_first(Step::Prepared), Pause(SHORT_OUTAGE)],
        ),
        Step::Released => {
            builder.add_script(
                SOURCE,
                [wait_for_first(Step::Committed), Pause(MEDIUM_OUTAGE)],
            );
        }
        _ => {}
    }
    if matches!(step, Step::Aborted | Step::Released) {
        skip_count = 0;
    }
    let server_id = if SOURCE_STEPS.contains(&step) {
        SOURCE
    } else {
        TARGET
    };
    builder.add_script(
        server_id,
        [&[WaitForStep { step, skip_count }], actions].concat(),
    );
}

fn wait_for_first(step: Step) -> NodeAction {
    WaitForStep {
        step,
        skip_count: 0,
    }
}

/// Every batch goes to [`TARGET`], if that survives, so that the fault hits a batch between the two.
fn add_drain_for_step(builder: &mut Builder, expected: DrainOutcome) {
    builder.add_drain(SOURCE, DRAIN_DELAY, &[TARGET], expected);
}

fn list_successful_steps() -> Vec<Step> {
    let steps = Step::ALL.into_iter();
    steps
        .filter(|step| !matches!(step, Step::Aborted | Step::Released))
        .collect()
}

pub(super) fn pause_source(builder: &mut Builder) {
    let step = builder.select_variant(&SOURCE_STEPS);
    let duration = builder.select_variant(&[SHORT_OUTAGE, MEDIUM_OUTAGE, LONG_OUTAGE]);
    add_fault_at_step(builder, step, &[Pause(duration)]);
    builder.add_source_drain(&[]);
    // The clients' first packets in the new key phase arrive around the freeze.
    let delay = DRAIN_DELAY - milliseconds(builder.random.random_range(0..30));
    let actions = vec![ClientAction::Wait(delay), ClientAction::UpdateKeys];
    builder.plan.scripts.push(Script::Clients(actions));
}

pub(super) fn kill_source(builder: &mut Builder) {
    let step = builder.select_variant(&SOURCE_STEPS);
    let downtime = builder.select_randomly(&[Duration::ZERO, MEDIUM_OUTAGE]);
    add_fault_at_step(builder, step, &[Kill, Wait(downtime), Start]);
    builder.add_drain(SOURCE, DRAIN_DELAY, &[], DrainOutcome::Any);
}

pub(super) fn fail_target_before_ready(builder: &mut Builder) {
    // A second worker could already have sent a READY.
    builder.plan.worker_count = 1;
    let step = builder.select_variant(&[Step::OfferReceived, Step::Prepared]);
    let isolation = cut_links(Peers::All, Directions::Both, MEDIUM_OUTAGE);
    let fault = builder.select_variant(&[Kill, Pause(MEDIUM_OUTAGE), isolation]);
    builder.add_script(TARGET, [wait_for_first(step), fault]);
    builder.add_source_drain(&[]);
}

pub(super) fn pause_target(builder: &mut Builder) {
    let step = builder.select_variant(&TARGET_STEPS);
    let duration = builder.select_variant(&[SHORT_OUTAGE, MEDIUM_OUTAGE, LONG_OUTAGE]);
    add_fault_at_step(builder, step, &[Pause(duration)]);
    builder.add_source_drain(if step == Step::Released {
        &[TARGET]
    } else {
        &[]
    });
}

pub(super) fn kill_target(builder: &mut Builder) {
    let step = builder.select_variant(&TARGET_STEPS);
    let downtime = builder.select_randomly(&[Duration::ZERO, MEDIUM_OUTAGE]);
    add_fault_at_step(builder, step, &[Kill, Wait(downtime), Start]);
    if step == Step::Released {
        add_drain_for_step(builder, DrainOutcome::Any);
    } else {
        builder.add_source_drain(&[]);
    }
}

pub(super) fn interrupt_copy(builder: &mut Builder) {
    builder.plan.traffic.classes = include_str!("../../workloads/bulk-beside-voice.toml");
    let step = builder.select_variant(&Step::PRECOPY);
    let (server_id, peer) = match step.is_on_source() {
        true => (SOURCE, TARGET),
        false => (TARGET, SOURCE),
    };
    let cut = cut_links(Peers::Node(peer), Directions::Both, MEDIUM_OUTAGE);
    let restart = vec![Kill, Wait(MEDIUM_OUTAGE), Start];
    let fault = builder.select_variant(&[vec![Pause(SHORT_OUTAGE)], vec![cut], restart]);
    let expected = match fault[0] {
        Kill => DrainOutcome::Any,
        _ => DrainOutcome::SafeToStop,
    };
    builder.add_script(server_id, [vec![wait_for_first(step)], fault].concat());
    builder.add_drain(SOURCE, DRAIN_DELAY * 4, &[TARGET], expected);
}

pub(super) fn terminate_target(builder: &mut Builder) {
    add_fault_at_step(builder, Step::ReadySent, &[Terminate]);
    builder.add_source_drain(&[]);
}

pub(super) fn cut_peer_link(builder: &mut Builder) {
    let step = builder.select_variant(&list_successful_steps());
    let peer = if SOURCE_STEPS.contains(&step) {
        TARGET
    } else {
        SOURCE
    };
    let directions = builder.select_variant(&Directions::ALL);
    let duration = builder.select_randomly(&[MEDIUM_OUTAGE, LONG_OUTAGE]);
    add_fault_at_step(
        builder,
        step,
        &[cut_links(Peers::Node(peer), directions, duration)],
    );
    add_drain_for_step(builder, DrainOutcome::SafeToStop);
}

pub(super) fn isolate_node(builder: &mut Builder) {
    let step = builder.select_variant(&list_successful_steps());
    let directions = builder.select_randomly(&Directions::ALL);
    let duration = builder.select_randomly(&[SHORT_OUTAGE, MEDIUM_OUTAGE, LONG_OUTAGE]);
    add_fault_at_step(
        builder,
        step,
        &[cut_links(Peers::All, directions, duration)],
    );
    builder.add_source_drain(&[]);
}

fn open_handshakes(builder: &mut Builder) {
    let traffic = &mut builder.plan.traffic;
    traffic.classes = include_str!("../../workloads/handshakes.toml");
    traffic.mean_lifetime /= 30;
    traffic.abandoned_handshakes = 0.1;
}

pub(super) fn move_handshakes(builder: &mut Builder) {
    open_handshakes(builder);
    builder.add_source_drain(&[]);
    builder.restart_source_after_drain();
}

pub(super) fn fail_among_handshakes(builder: &mut Builder) {
    open_handshakes(builder);
    let step = builder.select_variant(&[&SOURCE_STEPS[..], &TARGET_STEPS].concat());
    let actions = builder.select_variant(&[
        vec![Pause(SHORT_OUTAGE)],
        vec![Kill, Start],
        vec![cut_links(Peers::All, Directions::Both, SHORT_OUTAGE)],
    ]);
    add_fault_at_step(builder, step, &actions);
    add_drain_for_step(builder, DrainOutcome::Any);
}

fn cut_links(peers: Peers, directions: Directions, duration: Duration) -> NodeAction {
    DropPackets {
        peers,
        directions,
        percent: 100,
        duration,
    }
}
