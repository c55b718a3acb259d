//! What a worker needs to run its established connections. Admission, groups and transfers have
//! their own state, and borrow this. It knows none of them.

use std::panic::{AssertUnwindSafe, catch_unwind};

use quic_handoff_application::Application;
use quic_handoff_ownership::Route;
use quic_handoff_transport::{BufferPool, Context, ServerConfig};
use quic_handoff_types::{Instant, Random, TimerWheel, WorkerId};
use quic_handoff_worker_messages::Counters;

use super::Output;
use super::egress::Egress;
use super::forwarding::Forwarder;
use super::groups::Requests;
use super::held::HoldBudget;
use super::issuer::Issuer;
use super::meter::Meter;
use super::packet::Packet;
use super::queries::QueryPanics;
use super::run_queue::RunQueue;
use super::table::ConnectionTable;

/// A method that has panicked this often is not called again, because each panic is logged.
const MAX_PANIC_COUNT: u64 = 100;

pub(crate) struct Core<A: Application> {
    pub(crate) id: WorkerId,
    pub(crate) application: A,
    pub(crate) table: ConnectionTable<A::State>,
    pub(crate) requests: Requests,
    pub(crate) timers: TimerWheel,
    pub(crate) run_queue: RunQueue,
    pub(crate) transport: TransportResources,
    pub(crate) egress: Egress,
    pub(crate) hold_budget: HoldBudget,
    pub(crate) forwarder: Forwarder,
    pub(crate) meter: Meter,
    /// Holds one datagram while the application reads it, or one packet while it is built.
    pub(crate) scratch: Box<[u8]>,
    /// How many events the application has been given.
    pub(crate) event_count: u64,
    pub(crate) counters: Counters,
    pub(crate) query_panics: QueryPanics,
    /// See [`Status::last_input_progress`](quic_handoff_worker_messages::Status::last_input_progress).
    pub(crate) last_input_progress: Option<Instant>,
}

impl<A: Application> Core<A> {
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
