//! A node's proof that it is not evicted yet.
//!
//! The leader evicts a node no earlier than its eviction timeout after its latest request, and only while
//! few nodes are silent. So a node is safe for that long after a request that the leader has answered,
//! or after so many nodes have confirmed that they reach no leader either that it evicts nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_routing::{Endpoint, Incarnation};
use quic_handoff_types::{Instant, timing};

use crate::leader::count_ticks;
use crate::message::{Body, Outbox};
use crate::state::State;
use crate::{Member, TICK};

/// How long a copy of the registry counts as current after the leader has confirmed it.
const COPY_LIFETIME: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(20);
/// The longest time between two requests of a node.
const MAX_RENEWAL_INTERVAL: Duration = COPY_LIFETIME.checked_div(4).unwrap();
/// The most outage queries in one tick.
const MAX_QUERY_COUNT: usize = 4;

/// What a node's workers must know about its lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    /// From this time on the node may be evicted, and must run no group.
    pub end: Instant,
    /// From this time on, a node that the local copy lacks may take groups.
    pub copy_end: Instant,
}

impl Lease {
    /// The lease of a node that only a proof evicts.
    pub const UNLIMITED: Self = Self {
        end: Instant::NEVER,
        copy_end: Instant::NEVER,
    };
}

/// The most silent nodes, of `node_count`, beside which silence evicts one.
pub(crate) fn compute_silence_limit(node_count: usize) -> usize {
    (node_count / 3).max(1)
}

/// The age of its lease from which a node sends and confirms outage queries.
pub(crate) fn compute_outage_delay(eviction_timeout: Duration) -> Duration {
    eviction_timeout / 2
}

/// The time between a node's requests. The leader learns of each lease with the next request, and two
/// lost ones must not look like an outage.
pub(crate) fn compute_renewal_interval(eviction_timeout: Option<Duration>) -> Duration {
    let interval = eviction_timeout.map(|it| compute_outage_delay(it) / 5);
    (interval.unwrap_or(Duration::MAX)).clamp(TICK, MAX_RENEWAL_INTERVAL)
}

/// Allows for clocks whose rates differ by a tenth.
fn shorten(duration: Duration) -> Duration {
    duration - duration / 10
}

pub(crate) struct LeaseTimer {
    /// The start of the latest lease from a leader.
    pub granted_at: Option<Instant>,
    /// When the copy first listed the local process.
    registered_at: Option<Instant>,
    /// No leader can have heard of the local eviction timeout before this time.
    pub start_time: Instant,
    /// The send time of the latest outage query that each node has confirmed.
    confirmations: BTreeMap<Incarnation, Instant>,
    /// The start of the latest lease from those.
    outage_lease_start: Instant,
    /// The latest time at which the local replica, which no eviction can bypass, had agreed to none.
    pub veto_time: Instant,
    /// When the local node last confirmed an outage.
    pub confirmed_at: Option<Instant>,
    latest_queried: Incarnation,
}

impl LeaseTimer {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            granted_at: None,
            registered_at: None,
            start_time: now,
            confirmations: BTreeMap::new(),
            outage_lease_start: Instant::default(),
            veto_time: Instant::default(),
            confirmed_at: None,
            latest_queried: Incarnation::UNKNOWN,
        }
    }

    pub(crate) fn record_grant(&mut self, now: Instant, start: Instant, is_registered: bool) {
        self.granted_at = self.granted_at.max(Some(start));
        self.registered_at = is_registered.then(|| self.registered_at.unwrap_or(now));
        self.confirmations.clear();
    }

    pub(crate) fn compute_age(&self, now: Instant) -> Duration {
        now - self.granted_at.unwrap_or_default().max(self.start_time)
    }

    pub(crate) fn is_copy_current(&self, now: Instant) -> bool {
        (self.granted_at).is_some_and(|start| now < start + COPY_LIFETIME)
    }

    /// Whether each copy that lacks the local process has passed its [`Lease::copy_end`].
    pub(crate) fn have_earlier_copies_expired(&self, now: Instant) -> bool {
        (self.registered_at).is_some_and(|time| now >= time + COPY_LIFETIME)
    }

    pub(crate) fn get_lease(&self, eviction_timeout: Duration) -> Lease {
        let start = (self.granted_at.unwrap_or_default()).max(self.start_time);
        Lease {
            end: start.max(self.outage_lease_start).max(self.veto_time) + shorten(eviction_timeout),
            copy_end: (self.granted_at).map_or(Instant::default(), |it| {
                it.max(self.veto_time) + shorten(COPY_LIFETIME)
            }),
        }
    }

    pub(crate) fn is_in_outage(&self, now: Instant, eviction_timeout: Duration) -> bool {
        self.compute_age(now) >= compute_outage_delay(eviction_timeout)
    }

    /// Queries the next of `nodes`, at twice the rate that `required_count` confirmations need before the lease ends.
    pub(crate) fn send_queries(
        &mut self,
        now: Instant,
        eviction_timeout: Duration,
        required_count: usize,
        nodes: &[&Member],
        outbox: &mut Outbox,
    ) {
        let remaining = shorten(eviction_timeout) - compute_outage_delay(eviction_timeout);
        let count = (2 * required_count).div_ceil(count_ticks(remaining).max(1) as usize);
        let mut endpoints: Vec<Endpoint> = nodes.iter().map(|it| it.endpoint).collect();
        endpoints.sort_by_key(|it| (it.incarnation <= self.latest_queried, it.incarnation));
        for endpoint in endpoints.into_iter().take(count.min(MAX_QUERY_COUNT)) {
            self.latest_queried = endpoint.incarnation;
            outbox.push((endpoint, Body::OutageQuery(now.as_micros())));
        }
    }

    /// Records that `node` had no leader after `query_time`.
    pub(crate) fn record_confirmation(
        &mut self,
        node: Incarnation,
        query_time: Instant,
        required_count: usize,
        copy: &State,
    ) {
        let time = self.confirmations.entry(node).or_default();
        *time = query_time.max(*time);
        // The leader counts no other process as silent.
        self.confirmations.retain(|incarnation, _| {
            let process = copy.processes().get(incarnation);
            process.is_some_and(|it| it.is_active())
        });
        let mut times: Vec<_> = self.confirmations.values().copied().collect();
        if let Some(index) = times.len().checked_sub(required_count.max(1)) {
            let start = *times.select_nth_unstable(index).1;
            self.outage_lease_start = self.outage_lease_start.max(start);
        }
    }
}
