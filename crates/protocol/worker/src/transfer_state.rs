//! The state that a worker uses only when connections leave or arrive.

use quic_handoff_application::{Application, Descriptor};
use quic_handoff_routing::Incarnation;
use quic_handoff_types::{Instant, ServerId};
use rustc_hash::FxHashMap;

use super::lineage::Lineages;
use super::parts::Parts;
use super::precopy::Copies;

pub(crate) struct Transfers<A: Application> {
    pub(crate) descriptor: Descriptor,
    pub(crate) copies: Copies,
    pub(crate) parts: Parts<A::State>,
    pub(crate) lineages: Lineages,
    pub(crate) last_commit: Option<Instant>,
    /// The connections that have arrived while they may have had an ID of a key that is not active.
    pub(crate) old_key_activation_count: u64,
    /// The snapshot features of each node that has a peer link.
    peer_features: FxHashMap<ServerId, u64>,
}

impl<A: Application> Transfers<A> {
    pub(crate) fn new(descriptor: Descriptor, lineages: Lineages) -> Self {
        Self {
            descriptor,
            copies: Copies::default(),
            parts: Parts::default(),
            lineages,
            last_commit: None,
            old_key_activation_count: 0,
            peer_features: FxHashMap::default(),
        }
    }

    pub(crate) fn add_link(&mut self, peer: ServerId, incarnation: Incarnation, features: u64) {
        self.peer_features.insert(peer, features);
        self.lineages.record_link(peer, incarnation);
    }

    pub(crate) fn remove_link(&mut self, peer: ServerId) {
        self.peer_features.remove(&peer);
    }

    /// Returns `None` if `peer` has no link.
    pub(crate) fn get_peer_features(&self, peer: ServerId) -> Option<u64> {
        self.peer_features.get(&peer).copied()
    }

    pub(crate) fn has_peer_with(&self, feature: u64) -> bool {
        (self.peer_features.values()).any(|features| features & feature != 0)
    }

    /// Whether the application restores format `version` of the application `name`.
    pub(crate) fn can_read_state(&self, name: &str, version: u32) -> bool {
        name == self.descriptor.name && self.descriptor.readable_state_versions.contains(&version)
    }
}
