//! Detects that the path itself has become longer, as after a cellular handover. The draft keeps the
//! old minimum RTT for 10 s, and its window then holds back even a game's traffic.
//!
//! The bytes in flight grow while the first late ACK is missing. In a queue, each of those packets
//! would wait longer than the one before. On a longer path, all take the same time.

use quic_handoff_types::Instant;

use super::super::AckEvent;

#[derive(Clone, Copy, Debug)]
struct Step {
    /// The ACK of a packet that was sent from this time on completes the test.
    detected_at: Instant,
    min_micros: u32,
}

/// It is not part of a snapshot, and restarts after a freeze.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RttStepDetector {
    previous_micros: u32,
    step: Option<Step>,
}

impl RttStepDetector {
    pub fn new(previous_micros: u32) -> Self {
        Self {
            previous_micros,
            step: None,
        }
    }

    /// Returns the new minimum RTT, if it has jumped to more than twice `min_rtt_micros`, and has neither
    /// returned nor grown by a quarter within a round trip.
    pub fn add_sample(&mut self, ack: &AckEvent, micros: u32, min_rtt_micros: u32) -> Option<u32> {
        let previous_micros = std::mem::replace(&mut self.previous_micros, micros);
        if micros / 2 > min_rtt_micros && micros > previous_micros + previous_micros / 2 {
            self.step = Some(Step {
                detected_at: ack.now,
                min_micros: micros,
            });
            return None;
        }
        let step = self.step.as_mut()?;
        step.min_micros = step.min_micros.min(micros);
        let step = self.step.take_if(|step| ack.sent_at >= step.detected_at)?;
        let is_constant = micros - step.min_micros < step.min_micros / 4;
        (is_constant && step.min_micros / 2 > min_rtt_micros).then_some(step.min_micros)
    }
}
