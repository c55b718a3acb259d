//! The sockets of a link, which nodes and connectors share.
//!
//! A link starts with a mutually authenticated TLS 1.3 handshake. Its TCP connection carries the
//! reliable frames, and UDP packets carry the datagram frames, so that those never wait for a
//! retransmission. A datagram that UDP cannot carry takes the TCP connection.

mod cipher;
mod connect;
mod epoll;
mod handshake;
mod path;
mod stream;
#[cfg(test)]
mod tests;
mod tls_records;

use std::io;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::sync::Once;

use quic_handoff_application::Metrics;
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use serde::{Deserialize, Serialize};
use socket2::SockRef;

pub use self::cipher::get_link_id;
use self::cipher::{PACKET_OVERHEAD, PacketCipher};
pub use self::epoll::{Epoll, Mailbox, MailboxSender};
pub use self::handshake::{
    ADMIN_PROTOCOL, DialedLink, Identity, accept_link, accept_tls, connect_tls, dial_link,
};
pub use self::path::{MIN_MTU, PathProber};
use self::stream::LinkStream;
pub use self::tls_records::TrafficSecrets;
use crate::protocol::{DropCounts, DropReason, Frame, NO_SESSION, Output};
pub(crate) use handshake::{LINK_TIMEOUT, REDIAL_TIME};

/// The size of a buffer that holds any UDP packet.
pub const READ_BUFFER_SIZE: usize = 64 << 10;
/// A limit, not an allocation: a socket uses memory only for the datagrams that wait in it.
pub const DATAGRAM_BUFFER_SIZE: usize = 4 << 20;
/// Datagrams are dropped while the TCP connection is this far behind.
const MAX_UNSENT_BYTES: usize = 4 << 20;

/// The state of one end of a link, without its sockets.
#[derive(Serialize, Deserialize)]
pub struct LinkEnd {
    pub stream: LinkStream,
    pub cipher: PacketCipher,
    /// The largest UDP payload that is known to arrive, or 0.
    pub packet_size: usize,
    /// The other end's UDP address.
    pub datagram_address: Option<SocketAddr>,
}

/// What has happened on a worker's links.
#[derive(Default)]
pub struct LinkCounters {
    pub failure_count: u64,
    missing_packet_count: u64,
    invalid_packet_count: u64,
    diverted_count: u64,
    drops: DropCounts,
}

impl LinkEnd {
    /// Sends `output`. The datagrams leave first, so that neither a close nor a ping's echo overtakes them.
    pub fn transmit(
        &mut self,
        (socket, datagram_socket): (&TcpStream, &UdpSocket),
        epoll: &Epoll,
        output: &Output,
        counters: &mut LinkCounters,
    ) -> io::Result<()> {
        let capacity = self.packet_size.saturating_sub(PACKET_OVERHEAD);
        let (mut start, mut ends) = (0, &output.unreliable_ends[..]);
        while !ends.is_empty() {
            let count = ends.partition_point(|end| end - start <= capacity).max(1);
            let frames = &output.unreliable[start..ends[count - 1]];
            (start, ends) = (ends[count - 1], &ends[count..]);
            if frames.len() <= capacity && self.send_packet(datagram_socket, frames, false) {
                continue;
            }
            if self.stream.count_unsent_bytes() < MAX_UNSENT_BYTES {
                counters.diverted_count += count as u64;
                self.stream.queue_datagrams(frames)?;
            } else {
                counters.drops.add(DropReason::LinkBacklog, count);
            }
        }
        if !output.reliable.is_empty() {
            self.stream.queue_frames(&output.reliable)?;
        }
        self.stream.send_queued(socket, epoll)
    }

    /// Returns whether the kernel took the packet.
    pub fn send_packet(&mut self, socket: &UdpSocket, frames: &[u8], is_probe: bool) -> bool {
        (self.datagram_address).is_some_and(|address| {
            let packet = self.cipher.seal(frames, is_probe);
            socket.send_to(packet, address).is_ok()
        })
    }

    /// Sends a UDP payload of `size` bytes for the other end to echo. In link version 1, only an
    /// empty packet is echoed.
    pub fn send_probe(&mut self, socket: &UdpSocket, size: usize) {
        let mut frames = Vec::new();
        let is_padded = !self.stream.is_version_1();
        if is_padded {
            let padding = vec![0; size.saturating_sub(PACKET_OVERHEAD + Frame::HEADER_SIZE)];
            Frame::Probe(&padding).encode(NO_SESSION, &mut frames);
        }
        self.send_packet(socket, &frames, is_padded);
    }
}

impl LinkCounters {
    /// The frames of a packet that is authentic and not a replay. `link` is the one that it names.
    pub fn open_packet<'a>(
        &mut self,
        link: Option<&mut LinkEnd>,
        packet: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let opened = link.and_then(|link| link.cipher.open(packet));
        match opened {
            Some((_, missing_count)) => self.missing_packet_count += missing_count,
            None => self.invalid_packet_count += 1,
        }
        Some(opened?.0)
    }

    pub fn report_metrics(&self, metrics: &mut Metrics) {
        for (name, help, count) in [
            ("link_failures", "Links that failed", self.failure_count),
            (
                "link_missing_packets",
                "UDP packets of links that were lost or overtaken on their way here",
                self.missing_packet_count,
            ),
            (
                "link_invalid_packets",
                "UDP packets that were repeated, not authentic, or of an unknown link",
                self.invalid_packet_count,
            ),
            (
                "link_diverted_datagrams",
                "Datagrams that were sent over TCP, because UDP could not carry them",
                self.diverted_count,
            ),
        ] {
            metrics.add_counter(name, help, &[], count);
        }
        self.drops.report_metrics(metrics);
    }
}

/// Binds a link's non-blocking UDP socket, which never fragments.
pub fn bind_datagram_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::PROBE)?;
    if address.is_ipv6() {
        sockopt::set_ipv6_mtu_discover(&socket, Ipv6PathMtuDiscovery::PROBE)?;
    }
    SockRef::from(&socket).set_send_buffer_size(DATAGRAM_BUFFER_SIZE)?;
    enlarge_receive_buffer(SockRef::from(&socket))?;
    Ok(socket)
}

/// Makes room for bursts. Logs one warning for the process if the system caps the size.
pub fn enlarge_receive_buffer(socket: SockRef<'_>) -> io::Result<()> {
    static WARNING: Once = Once::new();
    if sockopt::set_socket_recv_buffer_size_force(&*socket, DATAGRAM_BUFFER_SIZE).is_err() {
        socket.set_recv_buffer_size(DATAGRAM_BUFFER_SIZE)?;
        // The kernel doubles the value to allow for its own bookkeeping.
        let size = socket.recv_buffer_size()? / 2;
        if size < DATAGRAM_BUFFER_SIZE {
            WARNING.call_once(|| {
                tracing::warn!(
                    "net.core.rmem_max caps the gateway's UDP buffers at {size} bytes, so bursts \
                     may be dropped; raise it to at least {DATAGRAM_BUFFER_SIZE}"
                );
            });
        }
    }
    Ok(())
}
