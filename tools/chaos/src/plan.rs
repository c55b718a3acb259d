//! What a trial does, as plain data.

use std::time::Duration;

use quic_handoff_gateway::connector::HandoverStep;
use quic_handoff_handoff::Step;

use crate::node_upgrade::UpgradeFault;

/// The node that holds the connections at the start.
pub(crate) const SOURCE: u16 = 1;

/// The server ID under which a connector reports its steps.
pub(crate) const CONNECTOR: u16 = 0;

/// With more, a router's thread has no CPU time left for a drain's packets.
pub(crate) const MAX_CONNECTIONS_PER_WORKER: usize = 10_000;

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub seed: u64,
    /// Connections on [`SOURCE`]. A quarter as many more are spread over all nodes.
    pub connection_count: usize,
    pub traffic: Traffic,
    pub worker_count: usize,
    pub router_count: usize,
    pub routing_lag: Duration,
    /// The capacity of each node but [`SOURCE`], if it is not the default.
    pub peer_capacity: Option<usize>,
    /// A node that cannot serve clients. It is cordoned until a script undrains it.
    pub unfit_target: Option<(u16, TargetDefect)>,
    /// Set if further clients fill the site to its peak: the application's time for each event.
    pub peak_event_cost_us: Option<u16>,
    /// Whether that peak is lowered to what the nodes can carry under the plan's own actions.
    pub fits_load: bool,
    /// Whether the nodes are gateways to a backend that runs the probe application.
    pub uses_gateway: bool,
    pub uses_fast_path: bool,
    pub uses_replication: bool,
    /// Whether the nodes run the rooms application.
    pub uses_rooms: bool,
    /// They all start at once, each on its own thread.
    pub scripts: Vec<Script>,
}

/// Why a node cannot serve clients.
#[derive(Clone, Copy, Debug)]
pub(crate) enum TargetDefect {
    /// A script applies [`NodeAction::DropReplies`].
    DroppedReplies,
    ServiceAddress,
    ConnectionIdKey,
}

/// The parameters of the workload.
#[derive(Clone, Debug)]
pub(crate) struct Traffic {
    /// The `[[class]]` tables of a workload file.
    pub classes: &'static str,
    pub rate_scale: f64,
    pub idle_timeout: Duration,
    pub keep_alive_interval: Duration,
    pub key_update_interval: Duration,
    pub mean_lifetime: Duration,
    /// The part of the handshakes whose client vanishes. Above 0, some handshake must move.
    pub abandoned_handshakes: f64,
    pub cipher_suite: &'static str,
}

#[derive(Clone, Debug)]
pub(crate) enum Script {
    Node(u16, Vec<NodeAction>),
    Router(Vec<RouterAction>),
    Clients(Vec<ClientAction>),
    /// Upgrades [`SOURCE`] in place after `delay`.
    UpgradeNode {
        delay: Duration,
        fault: Option<UpgradeFault>,
    },
    /// Sends SIGSTOP to the connector after `delay`, and SIGCONT after `duration`.
    PauseConnector {
        delay: Duration,
        duration: Duration,
    },
    /// Hands the connector over to a new process twice after `delay`, the second time with `fault`.
    HandOverConnector {
        delay: Duration,
        fault: Option<HandoverFault>,
    },
}

/// A signal to one process of a connector's handover.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HandoverFault {
    pub step: HandoverStep,
    pub hits_old_process: bool,
    /// The time from SIGSTOP to SIGCONT, or `None` for SIGKILL.
    pub pause: Option<Duration>,
}

/// An action with a duration returns when the fault has been undone.
#[derive(Clone, Debug)]
pub(crate) enum NodeAction {
    Wait(Duration),
    /// Waits until a worker has passed `step` `skip_count` times and reaches it again. The worker
    /// stays there until the next action has taken effect.
    WaitForStep {
        step: Step,
        skip_count: u32,
    },
    /// Drains to `targets`, or to all peers if there are none, and waits for the outcome.
    Drain {
        targets: Vec<u16>,
        expected: DrainOutcome,
    },
    /// Moves the node's present connections to `target` without changing the node's state.
    MoveConnections {
        target: u16,
    },
    /// Ends a cordon.
    Undrain,
    /// Drops what the node's workers send to the routers. Heartbeats still pass.
    DropReplies(Duration),
    /// Sends SIGKILL if the node has reported safe to stop.
    PowerOff,
    /// Starts the node if it is not running.
    Start,
    /// Sends SIGKILL.
    Kill,
    /// Sends SIGKILL, and drops the machine's packets for the duration, so that no peer sees a socket close.
    CutPower(Duration),
    /// Sends SIGTERM, on which the node drains and exits.
    Terminate,
    /// Sends SIGSTOP, then SIGCONT.
    Pause(Duration),
    /// Lets the node run only for a few milliseconds at a time. It must still keep every promise.
    Starve(Duration),
    DropPackets {
        peers: Peers,
        directions: Directions,
        percent: u8,
        duration: Duration,
    },
    /// Keeps the node from setting up a link to `peer`. Heartbeats still pass.
    DropTcp {
        peer: u16,
        duration: Duration,
    },
    /// Routes what the node sends to the routers through a neighbor that answers no ARP request.
    /// The kernel keeps those packets for 3 s, however short the fault is.
    UnresolveRouters(Duration),
    /// Limits what the node sends to `peers`.
    LimitRate {
        peers: Peers,
        bits_per_second: u64,
        max_delay: Duration,
        duration: Duration,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DrainOutcome {
    SafeToStop,
    /// It is safe to stop, and this node has none of its connections.
    SafeToStopWithout(u16),
    /// It is refused or times out, with a reason.
    Refused,
    /// The faults may or may not let it finish.
    Any,
}

/// The other end of a node's faulty links.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Peers {
    Node(u16),
    Routers,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Directions {
    Outgoing,
    Incoming,
    Both,
}

impl Directions {
    pub const ALL: [Self; 3] = [Self::Outgoing, Self::Incoming, Self::Both];
}

/// These act on the first router.
#[derive(Clone, Debug)]
pub(crate) enum RouterAction {
    Wait(Duration),
    /// Sends SIGKILL, and starts the router again after the duration.
    Restart(Duration),
}

/// These act on the clients that began on [`SOURCE`].
#[derive(Clone, Debug)]
pub(crate) enum ClientAction {
    Wait(Duration),
    UpdateKeys,
    /// Half of the clients are unreachable for the duration, and return from new ports.
    Disappear(Duration),
}

impl Plan {
    /// The text of a workload file.
    pub fn format_workload(&self) -> String {
        let traffic = &self.traffic;
        // A gateway's backend cannot open the stream that carries ticks.
        let lines = traffic.classes.split_inclusive('\n');
        let classes = lines.filter(|line| !(self.uses_gateway && line.starts_with("ticks =")));
        format!(
            "[connection]\nidle_timeout = '{}ms'\nkeep_alive_interval = '{}ms'\n\
             key_update_interval = '{}ms'\nmean_lifetime = '{}ms'\ncipher_suite = '{}'\n\
             abandoned_handshakes = {:?}\n{}",
            traffic.idle_timeout.as_millis(),
            traffic.keep_alive_interval.as_millis(),
            traffic.key_update_interval.as_millis(),
            traffic.mean_lifetime.as_millis(),
            traffic.cipher_suite,
            traffic.abandoned_handshakes,
            classes.collect::<String>()
        )
    }

    /// Whether nodes are full or clients unreachable, so that handshakes can fail without a fault.
    pub fn can_fail_handshakes(&self) -> bool {
        let is_absence = |action: &ClientAction| matches!(action, ClientAction::Disappear(_));
        self.peer_capacity.is_some()
            || (self.scripts.iter())
                .any(|script| matches!(script, Script::Clients(actions) if actions.iter().any(is_absence)))
    }

    pub fn needs_failpoints(&self) -> bool {
        !self.list_awaited_server_ids().is_empty()
    }

    /// The node of each [`NodeAction::WaitForStep`].
    pub fn list_awaited_server_ids(&self) -> Vec<u16> {
        let mut server_ids = Vec::new();
        for script in &self.scripts {
            if let Script::Node(server_id, actions) = script {
                let waits = (actions.iter())
                    .filter(|action| matches!(action, NodeAction::WaitForStep { .. }));
                server_ids.extend(waits.map(|_| server_id));
            } else if let Script::UpgradeNode {
                fault: Some(fault), ..
            } = script
            {
                server_ids.push(fault.step.get_failpoint().0);
            } else if let Script::HandOverConnector { fault: Some(_), .. } = script {
                server_ids.push(CONNECTOR);
            }
        }
        server_ids
    }
}
