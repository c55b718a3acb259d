//! Finds the connection of a client's stateless reset, whose connection ID is random
//! ([RFC 9000 §10.3.1](https://www.rfc-editor.org/rfc/rfc9000#section-10.3.1)).

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;

use quic_handoff_types::{ResetToken, ShardedMap};
use smallvec::SmallVec;

use super::Slot;

/// A client's first ID has no token, so most connections have no entry.
#[derive(Default)]
pub(crate) struct ResetIndex {
    /// The index compares only keyed digests, so its timing reveals nothing about a token.
    hasher: RandomState,
    slots_by_digest: ShardedMap<u64, Slot>,
    digests_by_slot: ShardedMap<Slot, SmallVec<[u64; 2]>>,
}

impl ResetIndex {
    pub(crate) fn find_slot(&self, source: SocketAddr, datagram: &[u8]) -> Option<Slot> {
        let digest = self.compute_digest(source, datagram.last_chunk()?);
        self.slots_by_digest.get(&digest).copied()
    }

    #[cold]
    pub(super) fn replace_tokens<'a>(
        &mut self,
        slot: Slot,
        tokens: impl Iterator<Item = (SocketAddr, &'a ResetToken)>,
    ) {
        self.remove_slot(slot);
        let digests = SmallVec::from_iter(tokens.map(|it| self.compute_digest(it.0, it.1)));
        for &digest in &digests {
            self.slots_by_digest.insert(digest, slot);
        }
        if !digests.is_empty() {
            self.digests_by_slot.insert(slot, digests);
        }
    }

    pub(super) fn remove_slot(&mut self, slot: Slot) {
        for digest in self.digests_by_slot.remove(&slot).unwrap_or_default() {
            self.slots_by_digest.remove(&digest);
        }
    }

    fn compute_digest(&self, address: SocketAddr, token: &ResetToken) -> u64 {
        self.hasher.hash_one((address, token))
    }
}
