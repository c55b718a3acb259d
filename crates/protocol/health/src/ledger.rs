//! One record for each connection that a worker has moved, and the counts of each target.

use std::collections::BTreeMap;

use quic_handoff_peer::Peer;
use quic_handoff_types::{ConnectionKey, Instant, ServerId};
use rustc_hash::FxHashMap;

use crate::message::{Instruction, QueryId};
use crate::phase::{Phase, RecallReason, Trial};
use crate::query::{Progress, Queries};
use crate::target_record::TargetRecord;

#[derive(Clone, Copy)]
pub(crate) struct Move {
    pub target: Peer,
    pub phase: Phase,
    /// The start of its latest trial.
    pub start_time: Instant,
    /// Whether its batch has belonged to no drain.
    pub is_directed: bool,
    /// The only query whose REPORT applies to it.
    pub query_id: QueryId,
}

impl Move {
    pub fn server_id(&self) -> ServerId {
        self.target.worker.server_id
    }

    pub fn get_instruction(&self) -> Instruction {
        match self.phase {
            Phase::Recalled(RecallReason::Silence) => Instruction::ReturnUnlessConfirmed,
            Phase::Recalled(_) => Instruction::Return,
            Phase::Pending(Trial::Recheck { has_started: false }) => Instruction::Reconfirm,
            Phase::Pending(Trial::Recheck { .. }) => Instruction::AwaitReconfirmation,
            _ => Instruction::Keep,
        }
    }
}

/// A confirmed connection stays until the drain ends, because its target can still fail.
#[derive(Default)]
pub(crate) struct Ledger {
    pub moves: FxHashMap<ConnectionKey, Move>,
    pub targets: BTreeMap<ServerId, TargetRecord>,
    pub queries: Queries,
}

impl Ledger {
    pub fn get_target(&mut self, server_id: ServerId) -> &mut TargetRecord {
        self.targets.entry(server_id).or_default()
    }

    pub fn insert_move(&mut self, key: ConnectionKey, entry: Move) {
        // A connection that has come back by itself, and is tested or unconfirmed, starts again.
        self.remove_move(key);
        self.get_target(entry.server_id()).add_count(entry.phase, 1);
        self.moves.insert(key, entry);
    }

    /// Removes the connection `key` from the records and the counts.
    pub fn remove_move(&mut self, key: ConnectionKey) -> Option<Move> {
        let entry = self.moves.remove(&key)?;
        self.get_target(entry.server_id())
            .add_count(entry.phase, -1);
        Some(entry)
    }

    /// Counts the connection `key` in `phase` for good, and stops following it.
    pub fn finish_move(&mut self, key: ConnectionKey, phase: Phase) {
        if let Some(entry) = self.remove_move(key) {
            self.get_target(entry.server_id()).add_count(phase, 1);
        }
    }

    pub fn set_phase(&mut self, key: ConnectionKey, phase: Phase) -> &mut Move {
        let entry = self.moves.get_mut(&key).expect("the key has a record");
        let target = self.targets.entry(entry.server_id()).or_default();
        target.add_count(std::mem::replace(&mut entry.phase, phase), -1);
        target.add_count(phase, 1);
        entry
    }

    /// The connections for which `is_selected` is true, in the order of their trials.
    pub fn select_keys(
        &self,
        is_selected: impl Fn(ConnectionKey, &Move) -> bool,
    ) -> Vec<ConnectionKey> {
        let selected = self.moves.iter().filter(|it| is_selected(*it.0, it.1));
        let mut keys: Vec<_> = selected.map(|(key, it)| (it.start_time, *key)).collect();
        keys.sort_unstable();
        keys.into_iter().map(|(_, key)| key).collect()
    }

    /// Asks about `keys` at `send_at`, in place of their earlier queries.
    pub fn schedule_queries(
        &mut self,
        keys: &[ConnectionKey],
        send_at: Instant,
        progress: Progress,
    ) {
        let keys = keys.iter().map(|key| (self.moves[key].target, *key));
        self.queries
            .schedule(keys.collect(), (send_at, progress), |key, id| {
                self.moves.entry(key).and_modify(|it| it.query_id = id);
            });
    }

    /// Asks for `keys` back.
    pub fn recall(&mut self, now: Instant, keys: &[ConnectionKey], reason: RecallReason) {
        for &key in keys {
            self.set_phase(key, Phase::Recalled(reason));
        }
        self.schedule_queries(keys, now, Progress::new(now));
    }

    /// Has `count` confirmed clients of `target` acknowledge another packet. They take turns.
    pub fn recheck(&mut self, now: Instant, target: ServerId, count: u64) {
        let mut keys =
            self.select_keys(|_, it| it.server_id() == target && it.phase == Phase::Confirmed);
        keys.truncate(count as usize);
        for &key in &keys {
            let trial = Trial::Recheck { has_started: false };
            self.set_phase(key, Phase::Pending(trial)).start_time = now;
        }
        self.schedule_queries(&keys, now, Progress::new(now));
    }

    /// The connections that the query `id` still decides about.
    pub fn get_queried(&self, key: ConnectionKey, id: QueryId) -> Option<&Move> {
        (self.moves.get(&key)).filter(|it| it.query_id == id && it.phase.needs_reports())
    }

    /// Stops waiting for the query `id`. A drain goes on asking a silent target about the connections that
    /// may stay there, because either node may only be cut off.
    pub fn expire_query(&mut self, now: Instant, id: QueryId, is_drain_active: bool) {
        let query = &self.queries.entries[&id];
        if is_drain_active && query.timer.is_some_and(|timer| timer.attempt > 1) {
            let mut keys = query.keys.clone();
            keys.retain(|&key| {
                self.get_queried(key, id).is_some_and(|it| {
                    matches!(
                        it.get_instruction(),
                        Instruction::Keep | Instruction::ReturnUnlessConfirmed
                    )
                })
            });
            keys.iter()
                .for_each(|&key| _ = self.set_phase(key, Phase::Unconfirmed));
            self.schedule_queries(&keys, now, Progress::new(now));
        }
        self.abandon_query(id);
    }

    /// Ends the query `id`. Its connections count as unrecovered, unless they were working.
    pub fn abandon_query(&mut self, id: QueryId) {
        let keys = self.queries.entries.remove(&id).map(|query| query.keys);
        for key in keys.unwrap_or_default() {
            let phase = match self.get_queried(key, id).map(|it| it.phase) {
                None => continue,
                Some(Phase::Unconfirmed) => Phase::Unconfirmed,
                Some(Phase::Pending(Trial::Recheck { .. }))
                | Some(Phase::Recalled(RecallReason::Overload)) => Phase::Confirmed,
                Some(_) => Phase::Unrecovered,
            };
            self.finish_move(key, phase);
        }
    }
}
