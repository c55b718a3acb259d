//! The ways from one worker to another.

use quic_handoff_types::WorkerId;

/// The path of a peer message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Straight to the destination.
    Direct,
    /// Through a router or a third node. Successive attempt numbers should select different ones.
    Relayed(u32),
}

impl Route {
    /// The wire form: 0 for the direct route, or the relay attempt plus 1.
    pub fn to_byte(self) -> u8 {
        match self {
            Self::Direct => 0,
            Self::Relayed(attempt) => (attempt % u32::from(u8::MAX)) as u8 + 1,
        }
    }

    /// The inverse of [`Self::to_byte`].
    pub fn from_byte(byte: u8) -> Self {
        (byte.checked_sub(1)).map_or(Self::Direct, |attempt| Self::Relayed(attempt.into()))
    }
}

/// Carries a worker's peer messages.
pub trait PeerOutput {
    /// Queues `message`, which must not exceed the worker's `max_message_size`.
    fn send_message(&mut self, destination: WorkerId, route: Route, message: &[u8]);
}
