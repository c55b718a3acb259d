//! Runs the query of one crash.

use std::collections::BTreeMap;
use std::sync::Arc;

use quic_handoff_routing::{Endpoint, Incarnation, MemberState, Role, SurvivorSet};
use quic_handoff_types::Instant;

use super::message::{Kind, Message};
use super::process_table::ProcessTable;
use super::{
    Outbox, Peers, QueryProgress, QuerySubject, SurvivorQuery, is_answering, is_repeat_due,
};

/// How long a round waits for a member that holds no connection. A drained node may have stopped.
const OBSERVER_TIMEOUT_TICKS: u32 = 2;
/// A round that lasts this many ticks logs the nodes that it waits for.
const WARNING_TICKS: u32 = 10;

pub(super) struct Coordinator {
    subject: QuerySubject,
    pub query: SurvivorQuery,
    round_ticks: u32,
    /// How often each process was asked in this round.
    send_counts: BTreeMap<Incarnation, u8>,
}

impl Coordinator {
    pub(super) fn new(subject: QuerySubject) -> Self {
        Self {
            subject,
            query: SurvivorQuery::default(),
            round_ticks: 0,
            send_counts: BTreeMap::new(),
        }
    }

    /// Sends the report requests that are due, and returns the survivors once the query is complete.
    pub(super) fn advance_query(
        &mut self,
        (now, is_tick): (Instant, bool),
        process_table: &ProcessTable,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> Option<Arc<SurvivorSet>> {
        self.round_ticks += u32::from(is_tick);
        let active = process_table.iter().filter(|node| node.is_active());
        let nodes: Vec<_> = active.map(|node| node.endpoint).collect();
        // These hold nothing. But a drained node may have committed connections to the subject, and
        // a router may know a node that no other node has heard.
        let observers: Vec<_> = (peers.values().filter(|peer| peer.is_heard()))
            .filter(|it| it.info.role == Role::Router || it.info.state == MemberState::Drained)
            .map(|peer| peer.info.endpoint)
            .collect();
        let awaits_observer = self.round_ticks < OBSERVER_TIMEOUT_TICKS
            && (observers.iter()).any(|it| !self.query.has_reported(it.incarnation));
        if !awaits_observer {
            let required: Vec<_> = nodes.iter().map(|node| node.incarnation).collect();
            let progress = self.query.finish_round(&required);
            if progress != QueryProgress::Waiting {
                self.round_ticks = 0;
                self.send_counts.clear();
            }
            if let QueryProgress::Complete(survivors) = progress {
                return Some(Arc::new(survivors));
            }
        }
        // The query of a crash logs the same nodes.
        if is_tick && self.round_ticks == WARNING_TICKS && self.subject.id_limit.is_none() {
            let silent = (process_table.iter())
                .filter(|node| node.is_active() && !self.query.has_reported(node.incarnation()));
            for node in silent {
                tracing::warn!(
                    crashed = %self.subject.process.server_id, silent = %node.server_id, site_address = %node.endpoint.site_address,
                    "the survivor query waits for a node, so no client is reset; if its machine is off, run `quic-handoff declare-dead`"
                );
            }
        }
        let is_repeat = is_tick && is_repeat_due(self.round_ticks);
        // One report can name a silent node that a member which has already reported saw drain.
        let is_missing = |it: &Endpoint| !self.query.has_reported(it.incarnation);
        let asks_all = is_tick
            && self.round_ticks.is_power_of_two()
            && nodes
                .iter()
                .any(|it| is_missing(it) && !is_answering(peers, it));
        let recipients: Vec<_> = (nodes.iter().copied().chain(observers))
            .filter(|member| asks_all || is_missing(member))
            .filter(|member| {
                // A report request for a silent member does not count, so it is asked when it returns.
                let count = u8::from(is_answering(peers, member));
                self.send_counts.insert(member.incarnation, count) < Some(count)
                    || is_repeat
                    || asks_all
            })
            .collect();
        if !recipients.is_empty() {
            let report_request = Message {
                round: self.query.round(),
                active: nodes.iter().map(|node| node.incarnation.0).collect(),
                ..self.subject.build_message(Kind::ReportRequest, now)
            };
            outbox.push((recipients, report_request));
        }
        None
    }
}
