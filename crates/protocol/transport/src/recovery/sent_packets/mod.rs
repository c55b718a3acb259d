//! The packet number counter and the sent packets of one packet number space.

mod handoff;

use std::collections::VecDeque;
use std::time::Duration;

use quic_handoff_types::{Instant, Random};
use rand::RngExt;

use super::sent_frame::{FrameLog, Outcome, SentFrame, shrink_if_sparse};
use crate::error::{ErrorCode, TransportError};
use crate::frame::Ack;

/// [RFC 9002 §6.1.1](https://www.rfc-editor.org/rfc/rfc9002#section-6.1.1).
const PACKET_THRESHOLD: u64 = 3;
/// A peer need not acknowledge ACK-only packets. Beyond this many records, the oldest is dropped.
const ACK_ONLY_EVICTION_COUNT: usize = 16;
/// Beyond this many records, ACK-only packets are not recorded behind one that is in flight.
const ACK_ONLY_LIMIT: usize = 1024;
/// At this many records, sending stops as it does at the congestion window. The window alone is no
/// bound, because each migration resets it.
const MAX_RECORD_COUNT: usize = 1 << 15;
/// The same for the frames of those records, because a client can make each packet carry hundreds.
const MAX_FRAME_COUNT: usize = 2 * MAX_RECORD_COUNT;
/// The typical size of a record or of a frame in a snapshot.
const ENTRY_SNAPSHOT_SIZE: usize = 12;

pub(super) const ACK_ELICITING: u8 = 1;
/// The packet counts towards the congestion window.
pub(super) const IN_FLIGHT: u8 = 2;
pub(super) const ECT0: u8 = 4;
pub(super) const MTU_PROBE: u8 = 8;
const SAVED_FLAGS: u8 = ACK_ELICITING | IN_FLIGHT | ECT0 | MTU_PROBE;
/// The packet is acknowledged, but an older one is not.
const ACKED: u8 = 16;

/// The record of a sent packet: 32 bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct SentPacket {
    pub number: u64,
    pub sent_at: Instant,
    /// One more than the largest packet number in the packet's ACK frame, or 0.
    pub ack_end: u64,
    /// The packet's frames end at this position of the log, and start at the previous record's.
    frames_end: u32,
    pub size: u16,
    flags: u8,
}

impl SentPacket {
    #[inline]
    pub fn has_any(&self, flags: u8) -> bool {
        self.flags & flags != 0
    }
}

/// The packets that are neither acknowledged nor lost, oldest first.
#[derive(Debug)]
pub(super) struct SentPackets {
    pub next_number: u64,
    pub largest_acked: Option<u64>,
    pub frames: FrameLog,
    /// The first record is never acknowledged.
    packets: VecDeque<SentPacket>,
    /// The latest number that was skipped, or `u64::MAX`.
    skipped_number: u64,
    next_skipped_number: u64,
    last_ack_eliciting_at: Instant,
    ack_eliciting_count: u32,
    /// Probe packets that a probe timeout requested and that were not sent yet.
    pub probe_count: u8,
}

impl SentPackets {
    /// A space that starts at `first_number` and first skips `next_skipped_number`.
    pub fn new(first_number: u64, next_skipped_number: u64) -> Self {
        Self {
            next_number: first_number,
            largest_acked: None,
            frames: FrameLog::default(),
            packets: VecDeque::new(),
            skipped_number: u64::MAX,
            next_skipped_number,
            last_ack_eliciting_at: Instant::default(),
            ack_eliciting_count: 0,
            probe_count: 0,
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        crate::prefetch::prefetch_ends(&self.packets);
        self.frames.prefetch();
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.packets.len() >= MAX_RECORD_COUNT || self.count_frames() >= MAX_FRAME_COUNT
    }

    /// Whether not even a probe may add to the records.
    pub fn is_probe_limit_reached(&self) -> bool {
        self.packets.len().max(self.count_frames()) >= MAX_FRAME_COUNT
    }

    #[inline]
    fn count_frames(&self) -> usize {
        (self.frames.end_position()).wrapping_sub(self.frames.start_position()) as usize
    }

    pub fn estimate_snapshot_size(&self) -> usize {
        (self.packets.len() + self.count_frames()) * ENTRY_SNAPSHOT_SIZE
    }

    /// Records the packet with the next number, and the frames pushed since the previous one.
    #[inline]
    pub fn push(&mut self, now: Instant, size: u16, flags: u8, ack_end: u64, random: &mut Random) {
        let packet = SentPacket {
            number: self.next_number,
            sent_at: now,
            ack_end,
            frames_end: self.frames.end_position(),
            size,
            flags,
        };
        self.advance_number(random);
        if packet.has_any(ACK_ELICITING) {
            self.last_ack_eliciting_at = now;
            self.ack_eliciting_count += 1;
            self.probe_count = self.probe_count.saturating_sub(1);
        } else if !packet.has_any(IN_FLIGHT) && self.packets.len() >= ACK_ONLY_EVICTION_COUNT {
            if !self.packets[0].has_any(ACK_ELICITING | IN_FLIGHT) {
                self.remove_first();
            } else if self.packets.len() >= ACK_ONLY_LIMIT {
                return;
            }
        }
        self.packets.push_back(packet);
    }

    /// Skips numbers at random, growing intervals, so that a client that acknowledges packets
    /// before it has them is detected
    /// ([RFC 9000 §21.4](https://www.rfc-editor.org/rfc/rfc9000#section-21.4)).
    #[inline]
    fn advance_number(&mut self, random: &mut Random) {
        self.next_number += 1;
        if self.next_number == self.next_skipped_number {
            self.skipped_number = self.next_number;
            self.next_number += 1;
            let interval = self.next_number.min(1 << 16);
            self.next_skipped_number =
                self.next_number + random.random_range(interval..2 * interval);
        }
    }

    /// Passes each packet that `ack` newly acknowledges to `on_packet`, and its frames to `sink`.
    #[inline]
    pub fn apply_ack(
        &mut self,
        ack: &Ack,
        mut on_packet: impl FnMut(&SentPacket),
        sink: &mut impl FnMut(SentFrame, Outcome),
    ) -> Result<(), TransportError> {
        if ack.largest >= self.next_number {
            return Err(report_unsent_packet(ack.largest));
        }
        for range in ack.iter_ranges() {
            if range.contains(&self.skipped_number) {
                return Err(report_unsent_packet(self.skipped_number));
            }
            let first_index = match self.packets.front() {
                Some(first) if first.number >= range.start => 0,
                _ => self
                    .packets
                    .partition_point(|packet| packet.number < range.start),
            };
            for index in first_index..self.packets.len() {
                let packet = &mut self.packets[index];
                if packet.number >= range.end {
                    break;
                }
                if !packet.has_any(ACKED) {
                    packet.flags |= ACKED;
                    self.ack_eliciting_count -= u32::from(packet.has_any(ACK_ELICITING));
                    on_packet(packet);
                    self.iter_frames(index)
                        .for_each(|frame| sink(frame, Outcome::Acked));
                }
            }
        }
        self.largest_acked = self.largest_acked.max(Some(ack.largest));
        self.remove_acked_prefix();
        Ok(())
    }

    /// When the oldest packet will be lost by the time threshold, if a later one is acknowledged.
    #[inline]
    pub fn get_loss_deadline(&self, loss_delay: impl FnOnce() -> Duration) -> Option<Instant> {
        let first = self.packets.front()?;
        (first.number < self.largest_acked?).then(|| first.sent_at + loss_delay())
    }

    /// Removes the oldest packet if it is lost
    /// ([RFC 9002 §6.1](https://www.rfc-editor.org/rfc/rfc9002#section-6.1)), and passes its frames
    /// to `sink`. Also returns whether the packet after it was acknowledged. `reordering_count`
    /// raises the packet threshold.
    pub fn pop_lost(
        &mut self,
        now: Instant,
        loss_delay: Duration,
        reordering_count: u32,
        sink: &mut impl FnMut(SentFrame, Outcome),
    ) -> Option<(SentPacket, bool)> {
        let deadline = self.get_loss_deadline(|| loss_delay)?;
        let packet = self.packets[0];
        let later_numbers = packet.number..self.largest_acked?;
        let later_count = later_numbers.end
            - later_numbers.start
            - u64::from(later_numbers.contains(&self.skipped_number));
        if later_count < PACKET_THRESHOLD.max(reordering_count.into()) && now < deadline {
            return None;
        }
        let is_next_acked = self.packets.get(1).is_some_and(|next| next.has_any(ACKED));
        Some((self.pop_oldest(sink)?, is_next_acked))
    }

    /// Removes the oldest packet, and passes its frames to `sink` as lost.
    pub fn pop_oldest(&mut self, sink: &mut impl FnMut(SentFrame, Outcome)) -> Option<SentPacket> {
        let packet = *self.packets.front()?;
        self.iter_frames(0)
            .for_each(|frame| sink(frame, Outcome::Lost));
        self.ack_eliciting_count -= u32::from(packet.has_any(ACK_ELICITING));
        self.remove_first();
        Some(packet)
    }

    /// The time from which the probe timeout runs, if an ack-eliciting packet is outstanding.
    #[inline]
    pub fn get_probe_origin(&self) -> Option<Instant> {
        (self.ack_eliciting_count > 0).then_some(self.last_ack_eliciting_at)
    }

    /// Requests up to two probe packets, and reports the oldest frames as lost so that the probes
    /// carry them ([RFC 9002 §6.2.4](https://www.rfc-editor.org/rfc/rfc9002#section-6.2.4)).
    pub fn request_probes(&mut self, now: Instant, sink: &mut impl FnMut(SentFrame, Outcome)) {
        self.probe_count = self.ack_eliciting_count.min(2) as u8;
        // Keeps the timer from expiring again at once if the probes cannot be sent.
        self.last_ack_eliciting_at = now;
        self.repeat_oldest_frames(sink);
    }

    /// Reports the frames of one packet for each remaining probe as lost.
    pub fn repeat_oldest_frames(&self, sink: &mut impl FnMut(SentFrame, Outcome)) {
        self.iter_outstanding()
            .map(|(index, _)| self.iter_frames(index))
            .filter(|frames| frames.len() > 0)
            .take(self.probe_count.into())
            .flatten()
            .for_each(|frame| sink(frame, Outcome::Lost));
    }

    /// The packets that are neither acknowledged nor lost, with their indices.
    pub fn iter_outstanding(&self) -> impl Iterator<Item = (usize, &SentPacket)> {
        self.packets
            .iter()
            .enumerate()
            .filter(|(_, packet)| !packet.has_any(ACKED))
    }

    #[inline]
    pub fn iter_frames(&self, index: usize) -> impl ExactSizeIterator<Item = SentFrame> + '_ {
        let start = match index {
            0 => self.frames.start_position(),
            _ => self.packets[index - 1].frames_end,
        };
        self.frames
            .iter_range(start, self.packets[index].frames_end)
    }

    pub fn count_bytes_in_flight(&self) -> u64 {
        let in_flight = self
            .iter_outstanding()
            .filter(|(_, packet)| packet.has_any(IN_FLIGHT));
        in_flight.map(|(_, packet)| u64::from(packet.size)).sum()
    }

    /// Keeps all packets so far from affecting congestion control, ECN validation and the MTU.
    pub fn detach_from_path(&mut self) {
        for packet in &mut self.packets {
            packet.flags &= !(IN_FLIGHT | ECT0 | MTU_PROBE);
        }
    }

    /// Keeps the loss of the packets so far from counting against ECN.
    pub fn forget_ecn_marks(&mut self) {
        for packet in &mut self.packets {
            packet.flags &= !ECT0;
        }
    }

    /// Moves all send times later by `shift`, and earlier by `elapsed`.
    pub fn shift_times(&mut self, shift: Duration, elapsed: Duration) {
        self.last_ack_eliciting_at = self.last_ack_eliciting_at + shift - elapsed;
        for packet in &mut self.packets {
            packet.sent_at = packet.sent_at + shift - elapsed;
        }
    }

    fn remove_first(&mut self) {
        self.packets[0].flags |= ACKED;
        self.remove_acked_prefix();
    }

    #[inline]
    fn remove_acked_prefix(&mut self) {
        let mut frames_end = None;
        while let Some(packet) = self.packets.pop_front_if(|packet| packet.has_any(ACKED)) {
            frames_end = Some(packet.frames_end);
        }
        if let Some(position) = frames_end {
            self.frames.discard_before(position);
            shrink_if_sparse(&mut self.packets);
        }
    }
}

/// [RFC 9000 §13.1](https://www.rfc-editor.org/rfc/rfc9000#section-13.1).
#[cold]
fn report_unsent_packet(number: u64) -> TransportError {
    TransportError::new(
        ErrorCode::PROTOCOL_VIOLATION,
        format!("ACK frame acknowledges packet number {number}, which was not sent"),
    )
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn records_of_unacknowledged_ack_only_packets_are_bounded() {
        let (mut sent, random) = (SentPackets::new(0, 64), &mut Random::seed_from_u64(1));
        for (first_flags, expected_count) in [
            (0, ACK_ONLY_EVICTION_COUNT),
            (ACK_ELICITING, ACK_ONLY_LIMIT),
        ] {
            sent.push(Instant::default(), 30, first_flags, 0, random);
            for _ in 0..5000 {
                sent.push(Instant::default(), 30, 0, 1, random);
            }
            assert_eq!(sent.packets.len(), expected_count);
        }
    }
}
