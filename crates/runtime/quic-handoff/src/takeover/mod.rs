//! The new process's side of an in-place upgrade (`journal/in-place-upgrade.md`).
//!
//! Two live processes cannot share a server ID or a site address. So the new one first runs an
//! interim node with other ones, and every step is an ordinary drain:
//!
//! ```text
//! old node --drain--> interim node --drain--> new node, on the old one's ID and address
//! ```
//!
//! A request that fails may or may not have taken effect. So each iteration asks which process has
//! the node's address and in what state, and derives its step from that:
//!
//! | the address has | step |
//! |---|---|
//! | the old process | check the interim node as its target, hand over, and ask it to exit |
//! | the old process, after a failure | empty the interim node, and fail |
//! | a process that a supervisor has started since | treat it as the old process |
//! | no process | start the new node, and empty the interim node into it |

mod interim;
mod predecessor;

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use quic_handoff_admin::{
    DrainOptions, DrainPhase, DrainProgress, MemberRole, MemberStatus, NodeState, NodeStatus,
    Request, Response, TimeoutAction,
};
use quic_handoff_application::{Application, WorkerContext};
use quic_handoff_config::NodeConfig;
use quic_handoff_types::{Cost, ServerId};

use crate::node::{Role, Supervision};
use crate::{ApplicationError, Error, Node};
pub(crate) use interim::create_interim_config;
use interim::{InterimNode, get_interim_id};
use predecessor::{Predecessor, Presence};

/// How long the interim node may take to exchange heartbeats with the old node and a router.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the routers may take to apply a node's state.
const JOIN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a refusal is retried. The old node may not know the interim node's latest state yet.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the old process may be silent, or the new node unusable, before the interim node drains
/// to the other nodes of the site.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the interim node of a failed upgrade offers its connections before it closes them.
const RETURN_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The interval of attempts at a step, once that has failed for as long.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A supervisor can restart the node each time that it exits. The last such process stays.
const MAX_RESTART_COUNT: u32 = 3;

/// A point that the log and a fault injector learn of.
#[derive(Clone, Copy, Debug)]
enum Stage {
    InterimNodeReady,
    OldNodeDrained,
    NewNodeReady,
    InterimNodeDrained,
}

/// How far the replacement of the predecessor is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    AwaitingContact,
    AwaitingRouters,
    CheckingTarget,
    HandingOver,
    Exiting,
    /// Its exit has been recorded.
    Ended,
}

/// Consecutive failures of one step.
struct Retries {
    start_time: Instant,
    count: u32,
}

impl Retries {
    /// A single attempt can span a pause of either process, so it takes two.
    fn have_lasted(&self, duration: Duration) -> bool {
        self.count >= 2 && self.start_time.elapsed() >= duration
    }
}

/// An error makes the loop repeat the step.
type Progress = Result<ControlFlow<()>, String>;

struct Takeover<'a> {
    config: NodeConfig,
    start_successor: &'a dyn Fn() -> Result<Node, Error>,
    predecessor: Predecessor,
    interim: InterimNode,
    successor: Option<Node>,
    is_successor_receiving: bool,
    step: Step,
    step_time: Instant,
    retries: Option<Retries>,
    /// Whether the predecessor answered the latest status request.
    was_answered: bool,
    restart_count: u32,
    /// The operator's latest choice.
    is_cordoned: bool,
    /// The most connections that the predecessor has reported, and the interim node's arrivals
    /// from earlier ones.
    connection_count: u64,
    earlier_arrival_count: u64,
    /// Why the predecessor stays, or why the new node did not get the connections.
    failure: Option<String>,
    /// The drains of the predecessors that have ended.
    drains: Vec<DrainProgress>,
    /// One sentence for each node that ended with an unknown number of connections.
    losses: Vec<String>,
}

/// Replaces the process that runs the node of `config_path`, and returns the new node.
/// `is_stop_requested` is asked only while a step keeps failing.
pub(crate) fn take_over<A: Application>(
    config_path: &Path,
    create_application: impl Fn(WorkerContext) -> Result<A, ApplicationError> + Send + Sync + 'static,
    is_stop_requested: impl FnMut() -> bool,
) -> Result<Node, Error> {
    let config = NodeConfig::load(config_path)?;
    let mut predecessor = Predecessor::connect(&config)?;
    predecessor.reserve(&config).map_err(Error::Takeover)?;
    predecessor.check_other_ports(&config)?;
    let interim_id = get_interim_id(config.server_id)?;

    let create_application = Arc::new(create_application);
    let start_node = |role, supervision| {
        let create_application = create_application.clone();
        let create = move |context| create_application(context);
        Node::start_in_role(config_path, create, supervision, role)
    };
    let takeover = Takeover {
        config,
        start_successor: &|| start_node(Role::Successor, Supervision::Notify),
        interim: InterimNode::new(start_node(Role::Interim, Supervision::None)?, interim_id),
        successor: None,
        is_successor_receiving: false,
        step: Step::AwaitingContact,
        step_time: Instant::now(),
        retries: None,
        was_answered: true,
        restart_count: 0,
        is_cordoned: predecessor.status.state == NodeState::Cordoned,
        connection_count: predecessor.status.connections,
        earlier_arrival_count: 0,
        predecessor,
        failure: None,
        drains: Vec::new(),
        losses: Vec::new(),
    };
    takeover.run(is_stop_requested)
}

/// Makes the new node of `config` find the interim node, which may be the only other member.
pub(crate) fn add_interim_seed(config: &mut NodeConfig) -> Result<(), Error> {
    let interim_address = create_interim_config(config)?.site.reachable_address();
    config.site.seeds.push(interim_address.into());
    Ok(())
}

impl Takeover<'_> {
    fn run(mut self, mut is_stop_requested: impl FnMut() -> bool) -> Result<Node, Error> {
        loop {
            let error = match self.advance() {
                Ok(ControlFlow::Break(())) => return self.finish(),
                Ok(ControlFlow::Continue(())) => {
                    self.retries = None;
                    sleep(POLL_INTERVAL);
                    continue;
                }
                Err(error) => error,
            };
            let start_time = Instant::now();
            let retries = (self.retries).get_or_insert(Retries {
                start_time,
                count: 0,
            });
            if retries.start_time.elapsed() < RETRY_INTERVAL {
                retries.count = 1;
                sleep(POLL_INTERVAL);
                continue;
            }
            retries.count += 1;
            tracing::error!(interim_id = %self.interim.id, error, "the interim node keeps the connections for now");
            if is_stop_requested() {
                let nodes = [self.interim.node].into_iter().chain(self.successor);
                for node in nodes {
                    node.handle().start_shutdown();
                    node.wait()?;
                }
                return Err(Error::Takeover(error));
            }
            sleep(RETRY_INTERVAL);
        }
    }

    /// Breaks once the interim node has no connection.
    fn advance(&mut self) -> Progress {
        if self.successor.is_some() {
            return self.drain_to_successor();
        }
        let presence = self.predecessor.poll_presence();
        if std::mem::replace(&mut self.was_answered, presence.is_ok()) != presence.is_ok() {
            self.retries = None;
        }
        match presence {
            Ok(Presence::Running) if self.step != Step::Ended => self.advance_predecessor(),
            Ok(Presence::Running) => Err("a process that had ended has answered".into()),
            Ok(Presence::Replaced(status)) => self.adopt_predecessor(status),
            Ok(Presence::Absent) => self.start_successor(),
            // The old process is paused or exiting. It may still carry out a request to exit.
            Err(error) if self.step < Step::Exiting && self.has_failed_for(FALLBACK_TIMEOUT) => {
                self.failure.get_or_insert(error);
                self.empty_interim(TimeoutAction::Keep)
            }
            Err(error) => Err(error),
        }
    }

    fn advance_predecessor(&mut self) -> Progress {
        let status = &self.predecessor.status;
        let is_drained = status.state == NodeState::Drained;
        self.connection_count = self.connection_count.max(status.connections);
        if self.predecessor.is_draining() {
            // Besides the handover, only a shutdown drains a reserved node. It needs a target.
            if self.step < Step::HandingOver && self.predecessor.is_reserved() {
                // If the interim node stays in standby, the shutdown uses the other nodes.
                let _ = self.prepare_interim();
            }
            if self.step >= Step::HandingOver {
                let timeout_ms = 2 * POLL_INTERVAL.as_millis() as u64;
                let request = Request::WaitForDrain { timeout_ms };
                if let Response::Progress(progress) = self.predecessor.send_request(&request)? {
                    self.predecessor.status.drain = Some(progress);
                }
            }
            return Ok(ControlFlow::Continue(()));
        }
        if !is_drained && self.failure.is_none() {
            self.is_cordoned = status.state == NodeState::Cordoned;
        }
        let result = match self.step {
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
        if let Response::Progress(progress) = response {
            if progress.phase == DrainPhase::Refused && self.step_time.elapsed() < REFUSAL_TIMEOUT {
                self.step = Step::CheckingTarget;
            }
            self.predecessor.status.drain = Some(progress);
        }
        Ok(())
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
    fn adopt_predecessor(&mut self, status: Box<NodeStatus>) -> Progress {
        self.record_exit();
        tracing::warn!("another process has started the node meanwhile");
        self.restart_count += 1;
        (self.connection_count, self.predecessor.status) = (status.connections, status);
        self.earlier_arrival_count = self.interim.count_arrivals();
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
    fn record_exit(&mut self) {
        let step = std::mem::replace(&mut self.step, Step::Ended);
        if step == Step::Ended {
            return;
        }
        self.retries = None;
        let status = &self.predecessor.status;
        let was_empty = |drain: &&DrainProgress| match drain.phase {
            DrainPhase::WaitingForRouters => drain.remaining == 0,
            DrainPhase::SafeToStop => {
                step >= Step::HandingOver
                    || status.state != NodeState::Serving && status.state != NodeState::Cordoned
            }
            _ => false,
        };
        if let Some(drain) = status.drain.as_ref().filter(was_empty) {
            return self.drains.push(drain.clone());
        }
        let moved = (self.interim.count_arrivals()).saturating_sub(self.earlier_arrival_count);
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

    fn start_successor(&mut self) -> Progress {
        match (self.start_successor)() {
            Ok(node) => {
                // Only the bound ports prove that the old process has ended.
                self.record_exit();
                (self.successor, self.failure) = (Some(node), None);
                self.is_successor_receiving = false;
                Ok(ControlFlow::Continue(()))
            }
            Err(error) => {
                if self.interim.node.has_stopped() {
                    self.failure = Some(error.to_string());
                    return self.empty_interim(TimeoutAction::Keep);
                }
                // It is the only node of this machine until an attempt succeeds.
                if self.step >= Step::CheckingTarget && self.interim.poll_readiness()? {
                    self.interim.leave_standby();
                }
                Err(error.to_string())
            }
        }
    }

    fn drain_to_successor(&mut self) -> Progress {
        if let Some(node) = self.successor.take_if(|node| node.has_stopped()) {
            let error = node.wait().err().unwrap_or(Error::Stopped);
            if self.is_successor_receiving {
                self.record_loss(format!(
                    "the new node failed, with an unknown number of connections: {error}"
                ));
            }
            return Err(error.to_string());
        }
        let error = match self.hand_over_to_successor() {
            Err(error) if self.has_failed_for(FALLBACK_TIMEOUT) => error,
            result => return result,
        };
        let progress = (self.empty_interim(TimeoutAction::Keep)).map_err(|_| error.clone())?;
        self.successor.iter().for_each(Node::start_receiving);
        self.failure = Some(format!(
            "the new node did not take every connection, so other nodes did: {error}"
        ));
        Ok(progress)
    }

    fn hand_over_to_successor(&mut self) -> Progress {
        let successor = self.config.server_id;
        if let Some(node) = (self.successor.as_ref()).filter(|_| !self.is_successor_receiving) {
            // A join takes a moment, which must not count as a failure.
            let deadline = Instant::now() + 2 * RETRY_INTERVAL;
            while !expect_status(node.send_takeover_request(Request::GetStatus)?)?.is_ready {
                if Instant::now() >= deadline {
                    return Err(describe_unready(successor));
                }
                sleep(POLL_INTERVAL);
            }
            node.start_receiving();
            self.is_successor_receiving = true;
            reach_stage(self.interim.id, Stage::NewNodeReady);
        }
        if self.interim.is_in_standby || self.interim.node.has_stopped() {
            return self.empty_interim(TimeoutAction::Keep);
        }
        (self.interim).run_drain(Request::HandOver { successor })?;
        Ok(ControlFlow::Break(()))
    }

    /// Empties the interim node after a failure. A drained predecessor is never undrained.
    fn return_connections(&mut self) -> Progress {
        let on_timeout = match self.has_failed_for(RETURN_TIMEOUT) {
            true => TimeoutAction::Close,
            false => TimeoutAction::Keep,
        };
        // A cordoned node takes no handoffs. It cordons itself again if the reservation ends.
        let is_cordoned = self.predecessor.status.state == NodeState::Cordoned;
        if !is_cordoned || self.interim.is_in_standby {
            return self.empty_interim(on_timeout);
        }
        // The drain shows whether this has taken effect.
        let _ = self.predecessor.change_state(&Request::Undrain);
        let mut progress = self.empty_interim(on_timeout);
        let deadline = Instant::now() + REFUSAL_TIMEOUT;
        while progress.is_err() && Instant::now() < deadline {
            sleep(POLL_INTERVAL);
            progress = self.empty_interim(on_timeout);
        }
        if let Err(error) = self.predecessor.change_state(&Request::Cordon) {
            tracing::warn!(error, "the old node has not confirmed its cordon");
        }
        progress
    }

    /// Drains the interim node to the node with the old ID, or else to the others.
    fn empty_interim(&mut self, on_timeout: TimeoutAction) -> Progress {
        let timeout = match on_timeout {
            TimeoutAction::Keep => self.config.drain.timeout,
            TimeoutAction::Close => RETURN_TIMEOUT,
        };
        let options = DrainOptions {
            preferred_targets: vec![self.config.server_id],
            timeout_ms: timeout.as_millis().try_into().unwrap_or(u64::MAX),
            on_timeout,
            ..DrainOptions::default()
        };
        if self.interim.is_in_standby {
            self.interim.announce_departure(options);
        } else if self.interim.node.has_stopped() {
            self.record_loss(
                "the interim node failed, with an unknown number of connections".into(),
            );
        } else if let Err(error) = self.interim.run_drain(Request::StartDrain(options)) {
            let has_closed = |drain: &DrainProgress| drain.closed > 0 && drain.remaining == 0;
            if !self.interim.drains.last().is_some_and(has_closed) {
                return Err(error);
            }
        }
        Ok(ControlFlow::Break(()))
    }

    fn finish(mut self) -> Result<Node, Error> {
        reach_stage(self.interim.id, Stage::InterimNodeDrained);
        drop(self.interim.node);
        self.drains.append(&mut self.interim.drains);
        let Some(node) = self.successor else {
            let count = |drain: &DrainProgress| drain.lost + drain.unrecovered + drain.closed;
            let lost_count: u64 = self.drains.iter().map(count).sum();
            if lost_count > 0 || self.drains.iter().any(DrainProgress::has_losses) {
                (self.losses).push(format!("{lost_count} connections were lost or closed"));
            }
            let reason = self.failure.unwrap_or_default();
            return Err(match self.losses.is_empty() {
                true => Error::Takeover(reason),
                false => Error::LossyTakeover(format!("{reason}; {}", self.losses.join("; "))),
            });
        };
        if self.is_cordoned {
            // The node is cordoned even if a router does not acknowledge that.
            let _ = node.send_takeover_request(Request::Cordon);
        }
        node.finish_takeover(self.drains, self.losses, self.failure);
        Ok(node)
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

    fn has_failed_for(&self, duration: Duration) -> bool {
        (self.retries.as_ref()).is_some_and(|retries| retries.have_lasted(duration))
    }

    fn record_loss(&mut self, description: String) {
        tracing::warn!(interim_id = %self.interim.id, "{description}");
        self.losses.push(description);
    }
}

fn describe_unready(server_id: ServerId) -> String {
    format!("node {server_id} is not ready; check that the routers reach its site ports")
}

fn expect_status(response: Response) -> Result<Box<NodeStatus>, String> {
    match expect_success(response)? {
        Response::Status(status) => Ok(status),
        _ => Err("the node did not report its status".into()),
    }
}

fn expect_members(response: Response) -> Result<Vec<MemberStatus>, String> {
    match response {
        Response::Members(members) => Ok(members),
        _ => Err("the node did not list the site's members".into()),
    }
}

pub(crate) fn expect_success(response: Response) -> Result<Response, String> {
    match response {
        Response::Error(message) => Err(message),
        response => Ok(response),
    }
}

fn reach_stage(interim_id: ServerId, stage: Stage) {
    tracing::info!(%interim_id, ?stage, "taking over");
    #[cfg(feature = "failpoints")]
    crate::failpoints::Failpoints::new(interim_id).reach_step(stage);
}
