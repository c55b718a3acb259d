//! The log on standard error.

use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, Mutex, PoisonError};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tracing_subscriber::EnvFilter;

use crate::Error;

/// The environment variable with the log's filter, such as `info,quic_handoff_controller=debug`.
pub const LOG_FILTER_VARIABLE: &str = "QUIC_HANDOFF_LOG";
/// The environment variable with the log's format: `text` or `json`.
pub const LOG_FORMAT_VARIABLE: &str = "QUIC_HANDOFF_LOG_FORMAT";
/// How long a line waits for a full pipe or socket, unless the previous line was dropped.
const WRITE_TIMEOUT: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 10_000_000,
};
/// A writable pipe takes this many bytes without blocking.
const MAX_WRITE_LENGTH: usize = 4096;

/// Standard error. It drops lines while their reader is stalled, which would otherwise block the
/// workers and the heartbeats.
struct LossyWriter {
    is_json: bool,
    dropped_count: Mutex<u64>,
}

/// Logs the `tracing` events that pass `filter` to standard error, in the `format` `text` or
/// `json`. It changes nothing if the program already has a global subscriber.
pub fn install_log_subscriber(filter: &str, format: &str) -> Result<(), Error> {
    let filter = EnvFilter::try_new(filter)
        .map_err(|error| Error::Log(format!("{filter:?} is not a valid log filter: {error}")))?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(Arc::new(LossyWriter {
            is_json: format == "json",
            dropped_count: Mutex::new(0),
        }))
        // Reporting a failed write would panic when standard error is closed.
        .log_internal_errors(false);
    let _ = match format {
        "text" => builder.with_ansi(io::stderr().is_terminal()).try_init(),
        "json" => builder.json().flatten_event(true).try_init(),
        _ => {
            return Err(Error::Log(format!(
                "the log format {format:?} must be \"text\" or \"json\""
            )));
        }
    };
    Ok(())
}

/// Installs the log that the environment describes, unless the program has its own. `run_node` calls it.
pub fn install_default_subscriber() -> Result<(), Error> {
    if tracing::dispatcher::has_been_set() {
        return Ok(());
    }
    let read_variable = |name, default: &str| std::env::var(name).unwrap_or(default.into());
    install_log_subscriber(
        &read_variable(LOG_FILTER_VARIABLE, "info"),
        &read_variable(LOG_FORMAT_VARIABLE, "text"),
    )
}

impl Write for &LossyWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut dropped_count = (self.dropped_count.lock()).unwrap_or_else(PoisonError::into_inner);
        if *dropped_count > 0 {
            let message =
                format!("dropped {dropped_count} log lines while standard error was full");
            let notice = match self.is_json {
                true => format!("{{\"level\":\"WARN\",\"message\":\"{message}\"}}\n"),
                false => format!("WARN {message}\n"),
            };
            *dropped_count += 1;
            write_within(notice.as_bytes(), Timespec::default())?;
        }
        let result = write_within(line, WRITE_TIMEOUT);
        *dropped_count = result.is_err().into();
        result
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_within(bytes: &[u8], timeout: Timespec) -> io::Result<usize> {
    let mut stderr = io::stderr();
    match poll(&mut [PollFd::new(&stderr, PollFlags::OUT)], Some(&timeout))? {
        0 => Err(io::ErrorKind::WouldBlock.into()),
        _ => stderr.write(&bytes[..bytes.len().min(MAX_WRITE_LENGTH)]),
    }
}
