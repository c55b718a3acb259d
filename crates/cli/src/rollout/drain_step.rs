//! The drain before a node's patch, and what the rollout concludes from it.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use quic_handoff_admin::{
    DrainOptions, DrainPhase, DrainProgress, NodeState, NodeStatus, RejectedTarget,
};

use super::hold::{Withdrawal, identify_finished_drain, is_held};
use super::patch::{NodePatch, Outcome, POLL_INTERVAL};
use super::report::describe_losses;
use super::schedule::Schedule;
use super::session::{Probe, Session};
use crate::output::print_progress;

/// How long a node may take to learn that its preferred target has restarted.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(1);
/// The stall that clients are promised. A longer freeze exceeds it.
const MAX_FREEZE_MS: f64 = 300.0;
/// The duration that is promised for a drain.
const MAX_DRAIN_MS: f64 = 10_000.0;
/// Clients suffer if a drain undoes more than this many handoffs, and more than one in this many.
const UNDONE_HANDOFF_THRESHOLD: u64 = 16;
/// How often a drain may time out with nothing moved, while no other node is in progress.
const MAX_IDLE_ATTEMPT_COUNT: u32 = 2;

impl NodePatch<'_> {
    /// Updates `status`. Returns `None` if the node is drained, and may be patched.
    pub fn drain_node(
        &self,
        session: &mut Session,
        status: &mut NodeStatus,
    ) -> Result<Option<Outcome>> {
        let withdrawal = Withdrawal::start(status);
        if status.state == NodeState::Drained {
            self.update_record(|record| record.withdrawal = Some(withdrawal.finish(status)))?;
            return Ok(None);
        }
        // The checks have taken time, in which an operator may have acted.
        *status = session.get_status()?;
        if is_held(&self.get_record(), status) {
            return Ok(Some(Outcome::Held(status.state)));
        }
        let withdrawal = Withdrawal::start(status);
        self.update_record(|record| {
            record.draining_incarnation = Some(status.incarnation);
            record.withdrawal = Some(withdrawal);
        })?;
        let mut drain = self.run_drain(session, status)?;
        let new_status = session.get_status();
        self.judge_failed_targets(&mut drain);
        self.record_drain(&drain);
        self.update_record(|record| {
            record.draining_incarnation = None;
            record.withdrawal = Some(match &new_status {
                _ if drain.phase == DrainPhase::Cancelled => withdrawal.cancel(),
                Ok(status) => withdrawal.finish(status),
                Err(_) => withdrawal,
            });
        })?;
        *status = new_status?;
        let is_overtaken = drain.phase.is_success() && status.state == NodeState::Cordoned;
        if is_overtaken {
            self.update_record(|record| record.withdrawal = Some(withdrawal.cancel()))?;
        }
        if is_held(&self.get_record(), status) {
            return Ok(Some(Outcome::Held(status.state)));
        }
        self.adapt_concurrency(&drain, session.has_timed_out);
        if drain.phase.is_success() {
            ensure!(
                status.state == NodeState::Drained,
                "another command has ended the drain"
            );
            let uptime = Duration::from_millis(status.uptime_ms);
            (self.executor.machine_failures).record_drained_process(self.node.server_id, uptime);
            return Ok(None);
        }
        ensure!(self.is_worth_repeating(&drain), "drain {drain}");
        for &target in drain
            .targets
            .iter()
            .filter(|_| drain.phase == DrainPhase::TimedOut)
        {
            self.executor.lock_schedule().avoid_target(target);
        }
        Ok(Some(Outcome::DrainUnfinished))
    }

    /// Waits until the node hears the preferred target that has just been patched. Fails if that
    /// target, or anything else, has stopped the rollout meanwhile.
    pub fn wait_for_targets(&self, session: &mut Session) -> Result<()> {
        let executor = self.executor;
        if let [target] = self.assignment.preferred_targets[..]
            && let Some(incarnation) = executor.monitor.get_patched_incarnation(target)
        {
            let deadline = Instant::now() + DISCOVERY_TIMEOUT;
            let mut interval = POLL_INTERVAL;
            while !(session.call(|client| client.list_members())?.iter())
                .any(|it| it.incarnation == incarnation && it.state == NodeState::Serving)
            {
                if Instant::now() >= deadline {
                    executor.monitor.check_patched_node(executor, target);
                    if let Some(failure) = executor.ledger.get_stop_reason() {
                        bail!("not drained, because {failure}");
                    }
                    break;
                }
                std::thread::sleep(interval);
                interval = (2 * interval).min(8 * POLL_INTERVAL);
            }
        }
        Ok(())
    }

    /// After a timeout it follows the drain that the lost request has started, if there is one. A new
    /// drain would hide that one's losses.
    fn run_drain(&self, session: &mut Session, status: &NodeStatus) -> Result<DrainProgress> {
        let options = DrainOptions {
            preferred_targets: self.assignment.preferred_targets.clone(),
            is_temporary: true,
            ..self.arguments.deadline.to_drain_options()
        };
        self.arguments.deadline.check_running_drain(status, &[])?;
        let earlier_drain = identify_finished_drain(status);
        let mut is_repeated = false;
        session.call(|client| {
            if std::mem::replace(&mut is_repeated, true) {
                let status = client.get_status()?;
                let is_new =
                    earlier_drain.is_none() || identify_finished_drain(&status) != earlier_drain;
                if let Some(progress) = status.drain.filter(|_| is_new) {
                    return client.follow_drain(&options, progress, |_| {});
                }
            }
            client.run_drain(&options, |_| {})
        })
    }

    /// Later drains avoid each failed target. One that is slow, silent or has left does not stop the
    /// rollout. The source cannot tell those from a crash, so its reason is replaced.
    fn judge_failed_targets(&self, drain: &mut DrainProgress) {
        let (executor, has_losses) = (self.executor, drain.has_losses());
        for target in &mut drain.failed_targets {
            let server_id = target.server_id;
            executor.lock_schedule().avoid_target(server_id);
            if target.is_absent() && self.excuse_absent_target(target, drain.elapsed_ms) {
                continue;
            }
            let failure = format!("node {server_id} failed as a target: {}", target.reason);
            let patched_count = executor.ledger.lock_entries().report.patched.len();
            let is_isolated_case = !target.is_absent()
                && !has_losses
                && (executor.machine_failures).excuse_failed_target(server_id, patched_count);
            match is_isolated_case {
                true => executor.ledger.record_tolerated_failure(failure),
                false => executor.ledger.record_failure(failure),
            }
        }
    }

    fn excuse_absent_target(&self, target: &mut RejectedTarget, drain_ms: f64) -> bool {
        let executor = self.executor;
        if !(executor.ledger.lock_entries().state.nodes).contains_key(&target.server_id) {
            return false;
        }
        let has_machine_failed =
            || (executor.machine_failures).excuse_lost_process(executor, target.server_id, false);
        let drain_duration = Duration::from_secs_f64(drain_ms / 1e3);
        let was_patched =
            (executor.machine_failures).was_drained_within(target.server_id, drain_duration);
        target.reason = match self.probe_node(executor.ledger.get_node(target.server_id)) {
            Probe::Answering(_, status) if status.uptime_ms as f64 > drain_ms => {
                "it was silent for a time, and answers again"
            }
            // The monitor notices if the new process has crashed since.
            Probe::Answering(..) if was_patched => "the rollout has drained and restarted it",
            Probe::Answering(..) if !has_machine_failed() => return false,
            Probe::Answering(..) => "its machine has restarted",
            _ if executor.monitor.has_stopped(executor, target.server_id) => {
                "it has drained and stopped"
            }
            Probe::Silent(_) => "it does not answer",
            Probe::Down(_) if has_machine_failed() => "its machine has failed",
            Probe::Down(_) => return false,
        }
        .into();
        true
    }

    fn adapt_concurrency(&self, drain: &DrainProgress, has_timed_out: bool) {
        let is_healthy = !has_timed_out
            && !has_harmed_clients(drain)
            && !self.executor.monitor.has_overload_spread();
        // A long drain may be a configured one, so it only keeps the concurrency from growing.
        if is_healthy && drain.elapsed_ms > MAX_DRAIN_MS {
            return;
        }
        let mut schedule = self.executor.lock_schedule();
        if let Some(concurrency) = schedule.adapt_concurrency(self.assignment, is_healthy) {
            print_progress(format_args!(
                "the site is slow, so at most {concurrency} nodes are patched at once until it recovers"
            ));
        }
    }

    /// Other nodes in progress take capacity and time, which the next attempt has.
    fn is_worth_repeating(&self, drain: &DrainProgress) -> bool {
        let has_overlapped = self
            .executor
            .lock_schedule()
            .has_overlapped(self.assignment);
        Schedule::has_attempts_left(self.assignment)
            && match drain.phase {
                DrainPhase::Refused => has_overlapped,
                DrainPhase::TimedOut => {
                    has_overlapped
                        || drain.moved > 0
                        || self.assignment.attempt < MAX_IDLE_ATTEMPT_COUNT
                }
                _ => false,
            }
    }

    /// Counts the drain that an interrupted rollout had started, unless it is still in progress.
    pub fn record_interrupted_drain(&self, status: &NodeStatus) -> Result<()> {
        let record = self.get_record();
        match (record.draining_incarnation, &status.drain) {
            (Some(incarnation), _) if incarnation != status.incarnation => self.record_failure(
                "it has restarted since its drain began, so an unknown number of connections may be lost",
            ),
            (Some(_), Some(drain)) if drain.phase.is_finished() => {
                let mut drain = drain.clone();
                self.judge_failed_targets(&mut drain);
                self.record_drain(&drain);
                (self.executor.machine_failures).forget_drains(self.node.server_id);
            }
            _ => return Ok(()),
        }
        let is_own = !is_held(&record, status);
        let is_cancelled =
            (status.drain.as_ref()).is_some_and(|it| it.phase == DrainPhase::Cancelled);
        let withdrawal = Withdrawal::start(status);
        self.update_record(|record| {
            record.draining_incarnation = None;
            record.withdrawal = Some(match is_own && !is_cancelled {
                true => withdrawal.finish(status),
                false => withdrawal.cancel(),
            });
        })
    }

    /// Losses stop the rollout, unless absent targets explain them. The node is empty, so it is still
    /// patched.
    pub fn record_drain(&self, drain: &DrainProgress) {
        let (executor, server_id) = (self.executor, self.node.server_id);
        print_progress(format_args!("node {server_id}: {drain}"));
        executor.ledger.lock_entries().report.add_drain(drain);
        if !drain.has_losses() {
            return;
        }
        let failure = describe_losses(server_id, drain);
        if drain.failed_targets.is_empty() {
            return executor.ledger.record_failure(failure);
        }
        // A failed target without an excuse has stopped the rollout.
        executor.ledger.record_tolerated_failure(failure);
        if drain.lost + drain.lost_groups == 0 && !drain.has_unknown_losses {
            (executor.machine_failures).add_unresolved_drain(server_id, drain.clone());
        }
    }
}

fn has_harmed_clients(drain: &DrainProgress) -> bool {
    let undone_count = drain.aborted + drain.returned;
    !drain.phase.is_success()
        || !drain.failed_targets.is_empty()
        || drain.p999_freeze_ms > MAX_FREEZE_MS
        || undone_count > UNDONE_HANDOFF_THRESHOLD.max(drain.moved / UNDONE_HANDOFF_THRESHOLD)
}
