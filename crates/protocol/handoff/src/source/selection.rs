//! Takes the units of the next batch from the queue, and returns those that cannot freeze now.

use std::time::Duration;

use quic_handoff_health::HealthMonitor;
use quic_handoff_locator::{get_first_position, select_worker};
use quic_handoff_types::{ConnectionKey, WorkerId};

use super::path::NEAR_BATCH_COUNT;
use super::queue::{Class, MoveQueue, Rank};
use crate::context::Context;
use crate::host::{Candidate, SourceHost};
use crate::refusal::Refusal;

/// The units among which the first for a target is chosen.
const CANARY_SAMPLE_COUNT: usize = 64;

/// The units of one batch, and the predicted size of their snapshots.
#[derive(Default)]
pub(super) struct Selection {
    pub keys: Vec<ConnectionKey>,
    pub byte_count: usize,
    /// The busy units whose preparation has started instead, each with its snapshot size.
    pub started_preparations: Vec<(ConnectionKey, usize)>,
}

impl Selection {
    /// Takes the ready `key`, and adds it if it can freeze now and is within `max_size`.
    pub fn take_unit<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        queue: &mut MoveQueue,
        key: ConnectionKey,
        max_size: usize,
    ) -> bool {
        queue.take(key);
        let is_close_near = context.shared.capacity.needs_reserve;
        match context.host.check_candidate(key) {
            Candidate::Gone => queue.needs_listing |= queue.remove(key),
            Candidate::Delayed(reason) => queue.delay(context, key, reason),
            _ if queue.overruns.is_delayed(context.now, key, is_close_near) => {
                queue.delay(context, key, Refusal::StallBudget)
            }
            _ if is_any_member_held(context, key, HealthMonitor::is_probing) => {
                queue.delay(context, key, Refusal::Cooldown)
            }
            _ if !is_close_near
                && !queue.has_request(key)
                && context.host.is_awaiting_confirmation(key) =>
            {
                queue.delay(context, key, Refusal::Cooldown)
            }
            // COMMIT would wait for those packets, so the connection waits before its freeze.
            Candidate::Movable { .. } if context.host.is_output_blocked(key) => {
                queue.delay(context, key, Refusal::TransmitQueue)
            }
            Candidate::Movable { snapshot_size } if snapshot_size <= max_size => {
                self.keys.push(key);
                self.byte_count += snapshot_size.max(1);
                return true;
            }
            Candidate::Busy { snapshot_size }
                if snapshot_size <= max_size || queue.is_preparing(key) =>
            {
                if !queue.is_preparing(key) {
                    self.started_preparations.push((key, snapshot_size));
                }
                match queue.await_preparation(context, key) {
                    true => context.host.prepare_freeze(key),
                    false => context.host.cancel_freeze(key),
                }
            }
            Candidate::Movable { snapshot_size } | Candidate::Busy { snapshot_size } => {
                queue.requeue_large(key, snapshot_size)
            }
        }
        false
    }

    /// Takes a batch of the requests of `rank`, and returns it with their destination. A large snapshot
    /// travels alone. Returns `None` if no request of `rank` is left.
    pub fn take_requested<H: SourceHost>(
        context: &mut Context<'_, H>,
        queue: &mut MoveQueue,
        rank: Rank,
    ) -> Option<(WorkerId, Self)> {
        let config = &context.shared.config;
        let max_count = config.max_batch_count.min(NEAR_BATCH_COUNT);
        let max_bytes = config.max_batch_bytes;
        let (mut selection, mut destination) = (Self::default(), None);
        while selection.keys.len() < max_count && selection.byte_count < max_bytes {
            let Some((_, key)) = queue.list_ready(rank..=rank).next() else {
                break;
            };
            let Some(worker) = queue.take_request(context.now, key) else {
                continue;
            };
            let previous_byte_count = selection.byte_count;
            if context.channel.get_peer(worker).is_none() {
                context.channel.request_link(context.now, worker.server_id);
                delay_request(context, queue, key, Refusal::NoTarget);
            } else if selection.take_unit(context, queue, key, usize::MAX)
                && destination.replace(worker).is_some()
                && selection.byte_count > max_bytes
            {
                selection.keys.pop();
                selection.byte_count = previous_byte_count;
                queue.requeue(key);
                break;
            }
        }
        Some((destination?, selection))
    }

    /// Takes units of `class` that all belong on one of `worker_count` workers: the first at or after
    /// `position` that has any. It advances `position` to the next worker. A group counts as its
    /// members, so the last one can exceed `max_count`.
    pub fn take_batch<H: SourceHost>(
        context: &mut Context<'_, H>,
        queue: &mut MoveQueue,
        (class, position): (Class, &mut u32),
        worker_count: u8,
        (max_count, max_bytes): (usize, usize),
    ) -> Self {
        let (mut selection, end) = (Self::default(), (class, u32::MAX));
        let find_first = |start: u32| queue.list_ready((class, start)..=end).next();
        let Some((start, first_key)) = find_first(*position).or_else(|| find_first(0)) else {
            return selection;
        };
        let worker_index = select_worker(first_key, worker_count);
        *position = get_first_position(worker_index + 1, worker_count) as u32;
        let next_keys = queue.list_ready(start..=end).take(max_count).map(|it| it.1);
        context
            .host
            .prefetch_connections(&next_keys.collect::<Vec<_>>());
        let (mut connection_count, max_size) = (0, context.shared.config.max_batch_bytes);
        while connection_count + selection.started_preparations.len() < max_count
            && selection.byte_count < max_bytes
            && let Some((_, key)) = { queue.list_ready(start..=end).next() }
            && select_worker(key, worker_count) == worker_index
        {
            if selection.take_unit(context, queue, key, max_size) {
                connection_count += count_connections(context.host, key).max(1);
            }
        }
        selection
    }
}

/// Of some units of the drain, the one whose client should confirm a target soonest.
pub(super) fn find_canary(host: &mut impl SourceHost, queue: &MoveQueue) -> Option<ConnectionKey> {
    let units = || queue.list_ready((Class::Batched(0), 0)..=(Class::Prompt, u32::MAX));
    let sample_count = CANARY_SAMPLE_COUNT / 2;
    let sample = (units().take(sample_count)).chain(units().rev().take(sample_count));
    sample.map(|(_, key)| key).min_by_key(|&key| {
        (host.poll_client_response(key)).map_or(Duration::MAX, |client| client.expected_delay)
    })
}

/// Returns the taken `key` to the queue, after its destination has failed for `reason`.
pub(super) fn delay_request<H>(
    context: &Context<'_, H>,
    queue: &mut MoveQueue,
    key: ConnectionKey,
    reason: Refusal,
) {
    match queue.fail_request(key) {
        true => queue.requeue(key),
        false => queue.delay(context, key, reason),
    }
}

pub(super) fn count_connections(host: &mut impl SourceHost, key: ConnectionKey) -> usize {
    host.list_members(key).map_or(1, |members| members.len())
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
