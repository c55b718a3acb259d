//! Nodes that start while their seeds are gone.

use std::time::Duration;

use quic_handoff_membership::{JoinStatus, KnownMembers};
use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::ServerId;

use crate::virtual_site::VirtualSite;

const SECOND: Duration = Duration::from_secs(1);

fn restart_member(site: &mut VirtualSite, index: usize, members: KnownMembers) {
    site.start_member(index, site.members[index].local().role);
    site.members[index].restore_known_members(members);
}

#[test]
fn node_that_is_no_seed_joins_only_once_a_member_answers() {
    let mut site = VirtualSite::start(3, 0, Duration::ZERO);
    site.stopped.insert(0);
    site.start_member(3, Role::Node(ServerId(3)));
    site.run_while_asserting(30 * SECOND, |site| {
        site.members[3].join_status() == JoinStatus::Joining
    });
    site.stopped.clear();
    site.run_until(SECOND, |site| site.get_entry(1, 3).is_some());
}

#[test]
fn site_starts_after_a_power_cut_without_its_seed() {
    let mut site = VirtualSite::start(12, 1, Duration::ZERO);
    let files: Vec<_> = (site.members.iter_mut())
        .map(|member| member.poll_known_members().unwrap())
        .collect();
    site.stopped.extend(0..=12);
    site.start_member(12, Role::Router);
    for (index, members) in files.into_iter().enumerate().take(12).skip(8) {
        restart_member(&mut site, index, members);
        site.run_for(SECOND);
    }
    site.run_until(5 * SECOND, |site| {
        (8..=12).all(|index| site.members[index].table().nodes().len() == 4)
    });
}

#[test]
fn only_a_seed_and_the_last_node_start_alone() {
    for (index, has_peer_drained, expected) in [
        (0, false, JoinStatus::Joined),
        (1, true, JoinStatus::Joined),
        (1, false, JoinStatus::Joining),
    ] {
        let mut site = VirtualSite::start(2, 0, Duration::ZERO);
        if has_peer_drained {
            site.members[1 - index].set_state(MemberState::Drained);
        }
        site.run_for(SECOND);
        site.stopped.insert(1 - index);
        let members = site.members[index].poll_known_members().unwrap();
        restart_member(&mut site, index, members);
        site.run_for(SECOND);
        assert_eq!(site.members[index].join_status(), expected);
    }
}

#[test]
fn seed_that_remembers_several_nodes_starts_alone_only_after_the_eviction_timeout() {
    let mut site = crate::registry::start_site(3, 0);
    site.set_eviction_timeout(20 * SECOND);
    site.run_for(SECOND);
    site.partition(&[0]);
    site.start_member(0, Role::Node(ServerId(0)));
    let delay = site.run_until(21 * SECOND, |site| {
        site.members[0].join_status() == JoinStatus::Joined
    });
    assert!(delay > 19 * SECOND, "{delay:?}");
}
