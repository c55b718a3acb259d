//! The steps up to the old process's exit.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use quic_handoff_admin::{
    DrainOptions, DrainPhase, DrainProgress, MemberRole, MemberStatus, NodeState, NodeStatus,
    Request, Response,
};
use quic_handoff_types::Cost;

use super::service_check::check_reply_addresses;
use super::{
    POLL_INTERVAL, Progress, REFUSAL_TIMEOUT, Stage, Step, Takeover, describe_unready,
    expect_members, reach_stage,
};

/// How long the interim node may take to exchange heartbeats with the old node and a router.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the routers may take to apply a node's state.
const JOIN_TIMEOUT: Duration = Duration::from_secs(30);
/// A supervisor can restart the node each time that it exits. The last such process stays.
const MAX_RESTART_COUNT: u32 = 3;
const PANIC_REASON: &str = "the new process's application panicked outside any connection";
const CLOSE_REASON: &str = "the new process closed too many connections";

impl Takeover<'_> {
    pub(super) fn advance_predecessor(&mut self) -> Progress {
        let status = &self.predecessor.status;
        let is_drained = status.state == NodeState::Drained;
        self.connection_count = self.connection_count.max(status.connections);
        if self.predecessor.is_draining() {
            // Besides the handover, only a shutdown drains a reserved node. It needs a target.
            if self.step < Step::HandingOver && self.predecessor.is_reserved() {
                // If the interim node stays in standby, the shutdown uses the other nodes.
                let _ = self.prepare_interim();
            }
            if self.step == Step::HandingOver
                && let Some(reason) = self.poll_interim_panics()
            {
                // It fails during a shutdown, which goes on.
                let _ = self.restore_predecessor(reason);
            }
            if self.step >= Step::HandingOver {
                let timeout_ms = 2 * POLL_INTERVAL.as_millis() as u64;
                let request = Request::WaitForDrain { timeout_ms };
                let response = self.predecessor.send_request(&request)?;
                self.predecessor.record_progress(response);
            }
            return Ok(ControlFlow::Continue(()));
        }
        if !is_drained && self.failure.is_none() {
            self.is_cordoned = status.state == NodeState::Cordoned;
        }
        let result = match self.step {
            Step::HandingOver if is_drained && self.interim.has_application_panicked() => {
                return self.restore_predecessor(PANIC_REASON);
            }
            Step::HandingOver if is_drained && self.has_interim_closed_many() => {
                return self.restore_predecessor(CLOSE_REASON);
            }
            Step::HandingOver if is_drained && !self.interim.node.has_stopped() => {
                self.request_exit()
            }
            _ if self.failure.is_some() => return self.return_connections(),
            Step::Exiting => return Err("the old process has not exited".into()),
            Step::HandingOver => Err((status.drain.iter())
                .flat_map(|drain| drain.reasons.clone())
                .chain(["the old process stays".to_owned()])
                .collect::<Vec<_>>()
                .join("; ")),
            _ if is_drained => Err("it has been drained; restart it instead".into()),
            _ => self.prepare_interim().and_then(|is_ready| match is_ready {
                true => self.request_handover(),
                false => Ok(()),
            }),
        };
        if let Err(reason) = result {
            self.failure.get_or_insert(reason);
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Returns true once the interim node has left standby, which it does only as a usable target.
    fn prepare_interim(&mut self) -> Result<bool, String> {
        if self.step == Step::AwaitingContact {
            match self.check_contact() {
                Ok(()) => self.start_step(Step::AwaitingRouters),
                Err(reason) => return self.wait_for_timeout(CONTACT_TIMEOUT, reason),
            }
        }
        if self.step == Step::AwaitingRouters {
            if !self.interim.poll_readiness()? {
                return self.wait_for_timeout(JOIN_TIMEOUT, describe_unready(self.interim.id));
            }
            reach_stage(self.interim.id, Stage::InterimNodeReady);
            self.start_step(Step::CheckingTarget);
        }
        if self.interim.is_in_standby
            && !self.predecessor.is_draining()
            && let Err(reason) = self.check_target()
        {
            return self.wait_for_timeout(REFUSAL_TIMEOUT, reason);
        }
        if self.interim.is_in_standby {
            let members = (self.interim.node).send_takeover_request(Request::ListMembers)?;
            let members = expect_members(members)?;
            check_reply_addresses(&self.config.service, &self.predecessor.status, &members)?;
        }
        if self.interim.is_in_standby && self.interim.has_application_panicked() {
            return Err(PANIC_REASON.into());
        }
        self.interim.leave_standby();
        Ok(true)
    }

    /// Checks that the two nodes hear each other. A node that hears nobody forms a site of its own.
    fn check_contact(&mut self) -> Result<(), String> {
        let old_members = self.predecessor.list_members()?;
        let members = (self.interim.node).send_takeover_request(Request::ListMembers)?;
        let members = expect_members(members)?;
        let (interim_id, incarnation) = (self.interim.id, self.predecessor.status.incarnation);
        let is_router = |member: &MemberStatus| member.role == MemberRole::Router;
        let silent_member = if !(old_members.iter()).any(|it| it.server_id == Some(interim_id))
            || !members.iter().any(|it| it.incarnation == incarnation)
        {
            "the running node"
        } else if old_members.iter().any(is_router) && !members.iter().any(is_router) {
            "any router"
        } else {
            return Ok(());
        };
        Err(format!(
            "interim node {interim_id} exchanges no heartbeats with {silent_member}; check the keyring, and that the ports from site.upgrade_port are open to the site"
        ))
    }

    /// Has the old node check the interim node as a drain would.
    fn check_target(&mut self) -> Result<(), String> {
        let request = Request::PlanDrain(DrainOptions {
            targets: vec![self.interim.id],
            // With a limit, `drain.min_serving_nodes` does not apply.
            limit: Some(u64::MAX),
            ..DrainOptions::default()
        });
        match self.predecessor.send_request(&request)? {
            // A lack of spare load may be a burst, for which the handover waits.
            Response::Plan(plan) if plan.reasons.is_empty() || plan.missing != Cost::default() => {
                Ok(())
            }
            Response::Plan(plan) => Err(plan.reasons.join("; ")),
            _ => Err("the node did not report a plan".into()),
        }
    }

    fn request_handover(&mut self) -> Result<(), String> {
        let successor = self.interim.id;
        self.step = Step::HandingOver;
        let response = (self.predecessor).send_request(&Request::HandOver { successor })?;
        if self.predecessor.record_progress(response) == Some(DrainPhase::Refused)
            && self.step_time.elapsed() < REFUSAL_TIMEOUT
        {
            self.step = Step::CheckingTarget;
        }
        Ok(())
    }

    /// Why the handover in progress must be cancelled, if the interim node's application is broken.
    fn poll_interim_panics(&self) -> Option<&'static str> {
        let node = &self.interim.node;
        let has_closed_many = (self.interim_panics).poll_during_drain(node, self.connection_count);
        (node.has_application_panicked().then_some(PANIC_REASON))
            .or(has_closed_many.then_some(CLOSE_REASON))
    }

    /// Such a drain succeeds if no connection is left to take back.
    fn has_interim_closed_many(&self) -> bool {
        (self.predecessor.status.drain.iter()).any(|drain| 2 * drain.unrecovered > drain.moved)
            || (self.interim_panics.describe_panics(&self.interim.node)).is_some()
    }

    /// Undoes the handover, because the new node would fail as the interim node has.
    fn restore_predecessor(&mut self, reason: &str) -> Progress {
        self.failure = Some(reason.into());
        let request = match self.is_cordoned {
            true => Request::Cordon,
            false => Request::Undrain,
        };
        self.predecessor.change_state(&request)?;
        Ok(ControlFlow::Continue(()))
    }

    /// The old process refuses unless it was the handover that drained it.
    fn request_exit(&mut self) -> Result<(), String> {
        reach_stage(self.interim.id, Stage::OldNodeDrained);
        self.start_step(Step::Exiting);
        self.failure = None;
        let successor_pid = std::process::id();
        (self
            .predecessor
            .send_request(&Request::Exit { successor_pid }))
        .map(drop)
    }

    /// Starts again with a process that took the ports before the new node could.
    pub(super) fn adopt_predecessor(&mut self, status: Box<NodeStatus>) -> Progress {
        self.record_exit();
        tracing::warn!("another process has started the node meanwhile");
        self.restart_count += 1;
        (self.connection_count, self.predecessor.status) = (status.connections, status);
        self.earlier_arrival_count = self.interim.node.count_arrivals();
        self.start_step(Step::AwaitingContact);
        self.failure = match self.restart_count {
            ..=MAX_RESTART_COUNT => self.predecessor.reserve(&self.config).err(),
            _ => Some("a supervisor restarts it whenever it exits".into()),
        };
        if self.is_cordoned && self.predecessor.status.state == NodeState::Serving {
            self.predecessor.change_state(&Request::Cordon)?;
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Records the drain with which the predecessor has ended, or its loss.
    pub(super) fn record_exit(&mut self) {
        if std::mem::replace(&mut self.step, Step::Ended) == Step::Ended {
            return;
        }
        self.retries = None;
        if let Some(drain) = self.predecessor.get_final_drain() {
            return self.drains.push(drain.clone());
        }
        let moved = (self.interim.node.count_arrivals()).saturating_sub(self.earlier_arrival_count);
        let lost = self.connection_count.saturating_sub(moved);
        self.drains.push(DrainProgress {
            phase: DrainPhase::Cancelled,
            moved,
            unconfirmed: moved,
            lost,
            reasons: vec!["the old process ended".into()],
            ..DrainProgress::default()
        });
        self.record_loss(format!(
            "the old process ended before it had handed over: about {lost} connections are lost, and the exact number is unknown"
        ));
    }

    fn start_step(&mut self, step: Step) {
        (self.step, self.step_time) = (step, Instant::now());
    }

    /// Fails with `reason` once the current step has lasted for `timeout`.
    fn wait_for_timeout(&self, timeout: Duration, reason: String) -> Result<bool, String> {
        (self.step_time.elapsed() < timeout)
            .then_some(false)
            .ok_or(reason)
    }
}
