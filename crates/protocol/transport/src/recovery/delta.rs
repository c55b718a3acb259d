//! The packet numbers in a replication log, and the recovery state of a successor.

use std::time::Duration;

use quic_handoff_snapshot as snapshot;
use quic_handoff_types::mutation::Mutation;

use super::Recovery;

/// An owner may use this many packet numbers beyond the logged ones. Its successor starts after them.
pub(crate) const RESERVED_SENT_COUNT: u64 = 1024;
/// An owner may acknowledge this many packet numbers beyond the logged ones. A one-byte number is
/// less than 128 above an acknowledged one, so the successor still knows it within 256.
const RESERVED_RECEIVED_COUNT: u64 = 96;

pub(crate) type RecoveryFields = [u64; 7];

/// One more than the largest 1-RTT packet number in each direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacketNumbers {
    /// Of the server's packets.
    pub sent_end: u64,
    /// Of the client's packets.
    pub received_end: u64,
}

impl PacketNumbers {
    /// The server's packet numbers that one delta reserves.
    pub const RESERVED_SENT_COUNT: u64 = RESERVED_SENT_COUNT;

    /// The first packet number of a successor whose latest delta has these numbers.
    pub fn compute_successor_start(self) -> Option<u64> {
        match Mutation::ContinueAtLoggedNumber.is_active() {
            true => Some(self.sent_end),
            false => self.sent_end.checked_add(RESERVED_SENT_COUNT),
        }
    }

    /// Whether a delta that was written at `logged` has reserved these numbers.
    #[inline]
    pub fn is_reserved_by(self, logged: Self) -> bool {
        (self.sent_end <= logged.sent_end + RESERVED_SENT_COUNT
            || Mutation::ExceedReservation.is_active())
            && self.received_end <= logged.received_end + RESERVED_RECEIVED_COUNT
    }

    /// Whether half of that reservation is used. A delta then renews it before any packet must wait.
    #[inline]
    pub fn needs_renewal_of(self, logged: Self) -> bool {
        self.sent_end > logged.sent_end + RESERVED_SENT_COUNT / 2
            || self.received_end > logged.received_end + RESERVED_RECEIVED_COUNT / 2
    }
}

impl Recovery {
    #[inline]
    pub fn get_packet_numbers(&self) -> PacketNumbers {
        PacketNumbers {
            sent_end: self.application.sent.next_number,
            received_end: self.application.received.end_number(),
        }
    }

    #[inline]
    pub fn list_delta_fields(&self) -> RecoveryFields {
        let (sent, received) = (&self.application.sent, &self.application.received);
        let (range, counts) = received.get_latest_range();
        [
            sent.next_number,
            sent.largest_acked.map_or(0, |number| number + 1),
            range.start,
            range.end,
            counts.ect0,
            counts.ect1,
            counts.ce,
        ]
    }
}

/// The first packet number of the client that the delta with `fields` has not reserved.
pub(crate) fn compute_reserved_received_end(fields: RecoveryFields) -> Option<u64> {
    let [_, _, _, end, ..] = fields;
    end.checked_add(RESERVED_RECEIVED_COUNT)
}

/// Makes `saved`, the recovery state of a base, that of a successor, `elapsed` after the delta with
/// `fields`. It has no packet in flight, and so sees no loss of its predecessor's packets.
pub(crate) fn complete_snapshot(
    saved: &mut snapshot::Recovery,
    fields: RecoveryFields,
    elapsed: Duration,
) -> Option<()> {
    let [sent_end, acked_end, start, end, ect0, ect1, ce] = fields;
    let logged = PacketNumbers {
        sent_end,
        received_end: end,
    };
    let next_number = logged.compute_successor_start()?;
    let sent = saved.sent.as_mut()?;
    *sent = snapshot::SentPackets {
        next_number,
        largest_acked: acked_end.checked_sub(1),
        skipped_number: sent.skipped_number,
        next_skipped_number: sent.next_skipped_number.max(next_number.checked_mul(2)?),
        ..snapshot::SentPackets::default()
    };
    // The earlier gaps are unknown, so their packets count as duplicates and are not acknowledged.
    let length = end.checked_sub(start)?;
    let received = saved.received.as_mut()?;
    received.floor = start;
    received.ranges = Vec::from_iter([0, length].into_iter().filter(|_| length > 0));
    received.older_ranges.clear();
    received.report_floor = start;
    received.largest_age = elapsed.as_micros() as u64;
    received.unreported_count = (length > 0).into();
    received.ecn_counts = Some(snapshot::EcnCounts { ect0, ect1, ce });
    received.is_end_uncertain = true;
    (saved.pto_count, saved.loss_history) = (0, None);
    Some(())
}
