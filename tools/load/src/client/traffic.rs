//! What a client needs from the application protocol that it speaks.

use quic_handoff_types::Instant;
use quinn_proto::{Connection, StreamEvent};

use super::FastRandom;
use super::recorder::{Recorder, Violation};
use super::rooms::RoomSession;
use super::session::ProbeSession;
use crate::ClientProfile;

/// The schedule and the verifier of one established connection.
pub(super) trait Traffic {
    fn profile(&self) -> &ClientProfile;

    /// Opens the streams, and starts the schedules at `start`.
    fn start_traffic(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
        start: Instant,
    ) -> Result<(), Violation>;

    fn verify_datagram(
        &mut self,
        datagram: &[u8],
        recorder: &mut Recorder,
    ) -> Result<(), Violation>;

    fn handle_stream_event(
        &mut self,
        event: StreamEvent,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation>;

    fn next_deadline(&self, now: Instant) -> Instant;

    /// Sends every message whose scheduled time has come.
    fn send_due_messages(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation>;

    /// Stops the schedules, and starts the exchange that verifies the last byte.
    fn finish_traffic(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation>;

    /// What a finishing connection still waits for.
    fn find_unfinished_work(&self, now: Instant) -> Option<&'static str>;

    /// Whether too many messages have no reply.
    fn is_overloaded(&self, _recorder: &Recorder) -> bool {
        false
    }

    /// Whether a received packet may hold a reply that would count as really lost if the link dropped it.
    fn is_overtaken_reply_expected(&self, _now: Instant) -> bool {
        false
    }

    /// Notes that the emulated link dropped a packet.
    fn record_injected_drop(&mut self) {}

    /// Counts the datagrams that are still unanswered when the connection completes.
    fn count_unanswered_datagrams(&mut self, _recorder: &mut Recorder) {}
}

/// Either protocol's [`Traffic`]. It is not boxed, so that a client is one block to prefetch.
pub(super) enum AnyTraffic {
    Probe(ProbeSession),
    Rooms(RoomSession),
}

impl AnyTraffic {
    pub fn new(profile: ClientProfile, is_webtransport: bool, random: FastRandom) -> Self {
        match profile.room.clone() {
            None => Self::Probe(ProbeSession::new(profile, is_webtransport, random)),
            Some(room) => Self::Rooms(RoomSession::new(profile, room, is_webtransport, random)),
        }
    }
}

impl std::ops::Deref for AnyTraffic {
    type Target = dyn Traffic;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Probe(session) => session,
            Self::Rooms(session) => session,
        }
    }
}

impl std::ops::DerefMut for AnyTraffic {
    fn deref_mut(&mut self) -> &mut Self::Target {
        match self {
            Self::Probe(session) => session,
            Self::Rooms(session) => session,
        }
    }
}
