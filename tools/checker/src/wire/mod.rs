//! Sorts the recorded datagrams into connections, and decrypts them.
//!
//! Connection IDs are announced inside encrypted packets, so the datagrams cannot be partitioned in
//! advance. Instead each thread owns a share of the connections and scans every header.

mod decoder;
mod frames;
mod header;
mod keys;
mod reader;
mod tls;
mod trace;

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};

use quic_handoff_history::{Direction, WireRecord};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::connection_id::IdDecoder;
use crate::parallel::map_shards;
use crate::{Histories, Run};
use decoder::{Context, Decoder};
use header::{LongPacket, LongType, has_long_header, parse_long_packet};
use tls::KeyLog;
pub(crate) use trace::{KeyId, ReceivedPacket, SendingPeriod, SentPacket, Trace};

pub(crate) struct Wire<'a> {
    pub traces: Vec<Trace>,
    /// Datagrams from nodes that no connection's keys decrypt: stateless resets, or garbage.
    pub undecryptable: Vec<WireRecord<'a>>,
}

pub(crate) fn decode_wire<'a>(histories: &Histories<'a>, thread_count: usize) -> Wire<'a> {
    let (records, key_log) = (&histories.wire, KeyLog::parse(histories.key_log));
    let claims: Vec<AtomicBool> = records.iter().map(|_| AtomicBool::new(false)).collect();
    let list_unclaimed = || {
        let entries = records.iter().zip(&claims);
        entries.filter(|(_, is_claimed)| !is_claimed.load(Ordering::Relaxed))
    };
    let shards = map_shards(0..thread_count, |index| {
        let mut shard = Shard::new(index, thread_count, &key_log, &histories.run);
        shard.claim_records(list_unclaimed());
        shard
    });
    // When the nodes' clocks differ, a packet can precede the one that announced its connection ID.
    // Only short headers get a second attempt, since coalesced packets must not be counted twice.
    let traces = map_shards(shards, |mut shard| {
        shard.claim_records(
            list_unclaimed().filter(|(record, _)| !has_long_header(record.datagram)),
        );
        let decoders = shard.decoders.into_iter();
        decoders.map(Decoder::finish).collect::<Vec<_>>()
    });
    let is_unprotected = |record: &WireRecord| {
        parse_long_packet(record.datagram)
            .is_some_and(|packet| packet.packet_type == LongType::OtherVersion)
    };
    Wire {
        traces: traces.into_iter().flatten().collect(),
        undecryptable: list_unclaimed()
            .map(|(record, _)| *record)
            .filter(|record| record.direction == Direction::ToClient && !is_unprotected(record))
            .collect(),
    }
}

/// Finds connections by the destination connection ID of one direction's packets.
#[derive(Default)]
struct IdTable {
    /// A short connection ID may belong to several connections.
    decoder_indices: FxHashMap<Vec<u8>, Vec<usize>>,
    id_lengths: Vec<usize>,
}

/// The connections of one thread.
struct Shard<'a> {
    index: usize,
    shard_count: usize,
    context: Context<'a>,
    decoders: Vec<Decoder>,
    /// Indexed by [`Direction`].
    id_tables: [IdTable; 2],
    /// Finds the connections of clients with an empty connection ID.
    by_address: FxHashMap<SocketAddr, Vec<usize>>,
    has_empty_id: Vec<bool>,
    candidates: Vec<usize>,
}

impl<'a> Shard<'a> {
    fn new(index: usize, shard_count: usize, key_log: &'a KeyLog<'a>, run: &'a Run) -> Self {
        Self {
            index,
            shard_count,
            context: Context {
                key_log,
                drains: &run.drains,
                id_decoder: IdDecoder::new(&run.connection_id_key),
                scratch: Vec::new(),
                new_ids: Vec::new(),
            },
            decoders: Vec::new(),
            id_tables: Default::default(),
            by_address: FxHashMap::default(),
            has_empty_id: Vec::new(),
            candidates: Vec::new(),
        }
    }

    fn claim_records<'r, 'd: 'r>(
        &mut self,
        entries: impl Iterator<Item = (&'r WireRecord<'d>, &'r AtomicBool)>,
    ) {
        for (record, is_claimed) in entries {
            if self.decode_record(record) {
                is_claimed.store(true, Ordering::Relaxed);
            }
        }
    }

    fn decode_record(&mut self, record: &WireRecord) -> bool {
        let long_packet = parse_long_packet(record.datagram);
        self.find_candidates(record, long_packet.as_ref());
        while let Some(index) = self.candidates.pop() {
            let is_claimed = self.decoders[index].decode_datagram(record, &mut self.context);
            self.register_ids(index, record, is_claimed);
            if is_claimed {
                return true;
            }
        }
        long_packet.is_some_and(|packet| self.start_connection(record, &packet))
    }

    fn find_candidates(&mut self, record: &WireRecord, long_packet: Option<&LongPacket>) {
        self.candidates.clear();
        let table = &self.id_tables[record.direction as usize];
        for &length in &table.id_lengths {
            let id = match long_packet {
                Some(packet) => Some(packet.destination_id).filter(|id| id.len() == length),
                None => record.datagram.get(1..1 + length),
            };
            let indices = match id {
                Some([]) => self.by_address.get(&record.client_address),
                Some(id) => table.decoder_indices.get(id),
                None => None,
            };
            self.candidates.extend(indices.into_iter().flatten());
        }
    }

    fn start_connection(&mut self, record: &WireRecord, packet: &LongPacket) -> bool {
        // The client's own ID, unlike the destination ID, stays the same throughout the handshake.
        let hash = match packet.source_id {
            [] => FxBuildHasher.hash_one(record.client_address),
            id => FxBuildHasher.hash_one(id),
        };
        if record.direction != Direction::FromClient
            || packet.packet_type != LongType::Initial
            || hash as usize % self.shard_count != self.index
        {
            return false;
        }
        let mut decoder = Decoder::new(packet);
        if !decoder.decode_datagram(record, &mut self.context) {
            return false;
        }
        self.decoders.push(decoder);
        self.has_empty_id.push(packet.source_id.is_empty());
        let id = packet.destination_id.to_vec();
        self.context.new_ids.push((Direction::FromClient, id));
        self.register_ids(self.decoders.len() - 1, record, true);
        true
    }

    fn register_ids(&mut self, index: usize, record: &WireRecord, is_claimed: bool) {
        for (direction, id) in self.context.new_ids.drain(..) {
            let table = &mut self.id_tables[direction as usize];
            insert_unique(&mut table.id_lengths, id.len());
            if !id.is_empty() {
                insert_unique(table.decoder_indices.entry(id).or_default(), index);
            }
        }
        if is_claimed && self.has_empty_id[index] {
            insert_unique(
                self.by_address.entry(record.client_address).or_default(),
                index,
            );
        }
    }
}

fn insert_unique(values: &mut Vec<usize>, value: usize) {
    if !values.contains(&value) {
        values.push(value);
    }
}
