//! A connector that moves to another process, and datagrams in flight during a handoff.

use quic_handoff_gateway::connector::{BufferCopy, CopyProgress, SessionSocket};
use quic_handoff_gateway::protocol::Frame;

use super::*;

const KEY: ConnectionKey = ConnectionKey::from_bits(0);

impl Simulation {
    pub(super) fn hand_over_connector(&mut self) {
        self.hand_over_after_copy(CopyProgress::default(), Vec::new());
    }

    fn copy_buffers(&mut self) -> (CopyProgress, Vec<BufferCopy>) {
        let (mut progress, mut copies) = (self.connector.start_copy(), Vec::new());
        while let batch = self.connector.copy_buffers(&mut progress)
            && !batch.is_empty()
        {
            copies.extend(batch);
        }
        (progress, copies)
    }

    /// Returns the size of the state in the freeze.
    fn hand_over_after_copy(&mut self, progress: CopyProgress, copies: Vec<BufferCopy>) -> usize {
        let mut next = Connector::new(self.backend.clone(), vec![ADDRESS.into()], RESUME_TIMEOUT);
        let (parts, omitted) = (self.connector)
            .omit_copied_bytes(&progress, |connector, omitted| {
                (connector.save_sessions().collect::<Vec<_>>(), omitted)
            });
        let size = parts.iter().map(Vec::len).sum();
        let mut parts = parts.into_iter();
        (next.restore_sessions(move || Ok(parts.next().unwrap()))).unwrap();
        next.insert_copies(copies, omitted).unwrap();
        for (id, _) in self.connector.list_sockets() {
            let handle = self.backend.adopt_socket(id);
            let socket = match id.channel {
                Some(_) => SessionSocket::Stream(handle),
                None => SessionSocket::Datagram(handle),
            };
            next.insert_socket(id, socket).unwrap();
        }
        // The old process exits without an effect on the sockets.
        std::mem::forget(std::mem::replace(&mut self.connector, next));
        size
    }

    /// Makes the backend send `payload` to client 0.
    fn send_from_backend(&mut self, payload: u8) {
        let id = SocketId {
            key: KEY,
            channel: None,
        };
        (self.backend.0.borrow()[&id].borrow_mut().datagrams).push_back(vec![payload]);
        self.run_backend(id, 0);
    }

    /// Moves client 0 from node 0 to node 1 while datagram 1 is on its way to node 0. Only node 1
    /// then hears from the connector, which has got datagram 2.
    fn move_past_a_datagram() -> Self {
        let mut simulation = Self::start_traffic(0);
        simulation.act_as_client(0, |_| Some(Event::Datagram(&[0])));
        simulation.run_until_idle();
        simulation.send_from_backend(1);
        simulation.move_client(1);
        simulation.send_from_backend(2);
        simulation.exchange_frames(1);
        simulation
    }

    /// Moves client 0 to `target`, which attaches.
    fn move_client(&mut self, target: usize) {
        let (nodes, client) = (&mut self.nodes, &mut self.clients[0]);
        let (state, mut snapshot) = (client.state.take().unwrap(), Vec::new());
        nodes[client.node].gateway.save(&state, &mut snapshot);
        let next_state =
            (client.state).insert(nodes[target].gateway.restore(1, &snapshot).unwrap());
        nodes[client.node]
            .gateway
            .remove(KEY, state, Removal::Moved);
        client.node = target;
        client.connection.epoch += 1;
        (nodes[target].gateway).activate(next_state, &mut client.connection);
        self.exchange_frames(target);
    }

    pub(super) fn exchange_frames(&mut self, node: usize) {
        for _ in 0..10 {
            self.deliver_to_node(node);
            self.deliver_to_connector(self.nodes[node].link.unwrap());
        }
    }
}

#[test]
fn streams_and_datagrams_are_exact_across_handovers_of_the_connector() {
    for seed in 0..10 {
        let mut simulation = Simulation::start_traffic(seed);
        for _ in 0..200 {
            (0..10).for_each(|_| simulation.take_random_step(false));
            simulation.hand_over_connector();
        }
        simulation.run_until_idle();
        simulation.check_streams();
        let counts = (simulation.clients.iter()).map(|client| client.connection.datagrams.len());
        assert_eq!(
            counts.sum::<usize>(),
            simulation.sent_datagram_count as usize
        );
    }
}

#[test]
fn datagram_that_the_source_returns_stays_ahead_of_newer_ones() {
    let mut simulation = Simulation::move_past_a_datagram();
    simulation.run_until_idle();
    assert_eq!(simulation.clients[0].connection.datagrams, [[0], [1], [2]]);
}

/// Client 0's queue has had no room for datagram 1 for 300 ms.
fn create_datagram_backlog(is_too_slow: bool) -> Simulation {
    let mut simulation = Simulation::start_traffic(0);
    simulation.act_as_client(0, |_| Some(Event::Datagram(&[0])));
    simulation.run_until_idle();
    let connection = &mut simulation.clients[0].connection;
    (
        connection.is_datagram_queue_full,
        connection.statistics.is_too_slow,
    ) = (true, is_too_slow);
    simulation.send_from_backend(1);
    simulation.exchange_frames(0);
    simulation.now += Duration::from_millis(300);
    simulation.exchange_frames(0);
    simulation.clients[0].connection.is_datagram_queue_full = false;
    simulation
}

#[test]
fn waiting_datagram_enters_the_connection_with_its_age() {
    let mut simulation = create_datagram_backlog(false);
    simulation.now += Duration::from_millis(1);
    simulation.exchange_frames(0);
    let age = Duration::from_millis(301);
    let expected = quic_handoff_application::DatagramExpiry::OnSlowPath { age };
    assert_eq!(simulation.clients[0].connection.last_expiry, Some(expected));
}

#[test]
fn waiting_datagram_follows_a_handoff_unless_the_path_is_too_slow() {
    for (is_too_slow, expected_count) in [(false, 2), (true, 1)] {
        let mut simulation = create_datagram_backlog(is_too_slow);
        simulation.move_client(1);
        simulation.run_until_idle();
        assert_eq!(
            simulation.clients[0].connection.datagrams.len(),
            expected_count
        );
    }
}

#[test]
fn newer_datagrams_wait_only_briefly_for_a_silent_source() {
    let mut simulation = Simulation::move_past_a_datagram();
    let deadline = simulation.connector.next_timeout();
    assert!(deadline < Instant::default() + Duration::from_millis(300));
    simulation.connector.handle_timeout(deadline);
    simulation.flush_connector();
    simulation.exchange_frames(1);
    assert_eq!(simulation.clients[0].connection.datagrams, [[0], [2]]);
}

#[test]
fn source_is_not_idle_until_the_connector_has_its_returned_datagrams() {
    let mut simulation = Simulation::move_past_a_datagram();
    assert!(!simulation.nodes[0].gateway.is_idle());
    while !simulation.nodes[0].gateway.is_idle() {
        assert!(simulation.now < Instant::default() + Duration::from_secs(1));
        simulation.now += Duration::from_millis(100);
        simulation.exchange_frames(0);
    }
    // The source is powered off.
    simulation.exchange_frames(1);
    assert_eq!(simulation.clients[0].connection.datagrams, [[0], [1], [2]]);
}

#[test]
fn backlog_of_writes_does_not_delay_a_ping_and_survives_a_handover() {
    const CHANNEL_COUNT: u64 = 200;
    let mut simulation = Simulation::new(0);
    simulation.run_until_idle();
    let send_on_all_streams = |simulation: &mut Simulation, bytes| {
        for number in 0..CHANNEL_COUNT {
            simulation.send_on_stream(0, StreamId(4 * number), bytes, None);
        }
    };
    let count_complete_sockets = |simulation: &Simulation| {
        let sockets = simulation.backend.0.borrow();
        (sockets.values().filter(|it| it.borrow().received == b"ab")).count() as u64
    };
    send_on_all_streams(&mut simulation, b"a");
    simulation.run_until_idle();
    send_on_all_streams(&mut simulation, b"b");
    simulation.now += Duration::from_millis(100);
    simulation.poll_node(0);
    simulation.deliver_to_connector(0);
    let mut has_echo = false;
    for bytes in &simulation.links[0].to_node {
        read_frames(bytes, |_, frame| has_echo |= frame == Frame::Ping);
    }
    assert!(has_echo && count_complete_sockets(&simulation) < CHANNEL_COUNT);

    simulation.hand_over_connector();
    simulation.connector.handle_timeout(simulation.now);
    while simulation.connector.next_timeout() <= simulation.now {
        simulation.flush_connector();
    }
    assert_eq!(count_complete_sockets(&simulation), CHANNEL_COUNT);
}

#[test]
fn streams_are_exact_if_their_buffers_change_between_the_copy_and_the_freeze() {
    for seed in 0..10 {
        let mut simulation = Simulation::start_traffic(seed);
        for round in 0..100 {
            let (progress, copies) = simulation.copy_buffers();
            (0..30).for_each(|_| simulation.take_random_step(false));
            if round % 3 == 0 {
                // The handover fails, and the old process resumes.
                (simulation.connector).omit_copied_bytes(&progress, |_, _| {});
            } else {
                simulation.hand_over_after_copy(progress, copies);
            }
        }
        simulation.run_until_idle();
        simulation.check_streams();
    }
}

#[test]
fn freeze_carries_no_buffered_bytes_of_slow_readers_and_slow_backends() {
    let mut simulation = Simulation::start_traffic(0);
    for client in 0..CLIENT_COUNT {
        let (key, channel) = (ConnectionKey::from_bits(client as u64), Some(0));
        simulation.grant_credit(client, StreamId(0), 0);
        simulation.send_on_stream(client, StreamId(0), &[1; 300_000], None);
        for _ in 0..3 {
            simulation.run_backend(SocketId { key, channel }, 50_000);
            simulation.exchange_frames(0);
        }
    }
    let whole_size: usize = simulation
        .connector
        .save_sessions()
        .map(|it| it.len())
        .sum();
    let (progress, copies) = simulation.copy_buffers();
    let size = simulation.hand_over_after_copy(progress, copies);
    assert!(
        whole_size > 500_000 && size < 1_000,
        "{size} of {whole_size}"
    );
    simulation.run_until_idle();
    simulation.check_streams();
}

#[test]
fn datagrams_stay_in_order_across_two_handoffs_within_one_round_trip_of_the_source() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.act_as_client(0, |_| Some(Event::Datagram(&[0])));
    simulation.run_until_idle();
    (1..=2).for_each(|payload| simulation.send_from_backend(payload));
    simulation.move_client(1);
    simulation.send_from_backend(3);
    // Node 0 returns only the first datagram before the second handoff.
    while simulation.links[0].to_connector.len() < 2 {
        simulation.deliver_to_node(0);
    }
    (0..2).for_each(|_| simulation.deliver_to_connector(0));
    simulation.move_client(2);
    (1..=2).for_each(|node| simulation.exchange_frames(node));
    simulation.run_until_idle();
    assert_eq!(
        simulation.clients[0].connection.datagrams,
        [[0], [1], [2], [3]]
    );
}

/// The source's link is behind its uploads, so the returned datagram arrives after the barrier's timeout.
#[test]
#[should_panic(expected = "a newer datagram has overtaken a returned one")]
fn known_issue_datagram_that_returns_after_the_barrier_timeout_is_reordered() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.act_as_client(0, |_| Some(Event::Datagram(&[0])));
    simulation.run_until_idle();
    simulation.send_from_backend(1);
    simulation.move_client(1);
    simulation.exchange_frames(1);
    simulation.send_from_backend(2);
    (simulation.connector).handle_timeout(Instant::from_micros(250_000));
    simulation.flush_connector();
    simulation.run_until_idle();
    let datagrams = &simulation.clients[0].connection.datagrams;
    assert_eq!(datagrams.len(), 3);
    assert_eq!(
        *datagrams,
        [[0], [1], [2]],
        "a newer datagram has overtaken a returned one"
    );
}
