//! The serial of a connection ID, from which other members infer the process that issued it.

use quic_handoff_types::WorkerId;

use crate::Incarnation;
use crate::table::mix_bits;

/// How many IDs `worker` had issued before the one with `serial`, in the process `issuer`.
pub fn compute_serial_index(issuer: Incarnation, worker: WorkerId, serial: u32) -> u32 {
    serial.wrapping_sub(compute_first_serial(issuer, worker.index))
}

/// All releases must compute the same result.
pub(crate) fn compute_first_serial(incarnation: Incarnation, worker_index: u8) -> u32 {
    mix_bits(incarnation.0 ^ u64::from(worker_index)) as u32
}
