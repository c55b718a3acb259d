//! Replication on real processes. The simulator has the other faults, and every timing.

use std::time::Duration;

use quic_handoff_fast_path::EgressDeadline;
use quic_handoff_io::{SendQueue, SocketOptions, UdpSocket, read_clock};
use quic_handoff_types::{Ecn, Instant};
use rustix::process::Signal;

use crate::direct_mode::{
    SITE_SIZE, connect_both_families, get_ipv4_address, route_service_addresses,
    run_in_new_namespace, start_site_with,
};
use crate::support::*;

const CLIENT_COUNT: u64 = 50;

fn start_site() -> TestSite {
    let edit_options = |options: &mut quic_handoff_cluster::ClusterOptions| {
        (options.workers, options.has_replication) = (2, true)
    };
    TestSite::start_with(3, edit_options, |_| {})
}

/// Sums a field of `status --json` over the nodes at `indexes`.
fn sum_statuses(site: &TestSite, indexes: &[usize], field: &str) -> u64 {
    let get_value = |&index| {
        let outcome = site.run_on_node(index, "status --json").expect_success();
        outcome.parse_json()[field].as_u64().unwrap()
    };
    indexes.iter().map(get_value).sum()
}

#[track_caller]
pub fn wait_until_protected(site: &TestSite, indexes: &[usize], connection_count: u64) {
    wait_until("every connection is protected", || {
        sum_statuses(site, indexes, "protected_connections") == connection_count
    });
}

#[test]
fn connections_are_protected_before_and_after_a_drain() {
    let site = start_site();
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    wait_until_protected(&site, &[0, 1, 2], CLIENT_COUNT);
    site.drain(0).unwrap();
    wait_until_protected(&site, &[1, 2], CLIENT_COUNT);
    verify_clients(clients);
}

#[test]
#[ignore = "needs idle cores, because a standby that is 25 ms late may not take over"]
fn clients_survive_a_pause_and_then_a_kill_of_their_nodes() {
    let mut site = start_site();
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    wait_until_protected(&site, &[0], CLIENT_COUNT);
    site.nodes[0].send_signal(Signal::STOP).unwrap();
    wait_until_protected(&site, &[1, 2], CLIENT_COUNT);
    assert_eq!(sum_statuses(&site, &[1, 2], "takeovers"), CLIENT_COUNT);
    site.nodes[0].send_signal(Signal::CONT).unwrap();
    wait_until("the paused node has resigned", || {
        site.count_connections(0) == 0
    });

    wait_until_protected(&site, &[1, 2], CLIENT_COUNT);
    site.nodes[1].kill().unwrap();
    wait_until("the standbys have taken over", || {
        sum_statuses(&site, &[0, 2], "connections") == CLIENT_COUNT
    });
    verify_clients(clients);
}

#[test]
#[ignore = "needs root"]
fn kernel_drops_only_the_datagrams_of_a_worker_whose_deadline_has_passed() {
    run_in_new_namespace(|| {
        quic_handoff_cluster::run_script("ip link set lo up").unwrap();
        let receiver = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let bind = || UdpSocket::bind(([127, 0, 0, 1], 0).into(), &SocketOptions::default());
        let (deadlines, sockets) = (
            EgressDeadline::attach(2).unwrap(),
            [(); 3].map(|()| bind().unwrap()),
        );
        for (deadline, socket) in deadlines.iter().zip(&sockets) {
            deadline.add_socket(socket).unwrap();
        }
        // The last socket has no deadline, so its datagram ends each round.
        let list_senders = || {
            for (index, socket) in (0..).zip(&sockets) {
                drop(socket.send_to(&[index], receiver.local_addr().unwrap()));
            }
            let (mut senders, mut buffer) = (Vec::new(), [0]);
            while senders.last() != Some(&2) {
                receiver.recv(&mut buffer).unwrap();
                senders.push(buffer[0]);
            }
            senders
        };
        deadlines[0].set_deadline(read_clock() + Duration::from_secs(3_600));
        assert_eq!(list_senders(), [0, 1, 2]);
        deadlines[0].set_deadline(read_clock() + Duration::from_millis(1));
        std::thread::sleep(Duration::from_millis(2));
        assert_eq!(list_senders(), [1, 2]);
        deadlines[0].set_deadline(Instant::NEVER);
        assert_eq!(list_senders(), [0, 1, 2]);
    });
}

/// KB726.
#[test]
#[ignore = "needs root"]
fn datagrams_that_miss_the_deadline_stay_queued_and_arrive_once() {
    const DATAGRAM_COUNT: u16 = 150;
    run_in_new_namespace(|| {
        quic_handoff_cluster::run_script("ip link set lo up").unwrap();
        let receiver = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        receiver
            .set_read_timeout(Some(Duration::from_secs(30)))
            .unwrap();
        let socket =
            UdpSocket::bind(([127, 0, 0, 1], 0).into(), &SocketOptions::default()).unwrap();
        let deadline = EgressDeadline::attach(1).unwrap().remove(0);
        deadline.add_socket(&socket).unwrap();
        let [mut queue, mut suspended] = [(); 2].map(|()| SendQueue::new(1 << 20));
        // The first deadline has passed, and most others pass within a system call.
        for delay_us in (0..200).step_by(10) {
            for index in 0..DATAGRAM_COUNT {
                // Messages are GSO batches of up to three datagrams.
                let ecn = [Ecn::NotEct, Ecn::Ect0][usize::from(index / 3 % 2)];
                queue.push(receiver.local_addr().unwrap(), ecn, &index.to_be_bytes());
            }
            deadline.set_deadline(read_clock() + Duration::from_micros(delay_us));
            let is_flushed = queue.flush_until_rejection(&socket, || deadline.count_rejections());
            assert!(!is_flushed || delay_us > 0);
            suspended.append(&mut queue);
            deadline.set_deadline(Instant::NEVER);
            queue.append(&mut suspended);
            assert!(queue.flush_until_rejection(&socket, || deadline.count_rejections()));
            let mut indexes = Vec::from_iter((0..DATAGRAM_COUNT).map(|_| {
                let mut buffer = [0; 2];
                receiver.recv(&mut buffer).unwrap();
                u16::from_be_bytes(buffer)
            }));
            indexes.sort_unstable();
            assert_eq!(indexes, Vec::from_iter(0..DATAGRAM_COUNT), "{delay_us} us");
        }
    });
}

#[test]
#[ignore = "needs root, iproute2 and idle cores"]
fn direct_clients_survive_a_pause_of_their_node_without_a_proof_of_death() {
    run_in_new_namespace(|| {
        let (mut site, _namespaces) = start_site_with(1, get_ipv4_address, |layout| {
            (layout.nodes.iter_mut()).for_each(|node| node.replication.enabled = true);
        });
        route_service_addresses(SITE_SIZE..SITE_SIZE + 1);
        let clients = connect_both_families(&site);
        let connection_count = sum_statuses(&site, &[0, 1, 2], "connections");
        wait_until_protected(&site, &[0, 1, 2], connection_count);
        site.nodes[0].send_signal(Signal::STOP).unwrap();
        wait_until_protected(&site, &[1, 2], connection_count);
        site.nodes[0].send_signal(Signal::CONT).unwrap();
        wait_until("the paused node has resigned", || {
            site.count_connections(0) == 0
        });
        drop(clients.map(verify_clients));
        drop(connect_both_families(&site).map(verify_clients));
    });
}
