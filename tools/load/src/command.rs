//! The `load` command.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use quic_handoff_history::{print_progress, print_result, write_result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::{Generator, GeneratorOptions, KeyLogFile, Report, TlsOptions, Workload};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const MAX_DURATION: Duration = Duration::from_secs(365 * 86_400);
/// How long connections may verify their last replies after a signal.
const INTERRUPT_TIMEOUT: Duration = Duration::from_secs(2);

/// Sends open-loop probe traffic, verifies every byte, and reports the stall.
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("input").required(true).args(["cluster", "address", "merge"]))]
pub struct Arguments {
    /// The cluster.json of a local cluster to connect to
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The service address to connect to
    #[arg(long, value_name = "HOST:PORT", requires = "ca_certificate")]
    address: Option<String>,
    /// The PEM file of the CA that signed the server's certificate
    #[arg(long, value_name = "FILE", requires = "address")]
    ca_certificate: Option<PathBuf>,
    /// The name in the server's certificate
    #[arg(long, value_name = "NAME", default_value = "localhost")]
    server_name: String,
    /// Accepts replies from any address, to test `direct` mode where machines cannot share one
    // Off by default, because real clients discard such replies. See journal/fleet-rollout.md.
    #[arg(long)]
    any_reply_source: bool,
    /// A workload file, or the name of a built-in workload
    #[arg(long, value_name = "FILE|NAME", default_value = "reference")]
    workload: String,
    /// The number of concurrent connections
    #[arg(long, value_name = "N", default_value_t = 1000)]
    connections: usize,
    /// The length of the measured window
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The start of the window, in seconds since the Unix epoch [default: once all are connected]
    #[arg(long, value_name = "SECONDS")]
    window_start: Option<u32>,
    /// Multiplies every rate of the workload
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    rate_scale: f64,
    /// The number of threads [default: one for 1,000 connections, up to half the cores]
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
    /// The number of UDP sockets that the connections share [default: 256]
    #[arg(long, value_name = "N")]
    sockets: Option<usize>,
    /// The most handshakes a second [default: 8000]
    #[arg(long, value_name = "N")]
    handshake_rate: Option<u32>,
    /// Determines the schedule and the injected faults [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Appends the TLS secrets to this file, for Wireshark
    #[arg(long, value_name = "FILE")]
    key_log: Option<PathBuf>,
    /// Writes the client history and the key log to this directory, for `check`
    #[arg(long, value_name = "DIR", conflicts_with = "key_log")]
    history_dir: Option<PathBuf>,
    /// Merges the JSON reports of other runs instead of sending traffic
    #[arg(long, value_name = "FILE", num_args = 1..)]
    merge: Vec<PathBuf>,
    /// Prints the report as one JSON object
    #[arg(long)]
    json: bool,
}

/// The fields of `cluster.json` that clients need.
#[derive(Deserialize)]
struct Service {
    service_address: SocketAddr,
    server_name: String,
    ca_certificate: PathBuf,
}

#[derive(Serialize)]
struct JsonReport<'a> {
    #[serde(flatten)]
    report: &'a Report,
    caveats: Vec<String>,
}

/// Runs the command. It fails if any connection did, or if a signal ended the run.
pub fn run_load(arguments: Arguments) -> Result<()> {
    let mut report = Report::default();
    if arguments.merge.is_empty() {
        report = generate_load(&arguments)?;
    }
    for path in &arguments.merge {
        report.merge(&read_json(path)?);
    }
    if arguments.json {
        let (report, caveats) = (&report, report.list_caveats());
        print_result(serde_json::to_string(&JsonReport { report, caveats })?)?;
    } else {
        write_result(&report)?;
    }
    report.check_connections()?;
    ensure!(
        !report.is_interrupted,
        "SIGINT or SIGTERM ended the run early"
    );
    Ok(())
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let parse_file = || -> Result<T> {
        let file = std::io::BufReader::new(std::fs::File::open(path)?);
        Ok(serde_json::from_reader(file)?)
    };
    parse_file().with_context(|| format!("cannot read {}", path.display()))
}

fn find_service(arguments: &Arguments) -> Result<Service> {
    let (Some(address), Some(ca_certificate)) = (&arguments.address, &arguments.ca_certificate)
    else {
        return read_json(
            arguments
                .cluster
                .as_deref()
                .context("--cluster is required")?,
        );
    };
    let describe_error = || format!("cannot resolve --address {address:?}");
    let mut addresses = address.to_socket_addrs().with_context(describe_error)?;
    Ok(Service {
        service_address: addresses.next().with_context(describe_error)?,
        server_name: arguments.server_name.clone(),
        ca_certificate: ca_certificate.clone(),
    })
}

fn build_options(arguments: &Arguments) -> Result<GeneratorOptions> {
    let workload =
        Workload::load_by_name(&arguments.workload)?.scale_rates(arguments.rate_scale)?;
    let service = find_service(arguments)?;
    let mut tls = TlsOptions {
        ca_pem: quic_handoff_config::read_certificate_pem(&service.ca_certificate)?
            .as_bytes()
            .into(),
        server_name: service.server_name,
        key_log: None,
    };
    if let Some(path) = &arguments.key_log {
        tls.key_log = Some(Arc::new(KeyLogFile::create(path)?));
    }
    if let Some(directory) = &arguments.history_dir {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let defaults = GeneratorOptions::new(
        service.service_address,
        tls,
        workload,
        arguments.connections,
    );
    Ok(GeneratorOptions {
        accepts_any_reply_source: arguments.any_reply_source,
        thread_count: arguments.threads.unwrap_or(defaults.thread_count),
        socket_count: arguments.sockets.unwrap_or(defaults.socket_count),
        handshake_rate: arguments.handshake_rate.unwrap_or(defaults.handshake_rate),
        seed: arguments.seed.unwrap_or_else(rand::random),
        history_directory: arguments.history_dir.clone(),
        ..defaults
    })
}

fn generate_load(arguments: &Arguments) -> Result<Report> {
    let duration = arguments.duration;
    ensure!(
        duration <= MAX_DURATION,
        "--duration is {duration:?}, expected at most 365 days"
    );
    let scheduled_start = arguments
        .window_start
        .map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into()));
    if let Some(Ok(age)) = scheduled_start.map(|start| start.elapsed()) {
        anyhow::bail!("--window-start is {:.0} s in the past", age.as_secs_f64());
    }
    let options = build_options(arguments)?;
    let signal_flag = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        // A second signal ends the process without a report.
        signal_hook::flag::register_conditional_default(signal, signal_flag.clone())?;
        signal_hook::flag::register(signal, signal_flag.clone())?;
    }
    let is_interrupted = || signal_flag.load(Ordering::Relaxed);
    print_progress(format_args!(
        "connecting to {} with seed {}",
        options.server_address, options.seed
    ));
    let mut generator = Generator::start(options)?;
    if let Some(start) = scheduled_start {
        generator.schedule_window(start, duration);
    }
    show_progress_until(&generator, || generator.is_settled() || is_interrupted());
    generator.prevent_huge_page_faults();
    let start = scheduled_start.unwrap_or_else(|| {
        let now = SystemTime::now();
        generator.schedule_window(now, duration);
        now
    });
    show_progress_until(&generator, || {
        let progress = generator.get_progress();
        let is_unreachable = progress.established_count == 0;
        let have_all_failed = progress.failed_count >= arguments.connections as u64;
        is_unreachable
            || have_all_failed
            || is_interrupted()
            || SystemTime::now() >= start + duration
    });
    let mut interrupt_time = None;
    let report = generator.stop_unless(|| {
        is_interrupted()
            && interrupt_time.get_or_insert_with(Instant::now).elapsed() >= INTERRUPT_TIMEOUT
    })?;
    Ok(Report {
        is_interrupted: is_interrupted(),
        ..report
    })
}

fn show_progress_until(generator: &Generator, is_done: impl Fn() -> bool) {
    let (mut last_time, mut last) = (Instant::now(), generator.get_progress());
    while !is_done() {
        std::thread::sleep(Duration::from_millis(20));
        let elapsed = last_time.elapsed();
        if elapsed >= PROGRESS_INTERVAL {
            let progress = generator.get_progress();
            print_progress(format_args!(
                "{} open, {} moved, {} failed, {:.0} replies/s, {:.0} Mbit/s",
                progress.open_count,
                progress.moved_count,
                progress.failed_count,
                (progress.reply_count - last.reply_count) as f64 / elapsed.as_secs_f64(),
                (progress.byte_count - last.byte_count) as f64 * 8e-6 / elapsed.as_secs_f64()
            ));
            (last_time, last) = (Instant::now(), progress);
        }
    }
}
