//! Runs a worker's established connections. Admission, groups and transfers have their own state,
//! and borrow [`Core`].

mod access;
mod closing;
mod compaction;
mod departures;
mod fair_queue;
mod handle;
mod issuer;
mod metadata;
mod prefetch;
mod queries;
mod quota;
mod recent_ids;
mod release;
mod requests;
mod reset_index;
mod run_queue;
mod searches;
mod service;
mod table;
mod transmit;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_peer::Route;
use quic_handoff_routing::{DecodedId, IdIssuer, IdKeyring, Incarnation, MemberState};
use quic_handoff_transport::{BufferPool, Context, ServerConfig};
use quic_handoff_types::{ClientResponse, ConnectionKey, Instant, Random, TimerWheel, WorkerId};
use quic_handoff_worker_messages::{Counters, WorkerLimits};

pub(crate) use self::access::Access;
use self::compaction::Compaction;
pub(crate) use self::compaction::CompactionConfig;
pub(crate) use self::departures::Departures;
use self::fair_queue::FairQueue;
use self::issuer::Issuer;
pub(crate) use self::metadata::{DelayedClose, Metadata};
pub(crate) use self::prefetch::{PREFETCH_GROUP_SIZE, PrefetchGroup};
use self::queries::QueryPanics;
pub(crate) use self::quota::{AddressCounts, HandshakeBudget, Quotas, get_prefix};
pub(crate) use self::recent_ids::RecentIds;
pub(crate) use self::requests::Request;
use self::requests::Requests;
use self::run_queue::RunQueue;
pub(crate) use self::searches::MovingConnection;
pub(crate) use self::table::{ApplicationSession, Category, ConnectionTable, Entry, Owner, Phase};
use crate::egress::Egress;
use crate::forwarding::Forwarder;
use crate::load::Meter;
use crate::output::Output;
use crate::packet::{HoldBudget, Packet};
use crate::replication::Log;

/// The largest UDP payload.
const MAX_DATAGRAM_SIZE: usize = u16::MAX as usize;
/// A method that has panicked this often is not called again, because each panic is logged.
const MAX_PANIC_COUNT: u64 = 100;

/// The index of an entry of the [`ConnectionTable`]. It is reused after the entry is removed.
pub(crate) type Slot = u32;

/// A worker's connections, and what they need in order to run.
pub(crate) struct Core<A: Application> {
    pub(crate) id: WorkerId,
    pub(crate) application: A,
    pub(crate) table: ConnectionTable<A::State>,
    pub(crate) departures: Departures,
    pub(crate) requests: Requests,
    pub(crate) timers: TimerWheel,
    /// An empty list, which keeps its allocation for [`Self::handle_timeouts`].
    expired_slots: Vec<Slot>,
    pub(crate) run_queue: RunQueue,
    pub(crate) fair_queue: FairQueue,
    pub(crate) compaction: Compaction,
    pub(crate) transport: TransportResources,
    pub(crate) egress: Egress,
    pub(crate) log: Log,
    pub(crate) hold_budget: HoldBudget,
    pub(crate) forwarder: Forwarder,
    pub(crate) meter: Meter,
    /// Holds one datagram while the application reads it, or one packet while it is built.
    pub(crate) scratch: Box<[u8]>,
    /// How many events the application has been given.
    pub(crate) event_count: u64,
    /// The connections and groups that prepare a freeze, and may have had a callback.
    pub(crate) changed_preparations: Vec<ConnectionKey>,
    /// The connections with a deferred arrival that have had their first packet.
    pub(crate) resumed_arrivals: Vec<ConnectionKey>,
    pub(crate) counters: Counters,
    pub(crate) query_panics: QueryPanics,
    /// See [`ConnectionStatus::last_input_progress`](quic_handoff_worker_messages::ConnectionStatus::last_input_progress).
    pub(crate) last_input_progress: Option<Instant>,
}

/// The part of a worker's settings that its connections use.
pub(crate) struct CoreConfig {
    pub(crate) id: WorkerId,
    pub(crate) incarnation: Incarnation,
    pub(crate) limits: WorkerLimits,
    pub(crate) compaction: CompactionConfig,
    pub(crate) transport: ServerConfig,
    pub(crate) id_keyring: Arc<IdKeyring>,
    /// How long a forwarded packet is retransmitted.
    pub(crate) packet_lifetime: Duration,
}

impl<A: Application> Core<A> {
    pub(crate) fn new(
        now: Instant,
        config: CoreConfig,
        application: A,
        egress: Egress,
        random: Random,
    ) -> Self {
        let id = config.id;
        Self {
            id,
            requests: Requests::new(application.uses_groups(), config.incarnation),
            application,
            table: ConnectionTable::new(config.limits),
            departures: Departures::new(config.packet_lifetime),
            timers: TimerWheel::new(now),
            run_queue: Default::default(),
            fair_queue: Default::default(),
            compaction: Compaction::new(config.compaction),
            transport: TransportResources {
                config: config.transport,
                issuer: Issuer(IdIssuer::new(config.id_keyring, id, config.incarnation)),
                random,
                buffers: BufferPool::default(),
            },
            egress,
            log: Log::default(),
            hold_budget: HoldBudget::default(),
            forwarder: Forwarder::new(id, config.packet_lifetime),
            meter: Meter::new(now),
            scratch: vec![0; MAX_DATAGRAM_SIZE].into(),
            event_count: 0,
            changed_preparations: Vec::new(),
            resumed_arrivals: Vec::new(),
            counters: Counters::default(),
            last_input_progress: None,
            query_panics: Default::default(),
            expired_slots: Vec::new(),
        }
    }

    /// Fires the timers of the connections that are due.
    #[inline]
    pub(crate) fn handle_timeouts(&mut self, now: Instant, output: &mut impl Output) {
        let mut expired_slots = std::mem::take(&mut self.expired_slots);
        self.timers.expire(now, &mut expired_slots);
        if self.fair_queue.is_active() {
            (expired_slots.drain(..)).for_each(|slot| self.request_turn(now, slot));
        }
        for slots in expired_slots.chunks(PREFETCH_GROUP_SIZE) {
            self.prefetch_connections(slots, false);
            for &slot in slots {
                self.meter.start_measurement(output);
                self.handle_timeout(now, now, slot);
                self.charge_connection(slot, None, output);
            }
        }
        expired_slots.clear();
        self.expired_slots = expired_slots;
    }

    #[inline]
    pub(crate) fn decode_id(&self, datagram: &[u8]) -> Option<DecodedId> {
        self.transport.issuer.0.keyring().decode_datagram(datagram)
    }

    /// Whether the connection is committed to a node that has since drained or died.
    #[inline]
    pub(crate) fn has_target_left(&mut self, slot: Slot) -> bool {
        let Some(Entry {
            phase: Phase::Suspended(suspended),
            ..
        }) = self.table.get_mut(slot)
        else {
            return false;
        };
        let Owner::Target(target) = suspended.owner else {
            return false;
        };
        let node = self.egress.members().get_node(target.server_id);
        node.is_none_or(|node| node.state == MemberState::Drained)
    }

    /// What the client of the running connection `key` has done since its activation. If it has had
    /// nothing to acknowledge yet, it gets a PING.
    pub(crate) fn poll_client_response(
        &mut self,
        now: Instant,
        key: ConnectionKey,
    ) -> Option<ClientResponse> {
        let slot = self.table.find_by_key(key)?;
        let (_, connection, _) = self.table.get_running(slot)?;
        let response = connection.get_client_response(now);
        if connection.request_confirmation() {
            self.schedule(slot);
        }
        Some(response)
    }

    /// Passes the queued records to `output`, after the application has written what they
    /// acknowledge.
    pub(crate) fn flush_output(&mut self, now: Instant, output: &mut impl Output) {
        self.flush_application();
        self.egress.flush(now, output);
    }

    #[inline]
    pub(crate) fn flush_application(&mut self) {
        catch_method_panic(&mut self.counters.flush_panics, || self.application.flush());
    }

    /// Sends a client datagram to `worker` until that acknowledges it, by `route` at first.
    pub(crate) fn forward_packet(
        &mut self,
        now: Instant,
        worker: WorkerId,
        route: Route,
        packet: Packet<'_>,
    ) {
        let (egress, counters) = (&mut self.egress, &mut self.counters);
        (self.forwarder).forward_packet(now, (worker, route), packet, egress, counters);
    }
}

/// Runs `method`, which belongs to no connection, and adds its panic to `panic_count`. The worker
/// goes on, so that its connections can move before the node stops.
#[inline]
pub(crate) fn catch_method_panic<T>(
    panic_count: &mut u64,
    method: impl FnOnce() -> T,
) -> Option<T> {
    if *panic_count >= MAX_PANIC_COUNT {
        return None;
    }
    let result = catch_unwind(AssertUnwindSafe(method));
    *panic_count += u64::from(result.is_err());
    result.ok()
}

/// What all of a worker's connections share.
pub(crate) struct TransportResources {
    pub(crate) config: ServerConfig,
    pub(crate) random: Random,
    pub(crate) issuer: Issuer,
    pub(crate) buffers: BufferPool,
}

impl TransportResources {
    #[inline]
    pub(crate) fn build_context(&mut self, now: Instant) -> Context<'_> {
        Context {
            now,
            config: &self.config,
            random: &mut self.random,
            issuer: &mut self.issuer,
            buffers: &mut self.buffers,
        }
    }
}
