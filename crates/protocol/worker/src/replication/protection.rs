//! What the log has of one connection or group.

use quic_handoff_transport::{LoggedState, PacketNumbers, prefetch_prefix};

use super::EntryNumber;

/// A replica starts again when its deltas are this many times as long as its first records. So the
/// standby's memory and the time of a takeover are bounded, and a quarter is added to the log.
const MAX_DELTA_RATIO: usize = 4;

/// The fields that each packet needs come first.
#[derive(Default)]
#[repr(C)]
pub(crate) struct Protection {
    /// The entry with the latest durable change. The unit's output waits for its commit.
    pub(crate) required_entry: EntryNumber,
    /// The entry that has enrolled the unit. It is 0 if the unit may also run elsewhere without that entry:
    /// after its arrival, or after a freeze with a replica.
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
    /// The bytes of deltas until the replica starts again, or `None` if the next entry starts it.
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
        self.delta_allowance = None;
    }

    /// Returns whether the next record must start the replica, and then forgets the earlier deltas.
    #[inline]
    pub(crate) fn begin_records(&mut self) -> bool {
        let is_start = self.delta_allowance.is_none();
        if is_start {
            (self.fields, self.transport) = Default::default();
        }
        is_start
    }

    /// Notes that `entry` has `length` bytes of the unit's records, at the packet `numbers`.
    #[inline]
    pub(crate) fn finish_records(
        &mut self,
        entry: EntryNumber,
        length: usize,
        numbers: PacketNumbers,
    ) {
        self.delta_allowance = match self.delta_allowance {
            Some(allowance) => allowance.checked_sub(length.try_into().unwrap_or(u32::MAX)),
            None => Some((length * MAX_DELTA_RATIO).try_into().unwrap_or(u32::MAX)),
        };
        (self.logged_entry, self.logged_numbers) = (entry, numbers);
        self.is_listed = false;
        (self.is_state_changed, self.is_membership_changed) = (false, false);
    }
}
