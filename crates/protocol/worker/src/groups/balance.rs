//! Moves groups from a busy worker to another worker of its node.
//!
//! Connections spread evenly over the workers by themselves, but a group grows where it was created.

use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_ownership::{Host, SAMPLE_INTERVAL};
use quic_handoff_types::{Instant, WorkerId};
use rand::seq::SliceRandom;

use crate::{Output, Worker};

/// A group that has arrived by a handoff stays this long, and while any node is draining, so that
/// its source can still recall it.
pub(super) const MIN_STAY: Duration = Duration::from_secs(10);
/// A worker with less spare CPU time than this part of a core gives groups away.
const MIN_SPARE_CORES: f64 = 0.2;
/// The other worker must have this much more, so that evenly loaded workers exchange nothing.
const MIN_DIFFERENCE_CORES: f64 = 0.2;
/// Moving a group that costs less would relieve no worker.
const MIN_GROUP_CORES: f64 = 0.001;
/// A sample examines further groups only below this many members, each of which is a cache miss.
const MAX_EXAMINED_MEMBER_COUNT: usize = 512;

impl<A: Application> Worker<A> {
    /// Moves at most one group for each load sample: of some random ones, the costliest that evens
    /// out the two workers.
    pub(super) fn balance_groups(&mut self, now: Instant, output: &mut impl Output) -> Option<()> {
        let core = &self.core;
        if now < self.groups.balance_at {
            return None;
        }
        self.groups.balance_at = now + SAMPLE_INTERVAL;
        let spares = self.handoff.capacity().list_worker_spares();
        let get_spare = |index: u8| f64::from(spares[usize::from(index)]) / f64::from(u8::MAX);
        let index =
            (0..self.admission.worker_count).max_by_key(|index| spares[usize::from(*index)])?;
        let (own_spare, target) = (get_spare(core.id.index), WorkerId { index, ..core.id });
        let difference = get_spare(index) - own_spare;
        if own_spare >= MIN_SPARE_CORES || difference < MIN_DIFFERENCE_CORES {
            return None;
        }
        let (groups, is_any_node_draining) = (&self.groups, self.is_any_node_draining());
        let keys = groups.list_running_groups();
        let mut keys: Vec<_> = keys
            .filter(|key| now >= groups.entries[key].stay_end)
            .filter(|key| !is_any_node_draining || groups.entries[key].metadata.epoch == 0)
            .collect();
        keys.shuffle(&mut self.core.transport.random);
        let mut member_count = 0;
        keys.retain(|key| {
            let is_examined = member_count < MAX_EXAMINED_MEMBER_COUNT;
            member_count += groups.get_members(*key).len();
            is_examined
        });
        let (handoff, host) = &mut self.borrow_handoff(now, output);
        let costs = keys.into_iter().map(|key| (host.get_usage(key).cores, key));
        let (_, key) = costs
            .filter(|(cores, _)| (MIN_GROUP_CORES..=difference / 2.0).contains(cores))
            .max_by(|left, right| left.0.total_cmp(&right.0))?;
        let mut members = host.groups.get_members(key).to_vec().into_iter();
        (members.all(|member| host.can_change_worker(member)))
            .then(|| handoff.move_connections(now, target, &[key], host))
    }
}
