//! One record for each connection that a worker has moved, the counts of each target, and the queries.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_peer::{Peer, Priority, RetryTimer};
use quic_handoff_types::{ConnectionKey, Instant, ServerId, ShardedMap};

use crate::context::Context;
use crate::host::HealthHost;
use crate::message::{Instruction, MAX_QUERY_COUNT, Message, QueryId, encode_query};
use crate::phase::{Phase, RecallReason, Trial};
use crate::policy::POLICY;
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

/// One request to one worker. Its REPORT ends it.
pub(crate) struct Query {
    pub target: Peer,
    pub keys: Vec<ConnectionKey>,
    /// The time of its first transmission, and then of its latest.
    pub send_time: Instant,
    pub timer: Option<RetryTimer>,
    /// How long the target has not done what it is asked. A pause of the source adds little.
    pub stalled_duration: Duration,
}

/// A confirmed connection stays until the drain ends, because its target can still fail.
#[derive(Default)]
pub(crate) struct Ledger {
    pub moves: ShardedMap<ConnectionKey, Move>,
    pub targets: BTreeMap<ServerId, TargetRecord>,
    pub queries: BTreeMap<QueryId, Query>,
    /// A link's key is for two processes, so the IDs need not be random.
    query_count: QueryId,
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

    /// Asks about `keys` at `send_time`, in place of their earlier queries.
    pub fn schedule_queries(
        &mut self,
        keys: &[ConnectionKey],
        send_time: Instant,
        stalled_duration: Duration,
    ) {
        let mut keys = Vec::from_iter(keys.iter().map(|key| (self.moves[key].target, *key)));
        keys.sort_by_key(|(target, _)| target.worker);
        let groups = keys.chunk_by(|left, right| left.0 == right.0);
        for group in groups.flat_map(|group| group.chunks(MAX_QUERY_COUNT)) {
            self.query_count += 1;
            for (_, key) in group {
                (self.moves.get_mut(key).into_iter()).for_each(|it| it.query_id = self.query_count);
            }
            let query = Query {
                target: group[0].0,
                keys: group.iter().map(|(_, key)| *key).collect(),
                send_time,
                timer: None,
                stalled_duration,
            };
            self.queries.insert(self.query_count, query);
        }
    }

    /// Sends and repeats the queries that are due. Returns those that have stalled for `timeout`.
    pub fn poll_queries<H: HealthHost>(
        &mut self,
        Context { now, host, channel }: &mut Context<'_, H>,
        timeout: Duration,
    ) -> Vec<QueryId> {
        let mut expired_ids = Vec::new();
        for (&id, query) in &mut self.queries {
            let server_id = query.target.worker.server_id;
            let attempt = match &mut query.timer {
                Some(timer) => timer.poll(*now, *host),
                None => (*now >= query.send_time).then_some(0),
            };
            let Some(attempt) = attempt else {
                continue;
            };
            (query.timer).get_or_insert(channel.start_request(*now, server_id, Priority::Query));
            let previous_time = std::mem::replace(&mut query.send_time, *now);
            query.stalled_duration += POLICY.retry_delay.min(*now - previous_time);
            // A target returns thousands of connections one batch after another.
            if *now - self.targets[&server_id].returned_at < POLICY.retry_delay {
                query.stalled_duration = Duration::ZERO;
            }
            expired_ids.extend((query.stalled_duration >= timeout).then_some(id));
            let body = &encode_query(query.keys.iter().map(|&key| {
                let entry = self.moves.get(&key).filter(|entry| entry.query_id == id);
                (key, entry.map_or(Instruction::Keep, Move::get_instruction))
            }));
            let message = Message {
                is_report: false,
                id,
                attempt,
                body,
            };
            channel.send_attempt(query.target, attempt, &message, *host);
        }
        expired_ids
    }

    /// Asks for `keys` back.
    pub fn recall(&mut self, now: Instant, keys: &[ConnectionKey], reason: RecallReason) {
        for &key in keys {
            self.set_phase(key, Phase::Recalled(reason));
        }
        self.schedule_queries(keys, now, Duration::ZERO);
    }

    /// Has `count` confirmed clients of `target` acknowledge another packet. They take turns.
    pub fn recheck(&mut self, now: Instant, target: ServerId, count: u64) {
        if self.get_target(target).stats.confirmed_count == 0 {
            return;
        }
        let mut keys =
            self.select_keys(|_, it| it.server_id() == target && it.phase == Phase::Confirmed);
        keys.truncate(count as usize);
        for &key in &keys {
            let trial = Trial::Recheck { has_started: false };
            self.set_phase(key, Phase::Pending(trial)).start_time = now;
        }
        self.schedule_queries(&keys, now, Duration::ZERO);
    }

    /// The connections that the query `id` still decides about.
    pub fn get_queried(&self, key: ConnectionKey, id: QueryId) -> Option<&Move> {
        (self.moves.get(&key)).filter(|it| it.query_id == id && it.phase.needs_reports())
    }

    /// Ends the query `id`. Its connections count as unrecovered, unless they were working. With
    /// `retry_time`, those that may stay are asked about again, because either node may only be cut off.
    pub fn abandon_query(&mut self, id: QueryId, retry_time: Option<Instant>) {
        let query = self.queries.remove(&id).expect("the ID has a query");
        let retry_time = retry_time.filter(|_| query.timer.is_some_and(|it| it.attempt > 0));
        let mut followed_keys = Vec::new();
        for key in query.keys {
            match self.get_queried(key, id).map(|it| it.phase) {
                None => {}
                Some(
                    Phase::Pending(Trial::Recheck { .. }) | Phase::Recalled(RecallReason::Overload),
                ) => self.finish_move(key, Phase::Confirmed),
                Some(phase)
                    if retry_time.is_some() && phase != Phase::Recalled(RecallReason::Failure) =>
                {
                    self.set_phase(key, Phase::Unconfirmed);
                    followed_keys.push(key);
                }
                Some(Phase::Unconfirmed) => self.finish_move(key, Phase::Unconfirmed),
                Some(_) => self.finish_move(key, Phase::Unrecovered),
            }
        }
        self.schedule_queries(
            &followed_keys,
            retry_time.unwrap_or_default(),
            Duration::ZERO,
        );
    }
}
