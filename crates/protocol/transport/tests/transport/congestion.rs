//! Goodput and delay on paths with a bottleneck, reordering, loss and congestion marks.

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, EcnState};
use quic_handoff_transport::RecoveryConfig;
use quic_handoff_types::Ecn;

use crate::bottleneck::{Network, Path};

const PATH: Path = Path::new(20.0, 40);
const SECOND: Duration = Duration::from_secs(1);

fn start_download(path: Path) -> Network {
    Network::start_downloads(path, &[RecoveryConfig::default()], 1)
}

fn inspect_recovery(network: &mut Network) -> snapshot::Recovery {
    let pair = &mut network.flows[0].pair;
    let now = pair.server.node.create_context(pair.elapsed).now;
    pair.server.connection().inspect(now).recovery.unwrap()
}

#[track_caller]
fn check_share(network: &mut Network, min_share: f64) {
    let share = network.run_for(3 * SECOND).shares[0];
    assert!(share >= min_share, "goodput is {share:.2} of the rate");
}

#[test]
fn late_packets_do_not_slow_a_download() {
    for (percent, millis) in [(0.5, 4), (2.0, 3), (2.0, 15), (30.0, 8)] {
        let mut network = start_download(PATH.with_late_packets(percent, millis));
        network.run_for(SECOND);
        check_share(&mut network, 0.9);
    }
}

#[test]
fn raised_loss_thresholds_move_and_expire() {
    let mut network = start_download(PATH.with_late_packets(2.0, 15));
    network.run_for(SECOND);
    let before = inspect_recovery(&mut network);
    assert!(
        before
            .loss_history
            .as_ref()
            .unwrap()
            .reordering_delay_micros
            > 15_000
    );
    network.flows[0].pair.hand_off();
    let after = inspect_recovery(&mut network);
    assert_eq!(after.loss_history, before.loss_history);
    network.set_path(PATH.with_loss(5.0));
    network.run_for(5 * SECOND);
    let history = inspect_recovery(&mut network).loss_history;
    assert_eq!(history.unwrap_or_default().reordering_delay_micros, 0);
}

#[test]
fn slow_start_ends_before_a_deep_queue_overflows() {
    let report = start_download(PATH.with_queue(1000)).run_for(4 * SECOND);
    assert_eq!(report.overflow_fraction, 0.0);
    assert!(report.shares[0] > 0.85, "{:?}", report.shares);
}

#[test]
fn marking_stops_on_a_path_that_marks_every_packet() {
    for clean_duration in [Duration::ZERO, SECOND] {
        let mut network = start_download(PATH);
        if !clean_duration.is_zero() {
            network.run_for(clean_duration);
        }
        network.flows[0].pair.link.remark_ecn = |ecn| match ecn {
            Ecn::NotEct => ecn,
            _ => Ecn::Ce,
        };
        network.run_for(SECOND);
        check_share(&mut network, 0.9);
        let state = inspect_recovery(&mut network).ecn.unwrap().state();
        assert_eq!(state, EcnState::Disabled);
    }
}

#[test]
fn marking_continues_through_a_queue_that_marks() {
    let mut network = start_download(PATH.with_queue(1000).with_marking(10));
    network.run_for(SECOND);
    let report = network.run_for(3 * SECOND);
    assert_eq!(report.overflow_fraction, 0.0);
    assert!(report.shares[0] > 0.85, "{:?}", report.shares);
    assert!(report.get_datagram_rtt(99) < 2 * PATH.rtt);
}

#[test]
fn download_fills_a_path_with_pauses_or_a_small_queue() {
    for (path, min_share) in [
        (PATH.with_pauses(100, 1000), 0.75),
        (PATH.with_pauses(19, 20), 0.75),
        (PATH.with_packet_queue(6), 0.6),
    ] {
        let mut network = start_download(path);
        network.run_for(SECOND);
        check_share(&mut network, min_share);
    }
}
