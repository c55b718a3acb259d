//! The one queue of a worker's moves (`journal/move-queue.md`).
//!
//! A unit, which is a connection or a group, has at most one entry. So it is in at most one batch, and
//! has one retry timer, whatever the reasons to move it:
//!
//! ```text
//! request, admit ──► Ready ──► Taken ──► moved, lost or gone
//!                      ▲         │
//!                      └ Delayed ┴─────► refused, or past its deadline
//! ```

use std::collections::BTreeSet;
use std::ops::RangeBounds;
use std::time::Duration;

use quic_handoff_locator::get_position;
use quic_handoff_types::{ConnectionKey, Instant, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::overruns::Overruns;
use crate::context::Context;
use crate::reason::{MoveReason, MoveRequest};
use crate::refusal::Refusal;
use crate::statistics::DrainStatus;

/// The interval of a unit's attempts is a quarter of its wait so far, within these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);

/// The classes of ready units, in descending order of priority. All but the first belong to a drain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    /// Ranked by destination.
    Requested(MoveReason),
    /// Their applications have paused for the move, so they wait for no pace.
    Prepared,
    /// Units that a join waits for. Each travels alone, and only capacity paces them.
    Awaited,
    /// Each travels alone. They are ranked by descending cost.
    Hot,
    /// Units of about the same cost, the most expensive in class 0.
    Batched(u8),
    /// Clients that confirm a target soon, and so end a drain.
    Prompt,
    /// Large snapshots travel alone and beside the others. They are ranked by size.
    PreparedLarge,
    Large,
}

/// A class, and the rank in it. Unless the class says otherwise, the rank is the key's position, so that
/// the units for one target worker are adjacent.
pub(super) type Rank = (Class, u32);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Ready(Rank),
    Delayed(Instant),
    /// It is being checked, or is in a plan, a copy or a batch.
    Taken,
}

struct Entry {
    state: State,
    request: Option<(MoveReason, WorkerId, Instant)>,
    /// Set if the unit is in the drain.
    drain_rank: Option<Rank>,
    first_delayed_at: Instant,
    /// Whether its application has been asked to prepare the freeze.
    is_preparing: bool,
}

impl Default for Entry {
    fn default() -> Self {
        Self {
            state: State::Taken,
            request: None,
            drain_rank: None,
            first_delayed_at: Instant::NEVER,
            is_preparing: false,
        }
    }
}

impl Entry {
    fn compute_rank(&self, key: ConnectionKey) -> Option<Rank> {
        let is_awaited = matches!(self.drain_rank, Some((Class::Awaited, _)));
        match (self.request, self.drain_rank) {
            (Some((reason, worker, _)), _) if reason < MoveReason::Join || !is_awaited => {
                let rank = u32::from(worker.server_id.0) << 8 | u32::from(worker.index);
                Some((Class::Requested(reason), rank))
            }
            (_, Some((Class::Hot, rank))) if self.is_preparing => Some((Class::Awaited, rank)),
            (_, Some(_)) if self.is_preparing && !is_awaited => {
                Some((Class::Prepared, get_position(key)))
            }
            (_, rank) => rank,
        }
    }
}

#[derive(Default)]
pub(super) struct MoveQueue {
    entries: FxHashMap<ConnectionKey, Entry>,
    ready: BTreeSet<(Rank, ConnectionKey)>,
    delayed: BTreeSet<(Instant, ConnectionKey)>,
    /// The ready units that share batches of the drain.
    batched_count: usize,
    /// The entries that are in the drain.
    drain_count: usize,
    /// Units that the drain's current round has given up on.
    refused: FxHashSet<ConnectionKey>,
    /// The most connections that the drain may move.
    pub drain_limit: Option<usize>,
    /// Whether the worker may run a unit that the drain should admit.
    pub needs_listing: bool,
    pub status: DrainStatus,
    pub overruns: Overruns,
}

impl MoveQueue {
    /// Adds or renews a request. A unit with one leaves a limited drain, which admits another instead.
    pub fn request(&mut self, request: MoveRequest) {
        let (key, value) = (request.unit, (request.reason, request.destination));
        let entry = self.entries.entry(key).or_insert(Entry {
            state: State::Delayed(Instant::NEVER),
            ..Entry::default()
        });
        let previous = entry.request.map(|it| (it.0, it.1));
        if previous.is_some_and(|it| it.0 < request.reason) {
            return;
        }
        entry.request = Some((request.reason, request.destination, request.deadline));
        if previous != Some(value) && entry.state != State::Taken {
            if self.drain_limit.is_some() && entry.drain_rank.take().is_some() {
                self.drain_count -= 1;
                self.needs_listing = true;
            }
            self.requeue(key);
        }
    }

    /// Ends the request for `key` if it has `reason`. An attempt in progress continues.
    pub fn withdraw(&mut self, key: ConnectionKey, reason: MoveReason) {
        if let Some(entry) = self.entries.get_mut(&key)
            && entry.request.take_if(|it| it.0 == reason).is_some()
            && entry.state != State::Taken
        {
            self.requeue(key);
        }
    }

    /// Adds `key` to the drain.
    pub fn admit(&mut self, key: ConnectionKey, rank: Rank) {
        let is_new = !self.entries.contains_key(&key);
        let entry = self.entries.entry(key).or_default();
        self.drain_count += usize::from(entry.drain_rank.replace(rank).is_none());
        if is_new {
            self.requeue(key);
        }
    }

    /// Makes room for `count` further entries, so that the table does not grow during a freeze.
    pub fn reserve(&mut self, count: usize) {
        self.entries.reserve(count);
    }

    /// Takes every unit out of the drain. Requests stay, and so do the units that are taken.
    pub fn end_round(&mut self) {
        (self.ready).split_off(&((Class::Prepared, 0), ConnectionKey::from_bits(0)));
        self.entries.retain(|_, entry| {
            entry.drain_rank = None;
            entry.request.is_some() || entry.state == State::Taken
        });
        self.entries.shrink_to_fit();
        self.delayed.retain(|it| self.entries.contains_key(&it.1));
        (self.batched_count, self.drain_count) = (0, 0);
        (self.refused, self.drain_limit) = Default::default();
        // Their requests had yielded to the drain.
        let overridden = (self.entries.iter()).filter(
            |(_, it)| matches!(it.state, State::Ready((class, _)) if class >= Class::Prepared),
        );
        for key in overridden.map(|it| *it.0).collect::<Vec<_>>() {
            self.requeue(key);
        }
    }

    pub fn contains(&self, key: ConnectionKey) -> bool {
        self.entries.contains_key(&key)
    }

    /// Whether the drain's round has admitted `key`, which it may have refused since.
    pub fn is_admitted(&self, key: ConnectionKey) -> bool {
        self.get_drain_class(key).is_some() || self.refused.contains(&key)
    }

    pub fn list_admitted(&self) -> impl Iterator<Item = ConnectionKey> {
        let entries = self.entries.iter().filter(|it| it.1.drain_rank.is_some());
        entries.map(|it| *it.0).chain(self.refused.iter().copied())
    }

    pub fn get_drain_class(&self, key: ConnectionKey) -> Option<Class> {
        Some(self.entries.get(&key)?.drain_rank?.0)
    }

    /// The units that the drain has yet to move or refuse.
    pub fn count_drain_units(&self) -> usize {
        self.drain_count
    }

    /// The ready units that share batches of the drain.
    pub fn count_batched(&self) -> usize {
        self.batched_count
    }

    pub fn has_request(&self, key: ConnectionKey) -> bool {
        self.entries
            .get(&key)
            .is_some_and(|it| it.request.is_some())
    }

    pub fn is_preparing(&self, key: ConnectionKey) -> bool {
        self.entries.get(&key).is_some_and(|it| it.is_preparing)
    }

    /// The ready units of `ranks`, in their order.
    pub fn list_ready(
        &self,
        ranks: impl RangeBounds<Rank>,
    ) -> impl DoubleEndedIterator<Item = (Rank, ConnectionKey)> {
        use std::ops::Bound::{Excluded, Included, Unbounded};
        let [first, last] = [0, u64::MAX].map(ConnectionKey::from_bits);
        let start = match ranks.start_bound() {
            Included(&rank) => Included((rank, first)),
            Excluded(&rank) => Excluded((rank, last)),
            Unbounded => Unbounded,
        };
        let end = match ranks.end_bound() {
            Included(&rank) => Included((rank, last)),
            Excluded(&rank) => Excluded((rank, first)),
            Unbounded => Unbounded,
        };
        self.ready.range((start, end)).copied()
    }

    pub fn next_timeout(&self) -> Instant {
        self.delayed.first().map_or(Instant::NEVER, |first| first.0)
    }

    /// Makes the units ready whose delay has ended.
    pub fn poll(&mut self, now: Instant) {
        while let Some(&(retry_at, key)) = self.delayed.first()
            && retry_at <= now
        {
            self.requeue(key);
        }
    }

    /// Takes the ready `key`. The caller must then requeue, delay or remove it.
    pub fn take(&mut self, key: ConnectionKey) {
        self.set_state(key, State::Taken);
    }

    /// Like [`Self::take`], and returns the destination of its request. An expired request ends instead.
    pub fn take_request(&mut self, now: Instant, key: ConnectionKey) -> Option<WorkerId> {
        let entry = self.entries.get_mut(&key)?;
        let is_preparing = entry.is_preparing;
        entry.request.take_if(|it| now > it.2 && !is_preparing);
        let destination = entry.request.map(|it| it.1);
        match destination {
            Some(_) => self.take(key),
            None => self.requeue(key),
        }
        destination
    }

    /// Makes `key` ready, or forgets it if it has no reason left to move.
    pub fn requeue(&mut self, key: ConnectionKey) {
        match self.entries.get(&key).and_then(|it| it.compute_rank(key)) {
            Some(rank) => self.set_state(key, State::Ready(rank)),
            None => self.remove_entry(key),
        }
    }

    /// Like [`Self::requeue`], for a unit whose snapshot has `size` bytes and must travel alone.
    pub fn requeue_large(&mut self, key: ConnectionKey, size: usize) {
        let class = match self.entries.get(&key).and_then(|it| it.compute_rank(key)) {
            None | Some((Class::Requested(_), _)) => return self.requeue(key),
            Some(_) if self.is_preparing(key) => Class::PreparedLarge,
            Some(_) => Class::Large,
        };
        let rank = size.try_into().unwrap_or(u32::MAX);
        self.set_state(key, State::Ready((class, rank)));
    }

    /// Moves `key` ahead of the drain's other units and of its configured pace, if it is in the drain.
    pub fn prioritize(&mut self, key: ConnectionKey) {
        if let Some(entry) = self.entries.get_mut(&key)
            && let Some((class, _)) = &mut entry.drain_rank
        {
            *class = Class::Awaited;
            if matches!(entry.state, State::Ready((class, _)) if class < Class::PreparedLarge) {
                self.requeue(key);
            }
        }
    }

    /// Notes that the destination of the taken `key` has not taken it. A drain does not wait for a
    /// second attempt: a join moves on with its connection. Returns whether the drain moves `key` next.
    pub fn fail_request(&mut self, key: ConnectionKey) -> bool {
        let entry = self.entries.get_mut(&key);
        let Some(entry) = entry.filter(|it| it.drain_rank.is_some()) else {
            return false;
        };
        entry.request = None;
        self.prioritize(key);
        true
    }

    /// Retries the taken `key` later, or refuses it for `reason` if it has been delayed for too long.
    pub fn delay<H>(&mut self, context: &Context<'_, H>, key: ConnectionKey, reason: Refusal) {
        self.delay_until(context, key, reason, context.now);
    }

    /// Like [`Self::delay`], with the retry at `earliest_retry_at` or later. Returns whether there is one.
    pub fn delay_until<H>(
        &mut self,
        context: &Context<'_, H>,
        key: ConnectionKey,
        reason: Refusal,
        earliest_retry_at: Instant,
    ) -> bool {
        let (now, Some(entry)) = (context.now, self.entries.get_mut(&key)) else {
            return false;
        };
        (entry.is_preparing, entry.first_delayed_at) = (false, now.min(entry.first_delayed_at));
        let delayed_for = now - entry.first_delayed_at;
        if delayed_for >= context.shared.config.refusal_timeout || entry.compute_rank(key).is_none()
        {
            self.refuse(key, reason);
            return false;
        }
        let max_delay = match reason {
            // A blocked transmit queue stays empty only briefly before new packets block it again.
            Refusal::TransmitQueue => 4 * MIN_RETRY_DELAY,
            _ => MAX_RETRY_DELAY,
        };
        let delay = (delayed_for / 4).clamp(MIN_RETRY_DELAY, max_delay);
        self.set_state(key, State::Delayed(earliest_retry_at.max(now + delay)));
        true
    }

    /// Delays the taken `key` until [`Self::handle_prepared`] or its next attempt. Returns `false` if
    /// it is refused instead.
    pub fn await_preparation<H>(&mut self, context: &Context<'_, H>, key: ConnectionKey) -> bool {
        let is_delayed = self.delay_until(context, key, Refusal::ApplicationDelayed, context.now);
        (self.entries.entry(key)).and_modify(|entry| entry.is_preparing = true);
        is_delayed
    }

    /// Ends the delay of a unit whose application has finished its work.
    pub fn handle_prepared(&mut self, key: ConnectionKey) {
        let entry = self.entries.get(&key);
        if entry.is_some_and(|it| it.is_preparing && matches!(it.state, State::Delayed(_))) {
            self.requeue(key);
        }
    }

    /// Refuses every ready unit of the drain.
    pub fn refuse_ready(&mut self, reason: Refusal) {
        for (_, key) in self.list_ready((Class::Prepared, 0)..).collect::<Vec<_>>() {
            self.refuse(key, reason);
        }
    }

    /// Returns the refused units, and gives each other one a whole `refusal_timeout` from its next delay.
    pub fn reset_refusals(&mut self) -> impl Iterator<Item = ConnectionKey> + use<> {
        (self.entries.values_mut()).for_each(|entry| entry.first_delayed_at = Instant::NEVER);
        std::mem::take(&mut self.refused).into_iter()
    }

    /// Forgets a unit that does not run on the worker any more, and returns whether it was in the drain.
    pub fn remove(&mut self, key: ConnectionKey) -> bool {
        let was_admitted = self.refused.remove(&key) || self.get_drain_class(key).is_some();
        self.remove_entry(key);
        was_admitted
    }

    fn refuse(&mut self, key: ConnectionKey, reason: Refusal) {
        if self.remove(key) {
            self.refused.insert(key);
            *self.status.refused_counts.entry(reason).or_default() += 1;
        }
    }

    fn remove_entry(&mut self, key: ConnectionKey) {
        self.take(key);
        let entry = self.entries.remove(&key);
        self.drain_count -= usize::from(entry.is_some_and(|it| it.drain_rank.is_some()));
    }

    /// Keeps `ready`, `delayed` and `batched_count` in step with the entry of `key`.
    fn set_state(&mut self, key: ConnectionKey, state: State) {
        let Some(entry) = self.entries.get_mut(&key) else {
            return;
        };
        let count_batched = |(class, _): Rank| {
            usize::from(matches!(
                class,
                Class::Prepared | Class::Batched(_) | Class::Prompt
            ))
        };
        match std::mem::replace(&mut entry.state, state) {
            State::Ready(rank) if self.ready.remove(&(rank, key)) => {
                self.batched_count -= count_batched(rank);
            }
            State::Delayed(time) => _ = self.delayed.remove(&(time, key)),
            State::Ready(_) | State::Taken => {}
        }
        match state {
            State::Ready(rank) => {
                self.ready.insert((rank, key));
                self.batched_count += count_batched(rank);
            }
            State::Delayed(time) => _ = self.delayed.insert((time, key)),
            State::Taken => {}
        }
    }
}
