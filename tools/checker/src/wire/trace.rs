//! What the wire shows of one connection.

use std::ops::Range;

use rangemap::RangeSet;

/// A standby continues above the packet numbers that the owner had reserved. A handoff skips none.
const MIN_TAKEOVER_GAP: u64 = 64;

/// Identifies one of a connection's server write keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum KeyId {
    /// The Initial key; each Retry gives another.
    Initial(u32),
    Handshake,
    /// The 1-RTT key of this generation.
    OneRtt(u32),
}

/// A packet that left a node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SentPacket {
    pub time_us: u64,
    pub number: u64,
    pub key: KeyId,
    pub server_id: u16,
    pub length: u16,
    /// For an Initial packet, an index of the handshake that sent it. Several nodes can each start
    /// one. It is `None` for a refusal, which has no handshake.
    pub handshake_index: Option<u8>,
}

/// A client's 1-RTT packet that reached a node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReceivedPacket {
    pub time_us: u64,
    pub number: u64,
    pub key: KeyId,
    pub server_id: u16,
    pub is_ack_eliciting: bool,
}

/// A client's STREAM frame.
#[derive(Clone, Debug)]
pub(crate) struct StreamFrame {
    pub packet_number: u64,
    pub stream: u64,
    pub range: Range<u64>,
    pub has_fin: bool,
}

/// A period in which one node sent the connection's Handshake and 1-RTT packets.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SendingPeriod {
    pub server_id: u16,
    pub first_us: u64,
    pub last_us: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Trace {
    pub original_destination_id: Vec<u8>,
    /// The server's connection ID in the handshake that the client continued.
    pub accepted_source_id: Option<Vec<u8>>,
    /// In order of time.
    pub sent: Vec<SentPacket>,
    /// In order of time.
    pub received: Vec<ReceivedPacket>,
    /// In order of time.
    pub periods: Vec<SendingPeriod>,
    pub stream_frames: Vec<StreamFrame>,
    /// The streams whose direction from the client either side has aborted.
    pub aborted_uploads: Vec<u64>,
    /// Whether either side has aborted a stream's other direction.
    pub has_aborted_reply: bool,
    /// The client's 1-RTT packet numbers that any node acknowledged.
    pub acknowledged: RangeSet<u64>,
    /// The nodes' 1-RTT packet numbers that the client acknowledged.
    pub acknowledged_by_client: RangeSet<u64>,
    /// Whether a STREAM or DATAGRAM frame left a node.
    pub has_sent_data: bool,
    /// The nodes that got or sent a long header packet.
    pub handshake_server_ids: Vec<u16>,
    /// The negotiated idle timeout, if there is one.
    pub idle_timeout_us: Option<u64>,
    pub reset_tokens: Vec<[u8; 16]>,
    /// When HANDSHAKE_DONE first left a node.
    pub confirmed_us: Option<u64>,
    /// When either side's CONNECTION_CLOSE was first seen.
    pub closed_us: Option<u64>,
    /// When a node sent an authentic packet with a malformed frame.
    pub malformed_us: Option<u64>,
}

impl Trace {
    /// Orders the packets, and derives the sending periods.
    pub(crate) fn finish(&mut self) {
        self.sent.sort_by_key(|packet| packet.time_us);
        self.received.sort_by_key(|packet| packet.time_us);
        // Two nodes may answer one Initial packet, but only one of them gets Handshake keys that
        // the client shares, and only that one is an owner.
        for packet in self.sent.iter().filter(|sent| sent.key >= KeyId::Handshake) {
            match self.periods.last_mut() {
                Some(period) if period.server_id == packet.server_id => {
                    period.last_us = packet.time_us;
                }
                _ => self.periods.push(SendingPeriod {
                    server_id: packet.server_id,
                    first_us: packet.time_us,
                    last_us: packet.time_us,
                }),
            }
        }
    }

    /// The nodes after whose 1-RTT packets another node has continued as a standby does.
    pub fn list_replaced_owners(&self) -> Vec<u16> {
        let mut packets = self.sent.iter().filter(|it| it.key > KeyId::Handshake);
        let (mut highest, mut server_ids) = (packets.next(), Vec::new());
        for packet in packets {
            if let Some(previous) = highest.filter(|it| it.number < packet.number) {
                let is_takeover = previous.server_id != packet.server_id
                    && packet.number - previous.number > MIN_TAKEOVER_GAP;
                server_ids.extend(is_takeover.then_some(previous.server_id));
                highest = Some(packet);
            }
        }
        server_ids
    }

    /// The last sending period that began by `time_us`.
    pub fn find_period(&self, time_us: u64) -> Option<&SendingPeriod> {
        self.periods
            .iter()
            .rfind(|period| period.first_us <= time_us)
    }
}
