//! The figures of the hard cases, and their table.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use anyhow::{Result, ensure};
use quic_handoff_load::{Timeline, TimelineBucket};
use serde::Serialize;

use crate::results::Series;

/// A site has recovered once no message is delayed by more than this for [`RECOVERED_PERIOD_MS`].
const RECOVERED_DELAY_MS: f64 = 20.0;
const RECOVERED_PERIOD_MS: u64 = 1_000;

/// The table has its rows in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Figure {
    Connections,
    ControlUtilization,
    ControlDelay,
    ControlStall,
    ControlLag,
    Delay,
    Stall,
    AddedStall,
    Lag,
    SafeToStop,
    Freeze,
    HandoffCpu,
    MovesPerConnection,
    Connected,
    FailedHandshakes,
    Recovery,
    LostConnections,
    WrongConnections,
    LostDatagrams,
    StolenCores,
}

impl Figure {
    /// The row's label, and its number of decimal places.
    fn describe(self) -> (&'static str, usize) {
        match self {
            Self::Connections => ("before: connections", 0),
            Self::ControlUtilization => ("before: busiest worker, %", 0),
            Self::ControlDelay => ("before: mean delay, ms", 1),
            Self::ControlStall => ("before: stall, ms", 1),
            Self::ControlLag => ("before: generator lag, ms", 1),
            Self::Delay => ("mean delay, ms", 1),
            Self::Stall => ("stall, ms", 1),
            Self::AddedStall => ("  above that before, ms", 1),
            Self::Lag => ("generator lag, ms", 1),
            Self::SafeToStop => ("safe to stop, ms", 0),
            Self::Freeze => ("largest freeze, ms", 1),
            Self::HandoffCpu => ("added CPU for a handoff, µs", 0),
            Self::MovesPerConnection => ("moves for a connection", 2),
            Self::Connected => ("all served or failed, ms", 0),
            Self::FailedHandshakes => ("failed to connect", 0),
            Self::Recovery => ("recovery, ms", 0),
            Self::LostConnections => ("connections lost", 0),
            Self::WrongConnections => ("connections with wrong bytes", 0),
            Self::LostDatagrams => ("datagrams lost", 0),
            Self::StolenCores => ("stolen by the host, cores", 2),
        }
    }
}

/// One run of a hard case.
#[derive(Debug, Serialize)]
pub(crate) struct HardCaseReport {
    pub(super) title: &'static str,
    pub(super) figures: BTreeMap<Figure, f64>,
    pub(super) targets: &'static [(Figure, f64)],
    /// Why connections or the drain failed.
    pub(super) failures: Vec<String>,
    /// When the event started, in milliseconds since the Unix epoch.
    pub(super) start_unix_ms: u64,
    pub(super) timeline: Timeline,
}

/// The runs of all hard cases.
#[derive(Debug, Default, Serialize)]
pub(crate) struct HardCaseResults(pub Vec<HardCaseReport>);

impl HardCaseResults {
    /// Fails if a connection was lost or a byte was wrong. A missed target is only printed.
    pub fn check_delivery(&self) -> Result<()> {
        for run in &self.0 {
            let failure_count =
                run.figures[&Figure::LostConnections] + run.figures[&Figure::WrongConnections];
            ensure!(
                failure_count == 0.0,
                "{}: {failure_count} connections failed: {}",
                run.title,
                run.failures.join("; ")
            );
        }
        Ok(())
    }
}

impl Display for HardCaseResults {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut cases = BTreeMap::<_, Vec<_>>::new();
        for run in &self.0 {
            cases.entry(run.title).or_default().push(run);
        }
        for (title, runs) in cases {
            writeln!(formatter, "{title} (runs: {})", runs.len())?;
            for figure in runs[0].figures.keys() {
                let (label, digits) = figure.describe();
                let values = runs.iter().map(|run| run.figures[figure]);
                let series = format!("{:.digits$}", Series::collect(values.clone(), |it| it));
                write!(formatter, "  {label:34}")?;
                match runs[0].targets.iter().find(|it| it.0 == *figure) {
                    Some(&(_, limit)) => {
                        let met_count = values.filter(|&value| value <= limit).count();
                        let run_count = runs.len();
                        writeln!(
                            formatter,
                            "{series:26}target {limit}: met in {met_count} of {run_count}"
                        )?;
                    }
                    None => writeln!(formatter, "{series}")?,
                }
            }
            for failure in runs.iter().flat_map(|run| &run.failures) {
                writeln!(formatter, "  {:34}{}", "failure", failure.escape_debug())?;
            }
        }
        Ok(())
    }
}

/// The mean delay, the largest delay and the largest lag, in milliseconds, of the messages that were
/// scheduled during `unix_ms`.
pub(super) fn summarize_interval(timeline: &Timeline, unix_ms: Range<u64>) -> [f64; 3] {
    let mut total = TimelineBucket::default();
    for (_, bucket) in timeline.0.range(unix_ms) {
        total.merge(bucket);
    }
    let mean_delay_us = total.total_delay_us / total.message_count.max(1);
    [mean_delay_us, total.max_delay_us, total.max_lag_us].map(|it| it as f64 / 1e3)
}

/// The time from the start of `unix_ms` until the site has recovered, or infinity.
pub(super) fn find_recovery_ms(timeline: &Timeline, unix_ms: Range<u64>) -> f64 {
    (unix_ms.start..unix_ms.end - RECOVERED_PERIOD_MS)
        .step_by(Timeline::BUCKET_MS as usize)
        .find(|&start| {
            let [_, stall, _] = summarize_interval(timeline, start..start + RECOVERED_PERIOD_MS);
            stall <= RECOVERED_DELAY_MS
        })
        .map_or(f64::INFINITY, |start| (start - unix_ms.start) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_starts_after_the_last_delay_that_precedes_a_whole_second_without_one() {
        let mut timeline = Timeline::default();
        for (start_ms, max_delay_us) in [(1_000, 90_000), (1_900, 21_000), (2_500, 20_000)] {
            timeline.0.entry(start_ms).or_default().max_delay_us = max_delay_us;
        }
        assert_eq!(find_recovery_ms(&timeline, 1_000..5_000), 920.0);
        assert_eq!(find_recovery_ms(&timeline, 1_000..2_900), f64::INFINITY);
    }
}
