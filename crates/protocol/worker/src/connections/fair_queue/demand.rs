//! Estimates how much CPU time a connection asks for, including work that it has not been given.

use std::time::Duration;

use quic_handoff_types::Instant;

/// The time in which past work loses half of its weight.
const HALF_LIFE: Duration = Duration::from_millis(500);
/// The same for the highest demand so far. A client's congestion control slows it down while it waits,
/// and would otherwise hide that it has caused the overload.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(10);
/// A demand is unknown until this time has passed since the first measurement.
const MIN_AGE: Duration = Duration::from_millis(60);
/// Smaller demands are not told apart.
const MIN_DEMAND_MICROS: f32 = 100.0;
/// The least time that is expected of a turn, also of a connection's first.
const MIN_OUTPUT_TIME: Duration = Duration::from_micros(5);

/// The recent work of one connection, as decaying sums.
#[derive(Default)]
pub(super) struct Demand {
    start_time: Option<Instant>,
    updated_at: Instant,
    /// The packets that have arrived, including those that still wait or were dropped.
    arrived_count: f32,
    served_count: f32,
    input_micros: f32,
    /// The time for timers and output.
    other_micros: f32,
    peak_micros: f32,
    /// The time for the output of the latest turn.
    output_time: Duration,
    /// The mean time for a packet without its DATAGRAM frames, in the latest turn that had such packets.
    late_packet_micros: Option<f32>,
}

impl Demand {
    /// Counts a packet that has been held since `arrival_time`.
    pub(super) fn record_arrival(&mut self, now: Instant, arrival_time: Instant) {
        self.start_time = Some(self.start_time.unwrap_or(now).min(arrival_time));
        self.decay_sums(now);
        self.arrived_count += 1.0;
    }

    pub(super) fn record_input(&mut self, now: Instant, duration: Duration, packet_count: usize) {
        self.decay_sums(now);
        let micros = self.limit_measurement(duration, packet_count);
        self.served_count += packet_count as f32;
        match packet_count {
            0 => self.other_micros += micros,
            _ => self.input_micros += micros,
        }
    }

    pub(super) fn record_late_packets(&mut self, duration: Duration, packet_count: usize) {
        self.late_packet_micros =
            Some((duration.as_micros() as f32 / packet_count as f32).max(1.0));
    }

    /// How many packets without their DATAGRAM frames take as long as one with them.
    pub(super) fn count_cheap_packets(&self) -> usize {
        (self.late_packet_micros)
            .map_or(0, |micros| (self.compute_packet_micros() / micros) as usize)
    }

    pub(super) fn record_output(&mut self, now: Instant, duration: Duration) {
        self.decay_sums(now);
        self.other_micros += self.limit_measurement(duration, 0);
        self.output_time = duration;
    }

    /// The CPU time that its recent packets, timers and output would have taken, in microseconds. It
    /// is one standard deviation below the estimate, so that chance sets no connection apart.
    pub(super) fn compute_micros(&mut self, now: Instant) -> Option<f32> {
        self.decay_sums(now);
        let age = Some(now - self.start_time?).filter(|&age| age >= MIN_AGE)?;
        let packet_count = (self.arrived_count - self.arrived_count.sqrt()).max(0.0);
        self.peak_micros = self.peak_micros.max(self.scale_micros(packet_count, age));
        Some(self.peak_micros.max(MIN_DEMAND_MICROS))
    }

    /// The same as a sample of the usual demand, which has no deduction while it is new. The deduction is
    /// then most of an estimate, so an ordinary connection with one more packet would look heavy.
    pub(super) fn compute_usual_micros(&mut self, now: Instant) -> Option<f32> {
        let (micros, age) = (self.compute_micros(now)?, now - self.start_time?);
        Some(match age < HALF_LIFE {
            true => micros.max(self.scale_micros(self.arrived_count, age)),
            false => micros,
        })
    }

    /// The time for `packet_count` packets and the other work, as if `age` covered the sums' whole memory.
    fn scale_micros(&self, packet_count: f32, age: Duration) -> f32 {
        let measured_part = 1.0 - (-age.div_duration_f32(HALF_LIFE)).exp2();
        (packet_count * self.compute_packet_micros() + self.other_micros) / measured_part
    }

    pub(super) fn estimate_input_time(&self, packet_count: usize) -> Duration {
        let micros = packet_count as f32 * self.compute_packet_micros();
        Duration::from_micros(micros as u64)
    }

    pub(super) fn estimate_output_time(&self) -> Duration {
        self.output_time.max(MIN_OUTPUT_TIME)
    }

    fn compute_packet_micros(&self) -> f32 {
        self.input_micros / self.served_count.max(1e-6)
    }

    /// A measurement can include interrupts or stolen time, so it may exceed the usual time for
    /// `packet_count` packets by at most half of the sums.
    fn limit_measurement(&self, duration: Duration, packet_count: usize) -> f32 {
        if self.served_count < 1.0 && packet_count > 0 {
            return duration.as_micros() as f32;
        }
        let usual_micros = packet_count as f32 * self.compute_packet_micros();
        let limit = (usual_micros + (self.input_micros + self.other_micros) / 2.0)
            .max(MIN_DEMAND_MICROS * packet_count.max(1) as f32);
        limit.min(duration.as_micros() as f32)
    }

    fn decay_sums(&mut self, now: Instant) {
        self.start_time.get_or_insert(now);
        if now > self.updated_at {
            let elapsed = now - std::mem::replace(&mut self.updated_at, now);
            let factor = (-elapsed.div_duration_f32(HALF_LIFE)).exp2();
            self.peak_micros *= (-elapsed.div_duration_f32(PEAK_HALF_LIFE)).exp2();
            self.arrived_count *= factor;
            self.served_count *= factor;
            self.input_micros *= factor;
            self.other_micros *= factor;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const END_TIME: Instant = Instant::from_micros(2_000_000);

    /// Serves one packet in 50 µs, 25 times a second, while `arrival_count` arrive.
    fn create_demand(arrival_count: usize) -> Demand {
        let mut demand = Demand::default();
        for now in (1..=50).map(|index| Instant::from_micros(40_000 * index)) {
            (0..arrival_count).for_each(|_| demand.record_arrival(now, now));
            demand.record_input(now, Duration::from_micros(50), 1);
        }
        demand
    }

    fn compute_ratio(mut demand: Demand) -> f32 {
        demand.compute_micros(END_TIME).unwrap()
            / create_demand(1).compute_micros(END_TIME).unwrap()
    }

    #[test]
    fn packets_that_were_not_served_count_like_served_ones() {
        assert_eq!(compute_ratio(create_demand(3)).round(), 3.0);
    }

    #[test]
    fn client_that_slows_down_keeps_its_demand_for_seconds() {
        let mut demand = create_demand(3);
        let peak_micros = demand.compute_micros(END_TIME).unwrap();
        let [soon, later] = [2, 60].map(|it| {
            demand
                .compute_micros(END_TIME + Duration::from_secs(it))
                .unwrap()
        });
        assert!(soon > 0.8 * peak_micros && later < 0.1 * peak_micros);
    }

    #[test]
    fn stolen_time_during_a_turn_raises_the_demand_by_at_most_half() {
        let mut demand = create_demand(1);
        demand.record_output(END_TIME, Duration::from_millis(100));
        assert!(compute_ratio(demand) < 1.7);
    }
}
