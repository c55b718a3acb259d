//! The values that the router's threads exchange, and the metrics made of them.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use prometheus_client::metrics::counter::Counter as CounterMetric;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quic_handoff_config::{RouterConfig, RoutingKeyrings};
use quic_handoff_fast_path::FastPath;
use quic_handoff_io::{Monitored, UdpSocket, Waker, read_clock};
use quic_handoff_routing::{MemberState, MemberTable};
use quic_handoff_types::Instant;

use super::reply_queue::{SharedBatches, create_shared_batches};
use super::service_port::bind_service_socket;
use super::takeover::Lifecycle;
use crate::active_workers::Work;
use crate::drain::HealthChecks;
use crate::{Counter, Counters};

/// A worker that has not reported for this long fails the liveness check.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(10);

/// What the control thread publishes to the workers.
#[derive(Clone)]
pub(super) struct Settings {
    pub table: Arc<MemberTable>,
    pub keyrings: RoutingKeyrings,
    /// The workers with a lower index receive client packets.
    pub active_worker_count: u8,
}

/// What a worker reports periodically.
#[derive(Clone, Copy)]
pub(super) struct WorkerReport {
    pub time: Instant,
    pub counters: Counters,
}

/// One worker's totals, on a cache line of their own.
#[derive(Default)]
#[repr(align(128))]
struct WorkTotals {
    busy_micros: AtomicU64,
    iteration_count: AtomicU64,
}

pub(super) struct Shared {
    settings: Mutex<Settings>,
    /// Rises with each change of `settings`, so that workers need no lock to check for one.
    settings_version: AtomicU64,
    reports: Mutex<Vec<WorkerReport>>,
    work: Vec<WorkTotals>,
    /// For each service address, the socket of worker 0 and the replies that workers offer each other.
    pub service_sockets: Vec<(Arc<UdpSocket>, SharedBatches)>,
    pub fast_path: Option<Arc<FastPath>>,
    control_waker: Waker,
    /// The control thread's datagrams so far.
    pub heartbeat_count: AtomicU64,
    pub has_backlog: AtomicBool,
    pub is_ready: AtomicBool,
    health_checks: Mutex<HealthChecks>,
    pub should_stop: AtomicBool,
    pub lifecycle: Arc<Lifecycle>,
}

impl Shared {
    pub(super) fn new(
        keyrings: RoutingKeyrings,
        config: &RouterConfig,
        fast_path: Option<FastPath>,
        control_waker: Waker,
        lifecycle: Arc<Lifecycle>,
    ) -> io::Result<Self> {
        let bind_address = |&address| {
            Ok((
                bind_service_socket(address, lifecycle.is_receiving.load(Ordering::Relaxed))?,
                create_shared_batches(config.workers),
            ))
        };
        let report = WorkerReport {
            time: read_clock(),
            counters: Counters::default(),
        };
        Ok(Self {
            settings: Mutex::new(Settings {
                table: Arc::default(),
                keyrings,
                active_worker_count: config.workers as u8,
            }),
            settings_version: AtomicU64::new(0),
            reports: Mutex::new(vec![report; config.workers]),
            work: (0..config.workers).map(|_| WorkTotals::default()).collect(),
            service_sockets: (config.service.addresses.iter().map(bind_address))
                .collect::<io::Result<_>>()?,
            fast_path: fast_path.map(Arc::new),
            control_waker,
            heartbeat_count: AtomicU64::new(0),
            has_backlog: AtomicBool::new(false),
            is_ready: AtomicBool::new(false),
            health_checks: Mutex::default(),
            should_stop: AtomicBool::new(false),
            lifecycle,
        })
    }

    pub(super) fn record_iteration(&self, worker_index: u8, busy_time: Duration) {
        let totals = &self.work[usize::from(worker_index)];
        (totals.busy_micros).fetch_add(busy_time.as_micros() as u64, Ordering::Relaxed);
        totals.iteration_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn sum_work(&self) -> Work {
        let mut work = Work::default();
        for totals in &self.work {
            work.busy_time += Duration::from_micros(totals.busy_micros.load(Ordering::Relaxed));
            work.iteration_count += totals.iteration_count.load(Ordering::Relaxed);
        }
        work
    }

    /// Asks the control thread for further active workers.
    pub(super) fn report_backlog(&self) {
        if !self.has_backlog.swap(true, Ordering::Relaxed) {
            self.control_waker.wake();
        }
    }

    /// Whether the router should have a share of the service address's packets.
    pub(super) fn is_receiving(&self) -> bool {
        self.lifecycle.is_receiving.load(Ordering::Relaxed) && !self.is_replaced()
    }

    pub(super) fn is_replaced(&self) -> bool {
        self.lifecycle.is_replaced.load(Ordering::Relaxed)
    }

    pub(super) fn is_health_checked(&self, now: Instant) -> bool {
        lock(&self.health_checks).are_regular(now)
    }

    pub(super) fn get_keyrings(&self) -> RoutingKeyrings {
        lock(&self.settings).keyrings.clone()
    }

    pub(super) fn update_settings(&self, update: impl FnOnce(&mut Settings)) {
        update(&mut lock(&self.settings));
        self.settings_version.fetch_add(1, Ordering::Release);
    }

    /// The settings, if they have changed since `known_version`, which this updates.
    pub(super) fn poll_settings(&self, known_version: &mut u64) -> Option<Settings> {
        let version = self.settings_version.load(Ordering::Acquire);
        (std::mem::replace(known_version, version) != version).then(|| lock(&self.settings).clone())
    }

    pub(super) fn store_report(&self, worker_index: u8, report: WorkerReport) {
        lock(&self.reports)[usize::from(worker_index)] = report;
    }

    pub(super) fn sum_counter(&self, counter: Counter) -> u64 {
        if counter == Counter::RoutedInKernel {
            return (self.fast_path.as_deref()).map_or(0, FastPath::count_forwarded_packets);
        }
        lock(&self.reports)
            .iter()
            .map(|report| report.counters[counter])
            .sum()
    }
}

/// The guarded values are replaced whole, so they are consistent even after a panic.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(super) struct Monitor(pub Arc<Shared>);

impl Monitored for Monitor {
    fn is_live(&self) -> bool {
        let now = read_clock();
        lock(&self.0.reports)
            .iter()
            .all(|report| now - report.time < LIVENESS_TIMEOUT)
    }

    fn is_ready(&self) -> bool {
        lock(&self.0.health_checks).record_check(read_clock());
        self.0.is_ready.load(Ordering::Relaxed)
    }

    fn encode_metrics(&self) -> Option<String> {
        let mut registry = Registry::with_prefix("quic_handoff_router");
        let packets = Family::<_, CounterMetric>::default();
        for (counter, label) in Counter::LABELS {
            packets
                .get_or_create(&[("outcome", label)])
                .inc_by(self.0.sum_counter(counter));
        }
        registry.register("packets", "Datagrams and records by outcome", packets);
        let sent = Family::<_, CounterMetric>::default();
        let heartbeat_count = self.0.heartbeat_count.load(Ordering::Relaxed);
        let counts = Counter::PURPOSES.map(|(counter, label)| (self.0.sum_counter(counter), label));
        for (count, label) in counts.into_iter().chain([(heartbeat_count, "heartbeat")]) {
            sent.get_or_create(&[("purpose", label)]).inc_by(count);
        }
        registry.register(
            "egress_messages",
            "Records, replies and heartbeats by purpose",
            sent,
        );
        let site_datagrams = CounterMetric::<u64>::default();
        site_datagrams.inc_by(self.0.sum_counter(Counter::SentSiteDatagram));
        registry.register(
            "sent_site_datagrams",
            "Datagrams to other members",
            site_datagrams,
        );
        let nodes = Family::<_, Gauge>::default();
        let table = lock(&self.0.settings).table.clone();
        for state in [
            MemberState::Serving,
            MemberState::Cordoned,
            MemberState::Draining,
            MemberState::Drained,
        ] {
            let count = table
                .nodes()
                .iter()
                .filter(|node| node.state == state)
                .count();
            nodes
                .get_or_create(&[("state", state.to_string())])
                .set(count as i64);
        }
        registry.register(
            "nodes",
            "Reachable nodes in the applied member table by state",
            nodes,
        );
        let active_workers = Gauge::<i64>::default();
        active_workers.set(lock(&self.0.settings).active_worker_count.into());
        registry.register(
            "active_workers",
            "Workers that receive client packets",
            active_workers,
        );
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).ok()?;
        Some(text)
    }
}
