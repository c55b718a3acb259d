//! The moved connections that one QUERY asks about.

use std::collections::BTreeMap;

use quic_handoff_types::{ConnectionKey, Instant, ServerId};
use rustc_hash::FxHashMap;

use super::evidence::Evidence;
use super::query::{Instruction, encode_query};
use crate::Host;
use crate::context::Context;
use crate::link::Peer;
use crate::machine::HandoffId;
use crate::message::{Exchange, Message};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Pending,
    /// It was confirmed, but a connection that moved later has failed.
    Rechecked,
    /// It was confirmed, and its client is asked again now that the source gets no packets.
    Reconfirming {
        /// Whether the target has got that request.
        has_started: bool,
    },
    /// It is unconfirmed, and the drain does not wait for it.
    Silent,
    /// Its silent client has been sending again since this time.
    Resumed(Instant),
    Overdue,
    Recalled(Reason),
    Settled,
}

/// Why the source wants a connection back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    /// Its client has not confirmed the target, and still may.
    Silence,
    /// The target has failed.
    Rejection,
    /// The target works, but should have fewer connections.
    Placement,
}

/// Connections on one worker of a target, which share their queries.
pub(super) struct Watch {
    pub target: Peer,
    pub entries: Vec<(ConnectionKey, State)>,
    pub moved_at: Instant,
    /// Whether the target's release sends each client a full-size packet, and counts only that.
    pub requires_full_size: bool,
    /// Whether the connections have moved apart from a drain, in order to join a group.
    pub is_join: bool,
    /// Whether their batch has belonged to no drain. Unlike `is_join`, it is also set during one.
    pub is_directed: bool,
    pub query_at: Instant,
    /// The time of the latest progress, and the queries sent since.
    pub progress_at: Instant,
    pub attempt_count: u16,
    /// The queries sent since the latest report, which select the routes of the next.
    pub unanswered_count: u8,
}

impl Watch {
    pub fn new(now: Instant, target: Peer, keys: &[ConnectionKey], state: State) -> Self {
        Self {
            target,
            entries: keys.iter().map(|key| (*key, state)).collect(),
            moved_at: now,
            requires_full_size: false,
            is_join: false,
            is_directed: false,
            query_at: now,
            progress_at: now,
            attempt_count: 0,
            unanswered_count: 0,
        }
    }

    pub fn find_unsettled(&self, key: ConnectionKey) -> Option<usize> {
        (self.entries.iter()).position(|entry| entry.0 == key && entry.1 != State::Settled)
    }

    pub fn has_recalled_entry(&self) -> bool {
        (self.entries.iter()).any(|(_, state)| matches!(state, State::Recalled(_)))
    }

    pub fn send_query<H: Host>(&mut self, context: &mut Context<'_, H>, id: HandoffId) {
        let body = encode_query(self.entries.iter().map(|&(key, state)| match state {
            State::Recalled(Reason::Silence) => (key, Instruction::ReturnUnlessConfirmed),
            State::Recalled(_) => (key, Instruction::Return),
            State::Reconfirming { has_started: false } => (key, Instruction::Reconfirm),
            State::Reconfirming { .. } => (key, Instruction::AwaitReconfirmation),
            _ => (key, Instruction::Keep),
        }));
        let attempt = self.unanswered_count;
        let query = Exchange {
            id,
            attempt,
            body: &body,
        };
        context.send_attempt(self.target, attempt, &Message::Query(query));
        self.unanswered_count = attempt.wrapping_add(1);
        self.attempt_count = self.attempt_count.saturating_add(1);
    }

    /// Counts the connections that have no result as unrecovered, unless they were working.
    pub fn abandon(
        self,
        evidence: &mut BTreeMap<ServerId, Evidence>,
        recalled: &mut FxHashMap<ConnectionKey, HandoffId>,
    ) {
        let evidence = evidence.entry(self.target.worker.server_id).or_default();
        for (key, mut state) in self.entries {
            if matches!(state, State::Recalled(_)) {
                recalled.remove(&key);
            }
            match state {
                State::Settled => {}
                State::Silent => evidence.report.unconfirmed_count += 1,
                State::Rechecked
                | State::Reconfirming { .. }
                | State::Recalled(Reason::Placement) => evidence.report.confirmed_count += 1,
                _ => evidence.report.unrecovered_count += 1,
            }
            change_state(evidence, &mut state, State::Settled);
        }
    }
}

/// Changes `state`, and the counts that follow it.
pub(super) fn change_state(evidence: &mut Evidence, state: &mut State, next: State) {
    match std::mem::replace(state, next) {
        State::Pending | State::Rechecked | State::Reconfirming { .. } | State::Resumed(_) => {
            evidence.pending_count -= 1
        }
        State::Silent => evidence.report.unconfirmed_count -= 1,
        State::Overdue | State::Recalled(_) => evidence.suspect_count -= 1,
        State::Settled => {}
    }
    match next {
        State::Pending | State::Rechecked | State::Reconfirming { .. } | State::Resumed(_) => {
            evidence.pending_count += 1
        }
        State::Silent => evidence.report.unconfirmed_count += 1,
        State::Overdue | State::Recalled(_) => evidence.suspect_count += 1,
        State::Settled => {}
    }
}
