//! Pauses in which a node's clients may have timed out.

use super::*;

#[test]
fn pause_of_an_interim_node_before_its_drain_is_a_possible_loss() {
    for (is_interim, pause_s, expected) in [(true, 13, true), (true, 2, false), (false, 13, false)]
    {
        let mut site = Site::start(&[20, 0], |_, _| {});
        if is_interim {
            site.nodes[0].controller.enter_standby();
            site.nodes[0].controller.leave_standby();
        }
        site.now += Duration::from_secs(pause_s);
        site.nodes[0].status.connections.established_count = 0;
        site.run_for(Duration::from_secs(2));
        let progress = site.run_drain(DrainOptions::default());
        assert_eq!(progress.has_losses(), expected, "{progress:?}");
    }
}

/// Whether node 0 reports losses after a pause of `pause_s` in its drain, during which `change`
/// applies to its status. One connection remains, so its clients' idle timeout stays unknown.
fn has_losses_after_pause(
    pause_s: u64,
    dependencies: &[&str],
    change: impl FnOnce(&mut Status),
) -> bool {
    let mut site = Site::start(&[20, 0], |_, _| {});
    site.nodes[0].is_stalled = true;
    site.nodes[0].status.connections.dependencies =
        dependencies.iter().map(|&it| it.into()).collect();
    site.start_drain(0, DrainOptions::default());
    site.run_for(Duration::from_secs(1));
    site.now += Duration::from_secs(pause_s);
    site.nodes[0].status.connections.established_count = 1;
    site.nodes[0].status.connections.dependencies = Default::default();
    change(&mut site.nodes[0].status);
    site.run_for(Duration::from_secs(1));
    let progress = site.nodes[0].controller.get_drain_progress(site.now);
    progress.unwrap().has_losses()
}

#[test]
fn idle_timeouts_after_a_pause_are_a_possible_loss() {
    for (pause_s, close_count, expected) in [(12, 19, true), (12, 0, false), (1, 19, false)] {
        let close = |status: &mut Status| status.counters.closes.idle_timeout += close_count;
        assert_eq!(has_losses_after_pause(pause_s, &[], close), expected);
    }
}

#[test]
fn pause_of_5_seconds_is_a_possible_loss_if_connections_have_dependencies() {
    for (pause_s, expected) in [(12, true), (3, false)] {
        assert_eq!(has_losses_after_pause(pause_s, &["game"], |_| {}), expected);
    }
}

#[test]
fn outage_of_every_router_during_an_upgrade_is_a_possible_loss() {
    // The second value is whether a balancer also sends packets to the node.
    for (outage_s, has_balancer, expected) in
        [(13, false, true), (2, false, false), (13, true, false)]
    {
        let mut site = Site::start(&[20, 0], |_, _| {});
        site.nodes[0].status.ingress.last_service_packet = has_balancer.then_some(site.now);
        site.nodes[0].controller.enter_standby();
        site.nodes[0].controller.leave_standby();
        site.is_router_silent = true;
        site.run_for(Duration::from_secs(outage_s));
        site.is_router_silent = false;
        site.run_for(Duration::from_secs(2));
        let progress = site.run_drain(DrainOptions::default());
        assert_eq!(progress.has_losses(), expected, "{progress:?}");
    }
}
