//! Tells whether a router thread serves enough clients to gain from batching.
//!
//! With few clients there is little to batch, and a client that waits for each reply would wait
//! for the batching interval twice in each round trip (`journal/data-path.md`).

use std::hash::BuildHasher;
use std::net::SocketAddr;

use rustc_hash::FxBuildHasher;

/// About 44 addresses set this many of 64 bits.
const MIN_BATCHING_BIT_COUNT: u32 = 32;

/// One bit for each hash of a client address, in the current period and the previous one.
#[derive(Default)]
pub(super) struct RecentClients {
    current_bits: u64,
    previous_bits: u64,
}

impl RecentClients {
    #[inline]
    pub(super) fn insert(&mut self, address: SocketAddr) {
        self.current_bits |= 1 << (FxBuildHasher.hash_one(address) % 64);
    }

    pub(super) fn start_period(&mut self) {
        self.previous_bits = std::mem::take(&mut self.current_bits);
    }

    pub(super) fn should_batch(&self) -> bool {
        (self.current_bits | self.previous_bits).count_ones() >= MIN_BATCHING_BIT_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batching_needs_many_addresses_or_ports_within_two_periods() {
        let address_builders: [fn(u8) -> SocketAddr; 2] = [
            |index| ([192, 0, 2, index], 5000).into(),
            |index| ([192, 0, 2, 1], 5000 + u16::from(index)).into(),
        ];
        for build_address in address_builders {
            let mut clients = RecentClients::default();
            (0..200).for_each(|index| clients.insert(build_address(index % 16)));
            assert!(!clients.should_batch());
            (0..100).for_each(|index| clients.insert(build_address(index)));
            clients.start_period();
            assert!(clients.should_batch());
            clients.start_period();
            assert!(!clients.should_batch());
        }
    }
}
