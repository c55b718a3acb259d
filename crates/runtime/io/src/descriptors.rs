//! Keeps descriptors in reserve, so that a process at its limit can still open its links.

use std::fs::File;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use quic_handoff_types::Instant;

use crate::read_clock;
use crate::system::{check_result, explain_error};

/// Enough for the peer links that a drain opens at once, and a few admin connections.
const RESERVE_SIZE: usize = 48;
const LOG_INTERVAL: Duration = Duration::from_secs(10);

struct Reserve {
    placeholders: Vec<File>,
    next_log_time: Option<Instant>,
}

static RESERVE: Mutex<Reserve> = Mutex::new(Reserve {
    placeholders: Vec::new(),
    next_log_time: None,
});

/// Raises the process's soft limit on open files to its hard limit, and returns that.
pub fn raise_open_file_limit() -> io::Result<u64> {
    let mut limit = libc::rlimit {
        rlim_cur: 0,
        rlim_max: 0,
    };
    // SAFETY: `limit` outlives both calls.
    let result = unsafe {
        check_result(libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit))?;
        limit.rlim_cur = limit.rlim_max;
        check_result(libc::setrlimit(libc::RLIMIT_NOFILE, &limit))
    };
    result.map_err(|error| {
        explain_error(
            format_args!("raise the open file limit to {}", limit.rlim_max),
            error,
        )
    })?;
    Ok(limit.rlim_max)
}

/// Fills the process's reserve as far as its limit allows. Call it at startup, and after closing a
/// descriptor from [`open_with_reserve`].
pub fn reserve_descriptors() {
    let placeholders = &mut lock_reserve().placeholders;
    while placeholders.len() < RESERVE_SIZE
        && let Ok(file) = File::open("/dev/null")
    {
        placeholders.push(file);
    }
}

/// Calls `open`. While that fails for lack of descriptors, logs the cause, frees one of the reserve
/// and calls it again.
pub fn open_with_reserve<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(error)
                if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
                    && release_descriptor(&error) => {}
            result => return result,
        }
    }
}

/// Returns false if the reserve is empty.
fn release_descriptor(error: &io::Error) -> bool {
    let (mut reserve, now) = (lock_reserve(), read_clock());
    if reserve.next_log_time.is_none_or(|time| now >= time) {
        reserve.next_log_time = Some(now + LOG_INTERVAL);
        tracing::warn!(
            %error,
            reserved_descriptors = reserve.placeholders.len(),
            "the process is out of file descriptors, so its links use its reserve; raise the limit with `ulimit -n` or LimitNOFILE"
        );
    }
    // The lowest number first: a limit that was lowered at run time forbids the higher ones.
    !reserve.placeholders.is_empty() && {
        reserve.placeholders.remove(0);
        true
    }
}

/// The list is valid after any panic.
fn lock_reserve() -> MutexGuard<'static, Reserve> {
    RESERVE.lock().unwrap_or_else(PoisonError::into_inner)
}
