//! Drains that end by closing connections, and shutdowns that must avoid that.

use super::*;

#[test]
fn one_node_serves_for_the_shutdowns_of_a_cordoned_site() {
    for delay in [0, 300].map(Duration::from_millis) {
        let mut site = Site::start(&[100; 3], |_, _| {});
        for node in &mut site.nodes {
            node.controller.cordon(site.now).unwrap();
        }
        site.run_for(Duration::from_secs(1));
        for index in 0..3 {
            (site.nodes[index].controller).start_shutdown(site.now, Duration::from_secs(5));
            site.run_for(delay);
        }
        site.run_for(Duration::from_secs(3));
        let mut results: Vec<_> = (site.nodes.iter())
            .map(|node| node.controller.get_drain_progress(site.now).unwrap())
            .map(|progress| (progress.moved, progress.closed))
            .collect();
        results.sort_unstable();
        assert_eq!(results, [(0, 0), (100, 0), (100, 0)], "{delay:?}");
        assert!((0..3).any(|index| site.get_state(index) == NodeState::Serving));
    }
}

/// Node 0 gets SIGTERM with a `drain.timeout` of 3 s. A client packet arrives at its service address
/// after each `interval`, until `removal_delay` after the signal. Returns the seconds until the exit.
fn shut_down_behind_balancer(site: &mut Site, interval: Duration, removal_delay: Duration) -> u64 {
    let (start_time, mut packet_time) = (site.now + 10 * interval, site.now);
    while !(site.nodes[0].controller.drain_phase()).is_some_and(DrainPhase::is_finished) {
        if site.now >= start_time {
            (site.nodes[0].controller).start_shutdown(site.now, Duration::from_secs(3));
        }
        if packet_time <= site.now && site.now <= start_time + removal_delay {
            site.nodes[0].receive_from_balancer(site.now);
            packet_time += interval;
        }
        site.run_step();
    }
    (site.now - start_time).as_secs()
}

#[test]
fn empty_node_forwards_until_the_balancer_has_removed_it_or_reports_the_timeout() {
    for (interval_ms, removal_s, expected) in [
        (10, 10, (11, false)),
        (2_000, 10, (16, false)),
        (10, 100, (20, true)),
    ] {
        let mut site = Site::start(&[100, 0], |_, config| config.reply_mode = ReplyMode::Direct);
        let (interval, delay) = (
            Duration::from_millis(interval_ms),
            Duration::from_secs(removal_s),
        );
        let exit_s = shut_down_behind_balancer(&mut site, interval, delay);
        assert_eq!(
            (exit_s, site.nodes[0].controller.has_cut_off_clients()),
            expected
        );
        site.run_for(Duration::from_millis(100));
        site.nodes[0].is_paused = true;
        site.run_for(Duration::from_secs(2));
        assert_eq!(
            site.nodes[1].controller.membership().count_silent_nodes(),
            0
        );
    }
}

/// The balancer removes node 0 after 12 s, and all clients are cut off from 3 s to 5.5 s.
#[test]
fn outage_of_all_clients_does_not_end_the_wait_for_the_balancer() {
    let mut site = Site::start(&[100, 100], |_, config| {
        config.reply_mode = ReplyMode::Direct
    });
    let start_time = site.now;
    (site.nodes[0].controller).start_shutdown(site.now, Duration::from_secs(3));
    while !(site.nodes[0].controller.drain_phase()).is_some_and(DrainPhase::is_finished) {
        let elapsed_ms = (site.now - start_time).as_millis();
        if !(3_000..5_500).contains(&elapsed_ms) {
            let receivers = &mut site.nodes[usize::from(elapsed_ms > 12_000)..];
            (receivers.iter_mut()).for_each(|it| it.receive_from_balancer(site.now));
        }
        site.run_step();
    }
    assert_eq!((site.now - start_time).as_secs(), 13);
    assert!(!site.nodes[0].controller.has_cut_off_clients());
}

#[test]
fn node_that_shares_its_service_sockets_waits_for_no_balancer() {
    let mut site = Site::start(&[100, 0], |_, config| {
        config.reply_mode = ReplyMode::Direct;
        config.membership.local.service_addresses = vec![([192, 0, 2, 1], 443).into()];
    });
    let (interval, delay) = (Duration::from_millis(10), Duration::from_secs(100));
    assert_eq!(shut_down_behind_balancer(&mut site, interval, delay), 3);
    assert!(!site.nodes[0].controller.has_cut_off_clients());
}

#[test]
fn only_node_does_not_wait_for_the_balancer_timeout() {
    let mut site = Site::start(&[100], |_, config| config.reply_mode = ReplyMode::Direct);
    let (interval, delay) = (Duration::from_millis(10), Duration::from_secs(100));
    assert!(shut_down_behind_balancer(&mut site, interval, delay) < 10);
    assert!(!site.nodes[0].controller.has_cut_off_clients());
}

#[test]
fn pause_does_not_end_the_wait_for_input() {
    let mut site = Site::start(&[1, 0], |_, _| {});
    let end_time = site.now + Duration::from_secs(20);
    site.nodes[0].is_stalled = true;
    site.nodes[0].input_end_time = Some(end_time);
    site.start_drain(0, create_timeout_options(TimeoutAction::Close));
    site.run_for(Duration::from_secs(3));
    site.now += Duration::from_secs(8);
    assert_eq!(site.wait_for_drain(0).phase, DrainPhase::SafeToStop);
    assert!(site.now >= end_time);
}

#[test]
fn connections_that_move_after_the_deadline_do_not_count_as_closed() {
    let mut site = Site::start(&[100, 0], |_, _| {});
    site.nodes[0].is_stalled = true;
    site.start_drain(0, create_timeout_options(TimeoutAction::Close));
    site.run_for(Duration::from_millis(999));
    // The controller learns of this batch only after the deadline.
    let status = &mut site.nodes[0].status;
    (
        status.statistics.moved_count,
        status.connections.established_count,
    ) = (30, 70);
    let progress = site.wait_for_drain(0);
    assert_eq!((progress.moved, progress.closed), (30, 70));
}

#[test]
fn drain_that_closes_uses_no_node_that_fails_check_dependency() {
    assert_eq!(
        count_moves_to_an_unusable_node("no database", false),
        0,
        "connections have moved to a node that lacks their dependency"
    );
}

#[test]
fn drain_that_closes_uses_a_node_that_itself_refuses_what_it_cannot_serve() {
    assert_eq!(count_moves_to_an_unusable_node("no database", true), 10);
    assert_eq!(
        count_moves_to_an_unusable_node(quic_handoff_worker_messages::REGISTRATION_ERROR, false),
        10
    );
}

fn count_moves_to_an_unusable_node(dependency_error: &str, checks_in_restore: bool) -> u64 {
    let mut site = Site::create(&[10, 0], |_, _| {});
    site.nodes[0].status.connections.dependencies = vec!["database".into()];
    site.nodes[0]
        .status
        .connections
        .usage
        .checks_dependencies_in_restore = checks_in_restore;
    site.nodes[1].dependency_errors = vec![dependency_error.into()];
    site.run_for(Duration::from_secs(2));
    site.run_drain(create_timeout_options(TimeoutAction::Close))
        .moved
}
