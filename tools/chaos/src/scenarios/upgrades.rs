//! In-place upgrades of the node that holds the connections.

use std::time::Duration;

use quic_handoff_handoff::Step;

use super::{Builder, DRAIN_DELAY, milliseconds};
use crate::node_upgrade::{UpgradeFault, UpgradeStep};
use crate::plan::Script;

/// Shorter and longer than failure detection, and both too short to permit a loss.
const PAUSES: [Duration; 2] = [milliseconds(400), milliseconds(1300)];

pub(super) fn upgrade_node(builder: &mut Builder) {
    add_upgrade(builder, None);
}

pub(super) fn kill_process(builder: &mut Builder) {
    let fault = select_fault(builder, None);
    add_upgrade(builder, Some(fault));
}

pub(super) fn pause_process(builder: &mut Builder) {
    let pause = builder.select_variant(&PAUSES);
    let fault = select_fault(builder, Some(pause));
    add_upgrade(builder, Some(fault));
}

/// There are 14 steps with both processes, and 14 with only the new one: 42 variants.
fn select_fault(builder: &mut Builder, pause: Option<Duration>) -> UpgradeFault {
    let handoff_steps =
        (Step::ALL.into_iter()).filter(|step| !matches!(step, Step::Aborted | Step::Released));
    let steps = [UpgradeStep::InterimNodeReady]
        .into_iter()
        .chain(handoff_steps.clone().map(UpgradeStep::FirstDrain))
        .chain([UpgradeStep::OldNodeDrained, UpgradeStep::NewNodeReady])
        .chain(handoff_steps.map(UpgradeStep::SecondDrain))
        .chain([UpgradeStep::InterimNodeDrained]);
    let faults = steps.flat_map(|step| {
        [false, true].map(|hits_old_process| UpgradeFault {
            step,
            hits_old_process,
            pause,
        })
    });
    let faults = faults.filter(|fault| !fault.hits_old_process || fault.step.has_old_process());
    builder.select_variant(&faults.collect::<Vec<_>>())
}

fn add_upgrade(builder: &mut Builder, fault: Option<UpgradeFault>) {
    let delay = DRAIN_DELAY;
    (builder.plan.scripts).push(Script::UpgradeNode { delay, fault });
}
