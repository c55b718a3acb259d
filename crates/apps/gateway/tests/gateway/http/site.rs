//! The harness's two nodes, a connector, and a backend that the test plays, in virtual time.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use h3::proto::varint::VarInt;
use h3::qpack::{HeaderField, decode_stateless, encode_stateless};
use quic_handoff_application::{ConnectionKey, Instant, StreamId};
use quic_handoff_gateway::application::{AuthorizationRequest, LinkAddress, Network, NetworkEvent};
use quic_handoff_gateway::connector::{Backend, BackendStream, Connector, Readiness, SocketId};
use quic_handoff_gateway::protocol::{Output, read_frames};
use quic_handoff_gateway::{Gateway, GatewaySettings, HttpProxy, HttpRoute};
use quic_handoff_harness::{Handoffs, Session, StreamEnd};
use quic_handoff_http3::{Http3, encode_frame};

const ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 80));
const LINK: LinkAddress = LinkAddress {
    connector: 0,
    worker: 0,
};
const STEP: Duration = Duration::from_millis(100);

/// The backend's end of a TCP connection.
#[derive(Default)]
pub struct Socket {
    pub received: Vec<u8>,
    pub unread: VecDeque<u8>,
    /// What a read gives after `unread`: the end, or this error.
    pub end: Option<Result<(), ErrorKind>>,
    /// The backend closes the connection just before the next bytes arrive.
    pub closes_before_next_write: bool,
    pub is_full: bool,
    pub is_reset: bool,
    pub is_closed: bool,
    unacknowledged_length: usize,
}

pub type SharedSocket = Rc<RefCell<Socket>>;

/// Every socket that was ever opened, and whether the new ones are full.
#[derive(Clone, Default)]
struct ScriptedBackend(Rc<RefCell<Vec<(SocketId, SharedSocket)>>>, Rc<Cell<bool>>);

struct Stream(SharedSocket);

impl Backend for ScriptedBackend {
    type Stream = Stream;
    type DatagramSocket = crate::backend::SocketHandle;

    fn connect_stream(&mut self, id: SocketId, _: SocketAddr) -> io::Result<Stream> {
        let socket = SharedSocket::default();
        socket.borrow_mut().is_full = self.1.get();
        self.0.borrow_mut().push((id, socket.clone()));
        Ok(Stream(socket))
    }

    fn connect_datagram_socket(
        &mut self,
        _: SocketId,
        _: SocketAddr,
    ) -> io::Result<Self::DatagramSocket> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let socket = &mut *self.0.borrow_mut();
        match socket.unread.is_empty() {
            true => Ok(socket
                .end
                .unwrap_or(Err(ErrorKind::WouldBlock))
                .map(|()| 0)?),
            false => socket.unread.read(buffer),
        }
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let socket = &mut *self.0.borrow_mut();
        if socket.is_full {
            return Err(ErrorKind::WouldBlock.into());
        } else if socket.closes_before_next_write {
            socket.unacknowledged_length += bytes.len();
            socket.end = Some(Ok(()));
        } else {
            socket.received.extend(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl BackendStream for Stream {
    fn complete_connect(&mut self) -> Option<io::Error> {
        None
    }

    fn finish(&mut self) {}

    fn count_unacknowledged_bytes(&self) -> usize {
        self.0.borrow().unacknowledged_length
    }

    fn close(self) {
        self.0.borrow_mut().is_closed = true;
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let socket = &mut *self.0.borrow_mut();
        socket.is_reset = !socket.is_closed;
    }
}

/// The frames that wait for each node, and for the connector.
#[derive(Default)]
struct Links {
    to_nodes: BTreeMap<u64, Vec<u8>>,
    to_connector: Vec<(u64, Vec<u8>)>,
}

pub struct FakeNetwork {
    link: u64,
    is_up: bool,
    links: Rc<RefCell<Links>>,
}

impl Network for FakeNetwork {
    fn receive(&mut self, _: bool, handle: &mut dyn FnMut(NetworkEvent<'_>)) {
        if !std::mem::replace(&mut self.is_up, true) {
            handle(NetworkEvent::Up(LINK, 1));
        }
        let bytes = (self.links.borrow_mut().to_nodes.remove(&self.link)).unwrap_or_default();
        read_frames(&bytes, |key, frame| {
            handle(NetworkEvent::Frame(LINK, key, frame))
        });
    }

    fn transmit(&mut self, _: LinkAddress, output: &Output) {
        (self.links.borrow_mut().to_connector).push((self.link, output.reliable.clone()));
    }

    fn close_link(&mut self, _: LinkAddress) {
        unreachable!("the connector answers in each step")
    }

    fn authorize(&mut self, _: ConnectionKey, _: AuthorizationRequest) {
        unreachable!("there is no callback")
    }
}

#[derive(Debug, Default)]
pub struct Response {
    /// The fields of each HEADERS frame, with a line for each.
    pub sections: Vec<String>,
    pub body: Vec<u8>,
    pub end: Option<StreamEnd>,
}

pub struct Site {
    pub client: Session<Http3<Gateway<FakeNetwork>, HttpProxy>>,
    connector: Connector<ScriptedBackend>,
    backend: ScriptedBackend,
    links: Rc<RefCell<Links>>,
    now: Instant,
}

impl Site {
    /// The connection moves in every step.
    pub fn start() -> Self {
        let mut settings = GatewaySettings::with_connector("test", ADDRESS);
        settings.http_routes = vec![HttpRoute {
            host: Some("localhost".to_owned()),
            response_timeout: Duration::from_secs(10),
            ..HttpRoute::new("default", ADDRESS)
        }];
        let (settings, links) = (Arc::new(settings), Rc::<RefCell<Links>>::default());
        let mut link_ids = 0..;
        let create_application = |context| {
            let network = FakeNetwork {
                link: link_ids.next().unwrap(),
                is_up: false,
                links: links.clone(),
            };
            Http3::new(Gateway::new(settings.clone(), context, network))
                .with_handler(HttpProxy::default())
        };
        let mut client =
            Session::connect_with_protocol(create_application, Handoffs::EveryStep, b"h3");
        let control = client.open_unidirectional_stream();
        client.write(control, &[0x00, 0x04, 0x00]);
        let backend = ScriptedBackend::default();
        let mut site = Self {
            client,
            connector: Connector::new(backend.clone(), Vec::new(), Duration::ZERO),
            backend,
            links,
            now: Instant::default(),
        };
        site.restart_connector();
        site.settle();
        site
    }

    /// Replaces the connector with one that has no session, on the same links.
    pub fn restart_connector(&mut self) {
        let resume_timeout = Duration::from_secs(5);
        self.connector = Connector::new(self.backend.clone(), vec![ADDRESS.into()], resume_timeout);
        (0..2).for_each(|link| self.connector.add_link(link));
    }

    pub fn count_sessions(&self) -> usize {
        self.connector.count_sessions()
    }

    pub fn list_sockets(&self) -> Vec<SharedSocket> {
        self.backend
            .0
            .borrow()
            .iter()
            .map(|it| it.1.clone())
            .collect()
    }

    pub fn get_last_socket(&self) -> SharedSocket {
        self.list_sockets().pop().unwrap()
    }

    /// Lets a request reach the backend, or a response the client.
    pub fn settle(&mut self) {
        self.run_for(5 * STEP);
    }

    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.run_connector();
            self.client.step();
        }
    }

    /// The backend reads nothing on its new connections.
    pub fn stop_backend(&mut self) {
        self.backend.1.set(true);
    }

    /// Runs an action of the client, which takes a step.
    pub fn act(
        &mut self,
        action: impl FnOnce(&mut Session<Http3<Gateway<FakeNetwork>, HttpProxy>>),
    ) {
        self.run_connector();
        self.client.run_in_one_step(action);
    }

    fn run_connector(&mut self) {
        self.now += STEP;
        let links = &mut *self.links.borrow_mut();
        for (link, bytes) in links.to_connector.drain(..) {
            read_frames(&bytes, |key, frame| {
                self.connector.handle_frame(self.now, link, key, frame)
            });
        }
        for _ in 0..2 {
            let ids: Vec<_> = self.backend.0.borrow().iter().map(|it| it.0).collect();
            for id in ids {
                let readiness = Readiness {
                    is_readable: true,
                    is_writable: true,
                    is_closed: true,
                };
                self.connector.handle_readiness(id, readiness);
            }
            self.connector.handle_timeout(self.now);
            (self.connector).flush(|link, output| {
                links
                    .to_nodes
                    .entry(link)
                    .or_default()
                    .extend(&output.reliable)
            });
        }
    }

    /// Sends a request's HEADERS frame.
    pub fn start_request(&mut self, method: &str, fields: &[(&str, &str)]) -> StreamId {
        let stream = self.client.open_stream();
        self.act(|client| client.write(stream, &Self::encode_request(method, fields)));
        stream
    }

    pub fn encode_request(method: &str, fields: &[(&str, &str)]) -> Vec<u8> {
        let pseudo_headers = [
            (":method", method),
            (":scheme", "https"),
            (":authority", "localhost"),
            (":path", "/a?b"),
        ];
        let fields = (pseudo_headers.iter().chain(fields)).map(|it| HeaderField::new(it.0, it.1));
        let mut payload = Vec::new();
        encode_stateless(&mut payload, fields).unwrap();
        encode_frame(0x01, &payload)
    }

    pub fn send_body(&mut self, stream: StreamId, bytes: &[u8]) {
        self.act(|client| client.write(stream, &encode_frame(0x00, bytes)));
    }

    pub fn finish_request(&mut self, stream: StreamId) {
        self.act(|client| client.finish(stream));
        self.settle();
    }

    pub fn send_request(&mut self, method: &str) -> StreamId {
        let stream = self.start_request(method, &[]);
        self.finish_request(stream);
        stream
    }

    /// Answers on the latest connection.
    pub fn respond(&mut self, bytes: &[u8], end: Option<Result<(), ErrorKind>>) {
        let socket = self.get_last_socket();
        socket.borrow_mut().unread.extend(bytes);
        socket.borrow_mut().end = end;
        self.run_for(10 * STEP);
    }

    pub fn read_response(&self, stream: StreamId) -> Response {
        let transcript = &self.client.transcript().streams[&stream];
        let (mut bytes, mut response) = (&transcript.bytes[..], Response::default());
        while !bytes.is_empty() {
            let [frame_type, length] =
                [(); 2].map(|()| VarInt::decode(&mut bytes).unwrap().into_inner());
            let mut payload = bytes.split_off(..length as usize).unwrap();
            if frame_type == 0x00 {
                response.body.extend(payload);
                continue;
            }
            let fields = decode_stateless(&mut payload, u64::MAX).unwrap().fields;
            let format_field = |it: &HeaderField| {
                format!("{}: {}\n", it.name.escape_ascii(), it.value.escape_ascii())
            };
            response
                .sections
                .push(fields.iter().map(format_field).collect());
        }
        response.end = transcript.end;
        response
    }
}
