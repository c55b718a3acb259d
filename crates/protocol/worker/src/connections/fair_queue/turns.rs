//! Serves the connections of the [`FairQueue`](super::FairQueue), one slice for each poll.
//!
//! A slice handles the input of its connections, and passes them to the run queue. So they are
//! answered together after the application's poll, like a batch of a worker that keeps up.

use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_types::Instant;

use super::{Class, SHEDDING_INTERVAL, find_flow_mut};
use crate::connections::{ApplicationSession, Core, PREFETCH_GROUP_SIZE, PrefetchGroup, Slot};
use crate::output::Output;
use crate::packet::HeldPacket;

/// The work between two reads of the sockets.
const SLICE_TIME: Duration = Duration::from_micros(500);
/// The first [`PREFETCH_GROUP_SIZE`] interactive turns may take this long. Each slice has a fixed cost,
/// such as the acknowledgement of forwarded packets.
const MAX_FIRST_GROUP_TIME: Duration = Duration::from_millis(4);
/// More held packets than this could delay the other connections of a handoff.
const MAX_UNQUEUED_COUNT: usize = 8;
/// An overloaded worker drops the packets of a heavy connection that have waited longer. It drops none
/// of the others, whose retransmissions would only add to the load. A late packet that it keeps loses
/// its DATAGRAM frames.
const MAX_HEAVY_PACKET_WAIT: Duration = Duration::from_millis(250);
/// A connection keeps this many packets, whose ACK shows its client the loss. It keeps more if the
/// application is most of their cost: a loss would slow the client down, which then queues its datagrams,
/// and sends them for seconds after the overload.
const MIN_KEPT_COUNT: usize = 4;
/// Bulk transfers get at least one in this many parts of the time.
const BULK_SHARE_DIVISOR: u32 = 5;

impl<A: Application> Core<A> {
    /// Whether the connection in `slot` waits for turns now. A handshake does not: admission has timed
    /// it to end before its client's timeout.
    #[inline]
    pub(crate) fn needs_turn(&mut self, slot: Slot) -> bool {
        // The session is in the table entry. Asking the transport would be another cache miss.
        self.fair_queue.is_active()
            && (self.table.get_running(slot)).is_some_and(|(_, _, session)| {
                !matches!(session, ApplicationSession::Handshaking { .. })
            })
    }

    /// Queues `packet` for the running connection in `slot`.
    pub(crate) fn queue_packet(&mut self, now: Instant, slot: Slot, packet: HeldPacket) {
        if let Some(entry) = self.table.get_mut(slot) {
            let is_queued = (self.fair_queue).push_packet(now, (slot, &mut entry.metadata), packet);
            self.counters.shed_packets += u64::from(!is_queued);
        }
    }

    /// Gives `packets` to the connection in `slot`, which runs again. A backlog waits for its turns.
    pub(crate) fn deliver_held_packets(
        &mut self,
        now: Instant,
        slot: Slot,
        packets: Vec<HeldPacket>,
    ) {
        let is_backlog = self.fair_queue.is_active()
            || packets.len() > MAX_UNQUEUED_COUNT && !self.meter.is_starved();
        for mut held in packets {
            let packet = held.as_packet(now);
            match is_backlog {
                true => self.queue_packet(now, slot, held),
                false => self.deliver_packet(now, slot, packet),
            }
        }
    }

    /// Whether the connection in `slot` is heavy, and the worker is overloaded. Clients whose congestion
    /// windows are full send nothing, so their packets can age while the backlog shrinks.
    fn must_shed(&mut self, now: Instant, class: Class, slot: Slot) -> bool {
        let Some(flow) = find_flow_mut(&mut self.table, slot) else {
            return false;
        };
        let is_stale =
            (flow.packets.front()).is_some_and(|it| now - it.updated_at() > 2 * SHEDDING_INTERVAL);
        (flow.demand.compute_micros(now))
            .is_some_and(|demand| self.fair_queue.turns[class as usize].is_heavy(demand))
            && (is_stale || self.fair_queue.shedding_detector.has_grown())
    }

    /// Drops the packets of the connection in `slot` that have waited too long in an overload.
    fn shed_packets(&mut self, now: Instant, slot: Slot) {
        while let Some(flow) = find_flow_mut(&mut self.table, slot)
            && flow.packets.len() > MIN_KEPT_COUNT.max(flow.demand.count_cheap_packets())
            && now - flow.packets[0].updated_at() > MAX_HEAVY_PACKET_WAIT
        {
            self.fair_queue.pop_packet(flow);
            self.counters.shed_packets += 1;
        }
    }

    /// Makes the connection in `slot` wait for a turn, if it is running.
    pub(in crate::connections) fn request_turn(&mut self, now: Instant, slot: Slot) {
        if let Some((metadata, _, _)) = self.table.get_running(slot) {
            self.fair_queue.request_turn(now, slot, metadata);
        }
    }

    /// Handles the input and the timers of one slice, and returns how many connections of the run
    /// queue belong to it. With `has_handoff_work`, bulk transfers get only their least share.
    pub(crate) fn start_slice(
        &mut self,
        now: Instant,
        has_handoff_work: bool,
        output: &mut impl Output,
    ) -> usize {
        // While the link is the limit, the run queue shares it.
        for _ in 0..self.run_queue.len() * usize::from(!self.run_queue.is_blocked) {
            match self.run_queue.pop(&mut self.table) {
                Some(slot) if self.needs_turn(slot) => self.request_turn(now, slot),
                Some(slot) => self.schedule(slot),
                None => {}
            }
        }
        self.fair_queue.timer.reset(output);
        if self.meter.is_starved() {
            return self.start_all_turns(now, output);
        }
        let interactive_time =
            self.start_turns(now, Class::Interactive, MAX_FIRST_GROUP_TIME, output);
        let bulk_budget = match now >= self.fair_queue.bulk_slice_at {
            true => SLICE_TIME,
            false if has_handoff_work => Duration::ZERO,
            false => SLICE_TIME.saturating_sub(interactive_time),
        };
        let bulk_time = self.start_turns(now, Class::Bulk, bulk_budget, output);
        if !bulk_time.is_zero() {
            self.fair_queue.bulk_slice_at =
                now + bulk_time.min(4 * SLICE_TIME) * BULK_SHARE_DIVISOR;
        }
        self.run_queue.len()
    }

    /// Records the time of a turn's output, which began at `start_time` of the meter's clock.
    pub(in crate::connections) fn finish_turn(
        &mut self,
        now: Instant,
        slot: Slot,
        start_time: Instant,
        output: &mut impl Output,
    ) {
        let output_time = self.fair_queue.timer.measure_work(start_time, output);
        if let Some(flow) = find_flow_mut(&mut self.table, slot) {
            flow.demand.record_output(now, output_time);
        }
    }

    /// Empties the queue, so that the worker returns to the order of arrival.
    #[cold]
    fn start_all_turns(&mut self, now: Instant, output: &mut impl Output) -> usize {
        for class in [Class::Interactive, Class::Bulk] {
            while let Some((slot, _)) = self.fair_queue.pop_turn(now, class, &mut self.table) {
                self.handle_queued_input(now, (class, slot), Duration::MAX, output);
            }
        }
        self.run_queue.len()
    }

    /// Starts turns of `class` for about `budget`, and returns the time that they are expected to take.
    fn start_turns(
        &mut self,
        now: Instant,
        class: Class,
        mut budget: Duration,
        output: &mut impl Output,
    ) -> Duration {
        let mut total_time = Duration::ZERO;
        loop {
            self.prefetch_next_turns(class);
            let (mut turns, mut input_time) = (PrefetchGroup::new(), Duration::ZERO);
            while turns.len() < PREFETCH_GROUP_SIZE
                && total_time + input_time < budget
                && let Some((slot, times)) = self.fair_queue.pop_turn(now, class, &mut self.table)
            {
                turns.push((slot, times.max_input));
                input_time += times.input;
                total_time += times.output;
            }
            if turns.is_empty() {
                return total_time;
            }
            budget = budget.min(SLICE_TIME);
            let slots: PrefetchGroup<_> = turns.iter().map(|turn| turn.0).collect();
            self.prefetch_turns(&slots);
            for (slot, max_duration) in turns {
                total_time += self.handle_queued_input(now, (class, slot), max_duration, output);
            }
        }
    }

    /// The first half of a turn. Returns its duration.
    fn handle_queued_input(
        &mut self,
        now: Instant,
        (class, slot): (Class, Slot),
        max_duration: Duration,
        output: &mut impl Output,
    ) -> Duration {
        let is_shedding = self.must_shed(now, class, slot);
        if is_shedding {
            self.shed_packets(now, slot);
        }
        let (start_time, mut packet_count, mut late_count) = (output.read_meter_clock(), 0, 0);
        let mut late_end = start_time;
        while let Some(flow) = find_flow_mut(&mut self.table, slot)
            && (packet_count + late_count == 0
                || output.read_meter_clock() - start_time < max_duration)
            && let Some(mut held) = self.fair_queue.pop_packet(flow)
        {
            let is_late = is_shedding && now - held.updated_at() > MAX_HEAVY_PACKET_WAIT;
            let packet = held.as_packet(now);
            let length = packet.bytes.len();
            self.meter.start_measurement(output);
            output.start_queued_packet(packet.bytes);
            self.deliver_frames(now, slot, packet, !is_late);
            self.charge_connection(slot, Some(length), output);
            match is_late {
                true => (late_count, late_end) = (late_count + 1, output.read_meter_clock()),
                false => packet_count += 1,
            }
        }
        // A packet that arrived before a timer was due may cancel that timer.
        let next_packet =
            find_flow_mut(&mut self.table, slot).and_then(|flow| flow.packets.front());
        let next_arrival_time = next_packet.map(HeldPacket::compute_arrival_time);
        self.meter.start_measurement(output);
        self.handle_timeout(now, next_arrival_time.unwrap_or(now), slot);
        self.charge_connection(slot, None, output);
        let duration = self.fair_queue.timer.measure_work(start_time, output);
        if let Some(flow) = find_flow_mut(&mut self.table, slot) {
            let late_time = late_end - start_time;
            if late_count > 0 {
                flow.demand.record_late_packets(late_time, late_count);
            }
            (flow.demand).record_input(now, duration.saturating_sub(late_time), packet_count);
            let turn_time = duration + flow.demand.estimate_output_time();
            self.fair_queue.turns[class as usize].charge_overrun(slot, turn_time);
            if let Some(demand) = flow.demand.compute_usual_micros(now) {
                self.fair_queue.turns[class as usize].record_turn(demand, turn_time);
            }
        }
        if next_arrival_time.is_some() {
            self.request_turn(now, slot);
        }
        duration
    }
}
