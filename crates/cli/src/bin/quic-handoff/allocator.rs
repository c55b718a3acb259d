//! The program's allocator.

use std::time::Duration;
use std::{io, thread};

/// mimalloc's own delay before it returns free memory to the kernel.
const PURGE_INTERVAL: Duration = Duration::from_secs(4);
/// Any other thread purges only if the purge thread has not run for this long.
const FALLBACK_PURGE_DELAY: Duration = PURGE_INTERVAL.saturating_mul(15);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Returns free memory to the kernel from a thread of its own.
///
/// mimalloc otherwise does that in whichever thread next frees memory. After a drain, that stops a
/// worker for about 100 ms (`journal/in-place-upgrade.md`).
pub fn start_purge_thread() -> io::Result<()> {
    let delay_ms = FALLBACK_PURGE_DELAY.as_millis() as _;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, delay_ms);
    let purge_periodically = || {
        loop {
            thread::sleep(PURGE_INTERVAL);
            mimalloc::collect(true);
        }
    };
    let builder = thread::Builder::new().name("purge".into());
    builder.spawn(purge_periodically).map(drop)
}
