//! Tells the members that start later about the processes that they can never hear: the silent and
//! the dead. Without that, a rolling restart would erase them from every process table.

use std::time::Duration;

use quic_handoff_routing::{Endpoint, Incarnation};
use quic_handoff_types::Instant;

use super::drained::PROCESSES_PER_MESSAGE;
use super::message::{Kind, Message};
use super::process_table::Process;
use super::{FAST_REPEAT_TICKS, Peer, Peers};
use crate::Membership;

/// Up to this uptime, a peer whose process table differs gets the silent processes at every tick.
const NEW_MEMBER_UPTIME: Duration = Duration::from_secs(2);
/// A peer is told of earlier deaths at once, and then at each tick that is a power of two up to this.
const LAST_REPEAT_TICK: u8 = 16;

/// The nodes that only a member list has named so far. The member that sent it may have been the last
/// one to hear them.
pub(super) fn iter_listed_processes(peers: &Peers) -> impl Iterator<Item = (&Peer, Process)> {
    peers
        .values()
        .filter(|peer| !peer.has_joined())
        .filter_map(|peer| {
            let (time, uptime, state_version) = peer.listing?;
            let process = Process {
                server_id: peer.info.role.server_id()?,
                endpoint: peer.info.endpoint,
                uptime: (time, uptime),
                state_version,
                is_drained: false,
                drained_id_limit: 0,
                is_dead: false,
                proof_age: None,
            };
            Some((peer, process))
        })
}

impl Membership {
    /// Adds the listed nodes that have not answered their first probe to the process table.
    pub(super) fn record_unanswering_processes(&mut self, now: Instant) {
        for (peer, process) in iter_listed_processes(&self.peers) {
            if peer.is_overdue() {
                self.deaths.process_table.merge(now, process);
            }
        }
    }

    /// The processes that may hold a connection, and that are silent or about to be.
    pub(super) fn list_unheard_processes(&self) -> Vec<Process> {
        let is_suspect = |process: &Process| {
            let peer = self.peers.get(&process.endpoint.site_address);
            process.is_active() && peer.is_some_and(Peer::is_suspect)
        };
        let processes = self.deaths.process_table.iter().copied();
        processes
            .filter(|it| self.is_silent(it) || is_suspect(it))
            .collect()
    }

    /// The monitored peers that are told of silent members in this tick.
    pub(super) fn iter_due_neighbours(&self) -> impl Iterator<Item = &Peer> {
        let is_repeat = self.tick_count.is_multiple_of(FAST_REPEAT_TICKS.into());
        (self.peers.values())
            .filter(|peer| peer.is_monitored && peer.is_heard())
            .filter(move |peer| is_repeat || peer.info.uptime < NEW_MEMBER_UPTIME)
    }

    /// Sends the unheard processes to the monitored peers whose process table differs from the local one.
    pub(super) fn spread_silent_processes(&mut self, now: Instant) {
        let recipients: Vec<_> = (self.iter_due_neighbours())
            .filter(|peer| peer.process_digest != Some(self.process_digest))
            .map(|peer| peer.info.endpoint)
            .collect();
        if !recipients.is_empty() {
            self.send_silent_nodes(now, recipients);
        }
    }

    /// Each recipient replies with what it knows about them, which can be a drain or a death that the
    /// local member has missed.
    pub(crate) fn send_silent_nodes(&mut self, now: Instant, recipients: Vec<Endpoint>) {
        let processes = self.list_unheard_processes();
        if !processes.is_empty() {
            let message = Message::new(Kind::Predecessors, Incarnation::UNKNOWN, &processes, now);
            self.deaths.outbox.push((recipients, message));
            self.deaths.has_work = true;
        }
    }

    /// Sends each monitored peer the deaths from before its start, if the process may yet return from
    /// a pause or its query is unfinished. A result names the others.
    pub(super) fn spread_dead_processes(&mut self, now: Instant, is_tick: bool) {
        let (deaths, peers) = (&mut self.deaths, &self.peers);
        let dead: Vec<_> = (deaths.process_table.iter().filter(|it| it.is_dead))
            .filter(|it| {
                let query = deaths.queries.get(&it.incarnation());
                !peers.contains_key(&it.endpoint.site_address)
                    && it.endpoint.site_address != self.local.endpoint.site_address
                    || query.is_some_and(|record| record.result.is_none())
            })
            .copied()
            .collect();
        if dead.is_empty() {
            return;
        }
        for peer in (self.peers.values_mut()).filter(|it| it.is_monitored && it.is_heard()) {
            let elapsed_ticks = match peer.death_notice_ticks {
                None => 0,
                Some(ticks) if is_tick && ticks < LAST_REPEAT_TICK => ticks + 1,
                Some(_) => continue,
            };
            let mut earlier = dead.clone();
            earlier.retain(|it| it.compute_proof_age(now) > peer.info.uptime);
            if !earlier.is_empty() {
                peer.death_notice_ticks = Some(elapsed_ticks);
            }
            if elapsed_ticks == 0 || elapsed_ticks.is_power_of_two() {
                for processes in earlier.chunks(PROCESSES_PER_MESSAGE) {
                    let notice = Message::new(Kind::Notice, Incarnation::UNKNOWN, processes, now);
                    deaths.outbox.push((vec![peer.info.endpoint], notice));
                }
            }
        }
    }
}
