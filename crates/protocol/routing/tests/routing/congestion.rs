//! Two threads, of which one loses the other's datagrams.

use std::time::Duration;

use quic_handoff_routing::{
    Channel, Destination, Endpoint, Incarnation, RecordKind, SiteReceiver, SiteSender,
};
use quic_handoff_types::{Ecn, Instant};
use rand::RngExt;

use crate::{create_random, create_site_keyring, create_worker_id};

struct Thread {
    socket: Destination,
    sender: SiteSender,
    receiver: SiteReceiver,
}

impl Thread {
    fn new(id: u64) -> Self {
        let (keyring, incarnation) = (create_site_keyring(0, &[]), Incarnation(id));
        let endpoint = Endpoint {
            site_address: ([192, 0, 2, id as u8], 7000).into(),
            incarnation,
            worker_count: 1,
        };
        Self {
            socket: endpoint.get_destination(0, Channel::Tunnel),
            sender: SiteSender::new(keyring.clone(), 1500, &mut create_random(id))
                .for_worker(incarnation, 0),
            receiver: SiteReceiver::new(keyring, incarnation, 0),
        }
    }

    fn push_reply(&mut self, destination: &Destination, payload: &[u8]) {
        let kind = RecordKind::Reply {
            client_address: ([198, 51, 100, 1], 443).into(),
            ecn: Ecn::NotEct,
        };
        assert!(self.sender.push(destination, kind, payload));
    }

    fn flush_due(&mut self, now: Instant) -> Vec<Vec<u8>> {
        let mut datagrams = Vec::new();
        (self.sender).flush_due(now, self.receiver.congestion(), |gso_batch| {
            datagrams.extend(gso_batch.datagrams().map(<[u8]>::to_vec));
        });
        datagrams
    }

    fn receive_payloads(&mut self, now: Instant, mut datagram: Vec<u8>) -> Vec<Vec<u8>> {
        let mut records = self.receiver.open(now, &mut datagram).unwrap();
        records.iter_mut().map(|record| record.1.to_vec()).collect()
    }
}

fn at_millis(count: u64) -> Instant {
    Instant::from_micros(1000 * count)
}

/// In the first second, the second thread loses half of the first one's datagrams, and then tells it so.
fn create_congested_pair() -> (Thread, Thread) {
    let (mut first, mut second) = (Thread::new(1), Thread::new(2));
    for millis in 0..1000 {
        first.push_reply(&second.socket, &[0]);
        let datagram = first.flush_due(at_millis(millis)).pop().unwrap();
        if millis % 2 == 0 {
            second.receive_payloads(at_millis(millis), datagram);
        }
    }
    second.sender.push_envelope(&first.socket);
    let datagram = second.flush_due(at_millis(1000)).pop().unwrap();
    assert!(first.receive_payloads(at_millis(1000), datagram).is_empty());
    (first, second)
}

#[test]
fn loss_at_one_receiver_packs_only_its_datagrams_and_only_for_seconds() {
    let (mut first, second) = create_congested_pair();
    let mut count_datagrams = |socket: &Destination, start_millis| -> usize {
        let send_reply = |millis| {
            first.push_reply(socket, &[0]);
            first.flush_due(at_millis(millis)).len()
        };
        (start_millis..start_millis + 500).map(send_reply).sum()
    };
    assert_eq!(count_datagrams(&second.socket, 1000), 10);
    // The first flush also sends what has waited for the second thread.
    assert_eq!(count_datagrams(&Thread::new(3).socket, 1500), 501);
    assert_eq!(count_datagrams(&second.socket, 7500), 500);
}

#[test]
fn peer_message_or_an_explicit_request_ends_the_wait() {
    let (mut first, second) = create_congested_pair();
    let now = at_millis(1001);
    first.push_reply(&second.socket, &[0]);
    assert!(first.flush_due(now).is_empty());
    let origin = create_worker_id(1, 0);
    (first.sender).push(&second.socket, RecordKind::Peer { origin }, &[1]);
    assert_eq!(first.flush_due(now).len(), 1);
    first.push_reply(&second.socket, &[0]);
    assert!(first.flush_due(now).is_empty());
    first.sender.expedite_records();
    assert_eq!(first.flush_due(now).len(), 1);
    assert_eq!(first.sender.next_timeout(), Instant::NEVER);
}

#[test]
fn records_of_any_length_arrive_whole_within_the_interval() {
    let (mut first, mut second) = create_congested_pair();
    let (mut random, mut pending) = (create_random(0), Vec::new());
    for millis in 1000..3100 {
        let now = at_millis(millis);
        if millis < 3000 && random.random_bool(0.3) {
            let max_length = [50, 700, 4000][random.random_range(0..3)];
            let mut payload = millis.to_be_bytes().to_vec();
            payload.resize(8 + random.random_range(0..max_length), millis as u8);
            first.push_reply(&second.socket, &payload);
            pending.push((now, payload));
        }
        for datagram in first.flush_due(now) {
            for payload in second.receive_payloads(now, datagram) {
                let index = pending.iter().position(|it| it.1 == payload).unwrap();
                assert!(now - pending.remove(index).0 <= Duration::from_millis(50));
            }
        }
        assert_eq!(
            pending.is_empty(),
            first.sender.next_timeout() == Instant::NEVER
        );
    }
    assert!(pending.is_empty());
}
