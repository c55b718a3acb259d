//! Why a worker sends a packet or a record.

use std::ops::{AddAssign, Index, IndexMut};

macro_rules! define_purposes {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// Why a worker sends a packet to a client, or a record to another member.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Purpose {
            $($(#[$doc])* $variant,)*
        }

        impl Purpose {
            /// Every purpose, in the order of their values.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// The label in metrics.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

define_purposes! {
    /// A packet with new stream data, DATAGRAM frames or control frames.
    Data = "data",
    /// A packet that elicits no acknowledgment.
    Ack = "ack",
    /// Initial and Handshake packets.
    Handshake = "handshake",
    /// CONNECTION_CLOSE, a stateless reset, Retry or Version Negotiation.
    Close = "close",
    /// A packet with stream data that was declared lost.
    Retransmission = "retransmission",
    /// A 1-RTT packet that a probe timeout requires.
    Probe = "probe",
    /// A keep-alive or a liveness test.
    Ping = "ping",
    /// A path MTU probe, or the validation of another client address.
    PathProbe = "path_probe",
    /// A PING or a copy of a reply, through another router than the client's.
    Detour = "detour",
    /// A client's packet for another worker, or its retransmission.
    Forward = "forward",
    /// The acknowledgment of such a packet, or of a link probe.
    ForwardAck = "forward_ack",
    /// A record that tests or times a path within the site.
    LinkProbe = "link_probe",
    /// Another member's record, which this worker passes on.
    Relay = "relay",
    /// A query for a connection's owner, its answer, or a registration.
    Lookup = "lookup",
    /// A message of the handoff protocol.
    Handoff = "handoff",
    /// A log for a standby, its acknowledgment, a vote or a fence.
    Replication = "replication",
    /// A message of the directory of groups, or between groups.
    Group = "group",
}

/// One count for each [`Purpose`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PurposeCounts([u64; Purpose::ALL.len()]);

impl Index<Purpose> for PurposeCounts {
    type Output = u64;

    #[inline]
    fn index(&self, purpose: Purpose) -> &u64 {
        &self.0[purpose as usize]
    }
}

impl IndexMut<Purpose> for PurposeCounts {
    #[inline]
    fn index_mut(&mut self, purpose: Purpose) -> &mut u64 {
        &mut self.0[purpose as usize]
    }
}

impl AddAssign for PurposeCounts {
    fn add_assign(&mut self, other: Self) {
        for (count, other) in self.0.iter_mut().zip(other.0) {
            *count += other;
        }
    }
}
