//! Measurements of large sites and long runs. They need an idle machine and `--release`, and
//! print their figures with `--nocapture`.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use quic_handoff_load::{Generator, GeneratorOptions, Workload};

use crate::support::*;

fn get_node_count() -> usize {
    std::env::var("QUIC_HANDOFF_SITE_SIZE").map_or(400, |count| count.parse().unwrap())
}

fn sum_cpu_time(site: &TestSite) -> Duration {
    let usages = site.nodes.iter().map(|node| node.measure_usage().unwrap());
    usages.map(|usage| usage.cpu_time()).sum()
}

#[test]
#[ignore = "runs 400 processes, or QUIC_HANDOFF_SITE_SIZE"]
fn rollout_patches_a_large_site_under_load() {
    // With 10 connections in each process nothing is batched, so every packet costs a wakeup.
    run_rollout_under_load(8, |options| {
        options.workload = Workload::reference().scale_rates(0.25).unwrap();
        options.handshake_rate = 2000;
    });
}

#[test]
#[ignore = "runs 400 processes, or QUIC_HANDOFF_SITE_SIZE, and saturates the router"]
fn rollout_patches_a_large_site_at_the_reference_rate() {
    run_rollout_under_load(4, |options| options.workload = Workload::reference());
}

fn run_rollout_under_load(router_workers: usize, set_load: fn(&mut GeneratorOptions)) {
    let node_count = get_node_count();
    let start_time = Instant::now();
    let mut site = TestSite::start_with(
        node_count,
        |options| options.router_workers = router_workers,
        |_| {},
    );
    let formation_cpu_time = sum_cpu_time(&site);
    println!(
        "{node_count} nodes formed a site in {:.1?}, with {formation_cpu_time:.1?} of CPU time",
        start_time.elapsed()
    );
    let mut options = create_client_options(&site.describe(), 10 * node_count);
    set_load(&mut options);
    let mut clients = connect_clients(options);
    clients.open_window();
    let options = format!("--max-unavailable {}", node_count / 20);
    let outcome = site.run_rollout("true", &options).expect_success();
    clients.close_window();
    let mut report = outcome.parse_json();
    let patched = report["patched"].take();
    assert_eq!(patched.as_array().unwrap().len(), node_count);
    println!("{report}\n{}", verify_clients(clients));
}

#[test]
#[ignore = "runs 400 processes, or QUIC_HANDOFF_SITE_SIZE"]
fn idle_site_keeps_its_membership() {
    const PERIOD: Duration = Duration::from_secs(10);
    for node_count in [4, 40, get_node_count()] {
        let site = TestSite::start(node_count);
        std::thread::sleep(Duration::from_secs(2));
        let old_counters = site.get_status(node_count - 1).unwrap().counters;
        let old_cpu_time = sum_cpu_time(&site);
        std::thread::sleep(PERIOD);
        let core_share =
            (sum_cpu_time(&site) - old_cpu_time).div_duration_f64(PERIOD) / node_count as f64;
        let status = site.get_status(node_count - 1).unwrap();
        println!(
            "{node_count} nodes: {:.2}% of a core and {} kB for each node",
            core_share * 100.0,
            site.nodes[node_count - 1]
                .measure_usage()
                .unwrap()
                .resident_bytes
                / 1000
        );
        for (name, count) in status
            .counters
            .iter()
            .filter(|(name, _)| name.contains("heartbeat"))
        {
            println!(
                "  {name}: {} a second",
                (count - old_counters[name]) / PERIOD.as_secs()
            );
        }
        assert_eq!(status.node_count, node_count);
    }
}

/// Takes over the killed node's tunnel port, and records when the last client packet arrives.
#[test]
#[ignore = "asserts wall-clock times"]
fn dead_node_gets_no_new_connections_after_one_second() {
    for node_count in [4, 40] {
        let mut site = TestSite::start(node_count);
        let mut options = create_client_options(&site.describe(), 2500);
        options.handshake_rate = 1000;
        options.workload = options.workload.scale_rates(0.2).unwrap();
        let mut tunnel_address = site.layout.nodes[0].site.address;
        tunnel_address.set_port(tunnel_address.port() + 1);
        let kill_time = Instant::now();
        site.nodes[0].kill().unwrap();
        let socket = UdpSocket::bind(tunnel_address).unwrap();
        socket
            .set_read_timeout(Some(Duration::from_secs(2)))
            .unwrap();
        let clients = Generator::start(options).unwrap();
        let mut last_arrival = None;
        while socket.recv(&mut [0]).is_ok() {
            last_arrival = Some(kill_time.elapsed());
        }
        let last_arrival = last_arrival.unwrap();
        println!("{node_count} nodes: the last packet arrived {last_arrival:?} after the kill");
        assert!(last_arrival < Duration::from_secs(1));
        clients.wait_until_connected(TIMEOUT).unwrap();
        verify_clients(clients);
    }
}

/// A client repeats its first Initial packet after a second, so a shorter time shows that no
/// handshake went to the dead node.
#[test]
#[ignore = "asserts wall-clock times"]
fn clients_of_a_dead_node_reconnect_at_the_first_attempt() {
    const CLIENT_COUNT: usize = 300;
    let mut site = TestSite::start(4);
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT);
    site.nodes[0].kill().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let start_time = Instant::now();
    clients.reconnect(0..CLIENT_COUNT);
    wait_until("every client has a reply on its new connection", || {
        clients.get_progress().established_count == 2 * CLIENT_COUNT as u64
    });
    let elapsed = start_time.elapsed();
    println!("{CLIENT_COUNT} clients reconnected in {elapsed:.0?}");
    assert!(elapsed < Duration::from_millis(900));
    verify_clients(clients);
}
