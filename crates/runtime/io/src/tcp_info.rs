//! What the kernel knows about a TCP connection.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use crate::system::check_result;

/// The bytes written to `socket` that its peer has not acknowledged. A FIN counts as one.
pub fn count_unacknowledged_bytes(socket: impl AsFd) -> io::Result<usize> {
    let mut count: libc::c_int = 0;
    // SAFETY: this request writes one integer.
    check_result(unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &mut count) })?;
    Ok(count as usize)
}

/// The segments that have arrived on `socket`, including keep-alive probes. The count wraps.
pub fn count_received_segments(socket: impl AsFd) -> io::Result<u32> {
    // SAFETY: the structure holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the pointer and the length describe `info`.
    check_result(unsafe {
        libc::getsockopt(
            socket.as_fd().as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        )
    })?;
    Ok(info.tcpi_segs_in)
}
