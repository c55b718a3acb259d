//! The site's registry of moved connections: who registers, and whom a lookup asks.
//!
//! A key's registry worker is the one to which routers hash its packets when their ID's issuer is
//! gone, so most of those packets need no query at all. An owner registers a connection only while
//! its client may use an earlier owner's ID, and repeats that, so the registry needs no repair.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_peer::Route;
use quic_handoff_routing::{DecodedId, Incarnation, MemberState, MemberTable};
use quic_handoff_types::{ConnectionKey, Instant, ServerId, WorkerId, timing};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::host::LocatorHost;
use crate::lookup::{Search, encode_registrations};

/// By this time after a handoff, most clients have retired the source's IDs.
const FIRST_INTERVAL: Duration = timing::MAX_STALL.checked_div(2).unwrap();
/// Due times are multiples of this, so that registrations share their messages.
const GRANULARITY: Duration = FIRST_INTERVAL.checked_div(6).unwrap();
/// Bounds the time for which one poll delays client packets.
const MAX_COUNT_PER_POLL: usize = 256;

#[derive(Default)]
pub(crate) struct Registrations {
    members: Arc<MemberTable>,
    /// The state in which each node was last seen.
    last_states: FxHashMap<ServerId, MemberState>,
    /// The key, epoch and latest interval of each connection that may need registering, by due time.
    schedule: BTreeMap<Instant, Vec<(ConnectionKey, u64, Duration)>>,
    /// What waits for the other registrations that are due, so that messages stay full in a large site.
    outbox: BTreeMap<WorkerId, Vec<(ConnectionKey, u64)>>,
}

impl Registrations {
    pub fn set_members(&mut self, now: Instant, members: Arc<MemberTable>) {
        let states = members.nodes().iter().map(|it| (it.server_id, it.state));
        self.last_states.extend(states);
        // A key's new registry worker knows nothing of it, and in a large site the rate limit of
        // broadcasts leaves a lookup no other way to the owner.
        if !list_serving_processes(&members).eq(list_serving_processes(&self.members)) {
            let due_at = (now + FIRST_INTERVAL).round_up(GRANULARITY);
            for (_, mut entries) in self.schedule.split_off(&due_at) {
                match self.schedule.get_mut(&due_at) {
                    Some(due_entries) => due_entries.append(&mut entries),
                    None => _ = self.schedule.insert(due_at, entries),
                }
            }
        }
        self.members = members;
    }

    /// Registers `key` after twice the `previous_interval`.
    pub fn schedule(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        epoch: u64,
        previous_interval: Duration,
    ) {
        let interval =
            (2 * previous_interval).clamp(FIRST_INTERVAL, timing::DIRECTORY_RENEWAL_INTERVAL);
        let entries = self.schedule.entry((now + interval).round_up(GRANULARITY));
        entries.or_default().push((key, epoch, interval));
    }

    #[inline]
    pub fn next_timeout(&self) -> Instant {
        (self.schedule.first_key_value()).map_or(Instant::NEVER, |first| *first.0)
    }

    /// Whom `local` asks for the owner of the connection of `id`. The registry may be what has misled
    /// a packet that `may_have_returned`.
    pub fn plan_search(&self, local: WorkerId, id: &DecodedId, may_have_returned: bool) -> Search {
        let server_id = id.worker.server_id;
        let is_drained = |state| state == MemberState::Drained;
        let live_state = self.members.get_node(server_id).map(|node| node.state);
        let issuer = (live_state.is_some_and(|state| !is_drained(state))).then_some(id.worker);
        let first_workers = [issuer, self.members.route_key(id.key)];
        Search {
            id: Some((id.worker, id.serial)),
            is_reset: false,
            first_workers: first_workers
                .map(|worker| worker.filter(|&it| it != local && !may_have_returned)),
            is_unlikely: server_id != local.server_id
                && (self.last_states.get(&server_id)).is_some_and(|&state| !is_drained(state)),
        }
    }

    /// Sends some of the registrations that are due.
    pub fn poll<H: LocatorHost>(&mut self, context: &mut Context<'_, H>) {
        let (now, local) = (context.now, context.shared.local);
        let Some(mut due) = self.schedule.first_entry().filter(|it| *it.key() <= now) else {
            return;
        };
        let remaining_count = due.get().len().saturating_sub(MAX_COUNT_PER_POLL);
        let entries = match remaining_count {
            0 => due.remove(),
            _ => due.get_mut().split_off(remaining_count),
        };
        for (key, epoch, interval) in entries {
            if context.host.may_use_old_id(key, epoch) {
                if let Some(worker) = self.members.route_key(key).filter(|it| *it != local) {
                    self.outbox.entry(worker).or_default().push((key, epoch));
                }
                self.schedule(now, key, epoch, interval);
            }
        }
        let is_last = now < self.next_timeout();
        let is_full = |entries: &Vec<_>| entries.len() >= MAX_COUNT_PER_POLL;
        for (worker, entries) in self.outbox.extract_if(.., |_, it| is_last || is_full(it)) {
            for message in encode_registrations(local, &entries, context.shared.max_message_size) {
                context.host.send_message(worker, Route::Direct, &message);
            }
        }
    }
}

/// The processes to which keys are hashed.
fn list_serving_processes(members: &MemberTable) -> impl Iterator<Item = Incarnation> {
    let serving = (members.nodes().iter()).filter(|node| node.state == MemberState::Serving);
    serving.map(|node| node.endpoint.incarnation)
}

#[cfg(test)]
mod tests {
    use quic_handoff_routing::{Endpoint, NodeEntry};

    use super::*;

    #[test]
    fn restart_of_a_registry_node_brings_the_next_registration_forward() {
        let (mut registrations, now) = (Registrations::default(), Instant::default());
        let max_interval = timing::DIRECTORY_RENEWAL_INTERVAL;
        let mut compute_delay = |incarnation| {
            let endpoint = Endpoint {
                site_address: ([192, 0, 2, 1], 7000).into(),
                incarnation: Incarnation(incarnation),
                worker_count: 1,
            };
            let node = NodeEntry {
                server_id: ServerId(1),
                endpoint,
                state: MemberState::Serving,
                capacity: 1,
                is_reachable: true,
            };
            registrations.schedule.clear();
            registrations.schedule(now, ConnectionKey::from_bits(1), 1, max_interval);
            registrations.set_members(now, Arc::new(MemberTable::new(vec![node], Vec::new())));
            registrations.next_timeout() - now
        };
        assert_eq!(
            [1, 1, 2].map(&mut compute_delay),
            [FIRST_INTERVAL, max_interval, FIRST_INTERVAL]
        );
    }
}
