//! The moved connections that one QUERY asks about.

use std::collections::BTreeMap;

use quic_handoff_peer::Peer;
use quic_handoff_types::{ConnectionKey, Instant, ServerId};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::host::HealthHost;
use crate::message::{Exchange, Instruction, Message, QueryId, encode_query};
use crate::state::{Reason, State};
use crate::target_stats::TargetStats;

/// Connections on one worker of a target, which share their queries.
pub(crate) struct ConfirmationQuery {
    pub target: Peer,
    pub entries: Vec<(ConnectionKey, State)>,
    pub moved_at: Instant,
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

impl ConfirmationQuery {
    pub fn new(now: Instant, target: Peer, keys: &[ConnectionKey], state: State) -> Self {
        Self {
            target,
            entries: keys.iter().map(|key| (*key, state)).collect(),
            moved_at: now,
            is_join: false,
            is_directed: false,
            query_at: now,
            progress_at: now,
            attempt_count: 0,
            unanswered_count: 0,
        }
    }

    pub fn find_unfinished(&self, key: ConnectionKey) -> Option<usize> {
        (self.entries.iter()).position(|entry| entry.0 == key && entry.1 != State::Finished)
    }

    pub fn has_recalled_entry(&self) -> bool {
        (self.entries.iter()).any(|(_, state)| matches!(state, State::Recalled(_)))
    }

    pub fn send_query<H: HealthHost>(&mut self, context: &mut Context<'_, H>, id: QueryId) {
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
        context
            .channel
            .send_attempt(self.target, attempt, &Message::Query(query), context.host);
        self.unanswered_count = attempt.wrapping_add(1);
        self.attempt_count = self.attempt_count.saturating_add(1);
    }

    /// Counts the connections that have no result as unrecovered, unless they were working.
    pub fn abandon(
        self,
        stats: &mut BTreeMap<ServerId, TargetStats>,
        recalled: &mut FxHashMap<ConnectionKey, QueryId>,
    ) {
        let stats = stats.entry(self.target.worker.server_id).or_default();
        for (key, mut state) in self.entries {
            if matches!(state, State::Recalled(_)) {
                recalled.remove(&key);
            }
            match state {
                State::Finished => {}
                State::Silent => stats.report.unconfirmed_count += 1,
                State::Rechecked
                | State::Reconfirming { .. }
                | State::Recalled(Reason::Placement) => stats.report.confirmed_count += 1,
                _ => stats.report.unrecovered_count += 1,
            }
            change_state(stats, &mut state, State::Finished);
        }
    }
}

/// Changes `state`, and the counts that follow it.
pub(crate) fn change_state(stats: &mut TargetStats, state: &mut State, next: State) {
    match std::mem::replace(state, next) {
        State::Pending | State::Rechecked | State::Reconfirming { .. } | State::Resumed(_) => {
            stats.pending_count -= 1
        }
        State::Silent => stats.report.unconfirmed_count -= 1,
        State::Overdue | State::Recalled(_) => stats.suspect_count -= 1,
        State::Finished => {}
    }
    match next {
        State::Pending | State::Rechecked | State::Reconfirming { .. } | State::Resumed(_) => {
            stats.pending_count += 1
        }
        State::Silent => stats.report.unconfirmed_count += 1,
        State::Overdue | State::Recalled(_) => stats.suspect_count += 1,
        State::Finished => {}
    }
}
