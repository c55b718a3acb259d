//! The entry point of the crate.

use std::sync::Arc;
use std::time::Duration;

use quic_handoff_peer::Kind;
use quic_handoff_routing::{DecodedId, MemberState, MemberTable};
use quic_handoff_types::{ConnectionKey, Instant, Random, WorkerId};

use crate::cache::OwnerCache;
use crate::config::LocatorConfig;
use crate::context::{Context, LookupStatistics, Shared};
use crate::host::LocatorHost;
use crate::lookup::{Lookups, Member, Search, answer_query};
use crate::redirect::{Redirect, Redirects};
use crate::registry::Registrations;
use crate::worker_index::{IndexEntries, WorkerIndex};

/// One worker's redirects, registrations and lookups. `P` is a client packet that waits for a lookup.
pub struct OwnerLocator<P> {
    shared: Shared,
    lookups: Lookups<P>,
    registrations: Registrations,
}

impl<P> OwnerLocator<P> {
    /// Creates the locator of the worker `local`, which sends messages of up to `max_message_size` bytes.
    pub fn new(
        local: WorkerId,
        worker_count: u8,
        max_message_size: usize,
        config: LocatorConfig,
    ) -> Self {
        let cache = OwnerCache {
            redirects: Redirects::new(config.redirect_lifetime),
            index: IndexEntries::new(WorkerIndex::default(), local.index, worker_count),
        };
        let statistics = LookupStatistics::default();
        Self {
            shared: Shared {
                local,
                max_message_size,
                config,
                cache,
                statistics,
            },
            lookups: Lookups::new(),
            registrations: Registrations::default(),
        }
    }

    /// Makes a new locator use the same `index` as the other workers of its node.
    pub fn share_index(&mut self, index: WorkerIndex) {
        self.shared.cache.index.index = index;
    }

    /// Follows the site's `table`.
    pub fn set_table(&mut self, now: Instant, table: Arc<MemberTable>) {
        // A drained node can be stopped at any moment, so no redirect may name it.
        let nodes = (table.nodes().iter()).filter(|node| node.state != MemberState::Drained);
        let members = nodes.map(|node| Member {
            server_id: node.server_id,
            worker_count: node.endpoint.worker_count,
        });
        self.set_members(&members.collect::<Vec<_>>());
        self.registrations.set_members(now, table);
    }

    /// Registers the connection `key`, which has been activated here at `epoch`, for as long as
    /// [`LocatorHost::may_use_old_id`].
    pub fn register_connection(&mut self, now: Instant, key: ConnectionKey, epoch: u64) {
        self.registrations.schedule(now, key, epoch);
    }

    /// Whom to ask for the owner of a packet with `id`, which `may_have_returned` to this worker.
    pub fn plan_search(&self, id: &DecodedId, may_have_returned: bool) -> Search {
        (self.registrations).plan_search(self.shared.local, id, may_have_returned)
    }

    /// Sets the live nodes that lookups ask, including this one.
    pub fn set_members(&mut self, members: &[Member]) {
        self.lookups
            .set_members(members, &mut self.shared.cache.redirects);
    }

    /// Repeats the pending and the failed lookups, because another process has a member's server ID.
    pub fn restart_lookups(&mut self) {
        self.lookups.restart_queries();
    }

    /// What handoffs update.
    pub fn cache_mut(&mut self) -> &mut OwnerCache {
        &mut self.shared.cache
    }

    /// Where to forward a packet for a connection that is not on this worker.
    #[inline]
    pub fn get_redirect(&self, now: Instant, key: ConnectionKey) -> Option<Redirect> {
        self.shared.cache.get_redirect(now, key)
    }

    /// The worker of [`Self::get_redirect`].
    pub fn get_owner(&self, now: Instant, key: ConnectionKey) -> Option<WorkerId> {
        Some(self.get_redirect(now, key)?.owner)
    }

    /// Drops a redirect that is stale, as a packet with many hops shows. No lookup then accepts an older one.
    pub fn forget_redirect(&mut self, key: ConnectionKey) {
        self.shared.cache.redirects.forget_owner(key);
    }

    /// Holds a `packet` of `size` bytes, and asks the workers of `search` who owns `key`. The packet
    /// returns through [`LocatorHost::forward_packet`], unless it exceeds
    /// [`LocatorConfig::packet_lifetime`] or [`LocatorConfig::max_lookup_bytes`] before an owner answers.
    pub fn hold_packet(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        search: Search,
        packet: P,
        size: usize,
    ) {
        self.lookups
            .hold(now, (key, search), (packet, size), &mut self.shared);
    }

    /// Asks the site who owns `key`. [`Self::get_redirect`] then has the answer.
    pub fn start_lookup(&mut self, now: Instant, key: ConnectionKey) {
        let is_new = self.lookups.start_lookup(now, key, Search::default());
        self.shared.statistics.lookup_count += u64::from(is_new);
    }

    /// Whether a packet is held for a lookup, also for one that has failed.
    pub fn has_lookup_packets(&self) -> bool {
        self.lookups.has_packets()
    }

    /// Removes those packets, so that another node can hold them. Each connection's are in order of
    /// arrival. Packets that were answered with a stateless reset are discarded.
    pub fn take_lookup_packets(&mut self) -> Vec<P> {
        self.lookups.take_packets()
    }

    /// The [`Search::id`] of some lookups that have long found no owner.
    pub fn list_unresolved_ids(&self) -> Vec<(WorkerId, u32)> {
        self.lookups.list_overdue_ids()
    }

    /// Whether no packet waits for an answer that is still likely to come.
    pub fn are_all_lookups_late(&self) -> bool {
        self.lookups.are_all_late()
    }

    /// Whether no packet waits for an answer.
    pub fn is_idle(&self) -> bool {
        self.lookups.is_empty()
    }

    /// Handles the `body` of a [`Kind::Query`] or [`Kind::Answer`]. Returns `None` if it is malformed.
    pub fn handle_message(
        &mut self,
        now: Instant,
        origin: WorkerId,
        kind: Kind,
        body: &[u8],
        host: &mut impl LocatorHost<Packet = P>,
    ) -> Option<()> {
        let shared = &mut self.shared;
        let context = &mut Context { now, host, shared };
        match kind {
            Kind::Query => answer_query(context, origin, body),
            Kind::Answer => self.lookups.handle_answer(context, origin, body),
            Kind::Sealed => None,
        }
    }

    /// Sends the queries that are due, and frees what has expired. `retry_timeout` is the site's.
    pub fn poll(
        &mut self,
        now: Instant,
        retry_timeout: Duration,
        random: &mut Random,
        host: &mut impl LocatorHost<Packet = P>,
    ) {
        let shared = &mut self.shared;
        self.lookups
            .poll(&mut Context { now, host, shared }, retry_timeout, random);
        let OwnerCache { redirects, index } = &mut self.shared.cache;
        redirects.poll(now);
        index.poll(now, |key| {
            host.find_local_epoch(key).is_some() || redirects.get(now, key).is_some()
        });
    }

    /// Sends the registrations that are due. They are apart from [`Self::poll`], which precedes client packets.
    pub fn poll_registrations(&mut self, now: Instant, host: &mut impl LocatorHost) {
        let shared = &mut self.shared;
        self.registrations.poll(&mut Context { now, host, shared });
    }

    /// When [`Self::poll_registrations`] has work.
    #[inline]
    pub fn next_registration_time(&self) -> Instant {
        self.registrations.next_timeout()
    }

    /// When [`Self::poll`] has work. It can be in the past.
    #[inline]
    pub fn next_timeout(&self) -> Instant {
        let OwnerCache { redirects, index } = &self.shared.cache;
        (self.lookups.next_timeout())
            .min(index.next_timeout())
            .min(redirects.next_timeout())
    }

    /// Counters since the worker started.
    pub fn statistics(&self) -> LookupStatistics {
        self.shared.statistics
    }

    /// The redirects in memory, expired ones included.
    pub fn count_redirects(&self) -> usize {
        self.shared.cache.redirects.count_entries()
    }

    /// The lookups that wait for an answer.
    pub fn count_lookups(&self) -> usize {
        self.lookups.count_entries()
    }
}
