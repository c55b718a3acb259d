//! Shares the CPU time of a worker that is behind between its connections (`journal/scheduling.md`).
//!
//! A worker that keeps up handles each packet where it was received, and none of this runs. One that
//! falls behind empties its sockets into a queue for each connection, and serves those in slices:
//!
//! | state | policy |
//! |---|---|
//! | behind | round robin, and bulk transfers get the time that is left |
//! | the backlog grows | connections with less demand than most go first, and those with more go last |
//! | it still grows after a second | the latter lose their oldest packets, and their late DATAGRAM frames |

mod demand;
mod growth;
mod prefetch;
mod timer;
mod turn_queue;
mod turns;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use quic_handoff_types::Instant;

use self::demand::Demand;
use self::growth::GrowthDetector;
use self::timer::TurnTimer;
use self::turn_queue::{Turn, TurnQueue};
use super::{ConnectionTable, Metadata, Slot};
use crate::packet::HeldPacket;

/// A worker queues its input after a longer iteration, or once packets wait longer in its sockets.
const MAX_UNQUEUED_DELAY: Duration = Duration::from_millis(5);
/// A backlog that grows over this time makes demand decide the order. A shorter one ends with the least
/// maximum delay if all connections are equal.
const PRIORITY_INTERVAL: Duration = Duration::from_millis(30);
/// A backlog that grows over this time makes the worker drop packets.
const SHEDDING_INTERVAL: Duration = Duration::from_millis(500);
/// A turn takes no further packet after this time,
const MAX_INPUT_TIME: Duration = Duration::from_micros(250);
/// or after this multiple of its output's time if that is longer. Shorter turns would send more
/// packets for the same input, and so lower the capacity when it is needed.
const INPUT_TIME_FACTOR: u32 = 8;
/// That does not apply while a turn has waited this long, so that every client hears from the worker.
const MAX_ROUND_TIME: Duration = Duration::from_millis(600);
/// Up to this much of a time without a break counts as input delay, because the packets' own waits show
/// only later that the worker can take no more.
const MAX_BUSY_DELAY: Duration = Duration::from_millis(20);
/// Above this total, a connection with more than its equal share of it can queue nothing.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// The limit for one connection. All of it must fit among the held packets of a freeze.
const MAX_FLOW_BYTES: usize = 4 << 20;

/// The queued packets and the demand of one connection.
#[derive(Default)]
pub(crate) struct Flow {
    packets: VecDeque<HeldPacket>,
    byte_count: usize,
    demand: Demand,
    /// The turn that it waits for.
    turn_id: Option<u64>,
    /// Whether its demand has decided that turn's position.
    is_turn_weighted: bool,
}

/// How long the parts of a turn are expected to take, and the limit for its input.
#[derive(Clone, Copy)]
struct TurnTimes {
    input: Duration,
    max_input: Duration,
    output: Duration,
}

/// Which queue a connection waits in.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Interactive,
    /// Downloads and uploads, which slow down to the time that they get.
    Bulk,
}

/// The connections that wait for a turn.
pub(crate) struct FairQueue {
    /// Replaces [`MAX_UNQUEUED_DELAY`] for a worker that needs shorter iterations.
    pub(crate) max_unqueued_delay: Duration,
    is_active: bool,
    /// One queue for each [`Class`].
    turns: [TurnQueue; 2],
    turn_count: u64,
    timer: TurnTimer,
    /// When each packet that counts for the input delay was queued. An entry can outlive its packet.
    queue_times: VecDeque<(Instant, Slot)>,
    packet_count: usize,
    byte_count: usize,
    /// From this time on, bulk transfers get a slice whatever else waits.
    bulk_slice_at: Instant,
    /// Since when interactive connections have waited at the end of each iteration.
    busy_since: Option<Instant>,
    priority_detector: GrowthDetector,
    shedding_detector: GrowthDetector,
}

impl Default for FairQueue {
    fn default() -> Self {
        Self {
            max_unqueued_delay: MAX_UNQUEUED_DELAY,
            is_active: false,
            turns: Default::default(),
            turn_count: 0,
            timer: TurnTimer::default(),
            queue_times: VecDeque::new(),
            packet_count: 0,
            byte_count: 0,
            bulk_slice_at: Instant::default(),
            busy_since: None,
            priority_detector: GrowthDetector::new(PRIORITY_INTERVAL),
            shedding_detector: GrowthDetector::new(SHEDDING_INTERVAL),
        }
    }
}

impl FairQueue {
    /// Whether the packets and timers of running connections wait for their turns.
    #[inline]
    pub(crate) fn is_active(&self) -> bool {
        self.is_active
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.count_turns() == 0
    }

    #[inline]
    fn count_turns(&self) -> usize {
        self.turns.iter().map(TurnQueue::len).sum()
    }

    pub(crate) fn count_packets(&self) -> usize {
        self.packet_count
    }

    /// Chooses the state for the next iteration, after one that took `time`. All packets that arrived
    /// before `socket_watermark` had been read when it began.
    ///
    /// A thread that `is_starved` queues nothing. Its rounds would outlast clients' idle timeouts, and
    /// the backlog that follows a connection would outlast the timeouts of its handoff.
    #[inline]
    pub(crate) fn finish_iteration(
        &mut self,
        time: Range<Instant>,
        socket_watermark: Instant,
        is_starved: bool,
    ) {
        let delay = (time.end - time.start).max(time.start - socket_watermark);
        let was_active = self.is_active;
        self.is_active =
            delay > self.max_unqueued_delay && !is_starved || was_active && !self.is_empty();
        if !was_active {
            return;
        }
        let has_backlog = self.turns[Class::Interactive as usize].len() > 0;
        self.busy_since = has_backlog.then(|| self.busy_since.unwrap_or(time.start));
        for detector in [&mut self.priority_detector, &mut self.shedding_detector] {
            match has_backlog {
                true => detector.record_length(time.end, self.packet_count),
                false => detector.reset(),
            }
        }
    }

    /// Keeps the backlog so far from counting as an overload, because the work that caused it will end.
    pub(crate) fn forget_growth(&mut self) {
        self.priority_detector.reset();
    }

    /// The time before which all packets count as handled, if that of the sockets is `socket_watermark`.
    #[inline]
    pub(crate) fn compute_watermark<State>(
        &mut self,
        socket_watermark: Instant,
        table: &ConnectionTable<State>,
    ) -> Instant {
        let busy_time = (self.busy_since).map(|time| time.max(socket_watermark - MAX_BUSY_DELAY));
        let times = busy_time
            .into_iter()
            .chain(self.find_oldest_queue_time(table));
        times.fold(socket_watermark, Instant::min)
    }

    /// When the oldest packet was queued. The ACKs of a download do not count, because it keeps
    /// any worker busy, and delays nobody.
    #[inline]
    fn find_oldest_queue_time<State>(&mut self, table: &ConnectionTable<State>) -> Option<Instant> {
        while let Some(&(time, slot)) = self.queue_times.front() {
            let oldest = find_flow(table, slot).and_then(|flow| flow.packets.front());
            if oldest.is_some_and(|packet| packet.updated_at() <= time) {
                return Some(time);
            }
            self.queue_times.pop_front();
        }
        None
    }

    /// Takes a connection out of the queue, and returns its packets in order of arrival.
    pub(crate) fn remove_connection(&mut self, metadata: &mut Metadata) -> VecDeque<HeldPacket> {
        let Some(flow) = metadata.flow.take() else {
            return VecDeque::new();
        };
        self.packet_count -= flow.packets.len();
        self.byte_count -= flow.byte_count;
        flow.packets
    }

    /// Queues `packet` for the running connection in `slot`, and returns whether it was within the limits.
    fn push_packet(
        &mut self,
        now: Instant,
        (slot, metadata): (Slot, &mut Metadata),
        packet: HeldPacket,
    ) -> bool {
        let limit = match self.byte_count > MAX_QUEUED_BYTES {
            true => MAX_QUEUED_BYTES / self.count_turns().max(1),
            false => MAX_FLOW_BYTES,
        };
        let flow = metadata.flow.get_or_insert_default();
        flow.demand
            .record_arrival(now, packet.compute_arrival_time());
        if flow.byte_count > limit.min(MAX_FLOW_BYTES) {
            return false;
        }
        self.packet_count += 1;
        self.byte_count += packet.size();
        flow.byte_count += packet.size();
        flow.packets.push_back(packet);
        if !metadata.account.is_bulk {
            self.queue_times.push_back((now, slot));
        }
        self.request_turn(now, slot, metadata);
        true
    }

    fn pop_packet(&mut self, flow: &mut Flow) -> Option<HeldPacket> {
        let packet = flow.packets.pop_front()?;
        self.packet_count -= 1;
        self.byte_count -= packet.size();
        flow.byte_count -= packet.size();
        if flow.packets.is_empty() {
            flow.packets = VecDeque::new();
        }
        Some(packet)
    }

    /// Makes the connection in `slot` wait for a turn, unless it does.
    fn request_turn(&mut self, now: Instant, slot: Slot, metadata: &mut Metadata) {
        let account = &metadata.account;
        let class = match account.is_bulk || account.upload_detector.is_uploading() {
            true => Class::Bulk,
            false => Class::Interactive,
        };
        let flow = metadata.flow.get_or_insert_default();
        if flow.turn_id.is_none() {
            let is_weighted = class == Class::Bulk || self.priority_detector.has_grown();
            let demand = flow.demand.compute_micros(now).filter(|_| is_weighted);
            flow.is_turn_weighted = demand.is_some();
            self.turn_count += 1;
            let id = *flow.turn_id.insert(self.turn_count);
            self.turns[class as usize].push(now, Turn { id, slot }, demand);
            self.is_active = true;
        }
    }

    /// Removes the next connection that waits in `class`.
    fn pop_turn<State>(
        &mut self,
        now: Instant,
        class: Class,
        table: &mut ConnectionTable<State>,
    ) -> Option<(Slot, TurnTimes)> {
        let is_late = self.turns[class as usize].measure_wait(now) > MAX_ROUND_TIME;
        loop {
            let estimate_time = |turn: Turn| {
                let flow = find_flow(table, turn.slot).filter(|it| it.turn_id == Some(turn.id))?;
                let times = flow.plan_turn(is_late);
                Some(times.input + times.output)
            };
            let slot = self.turns[class as usize].pop(now, estimate_time)?.slot;
            let metadata = &mut table.get_mut(slot)?.metadata;
            let flow = metadata.flow.as_deref_mut()?;
            flow.turn_id = None;
            // At the start of an overload, a whole round was queued before its demands were known.
            let is_misplaced = !flow.is_turn_weighted
                && self.priority_detector.has_grown()
                && (flow.demand.compute_micros(now))
                    .is_some_and(|it| self.turns[class as usize].is_heavy(it));
            match is_misplaced {
                true => self.request_turn(now, slot, metadata),
                false => return Some((slot, flow.plan_turn(is_late))),
            }
        }
    }
}

impl Flow {
    pub(super) fn is_waiting(&self) -> bool {
        self.turn_id.is_some()
    }

    fn plan_turn(&self, is_late: bool) -> TurnTimes {
        let output = self.demand.estimate_output_time();
        let max_input = MAX_INPUT_TIME.max(output * INPUT_TIME_FACTOR * u32::from(!is_late));
        let input = self.demand.estimate_input_time(self.packets.len());
        TurnTimes {
            // A turn takes at least one packet, which can hold dozens of messages.
            input: input.min(max_input.max(self.demand.estimate_input_time(1))),
            max_input,
            output,
        }
    }
}

fn find_flow_mut<State>(table: &mut ConnectionTable<State>, slot: Slot) -> Option<&mut Flow> {
    table.get_mut(slot)?.metadata.flow.as_deref_mut()
}

fn find_flow<State>(table: &ConnectionTable<State>, slot: Slot) -> Option<&Flow> {
    table.get(slot)?.metadata.flow.as_deref()
}
