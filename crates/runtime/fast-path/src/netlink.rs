//! Asks the kernel for interfaces, routes and neighbours.

use std::io;
use std::net::IpAddr;

use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use netlink_packet_route::neighbour::{
    NeighbourAttribute, NeighbourFlags, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};
use netlink_sys::{Socket, SocketAddr};

pub(crate) type MacAddress = [u8; 6];

/// A network interface.
#[derive(Clone, Debug, Default)]
pub(crate) struct Interface {
    pub(crate) index: u32,
    pub(crate) name: String,
    /// `None` if its frames have no Ethernet header.
    pub(crate) mac: Option<MacAddress>,
    pub(crate) is_loopback: bool,
}

/// The first hop to a destination.
pub(crate) struct Route {
    pub(crate) interface_index: u32,
    /// The gateway, or the destination itself.
    pub(crate) next_hop: IpAddr,
}

pub(crate) struct Netlink {
    socket: Socket,
    buffer: Vec<u8>,
}

impl Netlink {
    pub(crate) fn connect() -> io::Result<Self> {
        let socket = Socket::new(libc::NETLINK_ROUTE)?;
        socket.connect(&SocketAddr::new(0, 0))?;
        let buffer = vec![0; 64 << 10];
        Ok(Self { socket, buffer })
    }

    /// A socket for [`Self::poll_changes`].
    pub(crate) fn subscribe_to_changes() -> io::Result<Self> {
        let netlink = Self::connect()?;
        for group in [
            libc::RTNLGRP_LINK,
            libc::RTNLGRP_IPV4_ROUTE,
            libc::RTNLGRP_IPV4_RULE,
            libc::RTNLGRP_IPV6_ROUTE,
            libc::RTNLGRP_IPV6_RULE,
            libc::RTNLGRP_NEXTHOP,
        ] {
            netlink.socket.add_membership(group)?;
        }
        netlink.socket.set_nonblocking(true)?;
        Ok(netlink)
    }

    /// Whether a link, a route or a rule has changed since the previous call.
    pub(crate) fn poll_changes(&mut self) -> bool {
        let mut has_changed = false;
        loop {
            match self.socket.recv(&mut self.buffer, 0) {
                Ok(_) => has_changed = true,
                // Any other error reports lost notifications.
                Err(error) => return has_changed || error.kind() != io::ErrorKind::WouldBlock,
            }
        }
    }

    pub(crate) fn list_interfaces(&mut self) -> io::Result<Vec<Interface>> {
        let replies = self.request(Message::GetLink(LinkMessage::default()), NLM_F_DUMP)?;
        let convert_reply = |reply| {
            let Message::NewLink(link) = reply else {
                return None;
            };
            let mut interface = Interface {
                index: link.header.index,
                is_loopback: link.header.flags.contains(LinkFlags::Loopback),
                ..Interface::default()
            };
            for attribute in link.attributes {
                match attribute {
                    LinkAttribute::IfName(name) => interface.name = name,
                    LinkAttribute::Address(bytes) => interface.mac = bytes.try_into().ok(),
                    _ => {}
                }
            }
            Some(interface)
        };
        Ok(replies.into_iter().filter_map(convert_reply).collect())
    }

    /// The index of the interface that has the address `ip`.
    pub(crate) fn find_address(&mut self, ip: IpAddr) -> io::Result<Option<u32>> {
        let replies = self.request(Message::GetAddress(AddressMessage::default()), NLM_F_DUMP)?;
        Ok(replies.into_iter().find_map(|reply| match reply {
            Message::NewAddress(address)
                if address.attributes.contains(&AddressAttribute::Address(ip)) =>
            {
                Some(address.header.index)
            }
            _ => None,
        }))
    }

    /// The route that a UDP socket on `source` would use, if it is a plain unicast one.
    pub(crate) fn get_route(
        &mut self,
        source: Option<std::net::SocketAddr>,
        destination: IpAddr,
    ) -> Option<Route> {
        let mut query = RouteMessage::default();
        let prefix_length = if destination.is_ipv4() { 32 } else { 128 };
        query.header.address_family = get_family(destination);
        query.header.destination_prefix_length = prefix_length;
        (query.attributes).push(RouteAttribute::Destination(destination.into()));
        if let Some(source) = source {
            query.header.source_prefix_length = prefix_length;
            query.attributes.extend([
                RouteAttribute::Source(source.ip().into()),
                RouteAttribute::IpProtocol(IpProtocol::Udp),
                RouteAttribute::Sport(source.port()),
            ]);
        }
        let Message::NewRoute(reply) = self.request(Message::GetRoute(query), 0).ok()?.pop()?
        else {
            return None;
        };
        let mut route = Route {
            interface_index: 0,
            next_hop: destination,
        };
        for attribute in reply.attributes {
            match attribute {
                RouteAttribute::Oif(index) => route.interface_index = index,
                RouteAttribute::Gateway(RouteAddress::Inet(ip)) => route.next_hop = ip.into(),
                RouteAttribute::Gateway(RouteAddress::Inet6(ip)) => route.next_hop = ip.into(),
                RouteAttribute::Via(_) | RouteAttribute::EncapType(_) => return None,
                _ => {}
            }
        }
        (reply.header.kind == RouteType::Unicast).then_some(route)
    }

    /// The MAC address of a resolved neighbour. The kernel does not see the fast path use it, so
    /// this asks for a stale entry to be verified.
    pub(crate) fn refresh_neighbour(
        &mut self,
        interface_index: u32,
        ip: IpAddr,
    ) -> Option<MacAddress> {
        let mut query = NeighbourMessage::default();
        (query.header.family, query.header.ifindex) = (get_family(ip), interface_index);
        (query.attributes).push(NeighbourAttribute::Destination(ip.into()));
        let Message::NewNeighbour(reply) = self
            .request(Message::GetNeighbour(query.clone()), 0)
            .ok()?
            .pop()?
        else {
            return None;
        };
        if reply.header.state == NeighbourState::Stale {
            query.header.flags = NeighbourFlags::Use;
            let _ = self.request(Message::NewNeighbour(query), NLM_F_ACK);
        }
        reply
            .attributes
            .into_iter()
            .find_map(|attribute| match attribute {
                NeighbourAttribute::LinkLayerAddress(bytes) => bytes.try_into().ok(),
                _ => None,
            })
    }

    fn request(&mut self, message: Message, flags: u16) -> io::Result<Vec<Message>> {
        let mut header = NetlinkHeader::default();
        header.flags = NLM_F_REQUEST | flags;
        let mut bytes = Vec::new();
        (NetlinkMessage::new(header, message.into()).emit(&mut bytes)).map_err(io::Error::other)?;
        self.socket.send(&bytes, 0)?;
        let mut replies = Vec::new();
        loop {
            let length = self.socket.recv(&mut self.buffer, 0)?;
            let mut rest = &self.buffer[..length];
            while let Some(prefix) = rest.first_chunk() {
                let length = (u32::from_ne_bytes(*prefix) as usize).next_multiple_of(4);
                // A message with an attribute that the parser rejects is skipped.
                match NetlinkMessage::deserialize(rest).map(|reply| reply.payload) {
                    Ok(NetlinkPayload::InnerMessage(reply)) => replies.push(reply),
                    Ok(NetlinkPayload::Error(error)) if !error.is_ack() => {
                        return Err(error.to_io());
                    }
                    Ok(_) => return Ok(replies),
                    Err(_) => {}
                }
                rest = rest.get(length.max(1)..).unwrap_or_default();
            }
            if flags != NLM_F_DUMP {
                return Ok(replies);
            }
        }
    }
}

fn get_family(ip: IpAddr) -> AddressFamily {
    match ip {
        IpAddr::V4(_) => AddressFamily::Inet,
        IpAddr::V6(_) => AddressFamily::Inet6,
    }
}
