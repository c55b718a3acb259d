//! Recognizes a node that has started with other site keys than its seeds.
//!
//! Neither side can read the other's heartbeats, so that node would form a site of its own. A member
//! therefore answers an unreadable datagram with a discovery message, which the sender cannot read either.
//! A node that is disabled for this reason answers nothing, and contacts only the seeds that have fallen
//! silent, so that it disables no later new member in turn.
//!
//! An unreadable datagram is weak evidence: it may be for an earlier process at the local address, or from
//! a new member at a seed's address. So an address that has lately shown that it has the local key counts for the node.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use super::join_validation::JoinError;
use super::{MemberInfo, Membership, Peer};

use quic_handoff_routing::OpenError;

/// The senders are not authenticated, so this bounds the reflected traffic.
const MAX_ANSWERS_PER_TICK: usize = 8;
/// How long a datagram shows which keys an address has. It exceeds the period after a start in which
/// one foreign seed disables a node.
const FOREIGN_SEED_TICKS: u64 = 30;
/// A disabled node contacts a foreign seed that has been silent for this long.
const PROBE_DELAY_TICKS: u64 = 10;
/// Until it hears a restarted member, a seed addresses the earlier process. That is unreadable too.
const CONTACT_TICKS: u64 = 3;

struct ForeignSeed {
    /// The tick of its latest unreadable datagram.
    tick: u64,
    /// Whether its key is the one that a rotation adds after the local active key. The local keyring is
    /// then the outdated one, so the seed counts even after it has stopped.
    has_next_key: bool,
}

#[derive(Default)]
pub(super) struct Rejections {
    seeds: BTreeMap<SocketAddr, ForeignSeed>,
    /// For each address that has lately shown that it has the local active key, the tick at which it last did.
    same_key_ticks: BTreeMap<SocketAddr, u64>,
    /// Whether foreign seeds have ever disabled the local node.
    pub was_traffic_disabled: bool,
    /// The senders that the next tick answers. An immediate answer would be answered in turn.
    senders: BTreeSet<SocketAddr>,
}

impl Membership {
    /// Notes that [`handle_datagram`](Self::handle_datagram) has returned `error` for a datagram from `source`.
    pub fn record_rejection(&mut self, source: SocketAddr, error: &OpenError) {
        if !matches!(error, OpenError::UnknownKey(_) | OpenError::NotAuthentic)
            || self.is_heard_at(source)
        {
            return;
        }
        if self.tick_count >= CONTACT_TICKS
            && self.seeds.contains(&source)
            && !self.rejections.same_key_ticks.contains_key(&source)
        {
            let next_id = self.sender.get_active_key_id().wrapping_add(1);
            let seed = ForeignSeed {
                tick: self.tick_count,
                has_next_key: matches!(*error, OpenError::UnknownKey(id) if id == next_id),
            };
            self.rejections.seeds.insert(source, seed);
        }
        if self.rejections.senders.len() < MAX_ANSWERS_PER_TICK {
            self.rejections.senders.insert(source);
        }
    }

    /// Notes an authentic membership message from `sender`, which has used the site key `key_id`. A sender
    /// with another active key may have retired the local one, which its fingerprint shows.
    pub(super) fn record_sender_key(&mut self, sender: &MemberInfo, key_id: u8) {
        let (source, keyring) = (sender.endpoint.site_address, self.sender.get_keyring());
        if keyring.is_accepted_by(key_id, sender.keyring_fingerprints.site_keys) {
            self.rejections
                .same_key_ticks
                .insert(source, self.tick_count);
            self.rejections.seeds.remove(&source);
        }
    }

    /// Makes a disabled node try its new keyring on the seeds once.
    pub(super) fn retry_foreign_seeds(&mut self) {
        (self.rejections.seeds.values_mut()).for_each(|seed| seed.has_next_key = false);
        if self.has_foreign_keys() {
            for &seed in &self.seeds {
                self.requests.entry(seed).or_default().includes_discovery = true;
            }
        }
    }

    /// Whether a discovery message for `seed` is harmless. A foreign seed that runs and has the local node
    /// among its own seeds is never silent, and any other one does not count the message as foreign.
    pub(super) fn may_contact_seed(&self, seed: SocketAddr) -> bool {
        !self.has_foreign_keys()
            || (self.rejections.seeds.get(&seed))
                .is_none_or(|it| !it.has_next_key && self.tick_count >= it.tick + PROBE_DELAY_TICKS)
    }

    pub(super) fn log_foreign_seeds(&self) {
        let seeds: Vec<_> = self
            .iter_foreign_seeds()
            .map(|(address, _)| address)
            .collect();
        match self.iter_foreign_seeds().any(|(_, seed)| seed.has_next_key) {
            true => tracing::error!(
                ?seeds,
                "this node cannot read the heartbeats of members in site.seeds, which have a later site key, so it takes no traffic; copy the site's current keyring here and restart it"
            ),
            false => tracing::error!(
                ?seeds,
                "this node cannot read the heartbeats of members in site.seeds, so it takes no traffic while they run; compare their keyring with this node's, and restart the side that lacks the current one with it"
            ),
        }
    }

    pub(super) fn answer_rejections(&mut self) {
        (self.rejections.same_key_ticks)
            .retain(|_, tick| self.tick_count < *tick + FOREIGN_SEED_TICKS);
        for address in std::mem::take(&mut self.rejections.senders) {
            if !self.is_heard_at(address) && !self.has_foreign_keys() {
                self.requests.entry(address).or_default().includes_discovery = true;
            }
        }
    }

    /// By how many the seeds that send only unreadable datagrams outnumber the members that are heard,
    /// or that have lately shown that they have the local key.
    pub(super) fn count_excess_foreign_seeds(&self) -> usize {
        let heard = self.peers.values().filter(|peer| peer.is_heard());
        let unheard =
            (self.rejections.same_key_ticks.keys()).filter(|&&address| !self.is_heard_at(address));
        (self.iter_foreign_seeds().count()).saturating_sub(heard.count() + unheard.count())
    }

    fn iter_foreign_seeds(&self) -> impl Iterator<Item = (&SocketAddr, &ForeignSeed)> {
        self.rejections.seeds.iter().filter(|&(&address, seed)| {
            (seed.has_next_key && self.has_foreign_keys()
                || self.tick_count < seed.tick + FOREIGN_SEED_TICKS)
                && !self.is_heard_at(address)
        })
    }

    pub(super) fn has_foreign_keys(&self) -> bool {
        self.join_error == Some(JoinError::ForeignSiteKeys)
    }

    fn is_heard_at(&self, address: SocketAddr) -> bool {
        self.peers.get(&address).is_some_and(Peer::is_heard)
    }
}
