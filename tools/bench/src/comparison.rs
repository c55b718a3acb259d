//! The parts that compare a node with the quinn server, and their tables.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use anyhow::{Context, Result, bail};
use quic_handoff_history::print_progress;
use serde::Serialize;

use crate::Scenario;
use crate::measurements::{HandshakeResult, SteadyResult};
use crate::results::Series;
use crate::server::{Server, ServerOptions};

/// The results of one measurement: for each server, one for each repetition that completed.
#[derive(Debug, Serialize)]
pub(crate) struct Comparison<T> {
    runs: BTreeMap<ServerOptions, Vec<T>>,
    /// Runs that did not complete, usually because the server had too few threads.
    errors: Vec<(ServerOptions, String)>,
}

impl<T> Default for Comparison<T> {
    fn default() -> Self {
        Self {
            runs: BTreeMap::new(),
            errors: Vec::new(),
        }
    }
}

impl<T> Comparison<T> {
    /// Starts each of `servers` in turn, and applies `measure` to it.
    pub fn measure_servers(
        &mut self,
        servers: &[ServerOptions],
        scenario: &Scenario,
        measure: fn(&Server, &Scenario) -> Result<T>,
    ) -> Result<()> {
        self.record_runs(servers, |options| {
            measure(&Server::start(options, scenario)?, scenario)
        });
        Ok(())
    }

    /// Records the result of `measure` for each of `servers`.
    pub fn record_runs(
        &mut self,
        servers: &[ServerOptions],
        measure: impl Fn(ServerOptions) -> Result<T>,
    ) {
        for &options in servers {
            match measure(options) {
                Ok(result) => self.runs.entry(options).or_default().push(result),
                Err(error) => {
                    print_progress(format_args!("{options} did not complete: {error:#}"));
                    self.errors.push((options, format!("{error:#}")));
                }
            }
        }
    }

    /// Fails if a node's run did not complete.
    pub fn check_completion(&self) -> Result<()> {
        match self
            .errors
            .iter()
            .find(|(options, _)| !options.kind.is_quinn())
        {
            Some((options, error)) => bail!("{options}: {error}"),
            None => Ok(()),
        }
    }

    pub(crate) fn write_table(
        &self,
        formatter: &mut Formatter<'_>,
        title: &str,
        headings: &[&str],
        format_cells: impl Fn(ServerOptions, &[T]) -> Vec<String>,
    ) -> fmt::Result {
        if self.runs.is_empty() {
            return Ok(());
        }
        let mut table = comfy_table::Table::new();
        table.load_preset(comfy_table::presets::NOTHING);
        table.set_header(["server"].iter().chain(headings));
        for (&options, runs) in &self.runs {
            table.add_row([vec![options.to_string()], format_cells(options, runs)].concat());
        }
        writeln!(formatter, "{title}\n{}", table.trim_fmt())
    }
}

impl Comparison<SteadyResult> {
    /// Fails if a node's run did not complete, any server sent a wrong byte, or a node lost a connection.
    pub fn check_delivery(&self) -> Result<()> {
        for (options, runs) in &self.runs {
            (runs.iter().map(|run| &run.clients))
                .filter(|clients| !options.kind.is_quinn() || clients.violation_count > 0)
                .try_for_each(|clients| clients.check_connections())
                .context(*options)?;
        }
        self.check_completion()
    }

    pub fn write_steady_state(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let get_cpu =
            |run: &SteadyResult| run.user_us + run.system_us + run.router_us + run.receive_us;
        let get_memory = |run: &SteadyResult| run.bytes_per_connection / 1e3;
        let find_best_quinn = |get_value: fn(&SteadyResult) -> f64| {
            (self.runs.iter())
                .filter(|(options, _)| options.kind.is_quinn())
                .map(|(_, runs)| Series::collect(runs, get_value).median())
                .min_by(f64::total_cmp)
        };
        let (quinn_cpu, quinn_memory) = (find_best_quinn(get_cpu), find_best_quinn(get_memory));
        let format_ratio = |quinn: Option<f64>, value: f64| {
            quinn.map_or_else(String::new, |quinn| format!("{:.2}", quinn / value))
        };
        self.write_table(
            formatter,
            "Steady state: CPU in µs for a message, memory in kB for a connection\n\
             (CPU is the server, its router and its receive softirq, and includes the softirq that delivers \
             its packets; a ratio is the best quinn figure over this one)",
            &["CPU", "user", "router", "receive", "delivery", "ratio", "memory", "ratio"],
            |_, runs| {
                let cpu = Series::collect(runs, get_cpu);
                let memory = Series::collect(runs, get_memory);
                vec![
                    cpu.to_string(),
                    format!("{:.1}", Series::collect(runs, |it| it.user_us).median()),
                    format!("{:.1}", Series::collect(runs, |it| it.router_us).median()),
format!("{:.1}", Series::collect(runs, |it| it.receive_us).median()),
format!("{:.1}", Series::collect(runs, |it| it.delivery_us).median()),
format_ratio(quinn_cpu, cpu.median()),
                    memory.to_string(),
                    format_ratio(quinn_memory, memory.median()),
                ]
            },
        )?;
        self.write_table(
            formatter,
            "Steady state at the clients: delay and generator lag in ms, packets for a message",
            &[
                "messages/s",
                "p50",
                "p99.9",
                "lag p99.9",
                "up",
                "down",
                "failed",
            ],
            |_, runs| format_client_cells(runs),
        )
    }

    pub fn write_goodput(&self, formatter: &mut Formatter<'_>, title: &str) -> fmt::Result {
        self.write_table(formatter, title, &["Mbit/s", "cores"], |_, runs| {
            vec![
                format!("{:.0}", Series::collect(runs, |it| it.goodput_mbit_s)),
                format!("{:.2}", Series::collect(runs, |it| it.core_count).median()),
            ]
        })
    }
}

fn format_client_cells(runs: &[SteadyResult]) -> Vec<String> {
    let collect = |get_value: fn(&SteadyResult) -> f64| Series::collect(runs, get_value);
    let clients = crate::results::pool_reports(runs.iter().map(|run| &run.clients));
    let counters = clients.counters;
    let format_share = |count| format!("{:.2}", count as f64 / counters.replies_verified as f64);
    vec![
        format!("{:.0}", collect(|it| it.reply_rate).median()),
        format!("{:.2}", clients.delay.compute_quantile_ms(0.5)),
        collect(|it| it.clients.delay.compute_quantile_ms(0.999)).to_string(),
        collect(|it| it.clients.lag.compute_quantile_ms(0.999)).to_string(),
        format_share(counters.packets_sent),
        format_share(counters.packets_received),
        (clients.lost_count + clients.connect_failure_count + clients.violation_count).to_string(),
    ]
}

impl Display for Comparison<HandshakeResult> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let title = "Handshakes, one server thread";
        self.write_table(
            formatter,
            title,
            &["a second", "CPU µs each"],
            |_, runs| {
                vec![
                    format!("{:.0}", Series::collect(runs, |it| it.handshake_rate)),
                    format!("{:.0}", Series::collect(runs, |it| it.cpu_us)),
                ]
            },
        )
    }
}
