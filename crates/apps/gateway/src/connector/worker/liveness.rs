//! Tells a dead node from a paused one.
//!
//! The kernel of a paused node still acknowledges, and sends a keep-alive probe each second. Its
//! receive window closes, though, which `TCP_USER_TIMEOUT` would take for a failure.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::time::Duration;

use quic_handoff_application::Instant;
use quic_handoff_io::{count_received_segments, read_clock};
use socket2::SockRef;

use super::Worker;
use crate::link::LINK_TIMEOUT;

const CHECK_INTERVAL: Duration = Duration::from_millis(125);

/// When a link's count of received segments last changed.
#[derive(Default)]
pub(in crate::connector) struct Liveness {
    segment_count: Option<u32>,
    change_time: Instant,
}

impl Liveness {
    fn check_socket(&mut self, now: Instant, socket: &TcpStream) -> io::Result<()> {
        if self.segment_count.is_none() {
            SockRef::from(socket).set_tcp_user_timeout(None)?;
        }
        let count = Some(count_received_segments(socket)?);
        if std::mem::replace(&mut self.segment_count, count) != count {
            self.change_time = now;
        }
        match now - self.change_time < LINK_TIMEOUT {
            true => Ok(()),
            false => Err(io::Error::new(
                ErrorKind::TimedOut,
                "the node's machine is silent",
            )),
        }
    }
}

impl Worker {
    /// Removes the links that are revoked or have been silent for [`LINK_TIMEOUT`], and returns the next time to.
    pub(super) fn check_links(&mut self) -> Instant {
        let (now, mut failures) = (read_clock(), Vec::new());
        for (id, link) in &mut self.links {
            let result = (self.revocations.check_peer(&link.peer))
                .map_err(io::Error::other)
                .and_then(|()| link.liveness.check_socket(now, &link.socket));
            failures.extend(result.err().map(|error| (*id, error)));
        }
        for (id, error) in failures {
            self.remove_link(id, &error);
        }
        now + CHECK_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn silence_is_timed_from_the_last_received_segment() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut node = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut socket, mut liveness) = (listener.accept().unwrap().0, Liveness::default());
        let get_time = |half_count| Instant::default() + LINK_TIMEOUT / 2 * half_count;
        liveness.check_socket(get_time(0), &socket).unwrap();
        node.write_all(b"x").unwrap();
        socket.read_exact(&mut [0]).unwrap();
        liveness.check_socket(get_time(2), &socket).unwrap();
        liveness.check_socket(get_time(3), &socket).unwrap();
        liveness.check_socket(get_time(4), &socket).unwrap_err();
    }
}
