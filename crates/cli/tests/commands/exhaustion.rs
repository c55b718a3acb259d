//! Nodes that run out of a resource. They keep their connections, still drain, and log the cause.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use quic_handoff_cluster::run_script;

use crate::support::*;

const SITE_SIZE: usize = 2;
const CLIENT_COUNT: usize = 50;

#[test]
fn node_at_its_descriptor_limit_links_to_a_peer_and_drains() {
    let mut site = TestSite::start(SITE_SIZE);
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT);
    let pid = site.nodes[0].pid().unwrap();
    let set_limit =
        |limit: u32| run_script(&format!("prlimit --pid {pid} --nofile={limit}:{limit}")).unwrap();
    let is_exhausted = |limit: &u32| {
        set_limit(*limit);
        site.get_status(0).unwrap();
        has_logged(&site.nodes[0], "out of file descriptors")
    };
    // An admin connection needs two descriptors, and the listener's next `accept` one.
    set_limit((3..100).rev().find(is_exhausted).unwrap() - 3);
    assert_eq!(site.drain(0).unwrap().moved, CLIENT_COUNT as u64);
    site.nodes[0].kill().unwrap();
    verify_clients(clients);
}

#[test]
fn members_start_with_a_low_soft_descriptor_limit() {
    let mut site = TestSite::prepare_with(1, |options| options.workers = 4, |_| {});
    for member in site.iter_members() {
        member.command_prefix = vec!["prlimit".into(), "--nofile=12:".into()];
    }
    site.start_members().unwrap();
    site.wait_until_serving().unwrap();
    verify_clients(site.connect_clients(10));
}

#[test]
fn node_whose_log_reader_has_stalled_drains_and_then_reports_the_dropped_lines() {
    let mut site = TestSite::prepare_with(SITE_SIZE, |_| {}, |_| {});
    let path = site.nodes[0].log_path();
    run_script(&format!("mkfifo {}", path.display())).unwrap();
    let mut pipe = File::options().read(true).write(true).open(&path).unwrap();
    site.start_members().unwrap();
    // A failed test prints each log, which must not block.
    std::fs::remove_file(path).unwrap();
    site.wait_until_serving().unwrap();
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT);
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(b"\n").is_ok() {}

    assert_eq!(site.drain(0).unwrap().moved, CLIENT_COUNT as u64);
    let read_lines = || BufReader::new(&pipe).lines().map_while(Result::ok);
    read_lines().for_each(drop);
    site.undrain(0).unwrap();
    assert!(read_lines().any(|line| line.contains("while standard error was full")));
    verify_clients(clients);
}

#[test]
fn idle_tcp_connections_block_neither_a_health_check_nor_a_peer_link() {
    let site = TestSite::start(SITE_SIZE);
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT);
    let target = &site.layout.nodes[1];
    let metrics_address = target.metrics_address.unwrap();
    let addresses = [vec![target.site.address; 460], vec![metrics_address; 70]].concat();
    let _sockets: Vec<_> = addresses.into_iter().map(TcpStream::connect).collect();
    wait_until("the target has logged the cause", || {
        has_logged(&site.nodes[1], "at its connection limit")
    });
    std::thread::sleep(Duration::from_millis(300));
    assert!(fetch_http(metrics_address, "/ready").contains("200 OK"));
    assert_eq!(site.drain(0).unwrap().moved, CLIENT_COUNT as u64);
    verify_clients(clients);
}

#[test]
fn node_that_is_stopped_most_of_the_time_announces_less_than_half_of_its_cpu_time() {
    let mut site = TestSite::start_with(1, |_| {}, |layout| layout.nodes[0].workers = 1);
    let read_total = |site: &TestSite| site.get_status(0).unwrap().load.unwrap().total.cpu;
    // On a starved machine, the first figure can already be the lowest that a node announces.
    let limit = read_total(&site).max(quic_handoff_types::Cost::CORE) / 2;
    let clients = site.connect_clients(CLIENT_COUNT);
    wait_until("the node announces less CPU time", || {
        site.nodes[0].pause().unwrap();
        std::thread::sleep(Duration::from_millis(150));
        site.nodes[0].resume().unwrap();
        read_total(&site) < limit
    });
    verify_clients(clients);
}
