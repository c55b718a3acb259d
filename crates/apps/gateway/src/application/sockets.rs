//! The production [`Network`]: a link to each worker of each connector, and the HTTP callback.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use quic_handoff_application::{ConnectionKey, Instant, Metrics, SettingsReloader};
use quic_handoff_io::read_clock;
use rustix::event::epoll::{Event, EventFlags};

use super::factory::{Revision, Shared};
use super::{AuthorizationRequest, LinkAddress, Network, NetworkEvent, Verdict};
use crate::link::{
    DialedLink, Epoll, LinkCounters, LinkEnd, MIN_MTU, Mailbox, PathProber, READ_BUFFER_SIZE,
    REDIAL_TIME, dial_link,
};
use crate::protocol::{Frame, NO_SESSION, Output, read_frames};

const MAILBOX_TOKEN: u64 = u64::MAX;
/// Marks the token of a link's UDP socket. The lower bits are its [`LinkAddress`].
const DATAGRAM_TOKEN_BIT: u64 = 1 << 62;
/// The most UDP packets read from a link before other sockets get their turn.
const MAX_PACKETS_PER_EVENT: usize = 64;
const MAX_REPORTED_CAUSE_COUNT: usize = 8;
const REDIAL_DELAY: Duration = Duration::from_millis(100);

struct Link {
    end: LinkEnd,
    socket: TcpStream,
    datagram_socket: UdpSocket,
    prober: PathProber,
    /// A failed write, which the next event of the stream reports.
    error: Option<io::Error>,
}

/// One worker of a connector.
struct Peer {
    /// The address of the connector's first worker.
    base_address: SocketAddr,
    link: Option<Link>,
    /// When to dial, unless there is a link or an attempt under way.
    dial_at: Option<Instant>,
    /// The causes of failure that have been logged since it was last up.
    reported_causes: BTreeSet<String>,
    /// Its last failure was a timeout, as on a path that drops large TCP segments.
    has_timed_out: bool,
}

enum Message {
    Dialed(LinkAddress, SocketAddr, Box<Result<DialedLink>>),
    Authorized(ConnectionKey, Verdict),
}

/// The sockets of one worker's gateway.
pub struct SocketNetwork {
    shared: Arc<Shared>,
    revision: Revision,
    epoll: Epoll,
    events: Vec<Event>,
    mailbox: Mailbox<Message>,
    peers: BTreeMap<LinkAddress, Peer>,
    /// When the links' dials and probes are checked. Pings make the worker poll often enough.
    check_at: Instant,
    counters: LinkCounters,
    instance_id: u64,
    buffer: Vec<u8>,
}

impl Peer {
    fn new(base_address: SocketAddr) -> Self {
        Self {
            base_address,
            link: None,
            // An unspecified address stands for a host name that has not resolved.
            dial_at: (!base_address.ip().is_unspecified()).then(Instant::default),
            reported_causes: BTreeSet::new(),
            has_timed_out: false,
        }
    }

    fn get_address(&self, link: LinkAddress) -> SocketAddr {
        let mut address = self.base_address;
        address.set_port(address.port().saturating_add(link.worker.into()));
        address
    }
}

impl Link {
    /// Applies the prober's result, and tells the connector.
    fn update_packet_size(&mut self, epoll: &Epoll) {
        let size = self.prober.get_packet_size();
        if std::mem::replace(&mut self.end.packet_size, size) != size && self.error.is_none() {
            let mut frame = Vec::new();
            Frame::PacketSize(size as u64).encode(NO_SESSION, &mut frame);
            self.end.stream.queue_frames(&frame);
            self.error = self.end.stream.send_queued(&self.socket, epoll).err();
        }
    }
}

impl SocketNetwork {
    pub(super) fn new(shared: Arc<Shared>, revision: Revision) -> io::Result<Self> {
        let epoll = Epoll::new()?;
        Ok(Self {
            shared,
            revision,
            mailbox: Mailbox::new(&epoll, MAILBOX_TOKEN)?,
            epoll,
            events: Vec::with_capacity(256),
            peers: BTreeMap::new(),
            check_at: Instant::default(),
            counters: LinkCounters::default(),
            instance_id: rand::random(),
            buffer: vec![0; READ_BUFFER_SIZE],
        })
    }

    /// Starts the dials and sends the probes that are due.
    fn check_peers(&mut self) {
        let now = read_clock();
        self.check_at = now + REDIAL_DELAY / 2;
        let (site_mtu, mut failures) = (self.shared.site_mtu, Vec::new());
        for (&link_address, peer) in &mut self.peers {
            let (base_address, address) = (peer.base_address, peer.get_address(link_address));
            if let Some(link) = &mut peer.link {
                let send = |size| link.end.send_probe(&link.datagram_socket, size);
                if let Some(mtu) = link.prober.poll(now, send) {
                    report_path(address, mtu, site_mtu);
                }
                link.update_packet_size(&self.epoll);
            } else if peer.dial_at.take_if(|time| *time <= now).is_some() {
                let (identity, sender) =
                    (self.revision.identity.clone(), self.mailbox.create_sender());
                let mtu = if peer.has_timed_out {
                    MIN_MTU
                } else {
                    site_mtu
                };
                let dial = move || {
                    let result = dial_link(&identity, address, mtu);
                    sender.send(Message::Dialed(link_address, base_address, result.into()));
                };
                let result = std::thread::Builder::new().name("dial".into()).spawn(dial);
                failures.extend(result.err().map(|error| (link_address, error)));
            }
        }
        for (address, error) in failures {
            self.handle_failure(address, &error.into());
        }
    }

    fn handle_dialed(
        &mut self,
        address: LinkAddress,
        mut dialed: DialedLink,
        handle: &mut dyn FnMut(NetworkEvent<'_>),
    ) -> Result<()> {
        let (connector, worker_count) = (address.connector, dialed.worker_count.max(1));
        let token = (connector as u64) << 8 | u64::from(address.worker);
        (dialed.end.stream).register(&dialed.socket, &self.epoll, token)?;
        let flags = EventFlags::IN;
        (self.epoll).add(&dialed.datagram_socket, token | DATAGRAM_TOKEN_BIT, flags)?;
        let peer = self.peers.get_mut(&address).expect("the caller found it");
        let base_address = peer.base_address;
        if !std::mem::take(&mut peer.reported_causes).is_empty() {
            tracing::info!(address = %peer.get_address(address), "the link to a connector is up");
        }
        peer.link = Some(Link {
            end: dialed.end,
            socket: dialed.socket,
            datagram_socket: dialed.datagram_socket,
            prober: PathProber::new(base_address, self.shared.site_mtu),
            error: None,
        });
        (self.peers).retain(|link, _| link.connector != connector || link.worker < worker_count);
        for worker in 0..worker_count {
            (self.peers.entry(LinkAddress { connector, worker }))
                .or_insert_with(|| Peer::new(base_address));
        }
        self.check_peers();
        handle(NetworkEvent::Identified(connector, dialed.connector_id));
        handle(NetworkEvent::Up(address, worker_count));
        Ok(())
    }

    fn handle_failure(&mut self, link: LinkAddress, error: &anyhow::Error) {
        let Some(peer) = self.peers.get_mut(&link) else {
            return;
        };
        self.counters.failure_count += u64::from(peer.link.take().is_some());
        peer.dial_at = Some(read_clock() + REDIAL_DELAY);
        let kind = error.downcast_ref().map(io::Error::kind);
        peer.has_timed_out = matches!(kind, Some(ErrorKind::TimedOut | ErrorKind::WouldBlock));
        let cause = format!("{error:#}");
        if peer.reported_causes.len() < MAX_REPORTED_CAUSE_COUNT
            && peer.reported_causes.insert(cause.clone())
        {
            let mut entries = self.revision.settings.connectors.iter();
            let entry = entries.find(|entry| entry.address == peer.base_address);
            let (connector, address) = (entry.map(|entry| &entry.name), peer.get_address(link));
            tracing::warn!(connector, %address, cause, "no link to the connector; retrying");
        }
    }

    fn read_link(&mut self, token: u64, handle: &mut dyn FnMut(NetworkEvent<'_>)) {
        let address = LinkAddress {
            connector: ((token & !DATAGRAM_TOKEN_BIT) >> 8) as usize,
            worker: token as u8,
        };
        let Some(link) = (self.peers.get_mut(&address)).and_then(|peer| peer.link.as_mut()) else {
            return;
        };
        let mut handle_frame =
            |key, frame: Frame<'_>| handle(NetworkEvent::Frame(address, key, frame));
        if token & DATAGRAM_TOKEN_BIT != 0 {
            for _ in 0..MAX_PACKETS_PER_EVENT {
                let Ok(length) = link.datagram_socket.recv(&mut self.buffer) else {
                    break;
                };
                let packet = &mut self.buffer[..length];
                match self
                    .counters
                    .open_packet(Some(&mut link.end), &link.datagram_socket, packet)
                {
                    Some([]) => link.prober.handle_echo(None),
                    Some(frames) => {
                        read_frames(frames, |key, frame| match frame {
                            Frame::Probe(_) => link.prober.handle_echo(Some(length)),
                            frame => handle_frame(key, frame),
                        });
                    }
                    None => {}
                }
            }
            link.update_packet_size(&self.epoll);
        } else if let Some(error) = (link.error.take()).or_else(|| {
            (link.end.stream)
                .handle_event(&link.socket, &self.epoll, &mut self.buffer, handle_frame)
                .err()
        }) {
            self.handle_failure(address, &error.into());
            handle(NetworkEvent::Down(address));
        }
    }

    fn read_mailbox(&mut self, handle: &mut dyn FnMut(NetworkEvent<'_>)) {
        for message in self.mailbox.take_messages() {
            match message {
                Message::Dialed(link, base_address, result) => {
                    // The connector can have been dropped meanwhile, and its index reused.
                    let is_awaited = self.peers.get(&link).is_some_and(|peer| {
                        peer.base_address == base_address && peer.link.is_none()
                    });
                    if is_awaited
                        && let Err(error) =
                            result.and_then(|dialed| self.handle_dialed(link, dialed, handle))
                    {
                        self.handle_failure(link, &error);
                    }
                }
                Message::Authorized(key, verdict) => handle(NetworkEvent::Authorized(key, verdict)),
            }
        }
    }
}

fn report_path(address: SocketAddr, mtu: usize, site_mtu: usize) {
    if mtu == site_mtu {
        tracing::info!(%address, site_mtu, "the path to a connector carries site.mtu again");
    } else if mtu == 0 {
        tracing::warn!(%address, "a connector answers on TCP but not on UDP, so datagrams take TCP; open the UDP port in both directions");
    } else {
        tracing::warn!(%address, site_mtu, mtu, "the path to a connector drops packets of site.mtu, so the link uses a smaller MTU");
    }
}

impl Network for SocketNetwork {
    fn receive(&mut self, is_readable: bool, handle: &mut dyn FnMut(NetworkEvent<'_>)) {
        if self.shared.has_replaced(&self.revision) {
            self.revision = self.shared.get_revision();
            handle(NetworkEvent::Reloaded(self.revision.settings.clone()));
        }
        if read_clock() >= self.check_at {
            self.check_peers();
        }
        if !is_readable {
            return;
        }
        self.epoll.wait(&mut self.events, Duration::ZERO);
        for index in 0..self.events.len() {
            match self.events[index].data.u64() {
                MAILBOX_TOKEN => self.read_mailbox(handle),
                token => self.read_link(token, handle),
            }
        }
    }

    fn transmit(&mut self, address: LinkAddress, output: &Output) {
        if let Some(link) = (self.peers.get_mut(&address)).and_then(|peer| peer.link.as_mut()) {
            let sockets = (&link.socket, &link.datagram_socket);
            let result = (link.end).transmit(sockets, &self.epoll, output, &mut self.counters);
            link.error = link.error.take().or(result.err());
        }
    }

    fn count_unsent_bytes(&self, address: LinkAddress) -> usize {
        let link = (self.peers.get(&address)).and_then(|peer| peer.link.as_ref());
        link.map_or(0, |link| link.end.stream.count_unsent_stream_bytes())
    }

    fn get_redial_time(&self) -> Duration {
        REDIAL_TIME
    }

    fn get_instance_id(&self) -> u64 {
        self.instance_id
    }

    fn close_link(&mut self, address: LinkAddress) {
        let error = io::Error::new(ErrorKind::TimedOut, "the connector does not answer pings");
        self.handle_failure(address, &error.into());
    }

    fn authorize(&mut self, key: ConnectionKey, request: AuthorizationRequest) {
        let sender = self.mailbox.create_sender();
        let reply = move |verdict| _ = sender.send(Message::Authorized(key, verdict));
        match &self.revision.callback {
            Some(callback) => callback.authorize(request, reply),
            None => reply(Verdict::Failed("a reload removed the callback".to_owned())),
        }
    }

    fn set_connector(&mut self, connector: usize, address: Option<SocketAddr>) {
        self.peers.retain(|link, _| link.connector != connector);
        if let Some(address) = address {
            let worker = 0;
            (self.peers).insert(LinkAddress { connector, worker }, Peer::new(address));
            self.check_peers();
        }
    }

    fn report_metrics(&self, metrics: &mut Metrics) {
        self.counters.report_metrics(metrics);
    }

    fn settings_reloader(&self) -> Option<SettingsReloader> {
        let shared = self.shared.clone();
        Some(Arc::new(move |text| {
            (shared.reload_settings(text)).map_err(|error| format!("{error:#}"))
        }))
    }

    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.epoll.as_fd())
    }
}
