//! Measures what a worker's connections cost, each and together, for any application.
//!
//! A thread's utilization overstates its load, because each iteration of its loop has a fixed cost
//! and a busier worker needs fewer iterations for a packet. The meter finds that cost by linear
//! regression over the iterations, and leaves it out.

use std::ops::Range;
use std::time::Duration;

use quic_handoff_handoff::{LoadSample, SAMPLE_INTERVAL, Usage};
use quic_handoff_types::Instant;

use super::starvation::{CoreShare, LoadFloor, Schedule};
use super::uploads::UploadDetector;
use crate::output::Output;

/// One iteration in this many reads the clock after each connection's work.
const TIMED_ITERATION_RATIO: u32 = 8;
/// A connection's totals halve at each multiple of this time, about a second.
const PERIOD_MICROS: u64 = 1 << 20;
/// A rate is computed over at least this time, so that a first request does not look like a load.
const MIN_RATE_MICROS: u64 = PERIOD_MICROS / 4;
/// What remains of the regression's sums after each sample.
const REGRESSION_DECAY: f64 = 0.98;
/// An iteration's real fixed cost over the regression's intercept. Its first packets miss the cache,
/// which the line takes for a cost of every packet (`journal/placement.md`).
const COLD_CACHE_FACTOR: f64 = 1.3;
/// No iteration's fixed cost is higher. The intercept is, near saturation or if an application works
/// outside its connections' events.
const MAX_FIXED_NANOS: f64 = 40_000.0;
/// A packet's system call costs as much again for this many bytes.
const BYTES_PER_PACKET_COST: f64 = 3_000.0;
/// An upload takes at least this part of the connections' CPU time. In an overload, thousands of other
/// clients fall behind and fill their datagrams too.
const MIN_UPLOAD_SHARE: f64 = 0.005;
/// A timer can be this late, and a measurement this long, without an interruption of the thread.
const MAX_ORDINARY_DELAY: Duration = Duration::from_millis(2);
/// A thread is starved if its work takes this many times its CPU time in two consecutive samples. A
/// pause is in only one.
const STARVATION_FACTOR: u32 = 3;
/// It stays so for this long, because a sample in which it has little work shows nothing.
const STARVATION_HOLD_TIME: Duration = Duration::from_secs(2);

/// What one connection has used recently. Its times are those of [`Meter::served_time`].
#[derive(Clone, Copy)]
pub(crate) struct Account {
    opened_at: Instant,
    period: u32,
    cpu_nanos: f32,
    sent_bytes: f32,
    /// Whether its latest turn ended with more to send.
    pub(crate) is_bulk: bool,
    pub(crate) upload_detector: UploadDetector,
}

impl Default for Account {
    /// An account that its first charge opens.
    fn default() -> Self {
        Self {
            opened_at: Instant::NEVER,
            period: 0,
            cpu_nanos: 0.0,
            sent_bytes: 0.0,
            is_bulk: false,
            upload_detector: UploadDetector::default(),
        }
    }
}

impl Account {
    #[inline]
    fn decay_totals(&mut self, now: Instant) {
        let period = get_period(now);
        if period > self.period {
            let factor = 0.5f32.powi((period - self.period).min(32) as i32);
            self.period = period;
            self.cpu_nanos *= factor;
            self.sent_bytes *= factor;
        }
    }

    /// The time in which a constant rate would have added up to the totals.
    fn compute_window_seconds(&self, now: Instant) -> f64 {
        let halving_count = get_period(now).saturating_sub(get_period(self.opened_at));
        let before_opening =
            (PERIOD_MICROS + self.opened_at.as_micros() % PERIOD_MICROS) >> halving_count.min(32);
        let micros =
            (PERIOD_MICROS + now.as_micros() % PERIOD_MICROS).saturating_sub(before_opening);
        micros.max(MIN_RATE_MICROS) as f64 / 1e6
    }
}

#[inline]
fn get_period(now: Instant) -> u32 {
    (now.as_micros() / PERIOD_MICROS) as u32
}

/// Work that yields to established connections, and so is no part of the load.
#[derive(Clone, Copy)]
pub(crate) enum Deferrable {
    Handshakes,
    Handoffs,
}

/// The totals of one iteration of the worker's loop.
#[derive(Clone, Copy, Default)]
struct Iteration {
    packet_count: f64,
    timed_nanos: f64,
    deferrable_nanos: f64,
}

/// The totals of one sample.
#[derive(Default)]
struct Totals {
    sample: LoadSample,
    iteration_count: f64,
    link_limited_count: f64,
    deferrable_time: Duration,
    runnable_time: Duration,
    charged_nanos: f64,
    bulk_nanos: f64,
    upload_nanos: f64,
}

/// The meter of one worker.
pub(crate) struct Meter {
    sample_start: Instant,
    /// The thread's CPU time at `sample_start`.
    sample_start_cpu: Option<Duration>,
    /// When the next iteration is due.
    deadline: Instant,
    /// The sum of the samples' durations. It stops while the worker is starved, so costs do not decay.
    served_time: Instant,
    core_share: CoreShare,
    load_floor: LoadFloor,
    was_sample_starved: bool,
    starvation_end: Instant,
    totals: Totals,
    iteration: Iteration,
    /// In a timed iteration, the thread's CPU time at its start.
    iteration_start_cpu: Option<Duration>,
    /// In a timed iteration, when the previous piece of work ended.
    measurement_start: Instant,
    /// Chooses the timed iterations. A fixed stride would follow periodic timers.
    sequence: u32,
    regression: Regression,
    /// The CPU time of a packet, outside the connections' own work.
    packet_nanos: f64,
    /// Decaying sums of the load's CPU time, and of the time that connections were charged.
    cpu_scale_sums: (f64, f64),
}

impl Meter {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            sample_start: now,
            sample_start_cpu: None,
            deadline: Instant::NEVER,
            served_time: now,
            core_share: CoreShare::default(),
            load_floor: LoadFloor::default(),
            was_sample_starved: false,
            starvation_end: Instant::default(),
            totals: Totals::default(),
            iteration: Iteration::default(),
            iteration_start_cpu: None,
            measurement_start: now,
            sequence: 0,
            regression: Regression::default(),
            packet_nanos: 0.0,
            cpu_scale_sums: (0.0, 0.0),
        }
    }

    /// Whether the thread keeps getting only a small part of the time in which it has work.
    #[inline]
    pub(crate) fn is_starved(&self) -> bool {
        self.sample_start < self.starvation_end
    }

    /// The same, or it was so in the latest sample.
    #[inline]
    pub(crate) fn may_be_starved(&self) -> bool {
        self.was_sample_starved || self.is_starved()
    }

    /// Starts the time of the next connection's work.
    #[inline]
    pub(crate) fn start_measurement(&mut self, output: &mut impl Output) {
        if self.iteration_start_cpu.is_some() {
            self.measurement_start = output.read_meter_clock();
        }
    }

    /// Charges `account` with the time since [`Self::start_measurement`] and with its packets.
    #[inline]
    pub(crate) fn charge(
        &mut self,
        account: &mut Account,
        (packet_count, sent_bytes): (usize, usize),
        output: &mut impl Output,
    ) {
        let packet_count = packet_count as f64 + sent_bytes as f64 / BYTES_PER_PACKET_COST;
        self.iteration.packet_count += packet_count;
        let mut nanos = packet_count * self.packet_nanos;
        if let Some(start_cpu) = self.iteration_start_cpu {
            let mut work_time = output.read_meter_clock() - self.measurement_start;
            if work_time > MAX_ORDINARY_DELAY {
                let cpu_time = output.read_cpu_time().unwrap_or_default();
                work_time = work_time.min(cpu_time.saturating_sub(start_cpu));
            }
            let work_nanos = work_time.as_nanos() as f64;
            self.iteration.timed_nanos += work_nanos;
            nanos += work_nanos * f64::from(TIMED_ITERATION_RATIO);
        }
        account.opened_at = account.opened_at.min(self.served_time);
        account.decay_totals(self.served_time);
        account.cpu_nanos += nanos as f32;
        account.sent_bytes += sent_bytes as f32;
        self.totals.charged_nanos += nanos;
        self.totals.sample.sent_bytes += sent_bytes as u64;
        if account.is_bulk {
            self.totals.bulk_nanos += nanos;
            self.totals.sample.bulk_sent_bytes += sent_bytes as u64;
        }
        if account.upload_detector.is_uploading()
            && f64::from(account.cpu_nanos) >= MIN_UPLOAD_SHARE * self.cpu_scale_sums.1
        {
            self.totals.upload_nanos += nanos;
        }
    }

    /// Takes `duration` out of the load.
    pub(crate) fn record_deferrable(&mut self, work: Deferrable, duration: Duration) {
        self.iteration.deferrable_nanos += duration.as_nanos() as f64;
        self.totals.deferrable_time += duration;
        if matches!(work, Deferrable::Handoffs) {
            self.totals.sample.handoff_time += duration;
        }
    }

    /// Counts a connection that was frozen or restored.
    pub(crate) fn record_handoff(&mut self) {
        self.totals.sample.handoff_count += 1;
    }

    /// What the connection of `account` uses, with its share of the work that no connection was
    /// charged for.
    pub(crate) fn compute_usage(&self, now: Instant, mut account: Account) -> Usage {
        let now = self.served_time + (now - self.sample_start).min(SAMPLE_INTERVAL);
        account.decay_totals(now);
        let seconds = account.compute_window_seconds(now);
        Usage {
            cores: f64::from(account.cpu_nanos) * self.compute_cpu_scale() / 1e9 / seconds,
            sent_rate: f64::from(account.sent_bytes) / seconds,
            is_bulk: account.is_bulk,
        }
    }

    fn compute_cpu_scale(&self) -> f64 {
        /// A worker with a few idle connections spends most of its time on other things.
        const MAX_CPU_SCALE: f64 = 8.0;
        let (load_nanos, charged_nanos) = self.cpu_scale_sums;
        (load_nanos / charged_nanos.max(1.0)).min(MAX_CPU_SCALE)
    }

    /// Ends an iteration of the worker's loop, and returns a sample if one is due.
    #[inline]
    pub(crate) fn finish_iteration(
        &mut self,
        Range { start, end: now }: Range<Instant>,
        next_deadline: Instant,
        (connection_count, is_link_limited): (usize, bool),
        output: &mut impl Output,
    ) -> Option<LoadSample> {
        let lateness = start - std::mem::replace(&mut self.deadline, next_deadline.max(now));
        self.totals.runnable_time += now - start + lateness.saturating_sub(MAX_ORDINARY_DELAY);
        let iteration = std::mem::take(&mut self.iteration);
        self.totals.iteration_count += 1.0;
        self.totals.link_limited_count += f64::from(u8::from(is_link_limited));
        self.sequence = self
            .sequence
            .wrapping_mul(1_664_525)
            .wrapping_add(1_013_904_223);
        let is_next_timed = self.sequence < u32::MAX / TIMED_ITERATION_RATIO;
        let is_sample_due = now - self.sample_start >= SAMPLE_INTERVAL;
        if !is_next_timed && !is_sample_due && self.iteration_start_cpu.is_none() {
            return None;
        }
        let cpu_time = output.read_cpu_time()?;
        if let Some(start) = self.iteration_start_cpu
            && iteration.deferrable_nanos == 0.0
        {
            let nanos = cpu_time.saturating_sub(start).as_nanos() as f64 - iteration.timed_nanos;
            // It is negative if the thread was descheduled during a measurement.
            if nanos >= 0.0 {
                self.regression.add_point(iteration.packet_count, nanos);
            }
        }
        self.iteration_start_cpu = is_next_timed.then_some(cpu_time);
        is_sample_due.then(|| {
            self.take_sample(
                now,
                cpu_time,
                output.take_run_queue_waits(),
                connection_count,
            )
        })
    }

    #[cold]
    fn take_sample(
        &mut self,
        now: Instant,
        cpu_time: Duration,
        waits: (Duration, u32),
        connection_count: usize,
    ) -> LoadSample {
        let intercept;
        (intercept, self.packet_nanos) = self.regression.fit_line();
        self.regression.decay();
        let totals = std::mem::take(&mut self.totals);
        let start_cpu = self.sample_start_cpu.replace(cpu_time).unwrap_or(cpu_time);
        let busy_time = cpu_time.saturating_sub(start_cpu + totals.deferrable_time);
        let schedule = Schedule {
            duration: now - std::mem::replace(&mut self.sample_start, now),
            cpu_time: cpu_time.saturating_sub(start_cpu),
            runnable_time: totals.runnable_time,
            waits,
        };
        let is_starved = schedule.cpu_time * STARVATION_FACTOR < schedule.runnable_time;
        if std::mem::replace(&mut self.was_sample_starved, is_starved) && is_starved {
            self.starvation_end = now + STARVATION_HOLD_TIME;
        }
        let fixed_nanos = (intercept * COLD_CACHE_FACTOR).min(MAX_FIXED_NANOS);
        let load_nanos =
            (busy_time.as_nanos() as f64 - fixed_nanos * totals.iteration_count).max(0.0);
        let load_time = Duration::from_nanos(load_nanos as u64);
        let duration =
            (self.load_floor).compute_served_time(&schedule, load_time, connection_count);
        self.served_time += duration;
        let decay = 0.5f64.powf(duration.as_micros() as f64 / PERIOD_MICROS as f64);
        self.cpu_scale_sums = (
            self.cpu_scale_sums.0 * decay + load_nanos,
            self.cpu_scale_sums.1 * decay + totals.charged_nanos,
        );
        let compute_part = |charged_nanos: f64| {
            let fraction = charged_nanos / totals.charged_nanos.max(1.0);
            Duration::from_nanos((load_nanos * fraction) as u64)
        };
        LoadSample {
            duration,
            cpu_time: load_time,
            withheld_fraction: 1.0 - self.core_share.update_estimate(&schedule),
            connection_count,
            bulk_cpu_time: compute_part(totals.bulk_nanos),
            upload_cpu_time: compute_part(totals.upload_nanos),
            is_link_limited: 2.0 * totals.link_limited_count > totals.iteration_count,
            ..totals.sample
        }
    }
}

/// A least-squares line through the packet count and the CPU time of iterations.
#[derive(Default)]
struct Regression {
    count: f64,
    sum_x: f64,
    sum_y: f64,
    sum_xx: f64,
    sum_xy: f64,
}

impl Regression {
    fn add_point(&mut self, x: f64, y: f64) {
        self.count += 1.0;
        self.sum_x += x;
        self.sum_y += y;
        self.sum_xx += x * x;
        self.sum_xy += x * y;
    }

    fn decay(&mut self) {
        let Self {
            count,
            sum_x,
            sum_y,
            sum_xx,
            sum_xy,
        } = self;
        for sum in [count, sum_x, sum_y, sum_xx, sum_xy] {
            *sum *= REGRESSION_DECAY;
        }
    }

    /// The intercept and the slope, neither of them negative.
    fn fit_line(&self) -> (f64, f64) {
        let count = self.count.max(1.0);
        let variance = self.sum_xx - self.sum_x * self.sum_x / count;
        let covariance = self.sum_xy - self.sum_x * self.sum_y / count;
        let slope = (covariance / variance.max(1.0)).max(0.0);
        let intercept = ((self.sum_y - slope * self.sum_x) / count).clamp(0.0, MAX_FIXED_NANOS);
        let slope = (self.sum_y - intercept * count).max(0.0) / self.sum_x.max(1.0);
        (intercept, slope)
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use quic_handoff_handoff::Step;
    use quic_handoff_routing::Channel;
    use quic_handoff_types::{ConnectionKey, Ecn};

    use super::*;

    const WAKE_UP_MICROS: u64 = 40;
    const PACKET_MICROS: u64 = 5;
    const ITERATION_MICROS: u64 = 400;

    /// A thread whose clocks the test advances.
    #[derive(Default)]
    struct Thread {
        now: Instant,
        cpu_time: Duration,
    }

    impl Thread {
        fn work(&mut self, micros: u64) {
            self.now += Duration::from_micros(micros);
            self.cpu_time += Duration::from_micros(micros);
        }
    }

    impl Output for Thread {
        fn read_clock(&mut self) -> Instant {
            self.now
        }
        fn read_cpu_time(&mut self) -> Option<Duration> {
            Some(self.cpu_time)
        }
        fn read_meter_clock(&mut self) -> Instant {
            self.now
        }
        fn send_to_client(&mut self, _: ConnectionKey, _: SocketAddr, _: Ecn, _: &[u8]) {}
        fn send_to_site(&mut self, _: Channel, _: SocketAddr, _: &[u8]) {}
        fn count_unsent_bytes(&mut self) -> usize {
            0
        }
        fn mark_output(&mut self) -> u64 {
            0
        }
        fn poll_output(&mut self, _: ConnectionKey, _: u64) -> bool {
            true
        }
        fn reach_step(&mut self, _: Step) {}
    }

    /// Two connections get equally many packets, two in an iteration on average. The application
    /// takes 1 µs for those of the first, and 31 µs for those of the second.
    struct Fixture {
        thread: Thread,
        meter: Meter,
        accounts: [(Account, u64); 2],
        latest_sample: LoadSample,
    }

    impl Fixture {
        fn start() -> Self {
            let mut fixture = Self {
                thread: Thread::default(),
                meter: Meter::new(Instant::default()),
                accounts: [(Account::default(), 1), (Account::default(), 31)],
                latest_sample: LoadSample::default(),
            };
            fixture.run_iterations(20_000, Duration::ZERO);
            fixture
        }

        /// The thread stops for `pause` in its first timed lap.
        fn run_iterations(&mut self, count: u64, mut pause: Duration) {
            let Self { thread, meter, .. } = self;
            for iteration in 0..count {
                let start = thread.now;
                thread.work(WAKE_UP_MICROS);
                for (account, micros) in &mut self.accounts {
                    for _ in 0..iteration % 5 {
                        thread.work(PACKET_MICROS);
                        meter.start_measurement(thread);
                        thread.work(*micros);
                        if meter.iteration_start_cpu.is_some() {
                            thread.now += std::mem::take(&mut pause);
                        }
                        meter.charge(account, (1, 0), thread);
                    }
                }
                if iteration % 10 == 0 {
                    thread.work(200);
                    meter.record_deferrable(Deferrable::Handshakes, Duration::from_micros(200));
                }
                let deadline = start + Duration::from_micros(ITERATION_MICROS);
                let sample =
                    meter.finish_iteration(start..thread.now, deadline, (2, false), thread);
                self.latest_sample = sample.unwrap_or(self.latest_sample);
                thread.now = thread.now.max(deadline);
            }
        }

        #[track_caller]
        fn assert_true_costs(&self) {
            let sample = self.latest_sample;
            let costs = self.accounts.map(|(account, micros)| {
                let usage = self.meter.compute_usage(self.thread.now, account);
                (usage.cores, micros + PACKET_MICROS)
            });
            let total = (sample.cpu_time.div_duration_f64(sample.duration), 42);
            for (actual, packet_micros) in costs.into_iter().chain([total]) {
                let expected = 2.0 * packet_micros as f64 / ITERATION_MICROS as f64;
                assert!(
                    (actual / expected - 1.0).abs() < 0.1,
                    "{actual} against {expected}"
                );
            }
        }
    }

    #[test]
    fn load_has_each_connections_work_and_neither_wake_ups_nor_handshakes() {
        let fixture = Fixture::start();
        fixture.assert_true_costs();
        assert!(fixture.latest_sample.withheld_fraction < 0.01);
    }

    #[test]
    fn full_datagrams_count_as_uploads_only_if_few_clients_send_them() {
        for (client_count, expected) in [(8, true), (2_000, false)] {
            let (mut thread, mut meter) = (Thread::default(), Meter::new(Instant::default()));
            let mut accounts = vec![Account::default(); client_count];
            let mut latest_sample = LoadSample::default();
            for index in 0..200_000 {
                let (start, account) = (thread.now, &mut accounts[index % client_count]);
                account.upload_detector.record_datagram(1_200);
                meter.start_measurement(&mut thread);
                thread.work(PACKET_MICROS);
                meter.charge(account, (1, 0), &mut thread);
                let (time, state) = (start..thread.now, (client_count, false));
                let sample = meter.finish_iteration(time, thread.now, state, &mut thread);
                latest_sample = sample.unwrap_or(latest_sample);
            }
            let has_uploads = 2 * latest_sample.upload_cpu_time > latest_sample.cpu_time;
            assert_eq!(has_uploads, expected, "{client_count} clients");
        }
    }

    #[test]
    fn pauses_change_no_cost_whether_the_thread_was_working_or_waiting() {
        let (mut fixture, pause) = (Fixture::start(), Duration::from_secs(2));
        for _ in 0..5 {
            fixture.run_iterations(100, pause);
            fixture.assert_true_costs();
            fixture.thread.now += pause;
            fixture.run_iterations(100, Duration::ZERO);
            fixture.assert_true_costs();
        }
        assert!(fixture.latest_sample.withheld_fraction > 0.8);
    }
}
