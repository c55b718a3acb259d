//! A backend that resets while its reply waits for the client.

use super::*;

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
        for _ in 0..3 {
            simulation.run_until_idle();
            simulation.now += Duration::from_millis(100);
        }
        let stream = &simulation.clients[0].connection.streams[&stream];
        let expected = Some(End::Reset(ErrorCode::BackendReset.to_u64()));
        assert_eq!(
            (stream.received.len(), stream.received_end),
            (100_005, expected)
        );
    }
}
