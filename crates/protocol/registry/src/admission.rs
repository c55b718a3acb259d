//! Join tokens, the allocation of server IDs, and removals.
//!
//! A member repeats a [`Change`] in its requests until its copy shows the outcome. So each change is
//! idempotent, and the leader and the requester evaluate it with the same function.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use quic_handoff_routing::{Role, decode_address, encode_address};
use quic_handoff_types::{Instant, ServerId};

use crate::Registry;
use crate::state::{HoldValue, Record, State, Table, compute_hold_key};

/// Lower IDs are left to the operator, because the registry forgets a node that has stopped.
pub const FIRST_ALLOCATED_ID: u16 = 1001;
/// Higher IDs are those of interim nodes.
const LAST_ALLOCATED_ID: u16 = 0x7fff;
/// The most unexpired tokens. They take 2.5 kB of a snapshot.
pub const MAX_TOKEN_COUNT: usize = 32;
/// The site addresses of this many of the latest removals are kept.
const MAX_REMOVED_ADDRESS_COUNT: usize = 64;
/// The removed IDs are a bitmap, with this many bits in a record.
const IDS_PER_RECORD: u16 = 256;
/// This many changes fit in one request.
pub(crate) const MAX_CHANGES_PER_REQUEST: usize = 8;

/// The registry's part of a join token.
#[derive(Clone, PartialEq, Eq, prost::Message)]
#[prost(skip_debug)]
pub struct Token {
    /// Identifies the token's certificate.
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    /// Seconds since the Unix epoch.
    #[prost(uint64, tag = "2")]
    pub expiry: u64,
    /// How many more members it admits.
    #[prost(uint32, tag = "3")]
    pub remaining_uses: u32,
    /// Decrypts the issuer key in a node's token. A router's token has none.
    #[prost(bytes = "vec", tag = "4")]
    pub wrapping_key: Vec<u8>,
}

/// A new member's request for admission.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub(crate) struct Admission {
    #[prost(fixed64, tag = "1")]
    token_id: u64,
    /// The same in each attempt of one `join` command.
    #[prost(fixed64, tag = "2")]
    attempt_id: u64,
    #[prost(bytes = "vec", tag = "3")]
    site_address: Vec<u8>,
}

#[derive(Clone, PartialEq, Eq, prost::Message)]
pub(crate) struct Removal {
    /// 0 for a router.
    #[prost(uint32, tag = "1")]
    server_id: u32,
    /// Empty if it is unknown.
    #[prost(bytes = "vec", tag = "2")]
    site_address: Vec<u8>,
}

#[derive(prost::Message)]
struct RemovalList {
    #[prost(message, repeated, tag = "1")]
    removals: Vec<Removal>,
}

#[derive(Clone, PartialEq, Eq, prost::Oneof)]
#[prost(skip_debug)]
pub(crate) enum Operation {
    #[prost(message, tag = "1")]
    CreateToken(Token),
    #[prost(fixed64, tag = "2")]
    DeleteToken(u64),
    #[prost(message, tag = "3")]
    Admit(Admission),
    #[prost(message, tag = "4")]
    Remove(Removal),
    #[prost(uint64, tag = "5")]
    EndHold(u64),
}

/// An operator's or a new member's change of the registry. The default one only updates the member's copy.
#[derive(Clone, PartialEq, Eq, prost::Message)]
#[prost(skip_debug)]
pub struct Change {
    #[prost(oneof = "Operation", tags = "1, 2, 3, 4, 5")]
    operation: Option<Operation>,
}

impl std::fmt::Debug for Change {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Change").finish_non_exhaustive()
    }
}

impl Change {
    /// Stores `token`.
    pub fn create_token(token: Token) -> Self {
        Operation::CreateToken(token).into()
    }

    /// Deletes the token `token_id`.
    pub fn delete_token(token_id: u64) -> Self {
        Operation::DeleteToken(token_id).into()
    }

    /// Takes one use of a token, and for a node allocates a server ID. Repeating `attempt_id` takes no other.
    pub fn admit_member(token_id: u64, attempt_id: u64, site_address: SocketAddr) -> Self {
        Operation::Admit(Admission {
            token_id,
            attempt_id,
            site_address: encode_address(site_address),
        })
        .into()
    }

    /// Ends the hold of a node that does not run. A running one ends its own.
    pub fn end_hold(server_id: ServerId) -> Self {
        Operation::EndHold(server_id.0.into()).into()
    }

    /// Revokes a node's server ID for good, or a router's site address until a member is admitted there.
    /// It waits while a process of the node may hold connections.
    pub fn remove_member(role: Role, site_address: Option<SocketAddr>) -> Self {
        Operation::Remove(Removal {
            server_id: role.server_id().map_or(0, |id| id.0.into()),
            site_address: site_address.map(encode_address).unwrap_or_default(),
        })
        .into()
    }
}

impl From<Operation> for Change {
    fn from(operation: Operation) -> Self {
        let operation = Some(operation);
        Self { operation }
    }
}

/// Why the registry does not apply a [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The token is revoked, has expired, or was never stored.
    UnknownToken,
    /// The token has no use left.
    UsedUpToken,
    /// There are [`MAX_TOKEN_COUNT`] tokens.
    TooManyTokens,
    /// Every ID that the registry allocates is in use or removed.
    NoServerId,
}

/// The ID of an admitted node, or `None` after any other change.
pub type Outcome = Result<Option<ServerId>, Refusal>;

/// The IDs of the nodes that have been removed.
#[derive(Default, PartialEq, Eq)]
pub struct RemovedNodes(BTreeMap<u64, Vec<u8>>);

impl RemovedNodes {
    /// Whether the node `server_id` has been removed.
    pub fn contains(&self, server_id: ServerId) -> bool {
        has_bit(server_id, |key| self.0.get(&key))
    }

    /// Their IDs, in ascending order.
    pub fn list_ids(&self) -> Vec<ServerId> {
        let ids = (0..=u16::MAX).map(ServerId);
        ids.filter(|&id| self.contains(id)).collect()
    }
}

pub(crate) enum Evaluation {
    Finished(Outcome),
    /// The records that apply the change. There are none while it must wait.
    Pending(Vec<Record>),
}

impl State {
    pub(crate) fn evaluate_change(&self, change: &Change) -> Evaluation {
        match &change.operation {
            Some(Operation::CreateToken(token)) => self.evaluate_creation(token),
            Some(Operation::DeleteToken(id)) if self.get_token(*id).is_some() => {
                Evaluation::Pending(vec![Record::new(Table::Tokens, *id, &(), true)])
            }
            Some(Operation::Admit(admission)) => self.evaluate_admission(admission),
            Some(Operation::Remove(removal)) => self.evaluate_removal(removal),
            Some(Operation::EndHold(key)) if self.get_hold(*key).reason.is_some() => {
                Evaluation::Pending(vec![HoldValue::default().to_record(*key)])
            }
            Some(Operation::DeleteToken(_) | Operation::EndHold(_)) | None => {
                Evaluation::Finished(Ok(None))
            }
        }
    }

    fn evaluate_creation(&self, token: &Token) -> Evaluation {
        // The record of a deleted token keeps a delayed request from restoring it.
        if self.get_value::<()>(Table::Tokens, token.id).is_some() {
            Evaluation::Finished(Ok(None))
        } else if self.iter_tokens().count() >= MAX_TOKEN_COUNT {
            Evaluation::Finished(Err(Refusal::TooManyTokens))
        } else {
            Evaluation::Pending(vec![Record::new(Table::Tokens, token.id, token, false)])
        }
    }

    fn evaluate_admission(&self, admission: &Admission) -> Evaluation {
        let Some(mut token) = self.get_token(admission.token_id) else {
            return Evaluation::Finished(Err(Refusal::UnknownToken));
        };
        if let Some(number) = self.get_value::<u32>(Table::Admissions, admission.attempt_id) {
            return Evaluation::Finished(Ok((number > 0).then_some(ServerId(number as u16))));
        }
        let Some(remaining_uses) = token.remaining_uses.checked_sub(1) else {
            return Evaluation::Finished(Err(Refusal::UsedUpToken));
        };
        token.remaining_uses = remaining_uses;
        let mut records = vec![Record::new(Table::Tokens, token.id, &token, false)];
        let mut number = 0_u32;
        if !token.wrapping_key.is_empty() {
            let Some(server_id) = self.allocate_server_id() else {
                return Evaluation::Finished(Err(Refusal::NoServerId));
            };
            number = server_id.0.into();
            records.push(Record::new(Table::LatestId, 0, &number, false));
        }
        let mut list = self.get_removal_list();
        let previous_count = list.removals.len();
        (list.removals).retain(|it| it.site_address != admission.site_address);
        if list.removals.len() < previous_count {
            records.push(Record::new(Table::RemovedAddresses, 0, &list, false));
        }
        let key = admission.attempt_id;
        records.push(Record::new(Table::Admissions, key, &number, true));
        Evaluation::Pending(records)
    }

    /// The next ID in cyclic order that no known process has, and that is not removed.
    fn allocate_server_id(&self) -> Option<ServerId> {
        let known_ids = (self.processes().values()).map(|it| it.server_id.0 & LAST_ALLOCATED_ID);
        let known_ids = BTreeSet::from_iter(known_ids);
        // A registry that has replaced a lost one continues after the processes that it knows.
        let latest_id = (self
            .get_value::<u32>(Table::LatestId, 0)
            .map(|it| it as u16))
        .or(known_ids.last().copied())
        .unwrap_or(0)
        .clamp(FIRST_ALLOCATED_ID - 1, LAST_ALLOCATED_ID);
        ((latest_id + 1..=LAST_ALLOCATED_ID).chain(FIRST_ALLOCATED_ID..=latest_id))
            .map(ServerId)
            .find(|&id| {
                !known_ids.contains(&id.0)
                    && !self.is_removed(id)
                    && self.get_hold(id.0.into()).reason.is_none()
            })
    }

    fn evaluate_removal(&self, removal: &Removal) -> Evaluation {
        let (mut records, mut list) = (Vec::new(), self.get_removal_list());
        let server_id = Some(ServerId(removal.server_id as u16)).filter(|id| id.0 > 0);
        if server_id.map_or(list.removals.contains(removal), |id| self.is_removed(id)) {
            return Evaluation::Finished(Ok(None));
        }
        if !removal.site_address.is_empty() {
            (list.removals).retain(|it| it.site_address != removal.site_address);
            list.removals.push(removal.clone());
            let excess_count = (list.removals.len()).saturating_sub(MAX_REMOVED_ADDRESS_COUNT);
            list.removals.drain(..excess_count);
            records.push(Record::new(Table::RemovedAddresses, 0, &list, false));
        }
        let hold_key = compute_hold_key(server_id, &removal.site_address);
        if self.get_hold(hold_key).reason.is_some() {
            records.push(HoldValue::default().to_record(hold_key));
        }
        if let Some(server_id) = server_id {
            let ids = [Some(server_id), server_id.to_interim()];
            let mut processes = self.processes().values();
            if processes.any(|it| it.is_active() && ids.contains(&Some(it.server_id))) {
                return Evaluation::Pending(Vec::new());
            }
            let (key, byte_index, mask) = locate_bit(server_id);
            let mut bitmap =
                (self.get_value::<Vec<u8>>(Table::RemovedIds, key)).unwrap_or_default();
            bitmap.resize(bitmap.len().max(byte_index + 1), 0);
            bitmap[byte_index] |= mask;
            records.push(Record::new(Table::RemovedIds, key, &bitmap, false));
        }
        Evaluation::Pending(records)
    }

    fn is_removed(&self, server_id: ServerId) -> bool {
        has_bit(server_id, |key| {
            self.get_value::<Vec<u8>>(Table::RemovedIds, key)
        })
    }

    fn get_removal_list(&self) -> RemovalList {
        (self.get_value(Table::RemovedAddresses, 0)).unwrap_or_default()
    }

    fn get_token(&self, id: u64) -> Option<Token> {
        (self.get_value::<Token>(Table::Tokens, id)).filter(|token| token.expiry > 0)
    }

    fn iter_tokens(&self) -> impl Iterator<Item = Token> {
        (self.iter_keys(Table::Tokens)).filter_map(|id| self.get_token(id))
    }
}

/// The record, the byte and the bit of `server_id` in [`Table::RemovedIds`].
fn locate_bit(server_id: ServerId) -> (u64, usize, u8) {
    let (key, offset) = (server_id.0 / IDS_PER_RECORD, server_id.0 % IDS_PER_RECORD);
    (key.into(), usize::from(offset / 8), 1 << (offset % 8))
}

fn has_bit<B: AsRef<[u8]>>(server_id: ServerId, get_bitmap: impl Fn(u64) -> Option<B>) -> bool {
    let (key, byte_index, mask) = locate_bit(server_id);
    get_bitmap(key)
        .is_some_and(|it| (it.as_ref().get(byte_index)).is_some_and(|byte| byte & mask != 0))
}

impl Registry {
    /// Asks the leader to apply `change`, until [`cancel_change`](Self::cancel_change) or an outcome.
    pub fn request_change(&mut self, now: Instant, change: &Change) {
        if !self.requested_changes.iter().any(|it| it.0 == *change) {
            self.requested_changes.push((change.clone(), now));
            self.request_changes(now);
        }
    }

    /// Stops repeating `change`, which the leader may still apply.
    pub fn cancel_change(&mut self, change: &Change) {
        self.requested_changes.retain(|it| it.0 != *change);
    }

    /// The outcome of `change`, once the member's copy has one and is more recent than `request_time`.
    pub fn get_outcome(&self, change: &Change, request_time: Instant) -> Option<Outcome> {
        match self.follower.copy.evaluate_change(change) {
            Evaluation::Finished(outcome) if self.follower.fetch_time >= request_time => {
                Some(outcome)
            }
            _ => None,
        }
    }

    pub(crate) fn forget_finished_changes(&mut self) {
        let mut changes = std::mem::take(&mut self.requested_changes);
        changes.retain(|(change, time)| self.get_outcome(change, *time).is_none());
        self.requested_changes = changes;
    }

    /// The tokens in the member's copy. The registry has no clock, so a node deletes the expired ones.
    pub fn iter_tokens(&self) -> impl Iterator<Item = Token> {
        self.follower.copy.iter_tokens()
    }

    /// Whether the node `server_id`, or the node whose interim node that is, has been removed.
    pub fn is_node_removed(&self, server_id: ServerId) -> bool {
        let copy = &self.follower.copy;
        copy.is_removed(server_id)
            || server_id.is_interim() && copy.is_removed(server_id.toggle_interim())
    }

    /// The removed nodes in the member's copy, for another thread.
    pub fn get_removed_nodes(&self) -> RemovedNodes {
        let (copy, table) = (&self.follower.copy, Table::RemovedIds);
        let read_bitmap = |key| Some((key, copy.get_value(table, key)?));
        RemovedNodes(copy.iter_keys(table).filter_map(read_bitmap).collect())
    }

    /// The role and the site address of the latest members that have been removed.
    pub fn iter_removed_members(&self) -> impl Iterator<Item = (Role, SocketAddr)> {
        let removals = self.follower.copy.get_removal_list().removals;
        removals.into_iter().filter_map(|removal| {
            let role = match removal.server_id as u16 {
                0 => Role::Router,
                number => Role::Node(ServerId(number)),
            };
            Some((role, decode_address(&removal.site_address)?))
        })
    }
}
