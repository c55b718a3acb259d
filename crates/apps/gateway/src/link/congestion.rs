//! The congestion control of a link's UDP packets, without I/O.
//!
//! Datagrams beyond the path's capacity fill its queue, and the link's TCP connection backs off. So
//! the receiver reports lasting loss, and the sender then drops its heaviest sessions' datagrams
//! until TCP has room. Without a report, nothing is limited.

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

/// After a report, the limit is this part of the rate that arrived, and grows by a factor each second.
const INITIAL_SHARE: f64 = 0.6;
const GROWTH_FACTOR: f64 = 1.08;
/// The lowest limit, in bytes a second.
const MIN_RATE: f64 = 125_000.0;
/// Reports within this time of a reduction describe the rate before it.
const REACTION_TIME: Duration = Duration::from_secs(1);
/// Less loss than this, below a rate that has arrived before, has another cause than the rate.
const MAX_BACKGROUND_LOSS_PERCENT: u64 = 25;
/// The limit ends this long after the latest report.
const LIMIT_TIMEOUT: Duration = Duration::from_secs(60);
/// The time over which the sessions' rates are measured.
const SHARE_INTERVAL: Duration = Duration::from_millis(250);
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

/// The sender's side, from the first report until it [has expired](Self::has_expired).
pub struct RateLimit {
    /// The rate that arrived before the latest reduction.
    path_rate: f64,
    reduction_time: Instant,
    report_time: Instant,
    background_loss_percent: u64,
    /// The highest rate of one session, unless all fit within the limit.
    share: Option<f64>,
    share_time: Instant,
    sessions: FxHashMap<ConnectionKey, Bucket>,
}

struct Bucket {
    /// The bytes that the session's share has not yet paid for, as of `time`.
    debt: f64,
    time: Instant,
    /// Since `share_time`, dropped datagrams included.
    offered_size: usize,
}

impl RateLimit {
    pub fn new(now: Instant, report: LossReport) -> Self {
        Self {
            path_rate: report.rate as f64,
            reduction_time: now,
            report_time: now,
            background_loss_percent: 0,
            share: None,
            share_time: now,
            sessions: FxHashMap::default(),
        }
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now - self.report_time > LIMIT_TIMEOUT
    }

    fn compute_rate(&self, now: Instant) -> f64 {
        let growth = GROWTH_FACTOR.powf((now - self.reduction_time).as_secs_f64());
        (INITIAL_SHARE * self.path_rate).max(MIN_RATE) * growth
    }

    pub fn handle_report(&mut self, now: Instant, report: LossReport) {
        self.report_time = now;
        let loss_percent = report.loss_percent;
        if now - self.reduction_time < REACTION_TIME {
            return;
        }
        if self.compute_rate(now) < self.path_rate && loss_percent < MAX_BACKGROUND_LOSS_PERCENT {
            self.background_loss_percent = self.background_loss_percent.max(loss_percent);
        } else if loss_percent >= self.background_loss_percent + MIN_LOSS_PERCENT {
            (self.path_rate, self.reduction_time) = (report.rate as f64, now);
        }
    }

    /// Whether the session of `key` may send `size` bytes.
    pub fn admit_datagram(&mut self, now: Instant, key: ConnectionKey, size: usize) -> bool {
        if now - self.share_time >= SHARE_INTERVAL {
            self.update_share(now);
        }
        let bucket = self.sessions.entry(key).or_insert(Bucket {
            debt: 0.0,
            time: now,
            offered_size: 0,
        });
        bucket.offered_size += size;
        let Some(share) = self.share else {
            return true;
        };
        let elapsed = now - std::mem::replace(&mut bucket.time, now);
        bucket.debt = (bucket.debt - share * elapsed.as_secs_f64()).max(0.0);
        let is_admitted = bucket.debt < share * BURST_TIME.as_secs_f64() + MIN_BURST_SIZE;
        if is_admitted {
            bucket.debt += size as f64;
        }
        is_admitted
    }

    /// Gives the lightest sessions what they offer, and the others equal parts of the rest.
    fn update_share(&mut self, now: Instant) {
        let duration = (now - std::mem::replace(&mut self.share_time, now)).as_secs_f64();
        self.sessions.retain(|_, bucket| bucket.offered_size > 0);
        let take_size = |bucket: &mut Bucket| std::mem::take(&mut bucket.offered_size);
        let mut sizes: Vec<_> = self.sessions.values_mut().map(take_size).collect();
        sizes.sort_unstable();
        let mut free_rate = self.compute_rate(now);
        self.share = sizes.iter().enumerate().find_map(|(index, size)| {
            let (share, rate) = (
                free_rate / (sizes.len() - index) as f64,
                *size as f64 / duration,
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

    /// Runs 30 s in which one session offers 4 packets each millisecond, and another one every 20 ms.
    /// `is_delivered` gets the millisecond and the packet's index in it. Returns the part of each
    /// session's packets that was sent in the last 10 s.
    fn run_link(mut is_delivered: impl FnMut(u64, usize) -> bool, overflows: bool) -> [f64; 2] {
        let (mut meter, mut limit) = (LossMeter::default(), None::<RateLimit>);
        let (mut counter_increase, mut sent_counts) = (0, [0.0; 2]);
        for millis in 0..30_000 {
            let now = Instant::default() + Duration::from_millis(millis);
            let mut sessions = [0, 0, 0, 0, 1][..4 + usize::from(millis % 20 == 0)].to_vec();
            if let Some(limit) = &mut limit {
                let to_key = |session: &usize| ConnectionKey::from_bits(*session as u64);
                sessions.retain(|it| limit.admit_datagram(now, to_key(it), PACKET_SIZE));
            }
            for (index, session) in sessions.into_iter().enumerate() {
                sent_counts[session] += f64::from(millis >= 20_000);
                counter_increase += 1;
                if !is_delivered(millis, index) {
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
    fn create_bottleneck() -> impl FnMut(u64, usize) -> bool {
        let mut free_slot = 0;
        move |millis, _| {
            free_slot = free_slot.max(2 * millis);
            let has_room = free_slot < 2 * millis + 20;
            free_slot += u64::from(has_room);
            has_room
        }
    }

    #[test]
    fn heaviest_session_leaves_room_on_a_congested_path() {
        let [heavy, light] = run_link(create_bottleneck(), false);
        assert!((0.3..0.45).contains(&heavy), "{heavy}");
        assert_eq!(light, 1.0);
    }

    #[test]
    fn outage_light_loss_and_a_slow_receiver_limit_nothing() {
        assert_eq!(run_link(|_, _| true, false), [1.0; 2]);
        assert_eq!(run_link(|millis, _| millis % 3000 < 2500, false), [1.0; 2]);
        assert_eq!(run_link(|millis, _| millis % 50 > 0, false), [1.0; 2]);
        assert_eq!(run_link(create_bottleneck(), true), [1.0; 2]);
    }

    #[test]
    fn limit_ends_if_the_loss_does_not_depend_on_the_rate() {
        assert_eq!(run_link(|millis, _| millis % 7 > 0, false), [1.0; 2]);
    }
}
