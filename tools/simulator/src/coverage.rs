//! Counts the faults that were injected at each protocol step.

use std::collections::BTreeMap;
use std::fmt;

use quic_handoff_handoff::Step;

use crate::{Action, Direction, LinkConditions, Member, Outcome, Trigger};

/// How often each kind of fault was injected at each protocol step. An action whose trigger never
/// fired does not count.
#[derive(Clone, Debug, Default)]
pub struct Coverage {
    /// For each kind of fault, a count for each entry of [`Step::ALL`] and [`Step::PRECOPY`].
    pub counts: BTreeMap<String, [u64; Step::ALL.len() + Step::PRECOPY.len()]>,
}

impl Coverage {
    /// Counts the actions of one run.
    pub fn add_outcome(&mut self, outcome: &Outcome) {
        for (trigger, action) in &outcome.fired_actions {
            if let Trigger::Step { step, .. } = trigger {
                self.counts.entry(classify_action(action)).or_default()[*step as usize] += 1;
            }
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for word_index in 0..2 {
            write!(formatter, "{:26}", "")?;
            for step in Step::ALL.into_iter().chain(Step::PRECOPY) {
                let word = step.name().split('_').nth(word_index);
                write!(formatter, "{:>10}", word.unwrap_or_default())?;
            }
            writeln!(formatter)?;
        }
        for (kind, counts) in &self.counts {
            write!(formatter, "{kind:26}")?;
            for count in counts {
                write!(formatter, "{count:>10}")?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}

/// Generated scenarios always drain node 1.
fn get_role(member: Member) -> &'static str {
    match member {
        Member::Node(1) => "source",
        Member::Node(_) => "peer",
        Member::Router(_) => "router",
    }
}

fn classify_action(action: &Action) -> String {
    let get_node_role = |node: &u16| get_role(Member::Node(*node));
    let (subject, event) = match action {
        Action::Kill {
            member,
            restart_after: None,
        } => (get_role(*member), "crash"),
        Action::Kill { member, .. } => (get_role(*member), "restart"),
        Action::Pause { member, .. } => (get_role(*member), "pause"),
        Action::Starve { node, .. } | Action::SlowDown { node, .. } => {
            (get_node_role(node), "CPU starvation")
        }
        Action::DrainRouter(_) => ("router", "drain"),
        Action::DisconnectRouter(_) => ("router", "cut off from clients"),
        Action::SlowDownRouter { .. } => ("router", "CPU starvation"),
        Action::JumpClock { node, .. } => (get_node_role(node), "clock jump"),
        Action::LimitTransmitRate { node, .. } => (get_node_role(node), "transmit limit"),
        Action::Partition {
            members,
            direction: Direction::Both,
            ..
        } => (get_role(members[0]), "two-way partition"),
        Action::Partition { members, .. } => (get_role(members[0]), "one-way partition"),
        Action::ImpairLink {
            members,
            direction,
            conditions,
            ..
        } => {
            let link = match members {
                [Member::Node(_), Member::Node(_)] => "peer link",
                _ => "router link",
            };
            let impairment = match (*conditions == LinkConditions::CUT, direction) {
                (true, Direction::Both) => "two-way cut",
                (true, _) => "one-way cut",
                _ if conditions.delay.is_zero() => "impairment",
                _ => "delay",
            };
            (link, impairment)
        }
        Action::ImpairNetwork { .. } => ("network", "impairment"),
        Action::LimitCapacity { .. } => ("site", "capacity limit"),
        Action::Drain { .. } | Action::Terminate(_) => ("operator", "second drain"),
        Action::DeclareDead(_) => ("operator", "declaration of a death"),
        Action::DamageDisk(..) => ("operator", "disk fault"),
        Action::Undrain(_) | Action::Cordon(_) => ("operator", "cancellation"),
        Action::ActivateNewIdConfig(_) | Action::RemoveOldIdConfig => ("operator", "ID rotation"),
        Action::UpdateServerKeys(_) => ("server", "key update"),
        Action::UpdateClientKeys(_) => ("client", "key update"),
        Action::CutClients { .. } => ("client", "path cut"),
        Action::UnresolveNeighbor { .. } => ("client", "unresolved neighbor"),
        Action::Connect(_) => ("client", "handshake"),
        Action::Close { .. } => ("client", "close"),
        Action::DropReplies(_) => ("target", "replies dropped"),
        Action::BlockServiceAddress(_) => ("target", "service address blocked"),
        Action::RemoveFromBalancer(_) => ("target", "not used by the balancer"),
        Action::BlockTunnel { .. } => ("target", "tunnel blocked"),
        Action::Delay { action, .. } => return classify_action(action),
    };
    format!("{subject}: {event}")
}
