//! Separates the client's packets that a replaced owner may have read from those that it cannot have.
//!
//! A packet that changes nothing durable is not logged. So a successor knows that a packet is new only
//! if it is beyond the reserved numbers, or if it or a lower one has acknowledged a packet of that successor.

use std::time::Duration;

use quic_handoff_types::Instant;

use super::Connection;
use crate::recovery::Space;

/// A client detects a loss one round trip after its acknowledgment, or 9/8 of one later
/// ([RFC 9002 §6.1.2](https://www.rfc-editor.org/rfc/rfc9002#section-6.1.2)).
const RETRANSMISSION_ROUND_TRIP_COUNT: u32 = 3;
/// A stream's gap that outlasts this many retransmissions is a later one, as on any lossy path.
const MAX_RETRANSMISSION_COUNT: u32 = 4;

/// What a connection keeps of its latest takeover.
pub(super) struct Takeover {
    /// A replaced owner may have delivered the DATAGRAM frames of lower packet numbers.
    pub(super) datagram_floor: u64,
    /// When the client first acknowledged a packet of this worker. It is not part of a snapshot.
    acknowledged_at: Instant,
}

impl Takeover {
    pub(super) fn restore(datagram_floor: u64) -> Option<Box<Self>> {
        (datagram_floor > 0).then(|| {
            Box::new(Self {
                datagram_floor,
                acknowledged_at: Instant::NEVER,
            })
        })
    }
}

impl Connection {
    /// Follows the ACK frame of the 1-RTT packet `number`, before which `previous_largest_acked` was
    /// the largest acknowledged number.
    pub(super) fn lower_datagram_floor(
        &mut self,
        now: Instant,
        number: u64,
        previous_largest_acked: Option<u64>,
    ) {
        if self.recovery.largest_acked(Space::Application) > previous_largest_acked
            && self.recovery.has_ack_since_restart()
            && let Some(takeover) = &mut self.control.takeover
        {
            takeover.datagram_floor = takeover.datagram_floor.min(number);
            takeover.acknowledged_at = takeover.acknowledged_at.min(now);
        }
    }

    /// Whether a replaced owner may have delivered the DATAGRAM frames of the 1-RTT packet `number`.
    pub(super) fn may_repeat_datagrams(&self, number: u64) -> bool {
        (self.control.takeover.as_ref()).is_some_and(|takeover| number < takeover.datagram_floor)
    }

    /// Ignores DATAGRAM frames until the client acknowledges a packet from now on, because a worker that has
    /// been replaced may have run this connection from the same state.
    pub fn ignore_earlier_datagrams(&mut self) {
        (self.has_takeover, self.control.takeover) = (true, Takeover::restore(u64::MAX));
    }

    /// Ends the connection without a packet if its replaced owner's `silence` has outlasted the idle timeout.
    /// Returns whether it did.
    pub fn end_after_silence(&mut self, now: Instant, silence: Duration) -> bool {
        let has_timed_out = silence >= self.idle.timeout() && !self.is_closed();
        if has_timed_out {
            self.close_after_idle_timeout(now);
        }
        has_timed_out
    }

    /// When the client has retransmitted the stream input that it sent before the latest takeover. It is
    /// `None` while the client has acknowledged no packet of the successor.
    pub fn estimate_retransmission_end(&self) -> Option<Instant> {
        let takeover = self.control.takeover.as_ref();
        let acknowledged_at = takeover.map_or(Instant::default(), |it| it.acknowledged_at);
        let attempt_count = match self.streams.has_receive_gap() {
            true => MAX_RETRANSMISSION_COUNT,
            false => 1,
        };
        (acknowledged_at != Instant::NEVER)
            .then(|| acknowledged_at + attempt_count * self.estimate_retransmission_delay())
    }

    /// The time from a packet of the server to the retransmissions that it causes.
    pub fn estimate_retransmission_delay(&self) -> Duration {
        RETRANSMISSION_ROUND_TRIP_COUNT * self.recovery.path_statistics().round_trip_time
    }
}
