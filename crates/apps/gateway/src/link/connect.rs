//! Opens a TCP connection as soon as the path to its peer works.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use socket2::{Domain, Socket, Type};

/// The kernel repeats a SYN only after a second, so further sockets try meanwhile.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
/// The first attempt stays, for a long round trip, and the newest of the others.
const MAX_ATTEMPT_COUNT: usize = 3;

/// Returns the first attempt that ends within `timeout`, as a blocking socket.
pub fn connect_socket(
    address: SocketAddr,
    segment_size: u32,
    timeout: Duration,
) -> io::Result<TcpStream> {
    let interval = Timespec::try_from(ATTEMPT_INTERVAL).ok();
    let (start_time, mut attempts) = (Instant::now(), Vec::new());
    while start_time.elapsed() < timeout {
        if attempts.len() == MAX_ATTEMPT_COUNT {
            attempts.remove(1);
        }
        let socket = Socket::new(
            Domain::for_address(address),
            Type::STREAM.nonblocking(),
            None,
        )?;
        socket.set_tcp_mss(segment_size)?;
        match socket.connect(&address.into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => {
                return Err(error);
            }
            _ => attempts.push(socket),
        }
        let mut entries: Vec<_> =
            (attempts.iter().map(|it| PollFd::new(it, PollFlags::OUT))).collect();
        retry_on_intr(|| poll(&mut entries, interval.as_ref()))?;
        if let Some(index) = entries.iter().position(|it| !it.revents().is_empty()) {
            let socket = attempts.swap_remove(index);
            socket.set_nonblocking(false)?;
            return socket.take_error()?.map_or(Ok(socket.into()), Err);
        }
    }
    Err(ErrorKind::TimedOut.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A listener whose queue is full drops SYNs, as a cut path does.
    #[test]
    fn further_attempts_start_while_the_first_has_no_answer() {
        let listener = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        listener
            .bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())
            .unwrap();
        listener.listen(0).unwrap();
        let address = listener.local_addr().unwrap().as_socket().unwrap();
        let _queued = TcpStream::connect(address).unwrap();
        let dialer =
            std::thread::spawn(move || connect_socket(address, 1_000, Duration::from_secs(60)));
        // The remote port, and the state SYN_SENT.
        let pattern = format!(":{:04X} 02 ", address.port());
        let read_table = || std::fs::read_to_string("/proc/net/tcp").unwrap();
        while read_table().matches(&pattern).count() < MAX_ATTEMPT_COUNT {
            assert!(!dialer.is_finished());
            std::thread::sleep(ATTEMPT_INTERVAL / 4);
        }
        listener.accept().unwrap();
        dialer.join().unwrap().unwrap();
    }
}
