//! How packets find their worker within a site, without I/O.
//!
//! - [`IdKeyring`] and [`IdIssuer`] decode and issue QUIC-LB connection IDs.
//! - [`MemberTable::route`] is the routing function, which routers and nodes both run.
//! - [`SiteSender`] and [`SiteReceiver`] pack and authenticate the datagrams between members.
//! - [`Membership`] exchanges heartbeats and produces member tables.

mod connection_id;
mod endpoint;
mod ingress;
mod keyring;
mod membership;
mod route_cache;
mod serial;
mod site;
mod table;

pub use connection_id::{
    DecodedId, Generation, GenerationStore, IdConfig, IdFormat, IdIssuer, IdKeyring,
    read_destination_id,
};
pub use endpoint::{Channel, Destination, Endpoint, Incarnation};
pub use ingress::IngressId;
pub use keyring::KeyringError;
pub use membership::{
    BlockedPort, Census, CensusProgress, DeathTable, Findings, HeartbeatCounters, JoinStatus,
    KeyFilter, MAX_COMMITTED_KEYS, MemberInfo, Membership, MembershipConfig, PortCheck, Report,
    Role,
};
pub use site::{
    CaptureReader, DEFAULT_SITE_MTU, ForwardTag, GsoBatch, OpenError, RecordHeader, RecordKind,
    Records, SITE_MTU_RANGE, SiteKey, SiteKeyring, SiteReceiver, SiteSender,
};
pub use table::{MemberState, MemberTable, NodeEntry, Relay, Route, RouterEntry};
