//! A worker's sockets and send queues, and the barrier that a COMMIT waits for.

use std::io;
use std::net::SocketAddr;

use quic_handoff_config::{NodeConfig, ReplyMode, XdpConfig};
use quic_handoff_io::{SendQueue, SocketOptions, UdpSocket, XdpSender, read_clock};
use quic_handoff_node::Output;
use quic_handoff_ownership::Step;
use quic_handoff_routing::Channel;
use quic_handoff_types::{Ecn, Instant};

/// The most bytes that wait in user space for one socket.
const QUEUE_CAPACITY: usize = 16 << 20;
/// An XDP socket counts datagrams, not bytes.
const TYPICAL_DATAGRAM_LENGTH: usize = 256;

/// The index of the socket of [`Channel::Handoff`], which carries no client packets.
pub(super) const HANDOFF: usize = 0;
/// The index of the socket of [`Channel::Tunnel`].
pub(super) const TUNNEL: usize = 1;
/// The index of the first socket on a service address.
const FIRST_SERVICE: usize = 2;

pub(super) struct Sockets {
    ports: Vec<Port>,
    /// If set, it sends in place of the sockets on the service addresses.
    xdp: Option<XdpSender>,
    barrier: Barrier,
    #[cfg(feature = "failpoints")]
    failpoints: crate::failpoints::Failpoints,
}

struct Port {
    socket: UdpSocket,
    queue: SendQueue,
}

/// The state of the wait in [`Output::flush_transmit_queue`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum Barrier {
    Unset,
    /// Newer client packets stay in user space, so the kernel's queue empties under any qdisc.
    Waiting,
    /// The wait has ended, and the worker has not been told yet.
    Passed,
}

/// Totals over a worker's sockets.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SocketCounters {
    pub(crate) sent_datagrams: u64,
    pub(crate) sent_messages: u64,
    pub(crate) receive_buffer_drops: u64,
    pub(crate) send_queue_drops: u64,
    pub(crate) send_error_drops: u64,
}

impl Sockets {
    pub(super) fn bind(config: &NodeConfig, worker_index: u8) -> io::Result<Self> {
        let mut ports = Vec::new();
        for channel in [Channel::Handoff, Channel::Tunnel] {
            let address = channel.get_address(config.site.address, worker_index);
            ports.push(Port::new(UdpSocket::bind(
                address,
                &SocketOptions::default(),
            )?));
        }
        if config.service.mode == ReplyMode::Direct {
            let options = SocketOptions {
                reuse_port: true,
                dont_fragment: true,
                is_send_only: !config.service.nodes_receive,
                ..SocketOptions::default()
            };
            for &address in &config.service.addresses {
                let socket = UdpSocket::bind(address, &options)
                    .map_err(|error| explain_bind_error(error, address))?;
                ports.push(Port::new(socket));
            }
        }
        let open_xdp =
            |xdp: &XdpConfig| XdpSender::open(&xdp.interface, worker_index.into(), xdp.gateway_mac);
        Ok(Self {
            ports,
            xdp: config.xdp.as_ref().map(open_xdp).transpose()?,
            barrier: Barrier::Unset,
            #[cfg(feature = "failpoints")]
            failpoints: crate::failpoints::Failpoints::new(config.server_id),
        })
    }

    pub(super) fn count_sockets(&self) -> usize {
        self.ports.len()
    }

    pub(super) fn get_socket(&self, index: usize) -> &UdpSocket {
        &self.ports[index].socket
    }

    /// Sends what the kernel accepts, peer messages first. Returns `false` if output remains.
    pub(super) fn flush(&mut self) -> bool {
        self.flush_peer_messages();
        self.advance_barrier();
        self.flush_client_packets()
            && self.barrier != Barrier::Waiting
            && self.ports[HANDOFF].queue.is_empty()
    }

    pub(super) fn flush_peer_messages(&mut self) {
        self.ports[HANDOFF].flush();
    }

    pub(super) fn sum_counters(&self) -> SocketCounters {
        let mut sum = SocketCounters::default();
        for Port { socket, queue } in &self.ports {
            let counters = queue.counters();
            sum.sent_datagrams += counters.sent_datagrams;
            sum.sent_messages += counters.sent_messages;
            sum.send_queue_drops += counters.overflow_drops;
            sum.send_error_drops += counters.error_drops;
            sum.receive_buffer_drops += socket.count_receive_drops().unwrap_or(0);
        }
        sum
    }

    /// Returns whether the kernel took every client packet that no barrier keeps back.
    fn flush_client_packets(&mut self) -> bool {
        let mut is_flushed = self.ports[TUNNEL].flush();
        for port in &mut self.ports[FIRST_SERVICE..] {
            is_flushed &= match &mut self.xdp {
                Some(xdp) => port.queue.flush_to_xdp(xdp, port.socket.local_address()),
                None => port.flush(),
            };
        }
        is_flushed
    }

    /// Ends the wait if every packet ahead of the barrier has left the kernel.
    fn advance_barrier(&mut self) {
        if self.barrier != Barrier::Waiting {
            return;
        }
        let is_flushed = self.flush_client_packets();
        let ports = &mut self.ports[TUNNEL..];
        if is_flushed
            && ports.iter().all(|port| {
                port.socket
                    .count_unsent_bytes()
                    .is_ok_and(|count| count == 0)
            })
            && self
                .xdp
                .as_mut()
                .is_none_or(|xdp| xdp.count_unsent_datagrams() == 0)
        {
            ports.iter_mut().for_each(|port| port.queue.clear_barrier());
            self.barrier = Barrier::Passed;
        }
    }
}

impl Port {
    fn new(socket: UdpSocket) -> Self {
        Self {
            socket,
            queue: SendQueue::new(QUEUE_CAPACITY),
        }
    }

    fn flush(&mut self) -> bool {
        self.queue.flush(&self.socket)
    }
}

impl Output for Sockets {
    fn read_clock(&mut self) -> Instant {
        read_clock()
    }

    #[inline]
    fn send_to_client(&mut self, destination: SocketAddr, ecn: Ecn, datagram: &[u8]) {
        let mut service_ports = self.ports[FIRST_SERVICE..].iter_mut();
        if let Some(port) = service_ports
            .find(|port| port.socket.local_address().is_ipv4() == destination.is_ipv4())
        {
            port.queue.push(destination, ecn, datagram);
        }
    }

    #[inline]
    fn send_to_site(&mut self, channel: Channel, destination: SocketAddr, datagram: &[u8]) {
        let index = if channel == Channel::Handoff {
            HANDOFF
        } else {
            TUNNEL
        };
        self.ports[index]
            .queue
            .push(destination, Ecn::NotEct, datagram);
    }

    fn count_unsent_bytes(&mut self) -> usize {
        let count_bytes = |port: &Port| {
            port.queue.count_queued_bytes() + port.socket.count_unsent_bytes().unwrap_or(0)
        };
        let xdp_count = self
            .xdp
            .as_mut()
            .map_or(0, XdpSender::count_unsent_datagrams);
        self.ports[TUNNEL..].iter().map(count_bytes).sum::<usize>()
            + xdp_count * TYPICAL_DATAGRAM_LENGTH
    }

    fn flush_transmit_queue(&mut self) -> bool {
        if self.barrier == Barrier::Unset {
            self.ports[TUNNEL..]
                .iter_mut()
                .for_each(|port| port.queue.set_barrier());
            self.barrier = Barrier::Waiting;
        }
        self.advance_barrier();
        let has_passed = self.barrier == Barrier::Passed;
        if has_passed {
            self.barrier = Barrier::Unset;
        }
        has_passed
    }

    fn reach_step(&mut self, step: Step) {
        // Connections are frozen until these messages arrive, so they do not wait for the batch of
        // client packets that the worker serves next.
        if matches!(step, Step::OfferSent | Step::ReadySent | Step::CommitSent) {
            self.flush_peer_messages();
        }
        #[cfg(feature = "failpoints")]
        self.failpoints.reach_step(step);
    }
}

fn explain_bind_error(error: io::Error, address: SocketAddr) -> io::Error {
    if error.kind() != io::ErrorKind::AddrNotAvailable {
        return error;
    }
    let advice = format!(
        "in direct mode the node must own the service address: run `ip address add {} dev lo`",
        address.ip()
    );
    io::Error::new(error.kind(), format!("{error}; {advice}"))
}
