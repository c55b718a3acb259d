//! Samples the utilization of each thread that handles packets, to show what caused a stall.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use procfs::{CurrentSI, KernelStats};
use quic_handoff_cluster::{Cluster, ThreadTimes};
use serde::Serialize;

use crate::threads::{Role, Thread, list_threads};

/// The kernel adds to a running thread's CPU time once in each tick, which is up to 4% of this.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The use of the machine in consecutive intervals of a run's window.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Utilization {
    /// The end of each interval, in milliseconds since the start of the window.
    pub interval_ends_ms: Vec<u64>,
    /// For each interval, the time for which a virtual machine's host did not run each core.
    pub stolen_ms: Vec<Vec<u64>>,
    /// The threads that handle packets.
    pub threads: Vec<ThreadUtilization>,
}

/// One thread's share of each interval. The lists end when the thread does.
#[derive(Clone, Debug, Serialize)]
pub struct ThreadUtilization {
    /// The kind of process that it belongs to.
    pub role: Role,
    /// The thread's name.
    pub name: String,
    /// The share in which it ran.
    pub running_percent: Vec<u64>,
    /// The share in which it waited for a core.
    pub waiting_percent: Vec<u64>,
}

impl ThreadUtilization {
    fn new(role: Role, name: &str) -> Self {
        Self {
            role,
            name: name.to_owned(),
            running_percent: Vec::new(),
            waiting_percent: Vec::new(),
        }
    }
}

impl Utilization {
    /// The CPU time that the host took away, in cores.
    pub(crate) fn compute_stolen_cores(&self) -> f64 {
        let total_ms: u64 = self.stolen_ms.iter().flatten().sum();
        total_ms as f64 / *self.interval_ends_ms.last().unwrap_or(&1) as f64
    }

    /// The most time that the host took from one core in one interval.
    pub(crate) fn find_max_stolen_ms(&self) -> u64 {
        *self.stolen_ms.iter().flatten().max().unwrap_or(&0)
    }

    /// The highest share of an interval in which one thread of `role` was runnable. Packets queue
    /// up while that is 100%.
    pub(crate) fn find_peak_percent(&self, role: Role) -> u64 {
        (self.threads.iter().filter(|thread| thread.role == role))
            .flat_map(|thread| thread.running_percent.iter().zip(&thread.waiting_percent))
            .fold(0, |peak, (running, waiting)| {
                (running + waiting).clamp(peak, 100)
            })
    }

    /// The mean share in which the busiest worker of any node ran.
    pub(crate) fn find_busiest_worker_percent(&self) -> f64 {
        (self.threads.iter())
            .filter(|thread| matches!(thread.role, Role::Source | Role::Peer))
            .map(|it| {
                it.running_percent.iter().sum::<u64>() as f64 / it.running_percent.len() as f64
            })
            .fold(0.0, f64::max)
    }

    fn record_interval(&mut self, start: Instant, previous: &Sample, current: &Sample) {
        (self.interval_ends_ms).push((current.time - start).as_millis() as u64);
        let core_times = previous.stolen_ms.iter().zip(&current.stolen_ms);
        (self.stolen_ms).push(
            core_times
                .map(|(old, new)| new.saturating_sub(*old))
                .collect(),
        );
        let interval = current.time - previous.time;
        let compute_percent = |time: Duration| (100 * time.as_nanos() / interval.as_nanos()) as u64;
        let thread_times = previous.thread_times.iter().zip(&current.thread_times);
        for (thread, times) in self.threads.iter_mut().zip(thread_times) {
            if let (Some(old), Some(new)) = times {
                (thread.running_percent).push(compute_percent(new.running - old.running));
                (thread.waiting_percent).push(compute_percent(new.waiting - old.waiting));
            }
        }
    }
}

/// The kernel's totals at one instant.
struct Sample {
    time: Instant,
    stolen_ms: Vec<u64>,
    /// `None` for a thread that has ended.
    thread_times: Vec<Option<ThreadTimes>>,
}

impl Sample {
    fn read(threads: &[Thread]) -> Result<Self> {
        Ok(Self {
            time: Instant::now(),
            thread_times: threads.iter().map(|it| it.task.read_times()).collect(),
            stolen_ms: (KernelStats::current()?.cpu_time.iter())
                .map(|core| core.steal_ms().unwrap_or(0))
                .collect(),
        })
    }
}

/// A thread that takes samples until this is stopped or dropped.
pub(crate) struct Sampler {
    stop_sender: Sender<()>,
    thread: JoinHandle<Result<Utilization>>,
}

impl Sampler {
    /// Samples the workers of `cluster`, and the load generators of this process.
    pub(crate) fn start(cluster: &Cluster) -> Result<Self> {
        let threads = list_threads(cluster)?.into_iter().flatten();
        let threads: Vec<_> = threads.filter(Thread::handles_packets).collect();
        let mut utilization = Utilization {
            threads: threads
                .iter()
                .map(|it| ThreadUtilization::new(it.role, &it.task.name))
                .collect(),
            ..Utilization::default()
        };
        let mut previous = Sample::read(&threads)?;
        let start = previous.time;
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            while stop_receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let current = Sample::read(&threads)?;
                utilization.record_interval(start, &previous, &current);
                previous = current;
            }
            Ok(utilization)
        });
        Ok(Self {
            stop_sender,
            thread,
        })
    }

    pub(crate) fn stop(self) -> Result<Utilization> {
        drop(self.stop_sender);
        self.thread.join().expect("the sampler panicked")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peaks_include_waiting_time_and_a_thread_that_has_ended() {
        let mut utilization = Utilization {
            threads: [Role::Router, Role::Source]
                .map(|role| ThreadUtilization::new(role, ""))
                .into(),
            ..Utilization::default()
        };
        let start = Instant::now();
        let samples = [
            (0, [500, 700], [Some((10, 0)), Some((0, 0))]),
            (100, [510, 700], [Some((50, 30)), Some((60, 0))]),
            (300, [510, 750], [Some((150, 30)), None]),
        ]
        .map(|(time_ms, stolen_ms, thread_times_ms)| Sample {
            time: start + Duration::from_millis(time_ms),
            stolen_ms: stolen_ms.into(),
            thread_times: (thread_times_ms.into_iter())
                .map(|times| {
                    times.map(|(run, wait)| ThreadTimes {
                        running: Duration::from_millis(run),
                        waiting: Duration::from_millis(wait),
                    })
                })
                .collect(),
        });
        for pair in samples.windows(2) {
            utilization.record_interval(start, &pair[0], &pair[1]);
        }
        assert_eq!(utilization.threads[0].running_percent, [40, 50]);
        assert_eq!(
            [Role::Router, Role::Source].map(|role| utilization.find_peak_percent(role)),
            [70, 60]
        );
        assert_eq!(utilization.find_max_stolen_ms(), 50);
        assert_eq!(utilization.compute_stolen_cores(), 0.2);
    }
}
