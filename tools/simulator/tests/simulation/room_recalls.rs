//! Rooms that leave a target again, because some members acknowledge none of its packets.

use quic_handoff_simulator::{Direction, Ingress, Member, create_rooms_workload};

use super::*;

/// Node 1 has 24 clients whose rooms never change.
fn create_scenario(seed: u64, node_count: u16) -> Scenario {
    let mut scenario = create_drain(seed, create_rooms_workload(), 24);
    let rooms = scenario.workload.rooms.as_mut().unwrap();
    rooms.mean_membership_duration = None;
    (scenario.ingress, scenario.node_count) = (Ingress::Direct, node_count);
    scenario
}

/// Drains node 1 to node 2 while node 3 is paused.
fn create_drain_beside_silent_node(seed: u64) -> Scenario {
    let mut scenario = create_scenario(seed, 3);
    let drain = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    scenario.actions[0] = (Trigger::Time(millis(2_000)), drain);
    let pause = Action::Pause {
        member: Member::Node(3),
        duration: millis(14_000),
    };
    scenario.add_action(Trigger::Time(millis(500)), pause);
    scenario.workload.connection.idle_timeout = millis(8_000);
    scenario
}

#[track_caller]
fn assert_rooms_come_back(scenario: &Scenario) {
    let outcome = run_passing(scenario);
    let progress = &outcome.drains[0].progress;
    assert_eq!(outcome.count_lost_connections(), 0, "{progress:?}");
    assert!(progress.returned > 0, "{progress:?}");
    assert!(!progress.has_losses(), "{progress:?}");
}

#[test]
fn room_with_an_unreached_member_comes_back_beside_a_silent_node() {
    for seed in 0..2 {
        let mut scenario = create_drain_beside_silent_node(seed);
        scenario.max_unreached_count = 1;
        scenario.add_action(START, Action::DropReplies(2));
        assert_rooms_come_back(&scenario);
    }
}

#[test]
fn busy_room_with_an_unreached_member_prepares_for_its_drain_and_its_recall() {
    let mut scenario = create_drain_beside_silent_node(0);
    scenario.max_unreached_count = 1;
    scenario.matches.call_duration = Some(millis(150));
    scenario.add_action(START, Action::DropReplies(2));
    assert_rooms_come_back(&scenario);
}

#[test]
fn confirmed_rooms_come_back_beside_a_silent_node_if_the_last_path_check_fails() {
    let mut scenario = create_drain_beside_silent_node(0);
    let block = Action::BlockTunnel {
        sender: Member::Router(0),
        receiver: Member::Node(2),
        first_worker: 0,
    };
    scenario.add_action(Trigger::Emptied(1), block.delay_by(millis(300)));
    assert_rooms_come_back(&scenario);
}

/// Node 2 reaches no client. It pauses before the COMMIT of its first return, which node 1 then releases.
fn create_released_return(seed: u64) -> Scenario {
    let mut scenario = create_scenario(seed, 3);
    let trigger = Trigger::Step {
        node: 2,
        step: quic_handoff_handoff::Step::Committed,
        skip_count: 0,
    };
    let (member, duration) = (Member::Node(2), millis(257));
    scenario.add_action(START, Action::DropReplies(2));
    scenario.add_action(trigger, Action::Pause { member, duration });
    scenario
}

#[test]
fn room_whose_return_is_released_is_recalled_again() {
    for seed in 0..4 {
        assert_rooms_come_back(&create_released_return(seed));
    }
}

/// Node 1 of 9 has one room, and drains after 1 s.
fn create_single_room(seed: u64, member_count: u32) -> Scenario {
    let mut scenario = create_scenario(seed, 9);
    scenario.client_count = member_count as usize;
    scenario.workload.connection.idle_timeout = millis(30_000);
    let rooms = scenario.workload.rooms.as_mut().unwrap();
    (rooms.members.min, rooms.members.max) = (member_count, member_count);
    (rooms.speakers, rooms.chat_rate_hz) = (member_count.min(12), 0.2);
    rooms.voice.as_mut().unwrap().rate_hz = 5.0;
    scenario.actions[0].0 = Trigger::Time(millis(1_000));
    scenario
}

fn cut_downlink(scenario: &mut Scenario, client: usize, start_ms: u64) {
    let cut = Action::CutClients {
        clients: client..client + 1,
        direction: Direction::Inbound,
        duration: millis(4_000),
        rebinds: false,
    };
    scenario.add_action(Trigger::Time(millis(start_ms)), cut);
}

#[test]
fn members_with_downlink_outages_keep_their_room_on_one_target() {
    for (seed, member_count) in [(0, 12), (1, 12), (0, 60), (1, 60)] {
        let mut scenario = create_single_room(seed, member_count);
        for client in 0..8 {
            cut_downlink(&mut scenario, client, 990 + 1_000 * client as u64);
        }
        let outcome = run_lossless(&scenario);
        let mut owners = outcome.clients[11].owners.clone();
        owners.retain(|&owner| owner != 1);
        owners.dedup();
        assert_eq!(owners.len(), 1, "seed {seed}: {owners:?}");
    }
}

#[test]
fn member_that_only_the_target_cannot_reach_moves_its_room_on_after_the_source_has_crashed() {
    let mut scenario = create_single_room(0, 12);
    scenario.workload.connection.idle_timeout = millis(9_000);
    scenario.actions[0].1 = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    scenario.max_unreached_count = 1;
    scenario
        .add_action(START, Action::DropReplies(2))
        .add_action(Trigger::Emptied(1), Action::kill(1).delay_by(millis(100)))
        .add_action(Trigger::Time(millis(11_000)), Action::Undrain(2));
    let outcome = run_passing(&scenario);
    assert_eq!(outcome.count_lost_connections(), 0);
    assert_eq!(outcome.clients[0].owners, [1, 2, 3]);
}

/// Node 2 has room for all rooms but one, so node 1 drains until its deadline. The load on node 2
/// rises 10 s after the arrivals.
#[test]
fn rooms_stay_on_the_worker_that_a_recall_asks_while_their_source_drains() {
    let mut scenario = create_scenario(0, 2);
    let rooms = scenario.workload.rooms.as_mut().unwrap();
    (rooms.members.min, rooms.members.max, rooms.speakers) = (3, 3, 1);
    rooms.voice.as_mut().unwrap().rate_hz = 10.0;
    (scenario.worker_count, scenario.peer_capacity) = (4, 23);
    scenario.actions = vec![(START, Action::Terminate(1))];
    for (time_ms, cost) in [(10_000, millis(1)), (15_000, Duration::ZERO)] {
        let slow_down = Action::SlowDown { node: 2, cost };
        scenario.add_action(Trigger::Time(millis(time_ms)), slow_down);
    }
    let log = run_passing(&scenario).log;
    let (during_drain, after_drain) = log.split_once("node 1 enters WaitingForRouters").unwrap();
    assert_eq!(during_drain.matches("node 2 reaches frozen").count(), 0);
    assert!(after_drain.contains("node 2 reaches frozen"));
}
