//! Tells whether a router thread serves enough connections to gain from batching.
//!
//! With few connections there is little to batch, and a client that waits for each reply would wait
//! for the batching interval twice in each round trip (`journal/data-path.md`).

use quic_handoff_types::ConnectionKey;

/// About 44 random keys set this many of 64 bits.
const MIN_BATCHING_BIT_COUNT: u32 = 32;

/// One bit for each connection key modulo 64, in the current period and the previous one.
#[derive(Default)]
pub(crate) struct RecentConnections {
    current_bits: u64,
    previous_bits: u64,
}

impl RecentConnections {
    #[inline]
    pub(crate) fn insert(&mut self, key: ConnectionKey) {
        self.current_bits |= 1 << (key.to_bits() % 64);
    }

    pub(crate) fn start_period(&mut self) {
        self.previous_bits = std::mem::take(&mut self.current_bits);
    }

    pub(crate) fn should_batch(&self) -> bool {
        (self.current_bits | self.previous_bits).count_ones() >= MIN_BATCHING_BIT_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batching_needs_many_connections_within_two_periods() {
        let mut connections = RecentConnections::default();
        (0..200).for_each(|index| connections.insert(ConnectionKey::from_bits(index % 31)));
        assert!(!connections.should_batch());
        connections.insert(ConnectionKey::from_bits(31));
        connections.start_period();
        assert!(connections.should_batch());
        connections.start_period();
        assert!(!connections.should_batch());
    }
}
