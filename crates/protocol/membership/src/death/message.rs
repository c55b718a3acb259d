//! The payload of a [`RecordKind::Death`](quic_handoff_routing::RecordKind::Death), in Protocol Buffers.

use std::time::Duration;

use quic_handoff_routing::{
    Endpoint, Incarnation, KeyFilter, SurvivorSet, decode_address, encode_address,
};
use quic_handoff_types::{ConnectionKey, Instant, ServerId, WorkerId};

use super::process_table::Process;
use crate::message::Announcement;

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub(super) enum Kind {
    /// Tells the receiver about `processes`. With a `subject`, it also asks for a query or a result.
    Notice = 0,
    /// `processes` have had the receiver's address. It answers with a notice of their death.
    Predecessors = 1,
    /// Asks for a report about `subject`.
    ReportRequest = 2,
    /// `processes` are those on which the sender disagrees with the report request's `active`.
    Report = 3,
    /// The survivors of a complete query.
    Result = 4,
    ResultAck = 5,
    /// Asks for a query of the drained process that issued each of `unresolved_ids`.
    UnresolvedIds = 6,
}

#[derive(Clone, prost::Message)]
pub(super) struct Message {
    #[prost(enumeration = "Kind", tag = "1")]
    pub kind: i32,
    #[prost(bytes = "vec", tag = "2")]
    pub sender_address: Vec<u8>,
    #[prost(fixed64, tag = "3")]
    pub sender_incarnation: u64,
    /// Entries for the receiver's process table.
    #[prost(message, repeated, tag = "4")]
    pub processes: Vec<ProcessEntry>,
    /// Identifies the query: see [`QuerySubject::id`](super::QuerySubject::id).
    #[prost(fixed64, tag = "5")]
    pub subject: u64,
    #[prost(uint32, tag = "6")]
    pub round: u32,
    /// The sorted incarnations that may hold connections, as far as the coordinator knows.
    #[prost(fixed64, repeated, tag = "7")]
    pub active: Vec<u64>,
    #[prost(uint64, tag = "8")]
    pub version: u64,
    #[prost(uint32, tag = "9")]
    pub survivor_shift: u32,
    #[prost(uint32, repeated, tag = "10")]
    pub survivor_differences: Vec<u32>,
    #[prost(fixed64, repeated, tag = "11")]
    pub committed_keys: Vec<u64>,
    #[prost(uint32, optional, tag = "12")]
    pub id_limit: Option<u32>,
    /// Each has a server ID, a worker index and a serial, from the high bits to the low.
    #[prost(fixed64, repeated, tag = "13")]
    pub unresolved_ids: Vec<u64>,
    /// The subject of a query with an `id_limit`.
    #[prost(message, optional, tag = "14")]
    pub drained_subject: Option<ProcessEntry>,
    /// In a result, the age of the query, so that it expires on all members together.
    #[prost(uint32, tag = "15")]
    pub age_ticks: u32,
    /// If set, the receiver only passes this on.
    #[prost(message, optional, tag = "16")]
    pub relayed: Option<RelayedMessage>,
    /// The routers that the sender has stopped hearing.
    #[prost(message, repeated, tag = "17")]
    pub silent_routers: Vec<SilentRouter>,
    /// If set, the message is only this one of the registry.
    #[prost(bytes = "vec", optional, tag = "18")]
    pub registry_message: Option<Vec<u8>>,
    /// If set, the message is only this request to a router, or its response.
    #[prost(bytes = "vec", optional, tag = "30")]
    pub admin_message: Option<Vec<u8>>,
}

#[derive(Clone, prost::Message)]
pub(super) struct SilentRouter {
    /// Its latest announcement.
    #[prost(message, optional, tag = "1")]
    pub router: Option<Announcement>,
    /// The ticks until it is forgotten.
    #[prost(uint32, tag = "2")]
    pub lifetime_ticks: u32,
}

#[derive(Clone, prost::Message)]
pub(super) struct RelayedMessage {
    #[prost(bytes = "vec", tag = "1")]
    recipient_address: Vec<u8>,
    #[prost(fixed64, tag = "2")]
    recipient_incarnation: u64,
    /// An encoded [`Message`].
    #[prost(bytes = "vec", tag = "3")]
    pub payload: Vec<u8>,
}

impl RelayedMessage {
    pub(super) fn decode_recipient(&self) -> Option<Endpoint> {
        decode_endpoint(&self.recipient_address, self.recipient_incarnation)
    }
}

/// The wire form of [`Process`].
#[derive(Clone, prost::Message)]
pub(super) struct ProcessEntry {
    #[prost(bytes = "vec", tag = "1")]
    site_address: Vec<u8>,
    #[prost(fixed64, tag = "2")]
    incarnation: u64,
    #[prost(uint32, tag = "3")]
    server_id: u32,
    #[prost(uint64, tag = "4")]
    age_seconds: u64,
    #[prost(uint32, tag = "5")]
    state_version: u32,
    #[prost(bool, tag = "6")]
    is_drained: bool,
    #[prost(bool, tag = "7")]
    is_dead: bool,
    #[prost(uint32, tag = "8")]
    drained_id_limit: u32,
    #[prost(uint64, tag = "9")]
    proof_age_millis: u64,
}

impl Message {
    pub(super) fn new(
        kind: Kind,
        subject: Incarnation,
        processes: &[Process],
        now: Instant,
    ) -> Self {
        let encode = |process: &Process| ProcessEntry {
            site_address: encode_address(process.endpoint.site_address),
            incarnation: process.incarnation().0,
            server_id: process.server_id.0.into(),
            age_seconds: process.compute_age(now).as_secs(),
            state_version: process.state_version,
            is_drained: process.is_drained,
            is_dead: process.is_dead,
            drained_id_limit: process.drained_id_limit,
            proof_age_millis: process.compute_proof_age(now).as_millis() as u64,
        };
        Self {
            kind: kind.into(),
            subject: subject.0,
            processes: processes.iter().map(encode).collect(),
            ..Self::default()
        }
    }

    pub(super) fn new_relayed(recipient: &Endpoint, payload: Vec<u8>) -> Self {
        let relayed = Some(RelayedMessage {
            recipient_address: encode_address(recipient.site_address),
            recipient_incarnation: recipient.incarnation.0,
            payload,
        });
        Self {
            relayed,
            ..Self::default()
        }
    }

    pub(super) fn with_survivors(mut self, survivors: &SurvivorSet) -> Self {
        (self.survivor_shift, self.survivor_differences) = survivors.held_keys.encode();
        self.committed_keys = (survivors.committed_keys.iter().map(|key| key.to_bits())).collect();
        self
    }

    pub(super) fn with_unresolved_ids(mut self, ids: &[(WorkerId, u32)]) -> Self {
        let encode = |&(worker, serial): &(WorkerId, u32)| {
            u64::from(worker.server_id.0) << 40 | u64::from(worker.index) << 32 | u64::from(serial)
        };
        self.unresolved_ids = ids.iter().map(encode).collect();
        self
    }

    pub(super) fn decode_unresolved_ids(&self) -> impl Iterator<Item = (WorkerId, u32)> {
        self.unresolved_ids.iter().map(|&bits| {
            let (server_id, index) = (ServerId((bits >> 40) as u16), (bits >> 32) as u8);
            (WorkerId { server_id, index }, bits as u32)
        })
    }

    pub(super) fn set_sender(&mut self, sender: &Endpoint) {
        self.sender_address = encode_address(sender.site_address);
        self.sender_incarnation = sender.incarnation.0;
    }

    pub(super) fn decode_sender(&self) -> Option<Endpoint> {
        decode_endpoint(&self.sender_address, self.sender_incarnation)
    }

    pub(super) fn decode_processes(&self, now: Instant) -> Option<Vec<Process>> {
        let decode = |entry: &ProcessEntry| {
            Some(Process {
                server_id: ServerId(entry.server_id.try_into().ok()?),
                endpoint: decode_endpoint(&entry.site_address, entry.incarnation)?,
                uptime: (now, Duration::from_secs(entry.age_seconds)),
                state_version: entry.state_version,
                is_drained: entry.is_drained,
                is_dead: entry.is_dead,
                drained_id_limit: entry.drained_id_limit,
                proof_age: (entry.is_dead)
                    .then(|| (now, Duration::from_millis(entry.proof_age_millis))),
            })
        };
        let entries = self.processes.iter().chain(&self.drained_subject);
        entries.map(decode).collect()
    }

    pub(super) fn decode_survivors(&self) -> Option<SurvivorSet> {
        let keys = self.committed_keys.iter().copied();
        Some(SurvivorSet {
            held_keys: KeyFilter::decode(self.survivor_shift, &self.survivor_differences)?,
            committed_keys: keys.map(ConnectionKey::from_bits).collect(),
        })
    }
}

/// Only the control socket is ever addressed, so the worker count is not sent.
fn decode_endpoint(address: &[u8], incarnation: u64) -> Option<Endpoint> {
    Some(Endpoint {
        site_address: decode_address(address)?,
        incarnation: Incarnation(incarnation),
        worker_count: 1,
    })
}
