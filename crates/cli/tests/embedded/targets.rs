//! Targets whose application differs from the source's.

use std::sync::atomic::Ordering;

use quic_handoff::ServerId;
use quic_handoff::admin::{DrainOptions, DrainPhase, Request, Response};

use crate::support::{Controls, Site};

const CLIENT_COUNT: usize = 40;

/// Asserts that the dry run and the drain refuse node 2 for `reason`, and that no client notices.
fn assert_refusal(site: &Site, reason: &str) {
    let clients = site.connect_clients(0, CLIENT_COUNT);
    let Response::Plan(plan) = site.send_request(0, Request::PlanDrain(DrainOptions::default()))
    else {
        panic!("the dry run has failed");
    };
    assert!(plan.rejected_targets[0].reason.contains(reason), "{plan:?}");
    let progress = site.drain(0);
    assert_eq!((progress.phase, progress.aborted), (DrainPhase::Refused, 0));
    assert_eq!(progress.reasons, plan.reasons);
    clients.stop().unwrap().check_connections().unwrap();
}

#[test]
fn target_without_the_clients_protocol_is_refused() {
    let site = Site::start_with_controls(
        2,
        1,
        |_| {},
        |index| Controls {
            protocol: (index == 1).then_some(b"other/1"),
            ..Controls::default()
        },
    );
    assert_refusal(&site, "does not serve the ALPN protocol");
}

#[test]
fn target_that_cannot_meet_an_applications_dependency_is_refused() {
    let site = Site::start_with_controls(
        2,
        2,
        |_| {},
        |index| Controls {
            database: Some(["east", "west"][index]),
            ..Controls::default()
        },
    );
    assert_refusal(&site, "no link to the database east");
}

/// The first arrivals are those with a login in progress, which the application then refuses.
#[test]
fn refused_logins_do_not_fail_a_target() {
    const REFUSED_COUNT: u64 = 10;
    let create_controls = |index| Controls {
        closing_activations: 0..REFUSED_COUNT * index as u64,
        ..Controls::default()
    };
    let site = Site::start_with_controls(2, 1, |_| {}, create_controls);
    let clients = site.connect_clients(0, CLIENT_COUNT);
    let progress = site.drain(0);
    assert!(
        progress.failed_targets.is_empty() && !progress.has_losses(),
        "{progress:?}"
    );
    assert_eq!(clients.stop().unwrap().lost_count, REFUSED_COUNT);
}

#[test]
fn drain_stops_using_a_target_that_closes_its_connections_on_arrival() {
    let site = Site::start(3, 1, |_| {});
    let clients = site.connect_clients(0, 200);
    site.nodes[1]
        .1
        .closes_on_activation
        .store(true, Ordering::Relaxed);
    // Otherwise the other target can take every connection while this one's link is being set up.
    let options = DrainOptions {
        preferred_targets: vec![ServerId(2)],
        ..DrainOptions::default()
    };
    let progress = site.drain_with_options(0, &options);
    assert!(
        matches!(&progress.failed_targets[..], [target] if target.reason.contains("closed")),
        "{progress:?}"
    );
    assert!((1..=32).contains(&progress.unrecovered), "{progress:?}");
    assert_eq!(clients.stop().unwrap().lost_count, progress.unrecovered);
}
