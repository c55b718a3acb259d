//! A quinn client and a [`Server`], joined by a simulated link in virtual time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_transport::ServerConfig;
use quic_handoff_types::{Ecn, Random};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{
    ClientConfig, ConnectionError, ConnectionHandle, DatagramEvent, Dir, EcnCodepoint, Endpoint,
    EndpointConfig,
};
use rand::{RngExt, SeedableRng};

use crate::server::{SERVER_NAME, Server, create_default_client_tls, create_server_config};

pub const CLIENT_ADDRESS: SocketAddr = SocketAddr::new(
    std::net::IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1)),
    40_000,
);
const SERVICE_ADDRESS: SocketAddr = SocketAddr::new(
    std::net::IpAddr::V4(std::net::Ipv4Addr::new(198, 51, 100, 1)),
    443,
);

/// The virtual time within which [`Pair::run_until`] must reach its condition.
const RUN_TIMEOUT: Duration = Duration::from_secs(300);

/// The behaviour of the network, in each direction.
pub struct Link {
    pub delay: Duration,
    /// A random extra delay of up to this much, which reorders datagrams.
    pub jitter: Duration,
    pub loss_probability: f64,
    /// Datagrams wait until this time, as in the receive buffer of a paused process.
    pub paused_until: Duration,
    /// Longer datagrams are dropped.
    pub mtu: usize,
    /// Replaces the ECN codepoint of each datagram from the server.
    pub remark_ecn: fn(Ecn) -> Ecn,
    /// Whether the server's datagrams with an ECN mark are dropped.
    pub drops_marked: bool,
    pub shaper: Option<Shaper>,
}

/// Returns the further delay of a datagram that is sent at the given time, or `None` to drop it.
pub type Shaper = Box<dyn FnMut(Duration, &mut Datagram) -> Option<Duration>>;

pub struct Datagram {
    pub is_to_server: bool,
    client_address: SocketAddr,
    pub ecn: Ecn,
    pub bytes: Vec<u8>,
}

pub struct Pair {
    /// The virtual time since the test began.
    pub elapsed: Duration,
    pub server: Server,
    pub client: quinn_proto::Connection,
    /// The client's events so far.
    pub client_events: Vec<quinn_proto::Event>,
    /// The client's address as the server sees it. Datagrams to any other address are lost.
    pub client_address: SocketAddr,
    pub link: Link,
    /// Whether the connection moves after each datagram that the server receives or sends.
    pub hands_off_after_each_datagram: bool,
    /// The same until the handshake is confirmed.
    pub moves_handshake: bool,
    /// Whether the server also stops until [`Link::paused_until`].
    pub pauses_server: bool,
    /// Whether [`Link::paused_until`] acts as a node's Initial queue: the server knows how long each
    /// datagram waited, and handles all of them before it answers.
    pub has_server_queue: bool,
    /// How many more datagrams with the client's Finished the link drops.
    pub finished_drop_count: u32,
    /// The ECN codepoint and length of each datagram from the server.
    pub server_datagrams: Vec<(Ecn, usize)>,
    /// The client's clock when the test began.
    pub origin: std::time::Instant,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    random: Random,
    /// Keyed by the time of arrival and a serial number.
    in_flight: BTreeMap<(Duration, u64), Datagram>,
    sent_count: u64,
}

pub fn create_client_config(tls: rustls::ClientConfig) -> ClientConfig {
    ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()))
}

impl Pair {
    /// A pair with default settings whose handshake is confirmed.
    pub fn connect_default() -> Self {
        let mut pair = Self::new(
            create_server_config(),
            create_client_config(create_default_client_tls()),
            1,
        );
        pair.connect();
        pair
    }

    /// A pair that has sent nothing yet, on a link with a round trip of 20 ms and no loss.
    pub fn new(server_config: ServerConfig, client_config: ClientConfig, seed: u64) -> Self {
        Self::with_endpoint(
            server_config,
            EndpointConfig::default(),
            client_config,
            SERVER_NAME,
            seed,
        )
    }

    pub fn with_endpoint(
        server_config: ServerConfig,
        endpoint_config: EndpointConfig,
        client_config: ClientConfig,
        server_name: &str,
        seed: u64,
    ) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let origin = std::time::Instant::now();
        let mut endpoint =
            Endpoint::new(Arc::new(endpoint_config), None, true, Some(random.random()));
        let (handle, client) = endpoint
            .connect(origin, client_config, SERVICE_ADDRESS, server_name)
            .unwrap();
        Self {
            elapsed: Duration::ZERO,
            server: Server::new(server_config, random.random()),
            client,
            client_events: Vec::new(),
            client_address: CLIENT_ADDRESS,
            link: Link {
                delay: Duration::from_millis(10),
                jitter: Duration::ZERO,
                loss_probability: 0.0,
                paused_until: Duration::ZERO,
                mtu: 1472,
                remark_ecn: |ecn| ecn,
                drops_marked: false,
                shaper: None,
            },
            hands_off_after_each_datagram: false,
            moves_handshake: false,
            pauses_server: false,
            has_server_queue: false,
            finished_drop_count: 0,
            server_datagrams: Vec::new(),
            origin,
            endpoint,
            handle,
            random,
            in_flight: BTreeMap::new(),
            sent_count: 0,
        }
    }

    /// Runs until both sides have completed the handshake, and then for five round trips.
    pub fn connect(&mut self) {
        self.run_until(|pair| {
            assert!(
                !pair.client.is_closed(),
                "handshake failed: {:?}",
                pair.find_client_error()
            );
            pair.server
                .connection
                .as_ref()
                .is_some_and(|connection| connection.can_freeze())
        });
        self.run_for(self.link.delay * 10);
    }

    pub fn hand_off(&mut self) {
        self.server.hand_off(self.elapsed);
    }

    /// Calls `is_done`, which may act on either side, before each step until it returns true.
    #[track_caller]
    pub fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.elapsed + RUN_TIMEOUT;
        while !is_done(self) {
            assert!(
                self.elapsed < deadline,
                "condition not reached; client error {:?}, server close reason {:?}",
                self.find_client_error(),
                self.server.find_close_reason()
            );
            self.step(deadline);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.elapsed + duration;
        while self.elapsed < deadline {
            self.step(deadline);
        }
    }

    /// Sends `data` on a new stream, and checks that the same bytes and a FIN return.
    #[track_caller]
    pub fn check_echo(&mut self, data: &[u8]) {
        let id = self.client.streams().open(Dir::Bi).unwrap();
        let (mut unsent, mut received) = (data, Vec::new());
        self.run_until(|pair| {
            if !unsent.is_empty() {
                unsent = &unsent[pair.client.send_stream(id).write(unsent).unwrap_or(0)..];
                if unsent.is_empty() {
                    pair.client.send_stream(id).finish().unwrap();
                }
            }
            let mut stream = pair.client.recv_stream(id);
            let mut chunks = stream.read(true).unwrap();
            let is_finished = loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => received.extend_from_slice(&chunk.bytes),
                    result => break result.is_ok(),
                }
            };
            let _ = chunks.finalize();
            is_finished
        });
        assert!(
            received == data,
            "echo of {} bytes differs from the {} sent",
            received.len(),
            data.len()
        );
    }

    /// Sends a datagram that another node wrote.
    pub fn send_to_client(&mut self, bytes: Vec<u8>) {
        self.send(Datagram {
            is_to_server: false,
            client_address: self.client_address,
            ecn: Ecn::NotEct,
            bytes,
        });
    }

    pub fn find_client_error(&self) -> Option<&ConnectionError> {
        self.client_events.iter().find_map(|event| match event {
            quinn_proto::Event::ConnectionLost { reason } => Some(reason),
            _ => None,
        })
    }

    /// Sends what both sides have. If that produces no event, it advances to the next arrival or
    /// timer, but not beyond `deadline`, and delivers one datagram.
    fn step(&mut self, deadline: Duration) {
        let event_count = self.server.events.len() + self.client_events.len();
        self.flush_client();
        let server_start = self.link.paused_until * self.pauses_server.into();
        let has_queued_datagrams = self.has_server_queue
            && (self.in_flight.first_key_value())
                .is_some_and(|(&(time, _), _)| time <= self.elapsed);
        if self.elapsed >= server_start && !has_queued_datagrams {
            self.flush_server();
        }
        if self.server.events.len() + self.client_events.len() > event_count {
            return;
        }
        let next_arrival = self
            .in_flight
            .first_key_value()
            .map(|(&(time, _), _)| time.max(self.link.paused_until));
        let client_timeout = self.client.poll_timeout().map(|time| time - self.origin);
        let server_timeout = self
            .server
            .next_timeout()
            .map(|time| time.max(server_start));
        assert!(
            has_queued_datagrams || server_timeout.is_none_or(|time| time > self.elapsed),
            "a server timer stays expired at {:?}",
            self.elapsed
        );
        let next = [next_arrival, client_timeout, server_timeout]
            .into_iter()
            .flatten()
            .fold(deadline, Duration::min);
        // The server's clock counts whole microseconds.
        self.elapsed = self
            .elapsed
            .max(Duration::from_micros(next.as_nanos().div_ceil(1000) as u64));
        if next_arrival.is_some_and(|time| time <= self.elapsed) {
            let ((arrival_time, _), datagram) = self.in_flight.pop_first().unwrap();
            let held_for = (self.elapsed - arrival_time) * self.has_server_queue.into();
            self.deliver(datagram, held_for);
        }
    }

    fn deliver(&mut self, mut datagram: Datagram, held_for: Duration) {
        if datagram.is_to_server {
            self.server.handle_held_datagram(
                self.elapsed,
                datagram.client_address,
                datagram.ecn,
                held_for,
                &mut datagram.bytes,
            );
            self.hand_off_if_requested();
        } else if datagram.client_address == self.client_address {
            let ecn = EcnCodepoint::from_bits(datagram.ecn as u8);
            let event = self.endpoint.handle(
                self.origin + self.elapsed,
                SERVICE_ADDRESS,
                None,
                ecn,
                datagram.bytes[..].into(),
                &mut Vec::new(),
            );
            if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                self.client.handle_event(event);
            }
        }
    }

    fn hand_off_if_requested(&mut self) {
        if self.server.connection.as_ref().is_some_and(|connection| {
            self.hands_off_after_each_datagram && connection.can_freeze()
                || self.moves_handshake && connection.is_handshaking()
        }) {
            self.hand_off();
        }
    }

    fn flush_client(&mut self) {
        let now = self.origin + self.elapsed;
        self.client.handle_timeout(now);
        while let Some(event) = self.client.poll_endpoint_events() {
            if let Some(event) = self.endpoint.handle_event(self.handle, event) {
                self.client.handle_event(event);
            }
        }
        let mut bytes = Vec::new();
        let mut crypto_frame_count = self.client.stats().frame_tx.crypto;
        while let Some(transmit) = self.client.poll_transmit(now, 1, &mut bytes) {
            let previous_count =
                std::mem::replace(&mut crypto_frame_count, self.client.stats().frame_tx.crypto);
            let has_finished = crypto_frame_count > previous_count && !self.client.is_handshaking();
            if has_finished && self.finished_drop_count > 0 {
                self.finished_drop_count -= 1;
                bytes.clear();
                continue;
            }
            let ecn = transmit
                .ecn
                .map_or(Ecn::NotEct, |ecn| Ecn::from_bits(ecn as u8));
            self.send(Datagram {
                is_to_server: true,
                client_address: self.client_address,
                ecn,
                bytes: std::mem::take(&mut bytes),
            });
        }
        self.client_events
            .extend(std::iter::from_fn(|| self.client.poll()));
    }

    fn flush_server(&mut self) {
        while let Some((transmit, bytes)) = self.server.poll_transmit(self.elapsed) {
            self.server_datagrams.push((transmit.ecn, transmit.length));
            self.send(Datagram {
                is_to_server: false,
                client_address: transmit.destination,
                ecn: (self.link.remark_ecn)(transmit.ecn),
                bytes,
            });
            self.hand_off_if_requested();
        }
    }

    fn send(&mut self, mut datagram: Datagram) {
        if datagram.bytes.len() <= self.link.mtu
            && !(self.link.drops_marked && !datagram.is_to_server && datagram.ecn != Ecn::NotEct)
            && !self.random.random_bool(self.link.loss_probability)
            && let Some(shaper_delay) = (self.link.shaper.as_mut())
                .map_or(Some(Duration::ZERO), |shape| {
                    shape(self.elapsed, &mut datagram)
                })
        {
            let jitter = Duration::from_micros(
                self.random
                    .random_range(0..=self.link.jitter.as_micros() as u64),
            );
            self.sent_count += 1;
            self.in_flight.insert(
                (
                    self.elapsed + self.link.delay + jitter + shaper_delay,
                    self.sent_count,
                ),
                datagram,
            );
        }
    }
}

/// `length` bytes in which a misplaced range is noticed.
pub fn create_test_data(length: usize) -> Vec<u8> {
    Random::seed_from_u64(length as u64)
        .random_iter()
        .take(length)
        .collect()
}
