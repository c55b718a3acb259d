//! ECN validation ([RFC 9000 §13.4.2](https://www.rfc-editor.org/rfc/rfc9000#section-13.4.2)).
//!
//! Only 1-RTT packets after the handshake are marked.

use quic_handoff_snapshot::{self as snapshot, EcnState, InvalidField, require};

use crate::codec::MAX_VARINT;
use crate::frame::EcnCounts;

/// The number of packets that are marked before any is known to arrive with its mark.
const TEST_PACKET_COUNT: u8 = 10;
/// A path is faulty if it sets ECN-CE on every packet for this many round trips. A queue would have
/// drained, because the window has shrunk to a fraction.
const MAX_CONGESTED_ROUND_COUNT: u8 = 8;

#[derive(Clone, Copy, Debug)]
pub(super) struct EcnValidator {
    state: EcnState,
    test_sent_count: u8,
    test_lost_count: u8,
    /// Consecutive round trips in which every marked packet arrived with ECN-CE.
    congested_round_count: u8,
    peer_counts: EcnCounts,
}

impl EcnValidator {
    pub fn new(is_enabled: bool) -> Self {
        Self {
            state: if is_enabled {
                EcnState::Testing
            } else {
                EcnState::Disabled
            },
            test_sent_count: 0,
            test_lost_count: 0,
            congested_round_count: 0,
            peer_counts: EcnCounts::default(),
        }
    }

    /// Tests a new path. The peer's counts continue across paths.
    pub fn restart(&mut self, is_enabled: bool) {
        *self = Self {
            peer_counts: self.peer_counts,
            ..Self::new(is_enabled)
        };
    }

    #[inline]
    pub fn is_marking(&self) -> bool {
        match self.state {
            EcnState::Disabled => false,
            EcnState::Testing => self.test_sent_count < TEST_PACKET_COUNT,
            EcnState::Capable => true,
        }
    }

    #[inline]
    pub fn on_marked_packet_sent(&mut self) {
        self.test_sent_count = TEST_PACKET_COUNT.min(self.test_sent_count + 1);
    }

    pub fn on_marked_packet_lost(&mut self) {
        self.test_lost_count = TEST_PACKET_COUNT.min(self.test_lost_count + 1);
        if self.state == EcnState::Testing && self.test_lost_count == TEST_PACKET_COUNT {
            self.state = EcnState::Disabled;
        }
    }

    /// Reacts to repeated probe timeouts, which are an outage or a path that drops marked packets.
    /// The path is tested again, unless that test is what they interrupt.
    pub fn on_repeated_timeout(&mut self) {
        self.restart(self.state == EcnState::Capable);
    }

    /// Checks the `counts` of an ACK frame that raised the largest acknowledged packet number and
    /// newly acknowledged `marked_count` marked packets. Returns whether they report congestion.
    #[inline]
    pub fn validate_counts(&mut self, counts: Option<EcnCounts>, marked_count: u64) -> bool {
        let previous = self.peer_counts;
        // Invalid counts are also the baseline for the next path.
        self.peer_counts = counts.unwrap_or(previous);
        if self.state == EcnState::Disabled || (counts.is_none() && marked_count == 0) {
            return false;
        }
        let valid_counts = counts.filter(|counts| {
            counts.ect1 == previous.ect1
                && counts.ect0 >= previous.ect0
                && counts.ce >= previous.ce
                && (counts.ect0 - previous.ect0) + (counts.ce - previous.ce) >= marked_count
        });
        let Some(counts) = valid_counts else {
            self.state = EcnState::Disabled;
            return false;
        };
        if marked_count > 0 {
            self.state = EcnState::Capable;
        }
        if counts.ect0 > previous.ect0 {
            self.congested_round_count = 0;
        }
        counts.ce > previous.ce
    }

    pub fn congested_round_count(&self) -> u8 {
        self.congested_round_count
    }

    /// Counts a round trip that has reported congestion. Returns whether that ends the marking, because
    /// the path marks every packet ([RFC 9000 §A.4](https://www.rfc-editor.org/rfc/rfc9000#appendix-A.4)).
    pub fn count_congested_round(&mut self) -> bool {
        self.congested_round_count = MAX_CONGESTED_ROUND_COUNT.min(self.congested_round_count + 1);
        let is_faulty = self.congested_round_count == MAX_CONGESTED_ROUND_COUNT;
        if is_faulty {
            self.state = EcnState::Disabled;
        }
        is_faulty
    }

    pub fn to_snapshot(self) -> snapshot::EcnValidation {
        let Self {
            state,
            test_sent_count,
            test_lost_count,
            congested_round_count,
            peer_counts,
        } = self;
        snapshot::EcnValidation {
            state: state.into(),
            test_sent_count: test_sent_count.into(),
            test_lost_count: test_lost_count.into(),
            congested_round_count: congested_round_count.into(),
            peer_counts: save_counts(peer_counts),
        }
    }

    pub fn from_snapshot(
        saved: &snapshot::EcnValidation,
        is_enabled: bool,
    ) -> Result<Self, InvalidField> {
        let snapshot::EcnValidation {
            state,
            test_sent_count,
            test_lost_count,
            congested_round_count,
            peer_counts,
        } = *saved;
        let state = EcnState::try_from(state)
            .map_err(|_| InvalidField::new("ecn.state", state, "a known state"))?;
        let count = test_sent_count.max(test_lost_count);
        require(
            count <= TEST_PACKET_COUNT.into(),
            "ecn test packet count",
            count,
            "at most 10",
        )?;
        Ok(Self {
            state: if is_enabled {
                state
            } else {
                EcnState::Disabled
            },
            test_sent_count: test_sent_count as u8,
            test_lost_count: test_lost_count as u8,
            congested_round_count: congested_round_count.min(MAX_CONGESTED_ROUND_COUNT.into())
                as u8,
            peer_counts: restore_counts(peer_counts, MAX_VARINT, "ecn.peer_counts")?,
        })
    }
}

pub(super) fn save_counts(counts: EcnCounts) -> Option<snapshot::EcnCounts> {
    let EcnCounts { ect0, ect1, ce } = counts;
    (counts != EcnCounts::default()).then_some(snapshot::EcnCounts { ect0, ect1, ce })
}

pub(super) fn restore_counts(
    saved: Option<snapshot::EcnCounts>,
    max_count: u64,
    field: &'static str,
) -> Result<EcnCounts, InvalidField> {
    let snapshot::EcnCounts { ect0, ect1, ce } = saved.unwrap_or_default();
    require(
        ect0.max(ect1).max(ce) <= max_count,
        field,
        saved,
        "within the range of packet counts",
    )?;
    Ok(EcnCounts { ect0, ect1, ce })
}
