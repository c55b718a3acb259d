//! The end of a process that need not be a child of this one.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::time::Duration;

use crate::system::check_result;

/// A process whose ID cannot come to mean another one. It needs Linux 5.3.
#[derive(Debug)]
pub struct WatchedProcess {
    /// Its process ID.
    pub pid: u32,
    /// `None` if it had already ended.
    descriptor: Option<OwnedFd>,
}

impl WatchedProcess {
    /// Starts to watch process `pid`, which may have ended.
    pub fn open(pid: u32) -> io::Result<Self> {
        // SAFETY: the call takes only integers.
        let result = unsafe { libc::syscall(libc::SYS_pidfd_open, pid, 0u32) };
        let descriptor = match check_result(result as libc::c_int) {
            // SAFETY: the kernel has just opened it, so nothing else owns it.
            Ok(descriptor) => Some(unsafe { OwnedFd::from_raw_fd(descriptor) }),
            Err(error) if error.raw_os_error() == Some(libc::ESRCH) => None,
            Err(error) => {
                let message = format!("cannot watch process {pid}: {error}");
                return Err(io::Error::new(error.kind(), message));
            }
        };
        Ok(Self { pid, descriptor })
    }

    /// Waits for the process's end, a signal or the end of `timeout`. Returns whether it has ended.
    pub fn wait_for_exit(&self, timeout: Duration) -> bool {
        self.descriptor.as_ref().is_none_or(|descriptor| {
            let mut entry = libc::pollfd {
                fd: descriptor.as_raw_fd(),
                events: libc::POLLIN,
                revents: 0,
            };
            let timeout_ms = timeout.as_millis().try_into().unwrap_or(libc::c_int::MAX);
            // SAFETY: the pointer and the count describe `entry`.
            unsafe { libc::poll(&mut entry, 1, timeout_ms) > 0 }
        })
    }
}
