//! Clients of other nodes join a large room.

use quic_handoff_simulator::{Direction, Ingress, create_rooms_workload};

use super::*;

const MEMBER_COUNT: usize = 40;
const JOINER_COUNT: usize = 12;

/// KB375. From the first joiner's freeze on, the joiners receive nothing for longer than their sources wait,
/// like clients in a process that gets no CPU time.
#[test]
fn joiners_that_confirm_late_do_not_move_a_large_room() {
    for seed in 0..2 {
        let mut workload = create_rooms_workload();
        let rooms = workload.rooms.as_mut().unwrap();
        let total_count = MEMBER_COUNT + JOINER_COUNT;
        (rooms.members.min, rooms.members.max) = (total_count as u32, total_count as u32);
        (rooms.speakers, rooms.chat_rate_hz) = (1, 0.1);
        rooms.mean_membership_duration = None;
        rooms.voice.as_mut().unwrap().rate_hz = 10.0;
        let mut scenario = Scenario::new(seed, workload, MEMBER_COUNT);
        (scenario.node_count, scenario.ingress) = (3, Ingress::Direct);
        let first_freeze = Trigger::Step {
            node: 2,
            step: Step::Frozen,
            skip_count: 0,
        };
        let outage = Action::CutClients {
            clients: MEMBER_COUNT..total_count,
            direction: Direction::Inbound,
            duration: millis(1_500),
            rebinds: false,
        };
        scenario
            .add_action(Trigger::Time(millis(500)), Action::Connect(JOINER_COUNT))
            .add_action(first_freeze, outage);
        scenario.min_duration = millis(5_000);
        let outcome = run_lossless(&scenario);
        assert_eq!(outcome.clients[0].owners, [1], "seed {seed}");
        for client in &outcome.clients {
            let counts = (client.counters.failed_joins, client.room_memberships.len());
            assert_eq!(counts, (0, 1), "seed {seed}");
        }
    }
}
