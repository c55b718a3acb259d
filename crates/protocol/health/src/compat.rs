//! What release 0.1.1 needs from a REPORT, and what its own lacks.
//!
//! It ignores pairs of bytes after the entries that it asked for, so the loss mask needs no
//! negotiation. Its own REPORT has no mask, so its replies never seem lossy.

use bytes::{Buf, BufMut};

/// Tells release 0.1.1 that only a full-size packet has counted as a confirmation.
const FULL_SIZE_TRAILER: u8 = 1;

/// Appends what follows the entries of a REPORT.
pub(crate) fn encode_suffix(loss_mask: u64, body: &mut Vec<u8>) {
    body.put_u64(loss_mask);
    body.put_u8(FULL_SIZE_TRAILER);
}

/// The loss mask in the bytes that follow the entries of a REPORT.
pub(crate) fn decode_suffix(mut suffix: &[u8]) -> u64 {
    suffix.try_get_u64().unwrap_or(0)
}
