//! What a census is about, and a member's record of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use prost::Message as _;
use quic_handoff_routing::{Endpoint, Findings, Incarnation, mix_bits};
use quic_handoff_types::Instant;

use super::coordinator::Coordinator;
use super::message::{Kind, Message};
use super::roster::{Process, Roster};
use super::{Peer, Peers, is_heard, is_repeat_due};
use crate::TICK;

/// After this many ticks without a verdict the next node starts a census too, because a link of the
/// first may be cut.
const COORDINATOR_TIMEOUT_TICKS: u32 = 5;
const MAX_COORDINATOR_COUNT: u32 = 3;
/// The most copies of a verdict that a member gets without acknowledging one.
const MAX_VERDICT_COUNT: u8 = 20;
/// The most verdict bytes that are sent at once. It is half of the control socket's buffer.
const MAX_BURST_LENGTH: usize = 2 << 20;

/// A process that has crashed, or one that has drained and whose IDs the clients of a crashed
/// process may still use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Subject {
    /// Identifies the census. That of a crash has the dead process's incarnation.
    pub id: Incarnation,
    pub process: Process,
    /// A drained process may serve again, so its census covers only the IDs with a lower index.
    pub id_limit: Option<u32>,
}

impl Subject {
    pub(super) fn new_crashed(process: Process) -> Self {
        Self {
            id: process.incarnation(),
            process,
            id_limit: None,
        }
    }

    /// Each `crash` can end further connections of the drained `process`, and needs its own census.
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

/// What a member knows about one census.
pub(super) struct CensusRecord {
    pub subject: Subject,
    pub age_ticks: u32,
    pub verdict: Option<Arc<Findings>>,
    pub coordinator: Option<Coordinator>,
    /// The node that was last told of the death, and whether it has sent a survey since.
    informed_node: Option<(Incarnation, bool)>,
    /// How often each member has been sent the verdict.
    verdict_counts: BTreeMap<Incarnation, u8>,
    /// The unanswered surveys, by coordinator.
    pub surveys: BTreeMap<Incarnation, Survey>,
}

pub(super) struct Survey {
    pub coordinator: Endpoint,
    pub round: u32,
    pub active: Vec<u64>,
    /// Whether [`Membership::poll_surveys`] has returned since it arrived.
    pub is_dispatched: bool,
}

impl CensusRecord {
    pub(super) fn new(subject: Subject) -> Self {
        Self {
            subject,
            age_ticks: 0,
            verdict: None,
            coordinator: None,
            informed_node: None,
            verdict_counts: BTreeMap::new(),
            surveys: BTreeMap::new(),
        }
    }

    pub(super) fn build_verdict(&self, now: Instant) -> Option<Message> {
        let message = self.subject.build_message(Kind::Verdict, now);
        Some(Message {
            age_ticks: self.age_ticks,
            ..message.with_findings(self.verdict.as_ref()?)
        })
    }

    /// Sends the verdict to the members that lack it, those that have joined since included. Without
    /// the role of coordinator, it goes only to the monitored peers that have started since.
    pub(super) fn distribute_verdict(
        &mut self,
        (now, is_tick): (Instant, bool),
        peers: &Peers,
    ) -> Option<(Vec<Endpoint>, Message)> {
        self.verdict.as_ref()?;
        let max_count = if is_tick { MAX_VERDICT_COUNT } else { 1 };
        let get_count = |node: &Endpoint| self.verdict_counts.get(&node.incarnation).copied();
        let is_newcomer =
            |peer: &Peer| peer.is_monitored && peer.info.uptime < TICK * self.age_ticks;
        let mut recipients: Vec<_> = (peers.values())
            .filter(|peer| peer.is_heard() || peer.is_confirmed())
            .filter(|peer| self.coordinator.is_some() || is_newcomer(peer))
            .map(|peer| peer.info.endpoint)
            .filter(|node| get_count(node).unwrap_or(0) < max_count)
            .collect();
        recipients.first()?;
        let verdict = self.build_verdict(now)?;
        recipients.sort_by_key(get_count);
        recipients.truncate(MAX_BURST_LENGTH / verdict.encoded_len());
        for node in &recipients {
            *self.verdict_counts.entry(node.incarnation).or_default() += 1;
        }
        Some((recipients, verdict))
    }

    /// Records that `member` has the verdict.
    pub(super) fn record_verdict_ack(&mut self, member: Incarnation) {
        self.verdict_counts.insert(member, MAX_VERDICT_COUNT);
    }

    /// Returns whether the survey needs a new report.
    pub(super) fn record_survey(&mut self, survey: Survey) -> bool {
        let coordinator = survey.coordinator.incarnation;
        self.informed_node = Some((coordinator, true));
        let is_new = (self.surveys.get(&coordinator)).is_none_or(|it| it.round < survey.round);
        if is_new {
            self.surveys.insert(coordinator, survey);
        }
        is_new
    }

    /// Whether to tell `node`, which should be the coordinator, of the death now.
    pub(super) fn needs_to_inform(&mut self, node: Incarnation, is_tick: bool) -> bool {
        match self.informed_node {
            Some((informed, has_surveyed)) if informed == node => {
                !has_surveyed && is_tick && is_repeat_due(self.age_ticks)
            }
            _ => {
                self.informed_node = Some((node, false));
                true
            }
        }
    }
}

/// Members with different views may select different nodes, which only repeats the census. The
/// successor of `subject` is the last choice, so that its joining changes nothing.
pub(super) fn select_coordinator(
    record: &CensusRecord,
    local: &Endpoint,
    roster: &Roster,
    peers: &Peers,
) -> Option<Endpoint> {
    let subject = &record.subject.process;
    let active = roster.iter().filter(|process| process.is_active());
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

#[cfg(test)]
mod tests {
    use quic_handoff_types::ServerId;

    use super::*;

    /// f22cd66 reads only `processes`, and records a crash of the one in a survey or a verdict.
    #[test]
    fn census_of_a_drained_process_names_it_only_to_members_that_read_its_limit() {
        let now = Instant::default();
        let process = Process {
            server_id: ServerId(1),
            endpoint: Endpoint {
                site_address: ([192, 0, 2, 1], 7000).into(),
                incarnation: Incarnation(5),
                worker_count: 1,
            },
            uptime: (now, Default::default()),
            state_version: 3,
            is_drained: false,
            drained_id_limit: 7,
            is_dead: false,
            proof_age: None,
        };
        for kind in [Kind::Notice, Kind::Survey, Kind::Verdict] {
            let message = Subject::new_drained(process, Incarnation(9)).build_message(kind, now);
            assert!(message.processes.is_empty());
            assert_eq!(message.decode_processes(now), Some(vec![process]));
        }
    }
}
