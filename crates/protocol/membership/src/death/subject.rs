//! What a query is about, and a member's record of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use prost::Message as _;
use quic_handoff_routing::{Endpoint, Incarnation, SurvivorSet, mix_bits};
use quic_handoff_types::Instant;

use super::coordinator::Coordinator;
use super::message::{Kind, Message};
use super::process_table::{Process, ProcessTable};
use super::{Peer, Peers, is_heard, is_repeat_due};
use crate::TICK;

/// After this many ticks without a result the next node starts a query too, because a link of the
/// first may be cut.
const COORDINATOR_TIMEOUT_TICKS: u32 = 5;
const MAX_COORDINATOR_COUNT: u32 = 3;
/// The most copies of a result that a member gets without acknowledging one.
const MAX_RESULT_COUNT: u8 = 20;
/// The most result bytes that are sent at once. It is half of the control socket's buffer.
const MAX_BURST_LENGTH: usize = 2 << 20;

/// A process that has crashed, or one that has drained and whose IDs the clients of a crashed
/// process may still use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct QuerySubject {
    /// Identifies the query. That of a crash has the dead process's incarnation.
    pub id: Incarnation,
    pub process: Process,
    /// A drained process may serve again, so its query covers only the IDs with a lower index.
    pub id_limit: Option<u32>,
}

impl QuerySubject {
    pub(super) fn new_crashed(process: Process) -> Self {
        Self {
            id: process.incarnation(),
            process,
            id_limit: None,
        }
    }

    /// Each `crash` can end further connections of the drained `process`, and needs its own query.
    pub(super) fn new_drained(process: Process, crash: Incarnation) -> Self {
        let drain = mix_bits(process.incarnation().0 ^ u64::from(process.drained_id_limit));
        Self {
            id: Incarnation(drain ^ crash.0),
            process,
            id_limit: Some(process.drained_id_limit),
        }
    }

    pub(super) fn build_message(&self, kind: Kind, now: Instant) -> Message {
        let mut message = Message::new(kind, self.id, &[self.process], now);
        if self.id_limit.is_some() {
            (message.id_limit, message.drained_subject) = (self.id_limit, message.processes.pop());
        }
        message
    }
}

/// What a member knows about one query.
pub(super) struct QueryRecord {
    pub subject: QuerySubject,
    pub age_ticks: u32,
    pub result: Option<Arc<SurvivorSet>>,
    pub coordinator: Option<Coordinator>,
    /// The node that was last told of the death, and whether it has sent a report request since.
    informed_node: Option<(Incarnation, bool)>,
    /// How often each member has been sent the result.
    result_counts: BTreeMap<Incarnation, u8>,
    /// The unanswered report requests, by coordinator.
    pub report_requests: BTreeMap<Incarnation, ReportRequest>,
}

pub(super) struct ReportRequest {
    pub coordinator: Endpoint,
    pub round: u32,
    pub active: Vec<u64>,
    /// Whether [`Membership::poll_report_requests`] has returned since it arrived.
    pub is_dispatched: bool,
}

impl QueryRecord {
    pub(super) fn new(subject: QuerySubject) -> Self {
        Self {
            subject,
            age_ticks: 0,
            result: None,
            coordinator: None,
            informed_node: None,
            result_counts: BTreeMap::new(),
            report_requests: BTreeMap::new(),
        }
    }

    pub(super) fn build_result(&self, now: Instant) -> Option<Message> {
        let message = self.subject.build_message(Kind::Result, now);
        Some(Message {
            age_ticks: self.age_ticks,
            ..message.with_survivors(self.result.as_ref()?)
        })
    }

    /// Sends the result to the members that lack it, those that have joined since included. Without
    /// the role of coordinator, it goes only to the monitored peers that have started since.
    pub(super) fn distribute_result(
        &mut self,
        (now, is_tick): (Instant, bool),
        peers: &Peers,
    ) -> Option<(Vec<Endpoint>, Message)> {
        self.result.as_ref()?;
        let max_count = if is_tick { MAX_RESULT_COUNT } else { 1 };
        let get_count = |node: &Endpoint| self.result_counts.get(&node.incarnation).copied();
        let is_new_member =
            |peer: &Peer| peer.is_monitored && peer.info.uptime < TICK * self.age_ticks;
        let mut recipients: Vec<_> = (peers.values())
            .filter(|peer| peer.is_heard() || peer.is_confirmed())
            .filter(|peer| self.coordinator.is_some() || is_new_member(peer))
            .map(|peer| peer.info.endpoint)
            .filter(|node| get_count(node).unwrap_or(0) < max_count)
            .collect();
        recipients.first()?;
        let result = self.build_result(now)?;
        recipients.sort_by_key(get_count);
        recipients.truncate(MAX_BURST_LENGTH / result.encoded_len());
        for node in &recipients {
            *self.result_counts.entry(node.incarnation).or_default() += 1;
        }
        Some((recipients, result))
    }

    /// Records that `member` has the result.
    pub(super) fn record_result_ack(&mut self, member: Incarnation) {
        self.result_counts.insert(member, MAX_RESULT_COUNT);
    }

    /// Returns whether the report request needs a new report.
    pub(super) fn record_report_request(&mut self, report_request: ReportRequest) -> bool {
        let coordinator = report_request.coordinator.incarnation;
        self.informed_node = Some((coordinator, true));
        let is_new = (self.report_requests.get(&coordinator))
            .is_none_or(|it| it.round < report_request.round);
        if is_new {
            self.report_requests.insert(coordinator, report_request);
        }
        is_new
    }

    /// Whether to tell `node`, which should be the coordinator, of the death now.
    pub(super) fn needs_to_inform(&mut self, node: Incarnation, is_tick: bool) -> bool {
        match self.informed_node {
            Some((informed, has_requested_report)) if informed == node => {
                !has_requested_report && is_tick && is_repeat_due(self.age_ticks)
            }
            _ => {
                self.informed_node = Some((node, false));
                true
            }
        }
    }
}

/// Members with different views may select different nodes, which only repeats the query. The
/// successor of `subject` is the last choice, so that its joining changes nothing.
pub(super) fn select_coordinator(
    record: &QueryRecord,
    local: &Endpoint,
    process_table: &ProcessTable,
    peers: &Peers,
) -> Option<Endpoint> {
    let subject = &record.subject.process;
    let active = process_table.iter().filter(|process| process.is_active());
    let mut candidates: Vec<_> = active.collect();
    candidates.sort_by_cached_key(|process| {
        let score = mix_bits(process.incarnation().0 ^ subject.incarnation().0);
        (process.server_id == subject.server_id, score)
    });
    let rank = (record.age_ticks / COORDINATOR_TIMEOUT_TICKS).min(MAX_COORDINATOR_COUNT - 1);
    let heard = (candidates.into_iter().map(|process| process.endpoint))
        .filter(|it| it.incarnation == local.incarnation || is_heard(peers, it));
    heard.take(rank as usize + 1).last()
}
