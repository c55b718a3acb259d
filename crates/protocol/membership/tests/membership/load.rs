//! How routers follow a node's load and its coming departure.

use std::time::Duration;

use quic_handoff_membership::Membership;
use quic_handoff_routing::{MemberState, MemberTable, Role};
use quic_handoff_types::{ConnectionKey, Cost, KeyringFingerprints, NodeLoad, ServerId};

use crate::virtual_site::VirtualSite;

const LAG: Duration = Duration::from_millis(500);
const ROUTER: usize = 2;

fn create_load(spare_fraction: f64) -> NodeLoad {
    let total = Cost::from_array([Cost::CORE; 3]);
    NodeLoad {
        used: total.scale(0.9 - spare_fraction),
        spare: total.scale(spare_fraction),
        total,
        is_overloaded: false,
    }
}

/// How many of 1,000 new handshakes go to node 0.
fn count_handshakes(table: &MemberTable) -> usize {
    let workers = (0..1_000u64).filter_map(|id| table.route_foreign_id(&id.to_le_bytes()));
    workers.filter(|it| it.server_id == ServerId(0)).count()
}

#[test]
fn busy_node_gets_fewer_handshakes_and_keeps_its_share_of_old_ids() {
    let mut site = VirtualSite::start(2, 1, Duration::ZERO);
    site.members
        .iter_mut()
        .for_each(|it| it.set_capacity(1_000));
    site.run_while_asserting(LAG, |_| true);
    let before = site.members[ROUTER].table().clone();
    assert!((450..550).contains(&count_handshakes(&before)));

    site.members[0].set_measured_load(create_load(0.05));
    site.members[1].set_measured_load(create_load(0.8));
    site.run_while_asserting(LAG, |_| true);
    let after = site.members[ROUTER].table().clone();
    assert!((80..140).contains(&count_handshakes(&after)));
    for key in (0..1_000).map(ConnectionKey::from_bits) {
        assert_eq!(after.route_key(key), before.route_key(key));
    }
    let peer = site.members[1].members().next().unwrap();
    assert_eq!(peer.measured_load, Some(create_load(0.05)));

    site.members[0].set_measured_load(create_load(0.07));
    site.run_while_asserting(LAG, |site| *site.members[ROUTER].table() == after);
}

#[test]
fn handshakes_leave_the_zone_of_their_router_only_while_it_has_no_room() {
    let mut site = VirtualSite::start(2, 1, Duration::ZERO);
    let roles = [
        Role::Node(ServerId(0)),
        Role::Node(ServerId(1)),
        Role::Router,
    ];
    site.seed_count = roles.len();
    for (index, zone) in ["a", "b", "a"].into_iter().enumerate() {
        site.start_member_with(index, roles[index], |info| {
            (info.capacity, info.location.zone) = (1_000, zone.into());
        });
        site.run_for(2 * LAG);
    }
    let mut count_after = |change: &dyn Fn(&mut Membership)| {
        change(&mut site.members[0]);
        site.run_for(LAG);
        let [table, remote_table] = [ROUTER, 1].map(|index| site.members[index].table());
        assert_eq!(count_handshakes(remote_table), 0);
        if site.members[0].local().state == MemberState::Serving {
            for key in (0..100).map(ConnectionKey::from_bits) {
                assert_eq!(table.route_key(key), remote_table.route_key(key));
            }
        }
        count_handshakes(table)
    };
    assert_eq!(
        count_after(&|it| it.set_measured_load(create_load(0.06))),
        1_000
    );
    assert!(count_after(&|it| it.set_measured_load(create_load(0.0))) < 40);
    assert_eq!(
        count_after(&|it| it.set_measured_load(create_load(0.5))),
        1_000
    );
    assert_eq!(count_after(&|it| it.set_state(MemberState::Cordoned)), 0);
    assert_eq!(count_after(&|it| it.set_state(MemberState::Serving)), 1_000);
    let reach_limit = |node: &mut Membership| {
        node.set_load(995);
        node.set_measured_load(create_load(0.5));
    };
    assert!(count_after(&reach_limit) < 40);
}

#[test]
fn bypass_starts_the_routing_lag_early_and_only_routers_follow_it() {
    let mut site = VirtualSite::start(2, 1, LAG);
    site.run_while_asserting(2 * LAG, |_| true);
    site.members[0].set_state(MemberState::Draining);
    site.members[0].set_bypassed(true);
    site.run_while_asserting(LAG * 4 / 5, |site| {
        !site.members[0].is_state_applied_by_any_router()
    });
    assert_eq!(site.get_entry(1, 0).unwrap().state, MemberState::Draining);
    site.members[0].set_state(MemberState::Drained);
    site.run_until(LAG / 4, |site| {
        site.members[0].is_state_applied_by_routers()
    });
    assert_eq!(
        site.get_entry(ROUTER, 0).unwrap().state,
        MemberState::Drained
    );

    site.members[0].set_state(MemberState::Cordoned);
    site.run_until(2 * LAG, |site| {
        site.members[0].is_state_applied_by_routers()
    });
    assert_eq!(
        site.get_entry(ROUTER, 0).unwrap().state,
        MemberState::Cordoned
    );
    site.members[0].set_state(MemberState::Drained);
    site.run_while_asserting(LAG, |site| !site.members[0].is_state_applied_by_routers());
}

#[test]
fn old_ids_avoid_a_node_with_other_id_keys_unless_all_have_them() {
    let mut site = VirtualSite::start(2, 1, Duration::ZERO);
    for (fingerprints, expected) in [
        ([7, 8, 8], [false, true]),
        ([0, 8, 8], [true, true]),
        ([8, 8, 9], [true, true]),
        ([9, 8, 9], [true, false]),
    ] {
        for (member, connection_id_keys) in site.members.iter_mut().zip(fingerprints) {
            member.set_keyring_fingerprints(KeyringFingerprints {
                site_keys: 1,
                connection_id_keys,
                ..KeyringFingerprints::default()
            });
        }
        site.run_while_asserting(LAG, |_| true);
        let table = site.members[ROUTER].table();
        let is_used = [0, 1].map(|index| {
            (0..100).any(|bits| {
                let worker = table.route_key(ConnectionKey::from_bits(bits));
                worker.unwrap().server_id == ServerId(index)
            })
        });
        assert_eq!(is_used, expected, "{fingerprints:?}");
    }
}

/// A takeover must fence the workers that a replaced owner may still use.
#[test]
fn router_process_includes_its_inactive_workers() {
    let mut site = VirtualSite::start(2, 1, Duration::ZERO);
    site.start_member_with(ROUTER, Role::Router, |info| info.endpoint.worker_count = 2);
    site.members[ROUTER].set_capacity(1);
    site.run_for(4 * LAG);
    let table = site.members[0].table();
    assert_eq!(table.router_entries()[0].endpoint.worker_count, 1);
    let counts = Vec::from_iter(table.iter_router_processes().map(|it| it.0.worker_count));
    assert_eq!(counts, [2]);
}
