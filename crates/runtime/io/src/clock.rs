use std::time::Duration;

use quic_handoff_types::Instant;

/// Reads `CLOCK_MONOTONIC`. All processes on one machine share its origin.
#[inline]
pub fn read_clock() -> Instant {
    let time = read_timespec(libc::CLOCK_MONOTONIC);
    Instant::from_micros(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000)
}

/// The time for which the calling thread has run.
pub fn read_thread_cpu_time() -> Duration {
    let time = read_timespec(libc::CLOCK_THREAD_CPUTIME_ID);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[inline]
fn read_timespec(clock: libc::clockid_t) -> libc::timespec {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is a valid destination, and the call cannot fail for these clocks.
    unsafe { libc::clock_gettime(clock, &mut time) };
    time
}
