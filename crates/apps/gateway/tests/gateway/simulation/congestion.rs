//! Bulk data on a link that other clients share.

use quic_handoff_gateway::protocol::Frame;

use super::*;

const BULK_STREAM_COUNT: u64 = 40;

impl Simulation {
    /// Client 0 has streams whose echo the backend holds back, and the others are idle.
    fn start_downloads() -> Self {
        let mut simulation = Self::start_traffic(0);
        for number in 1..=BULK_STREAM_COUNT {
            simulation.send_on_stream(0, StreamId(4 * number), b"x", None);
        }
        simulation.run_until_idle();
        for (id, socket) in simulation.backend.0.borrow().iter() {
            if id.key.to_bits() == 0 && id.channel > Some(0) {
                socket.borrow_mut().received.extend([1; 200_000]);
            }
        }
        for number in 1..=BULK_STREAM_COUNT {
            simulation.grant_credit(0, StreamId(4 * number), 0);
        }
        simulation
    }

    /// Makes all downloads readable before the connector's next flush.
    fn release_downloads(&mut self) {
        let ids: Vec<_> = self.backend.0.borrow().keys().copied().collect();
        for id in ids {
            let socket = self.backend.0.borrow()[&id].clone();
            let length = socket.borrow().received.len();
            socket.borrow_mut().echoed_length = length;
            let readiness = Readiness {
                is_readable: true,
                is_writable: true,
                is_closed: false,
            };
            self.connector.handle_readiness(id, readiness);
        }
    }

    fn count_bytes_to_node(&self, node: usize) -> usize {
        let link = &self.links[self.nodes[node].link.unwrap()];
        link.to_node.iter().map(Vec::len).sum()
    }

    fn check_downloads(&mut self) {
        self.run_until_idle();
        for number in 1..=BULK_STREAM_COUNT {
            let stream = &self.clients[0].connection.streams[&StreamId(4 * number)];
            assert_eq!(stream.received.len(), 200_001);
        }
    }
}

#[test]
fn attachment_repeats_little_of_a_download_that_nobody_reads() {
    let mut simulation = Simulation::start_downloads();
    simulation.release_downloads();
    (0..100).for_each(|_| simulation.flush_connector());
    (0..2).for_each(|_| simulation.toggle_link(0));
    simulation.deliver_to_connector(simulation.nodes[0].link.unwrap());
    (0..100).for_each(|_| simulation.flush_connector());
    let size = simulation.count_bytes_to_node(0);
    assert!(size < BULK_STREAM_COUNT as usize * 5_000, "{size} bytes");
    simulation.check_downloads();
}

#[test]
fn short_reply_overtakes_the_downloads_of_another_client() {
    let mut simulation = Simulation::start_downloads();
    simulation.release_downloads();
    simulation.send_on_stream(1, StreamId(0), b"short", None);
    simulation.poll_node(0);
    simulation.deliver_to_connector(0);
    let (key, channel) = (ConnectionKey::from_bits(1), Some(0));
    simulation.run_backend(SocketId { key, channel }, 100);
    let (mut preceding_size, mut has_reply) = (0, false);
    for bytes in &simulation.links[0].to_node {
        read_frames(bytes, |_, frame| {
            if let (Frame::Data(_, data), false) = (frame, has_reply) {
                preceding_size += data.payload.len();
                has_reply = data.payload == b"short";
            }
        });
    }
    assert!(has_reply && preceding_size < 1 << 20, "{preceding_size}");
    simulation.hand_over_connector();
    simulation.check_downloads();
}

#[test]
fn short_request_overtakes_the_uploads_of_other_clients() {
    let mut simulation = Simulation::start_traffic(0);
    for client in 1..CLIENT_COUNT {
        for number in 1..=BULK_STREAM_COUNT {
            simulation.send_on_stream(client, StreamId(4 * number), &[1; 200_000], None);
        }
    }
    simulation.send_on_stream(0, StreamId(0), b"short", None);
    simulation.poll_node(0);
    let bytes = &simulation.links[0].to_connector[0];
    assert!(bytes.len() < 300_000 && bytes.windows(5).any(|it| it == b"short"));
    simulation.run_until_idle();
    simulation.check_streams();
}

#[test]
fn link_that_delivers_data_outlives_its_late_echoes() {
    let mut simulation = Simulation::start_traffic(0);
    let (key, channel) = (ConnectionKey::from_bits(0), Some(0));
    let id = SocketId { key, channel };
    for _ in 0..100 {
        simulation.now += Duration::from_millis(100);
        simulation.backend.0.borrow()[&id]
            .borrow_mut()
            .received
            .push(1);
        simulation.run_backend(id, 1);
        // No ping reaches the connector, and closing the link would panic.
        (0..2).for_each(|_| simulation.deliver_to_node(0));
    }
    let stream = &simulation.clients[0].connection.streams[&StreamId(0)];
    assert_eq!(stream.received.len(), b"hello".len() + 100);
}
