//! The rest of a stream whose client has gone, and a backend that is slow to take it.

use quic_handoff_application::{CloseReason, Metrics};
use quic_handoff_gateway::protocol::DELIVERY_TIMEOUT;

use super::*;

const KEY: ConnectionKey = ConnectionKey::from_bits(0);
const SOCKET: SocketId = SocketId {
    key: KEY,
    channel: Some(1),
};

impl Simulation {
    /// Client 0 has sent 100,000 bytes and closed. The backend has taken none.
    fn close_after_upload(end: Option<End>) -> Self {
        let mut simulation = Self::start_traffic(0);
        simulation.send_on_stream(0, StreamId(4), &[1; 100_000], end);
        simulation.remove_client();
        simulation
    }

    fn remove_client(&mut self) {
        let client = &mut self.clients[0];
        let (node, state) = (client.node, client.state.take().unwrap());
        let removal = Removal::Closed(CloseReason::IdleTimeout);
        self.nodes[node].gateway.remove(KEY, state, removal);
        self.exchange_frames(node);
    }

    fn advance_connector_time(&mut self, duration: Duration) {
        self.now += duration;
        self.connector.handle_timeout(self.now);
    }

    fn count_undelivered_streams(&self) -> u64 {
        let mut metrics = Metrics::default();
        self.connector.report_metrics(&mut metrics);
        let mut families = metrics.iter();
        let (_, family) = families.find(|it| it.0 == "undelivered_streams").unwrap();
        family.samples.values().sum()
    }

    /// The backend's byte count, whether it got a clean end, and whether it got a reset.
    fn get_upload_result(&self) -> (usize, bool, bool) {
        let sockets = self.backend.0.borrow();
        let socket = sockets[&SOCKET].borrow();
        (socket.received.len(), socket.has_clean_end, socket.is_reset)
    }
}

#[test]
fn slow_backend_gets_every_byte_of_a_closed_client_and_an_end_only_if_it_sent_one() {
    for end in [Some(End::Finished), None] {
        let mut simulation = Simulation::close_after_upload(end);
        for index in 0..10 {
            simulation.advance_connector_time(DELIVERY_TIMEOUT / 2);
            if index == 5 {
                simulation.hand_over_connector();
            }
            simulation.run_backend(SOCKET, 10_000);
        }
        // The backend ends its echo.
        (0..2).for_each(|_| simulation.run_backend(SOCKET, 10_000));
        simulation.advance_connector_time(Duration::from_secs(1));
        let expected = (100_000, end.is_some(), end.is_none());
        assert_eq!(simulation.get_upload_result(), expected);
        assert_eq!(simulation.count_undelivered_streams(), 0);
        assert_eq!(simulation.connector.count_sessions(), CLIENT_COUNT - 1);
    }
}

#[test]
fn backend_that_takes_nothing_gets_a_reset_that_is_counted() {
    let mut simulation = Simulation::close_after_upload(Some(End::Finished));
    simulation.run_backend(SOCKET, 10_000);
    simulation.advance_connector_time(Duration::from_secs(1));
    simulation.advance_connector_time(DELIVERY_TIMEOUT);
    assert_eq!(simulation.get_upload_result(), (10_000, false, true));
    assert_eq!(simulation.count_undelivered_streams(), 1);
    assert_eq!(simulation.connector.count_sessions(), CLIENT_COUNT - 1);
}

#[test]
fn closed_client_stays_on_its_node_until_the_connector_knows_of_the_close() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.send_on_stream(0, StreamId(4), &[1; 100_000], None);
    simulation.run_until_idle();
    let count_pending_input = |simulation: &Simulation| {
        let state = simulation.clients[0].state.as_ref().unwrap();
        simulation.nodes[0].gateway.count_pending_input(state)
    };
    // Its last bytes make the connector confirm all of them.
    simulation.send_on_stream(0, StreamId(0), &[1; 3_000], None);
    simulation.run_until_idle();
    simulation.toggle_link(0);
    let client = &mut simulation.clients[0];
    client.connection.is_closed = true;
    (simulation.nodes[0].gateway)
        .handle_close(client.state.as_mut().unwrap(), &mut client.connection);
    assert_eq!(count_pending_input(&simulation), 1);
    simulation.run_until_idle();
    assert_eq!(count_pending_input(&simulation), 0);
}

#[test]
fn closed_client_with_only_finished_streams_also_waits_for_the_connector() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.send_on_stream(0, StreamId(0), b"end", Some(End::Finished));
    simulation.run_until_idle();
    simulation.toggle_link(0);
    let client = &mut simulation.clients[0];
    client.connection.is_closed = true;
    let (gateway, state) = (
        &mut simulation.nodes[0].gateway,
        client.state.as_mut().unwrap(),
    );
    gateway.handle_close(state, &mut client.connection);
    assert_eq!(gateway.count_pending_input(state), 1);
    simulation.run_until_idle();
    let state = simulation.clients[0].state.as_ref().unwrap();
    assert_eq!(simulation.nodes[0].gateway.count_pending_input(state), 0);
}

#[test]
fn input_beyond_the_connectors_store_is_backpressured_while_the_link_is_up() {
    let is_backpressured = |simulation: &Simulation| {
        let state = simulation.clients[0].state.as_ref().unwrap();
        simulation.nodes[0].gateway.is_input_backpressured(state)
    };
    for (upload_size, exceeds_store) in [(1 << 20, false), (129 << 20, true)] {
        let mut simulation = Simulation::start_traffic(0);
        simulation.send_on_stream(0, StreamId(4), &vec![1; upload_size], None);
        simulation.exchange_frames(0);
        let client = &mut simulation.clients[0];
        client.connection.is_closed = true;
        (simulation.nodes[0].gateway)
            .handle_close(client.state.as_mut().unwrap(), &mut client.connection);
        // Each call confirms at least 512 KiB while the store has room.
        (0..upload_size >> 19).for_each(|_| simulation.exchange_frames(0));
        assert_eq!(is_backpressured(&simulation), exceeds_store);
    }
}

#[test]
fn input_is_backpressured_while_the_link_is_down() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.send_on_stream(0, StreamId(4), &[1; 100_000], None);
    simulation.toggle_link(0);
    simulation.flush_connector();
    (0..10).for_each(|_| simulation.deliver_to_node(0));
    let (client, gateway) = (&mut simulation.clients[0], &mut simulation.nodes[0].gateway);
    let state = client.state.as_mut().unwrap();
    client.connection.is_closed = true;
    gateway.handle_close(state, &mut client.connection);
    assert!(gateway.is_input_backpressured(state));
    assert_eq!(client.connection.timer, Some(RESUME_TIMEOUT));
}

/// Each of its reads follows a write, as that of a backend that greets first.
#[test]
fn backend_that_resumes_after_pauses_is_not_taken_for_write_only() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.send_on_stream(0, StreamId(4), b"unread", None);
    simulation.run_until_idle();
    let socket = simulation.backend.0.borrow()[&SOCKET].clone();
    socket.borrow_mut().unread_length = 6;
    simulation.remove_client();
    for _ in 0..3 {
        for _ in 0..2 {
            simulation.advance_connector_time(Duration::from_secs(12));
            socket.borrow_mut().received.push(1);
            simulation.run_backend(SOCKET, 1);
            simulation.advance_connector_time(Duration::from_millis(100));
        }
        socket.borrow_mut().unread_length -= 1;
    }
    assert!(!socket.borrow().is_reset);
}

#[test]
fn backend_with_unread_input_is_reset_soon_only_if_it_keeps_writing() {
    for is_writing in [true, false] {
        let mut simulation = Simulation::start_traffic(0);
        simulation.send_on_stream(0, StreamId(4), b"unread", None);
        simulation.run_until_idle();
        let socket = simulation.backend.0.borrow()[&SOCKET].clone();
        socket.borrow_mut().unread_length = 6;
        simulation.remove_client();
        for _ in 0..15 {
            socket.borrow_mut().received.extend(is_writing.then_some(1));
            simulation.run_backend(SOCKET, 1);
            simulation.advance_connector_time(Duration::from_secs(1));
        }
        assert_eq!(socket.borrow().is_reset, is_writing);
    }
}

#[test]
fn many_lingering_sockets_are_queried_in_turn_at_a_bounded_rate() {
    let mut simulation = Simulation::start_traffic(0);
    for number in 1..1_000 {
        simulation.send_on_stream(0, StreamId(4 * number), b"unread", None);
    }
    simulation.run_until_idle();
    let sockets: Vec<_> = (simulation.backend.0.borrow().iter())
        .filter(|(id, _)| id.key == KEY)
        .map(|(_, socket)| socket.clone())
        .collect();
    sockets
        .iter()
        .for_each(|it| it.borrow_mut().unread_length = 1);
    simulation.remove_client();
    (0..10).for_each(|_| simulation.advance_connector_time(Duration::from_millis(100)));
    let query_count: usize = sockets.iter().map(|it| it.borrow().query_count).sum();
    assert!(query_count < 3_000, "{query_count}");
    assert!(sockets.iter().all(|it| !it.borrow().is_reset));
    sockets
        .iter()
        .for_each(|it| it.borrow_mut().unread_length = 0);
    (0..10).for_each(|_| simulation.advance_connector_time(Duration::from_millis(100)));
    assert!(sockets.iter().all(|it| it.borrow().is_reset));
}

#[test]
#[should_panic(expected = "the reset precedes the backend's read")]
fn known_issue_silent_backend_on_another_machine_is_reset_before_it_reads() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.send_on_stream(0, StreamId(4), b"unread", None);
    simulation.run_until_idle();
    let socket = simulation.backend.0.borrow()[&SOCKET].clone();
    socket.borrow_mut().unread_length = 6;
    socket.borrow_mut().is_remote = true;
    simulation.remove_client();
    (0..15).for_each(|_| simulation.advance_connector_time(Duration::from_secs(1)));
    let is_reset = socket.borrow().is_reset;
    assert!(!is_reset, "the reset precedes the backend's read");
}

/// A reset would discard the acknowledged bytes that its machine has not taken.
#[test]
#[should_panic(expected = "a write-only backend has no reset after 15 s")]
fn known_issue_write_only_backend_with_a_full_receive_buffer_is_reset_late() {
    let mut simulation = Simulation::close_after_upload(None);
    simulation.run_backend(SOCKET, 10_000);
    let socket = simulation.backend.0.borrow()[&SOCKET].clone();
    socket.borrow_mut().unread_length = 10_000;
    for _ in 0..15 {
        socket.borrow_mut().received.push(1);
        socket.borrow_mut().echoed_length += 1;
        simulation.run_backend(SOCKET, 0);
        simulation.advance_connector_time(Duration::from_secs(1));
    }
    let is_reset = socket.borrow().is_reset;
    assert!(is_reset, "a write-only backend has no reset after 15 s");
}
