//! The versioned snapshot format of a live QUIC connection.
//!
//! The schema is in `proto/`, and `docs/snapshot-format.md` describes it. This crate checks the
//! outer message. The transport checks its own sections when it restores them, and reports
//! violations as [`InvalidField`].

mod bundle;
mod codec;
mod delta;
mod log;
mod pages;
mod patch;
mod prediction;
mod redaction;
mod secret;
mod validation;
mod wire;

#[allow(missing_docs, clippy::all)]
mod schema {
    include!(concat!(env!("OUT_DIR"), "/quic_handoff.snapshot.rs"));
}

pub use bundle::Bundle;
pub use codec::DecodeError;
pub use delta::{append_changed_fields, append_varint, apply_changed_fields};
pub use log::{LOG_FORMAT_VERSION, RecordKind, Replica, ReplicaError, ReplicaStore, append_record};
pub use pages::PagedBase;
pub use patch::{MAX_STATE_SIZE, PatchBase, apply_patch};
pub use schema::*;
pub use validation::{InvalidField, require, require_present};
pub use wire::read_varint;

/// The format version that this release reads and writes.
pub const FORMAT_VERSION: u32 = 2;

/// The snapshot is of an open handshake.
pub const HANDSHAKE_FEATURE: u64 = 1;

/// The snapshot lacks bytes that were copied to the target before the freeze.
pub const PRECOPY_FEATURE: u64 = 1 << 4;

/// The snapshot is of a connection that has closed, and whose application still has input to read.
pub const CLOSED_FEATURE: u64 = 1 << 9;

/// The snapshot has [`Snapshot::compact_transport`] in place of [`Snapshot::transport`].
pub const COMPACT_FEATURE: u64 = 1 << 10;

/// The bits of [`Snapshot::required_features`] that this release implements.
pub const SUPPORTED_FEATURES: u64 =
    HANDSHAKE_FEATURE | PRECOPY_FEATURE | CLOSED_FEATURE | COMPACT_FEATURE;

/// The largest encoded snapshot, in bytes.
pub const MAX_SNAPSHOT_SIZE: usize = 32 << 20;

/// The longest application name, in bytes.
pub const MAX_APPLICATION_NAME_LENGTH: usize = 255;
