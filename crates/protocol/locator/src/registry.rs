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
/// Due times are multiples of this, so that registrations share their messages. Those of a repetition
/// are multiples of its interval.
const GRANULARITY: Duration = FIRST_INTERVAL.checked_div(6).unwrap();
/// Bounds the time for which one poll delays client packets.
const MAX_COUNT_PER_POLL: usize = 256;

/// A connection that may need registering.
#[derive(Clone, Copy)]
struct Entry {
    key: ConnectionKey,
    epoch: u64,
    /// The process that got the latest registration.
    registry: Option<Incarnation>,
    /// When that process gets the next one, and the interval that ends then.
    renewal_time: Instant,
    interval: Duration,
}

impl Entry {
    /// Returns whether a registration with `registry` is due. If so, it schedules the next one.
    fn poll_renewal(&mut self, now: Instant, registry: Option<Incarnation>) -> bool {
        let has_changed = std::mem::replace(&mut self.registry, registry) != registry;
        if !has_changed && now < self.renewal_time {
            return false;
        }
        let previous_interval = if has_changed {
            FIRST_INTERVAL
        } else {
            self.interval
        };
        self.interval = (2 * previous_interval).min(timing::DIRECTORY_RENEWAL_INTERVAL);
        self.renewal_time = (now + GRANULARITY).round_up(self.interval);
        true
    }
}

#[derive(Default)]
pub(crate) struct Registrations {
    members: Arc<MemberTable>,
    /// The state in which each node was last seen.
    last_states: FxHashMap<ServerId, MemberState>,
    /// By the time at which each is looked at next, in lists of up to [`MAX_COUNT_PER_POLL`].
    schedule: BTreeMap<Instant, Vec<Vec<Entry>>>,
    /// What waits for the other registrations that are due, so that messages stay full in a large site.
    outbox: BTreeMap<WorkerId, Vec<(ConnectionKey, u64)>>,
}

impl Registrations {
    pub fn set_members(&mut self, now: Instant, members: Arc<MemberTable>) {
        let states = members.nodes().iter().map(|it| (it.server_id, it.state));
        self.last_states.extend(states);
        // A key's new registry worker knows nothing of it, and in a large site the rate limit of
        // broadcasts leaves a lookup no other way to the owner. The other keys send nothing.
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

    /// Registers `key` after [`FIRST_INTERVAL`].
    pub fn schedule(&mut self, now: Instant, key: ConnectionKey, epoch: u64) {
        self.insert_entry(Entry {
            key,
            epoch,
            registry: None,
            renewal_time: (now + FIRST_INTERVAL).round_up(GRANULARITY),
            interval: FIRST_INTERVAL,
        });
    }

    fn insert_entry(&mut self, entry: Entry) {
        let lists = self.schedule.entry(entry.renewal_time).or_default();
        match lists.last_mut().filter(|it| it.len() < MAX_COUNT_PER_POLL) {
            Some(entries) => entries.push(entry),
            None => lists.push(vec![entry]),
        }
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
        let mut entries = due.get_mut().pop().unwrap_or_default();
        if due.get().is_empty() {
            due.remove();
        }
        // The cache misses of a short loop overlap.
        entries.retain(|entry| context.host.may_use_old_id(entry.key, entry.epoch));
        for mut entry in entries {
            let worker = self.members.route_key(entry.key);
            let node = worker.and_then(|it| self.members.get_node(it.server_id));
            if entry.poll_renewal(now, node.map(|it| it.endpoint.incarnation))
                && let Some(worker) = worker.filter(|it| *it != local)
            {
                (self.outbox.entry(worker).or_default()).push((entry.key, entry.epoch));
            }
            self.insert_entry(entry);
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
    use quic_handoff_peer::PeerOutput;
    use quic_handoff_routing::{Endpoint, NodeEntry};

    use super::*;
    use crate::{LocatorConfig, OwnerLocator};

    const SITE_SIZE: u16 = 400;

    /// Records the destination of each message.
    struct Host(Vec<ServerId>);

    impl PeerOutput for Host {
        fn send_message(&mut self, destination: WorkerId, _: Route, _: &[u8]) {
            self.0.push(destination.server_id);
        }
    }

    impl LocatorHost for Host {
        type Packet = ();

        fn find_local_epoch(&mut self, _: ConnectionKey) -> Option<u64> {
            Some(1)
        }

        fn may_use_old_id(&mut self, _: ConnectionKey, _: u64) -> bool {
            true
        }

        fn forward_packet(&mut self, _: ConnectionKey, _: WorkerId, (): ()) {}
    }

    /// Node 1 has `incarnation`.
    fn create_table(incarnation: u64) -> Arc<MemberTable> {
        let nodes = (1..=SITE_SIZE).map(|id| NodeEntry {
            server_id: ServerId(id),
            endpoint: Endpoint {
                site_address: ([192, 0, 2, 1], 7000 + id).into(),
                incarnation: Incarnation(if id == 1 { incarnation } else { id.into() }),
                worker_count: 1,
            },
            state: MemberState::Serving,
            capacity: 1,
            is_reachable: true,
        });
        Arc::new(MemberTable::new(nodes.collect(), Vec::new()))
    }

    #[test]
    fn only_the_keys_of_a_restarted_registry_node_are_registered_early() {
        let local = WorkerId {
            server_id: ServerId(SITE_SIZE),
            index: 0,
        };
        let mut locator = OwnerLocator::new(local, 1, 1400, LocatorConfig::default());
        locator.set_table(Instant::default(), create_table(1));
        for bits in 0..8_000 {
            locator.register_connection(Instant::default(), ConnectionKey::from_bits(bits), 1);
        }
        let list_destinations = |locator: &mut OwnerLocator<()>, end_time| {
            let mut host = Host(Vec::new());
            while locator.next_registration_time() <= end_time {
                locator.poll_registrations(locator.next_registration_time(), &mut host);
            }
            host.0
        };
        let start_time = Instant::default() + 3 * timing::DIRECTORY_RENEWAL_INTERVAL;
        let mut now = (start_time + FIRST_INTERVAL).round_up(GRANULARITY);
        list_destinations(&mut locator, now);

        let renewal_time = locator.next_registration_time();
        locator.set_table(now, create_table(1));
        assert_eq!(locator.next_registration_time(), renewal_time);

        locator.set_table(now, create_table(1000));
        now += FIRST_INTERVAL;
        assert_eq!(locator.next_registration_time(), now);
        assert_eq!(list_destinations(&mut locator, now), [ServerId(1)]);
        let mut renewed = list_destinations(&mut locator, now + timing::DIRECTORY_RENEWAL_INTERVAL);
        renewed.sort();
        renewed.dedup();
        assert_eq!(renewed.len(), usize::from(SITE_SIZE) - 1);
    }
}
