//! The packets that were recently declared lost. An ACK of one shows reordering, which raises the
//! loss thresholds ([RFC 9002 §6.1](https://www.rfc-editor.org/rfc/rfc9002#section-6.1)) and can
//! undo a reduction of the window ([RFC 9438 §4.9](https://www.rfc-editor.org/rfc/rfc9438#section-4.9)).

use std::collections::VecDeque;
use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};
use quic_handoff_types::Instant;

use super::congestion::Cubic;
use super::rtt::RttEstimator;
use super::sent_packets::SentPacket;
use super::{measure_age, subtract_age};
use crate::frame::Ack;

/// Further losses are not recorded, and count as real.
const MAX_LOST_PACKET_COUNT: usize = 256;
/// The time threshold tolerates a packet that is one round trip late, or this long if that is more.
const MIN_DELAY_LIMIT_MICROS: u32 = 25_000;
/// The thresholds return to their defaults after this many recovery periods without a spurious loss
/// ([RFC 8985 §6.2](https://www.rfc-editor.org/rfc/rfc8985#section-6.2)).
const THRESHOLD_RECOVERY_COUNT: u8 = 16;

/// The reordering that a path has shown, with a margin. The thresholds of RFC 9002 are the minimum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Reordering {
    /// How many packets can overtake one that is not lost.
    pub packet_count: u32,
    /// How late that packet can be.
    pub delay_micros: u32,
}

#[derive(Clone, Copy, Debug)]
struct LostPacket {
    number: u64,
    sent_at: Instant,
}

/// The latest reduction of the window, while all of its losses may be spurious.
#[derive(Debug)]
struct Undo {
    /// The first packet whose loss belongs to it.
    first_number: u64,
    prior_state: Cubic,
}

/// Only a connection with a recent loss or with raised thresholds has one.
#[derive(Debug, Default)]
pub(super) struct LossHistory {
    pub reordering: Reordering,
    /// The recovery periods until `reordering` expires.
    remaining_recovery_count: u8,
    /// In ascending order.
    lost_packets: VecDeque<LostPacket>,
    undo: Option<Undo>,
}

impl LossHistory {
    /// Notes that the loss of packet `first_number` begins a recovery period.
    pub fn begin_recovery(&mut self, first_number: u64, prior_state: Cubic) {
        self.undo = Some(Undo {
            first_number,
            prior_state,
        });
        self.remaining_recovery_count = self.remaining_recovery_count.saturating_sub(1);
        if self.remaining_recovery_count == 0 {
            self.reordering = Reordering::default();
        }
    }

    pub fn record_loss(&mut self, packet: &SentPacket) {
        match self.lost_packets.len() < MAX_LOST_PACKET_COUNT {
            true => self.lost_packets.push_back(LostPacket {
                number: packet.number,
                sent_at: packet.sent_at,
            }),
            false => self.cancel_undo(),
        }
    }

    /// Keeps the latest reduction of the window, because there is other evidence of congestion.
    pub fn cancel_undo(&mut self) {
        self.undo = None;
    }

    /// Adapts the thresholds to the lost packets that `ack` acknowledges. Returns the state before
    /// the latest reduction of the window, once all of its losses have proved spurious.
    pub fn apply_ack(
        &mut self,
        ack: &Ack,
        received_at: Instant,
        rtt: &RttEstimator,
    ) -> Option<Cubic> {
        let first_number = self.lost_packets.front()?.number;
        let mut end_index = self.lost_packets.len();
        for range in (ack.iter_ranges()).take_while(|range| range.end > first_number) {
            while let Some(index) = end_index.checked_sub(1)
                && let LostPacket { number, sent_at } = self.lost_packets[index]
                && number >= range.start
            {
                end_index = index;
                if number < range.end {
                    self.lost_packets.remove(index);
                    self.raise_thresholds(
                        ack.largest - number,
                        measure_age(sent_at, received_at),
                        rtt,
                    );
                }
            }
        }
        let last_number = self.lost_packets.back().map(|packet| packet.number);
        (self
            .undo
            .take_if(|undo| last_number < Some(undo.first_number)))
        .map(|undo| undo.prior_state)
    }

    /// The margins let the rate double, and the delay vary, without another spurious loss.
    fn raise_thresholds(&mut self, later_count: u64, age_micros: u64, rtt: &RttEstimator) {
        let smoothed = rtt.smoothed_micros();
        let delay_micros = (age_micros.saturating_sub(smoothed.into()).saturating_mul(3) / 2)
            .min(smoothed.max(MIN_DELAY_LIMIT_MICROS).into());
        let packet_count = u32::try_from(2 * later_count).unwrap_or(u32::MAX);
        self.reordering = Reordering {
            packet_count: packet_count.max(self.reordering.packet_count),
            delay_micros: (delay_micros as u32).max(self.reordering.delay_micros),
        };
        self.remaining_recovery_count = THRESHOLD_RECOVERY_COUNT;
    }

    /// Takes the loss of the packets that were sent before `time` as real.
    pub fn forget_packets_before(&mut self, time: Instant) {
        while let Some(packet) = (self.lost_packets).pop_front_if(|packet| packet.sent_at < time) {
            self.undo.take_if(|undo| packet.number >= undo.first_number);
        }
        if self.lost_packets.is_empty() {
            self.lost_packets.shrink_to_fit();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lost_packets.is_empty() && self.remaining_recovery_count == 0
    }

    pub fn shift_times(&mut self, shift: Duration) {
        for packet in &mut self.lost_packets {
            packet.sent_at += shift;
        }
        if let Some(undo) = &mut self.undo {
            undo.prior_state.shift_times(shift);
        }
    }

    /// `next_number` is that of the next 1-RTT packet.
    pub fn to_snapshot(&self, next_number: u64, frozen_at: Instant) -> snapshot::LossHistory {
        let Self {
            reordering:
                Reordering {
                    packet_count,
                    delay_micros,
                },
            remaining_recovery_count,
            ref lost_packets,
            ref undo,
        } = *self;
        let save_packet = |&LostPacket { number, sent_at }| snapshot::LostPacket {
            distance: next_number - number,
            age: measure_age(sent_at, frozen_at),
        };
        snapshot::LossHistory {
            reordering_packet_count: packet_count,
            reordering_delay_micros: delay_micros,
            remaining_recovery_count: remaining_recovery_count.into(),
            lost_packets: lost_packets.iter().map(save_packet).collect(),
            recovery_distance: (undo.as_ref()).map_or(0, |undo| next_number - undo.first_number),
            prior_congestion: (undo.as_ref()).map(|undo| undo.prior_state.to_snapshot(frozen_at)),
        }
    }

    pub fn from_snapshot(
        saved: &snapshot::LossHistory,
        next_number: u64,
        base: Instant,
    ) -> Result<Self, InvalidField> {
        let snapshot::LossHistory {
            reordering_packet_count,
            reordering_delay_micros,
            remaining_recovery_count,
            ref lost_packets,
            recovery_distance,
            ref prior_congestion,
        } = *saved;
        require(
            lost_packets.len() <= MAX_LOST_PACKET_COUNT,
            "loss_history.lost_packets length",
            lost_packets.len(),
            "at most 256",
        )?;
        let restore_packet = |&snapshot::LostPacket { distance, age }| LostPacket {
            number: next_number.saturating_sub(distance),
            sent_at: subtract_age(base, age),
        };
        let prior_state = (prior_congestion.as_ref())
            .map(|saved| Cubic::from_snapshot(saved, base))
            .transpose()?;
        Ok(Self {
            reordering: Reordering {
                packet_count: reordering_packet_count,
                delay_micros: reordering_delay_micros,
            },
            remaining_recovery_count: remaining_recovery_count.min(THRESHOLD_RECOVERY_COUNT.into())
                as u8,
            lost_packets: lost_packets.iter().map(restore_packet).collect(),
            undo: prior_state.map(|prior_state| Undo {
                first_number: next_number.saturating_sub(recovery_distance),
                prior_state,
            }),
        })
    }
}
