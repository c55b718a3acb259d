//! Nodes and routers that stop and start while clients are connected.

use std::fs::File;
use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use quic_handoff_cluster::{PortRange, run_script};
use quic_handoff_config::{ReplyMode, ServiceConfig};
use rustix::process::Signal;

use crate::support::*;

#[test]
fn sigterm_drains_a_node_before_it_exits() {
    let mut site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 50);
    assert!(site.nodes[0].terminate(TIMEOUT).unwrap().success());
    assert_eq!(site.count_connections(1), 50);
    assert_eq!(verify_clients(clients).moved_count, 50);
}

#[test]
fn node_whose_seed_has_left_needs_its_list_of_members_to_serve() {
    let mut site = TestSite::start_with(
        3,
        |_| {},
        |layout| {
            let seeds = vec![layout.nodes[0].site.address.into()];
            let nodes = layout.nodes.iter_mut().map(|node| &mut node.site);
            let routers = layout.routers.iter_mut().map(|router| &mut router.site);
            (nodes.chain(routers)).for_each(|site| site.seeds.clone_from(&seeds));
        },
    );
    let config = &site.layout.nodes[2].site;
    let name = format!("{}-3-{}.members", config.name, config.address);
    let path = site.nodes[2].config_path().with_file_name(name);
    wait_until("node 3 has listed the three other members", || {
        std::fs::read_to_string(&path).is_ok_and(|text| text.matches(':').count() == 3)
    });
    (site.nodes.iter_mut()).for_each(|node| node.kill().unwrap());
    site.routers[0].kill().unwrap();

    let members = std::fs::read(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    site.nodes[2].start().unwrap();
    wait_until("node 3 has logged why it waits", || {
        has_logged(&site.nodes[2], "This node takes no clients")
    });
    assert!(site.nodes[2].terminate(TIMEOUT).unwrap().success());

    std::fs::write(&path, members).unwrap();
    site.routers[0].start().unwrap();
    site.nodes[2].start().unwrap();
    wait_until("node 3 is ready", || {
        site.get_status(2).is_ok_and(|status| status.is_ready)
    });
}

#[test]
fn junk_on_the_service_address_does_not_delay_a_drain() {
    let mut ports = PortRange::reserve(2).unwrap();
    let addresses = [(); 2].map(|()| ports.take_address(1));
    let site = TestSite::start_with(
        2,
        |options| options.router_count = 0,
        |layout| {
            for (node, address) in layout.nodes.iter_mut().zip(addresses) {
                node.service = ServiceConfig::new(vec![address], ReplyMode::Direct);
            }
        },
    );
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    std::thread::scope(|scope| {
        let drain = scope.spawn(|| site.drain(0));
        wait_until("the drain has ended", || {
            socket.send_to(&[0x40; 100], addresses[0]).unwrap();
            drain.is_finished()
        });
        drain.join().unwrap().unwrap();
    });
}

#[test]
fn sigterm_drains_a_node_whose_reload_is_blocked() {
    let mut site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 10);
    let path = site.nodes[0].config_path().to_owned();
    run_script(&format!("rm {0} && mkfifo {0}", path.display())).unwrap();
    site.nodes[0].reload().unwrap();
    // The FIFO opens once the node has opened it too. The node's read blocks until it is closed.
    let opener = std::thread::spawn(|| File::options().write(true).open(path));
    wait_until("the reload has opened its file", || opener.is_finished());
    let _writer = opener.join().unwrap().unwrap();

    assert!(site.nodes[0].terminate(TIMEOUT).unwrap().success());
    assert_eq!(site.count_connections(1), 10);
    verify_clients(clients);
}

#[test]
fn node_asks_its_supervisor_to_wait_for_a_long_drain_timeout() {
    let drain_timeout = Duration::from_secs(300);
    let mut site = TestSite::prepare_with(
        1,
        |_| {},
        |layout| layout.nodes[0].drain.timeout = drain_timeout,
    );
    let path = site.directory().join("notify");
    let supervisor = UnixDatagram::bind(&path).unwrap();
    supervisor.set_read_timeout(Some(TIMEOUT)).unwrap();
    let receive_value = |prefix: &str| loop {
        let message = quic_handoff_cluster::receive_notification(&supervisor).unwrap();
        if let Some(value) = message.strip_prefix(prefix) {
            return value.parse::<u64>().unwrap();
        }
    };
    let node = &mut site.nodes[0];
    node.environment.push(("NOTIFY_SOCKET".into(), path.into()));
    node.start().unwrap();
    assert_eq!(receive_value("READY="), 1);
    node.send_signal(Signal::TERM).unwrap();
    assert!(Duration::from_micros(receive_value("EXTEND_TIMEOUT_USEC=")) > drain_timeout);
}

#[test]
fn simultaneous_restart_of_every_node_loses_no_connection() {
    let mut site = TestSite::start(3);
    let clients = site.connect_clients(60);
    let mut stopping_nodes: Vec<_> = site.nodes.iter_mut().collect();
    for node in &mut stopping_nodes {
        node.send_signal(Signal::TERM).unwrap();
    }
    wait_until("every node has restarted", || {
        for node in stopping_nodes.extract_if(.., |node| !node.is_running()) {
            assert!(node.poll_exit().unwrap().success());
            node.start().unwrap();
        }
        stopping_nodes.is_empty()
    });
    verify_clients(clients);
}

#[test]
fn last_node_waits_for_a_restarting_peer_after_sigterm() {
    let mut site = TestSite::start(2);
    let clients = site.connect_clients(30);
    assert!(site.nodes[0].terminate(TIMEOUT).unwrap().success());
    site.nodes[1].send_signal(Signal::TERM).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    site.nodes[0].start().unwrap();
    wait_until("the last node has exited", || !site.nodes[1].is_running());
    assert_eq!(site.count_connections(0), 30);
    verify_clients(clients);
}

#[test]
fn connections_survive_the_loss_of_either_router() {
    let mut site = TestSite::start_with(2, |options| options.router_count = 2, |_| {});
    let clients = site.connect_clients(40);
    assert!(site.routers[0].terminate(TIMEOUT).unwrap().success());
    site.routers[0].start().unwrap();
    site.wait_until_serving().unwrap();
    site.routers[1].kill().unwrap();
    site.drain(0).unwrap();
    verify_clients(clients);
}

/// The clients hear nothing of the drain, so they return with connection IDs that name the source.
fn check_unreachable_clients_return(stop_source: impl FnOnce(&mut TestSite)) {
    let mut site = TestSite::start_with(3, |options| options.workers = 2, |_| {});
    let clients = site.connect_clients_to_node(0, 30);
    clients.set_blackhole(0..20, true);
    wait_until_packets_have_arrived();
    assert_eq!(site.drain(0).unwrap().moved, 30);
    stop_source(&mut site);
    clients.rebind(0..20);
    clients.set_blackhole(0..20, false);
    assert_eq!(verify_clients(clients).moved_count, 30);
}

#[test]
fn unreachable_client_returns_from_a_new_port_after_the_source_was_killed() {
    check_unreachable_clients_return(|site| site.nodes[0].kill().unwrap());
}

#[test]
fn unreachable_client_returns_from_a_new_port_after_the_source_has_restarted() {
    check_unreachable_clients_return(|site| site.restart_node(0).unwrap());
}

#[test]
fn unreachable_client_returns_after_two_owners_were_killed() {
    check_unreachable_clients_return(|site| {
        site.nodes[0].kill().unwrap();
        site.drain(1).unwrap();
        site.nodes[1].kill().unwrap();
    });
}

#[test]
fn new_clients_connect_right_after_a_node_crashed() {
    let mut site = TestSite::start(3);
    site.nodes[0].kill().unwrap();
    let clients = site.connect_clients(60);
    assert_eq!(site.count_connections(1) + site.count_connections(2), 60);
    verify_clients(clients);
}
