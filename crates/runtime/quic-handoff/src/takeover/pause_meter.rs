//! Measures for how long the process has been paused.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// Has a thread that only sleeps, so that a late wake-up shows a pause. The thread ends with it.
pub(super) struct PauseMeter(Arc<Mutex<Samples>>);

struct Samples {
    latest_time: Instant,
    longest_pause: Duration,
}

impl PauseMeter {
    pub(super) fn start() -> io::Result<Self> {
        let samples = Arc::new(Mutex::new(Samples {
            latest_time: Instant::now(),
            longest_pause: Duration::ZERO,
        }));
        let weak_samples = Arc::downgrade(&samples);
        let measure_pauses = move || {
            while let Some(samples) = weak_samples.upgrade() {
                drop(add_sample(&samples));
                thread::sleep(SAMPLE_INTERVAL);
            }
        };
        let builder = thread::Builder::new().name("pause-meter".into());
        builder.spawn(measure_pauses)?;
        Ok(Self(samples))
    }

    /// The longest pause since the start.
    pub(super) fn get_longest_pause(&self) -> Duration {
        add_sample(&self.0).longest_pause
    }
}

/// Readers call it too, because they can wake from a pause before the thread does.
fn add_sample(samples: &Mutex<Samples>) -> MutexGuard<'_, Samples> {
    let mut samples = samples.lock().unwrap_or_else(PoisonError::into_inner);
    let now = Instant::now();
    let interval = now - std::mem::replace(&mut samples.latest_time, now);
    samples.longest_pause = samples.longest_pause.max(interval);
    samples
}
