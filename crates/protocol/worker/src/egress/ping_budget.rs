//! Limits the PINGs with which a worker searches for a router that reaches a silent client
//! (`journal/bugs/kb373-pings-through-half-of-all-routers.md`).
//!
//! Whether a router has failed is decided from the packets of all its clients.

use std::time::Duration;

use quic_handoff_routing::IngressId;
use quic_handoff_types::Instant;
use rustc_hash::FxHashMap;

/// A router that has delivered no client packet for this long may have lost its link to the clients.
const MIN_ROUTER_SILENCE: Duration = Duration::from_millis(100);
/// Each received client packet earns one token.
const MAX_TOKEN_COUNT: usize = 16_384;
/// The tokens for a PING while another router delivers packets.
const PING_COST: usize = 4;
/// The tokens for a PING while no router does, so that the cause is probably not a router.
const SITE_SILENCE_PING_COST: usize = 64;

#[derive(Default)]
pub(crate) struct PingBudget {
    received_at: FxHashMap<IngressId, Instant>,
    latest_received_at: Instant,
    spent_token_count: usize,
}

impl PingBudget {
    /// Records an authentic client packet that entered the site at `ingress`.
    #[inline]
    pub(super) fn record_packet(&mut self, now: Instant, ingress: IngressId) {
        self.received_at.insert(ingress, now);
        self.latest_received_at = now;
        self.spent_token_count = self.spent_token_count.saturating_sub(1);
    }

    /// Forgets the ingresses for which `is_known` returns `false`.
    pub(super) fn retain_ingresses(&mut self, is_known: impl Fn(IngressId) -> bool) {
        self.received_at.retain(|ingress, _| is_known(*ingress));
    }

    /// How many of `requested_count` PINGs a silent client of `ingress` gets. The first is always granted.
    pub(super) fn take_pings(
        &mut self,
        now: Instant,
        ingress: IngressId,
        requested_count: usize,
    ) -> usize {
        let received_at = self.received_at.get(&ingress).copied().unwrap_or_default();
        if requested_count <= 1 || now - received_at < MIN_ROUTER_SILENCE {
            return requested_count.min(1);
        }
        let cost = match self.latest_received_at - received_at >= MIN_ROUTER_SILENCE {
            true => PING_COST,
            false => SITE_SILENCE_PING_COST,
        };
        let extra_count =
            (requested_count - 1).min((MAX_TOKEN_COUNT - self.spent_token_count) / cost);
        self.spent_token_count += extra_count * cost;
        1 + extra_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT_COUNT: usize = 1_000;
    const REQUESTED_COUNT: usize = 40;

    /// The PINGs for the silent clients of router 1, when `active_router` is the only one that delivers.
    fn count_pings(active_router: Option<u16>) -> usize {
        let get_ingress = |router: u16| {
            IngressId::new(
                ([192, 0, 2, 1], router).into(),
                ([192, 0, 2, 1], 443).into(),
            )
        };
        let start = Instant::default() + Duration::from_secs(1);
        let now = start + Duration::from_secs(1);
        let mut budget = PingBudget::default();
        budget.record_packet(start, get_ingress(1));
        budget.record_packet(start, get_ingress(2));
        if let Some(router) = active_router {
            budget.record_packet(now, get_ingress(router));
        }
        (0..CLIENT_COUNT)
            .map(|_| budget.take_pings(now, get_ingress(1), REQUESTED_COUNT))
            .sum()
    }

    #[test]
    fn silent_client_of_a_working_router_gets_one_ping() {
        assert_eq!(count_pings(Some(1)), CLIENT_COUNT);
    }

    #[test]
    fn further_pings_are_bounded_whatever_the_number_of_clients() {
        assert_eq!(count_pings(Some(2)), CLIENT_COUNT + 4_096);
        assert_eq!(count_pings(None), CLIENT_COUNT + 256);
    }
}
