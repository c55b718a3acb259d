//! What the parts of one locator share.

use quic_handoff_types::{Instant, WorkerId};

use crate::cache::OwnerCache;
use crate::config::LocatorConfig;

/// Counters since the worker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LookupStatistics {
    /// Lookups started.
    pub lookup_count: u64,
    /// Lookups that nobody answered.
    pub failed_lookup_count: u64,
    /// Packets dropped because no owner answered within their lifetime, or the lookup buffer was full.
    pub dropped_packet_count: u64,
}

/// The state of a locator, apart from its unfinished lookups.
pub(crate) struct Shared {
    pub local: WorkerId,
    pub max_message_size: usize,
    pub config: LocatorConfig,
    pub cache: OwnerCache,
    pub statistics: LookupStatistics,
}

/// The arguments of one call into a locator.
pub(crate) struct Context<'a, H> {
    pub now: Instant,
    pub host: &'a mut H,
    pub shared: &'a mut Shared,
}
