//! Which of the application's methods a node calls, and what their panics do.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use quic_handoff::Error;
use quic_handoff::admin::{DrainPhase, NodeState, Request, Response};

use crate::support::{Controls, Site, wait_until};

#[test]
fn inspection_neither_freezes_nor_activates() {
    let site = Site::start(1, 1, |_| {});
    let clients = site.connect_clients(0, 1);
    let Response::Connections(keys) = site.send_request(0, Request::ListConnections { limit: 1 })
    else {
        panic!("the node did not list its connections");
    };
    let Response::Connection(Some(description)) =
        site.send_request(0, Request::InspectConnection { key: keys[0] })
    else {
        panic!("the node did not describe connection {}", keys[0]);
    };
    assert!(description["snapshot"]["transport"]["recovery"].is_object());
    assert_eq!(
        site.nodes[0].1.handoff_call_count.load(Ordering::Relaxed),
        0
    );
    clients.stop().unwrap().check_connections().unwrap();
}

#[test]
fn panic_in_any_method_is_counted_and_closes_at_most_its_connection() {
    for (method, node_index, counter, closed_count) in [
        ("accept", 0, "closed_connections.panic", 1),
        ("can_freeze", 0, "closed_connections.panic", 1),
        ("estimate_state_size", 0, "closed_connections.panic", 1),
        ("save", 0, "closed_connections.panic", 1),
        ("remove", 0, "application_panics", 0),
        ("restore", 1, "application_panics", 0),
        ("activate", 1, "closed_connections.panic", 1),
    ] {
        let site = Site::start(2, 1, |_| {});
        *site.nodes[node_index].1.panicking_method.lock().unwrap() = Some(method);
        let clients = site.connect_clients(0, 5);
        assert_eq!(site.drain(0).phase, DrainPhase::SafeToStop, "{method}");
        assert_eq!(site.get_status(node_index).counters[counter], 1, "{method}");
        assert_eq!(site.get_status(1).connections, 5 - closed_count, "{method}");
        let report = clients.stop().unwrap();
        let failure_count = report.lost_count + report.connect_failure_count;
        assert_eq!(failure_count, closed_count, "{method}");
    }
}

#[test]
fn panic_outside_any_connection_drains_the_node_before_it_stops() {
    check_drain_after_panic(&["poll", "flush"]);
}

#[test]
fn panic_in_a_status_method_drains_the_node_before_it_stops() {
    check_drain_after_panic(&["report_metrics", "is_idle"]);
}

#[test]
fn panic_in_a_planning_method_drains_the_node_before_it_stops() {
    check_drain_after_panic(&["list_dependencies", "next_batch_time"]);
}

#[test]
fn panic_in_wake_descriptor_drains_the_node_before_it_stops() {
    check_drain_after_panic(&["wake_descriptor"]);
}

#[test]
fn panic_in_a_reload_fails_only_that_reload() {
    for method in ["reload", "settings_reloader"] {
        let site = Site::start(1, 1, |_| {});
        let (node, controls) = &site.nodes[0];
        *controls.panicking_method.lock().unwrap() = Some(method);
        let error = node.handle().reload_config().unwrap_err();
        assert!(error.to_string().contains("panicked"), "{method}: {error}");
        node.handle().reload_config().unwrap();
        let status = site.get_status(0);
        assert_eq!(status.counters["failed_reloads"], 1, "{method}");
        assert!(status.drain.is_none(), "{method}");
    }
}

#[test]
fn upgrade_to_a_build_that_panics_with_connections_is_undone() {
    for (method, state) in [
        ("poll", NodeState::Serving),
        ("report_metrics", NodeState::Cordoned),
    ] {
        let mut site = Site::start(1, 1, |_| {});
        let clients = site.connect_clients(0, 5);
        if state == NodeState::Cordoned {
            site.cluster.cordon(0).unwrap();
        }
        let controls = Arc::new(Controls {
            panicking_method_after_restore: Some(method),
            ..Controls::default()
        });
        expect_undone_upgrade(&mut site, controls);
        wait_until(|| site.get_status(0).state == state);
        assert_eq!(site.get_status(0).connections, 5, "{method}");
        clients.stop().unwrap().check_connections().unwrap();
    }
}

#[test]
fn build_that_panics_at_its_start_gets_no_connection() {
    let mut site = Site::start(1, 1, |_| {});
    let clients = site.connect_clients(0, 5);
    let controls = Arc::new(Controls {
        panicking_method: Some("poll").into(),
        ..Controls::default()
    });
    expect_undone_upgrade(&mut site, controls.clone());
    assert_eq!(controls.handoff_call_count.load(Ordering::Relaxed), 0);
    clients.stop().unwrap().check_connections().unwrap();
}

#[test]
fn upgrade_to_a_build_that_closes_every_connection_is_undone_and_reports_them() {
    let mut site = Site::start(2, 1, |_| {});
    let _clients = site.connect_clients(0, 5);
    let controls = Arc::new(Controls {
        closes_on_activation: true.into(),
        ..Controls::default()
    });
    let result = run_upgrade(&mut site, controls);
    assert!(
        matches!(&result, Err(Error::LossyTakeover(reason)) if reason.contains("5 connections")),
        "{result:?}"
    );
    wait_until(|| site.get_status(0).is_ready);
}

#[test]
fn upgrade_to_a_build_that_panics_for_some_connections_is_undone_and_reports_them() {
    let mut site = Site::start(2, 1, |_| {});
    let clients = site.connect_clients(0, 10);
    let controls = Arc::new(Controls {
        // The old node may recall the other 8 connections and move them again.
        panicking_activations: 8..10,
        ..Controls::default()
    });
    let result = run_upgrade(&mut site, controls);
    assert!(
        matches!(&result, Err(Error::LossyTakeover(reason)) if reason.contains("2 connections")),
        "{result:?}"
    );
    assert_eq!(clients.stop().unwrap().lost_count, 2);
}

fn expect_undone_upgrade(site: &mut Site, controls: Arc<Controls>) {
    let result = run_upgrade(site, controls);
    assert!(
        matches!(&result, Err(Error::Takeover(reason)) if reason.contains("panicked")),
        "{result:?}"
    );
}

/// Upgrades the first node to an application with `controls`, and waits until that has ended.
fn run_upgrade(site: &mut Site, controls: Arc<Controls>) -> Result<(), Error> {
    let upgrade = site.start_upgrade(move |_| controls.clone());
    wait_until(|| upgrade.is_finished());
    upgrade.join().unwrap()
}

fn check_drain_after_panic(methods: &[&'static str]) {
    for &method in methods {
        let mut site = Site::start(2, 1, |_| {});
        let clients = site.connect_clients(0, 5);
        let (node, controls) = site.nodes.remove(0);
        *controls.panicking_method.lock().unwrap() = Some(method);
        let error = node.wait().unwrap_err();
        assert_eq!(error.to_string(), "the worker thread panicked");
        assert_eq!(site.get_status(1).connections, 5, "{method}");
        clients.stop().unwrap().check_connections().unwrap();
    }
}
