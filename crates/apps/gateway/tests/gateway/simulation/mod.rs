//! Three gateways and a connector, in random interleavings that a seed replays.
//!
//! Handoffs succeed, are refused, abort or are released. Links fail and deliver late. Clients and
//! the backend block, finish and reset.

mod congestion;
mod failures;
mod linger;
mod moves;
mod resets;

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use quic_handoff_application::{
    Application, ConnectionKey, Event, Instant, Removal, ServerId, StreamId, WorkerContext,
    WorkerId,
};
use quic_handoff_gateway::application::{AuthorizationRequest, LinkAddress, Network, NetworkEvent};
use quic_handoff_gateway::connector::{Connector, Readiness, SocketId};
use quic_handoff_gateway::protocol::{ErrorCode, Output, read_frames};
use quic_handoff_gateway::{Gateway, GatewaySettings};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::backend::FakeBackend;
use crate::connection::{Client, End, FakeConnection, NodeView};

const GATEWAY_COUNT: usize = 3;
const CLIENT_COUNT: usize = 4;
const STREAM_COUNT: u64 = 6;
const LINK: LinkAddress = LinkAddress {
    connector: 0,
    worker: 0,
};
const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 1);
const RESUME_TIMEOUT: Duration = Duration::from_secs(5);

enum Input {
    Up,
    Down,
    Frames(Vec<u8>),
}

/// What waits for a gateway, and what it has sent.
#[derive(Default)]
struct Queues {
    input: VecDeque<Input>,
    output: Vec<Vec<u8>>,
}

#[derive(Clone, Default)]
struct FakeNetwork(Rc<RefCell<Queues>>);

impl Network for FakeNetwork {
    fn receive(&mut self, _is_readable: bool, handle: &mut dyn FnMut(NetworkEvent<'_>)) {
        for input in self.0.borrow_mut().input.drain(..) {
            match input {
                Input::Up => handle(NetworkEvent::Up(LINK, 1)),
                Input::Down => handle(NetworkEvent::Down(LINK)),
                Input::Frames(bytes) => {
                    _ = read_frames(&bytes, |key, frame| {
                        handle(NetworkEvent::Frame(LINK, key, frame))
                    })
                }
            }
        }
    }

    fn transmit(&mut self, _link: LinkAddress, output: &Output) {
        self.0
            .borrow_mut()
            .output
            .extend([output.reliable.clone(), output.unreliable.clone()]);
    }

    fn close_link(&mut self, _link: LinkAddress) {
        unimplemented!("no link is silent for that long")
    }

    fn authorize(&mut self, _key: ConnectionKey, _request: AuthorizationRequest) {
        unimplemented!("the route is static")
    }
}

/// A link. Its index is its ID at the connector.
#[derive(Default)]
struct Link {
    to_connector: VecDeque<Vec<u8>>,
    to_node: VecDeque<Vec<u8>>,
}

struct Node {
    gateway: Gateway<FakeNetwork>,
    network: FakeNetwork,
    link: Option<usize>,
}

struct Simulation {
    now: Instant,
    random: StdRng,
    nodes: Vec<Node>,
    links: Vec<Link>,
    clients: Vec<Client>,
    backend: FakeBackend,
    connector: Connector<FakeBackend>,
    sent_datagram_count: u32,
    /// Handoffs that were aborted, completed and released.
    outcome_counts: [u32; 3],
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let settings = Arc::new(GatewaySettings::with_static_route("test", ADDRESS, ADDRESS));
        let create_node = |index| {
            let worker_id = WorkerId {
                server_id: ServerId(index as u16),
                index: 0,
            };
            let (context, network) = (
                WorkerContext {
                    worker_id,
                    waker: Waker::noop().clone(),
                },
                FakeNetwork::default(),
            );
            Node {
                gateway: Gateway::new(settings.clone(), context, network.clone()),
                network,
                link: None,
            }
        };
        let mut nodes: Vec<_> = (0..GATEWAY_COUNT).map(create_node).collect();
        let create_client = |index| {
            let mut connection = FakeConnection::new(ConnectionKey::from_bits(index as u64));
            let state = Some(nodes[0].gateway.accept(&mut connection));
            Client {
                connection,
                node: 0,
                state,
                snapshot: None,
            }
        };
        let backend = FakeBackend::default();
        Self {
            now: Instant::default(),
            random: StdRng::seed_from_u64(seed),
            clients: (0..CLIENT_COUNT).map(create_client).collect(),
            nodes,
            links: Vec::new(),
            connector: Connector::new(backend.clone(), vec![ADDRESS.into()], RESUME_TIMEOUT),
            backend,
            sent_datagram_count: 0,
            outcome_counts: [0; 3],
        }
    }

    fn poll_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.gateway.poll(&mut NodeView {
            now: self.now,
            node: index,
            clients: &mut self.clients,
        });
        for bytes in node
            .network
            .0
            .borrow_mut()
            .output
            .drain(..)
            .filter(|bytes| !bytes.is_empty())
        {
            self.links[node.link.unwrap()].to_connector.push_back(bytes);
        }
    }

    fn flush_connector(&mut self) {
        self.connector.flush(|link, output| {
            self.links[link as usize]
                .to_node
                .extend([output.reliable.clone(), output.unreliable.clone()]);
        });
    }

    /// Takes a node's link down, or brings a new one up. The old one's frames can still arrive.
    fn toggle_link(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let is_up = node.link.take().is_none();
        if is_up {
            node.link = Some(self.links.len());
            self.connector.add_link(self.links.len() as u64);
            self.links.push(Link::default());
        }
        node.network
            .0
            .borrow_mut()
            .input
            .push_back(if is_up { Input::Up } else { Input::Down });
        self.poll_node(index);
    }

    fn deliver_to_connector(&mut self, link: usize) {
        if let Some(bytes) = self.links[link].to_connector.pop_front() {
            read_frames(&bytes, |key, frame| {
                self.connector
                    .handle_frame(Instant::default(), link as u64, key, frame)
            });
            self.flush_connector();
        }
    }

    fn deliver_to_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let bytes = node
            .link
            .and_then(|link| self.links[link].to_node.pop_front());
        node.network
            .0
            .borrow_mut()
            .input
            .extend(bytes.map(Input::Frames));
        self.poll_node(index);
    }

    /// Lets a running client change its connection, and gives the gateway the resulting event.
    fn act_as_client<'a>(
        &mut self,
        index: usize,
        act: impl FnOnce(&mut FakeConnection) -> Option<Event<'a>>,
    ) {
        let client = &mut self.clients[index];
        if let (Some(state), None) = (&mut client.state, &client.snapshot)
            && let Some(event) = act(&mut client.connection)
        {
            self.nodes[client.node]
                .gateway
                .handle_event(state, &mut client.connection, event);
        }
    }

    fn send_on_stream(&mut self, index: usize, id: StreamId, bytes: &[u8], end: Option<End>) {
        self.act_as_client(index, |connection| {
            // Streams open in order, so a stream's index is its channel number.
            if id.index() > connection.streams.len() as u64 {
                return None;
            }
            let stream = connection.streams.entry(id).or_default();
            stream.sent_end.is_none().then(|| {
                stream.sent.extend_from_slice(bytes);
                stream.sent_end = end;
                Event::Readable(id)
            })
        });
    }

    fn grant_credit(&mut self, index: usize, id: StreamId, credit: usize) {
        self.act_as_client(index, |connection| {
            connection.streams.get_mut(&id)?.credit = credit;
            Some(Event::Writable(id))
        });
    }

    /// Lets the backend take and echo up to `length` bytes on one socket.
    fn run_backend(&mut self, id: SocketId, length: usize) {
        if let Some(socket) = self.backend.0.borrow().get(&id) {
            let socket = &mut *socket.borrow_mut();
            socket.credit = length;
            socket.echoed_length = socket.received.len().min(socket.echoed_length + length);
        }
        let readiness = Readiness {
            is_readable: true,
            is_writable: true,
            is_closed: false,
        };
        self.connector.handle_readiness(id, readiness);
        self.flush_connector();
    }

    /// Freezes a running connection, or ends the handoff of a frozen one.
    fn advance_handoff(&mut self, index: usize) {
        let client = &mut self.clients[index];
        let Some(state) = client.state.as_mut() else {
            return;
        };
        let Some(snapshot) = client.snapshot.take() else {
            let gateway = &self.nodes[client.node].gateway;
            if gateway.can_freeze(state) {
                gateway.save(state, client.snapshot.insert(Vec::new()));
            }
            return;
        };
        let target = (client.node + self.random.random_range(1..GATEWAY_COUNT)) % GATEWAY_COUNT;
        let prepared = self.nodes[target].gateway.restore(1, &snapshot);
        assert_eq!(prepared.is_ok(), self.nodes[target].link.is_some());
        let outcome = if prepared.is_ok() {
            self.random.random_range(0..3)
        } else {
            0
        };
        self.outcome_counts[outcome] += 1;
        if outcome > 0 {
            let source = &mut self.nodes[client.node].gateway;
            let next_state = if outcome == 1 {
                prepared
            } else {
                source.restore(1, &snapshot)
            };
            source.remove(
                client.connection.key,
                std::mem::replace(state, next_state.unwrap()),
                Removal::Moved,
            );
            client.connection.epoch += outcome as u64;
            if outcome == 1 {
                client.node = target;
            }
        }
        self.nodes[client.node]
            .gateway
            .activate(state, &mut client.connection);
    }

    fn take_random_step(&mut self, fails_links: bool) {
        let random = &mut self.random;
        let (client, node) = (
            random.random_range(0..CLIENT_COUNT),
            random.random_range(0..GATEWAY_COUNT),
        );
        let number = random.random_range(0..STREAM_COUNT);
        let (key, stream) = (
            ConnectionKey::from_bits(client as u64),
            StreamId(4 * number),
        );
        let max_length = [10, 100, 3_000, 100_000][random.random_range(0..4)];
        let length = random.random_range(0..max_length);
        let socket = SocketId {
            key,
            channel: Some(number),
        };
        match random.random_range(0..1_000) {
            0..150 => {
                let mut bytes = vec![0; length];
                random.fill_bytes(&mut bytes);
                self.send_on_stream(client, stream, &bytes, None);
            }
            150..156 => self.send_on_stream(client, stream, b"end", Some(End::Finished)),
            156..158 => self.send_on_stream(client, stream, b"", Some(End::Reset(7))),
            158..160 => self
                .backend
                .0
                .borrow()
                .get(&socket)
                .into_iter()
                .for_each(|s| s.borrow_mut().has_failed = true),
            160..280 => self.grant_credit(client, stream, length),
            280..430 => self.run_backend(socket, length),
            430..460 if self.clients[client].snapshot.is_none() => {
                self.sent_datagram_count += 1;
                let payload = self.sent_datagram_count.to_be_bytes();
                self.act_as_client(client, |_| Some(Event::Datagram(&payload)));
            }
            460..500 => self.run_backend(SocketId { key, channel: None }, 0),
            500..560 => self.advance_handoff(client),
            560..570 if fails_links || self.nodes[node].link.is_none() => self.toggle_link(node),
            570..750 if !self.links.is_empty() => {
                let link = self.links.len() - 1 - random.random_range(0..self.links.len().min(6));
                self.deliver_to_connector(link);
            }
            _ => self.deliver_to_node(node),
        }
    }

    /// Ends every fault and every handoff, and delivers everything.
    fn run_until_idle(&mut self) {
        for node in 0..GATEWAY_COUNT {
            if self.nodes[node].link.is_none() {
                self.toggle_link(node);
            }
        }
        for client in 0..CLIENT_COUNT {
            if self.clients[client].snapshot.is_some() {
                self.advance_handoff(client);
            }
        }
        let mut quiet_round_count = 0;
        while quiet_round_count < 3 {
            quiet_round_count += 1;
            for client in 0..CLIENT_COUNT {
                let streams = self.clients[client].connection.streams.keys();
                for stream in streams.copied().collect::<Vec<_>>() {
                    self.grant_credit(client, stream, 1 << 30);
                }
            }
            let ids: Vec<_> = self.backend.0.borrow().keys().copied().collect();
            for id in ids {
                let count = self.backend.0.borrow()[&id].borrow().datagrams.len();
                (0..=count).for_each(|_| self.run_backend(id, 1 << 30));
            }
            for node in 0..GATEWAY_COUNT {
                let count = self.links[self.nodes[node].link.unwrap()].to_node.len();
                (0..=count).for_each(|_| self.deliver_to_node(node));
            }
            for link in 0..self.links.len() {
                while !self.links[link].to_connector.is_empty() {
                    quiet_round_count = 0;
                    self.deliver_to_connector(link);
                }
            }
        }
    }

    fn check_streams(&self) {
        for Client { connection, .. } in &self.clients {
            assert_eq!((connection.close_code, connection.timer), (None, None));
            for (id, stream) in &connection.streams {
                let sockets = self.backend.0.borrow();
                let Some(socket) = sockets.get(&SocketId {
                    key: connection.key,
                    channel: Some(id.index()),
                }) else {
                    assert_eq!(stream.received_end, Some(End::Reset(7)));
                    continue;
                };
                let socket = socket.borrow();
                assert!(
                    stream.sent.starts_with(&socket.received)
                        && socket.received.starts_with(&stream.received)
                );
                let is_finished = stream.sent_end == Some(End::Finished);
                assert!(!socket.has_clean_end || is_finished && socket.received == stream.sent);
                if let Some(End::Reset(code)) = stream.received_end {
                    let is_backend_reset =
                        socket.has_failed && code == ErrorCode::BackendReset.to_u64();
                    assert!(
                        socket.is_reset
                            && (is_backend_reset || stream.sent_end == Some(End::Reset(7)))
                    );
                } else {
                    assert!(stream.received == stream.sent && !socket.is_reset);
                    assert_eq!(stream.received_end, stream.sent_end);
                }
            }
        }
    }

    fn start_traffic(seed: u64) -> Self {
        let mut simulation = Self::new(seed);
        simulation.run_until_idle();
        for client in 0..CLIENT_COUNT {
            simulation.send_on_stream(client, StreamId(0), b"hello", None);
        }
        simulation.run_until_idle();
        simulation
    }
}

fn run_seeds(seeds: std::ops::Range<u64>) {
    let mut outcome_counts = [0; 3];
    for seed in seeds {
        println!("seed {seed}");
        let fails_links = seed % 2 == 1;
        let mut simulation = if fails_links {
            Simulation::new(seed)
        } else {
            Simulation::start_traffic(seed)
        };
        (0..3_000).for_each(|_| simulation.take_random_step(fails_links));
        simulation.run_until_idle();
        simulation.check_streams();
        let datagrams: Vec<_> = simulation
            .clients
            .iter()
            .flat_map(|client| &client.connection.datagrams)
            .collect();
        assert_eq!(
            datagrams.iter().collect::<BTreeSet<_>>().len(),
            datagrams.len(),
            "a datagram was duplicated"
        );
        if !fails_links {
            assert_eq!(
                datagrams.len(),
                simulation.sent_datagram_count as usize,
                "a handoff lost a datagram"
            );
        }
        (0..3).for_each(|index| outcome_counts[index] += simulation.outcome_counts[index]);
    }
    println!("aborted, completed and released handoffs: {outcome_counts:?}");
    assert!(outcome_counts.iter().all(|count| *count > 0));
}

#[test]
fn streams_are_exact_and_sockets_stay_across_random_handoffs() {
    run_seeds(0..40);
}

#[test]
#[ignore = "takes a minute; run it with --release"]
fn streams_are_exact_for_2000_seeds() {
    run_seeds(0..2_000);
}
