//! Checks that the new node can serve the new clients that a balancer or router sends to the old
//! one. No drain tests that, and both keep a node that is ready.

use std::net::SocketAddr;

use quic_handoff_admin::{MemberRole, MemberStatus, NodeStatus};
use quic_handoff_config::{ReplyMode, ServiceConfig};

/// `service` is the new node's, and `status` the old node's.
pub(super) fn check_service(service: &ServiceConfig, status: &NodeStatus) -> Result<(), String> {
    let addresses = service.list_node_addresses();
    let mut old_addresses =
        (status.process.iter()).flat_map(|it| it.balancer_addresses.iter().flatten());
    let lost = old_addresses.find(|it| !addresses.contains(it));
    lost.map_or(Ok(()), |address| {
        Err(format!(
            "with service.addresses = {:?} and service.nodes_receive = {} in {:?} mode, the new node would not receive on {address}, where a balancer may send clients; drain and restart the node to change that",
            service.addresses, service.nodes_receive, service.mode
        ))
    })
}

/// Checks that the new node replies from each of the routers' addresses from which the old one does.
pub(super) fn check_reply_addresses(
    service: &ServiceConfig,
    status: &NodeStatus,
    members: &[MemberStatus],
) -> Result<(), String> {
    let old_node = (members.iter()).find(|it| it.incarnation == status.incarnation);
    let (ReplyMode::Direct, Some(old_node)) = (service.mode, old_node) else {
        return Ok(());
    };
    let routers = members.iter().filter(|it| it.role == MemberRole::Router);
    let mut lost = (routers.flat_map(|it| &it.service_addresses)).filter(|&router_address| {
        let is_covered = |it: &SocketAddr| {
            it == router_address
                || router_address.ip().is_unspecified()
                    && (it.port(), it.is_ipv4())
                        == (router_address.port(), router_address.is_ipv4())
        };
        // A node in `relay` mode announces no address, and replies from all.
        let old_addresses = &old_node.service_addresses;
        (old_addresses.is_empty() || old_addresses.iter().any(is_covered))
            && !service.addresses.iter().any(is_covered)
    });
    lost.next().map_or(Ok(()), |address| {
        Err(format!(
            "with service.addresses = {:?} in Direct mode, the new node would not reply from {address}, where a router receives; drain and restart the node to change that",
            service.addresses
        ))
    })
}
