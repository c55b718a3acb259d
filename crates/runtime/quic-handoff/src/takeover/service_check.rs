//! Checks that the new node receives the packets that a balancer sends to the old one. No drain
//! tests that, and the balancer keeps a node that is ready.

use std::io::ErrorKind;
use std::net::UdpSocket;

use quic_handoff_admin::NodeStatus;
use quic_handoff_config::{ReplyMode, ServiceConfig};

/// `service` is the new node's, and `status` the old node's.
pub(super) fn check_service(service: &ServiceConfig, status: &NodeStatus) -> Result<(), String> {
    let addresses = service.list_node_addresses();
    let lost = match (status.process.as_ref()).and_then(|it| it.balancer_addresses.as_ref()) {
        Some(old) => (old.iter().find(|it| !addresses.contains(it))).map(ToString::to_string),
        None => differs_from_bound_sockets(service, status)
            .then(|| "the running node's service address".to_owned()),
    };
    lost.map_or(Ok(()), |address| {
        Err(format!(
            "with service.addresses = {:?} and service.nodes_receive = {} in {:?} mode, the new node would not receive on {address}, where a balancer may send clients; drain and restart the node to change that",
            service.addresses, service.nodes_receive, service.mode
        ))
    })
}

/// For a release that reports no addresses. Without a router, a socket on a service address is the node's.
fn differs_from_bound_sockets(service: &ServiceConfig, status: &NodeStatus) -> bool {
    let mut errors = (service.addresses.iter()).filter_map(|it| UdpSocket::bind(it).err());
    service.mode == ReplyMode::Direct
        && status.router_count == 0
        && errors.any(|error| error.kind() == ErrorKind::AddrInUse) != service.nodes_receive
}
