//! An overload by the application's cost for a message, of which a packet can hold dozens.

use std::time::Duration;

use quic_handoff_types::Instant;
use quic_handoff_worker::Output;

use crate::support::{Fixture, STEP};

const SURGE_START: Instant = Instant::from_micros(1_000_000);
const SURGE_END: Instant = Instant::from_micros(4_000_000);
const END: Instant = Instant::from_micros(6_000_000);

/// A number of clients, and the milliseconds between the datagrams of each.
type Clients = (usize, u64);

/// The send time and the delay of each datagram that was echoed.
type Replies = Vec<(Instant, Duration)>;

/// The players send throughout, and the heavy clients during the surge. Returns the replies of each kind.
fn run_surge(players: Clients, heavy: Clients) -> [Replies; 2] {
    let mut fixture = Fixture::new(|_| {});
    let client_count = players.0 + heavy.0;
    assert_eq!(fixture.connect("192.0.2.1", client_count), client_count);
    let mut schedules = Vec::new();
    for (kind, (count, period_ms), times) in [
        (0, players, fixture.network.now..END),
        (1, heavy, SURGE_START..SURGE_END),
    ] {
        let period = Duration::from_millis(period_ms);
        let phases = (0..count).map(|index| period * index as u32 / count as u32);
        schedules.extend(phases.map(|phase| (kind, period, times.start + phase..times.end)));
    }
    let (mut replies, mut work_time) = ([Vec::new(), Vec::new()], STEP);
    while fixture.network.now < END {
        let now = fixture.network.now;
        for (client, (kind, period, times)) in fixture.clients.iter_mut().zip(&mut schedules) {
            let mut datagrams = client.connection.datagrams();
            while times.start <= now && !times.is_empty() {
                let payload = times.start.as_micros().to_be_bytes().repeat(5);
                datagrams.send(payload.into(), true).unwrap();
                times.start += *period;
            }
            while let Some(reply) = datagrams.recv() {
                let sent_at =
                    Instant::from_micros(u64::from_be_bytes(*reply.first_chunk().unwrap()));
                replies[*kind].push((sent_at, now - sent_at));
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

fn find_max_delay(replies: &Replies, start: Instant) -> Duration {
    let delays = replies.iter().filter(|it| it.0 >= start).map(|it| it.1);
    delays.max().unwrap()
}

/// The players need 70% of the core, and the heavy clients 300%.
#[test]
fn players_keep_their_share_during_a_surge_and_its_backlog_ends_with_it() {
    let [player_replies, heavy_replies] = run_surge((70, 10), (60, 2));
    let max_delay = find_max_delay(&player_replies, SURGE_START + Duration::from_secs(1));
    assert!(max_delay < Duration::from_millis(50), "{max_delay:?}");
    let backlog_time = heavy_replies.iter().map(|it| it.0 + it.1).max().unwrap() - SURGE_END;
    assert!(backlog_time < Duration::from_secs(1), "{backlog_time:?}");
}

/// The players need 67% of the core, and the heavy clients 150%, at only three times a player's rate.
#[test]
fn players_are_told_from_heavy_clients_in_the_first_round() {
    let [player_replies, _] = run_surge((220, 33), (150, 10));
    let max_delay = find_max_delay(&player_replies, Instant::default());
    assert!(max_delay < Duration::from_millis(100), "{max_delay:?}");
}
