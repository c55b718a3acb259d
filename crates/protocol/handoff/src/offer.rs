//! The payload of an OFFER: a count (2 bytes), then for each connection its key (8), epoch (8),
//! snapshot length (4) and snapshot. Any further bytes are padding that measures the link.

use std::ops::Range;

use bytes::{Buf, BufMut};
use quic_handoff_types::{ConnectionKey, SecretBytes};

use crate::host::Snapshot;

/// The most connections in an OFFER. The READY for them fits the smallest message size.
pub(crate) const MAX_OFFER_COUNT: usize = 128;

/// One connection of an OFFER.
#[derive(Clone)]
pub(crate) struct OfferEntry {
    pub key: ConnectionKey,
    /// The epoch on the source.
    pub epoch: u64,
    /// The position of the snapshot in the payload.
    pub range: Range<usize>,
    /// For a group, the key and epoch of each member. The host lists them on each side.
    pub members: Option<Vec<(ConnectionKey, u64)>>,
}

impl OfferEntry {
    /// The key and epoch of each connection that the entry moves.
    pub fn list_connections(&self) -> impl Iterator<Item = (ConnectionKey, u64)> {
        let own = self.members.is_none().then_some((self.key, self.epoch));
        own.into_iter()
            .chain(self.members.iter().flatten().copied())
    }

    pub fn count_connections(&self) -> u64 {
        self.members
            .as_ref()
            .map_or(1, |members| members.len() as u64)
    }
}

/// Builds a payload, and lists its entries.
pub(crate) fn encode_offer(
    snapshots: &[(ConnectionKey, Snapshot)],
    padding_size: usize,
) -> (SecretBytes, Vec<OfferEntry>) {
    // A reallocation would leave a copy of the keys, so the capacity is exact.
    let entries_size: usize = snapshots.iter().map(|(_, s)| 20 + s.bytes.len()).sum();
    let mut payload = SecretBytes::from(Vec::with_capacity(2 + entries_size + padding_size));
    payload.put_u16(snapshots.len() as u16);
    let mut entries = Vec::with_capacity(snapshots.len());
    for (key, snapshot) in snapshots {
        payload.put_u64(key.to_bits());
        payload.put_u64(snapshot.epoch);
        payload.put_u32(snapshot.bytes.len() as u32);
        let start = payload.len();
        payload.put_slice(&snapshot.bytes);
        entries.push(OfferEntry {
            key: *key,
            epoch: snapshot.epoch,
            range: start..payload.len(),
            members: None,
        });
    }
    payload.put_bytes(0, padding_size);
    (payload, entries)
}

/// Lists the entries of `payload`, or returns `None` if it is malformed.
pub(crate) fn decode_offer(payload: &[u8]) -> Option<Vec<OfferEntry>> {
    let mut rest = payload;
    let count = usize::from(rest.try_get_u16().ok()?);
    if count > MAX_OFFER_COUNT {
        return None;
    }
    (0..count)
        .map(|_| {
            let key = ConnectionKey::from_bits(rest.try_get_u64().ok()?);
            let epoch = rest.try_get_u64().ok()?;
            let length = rest.try_get_u32().ok()? as usize;
            let start = payload.len() - rest.len();
            rest = rest.get(length..)?;
            Some(OfferEntry {
                key,
                epoch,
                range: start..start + length,
                members: None,
            })
        })
        .collect()
}
