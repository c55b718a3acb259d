//! The emulated paths of the `paths` part.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const MILLISECOND: Duration = Duration::from_millis(1);
const PAUSE_INTERVAL: Duration = Duration::from_secs(1);

/// A path towards the client. It has the whole round-trip time, which no endpoint can tell from a
/// symmetric delay.
#[derive(Clone, Copy)]
pub(super) struct Path {
    pub name: &'static str,
    pub mbit_s: f64,
    rtt_ms: u32,
    /// The capacity of the drop-tail queue.
    queue_ms: f64,
    loss_percent: f64,
    /// It replaces `loss_percent` before the measurement.
    warm_up_loss_percent: Option<f64>,
    /// The packets that arrive `late_ms` late.
    late_percent: f64,
    late_ms: u32,
    /// In each second the path delivers nothing for this long, and then catches up.
    pause_ms: u32,
    /// Whether a download with Linux's CUBIC shares the queue.
    pub has_competitor: bool,
}

const CLEAN: Path = Path {
    name: "30 Mbit/s, 40 ms",
    mbit_s: 30.0,
    rtt_ms: 40,
    queue_ms: 40.0,
    loss_percent: 0.0,
    warm_up_loss_percent: None,
    late_percent: 0.0,
    late_ms: 0,
    pause_ms: 0,
    has_competitor: false,
};

pub(super) const PATHS: [Path; 9] = [
    CLEAN,
    Path {
        name: "2% of packets 4 ms late",
        late_percent: 2.0,
        late_ms: 4,
        ..CLEAN
    },
    Path {
        name: "1% loss",
        loss_percent: 1.0,
        ..CLEAN
    },
    Path {
        name: "after 20% loss",
        warm_up_loss_percent: Some(20.0),
        ..CLEAN
    },
    Path {
        name: "100 ms pause each second",
        pause_ms: 100,
        ..CLEAN
    },
    Path {
        name: "queue of 6 packets",
        queue_ms: 2.4,
        ..CLEAN
    },
    Path {
        name: "10 Mbit/s, queue of 1 s",
        mbit_s: 10.0,
        queue_ms: 1000.0,
        ..CLEAN
    },
    Path {
        name: "100 Mbit/s, 150 ms",
        mbit_s: 100.0,
        rtt_ms: 150,
        queue_ms: 150.0,
        ..CLEAN
    },
    Path {
        name: "beside TCP CUBIC",
        has_competitor: true,
        ..CLEAN
    },
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// The path loses nothing at random, so that no handshake takes long.
    Connecting,
    WarmUp,
    Measurement,
    /// Packets pass at once, so that the client can verify the rest of its download.
    Finishing,
}

pub(super) struct Bottleneck {
    pub phase: Phase,
    /// The time that each packet of the measurement has waited in the queue.
    pub queue_delays: Vec<Duration>,
    /// The packets of the measurement that the queue has dropped.
    pub overflow_count: usize,
    path: Path,
    random: StdRng,
    started_at: Instant,
    busy_until: Instant,
}

impl Bottleneck {
    pub fn new(path: Path, seed: u64) -> Self {
        let now = Instant::now();
        Self {
            phase: Phase::Connecting,
            queue_delays: Vec::new(),
            overflow_count: 0,
            path,
            random: StdRng::seed_from_u64(seed),
            started_at: now,
            busy_until: now,
        }
    }

    /// When an IP packet of `length` bytes that enters at `now` arrives, or `None` if it is lost.
    pub fn schedule_packet(&mut self, now: Instant, length: usize) -> Option<Instant> {
        let path = self.path;
        let loss_percent = match self.phase {
            Phase::Connecting => 0.0,
            Phase::WarmUp => path.warm_up_loss_percent.unwrap_or(path.loss_percent),
            Phase::Measurement => path.loss_percent,
            Phase::Finishing => return Some(now),
        };
        let (wait, is_measured) = (self.busy_until - now, self.phase == Phase::Measurement);
        if wait > MILLISECOND.mul_f64(path.queue_ms) {
            self.overflow_count += usize::from(is_measured);
            return None;
        }
        self.queue_delays.extend(is_measured.then_some(wait));
        self.busy_until = now + wait + Duration::from_secs_f64(length as f64 * 8e-6 / path.mbit_s);
        let phase_nanos =
            (self.busy_until - self.started_at).as_nanos() % PAUSE_INTERVAL.as_nanos();
        let pause =
            (MILLISECOND * path.pause_ms).saturating_sub(Duration::from_nanos(phase_nanos as u64));
        let late_ms = path.late_ms * u32::from(self.random.random_bool(path.late_percent / 100.0));
        (!self.random.random_bool(loss_percent / 100.0))
            .then(|| self.busy_until + pause + MILLISECOND * (path.rtt_ms + late_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_leaves_at_the_rate_and_overflows_the_queue() {
        let mut bottleneck = Bottleneck::new(CLEAN, 1);
        bottleneck.phase = Phase::Measurement;
        let now = bottleneck.started_at;
        // Each takes 1 ms.
        let times: Vec<_> = (0..50)
            .filter_map(|_| bottleneck.schedule_packet(now, 3750))
            .collect();
        assert_eq!((times.len(), bottleneck.overflow_count), (41, 9));
        assert_eq!((times[40] - now).as_millis(), 81);
    }
}
