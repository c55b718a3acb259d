//! Keeps a member's copy of the state, which it fetches from the leader in pages.

use quic_handoff_routing::Endpoint;
use quic_handoff_types::{Instant, Random};
use rand::seq::IndexedRandom;

use crate::message::SyncResponse;
use crate::state::State;
use crate::{Member, RegistryId};

#[derive(Default)]
pub(crate) struct Follower {
    /// [`RegistryId::NONE`] until the first copy is complete.
    pub copy_id: RegistryId,
    pub copy: State,
    /// A copy that is being fetched from its first record on.
    incoming: Option<(RegistryId, State)>,
    /// The sender of the latest response.
    pub leader: Option<Endpoint>,
    /// The requests since then.
    pub attempt_count: u32,
    pub next_request_tick: u64,
    /// When the member sent the latest request that has completed the copy.
    pub fetch_time: Instant,
}

#[derive(PartialEq, Eq)]
pub(crate) enum PageResult {
    /// The page does not continue the copy.
    Ignored,
    Incomplete,
    /// The copy equals the leader's state.
    Complete,
}

impl Follower {
    pub(crate) fn restore(copy_id: RegistryId, copy: State) -> Self {
        Self {
            copy_id,
            copy,
            ..Self::default()
        }
    }

    /// The registry and the version that the next page must follow.
    pub(crate) fn get_cursor(&self) -> (RegistryId, u64) {
        match &self.incoming {
            Some((id, state)) => (*id, state.version()),
            None => (self.copy_id, self.copy.version()),
        }
    }

    /// The member that passes on a request while the leader is unknown or does not answer: in turn a voter,
    /// and any member that follows the most recent registry.
    pub(crate) fn select_relay(&self, others: &[&Member], random: &mut Random) -> Option<Endpoint> {
        let get_id = |member: &Member| member.advertisement.map(|it| it.get_registry_id());
        let latest_id = (others.iter().filter_map(|it| get_id(it)).max())?;
        let is_voter = |member: &&&Member| {
            (member.get_replica_id()).is_some_and(|id| self.copy.voters().contains_key(&id))
        };
        let mut relays: Vec<_> = others.iter().filter(is_voter).collect();
        if relays.is_empty() || self.attempt_count % 2 == 1 || latest_id > self.copy_id {
            let followers = others.iter().filter(|it| get_id(it) == Some(latest_id));
            relays = followers
                .filter(|_| latest_id != RegistryId::NONE)
                .collect();
        }
        relays.choose(random).map(|member| member.endpoint)
    }

    pub(crate) fn handle_page(&mut self, response: SyncResponse) -> PageResult {
        let (id, (cursor_id, version)) = (RegistryId(response.registry_id), self.get_cursor());
        if id > cursor_id && response.start_version == 0 {
            self.incoming = Some((id, State::default()));
        } else if id != cursor_id || response.start_version != version {
            return PageResult::Ignored;
        }
        let state = (self.incoming.as_mut()).map_or(&mut self.copy, |incoming| &mut incoming.1);
        state.merge_records(response.records);
        match response.record_count {
            None => PageResult::Incomplete,
            Some(count) if count != state.count_current_records() => {
                self.incoming = Some((id, State::default()));
                PageResult::Incomplete
            }
            Some(_) => {
                if let Some(incoming) = self.incoming.take() {
                    (self.copy_id, self.copy) = incoming;
                }
                PageResult::Complete
            }
        }
    }
}
