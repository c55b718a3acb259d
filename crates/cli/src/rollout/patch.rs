//! Patches one node: drains it, runs the operator's command, and waits until it serves again.

use std::panic::resume_unwind;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_admin::{DrainOptions, NodeState, NodeStatus, TimeoutAction};

use super::Arguments;
use super::executor::Executor;
use super::handshakes::{check_client, check_profile, record_baseline};
use super::hold::{HoldWatcher, get_hold_count, is_held, is_withdrawn};
use super::in_place::is_taking_over;
use super::routers::create_operator_command;
use super::schedule::Assignment;
use super::session::{Probe, Session};
use super::state::{NodeRecord, Stage};
use super::target_check::TargetCheck;
use crate::output::print_progress;
use crate::remove::is_removed;
use crate::site::NodeAddress;

pub const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Each attempt to reach a node is a TLS handshake, so the interval grows to this while it reboots.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct NodePatch<'a> {
    pub executor: &'a Executor<'a>,
    pub arguments: &'a Arguments,
    pub assignment: &'a Assignment,
    pub node: NodeAddress,
}

pub enum Outcome {
    /// It was patched, and serves.
    Serving,
    /// It was patched, and stays out of service for an operator.
    PatchedAndHeld,
    /// Its drain has failed, but may succeed with fewer others.
    DrainUnfinished,
    /// It was not patched, because an operator has put it into this state.
    Held(NodeState),
    /// It was not patched, because it does not answer.
    Unreachable(anyhow::Error),
    /// It has drained and stopped by itself.
    Stopped,
}

impl<'a> NodePatch<'a> {
    pub fn new(executor: &'a Executor<'a>, assignment: &'a Assignment) -> Self {
        Self {
            executor,
            arguments: executor.arguments,
            assignment,
            node: executor.ledger.get_node(assignment.server_id),
        }
    }

    pub fn patch_node(&self) -> Result<Outcome> {
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| self.start_target_check());
            self.run_steps(|| thread.join().unwrap_or_else(|it| resume_unwind(it)))
        })
    }

    /// `wait_for_target_check` returns the result of [`Self::start_target_check`].
    fn run_steps(
        &self,
        wait_for_target_check: impl FnOnce() -> Option<TargetCheck<'a>>,
    ) -> Result<Outcome> {
        let is_resumed = self.get_record().stage == Stage::Started;
        if self.arguments.in_place && is_resumed {
            self.wait_for_earlier_upgrade()?;
        }
        let (mut session, mut status) = match self.probe_node(self.node) {
            Probe::Answering(_, status) if is_removed(&status) => return Ok(Outcome::Stopped),
            Probe::Answering(session, status) => (session, *status),
            Probe::Silent(error) | Probe::Down(error) if is_resumed => {
                self.check_node_is_down(error)?;
                return self.replace_process(None, None, None);
            }
            _ if self.has_stopped() => return Ok(Outcome::Stopped),
            Probe::Silent(error) | Probe::Down(error) => return Ok(Outcome::Unreachable(error)),
        };
        self.record_interrupted_drain(&status)?;
        record_baseline(self.executor, &mut session, &status)?;
        if self.arguments.in_place {
            // An upgrade keeps a cordon, and refuses a drained node.
            if !is_resumed && matches!(status.state, NodeState::Draining | NodeState::Drained) {
                return Ok(Outcome::Held(status.state));
            }
            if is_held(&self.get_record(), &status) {
                self.update_record(|record| record.withdrawal = None)?;
            }
            self.record_undone_upgrade(&status)?;
            return self.replace_process(Some(&status), None, None);
        }
        if is_held(&self.get_record(), &status) {
            return Ok(Outcome::Held(status.state));
        }
        let discovery = match status.state {
            NodeState::Drained => Ok(()),
            _ => self.wait_for_targets(&mut session),
        };
        let target_check = wait_for_target_check();
        match discovery.and_then(|()| self.drain_node(&mut session, &mut status)) {
            Ok(None) => {}
            Ok(Some(outcome)) => return Ok(outcome),
            Err(_) if self.executor.site.connect(self.node).is_err() && self.has_stopped() => {
                return Ok(Outcome::Stopped);
            }
            Err(error) => return self.judge_drain_error(error, &session, &status),
        }
        let watcher = HoldWatcher::start(session.into_client(), get_hold_count(&status));
        self.replace_process(Some(&status), Some(&watcher), target_check)
    }

    /// A node that has failed with its machine gets another turn, after all others.
    fn judge_drain_error(
        &self,
        error: anyhow::Error,
        session: &Session,
        old_status: &NodeStatus,
    ) -> Result<Outcome> {
        let (executor, server_id) = (self.executor, self.node.server_id);
        let is_running = (executor.site.connect(self.node))
            .is_ok_and(|(_, status)| status.incarnation == old_status.incarnation);
        let failures = &executor.machine_failures;
        if is_running || !failures.excuse_lost_process(executor, server_id, session.has_timed_out) {
            return Err(error);
        }
        executor.ledger.record_tolerated_failure(format!(
            "node {server_id}: its machine failed during its drain, so an unknown number of connections may be lost"
        ));
        self.update_record(|record| record.draining_incarnation = None)?;
        Ok(Outcome::Unreachable(error))
    }

    pub fn get_record(&self) -> NodeRecord {
        self.executor.ledger.get_record(self.node.server_id)
    }

    pub fn update_record(&self, update: impl FnOnce(&mut NodeRecord)) -> Result<()> {
        (self.executor.ledger).update_record(self.node.server_id, update)
    }

    pub fn record_failure(&self, failure: impl std::fmt::Display) {
        (self.executor.ledger).record_failure(format!("node {}: {failure}", self.node.server_id));
    }

    pub fn probe_node(&self, node: NodeAddress) -> Probe<'a> {
        Session::probe_node(self.executor.site, node, self.executor.silence_timeout)
    }

    fn has_stopped(&self) -> bool {
        (self.executor.monitor).has_stopped(self.executor, self.node.server_id)
    }

    /// An earlier command may have left the node down. But it may hold connections if its peers still
    /// hear it, or if it fell silent without a drain.
    fn check_node_is_down(&self, connect_error: anyhow::Error) -> Result<()> {
        let site = self.executor.site;
        let peers = site.list_nodes()?;
        if peers.contains(&self.node) {
            return Err(connect_error);
        }
        let mut statuses = (peers.into_iter()).filter_map(|peer| Some(site.connect(peer).ok()?.1));
        let server_id = self.node.server_id;
        ensure!(
            self.arguments.in_place || !statuses.any(|it| it.silent_nodes.contains(&server_id)),
            "it is silent, and has neither drained nor been proven dead; if it is down, run `declare-dead --node {server_id}`"
        );
        Ok(())
    }

    /// The source is among the last queued nodes with connections, which are the least likely to be
    /// patched meanwhile. Simultaneous checks use different ones, because each restarts its source's
    /// path checks. A rollout that may close connections accepts a patch to which they cannot move.
    fn start_target_check(&self) -> Option<TargetCheck<'a>> {
        let on_timeout = self.arguments.deadline.to_drain_options().on_timeout;
        if self.arguments.in_place || on_timeout == TimeoutAction::Close {
            return None;
        }
        let executor = self.executor;
        let loaded_nodes = executor.monitor.list_nodes(|node| node.connections > 0);
        let sources: Vec<_> = (executor.lock_schedule().iter_last_nodes())
            .filter(|server_id| loaded_nodes.contains(server_id))
            .take(self.arguments.max_unavailable.into())
            .collect();
        let source = sources[self.assignment.index.checked_rem(sources.len())?];
        let source = executor.ledger.get_node(source);
        TargetCheck::start(executor.site, source, self.node.server_id)
    }

    /// Runs the command for the process with `old_status`, or for a node that is down.
    fn replace_process(
        &self,
        old_status: Option<&NodeStatus>,
        watcher: Option<&HoldWatcher>,
        target_check: Option<TargetCheck>,
    ) -> Result<Outcome> {
        let replaced_incarnation = old_status.map(|status| status.incarnation);
        let mut old_incarnation = replaced_incarnation;
        if self.arguments.in_place && self.record_earlier_takeover(old_incarnation)? {
            // The command may find nothing to do.
            old_incarnation = None;
        } else {
            self.update_record(|record| {
                record.stage = Stage::Started;
                record.old_incarnation = old_incarnation.filter(|_| self.arguments.in_place);
                record.is_takeover_reported = false;
            })?;
        }
        let result = (self.run_operator_command())
            .and_then(|()| self.wait_until_serving(old_incarnation, watcher));
        if self.arguments.in_place {
            // The command fails after a takeover that lost connections, which the report must count.
            self.record_takeover(result.as_ref().ok().cloned(), replaced_incarnation)?;
        }
        let mut status = result?;
        if let Some(old_status) = old_status.filter(|_| self.arguments.in_place) {
            status = self.restore_cordon(old_status, status)?;
        }
        if let Some(earlier_release) = &self.executor.earlier_release {
            ensure!(
                status.release == *earlier_release,
                "it now runs release {}, but an earlier run patched nodes to {earlier_release}; \
                 pass --from-start to patch those again, as in a rollback, or --resume to keep them",
                status.release
            );
        }
        if let Some(check) = target_check.filter(|_| status.state == NodeState::Serving) {
            let connect = || self.executor.site.connect(self.node);
            check.finish(|| connect().is_ok_and(|it| it.1.state != NodeState::Serving))?;
        }
        self.record_patch(status)
    }

    fn record_patch(&self, status: NodeStatus) -> Result<Outcome> {
        let (executor, server_id) = (self.executor, self.node.server_id);
        executor.ledger.lock_entries().state.release = Some(status.release);
        self.update_record(|record| (record.stage, record.withdrawal) = (Stage::Patched, None))?;
        (executor.monitor).add_patched_node(server_id, status.incarnation);
        let report = &mut executor.ledger.lock_entries().report;
        report.patched.push(server_id);
        report.stopped.retain(|&it| it != server_id);
        report.remaining.retain(|&it| it != server_id);
        let (outcome, text) = match status.state {
            NodeState::Serving => (Outcome::Serving, "serving again".to_owned()),
            state => {
                report.held.push(server_id);
                let text = format!("patched, and left {state} for an operator");
                (Outcome::PatchedAndHeld, text)
            }
        };
        print_progress(format_args!(
            "node {server_id}: {text}; {} patched, {} remaining",
            report.patched.len(),
            report.remaining.len()
        ));
        Ok(outcome)
    }

    fn run_operator_command(&self) -> Result<()> {
        let status = create_operator_command(&self.arguments.command, self.node.address)
            .env("QUIC_HANDOFF_SERVER_ID", self.node.server_id.to_string())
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

    /// Returns the status of the patched node, once it is ready or an operator holds it. Without
    /// `--no-restart`, the old process is never undrained: a command such as `reboot` returns before
    /// it has stopped that process.
    fn wait_until_serving(
        &self,
        old_incarnation: Option<u64>,
        watcher: Option<&HoldWatcher>,
    ) -> Result<NodeStatus> {
        let (start_time, mut checked_incarnation) = (Instant::now(), None);
        loop {
            let reason = match self.probe_node(self.node) {
                Probe::Answering(mut session, status) => {
                    let is_old_process = Some(status.incarnation) == old_incarnation;
                    if is_old_process && self.arguments.in_place {
                        "no new process has taken over; `systemctl reload` starts one only for a changed executable or file".to_owned()
                    } else if is_old_process && !self.arguments.no_restart {
                        "its process has not restarted; pass --no-restart if that is intended"
                            .to_owned()
                    } else if is_taking_over(&status) {
                        "it is still taking over".to_owned()
                    } else {
                        let held_state = watcher.and_then(HoldWatcher::get_held_state);
                        let status = match held_state.filter(|_| !is_old_process) {
                            Some(state) => self.repeat_hold(&mut session, state)?,
                            None => *status,
                        };
                        if checked_incarnation.replace(status.incarnation)
                            != Some(status.incarnation)
                        {
                            check_profile(self.executor, &mut session, &status)?;
                        }
                        let status = self.return_to_service(&mut session, status)?;
                        match wait_until_ready(&mut session, status) {
                            status if status.is_ready || is_held_after_patch(&status) => {
                                check_client(self.executor, &mut session, &status)?;
                                return Ok(status);
                            }
                            status => format!("it is {} and not ready", status.state),
                        }
                    }
                }
                Probe::Silent(error) | Probe::Down(error) => format!("{error:#}"),
            };
            if start_time.elapsed() >= self.arguments.restart_timeout {
                bail!(
                    "not serving {:?} after the command returned: {reason}",
                    self.arguments.restart_timeout
                );
            }
            std::thread::sleep((start_time.elapsed() / 20).clamp(POLL_INTERVAL, MAX_POLL_INTERVAL));
        }
    }

    /// Undoes the rollout's own drain or cordon of a patched process. Returns the new status.
    fn return_to_service(&self, session: &mut Session, status: NodeStatus) -> Result<NodeStatus> {
        match is_withdrawn(&self.get_record(), &status, self.arguments.in_place) {
            true => session.call(|client| client.undrain()),
            false => Ok(status),
        }
    }

    /// Repeats an operator's request that has ended with the old process.
    /// The command itself may have made the request, and would then take every node out of service.
    /// So the rollout stops.
    fn repeat_hold(&self, session: &mut Session, state: NodeState) -> Result<NodeStatus> {
        if state == NodeState::Cordoned {
            session.call(|client| client.cordon())?;
        } else {
            let options = DrainOptions::default();
            let drain = session.call(|client| client.run_drain(&options, |_| {}))?;
            self.record_drain(&drain);
            ensure!(
                drain.phase.is_success(),
                "it was drained during the command, and has restarted since; the new drain {drain}"
            );
        }
        self.record_failure(format_args!(
            "somebody else {state} it during the command, so its new process was {state} too"
        ));
        session.get_status()
    }
}

/// Follows a process that waits for the routers, for up to [`MAX_POLL_INTERVAL`]. Returns its latest status.
fn wait_until_ready(session: &mut Session, mut status: NodeStatus) -> NodeStatus {
    let deadline = Instant::now() + MAX_POLL_INTERVAL;
    while !status.is_ready && status.state == NodeState::Serving && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
        match session.get_status() {
            Ok(new_status) if new_status.state == NodeState::Serving => status = new_status,
            _ => break,
        }
    }
    status
}

/// A process that is draining without a request is shutting down.
fn is_held_after_patch(status: &NodeStatus) -> bool {
    match status.state {
        NodeState::Serving => false,
        NodeState::Draining => get_hold_count(status) > 0,
        NodeState::Cordoned | NodeState::Drained => true,
    }
}
