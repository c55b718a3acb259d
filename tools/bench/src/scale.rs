//! The most messages a second that a server carries within a delay limit.

use std::fmt::{self, Display, Formatter};

use anyhow::Result;
use serde::Serialize;

use crate::Scenario;
use crate::comparison::Comparison;
use crate::measurements::{SteadyResult, measure_steady_state};
use crate::results::Series;
use crate::server::{Server, ServerOptions};

const MAX_DELAY_MS: f64 = 5.0;
/// Rates scale, and not the connection count, so that handshakes do not decide the result.
const CONNECTIONS_PER_THREAD: usize = 1000;
/// A trial within the limit raises the rate by the inverse of the threads' utilization, within this range.
const INCREASE_FACTORS: (f64, f64) = (1.1, 2.0);
/// A failed trial lowers the rate by at most this factor. It sets no upper bound for later trials,
/// because one interruption by the host fails a trial at any rate.
const BACKOFF_FACTOR: f64 = 0.88;
const TRIAL_COUNT: usize = 5;

/// The best trial within the limit.
#[derive(Debug, Default, Serialize)]
pub(crate) struct ScaleResult {
    reply_rate: f64,
    delay_p999_ms: f64,
    /// Whether the load generator was late by half of the limit in the last trial that failed.
    is_generator_limited: bool,
}

pub(crate) fn measure_scale(options: ServerOptions, scenario: &Scenario) -> Result<ScaleResult> {
    let mut result = ScaleResult::default();
    let (mut factor, mut passed_factor) = (1.0, 0.0);
    for _ in 0..TRIAL_COUNT {
        let trial = Scenario {
            workload: scenario.workload.clone().scale_rates(factor)?,
            connection_count: (CONNECTIONS_PER_THREAD * options.threads)
                .min(scenario.connection_count),
            ..scenario.clone()
        };
        let run = measure_steady_state(&Server::start(options, &trial)?, &trial).ok();
        let get_delay = |run: &SteadyResult| run.clients.delay.compute_quantile_ms(0.999);
        match run {
            Some(run)
                if get_delay(&run) <= MAX_DELAY_MS && run.clients.check_connections().is_ok() =>
            {
                (result.reply_rate, result.delay_p999_ms) = (run.reply_rate, get_delay(&run));
                passed_factor = factor;
                let utilization = run.server_core_count / options.threads as f64;
                factor *= utilization
                    .recip()
                    .clamp(INCREASE_FACTORS.0, INCREASE_FACTORS.1);
            }
            run => {
                result.is_generator_limited = run.is_some_and(|run| {
                    run.clients.lag.compute_quantile_ms(0.999) > MAX_DELAY_MS / 2.0
                });
                factor = f64::midpoint(passed_factor, factor).max(factor * BACKOFF_FACTOR);
            }
        }
    }
    Ok(result)
}

impl Display for Comparison<ScaleResult> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let title = "Most messages a second within a p99.9 delay of 5 ms";
        self.write_table(
            formatter,
            title,
            &["messages/s", "p99.9", "limit"],
            |_, runs| {
                let is_generator_limited = runs.iter().any(|run| run.is_generator_limited);
                vec![
                    format!("{:.0}", Series::collect(runs, |it| it.reply_rate)),
                    Series::collect(runs, |it| it.delay_p999_ms).to_string(),
                    (if is_generator_limited {
                        "generator"
                    } else {
                        "server"
                    })
                    .to_owned(),
                ]
            },
        )
    }
}
