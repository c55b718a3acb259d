//! The peak and full-site runs, whose loads are fractions of a node's measured capacity.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use quic_handoff_history::print_progress;
use quic_handoff_load::{Generator, GeneratorOptions, Workload};
use serde::Serialize;

use crate::Scenario;
use crate::cores::pin_threads;
use crate::scenario::list_node_loads;
use crate::site::load_tls_options;

/// The loads of the source and the three peers, as fractions of a node's capacity.
pub(crate) type SiteLoad = [f64; 4];
/// The site ends 85% full.
pub(crate) const PEAK: SiteLoad = [0.70, 0.85, 0.65, 0.35];
/// The site after the peak run's drain.
pub(crate) const PEAK_WITHOUT_DRAIN: SiteLoad = [0.0, 0.85, 0.85, 0.85];
/// The peers would end 108% full.
pub(crate) const FULL_SITE: SiteLoad = [0.70, 0.85, 0.85, 0.85];

/// A node is within its capacity while the 99.9th percentile of the delay is below this.
const MAX_DELAY_MS: f64 = 10.0;
const FIRST_CONNECTIONS_PER_WORKER: usize = 4_000;
/// The search ends when its bounds are this close.
const PRECISION: f64 = 1.04;
const HANDSHAKES_PER_WORKER: u32 = 2_000;
const WARM_UP_TIME: Duration = Duration::from_secs(1);
const WINDOW: Duration = Duration::from_secs(2);

/// The highest load that one node serves with a p99.9 delay under 10 ms.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct NodeCapacity {
    pub connection_count: usize,
    /// The messages a second that these connections are planned to send and to get as ticks.
    pub message_rate: f64,
}

impl NodeCapacity {
    pub(crate) fn new(scenario: &Scenario, connection_count: usize) -> Self {
        Self {
            connection_count,
            message_rate: compute_message_rate(&scenario.workload, connection_count),
        }
    }
}

impl Scenario {
    /// The site of the peak run: `workers` for each node, Zipf rates, and all other cores for the
    /// router and the clients.
    pub(crate) fn derive_peak(&self, workers: usize, core_count: usize) -> Self {
        let mut scenario = self.clone();
        for class in &mut scenario.workload.classes {
            if !class.sentinel {
                class.zipf_exponent = 1.0;
            }
        }
        let free_core_count = core_count.saturating_sub(PEAK.len() * workers);
        (scenario.site.workers, scenario.site.peer_workers) = (workers, None);
        scenario.site.router_workers = (free_core_count / 3).max(1);
        scenario.generator_threads = (free_core_count - free_core_count / 3).max(1);
        scenario.pins_threads = free_core_count >= 3;
        (scenario.peer_count, scenario.background_count) = (PEAK.len() - 1, 0);
        scenario
    }

    /// Gives each node as many connections as make up its part of `capacity`.
    pub(crate) fn apply_site_load(&self, load: SiteLoad, capacity: NodeCapacity) -> Self {
        // No connection exceeds 1,000 Hz, so the rate is not proportional to the count.
        let counts: Vec<_> = (1..=capacity.connection_count).collect();
        let [connection_count, peer_counts @ ..] = load.map(|fraction| {
            1 + counts.partition_point(|&count| {
                compute_message_rate(&self.workload, count) < fraction * capacity.message_rate
            })
        });
        Self {
            connection_count,
            peer_connection_counts: peer_counts.into(),
            ..self.clone()
        }
    }
}

fn compute_message_rate(workload: &Workload, connection_count: usize) -> f64 {
    let profiles = workload.plan_clients(connection_count, 0).into_iter();
    let rates = profiles.map(|profile| {
        let class = &profile.class;
        let scale_rate = |rate_hz: f64| (rate_hz * profile.weight * profile.rate_scale).min(1e3);
        let echo_rate = class.echo.as_ref().map_or(0.0, |it| scale_rate(it.rate_hz));
        let datagram_rate = class.datagrams.as_ref().map_or(0.0, |it| {
            let duty = (it.bursts).map_or(1.0, |it| it.on.div_duration_f64(it.on + it.off));
            scale_rate(it.rate_hz) * duty
        });
        let tick_rate = class.ticks.as_ref().map_or(0.0, |it| it.rate_hz);
        echo_rate + datagram_rate + tick_rate * profile.rate_scale
    });
    rates.sum()
}

/// Finds the capacity of one of the nodes of `scenario` by bisection.
pub(crate) fn measure_capacity(scenario: &Scenario) -> Result<NodeCapacity> {
    let (mut passed_count, mut failed_count) = (0, None);
    let mut count = FIRST_CONNECTIONS_PER_WORKER * scenario.site.workers;
    while failed_count.is_none_or(|failed| failed as f64 > passed_count as f64 * PRECISION + 1.0) {
        // Noise only adds delay, so a load that is served once is within the capacity.
        let mut delay_ms = measure_delay(scenario, count)?;
        if (MAX_DELAY_MS..10.0 * MAX_DELAY_MS).contains(&delay_ms) {
            delay_ms = delay_ms.min(measure_delay(scenario, count)?);
        }
        if delay_ms < MAX_DELAY_MS {
            passed_count = count;
        } else {
            failed_count = Some(count);
        }
        count = failed_count.map_or(count * 3 / 2, |failed| (passed_count + failed) / 2);
        ensure!(
            count >= FIRST_CONNECTIONS_PER_WORKER / 16,
            "this machine's p99.9 delay exceeds {MAX_DELAY_MS} ms at any load; give --capacity"
        );
    }
    Ok(NodeCapacity::new(scenario, passed_count))
}

/// The p99.9 delay of a node with `connection_count` connections, or infinity if it fails some.
fn measure_delay(scenario: &Scenario, connection_count: usize) -> Result<f64> {
    let directory = crate::create_directory()?;
    let cluster = scenario.site.start_cluster(directory.path(), 1)?;
    let handshake_rate = HANDSHAKES_PER_WORKER * scenario.site.workers as u32;
    let mut generator = Generator::start(GeneratorOptions {
        seed: scenario.seed,
        thread_count: scenario.generator_threads,
        balances_threads: true,
        handshake_rate,
        ..GeneratorOptions::new(
            cluster.service_address(),
            load_tls_options(&cluster.ca_certificate())?,
            scenario.workload.clone(),
            connection_count,
        )
    })?;
    let connect_time = Duration::from_secs(connection_count as u64) / handshake_rate;
    if generator
        .wait_until_connected(2 * connect_time + 2 * WINDOW)
        .is_err()
    {
        return Ok(f64::INFINITY);
    }
    if scenario.pins_threads {
        pin_threads(&cluster)?;
    }
    sleep(WARM_UP_TIME);
    generator.open_window();
    sleep(WINDOW);
    generator.close_window();
    let load = list_node_loads(&cluster)[0].map_or(String::new(), |it| format!(", load {it}%"));
    sleep(WINDOW / 8);
    let delay_ms = generator.stop()?.delay.compute_quantile_ms(0.999);
    print_progress(format_args!(
        "capacity: {connection_count} connections{load}, p99.9 delay {delay_ms:.1} ms"
    ));
    Ok(delay_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_node_gets_its_fraction_of_the_message_rate() {
        let scenario = Scenario::size_for_connections("unused", 1).derive_peak(1, 32);
        let capacity = NodeCapacity::new(&scenario, 5_000);
        let peak = scenario.apply_site_load(PEAK, capacity);
        let counts = [&[peak.connection_count][..], &peak.peer_connection_counts].concat();
        for (count, expected) in counts.into_iter().zip(PEAK) {
            let fraction = compute_message_rate(&peak.workload, count) / capacity.message_rate;
            assert!((fraction - expected).abs() < 0.02, "{fraction} of {count}");
        }
    }
}
