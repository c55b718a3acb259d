//! Frames that manage the connection itself, and their retransmission.

use quic_handoff_types::{ConnectionId, ConnectionKey, ResetToken};

use super::final_flight::FinalFlight;
use super::local_ids::LocalIds;
use super::remote_ids::RemoteIds;
use super::session::TlsParameters;
use super::takeover::Takeover;
use crate::buffer::{BufferPool, SendBuffer};
use crate::codec::Writer;
use crate::frame::write_crypto_header;
use crate::recovery::{FrameLog, Outcome, SentFrame};
use crate::streams::PacketOutput;

/// The kinds of [`SentFrame::Control`]. Each is its frame's type, and is part of the snapshot.
pub(super) mod kind {
    /// The value is the offset.
    pub const CRYPTO: u8 = 0x06;
    pub const NEW_TOKEN: u8 = 0x07;
    /// The value is the sequence number.
    pub const NEW_CONNECTION_ID: u8 = 0x18;
    /// The value is the sequence number.
    pub const RETIRE_CONNECTION_ID: u8 = 0x19;
    pub const HANDSHAKE_DONE: u8 = 0x1e;
    pub const ACK_FREQUENCY: u8 = 0xaf;
}

/// What few packets need: the results of the handshake, and the state behind the 1-RTT control frames.
pub(super) struct Control {
    pub(super) key: ConnectionKey,
    pub(super) session: TlsParameters,
    pub(super) local_ids: LocalIds,
    pub(super) remote_ids: RemoteIds,
    pub(super) final_flight: Option<Box<FinalFlight>>,
    pub(super) takeover: Option<Box<Takeover>>,
}

impl Control {
    pub(super) fn new(
        key: ConnectionKey,
        local_id: ConnectionId,
        reset_token: ResetToken,
        remote_id: ConnectionId,
    ) -> Self {
        Self {
            key,
            session: TlsParameters::default(),
            local_ids: LocalIds::new(local_id, reset_token),
            remote_ids: RemoteIds::new(remote_id),
            final_flight: None,
            takeover: None,
        }
    }

    pub(super) fn has_pending_frames(&self) -> bool {
        self.local_ids.has_pending_frames()
            || self.remote_ids.has_pending_frames()
            || self
                .final_flight
                .as_ref()
                .is_some_and(|flight| flight.has_pending_frames())
    }

    /// Writes the pending frames that fit, and returns whether there were any.
    pub(super) fn write_frames(&mut self, writer: &mut Writer, log: &mut FrameLog) -> bool {
        let start = writer.position();
        let packet = &mut PacketOutput { writer, log };
        self.local_ids.write_frames(packet);
        self.remote_ids.write_frames(packet);
        if let Some(flight) = &mut self.final_flight {
            flight.write_frames(packet);
        }
        writer.position() > start
    }

    pub(super) fn handle_outcome(
        &mut self,
        kind: u8,
        value: u64,
        length: u16,
        outcome: Outcome,
        buffers: &mut BufferPool,
    ) {
        match (kind, &mut self.final_flight) {
            (kind::NEW_CONNECTION_ID, _) => self.local_ids.handle_outcome(value, outcome),
            (kind::RETIRE_CONNECTION_ID, _) => self.remote_ids.handle_outcome(value, outcome),
            (_, Some(flight)) => {
                flight.handle_outcome(kind, value, length, outcome, buffers);
                if flight.is_acknowledged() {
                    self.release(buffers);
                }
            }
            (_, None) => {}
        }
    }

    pub(super) fn release(&mut self, buffers: &mut BufferPool) {
        if let Some(flight) = self.final_flight.take() {
            flight.release(buffers);
        }
    }
}

/// The entry in the frame log for a control frame without data.
pub(super) const fn create_reference(kind: u8, value: u64) -> SentFrame {
    SentFrame::Control {
        kind,
        value,
        length: 0,
    }
}

/// The sending half of one packet space's CRYPTO stream.
#[derive(Default)]
pub(super) struct CryptoOutput(pub(super) SendBuffer);

impl CryptoOutput {
    /// Writes the lost and unsent data that fits, and returns whether there was any.
    pub(super) fn write_frames(&mut self, writer: &mut Writer, log: &mut FrameLog) -> bool {
        let start = writer.position();
        while let Some(range) = self.0.next_range()
            && let Some(length) =
                write_crypto_header(writer, range.start, (range.end - range.start) as usize)
        {
            self.0.take(
                range.start..range.start + length as u64,
                writer.reserve_bytes(length),
            );
            log.push(SentFrame::Control {
                kind: kind::CRYPTO,
                value: range.start,
                length: length as u16,
            });
        }
        writer.position() > start
    }

    pub(super) fn handle_outcome(
        &mut self,
        offset: u64,
        length: u16,
        outcome: Outcome,
        buffers: &mut BufferPool,
    ) {
        let range = offset..offset.saturating_add(length.into());
        match outcome {
            Outcome::Acked => self.0.on_acked(range, buffers),
            Outcome::Lost => self.0.on_lost(range),
        }
    }
}
