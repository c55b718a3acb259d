//! Sums of what the workers report about their drains.

use std::collections::BTreeMap;

use quic_handoff_handoff::{Distribution, DrainStatus, Refusal};

/// The handoffs in which this node was the source.
#[derive(Clone, Debug, Default)]
pub struct DrainTotals {
    /// Connections that a target activated.
    pub moved_count: u64,
    /// Those of them that a target handed back.
    pub returned_count: u64,
    /// Connections that were committed to a target that never answered.
    pub lost_count: u64,
    /// Groups that were, with or without members.
    pub lost_group_count: u64,
    /// Connections that were closed at a drain's deadline.
    pub closed_count: u64,
    /// Freezes that ended with the connection running here again.
    pub aborted_count: u64,
    /// How often a worker gave up on a connection, by reason.
    pub refused_counts: BTreeMap<Refusal, u64>,
    /// Freeze times in microseconds.
    pub freeze_times: Distribution,
    /// Snapshot sizes in bytes.
    pub snapshot_sizes: Distribution,
}

impl DrainTotals {
    /// Adds the values that a worker resets at the start of each drain.
    pub(crate) fn add_drain(&mut self, drain: &DrainStatus) {
        self.freeze_times.merge(&drain.freeze_times);
        self.snapshot_sizes.merge(&drain.snapshot_sizes);
        for (&reason, count) in &drain.refused_counts {
            *self.refused_counts.entry(reason).or_default() += count;
        }
    }

    /// What was added since `earlier`, which must be an earlier value of the same totals.
    pub(crate) fn subtract(mut self, earlier: &Self) -> Self {
        self.moved_count -= earlier.moved_count;
        self.returned_count -= earlier.returned_count;
        self.lost_count -= earlier.lost_count;
        self.lost_group_count -= earlier.lost_group_count;
        self.closed_count -= earlier.closed_count;
        self.aborted_count -= earlier.aborted_count;
        self.refused_counts.retain(|reason, count| {
            *count = count.saturating_sub(earlier.refused_counts.get(reason).copied().unwrap_or(0));
            *count > 0
        });
        for (total, earlier) in [
            (&mut self.freeze_times, &earlier.freeze_times),
            (&mut self.snapshot_sizes, &earlier.snapshot_sizes),
        ] {
            let result = total.0.subtract(&earlier.0);
            debug_assert!(result.is_ok(), "totals only grow");
        }
        self
    }
}
