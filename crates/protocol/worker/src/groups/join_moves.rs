//! Chooses the joining connections that may move now, and where: to their group, or through a third node.
//!
//! Records cross a cut link through a relay, but a link's key needs a direct dial. So two processes
//! that have never reached each other cannot hand a connection over, while a third node can take it
//! from one and pass it to the other. The join moves with its connection.

use quic_handoff_application::Application;
use quic_handoff_handoff::{HandoffEndpoint, MoveReason, MoveRequest};
use quic_handoff_routing::{MemberState, NodeEntry};
use quic_handoff_types::{ConnectionKey, Instant, ServerId, WorkerId};
use rand::seq::IteratorRandom;

use super::Groups;
use crate::connections::{ConnectionTable, Core};

/// After this many probe timeouts, a join leaves a node that its client has not confirmed.
const MAX_UNCONFIRMED_TIMEOUT_COUNT: u8 = 4;
/// A larger group does not move for one joiner. Each of its members would have to confirm the next node,
/// and any that is late would move it again (`journal/join-storm.md`).
const MAX_RETURNING_MEMBER_COUNT: usize = 32;

impl<A: Application> Groups<A> {
    /// Queues the joins that should move and may, and withdraws those that have ended. `has_link` tells
    /// whether the worker has the key of a node's current process.
    pub(crate) fn request_join_moves<F, R>(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        has_link: impl Fn(&NodeEntry) -> bool,
        handoff: &mut HandoffEndpoint<F, R>,
    ) {
        let dependencies = match self.joins.changed_keys.is_empty() {
            true => return,
            false => core.list_dependencies(),
        };
        for unit in std::mem::take(&mut self.joins.changed_keys) {
            match self.find_join_move(core, now, unit, &dependencies, &has_link) {
                Some(request) => handoff.request_move(request),
                None => handoff.withdraw_move(unit, MoveReason::Join),
            }
        }
    }

    fn find_join_move(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        dependencies: &[String],
        has_link: &impl Fn(&NodeEntry) -> bool,
    ) -> Option<MoveRequest> {
        let join = self.joins.entries.get(&key)?;
        let (holder, deadline) = (join.holder.filter(|it| *it != core.id)?, join.deadline);
        let relay = self.select_relay_node(core, now, key, holder.server_id, has_link);
        let destination = relay.unwrap_or(holder);
        let may_move = match destination.server_id {
            peer if peer == core.id.server_id => {
                can_change_worker(core, now, key)
                    || self.joins.is_overdue(now, key) && !awaits_recall(core, now, key)
            }
            peer => {
                let families = find_families(&core.table, now, &[key]);
                can_leave_node(core, now, key)
                    && (self.join_targets).check_target(now, peer, dependencies, families)
            }
        };
        may_move.then_some(MoveRequest {
            unit: key,
            reason: MoveReason::Join,
            destination,
            deadline,
        })
    }

    /// Whether the unconfirmed connection `key` may go back to `source`. A member that has joined
    /// here would take its group to a node that the group has not come from.
    pub(crate) fn can_return_group(
        &mut self,
        core: &Core<A>,
        now: Instant,
        key: ConnectionKey,
        source: ServerId,
    ) -> bool {
        let entry = self.find_group(key).and_then(|it| self.entries.get(&it));
        let Some(entry) = entry.filter(|entry| entry.joined_members.contains(&key)) else {
            return true;
        };
        let dependencies = core.application.list_dependencies();
        entry.members.len() <= MAX_RETURNING_MEMBER_COUNT
            && (self.members.get_node(source)).is_some_and(|it| it.state != MemberState::Cordoned)
            && {
                let families = find_families(&core.table, now, &entry.members);
                (self.join_targets).check_target(now, source, &dependencies, families)
            }
    }

    /// Whether the group `group_key` may admit the connection `key` now. A group that is too large to
    /// follow a joiner waits for its client's confirmation, so that the joiner can still return alone.
    pub(super) fn can_admit_member(
        &self,
        core: &mut Core<A>,
        now: Instant,
        group_key: ConnectionKey,
        key: ConnectionKey,
    ) -> bool {
        self.get_members(group_key).len() < MAX_RETURNING_MEMBER_COUNT
            || !may_be_recalled(core, key)
            || (core.poll_client_response(now, key)).is_some_and(|it| it.was_silent)
    }

    /// Whether the unit `key` has a connection that has arrived silent, and [cannot leave](can_leave_node) yet.
    /// An open handshake does not wait, because it has little time left.
    pub(crate) fn has_silent_arrival(
        &self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
    ) -> bool {
        (self.get_members(key).iter().chain([&key])).any(|&key| {
            may_be_recalled(core, key)
                && (core.table.get_transport(key)).is_some_and(|it| {
                    !it.is_handshaking() && it.get_client_response(now).was_silent
                })
                && !can_leave_node(core, now, key)
        })
    }

    /// The worker through which the joining connection `key` should move to `holder`, if it cannot
    /// move there directly.
    fn select_relay_node(
        &self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        holder: ServerId,
        has_link: &impl Fn(&NodeEntry) -> bool,
    ) -> Option<WorkerId> {
        let (members, local_id) = (&self.members, core.id.server_id);
        members
            .get_node(holder)
            .filter(|node| !node.is_reachable && !has_link(node))?;
        if now < self.joins.entries.get(&key)?.relay_at {
            return None;
        }
        let candidates = members.nodes().iter().filter(|node| {
            node.server_id != local_id
                && node.is_reachable
                && matches!(node.state, MemberState::Serving | MemberState::Cordoned)
                && has_link(node)
        });
        // Only a node that has confirmed `holder` is known to reach it.
        let relay_id = members.get_relay(holder).and_then(|it| it.node_id);
        let relay = candidates
            .clone()
            .find(|node| Some(node.server_id) == relay_id);
        let workers = (candidates.filter(|&node| relay.is_none_or(|it| it == node)))
            .flat_map(NodeEntry::workers);
        workers.choose(&mut core.transport.random)
    }
}

/// A connection whose client receives nothing from this node would count as silent on another worker,
/// and its source would not take it back. A closed connection's client confirms nothing, and its unread
/// input can still hold joins.
pub(super) fn can_change_worker(
    core: &mut Core<impl Application>,
    now: Instant,
    key: ConnectionKey,
) -> bool {
    (core.table.get_transport(key)).is_some_and(|it| it.is_closed())
        || (core.poll_client_response(now, key)).is_some_and(|it| it.is_confirmed)
}

/// A connection that moves on before its client has confirmed this node arrives as one whose client
/// was silent already. Nothing would then take it from a target that cannot reach the client.
fn can_leave_node(core: &mut Core<impl Application>, now: Instant, key: ConnectionKey) -> bool {
    !may_be_recalled(core, key)
        || (core.poll_client_response(now, key)).is_some_and(|response| {
            response.is_closed || response.elapsed_timeout_count >= MAX_UNCONFIRMED_TIMEOUT_COUNT
        })
}

/// Whether the client of an arrival sends without acknowledging this node. On another worker it would
/// count as silent, and stay for longer.
fn awaits_recall(core: &mut Core<impl Application>, now: Instant, key: ConnectionKey) -> bool {
    may_be_recalled(core, key)
        && (core.poll_client_response(now, key)).is_some_and(|it| it.is_sending)
}

/// Whether the client has yet to confirm a move from another node, which alone requires a full-size packet.
fn may_be_recalled(core: &Core<impl Application>, key: ConnectionKey) -> bool {
    (core.table.get_transport(key)).is_some_and(|it| it.awaits_full_size_confirmation())
}

/// Whether one of the running connections `keys` has an IPv4 client, and whether one has an IPv6 client.
fn find_families<State>(
    table: &ConnectionTable<State>,
    now: Instant,
    keys: &[ConnectionKey],
) -> [bool; 2] {
    let mut families = [false; 2];
    for key in keys {
        if let Some(connection) = table.get_transport(*key) {
            families[usize::from(connection.get_client_response(now).is_ipv6)] = true;
        }
    }
    families
}
