//! What a router worker has done with the datagrams that it received.

use std::ops::{Index, IndexMut};

/// An outcome of one datagram or record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counter {
    /// A client datagram went to the worker that issued its connection ID.
    RoutedById,
    /// A client datagram went to a worker chosen by hashing.
    RoutedByHash,
    /// The fast path forwarded a client datagram to its node, and no worker saw it.
    RoutedInKernel,
    /// A reply went to a client.
    Replied,
    /// A record went from one node to another.
    Relayed,
    /// A client datagram was shorter than a QUIC header, or no node could take it.
    DroppedUnroutable,
    /// A record was for a worker that is not in the member table, not for a router, or a reply
    /// to an address family that the router has no service address of.
    DroppedUndeliverable,
    /// A site datagram or a record was malformed, not authentic or a replay.
    DroppedRejected,
    /// A socket's receive buffer was full.
    DroppedOnReceive,
    /// A send queue was full, or the kernel refused the datagram.
    DroppedOnSend,
    /// A client datagram was empty, or longer than a router accepts.
    DroppedInvalidLength,
    /// A fragment of a record never arrived.
    DroppedIncomplete,
    /// A client datagram without a connection ID of this site was shed during an overload.
    DroppedOverload,
    /// A reply came from a worker whose connections a standby has taken over.
    DroppedFenced,
    /// A site datagram was missing when a later one of its sender arrived.
    Skipped,
    /// Such a datagram came after all.
    Late,
    /// A client datagram was tunnelled to a node.
    SentClientPacket,
    /// A copy of one went to a second node.
    SentCopy,
    /// A client's header was repeated, to get it a stateless reset.
    SentResetTrigger,
    /// A node's forwarded client packet was relayed.
    RelayedClientPacket,
    /// A handoff or lookup message was relayed, or an echo returned.
    RelayedPeerMessage,
    /// A probe of a path or an acknowledgment was relayed.
    RelayedProbe,
    /// A site datagram was sent. It holds one or more records.
    SentSiteDatagram,
    /// A routed client datagram had a connection ID of this site.
    WithSiteId,
}

impl Counter {
    /// Every outcome, with its value of the `outcome` metric label.
    pub const LABELS: [(Self, &str); 16] = [
        (Self::RoutedById, "routed_by_id"),
        (Self::RoutedByHash, "routed_by_hash"),
        (Self::RoutedInKernel, "routed_in_kernel"),
        (Self::Replied, "replied"),
        (Self::Relayed, "relayed"),
        (Self::DroppedUnroutable, "dropped_unroutable"),
        (Self::DroppedUndeliverable, "dropped_undeliverable"),
        (Self::DroppedRejected, "dropped_rejected"),
        (Self::DroppedOnReceive, "dropped_on_receive"),
        (Self::DroppedOnSend, "dropped_on_send"),
        (Self::DroppedInvalidLength, "dropped_invalid_length"),
        (Self::DroppedIncomplete, "dropped_incomplete"),
        (Self::DroppedOverload, "dropped_overload"),
        (Self::DroppedFenced, "dropped_fenced"),
        (Self::Skipped, "skipped"),
        (Self::Late, "late"),
    ];

    /// Every kind of record or reply that a worker sends, with its value of the `purpose` metric label.
    pub const PURPOSES: [(Self, &str); 7] = [
        (Self::SentClientPacket, "client_packet"),
        (Self::Replied, "reply"),
        (Self::SentCopy, "copy"),
        (Self::SentResetTrigger, "reset_trigger"),
        (Self::RelayedClientPacket, "relayed_client_packet"),
        (Self::RelayedPeerMessage, "relayed_peer_message"),
        (Self::RelayedProbe, "relayed_probe"),
    ];
}

/// A total for each [`Counter`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters([u64; Counter::WithSiteId as usize + 1]);

impl Index<Counter> for Counters {
    type Output = u64;

    #[inline]
    fn index(&self, counter: Counter) -> &u64 {
        &self.0[counter as usize]
    }
}

impl IndexMut<Counter> for Counters {
    #[inline]
    fn index_mut(&mut self, counter: Counter) -> &mut u64 {
        &mut self.0[counter as usize]
    }
}
