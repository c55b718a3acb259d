//! Tells which connections still have packets in the kernel, without delaying any packet.
//!
//! Linux reports unsent bytes for a whole socket, and keeps packets for an unresolved neighbor
//! charged to it for seconds. So each next hop has its own socket, and a socket that a COMMIT waits
//! for gets no further packets. See `journal/transmit-queue.md`.
//!
//! P3 depends only on one rule: a socket's record of its connections is cleared when the socket is
//! empty. The choice of sockets affects only how long a COMMIT waits.

use std::net::IpAddr;
use std::time::Duration;

use quic_handoff_types::{ConnectionKey, Instant};

/// With more busy next hops than this, some share a socket.
const MAX_SOCKET_COUNT: usize = 16;
/// The longest time between two measurements of a socket that is in use.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A drain asks about each connection, and one measurement serves all questions for this long.
const MEASUREMENT_LIFETIME: Duration = Duration::from_millis(1);
/// A socket is blocked if it sends nothing for this long, while later packets of another leave.
const OVERTAKEN_TIMEOUT: Duration = Duration::from_millis(5);
/// A socket is blocked if it sends nothing for this long.
const BLOCKED_TIMEOUT: Duration = Duration::from_millis(100);
/// A next hop that takes nothing for this long is unreachable. The kernel drops its packets after
/// 3 s, but each new one restarts that wait, so new ones are discarded while a drain waits for it.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_millis(200);
/// How long the discarding outlasts the socket's last packet, so that the drain finds it empty.
const DISCARD_DURATION: Duration = Duration::from_millis(300);
const FILTER_BIT_COUNT: usize = 1 << 14;

/// Sockets that send from one address, numbered from 0. The first always exists.
pub trait SendSockets {
    /// Adds a socket, and returns whether that was possible.
    fn open_socket(&mut self) -> bool;

    /// Passes the socket's queued datagrams to the kernel.
    fn flush_socket(&mut self, index: usize);

    /// The socket's bytes that have not left the machine, in user space or in the kernel.
    fn count_unsent_bytes(&mut self, index: usize) -> usize;
}

/// Assigns datagrams to [`SendSockets`], and records whose datagrams each may still hold.
pub struct SocketPool {
    sockets: Vec<Socket>,
    /// How many times [`Self::mark_output`] has been called.
    generation: u64,
    measured_at: Instant,
    /// A datagram that was queued after this time has left.
    departed_after: Instant,
    /// The next socket to check when all are in use.
    reclaim_index: usize,
    /// Unreachable next hops, with the time until which their datagrams are discarded.
    discarded_hops: Vec<(IpAddr, Instant)>,
}

/// `None` stands for a socket that is empty.
type Socket = Option<Box<Usage>>;

/// What a socket has been given since it was last empty.
struct Usage {
    /// `None` if the datagrams have several next hops.
    next_hop: Option<IpAddr>,
    /// Whether a COMMIT waits for the socket, which therefore gets no further datagrams.
    is_retired: bool,
    first_generation: u64,
    connections: ConnectionFilter,
    /// The time of the last measurement before the latest datagram.
    queued_after: Instant,
    /// The measured bytes, plus the payload queued since.
    min_expected_bytes: usize,
    /// The last measurement that was the first or showed progress.
    progress_at: Instant,
    /// The unsent bytes when the socket was found blocked.
    blocked_bytes: Option<usize>,
}

impl Default for SocketPool {
    fn default() -> Self {
        Self {
            sockets: vec![None],
            generation: 0,
            measured_at: Instant::default(),
            departed_after: Instant::default(),
            reclaim_index: 0,
            discarded_hops: Vec::new(),
        }
    }
}

impl SocketPool {
    /// The socket for a datagram of `length` bytes, or `None` if it must be discarded. Without a
    /// `key`, the datagram can hold packets of any connection.
    #[inline]
    pub fn select_socket(
        &mut self,
        next_hop: IpAddr,
        key: Option<ConnectionKey>,
        length: usize,
        sockets: &mut impl SendSockets,
    ) -> Option<usize> {
        if self.discarded_hops.iter().any(|hop| hop.0 == next_hop) {
            return None;
        }
        let index = (self.find_active_socket(Some(next_hop)))
            .unwrap_or_else(|| self.assign_socket(next_hop, sockets));
        let usage = self.sockets[index]
            .get_or_insert_with(|| Box::new(Usage::new(next_hop, self.generation)));
        usage.connections.insert(key);
        usage.queued_after = self.measured_at;
        usage.min_expected_bytes += length.max(1);
        Some(index)
    }

    /// Returns a mark that covers every datagram so far, and no later one.
    pub fn mark_output(&mut self) -> u64 {
        self.generation += 1;
        self.generation
    }

    /// Whether the datagrams of `key` that `mark` covers have left the machine.
    pub fn poll_output(
        &mut self,
        key: ConnectionKey,
        mark: u64,
        sockets: &mut impl SendSockets,
    ) -> bool {
        let mut has_left = true;
        for index in 0..self.sockets.len() {
            let is_awaited =
                |usage: &Usage| usage.first_generation < mark && usage.connections.contains(key);
            if self.sockets[index].as_deref().is_some_and(is_awaited)
                && !self.release_if_empty(index, sockets)
                && let Some(usage) = &mut self.sockets[index]
            {
                usage.is_retired = true;
                has_left = false;
            }
        }
        has_left
    }

    /// Whether datagrams of `key` wait in a socket that does not send. While a drain keeps asking,
    /// such a socket is left to empty.
    pub fn is_output_blocked(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        sockets: &mut impl SendSockets,
    ) -> bool {
        if now - self.measured_at >= MEASUREMENT_LIFETIME {
            self.measure_unsent_bytes(now, sockets);
        }
        let mut is_blocked = false;
        for usage in self.sockets.iter_mut().flatten() {
            if usage.blocked_bytes.is_none() || !usage.connections.contains(key) {
                continue;
            }
            is_blocked = true;
            let is_discarding = self
                .discarded_hops
                .iter()
                .any(|hop| Some(hop.0) == usage.next_hop);
            // A retired socket shows nothing about its next hop, because it gets no new datagrams.
            usage.is_retired |=
                usage.next_hop.is_none() || now - usage.progress_at < OVERTAKEN_TIMEOUT;
            match usage.next_hop {
                Some(next_hop)
                    if is_discarding
                        || !usage.is_retired && now - usage.progress_at >= UNREACHABLE_TIMEOUT =>
                {
                    self.discarded_hops.retain(|hop| hop.0 != next_hop);
                    self.discarded_hops.push((next_hop, now + DISCARD_DURATION));
                }
                _ => {}
            }
        }
        is_blocked
    }

    /// Measures the sockets if that is due. Call it after each flush.
    #[inline]
    pub fn poll(&mut self, now: Instant, sockets: &mut impl SendSockets) {
        if now - self.measured_at >= MEASUREMENT_INTERVAL {
            self.measure_unsent_bytes(now, sockets);
        }
    }

    /// The bytes that wait for the link, which excludes those of blocked sockets.
    pub fn measure_unsent_bytes(&mut self, now: Instant, sockets: &mut impl SendSockets) -> usize {
        self.measured_at = now;
        self.discarded_hops.retain(|hop| now < hop.1);
        for index in 0..self.sockets.len() {
            let Some(usage) = &mut self.sockets[index] else {
                continue;
            };
            let unsent_bytes = sockets.count_unsent_bytes(index);
            if unsent_bytes == 0 {
                self.release_socket(index);
                continue;
            } else if unsent_bytes < usage.min_expected_bytes || usage.progress_at == Instant::NEVER
            {
                usage.progress_at = now;
            }
            // Later packets can pass the blocked ones, or replace them in a full neighbor queue.
            usage.blocked_bytes.take_if(|bytes| unsent_bytes < *bytes);
            usage.min_expected_bytes = unsent_bytes;
        }
        let mut total_bytes = 0;
        for usage in self.sockets.iter_mut().flatten() {
            let timeout = if self.departed_after >= usage.progress_at {
                OVERTAKEN_TIMEOUT
            } else {
                BLOCKED_TIMEOUT
            };
            if now - usage.progress_at >= timeout {
                usage.blocked_bytes.get_or_insert(usage.min_expected_bytes);
            } else if usage.blocked_bytes.is_none() {
                total_bytes += usage.min_expected_bytes;
            }
        }
        total_bytes
    }

    #[inline]
    fn find_active_socket(&self, next_hop: Option<IpAddr>) -> Option<usize> {
        let is_active = |usage: &Usage| usage.next_hop == next_hop && !usage.is_retired;
        (self.sockets.iter()).position(|socket| socket.as_deref().is_some_and(is_active))
    }

    /// Finds an empty socket for `next_hop`, or else one to share.
    fn assign_socket(&mut self, next_hop: IpAddr, sockets: &mut impl SendSockets) -> usize {
        if let Some(index) = self.sockets.iter().position(Option::is_none) {
            return index;
        }
        if self.sockets.len() < MAX_SOCKET_COUNT && sockets.open_socket() {
            self.sockets.push(None);
            return self.sockets.len() - 1;
        }
        self.reclaim_index = (self.reclaim_index + 1) % self.sockets.len();
        if self.release_if_empty(self.reclaim_index, sockets) {
            return self.reclaim_index;
        }
        if let Some(index) = self.find_active_socket(None) {
            return index;
        }
        let usages = self.sockets.iter_mut().flatten().enumerate();
        let least_awaited = usages.max_by_key(|(_, usage)| {
            let is_sending = usage.blocked_bytes.is_none();
            (is_sending, !usage.is_retired, usage.first_generation)
        });
        least_awaited.map_or(0, |(index, usage)| {
            usage.next_hop.take_if(|hop| *hop != next_hop);
            usage.is_retired = false;
            index
        })
    }

    fn release_if_empty(&mut self, index: usize, sockets: &mut impl SendSockets) -> bool {
        sockets.flush_socket(index);
        let is_empty = sockets.count_unsent_bytes(index) == 0;
        if is_empty {
            self.release_socket(index);
        }
        is_empty
    }

    fn release_socket(&mut self, index: usize) {
        if let Some(usage) = self.sockets[index].take() {
            self.departed_after = self.departed_after.max(usage.queued_after);
        }
    }
}

impl Usage {
    fn new(next_hop: IpAddr, generation: u64) -> Self {
        Self {
            next_hop: Some(next_hop),
            is_retired: false,
            first_generation: generation,
            connections: ConnectionFilter {
                contains_all: false,
                words: [0; _],
            },
            queued_after: Instant::default(),
            min_expected_bytes: 0,
            progress_at: Instant::NEVER,
            blocked_bytes: None,
        }
    }
}

/// A Bloom filter. Beside 200 connections, it wrongly contains one other in 20,000, whose handoff
/// then waits for the socket too.
struct ConnectionFilter {
    contains_all: bool,
    words: [u64; FILTER_BIT_COUNT / 64],
}

impl ConnectionFilter {
    #[inline]
    fn insert(&mut self, key: Option<ConnectionKey>) {
        self.contains_all |= key.is_none();
        for bit in key.into_iter().flat_map(list_filter_bits) {
            self.words[bit / 64] |= 1 << (bit % 64);
        }
    }

    fn contains(&self, key: ConnectionKey) -> bool {
        let is_set = |bit: usize| self.words[bit / 64] >> (bit % 64) & 1 != 0;
        self.contains_all || list_filter_bits(key).into_iter().all(is_set)
    }
}

#[inline]
fn list_filter_bits(key: ConnectionKey) -> [usize; 3] {
    let hash = key.to_bits().wrapping_mul(0x9e37_79b9_7f4a_7c15);
    [22, 36, 50].map(|shift| (hash >> shift) as usize % FILTER_BIT_COUNT)
}

#[cfg(test)]
mod tests {
    use quic_handoff_types::Random;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The key and the generation of each socket's unsent datagrams.
    struct Kernel {
        sockets: Vec<Vec<(u64, u64)>>,
        max_socket_count: usize,
    }

    impl SendSockets for Kernel {
        fn open_socket(&mut self) -> bool {
            let has_capacity = self.sockets.len() < self.max_socket_count;
            self.sockets.extend(has_capacity.then(Vec::new));
            has_capacity
        }

        fn flush_socket(&mut self, _: usize) {}

        fn count_unsent_bytes(&mut self, index: usize) -> usize {
            100 * self.sockets[index].len()
        }
    }

    impl Kernel {
        fn new(max_socket_count: usize) -> Self {
            Self {
                sockets: vec![Vec::new()],
                max_socket_count,
            }
        }

        /// Queues a datagram of connection `number`, whose client is its own next hop.
        fn send_datagram(&mut self, pool: &mut SocketPool, number: u64) -> bool {
            let next_hop = IpAddr::from([10, 0, 0, number as u8]);
            let key = Some(ConnectionKey::from_bits(number));
            let index = pool.select_socket(next_hop, key, 100, self);
            (index.map(|index| self.sockets[index].push((number, pool.generation)))).is_some()
        }

        fn transmit_datagrams(&mut self, mut is_sent: impl FnMut(u64) -> bool) {
            for socket in &mut self.sockets {
                socket.retain(|datagram| !is_sent(datagram.0));
            }
        }
    }

    #[test]
    fn output_is_never_reported_as_sent_while_a_socket_holds_it() {
        let mut random = Random::seed_from_u64(1);
        for max_socket_count in [1, 2, 100] {
            let (mut pool, mut kernel) = (SocketPool::default(), Kernel::new(max_socket_count));
            let mut passed_count = 0;
            for step in 0..20_000 {
                let number = random.random_range(0..40);
                let key = ConnectionKey::from_bits(number);
                match random.random_range(0..12) {
                    0 => kernel.transmit_datagrams(|_| random.random_bool(0.8)),
                    1 => {
                        _ = pool.is_output_blocked(
                            Instant::from_micros(step << 10),
                            key,
                            &mut kernel,
                        )
                    }
                    2 => {
                        let mark = pool.mark_output().saturating_sub(random.random_range(0..3));
                        if pool.poll_output(key, mark, &mut kernel) {
                            let mut unsent = kernel.sockets.iter().flatten();
                            assert!(!unsent.any(|sent| sent.0 == number && sent.1 < mark));
                            passed_count += 1;
                        }
                    }
                    _ => _ = kernel.send_datagram(&mut pool, number),
                }
            }
            assert!(passed_count > 100, "{passed_count}");
        }
    }

    #[test]
    fn unresolved_neighbor_blocks_only_its_own_connection_and_then_empties() {
        let (mut pool, mut kernel) = (SocketPool::default(), Kernel::new(100));
        let [unreachable, reachable] = [1, 2].map(ConnectionKey::from_bits);
        for millis in 1..1_000 {
            let now = Instant::from_micros(1_000 * millis);
            assert_eq!(kernel.send_datagram(&mut pool, 1), millis <= 201);
            assert!(kernel.send_datagram(&mut pool, 2));
            kernel.transmit_datagrams(|number| number == 2);
            let is_blocked = pool.is_output_blocked(now, unreachable, &mut kernel);
            assert_eq!(is_blocked, millis > 5);
            assert!(!is_blocked || pool.measure_unsent_bytes(now, &mut kernel) == 0);
            assert!(!pool.is_output_blocked(now, reachable, &mut kernel));
            let mark = pool.mark_output();
            assert!(pool.poll_output(reachable, mark, &mut kernel));
        }
        let mark = pool.mark_output();
        assert!(!pool.poll_output(unreachable, mark, &mut kernel));
        kernel.transmit_datagrams(|_| true);
        assert!(pool.poll_output(unreachable, mark, &mut kernel));
        pool.poll(Instant::from_micros(1_400_000), &mut kernel);
        assert!(kernel.send_datagram(&mut pool, 1));
    }

    #[test]
    fn old_blocked_datagrams_do_not_discard_those_that_pass_them() {
        let (mut pool, mut kernel) = (SocketPool::default(), Kernel::new(100));
        let key = ConnectionKey::from_bits(1);
        kernel.send_datagram(&mut pool, 1);
        for millis in 1..1_000 {
            let now = Instant::from_micros(1_000 * millis);
            assert_eq!(pool.is_output_blocked(now, key, &mut kernel), millis > 100);
            if millis > 150 {
                assert!(kernel.send_datagram(&mut pool, 1));
                kernel
                    .sockets
                    .iter_mut()
                    .for_each(|socket| socket.truncate(1));
                kernel.sockets[1..].iter_mut().for_each(Vec::clear);
            }
        }
    }

    #[test]
    fn later_datagrams_do_not_prolong_a_wait() {
        let (mut pool, mut kernel) = (SocketPool::default(), Kernel::new(2));
        let key = ConnectionKey::from_bits(1);
        kernel.send_datagram(&mut pool, 1);
        let mark = pool.mark_output();
        assert!(!pool.poll_output(key, mark, &mut kernel));
        kernel.send_datagram(&mut pool, 1);
        kernel.sockets[0].remove(0);
        assert!(pool.poll_output(key, mark, &mut kernel));
        assert_eq!(kernel.sockets[1].len(), 1);
    }
}
