//! The sealed messages between an owner and a standby. Integers are big-endian.
//!
//! An item fills one or more segments of a stream. It starts with its length (4 bytes), its index (8),
//! the owner's longest recent pause and its lease in milliseconds (2 each), whether it protects all its
//! connections (1), and an [`Item`] in `postcard`.

use std::time::Duration;

use bytes::{Buf, BufMut};
use quic_handoff_peer::Payload;
use quic_handoff_routing::{Endpoint, Incarnation, SessionTerm};
use serde::{Deserialize, Serialize};

use crate::handoffs::Note;
use crate::machine::{Configuration, ReplicaId};

const NOTICE_TYPE: u8 = 82;

/// The ID of the stream that carries the log of the process `owner` to `replica`.
pub(crate) fn build_stream_id(owner: Incarnation, replica: ReplicaId) -> u128 {
    u128::from(owner.0) << 64 | u128::from(replica.0)
}

pub(crate) fn split_stream_id(stream_id: u128) -> (Incarnation, ReplicaId) {
    let (high, low) = ((stream_id >> 64) as u64, stream_id as u64);
    (Incarnation(high), ReplicaId(low))
}

/// The first item of a stream. Its index is that of the last item that the stream lacks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Start {
    pub owner_endpoint: Endpoint,
    pub standby: Incarnation,
    pub term: SessionTerm,
    pub needs_proof_of_death: bool,
}

/// The head of an item. An entry's bytes follow it.
#[derive(Serialize, Deserialize)]
pub(crate) enum Item {
    Heartbeat,
    Entry(Vec<Note>),
    Start(Start),
    Configuration(Configuration),
}

pub(crate) struct ItemHeader {
    pub index: u64,
    pub owner_pause: Duration,
    /// Zero if the owner needs no lease.
    pub lease_duration: Duration,
    pub protects_all_units: bool,
    pub item: Item,
}

impl ItemHeader {
    /// Starts an item in the empty `buffer`. [`set_item_length`] finishes it.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.put_u32(0);
        buffer.put_u64(self.index);
        for duration in [self.owner_pause, self.lease_duration] {
            buffer.put_u16(duration.as_millis().try_into().unwrap_or(u16::MAX));
        }
        buffer.put_u8(self.protects_all_units.into());
        postcard::to_io(&self.item, buffer).expect("a vector has room for any item");
    }

    /// The header of a whole item, and the rest.
    pub fn decode(mut bytes: &[u8]) -> Option<(Self, &[u8])> {
        bytes.try_get_u32().ok()?;
        let index = bytes.try_get_u64().ok()?;
        let owner_pause = Duration::from_millis(bytes.try_get_u16().ok()?.into());
        let lease_duration = Duration::from_millis(bytes.try_get_u16().ok()?.into());
        let protects_all_units = bytes.try_get_u8().ok()? != 0;
        let (item, rest) = postcard::take_from_bytes(bytes).ok()?;
        let header = Self {
            index,
            owner_pause,
            lease_duration,
            protects_all_units,
            item,
        };
        Some((header, rest))
    }
}

pub(crate) fn set_item_length(item: &mut [u8]) {
    let length = u32::try_from(item.len()).unwrap_or(u32::MAX);
    item[..4].copy_from_slice(&length.to_be_bytes());
}

/// The length of the item that starts with `segment`.
pub(crate) fn read_item_length(mut segment: &[u8]) -> Option<usize> {
    Some(segment.try_get_u32().ok()? as usize)
}

/// A standby's answer to any segment of a replica that has ended.
#[derive(Clone, Copy)]
pub(crate) struct Notice {
    pub stream_id: u128,
    /// Another process of that node cannot know what became of the replica.
    pub standby: Incarnation,
    /// The index of the last item with which the replica has taken over, or `None` if it has left.
    pub takeover_index: Option<u64>,
}

impl Notice {
    pub fn decode(mut plaintext: &[u8]) -> Option<Self> {
        (plaintext.try_get_u8().ok()? == NOTICE_TYPE).then_some(())?;
        Some(Self {
            stream_id: plaintext.try_get_u128().ok()?,
            standby: Incarnation(plaintext.try_get_u64().ok()?),
            takeover_index: plaintext.try_get_u64().ok(),
        })
    }
}

impl Payload for Notice {
    fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.put_u8(NOTICE_TYPE);
        buffer.put_u128(self.stream_id);
        buffer.put_u64(self.standby.0);
        self.takeover_index
            .iter()
            .for_each(|index| buffer.put_u64(*index));
    }
}
