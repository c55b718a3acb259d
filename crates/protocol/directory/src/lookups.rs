//! Asks the lanes where a group is, and creates it once two of them have granted its name.
//!
//! Each lane is a lock on the name. Any two pairs of lanes share one, so no second group can arise, and a
//! silent leader blocks no name.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{Instant, Random};
use rand::RngExt;

use crate::lane::Lane;
use crate::{GroupId, NameHash, Resolution};

/// A query that is unanswered for this long goes to every lane.
const FAN_OUT_DELAY: Duration = Duration::from_millis(50);
/// A lookup without a claim is forgotten this long after its latest query.
const LOOKUP_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Lookup {
    /// The times of the first and the latest unanswered query.
    query_times: Option<(Instant, Instant)>,
    /// The nonce of the group that the worker offers to create.
    nonce: Option<u64>,
    /// The lane that has granted the name. The worker holds the group there, without running it.
    granting_lane: Option<usize>,
    /// Another lane that has refused it since.
    refusing_lane: Option<usize>,
    /// A lane that has confirmed the name's absence, and the number of that query.
    absence: Option<(usize, u64)>,
}

/// The `lanes` of each method are those in use: all of them, or only the first.
#[derive(Default)]
pub(crate) struct Lookups {
    entries: BTreeMap<NameHash, Lookup>,
    pub resolutions: VecDeque<(NameHash, Resolution)>,
    next_sweep: Instant,
}

impl Lookups {
    pub fn send_query(
        &mut self,
        now: Instant,
        name: NameHash,
        may_create: bool,
        lanes: &mut [Lane],
        random: &mut Random,
    ) {
        self.remove_expired(now);
        let lookup = self.entries.entry(name).or_default();
        let first_time = lookup.query_times.map_or(now, |times| times.0);
        lookup.query_times = Some((first_time, now));
        let nonce = may_create.then(|| *lookup.nonce.get_or_insert_with(|| random.random()));
        let first_lane = (lanes.iter()).position(|lane| lane.has_live_leader(name.get_shard()));
        for (index, lane) in lanes.iter_mut().enumerate() {
            match lookup.granting_lane {
                Some(granting_lane) if index != granting_lane => {
                    lane.send_query(name, lookup.nonce)
                }
                None if index == first_lane.unwrap_or(0) || now >= first_time + FAN_OUT_DELAY => {
                    lane.send_query(name, nonce)
                }
                _ => {}
            }
        }
    }

    /// Stops offering to create `name`, and frees any lane that has granted it.
    pub fn withdraw_claim(&mut self, name: NameHash, lanes: &mut [Lane]) {
        let lookup = self.entries.remove(&name).unwrap_or_default();
        for (index, lane) in lanes.iter_mut().enumerate() {
            lane.group_registry.withdraw_claims(Some(name));
            if let Some(nonce) = lookup.nonce.filter(|_| lookup.granting_lane == Some(index)) {
                (lane.group_registry).end_group(GroupId { name, nonce }, &mut lane.outbox);
            }
        }
    }

    pub fn withdraw_claims(&mut self, lanes: &mut [Lane]) {
        while let Some((&name, _)) = self.entries.first_key_value() {
            self.withdraw_claim(name, lanes);
        }
    }

    /// Handles the answer of lane `index`. Returns the group if the worker must now hold it in every lane.
    pub fn handle_resolution(
        &mut self,
        index: usize,
        name: NameHash,
        resolution: Resolution,
        lanes: &mut [Lane],
    ) -> Option<GroupId> {
        let needs_one_lane = lanes.len() == 1 || Mutation::CreateWithOneGrant.is_active();
        let lookup = self.entries.entry(name).or_default();
        match (resolution, lookup.granting_lane) {
            (Resolution::Create(group), None) if !needs_one_lane => {
                lookup.granting_lane = Some(index);
                let others = lanes.iter_mut().enumerate().filter(|it| it.0 != index);
                others.for_each(|(_, lane)| lane.send_query(name, Some(group.nonce)));
                return None;
            }
            (Resolution::Create(group), _) => {
                lookup.granting_lane = None;
                self.withdraw_claim(name, lanes);
                self.resolutions.push_back((name, resolution));
                return Some(group);
            }
            // Of two workers with one lane each, the one with the later lane yields.
            (Resolution::Found(_), Some(granting_lane))
                if index < granting_lane
                    || index > granting_lane
                        && *lookup.refusing_lane.get_or_insert(index) != index =>
            {
                self.withdraw_claim(name, lanes);
            }
            (_, Some(_)) => return None,
            (Resolution::AbsentSince(number), None) if !needs_one_lane => {
                // A group that existed throughout is known to two lanes.
                let other = lookup.absence.replace((index, number));
                let number = number.min(other.filter(|it| it.0 != index)?.1);
                (self.resolutions).push_back((name, Resolution::AbsentSince(number)));
                return None;
            }
            // A leader corrects a location only if its holder asks, so the lanes do that at the same time.
            (Resolution::Found(holder), None) if holder == lanes[index].local => {
                lookup.query_times = None;
                (lanes.get_mut(index + 1).into_iter()).for_each(|lane| lane.send_query(name, None));
            }
            _ => lookup.query_times = None,
        }
        self.resolutions.push_back((name, resolution));
        None
    }

    fn remove_expired(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + LOOKUP_LIFETIME;
            self.entries.retain(|_, lookup| {
                let is_recent = |times: (Instant, Instant)| now < times.1 + LOOKUP_LIFETIME;
                lookup.nonce.is_some() || lookup.query_times.is_some_and(is_recent)
            });
        }
    }
}
