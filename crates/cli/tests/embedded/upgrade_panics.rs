//! Panics that close connections while a drain of an upgrade in place is in progress.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use quic_handoff::Error;
use quic_handoff::admin::{DrainPhase, ProcessStatus};

use crate::support::{Controls, Site, TIMEOUT, wait_until};

/// Two panics are then enough to show a broken application.
const CLIENT_COUNT: usize = 20;
const NEW_NODE_LOSS: &str =
    "panics of the new process's application closed 2 connections on the new node";

#[test]
fn panics_on_the_interim_node_cancel_the_handover() {
    let mut site = start_site(2);
    let clients = site.connect_clients(0, CLIENT_COUNT);
    let controls = create_gated_controls();
    let upgrade = site.start_upgrade({
        let controls = controls.clone();
        move |_| controls.clone()
    });
    // The old node then learns nothing of their closes.
    admit_connections_until(&controls, || {
        (site.get_status(0).drain).is_some_and(|it| it.confirmed >= 2 && it.unconfirmed == 0)
    });
    close_two_connections(&controls);
    wait_until(|| upgrade.is_finished());
    let result = upgrade.join().unwrap();
    assert!(
        matches!(&result, Err(Error::LossyTakeover(reason)) if reason.contains("closed 2 connections")),
        "{result:?}"
    );
    let status = site.get_status(0);
    assert_eq!(status.drain.unwrap().phase, DrainPhase::Cancelled);
    assert_eq!(clients.stop().unwrap().lost_count, 2);
}

#[test]
fn panics_on_the_new_node_send_the_remaining_connections_to_other_nodes() {
    let mut site = start_site(2);
    let clients = site.connect_clients(0, CLIENT_COUNT);
    let controls = create_gated_controls();
    let upgrade = start_upgrade_with_new_node(&mut site, controls.clone());
    close_two_connections(&controls);
    let process = wait_for_takeover(&site);
    assert_eq!(process.takeover_losses, [NEW_NODE_LOSS]);
    assert!(process.takeover_failure.unwrap().contains("other nodes"));
    assert!(site.get_status(1).connections > 0);
    assert_eq!(clients.stop().unwrap().lost_count, 2);
    stop_new_node(&controls, upgrade);
}

#[test]
fn upgrade_of_the_only_node_completes_and_reports_panics_on_the_new_node() {
    let mut site = start_site(1);
    let clients = site.connect_clients(0, CLIENT_COUNT);
    let controls = create_gated_controls();
    let upgrade = start_upgrade_with_new_node(&mut site, controls.clone());
    close_two_connections(&controls);
    set_restore_budget(&controls, u64::MAX);
    assert_eq!(wait_for_takeover(&site).takeover_losses, [NEW_NODE_LOSS]);
    assert_eq!(site.get_status(0).connections, CLIENT_COUNT as u64 - 2);
    assert_eq!(clients.stop().unwrap().lost_count, 2);
    stop_new_node(&controls, upgrade);
}

#[test]
fn panics_on_the_interim_node_and_the_new_node_count_together() {
    assert_eq!(
        list_losses_after_panics(1, 1),
        ["panics of the new process's application closed 2 connections"]
    );
}

#[test]
#[should_panic(expected = "the upgrade has not reported the closed connection")]
fn known_issue_upgrade_reports_no_panics_below_an_eighth_of_the_connections() {
    assert!(
        !list_losses_after_panics(0, 1).is_empty(),
        "the upgrade has not reported the closed connection"
    );
}

/// Upgrades the only node, while that many activations panic on the interim node and the new one.
fn list_losses_after_panics(interim_count: u64, new_count: u64) -> Vec<String> {
    let mut site = start_site(1);
    let clients = site.connect_clients(0, CLIENT_COUNT);
    let [interim_controls, controls] = [interim_count, new_count].map(|count| {
        Arc::new(Controls {
            panicking_activations: 0..count,
            ..Controls::default()
        })
    });
    let (node_id, new_controls) = (site.get_status(0).server_id, controls.clone());
    let incarnation = site.get_status(0).incarnation;
    let upgrade = site.start_upgrade(move |server_id| match server_id == node_id {
        true => new_controls.clone(),
        false => interim_controls.clone(),
    });
    wait_until(|| controls.activation_count.load(Ordering::Relaxed) > 0);
    let losses = wait_for_takeover(&site).takeover_losses;
    assert_ne!(site.get_status(0).incarnation, incarnation);
    drop(clients);
    stop_new_node(&controls, upgrade);
    losses
}

/// No drain of this site times out before the test does.
fn start_site(node_count: usize) -> Site {
    Site::start(node_count, 1, |config| config.drain.timeout = 2 * TIMEOUT)
}

/// Their node refuses all but two connections, which keeps a drain to it in progress.
fn create_gated_controls() -> Arc<Controls> {
    Arc::new(Controls {
        restore_budget: Some(2.into()),
        ..Controls::default()
    })
}

fn set_restore_budget(controls: &Controls, count: u64) {
    (controls.restore_budget.as_ref().unwrap()).store(count, Ordering::Relaxed);
}

/// Admits two more connections each second, because a busy source can abort or recall a handoff.
fn admit_connections_until(controls: &Controls, mut is_done: impl FnMut() -> bool) {
    let mut admission_time = Instant::now();
    wait_until(|| {
        if admission_time.elapsed() >= Duration::from_secs(1) {
            admission_time = Instant::now();
            set_restore_budget(controls, 2);
        }
        is_done()
    });
}

fn close_two_connections(controls: &Controls) {
    let get_method = || controls.panicking_method.lock().unwrap();
    for _ in 0..2 {
        *get_method() = Some("handle_event");
        admit_connections_until(controls, || get_method().is_none());
    }
}

/// The interim node is healthy.
fn start_upgrade_with_new_node(
    site: &mut Site,
    controls: Arc<Controls>,
) -> JoinHandle<Result<(), Error>> {
    let node_id = site.get_status(0).server_id;
    site.start_upgrade(move |server_id| match server_id == node_id {
        true => controls.clone(),
        false => Arc::default(),
    })
}

fn wait_for_takeover(site: &Site) -> ProcessStatus {
    let get_process = || site.get_status(0).process.unwrap();
    wait_until(|| !get_process().is_taking_over);
    get_process()
}

/// A signal would stop the nodes of other tests too.
fn stop_new_node(controls: &Controls, upgrade: JoinHandle<Result<(), Error>>) {
    *controls.panicking_method.lock().unwrap() = Some("poll");
    wait_until(|| upgrade.is_finished());
    assert!(matches!(upgrade.join().unwrap(), Err(Error::Panic(_))));
}
