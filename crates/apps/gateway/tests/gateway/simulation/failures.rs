//! Named failures and limits, in the same simulation.

use quic_handoff_application::CloseReason;
use quic_handoff_gateway::protocol::{Frame, NO_SESSION};

use super::*;

const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

impl Simulation {
    /// Commits client 0 to node 1, which does not attach.
    fn commit_first_client(&mut self) {
        let (key, state) = (
            ConnectionKey::from_bits(0),
            self.clients[0].state.take().unwrap(),
        );
        let target = WorkerId {
            server_id: ServerId(1),
            index: 0,
        };
        self.nodes[0].gateway.handle_commit(key, target);
        self.nodes[0].gateway.remove(key, state, Removal::Moved);
        self.run_until_idle();
    }

    fn count_reset_sockets(&self) -> usize {
        let sockets = self.backend.0.borrow();
        assert!(
            sockets
                .values()
                .all(|socket| !socket.borrow().has_clean_end)
        );
        sockets
            .values()
            .filter(|socket| socket.borrow().is_reset)
            .count()
    }
}

#[test]
fn dead_node_is_a_reset_at_the_backend_after_the_resume_timeout() {
    let mut simulation = Simulation::start_traffic(0);
    let now = Instant::default();
    simulation.connector.remove_link(now, 0);
    simulation
        .connector
        .handle_timeout(now + RESUME_TIMEOUT / 2);
    assert_eq!(simulation.count_reset_sockets(), 0);
    simulation.connector.handle_timeout(now + RESUME_TIMEOUT);
    assert_eq!(
        (
            simulation.count_reset_sockets(),
            simulation.connector.count_sessions()
        ),
        (CLIENT_COUNT, 0)
    );
}

/// The backend's reset sockets, `duration` after a handoff whose target never attaches.
fn count_resets_after_a_lost_handoff(duration: Duration) -> usize {
    let mut simulation = Simulation::start_traffic(0);
    simulation.commit_first_client();
    (simulation.connector).handle_timeout(Instant::default() + duration);
    simulation.count_reset_sockets()
}

#[test]
fn connection_lost_in_a_handoff_is_a_reset_at_the_backend() {
    assert_eq!(count_resets_after_a_lost_handoff(DEFAULT_IDLE_TIMEOUT), 1);
}

/// Earlier releases do not name the target of a handoff.
#[test]
fn session_of_a_handoff_to_an_unnamed_target_is_reset_after_the_idle_timeout() {
    let mut simulation = Simulation::start_traffic(0);
    let state = simulation.clients[0].state.take().unwrap();
    (simulation.nodes[0].gateway).remove(ConnectionKey::from_bits(0), state, Removal::Moved);
    simulation.run_until_idle();
    let pause = DEFAULT_IDLE_TIMEOUT - Duration::from_secs(1);
    (simulation.connector).handle_timeout(Instant::default() + pause);
    assert_eq!(simulation.count_reset_sockets(), 0);
    (simulation.connector).handle_timeout(Instant::default() + DEFAULT_IDLE_TIMEOUT);
    assert_eq!(simulation.count_reset_sockets(), 1);
}

#[test]
fn backend_of_a_dead_target_is_reset_within_resume_timeout() {
    for (is_dead_before_commit, restarts) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut simulation = Simulation::start_traffic(0);
        if is_dead_before_commit {
            simulation
                .connector
                .remove_closed_link(Instant::default(), 1);
        }
        simulation.commit_first_client();
        simulation
            .connector
            .remove_closed_link(Instant::default(), 1);
        if restarts {
            simulation.connector.add_link(100);
            let origin = Frame::Origin(1 << 32, 77);
            (simulation.connector).handle_frame(Instant::default(), 100, NO_SESSION, origin);
        }
        (simulation.connector).handle_timeout(Instant::default() + RESUME_TIMEOUT / 2);
        assert_eq!(simulation.count_reset_sockets(), 0);
        (simulation.connector).handle_timeout(Instant::default() + RESUME_TIMEOUT);
        let count = simulation.count_reset_sockets();
        assert_eq!(count, 1, "the backend has no reset after resume_timeout");
    }
}

#[test]
fn session_waits_for_a_target_that_may_be_alive() {
    type Fault = fn(&mut Simulation);
    let cases: [(Fault, Fault); 4] = [
        // The target is cut off, so the source can get the connection back.
        (|_| {}, |it| it.connector.remove_link(Instant::default(), 1)),
        // Another node dies.
        (
            |_| {},
            |it| it.connector.remove_closed_link(Instant::default(), 2),
        ),
        // The target's link fails and returns.
        (
            |_| {},
            |it| {
                it.connector.remove_closed_link(Instant::default(), 1);
                it.toggle_link(1);
                it.run_until_idle();
            },
        ),
        // The target has restarted with an earlier release, which tells no origin.
        (
            |it| {
                it.connector.remove_closed_link(Instant::default(), 1);
                it.connector.add_link(100);
            },
            |_| {},
        ),
    ];
    for (before_commit, after_commit) in cases {
        let mut simulation = Simulation::start_traffic(0);
        before_commit(&mut simulation);
        simulation.commit_first_client();
        after_commit(&mut simulation);
        (simulation.connector).handle_timeout(Instant::default() + DEFAULT_IDLE_TIMEOUT / 2);
        assert_eq!(simulation.count_reset_sockets(), 0);
    }
}

/// A machine that loses its power closes no link, and looks like one that is cut off.
#[test]
#[should_panic(expected = "the backend has no reset after resume_timeout")]
fn known_issue_backend_of_a_target_without_power_is_not_reset_within_resume_timeout() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.commit_first_client();
    simulation.connector.remove_link(Instant::default(), 1);
    (simulation.connector).handle_timeout(Instant::default() + RESUME_TIMEOUT);
    let count = simulation.count_reset_sockets();
    assert_eq!(count, 1, "the backend has no reset after resume_timeout");
}

#[test]
fn session_waits_for_a_handoff_whose_target_is_paused() {
    let mut simulation = Simulation::start_traffic(0);
    let (state, mut snapshot) = (simulation.clients[0].state.as_ref().unwrap(), Vec::new());
    simulation.nodes[0].gateway.save(state, &mut snapshot);
    let mut restored = simulation.nodes[1].gateway.restore(1, &snapshot).unwrap();
    simulation.commit_first_client();
    let pause = DEFAULT_IDLE_TIMEOUT - Duration::from_secs(1);
    (simulation.connector).handle_timeout(Instant::default() + pause);

    let client = &mut simulation.clients[0];
    (client.node, client.connection.epoch) = (1, client.connection.epoch + 1);
    (simulation.nodes[1].gateway).activate(&mut restored, &mut client.connection);
    client.state = Some(restored);
    simulation.send_on_stream(0, StreamId(0), b" again", None);
    simulation.run_until_idle();
    assert_eq!(simulation.count_reset_sockets(), 0);
    let sockets = simulation.backend.0.borrow();
    assert!((sockets.values()).any(|socket| socket.borrow().received == b"hello again"));
}

#[test]
fn restarted_connector_never_reconnects_a_backend() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.connector = Connector::new(
        simulation.backend.clone(),
        vec![ADDRESS.into()],
        RESUME_TIMEOUT,
    );
    simulation.toggle_link(0);
    assert!(
        simulation
            .clients
            .iter()
            .all(|client| client.connection.timer == Some(RESUME_TIMEOUT))
    );
    simulation.run_until_idle();
    let expected = Some(ErrorCode::SessionLost.to_u64());
    assert!(
        simulation
            .clients
            .iter()
            .all(|client| client.connection.close_code == expected)
    );
}

#[test]
fn closing_client_delivers_its_finished_streams_and_resets_the_rest() {
    let mut simulation = Simulation::start_traffic(0);
    let key = ConnectionKey::from_bits(0);
    simulation.send_on_stream(0, StreamId(4), &[1; 100_000], Some(End::Finished));
    let state = simulation.clients[0].state.take().unwrap();
    simulation.nodes[0]
        .gateway
        .remove(key, state, Removal::Closed(CloseReason::IdleTimeout));
    simulation.run_until_idle();
    let sockets = simulation.backend.0.borrow();
    let [unfinished, finished] = [0, 1].map(|number| {
        sockets[&SocketId {
            key,
            channel: Some(number),
        }]
            .borrow()
    });
    assert!(unfinished.is_reset && !unfinished.has_clean_end);
    assert!(finished.has_clean_end && !finished.is_reset && finished.received.len() == 100_000);
    assert_eq!(simulation.connector.count_sessions(), CLIENT_COUNT - 1);
}

#[test]
fn blocked_backend_bounds_the_snapshot_and_corrupt_snapshots_never_panic() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.send_on_stream(0, StreamId(4), &[1; 1 << 20], None);
    simulation.advance_handoff(0);
    let size = simulation.clients[0].snapshot.as_ref().unwrap().len();
    assert!((128 << 10..129 << 10).contains(&size));
    simulation.advance_handoff(1);
    let snapshot = simulation.clients[1].snapshot.clone().unwrap();
    for index in 0..snapshot.len() {
        assert!(
            simulation.nodes[1]
                .gateway
                .restore(1, &snapshot[..index])
                .is_err()
        );
        let mut altered = snapshot.clone();
        altered[index] ^= 0xff;
        let _ = simulation.nodes[1].gateway.restore(1, &altered);
    }
}

#[test]
fn many_blocked_streams_share_one_window_and_all_resume() {
    let mut simulation = Simulation::start_traffic(0);
    for index in 1..20 {
        simulation.send_on_stream(0, StreamId(4 * index), &[1; 200_000], None);
    }
    simulation.advance_handoff(0);
    assert!(simulation.clients[0].snapshot.as_ref().unwrap().len() < (256 + 20 * 8) << 10);
    simulation.run_until_idle();
    simulation.check_streams();
}

#[test]
fn refused_handoff_does_not_extend_the_wait_for_a_dead_connector() {
    let mut simulation = Simulation::start_traffic(0);
    (0..GATEWAY_COUNT).for_each(|node| simulation.toggle_link(node));
    simulation.clients[0].connection.age = RESUME_TIMEOUT / 2;
    simulation.advance_handoff(0);
    simulation.advance_handoff(0);
    assert_eq!(simulation.clients[0].connection.timer, Some(RESUME_TIMEOUT));
}

#[test]
fn target_refuses_handoffs_while_its_pings_are_unanswered() {
    let mut simulation = Simulation::start_traffic(0);
    simulation.advance_handoff(0);
    let snapshot = simulation.clients[0].snapshot.clone().unwrap();
    for _ in 0..3 {
        simulation.nodes[1].gateway.restore(1, &snapshot).unwrap();
        simulation.now += Duration::from_millis(100);
        simulation.poll_node(1);
    }
    simulation.nodes[1]
        .gateway
        .restore(1, &snapshot)
        .unwrap_err();
    simulation.deliver_to_connector(1);
    simulation.deliver_to_node(1);
    simulation.nodes[1].gateway.restore(1, &snapshot).unwrap();
}

#[test]
fn late_event_of_a_failed_stream_opens_no_socket() {
    let mut simulation = Simulation::start_traffic(0);
    for socket in simulation.backend.0.borrow().values() {
        socket.borrow_mut().has_failed = true;
    }
    simulation.run_until_idle();
    simulation.act_as_client(0, |_| Some(Event::Readable(StreamId(0))));
    simulation.run_until_idle();
    assert_eq!(simulation.backend.0.borrow().len(), CLIENT_COUNT);
}

#[test]
fn new_session_times_out_only_if_its_connector_has_not_answered() {
    let unreachable_code = Some(ErrorCode::ConnectorUnreachable.to_u64());
    for (has_echo, expected_code) in [(true, None), (false, unreachable_code)] {
        let mut simulation = Simulation::new(0);
        simulation.toggle_link(0);
        if has_echo {
            (simulation.connector).handle_frame(simulation.now, 0, NO_SESSION, Frame::Ping);
            simulation.flush_connector();
            simulation.deliver_to_node(0);
        }
        simulation.act_as_client(0, |connection| {
            connection.timer.take().map(|_| Event::Timer)
        });
        let connection = &simulation.clients[0].connection;
        assert_eq!(
            (connection.close_code, connection.timer.is_some()),
            (expected_code, has_echo)
        );
    }
}
