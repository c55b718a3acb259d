//! The bodies of QUERY and REPORT, and the target's answer to a QUERY. It keeps no state.
//!
//! A QUERY has a key (8 bytes) and an [`Instruction`] (1) for each connection. Its REPORT has a
//! byte of flags and the elapsed probe timeouts (1) for each, in the same order. If a client may have
//! caused its connection's close, the flags are [`IS_CLOSED_BY_SERVER`] alone,
//! and the second byte is a hash of the client's address. Likewise [`IS_RUNNING`] alone
//! is followed by the index of another worker of the target, to which the connection has moved. A mask (8)
//! follows, with a bit for each client that has lost a packet here and had lost few before.

use bytes::{Buf, BufMut};
use quic_handoff_peer::{Payload, Peer};
use quic_handoff_types::{ClientResponse, ConnectionKey};

use crate::compat;
use crate::context::{Context, Departure};
use crate::host::HealthHost;

/// The most connections in a QUERY, which then fits the smallest message size.
pub(crate) const MAX_QUERY_COUNT: usize = 48;

const QUERY_TYPE: u8 = 10;
const REPORT_TYPE: u8 = 11;

const IS_PRESENT: u8 = 1;
const IS_RUNNING: u8 = 2;
const IS_CONFIRMED: u8 = 4;
const WAS_SILENT: u8 = 8;
const IS_SENDING: u8 = 16;
const IS_CLOSED_BY_SERVER: u8 = 32;
const IS_IPV6: u8 = 64;
const WAS_ACTIVE: u8 = 128;

/// Identifies a QUERY and its REPORT.
pub(crate) type QueryId = u128;

/// A QUERY or a REPORT.
#[derive(Clone, Copy)]
pub(crate) struct Message<'a> {
    pub is_report: bool,
    pub id: QueryId,
    /// The number of unanswered queries before this one, which selects the routes of the answer.
    pub attempt: u8,
    pub body: &'a [u8],
}

impl Payload for Message<'_> {
    fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.put_u8(QUERY_TYPE + u8::from(self.is_report));
        buffer.put_u128(self.id);
        buffer.put_u8(self.attempt);
        buffer.put_slice(self.body);
    }
}

impl<'a> Message<'a> {
    pub fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        let message_type = bytes.try_get_u8().ok()?;
        [QUERY_TYPE, REPORT_TYPE]
            .contains(&message_type)
            .then_some(Self {
                is_report: message_type == REPORT_TYPE,
                id: bytes.try_get_u128().ok()?,
                attempt: bytes.try_get_u8().ok()?,
                body: bytes,
            })
    }
}

/// What the source asks for one connection, besides a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Instruction {
    Keep = 0,
    ReturnUnlessConfirmed = 1,
    Return = 2,
    /// Keep it, and have its client confirm it again.
    Reconfirm = 3,
    /// Keep it, and report on that second confirmation.
    AwaitReconfirmation = 4,
}

/// What the target reports about one connection.
#[derive(Clone, Copy)]
pub(crate) enum Observation {
    /// It has ended, or moved to another node.
    Absent,
    /// It has moved to the target's worker with this index.
    OnWorker(u8),
    /// It is in a handoff.
    Suspended,
    /// It was closed after a packet of the client with this [`ClientResponse::closing_client_hash`].
    ClosedAfterInput(u8),
    Running(ClientResponse),
}

pub(crate) fn encode_query(entries: impl Iterator<Item = (ConnectionKey, Instruction)>) -> Vec<u8> {
    let mut body = Vec::new();
    for (key, instruction) in entries {
        body.put_u64(key.to_bits());
        body.put_u8(instruction as u8);
    }
    body
}

/// Sends the REPORT for `query`, and returns the connections that `source` wants back.
/// `find_departure` locates a connection that the host lacks.
pub(crate) fn answer_query<H: HealthHost>(
    context: &mut Context<'_, H>,
    source: Peer,
    query: Message<'_>,
    find_departure: impl Fn(ConnectionKey) -> Option<Departure>,
) -> Vec<ConnectionKey> {
    let (mut body, mut recalled_keys, mut loss_mask) = (Vec::new(), Vec::new(), 0);
    for (index, mut entry) in (0..MAX_QUERY_COUNT).zip(query.body.chunks_exact(9)) {
        let (key, instruction) = (ConnectionKey::from_bits(entry.get_u64()), entry.get_u8());
        if instruction == Instruction::Reconfirm as u8 {
            context.host.restart_confirmation(key);
        }
        let is_recheck = instruction >= Instruction::Reconfirm as u8;
        let observation = match observe_connection(context.host, key) {
            // The client of a closed connection acknowledges nothing, whatever its path is like.
            Observation::Running(response) if is_recheck && response.is_closed => {
                Observation::Absent
            }
            Observation::Absent => match find_departure(key) {
                Some(Departure::InDoubt) => Observation::Suspended,
                Some(Departure::OnWorker(index)) => Observation::OnWorker(index),
                None => (context
                    .host
                    .find_unconfirmed_close(key)
                    .filter(|_| !is_recheck))
                .map_or(Observation::Absent, Observation::from_response),
            },
            Observation::Running(response) => {
                loss_mask |= u64::from(response.has_lost_request && !response.was_lossy) << index;
                if instruction == Instruction::Return as u8
                    || instruction == Instruction::ReturnUnlessConfirmed as u8
                        && !response.is_confirmed
                        && context.host.can_return(key, source.worker.server_id)
                {
                    recalled_keys.push(key);
                }
                Observation::Running(response)
            }
            observation => observation,
        };
        body.put_slice(&observation.encode());
    }
    compat::encode_suffix(loss_mask, &mut body);
    let report = Message {
        is_report: true,
        body: &body,
        ..query
    };
    (context.channel).send_attempt(source, query.attempt, &report, context.host);
    recalled_keys
}

/// Gives the client of a connection that has just arrived a full-size packet to acknowledge.
pub fn request_confirmation(host: &mut impl HealthHost, key: ConnectionKey) {
    observe_connection(host, key);
}

/// Also gives an unconfirmed client a full-size packet to acknowledge.
pub(crate) fn observe_connection(host: &mut impl HealthHost, key: ConnectionKey) -> Observation {
    // An aborted handoff resets the requirement.
    host.require_full_size_confirmation(key);
    match host.poll_client_response(key) {
        Some(response) => Observation::from_response(response),
        None if host.get_epoch(key).is_some() => Observation::Suspended,
        None => Observation::Absent,
    }
}

/// Returns `None` if `body` has fewer than `entry_count` entries.
pub(crate) fn decode_report(body: &[u8], entry_count: usize) -> Option<Vec<Observation>> {
    let (entries, suffix) = body.split_at_checked(2 * entry_count)?;
    let loss_mask = compat::decode_suffix(suffix);
    let decode = |(index, entry): (u32, _)| Observation::decode(entry, loss_mask >> index & 1 != 0);
    Some((0..).zip(entries.chunks_exact(2)).map(decode).collect())
}

impl Observation {
    fn decode(entry: &[u8], has_lost_request: bool) -> Self {
        let has_flag = |flag: u8| entry[0] & flag != 0;
        match (has_flag(IS_PRESENT), has_flag(IS_RUNNING)) {
            (false, _) if has_flag(IS_CLOSED_BY_SERVER) => Self::ClosedAfterInput(entry[1]),
            (false, true) => Self::OnWorker(entry[1]),
            (false, false) => Self::Absent,
            (true, false) => Self::Suspended,
            (true, true) => Self::Running(ClientResponse {
                is_confirmed: has_flag(IS_CONFIRMED),
                was_silent: has_flag(WAS_SILENT),
                was_active: has_flag(WAS_ACTIVE),
                is_sending: has_flag(IS_SENDING),
                is_closed_by_server: has_flag(IS_CLOSED_BY_SERVER),
                is_ipv6: has_flag(IS_IPV6),
                elapsed_timeout_count: entry[1],
                has_lost_request,
                ..ClientResponse::default()
            }),
        }
    }

    fn from_response(response: ClientResponse) -> Self {
        (response.closing_client_hash).map_or(Self::Running(response), Self::ClosedAfterInput)
    }

    pub fn is_confirmed(&self) -> bool {
        matches!(self, Self::Running(response) if response.is_confirmed)
    }

    fn encode(self) -> [u8; 2] {
        let response = match self {
            Self::Absent => return [0, 0],
            Self::OnWorker(index) => return [IS_RUNNING, index],
            Self::Suspended => return [IS_PRESENT, 0],
            Self::ClosedAfterInput(client_hash) => return [IS_CLOSED_BY_SERVER, client_hash],
            Self::Running(response) => response,
        };
        let flags = [
            (IS_PRESENT | IS_RUNNING, true),
            (IS_CONFIRMED, response.is_confirmed),
            (WAS_SILENT, response.was_silent),
            (WAS_ACTIVE, response.was_active),
            (IS_SENDING, response.is_sending),
            (IS_CLOSED_BY_SERVER, response.is_closed_by_server),
            (IS_IPV6, response.is_ipv6),
        ];
        let set_flags = flags.iter().filter(|(_, is_set)| *is_set);
        [
            set_flags.map(|(flag, _)| flag).sum(),
            response.elapsed_timeout_count,
        ]
    }
}
