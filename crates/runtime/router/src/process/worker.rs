//! The event loop of one router worker thread.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use quic_handoff_config::{RouterConfig, RoutingKeyrings};
use quic_handoff_fast_path::{FastReceiver, FastSender, WorkerPath};
use quic_handoff_io::{
    Moderator, Poller, ReceiveBatch, SendQueue, SocketOptions, UdpSocket, Waker, read_clock,
};
use quic_handoff_routing::{Channel, Incarnation, IngressId};
use quic_handoff_types::{Ecn, Instant, Random};

use super::fair_queue::FairQueue;
use super::reply_queue::ReplyQueue;
use super::service_port::{ServicePort, bind_service_socket};
use super::shared::{Shared, WorkerReport};
use crate::{Counter, Forwarder};

/// A longer client datagram is discarded.
const MAX_CLIENT_DATAGRAM_LENGTH: usize = 2048;
const CLIENT_BATCH_SIZE: usize = 128;
/// The most client batches that one iteration reads before it sends.
const MAX_CLIENT_BATCHES: usize = 4;
const SITE_BATCH_SIZE: usize = 16;
const SEND_QUEUE_CAPACITY: usize = 16 << 20;
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const SEND_RETRY_DELAY: Duration = Duration::from_micros(200);
/// A worker that has had a backlog for this long asks for further workers.
const MAX_BACKLOG_TIME: Duration = Duration::from_millis(3);

const HANDOFF_INDEX: usize = 0;
const TUNNEL_INDEX: usize = 1;
const FIRST_SERVICE_INDEX: usize = 2;

struct SitePort {
    socket: UdpSocket,
    queue: SendQueue,
}

pub(super) struct WorkerThread {
    index: u8,
    forwarder: Forwarder,
    keyrings: RoutingKeyrings,
    shared: Arc<Shared>,
    settings_version: u64,
    /// The handoff socket and the tunnel socket.
    site_ports: [SitePort; 2],
    service_ports: Vec<ServicePort>,
    fast_path: WorkerPath,
    /// False until the first table with a node. Until then the kernel buffers client datagrams.
    is_serving: bool,
    /// Whether it takes a share of the clients.
    is_active: bool,
    poller: Poller,
    moderator: Moderator,
    client_batch: ReceiveBatch,
    site_batch: ReceiveBatch,
    tunnel_queue: FairQueue,
    /// The sockets' drops at the latest report.
    receive_drop_count: u64,
}

impl WorkerThread {
    /// Binds the sockets of worker `index`.
    pub(super) fn bind(
        config: &RouterConfig,
        keyrings: &RoutingKeyrings,
        (incarnation, index): (Incarnation, u8),
        fast_path: WorkerPath,
        shared: Arc<Shared>,
        random: &mut Random,
    ) -> io::Result<Self> {
        let bind_site_port = |channel: Channel| {
            let address = channel.get_address(config.site.address, index);
            io::Result::Ok(SitePort {
                socket: UdpSocket::bind(address, &SocketOptions::default())?,
                queue: SendQueue::new(SEND_QUEUE_CAPACITY),
            })
        };
        let site_ports = [
            bind_site_port(Channel::Handoff)?,
            bind_site_port(Channel::Tunnel)?,
        ];
        let mut service_ports = Vec::new();
        for (first_socket, batches) in &shared.service_sockets {
            let address = first_socket.local_address();
            let own_socket = match index {
                _ if !shared.is_receiving() => None,
                0 => Some(first_socket.clone()),
                _ => Some(bind_service_socket(address, true)?),
            };
            service_ports.push(ServicePort::new(
                IngressId::new(config.site.reachable_address(), address),
                ReplyQueue::new(index.into(), batches.clone()),
                first_socket.clone(),
                own_socket,
            ));
        }
        let RoutingKeyrings {
            connection_ids,
            site,
            ..
        } = keyrings.clone();
        Ok(Self {
            index,
            forwarder: Forwarder::new(
                connection_ids,
                site,
                config.site.mtu,
                incarnation,
                index,
                random,
            ),
            keyrings: keyrings.clone(),
            is_active: shared.is_receiving(),
            shared,
            settings_version: 0,
            site_ports,
            service_ports,
            fast_path,
            is_serving: false,
            poller: Poller::new()?,
            moderator: Moderator::default(),
            client_batch: ReceiveBatch::new(CLIENT_BATCH_SIZE, MAX_CLIENT_DATAGRAM_LENGTH),
            site_batch: ReceiveBatch::new(SITE_BATCH_SIZE, ReceiveBatch::MAX_SLOT_SIZE),
            tunnel_queue: FairQueue::default(),
            receive_drop_count: 0,
        })
    }

    pub(super) fn waker(&self) -> Waker {
        self.poller.waker()
    }

    /// Forwards packets until `should_stop` is set, and then once more.
    pub(super) fn run(mut self) -> io::Result<()> {
        let mut timeout = REPORT_INTERVAL;
        let mut next_report = Instant::default();
        let mut backlog_start = None;
        loop {
            let should_stop = self.shared.should_stop.load(Ordering::Relaxed);
            let ready_mask = self.wait_for_input(timeout)?;
            let now = read_clock();
            let has_new_settings = self.apply_settings();
            // Client datagrams go first: replies take far longer to send than the tunnel does.
            let has_client_backlog = self.receive_client_datagrams(ready_mask)?;
            let mut has_backlog = has_client_backlog;
            for (port_index, channel) in [
                (HANDOFF_INDEX, Channel::Handoff),
                (TUNNEL_INDEX, Channel::Tunnel),
            ] {
                let has_queued = channel == Channel::Tunnel && !self.tunnel_queue.is_empty();
                if has_queued || ready_mask & 1 << port_index != 0 {
                    has_backlog |= self.serve_site_socket(now, port_index, channel)?;
                }
            }
            if should_stop {
                self.forwarder.expedite_records();
            }
            if should_stop || !(has_client_backlog && self.forwarder.should_delay_flush(now)) {
                self.queue_site_datagrams(now);
            }
            let is_flushed = self.flush_output(has_backlog);
            timeout = match (has_backlog, is_flushed) {
                (true, _) => Duration::ZERO,
                (false, true) => REPORT_INTERVAL.min(self.forwarder.next_timeout() - now),
                (false, false) => SEND_RETRY_DELAY,
            };
            if has_new_settings || now >= next_report {
                next_report = now + REPORT_INTERVAL;
                self.report_counters(now)?;
                if !has_client_backlog {
                    self.update_service_ports(now);
                }
            }
            if should_stop {
                return Ok(());
            }
            if !has_backlog {
                backlog_start = None;
                self.send_offered_replies();
            } else if now - *backlog_start.get_or_insert(now) >= MAX_BACKLOG_TIME {
                backlog_start = None;
                self.shared.report_backlog();
            }
            let end = read_clock();
            self.shared.record_iteration(self.index, end - now);
            self.moderator.finish_iteration(now, end, 0);
        }
    }

    /// Returns one bit for each site socket that is readable, and then for each open service socket.
    fn wait_for_input(&mut self, mut timeout: Duration) -> io::Result<u64> {
        if let Some(time) = self.moderator.sleep_time().filter(|it| *it < timeout) {
            timeout = Duration::ZERO;
            let ready_mask = self.poll_input(timeout)?;
            if ready_mask != 0 || self.fast_path.receiver.iter().any(FastReceiver::has_input) {
                return Ok(ready_mask);
            }
            std::thread::sleep(time);
        }
        self.poll_input(timeout)
    }

    fn poll_input(&mut self, timeout: Duration) -> io::Result<u64> {
        let ring = self
            .fast_path
            .receiver
            .iter()
            .filter(|_| !timeout.is_zero());
        let service_sockets = self
            .service_ports
            .iter()
            .filter_map(ServicePort::get_receiver);
        let client_sources =
            (service_sockets.map(UdpSocket::as_fd)).chain(ring.map(FastReceiver::prepare_wait));
        let sources = (self.site_ports.iter().map(|port| port.socket.as_fd()))
            .chain(client_sources.filter(|_| self.is_serving));
        Ok((self.poller.wait(sources, timeout)?).fold(0, |mask, index| mask | 1 << index))
    }

    /// Returns whether they have changed.
    fn apply_settings(&mut self) -> bool {
        let Some(settings) = self.shared.poll_settings(&mut self.settings_version) else {
            return false;
        };
        self.is_serving |= !settings.table.nodes().is_empty();
        self.is_active = self.index < settings.active_worker_count && self.shared.is_receiving();
        self.forwarder.set_table(settings.table);
        if !Arc::ptr_eq(&settings.keyrings.site, &self.keyrings.site) {
            self.keyrings = settings.keyrings.clone();
            (self.forwarder).set_keyrings(settings.keyrings.connection_ids, settings.keyrings.site);
        }
        true
    }

    fn update_service_ports(&mut self, now: Instant) {
        for port in self.service_ports.iter_mut().filter(|_| self.is_serving) {
            if let Err(error) = port.set_active(now, self.is_active) {
                tracing::warn!(worker = self.index, %error, "other workers receive this one's share");
            }
        }
        if self.index == 0 && (self.service_ports.iter()).all(|port| port.get_receiver().is_some())
        {
            (self.shared.lifecycle.has_joined_ports).store(true, Ordering::Relaxed);
        }
    }

    /// Returns whether more datagrams may be waiting.
    fn receive_client_datagrams(&mut self, ready_mask: u64) -> io::Result<bool> {
        let mut has_backlog = false;
        let receivers = (self.service_ports.iter())
            .filter_map(|port| Some((port.get_receiver()?, port.ingress)));
        for (index, (socket, ingress)) in (FIRST_SERVICE_INDEX..).zip(receivers) {
            let mut is_readable = ready_mask & 1 << index != 0;
            for _ in 0..MAX_CLIENT_BATCHES {
                if !is_readable {
                    break;
                }
                (self.moderator).record_datagrams(self.client_batch.receive(socket)?);
                is_readable = self.client_batch.is_full();
                self.forwarder.advance_time(read_clock());
                for datagram in self.client_batch.iter_mut() {
                    self.moderator.record_client(datagram.source.port());
                    (self.forwarder).handle_client_datagram(
                        ingress,
                        datagram.source,
                        datagram.ecn,
                        datagram.payload,
                    );
                }
            }
            has_backlog |= is_readable;
        }
        if let Some(receiver) = self.fast_path.receiver.as_mut().filter(|_| self.is_serving) {
            has_backlog |= receiver.receive();
            self.moderator.record_datagrams(receiver.batch_size());
            self.forwarder.advance_time(read_clock());
            for datagram in receiver.iter_mut() {
                self.moderator.record_client(datagram.source.port());
                let port = find_port(&mut self.service_ports, datagram.source);
                let ingress = port
                    .expect("the program matches only service addresses")
                    .ingress;
                (self.forwarder).handle_client_datagram(
                    ingress,
                    datagram.source,
                    datagram.ecn,
                    datagram.payload,
                );
            }
        }
        Ok(has_backlog)
    }

    /// Handles the datagrams of `channel`: those of [`Channel::Tunnel`] in fair turns. Returns whether
    /// more may be waiting.
    fn serve_site_socket(
        &mut self,
        now: Instant,
        port_index: usize,
        channel: Channel,
    ) -> io::Result<bool> {
        let mut handle_datagram = |datagram: &mut [u8]| {
            let mut reply_count = 0;
            let send_reply = |client_address: SocketAddr, ecn: Ecn, payload: &[u8]| {
                let Some(port) = find_port(&mut self.service_ports, client_address) else {
                    return false;
                };
                let push = |sender: &mut FastSender| {
                    sender.push(port.address(), client_address, ecn, payload)
                };
                if !self.fast_path.sender.as_mut().is_some_and(push) {
                    port.queue.push(client_address, ecn, payload);
                }
                reply_count += 1;
                true
            };
            (self.forwarder).handle_site_datagram(now, channel, datagram, send_reply);
            reply_count
        };
        let is_tunnel = channel == Channel::Tunnel;
        if is_tunnel && self.tunnel_queue.is_full() {
            self.tunnel_queue.serve_sources([], handle_datagram);
            return Ok(true);
        }
        let socket = &self.site_ports[port_index].socket;
        (self.moderator).record_datagrams(self.site_batch.receive(socket)?);
        let received =
            (self.site_batch.iter_mut()).map(|datagram| (datagram.source, datagram.payload));
        if is_tunnel {
            self.tunnel_queue.serve_sources(received, handle_datagram);
        } else {
            for (_, datagram) in received {
                handle_datagram(datagram);
            }
        }
        Ok(self.site_batch.is_full() || !self.tunnel_queue.is_empty())
    }

    fn queue_site_datagrams(&mut self, now: Instant) {
        self.forwarder.flush(now, |gso_batch| {
            let port_index = if gso_batch.channel == Channel::Handoff {
                HANDOFF_INDEX
            } else {
                TUNNEL_INDEX
            };
            for datagram in gso_batch.datagrams() {
                (self.site_ports[port_index].queue).push(gso_batch.address, Ecn::NotEct, datagram);
            }
        });
    }

    /// Returns false if output may remain.
    fn flush_output(&mut self, has_backlog: bool) -> bool {
        let mut is_flushed = true;
        for port in &mut self.site_ports {
            is_flushed &= port.queue.flush(&port.socket);
        }
        is_flushed &= self.fast_path.sender.as_mut().is_none_or(FastSender::flush);
        for port in &mut self.service_ports {
            if has_backlog {
                port.queue.offer_batch();
            }
            is_flushed &= port.flush();
        }
        is_flushed
    }

    fn send_offered_replies(&self) {
        for port in &self.service_ports {
            if let Some(socket) = port.get_receiver() {
                port.queue.send_offered_batch(socket);
            }
        }
    }

    fn report_counters(&mut self, time: Instant) -> io::Result<()> {
        let mut counters = self.forwarder.counters();
        counters[Counter::DroppedInvalidLength] = self.client_batch.count_discarded();
        counters[Counter::DroppedRejected] += self.site_batch.count_discarded();
        for port in &self.site_ports {
            counters[Counter::DroppedOnSend] += port.queue.counters().count_drops();
            counters[Counter::DroppedOnReceive] += port.socket.count_receive_drops()?;
        }
        for port in &self.service_ports {
            counters[Counter::DroppedOnSend] += port.queue.count_drops();
            counters[Counter::DroppedOnReceive] += port.count_receive_drops()?;
        }
        let drop_count = counters[Counter::DroppedOnReceive];
        if std::mem::replace(&mut self.receive_drop_count, drop_count) < drop_count {
            self.forwarder.record_overload(time);
        }
        self.shared
            .store_report(self.index, WorkerReport { time, counters });
        Ok(())
    }
}

#[inline]
fn find_port(ports: &mut [ServicePort], client_address: SocketAddr) -> Option<&mut ServicePort> {
    (ports.iter_mut()).find(|port| port.address().is_ipv4() == client_address.is_ipv4())
}
