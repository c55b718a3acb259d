//! Runs a plan's scripts, and records their drains and faults for the checker.

use std::sync::{Mutex, MutexGuard};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_admin::{DrainOptions, DrainPhase, DrainProgress};
use quic_handoff_checker::{Drain, Fault, FaultKind, Run};
use quic_handoff_cluster::Member;
use quic_handoff_handoff::Step;
use quic_handoff_history::{print_progress, read_wall_clock};
use quic_handoff_load::Generator;
use quic_handoff_types::ServerId;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::failpoints::{BlockedWorker, Failpoints};
use crate::network::{Flow, Network};
use crate::plan::{
    ClientAction, Directions, DrainOutcome, NodeAction, Peers, Plan, RouterAction, SOURCE, Script,
};
use crate::site::Site;
use crate::topology::{NODE_BASE_PORT, SITE_SIZE, Topology};

pub(crate) const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the longest fault plus a whole drain.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
const REFUSED_DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The design's bound on the time until routers notice a dead member.
pub(crate) const DETECTION_TIME: Duration = Duration::from_secs(1);
const STARVED_STOP_TIME: Duration = Duration::from_millis(15);
const STARVED_RUN_TIME: Duration = Duration::from_millis(5);

/// What the scripts of one trial share.
pub(crate) struct ScriptContext<'a> {
    pub plan: &'a Plan,
    pub topology: &'a Topology,
    pub site: &'a Site,
    pub network: &'a Network,
    pub failpoints: &'a Failpoints,
    pub generator: Option<&'a Generator>,
    pub run: Mutex<Run>,
}

impl ScriptContext<'_> {
    /// Runs `script`, if its subject is on this machine.
    pub fn run_script(&self, script: &Script) -> Result<()> {
        match script {
            Script::Node(server_id, actions) => {
                if !self
                    .topology
                    .is_local(self.topology.get_node_ip(*server_id))
                {
                    return Ok(());
                }
                let mut node = NodeScript {
                    context: self,
                    server_id: *server_id,
                    blocked_worker: None,
                    is_before_ready: false,
                };
                actions.iter().try_for_each(|action| {
                    let result = node.run_action(action);
                    result.with_context(|| format!("node {server_id}: {action:?}"))
                })
            }
            Script::Router(actions) if self.topology.is_local(self.topology.router_ip) => actions
                .iter()
                .try_for_each(|action| self.run_router_action(action)),
            Script::Router(_) => Ok(()),
            &Script::PauseConnector { delay, duration } => {
                sleep(delay);
                let start_us = read_wall_clock();
                self.site.pause_connector(duration)?;
                self.record_fault(FaultKind::BackendPause, start_us, Duration::ZERO, false);
                Ok(())
            }
            &Script::HandOverConnector { delay, fault } => {
                sleep(delay);
                self.hand_over_connector(None)?;
                self.hand_over_connector(fault)
            }
            &Script::UpgradeNode { delay, fault } => {
                sleep(delay);
                match self.topology.is_local(self.topology.get_node_ip(SOURCE)) {
                    true => self.upgrade_node(fault),
                    false => Ok(()),
                }
            }
            Script::Clients(actions) => {
                if let Some(generator) = self.generator {
                    actions
                        .iter()
                        .for_each(|action| self.run_client_action(generator, action));
                }
                Ok(())
            }
        }
    }

    fn run_router_action(&self, action: &RouterAction) -> Result<()> {
        match *action {
            RouterAction::Wait(duration) => sleep(duration),
            RouterAction::Restart(downtime) => {
                let start_us = read_wall_clock();
                self.site.lock_first_router().kill()?;
                sleep(downtime);
                self.site.lock_first_router().start()?;
                self.record_fault(FaultKind::Router, start_us, DETECTION_TIME, false);
            }
        }
        Ok(())
    }

    fn run_client_action(&self, generator: &Generator, action: &ClientAction) {
        let (_, machine_count) = self.topology.find_client_share().unwrap_or((0, 1));
        let client_count = self.plan.connection_count.div_ceil(machine_count);
        match *action {
            ClientAction::Wait(duration) => sleep(duration),
            ClientAction::UpdateKeys => generator.update_keys(0..client_count),
            ClientAction::Disappear(duration) => {
                generator.set_blackhole(0..client_count / 2, true);
                sleep(duration);
                generator.rebind(0..client_count / 2);
                generator.set_blackhole(0..client_count / 2, false);
            }
        }
    }

    pub fn lock_run(&self) -> MutexGuard<'_, Run> {
        self.run.lock().expect("no thread panics with the lock")
    }

    /// Records a fault that ends `remaining` from now.
    pub fn record_fault(
        &self,
        kind: FaultKind,
        start_us: u64,
        remaining: Duration,
        is_before_ready: bool,
    ) {
        self.lock_run().faults.push(Fault {
            is_before_ready,
            ..Fault::new(
                kind,
                start_us,
                read_wall_clock() + remaining.as_micros() as u64,
            )
        });
    }
}

/// Does nothing to a process that has ended. SIGSTOP has taken effect when it returns.
pub(crate) fn signal_member(member: &mut Member, signal: Signal) -> Result<()> {
    if let Some(pid) = member.pid().and_then(|pid| Pid::from_raw(pid as i32))
        && member.is_running()
    {
        kill_process(pid, signal)?;
        if signal == Signal::STOP {
            // Until every thread has stopped, a released worker could pass its failpoint.
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED;
            waitid(WaitId::Pid(pid), options | WaitIdOptions::NOWAIT)?;
        }
    }
    Ok(())
}

struct NodeScript<'a> {
    context: &'a ScriptContext<'a>,
    server_id: u16,
    blocked_worker: Option<BlockedWorker>,
    /// Whether the node is blocked before its first READY.
    is_before_ready: bool,
}

impl NodeScript<'_> {
    fn run_action(&mut self, action: &NodeAction) -> Result<()> {
        let (context, server_id) = (self.context, self.server_id);
        let site = context.site;
        let start_us = read_wall_clock();
        let is_before_ready = std::mem::take(&mut self.is_before_ready);
        let record_fault = |kind, remaining, is_before_ready| {
            context.record_fault(kind, start_us, remaining, is_before_ready);
        };
        match *action {
            NodeAction::Wait(duration) => self.release_and_wait(duration),
            NodeAction::WaitForStep { step, skip_count } => {
                let failpoints = context.failpoints;
                self.blocked_worker =
                    Some(failpoints.wait_for_step(server_id, step, skip_count, STEP_TIMEOUT)?);
                self.is_before_ready = matches!(step, Step::OfferReceived | Step::Prepared)
                    && skip_count == 0
                    && context.plan.worker_count == 1;
            }
            NodeAction::Drain {
                ref targets,
                expected,
            } => self.drain(targets, expected)?,
            NodeAction::MoveConnections { target } => self.move_connections(target)?,
            NodeAction::Undrain => drop(site.connect_admin(server_id)?.undrain()?),
            NodeAction::DropReplies(duration) => {
                let flows = self.list_flows(Peers::Routers, Directions::Outgoing);
                let from_workers = format!("udp sport != {NODE_BASE_PORT}");
                let rule = context.network.drop_matching(&flows, &from_workers)?;
                self.release_and_wait(duration);
                drop(rule);
                record_fault(FaultKind::Degradation(server_id), Duration::ZERO, false);
            }
            NodeAction::PowerOff => {
                if self.update_latest_drain(|drain| drain.is_safe_to_stop) == Some(true) {
                    site.lock_node(server_id).kill()?;
                }
            }
            NodeAction::Start => {
                let mut node = site.lock_node(server_id);
                if !node.is_running() {
                    self.update_latest_drain(|drain| drain.rejoined_us = Some(start_us));
                    node.start()?;
                }
            }
            NodeAction::Kill => {
                site.lock_node(server_id).kill()?;
                let remaining = DETECTION_TIME + context.plan.routing_lag;
                record_fault(FaultKind::Crash(server_id), remaining, is_before_ready);
            }
            NodeAction::CutPower(duration) => {
                let flows = self.list_flows(Peers::All, Directions::Both);
                let rule = context.network.drop_packets(&flows, 100)?;
                site.lock_node(server_id).kill()?;
                self.release_and_wait(duration);
                drop(rule);
                let remaining = DETECTION_TIME + context.plan.routing_lag;
                record_fault(FaultKind::Crash(server_id), remaining, is_before_ready);
            }
            NodeAction::Terminate => self.terminate()?,
            NodeAction::Pause(duration) => {
                self.pause(duration)?;
                record_fault(
                    FaultKind::Outage(server_id),
                    Duration::ZERO,
                    is_before_ready,
                );
            }
            NodeAction::Starve(duration) => {
                let deadline = Instant::now() + duration;
                while Instant::now() < deadline {
                    self.pause(STARVED_STOP_TIME)?;
                    sleep(STARVED_RUN_TIME);
                }
            }
            NodeAction::DropPackets {
                peers,
                directions,
                percent,
                duration,
            } => {
                let rule = context
                    .network
                    .drop_packets(&self.list_flows(peers, directions), percent)?;
                self.release_and_wait(duration);
                drop(rule);
                let is_ready_blocked = directions != Directions::Incoming && percent == 100;
                let kind = self.classify_link_fault(peers, percent == 100);
                record_fault(kind, Duration::ZERO, is_before_ready && is_ready_blocked);
            }
            NodeAction::DropTcp { peer, duration } => {
                let flows = self.list_flows(Peers::Node(peer), Directions::Incoming);
                let _rule = context.network.drop_matching(&flows, "ip protocol tcp")?;
                self.release_and_wait(duration);
            }
            NodeAction::UnresolveRouters(duration) => {
                let flows = self.list_flows(Peers::Routers, Directions::Outgoing);
                let [route, _device] = context.network.route_to_unresolved_neighbor(flows[0])?;
                self.release_and_wait(duration);
                drop(route);
                record_fault(FaultKind::Outage(server_id), Duration::ZERO, false);
                // Deleting the device would drop the packets that wait.
                sleep(Duration::from_secs(3));
            }
            NodeAction::LimitRate {
                peers,
                bits_per_second,
                max_delay,
                duration,
            } => {
                let flows = self.list_flows(peers, Directions::Outgoing).into_iter();
                let rules =
                    flows.map(|flow| context.network.limit_rate(flow, bits_per_second, max_delay));
                let rules = rules.collect::<Result<Vec<_>>>()?;
                self.release_and_wait(duration);
                drop(rules);
                record_fault(
                    self.classify_link_fault(peers, false),
                    Duration::ZERO,
                    false,
                );
            }
        }
        Ok(())
    }

    fn release_and_wait(&mut self, duration: Duration) {
        self.blocked_worker = None;
        sleep(duration);
    }

    /// Does nothing to a node that another script has killed.
    fn send_signal(&self, signal: Signal) -> Result<()> {
        signal_member(&mut self.context.site.lock_node(self.server_id), signal)
    }

    fn pause(&mut self, duration: Duration) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        self.release_and_wait(duration);
        self.send_signal(Signal::CONT)
    }

    fn list_flows(&self, peers: Peers, directions: Directions) -> Vec<Flow> {
        let topology = self.context.topology;
        let peer_ips = match peers {
            Peers::Node(server_id) => vec![topology.get_node_ip(server_id)],
            Peers::Routers => vec![topology.router_ip],
            Peers::All => (1..=SITE_SIZE)
                .filter(|&server_id| server_id != self.server_id)
                .map(|server_id| topology.get_node_ip(server_id))
                .chain([topology.router_ip])
                .collect(),
        };
        let own_ip = topology.get_node_ip(self.server_id);
        let mut flows = Vec::new();
        for peer_ip in peer_ips {
            if directions != Directions::Incoming {
                flows.push(Flow {
                    source: own_ip,
                    destination: peer_ip,
                });
            }
            if directions != Directions::Outgoing {
                flows.push(Flow {
                    source: peer_ip,
                    destination: own_ip,
                });
            }
        }
        flows
    }

    fn classify_link_fault(&self, peers: Peers, is_cut: bool) -> FaultKind {
        match peers {
            Peers::Node(peer_id) => FaultKind::PeerLink(self.server_id, peer_id),
            Peers::Routers | Peers::All if is_cut => FaultKind::Outage(self.server_id),
            Peers::Routers | Peers::All => FaultKind::Degradation(self.server_id),
        }
    }

    fn update_latest_drain<R>(&self, update: impl FnOnce(&mut Drain) -> R) -> Option<R> {
        let mut run = self.context.lock_run();
        let drain = run
            .drains
            .iter_mut()
            .rfind(|drain| drain.server_id == self.server_id);
        drain.map(update)
    }

    /// Records a drain that has just ended.
    fn record_drain(&self, start_us: u64, is_safe_to_stop: bool, may_be_refused: bool) {
        self.context.lock_run().drains.push(Drain {
            server_id: self.server_id,
            start_us,
            end_us: read_wall_clock(),
            is_safe_to_stop,
            may_be_refused,
            ..Drain::default()
        });
    }

    fn drain(&self, targets: &[u16], expected: DrainOutcome) -> Result<()> {
        let timeout = match expected {
            DrainOutcome::Refused => REFUSED_DRAIN_TIMEOUT,
            _ => DRAIN_TIMEOUT,
        };
        let start_us = read_wall_clock();
        let result = self.run_drain(targets, None, timeout);
        let is_safe = matches!(&result, Ok(progress) if progress.phase == DrainPhase::SafeToStop);
        let may_be_refused =
            expected == DrainOutcome::Refused || self.context.plan.has_competing_drains();
        self.record_drain(start_us, is_safe, may_be_refused);
        let has_reason = matches!(&result, Ok(progress) if !progress.reasons.is_empty());
        let is_expected = match expected {
            DrainOutcome::SafeToStop => is_safe,
            DrainOutcome::SafeToStopWithout(target) => {
                let status = self.context.site.connect_admin(target)?.get_status()?;
                is_safe && status.connections == 0
            }
            DrainOutcome::Refused => !is_safe && has_reason,
            DrainOutcome::Any => true,
        };
        ensure!(is_expected, "the drain ended as {result:?}");
        Ok(())
    }

    fn move_connections(&self, target: u16) -> Result<()> {
        let start_us = read_wall_clock();
        let status = self
            .context
            .site
            .connect_admin(self.server_id)?
            .get_status()?;
        // It may time out, since the target may start to drain before all connections have moved.
        let progress = self.run_drain(&[target], Some(status.connections), REFUSED_DRAIN_TIMEOUT);
        self.record_drain(start_us, false, true);
        ensure!(
            matches!(&progress, Ok(progress) if progress.moved > 0),
            "the move ended as {progress:?}"
        );
        Ok(())
    }

    /// Follows a drain through pauses of the node, until it ends or the process does.
    fn run_drain(
        &self,
        targets: &[u16],
        limit: Option<u64>,
        timeout: Duration,
    ) -> Result<DrainProgress> {
        let (site, server_id) = (self.context.site, self.server_id);
        let options = DrainOptions {
            limit,
            targets: targets.iter().copied().map(ServerId).collect(),
            timeout_ms: timeout.as_millis() as u64,
            ..DrainOptions::default()
        };
        let pid = site.lock_node(server_id).pid();
        let deadline = Instant::now() + timeout + STEP_TIMEOUT;
        let mut result = site
            .connect_admin(server_id)
            .and_then(|mut admin| Ok(admin.run_drain(&options, |_| {})?));
        while !matches!(&result, Ok(progress) if progress.phase.is_finished()) {
            sleep(POLL_INTERVAL);
            let mut node = site.lock_node(server_id);
            if !node.is_running() || node.pid() != pid || Instant::now() > deadline {
                break;
            }
            drop(node);
            result = site
                .connect_admin(server_id)
                .and_then(|mut admin| Ok(admin.wait_for_drain(DETECTION_TIME)?));
        }
        print_progress(format_args!("node {server_id}: {result:?}"));
        result
    }

    fn terminate(&mut self) -> Result<()> {
        let (start_us, deadline) = (read_wall_clock(), Instant::now() + DRAIN_TIMEOUT);
        self.send_signal(Signal::TERM)?;
        while Instant::now() < deadline {
            self.release_and_wait(POLL_INTERVAL);
            let status = self.context.site.lock_node(self.server_id).poll_exit();
            if let Some(status) = status {
                self.record_drain(start_us, status.success(), false);
                return Ok(());
            }
        }
        bail!("the node did not exit within {DRAIN_TIMEOUT:?} of SIGTERM")
    }
}
