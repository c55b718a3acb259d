//! Runs a scenario with replication, and checks what that adds to the promises.

use std::hash::BuildHasher;

use quic_handoff_load::{ClientSummary, Outcome};
use quic_handoff_routing::SessionTerm;
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::simulation::Simulation;
use crate::{Action, Ingress, Member, Scenario, Trigger};

/// Which replies of replaced owners have reached no client.
#[derive(Default)]
pub(crate) struct Fences {
    terms: FxHashSet<SessionTerm>,
    /// The hashes of the replies that routers have sent.
    sent_replies: FxHashSet<u64>,
}

impl Fences {
    pub(crate) fn record_terms(&mut self, terms: impl Iterator<Item = SessionTerm>) {
        self.terms.extend(terms);
    }

    pub(crate) fn record_reply(&mut self, reply: &[u8]) {
        self.sent_replies.insert(FxBuildHasher.hash_one(reply));
    }

    /// Whether `reply` is a replaced owner's, and no router has sent it.
    pub(crate) fn is_fenced(&self, session_id: u64, reply: &[u8]) -> bool {
        self.terms.iter().any(|term| term.contains(session_id))
            && !self.sent_replies.contains(&FxBuildHasher.hash_one(reply))
    }
}

impl Scenario {
    /// Turns replication on, in three of four seeds with an egress deadline. Every node that is killed and
    /// stays off is declared dead, because without that deadline or routers that fence it, a takeover needs a proof.
    pub fn enable_replication(&mut self) {
        (self.has_replication, self.has_egress_deadline) = (true, !self.seed.is_multiple_of(4));
        for (trigger, action) in self.actions.clone() {
            if let Action::Kill {
                member: Member::Node(node),
                restart_after: None,
            } = action
                && self.ingress != Ingress::Relay
            {
                let delay = std::time::Duration::from_millis(1200);
                self.add_action(trigger, Action::DeclareDead(node).delay_by(delay));
            }
        }
    }

    /// Whether an owner, a standby and a witness are left while the first drain has ended.
    fn has_spare_members(&self) -> bool {
        let drains = self.actions.iter().any(|(_, it)| it.is_drain());
        let node_count = self.node_count - u16::from(drains);
        node_count >= 2 && node_count + u16::from(self.router_count) >= 3
    }

    /// Whether the scenario has one failure at most, of a kind that replication covers, and drains no other node than node 1.
    fn has_single_failure(&self) -> bool {
        let failures = self.actions.iter().filter(|(trigger, action)| {
            let is_planned_stop = *trigger == Trigger::SafeToStop(1);
            !is_planned_stop && !action.is_harmless()
        });
        // Without a fence, only the proof of a crash leads to a takeover, and it must precede the idle timeout.
        let is_covered = |(_, action): &(Trigger, Action)| match action {
            _ if self.ingress == Ingress::Relay || self.has_egress_deadline => true,
            Action::Pause { .. } | Action::Partition { .. } => false,
            Action::Kill { restart_after, .. } => {
                restart_after.is_none_or(|delay| delay < self.workload.connection.idle_timeout)
            }
            _ => true,
        };
        failures.clone().count() <= 1
            && failures.clone().all(is_covered)
            && self.unfit_node.is_none()
    }
}

impl Action {
    fn is_drain(&self) -> bool {
        match self {
            Self::Delay { action, .. } => action.is_drain(),
            action => matches!(action, Self::Drain { .. } | Self::Terminate(_)),
        }
    }

    /// Whether it takes no member out of service but node 1, by a drain.
    fn is_harmless(&self) -> bool {
        match self {
            Self::Delay { action, .. } => action.is_harmless(),
            action => matches!(
                action,
                Self::Drain { node: 1, .. }
                    | Self::Undrain(_)
                    | Self::DeclareDead(_)
                    | Self::ActivateNewIdConfig(_)
                    | Self::UpdateServerKeys(_)
                    | Self::UpdateClientKeys(_)
                    | Self::CutClients { .. }
                    | Self::Connect(_)
                    | Self::Close { .. }
            ),
        }
    }
}

impl Simulation<'_> {
    /// Whether every worker has a standby, or the site is too small for that.
    pub(crate) fn is_protected(&self) -> bool {
        let scenario = self.simulation.scenario;
        let mut threads = self.nodes.values().flat_map(|node| &node.workers);
        scenario.node_count < 2
            || scenario.unfit_node.is_some()
            || scenario.node_count + u16::from(scenario.router_count) < 3
            || threads.all(|thread| thread.worker.get_status().replication.standby.is_some())
    }
}

/// No single failure loses a connection that was established before it. Returns the violation.
pub(crate) fn check_survival(scenario: &Scenario, clients: &[ClientSummary]) -> Option<String> {
    if !(scenario.has_replication && scenario.has_spare_members() && scenario.has_single_failure())
    {
        return None;
    }
    let mut initial = clients.iter().take(scenario.client_count);
    let index =
        initial.position(|it| !matches!(it.outcome, Outcome::Completed | Outcome::Abandoned))?;
    Some(format!(
        "a single failure has lost the replicated client {index}"
    ))
}
