use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Identifies a node within its site.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ServerId(pub u16);

impl ServerId {
    const INTERIM_BIT: u16 = 1 << 15;

    /// The ID under which this node's next process first runs in an in-place upgrade. The node's
    /// certificate is valid for it too.
    pub fn to_interim(self) -> Option<Self> {
        (!self.is_interim()).then_some(Self(self.0 | Self::INTERIM_BIT))
    }

    /// The ID of the node's interim node, or the reverse.
    pub fn toggle_interim(self) -> Self {
        Self(self.0 ^ Self::INTERIM_BIT)
    }

    /// Whether `other` is this node, or the one that runs in its process during an upgrade in place.
    pub fn may_share_process(self, other: Self) -> bool {
        other == self || other == self.toggle_interim()
    }

    /// Whether [`Self::to_interim`] can return this ID. An ordinary node may have it too.
    pub fn is_interim(self) -> bool {
        self.0 & Self::INTERIM_BIT != 0
    }
}

impl fmt::Display for ServerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Identifies one worker thread of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId {
    /// The node that runs the worker.
    pub server_id: ServerId,
    /// The worker's index on that node, from 0.
    pub index: u8,
}

impl fmt::Display for WorkerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.server_id, self.index)
    }
}

/// Identifies a connection within its site: 56 random bits that never change in a handoff.
///
/// It is not a cryptographic key. It is displayed and parsed as 14 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectionKey(u64);

impl ConnectionKey {
    /// The encoded length in bytes.
    pub const LENGTH: usize = 7;

    /// The key made of the low 56 bits of `bits`.
    #[inline]
    pub const fn from_bits(bits: u64) -> Self {
        Self(bits & (u64::MAX >> 8))
    }

    /// The key in the low 56 bits of an integer.
    #[inline]
    pub const fn to_bits(self) -> u64 {
        self.0
    }
}

impl fmt::Display for ConnectionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:014x}", self.0)
    }
}

impl FromStr for ConnectionKey {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self::from_bits)
    }
}

/// A QUIC stream ID ([RFC 9000 §2.1](https://www.rfc-editor.org/rfc/rfc9000#section-2.1)).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

impl StreamId {
    /// Whether the client opened the stream.
    #[inline]
    pub const fn is_client_initiated(self) -> bool {
        self.0 & 1 == 0
    }

    /// Whether both sides send on the stream.
    #[inline]
    pub const fn is_bidirectional(self) -> bool {
        self.0 & 2 == 0
    }

    /// The stream's index among those with the same initiator and direction.
    #[inline]
    pub const fn index(self) -> u64 {
        self.0 >> 2
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
