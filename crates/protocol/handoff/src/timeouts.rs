//! The source's timeouts for one target, which follow the round trip to it (`journal/peer-channel.md`).

use std::time::Duration;

use quic_handoff_types::ServerId;

use crate::context::Context;
use crate::reason::MoveReason;

pub(crate) struct Timeouts {
    /// How long the target can stay silent about a small batch that is frozen.
    pub ready: Duration,
    /// How long it can stay silent otherwise, and how long its credit is fresh.
    pub silence: Duration,
    /// The time from the freeze after which COMMIT would exceed the stall budget.
    pub abort: Duration,
    /// Whether READY is expected before that.
    pub can_freeze: bool,
}

impl<H> Context<'_, H> {
    /// A freeze takes one and a half round trips. They may exceed the stall budget as far as the site
    /// delays clients anyway, and without a limit if the clients would otherwise be lost.
    pub fn compute_timeouts(&self, target: ServerId, reason: MoveReason) -> Timeouts {
        let (config, capacity) = (&self.shared.config, &self.shared.capacity);
        let path = self.channel.get_path(target);
        let (rtt, timeout) = (path.get_rtt(), path.get_retry_timeout());
        let is_last_resort = capacity.needs_reserve
            || matches!(reason, MoveReason::Recall | MoveReason::UnreachedClient);
        let tolerated_delay = match is_last_resort {
            true => timeout,
            false => {
                (self.channel.get_client_delay()).max(capacity.get_lasting_input_delay(self.now))
            }
        };
        let budget = config.stall_budget + 2 * timeout.min(tolerated_delay);
        let abort = budget.saturating_sub(rtt / 2);
        let silence = config.max_ready_timeout.max(2 * timeout);
        Timeouts {
            ready: (4 * timeout).max(config.min_ready_timeout).min(silence),
            silence,
            abort,
            // Release 0.1.1 waits for COMMIT for a fixed time.
            can_freeze: rtt < abort
                && (rtt < config.commit_timeout || !self.channel.is_legacy(target)),
        }
    }
}
