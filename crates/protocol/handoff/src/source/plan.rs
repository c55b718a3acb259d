//! A batch that is not frozen yet, and what the batches in progress add up to for each target.

use std::collections::BTreeMap;

use quic_handoff_peer::{Peer, Priority, RetryTimer, Route};
use quic_handoff_types::{ConnectionKey, Cost, Instant, ServerId};
use rand::RngExt;

use super::path::count_copy_bytes;
use super::selection::{Selection, count_connections};
use crate::context::Context;
use crate::host::SourceHost;
use crate::machine::HandoffId;
use crate::message::{Message, Request};
use crate::reason::MoveReason;

/// The memory of a connection besides what its snapshot holds.
const CONNECTION_MEMORY: u64 = 8 << 10;

/// What a batch is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// It asks whether the target answers, and has no OFFER.
    LivenessProbe,
    /// It measures the link with padding, before a large snapshot is frozen.
    RateProbe,
    /// It moves connections with small snapshots.
    Small,
    /// It moves one connection with a large snapshot.
    Large,
}

/// A batch that is not frozen yet.
pub(super) struct Plan {
    pub handoff_id: HandoffId,
    pub target: Peer,
    pub purpose: Purpose,
    pub reason: MoveReason,
    pub keys: Vec<ConnectionKey>,
    /// The members of the groups in `keys`, without the first of each.
    pub extra_member_count: usize,
    /// The expected size of the OFFER.
    pub byte_count: usize,
    /// The further bytes that are copied before the freeze.
    pub copy_bytes: usize,
    pub cost: Cost,
    pub granted_at: Option<Instant>,
    /// The limit of connections that are frozen or committed, and whether the plan waits for it.
    pub max_in_doubt_count: usize,
    pub is_held: bool,
    pub retry: RetryTimer,
    pub deadline: Instant,
}

impl Plan {
    /// Requests credit for `selection`.
    pub fn start<H: SourceHost>(
        context: &mut Context<'_, H>,
        target: Peer,
        (reason, purpose): (MoveReason, Purpose),
        selection: Selection,
    ) -> Self {
        let (now, server_id) = (context.now, target.worker.server_id);
        let (keys, byte_count) = (selection.keys, selection.byte_count);
        // Nothing is frozen yet, so a late answer costs no stall. A probe holds no connection.
        let mut timeout = context.compute_timeouts(server_id, reason).silence;
        if purpose == Purpose::LivenessProbe {
            timeout = timeout.max(context.shared.config.capacity_timeout / 2);
        }
        (context.host).take_congestion_tokens(keys.len() as u32 + 1);
        let copy_bytes = match purpose {
            Purpose::Large => count_copy_bytes(context.host, &keys, byte_count),
            _ => 0,
        };
        let plan = Self {
            handoff_id: HandoffId(context.random.random()),
            target,
            purpose,
            reason,
            extra_member_count: (keys.iter())
                .map(|key| count_connections(context.host, *key).saturating_sub(1))
                .sum(),
            cost: compute_batch_cost(context, &keys, byte_count),
            keys,
            byte_count: byte_count - copy_bytes,
            copy_bytes,
            granted_at: None,
            max_in_doubt_count: usize::MAX,
            is_held: false,
            retry: (context.channel).start_request(now, server_id, Priority::Handoff),
            deadline: now + timeout,
        };
        plan.send_request(context);
        plan
    }

    /// Requests are never relayed: credit also proves that the direct link works both ways.
    pub fn send_request<H: SourceHost>(&self, context: &mut Context<'_, H>) {
        let request = Request {
            repeat_interval: (context.channel.get_path(self.target.worker.server_id))
                .get_retry_timeout(),
            cost: self.cost,
            is_directed: self.reason.is_directed(),
            has_group: (self.keys.iter()).any(|key| context.host.list_members(*key).is_some()),
            needs_reserve: !self.reason.is_directed()
                && (context.shared.capacity.needs_reserve
                    || context.health.lends_reserve(self.target.worker.server_id)),
            handoff_id: self.handoff_id,
            sent_at: context.now.as_micros(),
            connection_count: self.keys.len() as u16,
            byte_count: u32::try_from(self.byte_count).unwrap_or(u32::MAX),
        };
        context.send(self.target, Route::Direct, &Message::Request(request));
    }
}

pub(super) fn compute_batch_cost<H: SourceHost>(
    context: &mut Context<'_, H>,
    keys: &[ConnectionKey],
    byte_count: usize,
) -> Cost {
    let capacity = &context.shared.capacity;
    let costs = (keys.iter()).map(|&key| capacity.compute_cost(context.host.get_usage(key)));
    Cost {
        memory: byte_count as u64 + CONNECTION_MEMORY * keys.len() as u64,
        ..costs.sum()
    }
}

/// What is planned, frozen or in doubt with one target.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    /// A group counts as its members, and at least as one.
    pub connection_count: usize,
    pub small_bytes: usize,
    pub large_bytes: usize,
    /// Bytes that copies have yet to send.
    pub copy_bytes: usize,
    pub has_liveness_probe: bool,
}

impl Load {
    /// Adds a plan, of whose copy `copy_bytes` are left.
    pub fn add_plan(&mut self, plan: &Plan, copy_bytes: usize) {
        let is_frozen_next = plan.copy_bytes == 0 || plan.byte_count > plan.copy_bytes;
        let byte_count = if is_frozen_next { plan.byte_count } else { 0 };
        let connection_count = plan.keys.len() + plan.extra_member_count;
        self.add(plan.purpose, connection_count, byte_count);
        self.copy_bytes += copy_bytes;
    }

    pub fn add(&mut self, purpose: Purpose, connection_count: usize, byte_count: usize) {
        self.connection_count += connection_count;
        match purpose {
            Purpose::LivenessProbe => self.has_liveness_probe = true,
            Purpose::Small => self.small_bytes += byte_count,
            Purpose::RateProbe | Purpose::Large => self.large_bytes += byte_count,
        }
    }
}

pub(super) type Loads = BTreeMap<ServerId, Load>;
