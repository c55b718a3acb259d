//! Names a sender's sessions, so that a receiver can reject all that it has sent so far and will send.

use serde::{Deserialize, Serialize};

/// More sessions than a sender starts in a year.
const TERM_LENGTH: u64 = 1 << 32;

/// A range of one sender's session IDs. The sender stays in it until
/// [`SiteSender::start_term`](super::SiteSender::start_term).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionTerm(u64);

impl SessionTerm {
    /// The term whose lowest ID is `session_id`.
    pub fn starting_at(session_id: u64) -> Self {
        Self(session_id)
    }

    /// The lowest ID.
    pub(super) fn first_id(self) -> u64 {
        self.0
    }

    /// The same sender's next term.
    pub fn to_next(self) -> Self {
        Self(self.0.wrapping_add(TERM_LENGTH))
    }

    /// Whether `session_id` is in the term.
    pub fn contains(self, session_id: u64) -> bool {
        session_id.wrapping_sub(self.0) < TERM_LENGTH
    }
}
