//! Runs a worker for each core on only as many cores as the load needs.
//!
//! Waking an idle core costs more than a packet does. Workers that share a busy core wake each other
//! cheaply, and each finds a batch when its turn comes (`journal/wake-ups.md`). A node with fewer
//! workers than cores, or whose workers somebody has pinned, is left to the kernel.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

use super::resources::SchedulerStatistics;

const MIN_WORKER_COUNT: usize = 8;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// Cores are added while a woken worker waits longer than this for one, on average.
const MAX_WAIT: Duration = Duration::from_micros(150);
/// Cores are removed while it waits less than this.
const MIN_WAIT: Duration = Duration::from_micros(60);
/// Below this load there is little to save, and every core stays ready for a burst.
const MIN_BUSY_CORES: f64 = 0.75;
/// After cores were added, none is removed for this many samples.
const HOLD_SAMPLE_COUNT: u32 = 15;

/// The workers' handle of the thread that sets their affinity. The thread ends with the last one.
#[derive(Clone, Default)]
pub(crate) struct Packing(Arc<Shared>);

#[derive(Default)]
struct Shared {
    workers: Mutex<Vec<(Pid, SchedulerStatistics)>>,
    needs_all_cores: AtomicBool,
    is_packed: AtomicBool,
    thread: OnceLock<Thread>,
}

impl Packing {
    pub(crate) fn start(&self, worker_count: usize) -> io::Result<()> {
        if worker_count >= MIN_WORKER_COUNT {
            let shared = Arc::downgrade(&self.0);
            let builder = thread::Builder::new().name("packing".into());
            let handle = builder.spawn(move || run_packer(&shared, worker_count))?;
            let _ = self.0.thread.set(handle.thread().clone());
        }
        Ok(())
    }

    /// Adds the calling thread. Without its scheduler statistics, no worker is packed.
    pub(crate) fn register_worker(&self) -> Option<RunQueueMeter> {
        let statistics = SchedulerStatistics::open()?;
        let mut workers = (self.0.workers.lock()).unwrap_or_else(PoisonError::into_inner);
        workers.push((gettid(), statistics.clone()));
        Some(RunQueueMeter {
            previous: (statistics.read_totals()?, false),
            statistics,
            packing: self.clone(),
        })
    }

    /// Gives the workers every core at once, for work that must not queue.
    #[inline]
    pub(crate) fn request_all_cores(&self) {
        if let Some(thread) = self.0.thread.get()
            && !self.0.needs_all_cores.load(Ordering::Relaxed)
        {
            self.0.needs_all_cores.store(true, Ordering::Relaxed);
            thread.unpark();
        }
    }
}

/// Measures one worker's waits for a core. Those of a packed worker do not count, because it gets
/// further cores when it needs them.
pub(crate) struct RunQueueMeter {
    statistics: SchedulerStatistics,
    packing: Packing,
    /// The totals at the previous call, and whether the workers were then packed.
    previous: ([u64; 3], bool),
}

impl RunQueueMeter {
    /// The time and the number of the waits since the previous call.
    pub(crate) fn take_waits(&mut self) -> Option<(Duration, u32)> {
        let totals = self.statistics.read_totals()?;
        let is_packed = self.packing.0.is_packed.load(Ordering::Relaxed);
        let (start, was_packed) = std::mem::replace(&mut self.previous, (totals, is_packed));
        let time = Duration::from_nanos(totals[1] - start[1]);
        (!is_packed && !was_packed).then_some((time, (totals[2] - start[2]) as u32))
    }
}

/// The scheduler's totals over all workers.
#[derive(Clone, Copy, Default)]
struct Totals {
    run_nanos: u64,
    wait_nanos: u64,
    wait_count: u64,
}

fn run_packer(shared: &Weak<Shared>, worker_count: usize) -> Option<()> {
    let mut policy = Policy::default();
    let (mut previous_time, mut previous) = (Instant::now(), Totals::default());
    let mut current_set = sched_getaffinity(None).ok()?;
    let mut known_threads = BTreeSet::new();
    loop {
        thread::park_timeout(SAMPLE_INTERVAL);
        let shared = shared.upgrade()?;
        // This thread is never packed, so its affinity is the process's.
        let allowed_set = sched_getaffinity(None).ok()?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU)
            .filter(|&core| allowed_set.is_set(core))
            .collect();
        let workers = shared
            .workers
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let is_applicable = workers.len() == worker_count && worker_count >= cores.len();
        let needs_all_cores = shared.needs_all_cores.load(Ordering::Relaxed) || !is_applicable;
        let (time, totals) = (
            Instant::now(),
            read_totals(&workers)
                .filter(|_| is_applicable)
                .unwrap_or(previous),
        );
        let busy_cores = (totals.run_nanos - previous.run_nanos) as f64
            / (time - previous_time).as_nanos() as f64;
        let mean_wait = (totals.wait_nanos - previous.wait_nanos)
            / (totals.wait_count - previous.wait_count).max(1);
        (previous_time, previous) = (time, totals);
        let sample = (!needs_all_cores).then_some((busy_cores, Duration::from_nanos(mean_wait)));
        let core_count = policy.update(cores.len(), sample);
        // Processes that share a machine start at different cores.
        let first_index = (std::process::id() as usize).wrapping_mul(7) % cores.len();
        let mut set = CpuSet::new();
        (cores.iter().cycle().skip(first_index).take(core_count)).for_each(|&core| set.set(core));
        let is_packed = current_set != allowed_set;
        if is_packed {
            release_new_threads(&workers, &mut known_threads, &current_set, &allowed_set);
        }
        if set != current_set {
            let is_unpinned = |(thread, _): &(Pid, SchedulerStatistics)| {
                sched_getaffinity(Some(*thread))
                    .is_ok_and(|it| it == current_set || it == allowed_set)
            };
            let is_pinned = !workers.iter().all(is_unpinned);
            for worker in workers.iter().filter(|it| is_unpinned(it)) {
                let _ =
                    sched_setaffinity(Some(worker.0), if is_pinned { &allowed_set } else { &set });
            }
            if is_pinned {
                return None;
            }
            current_set = set;
            (shared.is_packed).store(set != allowed_set, Ordering::Relaxed);
        }
        drop(workers);
        if needs_all_cores {
            // The flag stays set meanwhile, so that a long drain does not wake this thread.
            thread::sleep(SAMPLE_INTERVAL * if is_applicable { 1 } else { 5 });
            shared.needs_all_cores.store(false, Ordering::Relaxed);
        }
    }
}

fn read_totals(workers: &[(Pid, SchedulerStatistics)]) -> Option<Totals> {
    let mut totals = Totals::default();
    for (_, statistics) in workers {
        let [run_nanos, wait_nanos, wait_count] = statistics.read_totals()?;
        totals.run_nanos += run_nanos;
        totals.wait_nanos += wait_nanos;
        totals.wait_count += wait_count;
    }
    Some(totals)
}

/// A thread that the application starts from a worker inherits the worker's few cores.
fn release_new_threads(
    workers: &[(Pid, SchedulerStatistics)],
    known_threads: &mut BTreeSet<i32>,
    packed_set: &CpuSet,
    allowed_set: &CpuSet,
) {
    let entries = std::fs::read_dir("/proc/self/task")
        .into_iter()
        .flatten()
        .flatten();
    let threads: BTreeSet<i32> = entries
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
        .collect();
    for thread in threads
        .difference(known_threads)
        .filter_map(|&id| Pid::from_raw(id))
    {
        let is_worker = workers.iter().any(|worker| worker.0 == thread);
        if !is_worker && sched_getaffinity(Some(thread)).is_ok_and(|set| set == *packed_set) {
            let _ = sched_setaffinity(Some(thread), allowed_set);
        }
    }
    *known_threads = threads;
}

#[derive(Default)]
struct Policy {
    /// `None` for all.
    core_count: Option<usize>,
    hold_sample_count: u32,
}

impl Policy {
    /// Returns how many cores to use, given the busy cores and the mean wait for one in the latest
    /// interval. Without a `sample`, it returns all.
    fn update(&mut self, max_count: usize, sample: Option<(f64, Duration)>) -> usize {
        let count = self.core_count.unwrap_or(max_count);
        self.hold_sample_count = self.hold_sample_count.saturating_sub(1);
        let new_count = match sample {
            Some((_, wait)) if wait > 4 * MAX_WAIT => 2 * count,
            Some((_, wait)) if wait > MAX_WAIT => count + 1,
            Some((busy_cores, wait)) if busy_cores >= MIN_BUSY_CORES => {
                if wait < MIN_WAIT && self.hold_sample_count == 0 {
                    (count - 1).min(busy_cores as usize + 2).max(2)
                } else {
                    count
                }
            }
            _ => max_count + 1,
        };
        if new_count > count {
            self.hold_sample_count = HOLD_SAMPLE_COUNT;
        }
        *self.core_count.insert(new_count.min(max_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_follow_the_load_and_all_return_on_request() {
        let mut policy = Policy::default();
        let mut count = 32;
        // A queue of turns of 20 µs.
        for (load, expected_count) in [(3.5, 4), (10.0, 12), (0.1, 32), (1.3, 2)] {
            for _ in 0..100 {
                let utilization = f64::min(load / count as f64, 0.999);
                let wait = Duration::from_micros(20).mul_f64(utilization / (1.0 - utilization));
                count = policy.update(32, Some((utilization * count as f64, wait)));
            }
            assert!(count.abs_diff(expected_count) <= 1, "{load}: {count}");
        }
        assert_eq!(policy.update(32, None), 32);
        assert_eq!(policy.update(32, Some((1.3, Duration::ZERO))), 32);
    }
}
