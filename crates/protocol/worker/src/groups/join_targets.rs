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
