//! Finds the owner of a connection whose ID names a node that no longer knows it.
//!
//! A lookup first asks the workers that are likely to know: the ID's issuer, and the key's registry
//! worker, with which owners register. Asking every node is the last resort, and is rate-limited.
//! The registry is only a cache of redirects, so losing it costs time, never a connection.

mod backlog;
mod failures;
mod message;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_peer::{Priority, Route};
use quic_handoff_types::{ConnectionKey, Instant, Random, ServerId, WorkerId, timing};
use rand::RngExt;

use crate::context::{Context, Shared};
use crate::host::LocatorHost;
use crate::redirect::{Redirect, Redirects};
use backlog::Backlog;
use failures::Failures;
pub(crate) use message::answer_query;
pub use message::encode_registrations;
use message::{
    HEADER_SIZE, count_query_keys, decode_answer, encode_queries, encode_query, pass_query_on,
};

/// The most keys that are looked up at once. Keys that have probably ended get half of that.
const MAX_PENDING_COUNT: usize = 32_768;
/// The wait after a key's first query, unless the site's retry timeout is longer. It doubles after each one.
const FIRST_QUERY_TIMEOUT: Duration = Duration::from_millis(5);
/// In a site with more nodes, every broadcast for a packet counts as [`Search::is_unlikely`], so a
/// lookup's cost does not grow with the site.
const MAX_BROADCAST_NODE_COUNT: usize = 32;
const MAX_QUERY_COUNT: u8 = 7;
/// A reachable owner has answered before this query.
const OVERDUE_QUERY_COUNT: u8 = 5;
/// Keys are random, so this many are a sample. One ID stands for all others of its issuer.
const MAX_OVERDUE_ID_COUNT: usize = 16;
/// The time after which a lookup fails even if the rate limit has delayed its queries.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between rounds of queries, in which new keys accumulate.
const MIN_ROUND_INTERVAL: Duration = QUERY_INTERVAL.saturating_mul(10);
/// The rate limit: each query message delays the next round by this much.
const QUERY_INTERVAL: Duration = Duration::from_micros(50);
/// The whole site's rate limit for the broadcasts of [`Search::is_unlikely`]: each worker waits this
/// long for each of its messages, times the number of workers in the site.
const SITE_QUERY_INTERVAL: Duration = Duration::from_micros(250);
/// Keys whose earlier lookup failed repeat their queries together, at multiples of this time.
const FAILED_KEY_INTERVAL_MICROS: u64 = 300_000;

/// Where a lookup expects to find the owner.
#[derive(Clone, Copy, Debug, Default)]
pub struct Search {
    /// The workers to ask before the whole site.
    pub first_workers: [Option<WorkerId>; 2],
    /// Whether the connection is unlikely to have left the ID's issuer, which has not drained. All
    /// workers of the site then share one rate limit for asking every node.
    pub is_unlikely: bool,
    /// The issuer and the serial of the ID.
    pub id: Option<(WorkerId, u32)>,
    /// Whether the packet was answered with a stateless reset. It is then not lost if no owner answers.
    pub is_reset: bool,
}

impl Search {
    /// The search that checks a stateless reset. That rests on the ID's serial, which another process
    /// of the same node may have issued to a live connection.
    pub fn after_reset(self) -> Self {
        Self {
            first_workers: self.first_workers,
            is_unlikely: true,
            id: None,
            is_reset: true,
        }
    }
}

/// A live node of the site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// The node's server ID.
    pub server_id: ServerId,
    /// The number of its workers.
    pub worker_count: u8,
}

struct Lookup {
    /// Whether a packet has arrived since the previous lookup of the key failed.
    has_new_packet: bool,
    /// Whether the key's previous lookup has failed, or this one has had no answer for [`timing::MAX_STALL`].
    is_late: bool,
    search: Search,
    query_count: u8,
    expires_at: Instant,
    due_at: Instant,
    /// The highest-epoch answer from a worker that is not the owner. It can be stale, so it is used
    /// only if the owner does not answer the same query.
    hint: Option<Redirect>,
}

/// The unfinished lookups of one worker.
pub(crate) struct Lookups<P> {
    members: Vec<Member>,
    pending: BTreeMap<ConnectionKey, Lookup>,
    /// The pending keys by `due_at`. That is 0 for a new key, so it precedes all repetitions.
    schedule: BTreeSet<(Instant, ConnectionKey)>,
    failures: Failures,
    backlog: Backlog<P>,
    /// A node has joined or returned since the keys of `backlog` were looked up.
    has_new_member: bool,
    /// The pending keys of [`Search::is_unlikely`] that wait for a round.
    unlikely_keys: BTreeSet<ConnectionKey>,
    last_unlikely_key: ConnectionKey,
    next_unlikely_round_at: Instant,
    next_round_at: Instant,
}

impl<P> Lookups<P> {
    pub fn new() -> Self {
        Self {
            members: Vec::new(),
            pending: BTreeMap::new(),
            schedule: BTreeSet::new(),
            failures: Failures::default(),
            backlog: Backlog::new(),
            has_new_member: false,
            unlikely_keys: BTreeSet::new(),
            last_unlikely_key: ConnectionKey::from_bits(0),
            next_unlikely_round_at: Instant::default(),
            next_round_at: Instant::default(),
        }
    }

    /// Replaces the member table, and drops the redirects to nodes that have left.
    pub fn set_members(&mut self, members: &[Member], redirects: &mut Redirects) {
        let previous = std::mem::replace(&mut self.members, members.to_vec());
        self.members.sort_unstable_by_key(|member| member.server_id);
        let is_new = |member: &Member| {
            let position = previous.binary_search_by_key(&member.server_id, |old| old.server_id);
            position.is_err()
        };
        if self.members.iter().any(is_new) {
            self.restart_queries();
        }
        for member in members {
            redirects.allow_owner(member.server_id);
        }
        for member in previous {
            if !self.is_member(member.server_id) {
                redirects.remove_owner(member.server_id);
            }
        }
    }

    /// A node that returns from a pause may own a key whose last query has already been sent.
    pub fn restart_queries(&mut self) {
        self.schedule.clear();
        self.failures.end_backoffs();
        self.has_new_member = true;
        for (&key, lookup) in &mut self.pending {
            (lookup.query_count, lookup.due_at) = (0, Instant::default());
            self.schedule.insert((lookup.due_at, key));
        }
    }

    fn is_member(&self, server_id: ServerId) -> bool {
        self.members
            .binary_search_by_key(&server_id, |member| member.server_id)
            .is_ok()
    }

    pub fn list_overdue_ids(&self) -> Vec<(WorkerId, u32)> {
        let overdue = self.pending.iter().filter(|(key, lookup)| {
            lookup.query_count >= OVERDUE_QUERY_COUNT || self.failures.contains(**key)
        });
        let ids = overdue.filter_map(|(_, lookup)| lookup.search.id);
        ids.take(MAX_OVERDUE_ID_COUNT).collect()
    }

    pub fn count_entries(&self) -> usize {
        self.pending.len()
    }

    /// Whether no packet waits for an answer. The lookup of a message's recipient holds none, and
    /// one that waits for the end of a backoff has already failed twice.
    pub fn is_empty(&self) -> bool {
        let is_backed_off = |it: &Lookup| it.query_count == 0 && it.due_at > Instant::default();
        (self.pending.values()).all(|it| !it.has_new_packet || is_backed_off(it))
    }

    pub fn are_all_late(&self) -> bool {
        (self.pending.values()).all(|it| !it.has_new_packet || it.is_late)
    }

    pub fn has_packets(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub fn take_packets(&mut self) -> Vec<P> {
        (self.pending.values_mut()).for_each(|it| it.has_new_packet = false);
        std::mem::replace(&mut self.backlog, Backlog::new()).into_packets()
    }

    pub fn next_timeout(&self) -> Instant {
        if self.has_new_member {
            return Instant::default();
        }
        self.compute_round_time().min(self.backlog.next_timeout())
    }

    fn compute_round_time(&self) -> Instant {
        let unlikely = (!self.unlikely_keys.is_empty()).then_some(self.next_unlikely_round_at);
        let due_times = self
            .schedule
            .first()
            .map(|first| first.0)
            .into_iter()
            .chain(unlikely);
        (due_times.min()).map_or(Instant::NEVER, |due_at| due_at.max(self.next_round_at))
    }

    /// Holds `packet`, which has `size` bytes, until the owner of `key` is found.
    pub fn hold(
        &mut self,
        now: Instant,
        (key, search): (ConnectionKey, Search),
        (packet, size): (P, usize),
        shared: &mut Shared,
    ) {
        let has_failed = self.failures.contains(key);
        // A failed lookup has confirmed the reset.
        if search.is_reset && has_failed {
            return;
        }
        let Shared {
            config, statistics, ..
        } = shared;
        statistics.dropped_packet_count +=
            (self.backlog).insert(now, (key, search), (packet, size), has_failed, config);
        statistics.lookup_count += u64::from(self.add_lookup(now, key, search));
        if let Some(lookup) = self.pending.get_mut(&key) {
            (lookup.search, lookup.has_new_packet) = (search, true);
        }
    }

    /// Looks up `key` without a packet, unless it has a backoff. Returns whether that started a lookup.
    pub fn start_lookup(&mut self, now: Instant, key: ConnectionKey, search: Search) -> bool {
        self.failures.get_backoff_end(now, key).is_none() && self.add_lookup(now, key, search)
    }

    fn add_lookup(&mut self, now: Instant, key: ConnectionKey, search: Search) -> bool {
        let max_count = match search.is_reset || self.failures.contains(key) {
            true => MAX_PENDING_COUNT / 2,
            false => MAX_PENDING_COUNT,
        };
        if self.pending.len() >= max_count || self.pending.contains_key(&key) {
            return false;
        }
        let due_at = self.failures.get_backoff_end(now, key).unwrap_or_default();
        self.schedule.insert((due_at, key));
        let lookup = Lookup {
            has_new_packet: false,
            is_late: self.failures.contains(key),
            search,
            query_count: 0,
            expires_at: now.max(due_at) + LOOKUP_TIMEOUT,
            due_at,
            hint: None,
        };
        self.pending.insert(key, lookup);
        true
    }

    /// Sends one round of queries, if it is due.
    pub fn poll<H: LocatorHost<Packet = P>>(
        &mut self,
        context: &mut Context<'_, H>,
        retry_timeout: Duration,
        random: &mut Random,
    ) {
        let now = context.now;
        context.shared.statistics.dropped_packet_count += self.backlog.remove_expired(now);
        if std::mem::take(&mut self.has_new_member) {
            // The other half of the lookups stays free for new packets.
            for (key, search) in self
                .backlog
                .list_searches()
                .into_iter()
                .take(MAX_PENDING_COUNT / 2)
            {
                self.start_lookup(now, key, search);
            }
        }
        if now < self.compute_round_time() {
            return;
        }
        // Keys accumulate meanwhile, so a later round needs no more messages.
        if !context.host.take_tokens(Priority::Query, 0) {
            self.next_round_at = now + FIRST_QUERY_TIMEOUT;
            return;
        }
        self.failures.remove_expired(now);
        let max_key_count = count_query_keys(context.shared.max_message_size);
        let mut keys_by_route = BTreeMap::<u8, Vec<_>>::new();
        let mut keys_by_worker = BTreeMap::<_, Vec<_>>::new();
        let mut key_count = 0;
        while key_count < max_key_count
            && let Some(&(due_at, key)) = self.schedule.first()
            && due_at <= now
        {
            let Some((query_count, search)) = self.schedule_query(context, key, retry_timeout)
            else {
                continue;
            };
            let route = self.select_route(now, key, query_count).to_byte();
            let first_workers = search.first_workers.into_iter().flatten();
            for worker in first_workers.clone() {
                keys_by_worker.entry((worker, route)).or_default().push(key);
            }
            let is_first_query = query_count == 1 && first_workers.count() > 0;
            let is_site_large = self.members.len() > MAX_BROADCAST_NODE_COUNT;
            if search.is_unlikely || is_site_large && search.id.is_some() && !is_first_query {
                self.queue_unlikely(now, key, random);
            } else if !is_first_query {
                keys_by_route.entry(route).or_default().push(key);
            }
            key_count += 1;
        }
        for (&(worker, route), keys) in &keys_by_worker {
            let route = Route::from_byte(route);
            (context.host).send_message(worker, route, &encode_query(keys, route));
        }
        let mut message_count = keys_by_worker.len() as u32
            + (keys_by_route.iter())
                .map(|(&route_byte, keys)| self.send_queries(context, keys, route_byte))
                .sum::<u32>();
        self.next_round_at = now + MIN_ROUND_INTERVAL.max(QUERY_INTERVAL * message_count);
        if now >= self.next_unlikely_round_at && !self.unlikely_keys.is_empty() {
            message_count += self.send_unlikely_round(context, max_key_count);
        }
        context.host.take_tokens(Priority::Query, message_count);
    }

    /// After a crash every worker has such keys at once, so even its first round must wait its turn.
    fn queue_unlikely(&mut self, now: Instant, key: ConnectionKey, random: &mut Random) {
        if self.unlikely_keys.is_empty() && self.next_unlikely_round_at <= now {
            let period = self.compute_unlikely_delay(self.members.len() as u32);
            self.next_unlikely_round_at = now + period.mul_f64(random.random());
        }
        self.unlikely_keys.insert(key);
    }

    /// Asks every node for the keys after the previous round's. Returns the message count.
    fn send_unlikely_round<H: LocatorHost>(
        &mut self,
        context: &mut Context<'_, H>,
        max_key_count: usize,
    ) -> u32 {
        let later = self.unlikely_keys.range(self.last_unlikely_key..);
        let earlier = self.unlikely_keys.range(..self.last_unlikely_key);
        let keys: Vec<_> = later.chain(earlier).take(max_key_count).copied().collect();
        for key in &keys {
            self.unlikely_keys.remove(key);
            self.last_unlikely_key = *key;
        }
        let query_count = self.pending[&keys[0]].query_count;
        let route = self.select_route(context.now, keys[0], query_count);
        let message_count = self.send_queries(context, &keys, route.to_byte());
        self.next_unlikely_round_at = context.now + self.compute_unlikely_delay(message_count);
        message_count
    }

    fn compute_unlikely_delay(&self, message_count: u32) -> Duration {
        let workers = self.members.iter().map(|it| u32::from(it.worker_count));
        SITE_QUERY_INTERVAL * message_count * workers.sum::<u32>()
    }

    /// Every second query from the third is relayed, each through the next relay.
    fn select_route(&self, now: Instant, key: ConnectionKey, query_count: u8) -> Route {
        if query_count < 3 || query_count.is_multiple_of(2) {
            Route::Direct
        } else if self.failures.contains(key) {
            // These keys share their messages, and their lookups try every relay in turn.
            Route::Relayed((now.as_micros() / (2 * FAILED_KEY_INTERVAL_MICROS)) as u32)
        } else {
            Route::Relayed(u32::from(query_count - 3) / 2)
        }
    }

    /// Ends the lookup of `key`, or schedules its next query and returns the number of this one
    /// and whom to ask.
    fn schedule_query<H: LocatorHost<Packet = P>>(
        &mut self,
        context: &mut Context<'_, H>,
        key: ConnectionKey,
        retry_timeout: Duration,
    ) -> Option<(u8, Search)> {
        let now = context.now;
        if context.host.find_local_epoch(key).is_some() {
            self.finish(context, key, Some(context.shared.local));
            return None;
        }
        let lookup = self
            .pending
            .get_mut(&key)
            .expect("a scheduled key is pending");
        if let Some(hint) = lookup.hint {
            context.shared.cache.redirects.insert(now, key, hint);
        }
        let owner = context
            .shared
            .cache
            .redirects
            .get(now, key)
            .map(|redirect| redirect.owner);
        if owner.is_some() || lookup.query_count == MAX_QUERY_COUNT || now >= lookup.expires_at {
            self.finish(context, key, owner);
            return None;
        }
        self.schedule.remove(&(lookup.due_at, key));
        lookup.due_at = if self.failures.contains(key) {
            Instant::from_micros(
                (now + FIRST_QUERY_TIMEOUT)
                    .as_micros()
                    .next_multiple_of(FAILED_KEY_INTERVAL_MICROS),
            )
        } else {
            now + (FIRST_QUERY_TIMEOUT * (1 << lookup.query_count)).max(retry_timeout)
        };
        lookup.query_count += 1;
        lookup.is_late |= now + LOOKUP_TIMEOUT >= lookup.expires_at + timing::MAX_STALL;
        self.schedule.insert((lookup.due_at, key));
        Some((lookup.query_count, lookup.search))
    }

    /// Forwards the packets of `key` to `owner`. If there is none, they wait for a later lookup.
    fn finish<H: LocatorHost<Packet = P>>(
        &mut self,
        context: &mut Context<'_, H>,
        key: ConnectionKey,
        owner: Option<WorkerId>,
    ) {
        let lookup = self.pending.remove(&key);
        if let Some(lookup) = &lookup {
            self.schedule.remove(&(lookup.due_at, key));
            self.unlikely_keys.remove(&key);
        }
        if let Some(owner) = owner {
            self.failures.remove(key);
            for packet in self.backlog.take_packets(key) {
                context.host.forward_packet(key, owner, packet);
            }
        } else if let Some(lookup) = lookup {
            self.failures.insert(context.now, key);
            self.backlog.record_failure(key);
            context.shared.statistics.failed_lookup_count += u64::from(!lookup.search.is_reset);
        }
    }

    /// Asks the default worker of each key on each node. Returns the message count.
    fn send_queries<H: LocatorHost>(
        &self,
        context: &mut Context<'_, H>,
        keys: &[ConnectionKey],
        route_byte: u8,
    ) -> u32 {
        let mut message_count = 0;
        // Nodes with the same worker count get the same messages.
        let mut messages_by_worker_count = BTreeMap::new();
        for member in &self.members {
            let messages = messages_by_worker_count
                .entry(member.worker_count)
                .or_insert_with(|| encode_queries(keys, member.worker_count, route_byte));
            for (index, message) in messages {
                let worker = WorkerId {
                    server_id: member.server_id,
                    index: *index,
                };
                if worker != context.shared.local {
                    context
                        .host
                        .send_message(worker, Route::from_byte(route_byte), message);
                    message_count += 1;
                } else {
                    pass_query_on(context, worker, route_byte, &message[HEADER_SIZE..]);
                }
            }
        }
        message_count
    }

    pub fn handle_answer<H: LocatorHost<Packet = P>>(
        &mut self,
        context: &mut Context<'_, H>,
        origin: WorkerId,
        body: &[u8],
    ) -> Option<()> {
        let (entries, is_registration) = decode_answer(body)?;
        for (key, redirect) in entries {
            let is_hint_usable = redirect.owner != context.shared.local
                && self.is_member(redirect.owner.server_id)
                && !(context.shared.cache.redirects).is_outdated(context.now, key, redirect.epoch);
            let redirects = &mut context.shared.cache.redirects;
            let lookup = self.pending.get_mut(&key);
            if redirect.owner == origin {
                if is_registration
                    || lookup.is_some()
                    || self.backlog.contains(key)
                    || redirects.get(context.now, key).is_some()
                {
                    redirects.insert(context.now, key, redirect);
                    self.finish(context, key, Some(origin));
                }
            } else if is_hint_usable
                && (lookup.as_ref())
                    .is_some_and(|it| it.search.first_workers.contains(&Some(origin)))
            {
                // The owner has not been asked. If it has changed, the former one has a redirect.
                redirects.insert(context.now, key, redirect);
                self.finish(context, key, Some(redirect.owner));
            } else if let Some(lookup) = lookup
                && is_hint_usable
                && lookup.hint.is_none_or(|hint| hint.epoch < redirect.epoch)
            {
                lookup.hint = Some(redirect);
            }
        }
        Some(())
    }
}
