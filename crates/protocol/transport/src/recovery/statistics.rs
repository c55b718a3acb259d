//! What recovery has measured about the path, for the application and for datagram expiry.

use quic_handoff_types::PathStatistics;

use super::Recovery;
use crate::datagrams::RoundTrip;

/// Ack-eliciting packets other than MTU probes.
#[derive(Debug, Default)]
pub(super) struct PacketCounts {
    pub sent: u64,
    pub lost: u64,
}

impl Recovery {
    /// All but the fields about datagrams.
    pub fn path_statistics(&self) -> PathStatistics {
        let [minimum, _, variation] = self.rtt.get_spread();
        let mut statistics = PathStatistics::default();
        statistics.round_trip_time = self.rtt();
        statistics.round_trip_variation = variation;
        statistics.min_round_trip_time = minimum;
        statistics.congestion_window = self.congestion_window();
        statistics.bytes_in_flight = self.bytes_in_flight as usize;
        statistics.sent_packet_count = self.counts.sent;
        statistics.lost_packet_count = self.counts.lost;
        statistics
    }

    #[inline]
    pub fn get_round_trip(&self) -> RoundTrip {
        let [minimum, current, _] = self.rtt.get_spread();
        RoundTrip {
            minimum,
            smoothed: self.rtt(),
            current,
            is_uncertain: self.pto_count > 0 && !self.is_backed_off(),
        }
    }
}
