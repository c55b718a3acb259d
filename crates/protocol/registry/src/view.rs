//! What the registry reads from the failure detector.

use std::time::Duration;

use quic_handoff_routing::{Endpoint, MemberState, Role};

use crate::{ProcessRecord, RegistryId};

/// What a member's heartbeats say about its part in the registry. Release 0.1.1 sends none.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Advertisement {
    /// The [`RegistryId`] of the member's copy, or 0.
    #[prost(fixed64, tag = "1")]
    pub(crate) registry_id: u64,
    /// The member's ID in Raft, which belongs to its disk. It is 0 if the member never votes.
    #[prost(fixed64, tag = "2")]
    pub(crate) replica_id: u64,
    #[prost(bool, tag = "3")]
    pub(crate) has_storage: bool,
    /// Whether the member's disk is older than its last run, and it has not caught up yet.
    #[prost(bool, tag = "4")]
    pub(crate) has_lost_state: bool,
    /// Whether the member's application has groups.
    #[prost(bool, tag = "5")]
    pub uses_groups: bool,
    /// 0 for a node that silence must not evict, and for a router without the setting.
    #[prost(uint64, tag = "6")]
    pub(crate) eviction_timeout_ms: u64,
    /// Whether the member has `site.fence_command`.
    #[prost(bool, tag = "7")]
    pub can_fence: bool,
}

impl Advertisement {
    /// False for a process that exists only during an upgrade in place.
    pub fn may_vote(&self) -> bool {
        self.replica_id != 0
    }

    pub(crate) fn get_registry_id(&self) -> RegistryId {
        RegistryId(self.registry_id)
    }

    /// `None` for a node that only a proof evicts.
    pub fn get_eviction_timeout(&self) -> Option<Duration> {
        (self.eviction_timeout_ms > 0).then(|| Duration::from_millis(self.eviction_timeout_ms))
    }
}

/// A member that has joined, and that the failure detector takes for live.
#[derive(Clone, Copy, Debug)]
pub struct Member {
    /// Its process.
    pub endpoint: Endpoint,
    /// Its role.
    pub role: Role,
    /// Its state.
    pub state: MemberState,
    /// A hash of its label `zone`.
    pub zone_hash: u64,
    /// `None` for release 0.1.1.
    pub advertisement: Option<Advertisement>,
}

impl Member {
    /// Returns `None` for a member that never votes.
    pub(crate) fn get_replica_id(&self) -> Option<u64> {
        Some(self.advertisement?.replica_id).filter(|&id| id != 0)
    }

    pub(crate) fn is_leaving(&self) -> bool {
        matches!(self.state, MemberState::Draining | MemberState::Drained)
    }
}

/// One member's view of the site from heartbeats. Each method costs time in proportion to the site's size.
pub trait SiteView {
    /// The live members, including the local one.
    fn list_members(&self) -> Vec<Member>;

    /// Every node process that the member has heard of, including the local one.
    fn list_processes(&self) -> Vec<ProcessRecord>;

    /// Whether a node that may hold connections is silent.
    fn has_silent_node(&self) -> bool;

    /// Whether more than half of the configured seeds are live.
    fn has_most_seeds(&self) -> bool;
}
