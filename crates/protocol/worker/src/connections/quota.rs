//! The quantities that admission limits: half-open connections, connections of the node and of
//! each client address, and the rate of handshakes.

use std::collections::hash_map::{Entry, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use quic_handoff_types::{ChunkedVec, Instant, NodeLoad};
use quic_handoff_worker_messages::{Counters, WorkerLimits};

use super::Slot;

const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(60);
/// One address may be a carrier's NAT or a proxy, so it may fill this part of a limit. The rest is
/// reserved for the addresses that have less than [`WorkerLimits::ADDRESS_SHARE`].
const UNRESERVED_FRACTION: f64 = 0.8;

/// The connections of each client address, over all workers of a node. It is in independently
/// locked shards, so that a descheduled worker blocks few others. Clients choose their addresses,
/// so the hashes are keyed.
#[derive(Default)]
pub(crate) struct AddressCounts {
    /// All connections, including those that are charged to no address.
    total_count: AtomicUsize,
    /// Those that no handoff has suspended. A connection that moves between two workers counts twice
    /// in `total_count`, and at most once here.
    running_count: AtomicUsize,
    /// The connections of the other node of an upgrade in place, which share the limit.
    reserved_count: AtomicUsize,
    hasher: RandomState,
    shards: [Mutex<HashMap<IpAddr, usize>>; 32],
}

impl AddressCounts {
    pub(crate) fn set_reserved_count(&self, count: usize) {
        // The workers read this cache line for each handshake.
        if self.reserved_count.load(Ordering::Relaxed) != count {
            self.reserved_count.store(count, Ordering::Relaxed);
        }
    }

    fn lock_shard(&self, prefix: IpAddr) -> MutexGuard<'_, HashMap<IpAddr, usize>> {
        let shard = &self.shards[self.hasher.hash_one(prefix) as usize % self.shards.len()];
        shard.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What the entries of a connection table count against.
pub(crate) struct Quotas {
    pub(crate) limits: WorkerLimits,
    charges: ChunkedVec<Charge>,
    pub(crate) addresses: Arc<AddressCounts>,
    half_open_count: usize,
    is_memory_low: bool,
    next_log_time: Instant,
}

#[derive(Clone, Copy, Default)]
struct Charge {
    prefix: Option<IpAddr>,
    is_half_open: bool,
}

impl Quotas {
    pub(super) fn new(limits: WorkerLimits) -> Self {
        Self {
            limits,
            charges: ChunkedVec::default(),
            addresses: Arc::default(),
            half_open_count: 0,
            is_memory_low: false,
            next_log_time: Instant::default(),
        }
    }

    /// The connections that have never been established, including failed ones that are closing.
    pub(crate) fn half_open_count(&self) -> usize {
        self.half_open_count
    }

    /// The node's connections that are charged to the IPv4 address or the IPv6 /64 prefix of `address`.
    pub(crate) fn count_connections(&self, address: SocketAddr) -> usize {
        let prefix = get_prefix(address);
        let counts = self.addresses.lock_shard(prefix);
        counts.get(&prefix).copied().unwrap_or(0)
    }

    /// The most connections that one address may have at present.
    pub(crate) fn get_address_limit(&self) -> usize {
        let running_count = self.addresses.running_count.load(Ordering::Relaxed);
        let is_nearly_full =
            self.is_memory_low || is_in_reserve(running_count, self.limits.max_connections);
        match self.limits.max_connections_per_address {
            Some(limit) => limit,
            None if is_nearly_full => WorkerLimits::ADDRESS_SHARE,
            None => usize::MAX,
        }
    }

    /// Notes whether the node's memory is nearly used up.
    pub(crate) fn set_node_load(&mut self, load: NodeLoad) {
        self.is_memory_low =
            load.used.memory as f64 > UNRESERVED_FRACTION * load.total.memory as f64;
    }

    /// Whether another handshake may be in progress. An address that `is_over_share` cannot use the reserve.
    pub(crate) fn has_handshake_slot(&self, is_over_share: bool) -> bool {
        let (count, limit) = (self.half_open_count, self.limits.max_handshakes);
        count < limit && !(is_over_share && is_in_reserve(count, limit))
    }

    pub(super) fn set_half_open(&mut self, slot: Slot, is_half_open: bool) {
        let was_half_open =
            std::mem::replace(&mut self.get_charge(slot).is_half_open, is_half_open);
        self.half_open_count += usize::from(is_half_open);
        self.half_open_count -= usize::from(was_half_open);
    }

    /// Charges `slot` to `address`, whatever the limit.
    pub(super) fn charge_address(&mut self, slot: Slot, address: SocketAddr) {
        self.charge_address_within(slot, address, usize::MAX);
    }

    /// Charges `slot` to `address` unless that has reached `limit`, and returns whether the slot is
    /// charged. The client must have proved that it has the address, or a spoofer could exhaust
    /// the quota of others.
    pub(crate) fn charge_address_within(
        &mut self,
        slot: Slot,
        address: SocketAddr,
        limit: usize,
    ) -> bool {
        if self.get_charge(slot).prefix.is_some() {
            return true;
        }
        let prefix = get_prefix(address);
        let mut counts = self.addresses.lock_shard(prefix);
        if counts.get(&prefix).copied().unwrap_or(0) >= limit {
            return false;
        }
        *counts.entry(prefix).or_default() += 1;
        drop(counts);
        self.get_charge(slot).prefix = Some(prefix);
        true
    }

    /// The connections that the node can add, in any state.
    pub(crate) fn count_free(&self) -> usize {
        self.limits
            .max_connections
            .saturating_sub(self.addresses.total_count.load(Ordering::Relaxed))
    }

    /// How many of those the other node of an upgrade in place has.
    pub(crate) fn count_reserved(&self) -> usize {
        self.addresses.reserved_count.load(Ordering::Relaxed)
    }

    /// Whether the node is at `max_connections` whatever the outcome of its handoffs.
    pub(crate) fn is_full(&self) -> bool {
        self.addresses.running_count.load(Ordering::Relaxed) >= self.limits.max_connections
    }

    pub(super) fn charge_slot(&mut self) {
        self.addresses.total_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn release_slot(&mut self) {
        self.addresses.total_count.fetch_sub(1, Ordering::Relaxed);
    }

    pub(super) fn charge_running(&mut self) {
        self.addresses.running_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Releases every charge of the connection in `slot`, but that of the slot itself.
    pub(super) fn release_running(&mut self, slot: Slot) {
        self.addresses.running_count.fetch_sub(1, Ordering::Relaxed);
        self.set_half_open(slot, false);
        if let Some(prefix) = self.get_charge(slot).prefix.take()
            && let Entry::Occupied(mut count) = self.addresses.lock_shard(prefix).entry(prefix)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    fn get_charge(&mut self, slot: Slot) -> &mut Charge {
        self.charges.get_or_extend(slot as usize)
    }

    /// Counts a refusal, and logs its cause once in [`REFUSAL_LOG_INTERVAL`].
    pub(crate) fn record_refusal(
        &mut self,
        now: Instant,
        client: SocketAddr,
        counters: &mut Counters,
    ) {
        counters.refused_connections += 1;
        if now >= self.next_log_time {
            self.next_log_time = now + REFUSAL_LOG_INTERVAL;
            let cause = self.describe_refusal(client);
            tracing::warn!(%client, "refusing connections, because {cause}");
        }
    }

    fn describe_refusal(&self, client: SocketAddr) -> String {
        let address_limit = self.get_address_limit();
        if self.is_full() {
            format!("limits.max_connections is {}", self.limits.max_connections)
        } else if self.count_connections(client) < address_limit {
            "more handshakes are waiting than the spare CPU time and \
             limits.max_handshakes_per_second allow"
                .into()
        } else if self.limits.max_connections_per_address.is_some() {
            format!("limits.max_connections_per_address is {address_limit}")
        } else {
            format!(
                "{}% of limits.max_connections or of the memory is used, and \
                 limits.max_connections_per_address is {address_limit}",
                UNRESERVED_FRACTION * 100.0
            )
        }
    }
}

fn is_in_reserve(count: usize, limit: usize) -> bool {
    count as f64 >= UNRESERVED_FRACTION * limit as f64
}

/// An IPv6 host can choose any address of its /64 prefix.
pub(crate) fn get_prefix(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

/// A token bucket for handshakes, which holds those of one second.
#[derive(Default)]
pub(crate) struct HandshakeBudget {
    /// The time at which the bucket is full again, in seconds.
    full_at: f64,
    pub(crate) latest_start: Instant,
}

impl HandshakeBudget {
    /// The part of the bucket that is used. From 1 on, it is empty.
    pub(crate) fn get_utilization(&self, now: Instant) -> f64 {
        self.full_at - convert_to_seconds(now)
    }

    pub(crate) fn record_handshake(&mut self, now: Instant, handshakes_per_second: usize) {
        self.latest_start = now;
        self.full_at =
            self.full_at.max(convert_to_seconds(now)) + 1.0 / handshakes_per_second as f64;
    }
}

fn convert_to_seconds(instant: Instant) -> f64 {
    instant.as_micros() as f64 / 1e6
}
