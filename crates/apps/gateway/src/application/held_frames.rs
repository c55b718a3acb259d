//! Holds a link's reliable frames until the node's standby has the state that they reveal.
//!
//! A connector discards what a node confirms, and passes on what it sends. Both must therefore be
//! within the state from which a standby would continue.

use std::collections::VecDeque;

use quic_handoff_application::CommitProgress;

#[derive(Default)]
pub(super) struct HeldFrames {
    bytes: VecDeque<u8>,
    /// The log position that each run of `bytes` waits for, and its length.
    runs: VecDeque<(u64, usize)>,
}

impl HeldFrames {
    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Replaces the new `frames` with those that may leave now, in their order.
    #[inline]
    pub fn exchange_frames(&mut self, frames: &mut Vec<u8>, progress: CommitProgress) {
        if self.runs.is_empty() && progress.required <= progress.committed {
            return;
        }
        if !frames.is_empty() {
            self.runs.push_back((progress.required, frames.len()));
            self.bytes.extend(&frames[..]);
            frames.clear();
        }
        let mut length = 0;
        while let Some(run) = self.runs.pop_front_if(|run| run.0 <= progress.committed) {
            length += run.1;
        }
        let (front, back) = self.bytes.as_slices();
        frames.extend_from_slice(&front[..length.min(front.len())]);
        frames.extend_from_slice(&back[..length - frames.len()]);
        self.bytes.drain(..length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_leave_in_order_once_their_position_is_committed() {
        let mut held = HeldFrames::default();
        for (new, required, committed, expected) in [
            ("a", 0, 0, "a"),
            ("b", 1, 0, ""),
            ("c", 2, 0, ""),
            ("", 2, 1, "b"),
            ("d", 2, 2, "cd"),
        ] {
            let mut frames = Vec::from(new);
            let progress = CommitProgress {
                required,
                committed,
                term: 0,
            };
            held.exchange_frames(&mut frames, progress);
            assert_eq!(frames, expected.as_bytes());
        }
        assert_eq!(held.count_bytes(), 0);
    }
}
