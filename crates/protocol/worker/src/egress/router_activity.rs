//! Judges each router's link to the clients once, from the packets of all clients.

use std::time::Duration;

use quic_handoff_routing::IngressId;
use quic_handoff_types::Instant;
use rustc_hash::FxHashMap;

/// A router that has delivered no client packet for this long is silent.
const MIN_SILENCE: Duration = Duration::from_millis(100);
/// It has failed once the others have also delivered this many packets each, on average. Loss that
/// affects all routers slows that count down too.
const FAILURE_PACKET_COUNT: u64 = 16;

#[derive(Default)]
pub(super) struct RouterActivity {
    /// The latest packet of each ingress, and of all.
    latest_by_ingress: FxHashMap<IngressId, Delivery>,
    latest: Delivery,
}

#[derive(Clone, Copy, Default)]
struct Delivery {
    time: Instant,
    /// The number of packets up to this one, from all ingresses.
    number: u64,
}

impl RouterActivity {
    /// Records an authentic client packet that entered the site at `ingress`.
    #[inline]
    pub(super) fn record_packet(&mut self, now: Instant, ingress: IngressId) {
        (self.latest.time, self.latest.number) = (now, self.latest.number + 1);
        self.latest_by_ingress.insert(ingress, self.latest);
    }

    /// Forgets the ingresses for which `is_known` returns `false`.
    pub(super) fn retain_ingresses(&mut self, is_known: impl Fn(IngressId) -> bool) {
        (self.latest_by_ingress).retain(|ingress, _| is_known(*ingress));
    }

    pub(super) fn is_silent(&self, now: Instant, ingress: IngressId) -> bool {
        now - self.get_latest(ingress).time >= MIN_SILENCE
    }

    /// Whether `other` has delivered a packet since `ingress` became silent.
    pub(super) fn has_outlasted(&self, other: IngressId, ingress: IngressId) -> bool {
        self.is_silent(self.get_latest(other).time, ingress)
    }

    /// Whether `ingress` is silent although the others deliver.
    pub(super) fn has_failed(&self, ingress: IngressId) -> bool {
        let other_count = self.latest_by_ingress.len().saturating_sub(1).max(1) as u64;
        self.is_silent(self.latest.time, ingress)
            && self.latest.number - self.get_latest(ingress).number
                >= FAILURE_PACKET_COUNT * other_count
    }

    fn get_latest(&self, ingress: IngressId) -> Delivery {
        (self.latest_by_ingress.get(&ingress).copied()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn router_fails_only_while_the_others_deliver() {
        let [first, second, third] = [1, 2, 3].map(|port| {
            IngressId::new(([192, 0, 2, 1], port).into(), ([192, 0, 2, 1], 443).into())
        });
        let mut activity = RouterActivity::default();
        for ingress in [first, second, third] {
            activity.record_packet(Instant::default(), ingress);
        }
        let now = Instant::from_micros(5_000_000);
        assert!(activity.is_silent(now, first) && !activity.has_failed(first));
        activity.record_packet(now, second);
        assert!(!activity.has_failed(first));
        (0..32).for_each(|_| activity.record_packet(now, second));
        assert!(activity.has_failed(first) && !activity.has_failed(second));
        assert!(activity.has_outlasted(second, first) && !activity.has_outlasted(third, first));
    }
}
