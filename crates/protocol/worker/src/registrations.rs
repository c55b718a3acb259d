//! The site's registry of moved connections: who registers, and whom a lookup asks.
//!
//! A key's registry worker is the one to which routers hash its packets when their ID's issuer is
//! gone, so most of those packets need no query at all. An owner registers a connection only while
//! its client may use an earlier owner's ID, and repeats that, so the registry needs no repair.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use quic_handoff_locator::{Search, encode_registrations};
use quic_handoff_peer::Route;
use quic_handoff_routing::{DecodedId, Incarnation, MemberState, MemberTable, RecordKind};
use quic_handoff_types::{ConnectionKey, Instant, ServerId, WorkerId, timing};
use rustc_hash::FxHashMap;

use crate::connections::{ConnectionTable, Phase};
use crate::egress::Egress;
use crate::packet::PacketOrigin;

/// By this time after a handoff, most clients have retired the source's IDs.
const FIRST_INTERVAL: Duration = Duration::from_millis(150);
/// The interval doubles up to this.
const MAX_INTERVAL: Duration = timing::DIRECTORY_RENEWAL_INTERVAL;
/// Due times are multiples of this, so that registrations share their messages.
const GRANULARITY_MICROS: u64 = 25_000;
/// Bounds the time for which one poll delays client packets.
const MAX_COUNT_PER_POLL: usize = 256;

pub(crate) struct Registrations {
    local: WorkerId,
    /// The state in which each node was last seen.
    last_states: FxHashMap<ServerId, MemberState>,
    /// The serving processes, to which keys are hashed.
    serving_processes: Vec<Incarnation>,
    /// Whether those have changed since the latest poll.
    has_new_placement: bool,
    /// The due time, key, epoch and latest interval of each connection that may need registering.
    schedule: BinaryHeap<Reverse<(Instant, ConnectionKey, u64, Duration)>>,
}

impl Registrations {
    pub(crate) fn new(local: WorkerId) -> Self {
        Self {
            local,
            last_states: FxHashMap::default(),
            serving_processes: Vec::new(),
            has_new_placement: false,
            schedule: BinaryHeap::new(),
        }
    }

    pub(crate) fn set_members(&mut self, members: &MemberTable) {
        let states = members
            .nodes()
            .iter()
            .map(|node| (node.server_id, node.state));
        self.last_states.extend(states);
        let serving = (members.nodes().iter()).filter(|node| node.state == MemberState::Serving);
        let processes: Vec<_> = serving.map(|node| node.endpoint.incarnation).collect();
        self.has_new_placement |= processes != self.serving_processes;
        self.serving_processes = processes;
    }

    /// Notes that the connection `key` has been activated here at `epoch`.
    pub(crate) fn add_connection(&mut self, now: Instant, key: ConnectionKey, epoch: u64) {
        self.reschedule(now, key, epoch, Duration::ZERO);
    }

    #[inline]
    pub(crate) fn next_timeout(&self) -> Instant {
        self.schedule
            .peek()
            .map_or(Instant::NEVER, |first| first.0.0)
    }

    /// Sends the registrations that are due.
    #[inline]
    pub(crate) fn poll<S>(
        &mut self,
        now: Instant,
        table: &ConnectionTable<S>,
        egress: &mut Egress,
    ) {
        self.advance_schedule(now);
        if now >= self.next_timeout() {
            self.register_connections(now, table, egress);
        }
    }

    /// Whom to ask for the owner of the connection of `id`.
    pub(crate) fn plan_search(
        &self,
        id: &DecodedId,
        origin: PacketOrigin,
        egress: &Egress,
    ) -> Search {
        let server_id = id.worker.server_id;
        let is_drained = |state| state == MemberState::Drained;
        let live_state = egress.members().get_node(server_id).map(|node| node.state);
        let issuer = live_state
            .is_some_and(|state| !is_drained(state))
            .then_some(id.worker);
        let first_workers = [issuer, egress.members().route_key(id.key)];
        Search {
            id: Some((id.worker, id.serial)),
            is_reset: false,
            // The registry may be what has misled a packet that has travelled so far.
            first_workers: first_workers
                .map(|worker| worker.filter(|&it| it != self.local && !origin.may_have_returned())),
            is_unlikely: server_id != self.local.server_id
                && (self.last_states.get(&server_id)).is_some_and(|&state| !is_drained(state)),
        }
    }

    /// A key's new registry worker knows nothing of it, and in a large site the rate limit of
    /// [`Search::is_unlikely`] leaves a lookup no other way to the owner.
    #[inline]
    fn advance_schedule(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_new_placement) {
            let mut entries = std::mem::take(&mut self.schedule).into_vec();
            for Reverse((due_time, ..)) in &mut entries {
                *due_time = (*due_time).min(compute_due_time(now, FIRST_INTERVAL));
            }
            self.schedule = entries.into();
        }
    }

    fn register_connections<S>(
        &mut self,
        now: Instant,
        table: &ConnectionTable<S>,
        egress: &mut Egress,
    ) {
        let mut entries_by_worker = BTreeMap::<_, Vec<_>>::new();
        for _ in 0..MAX_COUNT_PER_POLL {
            if self.next_timeout() > now {
                break;
            }
            let Reverse((_, key, epoch, interval)) = self.schedule.pop().expect("an entry is due");
            let entry = table.find_by_key(key).and_then(|slot| table.get(slot));
            let Some(entry) = entry.filter(|entry| entry.metadata.epoch == epoch) else {
                continue;
            };
            let may_use_old_id = match &entry.phase {
                Phase::Running(connection, _) => connection.is_rotating_connection_ids(),
                Phase::Suspended(_) => true,
            };
            if may_use_old_id {
                if let Some(worker) = egress.members().route_key(key) {
                    entries_by_worker
                        .entry(worker)
                        .or_default()
                        .push((key, epoch));
                }
                self.reschedule(now, key, epoch, interval);
            }
        }
        entries_by_worker.remove(&self.local);
        let (kind, max_size) = (
            RecordKind::Peer { origin: self.local },
            egress.max_peer_message_length(),
        );
        for (worker, entries) in entries_by_worker {
            for message in encode_registrations(self.local, &entries, max_size) {
                egress.send_record(worker, Route::Direct, kind, &message);
            }
        }
    }

    fn reschedule(&mut self, now: Instant, key: ConnectionKey, epoch: u64, interval: Duration) {
        let interval = (2 * interval).clamp(FIRST_INTERVAL, MAX_INTERVAL);
        let due_time = compute_due_time(now, interval);
        self.schedule
            .push(Reverse((due_time, key, epoch, interval)));
    }
}

fn compute_due_time(now: Instant, interval: Duration) -> Instant {
    Instant::from_micros(
        (now + interval)
            .as_micros()
            .next_multiple_of(GRANULARITY_MICROS),
    )
}

#[cfg(test)]
mod tests {
    use quic_handoff_routing::{Endpoint, NodeEntry};

    use super::*;

    #[test]
    fn restart_of_a_directory_node_brings_the_next_registration_forward() {
        let (server_id, now) = (ServerId(1), Instant::default());
        let mut registrations = Registrations::new(WorkerId {
            server_id,
            index: 0,
        });
        let mut poll_with_process = |incarnation| {
            let endpoint = Endpoint {
                site_address: ([192, 0, 2, 1], 7000).into(),
                incarnation: Incarnation(incarnation),
                worker_count: 1,
            };
            let node = NodeEntry {
                server_id,
                endpoint,
                state: MemberState::Serving,
                capacity: 1,
                is_reachable: true,
            };
            registrations.schedule.clear();
            registrations.reschedule(now, ConnectionKey::from_bits(1), 1, MAX_INTERVAL);
            registrations.set_members(&MemberTable::new(vec![node], Vec::new()));
            registrations.advance_schedule(now);
            registrations.next_timeout() - now
        };
        assert_eq!(
            [1, 1, 2].map(&mut poll_with_process),
            [FIRST_INTERVAL, MAX_INTERVAL, FIRST_INTERVAL]
        );
    }
}
