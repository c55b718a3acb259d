//! The sockets of a site member.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::net::{IpAddr, SocketAddr};

use quic_handoff_types::Random;
use rand::Rng;
use serde::{Deserialize, Serialize};

/// Identifies one run of a member's process. It is random, so incarnations have no time order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

impl Incarnation {
    /// Addresses whichever process listens. Only discovery messages use it.
    pub const UNKNOWN: Self = Self(0);

    /// Draws the incarnation of a process that is starting.
    pub fn generate(random: &mut Random) -> Self {
        Self(random.next_u64().max(1))
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// A class of site traffic, with its own UDP sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// Heartbeats. A member has one such socket, on its control thread.
    Control,
    /// Client packets, replies and forwarded packets. Each worker has one socket.
    Tunnel,
    /// Peer messages, which must not queue behind client packets. Each worker has one socket.
    Handoff,
}

impl Channel {
    /// The address of this channel's socket for worker `worker_index` of the member at
    /// `site_address`. [`Channel::Control`] ignores `worker_index`.
    #[inline]
    pub fn get_address(self, mut site_address: SocketAddr, worker_index: u8) -> SocketAddr {
        let offset = match self {
            Self::Control => 0,
            Self::Tunnel => 1 + 2 * u16::from(worker_index),
            Self::Handoff => 2 + 2 * u16::from(worker_index),
        };
        site_address.set_port(site_address.port().wrapping_add(offset));
        site_address
    }
}

/// One running process of a site: a node or a router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    /// The IP address and base port.
    pub site_address: SocketAddr,
    /// The run of the process.
    pub incarnation: Incarnation,
    /// The number of worker threads, at least 1.
    pub worker_count: u8,
}

impl Endpoint {
    /// The socket of `channel` on worker `worker_index`.
    #[inline]
    pub fn get_destination(&self, worker_index: u8, channel: Channel) -> Destination {
        Destination {
            address: channel.get_address(self.site_address, worker_index),
            incarnation: self.incarnation,
            worker_index,
            channel,
        }
    }
}

/// One socket of one running process. No other process or thread accepts what is sent to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Destination {
    /// The socket's address.
    pub address: SocketAddr,
    /// The process that must receive the datagram.
    pub incarnation: Incarnation,
    /// The worker that must receive the datagram.
    pub worker_index: u8,
    /// The socket's channel.
    pub channel: Channel,
}

impl Hash for Destination {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.incarnation.0 ^ u64::from(self.address.port()));
    }
}

/// The IP address and the port of `address`, in network byte order.
pub fn encode_address(address: SocketAddr) -> Vec<u8> {
    let port = address.port().to_be_bytes();
    match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &port].concat(),
        IpAddr::V6(ip) => [&ip.octets()[..], &port].concat(),
    }
}

/// The inverse of [`encode_address`]. Returns `None` if `bytes` has neither 6 nor 18 bytes.
pub fn decode_address(bytes: &[u8]) -> Option<SocketAddr> {
    let (ip, port) = bytes.split_last_chunk()?;
    let ip = <[u8; 4]>::try_from(ip)
        .map(IpAddr::from)
        .or_else(|_| <[u8; 16]>::try_from(ip).map(IpAddr::from));
    Some(SocketAddr::new(ip.ok()?, u16::from_be_bytes(*port)))
}
