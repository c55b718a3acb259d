//! Whether the source's own link, or every relay, is down. The targets' silence then says nothing.

use quic_handoff_health::POLICY;
use quic_handoff_types::Instant;

use crate::site_view::SiteView;

#[derive(Default)]
pub(super) struct SourceOutage {
    /// Whether the heartbeats of all of several members have stopped.
    pub is_isolated: bool,
    /// Until then, clients may be silent because of the latest outage. Their probe timeouts have grown
    /// to its duration.
    pub recovery_time: Instant,
    has_had_members: bool,
    /// Since when no relay has passed a probe on.
    start_time: Option<Instant>,
}

impl SourceOutage {
    pub fn update(&mut self, now: Instant, site: &SiteView) {
        let member_count = site.membership.members().take(2).count();
        self.has_had_members |= member_count > 1;
        self.is_isolated =
            site.membership.is_isolated() || self.has_had_members && member_count == 0;
        let streams = (site.probes.list_nodes()).filter_map(|id| site.probes.get_stats(id));
        let silence = (streams.flatten())
            .map(|it| it.relay_silence.saturating_sub(3 * it.round_trip))
            .min();
        self.start_time = (silence.filter(|it| *it >= POLICY.min_answer_timeout))
            .map(|silence| self.start_time.unwrap_or(now - silence));
        if let Some(time) = self
            .start_time
            .filter(|&time| now - time < POLICY.max_client_timeout)
        {
            self.recovery_time = now + (now - time).min(POLICY.max_drain_delay);
        }
    }
}
