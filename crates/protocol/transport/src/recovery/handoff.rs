//! Capture and restore of [`Recovery`], and the adjustments after a freeze.

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require, require_present};
use quic_handoff_types::Instant;
use quic_handoff_types::mutation::Mutation;

use super::loss_detection::{LONG_PTO_MICROS, MAX_PTO_COUNT, PERSISTENT_CONGESTION_THRESHOLD};
use super::{
    Bbr, CONTROL_RESERVE, CongestionController, Cubic, EcnValidator, LossHistory,
    MAX_ACK_DELAY_EXPONENT, MAX_ACK_DELAY_MICROS, MTU_PROBE, MtuDiscovery, Pacer, PacketSpace,
    ReceivedPackets, Recovery, RecoveryConfig, RttEstimator, SentPackets, Space,
};

impl Recovery {
    /// Whether `space` is not discarded.
    pub fn has_space(&self, space: Space) -> bool {
        self.find_space(space).is_some()
    }

    /// Captures the state of every packet number space that is not discarded.
    pub fn to_snapshot(&self, frozen_at: Instant) -> snapshot::Recovery {
        // The restore derives the ignored fields, or takes them from the target's configuration.
        let Self {
            application: PacketSpace { sent, received },
            handshake,
            rtt,
            controller: _,
            congestion,
            model,
            loss_history,
            pacer,
            ecn,
            mtu,
            bytes_in_flight: _,
            bytes_in_flight_after_send: _,
            rtt_sample_floor: _,
            pre_reduction_number: _,
            long_pto_micros: _,
            peer_max_ack_delay_micros,
            peer_ack_delay_exponent,
            is_ack_delay_requested,
            pto_count,
            is_ecn_enabled: _,
            restart: _,
            counts,
        } = self;
        let encode_space = |space: Space| {
            let PacketSpace { sent, received } = handshake.as_ref()?[space as usize].as_ref()?;
            Some(snapshot::PacketSpace {
                sent: Some(sent.to_snapshot(frozen_at)),
                received: Some(received.to_snapshot(frozen_at)),
            })
        };
        snapshot::Recovery {
            sent: Some(sent.to_snapshot(frozen_at)),
            received: Some(received.to_snapshot(frozen_at)),
            rtt: Some(rtt.to_snapshot()),
            congestion: Some(congestion.to_snapshot(frozen_at)),
            loss_history: (loss_history.as_ref())
                .map(|history| history.to_snapshot(sent.next_number, frozen_at)),
            bbr: model.as_ref().map(|model| model.to_snapshot(frozen_at)),
            ecn: Some(ecn.to_snapshot()),
            mtu: Some(mtu.to_snapshot()),
            pacer_tokens: pacer.count_tokens(frozen_at, self.get_pacing_rate()),
            pto_count: (*pto_count).into(),
            peer_max_ack_delay_micros: *peer_max_ack_delay_micros,
            peer_ack_delay_exponent: (*peer_ack_delay_exponent).into(),
            is_ack_delay_requested: *is_ack_delay_requested,
            sent_packet_count: counts.sent,
            lost_packet_count: counts.lost,
            initial: encode_space(Space::Initial),
            handshake: encode_space(Space::Handshake),
        }
    }

    /// Validates and restores the state as if it had been frozen at `base` on the local clock.
    /// [`Self::resume`] must follow before it is used.
    pub fn from_snapshot(
        saved: &snapshot::Recovery,
        config: &RecoveryConfig,
        base: Instant,
    ) -> Result<Self, InvalidField> {
        let snapshot::Recovery {
            ref sent,
            ref received,
            ref rtt,
            ref congestion,
            ref bbr,
            ref loss_history,
            ref ecn,
            ref mtu,
            pacer_tokens,
            pto_count,
            peer_max_ack_delay_micros,
            peer_ack_delay_exponent,
            is_ack_delay_requested,
            sent_packet_count,
            lost_packet_count,
            ref initial,
            ref handshake,
        } = *saved;
        require(
            pto_count <= MAX_PTO_COUNT.into(),
            "recovery.pto_count",
            pto_count,
            "at most 16",
        )?;
        require(
            peer_max_ack_delay_micros <= MAX_ACK_DELAY_MICROS,
            "recovery.peer_max_ack_delay_micros",
            peer_max_ack_delay_micros,
            "at most 2^14 ms",
        )?;
        require(
            peer_ack_delay_exponent <= MAX_ACK_DELAY_EXPONENT.into(),
            "recovery.peer_ack_delay_exponent",
            peer_ack_delay_exponent,
            "at most 20",
        )?;
        let restore_space = |space, sent, received| -> Result<_, InvalidField> {
            let (sent, received) = (
                require_present(sent, "recovery.sent")?,
                require_present(received, "recovery.received")?,
            );
            Ok(PacketSpace {
                sent: SentPackets::from_snapshot(sent, space, base)?,
                received: ReceivedPackets::from_snapshot(received, base)?,
            })
        };
        let PacketSpace { sent, received } = restore_space(Space::Application, sent, received)?;
        let [initial, handshake] =
            [(Space::Initial, initial), (Space::Handshake, handshake)].map(|(space, saved)| {
                (saved.as_ref()).map(|saved| restore_space(space, &saved.sent, &saved.received))
            });
        let handshake = match handshake.transpose()? {
            Some(mut handshake) => {
                if Mutation::RestartHandshakeNumbers.is_active() {
                    handshake.sent.next_number = handshake.sent.next_number.saturating_sub(1);
                }
                Some(Box::new([initial.transpose()?, Some(handshake)]))
            }
            None => None,
        };
        let is_probe_in_flight = sent
            .iter_outstanding()
            .any(|(_, packet)| packet.has_any(MTU_PROBE));
        let bytes_in_flight = (handshake.iter().flat_map(|spaces| spaces.iter().flatten()))
            .fold(sent.count_bytes_in_flight(), |sum, space| {
                sum + space.sent.count_bytes_in_flight()
            });
        Ok(Self {
            handshake,
            rtt: RttEstimator::from_snapshot(require_present(rtt, "recovery.rtt")?)?,
            congestion: Cubic::from_snapshot(
                require_present(congestion, "recovery.congestion")?,
                base,
            )?,
            loss_history: (loss_history.as_ref())
                .map(|saved| {
                    LossHistory::from_snapshot(saved, sent.next_number, base).map(Box::new)
                })
                .transpose()?,
            controller: config.congestion_controller,
            model: (bbr.as_ref())
                .filter(|_| config.congestion_controller == CongestionController::Bbr)
                .map(|saved| Bbr::from_snapshot(saved, base).map(Box::new))
                .transpose()?,
            pacer: Pacer::new(base, pacer_tokens),
            ecn: EcnValidator::from_snapshot(
                require_present(ecn, "recovery.ecn")?,
                config.is_ecn_enabled,
            )?,
            mtu: MtuDiscovery::from_snapshot(
                require_present(mtu, "recovery.mtu")?,
                config.max_udp_payload_size,
                is_probe_in_flight,
                base,
            )?,
            bytes_in_flight,
            bytes_in_flight_after_send: bytes_in_flight,
            rtt_sample_floor: sent.next_number,
            pre_reduction_number: u64::MAX,
            long_pto_micros: LONG_PTO_MICROS,
            application: PacketSpace { sent, received },
            peer_max_ack_delay_micros,
            peer_ack_delay_exponent: peer_ack_delay_exponent as u8,
            is_ack_delay_requested,
            pto_count: pto_count as u8,
            is_ecn_enabled: config.is_ecn_enabled,
            restart: Default::default(),
            counts: super::PacketCounts {
                sent: sent_packet_count,
                lost: lost_packet_count,
            },
        })
    }

    /// Continues at `now`, after a freeze that lasted `frozen_for`. `base` is the instant of the
    /// freeze on the local clock, or the one that was given to [`Self::from_snapshot`].
    ///
    /// The loss and probe timers do not run during a freeze, so they cannot expire before the held
    /// ACKs are processed. No packet sent before it gives an RTT sample. The first burst is at most
    /// the initial window. The congestion window is kept, unless the freeze was as long as
    /// persistent congestion.
    ///
    /// Initial and Handshake packets age during the freeze instead, and give a sample, because
    /// the connection may have no other. A held ACK keeps its time of arrival.
    pub fn resume(&mut self, base: Instant, now: Instant, frozen_for: Duration) {
        let shift = now - base;
        self.record_restart(now);
        self.application.sent.shift_times(shift, Duration::ZERO);
        self.application.received.resume(shift, frozen_for);
        for space in (self.handshake.iter_mut()).flat_map(|spaces| spaces.iter_mut().flatten()) {
            space.sent.shift_times(shift, frozen_for);
            space.received.resume(shift, frozen_for);
        }
        self.resume_congestion_control(shift);
        self.rtt_sample_floor = self.application.sent.next_number;
        self.pacer = Pacer::new(now, self.pacer.count_tokens(base, self.get_pacing_rate()));
        // The first packet has the new connection IDs. Neither a held ACK that reports a loss, nor a
        // reduction that no packet has followed yet, takes their room.
        let sent = &self.application.sent;
        let is_entering_recovery = sent.get_probe_origin().is_some_and(|sent_at| {
            self.congestion
                .is_in_recovery(sent_at + Duration::from_micros(1))
        });
        if is_entering_recovery || self.count_unused_window() >= CONTROL_RESERVE {
            self.pre_reduction_number = sent.next_number;
        }
        if frozen_for > self.pto() * PERSISTENT_CONGESTION_THRESHOLD {
            self.congestion.revalidate_window();
            self.cancel_undo();
        }
    }
}
