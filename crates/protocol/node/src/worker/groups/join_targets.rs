//! Which nodes a connection may move to in order to join a group. They pass the checks of a drain's
//! targets, which the controller makes when it sets up a link.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_types::{Instant, ServerId};

/// For how long a node is taken to meet the dependencies that it has met. Joins ask for a new check
/// after half of that time.
const CHECK_LIFETIME: Duration = Duration::from_secs(4);

/// What the latest link to a node has shown.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JoinTarget {
    /// Whether it cannot read or cannot serve this node's IPv4 connections, and its IPv6 connections.
    pub excluded_families: [bool; 2],
    /// The dependencies of this node's application that it has met.
    pub met_dependencies: Vec<String>,
    /// When it met them.
    pub checked_at: Instant,
}

#[derive(Default)]
pub(crate) struct JoinTargets {
    /// A node without an entry has the default.
    pub(crate) targets: BTreeMap<ServerId, JoinTarget>,
    /// When a join last needed a new check of each node.
    pub(crate) dial_requests: BTreeMap<ServerId, Instant>,
}

impl JoinTargets {
    /// Whether an application with `dependencies` may move connections to `peer` now. `ipv6_flags`
    /// has the address family of each.
    pub(super) fn check_target(
        &mut self,
        now: Instant,
        peer: ServerId,
        dependencies: &[String],
        mut ipv6_flags: impl Iterator<Item = bool>,
    ) -> bool {
        let target = self.targets.entry(peer).or_default();
        let age = match dependencies.is_empty() {
            true => Duration::ZERO,
            false => now - target.checked_at,
        };
        let is_usable = ipv6_flags.all(|is_ipv6| !target.excluded_families[usize::from(is_ipv6)])
            && age < CHECK_LIFETIME
            && (dependencies.iter()).all(|name| target.met_dependencies.contains(name));
        if !is_usable || age >= CHECK_LIFETIME / 2 {
            self.dial_requests.insert(peer, now);
        }
        is_usable
    }
}
