//! Recognizes a client that has more to send than it can, by the sizes of its datagrams.

/// No path has a smaller limit, so a client with a backlog sends datagrams of at least this size.
const MIN_FULL_LENGTH: usize = 1_200;
/// A full datagram adds 1 to the score. Messages of under about 40 kB never reach this one.
const MIN_UPLOAD_SCORE: u8 = 64;
const MAX_SCORE: u8 = 2 * MIN_UPLOAD_SCORE;
/// Any other datagram subtracts this. An upload outlasts an occasional one, such as an ACK.
const SHORT_DATAGRAM_PENALTY: u8 = 32;

/// The state for one connection.
#[derive(Clone, Copy, Default)]
pub(crate) struct UploadDetector {
    score: u8,
}

impl UploadDetector {
    #[inline]
    pub(crate) fn record_datagram(&mut self, length: usize) {
        self.score = match length >= MIN_FULL_LENGTH {
            true => (self.score + 1).min(MAX_SCORE),
            false => self.score.saturating_sub(SHORT_DATAGRAM_PENALTY),
        };
    }

    #[inline]
    pub(crate) fn is_uploading(self) -> bool {
        self.score >= MIN_UPLOAD_SCORE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_runs_of_full_datagrams_are_an_upload() {
        // Each message is `full_count` full datagrams and a short one.
        for (full_count, expected) in [(0, false), (3, false), (30, false), (100, true)] {
            let mut detector = UploadDetector::default();
            for _ in 0..50 {
                (0..full_count).for_each(|_| detector.record_datagram(MIN_FULL_LENGTH));
                detector.record_datagram(100);
            }
            assert_eq!(detector.is_uploading(), expected, "{full_count}");
            (0..3).for_each(|_| detector.record_datagram(100));
            assert!(!detector.is_uploading());
        }
    }
}
