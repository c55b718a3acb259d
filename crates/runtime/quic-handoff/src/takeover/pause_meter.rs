//! Measures how long the process has been paused.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// A thread that only sleeps, so that a late wake-up shows a pause.
pub(super) struct PauseMeter {
    stop_sender: Sender<()>,
    thread: JoinHandle<Duration>,
}

impl PauseMeter {
    pub(super) fn start() -> io::Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let measure_pauses = move || {
            let (mut longest, mut sample_time) = (Duration::ZERO, Instant::now());
            loop {
                let result = stop_receiver.recv_timeout(SAMPLE_INTERVAL);
                let previous_time = std::mem::replace(&mut sample_time, Instant::now());
                longest = longest.max(sample_time - previous_time);
                if result != Err(RecvTimeoutError::Timeout) {
                    return longest;
                }
            }
        };
        let builder = thread::Builder::new().name("pause-meter".into());
        let thread = builder.spawn(measure_pauses)?;
        Ok(Self {
            stop_sender,
            thread,
        })
    }

    /// Returns the longest pause since the start.
    pub(super) fn stop(self) -> Duration {
        drop(self.stop_sender);
        self.thread.join().unwrap_or_default()
    }
}
