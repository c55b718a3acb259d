//! Which nodes a connection may move to in order to join a group. They pass the checks of a drain's
//! targets, which the controller makes when it sets up a link.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_types::{Instant, ServerId};
use quic_handoff_worker_messages::JoinTarget;

/// For how long a node is taken to meet the dependencies that it has met. Joins ask for a new check
/// after half of that time.
const CHECK_LIFETIME: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct JoinTargets {
    /// A node without an entry has the default.
    pub(super) targets: BTreeMap<ServerId, JoinTarget>,
    /// When a join last needed a new check of each node.
    pub(super) dial_requests: BTreeMap<ServerId, Instant>,
}

impl JoinTargets {
    /// Whether an application with `dependencies` may move connections to `peer` now. `families`
    /// is whether one of them has an IPv4 client, and whether one has an IPv6 client.
    pub(super) fn check_target(
        &mut self,
        now: Instant,
        peer: ServerId,
        dependencies: &[String],
        families: [bool; 2],
    ) -> bool {
        let target = self.targets.entry(peer).or_default();
        let age = match dependencies.is_empty() {
            true => Duration::ZERO,
            false => now - target.checked_at,
        };
        let is_usable = (0..2).all(|index| !(families[index] && target.excluded_families[index]))
            && age < CHECK_LIFETIME
            && (dependencies.iter()).all(|name| target.met_dependencies.contains(name));
        if !is_usable || age >= CHECK_LIFETIME / 2 {
            self.dial_requests.insert(peer, now);
        }
        is_usable
    }
}

/// The address families of a group's members. Each confirmation query for a joiner needs them, and a
/// scan for each query would make the work of joins grow with the square of the group's size.
#[derive(Default)]
pub(crate) struct FamilyCache {
    families: [bool; 2],
    expires_at: Instant,
}

impl FamilyCache {
    /// Members join and migrate, so the result of a scan is used only for this long. A target checks
    /// each connection of an OFFER again.
    const LIFETIME: Duration = Duration::from_millis(100);

    pub(super) fn get_or_scan(
        &mut self,
        now: Instant,
        scan: impl FnOnce() -> [bool; 2],
    ) -> [bool; 2] {
        if now >= self.expires_at {
            (self.families, self.expires_at) = (scan(), now + Self::LIFETIME);
        }
        self.families
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_are_scanned_once_for_each_lifetime_and_not_for_each_query() {
        let (mut cache, mut scan_count) = (FamilyCache::default(), 0);
        for index in 0..2_000 {
            let now = Instant::default() + FamilyCache::LIFETIME * index / 1_000;
            let families = cache.get_or_scan(now, || {
                scan_count += 1;
                [true, index >= 500]
            });
            assert_eq!(families, [true, index >= 1_000]);
        }
        assert_eq!(scan_count, 2);
    }
}
