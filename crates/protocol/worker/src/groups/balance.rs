//! Moves groups from a busy worker to another worker of its node.
//!
//! Connections spread evenly over the workers by themselves, but a group grows where it was created.

use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_handoff::{Capacity, SAMPLE_INTERVAL, Usage};
use quic_handoff_types::{ConnectionKey, Instant, WorkerId};
use rand::seq::SliceRandom;

use super::Groups;
use super::join_moves::can_change_worker;
use crate::connections::Core;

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

impl<A: Application> Groups<A> {
    /// What the connection or group `key` has recently used.
    pub(crate) fn compute_usage(
        &self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
    ) -> Usage {
        if self.is_group(key) {
            let members = self.get_members(key).iter().copied();
            let usages = members.map(|member| self.compute_usage(core, now, member));
            return usages.fold(Usage::default(), |total, usage| Usage {
                cores: total.cores + usage.cores,
                sent_rate: total.sent_rate + usage.sent_rate,
                is_bulk: false,
            });
        }
        // A join has no other target, so like a handshake it may use the capacity that placement
        // keeps in reserve.
        if self.is_joining(key) {
            return Usage::default();
        }
        let account = (core.table.get_by_key(key)).map(|entry| entry.metadata.account);
        account.map_or_else(Usage::default, |it| core.meter.compute_usage(now, it))
    }

    /// Selects at most one group for each load sample: of some random ones, the costliest that evens
    /// out the two workers.
    pub(crate) fn select_balancing_move(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        capacity: &Capacity,
        worker_count: u8,
    ) -> Option<(WorkerId, ConnectionKey)> {
        if now < self.balance_at {
            return None;
        }
        self.balance_at = now + SAMPLE_INTERVAL;
        let spares = capacity.list_worker_spares();
        let get_spare = |index: u8| f64::from(spares[usize::from(index)]) / f64::from(u8::MAX);
        let index = (0..worker_count).max_by_key(|index| spares[usize::from(*index)])?;
        let (own_spare, target) = (get_spare(core.id.index), WorkerId { index, ..core.id });
        let difference = get_spare(index) - own_spare;
        if own_spare >= MIN_SPARE_CORES || difference < MIN_DIFFERENCE_CORES {
            return None;
        }
        let is_any_node_draining = core.egress.is_any_node_draining();
        let keys = self.list_running_groups();
        let mut keys: Vec<_> = keys
            .filter(|key| now >= self.entries[key].stay_end)
            .filter(|key| !is_any_node_draining || self.entries[key].metadata.epoch == 0)
            .collect();
        keys.shuffle(&mut core.transport.random);
        let mut member_count = 0;
        keys.retain(|key| {
            let is_examined = member_count < MAX_EXAMINED_MEMBER_COUNT;
            member_count += self.get_members(*key).len();
            is_examined
        });

        let costs = keys
            .into_iter()
            .map(|key| (self.compute_usage(core, now, key).cores, key));
        let (_, key) = costs
            .filter(|(cores, _)| (MIN_GROUP_CORES..=difference / 2.0).contains(cores))
            .max_by(|left, right| left.0.total_cmp(&right.0))?;
        let mut members = self.get_members(key).iter();
        (members.all(|&member| can_change_worker(core, now, member))).then_some((target, key))
    }
}
