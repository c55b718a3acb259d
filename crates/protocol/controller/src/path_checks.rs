//! Which nodes get client packets without this one, as the first worker's probes show.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use quic_handoff_admin_messages::RejectedTarget;
use quic_handoff_membership::Membership;
use quic_handoff_routing::{Channel, Endpoint, Incarnation, MemberState, MemberTable, NodeEntry};
use quic_handoff_types::{Instant, ReplyMode, ServerId};
use quic_handoff_worker_messages::{LossCheck, PathCheck, PathResult, ProbeCommand};

use crate::loss_record::LossRecord;
use crate::workers::Workers;

/// A node in use is checked again at this interval.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A result is forgotten once no check has been asked for during this time.
const RESULT_LIFETIME: Duration = Duration::from_secs(1);
/// Behind a balancer every node passes client packets on. This many of them are relays of a check.
const MAX_RELAY_NODE_COUNT: usize = 8;
/// The most routers in one check. With more they take turns, so a check's cost does not grow with the site.
const MAX_ROUTER_COUNT: usize = 8;
/// The same for a check that only repeats one that has passed.
const MAX_REPEAT_ROUTER_COUNT: usize = 2;
/// The most nodes that [`PathChecks::poll_hash_targets`] checks at once.
const MAX_HASH_TARGET_CHECK_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct PathChecks {
    records: BTreeMap<ServerId, Record>,
    /// The processes that have had a result during this drain.
    checked_processes: BTreeSet<Incarnation>,
    check_count: u32,
    /// Whether a node counts as reached if only some of its workers are, or through some relays.
    pub(crate) allows_partial: bool,
    /// Whether a target must also pass a [`LossCheck`].
    avoids_loss: bool,
}

struct Record {
    endpoint: Endpoint,
    requested_at: Instant,
    is_check_due: bool,
    /// The ID and the start of the check in progress, and whether it is late.
    pending: Option<(u32, Instant, bool)>,
    /// The start and the result of the latest check that has ended.
    result: Option<(Instant, PathResult)>,
    loss: LossRecord,
    /// Whether the due check only repeats one that has passed.
    is_repetition: bool,
    /// The positions of the latest check's routers, modulo their number.
    router_positions: Range<usize>,
}

impl PathChecks {
    /// Starts a check of `node`, unless one is in progress, or is recent and started at or after
    /// `min_start_time`.
    pub(crate) fn request_check(
        &mut self,
        now: Instant,
        node: &NodeEntry,
        min_start_time: Instant,
    ) {
        let first_position = usize::from(node.server_id.0) * MAX_ROUTER_COUNT;
        let record = self.records.entry(node.server_id).or_insert(Record {
            endpoint: node.endpoint,
            requested_at: now,
            is_check_due: false,
            pending: None,
            result: None,
            loss: LossRecord::default(),
            is_repetition: false,
            router_positions: first_position..first_position + MAX_ROUTER_COUNT,
        });
        record.requested_at = now;
        record.is_repetition = (record.result).is_some_and(|(start, _)| start >= min_start_time);
        record.is_check_due = record.pending.is_none()
            && (record.result)
                .is_none_or(|(start, _)| start < min_start_time || now >= start + CHECK_INTERVAL);
    }

    /// Whether a check that started at or after `min_start_time` has passed, and no later one is late.
    pub(crate) fn is_reached(&self, server_id: ServerId, min_start_time: Instant) -> bool {
        self.records
            .get(&server_id)
            .is_some_and(|record| match record.result {
                Some((_, PathResult::Failed { is_partial, .. })) => {
                    is_partial && self.allows_partial
                }
                Some((start, _)) => {
                    start >= min_start_time && record.pending.is_none_or(|it| !it.2)
                }
                None => false,
            })
    }

    /// Whether the loss on a node's links allows more connections. They wait for its first measurement,
    /// which starts once a path check has lost a probe.
    pub(crate) fn is_loss_acceptable(&self, server_id: ServerId) -> bool {
        !self.avoids_loss || (self.records.get(&server_id)).is_none_or(|it| it.loss.is_acceptable())
    }

    /// Has the loss on a node's links measured, unless it has been. Returns whether the latest
    /// measurement has ended and passed.
    pub(crate) fn poll_loss_check(&mut self, server_id: ServerId) -> bool {
        !self.avoids_loss
            || (self.records.get_mut(&server_id)).is_some_and(|it| it.loss.poll_pass())
    }

    /// Accepts lossy links until [`Self::forget_results`], because the connections have no better node.
    pub(crate) fn allow_loss(&mut self) {
        self.avoids_loss = false;
    }

    pub(crate) fn has_lossy_node(&self) -> bool {
        (self.records.values()).any(|record| self.describe_loss(record).is_some())
    }

    fn describe_loss(&self, record: &Record) -> Option<String> {
        record.loss.describe_failure().filter(|_| self.avoids_loss)
    }

    /// The nodes that have passed a check more recently than any client can have become overdue.
    pub(crate) fn list_reached(&self, now: Instant) -> Vec<ServerId> {
        let is_recent =
            |(start, result)| result == PathResult::Passed && now < start + 2 * CHECK_INTERVAL;
        let records = self
            .records
            .iter()
            .filter(|(_, it)| it.result.is_some_and(is_recent));
        records.map(|(&server_id, _)| server_id).collect()
    }

    /// The nodes whose first check is in progress, whose check is late, or whose latest has failed.
    pub(crate) fn list_in_doubt(&self) -> Vec<ServerId> {
        let records = self.records.iter().filter(|(_, record)| {
            record.pending.is_some_and(|(_, _, is_late)| is_late)
                || record
                    .result
                    .is_none_or(|(_, result)| result != PathResult::Passed)
        });
        records.map(|(&server_id, _)| server_id).collect()
    }

    /// Checks each serving node once, since the IDs of the node `local_id` are hashed to all of them
    /// after its drain. Returns whether each has had a result.
    pub(crate) fn poll_hash_targets(
        &mut self,
        now: Instant,
        local_id: ServerId,
        table: &MemberTable,
    ) -> bool {
        let unchecked: Vec<_> = (table.nodes().iter())
            .filter(|node| node.server_id != local_id && node.state == MemberState::Serving)
            .filter(|node| !self.checked_processes.contains(&node.endpoint.incarnation))
            .take(MAX_HASH_TARGET_CHECK_COUNT)
            .collect();
        for node in &unchecked {
            self.request_check(now, node, Instant::default());
        }
        unchecked.is_empty()
    }

    /// A serving node to which a relay hashes old connection IDs, although its packets do not arrive.
    /// A relay that misses the node's heartbeats too does not use it.
    pub(crate) fn find_unreached_hash_target(&self, membership: &Membership) -> Option<ServerId> {
        let is_unreached = |server_id, record: &Record| {
            let Some((
                _,
                PathResult::Failed {
                    relay: Some(relay), ..
                },
            )) = record.result
            else {
                return false;
            };
            (membership.table().get_node(server_id))
                .is_some_and(|it| it.state == MemberState::Serving)
                && !membership.is_link_cut(relay, record.endpoint.site_address)
        };
        let mut records = self.records.iter();
        records
            .find_map(|(&server_id, record)| is_unreached(server_id, record).then_some(server_id))
    }

    /// Why the latest check of a node has failed, if it has.
    pub(crate) fn describe_failure(&self, server_id: ServerId) -> Option<String> {
        let record = self.records.get(&server_id)?;
        let (
            _,
            PathResult::Failed {
                worker_index,
                relay,
                is_partial,
            },
        ) = record.result?
        else {
            return self.describe_loss(record);
        };
        let address = Channel::Tunnel.get_address(record.endpoint.site_address, worker_index);
        let sender = relay.map_or("this node".to_owned(), |relay| {
            format!("the member at {relay}")
        });
        (!(is_partial && self.allows_partial)).then(|| {
            format!(
                "client packets from {sender} do not reach its worker {worker_index} at {address}; \
                 check the routes and the firewall between them"
            )
        })
    }

    pub(crate) fn list_failures(&self) -> impl Iterator<Item = RejectedTarget> {
        self.records.keys().filter_map(|&server_id| {
            let reason = self.describe_failure(server_id)?;
            Some(RejectedTarget { server_id, reason })
        })
    }

    /// Makes the next drain check its targets again.
    pub(crate) fn forget_results(&mut self) {
        self.records.clear();
        self.checked_processes.clear();
        (self.allows_partial, self.avoids_loss) = (false, true);
    }

    /// Reads the worker's results, and forgets those of processes that have left `table`.
    pub(crate) fn read_results(&mut self, now: Instant, table: &MemberTable, workers: &Workers) {
        self.records.retain(|&server_id, record| {
            now < record.requested_at + RESULT_LIFETIME
                && (table.get_node(server_id)).is_some_and(|node| node.endpoint == record.endpoint)
        });
        for status in workers.statuses().take(1) {
            for (server_id, record) in &mut self.records {
                if let Some(&(id, result)) = status.probes.loss_checks.get(server_id) {
                    record.loss.record_result(id, result);
                }
                if (record.pending)
                    .is_some_and(|it| status.probes.path_checks_with_loss.contains(&it.0))
                {
                    record.loss.record_lost_probe();
                }
            }
        }
        let results = workers
            .statuses()
            .take(1)
            .flat_map(|status| &status.probes.path_checks);
        for (server_id, &(result_id, result)) in results {
            if let Some(record) = self.records.get_mut(server_id)
                && let Some((id, start, _)) = record.pending.take_if(|it| it.0 == result_id)
            {
                match result.is_pending() {
                    true => record.pending = Some((id, start, result == PathResult::Late)),
                    false => {
                        record.result = Some((start, result));
                        self.checked_processes.insert(record.endpoint.incarnation);
                    }
                }
            }
        }
    }

    /// Starts the checks that are due. The workers must have got the table of `membership`.
    pub(crate) fn start_checks(
        &mut self,
        now: Instant,
        (local_id, reply_mode): (ServerId, ReplyMode),
        membership: &Membership,
        workers: &mut Workers,
    ) {
        let table = membership.table();
        for (&target, record) in &mut self.records {
            let is_loss_check_due = self.avoids_loss && record.loss.is_check_due(now);
            if !record.is_check_due && !is_loss_check_due {
                continue;
            }
            let routers = table.router_entries().iter().filter(|it| it.is_preferred);
            let mut relays: Vec<_> = routers.map(|router| Some(router.endpoint)).collect();
            relays.dedup();
            // A fault is looked at again with the same routers.
            if !is_loss_check_due && record.result.is_some_and(|it| it.1 == PathResult::Passed) {
                let count = match record.is_repetition {
                    true => MAX_REPEAT_ROUTER_COUNT,
                    false => MAX_ROUTER_COUNT,
                };
                let start = record.router_positions.end;
                record.router_positions = start..start + count;
            }
            let mut relays = select_routers(relays, &record.router_positions);
            let has_balancer = reply_mode == ReplyMode::Direct
                && (relays.is_empty() || workers.get_last_service_packet().is_some());
            if has_balancer {
                relays.push(None);
                relays.extend(list_relay_nodes(table, local_id, target).map(Some));
            }
            self.check_count = self.check_count.wrapping_add(1);
            if is_loss_check_due {
                let (id, relays) = (self.check_count, relays.iter().flatten().copied().collect());
                record.loss.record_start(now, id);
                workers.send(0, ProbeCommand::CheckLoss(LossCheck { id, target, relays }));
            }
            if !std::mem::take(&mut record.is_check_due) {
                continue;
            }
            record.pending = Some((self.check_count, now, false));
            let check = PathCheck {
                id: self.check_count,
                target,
                worker_count: record.endpoint.worker_count,
                relays,
                unheard_routers: select_routers(
                    membership.list_unused_routers().collect(),
                    &record.router_positions,
                ),
            };
            workers.send(0, ProbeCommand::CheckPaths(check));
        }
    }
}

/// The `routers` at `positions`, which wrap around.
fn select_routers<T>(mut routers: Vec<T>, positions: &Range<usize>) -> Vec<T> {
    if routers.len() > positions.len() {
        let start = positions.start % routers.len();
        routers.rotate_left(start);
        routers.truncate(positions.len());
    }
    routers
}

/// The serving nodes that follow `target` by server ID.
fn list_relay_nodes(
    table: &MemberTable,
    local_id: ServerId,
    target: ServerId,
) -> impl Iterator<Item = Endpoint> {
    let (earlier, later) =
        (table.nodes()).split_at(table.nodes().partition_point(|it| it.server_id < target));
    (later.iter().chain(earlier))
        .filter(move |node| ![local_id, target].contains(&node.server_id))
        .filter(|node| node.state == MemberState::Serving && node.is_reachable)
        .take(MAX_RELAY_NODE_COUNT)
        .map(|node| node.endpoint)
}
