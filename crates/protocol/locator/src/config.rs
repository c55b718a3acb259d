//! The limits of lookups. No safety property depends on them.

use std::time::Duration;

use quic_handoff_types::timing;

/// The settings of an [`OwnerLocator`](crate::OwnerLocator).
#[derive(Clone, Debug)]
pub struct LocatorConfig {
    /// The lifetime of a redirect. After it, a lookup finds the owner again.
    pub redirect_lifetime: Duration,
    /// The most bytes of packets that a worker holds for lookups.
    pub max_lookup_bytes: usize,
    /// How long a client packet waits for its connection's owner. No connection survives a longer silence.
    pub packet_lifetime: Duration,
}

impl Default for LocatorConfig {
    fn default() -> Self {
        Self {
            redirect_lifetime: timing::HANDOFF_RECORD_LIFETIME,
            max_lookup_bytes: 32 << 20,
            packet_lifetime: Duration::from_secs(120),
        }
    }
}
