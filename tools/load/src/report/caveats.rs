//! The figures of a report that say more about the generator than about the server.

use super::Report;

/// A smaller lag is ordinary scheduling noise.
const MIN_VOIDING_LAG_MS: f64 = 5.0;
/// A generator that is this late misses keep-alives and retransmissions, so its connections can fail.
const MIN_FATAL_LAG_MS: f64 = 1_000.0;

impl Report {
    /// One sentence for each figure that the generator's lag, its drops or an interruption void.
    pub fn list_caveats(&self) -> Vec<String> {
        let mut caveats = Vec::new();
        if self.is_interrupted {
            caveats.push(format!(
                "a signal ended the run, and {} connections did not verify their last replies",
                self.unfinished_count
            ));
        }
        for (name, quantile) in [("median", 0.5), ("p99.9", 0.999), ("largest", 1.0)] {
            let [lag_ms, delay_ms] =
                [&self.lag, &self.delay].map(|it| it.compute_quantile_ms(quantile));
            if lag_ms >= MIN_VOIDING_LAG_MS.max(delay_ms / 2.0) && self.delay.count() > 0 {
                let figure = if quantile < 1.0 {
                    "delay"
                } else {
                    "delay and stall"
                };
                caveats.push(format!(
                    "the {name} {figure} of {delay_ms:.1} ms is void: the generator's {name} lag was {lag_ms:.1} ms"
                ));
            }
        }
        let max_lag_us = self.timeline.0.values().map(|it| it.max_lag_us).max();
        let max_lag_ms = max_lag_us.unwrap_or(0) as f64 / 1e3;
        let loss_count =
            self.connect_failure_count + self.lost_count + self.counters.datagrams_lost;
        if loss_count > 0 && max_lag_ms >= MIN_FATAL_LAG_MS {
            caveats.push(format!(
                "failed connections and lost datagrams are void: the generator was up to {max_lag_ms:.0} ms late"
            ));
        } else if self.counters.datagrams_lost > 0 && self.socket_drop_count > 0 {
            caveats.push(format!(
                "lost datagrams are void: the generator's sockets dropped {} packets",
                self.socket_drop_count
            ));
        }
        caveats
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 9,999 messages and timers are 1 ms late, and one of each has the given value.
    fn create_report(max_delay_ms: u64, max_lag_ms: u64) -> Report {
        let mut report = Report::default();
        for (distribution, max_ms) in [
            (&mut report.delay, max_delay_ms),
            (&mut report.lag, max_lag_ms),
        ] {
            distribution.record_micros(1_000, 9_999);
            distribution.record_micros(max_ms * 1_000, 1);
        }
        report.timeline.get_bucket(0).max_lag_us = max_lag_ms * 1_000;
        report
    }

    #[test]
    fn lag_voids_only_the_delay_that_it_explains() {
        assert!(create_report(3, 3).list_caveats().is_empty());
        assert!(create_report(300, 40).list_caveats().is_empty());
        assert_eq!(
            create_report(60, 40).list_caveats(),
            [
                "the largest delay and stall of 60.0 ms is void: the generator's largest lag was 40.0 ms"
            ]
        );
    }

    #[test]
    fn losses_are_void_after_a_long_lag_or_the_generators_own_drops() {
        for (max_lag_ms, socket_drop_count, expected_count) in
            [(40, 0, 0), (2_000, 0, 1), (40, 7, 1)]
        {
            let mut report = create_report(9_000, max_lag_ms);
            (report.counters.datagrams_lost, report.socket_drop_count) = (5, socket_drop_count);
            assert_eq!(report.list_caveats().len(), expected_count);
        }
    }
}
