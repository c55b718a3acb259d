//! What `qh_poll` returns.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A `qh_event_type`. Saved states hold these, so the order is fixed too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EventType {
    #[default]
    None = 0,
    Connected = 1,
    Closed = 2,
    Datagram = 3,
    StreamData = 4,
    StreamEnd = 5,
    StreamReset = 6,
    StreamStopped = 7,
    Writable = 8,
    GroupCreated = 9,
    Joined = 10,
    JoinFailed = 11,
    Left = 12,
    GroupEnded = 13,
    SaveConnection = 14,
    SaveGroup = 15,
    RestoreConnection = 16,
    RestoreGroup = 17,
    Stopped = 18,
}

/// A `qh_event`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Event {
    pub(crate) event_type: EventType,
    pub(crate) connection: u64,
    pub(crate) group: u64,
    pub(crate) stream: u64,
    pub(crate) code: u64,
    pub(crate) data: Bytes,
}

impl Event {
    pub(crate) fn new(event_type: EventType, connection: u64, group: u64) -> Self {
        Self {
            event_type,
            connection,
            group,
            ..Self::default()
        }
    }

    pub(crate) fn with_data(self, data: &[u8]) -> Self {
        let data = Bytes::copy_from_slice(data);
        Self { data, ..self }
    }
}
