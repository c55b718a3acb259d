//! Upgrades [`SOURCE`] in place, and signals the old or the new process at an exact step.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quic_handoff_checker::{Drain, FaultKind};
use quic_handoff_cluster::Member;
use quic_handoff_handoff::Step;
use quic_handoff_history::read_wall_clock;
use rustix::process::Signal;

use crate::connector_handover::wait_until;
use crate::plan::SOURCE;
use crate::script::{DETECTION_TIME, STEP_TIMEOUT, ScriptContext, signal_member};

/// The server ID of the interim node.
pub(crate) const INTERIM: u16 = SOURCE | 1 << 15;

/// A point of an upgrade, in the order in which they are reached.
#[derive(Clone, Copy, Debug)]
pub(crate) enum UpgradeStep {
    InterimNodeReady,
    /// A step of a handoff from the old node to the interim one.
    FirstDrain(Step),
    OldNodeDrained,
    NewNodeReady,
    /// A step of a handoff from the interim node to the new one.
    SecondDrain(Step),
    InterimNodeDrained,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct UpgradeFault {
    pub step: UpgradeStep,
    pub hits_old_process: bool,
    /// Without one, the process is killed.
    pub pause: Option<Duration>,
}

impl UpgradeStep {
    pub fn has_old_process(self) -> bool {
        matches!(
            self,
            Self::InterimNodeReady | Self::FirstDrain(_) | Self::OldNodeDrained
        )
    }

    /// The server ID and the name with which a failpoint reports it.
    pub fn get_failpoint(self) -> (u16, String) {
        match self {
            Self::FirstDrain(step) if step.is_on_source() => (SOURCE, format!("{step:?}")),
            Self::SecondDrain(step) if !step.is_on_source() => (SOURCE, format!("{step:?}")),
            Self::FirstDrain(step) | Self::SecondDrain(step) => (INTERIM, format!("{step:?}")),
            stage => (INTERIM, format!("{stage:?}")),
        }
    }
}

impl ScriptContext<'_> {
    /// Returns when exactly one process is left, and serves.
    pub fn upgrade_node(&self, fault: Option<UpgradeFault>) -> Result<()> {
        let start_us = read_wall_clock();
        let mut new = self.site.lock_node(SOURCE).prepare_successor();
        let trigger = fault.map(|fault| {
            let (server_id, name) = fault.step.get_failpoint();
            // Some connections have moved by the second batch.
            let is_repeated = matches!(
                fault.step,
                UpgradeStep::FirstDrain(_) | UpgradeStep::SecondDrain(_)
            );
            let skip_count = if is_repeated {
                self.plan.seed % 5 * 4
            } else {
                0
            };
            (self.failpoints).arm_trigger(server_id, format_args!("{name}"), skip_count as u32)
        });
        new.start()?;
        if let Some((fault, trigger)) = fault.zip(trigger) {
            let blocked_thread = (trigger.recv_timeout(STEP_TIMEOUT))
                .with_context(|| format!("the upgrade did not reach {:?}", fault.step))?;
            self.inject_fault(fault, &mut new, blocked_thread)?;
        }
        let is_serving = |member: &mut Member| {
            let status =
                (self.site.connect_admin(SOURCE)).and_then(|mut admin| Ok(admin.get_status()?));
            let process = status
                .ok()
                .filter(|status| status.is_ready)
                .and_then(|status| status.process);
            process
                .is_some_and(|process| Some(process.pid) == member.pid() && !process.is_taking_over)
        };
        let mut old_exit_us = None;
        wait_until("one process is left, and serves", || {
            let old = &mut *self.site.lock_node(SOURCE);
            if !old.is_running() {
                old_exit_us.get_or_insert_with(read_wall_clock);
            }
            match (old.is_running(), new.is_running()) {
                (true, false) => is_serving(old),
                (false, true) => is_serving(&mut new),
                // The supervisor's part.
                (false, false) => old.start().is_err(),
                (true, true) => false,
            }
        })?;
        if new.is_running() {
            new.arguments.clear();
            *self.site.lock_node(SOURCE) = new;
        } else {
            let may_fail =
                fault.is_some_and(|fault| fault.pause.is_some() || !fault.hits_old_process);
            ensure!(may_fail, "the upgrade failed:\n{}", new.read_log_tail());
        }
        let end_us = read_wall_clock();
        let drains = [SOURCE, INTERIM].map(|server_id| Drain {
            server_id,
            start_us,
            end_us,
            may_be_refused: true,
            ..Drain::default()
        });
        self.lock_run().drains.extend(drains);
        // Without a fault, each step is a planned drain. The first ends with the old process.
        if let (None, Some(exit_us)) = (fault, old_exit_us) {
            let steps = [(SOURCE, start_us, exit_us), (INTERIM, exit_us, end_us)];
            let drains = steps.map(|(server_id, start_us, end_us)| Drain {
                server_id,
                start_us,
                end_us,
                is_safe_to_stop: true,
                rejoined_us: Some(end_us),
                ..Drain::default()
            });
            self.lock_run().drains.extend(drains);
        }
        Ok(())
    }

    fn inject_fault(
        &self,
        fault: UpgradeFault,
        new: &mut Member,
        blocked_thread: impl Sized,
    ) -> Result<()> {
        let start_us = read_wall_clock();
        let send_signal = |new: &mut Member, signal| match fault.hits_old_process {
            true => signal_member(&mut self.site.lock_node(SOURCE), signal),
            false => signal_member(new, signal),
        };
        send_signal(new, fault.pause.map_or(Signal::KILL, |_| Signal::STOP))?;
        drop(blocked_thread);
        if let Some(duration) = fault.pause {
            sleep(duration);
            send_signal(new, Signal::CONT)?;
        }
        let server_ids: &[u16] = match (fault.hits_old_process, fault.step.has_old_process()) {
            (true, _) => &[SOURCE],
            (false, true) => &[INTERIM],
            (false, false) => &[INTERIM, SOURCE],
        };
        for &server_id in server_ids {
            let (kind, remaining) = match fault.pause {
                Some(_) => (FaultKind::Outage(server_id), Duration::ZERO),
                None => (
                    FaultKind::Crash(server_id),
                    DETECTION_TIME + self.plan.routing_lag,
                ),
            };
            self.record_fault(kind, start_us, remaining, false);
        }
        Ok(())
    }
}
