//! Queries, answers and registrations.
//!
//! A query has a route byte and connection keys (8 bytes each). An answer has a route byte and, for
//! each key that the worker knows, the key, epoch (8), server ID (2) and worker index (1). The
//! route byte is 0 for a direct query, or its relay attempt plus 1; the answer returns that way.
//! There are no negative answers. A registration is an answer with one more byte.
//!
//! A key's default worker passes the query on to any other worker of its node that has the key. That
//! copy ends with the server ID (2) and worker index (1) of the requester, which gets the answer.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use quic_handoff_peer::{Kind, Route};
use quic_handoff_types::{ConnectionKey, ServerId, WorkerId};

use crate::context::Context;
use crate::host::LocatorHost;
use crate::placement::select_worker;
use crate::redirect::Redirect;

pub(super) const HEADER_SIZE: usize = 3;
const ASKER_SIZE: usize = 3;
const QUERY_ENTRY_SIZE: usize = 8;
const ANSWER_ENTRY_SIZE: usize = 19;

/// The most keys in a query of `max_message_size` bytes.
pub(super) fn count_query_keys(max_message_size: usize) -> usize {
    (max_message_size - HEADER_SIZE - ASKER_SIZE) / QUERY_ENTRY_SIZE
}

/// The messages that tell a registry worker that `owner` has these connections at these epochs.
pub fn encode_registrations(
    owner: WorkerId,
    entries: &[(ConnectionKey, u64)],
    max_message_size: usize,
) -> impl Iterator<Item = Vec<u8>> {
    let max_entry_count = (max_message_size - HEADER_SIZE - 1) / ANSWER_ENTRY_SIZE;
    entries.chunks(max_entry_count).map(move |chunk| {
        let mut message = start_message(Kind::Answer, Route::Direct.to_byte());
        for &(key, epoch) in chunk {
            put_entry(&mut message, key, epoch, owner);
        }
        message.put_u8(0);
        message
    })
}

/// The entries of an answer, and whether it is a registration.
pub(super) fn decode_answer(
    body: &[u8],
) -> Option<(impl Iterator<Item = (ConnectionKey, Redirect)>, bool)> {
    let (&route_byte, entries) = body.split_first()?;
    let is_registration = entries.len() % ANSWER_ENTRY_SIZE == 1;
    let entries = entries
        .chunks_exact(ANSWER_ENTRY_SIZE)
        .map(move |mut entry| {
            let key = ConnectionKey::from_bits(entry.get_u64());
            let redirect = Redirect {
                epoch: entry.get_u64(),
                owner: WorkerId {
                    server_id: ServerId(entry.get_u16()),
                    index: entry.get_u8(),
                },
                route: Route::from_byte(route_byte),
            };
            (key, redirect)
        });
    Some((entries, is_registration))
}

/// Answers for the keys of a query that are on this worker or have a redirect.
pub(crate) fn answer_query<H: LocatorHost>(
    context: &mut Context<'_, H>,
    origin: WorkerId,
    body: &[u8],
) -> Option<()> {
    let (&route_byte, keys) = body.split_first()?;
    let origin = match keys.as_chunks::<QUERY_ENTRY_SIZE>().1 {
        &[high, low, index] if origin.server_id == context.shared.local.server_id => WorkerId {
            server_id: ServerId(u16::from_be_bytes([high, low])),
            index,
        },
        _ => {
            pass_query_on(context, origin, route_byte, keys);
            origin
        }
    };
    let mut entries = Vec::new();
    for mut key in keys.chunks_exact(QUERY_ENTRY_SIZE) {
        let key = ConnectionKey::from_bits(key.get_u64());
        let redirect = context.shared.cache.redirects.get(context.now, key);
        let (owner, epoch) = match (context.host.find_local_epoch(key), redirect) {
            (Some(epoch), _) => (context.shared.local, epoch),
            (None, Some(redirect)) => (redirect.owner, redirect.epoch),
            (None, None) => continue,
        };
        put_entry(&mut entries, key, epoch, owner);
    }
    let max_entry_count = (context.shared.max_message_size - HEADER_SIZE) / ANSWER_ENTRY_SIZE;
    for chunk in entries.chunks(max_entry_count * ANSWER_ENTRY_SIZE) {
        let mut message = start_message(Kind::Answer, route_byte);
        message.put_slice(chunk);
        context
            .host
            .send_message(origin, Route::from_byte(route_byte), &message);
    }
    Some(())
}

/// Sends each other worker of this node the `keys` that it has indexed, on behalf of `requester`.
pub(super) fn pass_query_on<H: LocatorHost>(
    context: &mut Context<'_, H>,
    requester: WorkerId,
    route_byte: u8,
    keys: &[u8],
) {
    let keys =
        (keys.as_chunks().0.iter()).map(|key| ConnectionKey::from_bits(u64::from_be_bytes(*key)));
    let mut keys_by_index = BTreeMap::<u8, Vec<u8>>::new();
    context
        .shared
        .cache
        .index
        .visit_holders(keys, |key, index| {
            keys_by_index
                .entry(index)
                .or_default()
                .put_u64(key.to_bits());
        });
    let max_size = context.shared.max_message_size - HEADER_SIZE - ASKER_SIZE;
    for (index, keys) in keys_by_index {
        let worker = WorkerId {
            index,
            ..context.shared.local
        };
        for keys in keys
            .chunks(max_size - max_size % QUERY_ENTRY_SIZE)
            .filter(|_| worker != requester)
        {
            let mut message = start_message(Kind::Query, route_byte);
            message.put_slice(keys);
            message.put_u16(requester.server_id.0);
            message.put_u8(requester.index);
            context.host.send_message(worker, Route::Direct, &message);
        }
    }
}

/// The query for each worker index of a node with `worker_count` workers.
pub(super) fn encode_queries(
    keys: &[ConnectionKey],
    worker_count: u8,
    route_byte: u8,
) -> BTreeMap<u8, Vec<u8>> {
    let mut messages = BTreeMap::new();
    for key in keys {
        messages
            .entry(select_worker(*key, worker_count))
            .or_insert_with(|| start_message(Kind::Query, route_byte))
            .put_u64(key.to_bits());
    }
    messages
}

pub(super) fn encode_query(keys: &[ConnectionKey], route: Route) -> Vec<u8> {
    let mut message = start_message(Kind::Query, route.to_byte());
    keys.iter().for_each(|key| message.put_u64(key.to_bits()));
    message
}

fn put_entry(buffer: &mut Vec<u8>, key: ConnectionKey, epoch: u64, owner: WorkerId) {
    buffer.put_u64(key.to_bits());
    buffer.put_u64(epoch);
    buffer.put_u16(owner.server_id.0);
    buffer.put_u8(owner.index);
}

fn start_message(kind: Kind, route_byte: u8) -> Vec<u8> {
    let mut message = kind.to_prefix().to_vec();
    message.put_u8(route_byte);
    message
}
