//! The crash run: one node of the peak run is killed and restarted, and its clients reconnect.

use std::fmt;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use quic_handoff_cluster::Cluster;
use quic_handoff_load::{Distribution, Generator, GeneratorOptions, Report};
use rustix::thread::{Pid, sched_getaffinity};
use serde::Serialize;

use crate::Scenario;
use crate::cores::{pin_threads, set_start_cores};
use crate::site::load_tls_options;

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const WARM_UP_TIME: Duration = Duration::from_secs(2);
const HANDSHAKES_PER_WORKER: u32 = 2_000;
/// A reset names no client, so the generator passes it to every client of its socket.
const CLIENTS_PER_SOCKET: usize = 16;
/// The nodes that start at once. More would starve each other.
const START_GROUP_SIZE: usize = 50;

/// The results of one run, with or without the crash.
#[derive(Debug, Serialize)]
pub(crate) struct CrashReport {
    has_crash: bool,
    node_count: usize,
    connection_count: usize,
    /// The clients of the killed node.
    victims: Report,
    /// The clients of the other nodes.
    others: Report,
    /// The CPU time of the other nodes during the window.
    cpu_ms: f64,
    /// The lookups that the site started during the window.
    lookup_count: u64,
}

impl CrashReport {
    /// Fails if a byte was wrong, or if a connection was lost other than with the killed node.
    pub(crate) fn check_delivery(&self) -> Result<()> {
        self.others.check_connections()?;
        let count = self.victims.violation_count;
        ensure!(count == 0, "{count} connections received wrong bytes");
        Ok(())
    }
}

/// Loads the nodes of `scenario`, adds idle ones up to `node_count`, and kills and restarts the first
/// if `has_crash` is set.
pub(crate) fn run_crash(
    scenario: &Scenario,
    node_count: usize,
    has_crash: bool,
) -> Result<CrashReport> {
    let counts = [
        &[scenario.connection_count][..],
        &scenario.peer_connection_counts,
    ]
    .concat();
    let directory = crate::create_directory()?;
    let node_count = node_count.max(counts.len());
    let mut scenario = scenario.clone();
    if scenario.pins_threads && node_count > counts.len() {
        // The idle nodes stand for other machines, so they get cores of their own.
        scenario.generator_threads -= scenario.generator_threads * 3 / 8;
        scenario.site.router_workers -= scenario.site.router_workers / 4;
    }
    let scenario = &scenario;
    let mut layout = (scenario.site).generate_layout(directory.path(), node_count)?;
    (layout.nodes[counts.len()..].iter_mut()).for_each(|node| node.workers = 1);
    let mut cluster = Cluster::prepare(layout)?;
    (cluster.routers.iter_mut()).try_for_each(|router| router.start())?;
    start_nodes(&mut cluster, 0..counts.len())?;
    let mut generators = connect_clients(scenario, &cluster, &counts)?;
    if scenario.pins_threads {
        let free_cores = pin_threads(&cluster)?;
        let (loaded_nodes, idle_nodes) = cluster.nodes.split_at_mut(counts.len());
        let cores = sched_getaffinity(
            loaded_nodes[0]
                .pid()
                .and_then(|it| Pid::from_raw(it as i32)),
        )?;
        set_start_cores(&mut loaded_nodes[0], &cores);
        if free_cores.count() > 0 {
            (idle_nodes.iter_mut()).for_each(|node| set_start_cores(node, &free_cores));
        }
    }
    for start in (counts.len()..node_count).step_by(START_GROUP_SIZE) {
        start_nodes(
            &mut cluster,
            start..node_count.min(start + START_GROUP_SIZE),
        )?;
    }
    let initial_lookup_count = count_lookups(&cluster, usize::from(has_crash))?;
    sleep(WARM_UP_TIME);

    let initial_cpu_time = measure_cpu_time(&cluster)?;
    generators.iter_mut().for_each(Generator::open_window);
    if has_crash {
        cluster.nodes[0].restart()?;
    }
    sleep(scenario.settle_time);
    generators.iter().for_each(Generator::close_window);
    let cpu_time = measure_cpu_time(&cluster)? - initial_cpu_time;
    let lookup_count = count_lookups(&cluster, 0)? - initial_lookup_count;

    let mut others = Report::default();
    let victims = generators.remove(0);
    for generator in generators {
        others.merge(&generator.stop()?);
    }
    Ok(CrashReport {
        has_crash,
        node_count,
        connection_count: scenario.connection_count,
        victims: victims.stop()?,
        others,
        cpu_ms: cpu_time.as_secs_f64() * 1e3,
        lookup_count,
    })
}

fn start_nodes(cluster: &mut Cluster, mut indexes: std::ops::Range<usize>) -> Result<()> {
    (cluster.nodes[indexes.clone()].iter_mut()).try_for_each(|node| node.start())?;
    indexes.try_for_each(|index| cluster.wait_until_node_serves(index))
}

/// Connects `counts[index]` clients to each node, while the others are cordoned.
fn connect_clients(
    scenario: &Scenario,
    cluster: &Cluster,
    counts: &[usize],
) -> Result<Vec<Generator>> {
    let mut workload = scenario.workload.clone();
    workload.connection.idle_timeout = IDLE_TIMEOUT;
    // A replacement could start on any node, the killed one included.
    workload.connection.mean_lifetime = None;
    let tls = load_tls_options(&cluster.ca_certificate())?;
    let mut generators = Vec::new();
    (1..counts.len()).try_for_each(|index| cluster.cordon(index).map(drop))?;
    for (index, &count) in counts.iter().enumerate() {
        let defaults = GeneratorOptions::new(
            cluster.service_address(),
            tls.clone(),
            workload.clone(),
            count,
        );
        let options = GeneratorOptions {
            seed: scenario.seed << 8 | index as u64,
            thread_count: scenario.generator_threads,
            balances_threads: true,
            handshake_rate: HANDSHAKES_PER_WORKER * scenario.site.workers as u32,
            socket_count: match index {
                0 => count.div_ceil(CLIENTS_PER_SOCKET),
                _ => defaults.socket_count,
            },
            reconnects_at_once: true,
            ..defaults
        };
        let generator = Generator::start_beside(options, generators.first())?;
        generator.wait_until_connected(CONNECT_TIMEOUT)?;
        generators.push(generator);
        if index + 1 < counts.len() {
            cluster.undrain(index + 1)?;
            cluster.cordon(index)?;
        }
    }
    (0..counts.len()).try_for_each(|index| cluster.undrain(index).map(drop))?;
    Ok(generators)
}

/// The CPU time of every node but the first.
fn measure_cpu_time(cluster: &Cluster) -> Result<Duration> {
    let nodes = cluster.nodes[1..].iter();
    nodes.map(|node| Ok(node.measure_usage()?.cpu_time())).sum()
}

fn count_lookups(cluster: &Cluster, first_index: usize) -> Result<u64> {
    let get_count = |index| {
        let counters = cluster.get_status(index)?.counters;
        Ok(counters.get("lookups").copied().unwrap_or(0))
    };
    (first_index..cluster.nodes.len()).map(get_count).sum()
}

impl fmt::Display for CrashReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |times: &Distribution| {
            let [median, tail] = [0.5, 0.999].map(|quantile| times.compute_quantile_ms(quantile));
            format!("{median:.0} / {tail:.0} / {:.0}", times.max_ms())
        };
        write!(
            formatter,
            "{}, {} nodes: other clients' stall {} ms (median / p99.9 / maximum), generator lag {:.0} ms, \
             other nodes' CPU {:.0} ms, {} lookups",
            if self.has_crash { "crash" } else { "no crash" },
            self.node_count,
            describe(&self.others.stall.compute_headline()),
            self.others.lag.max_ms(),
            self.cpu_ms,
            self.lookup_count,
        )?;
        if self.has_crash {
            let recovery = &self.victims.recovery;
            write!(
                formatter,
                "\n  {} of {} connections reset; active clients told after {} ms, served again after {} ms",
                self.victims.reset_count,
                self.connection_count,
                describe(&recovery.told),
                describe(&recovery.served),
            )?;
        }
        Ok(())
    }
}
