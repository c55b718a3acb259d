//! An overload by the application's cost for a message, of which a packet can hold dozens.

use std::time::Duration;

use quic_handoff_types::{Instant, timing};
use quic_handoff_worker::Output;

use crate::support::{Fixture, STEP};

/// Each sends 100 datagrams a second, so that they need 70% of the core.
const PLAYER_COUNT: usize = 70;
const PLAYER_PERIOD: Duration = Duration::from_millis(10);
/// Each sends 500 during the surge, so that they need 300%.
const HEAVY_COUNT: usize = 60;
const HEAVY_PERIOD: Duration = Duration::from_millis(2);
const SURGE_END: Instant = Instant::from_micros(4_000_000);

/// Returns the client's index, the send time and the delay of each datagram that was echoed.
fn run_surge(fixture: &mut Fixture) -> Vec<(usize, Instant, Duration)> {
    let mut next_send_times = vec![fixture.network.now; fixture.clients.len()];
    let (mut replies, mut work_time) = (Vec::new(), STEP);
    while fixture.network.now < SURGE_END + Duration::from_secs(2) {
        let now = fixture.network.now;
        for (index, (client, time)) in
            (fixture.clients.iter_mut().zip(&mut next_send_times)).enumerate()
        {
            let mut datagrams = client.connection.datagrams();
            while *time <= now && (index < PLAYER_COUNT || *time < SURGE_END) {
                let payload = time.as_micros().to_be_bytes().repeat(5);
                datagrams.send(payload.into(), true).unwrap();
                *time += if index < PLAYER_COUNT {
                    PLAYER_PERIOD
                } else {
                    HEAVY_PERIOD
                };
            }
            while let Some(reply) = datagrams.recv() {
                let sent_at =
                    Instant::from_micros(u64::from_be_bytes(*reply.first_chunk().unwrap()));
                replies.push((index, sent_at, now - sent_at));
            }
        }
        let work_start = fixture.network.read_meter_clock();
        fixture.run_step(work_time.max(STEP / 4));
        work_time = fixture.network.read_meter_clock() - work_start;
        let time = fixture.network.now..fixture.network.now + work_time;
        (fixture.worker).finish_iteration(time, Instant::NEVER, &mut fixture.network);
    }
    replies
}

#[test]
fn players_keep_their_share_during_a_surge_and_its_backlog_ends_with_it() {
    let mut fixture = Fixture::new(|_| {});
    let client_count = PLAYER_COUNT + HEAVY_COUNT;
    assert_eq!(fixture.connect("192.0.2.1", client_count), client_count);
    let replies = run_surge(&mut fixture);
    let player_delays = (replies.iter())
        .filter(|&&(index, sent_at, _)| {
            index < PLAYER_COUNT && sent_at + Duration::from_secs(1) > SURGE_END
        })
        .map(|reply| reply.2);
    let max_delay = player_delays.max().unwrap();
    let heavy_replies = replies.iter().filter(|reply| reply.0 >= PLAYER_COUNT);
    let backlog_time = heavy_replies.map(|it| it.1 + it.2).max().unwrap() - SURGE_END;
    assert!(max_delay < timing::MAX_STALL / 6, "{max_delay:?}");
    assert!(backlog_time < Duration::from_secs(1), "{backlog_time:?}");
}
