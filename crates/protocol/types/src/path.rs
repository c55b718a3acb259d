//! What an application can adapt to a client's path.

use std::time::Duration;

/// When a datagram that still waits for the congestion window is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DatagramExpiry {
    /// When the client's path is too slow for the connection's datagrams, and this one would arrive
    /// over about 400 ms old. A burst, a long round trip or a handoff alone drops none.
    OnSlowPath {
        /// How long the datagram has already waited outside the connection.
        age: Duration,
    },
    /// After this lifetime, whatever has delayed it. The time of a handoff counts.
    After(Duration),
    /// Only when the queue overflows.
    Never,
}

impl Default for DatagramExpiry {
    fn default() -> Self {
        Self::OnSlowPath {
            age: Duration::ZERO,
        }
    }
}

/// Measurements of the path to a client. The counts move with the connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct PathStatistics {
    /// The smoothed round-trip time.
    pub round_trip_time: Duration,
    /// The mean deviation of its samples.
    pub round_trip_variation: Duration,
    /// The least round-trip time since the latest handoff or migration.
    pub min_round_trip_time: Duration,
    /// The bytes that may be in flight. One window for each round trip bounds the sending rate.
    pub congestion_window: usize,
    /// The bytes that are sent, and neither acknowledged nor declared lost.
    pub bytes_in_flight: usize,
    /// The packets that the client had to acknowledge, without path MTU probes.
    pub sent_packet_count: u64,
    /// Those of them that were declared lost.
    pub lost_packet_count: u64,
    /// The datagrams that wait for transmission.
    pub queued_datagram_count: usize,
    /// Their total length.
    pub queued_datagram_bytes: usize,
    /// The datagrams that [expired](DatagramExpiry) in the queue.
    pub expired_datagram_count: u64,
    /// Whether the path is too slow for the connection's datagrams, so that some are dropped.
    pub is_too_slow: bool,
}
