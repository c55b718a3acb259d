//! The send path of Initial and Handshake packets.

use quic_handoff_types::Purpose;

use super::transmit::Contents;
use super::{Connection, Transmit};
use crate::context::Context;
use crate::frame::Frame;
use crate::packet::{MIN_DATAGRAM_SIZE, PacketDraft, PacketKind};
use crate::recovery::Space;

/// The smallest rest of a datagram that is worth another long header packet.
pub(super) const MIN_LONG_PACKET_SPACE: usize = PacketDraft::MAX_LONG_OVERHEAD + 64;

/// The part of the anti-amplification allowance that a late repetition of the flight leaves for
/// small probes and for CONNECTION_CLOSE.
const PROBE_RESERVE: usize = 2 * MIN_LONG_PACKET_SPACE;

impl Connection {
    /// Whether the flight is unanswered after a probe timeout, and the client may have its keys.
    pub(super) fn can_probe_handshake(&self) -> bool {
        self.recovery.pto_count() > 0
            && (self.handshake.as_ref()).is_some_and(|handshake| handshake.handshake.is_some())
    }

    /// Sends a PING frame when the allowance has no room for the flight. If only the Finished was
    /// lost, the client's ACK validates its address and extends the handshake's deadline.
    fn write_small_probe(&mut self, context: &mut Context, buffer: &mut [u8]) -> Option<Transmit> {
        const SPACE: Space = Space::Handshake;

        if !self.recovery.has_probe(SPACE) {
            return None;
        }
        let datagram = &mut buffer[..MIN_LONG_PACKET_SPACE];
        let mut draft = self.begin_long_packet(SPACE, datagram, 0)?;
        let mut contents = Contents::default();
        draft.append(datagram, |writer| {
            contents.is_ack_eliciting = Frame::Ping.write(writer)
        });
        draft.pad(datagram, 0);
        let transmit = self.prepare_transmit(draft.end(), Purpose::Handshake);
        self.finish_packet(context, SPACE, &draft, datagram, contents);
        Some(transmit)
    }

    /// Coalesces an Initial and a Handshake packet.
    #[cold]
    pub(super) fn write_handshake_datagram(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if self.is_amplification_blocked() {
            return None;
        }
        let is_late = self.can_probe_handshake() && self.recovery.pto_count() >= 2;
        let required = MIN_DATAGRAM_SIZE + PROBE_RESERVE * usize::from(is_late);
        if self.paths.active.send_allowance() < required {
            return self.write_small_probe(context, buffer);
        }
        self.recovery.cancel_late_initial_ack(context.now);
        let datagram = &mut buffer[..MIN_DATAGRAM_SIZE];
        let initial = self.draft_handshake_packet(context, Space::Initial, datagram, 0);
        let initial_end = initial.as_ref().map_or(0, |(_, draft, _)| draft.end());
        let needs_expansion = initial
            .as_ref()
            .is_some_and(|(_, _, contents)| contents.is_ack_eliciting);
        let mut packets = [
            initial,
            self.draft_handshake_packet(context, Space::Handshake, datagram, initial_end),
        ];
        let (_, last, contents) = packets.iter_mut().flatten().last()?;
        // https://www.rfc-editor.org/rfc/rfc9000#section-14.1
        if needs_expansion && last.end() < MIN_DATAGRAM_SIZE {
            last.pad(datagram, MIN_DATAGRAM_SIZE);
            contents.is_padded = true;
        }
        let transmit = self.prepare_transmit(last.end(), Purpose::Handshake);
        for (space, draft, contents) in packets.into_iter().flatten() {
            self.finish_packet(context, space, &draft, datagram, contents);
        }
        Some(transmit)
    }

    fn draft_handshake_packet(
        &mut self,
        context: &mut Context,
        space: Space,
        datagram: &mut [u8],
        start: usize,
    ) -> Option<(Space, PacketDraft, Contents)> {
        let mut draft = self.begin_long_packet(space, datagram, start)?;
        let is_keep_alive = space == Space::Handshake
            && self.idle.is_ping_due()
            && self.recovery.check_send(space, context.now);
        if is_keep_alive && self.handshake.as_ref()?.is_final_ack_due(context.now) {
            self.recovery.repeat_handshake_ack();
        }
        let (now, is_probe) = (context.now, is_keep_alive || self.recovery.has_probe(space));
        let level = self.handshake.as_mut()?.get_level_mut(space)?;
        if is_probe && !level.output.0.has_unsent() {
            let (recovery, mut senders) = self.split_senders(context.buffers);
            recovery.refill_probe(space, &mut |frame, outcome| {
                senders.report_outcome(space, frame, outcome)
            });
        }
        let output = &mut self.handshake.as_mut()?.get_level_mut(space)?.output;
        let may_send_data =
            is_probe || output.0.has_unsent() && self.recovery.check_send(space, now);
        if !may_send_data && !self.recovery.is_ack_due(space, now) {
            return None;
        }
        let mut contents = Contents::default();
        draft.append(datagram, |writer| {
            contents.has_ack = self.recovery.write_ack(space, now, writer);
            contents.is_ack_eliciting = may_send_data
                && output.write_frames(writer, self.recovery.frames(space))
                || is_probe && Frame::Ping.write(writer);
        });
        if draft.is_empty() {
            return None;
        }
        draft.pad(datagram, 0);
        Some((space, draft, contents))
    }

    /// Starts an Initial or Handshake packet at `start`, if there are keys and enough space.
    pub(super) fn begin_long_packet(
        &mut self,
        space: Space,
        datagram: &mut [u8],
        start: usize,
    ) -> Option<PacketDraft> {
        let handshake = self
            .handshake
            .as_mut()
            .filter(|_| datagram.len() - start >= MIN_LONG_PACKET_SPACE)?;
        handshake.get_level_mut(space)?;
        let (client, server) = (handshake.ids.client, handshake.ids.server);
        let kind = if space == Space::Initial {
            PacketKind::Initial
        } else {
            PacketKind::Handshake
        };
        Some(PacketDraft::begin_long(
            datagram,
            start,
            kind,
            &client,
            &server,
            self.get_packet_number(space),
        ))
    }
}
