//! What a node's process is for at present, and what follows from that: its drain policy, and the
//! connections that it takes. An upgrade in place changes it (`journal/in-place-upgrade.md`).

use std::time::Duration;

use quic_handoff_routing::MemberState;
use quic_handoff_types::ServerId;
use quic_handoff_worker_messages::ConnectionCommand;

use crate::config::DrainPolicy;

/// The site keeps its number of serving machines, and no balancer has to react: the process leaves
/// the service address itself, and only waits for the packets that are already in its sockets.
const HANDOVER_POLICY: DrainPolicy = DrainPolicy {
    min_serving_nodes: 1,
    balancer_quiet_period: Duration::from_millis(20),
    balancer_timeout: Duration::ZERO,
    min_duration: Duration::ZERO,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProcessRole {
    Regular,
    /// An interim node that takes no connection yet, and passes handshakes to other nodes.
    Standby,
    /// It holds the connections between an old process and a new one.
    Interim,
}

/// A drain to another process of the same machine, after which this one exits.
#[derive(Clone, Copy)]
pub(crate) struct Handover {
    pub(crate) successor: ServerId,
    /// The state that the node returns to if the handover fails.
    pub(crate) initial_state: MemberState,
}

/// Which connections a node takes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Acceptance {
    Nothing,
    /// The groups of a cordoned node still get their new members, and its workers stay balanced.
    HandoffsOnly,
    /// It counts as serving, but passes handshakes to other nodes.
    Standby,
    All,
}

pub(crate) struct NodeLifecycle {
    pub(crate) role: ProcessRole,
    pub(crate) handover: Option<Handover>,
    /// Whether another process has announced that it starts an interim node.
    pub(crate) is_upgrade_reserved: bool,
    /// Whether the site has had another node since this process, or one that it has replaced, started.
    pub(crate) has_had_peer: bool,
    pub(crate) configured_policy: DrainPolicy,
    /// What the workers have last been told to accept.
    acceptance: Acceptance,
    /// Whether connections must move between the node's workers while it is cordoned too.
    depends_on_local_moves: bool,
}

impl NodeLifecycle {
    pub(crate) fn new(configured_policy: DrainPolicy, depends_on_local_moves: bool) -> Self {
        Self {
            role: ProcessRole::Regular,
            handover: None,
            is_upgrade_reserved: false,
            has_had_peer: false,
            configured_policy,
            acceptance: Acceptance::Nothing,
            depends_on_local_moves,
        }
    }

    pub(crate) fn get_policy(&self) -> DrainPolicy {
        (self.handover).map_or(self.configured_policy, |_| HANDOVER_POLICY)
    }

    /// Whether a shutdown without a serving peer has a process to wait for.
    pub(crate) fn may_get_successor(&self) -> bool {
        self.has_had_peer || self.is_upgrade_reserved
    }

    /// Whether another process of the machine should get all packets for the service address.
    pub(crate) fn has_left_service_address(&self, state: MemberState) -> bool {
        let is_replaced = self.handover.is_some() || self.role == ProcessRole::Interim;
        self.role == ProcessRole::Standby || is_replaced && state == MemberState::Drained
    }

    /// Whether the workers have been told to take new connections, or to pass them on.
    pub(crate) fn is_accepting(&self) -> bool {
        matches!(self.acceptance, Acceptance::All | Acceptance::Standby)
    }

    /// Returns the workers' command if they must accept something else in `state`. `can_serve` is
    /// whether the node has joined the site, and has its server ID to itself.
    pub(crate) fn update_acceptance(
        &mut self,
        state: MemberState,
        can_serve: bool,
    ) -> Option<ConnectionCommand> {
        let acceptance = match (state, self.role == ProcessRole::Standby) {
            (MemberState::Serving, false) if can_serve => Acceptance::All,
            (MemberState::Serving, true) if can_serve => Acceptance::Standby,
            (MemberState::Cordoned, false) if self.depends_on_local_moves => {
                Acceptance::HandoffsOnly
            }
            _ => Acceptance::Nothing,
        };
        let has_changed = std::mem::replace(&mut self.acceptance, acceptance) != acceptance;
        has_changed.then_some(ConnectionCommand::SetAccepting {
            new_connections: acceptance == Acceptance::All,
            handoffs: matches!(acceptance, Acceptance::All | Acceptance::HandoffsOnly),
        })
    }
}
