//! The values that the router's threads exchange, and the metrics made of them.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use prometheus_client::metrics::counter::Counter as CounterMetric;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quic_handoff_config::{RouterConfig, RoutingKeyrings};
use quic_handoff_io::{Monitored, read_clock};
use quic_handoff_routing::{MemberState, MemberTable};
use quic_handoff_types::Instant;

use super::reply_queue::{SharedBatches, create_shared_batches};
use crate::{Counter, Counters};

/// A worker that has not reported for this long fails the liveness check.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(10);

/// What the control thread publishes to the workers.
#[derive(Clone)]
pub(super) struct Settings {
    pub table: Arc<MemberTable>,
    pub keyrings: RoutingKeyrings,
}

/// What a worker reports periodically.
#[derive(Clone, Copy)]
pub(super) struct WorkerReport {
    pub time: Instant,
    pub counters: Counters,
}

pub(super) struct Shared {
    settings: Mutex<Settings>,
    /// Rises with each change of `settings`, so that workers need no lock to check for one.
    settings_version: AtomicU64,
    reports: Mutex<Vec<WorkerReport>>,
    /// One element for each service address.
    pub reply_batches: Vec<SharedBatches>,
    pub is_ready: AtomicBool,
    pub should_stop: AtomicBool,
}

impl Shared {
    pub(super) fn new(keyrings: RoutingKeyrings, config: &RouterConfig) -> Self {
        let report = WorkerReport {
            time: read_clock(),
            counters: Counters::default(),
        };
        Self {
            settings: Mutex::new(Settings {
                table: Arc::default(),
                keyrings,
            }),
            settings_version: AtomicU64::new(0),
            reports: Mutex::new(vec![report; config.workers]),
            reply_batches: (config.service.addresses.iter())
                .map(|_| create_shared_batches(config.workers))
                .collect(),
            is_ready: AtomicBool::new(false),
            should_stop: AtomicBool::new(false),
        }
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
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).ok()?;
        Some(text)
    }
}
