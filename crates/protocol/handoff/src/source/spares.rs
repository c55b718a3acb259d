//! What a source worker knows about the spare CPU time of one target node's workers.

use std::time::Duration;

use quic_handoff_types::{Cost, Instant, Random};
use rand::seq::IndexedRandom;

use crate::capacity::compute_placement_weight;
use crate::message::SpareReport;

/// The pause after a worker refuses credit, mostly because handoffs reach it too fast.
const REFUSAL_PAUSE: Duration = Duration::from_millis(3);
/// The spare fraction that is assumed for a node that reports none.
const UNKNOWN_SPARE_FRACTION: f64 = 0.5;
/// A key's default worker replaces the drawn one if it has this part of that one's spare CPU time.
const MIN_DEFAULT_SPARE_RATIO: f64 = 0.8;

#[derive(Clone, Copy, Default)]
struct WorkerSpare {
    index: u8,
    cpu: u64,
    paused_until: Instant,
}

/// The latest report of a node, less what the source has requested since.
#[derive(Default)]
pub(super) struct Spares {
    core_capacity: u64,
    /// Empty if the node reports nothing. It then needs each key on its default worker.
    workers: Vec<WorkerSpare>,
}

impl Spares {
    pub fn record_report(&mut self, report: SpareReport<'_>) {
        self.core_capacity = report.core_capacity.max(1);
        let workers = &mut self.workers;
        workers.resize(report.worker_spares.len(), WorkerSpare::default());
        for ((index, worker), &spare) in (0..=u8::MAX).zip(workers).zip(report.worker_spares) {
            worker.index = index;
            worker.cpu = self.core_capacity.saturating_mul(spare.into()) / u64::from(u8::MAX);
        }
    }

    pub fn record_request(&mut self, worker_index: u8, cpu: u64) {
        if let Some(worker) = self.workers.get_mut(usize::from(worker_index)) {
            worker.cpu = worker.cpu.saturating_sub(cpu);
        }
    }

    /// Pauses a worker, and returns whether any worker of the node has spare CPU time.
    pub fn record_refusal(&mut self, now: Instant, worker_index: u8) -> bool {
        if let Some(worker) = self.workers.get_mut(usize::from(worker_index)) {
            worker.paused_until = now + REFUSAL_PAUSE;
        }
        self.workers.iter().any(|worker| worker.cpu > 0)
    }

    /// The node's weight for a batch that needs `min_cpu`, or `None` if every worker is paused.
    pub fn compute_weight(&self, now: Instant, min_cpu: u64, worker_count: u8) -> Option<f64> {
        if self.workers.is_empty() {
            let weight = compute_placement_weight(UNKNOWN_SPARE_FRACTION, 1.0);
            return Some(weight * f64::from(worker_count));
        }
        let weights = (self.workers.iter()).map(|worker| self.weigh_worker(worker, now, min_cpu));
        Some(weights.sum()).filter(|&weight| weight > 0.0)
    }

    /// Draws a worker by its weight, and returns its index.
    pub fn draw_worker(&self, now: Instant, min_cpu: u64, random: &mut Random) -> Option<u8> {
        let get_weight = |worker: &WorkerSpare| self.weigh_worker(worker, now, min_cpu);
        Some(self.workers.choose_weighted(random, get_weight).ok()?.index)
    }

    /// Whether worker `default_index` is nearly as good a target as the one that was drawn. For connections
    /// that are `is_dormant`, any spare CPU time is enough: their next packets arrive there.
    pub fn can_use_default_worker(
        &self,
        now: Instant,
        default_index: u8,
        drawn_index: u8,
        is_dormant: bool,
    ) -> bool {
        let [default, drawn] =
            [default_index, drawn_index].map(|it| self.workers.get(usize::from(it)));
        default.zip(drawn).is_some_and(|(default, drawn)| {
            now >= default.paused_until
                && (is_dormant && default.cpu > 0
                    || default.cpu as f64 >= MIN_DEFAULT_SPARE_RATIO * drawn.cpu as f64)
        })
    }

    /// A worker that seems to lack `min_cpu` is drawn only if all do. Its answer is a new report.
    fn weigh_worker(&self, worker: &WorkerSpare, now: Instant, min_cpu: u64) -> f64 {
        const MIN_WEIGHT: f64 = 1e-30;
        if now < worker.paused_until {
            0.0
        } else if worker.cpu < min_cpu {
            MIN_WEIGHT
        } else {
            let speed = self.core_capacity as f64 / Cost::CORE as f64;
            let spare_fraction = worker.cpu as f64 / self.core_capacity as f64;
            compute_placement_weight(spare_fraction, speed).max(MIN_WEIGHT)
        }
    }
}
