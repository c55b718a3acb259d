//! Carries out the handoffs of a worker: its connections and groups leave and arrive here.

mod capture;
mod connection;
mod copies;
mod copy_host;
mod copy_size;
mod delta;
mod group;
mod owner_history;
mod parts;
mod peer_host;
mod precopy;
mod preparation;
mod saved_state;
mod snapshot;
mod source_host;
mod takeover;
mod target_host;
mod unit;

use quic_handoff_application::{Application, Descriptor};
use quic_handoff_handoff::ProtocolStack;
use quic_handoff_replication::HandoffGate;
use quic_handoff_routing::{Incarnation, NodeEntry};
use quic_handoff_types::{ConnectionKey, Instant, ServerId};
use rustc_hash::FxHashMap;

use self::copies::Copies;
pub(crate) use self::owner_history::OwnerHistory;
use self::parts::SnapshotParts;
use self::preparation::Preparations;
pub(crate) use self::snapshot::build_snapshot;
pub(crate) use self::takeover::Takeover;
use self::unit::{FrozenUnit, PreparedUnit};
use crate::admission::Admission;
use crate::connections::Core;
use crate::groups::Groups;
use crate::packet::HeldPacket;

pub(crate) struct Transfers<A: Application> {
    pub(crate) descriptor: Descriptor,
    copies: Copies,
    /// Holds an application's state while it is written to the replication log.
    state_buffer: Vec<u8>,
    parts: SnapshotParts<A::State>,
    pub(crate) preparations: Preparations,
    pub(crate) owner_history: OwnerHistory,
    pub(crate) handoff_gate: HandoffGate,
    /// Set while a batch returns whose target may have run it without a commit.
    pub(crate) is_target_replaced: bool,
    pub(crate) last_commit: Option<Instant>,
    /// The worker's connections at the start of its current drain, or 0.
    pub(crate) drain_size: usize,
    /// The key and epoch of each connection that the locator has yet to learn of.
    pub(crate) activations: Vec<(ConnectionKey, u64)>,
    /// The connections that have arrived while they may have had an ID of a key that is not active.
    pub(crate) old_key_activation_count: u64,
    /// The snapshot features of each node that has a peer link.
    peer_features: FxHashMap<ServerId, u64>,
}

impl<A: Application> Transfers<A> {
    pub(crate) fn new(descriptor: Descriptor, owner_history: OwnerHistory) -> Self {
        Self {
            descriptor,
            copies: Copies::default(),
            state_buffer: Vec::new(),
            parts: SnapshotParts::default(),
            preparations: Preparations::default(),
            owner_history,
            is_target_replaced: false,
            handoff_gate: HandoffGate::default(),
            last_commit: None,
            drain_size: 0,
            activations: Vec::new(),
            old_key_activation_count: 0,
            peer_features: FxHashMap::default(),
        }
    }

    pub(crate) fn add_link(&mut self, peer: ServerId, incarnation: Incarnation, features: u64) {
        self.peer_features.insert(peer, features);
        self.owner_history.record_link(peer, incarnation);
    }

    pub(crate) fn remove_link(&mut self, peer: ServerId) {
        self.peer_features.remove(&peer);
    }

    /// Returns `None` if `peer` has no link.
    fn get_peer_features(&self, peer: ServerId) -> Option<u64> {
        self.peer_features.get(&peer).copied()
    }

    /// Whether the worker has the key of the current process of `node`.
    pub(crate) fn has_link(&self, node: &NodeEntry) -> bool {
        self.peer_features.contains_key(&node.server_id)
            && self.owner_history.get_linked_process(node.server_id)
                == Some(node.endpoint.incarnation)
    }

    fn has_any_link(&self) -> bool {
        !self.peer_features.is_empty()
    }

    fn has_peer_with(&self, feature: u64) -> bool {
        (self.peer_features.values()).any(|features| features & feature != 0)
    }

    /// Whether the application restores format `version` of the application `name`.
    fn can_read_state(&self, name: &str, version: u32) -> bool {
        name == self.descriptor.name && self.descriptor.readable_state_versions.contains(&version)
    }
}

/// A worker for the length of one call into its protocols.
pub(crate) struct WorkerHost<'a, A: Application, O> {
    pub(crate) now: Instant,
    pub(crate) core: &'a mut Core<A>,
    pub(crate) groups: &'a mut Groups<A>,
    pub(crate) transfers: &'a mut Transfers<A>,
    pub(crate) admission: &'a Admission,
    pub(crate) output: &'a mut O,
}

/// The protocols of a worker whose connections have the application's `State`.
pub(crate) type Protocols<State> =
    ProtocolStack<HeldPacket, FrozenUnit<State>, PreparedUnit<State>>;
