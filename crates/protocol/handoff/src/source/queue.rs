//! The connections of a drain that wait, still running, for their batch.

use std::collections::BTreeSet;
use std::time::Duration;

use quic_handoff_health::HealthMonitor;
use quic_handoff_locator::{get_first_position, get_position, select_worker};
use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::context::Context;
use crate::host::{Candidate, SourceHost};
use crate::refusal::Refusal;
use crate::statistics::DrainStatus;

/// The time between listings of the worker's connections, while none is ready to move.
const LISTING_INTERVAL: Duration = Duration::from_millis(20);
/// For how long after its first listing a limited drain admits further connections. The first listing
/// lacks those that are between two workers.
const LIMITED_ADMISSION_PERIOD: Duration = Duration::from_secs(1);
/// A listing is sorted in slices of this many connections and at this interval, about 0.3 ms each.
const SORTING_SLICE: (usize, Duration) = (512, Duration::from_millis(1));
/// A worker with fewer connections keeps the pace of this many, so a small drain finishes early.
const MIN_PACED_COUNT: usize = 2_400;
/// A worker with more connections keeps the pace of this many, so a large drain takes longer
/// instead of taking the CPU time that clients need.
const MAX_PACED_COUNT: usize = 12_000;
/// The connections among which the first for a target is chosen.
const CANARY_SAMPLE_COUNT: usize = 64;
/// A connection that uses this much of a core moves first and alone, while workers have room.
const HOT_CONNECTION_CORES: f64 = 0.01;
/// The same on a worker that is far behind, and has no time for a batch for each connection.
const STARVED_HOT_CONNECTION_CORES: f64 = 0.1;
/// A drain ends with its last confirmation, so clients that should confirm within this time move
/// last. At most one in [`PROMPT_SHARE_DIVISOR`] does, because silent clients need the evidence of
/// the others.
const MAX_PROMPT_DELAY: Duration = Duration::from_millis(80);
const PROMPT_SHARE_DIVISOR: usize = 3;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A blocked transmit queue stays empty only briefly before new packets block it again.
const MAX_TRANSMIT_QUEUE_RETRY_DELAY: Duration = Duration::from_millis(20);
/// The least time between the preparations of two connections. Calls of 150 ms then pause at most 1,000
/// of a worker's connections at once, and 15,000 take 2.3 s (`journal/prepare-freeze.md`).
const MIN_PREPARATION_INTERVAL: Duration = Duration::from_micros(150);
/// For that interval, this many snapshot bytes count as a connection.
const PREPARATION_BYTES: usize = 16 << 10;

/// The preparations that have started since the scheduler last charged them to its pace.
#[derive(Default)]
pub(super) struct PreparationCost {
    /// A group counts as one.
    pub unit_count: usize,
    /// The least time until the next preparation.
    pub interval: Duration,
}

/// The connections that a limited drain may move, in any of its rounds. Its node still takes new
/// clients, which would otherwise prolong a drain that cannot reach its limit.
#[derive(Default)]
struct EligibleKeys {
    keys: FxHashSet<ConnectionKey>,
    /// From this time on, `keys` does not grow.
    admission_end: Option<Instant>,
}

impl EligibleKeys {
    /// Adds `keys` within [`LIMITED_ADMISSION_PERIOD`] of the first call. A later call removes the others from `keys`.
    fn filter_listing(&mut self, now: Instant, keys: &mut Vec<ConnectionKey>) {
        if now < *(self.admission_end).get_or_insert(now + LIMITED_ADMISSION_PERIOD) {
            self.keys.extend(keys.iter());
        } else {
            keys.retain(|key| self.keys.contains(key));
        }
    }
}

/// The queue and the counters of one drain.
#[derive(Default)]
pub(super) struct DrainQueue {
    pub status: DrainStatus,
    pub is_active: bool,
    limit: usize,
    eligible: EligibleKeys,
    /// Every connection that is queued, in a batch or refused, with the time of its first delay.
    admitted: FxHashMap<ConnectionKey, Instant>,
    /// Listed connections that are not in a queue yet, and when their next slice is due.
    unsorted: Vec<ConnectionKey>,
    sort_at: Instant,
    /// Connections by position, so those for one target worker are adjacent.
    ready: BTreeSet<(u32, ConnectionKey)>,
    /// Connections that wait for the end of the drain, and how many more may join them.
    prompt: Vec<(u32, ConnectionKey)>,
    prompt_quota: usize,
    /// Groups that a join waits for. Each also has its entry in one of the queues.
    awaited: BTreeSet<ConnectionKey>,
    /// The CPU cost of each hot connection, and those of them that are ready.
    hot_costs: FxHashMap<ConnectionKey, u64>,
    hot: BTreeSet<(u64, ConnectionKey)>,
    /// Connections that travel alone: the prepared ones (`false`) first, and then by snapshot size.
    pub large: BTreeSet<(bool, usize, ConnectionKey)>,
    /// Connections whose application has been asked to prepare their freeze, each with the time of
    /// its latest entry in `delayed`. They have had their turn, so they move first and at once.
    preparing: FxHashMap<ConnectionKey, Instant>,
    /// Like `ready`, for those of them that are not hot.
    prepared: BTreeSet<(u32, ConnectionKey)>,
    pub preparation_cost: PreparationCost,
    /// Connections by the time of their next attempt.
    delayed: BTreeSet<(Instant, ConnectionKey)>,
    /// Connections that get no further attempt in this round, unless they would be closed.
    refused: Vec<ConnectionKey>,
    has_retried_refused: bool,
    list_at: Instant,
    has_listed: bool,
    /// The least time between two connections' handoffs that `drain_duration` allows.
    pub pacing_interval: Duration,
}

impl DrainQueue {
    /// The queue of the drain's next round, or of a new drain's first round after [`Self::cancel`].
    pub fn start_round(&mut self, limit: Option<usize>) -> Self {
        Self {
            is_active: true,
            eligible: std::mem::take(&mut self.eligible),
            limit: limit.unwrap_or(usize::MAX),
            pacing_interval: Duration::MAX,
            ..Self::default()
        }
    }

    /// Empties the queue, and keeps the counters.
    pub fn cancel(&mut self) {
        *self = Self {
            status: std::mem::take(&mut self.status),
            ..Self::default()
        };
    }

    /// Whether a drain with a limit is in progress.
    pub fn is_limited(&self) -> bool {
        self.is_active && self.limit != usize::MAX
    }

    pub fn has_ready(&self) -> bool {
        self.unsorted.is_empty() && (self.count_ready() > 0 || !self.hot.is_empty())
    }

    pub fn count_ready(&self) -> usize {
        self.ready.len() + self.prompt.len() + self.prepared.len()
    }

    pub fn is_preparing(&self, key: ConnectionKey) -> bool {
        self.preparing.contains_key(&key)
    }

    /// Whether the next batch has connections whose preparation has started.
    pub fn has_prepared(&self) -> bool {
        !self.prepared.is_empty() || self.hot.last().is_some_and(|it| self.is_preparing(it.1))
    }

    /// The time between two handoffs at which those that remain take `duration`.
    pub fn compute_max_interval(&self, duration: Duration) -> Duration {
        duration / self.admitted.len().max(1) as u32
    }

    pub fn is_empty(&self) -> bool {
        !self.has_ready()
            && self.unsorted.is_empty()
            && self.large.is_empty()
            && self.delayed.is_empty()
    }

    pub fn next_timeout(&self) -> Instant {
        let retry_at = self.delayed.first().map_or(Instant::NEVER, |first| first.0);
        if !self.unsorted.is_empty() {
            retry_at.min(self.sort_at)
        } else if self.is_active && !self.has_ready() {
            retry_at.min(self.list_at)
        } else {
            retry_at
        }
    }

    /// Makes the next poll look for connections that have started to run.
    pub fn request_listing(&mut self) {
        self.list_at = Instant::default();
        self.status.is_finished &= !self.is_active;
    }

    /// Queues the connections whose delay is over, and those that the drain has not seen.
    pub fn poll<H: SourceHost>(&mut self, context: &mut Context<'_, H>) {
        if context.shared.capacity.needs_reserve && !self.has_retried_refused {
            self.retry_refused();
        }
        while let Some(&(retry_at, key)) = self.delayed.first()
            && retry_at <= context.now
        {
            self.delayed.pop_first();
            self.requeue(key);
        }
        if self.is_active
            && !self.has_ready()
            && self.unsorted.is_empty()
            && context.now >= self.list_at
        {
            self.list_connections(context);
        }
        if !self.unsorted.is_empty() && context.now >= self.sort_at {
            self.sort_slice(context);
        }
    }

    /// Gives every connection a whole `refusal_timeout` before the drain closes it. The next round
    /// may be too late, because it waits for all other connections and their confirmations.
    fn retry_refused(&mut self) {
        self.has_retried_refused = true;
        (self.admitted.values_mut()).for_each(|delayed_at| *delayed_at = Instant::NEVER);
        for key in std::mem::take(&mut self.refused) {
            self.requeue(key);
        }
    }

    fn list_connections<H: SourceHost>(&mut self, context: &mut Context<'_, H>) {
        self.list_at = context.now + LISTING_INTERVAL;
        let mut keys = Vec::new();
        context.host.list_connections(&mut keys);
        keys.retain(|key| !self.admitted.contains_key(key));
        // The first listing is long, and each of its connections is checked when it is taken.
        if std::mem::replace(&mut self.has_listed, true) {
            keys.retain(|key| context.host.check_candidate(*key) != Candidate::Gone);
        } else {
            context.shared.capacity.set_drain_size(keys.len());
            let first_batch_count = context.shared.config.max_batch_count;
            self.prompt_quota = keys.len().saturating_sub(first_batch_count) / PROMPT_SHARE_DIVISOR;
        }
        if self.limit != usize::MAX {
            self.eligible.filter_listing(context.now, &mut keys);
            self.apply_limit(context.host, &mut keys);
        }
        let paced_count = keys.len().clamp(MIN_PACED_COUNT, MAX_PACED_COUNT);
        let duration = (context.shared.config.drain_duration).max(context.shared.drain_duration);
        let interval = duration / paced_count as u32;
        self.pacing_interval = self.pacing_interval.min(interval);
        let priority = &context.shared.group_priority;
        if priority.min_member_count > 0 {
            let sizes = priority.min_member_count..=priority.max_member_count;
            keys.retain(|key| sizes.contains(&count_connections(context.host, *key)));
        }
        self.admitted.reserve(keys.len());
        (self.unsorted, self.sort_at) = (keys, context.now);
    }

    fn sort_slice<H: SourceHost>(&mut self, context: &mut Context<'_, H>) {
        let (count, interval) = SORTING_SLICE;
        self.sort_at = context.now + interval;
        let min_hot_cores = match context.shared.capacity.is_far_behind(context.now) {
            true => STARVED_HOT_CONNECTION_CORES,
            false => HOT_CONNECTION_CORES,
        };
        for key in self
            .unsorted
            .split_off(self.unsorted.len().saturating_sub(count))
        {
            self.admitted.insert(key, Instant::NEVER);
            let usage = context.host.get_usage(key);
            // A limit counts connections, so it must take a fair sample of them.
            if self.limit == usize::MAX && usage.cores >= min_hot_cores {
                self.hot_costs
                    .insert(key, context.shared.capacity.compute_cost(usage).cpu);
            }
            self.requeue(key);
        }
    }

    /// Keeps those of `keys` that fit the limit. A group counts as its members.
    fn apply_limit(&self, host: &mut impl SourceHost, keys: &mut Vec<ConnectionKey>) {
        let mut free_count = self.limit.saturating_sub(self.count_admitted(host));
        keys.retain(|key| {
            let rest = free_count
                .checked_sub(count_connections(host, *key))
                .filter(|_| free_count > 0);
            rest.inspect(|rest| free_count = *rest).is_some()
        });
    }

    /// The connections that have left in this drain, or are going to.
    fn count_admitted(&self, host: &mut impl SourceHost) -> usize {
        let counts = self
            .admitted
            .keys()
            .map(|key| count_connections(host, *key));
        counts.sum::<usize>() + (self.status.moved_count + self.status.lost_count) as usize
    }

    /// Whether `key` is a group of the drain, and joins since the listing have exceeded the limit.
    pub fn exceeds_limit(&self, host: &mut impl SourceHost, key: ConnectionKey) -> bool {
        self.limit != usize::MAX
            && self.admitted.contains_key(&key)
            && host.list_members(key).is_some()
            && self.count_admitted(host) > self.limit
    }

    /// The position of the connection, among those from `position` on, whose client should confirm
    /// a target soonest.
    pub fn find_canary<H: SourceHost>(&mut self, host: &mut H, position: u32) -> Option<u32> {
        self.ready.extend(self.prompt.drain(..));
        let start = (position, ConnectionKey::from_bits(0));
        let entries = self.ready.range(start..).chain(self.ready.range(..start));
        let canary = entries.take(CANARY_SAMPLE_COUNT).min_by_key(|(_, key)| {
            (host.poll_client_response(*key)).map_or(Duration::MAX, |client| client.expected_delay)
        });
        Some(canary?.0)
    }

    /// The CPU cost of the hottest connection that is ready, unless prepared ones come first.
    pub fn get_hottest_cost(&self) -> Option<u64> {
        Some(self.hot.last().filter(|_| self.prepared.is_empty())?.0)
    }

    pub fn is_hot(&self, key: ConnectionKey) -> bool {
        self.hot_costs.contains_key(&key)
    }

    /// Takes the hottest connection if it is movable, and returns it with its size.
    pub fn take_hottest<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
    ) -> Option<(Vec<ConnectionKey>, usize)> {
        let (_, key) = self.hot.pop_last()?;
        let max_size = context.shared.config.max_batch_bytes;
        Some((vec![key], self.check_candidate(context, key, max_size)?))
    }

    /// Makes [`Self::take_awaited`] return the group `key`, if that is in the drain.
    pub fn prioritize(&mut self, key: ConnectionKey) {
        if self.admitted.contains_key(&key) {
            self.awaited.insert(key);
        }
    }

    /// Takes a ready and movable group that a join waits for, and returns it with its size.
    pub fn take_awaited<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
    ) -> Option<(Vec<ConnectionKey>, usize)> {
        let max_size = context.shared.config.max_batch_bytes;
        while let Some(key) = self.awaited.pop_first() {
            let entry = (get_position(key), key);
            let is_ready = self.ready.remove(&entry)
                || (self.prompt.extract_if(.., |it| *it == entry).next()).is_some();
            if is_ready && let Some(size) = self.check_candidate(context, key, max_size) {
                return Some((vec![key], size));
            }
        }
        None
    }

    /// Takes movable connections that all belong on one of `worker_count` workers: the first at
    /// or after `position` that has any. Returns them with their total size, and advances
    /// `position` to the next worker. Unless `needs_confirmations`, prompt clients stay for the end.
    /// A group counts as its members, so the last one can exceed `max_count`. While any connection is
    /// prepared, it takes no others.
    pub fn take_batch<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        position: &mut u32,
        worker_count: u8,
        (max_count, max_bytes): (usize, usize),
        needs_confirmations: bool,
    ) -> (Vec<ConnectionKey>, usize) {
        let is_prepared = !self.prepared.is_empty();
        if self.ready.is_empty() && !is_prepared {
            (self.ready, self.prompt_quota) = (self.prompt.drain(..).collect(), 0);
        }
        let (mut keys, mut byte_count) = (Vec::new(), 0);
        let start = (*position, ConnectionKey::from_bits(0));
        let entries = self.get_entries(is_prepared);
        let Some(&first) = entries.range(start..).next().or(entries.first()) else {
            return (keys, byte_count);
        };
        let worker_index = select_worker(first.1, worker_count);
        *position = get_first_position(worker_index + 1, worker_count) as u32;
        let mut connection_count = 0;
        while connection_count + self.preparation_cost.unit_count < max_count
            && byte_count < max_bytes
            && let Some(&entry @ (_, key)) = self.get_entries(is_prepared).range(first..).next()
            && select_worker(key, worker_count) == worker_index
        {
            self.get_entries(is_prepared).remove(&entry);
            let max_size = context.shared.config.max_batch_bytes;
            let can_wait = self.prompt_quota > 0 && !needs_confirmations && !is_prepared;
            if can_wait && is_prompt(context.host, key) {
                self.prompt_quota -= 1;
                self.prompt.push(entry);
            } else if let Some(size) = self.check_candidate(context, key, max_size) {
                keys.push(key);
                connection_count += count_connections(context.host, key).max(1);
                byte_count += size;
            }
        }
        (keys, byte_count)
    }

    fn get_entries(&mut self, is_prepared: bool) -> &mut BTreeSet<(u32, ConnectionKey)> {
        match is_prepared {
            true => &mut self.prepared,
            false => &mut self.ready,
        }
    }

    /// The snapshot size of a connection that can be frozen now and is within `max_size`. Any
    /// other connection returns to the queue that suits it.
    pub fn check_candidate<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        key: ConnectionKey,
        max_size: usize,
    ) -> Option<usize> {
        match context.host.check_candidate(key) {
            Candidate::Movable { .. } | Candidate::Busy { .. }
                if is_any_member_held(context, key, HealthMonitor::is_probing) =>
            {
                self.delay(context, key, Refusal::Cooldown);
            }
            // COMMIT would wait for those packets, so the connection waits before its freeze.
            Candidate::Movable { .. } if context.host.is_output_blocked(key) => {
                self.delay(context, key, Refusal::TransmitQueue);
            }
            Candidate::Movable { snapshot_size } if snapshot_size <= max_size => {
                return Some(snapshot_size.max(1));
            }
            Candidate::Movable { .. } | Candidate::Busy { .. }
                if !self.admitted.contains_key(&key) => {}
            Candidate::Busy { snapshot_size }
                if snapshot_size <= max_size || self.is_preparing(key) =>
            {
                self.prepare(context, key, snapshot_size);
            }
            Candidate::Movable { snapshot_size } | Candidate::Busy { snapshot_size } => {
                (self.large).insert((!self.is_preparing(key), snapshot_size, key));
            }
            Candidate::Delayed(reason) => self.delay(context, key, reason),
            Candidate::Gone => _ = self.remove(key),
        }
        None
    }

    /// Starts or renews the preparation of the busy `key`, and delays it until [`Self::handle_prepared`]
    /// or its next attempt.
    pub fn prepare<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        key: ConnectionKey,
        snapshot_size: usize,
    ) {
        if let Some(retry_at) = self.preparing.remove(&key) {
            self.delayed.remove(&(retry_at, key));
        } else {
            let weight = count_connections(context.host, key).max(1);
            let weight = weight.max(snapshot_size / PREPARATION_BYTES);
            self.preparation_cost.unit_count += 1;
            self.preparation_cost.interval += MIN_PREPARATION_INTERVAL * weight as u32;
        }
        match self.delay_until(context, key, Refusal::ApplicationDelayed, context.now) {
            Some(retry_at) => {
                self.preparing.insert(key, retry_at);
                context.host.prepare_freeze(key, None);
            }
            None => context.host.cancel_freeze(key),
        }
    }

    /// Ends the delay of a connection whose application has finished its work.
    pub fn handle_prepared(&mut self, key: ConnectionKey) {
        if let Some(&retry_at) = self.preparing.get(&key)
            && self.delayed.remove(&(retry_at, key))
        {
            self.requeue(key);
        }
    }

    /// Queues a connection that was taken and not frozen, and returns whether it needs another turn.
    pub fn requeue(&mut self, key: ConnectionKey) -> bool {
        let is_prepared = self.is_preparing(key);
        self.admitted.contains_key(&key)
            && match self.hot_costs.get(&key) {
                Some(&cpu) => self.hot.insert((cpu, key)),
                None => (self.get_entries(is_prepared)).insert((get_position(key), key)),
            }
            && !is_prepared
    }

    /// Retries a connection later, or refuses it for `reason` if it has been delayed too long.
    pub fn delay<H>(&mut self, context: &Context<'_, H>, key: ConnectionKey, reason: Refusal) {
        self.delay_until(context, key, reason, context.now);
    }

    /// Like [`Self::delay`], with the retry at `earliest_retry_at` or later. Returns the time of any retry.
    pub fn delay_until<H>(
        &mut self,
        context: &Context<'_, H>,
        key: ConnectionKey,
        reason: Refusal,
        earliest_retry_at: Instant,
    ) -> Option<Instant> {
        let now = context.now;
        self.preparing.remove(&key);
        let first_delayed_at = self.admitted.get_mut(&key)?;
        *first_delayed_at = now.min(*first_delayed_at);
        let delayed_for = now - *first_delayed_at;
        if delayed_for >= context.shared.config.refusal_timeout {
            *self.status.refused_counts.entry(reason).or_default() += 1;
            self.refused.push(key);
            None
        } else {
            let max_delay = match reason {
                Refusal::TransmitQueue => MAX_TRANSMIT_QUEUE_RETRY_DELAY,
                _ => MAX_RETRY_DELAY,
            };
            let delay = (delayed_for / 4).clamp(MIN_RETRY_DELAY, max_delay);
            let retry_at = earliest_retry_at.max(now + delay);
            self.delayed.insert((retry_at, key));
            Some(retry_at)
        }
    }

    /// Refuses every connection that waits for credit.
    pub fn refuse_waiting(&mut self, reason: Refusal) {
        let previous_count = self.refused.len();
        let small = (std::mem::take(&mut self.ready).into_iter()).chain(self.prompt.drain(..));
        self.refused.extend(small.map(|it| it.1));
        (self.refused).extend(std::mem::take(&mut self.hot).into_iter().map(|it| it.1));
        (self.refused).extend(std::mem::take(&mut self.large).into_iter().map(|it| it.2));
        (self.refused).extend(
            std::mem::take(&mut self.prepared)
                .into_iter()
                .map(|it| it.1),
        );
        let count = self.refused.len() - previous_count;
        if count > 0 {
            *self.status.refused_counts.entry(reason).or_default() += count as u64;
        }
    }

    /// Forgets a connection that has left the worker, and returns whether it was in the drain.
    pub fn remove(&mut self, key: ConnectionKey) -> bool {
        if let Some(retry_at) = self.preparing.remove(&key) {
            self.delayed.remove(&(retry_at, key));
        }
        self.admitted.remove(&key).is_some()
    }
}

pub(super) fn count_connections(host: &mut impl SourceHost, key: ConnectionKey) -> usize {
    host.list_members(key).map_or(1, |members| members.len())
}

fn is_prompt(host: &mut impl SourceHost, key: ConnectionKey) -> bool {
    (host.poll_client_response(key)).is_some_and(|it| it.expected_delay <= MAX_PROMPT_DELAY)
}

/// Whether `is_held` applies to the connection `key`, or to a member of that group.
pub(super) fn is_any_member_held<H: SourceHost>(
    context: &mut Context<'_, H>,
    key: ConnectionKey,
    is_held: impl Fn(&HealthMonitor, ConnectionKey) -> bool,
) -> bool {
    let health = &*context.health;
    health.has_control_probes()
        && match context.host.list_members(key) {
            Some(members) => members.iter().any(|(key, _)| is_held(health, *key)),
            None => is_held(health, key),
        }
}
