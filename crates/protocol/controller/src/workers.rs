//! The controller's record of its workers.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use quic_handoff_types::{ArrivalIntervals, Instant, NodeLoad, timing};
use quic_handoff_worker_messages::{
    Command, ConfirmationCommand, ConnectionCommand, DrainCommand, GroupCommand, SiteCommand,
    Status, Usage,
};

use crate::action::Action;
use crate::totals::DrainTotals;

/// The interval between statuses during a drain. Each of its phases can end this much late.
pub(crate) const DRAIN_STATUS_INTERVAL: Duration = Duration::from_millis(4);
/// The interval at other times, which keeps the load in heartbeats current.
const IDLE_STATUS_INTERVAL: Duration = timing::LOAD_WINDOW;

pub(crate) struct Workers {
    records: Vec<Record>,
    /// Statuses that were sampled before this time are requested again at once.
    required_sample_time: Instant,
    /// The drains before the one in each worker's status.
    earlier_drains: DrainTotals,
    /// Commands that make connections come back, and wait until the site knows that they may.
    recalls: Vec<ConfirmationCommand>,
    /// Each worker's command count just after a [`ConnectionCommand::CollectUsage`] whose result is awaited.
    usage_command_counts: Option<Vec<u64>>,
    actions: VecDeque<Action>,
    /// Of the client packets on the service address.
    pub(crate) service_arrivals: ArrivalIntervals,
}

#[derive(Default)]
struct Record {
    status: Status,
    sample_time: Instant,
    command_count: u64,
    /// The command count just after the latest [`DrainCommand::Start`].
    drain_command_count: u64,
    /// The same for the latest command that makes connections come back.
    return_command_count: u64,
    /// The same for the latest [`SiteCommand::SetQuerySubjects`].
    query_command_count: u64,
    /// The same for the latest [`GroupCommand::SetSite`].
    group_site_command_count: u64,
    is_status_requested: bool,
}

impl Workers {
    pub(crate) fn new(worker_count: usize) -> Self {
        Self {
            records: (0..worker_count).map(|_| Record::default()).collect(),
            required_sample_time: Instant::default(),
            earlier_drains: DrainTotals::default(),
            recalls: Vec::new(),
            usage_command_counts: None,
            actions: VecDeque::new(),
            service_arrivals: ArrivalIntervals::default(),
        }
    }

    pub(crate) fn send(&mut self, worker_index: usize, command: impl Into<Command>) {
        let command = command.into();
        let record = &mut self.records[worker_index];
        record.command_count += u64::from(command.is_counted());
        match command {
            Command::Drain(DrainCommand::Start { .. }) => {
                record.drain_command_count = record.command_count
            }
            Command::Group(GroupCommand::SetSite(_)) => {
                record.group_site_command_count = record.command_count
            }
            Command::Site(SiteCommand::SetQuerySubjects(_)) => {
                record.query_command_count = record.command_count
            }
            _ => {}
        }
        self.actions.push_back(Action::SendCommand {
            worker_index,
            command,
        });
    }

    pub(crate) fn broadcast(&mut self, command: impl Into<Command>) {
        let command = command.into();
        for worker_index in 0..self.records.len() {
            self.send(worker_index, command.clone());
        }
    }

    pub(crate) fn record_status(
        &mut self,
        worker_index: usize,
        sample_time: Instant,
        status: Status,
    ) {
        let record = &mut self.records[worker_index];
        if (record.status.command_count + 1..=status.command_count)
            .contains(&record.drain_command_count)
        {
            self.earlier_drains.add_drain(&record.status.drain);
        }
        if let Some(time) = status.ingress.last_service_packet {
            (self.service_arrivals).record_arrival(time, sample_time - record.sample_time);
        }
        record.status = status;
        record.sample_time = sample_time;
        record.is_status_requested = false;
    }

    pub(crate) fn require_statuses(&mut self, now: Instant) {
        self.required_sample_time = now;
    }

    /// Requests the statuses that are due. A worker has at most one request outstanding.
    pub(crate) fn request_statuses(&mut self, now: Instant, is_draining: bool) {
        for (worker_index, record) in self.records.iter_mut().enumerate() {
            if record.get_request_time(self.required_sample_time, is_draining) <= now {
                record.is_status_requested = true;
                self.actions
                    .push_back(Action::RequestStatus { worker_index });
            }
        }
    }

    pub(crate) fn next_request_time(&self, is_draining: bool) -> Instant {
        let times = self
            .records
            .iter()
            .map(|record| record.get_request_time(self.required_sample_time, is_draining));
        times.min().unwrap_or(Instant::NEVER)
    }

    pub(crate) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub(crate) fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.records.iter().map(|record| &record.status)
    }

    /// The node's load in the latest status.
    pub(crate) fn get_node_load(&self) -> Option<NodeLoad> {
        let latest = self
            .records
            .iter()
            .max_by_key(|record| record.sample_time)?;
        latest.status.node_load
    }

    /// When a client packet last arrived at one of the node's own sockets on the service address.
    pub(crate) fn get_last_service_packet(&self) -> Option<Instant> {
        self.statuses()
            .filter_map(|status| status.ingress.last_service_packet)
            .max()
    }

    /// The time since that packet. It stops growing while a worker's status is overdue, because that
    /// worker may have unread packets.
    pub(crate) fn measure_service_idle_duration(&self, now: Instant) -> Duration {
        let end_time = now.min(self.oldest_sample_time() + IDLE_STATUS_INTERVAL);
        (self.get_last_service_packet()).map_or(Duration::MAX, |time| end_time - time)
    }

    /// See [`Status::last_input_progress`].
    pub(crate) fn get_last_input_progress(&self) -> Option<Instant> {
        self.statuses()
            .filter_map(|status| status.connections.last_input_progress)
            .max()
    }

    /// When a worker last committed a batch.
    pub(crate) fn get_last_commit(&self) -> Option<Instant> {
        self.statuses()
            .filter_map(|status| status.transfers.last_commit)
            .max()
    }

    pub(crate) fn oldest_sample_time(&self) -> Instant {
        self.records
            .iter()
            .map(|record| record.sample_time)
            .min()
            .unwrap_or_default()
    }

    /// Whether the statuses reflect the latest [`DrainCommand::Start`].
    pub(crate) fn have_started_drain(&self) -> bool {
        self.records
            .iter()
            .all(|record| record.status.command_count >= record.drain_command_count)
    }

    /// Whether the statuses reflect the latest [`SiteCommand::SetQuerySubjects`]. During a rollout, a
    /// slow worker's may never reflect every command.
    pub(crate) fn have_query_subjects(&self) -> bool {
        (self.records.iter()).all(|it| it.status.command_count >= it.query_command_count)
    }

    /// Whether the status of worker 0, which runs the registry, reflects the latest
    /// [`GroupCommand::SetSite`].
    pub(crate) fn has_applied_group_site(&self) -> bool {
        (self.records.first())
            .is_none_or(|it| it.status.command_count >= it.group_site_command_count)
    }

    pub(crate) fn sum_drains(&self) -> DrainTotals {
        let mut totals = self.earlier_drains.clone();
        for status in self.statuses() {
            totals.add_drain(&status.drain);
            totals.moved_count += status.statistics.moved_count - status.statistics.directed_count;
            totals.returned_count += status.statistics.returned_count;
            totals.lost_count += status.statistics.lost_count;
            totals.lost_group_count += status.statistics.lost_group_count;
            totals.lost_group_count += status.groups.discarded_count;
            totals.lost_count += status.counters.inputs_abandoned_by_drain;
            totals.closed_count += status.connections.drain_close_count;
            totals.aborted_count += status.statistics.aborted_count;
        }
        totals
    }

    /// The connections that drains have moved since the process started, lost ones included.
    pub(crate) fn count_departures(&self) -> u64 {
        self.statuses()
            .map(|status| &status.statistics)
            .map(|it| it.moved_count - it.directed_count + it.lost_count)
            .sum()
    }

    /// What the applications' connections need, without duplicates.
    pub(crate) fn list_dependencies(&self) -> Vec<String> {
        let all = self
            .statuses()
            .flat_map(|status| &status.connections.dependencies);
        BTreeSet::from_iter(all).into_iter().cloned().collect()
    }

    pub(crate) fn request_usage(&mut self) {
        if self.usage_command_counts.is_none() {
            self.broadcast(ConnectionCommand::CollectUsage);
            let counts = self.records.iter().map(|record| record.command_count);
            self.usage_command_counts = Some(counts.collect());
        }
    }

    /// The result of [`Self::request_usage`], once.
    pub(crate) fn poll_usage(&mut self) -> Option<Usage> {
        let statuses = self.records.iter().map(|record| &record.status);
        self.usage_command_counts.take_if(|counts| {
            (statuses.zip(counts)).all(|(status, count)| status.command_count >= *count)
        })?;
        let mut usage = Usage::default();
        self.statuses()
            .for_each(|status| usage.merge(&status.connections.usage));
        Some(usage)
    }

    /// The connections that targets have handed back since the process started.
    pub(crate) fn count_returns(&self) -> u64 {
        (self
            .statuses()
            .map(|status| status.statistics.returned_count))
        .sum()
    }

    /// Queues [`ConfirmationCommand::RejectTarget`] or [`ConfirmationCommand::Recall`] for every worker.
    pub(crate) fn queue_recall(&mut self, command: ConfirmationCommand) {
        self.recalls.push(command);
    }

    /// Lets the workers take back their overdue connections, and sends the queued recalls.
    pub(crate) fn request_returns(&mut self, allows_overdue: bool) {
        let recalls = std::mem::take(&mut self.recalls);
        for index in 0..self.records.len() {
            let record = &self.records[index];
            let has_overdue = allows_overdue
                && record.status.confirmations.overdue_count > 0
                && record.status.command_count >= record.return_command_count;
            let permission = has_overdue.then_some(ConfirmationCommand::AllowReturns);
            for command in recalls.iter().cloned().chain(permission) {
                self.send(index, command);
                self.records[index].return_command_count = self.records[index].command_count;
            }
        }
    }

    /// Whether a connection that has moved may be about to come back.
    pub(crate) fn has_pending_recalls(&self) -> bool {
        !self.recalls.is_empty()
            || self.records.iter().any(|record| {
                let confirmations = &record.status.confirmations;
                confirmations.overdue_count + confirmations.recalled_count > 0
                    || record.status.command_count < record.return_command_count
            })
    }

    /// Whether no connection is in a handoff, or waits for its confirmation.
    pub(crate) fn are_settled(&self) -> bool {
        let is_settled = |status: &Status| {
            status.confirmations.unsettled_count + status.connections.suspended_count == 0
        };
        !self.has_pending_recalls() && self.statuses().all(is_settled)
    }

    /// Whether the statuses reflect every command.
    pub(crate) fn have_applied_commands(&self) -> bool {
        self.records
            .iter()
            .all(|record| record.status.command_count >= record.command_count)
    }

    /// Connections and handshakes.
    pub(crate) fn count_connections(&self) -> u64 {
        self.statuses().map(count_connections).sum()
    }

    /// The most members of a running group, if any runs.
    pub(crate) fn find_max_group_size(&self) -> Option<usize> {
        self.statuses().filter_map(|it| it.groups.max_size).max()
    }

    /// Whether a connection, handshake or group is running, frozen, in doubt or prepared.
    pub(crate) fn have_connections(&self) -> bool {
        self.count_connections() > 0
            || self
                .statuses()
                .any(|status| status.connections.suspended_count + status.groups.count > 0)
    }

    /// Whether no connection, handshake, batch or held packet is left.
    pub(crate) fn are_empty(&self) -> bool {
        !self.have_connections()
            && (self.statuses())
                .all(|status| status.connections.held_bytes == 0 && status.transfers.is_idle)
    }
}

impl Record {
    fn get_request_time(&self, required_sample_time: Instant, is_draining: bool) -> Instant {
        if self.is_status_requested {
            Instant::NEVER
        } else if self.sample_time < required_sample_time {
            required_sample_time
        } else if is_draining
            || self.status.command_count < self.command_count
            || self.status.confirmations.unsettled_count > 0
            || !self.status.probes.is_empty()
        {
            self.sample_time + DRAIN_STATUS_INTERVAL
        } else {
            self.sample_time + IDLE_STATUS_INTERVAL
        }
    }
}

/// One worker's connections and handshakes.
pub(crate) fn count_connections(status: &Status) -> u64 {
    (status.connections.established_count + status.connections.handshake_count) as u64
}
