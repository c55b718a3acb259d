//! The process beside the backend that holds its sockets.

mod admin;
mod backend;
mod channel;
mod control_socket;
mod copies;
mod descriptors;
mod downlink;
mod handover;
mod http;
mod linger;
mod origins;
mod peer_queue;
mod port_history;
mod port_journal;
mod ports;
mod process;
mod proxy;
mod revocations;
mod session;
mod session_control;
mod shared;
mod spare_ports;
mod state;
mod stream_ports;
mod worker;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_application::{ConnectionKey, Instant, Metrics};
use quic_handoff_types::timing;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

pub use admin::{ConnectorRequest, ConnectorState, ConnectorStatus, call_connector};
pub use copies::{BufferCopy, CopyProgress, OmittedBytes};
pub use handover::HandoverStep;
pub use process::{RunningConnector, run_connector, take_over_connector};
pub use quic_handoff_io::raise_open_file_limit;
pub use state::SessionSocket;

use self::channel::Channel;
use self::downlink::Attached;
use self::http::{HttpSessions, get_connection_number};
use self::linger::{Lingering, MAX_LINGERING_COUNT};
use self::origins::{Origin, Origins};
use self::session::BackendSession;
use self::session_control::PathQueries;
use crate::BackendRange;
use crate::config::is_allowed;
use crate::link::READ_BUFFER_SIZE;
use crate::protocol::{
    Attachment, Confirmation, DropCounts, DropReason, ErrorCode, Fence, Frame, HTTP_SESSION_SUFFIX,
    NO_SESSION, Output, SessionInfo,
};

/// How long newer datagrams wait for a previous owner. It is within the stall limit of a drain.
const BARRIER_TIMEOUT: Duration = timing::MAX_STALL.saturating_sub(Duration::from_millis(50));
/// How long a session waits for its next owner in a handoff, unless that process has ended. A batch can be in doubt for
/// [`timing::MAX_IN_DOUBT_TIMEOUT`], and a paused owner keeps it for the clients' idle timeout, by default this long.
const DETACH_TIMEOUT: Duration = Duration::from_secs(60);
/// The time between searches for expired sessions, while any session can expire.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// A flush writes to this many channels, or to an eighth of those that wait if that is more.
const MIN_WRITES_PER_FLUSH: usize = 64;

/// Identifies a link. The ID of a closed link is never used again.
pub type LinkId = u64;

/// Identifies a backend socket in its readiness events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SocketId {
    /// The session.
    pub key: ConnectionKey,
    /// The channel of a TCP socket, or `None` for the UDP socket.
    pub channel: Option<u64>,
}

/// What has become possible on a socket. TCP events are edge-triggered and UDP events are
/// level-triggered.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Readiness {
    /// A read would not block.
    pub is_readable: bool,
    /// A write would not block.
    pub is_writable: bool,
    /// The backend has sent FIN, a reset or an urgent byte, so a short read can leave more behind.
    pub is_closed: bool,
}

impl Readiness {
    fn add(&mut self, other: Self) {
        self.is_readable |= other.is_readable;
        self.is_writable |= other.is_writable;
        self.is_closed |= other.is_closed;
    }
}

/// Opens non-blocking sockets to backends.
pub trait Backend {
    /// A TCP connection.
    type Stream: BackendStream;
    /// A connected UDP socket.
    type DatagramSocket: BackendDatagramSocket;

    /// Starts to connect. The first readiness event tells that the attempt has ended.
    fn connect_stream(&mut self, id: SocketId, address: SocketAddr) -> io::Result<Self::Stream>;

    /// Opens a UDP socket that exchanges datagrams with `address` only.
    fn connect_datagram_socket(
        &mut self,
        id: SocketId,
        address: SocketAddr,
    ) -> io::Result<Self::DatagramSocket>;
}

/// A TCP connection to a backend. Dropping it resets the connection.
pub trait BackendStream: io::Read + io::Write {
    /// Completes the attempt to connect, and returns the error if it failed.
    fn complete_connect(&mut self) -> Option<io::Error>;

    /// Sends FIN after the bytes already written.
    fn finish(&mut self);

    /// Takes the error that has ended the connection, if no call has reported it.
    fn take_error(&mut self) -> Option<io::Error> {
        None
    }

    /// The written bytes that the backend's machine has not acknowledged. The FIN counts as one,
    /// and its acknowledgment is a readiness event.
    fn count_unacknowledged_bytes(&self) -> usize {
        0
    }

    /// The acknowledged bytes that the backend has not read, if that is known. The FIN counts as one.
    fn count_unread_bytes(&self) -> Option<usize> {
        Some(0)
    }

    /// Closes the socket without a reset, after [`finish`](Self::finish).
    fn close(self);
}

/// A UDP socket to a backend. It counts the datagrams that its errors lose.
pub trait BackendDatagramSocket {
    /// Sends `header` and `payload` as one datagram.
    fn send(&mut self, header: &[u8], payload: &[u8]);

    /// Receives one datagram, and returns its length.
    fn receive(&mut self, buffer: &mut [u8]) -> Option<usize>;
}

#[derive(Default, Serialize, Deserialize)]
struct Barriers {
    /// The links whose nodes answer barriers.
    capable_links: FxHashSet<LinkId>,
    /// In the order of their deadlines.
    pending: VecDeque<Barrier>,
}

#[derive(Serialize, Deserialize)]
struct Barrier {
    key: ConnectionKey,
    link: LinkId,
    #[serde(with = "state::instant")]
    deadline: Instant,
}

/// The sessions of one connector worker.
pub struct Connector<B: Backend> {
    backend: B,
    allowed_backends: Vec<BackendRange>,
    resume_timeout: Duration,
    sessions: FxHashMap<ConnectionKey, BackendSession<B>>,
    /// The channels of those sessions that carry HTTP requests.
    http: HttpSessions<B::Stream>,
    outputs: FxHashMap<LinkId, Output>,
    /// The channels whose frames wait for a flush, each once.
    scheduled_channels: VecDeque<SocketId>,
    buffer: Vec<u8>,
    sweep_at: Instant,
    lingering: Lingering,
    barriers: Barriers,
    origins: Origins,
    path_queries: PathQueries,
    is_cordoned: bool,
    drops: DropCounts,
    refused_count: u64,
    expired_count: u64,
}

fn get_attached<'a>(
    outputs: &'a mut FxHashMap<LinkId, Output>,
    fence: &Fence<LinkId>,
) -> Attached<'a> {
    let link = fence.link()?;
    Some((link, outputs.get_mut(&link)?))
}

impl<B: Backend> Connector<B> {
    /// Creates a connector whose sessions wait `resume_timeout` for their next node.
    pub fn new(backend: B, allowed_backends: Vec<BackendRange>, resume_timeout: Duration) -> Self {
        Self {
            backend,
            allowed_backends,
            resume_timeout,
            sessions: FxHashMap::default(),
            http: HttpSessions::default(),
            outputs: FxHashMap::default(),
            scheduled_channels: VecDeque::new(),
            buffer: vec![0; READ_BUFFER_SIZE],
            sweep_at: Instant::NEVER,
            lingering: Lingering::default(),
            barriers: Barriers::default(),
            origins: Origins::default(),
            path_queries: PathQueries::default(),
            is_cordoned: false,
            drops: DropCounts::default(),
            refused_count: 0,
            expired_count: 0,
        }
    }

    /// The number of sessions.
    pub fn count_sessions(&self) -> usize {
        self.sessions.len()
    }

    /// Adds this worker's values to `metrics`.
    pub fn report_metrics(&self, metrics: &mut Metrics) {
        let help = "Client connections that have a session";
        metrics.add_gauge("sessions", help, &[], self.sessions.len() as u64);
        let help = "Links of nodes' workers";
        metrics.add_gauge("links", help, &[], self.outputs.len() as u64);
        let help = "Sessions that a cordon or allowed_backends refused";
        metrics.add_counter("refused_sessions", help, &[], self.refused_count);
        let help = "Sessions that no node claimed within resume_timeout";
        metrics.add_counter("expired_sessions", help, &[], self.expired_count);
        self.http.report_metrics(metrics);
        self.lingering.report_metrics(metrics);
        self.drops.report_metrics(metrics);
    }

    /// Starts or stops refusing new sessions. Existing ones go on, and can move between nodes.
    pub fn set_cordoned(&mut self, is_cordoned: bool) {
        self.is_cordoned = is_cordoned;
        for output in self.outputs.values_mut() {
            output.push(NO_SESSION, Frame::Cordoned(is_cordoned));
        }
    }

    /// Makes every node repeat its [`Frame::Origin`], which a handover does not carry.
    fn announce_closing_support(&mut self) {
        for output in self.outputs.values_mut() {
            output.push(NO_SESSION, Frame::SupportsClosing(true));
        }
    }

    /// Adds an authenticated link.
    pub fn add_link(&mut self, link: LinkId) {
        self.outputs.insert(link, Output::default());
    }

    /// Tells how many bytes still wait for the socket of `link`, after it has taken some.
    pub fn set_backlog_size(&mut self, link: LinkId, size: usize) {
        if let Some(output) = self.outputs.get_mut(&link) {
            output.backlog_size = size;
        }
    }

    /// Removes a link that has failed. Its sessions wait for a new attachment, because their node
    /// can reconnect, or can have handed them off just before it stopped.
    pub fn remove_link(&mut self, now: Instant, link: LinkId) {
        self.outputs.remove(&link);
        self.barriers.capable_links.remove(&link);
        self.origins.remove_link(Instant::NEVER, link);
        for session in self.sessions.values_mut() {
            if session.fence.detach(link) {
                session.expires_at = now + self.resume_timeout;
            }
            if (session.downlink.barrier_link.take_if(|it| *it == link)).is_some() {
                let attached = get_attached(&mut self.outputs, &session.fence);
                session.downlink.release_datagrams(session.key, attached);
            }
        }
        self.sweep_at = self.sweep_at.min(now + SWEEP_INTERVAL);
    }

    /// Like [`remove_link`](Self::remove_link), for a working link that the node's kernel has closed.
    pub fn remove_closed_link(&mut self, now: Instant, link: LinkId) {
        self.origins.remove_link(now, link);
        self.remove_link(now, link);
    }

    /// Handles a frame from a link.
    pub fn handle_frame(
        &mut self,
        now: Instant,
        link: LinkId,
        key: ConnectionKey,
        frame: Frame<'_>,
    ) {
        let is_for_link = matches!(frame, Frame::Ping | Frame::Hello | Frame::Origin(..));
        let Some(session) = self
            .sessions
            .get_mut(&key)
            .filter(|session| !session.is_closed && !is_for_link)
        else {
            return self.handle_unknown_session(link, key, frame);
        };
        // These frames count from any link. A previous owner's datagrams are still the client's.
        match frame {
            Frame::Datagram(payload) => {
                let (backend, drops) = (&mut self.backend, &mut self.drops);
                return session.send_to_backend(backend, &self.allowed_backends, payload, drops);
            }
            Frame::ReturnedDatagram(payload) => {
                let downlink = &mut session.downlink;
                downlink.is_frozen |= session.fence.link() == Some(link);
                let attached = get_attached(&mut self.outputs, &session.fence);
                return downlink.send_datagram(key, (payload, true), attached, &mut self.drops);
            }
            Frame::PathReport(report) => return self.path_queries.handle_report(key, report),
            Frame::BarrierReached => return self.end_barrier(key, link),
            Frame::Open(claim, _) | Frame::Attach(claim, _)
                if !session.fence.attach(claim, link) =>
            {
                return;
            }
            _ => {}
        }
        let are_origins_known = self.origins.count_links() == self.outputs.len();
        if session.fence.link() != Some(link) || self.handle_http_frame(key, frame) {
            return;
        }
        let (Some(session), Some(output)) =
            (self.sessions.get_mut(&key), self.outputs.get_mut(&link))
        else {
            return;
        };
        match frame {
            Frame::Data(number, data) => {
                if let Some(index) = session.find_channel(number) {
                    let channel = &mut session.channels[index];
                    channel.pipe.handle_data(&data);
                    channel.schedule(key, &mut self.scheduled_channels);
                }
            }
            Frame::Open(..) => {
                session.expires_at = Instant::NEVER;
                output.push(key, Frame::Opened);
            }
            Frame::Attach(_, numbers) => {
                (session.expires_at, session.downlink.is_frozen) = (Instant::NEVER, false);
                session.next_owner = None;
                let (numbers, _) = numbers.as_chunks();
                let is_removed =
                    |number: u64| numbers.binary_search(&number.to_be_bytes()).is_err();
                if session.remove_channels(is_removed) {
                    self.lingering.keys.insert(key);
                }
                session.channels.iter_mut().for_each(Channel::rewind);
                self.serve_channels(key);
                self.start_barrier(now, key);
            }
            Frame::OpenChannel(number, stream) => {
                let is_new =
                    session.open_channel(&mut self.backend, number, stream, &self.allowed_backends);
                if is_new {
                    let channel = Some(number);
                    self.serve_socket(SocketId { key, channel }, |_| {});
                }
            }
            Frame::RemoveChannel(number) => {
                let is_lingering = session.remove_channels(|other| other == number);
                self.lingering.keys.extend(is_lingering.then_some(key));
            }
            Frame::Closing => {
                session.is_closing = true;
                output.push(key, Frame::Closing);
                self.lingering.keys.insert(key);
                self.serve_channels(key);
            }
            Frame::Close => {
                session.fence.detach(link);
                session.close();
                self.check_lingering_session(now, key);
            }
            // A link without an origin can be that of the target.
            Frame::NextOwner(worker) if are_origins_known => {
                let origin = self.origins.find_origin(worker);
                session.next_owner = origin.map(|origin| Box::new((origin, now)));
            }
            Frame::Detach => {
                session.fence.detach(link);
                session.expires_at = now + self.resume_timeout.max(DETACH_TIMEOUT);
                self.sweep_at = self.sweep_at.min(now + SWEEP_INTERVAL);
                self.start_barrier(now, key);
            }
            _ => {}
        }
    }

    /// Sends a barrier if the session has left the link that got its last datagram. Then sends the
    /// held datagrams that need not wait for it.
    fn start_barrier(&mut self, now: Instant, key: ConnectionKey) {
        let Some(BackendSession {
            downlink, fence, ..
        }) = self.sessions.get_mut(&key)
        else {
            return;
        };
        if let Some(link) = (downlink.used_link).take_if(|link| Some(*link) != fence.link())
            && self.barriers.capable_links.contains(&link)
            && let Some(output) = self.outputs.get_mut(&link)
        {
            output.push(key, Frame::Barrier);
            downlink.barrier_link = Some(link);
            let deadline = now + BARRIER_TIMEOUT;
            (self.barriers.pending).push_back(Barrier {
                key,
                link,
                deadline,
            });
        }
        downlink.release_datagrams(key, get_attached(&mut self.outputs, fence));
    }

    fn end_barrier(&mut self, key: ConnectionKey, link: LinkId) {
        if let Some(session) = self.sessions.get_mut(&key)
            && session.downlink.barrier_link == Some(link)
        {
            session.downlink.barrier_link = None;
            let attached = get_attached(&mut self.outputs, &session.fence);
            session.downlink.release_datagrams(key, attached);
        }
    }

    /// Only OPEN creates a session, so a backend is never reconnected behind its client's back.
    fn handle_unknown_session(&mut self, link: LinkId, key: ConnectionKey, frame: Frame<'_>) {
        let answer = match frame {
            Frame::Open(claim, info) if !self.sessions.contains_key(&key) => self
                .open_session(link, key, claim, info)
                .inspect_err(|_| self.refused_count += 1)
                .map_or_else(|code| Frame::Closed(code.to_u64()), |()| Frame::Opened),
            Frame::Open(..) | Frame::Attach(..) => Frame::Closed(ErrorCode::SessionLost.to_u64()),
            Frame::Ping => Frame::Ping,
            Frame::Origin(worker, instance) if self.outputs.contains_key(&link) => {
                return self.origins.add_link(link, Origin { worker, instance });
            }
            Frame::Hello => {
                self.barriers.capable_links.insert(link);
                if let Some(output) = self.outputs.get_mut(&link) {
                    output.push(key, Frame::SupportsClosing(true));
                }
                Frame::Cordoned(self.is_cordoned)
            }
            Frame::Datagram(_) | Frame::ReturnedDatagram(_) => {
                return self.drops.add(DropReason::NoSession, 1);
            }
            _ => return,
        };
        if let Some(output) = self.outputs.get_mut(&link) {
            output.push(key, answer);
        }
    }

    fn open_session(
        &mut self,
        link: LinkId,
        key: ConnectionKey,
        claim: Attachment,
        info: &[u8],
    ) -> Result<(), ErrorCode> {
        if self.is_cordoned {
            return Err(ErrorCode::ConnectorCordoned);
        }
        let (info, suffix): (SessionInfo, _) =
            postcard::take_from_bytes(info).map_err(|_| ErrorCode::SessionLost)?;
        let is_refused = |backend: &SocketAddr| !is_allowed(&self.allowed_backends, *backend);
        if suffix == HTTP_SESSION_SUFFIX {
            self.http.add_session(key);
        } else if let Some(backend) = [info.backend, info.datagram_backend]
            .into_iter()
            .find(is_refused)
        {
            tracing::warn!(%backend, "refused a session: the backend is not in allowed_backends");
            return Err(ErrorCode::BackendNotAllowed);
        }
        self.sessions
            .insert(key, BackendSession::new(key, Fence::new(claim, link), info));
        Ok(())
    }

    /// Handles a readiness event of a backend socket.
    pub fn handle_readiness(&mut self, id: SocketId, readiness: Readiness) {
        match get_connection_number(id) {
            Some(number) => self.handle_http_readiness(number, readiness),
            None => self.serve_socket(id, |channel| channel.handle_readiness(readiness)),
        }
    }

    fn serve_channels(&mut self, key: ConnectionKey) {
        let channels = self.sessions.get(&key).map_or(&[][..], |it| &it.channels);
        for channel in (channels.iter().map(|it| Some(it.number))).collect::<Vec<_>>() {
            self.serve_socket(SocketId { key, channel }, |_| {});
        }
    }

    /// Moves what is possible between a socket and its link, after `prepare` has run on a channel.
    fn serve_socket(&mut self, id: SocketId, prepare: impl FnOnce(&mut Channel<B::Stream>)) {
        let Some(session) = self.sessions.get_mut(&id.key) else {
            return;
        };
        let attached = get_attached(&mut self.outputs, &session.fence);
        let Some(number) = id.channel else {
            return session.receive_from_backend(&mut self.buffer, attached, &mut self.drops);
        };
        let Some(index) = session.find_channel(number) else {
            return;
        };
        let channel = &mut session.channels[index];
        prepare(channel);
        if channel.linger.is_some() {
            // Only the periodic check discards output, so that endless output costs little.
            channel.transfer(&mut self.buffer);
            if channel.is_complete() {
                session.channels.remove(index);
                self.remove_if_ended(id.key);
            }
            return;
        }
        channel.transfer(&mut self.buffer);
        if session.is_closing {
            self.lingering.store_input(channel);
        }
        if let Some((_, output)) = attached {
            // The node then keeps its finished channels, whose limit makes new streams wait.
            let is_full = session.lingering_count >= MAX_LINGERING_COUNT && !channel.is_complete();
            channel.pipe.set_confirmation(match session.is_closing {
                true => Confirmation::Immediate,
                false if channel.is_input_acknowledged() && !is_full => Confirmation::Batched,
                false => Confirmation::WithoutEnd,
            });
            channel.send_frames(id.key, output);
        }
    }

    /// Removes a closed session that has no channel left.
    fn remove_if_ended(&mut self, key: ConnectionKey) {
        if let Entry::Occupied(entry) = self.sessions.entry(key)
            && entry.get().is_closed
            && entry.get().channels.is_empty()
        {
            self.http.remove_session(key);
            let held_count = entry.remove().downlink.count_held_datagrams();
            self.drops.add(DropReason::NoSession, held_count);
        }
    }

    /// When [`handle_timeout`](Self::handle_timeout) or [`flush`](Self::flush) has work.
    pub fn next_timeout(&self) -> Instant {
        if !self.scheduled_channels.is_empty()
            || self.outputs.values().any(Output::has_ready_channel)
        {
            return Instant::default();
        }
        let barrier = self.barriers.pending.front();
        (barrier.map_or(Instant::NEVER, |barrier| barrier.deadline))
            .min(self.sweep_at)
            .min(self.lingering.next_timeout())
            .min(self.http.next_timeout())
    }

    /// Resets the backend connections of the sessions that no node has claimed in time.
    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(barrier) = (self.barriers.pending).pop_front_if(|it| it.deadline <= now) {
            self.end_barrier(barrier.key, barrier.link);
        }
        if now >= self.sweep_at {
            let expired = self
                .sessions
                .values()
                .filter(|it| now >= self.get_expiry_time(it));
            for key in expired.map(|session| session.key).collect::<Vec<_>>() {
                self.expire_session(now, key);
            }
            let expires_at = self
                .sessions
                .values()
                .map(|session| self.get_expiry_time(session))
                .min();
            self.sweep_at =
                expires_at.map_or(Instant::NEVER, |time| time.max(now + SWEEP_INTERVAL));
        }
        self.check_lingering_sessions(now);
        self.check_http_timeouts(now);
    }

    /// A handoff's target that has closed its link has `resume_timeout` for the next. One that is only
    /// silent may be cut off, and its source can then get the connection back.
    fn get_expiry_time(&self, session: &BackendSession<B>) -> Instant {
        let exit_time = (session.next_owner.as_deref())
            .filter(|_| session.fence.link().is_none() && !session.is_closed)
            .and_then(|(origin, time)| Some(self.origins.get_exit_time(*origin)?.max(*time)));
        (exit_time.map_or(Instant::NEVER, |time| time + self.resume_timeout))
            .min(session.expires_at)
    }

    /// Resets the streams that the session's node still had, unless their client had gone.
    fn expire_session(&mut self, now: Instant, key: ConnectionKey) {
        if let Some(session) = self.sessions.get_mut(&key) {
            self.expired_count += 1;
            if !session.is_closing {
                for channel in session.channels.extract_if(.., |it| it.linger.is_none()) {
                    let size = channel.count_undelivered_bytes();
                    (self.lingering).record_loss(now, key, size, "its node has gone");
                }
            }
            session.close();
            self.check_lingering_session(now, key);
        }
    }

    /// Writes stream bytes to the backend. Then passes every output that has frames to `transmit`,
    /// and clears it. `transmit` sets the output's [`backlog_size`](Output::backlog_size).
    ///
    /// A backlog takes several calls, so that replies, datagrams and attachments do not wait for
    /// all of it. A channel's frames share one system call, so it makes each message cheaper.
    pub fn flush(&mut self, mut transmit: impl FnMut(LinkId, &mut Output)) {
        for _ in 0..MIN_WRITES_PER_FLUSH.max(self.scheduled_channels.len() / 8) {
            let Some(id) = self.scheduled_channels.pop_front() else {
                break;
            };
            if !self.serve_exchange(id, true) {
                self.serve_socket(id, |channel| channel.is_scheduled = false);
            }
        }
        let ready = self.outputs.iter().filter(|(_, it)| it.has_ready_channel());
        for link in ready.map(|(link, _)| *link).collect::<Vec<_>>() {
            while let Some((key, number)) =
                self.outputs.get_mut(&link).and_then(Output::select_channel)
            {
                let channel = Some(number);
                if !self.serve_exchange(SocketId { key, channel }, false) {
                    self.serve_socket(SocketId { key, channel }, |_| {});
                }
            }
        }
        for (link, output) in self
            .outputs
            .iter_mut()
            .filter(|(_, output)| !output.is_empty())
        {
            transmit(*link, output);
            output.clear();
        }
    }
}
