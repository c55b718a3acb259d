//! What a worker reports about its handoffs.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use quic_handoff_types::Instant;

use crate::refusal::Refusal;

/// The progress of one worker's latest drain.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DrainStatus {
    /// Whether nothing is queued, frozen or in doubt. It becomes `false` again if another
    /// connection starts to run on the worker.
    pub is_finished: bool,
    /// Whether connections waited for credit or for READY at the latest poll.
    pub is_awaiting_target: bool,
    /// Connections that a target activated.
    pub moved_count: u64,
    /// Connections that were committed to a target that never answered.
    pub lost_count: u64,
    /// Freezes that ended with the connection running on the source again.
    pub aborted_count: u64,
    /// Connections that the drain gave up on, and that keep running here, by reason.
    pub refused_counts: BTreeMap<Refusal, u64>,
    /// The total size of the moved connections' snapshots in bytes.
    pub snapshot_bytes: u64,
    /// For each freeze, an upper bound in microseconds on the time until the connection ran again.
    pub freeze_times: Distribution,
    /// The size in bytes of each moved connection's snapshot.
    pub snapshot_sizes: Distribution,
}

/// A histogram with two significant digits.
#[derive(Clone, Debug, PartialEq)]
pub struct Distribution(pub Histogram<u64>);

impl Default for Distribution {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are within the supported range"))
    }
}

impl Distribution {
    /// Adds the samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub(crate) fn record(&mut self, value: u64) {
        self.0
            .record(value.min(u32::MAX.into()))
            .expect("the histogram resizes itself");
    }

    pub(crate) fn record_duration(&mut self, duration: Duration) {
        self.record(duration.as_micros() as u64);
    }
}

/// The number of entries in each table that expires.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableSizes {
    /// Redirects to the owners of connections.
    pub redirects: usize,
    /// Lookups that wait for an answer.
    pub lookups: usize,
    /// Keys of current and retired peer links.
    pub links: usize,
    /// Outcomes that a target keeps in order to answer a repeated COMMIT.
    pub outcomes: usize,
}

/// Counters since the worker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Connections that moved to another node.
    pub moved_count: u64,
    /// Those of them that moved apart from any drain, as for a join.
    pub directed_count: u64,
    /// Connections that were committed to a target that never answered.
    pub lost_count: u64,
    /// Groups that were, with or without members.
    pub lost_group_count: u64,
    /// Freezes that ended with the connection running on the source again.
    pub aborted_count: u64,
    /// Moved connections that their target handed back on request.
    pub returned_count: u64,
    /// Connections that this worker activated as a target.
    pub activated_count: u64,
    /// Those of them that were idle, and kept their connection IDs until their next packet.
    pub deferred_count: u64,
    /// When it last activated one from another node.
    pub remote_activation_time: Option<Instant>,
    /// Connections that this worker prepared and then discarded.
    pub discarded_count: u64,
    /// Bytes sent to targets while their connections still ran.
    pub copied_bytes: u64,
    /// OFFER fragments and chunks of copies sent again.
    pub retransmitted_fragment_count: u64,
    /// Peer messages that were malformed, unauthenticated or for an unknown link.
    pub rejected_message_count: u64,
}
