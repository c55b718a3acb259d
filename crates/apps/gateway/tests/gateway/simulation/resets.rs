//! A backend that resets while its reply waits for the client.

use super::*;

/// Runs for 300 ms, after which the first client must have `reply_length` bytes and then the reset.
#[track_caller]
fn assert_reset_after_reply(simulation: &mut Simulation, stream: StreamId, reply_length: usize) {
    for _ in 0..3 {
        simulation.run_until_idle();
        simulation.now += Duration::from_millis(100);
    }
    let stream = &simulation.clients[0].connection.streams[&stream];
    let expected = Some(End::Reset(ErrorCode::BackendReset.to_u64()));
    assert_eq!(
        (stream.received.len(), stream.received_end),
        (reply_length, expected)
    );
}

#[test]
fn reset_follows_the_whole_reply_on_whichever_node_the_client_reads_it() {
    for seed in 0..10 {
        let mut simulation = Simulation::start_traffic(seed);
        let (key, stream) = (ConnectionKey::from_bits(0), StreamId(0));
        let channel = Some(0);
        let id = SocketId { key, channel };
        simulation.grant_credit(0, stream, 0);
        simulation.send_on_stream(0, stream, &[1; 100_000], None);
        simulation.exchange_frames(0);
        (0..2).for_each(|_| simulation.run_backend(id, 1 << 30));
        simulation.backend.0.borrow()[&id].borrow_mut().has_failed = true;
        simulation.run_backend(id, 0);
        for _ in 0..4 {
            (0..GATEWAY_COUNT).for_each(|node| simulation.exchange_frames(node));
            simulation.advance_handoff(0);
        }
        assert_reset_after_reply(&mut simulation, stream, 100_005);
    }
}

#[test]
fn browser_is_stopped_only_when_it_has_the_reply_or_reads_none_of_it() {
    for (seed, is_reading) in (0..10).map(|seed| (seed, seed % 2 == 0)) {
        let mut simulation = Simulation::start_traffic(seed);
        simulation.clients[0].connection.is_webtransport = true;
        let (key, stream) = (ConnectionKey::from_bits(0), StreamId(0));
        let channel = Some(0);
        let id = SocketId { key, channel };
        simulation.grant_credit(0, stream, 0);
        simulation.send_on_stream(0, stream, &[1; 100_000], None);
        simulation.exchange_frames(0);
        (0..2).for_each(|_| simulation.run_backend(id, 1 << 30));
        simulation.backend.0.borrow()[&id].borrow_mut().has_failed = true;
        simulation.run_backend(id, 0);
        let run_checks = |simulation: &mut Simulation, count| {
            for _ in 0..count {
                simulation.now += Duration::from_millis(100);
                for node in 0..GATEWAY_COUNT {
                    simulation.poll_node(node);
                    simulation.exchange_frames(node);
                }
            }
            let stream = &simulation.clients[0].connection.streams[&stream];
            (stream.received.len(), stream.sent_end.is_some())
        };
        for _ in 0..4 {
            assert_eq!(run_checks(&mut simulation, 5), (5, false));
            simulation.advance_handoff(0);
        }
        if is_reading {
            simulation.grant_credit(0, stream, 1 << 30);
            assert_eq!(run_checks(&mut simulation, 5), (100_005, true));
        } else {
            assert_eq!(run_checks(&mut simulation, 60), (5, true));
        }
    }
}

#[test]
fn reset_waits_for_a_reply_that_arrived_during_an_aborted_handoff() {
    let mut simulation = Simulation::start_traffic(0);
    let (key, stream) = (ConnectionKey::from_bits(0), StreamId(0));
    let channel = Some(0);
    let id = SocketId { key, channel };
    simulation.send_on_stream(0, stream, &[1; 1_000], None);
    simulation.exchange_frames(0);
    simulation.advance_handoff(0);
    (0..2).for_each(|_| simulation.run_backend(id, 1 << 30));
    simulation.exchange_frames(0);
    simulation.backend.0.borrow()[&id].borrow_mut().has_failed = true;
    simulation.run_backend(id, 0);
    // No target has a link, so the source resumes, and then gets the previous attachment's failure.
    (1..GATEWAY_COUNT).for_each(|node| simulation.toggle_link(node));
    simulation.advance_handoff(0);
    assert_reset_after_reply(&mut simulation, stream, 1_005);
}
