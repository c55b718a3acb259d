//! The new process's side of an in-place upgrade (`journal/in-place-upgrade.md`).
//!
//! Two live processes cannot share a server ID or a site address. So the new one first runs an
//! interim node with other ones, and every step is an ordinary drain:
//!
//! ```text
//! old node --drain--> interim node --drain--> new node, on the old one's ID and address
//! ```
//!
//! The interim node stops only once it is empty. If the old node does not leave, the second drain
//! goes back to it.

use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use quic_handoff_admin::{
    Client, DrainPhase, DrainProgress, NodeState, NodeStatus, Request, Response, SiteTls,
};
use quic_handoff_application::{Application, WorkerContext};
use quic_handoff_config::NodeConfig;
use quic_handoff_types::ServerId;

use crate::node::{Role, Supervision};
use crate::{ApplicationError, Error, Node};

/// How long a node may take to join its site.
const JOIN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a refusal is retried. A node that has just joined may not be known to the other yet.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The interval of attempts to empty the interim node, once that has failed for as long.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Stage {
    InterimNodeReady,
    OldNodeDrained,
    NewNodeReady,
    InterimNodeDrained,
}

/// Replaces the process that runs the node of `config_path`, and returns the new node.
/// `is_stop_requested` is asked only while the interim node has nowhere to go.
pub(crate) fn take_over<A: Application>(
    config_path: &Path,
    create_application: impl Fn(WorkerContext) -> Result<A, ApplicationError> + Send + Sync + 'static,
    mut is_stop_requested: impl FnMut() -> bool,
) -> Result<Node, Error> {
    let config = NodeConfig::load(config_path)?;
    let tls = SiteTls::new(&config.load_credentials()?).with_local_ip(config.site.address.ip());
    let connect_old = || Client::connect(&tls, config.site.local_address());
    // While this connection is open, no drain can declare the machine safe to stop.
    let mut reservation = connect_old().map_err(|error| Error::Takeover(error.to_string()))?;
    let old_status = reserve_upgrade(&mut reservation).map_err(Error::Takeover)?;
    let interim_id = check_old_node(&config, &old_status).map_err(Error::Takeover)?;

    let create_application = Arc::new(create_application);
    let start_node = |role, supervision| {
        let create_application = create_application.clone();
        let create = move |context| create_application(context);
        Node::start_in_role(config_path, create, supervision, role)
    };
    let interim = start_node(Role::Interim, Supervision::None)?;
    let mut drains = Vec::new();
    let replacement = wait_until_ready(&interim).and_then(|()| {
        reach_stage(interim_id, Stage::InterimNodeReady);
        let mut old = connect_old().map_err(|error| error.to_string())?;
        let mut call = |request| {
            old.send_request(&request)
                .map_err(|error| error.to_string())
        };
        run_handover(&mut call, interim_id, &mut drains)?;
        reach_stage(interim_id, Stage::OldNodeDrained);
        let pid = std::process::id();
        expect_success(call(Request::Exit { successor_pid: pid })?).map(drop)
    });

    // The interim node may have connections whatever has happened, because it takes new ones.
    let (mut successor, start_time) = (None, Instant::now());
    loop {
        let mut error = None;
        if successor.is_none() {
            match start_node(Role::Successor, Supervision::Notify) {
                Ok(node) => successor = Some(node),
                Err(cause) => error = Some(cause.to_string()),
            }
        }
        let is_target_ready = match &successor {
            Some(node) => {
                wait_until_ready(node).inspect(|()| reach_stage(interim_id, Stage::NewNodeReady))
            }
            None if replacement.is_ok() => Err(error.unwrap_or_default()),
            None => (connect_old().and_then(|mut old| old.undrain()).map(drop))
                .map_err(|cause| format!("{cause}; {}", error.unwrap_or_default())),
        };
        let mut call = |request| Ok(interim.handle().handle_request(request));
        let Err(error) =
            is_target_ready.and_then(|()| run_handover(&mut call, config.server_id, &mut drains))
        else {
            break;
        };
        successor.take_if(|node| get_status(node).is_err());
        if start_time.elapsed() < RETRY_INTERVAL {
            sleep(POLL_INTERVAL);
            continue;
        }
        tracing::error!(%interim_id, error, "the interim node keeps the connections for now");
        if is_stop_requested() {
            for node in [interim].into_iter().chain(successor) {
                node.handle().start_shutdown();
                node.wait()?;
            }
            return Err(Error::Takeover(error));
        }
        sleep(RETRY_INTERVAL);
    }
    reach_stage(interim_id, Stage::InterimNodeDrained);
    drop(interim);

    let is_cordoned = old_status.state == NodeState::Cordoned;
    let Some(node) = successor else {
        if is_cordoned {
            let _ = connect_old().and_then(|mut old| old.cordon());
        }
        return Err(Error::Takeover(replacement.err().unwrap_or_default()));
    };
    if is_cordoned {
        node.handle().handle_request(Request::Cordon);
    }
    node.finish_takeover(drains);
    Ok(node)
}

/// The settings of the interim node for the node of `config`.
pub(crate) fn create_interim_config(config: &NodeConfig) -> Result<NodeConfig, Error> {
    let mut interim = config.clone();
    interim.site = (config.site.create_interim(config.workers)).map_err(Error::Takeover)?;
    interim.server_id = get_interim_id(config.server_id).map_err(Error::Takeover)?;
    // Only one process can have these.
    (interim.metrics_address, interim.xdp) = (None, None);
    Ok(interim)
}

/// Makes the new node of `config` find the interim node, which may be the only other member.
pub(crate) fn add_interim_seed(config: &mut NodeConfig) -> Result<(), Error> {
    let interim_address = create_interim_config(config)?.site.reachable_address();
    config.site.seeds.push(interim_address.into());
    Ok(())
}

fn get_interim_id(server_id: ServerId) -> Result<ServerId, String> {
    (server_id.to_interim()).ok_or_else(|| {
        format!("server_id = {server_id}: an in-place upgrade needs one below 32768")
    })
}

fn reserve_upgrade(old: &mut Client) -> Result<Box<NodeStatus>, String> {
    if (old.get_status().map_err(|error| error.to_string())?.process).is_none() {
        return Err("its release cannot hand over in place; drain and restart it".into());
    }
    expect_status((old.send_request(&Request::ReserveUpgrade)).map_err(|error| error.to_string())?)
}

/// Returns the interim node's ID.
fn check_old_node(config: &NodeConfig, status: &NodeStatus) -> Result<ServerId, String> {
    if status.server_id != config.server_id {
        Err(format!(
            "server_id = {}, but the running node has {}",
            config.server_id, status.server_id
        ))
    } else if !matches!(status.state, NodeState::Serving | NodeState::Cordoned) {
        Err(format!("it is {}; restart it instead", status.state))
    } else if (status.drain.iter()).any(|drain| !drain.phase.is_finished()) {
        Err("a drain is in progress; wait for it, or cancel it with `undrain`".into())
    } else {
        get_interim_id(config.server_id)
    }
}

/// Drains the node behind `call` to `successor`, and records each drain that moved anything.
fn run_handover(
    call: &mut impl FnMut(Request) -> Result<Response, String>,
    successor: ServerId,
    drains: &mut Vec<DrainProgress>,
) -> Result<(), String> {
    let start_time = Instant::now();
    let mut request = Request::HandOver { successor };
    loop {
        let Response::Progress(progress) = expect_success(call(request)?)? else {
            return Err("the node did not report a drain".into());
        };
        request = Request::WaitForDrain { timeout_ms: 1_000 };
        if progress.phase == DrainPhase::Refused
            && start_time.elapsed() < REFUSAL_TIMEOUT
            && progress.moved == 0
        {
            sleep(POLL_INTERVAL);
            request = Request::HandOver { successor };
        } else if progress.phase.is_finished() {
            let result = (progress.phase.is_success().then_some(()))
                .ok_or_else(|| progress.reasons.join("; "));
            drains.push(progress);
            return result;
        }
    }
}

/// Waits until routers send to `node`, and then lets it receive on the service address.
fn wait_until_ready(node: &Node) -> Result<(), String> {
    let start_time = Instant::now();
    loop {
        let status = get_status(node)?;
        if status.is_ready {
            node.start_receiving();
            return Ok(());
        }
        if start_time.elapsed() >= JOIN_TIMEOUT {
            return Err(format!(
                "node {} is not ready after {JOIN_TIMEOUT:?}; check that the routers reach its site ports",
                status.server_id
            ));
        }
        sleep(POLL_INTERVAL);
    }
}

fn get_status(node: &Node) -> Result<Box<NodeStatus>, String> {
    expect_status(node.handle().handle_request(Request::GetStatus))
}

fn expect_status(response: Response) -> Result<Box<NodeStatus>, String> {
    match expect_success(response)? {
        Response::Status(status) => Ok(status),
        _ => Err("the node did not report its status".into()),
    }
}

fn expect_success(response: Response) -> Result<Response, String> {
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
