//! Runs a hard case: a control interval under constant load, the event, and an interval after it.

mod figures;
pub(crate) mod table;

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quic_handoff_cluster::Cluster;
use quic_handoff_history::{print_progress, read_wall_clock};
use quic_handoff_load::{Generator, GeneratorOptions, Report, Workload, count_cores};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::cores::{list_cores, pin_threads};
use crate::scenario::{SOURCE, WARM_UP_TIME, serve_only, start_generator};
use crate::site::load_tls_options;
use crate::utilization::Sampler;
use crate::{Scenario, SiteOptions};
pub(crate) use figures::HardCaseResults;
use figures::{Figure, HardCaseReport, find_recovery_ms, summarize_interval};
use table::{Clients, Event, HardCase};

const CONTROL_TIME: Duration = Duration::from_secs(3);
/// A message that is scheduled this long before the event can still be delayed by it.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(350);
const TIME_AFTER_EVENT: Duration = Duration::from_secs(1);
const TIME_AFTER_SURGE: Duration = Duration::from_secs(8);
const UTILIZATION_TIME: Duration = Duration::from_millis(700);
/// A nearly saturated worker refuses handshakes whenever it falls behind, so a step of the load can fail.
const MAX_FAILED_STEP_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Runs `case` with the program, seed and site features of `scenario`. `rate_scale` multiplies the
/// rates of the constant load, and `first_count` replaces the count of its first clients.
pub(crate) fn run_hard_case(
    case: &HardCase,
    scenario: &Scenario,
    rate_scale: f64,
    first_count: Option<usize>,
) -> Result<HardCaseReport> {
    let directory = crate::create_directory()?;
    let site = SiteOptions {
        mode: case.mode,
        workers: case.node_workers[0],
        peer_workers: case.node_workers.last().copied(),
        router_workers: case.router_workers,
        routing_lag: case.routing_lag,
        ..scenario.site.clone()
    };
    let mut layout = site.generate_layout(directory.path(), case.node_workers.len())?;
    let all_clients = || case.clients.iter().chain(case.event.get_clients());
    let workload = all_clients().next().expect("a case has clients").workload;
    for node in &mut layout.nodes {
        node.application.name = Workload::parse(workload)?.get_application_name().into();
        if case.event_cost_us > 0 {
            (node.application.settings)
                .insert("event_cost_us".into(), i64::from(case.event_cost_us).into());
        }
        node.limits.max_connections = 2_000_000;
        node.limits.max_connections_per_address = 2_000_000;
        node.limits.max_handshakes_per_second = 100_000;
    }
    let cluster = Cluster::launch(layout)?;
    let thread_count = case.node_workers.iter().sum::<usize>()
        + case.router_workers
        + all_clients().map(|it| it.thread_count).sum::<usize>();
    let mut run = Run {
        free_cores: (thread_count <= count_cores())
            .then(|| pin_threads(&cluster).map(|cores| list_cores(&cores).collect()))
            .transpose()?,
        cluster,
        seed: scenario.seed,
        next_client_id: 0,
        figures: BTreeMap::new(),
        failures: Vec::new(),
    };
    let generators = run.connect_clients(case, rate_scale, first_count)?;
    run.measure_event(case, generators)
}

impl Event {
    fn get_clients(&self) -> Option<&Clients> {
        match self {
            Self::Connect(clients) | Self::Surge(clients, _) => Some(clients),
            Self::Drain | Self::Evacuate(_) => None,
        }
    }
}

struct Run {
    cluster: Cluster,
    /// The cores that no thread has yet. It is `None` if the threads outnumber the cores.
    free_cores: Option<Vec<usize>>,
    seed: u64,
    next_client_id: u32,
    figures: BTreeMap<Figure, f64>,
    failures: Vec<String>,
}

impl Run {
    fn connect_clients(
        &mut self,
        case: &HardCase,
        rate_scale: f64,
        mut first_count: Option<usize>,
    ) -> Result<Vec<Generator>> {
        if matches!(case.event, Event::Drain) {
            serve_only(&self.cluster, |index| index == SOURCE)?;
        }
        let connect = |options: GeneratorOptions, other: Option<&Generator>| {
            let options = GeneratorOptions {
                workload: options.workload.scale_rates(rate_scale)?,
                max_pending_handshakes: 512,
                ..options
            };
            start_generator(options, other, &mut |_, _| {})
        };
        let mut generators = Vec::new();
        for clients in case.clients {
            let count = first_count.take().unwrap_or(clients.count);
            let clients = Clients { count, ..*clients };
            generators.push(self.start_clients(&clients, |options| connect(options, None))?);
        }
        let (mut failed_step_count, mut disconnected_count) = (0, 0);
        while let Some(clients) = case.clients.last().filter(|_| case.min_busy_percent > 0.0) {
            let sampler = Sampler::start(&self.cluster)?;
            sleep(UTILIZATION_TIME);
            let percent = sampler.stop()?.find_busiest_worker_percent();
            if percent >= case.min_busy_percent {
                break;
            }
            // Larger batches cost less for each message, so this stays below the aim.
            let fraction = (1.0 - percent / case.min_busy_percent).max(0.1);
            let count = (clients.count as f64 * fraction) as usize;
            let options = self.create_options(&Clients { count, ..*clients })?;
            match connect(options, generators.last()) {
                Ok(generator) => generators.push(generator),
                Err(error) if failed_step_count == MAX_FAILED_STEP_COUNT => return Err(error),
                Err(error) => {
                    print_progress(format_args!("repeating a step of the load: {error}"));
                    failed_step_count += 1;
                    disconnected_count += count as u32;
                }
            }
        }
        let connection_count = self.next_client_id - disconnected_count;
        (self.figures).insert(Figure::Connections, connection_count.into());
        serve_only(&self.cluster, |_| true)?;
        Ok(generators)
    }

    fn create_options(&mut self, clients: &Clients) -> Result<GeneratorOptions> {
        let first_client_id = self.next_client_id;
        self.next_client_id += clients.count as u32;
        Ok(GeneratorOptions {
            seed: self.seed.wrapping_add(first_client_id.into()),
            first_client_id,
            thread_count: clients.thread_count,
            handshake_rate: clients.handshake_rate,
            max_pending_handshakes: usize::MAX,
            ..GeneratorOptions::new(
                self.cluster.service_address(),
                load_tls_options(&self.cluster.ca_certificate())?,
                Workload::parse(clients.workload)?,
                clients.count,
            )
        })
    }

    /// Calls `start` on the cores that the generator's threads are to inherit.
    fn start_clients(
        &mut self,
        clients: &Clients,
        start: impl FnOnce(GeneratorOptions) -> Result<Generator>,
    ) -> Result<Generator> {
        let options = self.create_options(clients)?;
        let allowed_cores = sched_getaffinity(None)?;
        if let Some(free_cores) = &mut self.free_cores {
            let mut cores = CpuSet::new();
            (free_cores.drain(..clients.thread_count)).for_each(|core| cores.set(core));
            sched_setaffinity(None, &cores)?;
        }
        let generator = start(options);
        sched_setaffinity(None, &allowed_cores)?;
        generator
    }

    fn measure_event(
        mut self,
        case: &HardCase,
        mut generators: Vec<Generator>,
    ) -> Result<HardCaseReport> {
        let read_unix_ms = || read_wall_clock() / 1000;
        generators.iter_mut().for_each(Generator::open_window);
        sleep(WARM_UP_TIME);
        let (sampler, cpu_time) = (Sampler::start(&self.cluster)?, self.sum_cpu_time()?);
        let control_start_ms = read_unix_ms();
        sleep(CONTROL_TIME);
        let control_ms = control_start_ms..read_unix_ms();
        let control_cores = (self.sum_cpu_time()? - cpu_time).div_duration_f64(CONTROL_TIME);
        let utilization = sampler.stop()?.find_busiest_worker_percent();
        self.figures.insert(Figure::ControlUtilization, utilization);
        sleep(MAX_ROUND_TRIP);

        let (sampler, start_unix_ms) = (Sampler::start(&self.cluster)?, read_unix_ms());
        let mut surge_end_ms = None;
        match case.event {
            Event::Drain => self.drain_nodes(SOURCE..SOURCE + 1, control_cores)?,
            Event::Evacuate(node_count) => self.drain_nodes(0..node_count, control_cores)?,
            Event::Connect(clients) => {
                let (start, generator) = (
                    Instant::now(),
                    self.start_clients(&clients, Generator::start)?,
                );
                while generator.get_progress().settled_count < clients.count as u64 {
                    sleep(POLL_INTERVAL);
                }
                (self.figures).insert(Figure::Connected, start.elapsed().as_secs_f64() * 1e3);
                generators.push(generator);
            }
            Event::Surge(clients, duration) => {
                let generator = self.start_clients(&clients, Generator::start)?;
                sleep(duration);
                surge_end_ms = Some(read_unix_ms());
                let deadline = Instant::now() + TIME_AFTER_SURGE;
                generator.stop_unless(|| Instant::now() > deadline)?;
                sleep(deadline.saturating_duration_since(Instant::now()));
            }
        }
        sleep(TIME_AFTER_EVENT);
        let end_ms = read_unix_ms();
        let stolen_cores = sampler.stop()?.compute_stolen_cores();
        sleep(MAX_ROUND_TRIP);

        let mut clients = Report::default();
        for generator in generators.into_iter().rev() {
            clients.merge(&generator.stop()?);
        }
        let timeline = std::mem::take(&mut clients.timeline);
        let [control_delay, control_stall, control_lag] =
            summarize_interval(&timeline, control_ms.clone());
        let [delay, stall, lag] = summarize_interval(&timeline, control_ms.end..end_ms);
        self.figures.extend([
            (Figure::ControlDelay, control_delay),
            (Figure::ControlStall, control_stall),
            (Figure::ControlLag, control_lag),
            (Figure::Delay, delay),
            (Figure::Stall, stall),
            (Figure::AddedStall, stall - control_stall),
            (Figure::Lag, lag),
            (
                Figure::FailedHandshakes,
                clients.connect_failure_count as f64,
            ),
            (Figure::LostConnections, clients.lost_count as f64),
            (Figure::WrongConnections, clients.violation_count as f64),
            (
                Figure::LostDatagrams,
                clients.counters.datagrams_lost as f64,
            ),
            (Figure::StolenCores, stolen_cores),
        ]);
        (self.figures).extend(
            surge_end_ms.map(|it| (Figure::Recovery, find_recovery_ms(&timeline, it..end_ms))),
        );
        (self.failures).extend((!clients.failures.is_empty()).then(|| clients.describe_failures()));
        Ok(HardCaseReport {
            title: case.title,
            figures: self.figures,
            targets: case.targets,
            failures: self.failures,
            start_unix_ms,
            timeline,
        })
    }

    /// Runs the `drain` command. A drain that fails is a result. `control_cores` is the nodes' CPU use before it.
    fn drain_nodes(&mut self, indices: Range<usize>, control_cores: f64) -> Result<()> {
        let layout = &self.cluster.layout;
        let mut command = Command::new(&layout.binary);
        command.args(["drain", "--json", "--config"]);
        if indices.len() == 1 {
            command.arg(layout.node_config_path(indices.start));
        } else {
            let server_ids = Vec::from_iter(indices.clone().map(|it| (it + 1).to_string()));
            (command.arg(layout.admin_config_path())).args(["--node", &server_ids.join(",")]);
        }
        let connection_count = indices
            .map(|index| Ok(self.cluster.get_status(index)?.connections))
            .sum::<Result<u64>>()?;
        let (start, cpu_time) = (Instant::now(), self.sum_cpu_time()?);
        let output = command.output().context("cannot run the drain command")?;
        let added_seconds = (self.sum_cpu_time()? - cpu_time).as_secs_f64()
            - control_cores * start.elapsed().as_secs_f64();
        if !output.status.success() {
            let messages = String::from_utf8_lossy(&output.stderr);
            (self.failures).extend(messages.lines().next_back().map(str::to_owned));
        }
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let get_field = |name: &str| report[name].as_f64().unwrap_or(f64::INFINITY);
        self.figures.extend([
            (Figure::SafeToStop, get_field("safe_to_stop_ms")),
            (Figure::Freeze, get_field("max_freeze_ms")),
            (Figure::HandoffCpu, added_seconds * 1e6 / get_field("moved")),
            (
                Figure::MovesPerConnection,
                get_field("moved") / connection_count as f64,
            ),
        ]);
        Ok(())
    }

    fn sum_cpu_time(&self) -> Result<Duration> {
        (self.cluster.nodes.iter())
            .map(|node| Ok(node.measure_usage()?.cpu_time()))
            .sum()
    }
}
