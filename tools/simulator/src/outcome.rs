//! The result of one simulation.

use std::fmt;

use quic_handoff_admin::DrainProgress;
use quic_handoff_checker::Report;
use quic_handoff_load::ClientSummary;

use crate::{Action, Traffic, Trigger};

/// The result of one simulation.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// The history checker's verdict on each promise.
    pub report: Report,
    /// The simulator's own invariants that did not hold.
    pub invariant_violations: Vec<String>,
    /// What each client saw, in the order of connection.
    pub clients: Vec<ClientSummary>,
    /// The drains that ended, in that order.
    pub drains: Vec<DrainOutcome>,
    /// Totals over all nodes.
    pub totals: Totals,
    /// What was sent in each second.
    pub traffic: Traffic,
    /// The actions that a protocol step or a drain phase triggered.
    pub fired_actions: Vec<(Trigger, Action)>,
    /// The number of actions whose trigger never fired.
    pub unfired_count: usize,
    /// A hash of the packet trace, which is the same whenever the scenario runs.
    pub digest: u64,
    /// The actions, protocol steps and drain phases, one on each line.
    pub log: String,
}

/// How a drain ended.
#[derive(Clone, Debug)]
pub struct DrainOutcome {
    /// The drained node.
    pub node: u16,
    /// What the node reported.
    pub progress: DrainProgress,
}

/// Totals over all nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Client packets that nodes dropped: a full buffer, the hop limit, or a failed lookup.
    pub dropped_packet_count: u64,
    /// Client packets that nodes could not decode.
    pub invalid_packet_count: u64,
    /// How often a node forwarded a client packet.
    pub forwarded_packet_count: u64,
    /// Lookups of a connection's owner.
    pub lookup_count: u64,
    /// Idle connections that arrived without a packet to their clients.
    pub deferred_count: u64,
    /// Those that stayed encoded.
    pub compact_arrival_count: u64,
    /// How often a worker encoded an idle connection.
    pub compaction_count: u64,
    /// The link keys that the workers held at their end.
    pub link_count: usize,
    /// Connections that standbys took over.
    pub takeover_count: u64,
    /// The most times that nodes forwarded one packet.
    pub max_hop_count: u8,
    /// The most bytes that one worker held when it reported its status.
    pub max_held_bytes: usize,
}

impl Outcome {
    /// Whether every promise and every invariant held.
    pub fn is_passed(&self) -> bool {
        self.report.is_passed() && self.invariant_violations.is_empty()
    }

    /// The number of clients that did not get all their replies and close normally.
    pub fn count_lost_connections(&self) -> usize {
        use quic_handoff_load::Outcome::{Abandoned, Completed};
        self.clients
            .iter()
            .filter(|client| !matches!(client.outcome, Completed | Abandoned))
            .count()
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.report)?;
        for violation in &self.invariant_violations {
            writeln!(formatter, "invariant violated {violation}")?;
        }
        Ok(())
    }
}
