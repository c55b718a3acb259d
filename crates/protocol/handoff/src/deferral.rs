//! Which connections of a large drain move without any packet to their clients (`journal/idle-handoffs.md`).
//!
//! New connection IDs and the confirmation of the target cost more than the rest of a handoff. For an idle
//! connection they can wait for its next packet, which reaches the target through the registry of owners.

use std::time::Duration;

use quic_handoff_health::request_confirmation;
use quic_handoff_locator::get_position;
use quic_handoff_types::{ConnectionKey, ServerId};

use crate::context::Context;
use crate::host::{SourceHost, TargetHost};
use crate::offer::OfferEntry;
use crate::reason::MoveReason;

/// A connection is idle once its client has sent nothing for this long, or while it is compact.
pub const MIN_IDLE_TIME: Duration = Duration::from_secs(1);
/// This many of a worker's idle connections are not deferred, so that their clients go on testing the
/// targets throughout the drain.
const SAMPLE_COUNT: usize = 625;
/// At most one in this many is.
const MIN_SAMPLE_INTERVAL: usize = 32;

/// A bit for each connection of a batch, from the lowest, that is set if its arrival is deferred.
pub(crate) type DeferredSet = u128;

/// Selects from a batch that is about to be committed to `target`.
pub(crate) fn select_deferred<H: SourceHost>(
    context: &Context<'_, H>,
    (target, reason): (ServerId, MoveReason),
    entries: &[OfferEntry],
    connections: &[H::Frozen],
) -> DeferredSet {
    if reason != MoveReason::Drain
        || context.shared.capacity.drain_size < context.shared.config.min_deferring_drain_size
        || !context.health.is_widely_confirmed(target)
        || context.channel.is_legacy(target)
    {
        return 0;
    }
    let interval = (context.shared.capacity.drain_size / SAMPLE_COUNT).max(MIN_SAMPLE_INTERVAL);
    let is_deferred = |(entry, frozen): (&OfferEntry, _)| {
        !(get_position(entry.key) as usize).is_multiple_of(interval)
            && context.host.was_idle(frozen)
    };
    let flags = entries.iter().zip(connections).map(is_deferred);
    flags.rev().fold(0, |set, is_deferred| {
        set << 1 | DeferredSet::from(is_deferred)
    })
}

/// Does for the connection `key` what its activation has deferred.
pub(crate) fn complete_arrival<H: TargetHost>(context: &mut Context<'_, H>, key: ConnectionKey) {
    if let Some(epoch) = context.host.get_epoch(key) {
        context.host.rotate_ids(key);
        context.host.restart_confirmation(key);
        request_confirmation(context.host, key);
        context.health.record_activation(context.now, key, epoch);
    }
}
