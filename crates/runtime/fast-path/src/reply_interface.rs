//! Finds the interface through which a node's replies leave, with or without the fast path.

use std::io;
use std::net::{IpAddr, SocketAddr};

use crate::get_remote_address;
use crate::netlink::Netlink;

/// Where a node sends its replies.
#[derive(Clone, Debug)]
pub enum ReplyRoute {
    /// To clients, from one of these service addresses.
    Direct(Vec<SocketAddr>),
    /// To routers, over the site's network.
    Relay {
        /// The node's site address.
        source: SocketAddr,
        /// Addresses of other members.
        peers: Vec<IpAddr>,
    },
}

impl ReplyRoute {
    /// The name of the interface that the kernel's routes and policy rules select now.
    /// `None` if the replies stay on this machine, or have no route.
    pub fn find_interface(&self) -> io::Result<Option<String>> {
        let mut netlink = Netlink::connect()?;
        let mut find_route = |source, destination| {
            (netlink.get_route(Some(source), destination)).map(|route| route.interface_index)
        };
        let (routed_index, sources) = match self {
            Self::Direct(sources) => (
                (sources.iter()).find_map(|&it| find_route(it, get_remote_address(it.ip()))),
                &sources[..],
            ),
            Self::Relay { source, peers } => (
                peers.iter().find_map(|&peer| find_route(*source, peer)),
                std::slice::from_ref(source),
            ),
        };
        let index = match (routed_index, sources.first()) {
            // Without such a route, the destinations are on the link of the source address.
            (None, Some(source)) => netlink.find_address(source.ip())?,
            _ => routed_index,
        };
        let mut interfaces = netlink.list_interfaces()?.into_iter();
        let interface = interfaces.find(|it| Some(it.index) == index && !it.is_loopback);
        Ok(interface.map(|it| it.name))
    }
}
