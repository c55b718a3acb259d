//! How packets find their worker within a site, without I/O.
//!
//! - [`IdKeyring`] and [`IdIssuer`] decode and issue QUIC-LB connection IDs.
//! - [`MemberTable::route`] is the routing function, which routers and nodes both run.
//! - [`SiteSender`] and [`SiteReceiver`] pack and authenticate the datagrams between members.
//! - [`DeathTable`] tells which connection IDs have ended with a dead process.

mod connection_id;
mod deaths;
mod endpoint;
mod ingress;
mod keyring;
mod route_cache;
mod serial;
mod site;
mod table;

pub use connection_id::{
    DecodedId, Generation, GenerationStore, IdConfig, IdFormat, IdIssuer, IdKeyring,
    read_destination_id,
};
pub use deaths::{
    DeathTable, KeyFilter, MAX_COMMITTED_KEYS, QueryResult, SurvivorReport, SurvivorSet,
};
pub use endpoint::{Channel, Destination, Endpoint, Incarnation, decode_address, encode_address};
pub use ingress::IngressId;
pub use keyring::KeyringError;
pub use serial::compute_serial_index;
pub use site::{
    CaptureReader, Congestion, DEFAULT_SITE_MTU, ForwardTag, GsoBatch, OpenError, RecordHeader,
    RecordKind, Records, SITE_MTU_RANGE, SessionTerm, SiteKey, SiteKeyring, SiteReceiver,
    SiteSender,
};
pub use table::{
    HandshakeShare, MemberState, MemberTable, NodeEntry, Relay, Role, Route, RouterEntry,
    hash_bytes, mix_bits,
};
