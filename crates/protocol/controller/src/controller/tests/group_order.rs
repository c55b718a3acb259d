//! The order in which a drain moves groups whose slots are at risk.

use super::*;

use quic_handoff_worker_messages::DrainCommand;

/// Node 0 stops with groups of `sizes`, and `other_count` further connections. Each of its four
/// peers admits 200.
fn start_shutdown(sizes: &[usize], other_count: usize) -> Site {
    let mut site = Site::start(&[0; 5], |index, config| {
        config.membership.local.capacity = if index == 0 { CAPACITY } else { 200 };
    });
    site.nodes[0].is_stalled = true;
    set_groups(&mut site, sizes, other_count);
    (site.nodes[0].controller).start_shutdown(site.now, Duration::from_secs(30));
    site.run_for(Duration::from_millis(200));
    site
}

fn set_groups(site: &mut Site, sizes: &[usize], other_count: usize) {
    let status = &mut site.nodes[0].status;
    status.connections.established_count = sizes.iter().sum::<usize>() + other_count;
    status.groups.max_size = sizes.iter().copied().max();
    status.groups.sizes = sizes.iter().copied().collect();
    status.drain.is_finished = true;
}

fn get_priority_size(site: &Site) -> usize {
    let mut sizes = (site.nodes[0].commands.iter()).filter_map(|command| match command {
        Command::Drain(DrainCommand::SetGroupPriority(priority)) => Some(priority.min_member_count),
        _ => None,
    });
    sizes.next_back().unwrap_or(0)
}

#[test]
fn group_that_fits_no_target_leaves_the_priority_to_the_next() {
    assert_eq!(get_priority_size(&start_shutdown(&[250, 150], 300)), 150);
}

#[test]
fn priority_outlasts_heartbeats_that_omit_the_moved_groups() {
    let mut site = start_shutdown(&[150, 149, 148], 200);
    set_groups(&mut site, &[148], 200);
    site.run_for(Duration::from_millis(100));
    assert_eq!(get_priority_size(&site), 148);
}

#[test]
fn other_connections_wait_until_the_group_has_confirmed_its_target() {
    let mut site = start_shutdown(&[150], 300);
    set_groups(&mut site, &[], 300);
    for (unsettled_count, expected) in [(150, 150), (0, 0)] {
        site.nodes[0].status.confirmations.unsettled_count = unsettled_count;
        site.run_for(Duration::from_millis(100));
        assert_eq!(get_priority_size(&site), expected);
    }
}
