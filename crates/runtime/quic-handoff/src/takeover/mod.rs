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

mod added_workers;
mod first_drain;
mod interim;
mod panic_monitor;
mod pause_meter;
mod predecessor;
mod second_drain;
mod service_check;

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use quic_handoff_admin::{DrainProgress, MemberStatus, NodeState, NodeStatus, Request, Response};
use quic_handoff_application::{Application, WorkerContext};
use quic_handoff_config::NodeConfig;
use quic_handoff_types::ServerId;

use crate::node::{Role, Supervision};
use crate::{ApplicationError, Error, Node};
use added_workers::check_added_workers;
pub(crate) use interim::create_interim_config;
use interim::{InterimNode, check_interim_port, get_interim_id};
use panic_monitor::{PanicMonitor, describe_combined_panics};
use pause_meter::PauseMeter;
use predecessor::{Predecessor, Presence};

/// How long a refusal is retried. The old node may not know the interim node's latest state yet.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the old process may be silent, or the new node unusable, before the interim node drains
/// to the other nodes of the site.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(30);
/// A client that is silent after a pause of either process for this long may have timed out in it.
const MIN_LOSSY_PAUSE: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The interval of attempts at a step, once that has failed for as long.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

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
    pause_meter: PauseMeter,
    interim: InterimNode,
    successor: Option<Node>,
    is_successor_receiving: bool,
    interim_panics: PanicMonitor,
    successor_panics: PanicMonitor,
    /// Whether the interim node has tried the other nodes, because of the new node's panics.
    has_tried_other_nodes: bool,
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
    let pause_meter = PauseMeter::start()?;
    let config = NodeConfig::load(config_path)?;
    let mut predecessor = Predecessor::connect(&config)?;
    predecessor.reserve(&config).map_err(Error::Takeover)?;
    check_interim_port(&config)?;
    predecessor.check_other_ports(&config)?;
    let interim_id = get_interim_id(config.server_id)?;
    check_added_workers(&config, predecessor.status.worker_count..config.workers)?;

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
        pause_meter,
        successor: None,
        is_successor_receiving: false,
        interim_panics: PanicMonitor::default(),
        successor_panics: PanicMonitor::default(),
        has_tried_other_nodes: false,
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
                self.failure.get_or_insert(error);
                if let Err(error) = self.close_interim(self.config.drain.timeout) {
                    self.record_loss(format!("the interim node has stopped with an unknown number of connections: {error}"));
                }
                return self.finish().inspect(|node| node.handle().start_shutdown());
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
                self.empty_interim().inspect(|_| {
                    self.record_loss("the old process is silent, so an unknown number of its connections may be lost".into())
                })
            }
            Err(error) => Err(error),
        }
    }

    fn finish(mut self) -> Result<Node, Error> {
        reach_stage(self.interim.id, Stage::InterimNodeDrained);
        let earlier_loss_count = self.losses.len();
        if let Some(description) = self.interim_panics.describe_panics(&self.interim.node) {
            self.record_loss(description);
        }
        if let Some(node) = &self.successor
            && let Some(description) = self.successor_panics.describe_panics(node)
        {
            self.record_loss(format!("{description} on the new node"));
        }
        if self.losses.len() == earlier_loss_count
            && let Some(node) = &self.successor
            && let Some(description) = describe_combined_panics(&self.interim.node, node)
        {
            self.record_loss(description);
        }
        drop(self.interim.node);
        self.drains.append(&mut self.interim.drains);
        let pause =
            (self.pause_meter.get_longest_pause()).max(self.predecessor.longest_response_time);
        let silent_count = self.drains.last().map_or(0, |drain| drain.unconfirmed);
        if pause >= MIN_LOSSY_PAUSE && silent_count > 0 {
            let description = format!(
                "{silent_count} clients are silent after a process was paused for {pause:.1?}, so their connections may be lost"
            );
            tracing::warn!(interim_id = %self.interim.id, "{description}");
            self.losses.push(description);
        }
        let Some(node) = self.successor else {
            if self.step == Step::HandingOver {
                self.drains.extend(self.predecessor.status.drain);
            }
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
        let has_had_peer = (self.predecessor.status.process.iter()).any(|it| it.has_had_peer);
        node.finish_takeover(self.drains, self.losses, self.failure, has_had_peer);
        Ok(node)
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
