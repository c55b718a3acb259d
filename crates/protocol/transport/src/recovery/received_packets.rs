//! Duplicate detection and ACK generation for one packet number space
//! ([RFC 9000 §13.2](https://www.rfc-editor.org/rfc/rfc9000#section-13.2)).

use std::ops::Range;
use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};
use quic_handoff_types::{Ecn, Instant};

use super::ecn::{restore_counts, save_counts};
use super::{MAX_ACK_DELAY_MICROS, measure_age, subtract_age};
use crate::codec::{MAX_VARINT, Writer};
use crate::frame::{self, EcnCounts};
use crate::range_set::RangeSet;

/// This many of the highest ranges are kept at any age, and are repeated in ACK frames.
const RECENT_RANGE_COUNT: usize = 32;
/// Older ranges are kept for at least this long, and about twice as long at most.
const RANGE_RETENTION: Duration = Duration::from_secs(5);
/// Beyond this many ranges, the lowest is dropped and the numbers below it count as duplicates.
const MAX_RANGE_COUNT: usize = 4096;
/// A packet with a one-byte number is recognized if it is late by up to this many times 256 packets.
const MAX_NUMBER_WRAP_COUNT: u64 = 4;
/// The most packets in a row that may be missing from a previous owner's backlog: half of the range
/// of the shortest packet number.
const MAX_BACKLOG_GAP: u64 = 128;
const NO_BACKLOG: u64 = u64::MAX;
/// The default of the ack_delay_exponent transport parameter, which the server does not change.
const ACK_DELAY_EXPONENT: u32 = 3;
/// Delayed ACKs are sent this much early, so that timer granularity does not make them late.
const TIMER_MARGIN: Duration = Duration::from_millis(1);
/// After this much silence, data is unlikely to carry a delayed ACK.
const IDLE_DURATION: Duration = Duration::from_millis(250);
/// Batched ACKs are due at multiples of this time.
const ACK_BATCH_INTERVAL_MICROS: u64 = 16_384;

#[derive(Debug)]
pub(super) struct ReceivedPackets {
    ranges: RangeSet,
    /// Lower packet numbers are no longer tracked.
    floor: u64,
    /// The peer has received an ACK frame for the ranges that end at or below this number.
    report_floor: u64,
    /// The previous owner has forwarded no packet from this number on. [`NO_BACKLOG`] if it has none.
    pub backlog_start: u64,
    /// Present while there are more than [`RECENT_RANGE_COUNT`] ranges.
    overflow: Option<Box<Overflow>>,
    pub largest_received_at: Instant,
    /// The deadline of the delayed ACK, until it expires.
    ack_deadline: Instant,
    ecn_counts: EcnCounts,
    /// Ack-eliciting packets since the last ACK frame.
    unreported_count: u32,
    is_ack_urgent: bool,
    /// A packet that elicits no ACK revealed a gap, so the next one that does is urgent.
    pub has_unreported_gap: bool,
    /// Nothing has arrived since a takeover, before which higher numbers may have been acknowledged.
    pub is_end_uncertain: bool,
    policy: AckPolicy,
}

/// The state of the ranges below the recent ones.
#[derive(Debug)]
struct Overflow {
    /// At `expires_at`, the ranges that end at or below this number are dropped.
    expiring_end: u64,
    expires_at: Instant,
    /// The lowest number that has arrived since the last ACK frame, or `u64::MAX`.
    lowest_unreported: u64,
}

/// The parameters of
/// [draft-ietf-quic-ack-frequency](https://datatracker.ietf.org/doc/draft-ietf-quic-ack-frequency/).
#[derive(Clone, Copy, Debug)]
struct AckPolicy {
    ack_eliciting_threshold: u32,
    max_ack_delay_micros: u32,
    reordering_threshold: u32,
    next_sequence: u64,
}

impl ReceivedPackets {
    /// Whether no ACK is due, and no older range waits for its expiry.
    pub fn is_quiescent(&self) -> bool {
        self.unreported_count == 0
            && !self.is_ack_urgent
            && !self.is_end_uncertain
            && self.ranges.range_count() <= RECENT_RANGE_COUNT
    }

    /// A space that acknowledges every second packet, or every packet if `max_ack_delay` is zero.
    pub fn new(max_ack_delay: Duration) -> Self {
        Self {
            ranges: RangeSet::default(),
            floor: 0,
            report_floor: 0,
            backlog_start: NO_BACKLOG,
            overflow: None,
            largest_received_at: Instant::default(),
            ack_deadline: Instant::NEVER,
            ecn_counts: EcnCounts::default(),
            unreported_count: 0,
            is_ack_urgent: false,
            has_unreported_gap: false,
            is_end_uncertain: false,
            policy: AckPolicy {
                ack_eliciting_threshold: u32::from(!max_ack_delay.is_zero()),
                max_ack_delay_micros: super::clamp_ack_delay(max_ack_delay),
                reordering_threshold: 1,
                next_sequence: 0,
            },
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        self.ranges.prefetch_last();
    }

    /// One more than the largest received packet number, or 0.
    #[inline]
    pub fn end_number(&self) -> u64 {
        self.ranges.last().map_or(0, |range| range.end)
    }

    /// Like [`Self::end_number`], but after a takeover a one-byte number stands for one of the 256
    /// that follow it.
    #[inline]
    pub fn estimate_end(&self) -> u64 {
        self.end_number() + u64::from(self.is_end_uncertain) * 127
    }

    /// The highest range of received numbers, and the ECN counts.
    #[inline]
    pub fn get_latest_range(&self) -> (Range<u64>, EcnCounts) {
        (self.ranges.last().unwrap_or_default(), self.ecn_counts)
    }

    /// [RFC 9000 §12.3](https://www.rfc-editor.org/rfc/rfc9000#section-12.3).
    #[inline]
    pub fn is_duplicate(&self, number: u64) -> bool {
        number < self.floor || self.ranges.contains(number)
    }

    /// The first packet that may still wait on the previous owner, if later ones have arrived. That
    /// owner forwards its backlog in order, while the client already sends to this one.
    #[inline]
    pub fn find_overtaken_number(&self) -> Option<u64> {
        let start = self.backlog_start.max(self.floor);
        if start >= self.ranges.last()?.start {
            return None;
        }
        let received = (self.ranges.iter_from(start).next()).filter(|range| range.start <= start);
        Some(received.map_or(start, |range| range.end))
    }

    /// The missing packets that a one-byte packet number, decoded as `number`, may also stand for.
    /// A packet in order has none, unless many are missing.
    #[inline]
    pub fn iter_missing_aliases(&self, number: u64) -> impl Iterator<Item = u64> {
        let is_in_order = number == self.end_number() && self.overflow.is_none();
        (1..=if is_in_order {
            0
        } else {
            MAX_NUMBER_WRAP_COUNT
        })
            .map_while(move |wrap_count| number.checked_sub(wrap_count << 8))
            .filter(|&alias| !self.is_duplicate(alias))
    }

    /// The approximate size in bytes that the ranges have in a snapshot.
    pub fn estimate_snapshot_size(&self) -> usize {
        2 * self.ranges.range_count()
    }

    /// The first number of each run of missing packets, the longest and then the latest first.
    pub fn list_gap_starts(&self) -> Vec<u64> {
        let pairs = self.ranges.iter().zip(self.ranges.iter().skip(1));
        let mut gaps =
            Vec::from_iter(pairs.map(|(before, after)| (after.start - before.end, before.end)));
        gaps.sort_unstable();
        gaps.into_iter().rev().map(|(_, start)| start).collect()
    }

    pub fn forget_backlog(&mut self) {
        self.backlog_start = NO_BACKLOG;
    }

    #[inline]
    pub fn record_packet(
        &mut self,
        number: u64,
        is_ack_eliciting: bool,
        ecn: Ecn,
        received_at: Instant,
    ) {
        if number < self.floor || number > MAX_VARINT {
            return;
        }
        let previous_end = self.end_number();
        self.ranges.insert(number..number + 1);
        if self.ranges.range_count() > RECENT_RANGE_COUNT || self.overflow.is_some() {
            self.update_overflow(number, received_at);
        }
        if number >= previous_end {
            (self.largest_received_at, self.is_end_uncertain) = (received_at, false);
        } else if self
            .find_overtaken_number()
            .is_some_and(|first| number < first + MAX_BACKLOG_GAP)
        {
            self.backlog_start = self.backlog_start.max(number + 1);
        }
        self.report_floor = self.report_floor.min(number);
        match ecn {
            Ecn::NotEct => {}
            Ecn::Ect0 => self.ecn_counts.ect0 += 1,
            Ecn::Ect1 => self.ecn_counts.ect1 += 1,
            Ecn::Ce => self.ecn_counts.ce += 1,
        }
        if !is_ack_eliciting {
            self.has_unreported_gap |= (1..=number).contains(&previous_end)
                && self.is_reordering_reportable(number, previous_end);
            return;
        }
        self.unreported_count = self.unreported_count.saturating_add(1);
        self.is_ack_urgent |= self.unreported_count > self.policy.ack_eliciting_threshold
            || ecn == Ecn::Ce
            || self.has_unreported_gap
            || self.is_reordering_reportable(number, previous_end);
        self.ack_deadline = self
            .ack_deadline
            .min(self.compute_ack_deadline(received_at));
    }

    /// Drops the ranges that have expired or exceed the limit, after the packet `number` has arrived.
    #[cold]
    fn update_overflow(&mut self, number: u64, now: Instant) {
        let (end, range_count) = (self.end_number(), self.ranges.range_count());
        let overflow = self.overflow.get_or_insert_with(|| {
            Box::new(Overflow {
                expiring_end: end,
                expires_at: now + RANGE_RETENTION,
                lowest_unreported: self.report_floor,
            })
        });
        overflow.lowest_unreported = overflow.lowest_unreported.min(number);
        let mut kept_count = MAX_RANGE_COUNT;
        if overflow.expires_at <= now {
            let newer_count = self.ranges.iter_from(overflow.expiring_end).len();
            kept_count = newer_count.clamp(RECENT_RANGE_COUNT, MAX_RANGE_COUNT);
            (overflow.expiring_end, overflow.expires_at) = (end, now + RANGE_RETENTION);
        }
        if let Some(dropped_end) = self.ranges.keep_highest(kept_count) {
            self.floor = dropped_end;
        }
        if range_count.min(kept_count) <= RECENT_RANGE_COUNT {
            self.overflow = None;
        }
    }

    #[inline]
    fn compute_ack_deadline(&self, received_at: Instant) -> Instant {
        received_at + Duration::from_micros(self.policy.max_ack_delay_micros.into()) - TIMER_MARGIN
    }

    /// If the client was idle, rounds the ACK deadline of its current packet down, so that one
    /// wake-up sends the ACKs of many connections. It precedes [`Self::record_packet`].
    pub fn batch_idle_ack(&mut self, received_at: Instant) {
        if received_at - self.largest_received_at >= IDLE_DURATION {
            let micros = self.compute_ack_deadline(received_at).as_micros();
            let deadline = Instant::from_micros(micros - micros % ACK_BATCH_INTERVAL_MICROS);
            self.ack_deadline = self.ack_deadline.min(deadline);
        }
    }

    /// Whether the packet `number` fills a gap, or leaves one the reordering threshold behind.
    #[inline]
    fn is_reordering_reportable(&self, number: u64, previous_end: u64) -> bool {
        match u64::from(self.policy.reordering_threshold) {
            0 => false,
            1 => number != previous_end,
            threshold => {
                let gap_starts = self.ranges.iter().rev().skip(1).map(|range| range.end);
                number + threshold < previous_end
                    || gap_starts
                        .take_while(|gap_start| gap_start + threshold >= previous_end)
                        .any(|gap_start| gap_start + threshold <= number)
            }
        }
    }

    pub fn set_ack_frequency(
        &mut self,
        sequence: u64,
        threshold: u64,
        max_delay: Duration,
        reordering: u64,
    ) {
        if sequence >= self.policy.next_sequence {
            self.policy = AckPolicy {
                ack_eliciting_threshold: threshold.try_into().unwrap_or(u32::MAX),
                max_ack_delay_micros: super::clamp_ack_delay(max_delay),
                reordering_threshold: reordering.try_into().unwrap_or(u32::MAX),
                next_sequence: sequence.saturating_add(1),
            };
        }
    }

    pub fn repeat_ack(&mut self) {
        self.unreported_count = self.unreported_count.max((self.end_number() > 0).into());
    }

    pub fn has_unreported_packets(&self) -> bool {
        self.unreported_count > 0
    }

    pub fn request_immediate_ack(&mut self) {
        self.is_ack_urgent = true;
    }

    #[inline]
    pub fn is_ack_due(&self, now: Instant) -> bool {
        self.unreported_count > 0 && (self.is_ack_urgent || self.ack_deadline <= now)
    }

    #[inline]
    pub fn ack_deadline(&self) -> Instant {
        self.ack_deadline
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.ack_deadline <= now {
            self.ack_deadline = Instant::NEVER;
            self.is_ack_urgent = true;
        }
    }

    /// Writes an ACK frame if an ack-eliciting packet is unreported and the frame fits.
    #[inline]
    pub fn write_ack(&mut self, now: Instant, writer: &mut Writer) -> bool {
        if self.unreported_count == 0 {
            return false;
        }
        let delay = measure_age(self.largest_received_at, now) >> ACK_DELAY_EXPONENT;
        let report_floor = self.report_floor.min(self.end_number().saturating_sub(1));
        let recent_ranges = (self.ranges.iter().rev().take(RECENT_RANGE_COUNT))
            .take_while(|range| range.end > report_floor);
        let ranges = recent_ranges.chain(self.iter_late_ranges());
        let ecn_counts = Some(self.ecn_counts).filter(|counts| *counts != EcnCounts::default());
        if !frame::write_ack(writer, delay, ranges, ecn_counts) {
            return false;
        }
        self.clear_pending_ack();
        true
    }

    /// The ranges below the recent ones that the next ACK frame has, highest first. They start at the
    /// lowest unreported packet, so that the client learns that it was late and not lost.
    #[inline]
    fn iter_late_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.overflow.iter().flat_map(|overflow| {
            let ranges = self.ranges.iter_from(overflow.lowest_unreported);
            let late_count = ranges.len().saturating_sub(RECENT_RANGE_COUNT);
            ranges.take(late_count.min(RECENT_RANGE_COUNT)).rev()
        })
    }

    /// Sends no ACK frame until another ack-eliciting packet arrives.
    #[inline]
    pub fn clear_pending_ack(&mut self) {
        if let Some(overflow) = &mut self.overflow {
            overflow.lowest_unreported = u64::MAX;
        }
        self.unreported_count = 0;
        self.is_ack_urgent = false;
        self.has_unreported_gap = false;
        self.ack_deadline = Instant::NEVER;
    }

    /// Stops reporting what an acknowledged ACK frame covered
    /// ([RFC 9000 §13.2.4](https://www.rfc-editor.org/rfc/rfc9000#section-13.2.4)).
    #[inline]
    pub fn confirm_report(&mut self, ack_end: u64) {
        // An unreported packet may be a late one below `ack_end`, which that frame did not cover.
        if self.unreported_count == 0 {
            self.report_floor = self.report_floor.max(ack_end);
        }
    }

    /// Acknowledges at once after a freeze, with an ACK delay that includes it.
    pub fn resume(&mut self, shift: Duration, frozen_for: Duration) {
        self.largest_received_at = self.largest_received_at + shift - frozen_for;
        self.ack_deadline = Instant::NEVER;
        self.is_ack_urgent = self.unreported_count > 0;
    }

    pub fn to_snapshot(&self, frozen_at: Instant) -> snapshot::ReceivedPackets {
        // `resume` makes every pending ACK urgent.
        let Self {
            ref ranges,
            floor,
            report_floor,
            backlog_start: _,
            // The retention starts again on the target.
            overflow: _,
            largest_received_at,
            ack_deadline: _,
            ecn_counts,
            unreported_count,
            is_ack_urgent: _,
            has_unreported_gap: _,
            is_end_uncertain,
            policy:
                AckPolicy {
                    ack_eliciting_threshold,
                    max_ack_delay_micros,
                    reordering_threshold,
                    next_sequence,
                },
        } = *self;
        let mut recent_ranges = ranges.to_snapshot(floor);
        let older_length = recent_ranges.len().saturating_sub(2 * RECENT_RANGE_COUNT);
        let older_ranges = Vec::from_iter(recent_ranges.drain(..older_length));
        snapshot::ReceivedPackets {
            floor: floor + older_ranges.iter().sum::<u64>(),
            ranges: recent_ranges,
            older_ranges,
            report_floor,
            largest_age: measure_age(largest_received_at, frozen_at),
            unreported_count,
            ecn_counts: save_counts(ecn_counts),
            ack_eliciting_threshold,
            max_ack_delay_micros,
            reordering_threshold,
            next_ack_frequency_sequence: next_sequence,
            is_end_uncertain,
        }
    }

    pub fn from_snapshot(
        saved: &snapshot::ReceivedPackets,
        base: Instant,
    ) -> Result<Self, InvalidField> {
        let snapshot::ReceivedPackets {
            floor,
            ref ranges,
            ref older_ranges,
            report_floor,
            largest_age,
            unreported_count,
            ecn_counts,
            ack_eliciting_threshold,
            max_ack_delay_micros,
            reordering_threshold,
            next_ack_frequency_sequence,
            is_end_uncertain,
        } = *saved;
        let lowest_floor = (older_ranges.iter()).try_fold(floor, |end, &it| end.checked_sub(it));
        require(
            lowest_floor.is_some(),
            "received.floor",
            floor,
            "at least the sum of older_ranges",
        )?;
        let floor = lowest_floor.unwrap_or(floor);
        let encoded = match older_ranges.is_empty() {
            true => ranges,
            false => &[&older_ranges[..], ranges].concat(),
        };
        let ranges = RangeSet::from_snapshot(encoded, floor..MAX_VARINT + 1, "received.ranges")?;
        let range_count = ranges.range_count();
        require(
            range_count <= MAX_RANGE_COUNT,
            "received.ranges length",
            range_count,
            "at most 4,096 ranges",
        )?;
        require(
            range_count > 0 || (floor == 0 && unreported_count == 0),
            "received.ranges length",
            range_count,
            "positive once a packet was received",
        )?;
        require(
            max_ack_delay_micros <= MAX_ACK_DELAY_MICROS,
            "received.max_ack_delay_micros",
            max_ack_delay_micros,
            "at most 2^14 ms",
        )?;
        Ok(Self {
            backlog_start: ranges.last().map_or(0, |range| range.end),
            overflow: None,
            ranges,
            floor,
            report_floor,
            largest_received_at: subtract_age(base, largest_age),
            ack_deadline: Instant::NEVER,
            ecn_counts: restore_counts(ecn_counts, 1 << 61, "received.ecn_counts")?,
            unreported_count,
            is_ack_urgent: unreported_count > 0,
            is_end_uncertain,
            has_unreported_gap: false,
            policy: AckPolicy {
                ack_eliciting_threshold,
                max_ack_delay_micros,
                reordering_threshold,
                next_sequence: next_ack_frequency_sequence,
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_ACK_DELAY: Duration = Duration::from_millis(25);
    const NOW: Instant = Instant::from_micros(1_000_000);

    /// The packets among `numbers` that cause an immediate ACK.
    fn find_urgent_numbers(packets: &mut ReceivedPackets, numbers: &[u64]) -> Vec<u64> {
        let mut is_urgent = |&number: &u64| {
            packets.record_packet(number, true, Ecn::NotEct, NOW);
            packets.is_ack_due(NOW) && packets.write_ack(NOW, &mut Writer::new(&mut [0; 200]))
        };
        numbers.iter().copied().filter(&mut is_urgent).collect()
    }

    #[test]
    fn ack_frequency_sets_both_thresholds_and_an_older_frame_is_ignored() {
        let mut packets = ReceivedPackets::new(MAX_ACK_DELAY);
        packets.set_ack_frequency(1, 3, MAX_ACK_DELAY, 0);
        packets.set_ack_frequency(0, 0, MAX_ACK_DELAY, 1);
        assert_eq!(
            find_urgent_numbers(&mut packets, &[0, 1, 5, 6, 7, 8, 9, 10]),
            [6, 10]
        );

        let mut packets = ReceivedPackets::new(MAX_ACK_DELAY);
        packets.set_ack_frequency(0, 100, MAX_ACK_DELAY, 3);
        assert_eq!(
            find_urgent_numbers(&mut packets, &[0, 1, 3, 4, 5, 8, 9, 10]),
            [5, 9]
        );
    }

    /// Has received the even numbers below `2 * range_count`.
    fn create_with_ranges(range_count: u64) -> ReceivedPackets {
        let mut packets = ReceivedPackets::new(MAX_ACK_DELAY);
        (0..range_count).for_each(|index| packets.record_packet(2 * index, true, Ecn::NotEct, NOW));
        packets
    }

    #[test]
    fn packets_below_the_tracked_ranges_count_as_duplicates() {
        let packets = create_with_ranges(5000);
        assert_eq!(packets.ranges.range_count(), MAX_RANGE_COUNT);
        assert!((0..5000).all(|index| packets.is_duplicate(2 * index)));
        assert!(packets.is_duplicate(1805) && !packets.is_duplicate(1807));
    }

    #[test]
    fn gaps_of_lost_packets_expire() {
        let mut packets = create_with_ranges(1000);
        packets.record_packet(1999, true, Ecn::NotEct, NOW + RANGE_RETENTION);
        assert!(!packets.is_duplicate(101));
        packets.record_packet(2000, true, Ecn::NotEct, NOW + 2 * RANGE_RETENTION);
        assert_eq!(packets.ranges.range_count(), RECENT_RANGE_COUNT);
        assert!(packets.is_duplicate(101) && packets.overflow.is_none());
    }

    /// Release 0.1.1 ignores `older_ranges`, and refuses over 32 `ranges`.
    #[test]
    fn snapshot_without_older_ranges_admits_no_duplicate() {
        let mut saved = create_with_ranges(100).to_snapshot(NOW);
        saved.older_ranges.clear();
        let packets = ReceivedPackets::from_snapshot(&saved, NOW).unwrap();
        assert_eq!(packets.ranges.range_count(), 32);
        assert!((0..100).all(|index| packets.is_duplicate(2 * index)));
        assert!(!packets.is_duplicate(135));
    }
}
