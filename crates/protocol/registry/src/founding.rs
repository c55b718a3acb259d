//! Decides when a member creates a registry: a site's first, or one that replaces a registry whose voters are gone.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use quic_handoff_routing::{Endpoint, Role};
use quic_handoff_types::Random;
use rand::RngExt;

use crate::state::Voters;
use crate::{Member, SiteView};

/// The ticks for which a member must be the rightful founder. Members contact a silent seed at every third tick.
const FOUNDING_TICKS: u32 = 4;
/// The same without most of the seeds, which may be starting.
const MINORITY_FOUNDING_TICKS: u32 = 20;

/// Identifies a registry. If two meet, the members of the lower one join the higher.
///
/// The high 16 bits count the replacements, and the next bit says whether its founder heard most seeds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RegistryId(pub u64);

impl RegistryId {
    pub(crate) const NONE: Self = Self(0);

    /// Draws the ID of a registry that replaces `previous`, which may be [`Self::NONE`].
    pub(crate) fn generate(previous: Self, has_most_seeds: bool, random: &mut Random) -> Self {
        let generation = ((previous.0 >> 48) + 1).min(u16::MAX.into());
        Self(generation << 48 | u64::from(has_most_seeds) << 47 | random.random::<u64>() >> 17)
    }
}

#[derive(Default)]
pub(crate) struct Founding {
    /// The machines that an operator or the fence command has reported as off.
    pub stopped_addresses: BTreeSet<SocketAddr>,
    tick_count: u32,
}

impl Founding {
    pub(crate) fn reset(&mut self) {
        *self = Self::default();
    }

    /// Runs one tick without a leader. Returns whether the member at `local` must create a registry now.
    /// `voters` are those of its copy.
    pub(crate) fn advance_tick(
        &mut self,
        local: &Endpoint,
        voters: &Voters,
        members: &[Member],
        view: &impl SiteView,
    ) -> bool {
        let is_needed = |rank: &u32| match voters.is_empty() {
            true => *rank == 0,
            // The copy of an earlier member may list voters that have been replaced.
            false => self.is_majority_lost(voters, members) && !view.has_silent_node(),
        };
        let Some(rank) = compute_founder_rank(local, members).filter(is_needed) else {
            self.tick_count = 0;
            return false;
        };
        self.tick_count += 1;
        let delay = if view.has_most_seeds() {
            FOUNDING_TICKS
        } else {
            MINORITY_FOUNDING_TICKS
        };
        self.tick_count >= delay + rank * FOUNDING_TICKS
    }

    /// Whether `voters` can never form a majority again. A silent voter can return with its disk.
    fn is_majority_lost(&self, voters: &Voters, members: &[Member]) -> bool {
        let may_vote = |&(&id, address): &(&u64, &SocketAddr)| match members
            .iter()
            .find(|it| it.endpoint.site_address == *address)
        {
            Some(member) => member.get_replica_id() == Some(id),
            None => !self.stopped_addresses.contains(address),
        };
        2 * voters.iter().filter(may_vote).count() <= voters.len()
    }
}

/// The position of `local` among the members that follow the latest registry: staying nodes first, by address.
/// Without any registry, nobody founds beside a member whose lost state may have named one that still runs.
fn compute_founder_rank(local: &Endpoint, members: &[Member]) -> Option<u32> {
    let mut candidates: Vec<_> = (members.iter().filter(|it| it.get_replica_id().is_some()))
        .filter_map(|member| Some((member, member.advertisement?)))
        .collect();
    let latest_id = candidates.iter().map(|it| it.1.get_registry_id()).max()?;
    if latest_id == RegistryId::NONE {
        candidates
            .iter()
            .all(|it| !it.1.has_lost_state)
            .then_some(())?;
        candidates.retain(|it| it.0.role != Role::Router);
    }
    candidates.retain(|it| it.1.get_registry_id() == latest_id);
    candidates.sort_by_key(|it| {
        (
            it.0.is_leaving(),
            it.0.role == Role::Router,
            it.0.endpoint.site_address,
        )
    });
    let rank = candidates.iter().position(|it| it.0.endpoint == *local)?;
    Some(rank as u32)
}
