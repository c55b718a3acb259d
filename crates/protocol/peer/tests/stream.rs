//! An ordered stream between two channels, over a network with delay, loss and reordering.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_peer::{
    Kind, PeerChannel, PeerOutput, Priority, Route, StreamKind, StreamMessage, StreamReceiver,
    StreamSender,
};
use quic_handoff_types::{Instant, Random, ServerId, WorkerId};
use rand::{RngExt, SeedableRng};

const KIND: StreamKind = StreamKind::Replication;
const SEGMENT_COUNT: usize = 5_000;

struct Network {
    now: Instant,
    delay: Duration,
    loss_probability: f64,
    random: Random,
    in_flight: BTreeMap<(Instant, usize), (WorkerId, Vec<u8>)>,
    message_count: usize,
    token_count: u32,
}

impl PeerOutput for Network {
    fn send_message(&mut self, destination: WorkerId, _: Route, message: &[u8]) {
        self.message_count += 1;
        let is_late = self.random.random_bool(self.loss_probability);
        let key = (
            self.now + self.delay * (1 + u32::from(is_late)),
            self.message_count,
        );
        if !self.random.random_bool(self.loss_probability) {
            self.in_flight.insert(key, (destination, message.to_vec()));
        }
    }

    fn take_tokens(&mut self, _: Priority, cost: u32) -> bool {
        self.token_count += cost;
        true
    }
}

fn get_worker(node: u16) -> WorkerId {
    WorkerId {
        server_id: ServerId(node),
        index: 0,
    }
}

/// Checks that every segment arrives once and in order. Returns the network and the sender's round trip.
fn transfer_segments(delay: Duration, loss_probability: f64) -> (Network, Duration) {
    let mut network = Network {
        now: Instant::default(),
        delay,
        loss_probability,
        random: Random::seed_from_u64(1),
        in_flight: BTreeMap::new(),
        message_count: 0,
        token_count: 0,
    };
    let [(mut source, target_peer), (mut target, source_peer)] = [0, 1].map(|node| {
        let mut channel = PeerChannel::new(get_worker(node), 1_200);
        channel.add_link(network.now, ServerId(1 - node), 1, &[7; 32]);
        let peer = channel.get_peer(get_worker(1 - node)).unwrap();
        (channel, peer)
    });
    let mut sender = StreamSender::new(KIND, 1, target_peer, Priority::Urgent);
    let mut receiver = StreamReceiver::new(KIND, 1, source_peer);
    let build_data = |index: usize| index.to_be_bytes().repeat(100);
    let mut delivered_count = 0;
    while sender.first_missing() < SEGMENT_COUNT {
        let now = network.now;
        sender.poll(now, &mut source, &mut network);
        while sender.sender.count_sent() < SEGMENT_COUNT && sender.can_send(&source) {
            let data = build_data(sender.sender.count_sent()).into();
            sender.send(now, data, false, &mut source, &mut network);
        }
        let arrival = network
            .in_flight
            .keys()
            .next()
            .map_or(Instant::NEVER, |it| it.0);
        let now = arrival.min(sender.next_timeout());
        network.now = now;
        if arrival > now {
            continue;
        }
        let (destination, message) = network.in_flight.pop_first().unwrap().1;
        let node = destination.server_id.0;
        let channel = if node == 0 { &mut source } else { &mut target };
        let sealed = Kind::split_prefix(&message).unwrap().1;
        let (_, plaintext) = channel.open(now, get_worker(1 - node), sealed).unwrap();
        match StreamMessage::decode(KIND, &plaintext).unwrap() {
            StreamMessage::Ack(ack) => _ = sender.handle_ack(now, &ack, channel),
            StreamMessage::Segment(segment) => {
                receiver.receive(&segment, |data| {
                    assert_eq!(data, build_data(delivered_count));
                    delivered_count += 1;
                });
                receiver.send_ack(channel, &mut network);
            }
        }
        assert!(sender.first_missing() <= delivered_count);
    }
    (network, source.get_rtt(ServerId(1)))
}

#[test]
fn stream_delivers_in_order_despite_loss_and_reordering() {
    let (network, _) = transfer_segments(Duration::from_micros(200), 0.1);
    assert!(
        network.now < Instant::from_micros(200_000),
        "{:?}",
        network.now
    );
}

#[test]
fn stream_on_a_long_path_learns_its_round_trip_and_repeats_little() {
    let (network, rtt) = transfer_segments(Duration::from_millis(100), 0.0);
    assert!((195..=205).contains(&rtt.as_millis()), "{rtt:?}");
    assert!(network.token_count < 30, "{}", network.token_count);
    assert!(network.message_count <= 2 * (SEGMENT_COUNT + network.token_count as usize));
}
