//! The congestion control of a link's UDP packets, without I/O.
//!
//! Datagrams beyond the path's capacity fill its queue, and the link's TCP connection backs off. So
//! the receiver reports lasting loss. If the sender's TCP connection is starved meanwhile, it drops its
//! heaviest sessions' datagrams until TCP has caught up. Either sign alone limits nothing.

use std::time::Duration;

use quic_handoff_application::{ConnectionKey, Instant};
use rustc_hash::FxHashMap;

/// A sample lasts at least this long, and until [`MIN_PACKET_COUNT`] packets were sent.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(200);
const MIN_PACKET_COUNT: u64 = 32;
/// A longer sample includes an outage, a pause or an idle time.
const MAX_SAMPLE_TIME: Duration = Duration::from_secs(1);
/// A report needs this many consecutive samples with [`MIN_LOSS_PERCENT`].
const MIN_LOSSY_SAMPLE_COUNT: u32 = 3;
const MIN_LOSS_PERCENT: u64 = 5;
/// Loss says nothing about the path for this long after the receiver's own socket has overflowed.
const OVERFLOW_TIMEOUT: Duration = Duration::from_secs(5);

/// The sender judges TCP's progress and the sessions' rates over this time.
const INTERVAL: Duration = Duration::from_millis(250);
/// TCP is starved if it had this many bytes to deliver, did not within an interval, and delivered
/// less than [`MIN_TCP_RATIO`] of the datagrams' bytes. With fewer bytes pending, the limit ends.
const MIN_BACKLOG_SIZE: u64 = 16 << 10;
const MIN_TCP_RATIO: f64 = 0.25;
/// A reduction needs this many starved intervals in a row, and a report within them.
const MIN_STARVED_COUNT: u32 = 2;
/// The limit starts at this part of the rate that arrived, and grows in each interval that is not starved.
const INITIAL_SHARE: f64 = 0.6;
const GROWTH_FACTOR: f64 = 1.15;
/// The lowest limit, in bytes a second.
const MIN_RATE: f64 = 125_000.0;
/// Reports within this time of a reduction describe the rate before it.
const REACTION_TIME: Duration = Duration::from_secs(1);
/// Less loss than this, below a rate that has arrived before, has another cause than the rate.
const MAX_BACKGROUND_LOSS_PERCENT: u64 = 25;
/// The sender forgets the congestion this long after the latest report.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// A session can send this much of its share at once, plus [`MIN_BURST_SIZE`].
const BURST_TIME: Duration = Duration::from_millis(50);
const MIN_BURST_SIZE: f64 = 4096.0;

#[derive(Clone, Copy, Debug)]
pub struct LossReport {
    /// The bytes a second that arrived.
    pub rate: u64,
    pub loss_percent: u64,
}

/// The receiver's side.
#[derive(Default)]
pub struct LossMeter {
    sample: Sample,
    lossy_sample_count: u32,
    overflow_count: u64,
    /// The end of the latest [`OVERFLOW_TIMEOUT`].
    next_report_time: Instant,
}

#[derive(Default)]
struct Sample {
    start_time: Instant,
    /// The packets that the highest counter has advanced by. An overtaken packet is so not lost.
    sent_count: u64,
    received_count: u64,
    received_size: u64,
}

impl LossMeter {
    /// Records a packet that has raised the highest counter by `counter_increase`.
    /// `count_overflows` reads the socket's count of packets that found its buffer full.
    pub fn record_packet(
        &mut self,
        now: Instant,
        size: usize,
        counter_increase: u64,
        count_overflows: impl FnOnce() -> u64,
    ) -> Option<LossReport> {
        let sample = &mut self.sample;
        sample.sent_count += counter_increase;
        sample.received_count += 1;
        sample.received_size += size as u64;
        let duration = now - sample.start_time;
        if duration < MIN_SAMPLE_TIME || sample.sent_count < MIN_PACKET_COUNT {
            return None;
        }
        let lost_count = sample.sent_count.saturating_sub(sample.received_count);
        let report = LossReport {
            rate: (sample.received_size as f64 / duration.as_secs_f64()) as u64,
            loss_percent: lost_count.saturating_mul(100) / sample.sent_count,
        };
        *sample = Sample {
            start_time: now,
            ..Sample::default()
        };
        if report.loss_percent < MIN_LOSS_PERCENT || duration > MAX_SAMPLE_TIME {
            self.lossy_sample_count = 0;
            return None;
        }
        self.lossy_sample_count = self.lossy_sample_count.saturating_add(1);
        let overflow_count = count_overflows();
        if std::mem::replace(&mut self.overflow_count, overflow_count) != overflow_count {
            self.next_report_time = now + OVERFLOW_TIMEOUT;
        }
        (self.lossy_sample_count >= MIN_LOSSY_SAMPLE_COUNT && now >= self.next_report_time)
            .then_some(report)
    }
}

/// The state of the link's TCP connection in the sender's direction.
#[derive(Clone, Copy, Default)]
pub struct TcpProgress {
    /// All bytes that were ever queued.
    pub queued_size: u64,
    /// Those that are not acknowledged.
    pub pending_size: u64,
}

/// The sender's side, from the first report until it [has expired](Self::has_expired).
pub struct RateLimit {
    report: LossReport,
    report_time: Instant,
    /// In bytes a second, while datagrams are limited.
    rate: Option<f64>,
    /// The rate that arrived before the latest reduction.
    path_rate: f64,
    reduction_time: Instant,
    background_loss_percent: u64,
    /// The start of the interval, and TCP's state then.
    interval_start: (Instant, TcpProgress),
    admitted_size: usize,
    starved_count: u32,
    /// The highest rate of one session, unless all fit within the limit.
    share: Option<f64>,
    sessions: FxHashMap<ConnectionKey, Bucket>,
}

struct Bucket {
    /// The bytes that the session's share has not yet paid for, as of `time`.
    debt: f64,
    time: Instant,
    /// In this interval, dropped datagrams included.
    offered_size: usize,
}

impl RateLimit {
    pub fn new(now: Instant, report: LossReport) -> Self {
        Self {
            report,
            report_time: now,
            rate: None,
            path_rate: 0.0,
            reduction_time: Instant::default(),
            background_loss_percent: 0,
            interval_start: Default::default(),
            admitted_size: 0,
            starved_count: 0,
            share: None,
            sessions: FxHashMap::default(),
        }
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now - self.report_time > REPORT_TIMEOUT
    }

    pub fn handle_report(&mut self, now: Instant, report: LossReport) {
        (self.report, self.report_time) = (report, now);
    }

    /// Adjusts the limit if an interval has ended.
    pub fn update_limit(&mut self, now: Instant, read_progress: impl FnOnce() -> TcpProgress) {
        let (start_time, start) = self.interval_start;
        if now - start_time < INTERVAL {
            return;
        }
        let end = read_progress();
        self.interval_start = (now, end);
        let acknowledged_size = (start.pending_size + end.queued_size - start.queued_size)
            .saturating_sub(end.pending_size);
        let admitted_size = std::mem::take(&mut self.admitted_size) as f64;
        let is_starved = start.pending_size >= MIN_BACKLOG_SIZE
            && acknowledged_size < start.pending_size
            && (acknowledged_size as f64) < MIN_TCP_RATIO * admitted_size;
        self.starved_count = if is_starved {
            self.starved_count.saturating_add(1)
        } else {
            0
        };
        if !is_starved {
            let rate = self.rate.filter(|_| end.pending_size >= MIN_BACKLOG_SIZE);
            self.rate = rate.map(|rate| rate * GROWTH_FACTOR);
        } else if self.starved_count >= MIN_STARVED_COUNT
            && now - self.report_time <= INTERVAL * MIN_STARVED_COUNT
            && self.report_time - self.reduction_time >= REACTION_TIME
        {
            self.react_to_loss(now);
        }
        self.update_share(now - start_time);
    }

    fn react_to_loss(&mut self, now: Instant) {
        let LossReport { rate, loss_percent } = self.report;
        if self.rate.is_some_and(|rate| rate < self.path_rate)
            && loss_percent < MAX_BACKGROUND_LOSS_PERCENT
        {
            (self.rate, self.background_loss_percent) = (None, loss_percent);
        } else if loss_percent >= self.background_loss_percent + MIN_LOSS_PERCENT {
            (self.path_rate, self.reduction_time) = (rate as f64, now);
            self.rate = Some(MIN_RATE.max(INITIAL_SHARE * self.path_rate));
        }
    }

    /// Whether the session of `key` may send `size` bytes.
    pub fn admit_datagram(&mut self, now: Instant, key: ConnectionKey, size: usize) -> bool {
        let bucket = self.sessions.entry(key).or_insert(Bucket {
            debt: 0.0,
            time: now,
            offered_size: 0,
        });
        bucket.offered_size += size;
        if let Some(share) = self.share {
            let elapsed = now - std::mem::replace(&mut bucket.time, now);
            bucket.debt = (bucket.debt - share * elapsed.as_secs_f64()).max(0.0);
            if bucket.debt >= share * BURST_TIME.as_secs_f64() + MIN_BURST_SIZE {
                return false;
            }
            bucket.debt += size as f64;
        }
        self.admitted_size += size;
        true
    }

    /// Gives the lightest sessions what they offer, and the others equal parts of the rest.
    fn update_share(&mut self, duration: Duration) {
        self.sessions.retain(|_, bucket| bucket.offered_size > 0);
        let take_size = |bucket: &mut Bucket| std::mem::take(&mut bucket.offered_size);
        let mut sizes: Vec<_> = self.sessions.values_mut().map(take_size).collect();
        sizes.sort_unstable();
        let mut free_rate = self.rate.unwrap_or(f64::INFINITY);
        self.share = sizes.iter().enumerate().find_map(|(index, size)| {
            let (share, rate) = (
                free_rate / (sizes.len() - index) as f64,
                *size as f64 / duration.as_secs_f64(),
            );
            free_rate -= rate;
            (rate > share).then_some(share)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET_SIZE: usize = 1000;
    const DURATION_MS: u64 = 20_000;
    const MEASURED_MS: u64 = 10_000;

    /// One session offers 4 packets each millisecond, and another one every 20 ms. `is_delivered` gets
    /// each packet's millisecond. `get_tcp_rate` gets the millisecond and its packets, and returns the bytes
    /// that a download delivers in it, if there is one. Returns the part of each session's packets
    /// that was sent from [`MEASURED_MS`] on.
    fn run_link(
        mut is_delivered: impl FnMut(u64) -> bool,
        get_tcp_rate: impl Fn(u64, usize) -> Option<u64>,
        overflows: bool,
    ) -> [f64; 2] {
        let (mut meter, mut limit) = (LossMeter::default(), None::<RateLimit>);
        let (mut counter_increase, mut sent_counts, mut tcp) =
            (0, [0.0; 2], TcpProgress::default());
        for millis in 0..DURATION_MS {
            let now = Instant::default() + Duration::from_millis(millis);
            let mut sessions = [0, 0, 0, 0, 1][..4 + usize::from(millis % 20 == 0)].to_vec();
            limit.take_if(|limit| limit.has_expired(now));
            if let Some(limit) = &mut limit {
                limit.update_limit(now, || tcp);
                let to_key = |session: &usize| ConnectionKey::from_bits(*session as u64);
                sessions.retain(|it| limit.admit_datagram(now, to_key(it), PACKET_SIZE));
            }
            let tcp_rate = get_tcp_rate(millis, sessions.len());
            tcp.queued_size += tcp_rate.unwrap_or(0);
            tcp.pending_size = tcp_rate.map_or(0, |_| 1 << 20);
            tcp.queued_size = tcp.queued_size.max(tcp.pending_size);
            for session in sessions {
                sent_counts[session] += f64::from(millis >= MEASURED_MS);
                counter_increase += 1;
                if !is_delivered(millis) {
                    continue;
                }
                let increase = std::mem::take(&mut counter_increase);
                let count_overflows = || if overflows { millis } else { 0 };
                if let Some(report) =
                    meter.record_packet(now, PACKET_SIZE, increase, count_overflows)
                {
                    (limit.get_or_insert_with(|| RateLimit::new(now, report)))
                        .handle_report(now, report);
                }
            }
        }
        [sent_counts[0] / 40_000.0, sent_counts[1] / 500.0]
    }

    /// A path that carries 2 packets each millisecond, and queues 20.
    fn create_bottleneck() -> impl FnMut(u64) -> bool {
        let mut free_slot = 0;
        move |millis| {
            free_slot = free_slot.max(2 * millis);
            let has_room = free_slot < 2 * millis + 20;
            free_slot += u64::from(has_room);
            has_room
        }
    }

    fn get_stalled_rate(_: u64, _: usize) -> Option<u64> {
        Some(0)
    }

    #[test]
    fn heaviest_session_leaves_room_on_a_congested_path() {
        let get_rest = |_, count| Some((2_usize.saturating_sub(count) * PACKET_SIZE) as u64);
        let [heavy, light] = run_link(create_bottleneck(), get_rest, false);
        assert!((0.3..0.5).contains(&heavy), "{heavy}");
        assert_eq!(light, 1.0);
    }

    #[test]
    fn outage_light_loss_and_a_slow_receiver_limit_nothing() {
        assert_eq!(run_link(|_| true, get_stalled_rate, false), [1.0; 2]);
        assert_eq!(
            run_link(|millis| millis % 3000 < 2500, get_stalled_rate, false),
            [1.0; 2]
        );
        assert_eq!(
            run_link(|millis| millis % 50 > 0, get_stalled_rate, false),
            [1.0; 2]
        );
        assert_eq!(
            run_link(create_bottleneck(), get_stalled_rate, true),
            [1.0; 2]
        );
    }

    #[test]
    fn limit_ends_if_the_loss_does_not_depend_on_the_rate() {
        assert_eq!(
            run_link(|millis| millis % 7 > 0, get_stalled_rate, false),
            [1.0; 2]
        );
    }

    #[test]
    fn loss_limits_nothing_unless_streams_are_starved() {
        assert_eq!(run_link(create_bottleneck(), |_, _| None, false), [1.0; 2]);
        assert_eq!(
            run_link(|millis| millis % 7 > 0, |_, _| Some(8000), false),
            [1.0; 2]
        );
    }

    #[test]
    fn limit_ends_when_streams_have_caught_up_after_a_fault() {
        let is_faulty = |millis| (7000..MEASURED_MS - 300).contains(&millis);
        let is_delivered = |millis| !is_faulty(millis) || millis % 2 == 0;
        let get_tcp_rate = |millis, _| is_faulty(millis).then_some(0);
        assert_eq!(run_link(is_delivered, get_tcp_rate, false), [1.0; 2]);
    }
}
