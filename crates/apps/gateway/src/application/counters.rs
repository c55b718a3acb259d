//! What the gateway has done with a worker's connections.

use std::collections::BTreeMap;

use quic_handoff_application::{Connection, Metrics};

use super::Verdict;
use crate::protocol::ErrorCode;

#[derive(Default)]
pub(super) struct Counters {
    /// By error code.
    close_counts: BTreeMap<u64, u64>,
    /// Accepted, rejected and failed.
    callback_counts: [u64; 3],
}

impl Counters {
    pub fn close_connection(&mut self, connection: &mut dyn Connection, code: u64, reason: &str) {
        // A connector's unknown codes must not create any number of series.
        if ErrorCode::describe(code).is_some() {
            *self.close_counts.entry(code).or_default() += 1;
        }
        if connection.is_closed() && code != ErrorCode::Rejected.to_u64() {
            tracing::warn!(connection = %connection.key(), reason, "cannot deliver the rest of a closed client's input");
        }
        connection.close(code, reason);
    }

    pub fn record_verdict(&mut self, verdict: &Verdict) {
        self.callback_counts[match verdict {
            Verdict::Accepted(_) => 0,
            Verdict::Rejected(_) => 1,
            Verdict::Failed(_) => 2,
        }] += 1;
    }

    pub fn report_metrics(&self, metrics: &mut Metrics) {
        // A series that starts at 0 shows its first increase.
        for code in ErrorCode::Rejected.to_u64()..=ErrorCode::ClosedByBackend.to_u64() {
            metrics.add_counter(
                "closed_connections",
                "Connections that the gateway closed, by error code",
                &[("code", &format!("{code:#x}"))],
                self.close_counts.get(&code).copied().unwrap_or(0),
            );
        }
        for (result, count) in ["accepted", "rejected", "failed"]
            .into_iter()
            .zip(self.callback_counts)
        {
            let help = "Authorization callbacks, by result";
            metrics.add_counter("callbacks", help, &[("result", result)], count);
        }
    }
}
