//! The send path: which packet is next, and what goes into it.

use std::net::SocketAddr;

use quic_handoff_types::{Ecn, Instant, Purpose};

use super::ack_frequency::AckFrequency;
use super::send_limits::Permission;
use super::{Connection, Phase};
use crate::codec::Writer;
use crate::context::Context;
use crate::frame::Frame;
use crate::packet::{MIN_DATAGRAM_SIZE, PacketDraft, PacketNumber};
use crate::recovery::{SentPacketInfo, Space};

/// A datagram that [`Connection::poll_transmit`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// The client's address.
    pub destination: SocketAddr,
    /// The number of bytes at the start of the buffer.
    pub length: usize,
    /// The ECN codepoint for the IP header.
    pub ecn: Ecn,
    /// Why it is sent.
    pub purpose: Purpose,
}

/// What a packet holds, as far as loss recovery is concerned.
#[derive(Clone, Copy, Default)]
pub(super) struct Contents {
    pub(super) has_ack: bool,
    pub(super) is_ack_eliciting: bool,
    pub(super) is_padded: bool,
    is_mtu_probe: bool,
    is_on_standby_path: bool,
}

impl Connection {
    /// Writes the next datagram into `buffer`, or returns `None` if there is nothing to send now.
    ///
    /// # Panics
    ///
    /// If `buffer` is shorter than 1,200 bytes. It should hold the configured
    /// `max_udp_payload_size`.
    #[inline]
    pub fn poll_transmit(&mut self, context: &mut Context, buffer: &mut [u8]) -> Option<Transmit> {
        assert!(
            buffer.len() >= MIN_DATAGRAM_SIZE,
            "buffer of {} bytes is shorter than {MIN_DATAGRAM_SIZE}",
            buffer.len()
        );
        match self.phase {
            Phase::Established => self.write_established_datagram(context, buffer),
            Phase::Handshaking => self.write_handshake_datagram(context, buffer),
            Phase::Closing | Phase::Draining | Phase::Drained => {
                self.write_close_datagram(context, buffer)
            }
        }
    }

    fn write_established_datagram(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        const SPACE: Space = Space::Application;

        let now = context.now;
        let keys = self.keys.as_mut()?;
        if keys.is_update_due(context.config.key_update_interval)
            && let Err(error) = keys.try_update(&self.recovery)
        {
            self.abort(now, error);
            return self.write_close_datagram(context, buffer);
        }
        if self.has_control_work {
            self.has_control_change = true;
            if let Some(transmit) = self.write_standby_probe(context, buffer) {
                return Some(transmit);
            }
            let is_migrating = self.is_migrating();
            self.control
                .local_ids
                .replenish(self.control.key, context.issuer, is_migrating);
            self.has_control_work = self.control.has_pending_frames()
                || self.paths.iter_mut().any(|path| path.has_pending_frames());
        }

        if self.datagrams.has_pending_frames() {
            (self.datagrams).drop_expired(now, self.recovery.get_round_trip(), context.buffers);
        }

        let limits = match self.paths.active.is_validated() {
            true => Some(self.check_congestion(now)),
            false => self.check_allowance(now),
        };
        if self.datagrams.has_pending_frames()
            && limits.is_none_or(|(permission, size_limit)| {
                permission < Permission::Data || size_limit < self.recovery.get_max_packet_size()
            })
        {
            let rtt = self.recovery.get_round_trip();
            (self.datagrams).handle_blocked_path(now, rtt, context.buffers);
        }
        let (permission, size_limit) = limits?;
        if permission == Permission::AckOnly && !self.recovery.is_ack_due(SPACE, now) {
            return self.write_mtu_probe(context, buffer);
        }
        // A sender that fills its window would otherwise never have room for a probe.
        if permission == Permission::Data
            && self.recovery.is_window_half_full()
            && !self.has_control_work
            && let Some(transmit) = self.write_mtu_probe(context, buffer)
        {
            return Some(transmit);
        }

        let size_limit = size_limit.min(buffer.len());
        let datagram = &mut buffer[..size_limit];
        let mut draft = self.begin_short_packet(datagram)?;
        let mut contents = Contents::default();
        let reserved_size = self.get_reserved_size(permission);
        draft.append(&mut datagram[..size_limit - reserved_size], |writer| {
            if self.has_control_work {
                contents = self.write_control_frames(context, writer, permission, size_limit);
            }
            let must_elicit_ack = permission == Permission::Probe
                || permission >= Permission::Control && self.idle.is_ping_due();
            // After an outage, the client's window may stay full until it gets an ACK.
            if must_elicit_ack {
                self.recovery.repeat_ack();
                if permission == Permission::Control {
                    contents.is_ack_eliciting |= Frame::Ping.write(writer);
                }
            }
            contents.has_ack = self.recovery.write_ack(SPACE, now, writer);
            if permission >= Permission::Data {
                contents.is_ack_eliciting |=
                    self.write_application_frames(context, writer, permission);
                if !contents.is_ack_eliciting && must_elicit_ack {
                    contents.is_ack_eliciting = Frame::Ping.write(writer);
                }
            }
        });
        if draft.is_empty() {
            return None;
        }
        if contents.is_ack_eliciting {
            self.append_ack_request(now, &mut draft, datagram);
        }
        contents.is_padded |= permission == Permission::Probe
            && self.recovery.take_padding_request()
            && size_limit >= MIN_DATAGRAM_SIZE;
        draft.pad(
            datagram,
            if contents.is_padded {
                MIN_DATAGRAM_SIZE
            } else {
                0
            },
        );
        let has_retransmission =
            std::mem::take(&mut self.recovery.frames(SPACE).has_retransmission);
        let purpose = match permission {
            _ if !contents.is_ack_eliciting => Purpose::Ack,
            Permission::Probe => Purpose::Probe,
            _ if has_retransmission => Purpose::Retransmission,
            _ if self.idle.is_ping_due() => Purpose::Ping,
            _ => Purpose::Data,
        };
        let transmit = self.prepare_transmit(draft.end(), purpose);
        self.finish_packet(context, SPACE, &draft, datagram, contents);
        Some(transmit)
    }

    /// The bytes that the next packet keeps free for a request of ACKs. That request waits for a
    /// later packet if the next datagram needs them.
    #[inline]
    fn get_reserved_size(&self, permission: Permission) -> usize {
        let size = (self.ack_frequency.as_ref())
            .filter(|_| permission >= Permission::Control)
            .map_or(0, AckFrequency::get_reserved_size);
        match self.datagrams.peek_unsent_length() {
            Some(length) if Some(length + size) > self.max_datagram_size() => 0,
            _ => size,
        }
    }

    /// Starts a packet of at most `size_limit` bytes with its path validation and control frames.
    fn write_control_frames(
        &mut self,
        context: &mut Context,
        writer: &mut Writer,
        permission: Permission,
        size_limit: usize,
    ) -> Contents {
        let (path, mut contents) = (&mut self.paths.active, Contents::default());
        let must_expand = path.get_probe_size() == MIN_DATAGRAM_SIZE;
        if permission >= Permission::PathValidation
            && (!must_expand || size_limit >= MIN_DATAGRAM_SIZE)
            && path.write_frames(writer, context.now, self.recovery.pto(), context.random)
        {
            contents.is_ack_eliciting = true;
            contents.is_padded = must_expand;
            // The client's window must have room for its response.
            self.recovery.repeat_ack();
        }
        if permission >= Permission::Control {
            contents.is_ack_eliciting |= self
                .control
                .write_frames(writer, self.recovery.frames(Space::Application));
        }
        contents
    }

    #[inline]
    fn write_application_frames(
        &mut self,
        context: &mut Context,
        writer: &mut Writer,
        permission: Permission,
    ) -> bool {
        let is_window_limited = permission == Permission::Data && self.paths.active.is_validated();
        let (is_stream_turn, is_untested) =
            (self.is_stream_turn(), self.is_next_datagram_untested());
        let mut stream_bytes = match is_stream_turn {
            true => self.write_stream_frames(context.now, writer),
            false => 0,
        };
        let mut datagram_bytes = 0;
        if self.datagrams.has_pending_frames() {
            let (max_size, rtt) = (
                self.max_datagram_size().unwrap_or(0),
                self.recovery.get_round_trip(),
            );
            datagram_bytes =
                (self.datagrams).write_frames(writer, max_size, context.now, rtt, context.buffers);
        }
        // Stream data would take each part of the congestion window that becomes free, and the
        // datagram would wait for as long as a download lasts.
        let is_datagram_blocked =
            datagram_bytes == 0 && self.datagrams.has_pending_frames() && is_window_limited;
        if !is_stream_turn && !is_datagram_blocked && !is_untested {
            stream_bytes = self.write_stream_frames(context.now, writer);
        }
        let has_stream_data = self.streams.has_pending_frames();
        (self.datagrams).record_shares(datagram_bytes, stream_bytes, has_stream_data);
        datagram_bytes + stream_bytes > 0
    }

    /// Returns the size of the frames.
    #[inline]
    fn write_stream_frames(&mut self, now: Instant, writer: &mut Writer) -> usize {
        let start = writer.position();
        if self.streams.has_pending_frames() {
            let rtt = self.recovery.rtt();
            (self.streams).write_frames(writer, self.recovery.frames(Space::Application), now, rtt);
        }
        writer.position() - start
    }

    #[inline]
    fn append_ack_request(&mut self, now: Instant, draft: &mut PacketDraft, datagram: &mut [u8]) {
        if let Some(state) = &mut self.ack_frequency {
            let size = draft.get_payload(datagram).len();
            let has_unsent_data =
                self.streams.has_pending_frames() || self.datagrams.has_pending_frames();
            draft.append(datagram, |writer| {
                state.write_frames(writer, &mut self.recovery, now, size, has_unsent_data)
            });
        }
    }

    /// Sends the PATH_CHALLENGE and PATH_RESPONSE frames of a path other than the active one.
    #[cold]
    fn write_standby_probe(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let number = self.get_packet_number(Space::Application);
        let path = self
            .paths
            .iter_mut()
            .skip(1)
            .find(|path| path.is_standby_probe_due())?;
        let datagram = &mut buffer[..path.get_probe_size()];
        let is_expanded = datagram.len() == MIN_DATAGRAM_SIZE;
        let mut draft = PacketDraft::begin_short(
            datagram,
            &path.remote_id,
            self.keys.as_ref()?.key_phase(),
            number,
        );
        draft.append(datagram, |writer| {
            path.write_frames(writer, context.now, self.recovery.pto(), context.random)
        });
        draft.pad(datagram, if is_expanded { MIN_DATAGRAM_SIZE } else { 0 });
        path.record_standby_probe(draft.end());
        let transmit = Transmit {
            destination: path.address,
            length: draft.end(),
            ecn: Ecn::NotEct,
            purpose: Purpose::PathProbe,
        };
        let contents = Contents {
            is_on_standby_path: true,
            ..Contents::default()
        };
        self.finish_packet(context, Space::Application, &draft, datagram, contents);
        Some(transmit)
    }

    /// [RFC 9000 §14.4](https://www.rfc-editor.org/rfc/rfc9000#section-14.4).
    #[inline]
    fn write_mtu_probe(&mut self, context: &mut Context, buffer: &mut [u8]) -> Option<Transmit> {
        if !self.paths.active.is_validated() {
            return None;
        }
        let datagram = buffer.get_mut(..self.recovery.poll_mtu_probe(context.now)?)?;
        let mut draft = self.begin_short_packet(datagram)?;
        let frame = match &self.ack_frequency {
            Some(state) if state.is_requested() => Frame::ImmediateAck,
            _ => Frame::Ping,
        };
        draft.append(datagram, |writer| frame.write(writer));
        draft.pad(datagram, datagram.len());
        let transmit = self.prepare_transmit(draft.end(), Purpose::PathProbe);
        let contents = Contents {
            has_ack: false,
            is_ack_eliciting: true,
            is_padded: true,
            is_mtu_probe: true,
            is_on_standby_path: false,
        };
        self.finish_packet(context, Space::Application, &draft, datagram, contents);
        Some(transmit)
    }

    #[inline]
    pub(super) fn get_packet_number(&self, space: Space) -> PacketNumber {
        PacketNumber::new(
            self.recovery.next_packet_number(space),
            self.recovery.largest_acked(space),
        )
    }

    /// Starts a 1-RTT packet for the active path, if there are keys.
    #[inline]
    pub(super) fn begin_short_packet(&self, datagram: &mut [u8]) -> Option<PacketDraft> {
        let key_phase = self.keys.as_ref()?.key_phase();
        Some(PacketDraft::begin_short(
            datagram,
            &self.paths.active.remote_id,
            key_phase,
            self.get_packet_number(Space::Application),
        ))
    }

    /// Accounts for a datagram on the active path. It precedes [`Self::finish_packet`], which can
    /// change the ECN codepoint.
    #[inline]
    pub(super) fn prepare_transmit(&mut self, length: usize, purpose: Purpose) -> Transmit {
        let is_ack_eliciting = !matches!(purpose, Purpose::Ack | Purpose::Close);
        self.paths.active.record_sent(length);
        Transmit {
            destination: self.paths.active.address,
            length,
            ecn: self.recovery.ecn_codepoint(is_ack_eliciting),
            purpose,
        }
    }

    /// Encrypts a packet and consumes its number. No other code does either, so no number is used
    /// twice.
    #[inline]
    pub(super) fn finish_packet(
        &mut self,
        context: &mut Context,
        space: Space,
        draft: &PacketDraft,
        datagram: &mut [u8],
        contents: Contents,
    ) {
        let Contents {
            has_ack,
            is_ack_eliciting,
            is_padded,
            is_mtu_probe,
            is_on_standby_path,
        } = contents;
        if let Some(qlog) = &mut self.qlog {
            qlog.record_packet(
                context.now,
                "packet_sent",
                space,
                draft.number.value,
                draft.get_payload(datagram),
            );
            qlog.record_metrics(context.now, &self.recovery);
            self.qlog.take_if(|qlog| qlog.is_abandoned(context.now));
        }
        if let Some(keys) = &mut self.keys {
            keys.seal(draft, datagram);
        } else {
            let level = self
                .handshake
                .as_mut()
                .and_then(|handshake| handshake.get_level_mut(space));
            let keys = &level
                .expect("a packet is begun only in a space that has keys")
                .keys;
            draft.seal(datagram, &keys.write, &keys.write_header);
        }
        let info = SentPacketInfo {
            size: draft.size(),
            is_ack_eliciting,
            is_padded,
            has_ack,
            is_mtu_probe,
            is_on_standby_path,
        };
        self.recovery
            .on_packet_sent(space, context.now, info, context.random);
        if is_ack_eliciting {
            self.idle
                .record_ack_eliciting_sent(context.now, self.recovery.pto());
        }
    }
}
