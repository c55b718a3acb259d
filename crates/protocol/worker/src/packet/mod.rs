//! A client datagram, and how it reached this worker.

mod held;

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_routing::{ForwardTag, IngressId, RecordKind};
use quic_handoff_types::Ecn;

pub(crate) use self::held::{HeldPacket, HeldPackets, HoldBudget};

/// A packet that has been forwarded this often may have come back from a restarted target.
const RETURN_HOP_COUNT: u8 = 2;
/// A packet that has been forwarded this often since its last lookup has followed stale redirects.
const STALE_HOP_COUNT: u8 = 4;
/// A packet that has been forwarded this often is dropped.
const MAX_HOP_COUNT: u8 = 16;

/// A client datagram.
pub(crate) struct Packet<'a> {
    pub(crate) arrival: Arrival,
    pub(crate) bytes: &'a mut [u8],
}

/// What a worker knows about a client datagram besides its bytes.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub(crate) client_address: SocketAddr,
    pub(crate) ecn: Ecn,
    /// How long nodes have held it so far.
    pub(crate) held_for: Duration,
    pub(crate) origin: PacketOrigin,
    /// The router that received it, if one did and said so.
    pub(crate) ingress: Option<IngressId>,
}

/// Who chose this worker for a client datagram. `hop_count` is how often nodes have forwarded it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PacketOrigin {
    /// A balancer and the kernel, without decoding the connection ID.
    Balancer,
    /// A router, by the routing function.
    Router,
    /// Another worker, by the routing function, a redirect or a lookup.
    Peer { hop_count: u8 },
    /// A node that takes no new connections, by hashing the ID of an Initial packet.
    Rehashed { hop_count: u8 },
}

impl Arrival {
    /// The arrival of a datagram at the node's own socket on the service address.
    pub(crate) fn new(client_address: SocketAddr, ecn: Ecn) -> Self {
        Self {
            client_address,
            ecn,
            held_for: Duration::ZERO,
            origin: PacketOrigin::Balancer,
            ingress: None,
        }
    }

    /// The header of the record that takes the datagram one hop further.
    #[inline]
    pub(crate) fn build_record(self, tag: Option<ForwardTag>) -> RecordKind {
        RecordKind::Client {
            client_address: self.client_address,
            ecn: self.ecn,
            held_for: self.held_for,
            hop_count: self.origin.hop_count().saturating_add(1),
            is_routed: matches!(self.origin, PacketOrigin::Rehashed { .. }),
            tag,
            ingress: self.ingress,
        }
    }
}

impl PacketOrigin {
    /// The origin of a [`RecordKind::Client`] with these fields.
    #[inline]
    pub(crate) fn from_record(hop_count: u8, is_routed: bool) -> Self {
        match (hop_count, is_routed) {
            (0, _) => Self::Router,
            (_, false) => Self::Peer { hop_count },
            (_, true) => Self::Rehashed { hop_count },
        }
    }

    /// The origin after this worker has hashed the packet to another node, or `None` if a node has
    /// done so before. No packet is hashed twice, so none can loop.
    pub(crate) fn rehash(self) -> Option<Self> {
        let hop_count = self.hop_count();
        (!matches!(self, Self::Rehashed { .. })).then_some(Self::Rehashed { hop_count })
    }

    /// Whether this worker may have forwarded the packet before.
    pub(crate) fn may_have_returned(self) -> bool {
        self.hop_count() >= RETURN_HOP_COUNT
    }

    /// Whether the packet has just shown that the redirects of its connection are stale.
    pub(crate) fn shows_stale_redirect(self) -> bool {
        self.may_have_returned()
            && self.can_forward()
            && self.hop_count().is_multiple_of(STALE_HOP_COUNT)
    }

    /// Whether the packet is within the hop limit.
    #[inline]
    pub(crate) fn can_forward(self) -> bool {
        self.hop_count() < MAX_HOP_COUNT
    }

    #[inline]
    fn hop_count(self) -> u8 {
        match self {
            Self::Balancer | Self::Router => 0,
            Self::Peer { hop_count } | Self::Rehashed { hop_count } => hop_count,
        }
    }
}
