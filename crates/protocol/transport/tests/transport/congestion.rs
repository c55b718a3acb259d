//! Goodput, delay and fairness on paths with a bottleneck, reordering, loss and congestion marks.

use std::collections::BTreeSet;
use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, EcnState};
use quic_handoff_transport::CongestionController::{self, Bbr, Cubic};
use quic_handoff_types::Ecn;

use crate::bottleneck::{Network, Path};
use crate::server::echo;

const PATH: Path = Path::new(20.0, 40);
const SECOND: Duration = Duration::from_secs(1);

/// A download that has run for a second.
fn start_download(path: Path, controller: CongestionController) -> Network {
    let mut network = Network::start_downloads(path, &[controller], 1);
    network.run_for(SECOND);
    network
}

fn inspect_recovery(network: &mut Network) -> snapshot::Recovery {
    let pair = &mut network.flows[0].pair;
    let now = pair.server.node.create_context(pair.elapsed).now;
    pair.server.connection().inspect(now).recovery.unwrap()
}

#[track_caller]
fn check_share(network: &mut Network, min_share: f64) {
    let share = network.run_for(4 * SECOND).shares[0];
    assert!(share >= min_share, "goodput is {share:.2} of the rate");
}

#[test]
fn late_packets_do_not_slow_a_download() {
    for controller in [Bbr, Cubic] {
        for (percent, millis) in [(0.5, 4), (2.0, 3), (2.0, 15), (30.0, 8)] {
            let path = PATH.with_late_packets(percent, millis);
            check_share(&mut start_download(path, controller), 0.85);
        }
    }
}

#[test]
fn raised_loss_thresholds_move_and_expire() {
    let mut network = start_download(PATH.with_late_packets(2.0, 15), Bbr);
    let before = inspect_recovery(&mut network).loss_history.unwrap();
    assert!(before.reordering_delay_micros > 15_000);
    network.flows[0].pair.hand_off();
    assert_eq!(inspect_recovery(&mut network).loss_history, Some(before));
    network.set_path(PATH.with_loss(5.0));
    network.run_for(5 * SECOND);
    let history = inspect_recovery(&mut network).loss_history;
    assert_eq!(history.unwrap_or_default().reordering_delay_micros, 0);
}

#[test]
fn cubic_ends_slow_start_before_a_deep_queue_overflows() {
    let report = Network::start_downloads(PATH.with_queue(1000), &[Cubic], 1).run_for(4 * SECOND);
    assert_eq!(report.overflow_fraction, 0.0);
    assert!(report.shares[0] > 0.85, "{:?}", report.shares);
}

#[test]
fn marking_stops_on_a_path_that_marks_every_packet() {
    for controller in [Bbr, Cubic] {
        let new_network = Network::start_downloads(PATH, &[controller], 1);
        for mut network in [new_network, start_download(PATH, controller)] {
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
}

#[test]
fn marking_continues_through_a_queue_that_marks() {
    for controller in [Bbr, Cubic] {
        let path = PATH.with_queue(1000).with_marking(10);
        let report = start_download(path, controller).run_for(4 * SECOND);
        assert_eq!(report.overflow_fraction, 0.0);
        assert!(report.shares[0] > 0.85, "{:?}", report.shares);
        assert!(report.get_datagram_rtt(99) < 2 * PATH.rtt);
    }
}

#[test]
fn bbr_fills_a_path_with_random_loss_pauses_or_a_small_queue() {
    for (path, min_share) in [
        (PATH.with_loss(1.0), 0.85),
        (PATH.with_pauses(100, 1000), 0.8),
        (PATH.with_pauses(19, 20).with_loss(1.0), 0.85),
        (PATH.with_packet_queue(6), 0.75),
        (PATH.with_server_stalls(20).with_loss(1.0), 0.8),
        (Path::new(20.0, 150), 0.85),
    ] {
        check_share(&mut start_download(path, Bbr), min_share);
    }
}

#[test]
fn bbr_recovers_from_heavy_loss() {
    let mut network = start_download(PATH, Bbr);
    network.set_path(PATH.with_loss(20.0));
    network.run_for(6 * SECOND);
    network.set_path(PATH);
    network.run_for(2 * SECOND);
    check_share(&mut network, 0.85);
}

#[test]
fn minimum_rtt_follows_a_longer_path_but_not_a_slower_one() {
    let mut network = start_download(PATH.with_queue(1000), Bbr);
    network.set_path(Path::new(2.0, 40).with_queue(1000));
    network.run_for(3 * SECOND);
    assert!(inspect_recovery(&mut network).bbr.unwrap().min_rtt_micros < 42_000);

    let mut network = start_download(PATH, Bbr);
    network.flows[0].pair.link.delay = Duration::from_millis(80);
    network.run_for(SECOND);
    check_share(&mut network, 0.8);
}

#[test]
fn bbr_drains_a_deep_queue_after_the_rate_falls() {
    for mbit_s in [5.0, 2.0, 1.0] {
        let mut network = start_download(PATH, Bbr);
        network.run_for(2 * SECOND);
        network.set_path(Path::new(mbit_s, 40).with_queue(1000));
        network.run_for(4 * SECOND);
        let report = network.run_for(8 * SECOND);
        assert_eq!(report.overflow_fraction, 0.0, "{mbit_s} Mbit/s");
        assert!(report.shares[0] > 0.85, "{:?}", report.shares);
        let rtt = report.get_datagram_rtt(50);
        assert!(rtt < 5 * PATH.rtt, "{rtt:?} at {mbit_s} Mbit/s");
    }
}

#[test]
fn handoff_does_not_take_a_standing_queue_for_the_path() {
    for (mbit_s, delay_millis) in [(5.0, 300), (2.0, 700), (1.0, 1500), (0.5, 1500)] {
        let mut network = start_download(PATH, Bbr);
        network.run_for(2 * SECOND);
        network.set_path(Path::new(mbit_s, 40).with_queue(1000));
        network.run_for(Duration::from_millis(delay_millis));
        network.flows[0].pair.hand_off();
        network.run_for(4 * SECOND);
        let rtt = network.run_for(8 * SECOND).get_datagram_rtt(50);
        assert!(rtt < 6 * PATH.rtt, "{rtt:?} at {mbit_s} Mbit/s");
    }
}

#[test]
fn download_keeps_its_rate_after_a_handoff_to_a_longer_path() {
    for rtt_millis in [45, 70, 90, 160] {
        let mut network = start_download(PATH, Bbr);
        network.flows[0].pair.hand_off();
        network.flows[0].pair.link.delay = Duration::from_millis(rtt_millis) / 2;
        network.run_for(SECOND);
        check_share(&mut network, 0.8);
    }
}

#[test]
fn bbr_keeps_its_bandwidth_through_long_pauses() {
    let path = PATH.with_queue(1000).with_pauses(700, 3000);
    let share = start_download(path, Bbr).run_for(12 * SECOND).shares[0];
    assert!(share > 0.65, "goodput is {share:.2} of the rate");
}

/// The run includes two PROBE_RTT phases.
#[test]
fn datagrams_beside_a_download_wait_in_no_deep_queue() {
    let path = Path::new(10.0, 40).with_queue(1000);
    let report = Network::start_downloads(path, &[Bbr], 1).run_for(25 * SECOND);
    assert!(report.shares[0] > 0.9, "{:?}", report.shares);
    assert!(report.get_datagram_rtt(50) < path.rtt * 3 / 2);
    assert!(report.get_datagram_rtt(100) < path.rtt * 3);
}

#[test]
fn bbr_shares_a_queue_with_cubic_and_with_itself() {
    for queue_millis in [40, 200] {
        for other_controller in [Bbr, Cubic] {
            let path = Path::new(10.0, 40).with_queue(queue_millis);
            let mut network = Network::start_downloads(path, &[Bbr, other_controller], 1);
            let shares = network.run_for(30 * SECOND).shares;
            assert!(shares.iter().all(|&share| share > 0.25), "{shares:?}");
        }
    }
}

#[test]
fn game_traffic_gets_no_model_and_no_delay_from_loss() {
    let mut network = Network::connect(PATH.with_loss(10.0), &[Bbr], 1);
    let report = network.run_for(30 * SECOND);
    assert!(report.get_datagram_rtt(100) < PATH.rtt + Duration::from_millis(2));
    let recovery = inspect_recovery(&mut network);
    assert_eq!(recovery.bbr, None);
    assert_eq!(recovery.congestion.unwrap().window, 12_000);
}

#[test]
fn model_of_a_slow_download_delays_no_later_datagram_and_is_discarded() {
    let mut network = start_download(Path::new(0.2, 40).with_queue(500), Bbr);
    network.run_for(5 * SECOND);
    network.flows[0].pair.server.handler = Box::new(echo);
    network.run_for(4 * SECOND);
    network.set_path(PATH);
    network.run_for(SECOND / 10);
    assert!(inspect_recovery(&mut network).bbr.is_some());
    let report = network.run_for(11 * SECOND);
    assert!(report.get_datagram_rtt(100) < PATH.rtt + Duration::from_millis(2));
    assert_eq!(inspect_recovery(&mut network).bbr, None);
}

#[test]
fn model_moves_in_every_mode() {
    let mut network = Network::start_downloads(PATH.with_loss(1.0), &[Bbr], 1);
    let (mut modes, mut share) = (BTreeSet::new(), 0.0);
    for _ in 0..1000 {
        share += network.run_for(SECOND / 50).shares[0] / 1000.0;
        if let Some(model) = inspect_recovery(&mut network).bbr
            && modes.insert(model.mode)
        {
            network.flows[0].pair.hand_off();
            assert_eq!(inspect_recovery(&mut network).bbr, Some(model));
        }
    }
    assert_eq!(modes.len(), 7, "modes {modes:?}");
    assert!(share > 0.85, "goodput is {share:.2} of the rate");
}

/// The held ACKs arrive at once, and the first new packet finds an empty queue.
#[test]
fn freeze_gives_no_bandwidth_sample() {
    let mut network = start_download(PATH.with_queue(1000), Bbr);
    let get_bandwidth = |network: &mut Network| {
        let model = inspect_recovery(network).bbr.unwrap();
        model.max_bandwidth.max(model.previous_max_bandwidth) as f64
    };
    let bandwidth = get_bandwidth(&mut network);
    for frozen_for in [20, 60, 150].map(Duration::from_millis) {
        let pair = &mut network.flows[0].pair;
        let snapshot = pair.server.freeze(pair.elapsed);
        pair.elapsed += frozen_for;
        pair.server.activate(pair.elapsed, &snapshot, frozen_for);
        network.run_for(SECOND / 2);
        let ratio = get_bandwidth(&mut network) / bandwidth;
        assert!((0.97..1.03).contains(&ratio), "ratio {ratio:.2}");
    }
}

/// A release without BBR ignores its fields, and so does a node with the other controller.
#[test]
fn download_continues_across_a_change_of_the_controller() {
    let mut network = start_download(PATH, Bbr);
    for controller in [Cubic, Bbr] {
        let pair = &mut network.flows[0].pair;
        pair.server.switch_controller(pair.elapsed, controller);
        let report = network.run_for(3 * SECOND);
        assert!(report.shares[0] > 0.85, "{:?}", report.shares);
        assert!(
            report.overflow_fraction < 0.03,
            "{}",
            report.overflow_fraction
        );
        let has_model = inspect_recovery(&mut network).bbr.is_some();
        assert_eq!(has_model, controller == Bbr);
    }
}
