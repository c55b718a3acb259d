//! Join tokens, the allocation of server IDs, and removals.

use std::collections::BTreeSet;

use quic_handoff_membership::{Change, FIRST_ALLOCATED_ID, MAX_TOKEN_COUNT, Refusal, Token};
use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::ServerId;

use crate::deaths::SECOND;
use crate::registry::{find_leader, has_converged, start_site};
use crate::virtual_site::{VirtualSite, get_address};

type Outcome = Result<Option<ServerId>, Refusal>;

fn create_token(id: u64, remaining_uses: u32) -> Change {
    Change::create_token(Token {
        id,
        expiry: 1,
        remaining_uses,
        wrapping_key: vec![1; 32],
    })
}

fn admit_node(token_id: u64, attempt_id: u64) -> Change {
    Change::admit_member(token_id, attempt_id, get_address(900))
}

/// Requests each change at its member at once, and returns each one's first outcome.
fn apply_changes(site: &mut VirtualSite, changes: &[(usize, Change)]) -> Vec<Outcome> {
    let (start_time, mut outcomes) = (site.now, vec![None; changes.len()]);
    for (index, change) in changes {
        (site.members[*index].registry_mut()).request_change(start_time, change);
    }
    while outcomes.contains(&None) {
        assert!(site.now < start_time + 10 * SECOND, "{outcomes:?}");
        site.run_step();
        for (outcome, (index, change)) in outcomes.iter_mut().zip(changes) {
            *outcome = outcome.or(site.members[*index]
                .registry()
                .get_outcome(change, start_time));
        }
    }
    outcomes.into_iter().flatten().collect()
}

fn apply_change(site: &mut VirtualSite, index: usize, change: Change) -> Outcome {
    apply_changes(site, &[(index, change)])[0]
}

#[test]
fn simultaneous_joins_get_distinct_ids_and_no_more_than_the_uses_while_the_leader_fails() {
    for failure_step in [0, 1, 2, 5, 50, 100, 101, 102] {
        let mut site = start_site(8, 0);
        apply_change(&mut site, 0, create_token(1, 150)).unwrap();
        let leader = find_leader(&site, 0).unwrap();
        let requesters = (0..8).filter(|&index| index != leader).cycle();
        let changes = Vec::from_iter(requesters.zip((0..200).map(|id| admit_node(1, id))));
        for (index, change) in &changes {
            (site.members[*index].registry_mut()).request_change(site.now, change);
        }
        (0..failure_step).for_each(|_| site.run_step());
        site.stopped.extend([leader]);
        let outcomes = apply_changes(&mut site, &changes);
        let ids = BTreeSet::from_iter(outcomes.iter().flatten().flatten().map(|id| id.0));
        assert_eq!(ids, (FIRST_ALLOCATED_ID..).take(150).collect());
        let refusals = outcomes
            .iter()
            .filter(|it| **it == Err(Refusal::UsedUpToken));
        assert_eq!(refusals.count(), 50);
    }
}

#[test]
fn repeated_attempt_at_another_node_gets_the_same_id_until_the_token_is_deleted() {
    let mut site = start_site(7, 0);
    apply_change(&mut site, 0, create_token(1, 1)).unwrap();
    // The copy of this member does not have the token yet.
    let outcome = apply_change(&mut site, 6, admit_node(1, 7));
    assert_eq!(outcome, Ok(Some(ServerId(FIRST_ALLOCATED_ID))));
    assert_eq!(apply_change(&mut site, 5, admit_node(1, 7)), outcome);
    apply_change(&mut site, 0, Change::delete_token(1)).unwrap();
    // A delayed copy of the first request restores nothing.
    apply_change(&mut site, 0, create_token(1, 1)).unwrap();
    let outcome = apply_change(&mut site, 4, admit_node(1, 7));
    assert_eq!(outcome, Err(Refusal::UnknownToken));
}

#[test]
fn allocation_skips_the_ids_of_live_and_of_removed_nodes() {
    let mut site = start_site(3, 0);
    apply_change(&mut site, 0, create_token(1, 2)).unwrap();
    apply_change(&mut site, 0, admit_node(1, 1)).unwrap();
    let get_role = |offset| Role::Node(ServerId(FIRST_ALLOCATED_ID + offset));
    site.start_member(3, get_role(1));
    site.run_until(3 * SECOND, has_converged);
    apply_change(&mut site, 0, Change::remove_member(get_role(2), None)).unwrap();
    let outcome = apply_change(&mut site, 1, admit_node(1, 2));
    assert_eq!(outcome, Ok(get_role(3).server_id()));
}

#[test]
fn registry_refuses_a_token_beyond_its_limit() {
    let mut site = start_site(1, 0);
    let changes = Vec::from_iter((0..=MAX_TOKEN_COUNT as u64).map(|id| (0, create_token(id, 1))));
    let mut outcomes = apply_changes(&mut site, &changes);
    assert_eq!(outcomes.pop(), Some(Err(Refusal::TooManyTokens)));
    assert!(outcomes.iter().all(Result::is_ok));
}

#[test]
fn node_is_removed_only_once_it_has_drained_and_gets_no_client_after_a_restart() {
    let mut site = start_site(3, 1);
    let role = site.members[2].local().role;
    let (change, start_time) = (Change::remove_member(role, Some(get_address(2))), site.now);
    (site.members[0].registry_mut()).request_change(start_time, &change);
    let is_removed = |site: &VirtualSite, index: usize| {
        (site.members[index].registry()).is_node_removed(role.server_id().unwrap())
    };
    site.run_while_asserting(3 * SECOND, |site| !is_removed(site, 0));
    site.members[2].set_state(MemberState::Drained);
    site.run_until(3 * SECOND, |site| (0..4).all(|it| is_removed(site, it)));
    site.stopped.extend([2]);
    site.run_for(3 * SECOND);
    assert!(site.members[0].list_departures(site.now).is_empty());

    site.start_member(2, role);
    site.run_while_asserting(3 * SECOND, |site| {
        (site.get_entry(3, 2)).is_none_or(|it| it.state != MemberState::Serving)
    });
    assert!(site.get_entry(3, 2).is_some() && is_removed(&site, 2));
}

#[test]
fn removed_router_is_not_silent_and_may_join_again() {
    let mut site = start_site(2, 2);
    site.stopped.extend([3]);
    let count_silent = |site: &VirtualSite| site.members[0].list_silent_routers().count();
    site.run_until(10 * SECOND, |site| count_silent(site) == 1);
    let change = Change::remove_member(Role::Router, Some(get_address(3)));
    apply_change(&mut site, 0, change).unwrap();
    assert_eq!(count_silent(&site), 0);
    site.start_member(3, Role::Router);
    site.run_until(3 * SECOND, |site| site.members[3].is_local_router_removed());

    apply_change(&mut site, 0, create_token(1, 1)).unwrap();
    apply_change(&mut site, 0, Change::admit_member(1, 1, get_address(3))).unwrap();
    site.start_member(3, Role::Router);
    site.run_while_asserting(3 * SECOND, |site| {
        !site.members[3].is_local_router_removed()
    });
}
