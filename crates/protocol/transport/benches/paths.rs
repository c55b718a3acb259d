//! Congestion control on emulated paths, with a quinn client in virtual time.
//!
//! `cargo bench -p quic-handoff-transport --bench paths [-- FILTER]`

#![expect(
    dead_code,
    reason = "the test modules have more than the benchmark uses"
)]

#[path = "../tests/transport/bottleneck.rs"]
mod bottleneck;
#[path = "../tests/transport/pair.rs"]
mod pair;
#[path = "../tests/transport/server.rs"]
mod server;
#[path = "../tests/transport/standby.rs"]
mod standby;
#[path = "../tests/transport/traffic.rs"]
mod traffic;

use std::time::Duration;

use quic_handoff_transport::CongestionController::{Bbr, Cubic};

use crate::bottleneck::{Network, Path, Report};

const SEEDS: [u64; 3] = [1, 2, 3];
const PATH: Path = Path::new(30.0, 40);
const DURATION: Duration = Duration::from_secs(15);

fn main() {
    println!(
        "Percent of the rate for each seed, percent dropped by the queue, datagram RTT (p50, p99)"
    );
    for (name, path) in [
        ("clean", PATH),
        ("0.5% 4 ms late", PATH.with_late_packets(0.5, 4)),
        ("2% 3 ms late", PATH.with_late_packets(2.0, 3)),
        ("2% 15 ms late", PATH.with_late_packets(2.0, 15)),
        ("0.1% loss", PATH.with_loss(0.1)),
        ("1% loss", PATH.with_loss(1.0)),
        ("2% loss", PATH.with_loss(2.0)),
        ("5% loss", PATH.with_loss(5.0)),
        ("1% loss, 5 Mbit/s", Path::new(5.0, 40).with_loss(1.0)),
        ("1% loss, 100 ms", Path::new(50.0, 100).with_loss(1.0)),
        ("1 s queue, 10 Mbit/s", Path::new(10.0, 40).with_queue(1000)),
        ("1 s queue, 0.5 Mbit/s", Path::new(0.5, 80).with_queue(1000)),
        ("6-packet queue", PATH.with_packet_queue(6)),
        ("marks after 5 ms", PATH.with_marking(5)),
        ("100 Mbit/s, 150 ms", Path::new(100.0, 150)),
        ("100 ms pause each 1 s", PATH.with_pauses(100, 1000)),
        (
            "700 ms pause each 3 s",
            PATH.with_queue(1000).with_pauses(700, 3000),
        ),
        ("aggregation of 20 ms", PATH.with_pauses(19, 20)),
        (
            "aggregation, 1% loss",
            PATH.with_pauses(19, 20).with_loss(1.0),
        ),
        ("stalls up to 5 ms", PATH.with_server_stalls(5)),
        ("stalls up to 20 ms", PATH.with_server_stalls(20)),
        (
            "stalls, 1% loss",
            PATH.with_server_stalls(20).with_loss(1.0),
        ),
        (
            "stalls, 6-packet queue",
            PATH.with_server_stalls(5).with_packet_queue(6),
        ),
        ("300 Mbit/s, 1 ms", Path::new(300.0, 1).with_queue(5)),
    ] {
        for controller in [Bbr, Cubic] {
            print_row(&format!("{name}: {controller:?}"), |seed| {
                Network::start_downloads(path, &[controller], seed).run_for(DURATION)
            });
        }
    }
    for controller in [Bbr, Cubic] {
        for (name, previous_path) in [
            ("5 s after 20% loss", PATH.with_loss(20.0)),
            ("5 s after a tenth of the rate", Path::new(3.0, 40)),
            ("5 s after 3 times the rate", Path::new(90.0, 40)),
        ] {
            print_row(&format!("{name}: {controller:?}"), |seed| {
                let mut network = Network::start_downloads(PATH, &[controller], seed);
                network.run_for(Duration::from_secs(2));
                network.set_path(previous_path);
                network.run_for(Duration::from_secs(6));
                network.set_path(PATH.with_queue(200));
                network.run_for(Duration::from_secs(5))
            });
        }
    }
    for controller in [Bbr, Cubic] {
        for mbit_s in [10.0, 3.0, 1.0] {
            let name = format!("after a fall to {mbit_s} Mbit/s: {controller:?}");
            print_row(&name, |seed| {
                let mut network = Network::start_downloads(PATH, &[controller], seed);
                network.run_for(Duration::from_secs(1 + seed));
                network.set_path(Path::new(mbit_s, 40).with_queue(1000));
                network.run_for(DURATION)
            });
        }
        print_row(&format!("5 s after a fade: {controller:?}"), |seed| {
            let mut network = Network::start_downloads(PATH, &[controller], seed);
            network.run_for(Duration::from_secs(1 + seed));
            network.set_path(Path::new(3.0, 40).with_queue(1000));
            network.run_for(Duration::from_secs(3));
            network.set_path(PATH.with_queue(100));
            network.run_for(Duration::from_secs(5))
        });
        print_row(
            &format!("5 s after 4 times the RTT: {controller:?}"),
            |seed| {
                let mut network = Network::start_downloads(PATH, &[controller], seed);
                network.run_for(Duration::from_secs(2));
                network.flows[0].pair.link.delay *= 4;
                network.run_for(Duration::from_secs(5))
            },
        );
    }
    for (name, path) in [
        ("6 packets", PATH.with_packet_queue(6)),
        ("10 ms", PATH.with_queue(10)),
        ("40 ms", PATH),
        ("160 ms", PATH.with_queue(160)),
        ("1 s", PATH.with_queue(1000)),
        ("marks", PATH.with_marking(5)),
    ] {
        for controllers in [&[Bbr, Cubic][..], &[Bbr; 2], &[Cubic; 2], &[Bbr; 4]] {
            print_row(&format!("shared, {name}: {controllers:?}"), |seed| {
                let mut network = Network::connect(path, controllers, seed);
                for flow_index in (0..controllers.len()).rev() {
                    network.flows[flow_index].start_download();
                    network.run_for(Duration::from_secs(2));
                }
                network.run_for(4 * DURATION)
            });
        }
    }
}

fn print_row(name: &str, run: impl Fn(u64) -> Report + Sync) {
    let filter = std::env::args().nth(1).filter(|it| it != "--bench");
    if !name.contains(&filter.unwrap_or_default()) {
        return;
    }
    let run = &run;
    let reports = std::thread::scope(|scope| {
        (SEEDS.map(|seed| scope.spawn(move || run(seed)))).map(|thread| thread.join().unwrap())
    });
    let format_shares = |report: &Report| {
        let percents = report.shares.iter().map(|it| format!("{:.0}", 100.0 * it));
        percents.collect::<Vec<_>>().join(":")
    };
    let overflow_fraction = (reports.iter().map(|it| it.overflow_fraction)).fold(0.0, f64::max);
    let [median, tail] = [50, 99].map(|percentile| {
        let rtts = reports.iter().map(|it| it.get_datagram_rtt(percentile));
        rtts.max().unwrap().as_millis()
    });
    println!(
        "{name:44} {:36} {:5.2} {median:5} {tail:5} ms",
        reports.each_ref().map(format_shares).join(" "),
        100.0 * overflow_fraction,
    );
}
