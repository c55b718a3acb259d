//! The encoding of deltas: arrays of integers, of which only the changed ones are stored.

use crate::wire::read_varint;

/// Appends `value` as a Protocol Buffers varint.
#[inline]
pub fn append_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Appends a bit set of the fields of `current` that differ from `logged`, and then the XOR of the
/// two values of each. `logged` becomes `current`.
#[inline]
pub fn append_changed_fields<const N: usize>(
    output: &mut Vec<u8>,
    logged: &mut [u64; N],
    current: &[u64; N],
) {
    let mut mask = (0..N).fold(0, |mask, index| {
        mask | u64::from(logged[index] != current[index]) << index
    });
    append_varint(output, mask);
    while mask != 0 {
        let index = mask.trailing_zeros() as usize;
        append_varint(output, logged[index] ^ current[index]);
        logged[index] = current[index];
        mask &= mask - 1;
    }
}

/// The inverse of [`append_changed_fields`]. Returns `None` if `input` is malformed.
#[inline]
pub fn apply_changed_fields(input: &mut &[u8], fields: &mut [u64]) -> Option<()> {
    let mut mask = read_varint(input)?;
    while mask != 0 {
        *fields.get_mut(mask.trailing_zeros() as usize)? ^= read_varint(input)?;
        mask &= mask - 1;
    }
    Some(())
}
