//! The event loop of one connector thread.

mod copy_sender;
mod liveness;
mod migration;
#[cfg(test)]
mod tests;
mod transfer;

use std::io::{self, ErrorKind};
use std::net::{Shutdown, TcpStream, UdpSocket};
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use crossbeam_channel::{Receiver, Sender};
use quic_handoff_application::{ConnectionKey, Instant, Metrics};
use quic_handoff_io::{count_unacknowledged_bytes, read_clock, read_thread_cpu_time};
use rustc_hash::FxHashMap;
use rustix::event::epoll::{Event, EventFlags};

use self::copy_sender::CopySender;
use self::liveness::Liveness;
use self::migration::{CoreShare, move_to_another_core};
use super::backend::{Registry, SocketBackend};
use super::descriptors::DescriptorBudget;
use super::ports::PortQuarantine;
use super::revocations::Revocations;
use super::session_control::{SessionReply, SessionRequest};
use super::stream_ports::StreamPorts;
use super::{Connector, CopyProgress, LinkId, Readiness};
use crate::ConnectorConfig;
use crate::link::{
    DATAGRAM_BUFFER_SIZE, Epoll, LinkCounters, LinkEnd, Mailbox, READ_BUFFER_SIZE, REDIAL_TIME,
    get_link_id,
};
use crate::pacer::{CONNECTOR_TICK, Pacer};
use crate::protocol::{Frame, read_frames};

/// Tokens with this bit are links, and lower ones are backend sockets.
const LINK_TOKEN_BIT: u64 = 1 << 63;
pub(super) const MAILBOX_TOKEN: u64 = 1 << 62;
const DATAGRAM_TOKEN: u64 = MAILBOX_TOKEN + 1;
/// Enough for every socket, so that under a backlog answers get as many turns as requests.
const MAX_EVENT_COUNT: usize = 32 << 10;
/// The most reads of the UDP socket before the backend's sockets get their turn.
const MAX_PACKETS_PER_EVENT: usize = 1024;
/// The capacity of the UDP socket's receive buffer. Linux doubles the requested size.
const MAX_BACKLOG_SIZE: usize = 2 * DATAGRAM_BUFFER_SIZE;
/// A lower bound of what Linux charges to that buffer for a packet, besides its payload.
const MIN_PACKET_OVERHEAD: usize = 512;

pub(super) enum Message {
    Link(Box<Link>),
    SetCordoned(bool),
    ControlSession(ConnectionKey, SessionRequest, Weak<Sender<SessionReply>>),
    ReportMetrics(Sender<Metrics>),
    /// Send copies of the backend sockets and of their buffers, and go on serving.
    SendSockets(Arc<UnixStream>),
    /// Stop serving, and send the rest on `channel`. Go on only if `resume` gets a message.
    HandOver {
        channel: Arc<UnixStream>,
        resume: Receiver<()>,
    },
    /// Only ends the wait for events.
    Wake,
    Stop,
}

pub(super) struct Link {
    pub end: LinkEnd,
    pub socket: TcpStream,
    /// The node's role.
    pub peer: String,
    liveness: Liveness,
}

impl Link {
    pub fn new(end: LinkEnd, socket: TcpStream, peer: String) -> Box<Self> {
        Box::new(Self {
            end,
            socket,
            peer,
            liveness: Liveness::default(),
        })
    }
}

pub(super) struct Worker {
    connector: Connector<SocketBackend>,
    registry: Rc<Registry>,
    mailbox: Mailbox<Message>,
    socket: Arc<UdpSocket>,
    /// The links by token, which is their random ID with [`LINK_TOKEN_BIT`] set.
    links: FxHashMap<LinkId, Box<Link>>,
    pub revocations: Arc<Revocations>,
    counters: LinkCounters,
    buffer: Vec<u8>,
    /// It exists while a handover has more copies to get.
    copy_sender: Option<CopySender>,
    copy_progress: CopyProgress,
}

impl Worker {
    pub fn new(
        config: &ConnectorConfig,
        epoll: Epoll,
        mailbox: Mailbox<Message>,
        socket: Arc<UdpSocket>,
        budget: Arc<DescriptorBudget>,
        quarantine: Arc<PortQuarantine>,
        stream_ports: Arc<StreamPorts>,
    ) -> io::Result<Self> {
        epoll.add(&socket, DATAGRAM_TOKEN, EventFlags::IN)?;
        let registry = Rc::new(Registry::new(epoll, budget, quarantine, stream_ports));
        let backend = SocketBackend(registry.clone());
        Ok(Self {
            connector: Connector::new(
                backend,
                config.allowed_backends.clone(),
                config.resume_timeout + REDIAL_TIME,
            ),
            registry,
            mailbox,
            socket,
            links: FxHashMap::default(),
            revocations: Arc::default(),
            counters: LinkCounters::default(),
            buffer: vec![0; READ_BUFFER_SIZE],
            copy_sender: None,
            copy_progress: CopyProgress::default(),
        })
    }

    /// Serves until [`Message::Stop`], or until another process has taken over.
    pub fn run(mut self) {
        self.registry.is_owner.set(true);
        let mut events = Vec::with_capacity(MAX_EVENT_COUNT);
        let mut backend_events = Vec::new();
        let mut pacer = Pacer::default();
        let (mut now, mut core_share) = (read_clock(), CoreShare::default());
        let mut link_check_time = now;
        loop {
            let batch_time = pacer.next_batch_time().min(self.next_timeout());
            let end_time = read_clock();
            if core_share.record_pass(
                end_time - now,
                read_thread_cpu_time(),
                batch_time > end_time,
            ) {
                let _ = move_to_another_core();
            }
            std::thread::sleep(batch_time - end_time);
            let timeout = self.next_timeout().min(link_check_time) - read_clock();
            self.registry.epoll.wait(&mut events, timeout);
            now = read_clock();
            let socket_ids = self.registry.socket_ids.borrow();
            let resolve = |event: &Event| {
                Some((
                    *socket_ids.get(event.data.u64() as usize)?,
                    convert_flags(event.flags),
                ))
            };
            backend_events.extend(events.iter().filter_map(resolve));
            drop(socket_ids);
            pacer.record_events(backend_events.len());
            pacer.record_batch(now, CONNECTOR_TICK);
            for (id, readiness) in backend_events.drain(..) {
                self.connector.handle_readiness(id, readiness);
            }
            // The answers leave before the next requests take their system calls.
            self.flush();
            for token in events.iter().map(|event| event.data.u64()) {
                match token {
                    DATAGRAM_TOKEN => self.read_packets(now),
                    MAILBOX_TOKEN if !self.read_mailbox() => {
                        if !self.registry.is_owner.get() {
                            // The process exits, and must not compete with its successor meanwhile.
                            std::mem::forget(self);
                        }
                        return;
                    }
                    LINK_TOKEN_BIT.. => self.read_link(now, token),
                    _ => {}
                }
            }
            if now >= link_check_time {
                link_check_time = self.check_links();
            }
            self.connector.handle_timeout(now);
            self.flush();
            self.send_copies();
        }
    }

    fn next_timeout(&self) -> Instant {
        match &self.copy_sender {
            Some(sender) if sender.has_capacity() => Instant::default(),
            _ => self.connector.next_timeout(),
        }
    }

    /// Returns whether to keep running.
    fn read_mailbox(&mut self) -> bool {
        for message in self.mailbox.take_messages() {
            match message {
                Message::Link(link) => match self.register_link(link) {
                    Ok(id) => self.connector.add_link(id),
                    Err(error) => tracing::warn!(%error, "cannot register a link"),
                },
                Message::SetCordoned(is_cordoned) => self.connector.set_cordoned(is_cordoned),
                Message::ControlSession(key, request, sender) => {
                    self.connector.handle_session_request(key, &request, sender);
                }
                Message::ReportMetrics(reply) => {
                    let mut metrics = Metrics::default();
                    self.connector.report_metrics(&mut metrics);
                    self.registry.report_metrics(&mut metrics);
                    self.counters.report_metrics(&mut metrics);
                    // It fails only if the caller has stopped waiting.
                    let _ = reply.send(metrics);
                }
                Message::SendSockets(channel) => self.send_sockets(channel),
                Message::HandOver { channel, resume } => {
                    self.flush();
                    self.registry.is_owner.set(false);
                    self.send_state(&channel);
                    if resume.recv().is_err() {
                        return false;
                    }
                    self.registry.is_owner.set(true);
                }
                Message::Wake => {}
                Message::Stop => return false,
            }
        }
        true
    }

    fn register_link(&mut self, mut link: Box<Link>) -> io::Result<LinkId> {
        let id = link.end.cipher.link_id | LINK_TOKEN_BIT;
        (link.end.stream).register(&link.socket, &self.registry.epoll, id)?;
        tracing::debug!(peer = link.peer, "link is up");
        self.registry.budget.add_link();
        self.links.insert(id, link);
        Ok(id)
    }

    fn read_link(&mut self, now: Instant, id: LinkId) {
        let Some(Link { end, socket, .. }) = self.links.get_mut(&id).map(Box::as_mut) else {
            return;
        };
        let mut closed_keys = Vec::new();
        let handle = |key, frame: Frame<'_>| match frame {
            Frame::PacketSize(size) => end.packet_size = size as usize,
            Frame::RemovedNodes(ids) => self.revocations.add_nodes(ids),
            Frame::Close => closed_keys.push(key),
            frame => self.connector.handle_frame(now, id, key, frame),
        };
        let epoll = &self.registry.epoll;
        let result = (end.stream).handle_event(socket, epoll, &mut self.buffer, handle);
        let backlog_size = end.stream.count_unsent_stream_bytes();
        self.close_sessions(now, id, closed_keys);
        match result {
            Ok(()) => self.connector.set_backlog_size(id, backlog_size),
            Err(error) => self.remove_link(id, &error),
        }
    }

    fn close_sessions(&mut self, now: Instant, id: LinkId, keys: Vec<ConnectionKey>) {
        if !keys.is_empty() {
            // A client's last datagrams left its node before the close, but by UDP.
            self.read_packet_backlog(now);
        }
        for key in keys {
            self.connector.handle_frame(now, id, key, Frame::Close);
        }
    }

    fn remove_link(&mut self, id: LinkId, error: &io::Error) {
        if let Some(link) = self.links.remove(&id) {
            tracing::info!(peer = link.peer, %error, "link is down");
            // The other process of a handover can still have a copy of the socket.
            self.registry.epoll.remove(&link.socket);
            let is_closed = is_closed_by_exit(&link.socket, error);
            let _ = link.socket.shutdown(Shutdown::Both);
            self.registry.budget.remove_link();
            self.counters.failure_count += 1;
            // A long pass or a pause before this must not count against `resume_timeout`.
            let now = read_clock();
            match is_closed {
                true => self.connector.remove_closed_link(now, id),
                false => self.connector.remove_link(now, id),
            }
        }
    }

    fn read_packets(&mut self, now: Instant) {
        for _ in 0..MAX_PACKETS_PER_EVENT {
            if self.read_packet(now).is_none() {
                return;
            }
        }
    }

    /// Reads every packet that is queued now. It ends even if new ones keep arriving.
    fn read_packet_backlog(&mut self, now: Instant) {
        let mut size = 0;
        while size <= MAX_BACKLOG_SIZE
            && let Some(length) = self.read_packet(now)
        {
            size += length + MIN_PACKET_OVERHEAD;
        }
    }

    /// Handles the next packet of the UDP socket, if there is one, and returns its length.
    fn read_packet(&mut self, now: Instant) -> Option<usize> {
        let (length, address) = self.socket.recv_from(&mut self.buffer).ok()?;
        let packet = &mut self.buffer[..length];
        let id = get_link_id(packet).unwrap_or(0) | LINK_TOKEN_BIT;
        let mut end = self.links.get_mut(&id).map(|link| &mut link.end);
        let frames = self
            .counters
            .open_packet(end.as_deref_mut(), &self.socket, packet);
        let (Some(frames), Some(end)) = (frames, end) else {
            return Some(length);
        };
        end.datagram_address = Some(address);
        read_frames(frames, |key, frame| match frame {
            Frame::Probe(_) => end.send_probe(&self.socket, length),
            frame => self.connector.handle_frame(now, id, key, frame),
        });
        Some(length)
    }

    fn flush(&mut self) {
        let mut failures = Vec::new();
        self.connector.flush(|id, output| {
            let link = self.links.get_mut(&id).expect("every output has a link");
            let (sockets, epoll) = ((&link.socket, &*self.socket), &self.registry.epoll);
            let result = (link.end).transmit(sockets, epoll, output, &mut self.counters);
            output.backlog_size = link.end.stream.count_unsent_stream_bytes();
            failures.extend(result.err().map(|error| (id, error)));
        });
        for (id, error) in failures {
            self.remove_link(id, &error);
        }
    }
}

/// Whether a link's `error` shows that the node's process has ended. A node that receives nothing
/// also closes its link, but leaves the echoes of its pings unacknowledged.
fn is_closed_by_exit(socket: &TcpStream, error: &io::Error) -> bool {
    match error.kind() {
        ErrorKind::ConnectionReset | ErrorKind::BrokenPipe => true,
        ErrorKind::UnexpectedEof => count_unacknowledged_bytes(socket).is_ok_and(|size| size == 0),
        _ => false,
    }
}

fn convert_flags(flags: EventFlags) -> Readiness {
    let has_failed = flags.intersects(EventFlags::ERR | EventFlags::HUP);
    Readiness {
        is_readable: has_failed || flags.contains(EventFlags::IN),
        is_writable: has_failed || flags.contains(EventFlags::OUT),
        is_closed: has_failed || flags.intersects(EventFlags::RDHUP | EventFlags::PRI),
    }
}
