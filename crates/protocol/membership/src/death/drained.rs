//! The clients of a crashed node can still have the IDs of an earlier owner that has drained.
//!
//! A survivor query of every drained process would cost too much, so one starts only when lookups of its IDs
//! fail after a crash. The site's oldest serving member keeps the list of those processes.

use quic_handoff_routing::{Incarnation, MemberState, compute_serial_index};
use quic_handoff_types::{Instant, WorkerId};

use super::message::{Kind, Message};
use super::{Deaths, QueryRecord, QuerySubject};
use crate::{MemberInfo, Membership};

/// This many processes fit in one datagram.
pub(super) const PROCESSES_PER_MESSAGE: usize = 20;

impl Membership {
    /// Reports the issuing workers and the serials of IDs whose owner no lookup finds.
    pub fn report_unresolved_ids(&mut self, now: Instant, ids: &[(WorkerId, u32)]) {
        if !ids.is_empty()
            && self.deaths.iter_crashes().next().is_some()
            && !std::mem::replace(&mut self.deaths.has_reported_ids, true)
            && let Some(oldest) = self.find_oldest_serving().map(|it| it.endpoint)
        {
            let message = Message::new(Kind::UnresolvedIds, Incarnation::UNKNOWN, &[], now);
            (self.deaths.outbox).push((vec![oldest], message.with_unresolved_ids(ids)));
            self.deaths.has_work = true;
        }
    }

    /// A node that is leaving has heard processes that every younger member may have missed.
    pub(super) fn pass_on_drained_processes(&mut self, now: Instant) {
        let version = self.state_version;
        if self.local.state != MemberState::Serving
            && std::mem::replace(&mut self.deaths.passed_version, version) != version
            && let Some(oldest) = self.find_oldest_serving()
            && oldest.uptime < self.local.uptime
        {
            let (recipient, known) = (oldest.endpoint, self.deaths.process_table.iter().copied());
            let drained: Vec<_> = known.filter(|it| it.is_drained).collect();
            for processes in drained.chunks(PROCESSES_PER_MESSAGE) {
                let message = Message::new(Kind::Notice, Incarnation::UNKNOWN, processes, now);
                self.deaths.outbox.push((vec![recipient], message));
            }
        }
    }

    fn find_oldest_serving(&self) -> Option<&MemberInfo> {
        let reachable = self.peers.values().filter(|peer| peer.is_reachable());
        (reachable.map(|peer| &peer.info).chain([&self.local]))
            .filter(|info| info.state == MemberState::Serving)
            .max_by_key(|info| info.uptime)
    }
}

impl Deaths {
    pub(super) fn start_query_of_issuer(&mut self, worker: WorkerId, serial: u32) -> Option<()> {
        let crash = self
            .iter_crashes()
            .min_by_key(|it| it.age_ticks)?
            .subject
            .id;
        let issuer = self.process_table.iter().find(|it| {
            it.server_id == worker.server_id
                && compute_serial_index(it.incarnation(), worker, serial) < it.drained_id_limit
        })?;
        let mut unfinished = self
            .queries
            .values()
            .filter(|it| it.result.is_none() && it.subject.id_limit.is_some());
        if unfinished.all(|it| it.subject.process.incarnation() != issuer.incarnation()) {
            let subject = QuerySubject::new_drained(*issuer, crash);
            (self.queries.entry(subject.id)).or_insert_with(|| QueryRecord::new(subject));
        }
        Some(())
    }
}
