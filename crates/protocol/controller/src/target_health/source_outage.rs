//! Outages that are not a target's. After one, clients' probe timeouts have grown to its duration, so
//! they get that long again to answer.

use std::time::Duration;

use quic_handoff_health::POLICY;
use quic_handoff_types::Instant;

use crate::site_view::SiteView;

#[derive(Default)]
pub(crate) struct SourceOutage {
    /// Whether the heartbeats of all of several members have stopped.
    pub is_isolated: bool,
    /// Until these times, clients may be silent because no relay has worked, or because one has not.
    pub full_recovery_time: Instant,
    pub partial_recovery_time: Instant,
    has_had_members: bool,
    /// When the node last heard a router.
    router_time: Option<Instant>,
}

impl SourceOutage {
    pub(super) fn update(&mut self, now: Instant, site: &SiteView) {
        let member_count = site.membership.members().take(2).count();
        self.has_had_members |= member_count > 1;
        self.is_isolated =
            site.membership.is_isolated() || self.has_had_members && member_count == 0;
        let relays = site.probes.iter_streams().filter_map(|it| it.1).flatten();
        let silences =
            Vec::from_iter(relays.map(|it| it.relay_silence.saturating_sub(3 * it.round_trip)));
        // A relay that stays down must not hold up the drain.
        let is_outage =
            |it: &&Duration| (POLICY.min_answer_timeout..POLICY.max_client_timeout).contains(it);
        if let Some(silence) = silences.iter().min().filter(is_outage) {
            self.full_recovery_time = now + POLICY.max_drain_delay.min(2 * *silence);
        }
        self.router_time = site.has_router().then_some(now).or(self.router_time);
        let router_silence = self.router_time.map(|time| now - time);
        if (silences.iter().chain(&router_silence)).any(|it| is_outage(&it)) {
            self.partial_recovery_time = now + POLICY.max_drain_delay;
        }
    }
}
