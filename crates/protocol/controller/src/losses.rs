//! Follows the processes that hold a drain's connections, and counts what dies with them.
//!
//! A target can pass its connections on before the drain ends. In an upgrade in place they all go to
//! one known process. After its own drain, or once standbys have replaced it, any node may have them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_health::ArrivalStats;
use quic_handoff_replication::SUCCESSOR_TIMEOUT;
use quic_handoff_routing::{Incarnation, MemberState, MemberTable, NodeEntry};
use quic_handoff_types::{Instant, ServerId, timing};
use quic_handoff_worker_messages::REGISTRATION_DEPENDENCY;

use crate::workers::Workers;

/// How long a process can be missing from the member table before its connections count as
/// unrecovered. A pause, an overload or a lossy link removes a live node for seconds.
pub(crate) const ABSENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// Stands for the idle timeout of connections that have ended before they could move.
pub(crate) const ASSUMED_IDLE_TIMEOUT: Duration = Duration::from_secs(4);

/// An outage has lasted this long when it removes a process from the member table.
const DETECTION_DURATION: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(7);
/// Clients may have timed out after an outage of this part of their idle timeout.
const FATAL_OUTAGE_FRACTION: f64 = 0.75;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Presence {
    Live,
    /// It was last seen drained, or standbys have replaced all its workers, so it has passed its connections on.
    Drained,
    AbsentSince(Instant),
    /// It is proven dead, or has been absent for [`ABSENCE_TIMEOUT`].
    Gone,
}

/// What a drain has lost on its targets.
#[derive(Default)]
pub(crate) struct Losses {
    pub(crate) connection_count: u64,
    pub(crate) group_count: u64,
    /// Whether the true counts may differ.
    pub(crate) is_uncertain: bool,
}

#[derive(Default)]
pub(crate) struct Holders {
    processes: BTreeMap<Incarnation, Holder>,
    /// Whether the connections depend on something outside their node, such as a gateway's connector.
    /// An application may close them after a shorter outage than their idle timeout.
    pub(crate) has_dependencies: bool,
    /// Whether standbys may yet answer for a dead process.
    has_standbys: bool,
}

struct Holder {
    server_id: ServerId,
    presence: Presence,
    report: ArrivalStats,
    /// The connections and groups that it has got from other processes, and has passed on.
    inherited_counts: [u64; 2],
    passed_counts: [u64; 2],
    /// Whether it may hold more or fewer than those counts say.
    is_uncertain: bool,
    is_draining: bool,
    absent_since: Option<Instant>,
    /// Whether it has returned from an outage in which its clients may have timed out.
    had_long_outage: bool,
    /// The other process of its upgrade in place.
    successor: Option<Incarnation>,
    worker_count: u8,
    /// The indexes of the workers that standbys have replaced, lately or since its absence began.
    replaced_workers: BTreeSet<u8>,
}

impl Holders {
    /// Starts to follow the process of `node`.
    pub(crate) fn add_process(&mut self, node: &NodeEntry) {
        self.get_or_insert(node);
    }

    fn get_or_insert(&mut self, node: &NodeEntry) -> &mut Holder {
        (self.processes.entry(node.endpoint.incarnation)).or_insert(Holder {
            server_id: node.server_id,
            presence: Presence::Live,
            report: ArrivalStats::default(),
            inherited_counts: [0; 2],
            passed_counts: [0; 2],
            is_uncertain: false,
            is_draining: false,
            absent_since: None,
            had_long_outage: false,
            successor: None,
            worker_count: node.endpoint.worker_count,
            replaced_workers: BTreeSet::new(),
        })
    }

    pub(crate) fn set_arrivals(&mut self, incarnation: Incarnation, report: ArrivalStats) {
        if let Some(holder) = self.processes.get_mut(&incarnation) {
            holder.report = report;
        }
    }

    /// Reads which workers of the processes have been replaced by their standbys.
    pub(crate) fn read_replacements(&mut self, workers: &Workers) {
        let live_holders = (self.processes.values_mut()).filter(|it| it.presence == Presence::Live);
        live_holders.for_each(|holder| holder.replaced_workers.clear());
        for status in workers.statuses().map(|it| &it.replication) {
            self.has_standbys |= status.is_enabled;
            for worker in &status.replaced_workers {
                if let Some(holder) = self.processes.get_mut(&worker.incarnation) {
                    holder.replaced_workers.insert(worker.id.index);
                }
            }
        }
    }

    /// Updates each process's presence, and moves the counts of the drained ones. While this node
    /// `is_isolated`, no absence counts.
    pub(crate) fn update(
        &mut self,
        now: Instant,
        local_id: ServerId,
        table: &MemberTable,
        is_isolated: bool,
    ) {
        let mut departures = Vec::new();
        for (&incarnation, holder) in &mut self.processes {
            if is_isolated && matches!(holder.presence, Presence::AbsentSince(_)) {
                (holder.absent_since, holder.presence) = (Some(now), Presence::AbsentSince(now));
            }
            let was_drained = holder.presence == Presence::Drained;
            holder.update_presence(
                now,
                incarnation,
                table,
                (self.has_dependencies, self.has_standbys),
            );
            let counts = holder.count_held();
            if holder.presence == Presence::Drained
                && (counts != [0; 2] || holder.is_uncertain || !was_drained)
            {
                add_counts(&mut holder.passed_counts, counts);
                let is_uncertain = std::mem::take(&mut holder.is_uncertain);
                departures.push((incarnation, !was_drained, counts, is_uncertain));
            }
        }
        let candidates = (table.nodes().iter())
            .filter(|node| node.server_id != local_id && node.state != MemberState::Drained);
        for (incarnation, is_first, counts, is_uncertain) in departures {
            if is_first {
                let server_id = self.processes[&incarnation].server_id;
                let successor = (candidates.clone())
                    .find(|node| table.is_upgrade_pair(server_id, node.server_id))
                    .inspect(|node| self.add_process(node))
                    .map(|node| node.endpoint.incarnation);
                (self.processes.entry(incarnation)).and_modify(|it| it.successor = successor);
            }
            let successor = self.processes[&incarnation].successor;
            if let Some(successor) = successor.and_then(|it| self.processes.get_mut(&it)) {
                add_counts(&mut successor.inherited_counts, counts);
                successor.is_uncertain |= is_uncertain;
            } else if is_first && (counts != [0; 2] || is_uncertain) {
                for node in candidates.clone() {
                    self.get_or_insert(node).is_uncertain = true;
                }
            }
        }
    }

    pub(crate) fn get_presence(&self, incarnation: Incarnation) -> Presence {
        (self.processes.get(&incarnation)).map_or(Presence::Gone, |holder| holder.presence)
    }

    /// Whether a process that may hold connections of this drain is missing, and may still return.
    pub(crate) fn has_absent_process(&self) -> bool {
        (self.processes.values())
            .any(|it| matches!(it.presence, Presence::AbsentSince(_)) && it.may_hold_anything())
    }

    pub(crate) fn count_losses(&self) -> Losses {
        let mut losses = Losses::default();
        for holder in self.processes.values() {
            let [connection_count, group_count] = holder.count_held();
            losses.is_uncertain |= holder.had_long_outage;
            if holder.presence == Presence::Gone {
                losses.connection_count += connection_count;
                losses.group_count += group_count;
                losses.is_uncertain |=
                    holder.is_uncertain || holder.is_draining && holder.may_hold_anything();
            } else {
                losses.connection_count += holder.report.unrecovered_count.min(connection_count);
            }
        }
        losses
    }

    /// The processes that are gone, or have kept connections back. `is_target` selects those that count
    /// as failed although they held nothing, and with `has_lost_batch` also while they are only absent.
    pub(crate) fn list_failures(
        &self,
        is_target: impl Fn(Incarnation) -> bool,
        has_lost_batch: bool,
    ) -> impl Iterator<Item = (ServerId, String)> {
        self.processes
            .iter()
            .filter_map(move |(&incarnation, holder)| {
                let unrecovered_count = holder.report.unrecovered_count.min(holder.count_held()[0]);
                let reason = match holder.presence {
                    Presence::Gone if is_target(incarnation) || holder.may_hold_anything() => {
                        format!("it stopped answering for {ABSENCE_TIMEOUT:?}, or its process ended")
                    }
                    Presence::AbsentSince(_) if has_lost_batch && is_target(incarnation) => {
                        "it stopped answering during the drain".to_owned()
                    }
                    _ if holder.had_long_outage => {
                        "it stopped answering for most of its clients' idle timeout, or for longer than their dependencies may wait".to_owned()
                    }
                    _ if unrecovered_count > 0 => {
                        format!("it neither confirmed nor returned {unrecovered_count} connections")
                    }
                    _ => return None,
                };
                Some((holder.server_id, reason))
            })
    }
}

impl Holder {
    /// The drain's connections and groups that it holds.
    fn count_held(&self) -> [u64; 2] {
        let report = &self.report;
        let other_count =
            report.unconfirmed_count + report.unrecovered_count + report.departed_count;
        let mut counts = [report.confirmed_count + other_count, report.group_count];
        add_counts(&mut counts, self.inherited_counts);
        [0, 1].map(|index| counts[index].saturating_sub(self.passed_counts[index]))
    }

    fn may_hold_anything(&self) -> bool {
        self.is_uncertain || self.count_held() != [0; 2]
    }

    fn update_presence(
        &mut self,
        now: Instant,
        incarnation: Incarnation,
        table: &MemberTable,
        (has_dependencies, has_standbys): (bool, bool),
    ) {
        let node = table.get_node(self.server_id);
        let node = node.filter(|node| node.endpoint.incarnation == incarnation);
        if node.is_none() {
            self.absent_since.get_or_insert(now);
        } else if let Some(start) = self.absent_since.take() {
            let outage = now - start + DETECTION_DURATION;
            self.had_long_outage |= self.count_held()[0] > 0
                && (self.report.min_idle_timeout).is_some_and(|it| may_time_out(outage, it));
            // The idle timeout is known from the COMMIT on, so this includes a batch that is in doubt.
            let has_commit = self.report.min_idle_timeout.is_some() || self.count_held()[0] > 0;
            self.had_long_outage |= has_dependencies && has_commit && outage >= ABSENCE_TIMEOUT;
        }
        self.is_draining = node.map_or(self.is_draining, |it| it.state == MemberState::Draining);
        let awaits_standbys =
            has_standbys && (self.absent_since).is_some_and(|it| now - it < SUCCESSOR_TIMEOUT);
        self.presence = match (node, self.presence) {
            (Some(node), _) if node.state == MemberState::Drained => Presence::Drained,
            (Some(_), _) => Presence::Live,
            (None, Presence::Drained) => Presence::Drained,
            _ if self.replaced_workers.len() == usize::from(self.worker_count) => Presence::Drained,
            _ if table.is_proven_dead(incarnation) && !awaits_standbys => Presence::Gone,
            (None, Presence::Live) => Presence::AbsentSince(now),
            (None, Presence::AbsentSince(time)) if now - time >= ABSENCE_TIMEOUT => Presence::Gone,
            (None, presence) => presence,
        };
    }
}

/// Whether a client with `idle_timeout` may have timed out in an `outage` of its connection's owner.
pub(crate) fn may_time_out(outage: Duration, idle_timeout: Duration) -> bool {
    outage >= idle_timeout.mul_f64(FATAL_OUTAGE_FRACTION)
}

/// See [`Holders::has_dependencies`].
pub(crate) fn has_dependencies(workers: &Workers) -> bool {
    (workers
        .statuses()
        .flat_map(|it| &it.connections.dependencies))
    .any(|it| it != REGISTRATION_DEPENDENCY)
}

fn add_counts(totals: &mut [u64; 2], counts: [u64; 2]) {
    *totals = [totals[0] + counts[0], totals[1] + counts[1]];
}

#[cfg(test)]
mod tests {
    use MemberState::{Drained, Serving};
    use quic_handoff_routing::Endpoint;

    use super::*;

    const TARGET: ServerId = ServerId(2);

    /// A process on the one machine of these tests.
    fn create_node(server_id: ServerId, incarnation: u64, state: MemberState) -> NodeEntry {
        NodeEntry {
            server_id,
            endpoint: Endpoint {
                site_address: ([10, 0, 0, 2], 7000).into(),
                incarnation: Incarnation(incarnation),
                worker_count: 1,
            },
            state,
            capacity: 1,
            is_reachable: true,
        }
    }

    /// The losses of a drain that has moved `report` to process 1, after the site has gone through
    /// `tables`, and every process has then died.
    fn count_losses(report: ArrivalStats, tables: &[&[NodeEntry]]) -> (u64, bool) {
        let mut holders = Holders::default();
        holders.add_process(&create_node(TARGET, 1, Serving));
        holders.set_arrivals(Incarnation(1), report);
        let mut now = Instant::default();
        for nodes in tables.iter().chain(&[&[][..], &[]]) {
            now += ABSENCE_TIMEOUT;
            holders.update(
                now,
                ServerId(1),
                &MemberTable::new(nodes.to_vec(), Vec::new()),
                false,
            );
        }
        let losses = holders.count_losses();
        (losses.connection_count, losses.is_uncertain)
    }

    #[test]
    fn connections_follow_an_upgrade_in_place_to_the_new_process() {
        let report = ArrivalStats {
            confirmed_count: 50,
            ..ArrivalStats::default()
        };
        let interim = |state| create_node(TARGET.toggle_interim(), 2, state);
        let tables: [&[_]; 3] = [
            &[create_node(TARGET, 1, Drained), interim(Serving)],
            &[create_node(TARGET, 3, Serving), interim(Drained)],
            &[create_node(TARGET, 3, Serving)],
        ];
        assert_eq!(count_losses(report, &tables), (50, false));
    }

    #[test]
    fn losses_are_unknown_if_connections_with_dependencies_were_cut_off_for_5_seconds() {
        for (has_dependencies, absence_s, expected) in
            [(true, 5, true), (true, 3, false), (false, 12, false)]
        {
            let mut holders = Holders {
                has_dependencies,
                ..Holders::default()
            };
            let node = create_node(TARGET, 1, Serving);
            holders.add_process(&node);
            let report = ArrivalStats {
                confirmed_count: 16,
                min_idle_timeout: Some(Duration::from_secs(60)),
                ..ArrivalStats::default()
            };
            holders.set_arrivals(Incarnation(1), report);
            for (time_s, nodes) in [(0, Vec::new()), (absence_s, vec![node])] {
                let now = Instant::default() + Duration::from_secs(time_s);
                holders.update(
                    now,
                    ServerId(1),
                    &MemberTable::new(nodes, Vec::new()),
                    false,
                );
            }
            assert_eq!(holders.count_losses().is_uncertain, expected);
        }
    }
}
