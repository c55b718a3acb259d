//! The owner's side of a replication log: which connections and groups it protects, which of them
//! have changed, and the output that waits for the standby (`docs/replication.md`).
//!
//! Each entry is a consistent cut of all protected units. So a change only needs to be noted, and
//! belongs to the next entry. `transfer::capture` writes the entries.

mod backlog;
mod enrollment;
mod gate;
mod lease;
mod probation;
mod protection;

use quic_handoff_application::CommitProgress;
use quic_handoff_transport::{Connection, prefetch_value};
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{ConnectionKey, Instant, SecretBytes};
use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use self::backlog::PromotionBacklog;
use self::enrollment::Enrollment;
pub(crate) use self::gate::{Effect, HeldDatagram, OutputGate};
use self::lease::Lease;
pub(crate) use self::probation::TakeoverHistory;
pub(crate) use self::protection::{Protection, Series};

/// The number of a log entry. It starts at 1, and goes on rising in a later log.
pub(crate) type EntryNumber = u64;

#[derive(Default)]
pub(crate) struct Log {
    is_open: bool,
    /// Whether a unit has been frozen since the latest entry.
    is_entry_awaited: bool,
    /// The latest entry that was written.
    written_entry: EntryNumber,
    /// The units that the next entry has.
    pub(crate) changed_keys: Vec<ConnectionKey>,
    /// The units that the next entry removes, before its other records.
    pub(crate) removed_keys: Vec<ConnectionKey>,
    /// The frozen and committed units that have a replica, each with its [`Protection::first_entry`].
    frozen_keys: FxHashMap<ConnectionKey, EntryNumber>,
    /// Whether the units that start to run now return from their handoff, and so have no other source.
    pub(crate) is_handoff_ending: bool,
    /// Their last records, with which the next entry starts.
    pub(crate) frozen_records: SecretBytes,
    /// Whether the standby is silent, and may have taken over without the worker's knowledge.
    pub(crate) is_standby_late: bool,
    /// The entry that the last output of each ended or frozen unit waits for.
    removals: FxHashMap<ConnectionKey, EntryNumber>,
    /// The frozen units that the standby may have taken over. They may neither move nor resume.
    replaced_keys: FxHashSet<ConnectionKey>,
    /// An output mark that covers the released packets of all frozen connections.
    pub(crate) release_mark: u64,
    pub(crate) enrollment: Enrollment,
    pub(crate) gate: OutputGate,
    pub(crate) lease: Lease,
    /// The connections and groups that have a [`Protection`].
    protected_count: usize,
}

impl Log {
    #[inline]
    pub(crate) fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether the next entry has a record.
    #[inline]
    pub(crate) fn has_changes(&self) -> bool {
        !self.changed_keys.is_empty()
            || !self.removed_keys.is_empty()
            || self.is_entry_awaited
            || !self.frozen_records.is_empty()
    }

    /// The connections and groups that are in the log, or due in its next entry.
    pub(crate) fn count_protected(&self) -> usize {
        self.protected_count
    }

    #[inline]
    pub(crate) fn get_next_entry(&self) -> EntryNumber {
        self.written_entry + 1
    }

    pub(crate) fn open(&mut self) {
        self.enrollment.is_recopying = self.is_open && self.enrollment.protects_all_units();
        self.is_open = true;
    }

    /// Ends the next entry, and returns its number.
    pub(crate) fn finish_entry(&mut self) -> EntryNumber {
        self.is_entry_awaited = false;
        self.written_entry += 1;
        self.written_entry
    }

    /// Forgets the units, whose protections the caller drops, and lets all held output leave.
    pub(crate) fn close(&mut self) {
        (self.is_open, self.protected_count) = (false, 0);
        self.changed_keys.clear();
        self.removed_keys.clear();
        self.removals.clear();
        self.frozen_keys.clear();
        self.frozen_records = SecretBytes::default();
        self.enrollment.clear();
        let last_entry = self.finish_entry();
        self.gate.record_commit(last_entry);
    }

    /// Records that the standby has the entries up to `number`.
    pub(crate) fn record_commit(&mut self, number: EntryNumber) {
        self.gate.record_commit(number.min(self.written_entry));
    }

    /// Forgets the removals whose output has been released, and returns whether there were any.
    pub(crate) fn finish_removals(&mut self) -> bool {
        let count = self.removals.len();
        if count > 0 {
            (self.removals).retain(|_, entry| !self.gate.is_released(*entry));
        }
        self.removals.len() < count
    }

    /// Makes the next entry start a replica of `key`, and holds the unit's output until its commit.
    pub(crate) fn protect(&mut self, key: ConnectionKey, protection: &mut Option<Box<Protection>>) {
        let is_new = protection.is_none();
        let protection = protection.get_or_insert_default();
        if is_new {
            self.protected_count += 1;
            protection.first_entry = self.get_next_entry();
            self.enrollment.probations.end_probation(key);
        }
        protection.request_start();
        protection.required_entry = self.list_unit(key, protection);
    }

    /// The entry that enrolls a unit with `protection`, or 0 once that is committed. It is `None` without one.
    pub(crate) fn find_pending_enrollment(
        &self,
        protection: Option<&Protection>,
    ) -> Option<EntryNumber> {
        let entry = protection?.first_entry;
        Some(if self.gate.is_released(entry) {
            0
        } else {
            entry
        })
    }

    /// Protects a unit that starts to run on this worker: at once, unless it must wait for its enrollment.
    #[inline]
    pub(crate) fn add_unit(
        &mut self,
        key: ConnectionKey,
        protection: &mut Option<Box<Protection>>,
    ) {
        if !self.is_open {
            return;
        }
        let frozen_entry = self.thaw_unit(key);
        if frozen_entry.is_some() || !self.enrollment.defer_unit(key) {
            let is_new = self.is_handoff_ending && !self.is_removal_pending(key);
            let first_entry = frozen_entry.unwrap_or(u64::from(is_new) * self.get_next_entry());
            if frozen_entry.is_some() {
                // Its protection holds its output again.
                self.removals.remove(&key);
            }
            self.protect(key, protection);
            (protection.iter_mut()).for_each(|it| it.first_entry = first_entry);
        }
    }

    /// Like [`Self::add_unit`], for a connection that has not just arrived: a new one, one whose handshake
    /// has completed, or one whose handoff was aborted.
    #[inline]
    pub(crate) fn add_local_unit(
        &mut self,
        key: ConnectionKey,
        protection: &mut Option<Box<Protection>>,
    ) {
        if !self.is_open {
            return;
        }
        if protection.is_some() {
            self.protect(key, protection);
        } else if self.frozen_keys.contains_key(&key) || self.is_removal_pending(key) {
            self.add_unit(key, protection);
        } else if self.enrollment.is_paused {
            self.enrollment.push_unit(key);
        } else if !self.enrollment.defer_unit(key) {
            self.protect(key, protection);
        }
    }

    /// Removes a unit that has ended. Its output waits for that entry.
    #[inline]
    pub(crate) fn remove_unit(
        &mut self,
        key: ConnectionKey,
        protection: &mut Option<Box<Protection>>,
    ) {
        if protection.take().is_some() {
            self.protected_count -= 1;
            self.removed_keys.push(key);
            self.removals.insert(key, self.get_next_entry());
        }
    }

    /// Follows the last records of a unit that is being frozen. Its COMMIT waits for the next entry.
    #[inline]
    pub(crate) fn freeze_unit(
        &mut self,
        key: ConnectionKey,
        protection: &mut Option<Box<Protection>>,
    ) {
        if let Some(protection) = protection.take() {
            self.protected_count -= 1;
            self.frozen_keys.insert(key, protection.first_entry);
            self.removals.insert(key, self.get_next_entry());
            self.is_entry_awaited = true;
        }
    }

    /// Returns the first entry of `key`, if it was frozen with a replica.
    fn thaw_unit(&mut self, key: ConnectionKey) -> Option<EntryNumber> {
        self.enrollment.unblock_unit(key);
        self.frozen_keys.remove(&key)
    }

    /// Forgets a unit whose handoff has ended without its return.
    #[inline]
    pub(crate) fn finish_handoff(&mut self, key: ConnectionKey) {
        self.take_replaced(key);
        self.enrollment.probations.remove_unit(key);
        if self.is_open && self.thaw_unit(key).is_some() {
            self.removed_keys.push(key);
        }
    }

    /// Empties the enrollment, which then waits for the handoffs of the frozen units.
    pub(crate) fn restart_enrollment(&mut self) {
        self.enrollment.clear();
        (self.frozen_keys.keys()).for_each(|&key| self.enrollment.block_unit(key));
    }

    /// The next unit to enroll that is not frozen.
    pub(crate) fn pop_enrollment(&mut self, now: Instant) -> Option<ConnectionKey> {
        loop {
            match self.enrollment.pop_unit(now)? {
                key if self.frozen_keys.contains_key(&key) => self.enrollment.block_unit(key),
                key => return Some(key),
            }
        }
    }

    /// Whether the entry of [`Self::remove_unit`] or [`Self::freeze_unit`] for `key` is not released.
    #[inline]
    pub(crate) fn is_removal_pending(&self, key: ConnectionKey) -> bool {
        !self.removals.is_empty() && self.removals.contains_key(&key)
    }

    /// The units that have no protection, and that the standby may still have.
    pub(crate) fn list_absent_units(
        &self,
        first_missed_entry: Option<EntryNumber>,
    ) -> impl Iterator<Item = ConnectionKey> {
        let is_missed = move |entry| first_missed_entry.is_some_and(|first| entry >= first);
        (self.removals.keys().chain(self.frozen_keys.keys()).copied())
            .filter(move |key| !self.frozen_keys.get(key).is_some_and(|it| is_missed(*it)))
    }

    pub(crate) fn mark_replaced(&mut self, key: ConnectionKey) {
        self.replaced_keys.insert(key);
    }

    #[inline]
    pub(crate) fn is_replaced(&self, key: ConnectionKey) -> bool {
        !self.replaced_keys.is_empty() && self.replaced_keys.contains(&key)
    }

    #[inline]
    pub(crate) fn has_replaced_units(&self) -> bool {
        !self.replaced_keys.is_empty()
    }

    pub(crate) fn take_replaced(&mut self, key: ConnectionKey) -> bool {
        self.is_replaced(key) && self.replaced_keys.remove(&key)
    }

    /// Adds the unit `key` to the next entry, and returns that entry's number.
    #[inline]
    pub(crate) fn list_unit(
        &mut self,
        key: ConnectionKey,
        protection: &mut Protection,
    ) -> EntryNumber {
        if !std::mem::replace(&mut protection.is_listed, true) {
            prefetch_value(protection);
            self.changed_keys.push(key);
        }
        self.get_next_entry()
    }

    /// Notes that the application may have changed the state or the timer of the unit `key`.
    #[inline]
    pub(crate) fn record_state_change(&mut self, key: ConnectionKey, protection: &mut Protection) {
        protection.is_state_changed = true;
        protection.required_entry = self.list_unit(key, protection);
    }

    /// Notes the durable changes of `connection`, and renews its reservation early. Returns the
    /// entry that its packets so far must wait for, unless they may leave now.
    #[inline]
    pub(crate) fn check_connection(
        &mut self,
        key: ConnectionKey,
        protection: Option<&mut Protection>,
        connection: &Connection,
    ) -> Option<EntryNumber> {
        let Some(protection) = protection else {
            return (self.is_removal_pending(key)).then(|| self.removals[&key]);
        };
        let numbers = connection.get_packet_numbers();
        if connection.has_durable_change(&protection.transport)
            || protection.is_handshake
            || !numbers.is_reserved_by(protection.logged_numbers)
            || self.lease.is_expired()
        {
            protection.required_entry = self.list_unit(key, protection);
        } else if numbers.needs_renewal_of(protection.logged_numbers) {
            self.list_unit(key, protection);
        }
        if self.gate.is_released(protection.logged_entry) {
            protection.committed_numbers = protection.logged_numbers;
        } else if !numbers.is_reserved_by(protection.committed_numbers) {
            protection.required_entry = protection.required_entry.max(protection.logged_entry);
        }
        Some(protection.required_entry)
            .filter(|&entry| !self.gate.is_released(entry) && !Mutation::SkipOutputGate.is_active())
    }

    #[inline]
    pub(crate) fn get_commit_progress(&self) -> CommitProgress {
        CommitProgress {
            required: self.written_entry + u64::from(self.has_changes()),
            committed: self.gate.released_entry(),
            term: self.gate.discard_count(),
        }
    }

    /// Holds `effect` until the commit of all changes so far.
    pub(crate) fn hold_effect(&mut self, effect: Effect) {
        (self.gate).hold_effect(self.get_commit_progress().required, effect);
    }
}
