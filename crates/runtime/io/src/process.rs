//! The process's relation to the kernel and to its supervisor.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use crate::system::check_result;

/// Keeps the process's memory, which holds keys, out of core dumps.
///
/// The size limit does not apply when `kernel.core_pattern` is a pipe, so this also clears the
/// dumpable flag. That flag also stops other unprivileged processes from attaching a debugger.
pub fn disable_core_dumps() -> io::Result<()> {
    let limit = libc::rlimit {
        rlim_cur: 0,
        rlim_max: 0,
    };
    // SAFETY: `limit` outlives the first call, and the second takes only integers.
    unsafe {
        check_result(libc::setrlimit(libc::RLIMIT_CORE, &limit))?;
        check_result(libc::prctl(libc::PR_SET_DUMPABLE, 0usize)).map(drop)
    }
}

/// Makes the kernel back the process's new memory with small pages.
///
/// The first touch of a huge page stops a thread for about 10 ms in a virtual machine whose host
/// allocates memory lazily (`journal/drain-stall.md`).
pub fn disable_transparent_huge_pages() -> io::Result<()> {
    set_huge_pages_disabled(true)
}

fn set_huge_pages_disabled(is_disabled: bool) -> io::Result<()> {
    let value = usize::from(is_disabled);
    // SAFETY: the call takes only integers.
    check_result(unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, value, 0usize, 0usize, 0usize) })
        .map(drop)
}

/// Applies [`disable_transparent_huge_pages`] until it is dropped. Existing huge pages stay.
pub struct SmallPageGuard(());

impl SmallPageGuard {
    /// Returns `None` if huge pages are already disabled, or the kernel refuses.
    pub fn acquire() -> Option<Self> {
        // SAFETY: the call takes only integers.
        let state =
            unsafe { libc::prctl(libc::PR_GET_THP_DISABLE, 0usize, 0usize, 0usize, 0usize) };
        (state == 0 && set_huge_pages_disabled(true).is_ok()).then(|| Self(()))
    }
}

impl Drop for SmallPageGuard {
    fn drop(&mut self) {
        // The same call succeeded in `acquire`.
        let _ = set_huge_pages_disabled(false);
    }
}

/// Whether systemd runs the process, or another supervisor that reads its notifications.
pub fn is_supervised() -> bool {
    std::env::var_os("NOTIFY_SOCKET").is_some()
}

/// Sends `state`, such as `READY=1`, to the socket that `NOTIFY_SOCKET` names, if it is set
/// ([sd_notify](https://www.freedesktop.org/software/systemd/man/latest/sd_notify.html)).
pub fn notify_supervisor(state: &str) {
    let Some(path) = std::env::var_os("NOTIFY_SOCKET") else {
        return;
    };
    let address = match path.as_bytes() {
        [b'@', name @ ..] => SocketAddr::from_abstract_name(name),
        _ => SocketAddr::from_pathname(&path),
    };
    let result = address.and_then(|address| {
        let socket = UnixDatagram::unbound()?;
        socket.set_nonblocking(true)?;
        socket.send_to_addr(state.as_bytes(), &address)
    });
    if let Err(error) = result {
        tracing::warn!(?path, %error, "cannot notify the supervisor at NOTIFY_SOCKET");
    }
}

/// Identifies the code that the calling process runs on this machine: the file of its program, even
/// after its removal, and whether a shared library has been replaced since it was loaded.
pub fn read_program_id() -> String {
    use std::os::unix::fs::MetadataExt;
    let mut id = std::fs::metadata("/proc/self/exe").map_or(String::new(), |file| {
        let (seconds, nanoseconds) = (file.mtime(), file.mtime_nsec());
        format!("{}:{}:{seconds}.{nanoseconds}", file.dev(), file.ino())
    });
    let mappings = std::fs::read("/proc/self/maps").unwrap_or_default();
    if (String::from_utf8_lossy(&mappings).lines()).any(is_replaced_library) {
        id.push_str(":replaced-library");
    }
    id
}

/// `mapping` is a line of `/proc/self/maps`.
fn is_replaced_library(mapping: &str) -> bool {
    let is_executable = (mapping.split(' ').nth(1)).is_some_and(|mode| mode.contains('x'));
    let path = mapping.strip_suffix(" (deleted)").unwrap_or_default();
    let name = path.rsplit('/').next().unwrap_or_default();
    is_executable && (name.ends_with(".so") || name.contains(".so."))
}
