use std::fmt;

use crate::{DrainPhase, DrainProgress};

/// One line with the phase, the counts, and any reasons for a failure.
impl fmt::Display for DrainProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let phase = match self.phase {
            DrainPhase::Starting => "starting".to_owned(),
            DrainPhase::Moving => "moving".to_owned(),
            DrainPhase::WaitingForRouters => "waiting for traffic to stop".to_owned(),
            DrainPhase::SafeToStop => format!(
                "safe to stop after {:.0} ms",
                self.safe_to_stop_ms.unwrap_or(self.elapsed_ms)
            ),
            DrainPhase::LimitReached => "limit reached".to_owned(),
            DrainPhase::Refused
                if self.moved + self.returned + self.closed == 0 && !self.has_losses() =>
            {
                return write!(formatter, "refused: {}", self.reasons.join("; "));
            }
            DrainPhase::Refused => "refused".to_owned(),
            DrainPhase::TimedOut => format!("timed out after {:.0} ms", self.elapsed_ms),
            DrainPhase::Cancelled => "cancelled".to_owned(),
        };
        let mut line = format!(
            "{phase}: {} moved, {} remaining",
            self.moved, self.remaining
        );
        if self.phase.is_finished() && self.moved > 0 {
            let unconfirmed = self.moved.saturating_sub(self.confirmed);
            line += &format!(", {} confirmed, {unconfirmed} unconfirmed", self.confirmed);
        }
        for (count, name) in [
            (self.returned, "moved back"),
            (self.unrecovered, "left on a failed target"),
            (self.lost, "lost"),
            (self.lost_groups, "groups lost"),
            (self.closed, "closed"),
            (self.aborted, "attempts aborted"),
        ] {
            if count > 0 {
                line += &format!(", {count} {name}");
            }
        }
        if self.has_unknown_losses {
            line += "; the number of lost connections is unknown";
        }
        if self.phase.is_finished() && self.moved > 0 {
            line += &format!(
                "; last commit after {:.0} ms; freeze time {:.1} ms median, {:.1} ms maximum",
                self.ownership_ms, self.median_freeze_ms, self.max_freeze_ms
            );
        }
        if !self.refusals.is_empty() {
            let refusals = self.refusals.iter();
            line += "; refusals: ";
            line += &Vec::from_iter(refusals.map(|(reason, count)| format!("{count} {reason}")))
                .join(", ");
        }
        for target in &self.failed_targets {
            line += &format!(
                "; node {} failed as a target: {}",
                target.server_id, target.reason
            );
        }
        for reason in &self.reasons {
            line += &format!("; {reason}");
        }
        formatter.write_str(&line)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_names_the_connections_that_its_first_batch_lost() {
        let progress = DrainProgress {
            phase: DrainPhase::Refused,
            lost: 16,
            ..DrainProgress::default()
        };
        assert!(progress.to_string().contains("16 lost"));
    }
}
