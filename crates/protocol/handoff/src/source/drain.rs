//! One round of a drain: lists the worker's units, and admits each to the queue with its class.

use std::time::Duration;

use quic_handoff_locator::get_position;
use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::FxHashSet;

use super::path::NEAR_BATCH_COUNT;
use super::queue::{Class, MoveQueue, Rank};
use super::selection::count_connections;
use crate::context::{Context, Shared};
use crate::host::{Candidate, SourceHost};

/// The time between listings of the worker's units, while none is ready to move.
const LISTING_INTERVAL: Duration = Duration::from_millis(20);
/// For how long after its first listing a limited drain admits further connections. The first listing
/// lacks those that are between two workers.
const LIMITED_ADMISSION_PERIOD: Duration = Duration::from_secs(1);
/// A listing is admitted in slices of this many units, about 0.3 ms each.
const ADMISSION_SLICE_COUNT: usize = 256;
/// The slices fill the worker's idle time, and at least this part of all its time.
const MIN_ADMISSION_FRACTION: f64 = 0.2;
/// They take only that part while the waiting client packets are more work than this.
const MAX_ADMISSION_BACKLOG: Duration = Duration::from_micros(500);
/// A worker with fewer units keeps the pace of this many, so a small drain finishes early.
const MIN_PACED_COUNT: usize = 2_400;
/// A worker with more units keeps the pace of this many, so a large drain takes longer instead of
/// taking the CPU time that clients need.
const MAX_PACED_COUNT: usize = 12_000;
/// A unit that uses this much of a core moves first and alone, while workers have room.
const HOT_CORES: f64 = 0.01;
/// The same on a worker that is far behind, and has no time for a batch for each unit.
const STARVED_HOT_CORES: f64 = 0.1;
/// Each [`Class::Batched`] costs a quarter of the previous one. This last one has the idle units.
const IDLE_CLASS_INDEX: u8 = 4;
/// A drain ends with its last confirmation, so clients that should confirm within this time move last.
const MAX_PROMPT_DELAY: Duration = Duration::from_millis(80);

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

#[derive(Default)]
pub(super) struct DrainRound {
    eligible: EligibleKeys,
    /// Listed units that are not in the queue yet.
    listed: Vec<ConnectionKey>,
    /// When their next slice is due, or else the next listing.
    due_at: Instant,
    /// How many more units may wait for the end, and how much of a core they may use.
    prompt_quota: (usize, f64),
    has_retried_refused: bool,
    /// The time of the first listing, and the number of units that the pace is computed for.
    first_listing: Option<(Instant, u32)>,
}

impl DrainRound {
    /// The round after `previous`, or the first one.
    pub fn new(previous: Option<Self>) -> Self {
        Self {
            eligible: previous.unwrap_or_default().eligible,
            ..Self::default()
        }
    }

    /// Whether the queue has every listed unit, so that its order is final.
    pub fn is_admitted(&self) -> bool {
        self.listed.is_empty()
    }

    pub fn next_timeout(&self, queue: &MoveQueue) -> Instant {
        let small_classes = (Class::Prepared, 0)..(Class::PreparedLarge, 0);
        if !self.is_admitted() {
            self.due_at
        } else if queue.list_ready(small_classes).next().is_some() {
            Instant::NEVER
        } else if queue.needs_listing {
            Instant::default()
        } else {
            self.due_at
        }
    }

    /// The least time between two handoffs, whatever the capacity. Unlike the operator's duration, the
    /// routing lag is an end time, so a drain that has fallen behind catches up.
    pub fn compute_pacing_interval(
        &self,
        now: Instant,
        shared: &Shared,
        queue: &MoveQueue,
    ) -> Duration {
        let (start_time, paced_count) = self.first_listing.unwrap_or((now, u32::MAX));
        let spread_until = |end: Instant| (end - now) / queue.count_drain_units().max(1) as u32;
        let lag_interval = (shared.drain_duration / paced_count)
            .min(spread_until(start_time + shared.drain_duration));
        (lag_interval.max(shared.config.drain_duration / paced_count))
            .min(spread_until(shared.pace_deadline))
    }

    /// Admits the units that the round has not seen.
    pub fn poll<H: SourceHost>(&mut self, context: &mut Context<'_, H>, queue: &mut MoveQueue) {
        // The next round may be too late for a connection that the drain is about to close, because it
        // waits for all other connections and their confirmations.
        if context.shared.capacity.needs_reserve && !self.has_retried_refused {
            self.has_retried_refused = true;
            self.listed.extend(queue.reset_refusals());
        }
        if context.now < self.next_timeout(queue) {
            return;
        }
        let start_time = context.refresh_clock();
        if self.is_admitted() {
            self.list_units(context, queue);
        }
        let keys = (self.listed).split_off(self.listed.len().saturating_sub(ADMISSION_SLICE_COUNT));
        for key in keys {
            let rank = self.rank_unit(context, queue, key);
            queue.admit(key, rank);
        }
        let listing_time = context.refresh_clock() - start_time;
        let capacity = &mut context.shared.capacity;
        capacity.listing_time += listing_time;
        let fraction = match capacity.estimate_backlog(context.now) > MAX_ADMISSION_BACKLOG {
            true => MIN_ADMISSION_FRACTION,
            false => capacity.compute_idle_fraction().max(MIN_ADMISSION_FRACTION),
        };
        self.due_at = match self.is_admitted() {
            true => context.now + LISTING_INTERVAL,
            false => start_time + listing_time.div_f64(fraction),
        };
    }

    fn list_units<H: SourceHost>(&mut self, context: &mut Context<'_, H>, queue: &mut MoveQueue) {
        queue.needs_listing = false;
        let mut keys = Vec::new();
        context.host.list_connections(&mut keys);
        keys.retain(|key| !queue.is_admitted(*key));
        // The first listing is long, and each of its units is checked when it is taken.
        if let Some((_, paced_count)) = &mut self.first_listing {
            keys.retain(|key| context.host.check_candidate(*key) != Candidate::Gone);
            *paced_count = count_paced(queue, &keys).max(*paced_count);
        } else {
            self.first_listing = Some((context.now, count_paced(queue, &keys)));
            let capacity = &mut context.shared.capacity;
            capacity.drain_size = keys.len();
            // Silent clients need the evidence of the others, and a busy worker needs relief.
            let count = keys.len().saturating_sub(NEAR_BATCH_COUNT) / 3;
            self.prompt_quota = (count, capacity.compute_idle_fraction() / 2.0);
        }
        if let Some(limit) = queue.drain_limit {
            self.eligible.filter_listing(context.now, &mut keys);
            let mut free_count = limit.saturating_sub(count_admitted(context.host, queue));
            keys.retain(|&key| {
                let rest = (free_count > 0 && !queue.contains(key))
                    .then(|| free_count.checked_sub(count_connections(context.host, key)));
                rest.flatten().inspect(|rest| free_count = *rest).is_some()
            });
        }
        let priority = &context.shared.group_priority;
        if priority.min_member_count > 0 {
            let sizes = priority.min_member_count..=priority.max_member_count;
            keys.retain(|key| sizes.contains(&count_connections(context.host, *key)));
        }
        queue.reserve(keys.len());
        self.listed = keys;
    }

    /// What frees the most CPU time moves first.
    fn rank_unit<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        queue: &MoveQueue,
        key: ConnectionKey,
    ) -> Rank {
        let capacity = &context.shared.capacity;
        let usage = context.host.get_usage(key);
        let min_hot_cores = match capacity.is_far_behind(context.now) {
            true => STARVED_HOT_CORES,
            false => HOT_CORES,
        };
        if usage.cores >= min_hot_cores && queue.drain_limit.is_none() {
            let cost = capacity.compute_cost(usage).cpu;
            return (Class::Hot, u32::MAX - cost.try_into().unwrap_or(u32::MAX));
        }
        let (position, (free_count, free_cores)) = (get_position(key), &mut self.prompt_quota);
        // A third of the prompt clients stay among the others, to confirm the targets early.
        if *free_count > 0
            && usage.cores <= *free_cores
            && position % 3 != 0
            && !context.host.is_dormant(key)
            && (context.host.poll_client_response(key))
                .is_some_and(|it| it.expected_delay <= MAX_PROMPT_DELAY)
        {
            *free_count -= 1;
            *free_cores -= usage.cores;
            return (Class::Prompt, position);
        }
        let index = ((HOT_CORES / usage.cores).log2() / 2.0) as u8;
        (Class::Batched(index.min(IDLE_CLASS_INDEX)), position)
    }
}

fn count_paced(queue: &MoveQueue, keys: &[ConnectionKey]) -> u32 {
    let count = keys.len().min(queue.drain_limit.unwrap_or(usize::MAX));
    count.clamp(MIN_PACED_COUNT, MAX_PACED_COUNT) as u32
}

/// Whether `key` is a group of a limited drain, and joins since the listing have exceeded the limit.
pub(super) fn exceeds_limit(
    host: &mut impl SourceHost,
    queue: &MoveQueue,
    key: ConnectionKey,
) -> bool {
    (queue.drain_limit).is_some_and(|limit| {
        queue.is_admitted(key)
            && host.list_members(key).is_some()
            && count_admitted(host, queue) > limit
    })
}

/// The connections that have left in this round, or are going to. A group counts as its members.
fn count_admitted(host: &mut impl SourceHost, queue: &MoveQueue) -> usize {
    let counts = (queue.list_admitted()).map(|key| count_connections(host, key));
    counts.sum::<usize>() + (queue.status.moved_count + queue.status.lost_count) as usize
}
