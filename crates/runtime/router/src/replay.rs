//! The latest client datagrams, for the successor of a worker that was lost before it could read them.
//!
//! Without them each client must detect its losses first, which takes its probe timeout or a round trip.

use std::collections::VecDeque;
use std::net::SocketAddr;

use quic_handoff_routing::IngressId;
use quic_handoff_types::{Ecn, Instant, WorkerId, timing};

/// Datagrams are stored and discarded in chunks of this many bytes.
const CHUNK_SIZE: usize = 64 << 10;
/// That is 8 MB, or the retention time at 200 Mbit/s.
const MAX_CHUNK_COUNT: usize = 128;
/// It bounds the headers of a chunk of very short datagrams.
const MAX_CHUNK_DATAGRAM_COUNT: usize = 512;

#[derive(Clone, Copy)]
pub(crate) struct SentDatagram {
    pub(crate) time: Instant,
    pub(crate) worker: WorkerId,
    pub(crate) ingress: IngressId,
    pub(crate) client_address: SocketAddr,
    pub(crate) ecn: Ecn,
}

#[derive(Default)]
struct Chunk {
    /// Each datagram and its length.
    datagrams: Vec<(SentDatagram, u32)>,
    bytes: Vec<u8>,
}

/// It keeps a datagram for [`timing::MAX_STALL`], by when its client has repeated it.
#[derive(Default)]
pub(crate) struct ReplayBuffer {
    /// Oldest first.
    full_chunks: VecDeque<Chunk>,
    current: Chunk,
}

impl ReplayBuffer {
    #[inline]
    pub(crate) fn insert(&mut self, datagram: SentDatagram, bytes: &[u8]) {
        if self.current.bytes.len() + bytes.len() > CHUNK_SIZE
            || self.current.datagrams.len() == MAX_CHUNK_DATAGRAM_COUNT
        {
            self.start_chunk(datagram.time);
        }
        self.current.datagrams.push((datagram, bytes.len() as u32));
        self.current.bytes.extend_from_slice(bytes);
    }

    #[cold]
    fn start_chunk(&mut self, now: Instant) {
        let mut spare = Chunk::default();
        while self.full_chunks.len() == MAX_CHUNK_COUNT
            || (self.full_chunks.front()).is_some_and(|it| it.is_before(now - timing::MAX_STALL))
        {
            spare = self.full_chunks.pop_front().unwrap_or_default();
        }
        spare.datagrams.clear();
        spare.bytes.clear();
        spare.bytes.reserve(CHUNK_SIZE);
        (self.full_chunks).push_back(std::mem::replace(&mut self.current, spare));
    }

    /// The datagrams that went to `worker` from `start` on, oldest first.
    pub(crate) fn list_datagrams(
        &self,
        worker: WorkerId,
        start: Instant,
    ) -> impl Iterator<Item = (SentDatagram, &[u8])> {
        let chunks = self.full_chunks.iter().chain([&self.current]);
        (chunks.filter(move |chunk| !chunk.is_before(start)))
            .flat_map(Chunk::iter)
            .filter(move |(datagram, _)| datagram.worker == worker && datagram.time >= start)
    }
}

impl Chunk {
    fn is_before(&self, time: Instant) -> bool {
        self.datagrams
            .last()
            .is_none_or(|(last, _)| last.time < time)
    }

    fn iter(&self) -> impl Iterator<Item = (SentDatagram, &[u8])> {
        let mut bytes = &self.bytes[..];
        (self.datagrams.iter()).map_while(move |&(datagram, length)| {
            Some((datagram, bytes.split_off(..length as usize)?))
        })
    }
}

#[cfg(test)]
mod tests {
    use quic_handoff_types::ServerId;

    use super::*;

    const WORKER: WorkerId = WorkerId {
        server_id: ServerId(1),
        index: 0,
    };

    /// Sends numbered datagrams of 1,000 bytes to two workers in turn.
    fn fill_buffer(count: u64, interval_micros: u64) -> ReplayBuffer {
        let (mut buffer, address) = (ReplayBuffer::default(), ([192, 0, 2, 1], 443).into());
        for number in 0..count {
            let datagram = SentDatagram {
                time: Instant::from_micros(number * interval_micros),
                worker: WorkerId {
                    index: (number % 2) as u8,
                    ..WORKER
                },
                ingress: IngressId::new(address, address),
                client_address: address,
                ecn: Ecn::NotEct,
            };
            buffer.insert(datagram, &number.to_be_bytes().repeat(125));
        }
        buffer
    }

    fn list_numbers(buffer: &ReplayBuffer, start_micros: u64) -> Vec<u64> {
        let datagrams = buffer.list_datagrams(WORKER, Instant::from_micros(start_micros));
        Vec::from_iter(datagrams.map(|(_, it)| u64::from_be_bytes(*it.last_chunk().unwrap())))
    }

    #[test]
    fn buffer_returns_the_datagrams_of_one_worker_in_order_and_forgets_old_ones() {
        let buffer = fill_buffer(2_000, 1_000);
        let expected = Vec::from_iter((1_700..2_000).step_by(2));
        assert_eq!(list_numbers(&buffer, 1_700_000), expected);
        assert!(list_numbers(&buffer, 0)[0] > 1_500);
    }

    #[test]
    fn flood_replaces_the_oldest_datagrams() {
        let numbers = list_numbers(&fill_buffer(20_000, 1), 0);
        assert_eq!(numbers, Vec::from_iter((numbers[0]..20_000).step_by(2)));
        assert!((4_000..4_300).contains(&numbers.len()));
    }
}
