//! Stream limits for one direction ([RFC 9000 §4.6](https://www.rfc-editor.org/rfc/rfc9000#section-4.6)).

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};

use super::delivery::{Delivery, PacketOutput};
use crate::frame::{Frame, MAX_STREAM_COUNT};
use crate::recovery::SentFrame;

/// The most concurrent streams of one direction that a client can be allowed. One frame can open
/// them all, so this bounds the memory that a frame can cost.
const MAX_CONCURRENT_STREAMS: u32 = 1 << 16;

#[derive(Clone, Copy, Debug)]
pub(super) struct StreamCounts {
    pub local_opened: u64,
    pub local_limit: u64,
    pub remote_opened: u64,
    pub remote_limit: u64,
    remote_closed: u64,
    remote_concurrency: u32,
    pub is_update_pending: bool,
    /// Requested when an open call fails at `local_limit`.
    pub blocked: Delivery,
}

impl StreamCounts {
    pub fn new(remote_concurrency: u32) -> Self {
        Self {
            local_opened: 0,
            local_limit: 0,
            remote_opened: 0,
            remote_limit: remote_concurrency.into(),
            remote_closed: 0,
            remote_concurrency,
            is_update_pending: false,
            blocked: Delivery::None,
        }
    }

    /// Applies a MAX_STREAMS frame, and returns whether that ends a wait to open a stream.
    pub fn raise_local_limit(&mut self, limit: u64) -> bool {
        if limit <= self.local_limit {
            return false;
        }
        self.local_limit = limit;
        std::mem::take(&mut self.blocked).is_requested()
    }

    pub fn close_remote_stream(&mut self) {
        self.remote_closed += 1;
        self.check_update();
    }

    /// Schedules MAX_STREAMS if it would raise the limit. A client can open streams without telling
    /// the server, and need not send STREAMS_BLOCKED, so no credit is withheld.
    pub fn check_update(&mut self) {
        self.is_update_pending |= self.get_next_limit() > self.remote_limit;
    }

    #[inline]
    pub fn has_pending_frames(&self) -> bool {
        self.is_update_pending || self.blocked.is_pending()
    }

    /// Whether no frame is pending that the client is known to need soon.
    pub fn can_delay_frames(&self) -> bool {
        let has_credit =
            2 * (self.remote_limit - self.remote_opened) > self.remote_concurrency.into();
        !self.blocked.is_pending() && (has_credit || !self.is_update_pending)
    }

    pub fn write_frames(&mut self, bidirectional: bool, packet: &mut PacketOutput) {
        let limit = self.get_next_limit();
        if self.is_update_pending
            && packet.write_frame(
                Frame::MaxStreams {
                    bidirectional,
                    limit,
                },
                SentFrame::MaxStreams { bidirectional },
            )
        {
            self.remote_limit = limit;
            self.is_update_pending = false;
        }
        let frame = Frame::StreamsBlocked {
            bidirectional,
            limit: self.local_limit,
        };
        self.blocked
            .write_frame(frame, SentFrame::StreamsBlocked { bidirectional }, packet);
    }

    fn get_next_limit(&self) -> u64 {
        MAX_STREAM_COUNT.min(self.remote_closed + u64::from(self.remote_concurrency))
    }

    pub fn to_snapshot(self) -> snapshot::StreamCounts {
        // The restore derives `remote_closed` from the streams that are open.
        let Self {
            local_opened,
            local_limit,
            remote_opened,
            remote_limit,
            remote_closed: _,
            remote_concurrency,
            is_update_pending,
            blocked,
        } = self;
        snapshot::StreamCounts {
            local_opened,
            local_limit,
            remote_opened,
            remote_limit,
            remote_concurrency,
            is_update_pending,
            blocked: blocked.to_snapshot(),
        }
    }

    /// Restores the counts, given the number of the client's streams that are still open.
    pub fn from_snapshot(
        saved: &snapshot::StreamCounts,
        remote_open_count: u64,
        field: &'static str,
    ) -> Result<Self, InvalidField> {
        let snapshot::StreamCounts {
            local_opened,
            local_limit,
            remote_opened,
            remote_limit,
            remote_concurrency,
            is_update_pending,
            blocked,
        } = *saved;
        require(
            [local_opened, local_limit, MAX_STREAM_COUNT].is_sorted()
                && [
                    remote_open_count,
                    remote_opened,
                    remote_limit,
                    MAX_STREAM_COUNT,
                ]
                .is_sorted(),
            field,
            saved,
            "ordered as open streams <= opened <= limit <= 2^60",
        )?;
        let remote_closed = remote_opened - remote_open_count;
        require(
            remote_limit - remote_closed <= remote_concurrency.into()
                && remote_concurrency <= MAX_CONCURRENT_STREAMS,
            field,
            saved,
            "ordered as remote_limit - closed streams <= remote_concurrency <= 2^16",
        )?;
        Ok(Self {
            local_opened,
            local_limit,
            remote_opened,
            remote_limit,
            remote_closed,
            remote_concurrency,
            is_update_pending,
            blocked: Delivery::from_snapshot(blocked, field)?,
        })
    }
}
