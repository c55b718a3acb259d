//! When a source asks the workers of its targets about their arrivals.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_peer::{Peer, Priority, RetryTimer};
use quic_handoff_types::{ConnectionKey, Instant};

use crate::context::Context;
use crate::host::HealthHost;
use crate::message::{Exchange, Instruction, MAX_QUERY_COUNT, Message, QueryId, encode_query};

/// A query times out only after this many transmissions, so a pause of the source ends no wait.
const MIN_ATTEMPT_COUNT: u16 = 20;

/// One request to one worker. Its REPORT ends it.
pub(crate) struct Query {
    pub target: Peer,
    pub keys: Vec<ConnectionKey>,
    pub progress: Progress,
    send_at: Instant,
    /// Set once the query has been sent.
    pub timer: Option<RetryTimer>,
}

/// Since when the target has not done what it is asked, and how often it has been asked.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub time: Instant,
    attempt_count: u16,
}

impl Progress {
    pub fn new(time: Instant) -> Self {
        Self {
            time,
            attempt_count: 0,
        }
    }

    pub fn has_timed_out(self, now: Instant, timeout: Duration) -> bool {
        self.attempt_count >= MIN_ATTEMPT_COUNT && now - self.time >= timeout
    }
}

#[derive(Default)]
pub(crate) struct Queries {
    pub entries: BTreeMap<QueryId, Query>,
    /// Numbers the queries. A link's key is for two processes, so the numbers need not be random.
    query_count: u64,
}

impl Queries {
    /// Schedules the queries for `keys`, and passes each key to `record_query` with its query.
    pub fn schedule(
        &mut self,
        mut keys: Vec<(Peer, ConnectionKey)>,
        (send_at, progress): (Instant, Progress),
        mut record_query: impl FnMut(ConnectionKey, QueryId),
    ) {
        keys.sort_by_key(|(target, _)| target.worker);
        let groups = keys.chunk_by(|left, right| left.0 == right.0);
        for group in groups.flat_map(|group| group.chunks(MAX_QUERY_COUNT)) {
            self.query_count += 1;
            let id = QueryId(self.query_count.into());
            group.iter().for_each(|(_, key)| record_query(*key, id));
            let query = Query {
                target: group[0].0,
                keys: group.iter().map(|(_, key)| *key).collect(),
                progress,
                send_at,
                timer: None,
            };
            self.entries.insert(id, query);
        }
    }

    /// Sends every query by `time`.
    pub fn expedite(&mut self, time: Instant) {
        (self.entries.values_mut()).for_each(|query| query.send_at = query.send_at.min(time));
    }

    pub fn next_timeout(&self) -> Instant {
        let get_time = |query: &Query| query.timer.map_or(query.send_at, |timer| timer.due_at);
        (self.entries.values().map(get_time).min()).unwrap_or(Instant::NEVER)
    }

    /// Sends and repeats the queries that are due.
    pub fn poll<H: HealthHost>(
        &mut self,
        Context { now, host, channel }: &mut Context<'_, H>,
        get_instruction: impl Fn(ConnectionKey, QueryId) -> Instruction,
    ) {
        for (&id, query) in &mut self.entries {
            let server_id = query.target.worker.server_id;
            let attempt = match &mut query.timer {
                Some(timer) => timer.poll(*now, *host),
                None if *now < query.send_at => None,
                None => {
                    query.timer = Some(channel.start_request(*now, server_id, Priority::Query));
                    Some(0)
                }
            };
            if let Some(attempt) = attempt {
                let keys = query.keys.iter();
                let body = &encode_query(keys.map(|&key| (key, get_instruction(key, id))));
                let message = Message::Query(Exchange { id, attempt, body });
                channel.send_attempt(query.target, attempt, &message, *host);
                query.progress.attempt_count = query.progress.attempt_count.saturating_add(1);
            }
        }
    }
}
