//! The ways from one worker to another.

use quic_handoff_types::WorkerId;

/// The first retransmission that is also relayed. One retransmission alone repairs ordinary loss.
pub(crate) const FIRST_RELAYED_ATTEMPT: u8 = 2;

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

/// The relayed route of retransmission number `attempt`, if it has one besides the direct route.
pub fn get_relayed_route(attempt: u8) -> Option<Route> {
    let relay_attempt = attempt.checked_sub(FIRST_RELAYED_ATTEMPT)?;
    Some(Route::Relayed(relay_attempt.into()))
}

/// Every route of retransmission number `attempt`.
pub fn list_routes(attempt: u8) -> impl Iterator<Item = Route> {
    std::iter::once(Route::Direct).chain(get_relayed_route(attempt))
}

/// Who waits for a message. It selects the share of the recovery budget that pays for retransmissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Clients are stalled until it arrives. It is never denied, and its cost delays [`Self::Handoff`].
    Urgent,
    /// A handoff whose connections still run.
    Handoff,
    /// A client's packet.
    Forwarding,
    /// A lookup, or a message of the directory or of the application.
    Query,
    /// A measurement.
    Background,
}

/// Carries a worker's peer messages.
pub trait PeerOutput {
    /// Queues `message`, which must not exceed the worker's `max_message_size`.
    fn send_message(&mut self, destination: WorkerId, route: Route, message: &[u8]);

    /// Charges `cost` retransmissions to the worker's recovery budget. Returns whether they may be sent.
    fn take_tokens(&mut self, _priority: Priority, _cost: u32) -> bool {
        true
    }
}
