//! The steps of a handoff, at which tests inject faults.

use serde::{Deserialize, Serialize};

/// A step of one batch's handoff. "Sent" means flushed with [`flush_messages`](crate::HandoffHost::flush_messages).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// The source has credit and is about to freeze.
    BeforeFreeze,
    /// The source froze the batch, and has not sent OFFER.
    Frozen,
    /// The source sent OFFER, or its first fragments.
    OfferSent,
    /// The target has the whole OFFER, and has not restored it.
    OfferReceived,
    /// The target restored the batch, and has not sent READY.
    Prepared,
    /// The target sent READY.
    ReadySent,
    /// The source got READY, and can still abort.
    ReadyReceived,
    /// The source can no longer abort, and has not sent COMMIT.
    Committed,
    /// The source sent COMMIT and the held packets.
    CommitSent,
    /// The target got COMMIT, and has not activated.
    CommitReceived,
    /// The target activated the batch, and has not sent DONE.
    Activated,
    /// The source got DONE.
    DoneReceived,
    /// The source aborted and resumed the batch.
    Aborted,
    /// The target discarded a prepared batch.
    Released,
    /// The source sent the first chunks of a copy. The connection still runs.
    CopySent,
    /// The target stored the first chunk of a copy.
    CopyReceived,
}

impl Step {
    /// The steps of every handoff: those of a successful handoff in order, then those of a failed one.
    pub const ALL: [Self; 14] = [
        Self::BeforeFreeze,
        Self::Frozen,
        Self::OfferSent,
        Self::OfferReceived,
        Self::Prepared,
        Self::ReadySent,
        Self::ReadyReceived,
        Self::Committed,
        Self::CommitSent,
        Self::CommitReceived,
        Self::Activated,
        Self::DoneReceived,
        Self::Aborted,
        Self::Released,
    ];

    /// The steps that only a large connection's handoff has, before those of [`Self::ALL`].
    pub const PRECOPY: [Self; 2] = [Self::CopySent, Self::CopyReceived];

    /// Whether the source reaches this step, rather than the target.
    pub const fn is_on_source(self) -> bool {
        !matches!(
            self,
            Self::CopyReceived
                | Self::OfferReceived
                | Self::Prepared
                | Self::ReadySent
                | Self::CommitReceived
                | Self::Activated
                | Self::Released
        )
    }

    /// The step's name in failpoints and reports.
    pub const fn name(self) -> &'static str {
        match self {
            Self::CopySent => "copy_sent",
            Self::CopyReceived => "copy_received",
            Self::BeforeFreeze => "before_freeze",
            Self::Frozen => "frozen",
            Self::OfferSent => "offer_sent",
            Self::OfferReceived => "offer_received",
            Self::Prepared => "prepared",
            Self::ReadySent => "ready_sent",
            Self::ReadyReceived => "ready_received",
            Self::Committed => "committed",
            Self::CommitSent => "commit_sent",
            Self::CommitReceived => "commit_received",
            Self::Activated => "activated",
            Self::DoneReceived => "done_received",
            Self::Aborted => "aborted",
            Self::Released => "released",
        }
    }
}
