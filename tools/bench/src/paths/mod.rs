//! The `paths` part: one download on each emulated path, from a node, from quinn and over Linux's TCP.

mod bottleneck;
mod tcp;

use std::fmt::{self, Display, Formatter};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quic_handoff_cluster::{VethNetwork, run_script};
use quic_handoff_config::{CongestionController, TransportConfig};
use quic_handoff_history::print_progress;
use quic_handoff_load::Workload;
use serde::Serialize;

use self::bottleneck::{Bottleneck, PATHS, Path, Phase};
use self::tcp::TcpDownload;
use crate::Scenario;
use crate::delay_line::{DelayLine, ROUTING_TABLE};
use crate::results::Series;
use crate::scenario::start_generator;
use crate::server::{Server, ServerKind, ServerOptions};

const WARM_UP_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Sender {
    Node(CongestionController),
    Quinn,
    Tcp(&'static str),
}

const SENDERS: [(&str, Sender); 5] = [
    ("BBR", Sender::Node(CongestionController::Bbr)),
    ("CUBIC", Sender::Node(CongestionController::Cubic)),
    ("quinn", Sender::Quinn),
    ("TCP BBR", Sender::Tcp("bbr")),
    ("TCP CUBIC", Sender::Tcp("cubic")),
];

#[derive(Debug, Serialize)]
struct Figures {
    /// The goodput, in percent of the path's rate. Headers take 4 to 5%.
    goodput_percent: f64,
    /// The median time in the path's queue, which the client's other traffic would wait too.
    queue_delay_ms: f64,
    overflow_percent: f64,
}

#[derive(Debug, Serialize)]
struct Run {
    path: &'static str,
    sender: &'static str,
    #[serde(flatten)]
    figures: Figures,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct PathResults(Vec<Run>);

impl PathResults {
    /// Adds one run of each sender on each path.
    pub fn measure_paths(&mut self, scenario: &Scenario) -> Result<()> {
        let network = (scenario.site.network.as_deref()).context("the paths part needs --veth")?;
        // The clients' address is local, so the rule for the path must precede the local table's.
        let rule = format!(
            "priority 1 iif site from {} lookup {ROUTING_TABLE}",
            VethNetwork::SERVICE_ADDRESS.ip()
        );
        network.prepare_single_server()?;
        run_script(&format!(
            "echo 0 > /proc/sys/net/ipv4/ip_early_demux
             ip rule add {rule}; ip rule add priority 2 lookup local; ip rule delete priority 0"
        ))?;
        for path in PATHS {
            print_progress(path.name);
            for (name, sender) in SENDERS {
                let figures = measure_download(network, path, sender, scenario)
                    .with_context(|| format!("{name} on the path \"{}\"", path.name))?;
                self.0.push(Run {
                    path: path.name,
                    sender: name,
                    figures,
                });
            }
        }
        run_script(&format!(
            "echo 1 > /proc/sys/net/ipv4/ip_early_demux
             ip rule add priority 0 lookup local; ip rule delete priority 2; ip rule delete {rule}"
        ))
    }
}

fn measure_download(
    network: &VethNetwork,
    path: Path,
    sender: Sender,
    scenario: &Scenario,
) -> Result<Figures> {
    let bottleneck = Arc::new(Mutex::new(Bottleneck::new(path, scenario.seed)));
    let shared = bottleneck.clone();
    let _delay_line = DelayLine::start([move |now, length| {
        (shared.lock().expect("no holder panics")).schedule_packet(now, length)
    }])?;
    let measure = |count_bytes: &dyn Fn() -> u64| {
        let _competitor = (path.has_competitor)
            .then(|| TcpDownload::start(network, "cubic"))
            .transpose()?;
        anyhow::Ok(measure_figures(
            &bottleneck,
            path,
            scenario.settle_time,
            count_bytes,
        ))
    };
    let (kind, congestion_controller) = match sender {
        Sender::Tcp(algorithm) => {
            let download = TcpDownload::start(network, algorithm)?;
            return measure(&|| download.count_bytes());
        }
        Sender::Quinn => (ServerKind::Quinn, None),
        Sender::Node(controller) => (ServerKind::Standalone, Some(controller)),
    };
    let options = ServerOptions {
        kind,
        threads: 1,
        router_threads: 0,
    };
    let transport = TransportConfig {
        congestion_controller,
        ..TransportConfig::default()
    };
    let seconds = (WARM_UP_TIME + scenario.settle_time).as_secs() + 3;
    let scenario = Scenario {
        workload: Workload::parse(&format!(
            "[[class]]\nname = 'download'\ntransfer = {{ request_bytes = 16, response_bytes = {} }}",
            (path.mbit_s * 125_000.0) as u64 * seconds
        ))?,
        ..scenario.clone()
    };
    let server = Server::start_with_transport(options, &scenario, transport)?;
    let generator_options = server.create_options(scenario.workload, 1);
    let generator = start_generator(generator_options, None, &mut |_, _| {})?;
    let figures = measure(&|| generator.get_progress().byte_count)?;
    generator.stop()?.check_connections()?;
    Ok(figures)
}

fn measure_figures(
    bottleneck: &Mutex<Bottleneck>,
    path: Path,
    duration: Duration,
    count_bytes: &dyn Fn() -> u64,
) -> Figures {
    let lock_bottleneck = || bottleneck.lock().expect("no holder panics");
    lock_bottleneck().phase = Phase::WarmUp;
    sleep(WARM_UP_TIME);
    lock_bottleneck().phase = Phase::Measurement;
    let (start, previous_bytes) = (Instant::now(), count_bytes());
    sleep(duration);
    let mbit_s = (count_bytes() - previous_bytes) as f64 * 8e-6 / start.elapsed().as_secs_f64();
    let bottleneck = &mut *lock_bottleneck();
    bottleneck.phase = Phase::Finishing;
    let delays = &mut bottleneck.queue_delays;
    delays.sort();
    let packet_count = (delays.len() + bottleneck.overflow_count).max(1);
    Figures {
        goodput_percent: 100.0 * mbit_s / path.mbit_s,
        queue_delay_ms: (delays.get(delays.len() / 2)).map_or(0.0, |it| it.as_secs_f64() * 1e3),
        overflow_percent: 100.0 * bottleneck.overflow_count as f64 / packet_count as f64,
    }
}

impl Display for PathResults {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        let mut table = comfy_table::Table::new();
        table.load_preset(comfy_table::presets::NOTHING);
        table.set_header(["path", "sender", "goodput, %", "queue, ms", "dropped, %"]);
        for first in self.0.iter().take(PATHS.len() * SENDERS.len()) {
            let runs =
                (self.0.iter()).filter(|it| (it.path, it.sender) == (first.path, first.sender));
            let collect = |get_value: fn(&Figures) -> f64| {
                Series::collect(runs.clone(), |run| get_value(&run.figures))
            };
            table.add_row([
                first.path.to_owned(),
                first.sender.to_owned(),
                format!("{:.0}", collect(|it| it.goodput_percent)),
                format!("{:.0}", collect(|it| it.queue_delay_ms)),
                format!("{:.1}", collect(|it| it.overflow_percent)),
            ]);
        }
        writeln!(formatter, "One download on each path\n{}", table.trim_fmt())
    }
}
