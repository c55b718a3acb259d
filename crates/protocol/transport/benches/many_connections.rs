//! The transport's CPU time and memory for one worker with many connections, without sockets.
//!
//! `cargo bench -p quic-handoff-transport --bench many_connections -- [CONNECTIONS [ROUNDS [SUITE]]]`
//!
//! `SUITE` is 1 for AES-128-GCM, 2 for AES-256-GCM, or 3 for ChaCha20-Poly1305.
//!
//! Each round visits the connections in a new random order, after the clients' work has displaced
//! them from the caches. Only the server's calls are timed.

#![expect(
    dead_code,
    reason = "the test modules have more than the benchmark uses"
)]

#[path = "../tests/transport/scripted.rs"]
mod scripted;
#[path = "../tests/transport/server.rs"]
mod server;
#[path = "../tests/transport/standby.rs"]
mod standby;

use std::hint::black_box;
use std::time::{Duration, Instant};

use quic_handoff_snapshot::{Application, FORMAT_VERSION, Snapshot};
use quic_handoff_transport::frame::Frame;
use quic_handoff_transport::{
    Connection, Context, Event, Incoming, Prepared, ServerConfig, TlsSettings, Transmit,
};
use quic_handoff_types::{Ecn, StreamId};
use rand::seq::SliceRandom;

use crate::scripted::{
    CLIENT_ID, ONE_RTT, Packet, ScriptedClient, encode_acks, encode_frames, encode_parameters,
    iter_frames,
};
use crate::server::{KEY, Node, SITE_KEY, create_tls_settings};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REQUEST: [u8; 64] = [1; 64];
const RESPONSE: [u8; 300] = [2; 300];
const DATAGRAM: Frame = Frame::Datagram { data: &REQUEST };
const DATAGRAM_CAPACITY: usize = 1500;

struct Site {
    node: Node,
    elapsed: Duration,
    clients: Vec<ScriptedClient>,
    #[expect(
        clippy::vec_box,
        reason = "a worker also allocates each connection separately"
    )]
    connections: Vec<Box<Connection>>,
    /// For each client, the packets that it has not acknowledged.
    unacknowledged: Vec<Vec<Packet>>,
    output: Vec<u8>,
}

fn main() {
    let mut arguments = std::env::args().filter_map(|argument| argument.parse().ok());
    let connection_count = arguments.next().unwrap_or(15_000);
    let round_count = arguments.next().unwrap_or(30) as u64;
    let suite = 0x1300 + arguments.next().unwrap_or(1) as u16;
    println!(
        "{connection_count} connections of {} bytes inline",
        size_of::<Connection>()
    );
    let mut site = Site::connect(connection_count, suite.into());

    site.measure_exchange("one stream", round_count, |_, round| {
        create_request(0, round, false)
    });
    site.run_round(|_, _| encode_frames(&[create_request(0, round_count, false)]));
    site.measure_handoffs();
    site.measure_exchange("datagram", round_count, |_, _| DATAGRAM);
    site.measure_exchange(
        "datagram, 20% of the client's packets lost",
        2 * round_count,
        |client, round| {
            client.next_number += round % 2;
            DATAGRAM
        },
    );
    site.measure_exchange("datagram after earlier losses", round_count, |_, _| {
        DATAGRAM
    });
    site.measure_exchange("a stream for each message", round_count, |_, round| {
        create_request(1 + round, 0, true)
    });
    site.measure_exchange("48 streams", 48 + 2 * round_count, |_, round| {
        create_request(1 + round_count + round % 48, round / 48, false)
    });
    site.measure_exchange("datagram with a key update", 5, |client, _| {
        client.generation += 1;
        DATAGRAM
    });
}

fn create_request(stream_index: u64, request_index: u64, fin: bool) -> Frame<'static> {
    Frame::Stream {
        id: StreamId(4 * stream_index),
        offset: request_index * REQUEST.len() as u64,
        data: &REQUEST,
        fin,
    }
}

impl Site {
    fn connect(connection_count: usize, suite: rustls::CipherSuite) -> Self {
        let tls = TlsSettings {
            preferred_cipher_suite: Some(suite),
            ..create_tls_settings()
        };
        let config = ServerConfig::new(tls, &[SITE_KEY]).unwrap();
        let mut site = Self {
            node: Node::new(config.clone(), 1),
            elapsed: Duration::from_millis(10),
            clients: Vec::new(),
            connections: Vec::new(),
            unacknowledged: Vec::new(),
            output: vec![1; 3 * DATAGRAM_CAPACITY * connection_count],
        };
        for _ in 0..connection_count {
            let mut client =
                ScriptedClient::new(config.clone(), CLIENT_ID, encode_parameters(CLIENT_ID));
            site.unacknowledged.push(client.connect());
            site.connections.extend(client.server.connection.take());
            site.clients.push(client);
        }
        // These rounds finish path MTU discovery.
        for _ in 0..4 {
            site.run_round(|_, packets| {
                [
                    encode_acks(&std::mem::take(packets)),
                    encode_frames(&[Frame::Ping]),
                ]
                .concat()
            });
        }
        site
    }

    /// In each round, each client sends a request, gets the response, and then acknowledges it.
    fn measure_exchange(
        &mut self,
        name: &str,
        round_count: u64,
        create_request: impl Fn(&mut ScriptedClient, u64) -> Frame<'static>,
    ) {
        let is_response = |frame: Frame| matches!(frame, Frame::Stream { data, .. } | Frame::Datagram { data } if data == RESPONSE);
        let (mut requests, mut acks) = (Vec::new(), Vec::new());
        for round in 0..round_count {
            requests
                .push(self.run_round(|client, _| encode_frames(&[create_request(client, round)])));
            acks.push(self.run_round(|_, packets| {
                assert!(
                    iter_frames(packets).any(is_response),
                    "{name}: no response in round {round}"
                );
                encode_acks(&std::mem::take(packets))
            }));
        }
        print_times(
            &format!("{name}, request and response"),
            requests,
            self.clients.len(),
        );
        print_times(&format!("{name}, ACK"), acks, self.clients.len());
    }

    /// Each client sends one packet. Returns the server's time.
    fn run_round(
        &mut self,
        mut create_payload: impl FnMut(&mut ScriptedClient, &mut Vec<Packet>) -> Vec<u8>,
    ) -> Duration {
        let mut order: Vec<_> = (0..self.clients.len()).collect();
        order.shuffle(&mut self.node.random);
        let (mut input, mut lengths) = (Vec::new(), Vec::new());
        for &index in &order {
            let client = &mut self.clients[index];
            let payload = create_payload(client, &mut self.unacknowledged[index]);
            let datagram = client.seal(ONE_RTT, &payload);
            lengths.push(datagram.len());
            input.extend(datagram);
        }
        self.elapsed += Duration::from_millis(15);
        let context = &mut self.node.create_context(self.elapsed);
        let mut transmits = Vec::with_capacity(3 * order.len());
        let (mut unread, mut output_length, address) = (&mut input[..], 0, self.clients[0].address);

        let start = Instant::now();
        for (position, (&index, length)) in order.iter().zip(lengths).enumerate() {
            if let Some(&[next, after_next]) = order.get(position + 1..position + 3) {
                self.connections[after_next].prefetch();
                self.connections[next].prefetch_allocations(true);
            }
            let connection = &mut self.connections[index];
            connection.handle_datagram(
                context,
                address,
                Ecn::NotEct,
                Duration::ZERO,
                unread.split_off_mut(..length).unwrap(),
            );
            answer_requests(connection, context);
            while let Some(transmit) = connection.poll_transmit(
                context,
                &mut self.output[output_length..][..DATAGRAM_CAPACITY],
            ) {
                transmits.push((index, transmit));
                output_length += transmit.length;
            }
            black_box(connection.next_timeout());
        }
        let time = start.elapsed();

        let mut output = &self.output[..];
        for (index, transmit @ Transmit { length, .. }) in transmits {
            self.unacknowledged[index].extend(
                self.clients[index].open_datagram(transmit, output.split_off(..length).unwrap()),
            );
        }
        time
    }

    /// The sources stay allocated, so that the growth of the resident set is the targets' memory.
    fn measure_handoffs(&mut self) {
        let count = self.connections.len();
        let context = &mut self.node.create_context(self.elapsed);
        let start = Instant::now();
        let freeze = |connection: Box<Connection>| {
            let frozen = connection.freeze(context.now).ok().unwrap();
            let snapshot = Snapshot {
                format_version: FORMAT_VERSION,
                transport: Some(frozen.encode()),
                application: Some(Application::default()),
                ..Snapshot::default()
            };
            (snapshot.encode(), frozen)
        };
        let sources: Vec<_> = self.connections.drain(..).map(freeze).collect();
        print_times("freeze and encode", vec![start.elapsed()], count);

        let mut transmits = Vec::with_capacity(count);
        let (resident_before, start) = (read_resident_bytes(), Instant::now());
        for ((bytes, _), output) in sources
            .iter()
            .zip(self.output.chunks_mut(DATAGRAM_CAPACITY))
        {
            let transport = Snapshot::decode(bytes).unwrap().transport.unwrap();
            let prepared = Prepared::restore(&transport, KEY, context).unwrap();
            let mut connection = prepared.activate(context, Duration::ZERO);
            transmits.push(connection.poll_transmit(context, output).unwrap());
            self.connections.push(connection);
        }
        print_times(
            "decode, restore, activate and first packet",
            vec![start.elapsed()],
            count,
        );
        println!(
            "snapshot with one response in flight: {} bytes",
            sources[0].0.len()
        );
        println!(
            "resident memory of such a connection: {} bytes",
            (read_resident_bytes() - resident_before) / count
        );
        for (index, transmit) in transmits.into_iter().enumerate() {
            let datagram = &self.output[index * DATAGRAM_CAPACITY..][..transmit.length];
            self.unacknowledged[index]
                .extend(self.clients[index].open_datagram(transmit, datagram));
        }
    }
}

fn answer_requests(connection: &mut Connection, context: &mut Context) {
    while let Some(event) = connection.poll_event() {
        match event {
            Event::Readable(id) => loop {
                match connection.peek(id) {
                    Incoming::Data(bytes) => {
                        let length = bytes.len();
                        connection.consume(id, length, context.buffers);
                        connection.write(id, &RESPONSE, context.buffers).unwrap();
                    }
                    Incoming::Finished => break connection.finish(id),
                    _ => break,
                }
            },
            Event::DatagramReadable => {
                connection.pop_datagram(context.buffers);
                connection
                    .send_datagram(&[&RESPONSE], context.buffers)
                    .unwrap();
            }
            _ => {}
        }
    }
}

fn print_times(name: &str, mut times: Vec<Duration>, operation_count: usize) {
    times.sort();
    let [best, median, worst] = [0, times.len() / 2, times.len() - 1]
        .map(|index| times[index].as_nanos() / operation_count as u128);
    println!("{name}: {median} ns (best round {best}, worst {worst})");
}

fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kilobytes = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:")?.trim().strip_suffix(" kB"))
        .unwrap();
    kilobytes.parse::<usize>().unwrap() * 1024
}
