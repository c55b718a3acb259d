//! The results of `bench`, and their table.

use std::fmt::{self, Display, Formatter};

use quic_handoff_admin::DrainProgress;
use quic_handoff_load::{Distribution, Report};
use serde::Serialize;

use crate::ScenarioReport;
use crate::comparison::Comparison;
use crate::crash::CrashReport;
use crate::fault::FAULTY_TARGET;
use crate::gateway::{GatewayResult, GatewayRun};
use crate::hard_cases::HardCaseResults;
use crate::measurements::{HandshakeResult, SteadyResult};
use crate::paths::PathResults;
use crate::peak::NodeCapacity;
use crate::threads::Role;
use crate::upgrade::UpgradeResult;

/// Each list has one entry for each repetition.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Results {
    pub settings: String,
    pub drain: Vec<ScenarioReport>,
    pub no_drain: Vec<ScenarioReport>,
    pub single_peer: Vec<ScenarioReport>,
    pub capacity: Option<NodeCapacity>,
    pub peak: Vec<ScenarioReport>,
    pub peak_no_drain: Vec<ScenarioReport>,
    pub full_site: Vec<ScenarioReport>,
    pub downloads: Vec<ScenarioReport>,
    pub downloads_no_drain: Vec<ScenarioReport>,
    pub distant_peers: Vec<ScenarioReport>,
    pub open_handshakes: Vec<ScenarioReport>,
    pub open_handshakes_no_drain: Vec<ScenarioReport>,
    pub crash: Vec<CrashReport>,
    pub upgrade: Vec<UpgradeResult>,
    pub failover: Vec<ScenarioReport>,
    pub kill_standby: Vec<ScenarioReport>,
    pub kill_target: Vec<ScenarioReport>,
    pub pause_target: Vec<ScenarioReport>,
    pub flood: Vec<ScenarioReport>,
    pub reconnect: Vec<Report>,
    pub gateway: Vec<GatewayResult>,
    pub handoff_cpu_us: Vec<f64>,
    pub steady: Comparison<SteadyResult>,
    pub handshakes: Comparison<HandshakeResult>,
    pub bulk: Comparison<SteadyResult>,
    pub scale: Comparison<crate::scale::ScaleResult>,
    pub long_path: Comparison<SteadyResult>,
    pub paths: PathResults,
    pub hard_cases: HardCaseResults,
}

/// The values of one figure in all repetitions, shown as their median and range.
pub(crate) struct Series(Vec<f64>);

impl Series {
    pub(crate) fn collect<T>(
        runs: impl IntoIterator<Item = T>,
        get_value: impl Fn(T) -> f64,
    ) -> Self {
        let mut values: Vec<_> = runs.into_iter().map(get_value).collect();
        values.sort_by(f64::total_cmp);
        Self(values)
    }

    pub(crate) fn median(&self) -> f64 {
        (self.0[(self.0.len() - 1) / 2] + self.0[self.0.len() / 2]) / 2.0
    }
}

impl Display for Series {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let digits = formatter.precision().unwrap_or(1);
        write!(formatter, "{:.digits$}", self.median())?;
        match self.0[..] {
            [min, .., max] => write!(formatter, " ({min:.digits$}-{max:.digits$})"),
            _ => Ok(()),
        }
    }
}

macro_rules! write_row {
    ($formatter:expr, $name:expr, $($value:tt)*) => {
        writeln!($formatter, "  {:34}{}", $name, format_args!($($value)*))
    };
}

pub(crate) fn pool_reports<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Report {
    let mut pooled = Report::default();
    reports.into_iter().for_each(|report| pooled.merge(report));
    pooled
}

fn write_delivery(formatter: &mut Formatter<'_>, all: &Report) -> fmt::Result {
    write_row!(
        formatter,
        "lost, wrong, datagrams lost",
        "{}, {}, {}",
        all.lost_count + all.connect_failure_count,
        all.violation_count,
        all.counters.datagrams_lost
    )?;
    for (reason, count) in &all.failures {
        write_row!(formatter, "failure", "{count} x {}", reason.escape_debug())?;
    }
    write_row!(formatter, "generator lag", "{}", all.lag)
}

fn write_scenario(
    formatter: &mut Formatter<'_>,
    title: &str,
    runs: &[ScenarioReport],
) -> fmt::Result {
    if runs.is_empty() {
        return Ok(());
    }
    let rate = Series::collect(runs, |run| run.reply_rate).median();
    writeln!(
        formatter,
        "{title} (runs: {}, {rate:.0} messages/s)",
        runs.len()
    )?;
    write_row!(formatter, "threads", "{}", runs[0].threads)?;
    if runs[0].completed_handshake_rate.is_some() {
        let rates = runs.iter().flat_map(|run| run.completed_handshake_rate);
        write_row!(
            formatter,
            "completed handshakes a second",
            "{:.0}",
            Series::collect(rates, |rate| rate)
        )?;
    }
    let [before, after] = runs[0].node_loads.each_ref().map(|loads| {
        let describe = |load: &Option<u64>| load.map_or("-".to_owned(), |it| it.to_string());
        Vec::from_iter(loads.iter().map(describe)).join(", ")
    });
    write_row!(
        formatter,
        "nodes' load in the first run, %",
        "{before} before; {after} after"
    )?;
    if runs[0].drain.is_some() {
        let collect = |get_value: fn(&DrainProgress) -> f64| {
            Series::collect(runs.iter().flat_map(|run| &run.drain), get_value)
        };
        let drains = runs.iter().flat_map(|run| &run.drain);
        for drain in drains.filter(|drain| !drain.phase.is_success()) {
            write_row!(
                formatter,
                format!("{:?}", drain.phase),
                "after {:.0} ms, {} moved: {}",
                drain.elapsed_ms,
                drain.moved,
                drain.reasons.join("; ")
            )?;
        }
        write_row!(
            formatter,
            "all moved, ms",
            "{:.0}",
            collect(|it| it.ownership_ms)
        )?;
        let safe_to_stop = collect(|it| it.safe_to_stop_ms.unwrap_or(f64::NAN));
        write_row!(formatter, "safe to stop, ms", "{safe_to_stop:.0}")?;
        write_row!(
            formatter,
            "freeze time, ms",
            "p50 {}, p99.9 {}, max {}",
            collect(|it| it.median_freeze_ms),
            collect(|it| it.p999_freeze_ms),
            collect(|it| it.max_freeze_ms)
        )?;
        write_row!(
            formatter,
            "median snapshot, bytes",
            "{:.0}",
            collect(|it| it.median_snapshot_bytes as f64)
        )?;
    }
    let source = pool_reports(runs.iter().map(|run| &run.source));
    let peers = pool_reports(runs.iter().map(|run| &run.peers));
    write_row!(
        formatter,
        "stall, source's clients",
        "{}",
        source.stall.compute_headline()
    )?;
    let max_stall = Series::collect(runs, |run| run.source.stall.compute_headline().max_ms());
    write_row!(formatter, "  maximum of a run, ms", "{max_stall}")?;
    write_row!(
        formatter,
        "stall, peers' clients",
        "{}",
        peers.stall.compute_headline()
    )?;
    write_row!(formatter, "stall, sentinels", "{}", source.stall.sentinel)?;
    write_row!(
        formatter,
        "stall, impaired half",
        "{}",
        source.stall.impaired
    )?;
    write_delivery(formatter, &pool_reports([&source, &peers]))?;
    let stolen_cores = Series::collect(runs, |run| run.stolen_cores);
    write_row!(formatter, "stolen by the host, cores", "{stolen_cores:.2}")?;
    let stolen_ms = Series::collect(runs, |run| run.utilization.find_max_stolen_ms() as f64);
    write_row!(formatter, "  from one core at a time, ms", "{stolen_ms:.0}")?;
    let peaks = [Role::Router, Role::Source, Role::Peer]
        .map(|role| Series::collect(runs, |run| run.utilization.find_peak_percent(role) as f64));
    let [router, source, peer] = peaks;
    write_row!(
        formatter,
        "busiest thread in 100 ms, %",
        "router {router:.0}, source {source:.0}, peers {peer:.0}"
    )
}

fn write_target_fault(
    formatter: &mut Formatter<'_>,
    title: &str,
    runs: &[ScenarioReport],
) -> fmt::Result {
    if runs.is_empty() {
        return Ok(());
    }
    write_scenario(formatter, title, runs)?;
    let mut unaffected = Distribution::default();
    for (&server_id, stall) in runs.iter().flat_map(|run| &run.source.stall.by_last_server) {
        if server_id as usize != FAULTY_TARGET + 1 {
            unaffected.merge(stall);
        }
    }
    write_row!(formatter, "stall, ended on another target", "{unaffected}")
}

fn write_gateway(formatter: &mut Formatter<'_>, results: &[GatewayResult]) -> fmt::Result {
    if results.is_empty() {
        return Ok(());
    }
    for (index, title) in ["Without the gateway", "Through the gateway"]
        .into_iter()
        .enumerate()
    {
        let runs = results.iter().map(|result| &result.loaded[index]);
        let reports: Vec<_> = runs.clone().map(|run| run.report.clone()).collect();
        write_scenario(formatter, &format!("{title}, no drain"), &reports)?;
        let collect = |get_value: fn(&GatewayRun) -> f64| Series::collect(runs.clone(), get_value);
        let (node, connector) = (collect(|run| run.node_us), collect(|run| run.connector_us));
        write_row!(
            formatter,
            "CPU for a message, µs",
            "node {node}, connector {connector}"
        )?;
        let delay = pool_reports(reports.iter().map(|report| &report.source)).delay;
        write_row!(formatter, "message delay", "{delay}")?;
        let delay = Series::collect(results, |result| {
            1e3 * (result.unloaded[index].report.source.delay).compute_quantile_ms(0.5)
        });
        write_row!(formatter, "median delay of a lone client, µs", "{delay:.0}")?;
    }
    let memory = Series::collect(results, |result| {
        result.loaded[1].connector_resident_bytes as f64 / 1e6
    });
    write_row!(formatter, "connector's memory, MB", "{memory:.0}")?;
    let drains: Vec<_> = results
        .iter()
        .map(|result| result.drain.report.clone())
        .collect();
    write_scenario(formatter, "Drain through the gateway", &drains)
}

fn write_failover(
    formatter: &mut Formatter<'_>,
    title: &str,
    runs: &[ScenarioReport],
) -> fmt::Result {
    if runs.is_empty() {
        return Ok(());
    }
    write_scenario(formatter, title, runs)?;
    // A standby owns connections too, including some of the source's clients that have reconnected.
    let max_stall = Series::collect(runs, |run| run.merge_clients().stall.stayed.max_ms());
    write_row!(
        formatter,
        "largest stall without takeover, ms",
        "{max_stall}"
    )?;
    let reports = runs.iter().filter_map(|run| run.failover.as_ref());
    let time = Series::collect(reports, |it| it.protected_again_ms.unwrap_or(f64::INFINITY));
    write_row!(formatter, "protected again after, ms", "{time:.0}")
}

impl Display for Results {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.settings)?;
        write_scenario(formatter, "Drain", &self.drain)?;
        write_scenario(formatter, "No drain, same seeds", &self.no_drain)?;
        write_scenario(formatter, "Drain to a single peer", &self.single_peer)?;
        if let Some(capacity) = self.capacity {
            writeln!(
                formatter,
                "A node's capacity: {} connections, {:.0} messages and ticks a second",
                capacity.connection_count, capacity.message_rate
            )?;
        }
        write_scenario(formatter, "Drain at peak", &self.peak)?;
        write_scenario(formatter, "Peers 85% full, no drain", &self.peak_no_drain)?;
        write_scenario(formatter, "Drain to a full site", &self.full_site)?;
        write_scenario(formatter, "Drain with downloads, 1 Gbit/s", &self.downloads)?;
        write_scenario(formatter, "Downloads, no drain", &self.downloads_no_drain)?;
        write_scenario(formatter, "Drain to distant peers", &self.distant_peers)?;
        write_scenario(
            formatter,
            "Drain with open handshakes",
            &self.open_handshakes,
        )?;
        write_scenario(
            formatter,
            "Open handshakes, no drain",
            &self.open_handshakes_no_drain,
        )?;
        (self.upgrade.iter()).try_for_each(|run| writeln!(formatter, "{run}"))?;
        (self.crash.iter()).try_for_each(|run| writeln!(formatter, "{run}"))?;
        write_failover(formatter, "Kill of a replicated node", &self.failover)?;
        write_failover(formatter, "Kill of one of its standbys", &self.kill_standby)?;
        write_target_fault(
            formatter,
            "Drain while a target is killed",
            &self.kill_target,
        )?;
        write_target_fault(
            formatter,
            "Drain while a target pauses for 1 s",
            &self.pause_target,
        )?;
        write_scenario(formatter, "Drain under a flood", &self.flood)?;
        if !self.flood.is_empty() {
            let before = Series::collect(&self.flood, |run| run.resident_bytes.0 as f64 / 1e6);
            let after = Series::collect(&self.flood, |run| run.resident_bytes.1 as f64 / 1e6);
            write_row!(
                formatter,
                "router's and peers' memory, MB",
                "{before:.0} before, {after:.0} after"
            )?;
        }
        write_gateway(formatter, &self.gateway)?;
        if !self.reconnect.is_empty() {
            let clients = pool_reports(&self.reconnect);
            writeln!(
                formatter,
                "Reconnecting to quinn instead (application state is lost)"
            )?;
            write_row!(formatter, "stall", "{}", clients.stall.compute_headline())?;
            write_delivery(formatter, &clients)?;
        }
        if !self.handoff_cpu_us.is_empty() {
            writeln!(formatter, "One handoff, source and target together")?;
            write_row!(
                formatter,
                "CPU, µs",
                "{}",
                Series::collect(&self.handoff_cpu_us, |it| *it)
            )?;
        }
        self.hard_cases.fmt(formatter)?;
        self.steady.write_steady_state(formatter)?;
        self.scale.fmt(formatter)?;
        self.paths.fmt(formatter)?;
        self.handshakes.fmt(formatter)?;
        (self.bulk).write_goodput(formatter, "Bulk goodput, one server thread")?;
        (self.long_path).write_goodput(formatter, "One download, 200 Mbit/s link, 150 ms RTT")
    }
}
