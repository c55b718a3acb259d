//! Receives the client packets that routers still address to a crashed process of this node.
//!
//! Routers learn of a restart only after their routing lag. A client whose packets go unanswered
//! for that long backs off, and would get its stateless reset twice as late.

use std::sync::Arc;
use std::time::Duration;

use quic_handoff_routing::{
    Incarnation, RecordHeader, RecordKind, Records, SiteKeyring, SiteReceiver,
};
use quic_handoff_types::Instant;

/// Exceeds any routing lag. Until then, a datagram that the dead process had accepted can be replayed
/// once, which only repeats client packets.
const LIFETIME: Duration = Duration::from_secs(10);

pub(crate) struct PredecessorReceiver {
    keyring: Arc<SiteKeyring>,
    worker_index: u8,
    incarnation: Option<Incarnation>,
    /// The receiver, and when it expires.
    receiver: Option<(SiteReceiver, Instant)>,
}

impl PredecessorReceiver {
    pub(crate) fn new(keyring: Arc<SiteKeyring>, worker_index: u8) -> Self {
        Self {
            keyring,
            worker_index,
            incarnation: None,
            receiver: None,
        }
    }

    pub(crate) fn set_predecessor(&mut self, now: Instant, predecessor: Option<Incarnation>) {
        if let Some(incarnation) = predecessor.filter(|_| predecessor != self.incarnation) {
            let receiver = SiteReceiver::new(self.keyring.clone(), incarnation, self.worker_index);
            (self.incarnation, self.receiver) = (predecessor, Some((receiver, now + LIFETIME)));
        }
    }

    /// Ends the reception, so that a removed key is not accepted.
    pub(crate) fn set_keyring(&mut self, keyring: Arc<SiteKeyring>) {
        (self.keyring, self.receiver) = (keyring, None);
    }

    pub(crate) fn open<'a>(&mut self, now: Instant, datagram: &'a mut [u8]) -> Option<Records<'a>> {
        self.receiver.take_if(|(_, expires_at)| now >= *expires_at);
        self.receiver.as_mut()?.0.open(now, datagram).ok()
    }
}

/// Whether the record is a client packet from a router. No other record may reach a later process.
pub(crate) fn is_inheritable(header: &RecordHeader) -> bool {
    header.relay_to.is_none() && matches!(header.kind, RecordKind::Client { hop_count: 0, .. })
}
