//! Hands the gateway's connector over to a new process, and signals either at an exact step.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quic_handoff_checker::FaultKind;
use quic_handoff_gateway::ConnectorConfig;
use quic_handoff_gateway::connector::{ConnectorRequest, HandoverStep, call_connector};
use quic_handoff_history::read_wall_clock;
use rustix::process::Signal;

use crate::failpoints::SOCKET_VARIABLE;
use crate::plan::{CONNECTOR, HandoverFault};
use crate::script::{DETECTION_TIME, POLL_INTERVAL, STEP_TIMEOUT, ScriptContext, signal_member};

impl HandoverFault {
    /// Whether it kills the only process that has the sessions, in a connector with one worker.
    /// That is a crash of the connector. Every other fault must lose nothing.
    fn is_crash(&self) -> bool {
        use HandoverStep::*;
        self.pause.is_none()
            && match self.step {
                Offered | Started | Frozen => self.hits_old_process,
                Sent | Received | Restored => false,
                Claimed | Deciding => !self.hits_old_process,
            }
    }

    /// Whether it kills the new process while the step blocks only a worker of the old one. The new
    /// process must not claim the token before that kill, or the kill would be a crash.
    fn must_precede_claim(&self) -> bool {
        self.pause.is_none() && self.step == HandoverStep::Sent && !self.hits_old_process
    }
}

impl ScriptContext<'_> {
    /// Returns when exactly one process is left, and serves.
    pub fn hand_over_connector(&self, fault: Option<HandoverFault>) -> Result<()> {
        let mut backend = self.site.lock_backend()?;
        let old = &mut backend.connector.member;
        let config = ConnectorConfig::load(old.config_path())?;
        let mut new = old.prepare_successor();
        if self.plan.needs_failpoints() {
            let path = self.failpoints.get_socket_path();
            new.environment.push((SOCKET_VARIABLE.into(), path.into()));
        }
        let trigger = fault.map(|fault| self.failpoints.arm_trigger(CONNECTOR, fault.step, 0));
        // The thread that fires this trigger stays blocked until its receiver is dropped.
        let _claim_barrier = (fault.filter(HandoverFault::must_precede_claim))
            .map(|_| (self.failpoints).arm_trigger(CONNECTOR, HandoverStep::Restored, 0));
        new.start()?;
        if let Some((fault, trigger)) = fault.zip(trigger) {
            let blocked_thread = (trigger.recv_timeout(STEP_TIMEOUT))
                .with_context(|| format!("the handover did not reach {:?}", fault.step))?;
            let start_us = read_wall_clock();
            let faulty_process = if fault.hits_old_process {
                &mut *old
            } else {
                &mut new
            };
            if let Some(duration) = fault.pause {
                signal_member(faulty_process, Signal::STOP)?;
                drop(blocked_thread);
                sleep(duration);
                signal_member(faulty_process, Signal::CONT)?;
                self.record_fault(FaultKind::BackendPause, start_us, Duration::ZERO, false);
            } else {
                faulty_process.kill()?;
                drop(blocked_thread);
            }
            if fault.is_crash() {
                wait_until("both processes have ended", || {
                    !old.is_running() && !new.is_running()
                })?;
                old.arguments.clear();
                old.start()?;
                self.record_fault(FaultKind::ConnectorCrash, start_us, DETECTION_TIME, false);
            }
        }
        wait_until("one process is left", || {
            old.is_running() != new.is_running()
        })?;
        if new.is_running() {
            std::mem::swap(old, &mut new);
        } else {
            ensure!(
                fault.is_some(),
                "the handover failed:\n{}",
                new.read_log_tail()
            );
        }
        wait_until("that process serves", || {
            call_connector(&config, ConnectorRequest::GetStatus)
                .is_ok_and(|status| Some(status.pid) == old.pid())
        })
    }
}

pub(crate) fn wait_until(description: &str, mut condition: impl FnMut() -> bool) -> Result<()> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    while !condition() {
        ensure!(
            Instant::now() < deadline,
            "timed out until {description}, in a handover"
        );
        sleep(POLL_INTERVAL);
    }
    Ok(())
}
