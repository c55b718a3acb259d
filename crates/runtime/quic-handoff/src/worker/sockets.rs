//! A worker's sockets and send queues.

use std::io;
use std::net::SocketAddr;

use quic_handoff_config::{NodeConfig, ReplyMode};
use quic_handoff_fast_path::{EgressDeadline, FastReceiver, FastSender, WorkerPath};
use quic_handoff_io::{SendQueue, SocketOptions, UdpSocket, XdpSender, read_clock};
use quic_handoff_routing::Channel;
use quic_handoff_types::{ConnectionKey, Ecn, Instant};
use quic_handoff_worker::Output;

use super::local_tunnel::LocalTunnel;
use super::machine::RunQueueMeter;
use super::port::{Port, QUEUE_CAPACITY};

/// The index of the socket of [`Channel::Handoff`], which carries no client packets.
pub(super) const HANDOFF: usize = 0;
/// The index of the socket of [`Channel::Tunnel`].
pub(super) const TUNNEL: usize = 1;

pub(super) struct Sockets {
    handoff_socket: UdpSocket,
    handoff_queue: SendQueue,
    pub(super) local_tunnel: LocalTunnel,
    /// The tunnel's port, and then those on the service addresses.
    ports: Vec<Port>,
    /// It has the first choice of replies, before the ports on the service addresses.
    xdp: Option<FastSender>,
    pub(super) fast_receiver: Option<FastReceiver>,
    /// It applies to the ports on the service addresses.
    deadline: Option<EgressDeadline>,
    /// The worker's thread sets it.
    pub(super) run_queue_meter: Option<RunQueueMeter>,
    /// Replies to an address family that has no service address.
    unroutable_count: u64,
    #[cfg(feature = "failpoints")]
    failpoints: crate::failpoints::Failpoints,
}

/// Totals over a worker's sockets.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SocketCounters {
    pub(crate) sent_datagrams: u64,
    pub(crate) sent_messages: u64,
    pub(crate) fast_received_datagrams: u64,
    pub(crate) fast_sent_datagrams: u64,
    pub(crate) receive_buffer_drops: u64,
    pub(crate) send_queue_drops: u64,
    pub(crate) send_error_drops: u64,
    pub(crate) oversize_drops: u64,
}

impl Sockets {
    pub(super) fn bind(
        config: &NodeConfig,
        worker_index: u8,
        mut path: WorkerPath,
        deadline: Option<EgressDeadline>,
        local_tunnel: LocalTunnel,
    ) -> io::Result<Self> {
        let options = SocketOptions::default();
        let bind_channel = |channel: Channel| {
            UdpSocket::bind(
                channel.get_address(config.site.address, worker_index),
                &options,
            )
        };
        let handoff_socket = bind_channel(Channel::Handoff)?;
        let mut ports = vec![Port::new(bind_channel(Channel::Tunnel)?, options)];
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
                let mut port = Port::new(socket, options);
                (deadline.iter()).try_for_each(|it| port.apply_deadline(it))?;
                ports.push(port);
            }
        }
        if let Some(xdp) = config.xdp.as_ref().filter(|_| deadline.is_none()) {
            let socket = XdpSender::open(&xdp.interface, worker_index.into())?;
            path.sender = Some(FastSender::with_gateway(socket, xdp.gateway_mac));
        }
        Ok(Self {
            handoff_socket,
            local_tunnel,
            handoff_queue: SendQueue::new(QUEUE_CAPACITY),
            ports,
            run_queue_meter: None,
            unroutable_count: 0,
            xdp: path.sender,
            fast_receiver: path.receiver,
            deadline,
            #[cfg(feature = "failpoints")]
            failpoints: crate::failpoints::Failpoints::new(config.server_id),
        })
    }

    pub(super) fn count_sockets(&self) -> usize {
        TUNNEL + self.ports.len()
    }

    pub(super) fn get_socket(&self, index: usize) -> &UdpSocket {
        match index {
            HANDOFF => &self.handoff_socket,
            _ => self.ports[index - TUNNEL].get_socket(),
        }
    }

    pub(super) fn set_receiving(&mut self, is_receiving: bool) {
        for port in &mut self.ports[1..] {
            if let Err(error) = port.set_receiving(is_receiving) {
                tracing::error!(%error, is_receiving, "cannot change a socket on the service address");
            }
        }
    }

    /// Sends what the kernel accepts, peer messages first. Returns `false` if output remains.
    pub(super) fn flush(&mut self) -> bool {
        let mut is_flushed = self.handoff_queue.flush(&self.handoff_socket);
        is_flushed &= self.xdp.as_mut().is_none_or(FastSender::flush);
        let now = read_clock();
        for port in &mut self.ports {
            is_flushed &= port.flush(now);
        }
        is_flushed
    }

    pub(super) fn sum_counters(&self) -> SocketCounters {
        let fast_sent_datagrams = self
            .xdp
            .as_ref()
            .map_or(0, FastSender::count_sent_datagrams);
        let mut sum = SocketCounters {
            fast_sent_datagrams,
            fast_received_datagrams: (self.fast_receiver.as_ref())
                .map_or(0, FastReceiver::count_received_datagrams),
            sent_datagrams: fast_sent_datagrams,
            sent_messages: fast_sent_datagrams,
            send_error_drops: self.unroutable_count,
            ..SocketCounters::default()
        };
        let port_counters = self.ports.iter().flat_map(Port::list_counters);
        for counters in port_counters.chain([self.handoff_queue.counters()]) {
            sum.sent_datagrams += counters.sent_datagrams;
            sum.sent_messages += counters.sent_messages;
            sum.send_queue_drops += counters.overflow_drops;
            sum.send_error_drops += counters.error_drops;
            sum.oversize_drops += counters.oversize_drops;
        }
        for index in 0..self.count_sockets() {
            sum.receive_buffer_drops += self.get_socket(index).count_receive_drops().unwrap_or(0);
        }
        sum
    }
}

impl Output for Sockets {
    fn read_cpu_time(&mut self) -> Option<std::time::Duration> {
        Some(quic_handoff_io::read_thread_cpu_time())
    }

    fn take_run_queue_waits(&mut self) -> (std::time::Duration, u32) {
        let waits = self.run_queue_meter.as_mut().and_then(|it| it.take_waits());
        waits.unwrap_or_default()
    }

    #[inline]
    fn read_meter_clock(&mut self) -> Instant {
        read_clock()
    }

    fn read_clock(&mut self) -> Instant {
        read_clock()
    }

    #[inline]
    fn send_to_client(
        &mut self,
        key: ConnectionKey,
        destination: SocketAddr,
        ecn: Ecn,
        datagram: &[u8],
    ) {
        let service_ports = &mut self.ports[1..];
        let has_family =
            |port: &&mut Port| port.get_socket().local_address().is_ipv4() == destination.is_ipv4();
        let Some(port) = service_ports.iter_mut().find(has_family) else {
            self.unroutable_count += 1;
            return;
        };
        let source = port.get_socket().local_address();
        if !(self.xdp.as_mut()).is_some_and(|xdp| xdp.push(source, destination, ecn, datagram)) {
            port.push(Some(key), destination, ecn, datagram);
        }
    }

    fn has_egress_deadline(&self) -> bool {
        self.deadline.is_some()
    }

    fn set_egress_deadline(&mut self, deadline: Instant) {
        (self.deadline.iter()).for_each(|it| it.set_deadline(deadline));
    }

    fn suspend_client_datagrams(&mut self) {
        self.ports[1..].iter_mut().for_each(Port::suspend_datagrams);
    }

    fn resume_client_datagrams(&mut self) {
        self.ports[1..].iter_mut().for_each(Port::resume_datagrams);
    }

    fn discard_client_datagrams(&mut self) {
        self.ports[1..].iter_mut().for_each(Port::discard_datagrams);
    }

    fn can_send_to_client(&self, destination: SocketAddr) -> bool {
        let has_family =
            |port: &Port| port.get_socket().local_address().is_ipv4() == destination.is_ipv4();
        // In `relay` mode the node has no socket on a service address.
        self.ports.len() == 1 || self.ports[1..].iter().any(has_family)
    }

    #[inline]
    fn send_to_site(&mut self, channel: Channel, destination: SocketAddr, datagram: &[u8]) {
        if self.local_tunnel.send_datagram(destination, datagram) {
            return;
        }
        if channel == Channel::Handoff {
            self.handoff_queue.push(destination, Ecn::NotEct, datagram);
        } else {
            self.ports[0].push(None, destination, Ecn::NotEct, datagram);
        }
    }

    fn flush_peer_messages(&mut self) {
        self.handoff_queue.flush(&self.handoff_socket);
    }

    fn count_unsent_bytes(&mut self) -> usize {
        let now = read_clock();
        let measure = |port: &mut Port| port.pool.measure_unsent_bytes(now, &mut port.senders);
        self.ports.iter_mut().map(measure).sum::<usize>()
            + self.xdp.as_mut().map_or(0, FastSender::count_unsent_bytes)
    }

    fn count_unsent_peer_bytes(&mut self) -> usize {
        self.handoff_queue.count_queued_bytes()
            + self.handoff_socket.count_unsent_bytes().unwrap_or(0)
    }

    fn mark_output(&mut self) -> u64 {
        // Every pool has counted the same marks.
        let marks = self.ports.iter_mut().map(|port| port.pool.mark_output());
        let mark = marks.max().unwrap_or_default();
        if let Some(xdp) = &mut self.xdp {
            xdp.mark_output(mark);
        }
        mark
    }

    fn poll_output(&mut self, key: ConnectionKey, mark: u64) -> bool {
        let mut has_left = self.xdp.as_mut().is_none_or(|xdp| xdp.poll_output(mark));
        for port in &mut self.ports {
            has_left &= port.pool.poll_output(key, mark, &mut port.senders);
        }
        has_left
    }

    fn is_output_blocked(&mut self, now: Instant, key: ConnectionKey) -> bool {
        (self.ports.iter_mut()).any(|port| port.pool.is_output_blocked(now, key, &mut port.senders))
    }

    #[cfg(feature = "failpoints")]
    fn reach_step(&mut self, step: quic_handoff_handoff::Step) {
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
