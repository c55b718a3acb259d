//! The sockets of a link, which nodes and connectors share.
//!
//! A link starts with a mutually authenticated TLS 1.3 handshake. Its TCP connection carries the
//! reliable frames, and UDP packets carry the datagram frames, so that those never wait for a
//! retransmission. A datagram that UDP cannot carry takes the TCP connection.

mod cipher;
mod congestion;
mod connect;
mod epoll;
mod handshake;
mod path;
mod stream;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::sync::Once;

use quic_handoff_application::Metrics;
use quic_handoff_io::{count_receive_drops, read_clock};
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use serde::{Deserialize, Serialize};
use socket2::SockRef;

pub use self::cipher::get_link_id;
use self::cipher::{PACKET_OVERHEAD, PacketCipher, is_probe};
use self::congestion::{LossMeter, LossReport, RateLimit};
pub use self::epoll::{Epoll, Mailbox, MailboxSender};
pub use self::handshake::{
    ADMIN_PROTOCOL, DialedLink, Identity, accept_link, accept_tls, connect_tls, dial_link,
};
pub use self::path::{MIN_MTU, PathProber};
use self::stream::LinkStream;
use crate::protocol::{DropCounts, DropReason, Frame, NO_SESSION, Output, read_frames};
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
    #[serde(skip)]
    loss_meter: LossMeter,
    #[serde(skip)]
    rate_limit: Option<RateLimit>,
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
    fn new(stream: LinkStream, cipher: PacketCipher) -> Self {
        Self {
            stream,
            cipher,
            packet_size: 0,
            datagram_address: None,
            loss_meter: LossMeter::default(),
            rate_limit: None,
        }
    }

    /// Sends `output`. The datagrams leave first, so that neither a close nor a ping's echo overtakes them.
    pub fn transmit(
        &mut self,
        (socket, datagram_socket): (&TcpStream, &UdpSocket),
        epoll: &Epoll,
        output: &Output,
        counters: &mut LinkCounters,
    ) -> io::Result<()> {
        let capacity = self.packet_size.saturating_sub(PACKET_OVERHEAD);
        let admitted = self.apply_rate_limit(socket, output, counters);
        let datagrams = admitted.as_ref().unwrap_or(output);
        let (mut start, mut ends) = (0, &datagrams.unreliable_ends[..]);
        while !ends.is_empty() {
            let count = ends.partition_point(|end| end - start <= capacity).max(1);
            let frames = &datagrams.unreliable[start..ends[count - 1]];
            (start, ends) = (ends[count - 1], &ends[count..]);
            if frames.len() <= capacity && self.send_packet(datagram_socket, frames, false) {
                continue;
            }
            if self.stream.count_unsent_bytes() < MAX_UNSENT_BYTES {
                counters.diverted_count += count as u64;
                self.stream.queue_datagrams(frames);
            } else {
                counters.drops.add(DropReason::LinkBacklog, count);
            }
        }
        if !output.reliable.is_empty() {
            self.stream.queue_frames(&output.reliable);
        }
        self.stream.send_queued(socket, epoll)
    }

    /// While the link has a rate limit, returns the unreliable frames of `output` that are within it.
    fn apply_rate_limit(
        &mut self,
        socket: &TcpStream,
        output: &Output,
        counters: &mut LinkCounters,
    ) -> Option<Output> {
        self.rate_limit
            .take_if(|limit| limit.has_expired(read_clock()));
        let limit = self.rate_limit.as_mut()?;
        let (now, mut admitted) = (read_clock(), Output::default());
        limit.update_limit(now, || self.stream.read_progress(socket));
        read_frames(&output.unreliable, |key, frame| match frame {
            Frame::Datagram(payload)
                if !limit.admit_datagram(now, key, Frame::HEADER_SIZE + payload.len()) =>
            {
                counters.drops.add(DropReason::LinkCongestion, 1);
            }
            frame => admitted.push(key, frame),
        });
        Some(admitted)
    }

    /// Records a packet's frames, and reports lasting loss to the other end.
    fn measure_loss(&mut self, socket: &UdpSocket, size: usize, counter_increase: u64) {
        let count_overflows = || count_receive_drops(socket).unwrap_or_default();
        let report =
            (self.loss_meter).record_packet(read_clock(), size, counter_increase, count_overflows);
        if let Some(LossReport { rate, loss_percent }) = report {
            let mut frames = Vec::new();
            Frame::Congestion(rate, loss_percent).encode(NO_SESSION, &mut frames);
            self.send_packet(socket, &frames, true);
        }
    }

    /// Returns whether `frames` are a report of the other end.
    fn handle_loss_report(&mut self, frames: &[u8]) -> bool {
        let mut is_report = false;
        read_frames(frames, |_, frame| {
            if let Frame::Congestion(rate, loss_percent) = frame {
                let (now, report) = (read_clock(), LossReport { rate, loss_percent });
                (self
                    .rate_limit
                    .get_or_insert_with(|| RateLimit::new(now, report)))
                .handle_report(now, report);
                is_report = true;
            }
        });
        is_report
    }

    /// Returns whether the kernel took the packet.
    pub fn send_packet(&mut self, socket: &UdpSocket, frames: &[u8], is_probe: bool) -> bool {
        (self.datagram_address).is_some_and(|address| {
            let packet = self.cipher.seal(frames, is_probe);
            socket.send_to(packet, address).is_ok()
        })
    }

    /// Sends a UDP payload of `size` bytes for the other end to echo.
    pub fn send_probe(&mut self, socket: &UdpSocket, size: usize) {
        let mut frames = Vec::new();
        let padding = vec![0; size.saturating_sub(PACKET_OVERHEAD + Frame::HEADER_SIZE)];
        Frame::Probe(&padding).encode(NO_SESSION, &mut frames);
        self.send_packet(socket, &frames, true);
    }
}

impl LinkCounters {
    /// The frames of a packet that is authentic and not a replay. `link` is the one that it names.
    /// It handles a report of congestion itself.
    pub fn open_packet<'a>(
        &mut self,
        link: Option<&mut LinkEnd>,
        socket: &UdpSocket,
        packet: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let is_probe = is_probe(packet);
        let opened = link.and_then(|link| {
            let previous_end = link.cipher.get_counter_end();
            Some((link.cipher.open(packet)?, link, previous_end))
        });
        let Some(((frames, missing_count), link, previous_end)) = opened else {
            self.invalid_packet_count += 1;
            return None;
        };
        self.missing_packet_count += missing_count;
        if is_probe {
            return (!link.handle_loss_report(frames)).then_some(frames);
        }
        let counter_increase = link.cipher.get_counter_end() - previous_end;
        link.measure_loss(socket, frames.len(), counter_increase);
        Some(frames)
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
