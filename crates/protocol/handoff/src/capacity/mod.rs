//! The one model of what a worker carries and what it has spare. Credit, the pace of handoffs and
//! the admission of handshakes all follow from it. `journal/placement.md` has the measurements.

mod board;

use std::collections::VecDeque;
use std::time::Duration;

use quic_handoff_types::{Cost, Instant, NodeLoad, timing};

use self::board::WorkerLoad;
pub use self::board::{LoadBoard, Machine, compute_spare_with_reserve};
use crate::message::Request;

/// The part of each resource that placement may fill. Above it, a worker's p99.9 delay exceeds 10 ms.
const MAX_UTILIZATION: f64 = 0.85;
/// From this load on, the noise of a measurement decides whether it fits an identical empty node.
pub const MIN_BUSY_UTILIZATION: f64 = MAX_UTILIZATION * (1.0 - LOAD_NOISE);
/// The part that connections may fill whose source is about to close them.
const MAX_RESERVE_UTILIZATION: f64 = SATURATED_UTILIZATION;
/// The part of a core between the two. One connection that needs more than this may use it too.
pub const RESERVE_CORES: f64 = MAX_RESERVE_UTILIZATION - MAX_UTILIZATION;
/// The part of a core that may be granted to an idle worker and not measured yet.
const INITIAL_UNMEASURED_LIMIT: f64 = 0.1;
/// A worker that stays behind while its load is this part of the CPU time that it can get is
/// overloaded. With less, fewer connections would hardly help it.
const MIN_OVERLOAD_UTILIZATION: f64 = 0.5;
/// A worker with more load gives connections to the others of its node.
const RELIEF_UTILIZATION: f64 = MAX_UTILIZATION.midpoint(SATURATED_UTILIZATION);
/// A worker whose queued packets shrink to this part within a sample is catching up.
const MAX_RECOVERY_RATIO: f64 = 0.9;
/// With this load, one sample in which the worker is behind shows an overload.
const SATURATED_UTILIZATION: f64 = 0.95;
/// The most of a core that one connection counts for, so that any connection fits a nearly idle worker.
pub const MAX_CONNECTION_UTILIZATION: f64 = 0.9 * MAX_UTILIZATION;
/// The most of a core or link that counts for bulk transfers. They take whatever is left, and
/// yield to other traffic, so their share of a saturated resource says nothing about their need.
const MAX_BULK_UTILIZATION: f64 = 0.25;

/// How often a worker should report a [`LoadSample`].
pub const SAMPLE_INTERVAL: Duration = timing::LOAD_SAMPLE_INTERVAL;
/// The same traffic costs this much more or less from one window to the next, as other threads
/// contend for the core. Only a larger change counts at once.
const LOAD_NOISE: f64 = 0.12;
/// The time constant with which a smaller change counts.
const SMOOTHING_TIME: Duration = timing::LOAD_WINDOW.saturating_mul(8);

/// A worker whose client packets wait longer than this is behind. It gives no credit, and as a
/// source it drains at the slowest pace, because handoffs take priority over those packets.
const MAX_INPUT_DELAY: Duration = Duration::from_millis(10);
/// A worker that is this far behind starts no handshake. Otherwise its receive buffer overflows,
/// which also drops the packets of established connections.
const MAX_HANDSHAKE_INPUT_DELAY: Duration = MAX_INPUT_DELAY.saturating_mul(5);

/// The longest that its pace may make a source worker's drain take. Only the drain relieves a
/// source that has no idle time.
const MAX_PACED_DURATION: Duration = Duration::from_millis(4_500);
/// The range of a source's slowest pace, which is [`MAX_PACED_DURATION`] over its connections.
const MAX_SOURCE_INTERVALS: (Duration, Duration) =
    (Duration::from_micros(300), Duration::from_millis(1));
/// The slowest pace of a target: 3.75 s for 15,000 connections on one worker.
const MAX_TARGET_INTERVAL: Duration = Duration::from_micros(250);
/// How far ahead of its pace a target grants credit: by this time, or by this many connections.
/// It covers a source's round trip and pause after a refusal.
const MAX_GRANT_BURST: (Duration, u32) = (Duration::from_millis(5), 48);
/// The assumed time for one side of a handoff, in seconds.
const INITIAL_HANDOFF_TIME: f64 = 35e-6;
/// An earlier estimate of that time counts as this many handoffs. The first few of a drain are far
/// slower than the rest: they travel alone, and meet cold caches.
const HANDOFF_TIME_WEIGHT: f64 = 256.0;
/// The work that follows a handoff, in forwarded packets and new connection IDs, as a multiple of
/// the time of the handoff itself.
const FOLLOW_UP_FACTOR: f64 = 1.5;

/// What a worker did since its previous sample.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LoadSample {
    /// The time that the sample covers.
    pub duration: Duration,
    /// The CPU time for connections, without that of wake-ups, handshakes and handoffs.
    pub cpu_time: Duration,
    /// The part of `cpu_time` for connections that had more to send than they could.
    pub bulk_cpu_time: Duration,
    /// The part of `cpu_time` for connections whose clients had more to send than they could.
    pub upload_cpu_time: Duration,
    /// The fraction of its core that the worker would not get if it were always runnable.
    pub withheld_fraction: f64,
    /// The bytes sent to clients.
    pub sent_bytes: u64,
    /// The part of `sent_bytes` for connections that had more to send than they could.
    pub bulk_sent_bytes: u64,
    /// The time spent on handoffs.
    pub handoff_time: Duration,
    /// The connections frozen or restored in that time.
    pub handoff_count: u32,
    /// Whether connections waited for the link most of the time.
    pub is_link_limited: bool,
    /// The connections at the end of the sample.
    pub connection_count: usize,
    /// Whether the worker was then at its connection limit.
    pub is_full: bool,
    /// The client packets that then waited for their connections' turns.
    pub queued_packet_count: usize,
}

/// What one connection uses of its worker.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    /// The fraction of a core.
    pub cores: f64,
    /// Bytes a second sent to the client.
    pub sent_rate: f64,
    /// Whether it has more to send than it can.
    pub is_bulk: bool,
}

struct Record {
    sample: LoadSample,
    /// The cost of the connections that arrived during the sample.
    arrived: Cost,
    /// The CPU time of those that left during it.
    departed_cpu: u64,
    /// Whether the worker was behind throughout.
    was_behind: bool,
    /// How far it was behind at the end.
    input_delay: Duration,
}

/// The capacity of one worker.
pub struct Capacity {
    board: LoadBoard,
    worker_index: usize,
    core_capacity: u64,
    /// The samples of the latest [`timing::LOAD_WINDOW`], oldest first.
    records: VecDeque<Record>,
    load: WorkerLoad,
    /// The part of the load that the samples show.
    measured: Cost,
    /// The cost of the arrivals that they do not show yet.
    unmeasured: Cost,
    /// The cost of the arrivals since the latest sample.
    arrived: Cost,
    /// The CPU time of the departures since the latest sample, and of earlier ones that `measured` still shows.
    departed_cpu: (u64, u64),
    /// By how much the latest sample exceeds those two, while there are arrivals. It shows a wrong
    /// estimate before the window does.
    excess_cpu: u64,
    /// The CPU time of `measured` and `unmeasured`, without [`LOAD_NOISE`].
    smoothed_cpu: Option<f64>,
    /// The factors by which the CPU time and the bandwidth of a bulk transfer count.
    bulk_factors: (f64, f64),
    /// The seconds for one side of a handoff.
    handoff_time: f64,
    /// The time for listing a drain's connections since the latest sample, which no handoff repeats.
    pub(crate) listing_time: Duration,
    /// The connections of the latest drain.
    pub(crate) drain_size: usize,
    /// The part of the recent handoffs whose arrival was deferred, and which so had no further work.
    pub(crate) deferred_fraction: f64,
    /// Whether the worker's own drain is about to close connections, and so asks for its targets' reserve.
    pub needs_reserve: bool,
    /// The CPU time of the credit that is not used yet.
    credit_cpu: u64,
    next_grant_at: Instant,
    pub(crate) input_watermark: Option<Instant>,
    latest_input_delay: Duration,
    /// How long it has been behind. A pause counts as one sample.
    behind_duration: Duration,
    has_caught_up: bool,
    needs_relief: bool,
    /// Whether the load without its uploads is under [`MIN_OVERLOAD_UTILIZATION`] of the whole load.
    has_room_without_uploads: bool,
}

impl Capacity {
    pub(crate) fn new(board: LoadBoard, worker_index: u8, worker_count: u8) -> Self {
        let mut shared = board.lock();
        let length = shared.workers.len().max(worker_count.into());
        let length = length.max(usize::from(worker_index) + 1);
        shared.workers.resize(length, WorkerLoad::default());
        let core_capacity = shared.machine.core_capacity;
        drop(shared);
        Self {
            board,
            worker_index: worker_index.into(),
            core_capacity,
            records: VecDeque::new(),
            load: WorkerLoad::default(),
            measured: Cost::default(),
            unmeasured: Cost::default(),
            arrived: Cost::default(),
            departed_cpu: (0, 0),
            excess_cpu: 0,
            smoothed_cpu: None,
            bulk_factors: (1.0, 1.0),
            handoff_time: INITIAL_HANDOFF_TIME,
            listing_time: Duration::ZERO,
            drain_size: 0,
            deferred_fraction: 0.0,
            needs_reserve: false,
            credit_cpu: 0,
            next_grant_at: Instant::default(),
            input_watermark: None,
            latest_input_delay: Duration::ZERO,
            behind_duration: Duration::ZERO,
            has_caught_up: true,
            needs_relief: false,
            has_room_without_uploads: false,
        }
    }

    /// Notes whether the worker has caught up with its client packets in this iteration.
    #[inline]
    pub fn record_iteration(&mut self, now: Instant) {
        self.latest_input_delay = self.get_input_delay(now);
        self.has_caught_up |= !self.is_behind(now);
    }

    /// Whether the worker is too far behind its client packets to start a handshake.
    pub fn must_defer_handshakes(&self, now: Instant) -> bool {
        self.get_input_delay(now) > MAX_HANDSHAKE_INPUT_DELAY
    }

    /// Whether the worker would not be overloaded without its uploads. They keep it behind for as long
    /// as they last, and slow down for other traffic.
    pub fn has_room_without_uploads(&self) -> bool {
        self.has_room_without_uploads
    }

    /// Whether the worker is behind because of the load of its connections.
    pub fn is_overloaded(&self) -> bool {
        self.load.is_overloaded
    }

    /// Whether the worker is overloaded, or nearly so.
    #[inline]
    pub fn needs_relief(&self) -> bool {
        self.needs_relief
    }

    /// The load of the whole node.
    pub fn sum_node_load(&self) -> NodeLoad {
        self.board.sum_node_load()
    }

    /// Adds the latest measurement.
    pub fn record_sample(&mut self, sample: LoadSample) {
        let was_behind = !std::mem::take(&mut self.has_caught_up) && self.input_watermark.is_some();
        self.behind_duration =
            (self.behind_duration + sample.duration.min(2 * SAMPLE_INTERVAL)) * was_behind.into();
        let arrived = std::mem::take(&mut self.arrived);
        self.records.push_back(Record {
            sample,
            arrived,
            departed_cpu: std::mem::take(&mut self.departed_cpu).0,
            was_behind,
            input_delay: self.latest_input_delay,
        });
        let mut window: Duration = self.records.iter().map(|it| it.sample.duration).sum();
        while let Some(oldest) =
            (self.records).pop_front_if(|it| window - it.sample.duration >= timing::LOAD_WINDOW)
        {
            window -= oldest.sample.duration;
        }
        let listing_time = std::mem::take(&mut self.listing_time);
        if sample.handoff_count > 0 {
            let seconds = sample
                .handoff_time
                .saturating_sub(listing_time)
                .as_secs_f64();
            self.handoff_time = (self.handoff_time * HANDOFF_TIME_WEIGHT + seconds)
                / (HANDOFF_TIME_WEIGHT + f64::from(sample.handoff_count));
        }
        self.update_measured_load(window.as_secs_f64().max(1e-6), sample.withheld_fraction);
        self.update_smoothed_cpu(arrived.cpu, sample.duration);
        self.load.connection_count = sample.connection_count;
        self.publish_credit(Cost::default(), sample.is_full || was_behind);
    }

    fn update_measured_load(&mut self, window_seconds: f64, withheld_fraction: f64) {
        let records = &self.records;
        let compute_rate = |get_amount: fn(&LoadSample) -> f64| {
            records.iter().map(|it| get_amount(&it.sample)).sum::<f64>() / window_seconds
        };
        let cores = compute_rate(|it| it.cpu_time.as_secs_f64());
        let bulk_cores = compute_rate(|it| it.bulk_cpu_time.as_secs_f64());
        let upload_cores = compute_rate(|it| it.upload_cpu_time.as_secs_f64());
        self.has_room_without_uploads = cores - upload_cores < MIN_OVERLOAD_UTILIZATION * cores;
        let sent_rate = compute_rate(|it| it.sent_bytes as f64);
        let bulk_rate = compute_rate(|it| it.bulk_sent_bytes as f64);
        self.load.sent_rate = sent_rate as u64;
        self.load.is_link_limited = records.iter().all(|it| it.sample.is_link_limited);

        let board = self.board.lock();
        self.core_capacity = board.machine.core_capacity;
        let link_rate = board.get_link_rate().unwrap_or(Cost::UNKNOWN_LIMIT);
        let max_bulk_rate = MAX_BULK_UTILIZATION * link_rate as f64 / board.workers.len() as f64;
        drop(board);
        let compute_factor =
            |limit: f64, amount: f64| if amount > limit { limit / amount } else { 1.0 };
        self.bulk_factors = (
            compute_factor(MAX_BULK_UTILIZATION, bulk_cores),
            compute_factor(max_bulk_rate, bulk_rate),
        );
        let counted_cores = cores - bulk_cores * (1.0 - self.bulk_factors.0);
        self.measured = Cost {
            cpu: (counted_cores * self.core_capacity as f64) as u64,
            bandwidth: (sent_rate - bulk_rate * (1.0 - self.bulk_factors.1)) as u64,
            memory: 0,
        };
        self.load.withheld_cpu = (withheld_fraction * self.core_capacity as f64) as u64;
        let utilization = counted_cores / (1.0 - withheld_fraction);
        self.load.is_overloaded = match records.iter().filter(|it| it.was_behind).count() {
            0 => false,
            _ if !self.load.is_overloaded && self.is_catching_up() => false,
            // A worker that does not get its core may only have lost it for a moment.
            _ if !self.load.is_overloaded && withheld_fraction > 1.0 - MAX_UTILIZATION => {
                self.behind_duration >= timing::MAX_STALL && utilization > MIN_OVERLOAD_UTILIZATION
            }
            count if count < records.len() => {
                utilization > SATURATED_UTILIZATION || self.is_saturated()
            }
            _ => utilization > MIN_OVERLOAD_UTILIZATION,
        };

        self.needs_relief = self.load.is_overloaded || utilization > RELIEF_UTILIZATION;

        // The part of the window before an arrival lacks it, and that before a departure has it.
        let mut elapsed_seconds = 0.0;
        self.unmeasured = Cost::default();
        for record in records {
            let seconds = record.sample.duration.as_secs_f64();
            let fraction = (elapsed_seconds + seconds / 2.0) / window_seconds;
            self.unmeasured += record.arrived.scale(fraction);
            self.departed_cpu.1 += (record.departed_cpu as f64 * fraction) as u64;
            elapsed_seconds += seconds;
        }
        let latest = records.back().map(|it| it.sample).unwrap_or_default();
        let latest_cores = (latest.cpu_time.saturating_sub(latest.bulk_cpu_time)).as_secs_f64()
            / latest.duration.as_secs_f64().max(1e-6);
        self.excess_cpu = match self.unmeasured.cpu {
            0 => 0,
            cpu => ((latest_cores * (1.0 - LOAD_NOISE) * self.core_capacity as f64) as u64)
                .saturating_sub(self.measured.cpu + cpu),
        };
    }

    /// Whether the worker was behind in the latest two samples, and its connections took nearly all of them.
    fn is_saturated(&self) -> bool {
        self.records.iter().rev().take(2).all(
            |Record {
                 sample, was_behind, ..
             }| {
                let cpu_time = sample.cpu_time.saturating_sub(sample.bulk_cpu_time);
                *was_behind && cpu_time > sample.duration.mul_f64(MAX_UTILIZATION)
            },
        )
    }

    /// The backlog of an arrival or of a pause appears within one sample, and then shrinks. It is in the
    /// connections' queues, or else in the sockets.
    fn is_catching_up(&self) -> bool {
        let mut records = self.records.iter().rev();
        (records.next().zip(records.next())).is_none_or(|(latest, previous)| {
            let counts = [latest, previous].map(|it| it.sample.queued_packet_count as f64);
            !previous.was_behind
                || counts[0] < MAX_RECOVERY_RATIO * counts[1]
                || latest.input_delay < previous.input_delay.mul_f64(MAX_RECOVERY_RATIO)
                    && counts[0] <= counts[1]
        })
    }

    fn update_smoothed_cpu(&mut self, arrived_cpu: u64, elapsed: Duration) {
        let latest = (self.measured + self.unmeasured).cpu as f64;
        let expected = (self.smoothed_cpu).map_or(latest, |cpu| cpu + arrived_cpu as f64);
        let weight = (-elapsed.div_duration_f64(SMOOTHING_TIME)).exp();
        let max_noise = latest * LOAD_NOISE;
        let noise = ((latest - expected) * weight).clamp(-max_noise, max_noise);
        self.smoothed_cpu = Some(latest - noise);
    }

    /// The cost of a connection with `usage`, without its memory.
    pub(crate) fn compute_cost(&self, usage: Usage) -> Cost {
        let factors = if usage.is_bulk {
            self.bulk_factors
        } else {
            (1.0, 1.0)
        };
        let cores = (usage.cores * factors.0).min(MAX_CONNECTION_UTILIZATION);
        Cost {
            cpu: (cores * self.core_capacity as f64) as u64,
            bandwidth: (usage.sent_rate * factors.1) as u64,
            memory: 0,
        }
    }

    pub(crate) fn core_capacity(&self) -> u64 {
        self.core_capacity
    }

    /// Whether the worker's client packets wait too long.
    pub(crate) fn is_behind(&self, now: Instant) -> bool {
        self.get_input_delay(now) > MAX_INPUT_DELAY
    }

    /// Whether they may wait beyond the stall limit of P5, so that only handoffs help their clients.
    pub fn is_far_behind(&self, now: Instant) -> bool {
        self.get_input_delay(now) >= timing::MAX_STALL
    }

    /// How many connections of `request`, which together cost `cost`, the worker can take now.
    pub(crate) fn count_grantable(&self, now: Instant, request: &Request, cost: Cost) -> u16 {
        let (burst_time, burst_count) = MAX_GRANT_BURST;
        // Requests that the source has paced arrive in bunches, as their round trips vary.
        let burst_time = burst_time.max(request.repeat_interval.min(SAMPLE_INTERVAL));
        let interval = self.compute_interval(now, MAX_TARGET_INTERVAL);
        if self.next_grant_at > now + burst_time.max(interval * burst_count) {
            return 0;
        }
        let count = f64::from(request.connection_count);
        let board = self.board.lock();
        // The node's spare can be so divided among its workers that none has room for a hot connection.
        let is_hot = count == 1.0
            && cost.cpu as f64 > RESERVE_CORES * self.core_capacity as f64
            && cost.cpu <= board.sum_grantable_cpu()
            && (request.is_directed || cost.cpu > board.find_max_spare_cpu());
        let mut grantable = match request.needs_reserve || is_hot {
            true => board.compute_grantable_reserve(self.worker_index),
            false => board.compute_grantable(self.worker_index),
        };
        // A client that sends as fast as it is answered fills any worker, so a slower one would never fit it.
        if count == 1.0 && !request.is_directed && board.is_worker_vacant(self.worker_index) {
            grantable.cpu = grantable.cpu.max(cost.cpu);
        }
        drop(board);
        let fitting_count = count / cost.compute_fraction_of(grantable).max(1.0);
        if request.is_directed || cost.cpu == 0 {
            return fitting_count as u16;
        }
        let step_count = count * self.compute_ramp_allowance() as f64 / cost.cpu as f64;
        fitting_count.min(step_count.ceil()) as u16
    }

    /// The CPU time that drains may add before the next measurement. An idle worker hardly waits for
    /// its core, so only load shows what part of the core it gets. That load therefore grows in steps.
    fn compute_ramp_allowance(&self) -> u64 {
        let initial_limit = (INITIAL_UNMEASURED_LIMIT * self.core_capacity as f64) as u64;
        let unmeasured_cpu =
            (self.unmeasured + self.arrived).cpu + self.credit_cpu + self.excess_cpu;
        (self.measured.cpu.max(initial_limit)).saturating_sub(unmeasured_cpu)
    }

    /// Spaces the grants to all sources by [`Self::compute_interval`].
    pub(crate) fn record_grant(&mut self, now: Instant, count: u16) {
        let duration = self.compute_interval(now, MAX_TARGET_INTERVAL) * count.into();
        self.next_grant_at = self.next_grant_at.max(now) + duration;
    }

    /// Returns the time of `count` granted connections that the source has not offered.
    pub(crate) fn refund_grant(&mut self, now: Instant, count: usize) {
        let duration = self.compute_interval(now, MAX_TARGET_INTERVAL) * count as u32;
        self.next_grant_at = self.next_grant_at - duration;
    }

    /// Counts connections of `cost` as part of the load, until the samples show them.
    pub(crate) fn record_arrival(&mut self, cost: Cost) {
        self.arrived += cost;
    }

    /// Counts the CPU time of connections that leave as idle, before the samples show that.
    pub(crate) fn record_departure(&mut self, cost: Cost) {
        self.departed_cpu.0 += cost.cpu;
    }

    /// Tells the other workers of the node this one's load, with the `credit` that it has granted.
    ///
    /// An estimate counts twice until the samples show the real cost. A worker so approaches its
    /// limit in steps, and stays within it if the estimates are half of the truth.
    pub(crate) fn publish_credit(&mut self, credit: Cost, is_closed: bool) {
        let estimated = self.unmeasured + self.arrived;
        let latest = self.measured + estimated;
        let cpu = self.smoothed_cpu.unwrap_or(0.0) as u64 + self.arrived.cpu;
        self.load.used = Cost { cpu, ..latest };
        // A rise that may be noise refuses no drain, but it delays credit.
        self.load.reserved = latest.saturating_sub(self.load.used) + estimated + credit + credit;
        self.load.reserved.cpu += self.excess_cpu;
        self.load.is_closed = is_closed;
        self.credit_cpu = credit.cpu;
        self.board.lock().workers[self.worker_index] = self.load;
    }

    /// The CPU time that each worker of the node can grant, in 255ths of a core.
    pub fn list_worker_spares(&self) -> Vec<u8> {
        let board = self.board.lock();
        let to_byte = |worker: &WorkerLoad| {
            let spare = worker.compute_grantable_cpu(&board.machine);
            (spare * u64::from(u8::MAX)).div_ceil(self.core_capacity.max(1)) as u8
        };
        board.workers.iter().map(to_byte).collect()
    }

    /// The longest time between two handoffs of the worker's drain. Unless the site `has_room` for more
    /// packets, even a small drain takes all of [`MAX_PACED_DURATION`].
    pub(crate) fn compute_slowest_interval(&self, has_room: bool) -> Duration {
        let (shortest, longest) = MAX_SOURCE_INTERVALS;
        let interval = (MAX_PACED_DURATION / self.drain_size.max(1) as u32).max(shortest);
        if has_room {
            interval.min(longest)
        } else {
            interval
        }
    }

    /// Notes that `deferred_count` of a batch's `connection_count` arrivals are deferred.
    pub(crate) fn record_deferrals(&mut self, deferred_count: u32, connection_count: usize) {
        let fraction = f64::from(deferred_count) / connection_count.max(1) as f64;
        self.deferred_fraction += (fraction - self.deferred_fraction) / 8.0;
    }

    /// The time between two handoffs of the worker's drain.
    pub(crate) fn compute_handoff_interval(&self, now: Instant) -> Duration {
        self.compute_interval(now, self.compute_slowest_interval(true))
    }

    /// The time between two connections' handoffs, in either direction, at which they and the work
    /// that follows them fill the worker's idle time.
    fn compute_interval(&self, now: Instant, max_interval: Duration) -> Duration {
        if self.is_behind(now) {
            return max_interval;
        }
        let idle_fraction = self.compute_idle_fraction().max(0.01);
        let factor = FOLLOW_UP_FACTOR - (FOLLOW_UP_FACTOR - 1.0) * self.deferred_fraction;
        let interval = self.handoff_time * factor / idle_fraction;
        Duration::from_secs_f64(interval).min(max_interval)
    }

    /// The part of the worker's wall-clock time that its connections do not take. A handoff's time is
    /// measured on the same clock, so it already includes the waits for a shared core.
    pub(crate) fn compute_idle_fraction(&self) -> f64 {
        let departed_cpu = self.departed_cpu.0 + self.departed_cpu.1;
        let used_cpu = self.load.used.cpu.saturating_sub(departed_cpu);
        let available_cpu = self.core_capacity.saturating_sub(self.load.withheld_cpu);
        (1.0 - used_cpu as f64 / available_cpu.max(1) as f64).max(0.0)
    }

    /// The CPU time that the waiting client packets need.
    pub(crate) fn estimate_backlog(&self, now: Instant) -> Duration {
        (self.get_input_delay(now)).mul_f64(1.0 - self.compute_idle_fraction())
    }

    /// How far the worker is behind its client packets.
    pub fn get_input_delay(&self, now: Instant) -> Duration {
        (self.input_watermark).map_or(Duration::ZERO, |watermark| now - watermark)
    }

    /// The same, without the part that a pause has caused, which ends as soon as the worker runs.
    pub fn get_lasting_input_delay(&self, now: Instant) -> Duration {
        self.get_input_delay(now).min(self.behind_duration)
    }
}

/// The weight with which placement draws a worker that has `spare_fraction` of a core of `speed`.
/// The high power fills the emptiest workers first, so that all end about equally loaded.
pub fn compute_placement_weight(spare_fraction: f64, speed: f64) -> f64 {
    spare_fraction.powi(4) * speed
}
