//! The checks: a module for each promise.

mod delivery;
mod evidence;
mod forwarding;
mod packet_numbers;
mod single_sender;
mod stall;
mod survival;

pub(crate) use survival::check_in_doubt_count;

use crate::connection::Connection;
use crate::wire::Wire;
use crate::{Counts, Promise, Report, Run, Violation};

type Check = fn(&Run, &Connection, &mut Counts) -> Result<(), Violation>;

const CONNECTION_CHECKS: [(Promise, Check); 11] = [
    (Promise::P1, delivery::check_streams),
    (Promise::P1, delivery::check_replies),
    (Promise::P2, packet_numbers::check_uniqueness),
    (Promise::P3, single_sender::check_sender_order),
    (Promise::P3, single_sender::check_drained_node_is_silent),
    (Promise::P4, survival::check_outcome),
    (Promise::P4, survival::check_frames_are_well_formed),
    (Promise::P5, stall::check_stall),
    (Promise::P6, forwarding::check_acknowledgments),
    (Promise::Evidence, evidence::check_replies_were_captured),
    (
        Promise::Evidence,
        evidence::check_acknowledged_were_captured,
    ),
];

pub(crate) fn check_connection(run: &Run, connection: &Connection, report: &mut Report) {
    report.counts.connections += 1;
    for (promise, check) in CONNECTION_CHECKS {
        if let Err(violation) = check(run, connection, &mut report.counts) {
            let description = format!("{connection}: {}", violation.description);
            report.add_violation(promise, violation.time_us, description);
        }
    }
}

/// Runs the checks that span connections.
pub(crate) fn check_run(run: &Run, connections: &[Connection], wire: &Wire, report: &mut Report) {
    evidence::check_completeness(run, connections, report);
    survival::check_evictions(run, report);
    stall::check_drain_times(run, report);
    forwarding::check_undecryptable(run, connections, &wire.undecryptable, report);
}

fn fail(time_us: u64, description: String) -> Result<(), Violation> {
    Err(Violation {
        time_us,
        description,
    })
}
