//! The worker's part of a delta in the replication log.
//!
//! A delta has the changed fields of its unit, and then the application's state. That of a
//! connection continues with its delayed close and the transport's delta.

use std::time::Duration;

use quic_handoff_snapshot::{
    append_changed_fields, append_varint, apply_changed_fields, read_varint,
};
use quic_handoff_transport::ReplayedTransport;
use quic_handoff_types::{Instant, StreamId};

use crate::connections::{DelayedClose, Metadata};
use crate::replication::{Protection, TakeoverHistory};

/// The kinds of an application's state. A length and bytes follow the last two.
const UNCHANGED_STATE: u8 = 0;
const WHOLE_STATE: u8 = 1;
const STATE_CHANGES: u8 = 2;

fn encode_age(age: Option<Duration>) -> u64 {
    age.map_or(0, |age| (age.as_micros() as u64).saturating_add(1))
}

fn decode_age(field: u64) -> Option<Duration> {
    field.checked_sub(1).map(Duration::from_micros)
}

/// Appends the changed fields of a unit. `takeovers` is present if the delta is its replica's first,
/// or may change them.
#[inline]
pub(super) fn append_unit_fields(
    output: &mut Vec<u8>,
    now: Instant,
    metadata: &Metadata,
    protection: &mut Protection,
    takeovers: Option<TakeoverHistory>,
) {
    let timer = Some(metadata.application_timer).filter(|&timer| timer != Instant::NEVER);
    let [.., refill_age, has_pending_input] = protection.fields;
    let [refill_age, has_pending_input] = takeovers.map_or([refill_age, has_pending_input], |it| {
        [
            it.refill_age.as_micros() as u64,
            it.has_pending_input.into(),
        ]
    });
    let fields = [
        metadata.compute_age(now).as_micros() as u64,
        encode_age(timer.map(|timer| metadata.compute_age(timer))),
        metadata.is_input_discarded.into(),
        refill_age,
        has_pending_input,
    ];
    append_changed_fields(output, &mut protection.fields, &fields);
}

/// Whether the unit's replica has [`TakeoverHistory::has_pending_input`].
#[inline]
pub(super) fn has_logged_pending_input(protection: &Protection) -> bool {
    let [.., has_pending_input] = protection.fields;
    has_pending_input != 0
}

/// The methods with which an application saves the state of a connection or of a group.
pub(super) trait StateSource {
    fn checkpoint(&self, output: &mut Vec<u8>);
    fn save_changes(&mut self, output: &mut Vec<u8>) -> bool;
}

/// Appends the application's state: whole if `is_start` or if it has no changes to offer.
#[inline]
pub(super) fn append_state(
    output: &mut Vec<u8>,
    scratch: &mut Vec<u8>,
    source: &mut impl StateSource,
    (is_start, is_changed): (bool, bool),
) {
    if !is_start && !is_changed {
        return output.push(UNCHANGED_STATE);
    }
    // The application sees neither the keys in `output`, nor changes that a checkpoint includes.
    scratch.clear();
    let is_incremental = source.save_changes(scratch) && !is_start;
    if !is_incremental {
        scratch.clear();
        source.checkpoint(scratch);
    }
    output.push(if is_incremental {
        STATE_CHANGES
    } else {
        WHOLE_STATE
    });
    append_bytes(output, scratch);
}

#[inline]
pub(super) fn append_delayed_close(output: &mut Vec<u8>, close: Option<&DelayedClose>) {
    output.push(close.is_some().into());
    if let Some(close) = close {
        let final_stream = close.final_stream.map_or(0, |stream| stream.0 + 1);
        let fields = [
            final_stream,
            close.delay.as_micros() as u64,
            close.error_code,
        ];
        append_changed_fields(output, &mut [0; 3], &fields);
        append_bytes(output, close.reason.as_bytes());
    }
}

#[inline]
fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    append_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

fn read_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_varint(input)?.try_into().ok()?;
    input.split_off(..length)
}

/// The result of a unit's deltas, whose bytes it borrows.
#[derive(Default)]
pub(super) struct ReplayedUnit<'a> {
    /// The unit's age at the latest delta.
    pub(super) age: Duration,
    pub(super) timer_age: Option<Duration>,
    pub(super) is_input_discarded: bool,
    pub(super) takeovers: TakeoverHistory,
    /// The latest whole state, and the changes since.
    pub(super) state: &'a [u8],
    pub(super) state_changes: Vec<&'a [u8]>,
    pub(super) delayed_close: Option<DelayedClose>,
}

impl<'a> ReplayedUnit<'a> {
    /// Applies all deltas of `input`, of a connection if there is a `transport`. Returns `None` if
    /// they are malformed.
    pub(super) fn replay_deltas(
        mut input: &'a [u8],
        mut transport: Option<&mut ReplayedTransport<'a>>,
    ) -> Option<Self> {
        let (mut unit, mut fields, input) = (Self::default(), [0; 5], &mut input);
        while !input.is_empty() {
            apply_changed_fields(input, &mut fields)?;
            match *input.split_off_first()? {
                UNCHANGED_STATE => {}
                WHOLE_STATE => {
                    unit.state = read_bytes(input)?;
                    unit.state_changes.clear();
                }
                STATE_CHANGES => unit.state_changes.push(read_bytes(input)?),
                _ => return None,
            }
            if let Some(transport) = &mut transport {
                unit.delayed_close = match input.split_off_first()? {
                    0 => None,
                    _ => Some(read_delayed_close(input)?),
                };
                transport.apply_delta(input)?;
            }
        }
        let [
            age,
            timer_age,
            is_input_discarded,
            refill_age,
            has_pending_input,
        ] = fields;
        Some(Self {
            age: Duration::from_micros(age),
            timer_age: decode_age(timer_age),
            is_input_discarded: is_input_discarded != 0,
            takeovers: TakeoverHistory {
                refill_age: Duration::from_micros(refill_age),
                has_pending_input: has_pending_input != 0,
            },
            ..unit
        })
    }
}

fn read_delayed_close(input: &mut &[u8]) -> Option<DelayedClose> {
    let mut fields = [0; 3];
    apply_changed_fields(input, &mut fields)?;
    let [final_stream, delay, error_code] = fields;
    Some(DelayedClose {
        final_stream: final_stream.checked_sub(1).map(StreamId),
        delay: Duration::from_micros(delay),
        deadline: Instant::NEVER,
        error_code,
        reason: str::from_utf8(read_bytes(input)?).ok()?.to_owned(),
    })
}
