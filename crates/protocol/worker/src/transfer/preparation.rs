//! Lets the application finish its work for a connection or group that is about to move.
//!
//! A preparation is a lease, which each attempt to move the unit renews. So it ends however its move is
//! dropped (`journal/prepare-freeze.md`).

use std::collections::BTreeSet;
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_handoff::Candidate;
use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::FxHashMap;

use super::{Protocols, Transfers, WorkerHost};
use crate::connections::{Core, Phase};
use crate::groups::Groups;
use crate::output::Output;

/// It exceeds the longest interval between two attempts of the move queue.
const LEASE_DURATION: Duration = Duration::from_millis(500);
/// After this time the application starts its deferred work, even if the attempts go on.
const MAX_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Preparations {
    entries: FxHashMap<ConnectionKey, Preparation>,
    expirations: BTreeSet<(Instant, ConnectionKey)>,
}

struct Preparation {
    expires_at: Instant,
    /// The upper bound of renewals.
    deadline: Instant,
    /// The index of the first member that was busy at the latest check, or `None` once the unit is
    /// ready. A check continues there, so that a callback costs no pass over the group.
    busy_index: Option<usize>,
    /// The result of the latest check of all members of a group.
    snapshot_size: Option<usize>,
}

impl Preparations {
    pub(crate) fn next_timeout(&self) -> Instant {
        (self.expirations.first()).map_or(Instant::NEVER, |first| first.0)
    }

    /// Starts or extends the lease of the busy unit `key`.
    pub(super) fn renew(&mut self, now: Instant, key: ConnectionKey) {
        let preparation = self.entries.entry(key).or_insert(Preparation {
            expires_at: now,
            deadline: now + MAX_DURATION,
            busy_index: None,
            snapshot_size: None,
        });
        preparation.busy_index.get_or_insert(0);
        let expires_at = preparation.deadline.min(now + LEASE_DURATION);
        self.set_expiration(key, expires_at);
    }

    pub(super) fn record_snapshot_size(&mut self, key: ConnectionKey, size: usize) {
        if let Some(preparation) = self.entries.get_mut(&key) {
            preparation.snapshot_size = Some(size);
        }
    }

    fn set_expiration(&mut self, key: ConnectionKey, expires_at: Instant) {
        if let Some(preparation) = self.entries.get_mut(&key) {
            self.expirations.remove(&(preparation.expires_at, key));
            preparation.expires_at = expires_at;
            self.expirations.insert((expires_at, key));
        }
    }

    /// Returns whether `key` had a preparation.
    pub(super) fn remove(&mut self, key: ConnectionKey) -> bool {
        let preparation = self.entries.remove(&key);
        preparation.is_some_and(|it| self.expirations.remove(&(it.expires_at, key)))
    }
}

impl<A: Application> Transfers<A> {
    /// Ends the preparations of all running units. A move that is still needed starts its own again.
    pub(crate) fn cancel_preparations(
        &mut self,
        core: &mut Core<A>,
        groups: &mut Groups<A>,
        now: Instant,
    ) {
        for (_, key) in self.preparations.expirations.clone() {
            if !is_frozen(core, groups, key) {
                self.cancel_preparation(core, groups, now, key);
            }
        }
    }

    pub(super) fn cancel_preparation(
        &mut self,
        core: &mut Core<A>,
        groups: &mut Groups<A>,
        now: Instant,
        key: ConnectionKey,
    ) {
        if self.preparations.remove(key) {
            groups.set_preparing_freeze(core, now, key, false);
        }
    }
}

impl<A: Application, O: Output> WorkerHost<'_, A, O> {
    /// Continues the moves of the units that have become ready, and ends the expired preparations.
    pub(crate) fn poll_preparations(&mut self, protocols: &mut Protocols<A::State>) {
        let now = self.now;
        for changed_key in std::mem::take(&mut self.core.changed_preparations) {
            let key = self.groups.find_group(changed_key).unwrap_or(changed_key);
            if self.poll_readiness(key) == Some(true) {
                (self.transfers.preparations).set_expiration(key, now + LEASE_DURATION);
                protocols.handoff.handle_prepared(key);
            }
        }
        while let Some(&(expires_at, key)) = self.transfers.preparations.expirations.first()
            && expires_at <= now
        {
            let mut copies = self.transfers.copies.outgoing.values();
            if is_frozen(self.core, self.groups, key) || copies.any(|copy| copy.unit == key) {
                (self.transfers.preparations).set_expiration(key, now + LEASE_DURATION);
            } else {
                (self.transfers).cancel_preparation(self.core, self.groups, now, key);
            }
        }
    }

    /// Whether `key` has stopped being busy, if its preparation waits for that.
    fn poll_readiness(&mut self, key: ConnectionKey) -> Option<bool> {
        let mut index = self.transfers.preparations.entries.get(&key)?.busy_index?;
        let mut is_busy = self.groups.is_busy(key) || self.is_connection_busy(key);
        while !is_busy && let Some(&member) = self.groups.get_members(key).get(index) {
            is_busy = self.is_connection_busy(member);
            index += usize::from(!is_busy);
        }
        let preparation = self.transfers.preparations.entries.get_mut(&key)?;
        preparation.busy_index = is_busy.then_some(index);
        Some(!is_busy)
    }

    /// The snapshot size of the group `key`, if what its preparation waits for is still busy. An
    /// attempt then costs no pass over the members.
    pub(super) fn find_busy_group_size(&mut self, key: ConnectionKey) -> Option<usize> {
        let preparation = self.transfers.preparations.entries.get(&key)?;
        let (index, size) = (preparation.busy_index?, preparation.snapshot_size?);
        let member = self.groups.get_members(key).get(index).copied();
        (self.groups.is_busy(key) || member.is_some_and(|it| self.is_connection_busy(it)))
            .then_some(size)
    }

    fn is_connection_busy(&mut self, key: ConnectionKey) -> bool {
        let candidate = self.check_connection(key, Instant::NEVER);
        matches!(candidate, Candidate::Busy { .. })
    }
}

fn is_frozen<A: Application>(core: &mut Core<A>, groups: &Groups<A>, key: ConnectionKey) -> bool {
    match core.table.get_by_key(key) {
        Some(entry) => matches!(entry.phase, Phase::Suspended(_)),
        None => groups.is_group(key) && groups.get_running_metadata(key).is_none(),
    }
}
