//! Recognizes a node that has started with other site keys than its seeds.
//!
//! Neither side can read the other's heartbeats, so that node would form a site of its own. A member
//! therefore answers an unreadable datagram with a discovery message, which the sender cannot read either.
//! A node that is withheld for this reason stops both, so that it withholds no later newcomer in turn.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use super::fitness::Unfitness;
use super::{Membership, Peer};
use crate::OpenError;

/// The senders are not authenticated, so this bounds the reflected traffic.
const MAX_ANSWERS_PER_TICK: usize = 8;
/// How long a seed counts as foreign after its latest unreadable datagram, unless the node is withheld by then.
const FOREIGN_SEED_TICKS: u64 = 30;
/// Until it hears a restarted member, a seed addresses the earlier process. That is unreadable too.
const CONTACT_TICKS: u64 = 3;

#[derive(Default)]
pub(super) struct Rejections {
    /// The tick of each seed's latest unreadable datagram.
    seed_ticks: BTreeMap<SocketAddr, u64>,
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
        if self.tick_count >= CONTACT_TICKS && self.seeds.contains(&source) {
            self.rejections.seed_ticks.insert(source, self.tick_count);
        }
        if self.rejections.senders.len() < MAX_ANSWERS_PER_TICK {
            self.rejections.senders.insert(source);
        }
    }

    /// Makes a withheld node try its new keyring on the seeds once.
    pub(super) fn retry_foreign_seeds(&mut self) {
        if self.has_foreign_keys() {
            for &seed in &self.seeds {
                self.requests.entry(seed).or_default().includes_discovery = true;
            }
        }
    }

    pub(super) fn answer_rejections(&mut self) {
        for address in std::mem::take(&mut self.rejections.senders) {
            if !self.is_heard_at(address) && !self.has_foreign_keys() {
                self.requests.entry(address).or_default().includes_discovery = true;
            }
        }
    }

    /// By how many the seeds that send only unreadable datagrams outnumber the members that are heard.
    pub(super) fn count_excess_foreign_seeds(&self) -> usize {
        let foreign = self.rejections.seed_ticks.iter().filter(|&(&seed, &tick)| {
            (self.has_foreign_keys() || self.tick_count < tick + FOREIGN_SEED_TICKS)
                && !self.is_heard_at(seed)
        });
        let heard = self.peers.values().filter(|peer| peer.is_heard());
        foreign.count().saturating_sub(heard.count())
    }

    pub(super) fn has_foreign_keys(&self) -> bool {
        self.unfitness == Some(Unfitness::ForeignSiteKeys)
    }

    fn is_heard_at(&self, address: SocketAddr) -> bool {
        self.peers.get(&address).is_some_and(Peer::is_heard)
    }
}
