//! Patches nodes on `--max-unavailable` threads.
//!
//! Each thread drains its next node to the node that it has just patched, which is empty. So a
//! connection moves once, unless it was on a thread's first node, and the load stays even.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use quic_handoff_admin::{
    Client, DrainOptions, DrainPhase, DrainProgress, NodeState, NodeStatus, TimeoutAction,
};
use quic_handoff_types::ServerId;
use serde::Serialize;

use super::Arguments;
use super::state::{NodeRecord, RolloutState, Stage, UnreportedResults};
use super::target_check::TargetCheck;
use crate::drain::describe_drain;
use crate::output::print_progress;
use crate::site::{NodeAddress, Site};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a node may take to learn that its preferred target has restarted.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(1);

/// What one invocation did.
#[derive(Default, Serialize)]
pub struct Report {
    pub patched: Vec<ServerId>,
    pub remaining: Vec<ServerId>,
    /// The addresses in the configuration file that had no live node.
    pub absent: Vec<SocketAddr>,
    pub moved: u64,
    pub confirmed: u64,
    pub unconfirmed: u64,
    pub unrecovered: u64,
    pub lost: u64,
    pub closed: u64,
    pub max_freeze_ms: f64,
    pub elapsed_ms: f64,
    pub failures: Vec<String>,
}

pub struct Executor<'a> {
    arguments: &'a Arguments,
    site: &'a Site,
    state_path: &'a Path,
    /// The release of the nodes that an earlier run has patched.
    earlier_release: Option<String>,
    progress: Mutex<Progress>,
}

struct Progress {
    state: RolloutState,
    queue: VecDeque<ServerId>,
    /// The incarnation with which each node of `report.patched` came back.
    patched_incarnations: BTreeMap<ServerId, u64>,
    report: Report,
}

impl<'a> Executor<'a> {
    pub fn new(
        arguments: &'a Arguments,
        site: &'a Site,
        state_path: &'a Path,
        state: RolloutState,
    ) -> Self {
        // Nodes that may be down come first, because they count as unavailable.
        let queue: VecDeque<_> = (state.list_nodes_at(Stage::Started))
            .chain(state.list_nodes_at(Stage::Pending))
            .filter(|server_id| !arguments.skip.contains(server_id))
            .collect();
        let report = Report {
            remaining: queue.iter().copied().collect(),
            failures: state.unreported.failures.clone(),
            lost: state.unreported.lost,
            unrecovered: state.unreported.unrecovered,
            closed: state.unreported.closed,
            ..Report::default()
        };
        Self {
            arguments,
            site,
            state_path,
            earlier_release: state.release.clone(),
            progress: Mutex::new(Progress {
                state,
                queue,
                patched_incarnations: BTreeMap::new(),
                report,
            }),
        }
    }

    /// After a failure, nodes in progress are finished and no other is started.
    pub fn patch_nodes(self) -> Report {
        let first_targets = self.select_first_targets();
        std::thread::scope(|scope| {
            for _ in 0..self.arguments.max_unavailable {
                scope.spawn(|| self.patch_queued_nodes(first_targets.clone()));
            }
        });
        let final_failure = self.find_final_failure();
        let Progress { state, report, .. } = &mut *self.lock_progress();
        report.failures.extend(final_failure);
        state.unreported = UnreportedResults::default();
        let error = state.save(self.state_path).err();
        report
            .failures
            .extend(error.map(|error| format!("{error:#}")));
        std::mem::take(report)
    }

    /// Prefers nodes that will not be drained, if there is one for each simultaneous drain.
    fn select_first_targets(&self) -> Vec<ServerId> {
        let drain_count = self.arguments.max_unavailable.into();
        let progress = self.lock_progress();
        let mut targets: Vec<_> = (progress.state.nodes.keys().copied())
            .filter(|server_id| !progress.queue.contains(server_id))
            .collect();
        if targets.len() < drain_count {
            targets.extend(progress.queue.iter().skip(drain_count));
        }
        targets
    }

    fn patch_queued_nodes(&self, mut preferred_targets: Vec<ServerId>) {
        while let Some((node, stage)) = self.take_next_node() {
            match self.patch_node(node, stage, preferred_targets) {
                Ok(()) => preferred_targets = vec![node.server_id],
                Err(error) => {
                    let failure = format!("node {}: {error:#}", node.server_id);
                    print_progress(&failure);
                    return self.lock_progress().report.failures.push(failure);
                }
            }
        }
    }

    fn take_next_node(&self) -> Option<(NodeAddress, Stage)> {
        let mut progress = self.lock_progress();
        if !progress.report.failures.is_empty() {
            return None;
        }
        let server_id = progress.queue.pop_front()?;
        let record = progress.state.nodes[&server_id];
        Some((
            NodeAddress {
                server_id,
                address: record.address,
            },
            record.stage,
        ))
    }

    /// A node that fell silent without a drain may be paused or cut off, and hold connections.
    fn check_node_is_down(&self, node: NodeAddress) -> Result<()> {
        let peers = self.site.list_nodes()?.into_iter();
        let mut statuses = peers.filter_map(|peer| Some(self.site.connect(peer).ok()?.1));
        ensure!(
            self.arguments.in_place
                || !statuses.any(|it| it.silent_nodes.contains(&node.server_id)),
            "it is silent, and has neither drained nor been proven dead; if it is down, run `declare-dead --node {}`",
            node.server_id
        );
        Ok(())
    }

    fn patch_node(
        &self,
        node: NodeAddress,
        stage: Stage,
        preferred_targets: Vec<ServerId>,
    ) -> Result<()> {
        if self.arguments.in_place && stage == Stage::Started {
            self.wait_for_earlier_upgrade(node)?;
        }
        let target_check = self.start_target_check(node);
        let mut old_incarnation = match self.site.connect(node) {
            Ok((mut client, status)) => {
                self.check_patched_nodes(&mut client, &preferred_targets)?;
                self.record_interrupted_drain(node, &status)?;
                if self.arguments.in_place {
                    self.record_undone_upgrade(node, &status)?;
                }
                if status.state != NodeState::Drained && !self.arguments.in_place {
                    self.update_record(node, |it| {
                        it.draining_incarnation = Some(status.incarnation)
                    })?;
                    self.drain_node(node, &mut client, preferred_targets)?;
                }
                Some(status.incarnation)
            }
            // An earlier command left the node down. If its peers still hear it, it may hold
            // connections, and only this client is cut off.
            Err(_) if stage == Stage::Started && !self.site.list_nodes()?.contains(&node) => {
                self.check_node_is_down(node)?;
                None
            }
            Err(error) => return Err(error),
        };
        let replaced_incarnation = old_incarnation;
        let record = self.lock_progress().state.nodes[&node.server_id];
        if self.arguments.in_place
            && stage == Stage::Started
            && record
                .old_incarnation
                .is_some_and(|it| Some(it) != old_incarnation)
        {
            // An earlier run has replaced the process, so the command may find nothing to do.
            if !record.is_takeover_reported {
                self.record_takeover(node, None, record.old_incarnation)?;
            }
            old_incarnation = None;
        } else {
            self.update_record(node, |record| {
                record.stage = Stage::Started;
                record.old_incarnation = old_incarnation.filter(|_| self.arguments.in_place);
                record.is_takeover_reported = false;
            })?;
        }
        let result = (self.run_operator_command(node))
            .and_then(|()| self.wait_until_serving(node, old_incarnation));
        if self.arguments.in_place {
            // The command fails after a takeover that lost connections, which the report must count.
            self.record_takeover(node, result.as_ref().ok().cloned(), replaced_incarnation)?;
        }
        let NodeStatus {
            incarnation,
            release,
            ..
        } = result?;
        if let Some(earlier_release) = &self.earlier_release {
            ensure!(
                release == *earlier_release,
                "it now runs release {release}, but an earlier run patched nodes to {earlier_release}; \
                 pass --from-start to patch those again, as in a rollback, or --resume to keep them"
            );
        }
        target_check.map_or(Ok(()), TargetCheck::finish)?;
        self.lock_progress().state.release = Some(release);
        self.update_record(node, |record| record.stage = Stage::Patched)?;

        let mut progress = self.lock_progress();
        progress
            .patched_incarnations
            .insert(node.server_id, incarnation);
        let report = &mut progress.report;
        report.patched.push(node.server_id);
        report
            .remaining
            .retain(|&server_id| server_id != node.server_id);
        print_progress(format_args!(
            "node {}: serving again; {} patched, {} remaining",
            node.server_id,
            report.patched.len(),
            report.remaining.len()
        ));
        Ok(())
    }

    /// Fails if a patched node has died or restarted since, which suggests a bad release.
    fn check_patched_nodes(
        &self,
        client: &mut Client,
        preferred_targets: &[ServerId],
    ) -> Result<()> {
        let mut unconfirmed = self.lock_progress().patched_incarnations.clone();
        let deadline = Instant::now() + DISCOVERY_TIMEOUT;
        loop {
            for member in client.list_members()? {
                if let Some(server_id) = member.server_id
                    && unconfirmed.get(&server_id) == Some(&member.incarnation)
                    && member.state != NodeState::Drained
                {
                    unconfirmed.remove(&server_id);
                }
            }
            let lacks_target = (preferred_targets.iter()).any(|it| unconfirmed.contains_key(it));
            if !lacks_target || Instant::now() >= deadline {
                break;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        // Heartbeats may lag, so the node itself decides.
        for (server_id, incarnation) in unconfirmed {
            (self.check_patched_node(server_id, incarnation))
                .map_err(|error| anyhow!("not drained, because {error:#}"))?;
        }
        Ok(())
    }

    /// Fails unless the node answers as the process `incarnation`.
    fn check_patched_node(&self, server_id: ServerId, incarnation: u64) -> Result<()> {
        let address = self.lock_progress().state.nodes[&server_id].address;
        let (_, status) = (self.site.connect(NodeAddress { server_id, address }))
            .with_context(|| format!("patched node {server_id} is down"))?;
        ensure!(
            status.incarnation == incarnation,
            "patched node {server_id} has restarted since it was patched"
        );
        Ok(())
    }

    /// Describes the first patched node that has died or restarted, unless the rollout has failed.
    /// No further drain checks the nodes during the last one's command.
    fn find_final_failure(&self) -> Option<String> {
        let incarnations = {
            let progress = self.lock_progress();
            (progress.report.failures.is_empty()).then(|| progress.patched_incarnations.clone())?
        };
        let mut results = (incarnations.into_iter())
            .map(|(server_id, incarnation)| self.check_patched_node(server_id, incarnation));
        let error = results.find_map(Result::err)?;
        Some(format!("{error:#}"))
    }

    fn drain_node(
        &self,
        node: NodeAddress,
        client: &mut Client,
        preferred_targets: Vec<ServerId>,
    ) -> Result<()> {
        let options = DrainOptions {
            preferred_targets,
            ..self.arguments.deadline.to_drain_options()
        };
        (self.arguments.deadline).check_running_drain(&client.get_status()?, &[])?;
        let drain = client.run_drain(&options, |_| {})?;
        self.record_drain(node, &drain);
        self.update_record(node, |record| record.draining_incarnation = None)?;
        ensure!(drain.phase.is_success(), "drain {}", describe_drain(&drain));
        Ok(())
    }

    /// Counts the drain that an interrupted rollout had started, unless it is still in progress.
    fn record_interrupted_drain(&self, node: NodeAddress, status: &NodeStatus) -> Result<()> {
        let record = self.lock_progress().state.nodes[&node.server_id];
        match (record.draining_incarnation, &status.drain) {
            (Some(incarnation), _) if incarnation != status.incarnation => {
                self.lock_progress().report.failures.push(format!(
                    "node {}: it has restarted since its drain began, so an unknown number of connections may be lost",
                    node.server_id
                ))
            }
            (Some(_), Some(drain)) if drain.phase.is_finished() => self.record_drain(node, drain),
            _ => return Ok(()),
        }
        self.update_record(node, |record| record.draining_incarnation = None)
    }

    /// Reports a handover that an interrupted rollout had started, if the old process still serves.
    /// Only the command knew whether the connections came back.
    fn record_undone_upgrade(&self, node: NodeAddress, status: &NodeStatus) -> Result<()> {
        let record = self.lock_progress().state.nodes[&node.server_id];
        if let Some(drain) = &status.drain
            && record.stage == Stage::Started
            // Another command, or `--from-start`, clears it.
            && (record.old_incarnation).is_none_or(|it| it == status.incarnation)
            && identify_finished_drain(status).is_some_and(|it| Some(it) != record.known_drain_us)
            && status.state != NodeState::Drained
            && drain.phase != DrainPhase::LimitReached
            && (drain.moved > 0 || drain.has_losses())
        {
            self.lock_progress().report.failures.push(format!(
                "node {}: its interrupted upgrade was undone, so an unknown number of connections may be lost",
                node.server_id
            ));
        }
        self.record_known_drain(node, status)
    }

    fn record_known_drain(&self, node: NodeAddress, status: &NodeStatus) -> Result<()> {
        self.update_record(node, |it| {
            it.known_drain_us = identify_finished_drain(status)
        })
    }

    /// Uses the last queued node with connections, which is the least likely to be patched meanwhile.
    /// A rollout that may close connections accepts a patch to which they cannot move.
    fn start_target_check(&self, target: NodeAddress) -> Option<TargetCheck<'_>> {
        let options = self.arguments.deadline.to_drain_options();
        if self.arguments.in_place || options.on_timeout == TimeoutAction::Close {
            return None;
        }
        let members = self.site.list_members().ok()?;
        let source = {
            let progress = self.lock_progress();
            let has_connections = |id: &&ServerId| {
                (members.iter()).any(|it| it.server_id == Some(**id) && it.connections > 0)
            };
            let server_id = *progress.queue.iter().rfind(has_connections)?;
            let address = progress.state.nodes[&server_id].address;
            NodeAddress { server_id, address }
        };
        TargetCheck::start(self.site, source, target.server_id)
    }

    /// Waits until an upgrade that an interrupted rollout has started has ended.
    fn wait_for_earlier_upgrade(&self, node: NodeAddress) -> Result<()> {
        let deadline = Instant::now() + self.arguments.restart_timeout;
        let is_interim = |other: &NodeAddress| {
            Some(other.server_id) == node.server_id.to_interim()
                && (self.site.connect(*other)).is_ok_and(|(_, status)| is_taking_over(&status))
        };
        // The only node of a site does not answer between its two processes.
        while (self.site.list_nodes()).map_or(true, |nodes| nodes.iter().any(is_interim))
            || (self.site.connect(node)).is_ok_and(|(_, status)| is_taking_over(&status))
        {
            ensure!(
                Instant::now() < deadline,
                "its earlier upgrade has not ended after {:?}",
                self.arguments.restart_timeout
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Records how the node's process has replaced `old_incarnation`, if it has. Requests the node's
    /// status unless `status` has it.
    fn record_takeover(
        &self,
        node: NodeAddress,
        status: Option<NodeStatus>,
        old_incarnation: Option<u64>,
    ) -> Result<()> {
        let status = status.or_else(|| self.site.connect(node).ok().map(|(_, status)| status));
        if let Some(status) = &status {
            self.record_known_drain(node, status)?;
        }
        let Some(status) = status.filter(|status| {
            old_incarnation.is_some_and(|it| it != status.incarnation) && !is_taking_over(status)
        }) else {
            return Ok(());
        };
        let process = status.process.unwrap_or_default();
        for drain in &process.takeover_drains {
            self.record_drain(node, drain);
        }
        let mut problems = process.takeover_losses.clone();
        problems.extend(process.takeover_failure.clone());
        let successful_drain_count = (process.takeover_drains.iter())
            .filter(|drain| drain.phase.is_success())
            .count();
        if process.takeover_drains.is_empty() {
            problems.push("it was restarted, not upgraded in place, so an unknown number of connections may be lost".into());
        } else if !process.accepts_reservations && successful_drain_count < 2 {
            // Release `f22cd66` has no `takeover_losses`. Its complete takeover has two drains.
            problems.push("its old process did not complete its handover, so an unknown number of connections may be lost".into());
        } else if (process.takeover_drains.iter()).any(|drain| drain.closed > 0) {
            problems.push("connections were closed in its upgrade".into());
        }
        let describe = |problem| format!("node {}: {problem}", node.server_id);
        (self.lock_progress().report.failures).extend(problems.into_iter().map(describe));
        self.update_record(node, |record| record.is_takeover_reported = true)
    }

    fn record_drain(&self, node: NodeAddress, drain: &DrainProgress) {
        let report = &mut self.lock_progress().report;
        report.moved += drain.moved;
        report.confirmed += drain.confirmed;
        report.unconfirmed += drain.moved.saturating_sub(drain.confirmed);
        report.unrecovered += drain.unrecovered;
        report.lost += drain.lost;
        report.closed += drain.closed;
        report.max_freeze_ms = report.max_freeze_ms.max(drain.max_freeze_ms);
        print_progress(format_args!(
            "node {}: {}",
            node.server_id,
            describe_drain(drain)
        ));
        // The node is empty, so it is still patched.
        if drain.has_losses() {
            report.failures.push(format!(
                "node {}: {} connections were lost in the drain",
                node.server_id,
                drain.lost + drain.unrecovered
            ));
        }
        // The failed target is often the node that has just been patched.
        report
            .failures
            .extend(drain.failed_targets.iter().map(|target| {
                format!(
                    "node {} failed as a target: {}",
                    target.server_id, target.reason
                )
            }));
    }

    fn run_operator_command(&self, node: NodeAddress) -> Result<()> {
        let status = Command::new("sh")
            .args(["-c", &self.arguments.command])
            .env("QUIC_HANDOFF_SERVER_ID", node.server_id.to_string())
            .env("QUIC_HANDOFF_HOST", node.address.ip().to_string())
            .env("QUIC_HANDOFF_ADDRESS", node.address.to_string())
            .stdin(Stdio::null())
            .stdout(std::io::stderr())
            .status()
            .context("cannot start sh")?;
        ensure!(
            status.success(),
            "the command ended with {status}{}",
            if self.arguments.in_place {
                ""
            } else {
                "; the node stays drained"
            }
        );
        Ok(())
    }

    /// Returns the node's status. Without `--no-restart`, the old process is never
    /// undrained: a command such as `reboot` returns before it has stopped that process.
    fn wait_until_serving(
        &self,
        node: NodeAddress,
        old_incarnation: Option<u64>,
    ) -> Result<NodeStatus> {
        let start_time = Instant::now();
        loop {
            let reason = match self.site.connect(node) {
                Ok((mut client, status)) => {
                    let is_old_process = Some(status.incarnation) == old_incarnation;
                    if is_old_process && self.arguments.in_place {
                        "no new process has taken over; `systemctl reload` starts one only for a changed executable or file".to_owned()
                    } else if is_old_process && !self.arguments.no_restart {
                        "its process has not restarted; pass --no-restart if that is intended"
                            .to_owned()
                    } else if is_taking_over(&status) {
                        "it is still taking over".to_owned()
                    } else if status.is_ready
                        || self.arguments.in_place && status.state == NodeState::Cordoned
                    {
                        return Ok(status);
                    } else if is_old_process && status.state != NodeState::Serving {
                        client.undrain()?;
                        continue;
                    } else {
                        format!("it is {} and not ready", status.state)
                    }
                }
                Err(error) => format!("{error:#}"),
            };
            if start_time.elapsed() >= self.arguments.restart_timeout {
                bail!(
                    "not serving {:?} after the command returned: {reason}",
                    self.arguments.restart_timeout
                );
            }
            // Each attempt is a TLS handshake, so the interval grows while a machine reboots.
            std::thread::sleep(
                (start_time.elapsed() / 10).clamp(POLL_INTERVAL, POLL_INTERVAL * 20),
            );
        }
    }

    fn update_record(&self, node: NodeAddress, update: impl FnOnce(&mut NodeRecord)) -> Result<()> {
        let Progress { state, report, .. } = &mut *self.lock_progress();
        state.nodes.entry(node.server_id).and_modify(update);
        state.unreported = UnreportedResults {
            failures: report.failures.clone(),
            lost: report.lost,
            unrecovered: report.unrecovered,
            closed: report.closed,
        };
        state.save(self.state_path)
    }

    fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress
            .lock()
            .expect("no thread panics with the lock")
    }
}

pub fn is_taking_over(status: &NodeStatus) -> bool {
    status.process.as_ref().is_some_and(|it| it.is_taking_over)
}

/// See [`NodeRecord::known_drain_us`].
fn identify_finished_drain(status: &NodeStatus) -> Option<u64> {
    let drain = (status.drain.as_ref()).filter(|drain| drain.phase.is_finished())?;
    Some((drain.elapsed_ms * 1e3) as u64)
}
