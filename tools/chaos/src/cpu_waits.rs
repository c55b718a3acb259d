//! Logs when a trial's threads wait for a core, which tells an overloaded machine from a stalled
//! handoff. It is for diagnosis only: no verdict depends on it.

use std::collections::HashMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use quic_handoff_cluster::ProcessThread;
use quic_handoff_history::{print_progress, read_wall_clock};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const MIN_LOGGED_WAIT: Duration = Duration::from_millis(100);

/// Runs `work`, and samples the threads of this process and of those that `list_pids` returns.
/// Also returns the longest time that a thread spent in a run queue between two samples.
pub(crate) fn measure_cpu_waits<R>(
    list_pids: impl Fn() -> Vec<u32> + Send,
    work: impl FnOnce() -> R,
) -> (R, Duration) {
    std::thread::scope(|scope| {
        let (stop, stop_requests) = mpsc::channel::<()>();
        let thread = scope.spawn(move || {
            let mut sampler = Sampler::default();
            loop {
                sampler.sample_process(std::process::id());
                for pid in list_pids() {
                    sampler.sample_process(pid);
                }
                let due_at = Instant::now() + SAMPLE_INTERVAL;
                if stop_requests.recv_timeout(SAMPLE_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                    return sampler.max_wait;
                }
                // A pause of a whole virtual machine appears in no run queue.
                sampler.record_wait(due_at.elapsed(), || "the sampler".to_owned());
            }
        });
        let result = work();
        drop(stop);
        (result, thread.join().expect("the sampler does not panic"))
    })
}

#[derive(Default)]
struct Sampler {
    /// By thread ID.
    total_waits: HashMap<i32, Duration>,
    max_wait: Duration,
}

impl Sampler {
    /// Skips a process or thread that has ended.
    fn sample_process(&mut self, pid: u32) {
        for thread in ProcessThread::list(pid).unwrap_or_default() {
            if let Some(times) = thread.read_times()
                && let Some(previous) = self.total_waits.insert(thread.id(), times.waiting)
            {
                self.record_wait(times.waiting.saturating_sub(previous), || {
                    format!("thread {} of process {pid}", thread.name)
                });
            }
        }
    }

    fn record_wait(&mut self, wait: Duration, describe_thread: impl FnOnce() -> String) {
        self.max_wait = self.max_wait.max(wait);
        if wait >= MIN_LOGGED_WAIT {
            let (time_us, thread) = (read_wall_clock(), describe_thread());
            print_progress(format_args!(
                "{time_us} {thread} waited {wait:.0?} for a core"
            ));
        }
    }
}
