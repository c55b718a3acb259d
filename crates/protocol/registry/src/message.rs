//! The registry's messages, in Protocol Buffers.

use quic_handoff_routing::{Endpoint, Incarnation, decode_address, encode_address};

use crate::Change;
use crate::state::{HoldValue, Record};

/// The messages to send, each with its recipient.
pub(crate) type Outbox = Vec<(Endpoint, Body)>;

#[derive(prost::Message)]
pub(crate) struct Envelope {
    #[prost(oneof = "Body", tags = "1, 2, 3, 4, 5, 6")]
    pub body: Option<Body>,
}

#[derive(prost::Oneof)]
pub(crate) enum Body {
    #[prost(message, tag = "1")]
    Raft(RaftMessage),
    #[prost(message, tag = "2")]
    SyncRequest(SyncRequest),
    #[prost(message, tag = "3")]
    SyncResponse(SyncResponse),
    /// Asks whether the receiver has no leader either. The number is the sender's clock.
    #[prost(uint64, tag = "4")]
    OutageQuery(u64),
    /// Confirms that, and repeats the query's number.
    #[prost(uint64, tag = "5")]
    OutageConfirmation(u64),
    /// Tells a removed voter, which Raft no longer informs, to fetch the changes.
    #[prost(message, tag = "6")]
    ChangeNotice(()),
}

#[derive(prost::Message)]
pub(crate) struct RaftMessage {
    #[prost(fixed64, tag = "1")]
    pub registry_id: u64,
    #[prost(bytes = "vec", tag = "2")]
    pub bytes: Vec<u8>,
}

/// Asks the leader for a lease and for the changes after `version`. Any member passes it on.
#[derive(prost::Message)]
pub(crate) struct SyncRequest {
    /// The registry that `version` belongs to.
    #[prost(fixed64, tag = "1")]
    pub registry_id: u64,
    #[prost(uint64, tag = "2")]
    pub version: u64,
    /// The requester's clock, which the response repeats.
    #[prost(uint64, tag = "3")]
    pub send_time: u64,
    /// The time since the start of the requester's latest lease.
    #[prost(uint64, tag = "4")]
    pub lease_age_ms: u64,
    /// The time since its latest [`Body::OutageConfirmation`].
    #[prost(uint64, optional, tag = "5")]
    pub confirmation_age_ms: Option<u64>,
    /// The number of active nodes in its copy.
    #[prost(uint32, tag = "6")]
    pub node_count: u32,
    /// The other processes that its copy lists at its site address, which proves them dead.
    #[prost(fixed64, repeated, tag = "7")]
    pub predecessors: Vec<u64>,
    /// Set by the member that passes the request on.
    #[prost(message, optional, tag = "8")]
    pub requester: Option<Contact>,
    /// The hold that the requester must get.
    #[prost(message, optional, tag = "9")]
    pub hold: Option<HoldValue>,
    /// That hold's key. A process that has drained before any leader heard it is not registered.
    #[prost(uint64, tag = "10")]
    pub hold_key: u64,
    #[prost(message, repeated, tag = "11")]
    pub changes: Vec<Change>,
    /// Whether the requester is in a directory of groups.
    #[prost(bool, tag = "12")]
    pub is_in_directory: bool,
}

/// One page of changes. The last one grants the lease.
#[derive(prost::Message)]
pub(crate) struct SyncResponse {
    #[prost(fixed64, tag = "1")]
    pub registry_id: u64,
    /// The version that `records` follow.
    #[prost(uint64, tag = "2")]
    pub start_version: u64,
    #[prost(uint64, tag = "3")]
    pub send_time: u64,
    #[prost(message, repeated, tag = "4")]
    pub records: Vec<Record>,
    /// In the last page, the number of the leader's records that are not retired.
    #[prost(uint64, optional, tag = "5")]
    pub record_count: Option<u64>,
    /// The time since a majority last confirmed the leader.
    #[prost(uint64, tag = "6")]
    pub quorum_age_ms: u64,
    /// If set, the receiver passes the response on to this member.
    #[prost(message, optional, tag = "7")]
    pub requester: Option<Contact>,
    /// Set by the member that passes the response on.
    #[prost(message, optional, tag = "8")]
    pub leader: Option<Contact>,
}

/// The control socket of a process.
#[derive(Clone, prost::Message)]
pub(crate) struct Contact {
    #[prost(bytes = "vec", tag = "1")]
    site_address: Vec<u8>,
    #[prost(fixed64, tag = "2")]
    incarnation: u64,
}

impl Contact {
    pub(crate) fn new(endpoint: &Endpoint) -> Self {
        Self {
            site_address: encode_address(endpoint.site_address),
            incarnation: endpoint.incarnation.0,
        }
    }

    pub(crate) fn to_endpoint(&self) -> Option<Endpoint> {
        Some(Endpoint {
            site_address: decode_address(&self.site_address)?,
            incarnation: Incarnation(self.incarnation),
            worker_count: 1,
        })
    }
}
