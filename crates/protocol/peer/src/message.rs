//! The headers that tell the protocols between two workers apart. Integers are big-endian.
//!
//! A message starts with the format version and its [`Kind`]. A sealed message continues as `link`
//! describes. Its plaintext starts with a type (1 byte), which selects the [`Protocol`], and an ID (16).

use bytes::BufMut;

const FORMAT_VERSION: u8 = 1;

/// The second byte of a peer message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A [`Payload`] under the key of a link.
    Sealed = 0,
    /// A lookup of connections' owners.
    Query = 1,
    /// The answer to a lookup, or a registration.
    Answer = 2,
}

impl Kind {
    /// The first two bytes of a message of this kind.
    pub const fn to_prefix(self) -> [u8; 2] {
        [FORMAT_VERSION, self as u8]
    }

    /// The kind of `message`, and the bytes after its prefix.
    pub fn split_prefix(message: &[u8]) -> Option<(Self, &[u8])> {
        [Self::Sealed, Self::Query, Self::Answer]
            .into_iter()
            .find_map(|kind| Some((kind, message.strip_prefix(&kind.to_prefix())?)))
    }
}

/// The bytes of a plaintext's type and ID.
pub const PAYLOAD_HEADER_SIZE: usize = 1 + 16;
/// The bytes before the data of a stream's segment.
pub(crate) const SEGMENT_HEADER_SIZE: usize = PAYLOAD_HEADER_SIZE + 4 + 1;
const APPLICATION_TYPE: u8 = 64;

/// The plaintext of a sealed message.
pub trait Payload {
    /// Appends the type, the ID and the body to `buffer`.
    fn encode(&self, buffer: &mut Vec<u8>);
}

/// The receiver of a sealed message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Types 1 to 9, and 20 to 22.
    Handoff,
    /// Types 10 to 19.
    Health,
    /// Type 64: an [`ApplicationMessage`].
    Application,
    /// Types 80 to 95.
    Replication,
}

impl Protocol {
    /// The protocol of `plaintext`, or `None` if its type is unknown or its header is incomplete.
    pub fn from_plaintext(plaintext: &[u8]) -> Option<Self> {
        match plaintext.first_chunk::<PAYLOAD_HEADER_SIZE>()?[0] {
            1..=9 | 20..=22 => Some(Self::Handoff),
            10..=19 => Some(Self::Health),
            APPLICATION_TYPE => Some(Self::Application),
            80..=95 => Some(Self::Replication),
            _ => None,
        }
    }
}

/// Bytes that only the workers' applications interpret.
pub struct ApplicationMessage<'a>(pub &'a [u8]);

impl Payload for ApplicationMessage<'_> {
    fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.put_u8(APPLICATION_TYPE);
        buffer.put_u128(0);
        buffer.put_slice(self.0);
    }
}
