//! Nodes that start with another node's server ID, or with old keys.

use std::sync::Arc;
use std::time::Duration;

use quic_handoff_membership::{JoinStatus, Membership};
use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::{KeyringFingerprints, ServerId};

use crate::create_site_keyring;
use crate::deaths::{SECOND, get_incarnation, restart_node, wait_for_results};
use crate::virtual_site::{VirtualSite, get_address};

const ROUTER: usize = 3;
const DUPLICATE: usize = 4;

fn is_duplicate_serving(site: &VirtualSite) -> bool {
    site.get_entry(ROUTER, 2).is_some_and(|node| {
        node.endpoint.site_address == get_address(DUPLICATE) && node.state == MemberState::Serving
    })
}

#[test]
fn duplicate_of_a_paused_node_takes_no_traffic_and_gives_up_when_that_returns() {
    for (delay, wait) in [(0, 2), (2, 2), (0, 7)] {
        let mut site = VirtualSite::start(3, 1, Duration::ZERO);
        site.stopped.insert(2);
        site.run_for(delay * SECOND);
        site.start_member(DUPLICATE, Role::Node(ServerId(2)));
        site.run_while_asserting(2 * SECOND, |site| !is_duplicate_serving(site));
        site.run_for((wait - 2) * SECOND);
        assert!(!is_duplicate_serving(&site));

        site.stopped.clear();
        let site_address = get_address(2);
        site.run_until(2 * SECOND, |site| {
            site.members[DUPLICATE].join_status() == JoinStatus::Duplicate { site_address }
        });
        site.stopped.insert(DUPLICATE);
        let duplicate = get_incarnation(&site, DUPLICATE);
        wait_for_results(&mut site, duplicate, 2 * SECOND);
        assert_eq!(site.members[2].join_status(), JoinStatus::Joined);
        assert!(!site.members[2].local().is_traffic_disabled);
    }
}

#[test]
fn duplicate_takes_no_traffic_during_a_pause_of_over_5_seconds() {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    site.stopped.insert(2);
    site.start_member(DUPLICATE, Role::Node(ServerId(2)));
    site.run_for(7 * SECOND);
    assert!(
        !is_duplicate_serving(&site),
        "the router sends traffic to the duplicate of a paused node"
    );
}

#[test]
fn replacement_serves_once_its_predecessor_is_declared_dead_or_the_other_nodes_drain() {
    for is_declared in [true, false] {
        let mut site = VirtualSite::start(3, 1, Duration::ZERO);
        site.stopped.insert(2);
        site.start_member(DUPLICATE, Role::Node(ServerId(2)));
        site.run_while_asserting(60 * SECOND, |site| !is_duplicate_serving(site));
        assert!(site.members[DUPLICATE].awaits_death_of_duplicate());
        if is_declared {
            site.members[0]
                .declare_dead(site.now, ServerId(2), false)
                .unwrap();
        } else {
            // Their connections have no other target.
            (0..2).for_each(|index| site.members[index].set_state(MemberState::Draining));
        }
        site.run_until(2 * SECOND, is_duplicate_serving);
    }
}

#[test]
fn replacement_that_upgrades_in_place_does_not_wait_for_a_declaration() {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    site.stopped.insert(2);
    site.start_member(DUPLICATE, Role::Node(ServerId(2)));
    site.start_member(DUPLICATE + 1, Role::Node(ServerId(2).toggle_interim()));
    site.run_until(6 * SECOND, is_duplicate_serving);
}

fn set_keys(site: &mut VirtualSite, index: usize, [active, accepted]: [u32; 2]) {
    site.members[index].set_keyring_fingerprints(KeyringFingerprints {
        site_keys: 1,
        connection_id_keys: 10 * active + accepted,
        each_connection_id_key: [active, accepted, 0, 0, 0, 0, 0],
    });
}

#[test]
fn node_that_starts_with_incompatible_id_keys_takes_no_traffic_and_must_exit() {
    for (site_keys, node_keys, is_traffic_disabled) in [
        ([2, 0], [1, 0], true),
        ([2, 1], [1, 0], true),
        ([2, 0], [1, 2], true),
        // The steps of a rotation, and a release that does not report its keys.
        ([1, 2], [1, 0], false),
        ([2, 1], [1, 2], false),
        ([2, 0], [2, 1], false),
        ([0, 0], [1, 0], false),
    ] {
        let mut site = VirtualSite::start(3, 1, Duration::ZERO);
        (0..4).for_each(|index| set_keys(&mut site, index, site_keys));
        site.run_for(11 * SECOND);
        restart_node(&mut site, 2);
        set_keys(&mut site, 2, node_keys);
        let endpoint = site.members[2].local().endpoint;
        let is_serving = |site: &VirtualSite| {
            (site.get_entry(ROUTER, 2))
                .is_some_and(|node| node.endpoint == endpoint && node.state == MemberState::Serving)
        };
        site.run_while_asserting(10 * SECOND, |site| {
            !(site.members[0].local().is_traffic_disabled
                || is_traffic_disabled && is_serving(site))
        });
        assert_eq!(
            is_serving(&site),
            !is_traffic_disabled,
            "{site_keys:?}, {node_keys:?}"
        );
        assert_eq!(site.members[2].has_rejected_keys(), is_traffic_disabled);
        site.stopped.insert(2);
        site.run_for(2 * SECOND);
        assert_eq!(
            site.members[0].count_silent_nodes(),
            usize::from(!is_traffic_disabled)
        );
    }
}

/// Restarts node 2 with a retired key, after the site has run for `uptime`.
fn start_site_with_retired_key(uptime: Duration) -> VirtualSite {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    (0..4).for_each(|index| set_keys(&mut site, index, [2, 0]));
    site.run_for(uptime);
    restart_node(&mut site, 2);
    set_keys(&mut site, 2, [1, 0]);
    site
}

#[test]
fn retired_key_is_rejected_in_a_new_idle_site() {
    let mut site = start_site_with_retired_key(2 * SECOND);
    site.run_for(20 * SECOND);
    assert!(
        site.members[2].local().is_traffic_disabled,
        "a node with a retired key serves in a new site"
    );
}

#[test]
fn retired_key_is_rejected_after_an_outage_at_startup() {
    let mut site = start_site_with_retired_key(30 * SECOND);
    site.stopped.extend([0, 1, ROUTER]);
    site.run_for(3 * SECOND);
    site.stopped.clear();
    site.run_for(20 * SECOND);
    assert!(
        site.members[2].local().is_traffic_disabled,
        "a node with a retired key serves after an outage"
    );
}

#[test]
fn node_with_connections_and_a_retired_key_exits_only_when_they_have_ended() {
    let mut site = start_site_with_retired_key(30 * SECOND);
    site.stopped.extend([0, 1, ROUTER]);
    site.run_for(3 * SECOND);
    site.members[2].set_load(1);
    site.stopped.clear();
    site.run_until(2 * SECOND, |site| {
        site.members[2].local().is_traffic_disabled
    });
    site.run_while_asserting(5 * SECOND, |site| !site.members[2].has_rejected_keys());
    site.members[2].set_load(0);
    site.run_until(SECOND, |site| site.members[2].has_rejected_keys());
}

#[test]
fn members_that_start_together_reject_incompatible_keys() {
    let mut site = start_site_with_retired_key(Duration::ZERO);
    site.run_for(20 * SECOND);
    assert!(
        site.members[2].has_rejected_keys(),
        "a node that started with the site keeps its incompatible key"
    );
}

#[test]
fn only_the_minority_exits_when_members_start_together_with_incompatible_keys() {
    for (router_count, stale_index, interval_ms) in (0..2)
        .flat_map(|count| (0..3).map(move |index| (count, index)))
        .flat_map(|(count, index)| [0, 3, 150, 700].map(|interval| (count, index, interval)))
    {
        let mut site = VirtualSite::start(3, router_count, Duration::ZERO);
        site.stopped.extend(0..3 + router_count);
        for index in 0..3 + router_count {
            site.start_member(index, site.members[index].local().role);
            set_keys(&mut site, index, [1 + u32::from(index != stale_index), 0]);
            site.run_for(Duration::from_millis(interval_ms));
        }
        site.run_for(3 * SECOND);
        for (index, node) in site.members[..3].iter().enumerate() {
            assert_eq!(
                [node.has_rejected_keys(), node.local().is_traffic_disabled],
                [index == stale_index; 2],
                "node {index} of {router_count}, {stale_index}, {interval_ms}"
            );
        }
    }
}

/// The site has never heard of the node, so no member contacts it unasked.
#[test]
fn node_with_a_retired_site_key_takes_no_traffic_until_it_has_the_current_one() {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    site.run_for(3 * SECOND);
    site.start_member(4, Role::Node(ServerId(4)));
    site.members[4].set_keyring(create_site_keyring(1, &[]));
    site.run_while_asserting(10 * SECOND, |site| {
        let node = &site.members[4];
        let is_fit = |index: usize| !site.members[index].local().is_traffic_disabled;
        (node.join_status() == JoinStatus::Joining || !is_fit(4)) && (0..3).all(is_fit)
    });
    site.members[4].set_keyring(create_site_keyring(0, &[]));
    site.run_until(2 * SECOND, |site| {
        (site.get_entry(ROUTER, 4)).is_some_and(|node| node.state == MemberState::Serving)
    });
}

#[test]
fn disabled_node_with_a_retired_site_key_lets_its_only_peer_restart() {
    let mut site = VirtualSite::start(2, 0, Duration::ZERO);
    site.seed_count = 2;
    site.run_for(3 * SECOND);
    restart_node(&mut site, 1);
    site.members[1].set_keyring(create_site_keyring(1, &[]));
    site.run_for(SECOND);
    restart_node(&mut site, 0);
    site.run_while_asserting(10 * SECOND, |site| {
        !site.members[0].local().is_traffic_disabled && site.members[1].local().is_traffic_disabled
    });
}

/// Starts node 1 with the site key `local_id`, beside seeds that have `seed_id`.
fn start_node_beside_foreign_seeds(node_count: usize, local_id: u8, seed_id: u8) -> VirtualSite {
    let mut site = VirtualSite::start(node_count, 0, Duration::ZERO);
    (site.members.iter_mut()).for_each(|it| it.set_keyring(create_site_keyring(seed_id, &[])));
    site.run_for(3 * SECOND);
    site.seed_count = node_count;
    restart_node(&mut site, 1);
    site.members[1].set_keyring(create_site_keyring(local_id, &[]));
    site.run_until(SECOND, |site| site.members[1].local().is_traffic_disabled);
    site.run_while_asserting(10 * SECOND, |site| {
        site.members[1].local().is_traffic_disabled
    });
    site
}

#[test]
fn node_serves_once_its_seed_with_a_retired_site_key_has_stopped() {
    for (local_id, seed_id) in [(1, 0), (0, 6), (5, 0)] {
        let mut site = start_node_beside_foreign_seeds(2, local_id, seed_id);
        site.stopped.insert(0);
        site.run_until(4 * SECOND, |site| {
            !site.members[1].local().is_traffic_disabled
        });
        site.start_member(0, Role::Node(ServerId(0)));
        site.members[0].set_keyring(create_site_keyring(seed_id, &[]));
        site.run_while_asserting(10 * SECOND, |site| {
            !site.members[1].local().is_traffic_disabled
        });
        assert!(site.members[0].local().is_traffic_disabled);
    }
}

#[test]
fn node_that_has_missed_a_rotation_stays_disabled_while_its_only_peer_reboots() {
    let mut site = start_node_beside_foreign_seeds(2, 0, 1);
    site.stopped.insert(0);
    site.run_while_asserting(30 * SECOND, |site| {
        site.members[1].local().is_traffic_disabled
    });
    site.start_member(0, Role::Node(ServerId(0)));
    site.members[0].set_keyring(create_site_keyring(1, &[]));
    site.run_while_asserting(10 * SECOND, |site| {
        !site.members[0].local().is_traffic_disabled
    });
}

#[test]
fn node_that_foreign_seeds_outnumber_is_traffic_disabled_again_after_their_outage() {
    let mut site = start_node_beside_foreign_seeds(3, 0, 4);
    site.stopped.extend([0, 2]);
    site.run_until(4 * SECOND, |site| {
        !site.members[1].local().is_traffic_disabled
    });
    site.members[1].set_load(1);
    site.stopped.clear();
    site.run_until(SECOND, |site| site.members[1].local().is_traffic_disabled);
}

/// The seed keeps addressing the earlier process, and those heartbeats are unreadable.
#[test]
fn node_that_restarts_while_its_seed_cannot_hear_it_takes_traffic() {
    for delay_ms in [0, 150, 2_000, 20_000] {
        let mut site = VirtualSite::start(2, 0, Duration::ZERO);
        site.seed_count = 2;
        site.run_for(3 * SECOND);
        site.cut_links.insert((1, 0));
        site.run_for(Duration::from_millis(delay_ms));
        restart_node(&mut site, 1);
        site.run_while_asserting(10 * SECOND, |site| {
            let node = &site.members[1];
            node.join_status() == JoinStatus::Joining || !node.local().is_traffic_disabled
        });
        assert_eq!(site.members[1].join_status(), JoinStatus::Joined);
    }
}

/// Loads the site keys 0 and 1, of which `active_id` is active, with fingerprints as a process has them.
fn load_both_site_keys(member: &mut Membership, active_id: u8) {
    let fingerprints = [10, 11];
    let keyring = Arc::unwrap_or_clone(create_site_keyring(active_id, &[1 - active_id]));
    member.set_keyring(Arc::new(
        keyring.with_compatible_fingerprints(fingerprints.into()),
    ));
    member.set_keyring_fingerprints(KeyringFingerprints {
        site_keys: fingerprints[usize::from(active_id)],
        ..KeyringFingerprints::default()
    });
}

#[test]
fn node_that_restarts_unheard_during_a_key_activation_takes_traffic() {
    for (seed_id, local_id) in [(0, 1), (1, 0)] {
        let mut site = VirtualSite::start(2, 0, Duration::ZERO);
        site.seed_count = 2;
        (site.members.iter_mut()).for_each(|it| load_both_site_keys(it, seed_id));
        site.run_for(3 * SECOND);
        site.cut_links.insert((1, 0));
        restart_node(&mut site, 1);
        load_both_site_keys(&mut site.members[1], local_id);
        site.run_for(2 * SECOND);
        let is_traffic_disabled = site.members[1].local().is_traffic_disabled;
        assert!(!is_traffic_disabled, "the node with valid keys is disabled");
    }
}

/// As when the interim node of a second upgrade has another keyring.
#[test]
fn new_node_takes_traffic_when_a_seed_that_it_has_heard_returns_with_other_site_keys() {
    for seed_key_id in [1, 7] {
        let mut site = VirtualSite::start(2, 0, Duration::ZERO);
        site.seed_count = 2;
        restart_node(&mut site, 1);
        site.run_for(SECOND / 5);
        site.stopped.insert(0);
        site.run_for(SECOND);
        site.start_member(0, Role::Node(ServerId(0)));
        site.members[0].set_keyring(create_site_keyring(seed_key_id, &[]));
        site.run_while_asserting(10 * SECOND, |site| {
            !site.members[1].local().is_traffic_disabled
        });
        assert!(site.members[0].local().is_traffic_disabled);
    }
}

/// It can read the seed's discovery messages, but the seed cannot read it.
#[test]
fn node_that_restarts_with_a_retired_active_key_and_the_current_one_is_traffic_disabled() {
    let mut site = VirtualSite::start(2, 0, Duration::ZERO);
    (site.members.iter_mut()).for_each(|it| it.set_keyring(create_site_keyring(1, &[])));
    site.run_for(3 * SECOND);
    restart_node(&mut site, 1);
    site.members[1].set_keyring(create_site_keyring(0, &[1]));
    site.run_until(SECOND, |site| site.members[1].local().is_traffic_disabled);
    site.run_while_asserting(10 * SECOND, |site| {
        site.members[1].local().is_traffic_disabled
    });
}

#[test]
fn newer_site_key_serves_if_two_nodes_start_together() {
    let mut site = VirtualSite::start(2, 0, Duration::ZERO);
    site.seed_count = 2;
    for index in 0..2 {
        restart_node(&mut site, index);
        site.members[index].set_keyring(create_site_keyring(index as u8, &[]));
    }
    site.run_for(5 * SECOND);
    site.run_while_asserting(10 * SECOND, |site| {
        site.members[0].local().is_traffic_disabled && !site.members[1].local().is_traffic_disabled
    });
}

#[test]
fn duplicate_takes_no_traffic_if_no_other_node_serves() {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    (0..2).for_each(|index| site.members[index].set_state(MemberState::Cordoned));
    site.stopped.insert(2);
    site.start_member(DUPLICATE, Role::Node(ServerId(2)));
    site.run_for(7 * SECOND);
    assert!(
        !is_duplicate_serving(&site),
        "the duplicate of the only node takes traffic"
    );
    site.stopped.extend([0, 1]);
    site.run_while_asserting(60 * SECOND, |site| !is_duplicate_serving(site));
    (site.members[DUPLICATE].declare_dead(site.now, ServerId(2), false)).unwrap();
    site.run_until(SECOND, is_duplicate_serving);
}

/// It has the same inputs as the first node of a new site.
#[test]
#[should_panic(expected = "the duplicate of a paused node takes traffic")]
fn known_issue_duplicate_takes_traffic_if_no_other_member_runs() {
    let mut site = VirtualSite::start(1, 0, Duration::ZERO);
    site.stopped.insert(0);
    site.start_member(1, Role::Node(ServerId(0)));
    site.run_for(7 * SECOND);
    assert!(
        site.members[1].local().is_traffic_disabled,
        "the duplicate of a paused node takes traffic"
    );
}

/// Nothing shows which of the two has the site's keys, so neither exits.
#[test]
fn tie_of_two_new_nodes_with_incompatible_keys_disables_one() {
    let mut site = VirtualSite::start(2, 0, Duration::ZERO);
    restart_node(&mut site, 1);
    (0..2).for_each(|index| set_keys(&mut site, index, [index as u32 + 1, 0]));
    site.run_for(20 * SECOND);
    assert!(
        site.members.iter().any(|it| it.local().is_traffic_disabled),
        "two nodes with incompatible keys both serve"
    );
    assert!(!site.members[0].local().is_traffic_disabled && !site.members[1].has_rejected_keys());
    site.stopped.insert(0);
    site.run_until(2 * SECOND, |site| {
        !site.members[1].local().is_traffic_disabled
    });
}
