//! What a handoff batch owns: connections and groups that cannot run.

use std::time::Duration;

use quic_handoff_application::Group;
use quic_handoff_handoff::MIN_IDLE_TIME;
use quic_handoff_routing::IngressId;
use quic_handoff_transport::{Frozen, Prepared};
use quic_handoff_types::ConnectionKey;

use crate::connections::Metadata;
use crate::groups::GroupAges;

/// One entry of a handoff batch, with connections of type `C`.
pub(crate) enum Unit<C, State> {
    Connection(C),
    Group(SuspendedGroup<C, State>),
}

pub(crate) type FrozenUnit<State> = Unit<FrozenConnection<State>, State>;

pub(crate) type PreparedUnit<State> = Unit<Restored<State>, State>;

/// A group that cannot run.
pub(crate) struct SuspendedGroup<C, State> {
    pub(super) group: Box<dyn Group<State>>,
    pub(super) members: Vec<(ConnectionKey, Unit<C, State>)>,
    pub(super) ages: GroupAges,
}

impl<C, State> SuspendedGroup<C, State> {
    /// For how long a RELEASE can save the group even after its members' idle timeouts. A timer keeps
    /// it without them.
    pub fn get_own_timeout(&self) -> Duration {
        self.ages
            .timer_age
            .map_or(Duration::ZERO, |_| Duration::MAX)
    }
}

impl<C, State> Unit<C, State> {
    /// The connection itself for `index` 0, or the group's member at `index`.
    pub(super) fn get_connection(&self, index: usize) -> Option<&C> {
        match self {
            Self::Connection(connection) => (index == 0).then_some(connection),
            Self::Group(group) => group.members.get(index)?.1.get_connection(0),
        }
    }
}

/// A connection on its source. Nothing in it can encrypt a packet or reach the application.
pub(crate) struct FrozenConnection<State> {
    pub(super) metadata: Metadata,
    pub(super) transport: Frozen,
    /// The application has no state for a handshake.
    pub(super) state: Option<State>,
}

impl<State> FrozenConnection<State> {
    /// A compact connection may just have had a keep-alive, but was silent for long before it.
    pub(super) fn was_idle(&self) -> bool {
        self.transport.is_compact() || self.transport.was_idle_for(MIN_IDLE_TIME)
    }
}

/// A decoded and validated snapshot.
pub(crate) struct Restored<State> {
    pub(super) transport: Prepared,
    pub(super) state: Option<State>,
    pub(super) epoch: u64,
    pub(super) owners: Vec<u64>,
    pub(super) age: Duration,
    pub(super) timer_age: Option<Duration>,
    pub(super) ingress: Option<IngressId>,
    /// Whether a target must reach a router with the service address of `ingress`.
    pub(super) requires_ingress: bool,
}
