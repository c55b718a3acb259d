//! CUBIC congestion control ([RFC 9438](https://www.rfc-editor.org/rfc/rfc9438),
//! [RFC 9002 §7](https://www.rfc-editor.org/rfc/rfc9002#section-7)).

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};
use quic_handoff_types::Instant;

use super::hystart::HyStart;
use super::{INITIAL_WINDOW, MAX_WINDOW, MIN_WINDOW};
use crate::recovery::{measure_age, subtract_age};

/// [RFC 9438 §4.1.1](https://www.rfc-editor.org/rfc/rfc9438#section-4.1.1).
const BETA: f64 = 0.7;
const C: f64 = 0.4;
/// [RFC 9438 §4.3](https://www.rfc-editor.org/rfc/rfc9438#section-4.3).
const ALPHA: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);

/// Windows are in bytes.
#[derive(Clone, Debug)]
pub struct Cubic {
    window: u32,
    slow_start_threshold: u32,
    /// W_max.
    max_window: u32,
    /// Packets sent before this time cause no growth and no further reduction.
    recovery_end: Instant,
    stage: Stage,
}

/// Its variants are packed, which keeps a connection within its size class of the allocator.
#[derive(Clone, Copy, Debug)]
enum Stage {
    /// The first slow start on a path.
    InitialSlowStart(HyStart),
    /// A later slow start, or a recovery period.
    BetweenEpochs,
    Avoidance(Epoch),
}

/// A congestion avoidance stage.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(4))]
struct Epoch {
    /// t, which excludes application-limited periods
    /// ([RFC 9438 §5.8](https://www.rfc-editor.org/rfc/rfc9438#section-5.8)).
    elapsed_micros: u32,
    updated_at: Instant,
    /// W_est.
    reno_window: u32,
    /// K.
    plateau_micros: u32,
}

impl Cubic {
    pub fn new() -> Self {
        Self {
            window: INITIAL_WINDOW,
            slow_start_threshold: u32::MAX,
            max_window: 0,
            recovery_end: Instant::default(),
            stage: Stage::InitialSlowStart(HyStart::default()),
        }
    }

    /// A controller that ignores the packets sent before `now`, which took another path.
    pub fn new_for_path(now: Instant) -> Self {
        Self {
            recovery_end: now,
            ..Self::new()
        }
    }

    #[inline]
    pub fn window(&self) -> u32 {
        self.window
    }

    #[inline]
    pub fn is_in_slow_start(&self) -> bool {
        self.window < self.slow_start_threshold
    }

    /// Whether a packet sent at `sent_at` belongs to the latest recovery period.
    #[inline]
    pub fn is_in_recovery(&self, sent_at: Instant) -> bool {
        sent_at < self.recovery_end
    }

    /// Adds the RTT sample of a packet sent at `sent_at`, while the window is in use.
    pub fn add_rtt_sample(&mut self, now: Instant, sent_at: Instant, rtt_micros: u32) {
        if let Stage::InitialSlowStart(hystart) = &mut self.stage {
            hystart.add_sample(now, sent_at, rtt_micros);
            if hystart.is_finished() {
                (self.slow_start_threshold, self.stage) = (self.window, Stage::BetweenEpochs);
            }
        }
    }

    /// Grows the window for `acked_bytes` that were sent after the latest recovery period began.
    pub fn grow_window(&mut self, now: Instant, acked_bytes: u64, rtt_micros: u32, mtu: u16) {
        let new_window = if self.is_in_slow_start() {
            let growth = match &self.stage {
                Stage::InitialSlowStart(hystart) => hystart.compute_growth(acked_bytes),
                _ => acked_bytes,
            };
            (u64::from(self.window) + growth).min(self.slow_start_threshold.into()) as u32
        } else {
            self.avoid_congestion(now, acked_bytes as f64, rtt_micros, mtu.into())
        };
        self.window = new_window.clamp(self.window, MAX_WINDOW);
    }

    /// [RFC 9438 §4.2](https://www.rfc-editor.org/rfc/rfc9438#section-4.2) to §4.5.
    fn avoid_congestion(
        &mut self,
        now: Instant,
        acked_bytes: f64,
        rtt_micros: u32,
        mtu: f64,
    ) -> u32 {
        let window = f64::from(self.window);
        let mut epoch = match self.stage {
            Stage::Avoidance(epoch) => epoch,
            _ => {
                self.max_window = self.max_window.max(self.window);
                let deficit = f64::from(self.max_window - self.window);
                Epoch {
                    elapsed_micros: 0,
                    updated_at: now,
                    reno_window: self.window,
                    plateau_micros: ((deficit / (C * mtu)).cbrt() * 1e6) as u32,
                }
            }
        };
        let max_window = f64::from(self.max_window);
        let active_micros = measure_age(epoch.updated_at, now).min(rtt_micros.into()) as u32;
        epoch.elapsed_micros = epoch.elapsed_micros.saturating_add(active_micros);
        epoch.updated_at = now;
        let alpha = if epoch.reno_window >= self.max_window {
            1.0
        } else {
            ALPHA
        };
        let reno_increase = (alpha * mtu * acked_bytes / window).round() as u32;
        epoch.reno_window = epoch.reno_window.saturating_add(reno_increase);
        self.stage = Stage::Avoidance(epoch);

        let seconds = (f64::from(epoch.elapsed_micros) + f64::from(rtt_micros)
            - f64::from(epoch.plateau_micros))
            / 1e6;
        let target = (C * mtu * seconds.powi(3) + max_window).clamp(window, 1.5 * window);
        let cubic_window = window + (target - window) * (acked_bytes / window).min(1.0);
        epoch.reno_window.max(cubic_window.round() as u32)
    }

    /// Reacts to the loss or ECN-CE mark of a packet sent at `sent_at`, once for each round trip
    /// ([RFC 9438 §4.6](https://www.rfc-editor.org/rfc/rfc9438#section-4.6), §4.7).
    pub fn reduce_window(&mut self, now: Instant, sent_at: Instant, mtu: u16) {
        if self.is_in_recovery(sent_at) {
            return;
        }
        let window = f64::from(self.window);
        let convergence = if self.window < self.max_window {
            (1.0 + BETA) / 2.0
        } else {
            1.0
        };
        self.max_window = (window * convergence) as u32;
        self.window = ((window * BETA) as u32).max(2 * u32::from(mtu));
        self.slow_start_threshold = self.window;
        self.mark_recovery(now, sent_at);
        self.stage = Stage::BetweenEpochs;
    }

    /// Begins a recovery period, unless the packet sent at `sent_at` belongs to the latest one.
    pub fn mark_recovery(&mut self, now: Instant, sent_at: Instant) {
        if !self.is_in_recovery(sent_at) {
            self.recovery_end = now + Duration::from_micros(1);
        }
    }

    /// Takes the window of another algorithm. After a handoff, CUBIC can continue from this state.
    #[inline]
    pub fn set_window(&mut self, window: u32, is_in_slow_start: bool) {
        self.window = window;
        self.restart_slow_start();
        if !is_in_slow_start {
            (self.slow_start_threshold, self.stage) = (window, Stage::BetweenEpochs);
        }
    }

    /// Returns to `prior_state`, because the losses that have reduced the window since then were spurious
    /// ([RFC 9438 §4.9.2](https://www.rfc-editor.org/rfc/rfc9438#section-4.9.2)).
    pub fn undo_reduction(&mut self, prior_state: Self) {
        if self.window <= prior_state.window {
            *self = prior_state;
        }
    }

    /// Searches for the path's capacity again, from the current window.
    pub fn restart_slow_start(&mut self) {
        *self = Self {
            window: self.window,
            recovery_end: self.recovery_end,
            ..Self::new()
        };
    }

    /// [RFC 9002 §7.6.2](https://www.rfc-editor.org/rfc/rfc9002#section-7.6.2).
    pub fn collapse_window(&mut self, mtu: u16) {
        self.window = 2 * u32::from(mtu);
        self.max_window = 0;
        self.stage = Stage::BetweenEpochs;
    }

    /// Returns to the initial window, with slow start up to most of the previous one, as after an
    /// idle period ([RFC 7661 §4.4.3](https://www.rfc-editor.org/rfc/rfc7661#section-4.4.3)).
    pub fn revalidate_window(&mut self) {
        self.slow_start_threshold = self.slow_start_threshold.max(self.window / 4 * 3);
        self.window = self.window.min(INITIAL_WINDOW);
        self.stage = match self.stage {
            Stage::InitialSlowStart(_) => Stage::InitialSlowStart(HyStart::default()),
            _ => Stage::BetweenEpochs,
        };
    }

    pub fn shift_times(&mut self, shift: Duration) {
        if self.recovery_end != Instant::default() {
            self.recovery_end += shift;
        }
        match &mut self.stage {
            Stage::InitialSlowStart(hystart) => hystart.shift_times(shift),
            Stage::BetweenEpochs => {}
            Stage::Avoidance(epoch) => epoch.updated_at = { epoch.updated_at } + shift,
        }
    }

    pub fn to_snapshot(&self, frozen_at: Instant) -> snapshot::Congestion {
        let Self {
            window,
            slow_start_threshold,
            max_window,
            recovery_end,
            stage,
        } = *self;
        let (epoch_age, reno_window, plateau_micros) = match stage {
            Stage::Avoidance(Epoch {
                elapsed_micros,
                updated_at: _,
                reno_window,
                plateau_micros,
            }) => (Some(elapsed_micros.into()), reno_window, plateau_micros),
            _ => (None, 0, 0),
        };
        snapshot::Congestion {
            window,
            slow_start_threshold: (slow_start_threshold != u32::MAX)
                .then_some(slow_start_threshold),
            recovery_age: (recovery_end != Instant::default())
                .then(|| measure_age(subtract_age(recovery_end, 1), frozen_at)),
            epoch_age,
            max_window,
            reno_window,
            plateau_micros,
            hystart: match stage {
                Stage::InitialSlowStart(hystart) => hystart.to_snapshot(frozen_at),
                _ => None,
            },
        }
    }

    pub fn from_snapshot(
        saved: &snapshot::Congestion,
        base: Instant,
    ) -> Result<Self, InvalidField> {
        let snapshot::Congestion {
            window,
            slow_start_threshold,
            recovery_age,
            epoch_age,
            max_window,
            reno_window,
            plateau_micros,
            hystart,
        } = *saved;
        require(
            (MIN_WINDOW..=MAX_WINDOW).contains(&window),
            "congestion.window",
            window,
            "from 2400 to 2^30",
        )?;
        Ok(Self {
            window,
            slow_start_threshold: slow_start_threshold.unwrap_or(u32::MAX),
            max_window,
            recovery_end: recovery_age.map_or(Instant::default(), |age| {
                subtract_age(base + Duration::from_micros(1), age)
            }),
            stage: match (epoch_age, slow_start_threshold) {
                (Some(elapsed_micros), _) => Stage::Avoidance(Epoch {
                    elapsed_micros: elapsed_micros.try_into().unwrap_or(u32::MAX),
                    updated_at: base,
                    reno_window,
                    plateau_micros,
                }),
                (None, Some(_)) => Stage::BetweenEpochs,
                (None, None) => Stage::InitialSlowStart(
                    hystart.map_or_else(HyStart::default, |it| HyStart::from_snapshot(it, base)),
                ),
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MTU: u16 = 1200;
    const RTT: Duration = Duration::from_millis(100);

    #[test]
    fn window_is_reduced_once_for_each_round_trip() {
        let (mut cubic, start) = (Cubic::new(), Instant::default());
        cubic.grow_window(start, 88_000, 100_000, MTU);
        cubic.reduce_window(start + RTT, start, MTU);
        cubic.reduce_window(start + 2 * RTT, start + RTT / 2, MTU);
        assert_eq!(cubic.window(), 70_000);
        cubic.reduce_window(start + 3 * RTT, start + 2 * RTT, MTU);
        assert_eq!(cubic.window(), 49_000);
    }

    #[test]
    fn window_follows_the_cubic_function() {
        let (mut cubic, mut now) = (Cubic::new(), Instant::default());
        cubic.grow_window(now, 1_188_000, 100_000, MTU);
        cubic.reduce_window(now, now, MTU);
        let plateau_seconds = (300.0 / C).cbrt();
        for round_count in 1..=160 {
            for _ in 0..20 {
                now += RTT / 20;
                cubic.grow_window(now, (cubic.window() / 20).into(), 100_000, MTU);
            }
            let expected = C * (f64::from(round_count) / 10.0 - plateau_seconds).powi(3) + 1000.0;
            let actual = f64::from(cubic.window()) / f64::from(MTU);
            assert!(
                (actual - expected).abs() < 10.0,
                "{actual} packets, expected {expected}"
            );
        }
    }
}
