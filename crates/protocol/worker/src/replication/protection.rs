//! What the log has of one connection or group.

use quic_handoff_snapshot::RecordKind;
use quic_handoff_transport::{LoggedState, PacketNumbers, prefetch_prefix};

use super::EntryNumber;

/// A series of deltas starts again when the later ones are this many times as long as the first. So the
/// standby's memory and the time of a takeover are bounded, and at most a quarter is added to the log.
const MAX_DELTA_RATIO: u32 = 4;
/// A series is longer by this many bytes, about those of a base, so that short deltas rarely start one.
const MIN_SERIES_LENGTH: u32 = 1 << 10;
/// A base costs as much CPU time as ten deltas, and only its round trip and congestion state age. It is
/// written again after this many series.
const SERIES_PER_BASE: u8 = 16;

/// How a unit's next records relate to its replica.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Series {
    /// They create or replace it.
    Start,
    /// They replace its deltas.
    Restart,
    Continue,
}

impl Series {
    /// The kind of the record that has the delta.
    #[inline]
    pub(crate) fn to_delta_kind(self) -> RecordKind {
        match self {
            Self::Restart => RecordKind::Restart,
            Self::Start | Self::Continue => RecordKind::Delta,
        }
    }
}

/// The fields that each packet needs come first.
#[derive(Default)]
#[repr(C)]
pub(crate) struct Protection {
    /// The entry with the latest durable change. The unit's output waits for its commit.
    pub(crate) required_entry: EntryNumber,
    /// The entry that has enrolled the unit. It is 0 if the unit may also run elsewhere without that entry:
    /// after its arrival from another source.
    pub(crate) first_entry: EntryNumber,
    /// The latest entry that has the unit, or 0.
    pub(crate) logged_entry: EntryNumber,
    /// The packet numbers in that entry, and in one that is committed.
    pub(super) logged_numbers: PacketNumbers,
    pub(super) committed_numbers: PacketNumbers,
    /// Whether the unit is in [`Log::changed_keys`](super::Log::changed_keys).
    pub(crate) is_listed: bool,
    /// Whether the application has had a callback that was not stateless.
    pub(crate) is_state_changed: bool,
    /// Whether the members of the group, or the join of the connection, have changed.
    pub(crate) is_membership_changed: bool,
    /// Whether the replica is that of an open handshake. It reserves no packet numbers, so each packet
    /// waits for another one.
    pub(super) is_handshake: bool,
    /// The further series that may share the latest base.
    restart_count: u8,
    /// The bytes of deltas until the series starts again, or `None` if the next entry starts it.
    delta_allowance: Option<u32>,
    pub(crate) transport: LoggedState,
    pub(crate) fields: [u64; 5],
}

impl Protection {
    /// Starts to load what a packet or a callback needs.
    #[inline]
    pub(crate) fn prefetch(&self) {
        prefetch_prefix(
            self,
            std::mem::offset_of!(Self, transport) + LoggedState::HOT_LENGTH,
        );
    }

    pub(crate) fn request_start(&mut self) {
        (self.delta_allowance, self.restart_count) = (None, 0);
    }

    /// Forgets what the next records will replace.
    #[inline]
    pub(crate) fn begin_records(&mut self) -> Series {
        if self.delta_allowance.is_some() {
            return Series::Continue;
        }
        self.fields = Default::default();
        if self.restart_count == 0 {
            (self.restart_count, self.transport) = (SERIES_PER_BASE - 1, LoggedState::default());
            return Series::Start;
        }
        self.restart_count -= 1;
        self.transport.forget_deltas();
        Series::Restart
    }

    /// Notes that `entry` has a delta of `length` bytes for the unit, at the packet `numbers`.
    #[inline]
    pub(crate) fn finish_records(
        &mut self,
        entry: EntryNumber,
        length: usize,
        numbers: PacketNumbers,
    ) {
        let length = length.try_into().unwrap_or(u32::MAX);
        self.delta_allowance = match self.delta_allowance {
            Some(allowance) => allowance.checked_sub(length),
            None => {
                Some((length.saturating_mul(MAX_DELTA_RATIO)).saturating_add(MIN_SERIES_LENGTH))
            }
        };
        (self.logged_entry, self.logged_numbers) = (entry, numbers);
        (self.is_listed, self.is_handshake) = (false, false);
        (self.is_state_changed, self.is_membership_changed) = (false, false);
    }

    /// Notes that the next entry has the whole state of a handshake.
    pub(crate) fn finish_handshake_records(&mut self) {
        (self.is_listed, self.is_handshake) = (false, true);
        self.request_start();
    }
}
