//! Decrypts the packets that left one node, and saves their packet numbers as ranges.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::Result;
use pcap_file::pcap::PcapReader;
use serde::Serialize;

use crate::capture::{
    CLIENT_CONNECTION_ID_LENGTH, Packet, Reply, SERVICE_PORT, SiteDecoder, Space, parse_retry,
    parse_udp, take_packet,
};
use crate::keys::{PacketKeys, derive_initial_secret, verify_retry_tag};
use crate::record::{KeyRecord, read_keys};
use crate::secrets::SecretScanner;

#[derive(clap::Args)]
pub struct Options {
    /// The run's directory, with the node's capture and the clients' keys.jsonl
    directory: PathBuf,
    /// The capture's name, such as node-1 or routers-0
    node: String,
}

#[derive(Default, Serialize)]
struct Summary {
    ranges: Vec<PacketRange>,
    /// The time, client port and datagram length of each short header packet that no key decrypts.
    undecryptable: Vec<(u64, u16, usize)>,
    /// The time of each Retry packet, and its connection's `id`.
    retries: Vec<(u64, u64)>,
    leaks: Vec<String>,
}

/// Consecutive packet numbers of one connection, in the order in which they left the node.
#[derive(Serialize)]
struct PacketRange {
    id: u64,
    space: Space,
    first_number: u64,
    last_number: u64,
    first_us: u64,
    last_us: u64,
    /// The time from `first_us` to each packet.
    offsets_us: Vec<u64>,
}

pub fn summarize_capture(options: &Options) -> Result<()> {
    let Options { directory, node } = options;
    let keys = read_keys(directory)?;
    let scanner = SecretScanner::new(&keys);
    let mut decryptor = Decryptor::new(&keys);
    let mut site_decoder = SiteDecoder::default();
    let mut summary = Summary::default();
    if node.starts_with("node") {
        scanner.scan_directory(&directory.join("site").join(node), &mut summary.leaks)?;
    }

    let mut reader = PcapReader::new(File::open(directory.join(format!("{node}.pcap")))?)?;
    let link_type = reader.header().datalink;
    while let Some(packet) = reader.next_packet() {
        let packet = packet?;
        let time_us = packet.timestamp.as_micros() as u64;
        let mut replies = Vec::new();
        if let Some(udp) = parse_udp(link_type, &packet.data)? {
            if udp.source_port() == SERVICE_PORT {
                replies.push(Reply {
                    client_port: udp.destination_port(),
                    datagram: udp.payload().to_vec(),
                });
            } else {
                site_decoder.extract_replies(udp.payload(), &mut replies);
            }
        }
        if replies.is_empty() && scanner.contains_secret(&packet.data) {
            summary
                .leaks
                .push(format!("the packet sent at {time_us} us"));
        }
        for Reply {
            client_port,
            datagram,
        } in replies
        {
            if let Some(id) = decryptor.record_retry(client_port, &datagram) {
                summary.retries.push((time_us, id));
            }
            let mut rest = &datagram[..];
            while let Some(packet) = take_packet(&mut rest, CLIENT_CONNECTION_ID_LENGTH) {
                let result = decryptor.record_packet(client_port, &packet, time_us);
                // If two nodes answer one client, it learns the Handshake keys of only one.
                if result.is_none() && packet.space == Space::Application {
                    (summary.undecryptable).push((time_us, client_port, datagram.len()));
                }
            }
        }
    }
    summary.ranges = (decryptor.connections.into_iter())
        .flat_map(|connection| connection.ranges)
        .collect();
    fs::write(
        directory.join(format!("{node}-wire.json")),
        serde_json::to_vec(&summary)?,
    )?;
    Ok(())
}

#[derive(Default)]
struct Decryptor<'a> {
    records: &'a [KeyRecord],
    connections: Vec<SentPackets>,
    indices_by_port: HashMap<(Space, u16), Vec<usize>>,
    index_by_connection_id: HashMap<(Space, Vec<u8>), usize>,
}

impl<'a> Decryptor<'a> {
    fn new(records: &'a [KeyRecord]) -> Self {
        let mut decryptor = Self {
            records,
            ..Self::default()
        };
        for record in records {
            let initial_secret = derive_initial_secret(&record.initial_connection_id, "server in");
            let secrets = [
                (Space::Initial, &initial_secret),
                (Space::Handshake, &record.server_handshake_secret),
                (Space::Application, &record.server_secret),
            ];
            for (space, secret) in secrets.into_iter().filter(|(_, secret)| !secret.is_empty()) {
                decryptor.add_keys(record, space, secret.clone());
            }
        }
        decryptor
    }

    fn add_keys(&mut self, record: &KeyRecord, space: Space, secret: Vec<u8>) {
        for &port in &record.ports {
            let indices = self.indices_by_port.entry((space, port)).or_default();
            indices.push(self.connections.len());
        }
        self.connections.push(SentPackets {
            id: record.id,
            keys: PacketKeys::new(record, space, secret),
            ranges: Vec::new(),
        });
    }

    /// If `datagram` is a Retry packet, adds the Initial keys after it, and returns its connection's `id`.
    fn record_retry(&mut self, client_port: u16, datagram: &[u8]) -> Option<u64> {
        let secret = derive_initial_secret(parse_retry(datagram)?, "server in");
        let record = self.records.iter().find(|record| {
            record.ports.contains(&client_port)
                && verify_retry_tag(&record.initial_connection_id, datagram)
        })?;
        self.add_keys(record, Space::Initial, secret);
        Some(record.id)
    }

    /// A new connection ID belongs to the connection on that port whose keys decrypt the packet.
    fn record_packet(&mut self, client_port: u16, packet: &Packet, time_us: u64) -> Option<()> {
        let connection_id = (packet.space, packet.connection_id.to_vec());
        let known_index = self.index_by_connection_id.get(&connection_id).copied();
        let (index, number) = (known_index.iter())
            .chain(self.indices_by_port.get(&(packet.space, client_port))?)
            .find_map(|&index| {
                let SentPackets { keys, ranges, .. } = &self.connections[index];
                let expected_number = ranges.last().map_or(0, |range| range.last_number + 1);
                Some((index, keys.decrypt_number(packet, expected_number)?))
            })?;
        if known_index != Some(index) {
            self.index_by_connection_id.insert(connection_id, index);
        }
        let connection = &mut self.connections[index];
        match connection.ranges.last_mut() {
            Some(range) if range.last_number + 1 == number => {
                (range.last_number, range.last_us) = (number, time_us);
                (range.offsets_us).push(time_us.saturating_sub(range.first_us));
            }
            _ => connection.ranges.push(PacketRange {
                id: connection.id,
                space: packet.space,
                first_number: number,
                last_number: number,
                first_us: time_us,
                last_us: time_us,
                offsets_us: vec![0],
            }),
        }
        Some(())
    }
}

/// What the node sent in one space of one connection.
struct SentPackets {
    id: u64,
    keys: PacketKeys,
    ranges: Vec<PacketRange>,
}
