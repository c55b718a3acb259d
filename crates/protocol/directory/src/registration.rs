//! Runs a process's registry on its first worker, and tells the other workers when they may hold groups.

use std::collections::BTreeSet;
use std::time::Duration;

use quic_handoff_peer::RetryTimer;
use quic_handoff_types::{Instant, Random, timing};
use rand::seq::IndexedRandom;

use crate::machine::ProcessRegistry;
use crate::message::Message;
use crate::repetition::{MAX_BURST_LENGTH, RetryLimits, select_burst};
use crate::{Holder, Process, Site};

/// How long a process waits before it bootstraps a site. Nodes contact a silent seed every 300 ms, so a
/// seed that restarts hears of an existing site in this time.
pub(crate) const FOUNDING_DELAY: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(10);
/// The time between two comparisons of registries, which repair a missed departure.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);
/// The time after which a process that cannot register logs the reason.
const WARNING_DELAY: Duration = Duration::from_secs(5);

pub(crate) struct Registration {
    pub process_registry: ProcessRegistry,
    pub site: Site,
    local: Process,
    /// Workers may hold groups while it is odd.
    pub permit: u32,
    /// The latest permit that each worker has acknowledged.
    pub acknowledged_permits: Vec<u32>,
    /// The registry's version, its confirmations and the permit at the latest poll.
    sent_state: (u32, usize, u32),
    repeat: RetryTimer,
    bootstrap_at: Instant,
    compare_at: Instant,
    warn_at: Instant,
}

impl Registration {
    pub fn new(now: Instant, local: Process, worker_count: u8, site: Site) -> Self {
        Self {
            process_registry: ProcessRegistry::new(local, worker_count, site.local_address),
            site,
            local,
            permit: 0,
            acknowledged_permits: vec![0; worker_count.into()],
            sent_state: (0, 0, 0),
            repeat: RetryLimits::default().start_timer(now),
            bootstrap_at: Instant::NEVER,
            compare_at: now + COMPARISON_INTERVAL,
            warn_at: Instant::NEVER,
        }
    }

    /// Whether the process is drained, and some live node does not know yet that it has left. If
    /// all other members are silent, one of them must know.
    pub fn is_departure_pending(&self) -> bool {
        let (process_registry, mut nodes) = (&self.process_registry, self.site.nodes.iter());
        let has_witness = || {
            let mut members = process_registry.members().peekable();
            members.peek().is_none()
                || members.any(|member| process_registry.is_acknowledged_by(member.0))
        };
        (nodes.clone()).any(|node| node.process == self.local && node.is_drained)
            && (process_registry.is_member(self.local)
                || !nodes.all(|node| process_registry.is_acknowledged_by(node.process))
                || !has_witness())
    }

    /// The processes of the site's registry that have not announced themselves. One may have registered
    /// while the local process was silent.
    pub fn iter_unannounced(&self) -> impl Iterator<Item = (Process, u8)> {
        let registered = self.site.registered.iter().copied();
        registered.filter(|it| !self.process_registry.has_record(it.0))
    }

    /// Whether the local registry is complete enough to confirm another.
    pub fn may_confirm(&self) -> bool {
        self.iter_unannounced().next().is_none()
            && (self.process_registry.is_registered() || self.site.absent_nodes.is_empty())
    }

    /// Makes the decisions and sends the messages that are due. Returns the time of the next call.
    pub fn poll(
        &mut self,
        now: Instant,
        limits: &mut RetryLimits,
        random: &mut Random,
        outbox: &mut Vec<(Holder, Message)>,
    ) -> Instant {
        self.update_state(now);
        let mut messages = self.list_messages(random);
        let confirmation_count = self.process_registry.count_confirmations();
        let state = (
            self.process_registry.version(),
            confirmation_count,
            self.permit,
        );
        let has_messages = !messages.is_empty();
        // Each acknowledgment changes the version, and must not repeat the other hellos.
        let is_new = std::mem::replace(&mut self.sent_state, state) != state
            && (messages.len() == 1 || self.repeat.attempt > 0);
        if is_new {
            self.repeat = limits.start_timer(now);
        }
        if limits.poll_timer(now, &mut self.repeat, messages.len()) || is_new {
            select_burst(&mut messages, MAX_BURST_LENGTH, random);
            outbox.append(&mut messages);
        }
        if now >= self.compare_at {
            self.compare_at = now + COMPARISON_INTERVAL;
            let hello = Message::Hello(self.process_registry.create_hello(true));
            let peer = self.list_peers().choose(random).copied();
            outbox.extend(peer.map(|peer| (peer.get_first_worker(), hello)));
        }
        let repeat_at = has_messages.then_some(self.repeat.due_at);
        let bootstrap_at = Some(self.bootstrap_at).filter(|&bootstrap_at| bootstrap_at > now);
        (repeat_at.into_iter().chain(bootstrap_at)).fold(self.compare_at, Instant::min)
    }

    fn update_state(&mut self, now: Instant) {
        let site = &self.site;
        let is_member = site.is_member(self.local);
        if is_member && !self.process_registry.is_member(self.local) {
            self.process_registry.set_member(true);
            self.bootstrap_at = now + FOUNDING_DELAY;
            self.warn_at = now + WARNING_DELAY;
        }
        if is_member && !self.process_registry.is_registered() {
            (site.informed.iter()).for_each(|&it| self.process_registry.waive_acknowledgment(it));
        }
        if now >= self.bootstrap_at
            && !self.process_registry.is_registered()
            && site.has_all_nodes
            && site.absent_nodes.is_empty()
            && site.absent_seeds.is_empty()
        {
            (self.process_registry).bootstrap_site(site.nodes.iter().map(|node| node.process));
        }
        if (is_member && self.process_registry.is_registered()) != (self.permit % 2 == 1) {
            self.permit += 1;
        }
        if !is_member && (self.acknowledged_permits.iter()).all(|permit| *permit == self.permit) {
            self.process_registry.set_member(false);
        }
        if now >= self.warn_at && is_member && !self.process_registry.is_registered() {
            self.warn_at = Instant::NEVER;
            let members = self.process_registry.members().map(|(process, _)| process);
            let silent_nodes: BTreeSet<_> = (members
                .filter(|p| !self.process_registry.is_acknowledged_by(*p)))
            .map(|process| process.server_id.0)
            .chain((site.silent_nodes.iter().chain(&site.absent_nodes)).map(|id| id.0))
            .collect();
            let silent_nodes = Vec::from_iter(silent_nodes);
            tracing::warn!(
                ?silent_nodes,
                absent_seeds = ?site.absent_seeds,
                waiting_nodes = ?self.list_waiting_nodes(),
                "this node takes no groups until each silent node answers or is evicted, or the registry has a quorum; a new site also needs all of site.seeds and a registry, and the silent nodes that the log of each waiting node names"
            );
        }
    }

    /// The server IDs of the nodes that answer without confirming the registry, as one with
    /// [`Site::absent_nodes`] does. No node is asked to confirm while a member is silent.
    fn list_waiting_nodes(&self) -> Vec<u16> {
        let process_registry = &self.process_registry;
        (self.list_peers().into_iter())
            .filter(|_| process_registry.is_acknowledged_by_members())
            .filter(|peer| {
                process_registry.is_acknowledged_by(*peer)
                    && !process_registry.is_confirmed_by(*peer)
            })
            .map(|peer| peer.server_id.0)
            .collect()
    }

    /// The other live nodes.
    fn list_peers(&self) -> Vec<Process> {
        let processes = self.site.nodes.iter().map(|node| node.process);
        processes.filter(|process| *process != self.local).collect()
    }

    /// The messages that have not been answered.
    fn list_messages(&self, random: &mut Random) -> Vec<(Holder, Message)> {
        let process_registry = &self.process_registry;
        let is_registering =
            process_registry.is_member(self.local) && !process_registry.is_registered();
        let create_hello = |process: Process, compares| {
            let hello = Message::Hello(process_registry.create_hello(compares));
            (process.get_first_worker(), hello)
        };
        let mut peers = self.list_peers();
        if is_registering || self.is_departure_pending() {
            peers.extend(process_registry.members().map(|(process, _)| process));
            peers.sort_unstable();
            peers.dedup();
        }
        let unacknowledged = peers
            .iter()
            .filter(|p| !process_registry.is_acknowledged_by(**p));
        let mut messages: Vec<_> = unacknowledged.map(|p| create_hello(*p, false)).collect();
        if is_registering && process_registry.is_acknowledged_by_members() {
            // One registered peer is enough. A site without any needs the confirmation of all.
            peers.retain(|peer| {
                process_registry.is_acknowledged_by(*peer)
                    && !process_registry.is_confirmed_by(*peer)
            });
            select_burst(&mut peers, 8, random);
            messages.extend(peers.into_iter().map(|peer| create_hello(peer, true)));
        }
        let process = self.local;
        let workers = (0..).zip(&self.acknowledged_permits);
        messages.extend(
            (workers.filter(|(_, permit)| **permit != self.permit))
                .map(|(index, _)| (Holder { process, index }, Message::Permit(self.permit))),
        );
        messages
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use quic_handoff_types::ServerId;

    use super::*;
    use crate::SiteNode;

    #[test]
    fn node_that_answers_without_a_confirmation_is_named() {
        let get_address = |id| SocketAddr::from(([192, 0, 2, 1], id));
        let nodes = [1, 2, 3].map(|id| SiteNode {
            process: Process {
                server_id: ServerId(id),
                incarnation: id.into(),
            },
            is_leaving: false,
            is_drained: false,
        });
        let site = Site {
            local_address: get_address(1),
            nodes: nodes.into(),
            has_all_nodes: true,
            silent_nodes: Vec::new(),
            absent_nodes: Vec::new(),
            absent_seeds: Vec::new(),
            has_legacy_node: false,
            registered: Vec::new(),
            informed: Vec::new(),
        };
        let mut seed = Registration::new(Instant::default(), nodes[0].process, 1, site);
        seed.update_state(Instant::default());
        for node in nodes[1..].iter().cycle().take(4) {
            let id = node.process.server_id.0;
            let mut peer = ProcessRegistry::new(node.process, 1, get_address(id));
            let mut welcome =
                peer.handle_hello(seed.local, &seed.process_registry.create_hello(true));
            if id == 3 {
                welcome.remove_comparison();
            }
            seed.process_registry.handle_welcome(node.process, &welcome);
        }
        assert_eq!(seed.list_waiting_nodes(), [3]);
    }
}
