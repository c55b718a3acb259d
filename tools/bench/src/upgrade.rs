//! Replaces every process of a gateway site in place, under load.

use std::fmt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quic_handoff_admin::{Client, SiteTls};
use quic_handoff_cluster::{Cluster, Member, PortRange};
use quic_handoff_config::{RouterConfig, count_site_ports};
use quic_handoff_gateway::ConnectorConfig;
use quic_handoff_gateway::connector::{ConnectorRequest, call_connector};
use quic_handoff_gateway_tools::ProbeBackend;
use quic_handoff_history::read_wall_clock;
use quic_handoff_load::Report;
use quic_handoff_router::RunningRouter;
use serde::Serialize;

use crate::Scenario;
use crate::gateway::CONNECTIONS_PER_CONNECTOR_WORKER;
use crate::scenario::{WARM_UP_TIME, connect_clients};

const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One repetition: a run with the upgrades, and one as long without them.
#[derive(Debug, Serialize)]
pub(crate) struct UpgradeResult {
    node_count: usize,
    steps: Vec<Step>,
    upgraded: Report,
    undisturbed: Report,
}

/// The replacement of one process.
#[derive(Debug, Serialize)]
struct Step {
    name: String,
    start_unix_ms: u64,
    duration_ms: u64,
}

/// All clients start on the first node. An only node is replaced twice, as in a rollback.
pub(crate) fn measure_upgrade(scenario: &Scenario, node_count: usize) -> Result<UpgradeResult> {
    let mut scenario = Scenario {
        background_count: 0,
        peer_count: node_count - 1,
        ..scenario.clone()
    };
    // A backend cannot open the stream for its ticks.
    (scenario.workload.classes.iter_mut()).for_each(|class| class.ticks = None);
    let mut steps = Vec::new();
    let upgraded = run_clients(&scenario, |cluster, backend| {
        let node_indexes = (0..node_count).chain((node_count == 1).then_some(0));
        for index in node_indexes {
            let tls = SiteTls::new(&cluster.layout.admin.load_credentials()?);
            let address = cluster.layout.nodes[index].site.local_address();
            steps.push(replace_process(&mut cluster.nodes[index], |pid| {
                let client = Client::connect(&tls, address);
                let process = client.ok()?.get_status().ok()?.process?;
                Some(process.pid == pid && !process.is_taking_over)
            })?);
        }
        let config = RouterConfig::load(cluster.routers[0].config_path())?;
        steps.push(replace_process(&mut cluster.routers[0], |pid| {
            Some(RunningRouter::find(&config).ok()?.pid == pid)
        })?);
        let config = ConnectorConfig::load(backend.connector.member.config_path())?;
        steps.push(replace_process(&mut backend.connector.member, |pid| {
            Some(
                call_connector(&config, ConnectorRequest::GetStatus)
                    .ok()?
                    .pid
                    == pid,
            )
        })?);
        Ok(())
    })?;
    let duration = Duration::from_millis(steps.iter().map(|step| step.duration_ms).sum());
    let undisturbed = run_clients(&scenario, |_, _| {
        sleep(duration);
        Ok(())
    })?;
    Ok(UpgradeResult {
        node_count,
        steps,
        upgraded,
        undisturbed,
    })
}

/// Measures the clients while `act` runs, and for the scenario's settle time afterwards.
fn run_clients(
    scenario: &Scenario,
    act: impl FnOnce(&mut Cluster, &mut ProbeBackend) -> Result<()>,
) -> Result<Report> {
    let directory = crate::create_directory()?;
    let mut layout = (scenario.site).generate_layout(directory.path(), scenario.peer_count + 1)?;
    let port_count = count_site_ports(scenario.site.workers.max(scenario.site.router_workers));
    let mut ports = PortRange::reserve(port_count * (layout.nodes.len() + 1))?;
    let nodes = layout.nodes.iter_mut().map(|node| &mut node.site);
    for site in nodes.chain(layout.routers.iter_mut().map(|router| &mut router.site)) {
        site.upgrade_port = Some(ports.take_address(port_count).port());
    }
    let worker_count = (scenario.connection_count).div_ceil(CONNECTIONS_PER_CONNECTOR_WORKER);
    let mut backend = ProbeBackend::start(&mut layout, worker_count.try_into()?, None)?;
    let mut cluster = Cluster::launch(layout)?;
    let (mut clients, _) = connect_clients(scenario, &cluster, &mut |_| {})?;
    sleep(WARM_UP_TIME);
    clients.open_window();
    act(&mut cluster, &mut backend)?;
    sleep(scenario.settle_time);
    clients.close_window();
    sleep(POLL_INTERVAL);
    clients.stop()
}

/// Does what `upgrade` does.
fn replace_process(member: &mut Member, is_serving: impl Fn(u32) -> Option<bool>) -> Result<Step> {
    let start_unix_ms = read_wall_clock() / 1000;
    let (start_time, mut successor) = (Instant::now(), member.prepare_successor());
    successor.start()?;
    while member.is_running() || successor.pid().and_then(&is_serving) != Some(true) {
        successor.check_running()?;
        ensure!(
            start_time.elapsed() < TIMEOUT,
            "{} was not replaced within {TIMEOUT:?}",
            member.name()
        );
        sleep(POLL_INTERVAL);
    }
    *member = successor;
    Ok(Step {
        name: member.name(),
        start_unix_ms,
        duration_ms: start_time.elapsed().as_millis() as u64,
    })
}

impl UpgradeResult {
    pub(crate) fn check_delivery(&self) -> Result<()> {
        self.upgraded.check_connections()
    }
}

impl fmt::Display for UpgradeResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let steps = self.steps.iter().map(|step| {
            let period = step.start_unix_ms..step.start_unix_ms + step.duration_ms;
            let buckets = self.upgraded.timeline.0.range(period);
            let stall_us = buckets.fold(0, |max, (_, bucket)| bucket.max_delay_us.max(max));
            let Step {
                name, duration_ms, ..
            } = step;
            format!("{name} {duration_ms} ms (stall {} ms)", stall_us / 1000)
        });
        write!(
            formatter,
            "upgrade, {} nodes: {}",
            self.node_count,
            steps.collect::<Vec<_>>().join(", ")
        )?;
        for (name, report) in [("with", &self.upgraded), ("without", &self.undisturbed)] {
            write!(
                formatter,
                "\n  {name:7}: {} connections and {} datagrams lost, stall {}, generator lag {:.0} ms",
                report.lost_count + report.connect_failure_count,
                report.counters.datagrams_lost,
                report.stall.compute_headline(),
                report.lag.max_ms(),
            )?;
        }
        Ok(())
    }
}
