//! Finds the QUIC packets in captured frames.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use etherparse::{SlicedPacket, TransportSlice, UdpSlice};
use pcap_file::DataLink;

pub const SERVICE_PORT: u16 = 4433;
const SITE_HEADER_LENGTH: usize = 15;
const SITE_TAG_LENGTH: usize = 16;
const RECORD_REPLY: u8 = 2;
const RECORD_FRAGMENT: u8 = 5;
/// quinn's default.
pub const CLIENT_CONNECTION_ID_LENGTH: usize = 8;

/// Returns `None` for another transport protocol.
pub fn parse_udp(link_type: DataLink, frame: &[u8]) -> Result<Option<UdpSlice<'_>>> {
    let sliced = match link_type {
        DataLink::ETHERNET => SlicedPacket::from_ethernet(frame),
        _ => SlicedPacket::from_ip(frame),
    };
    Ok(
        match sliced.context("a captured frame is truncated")?.transport {
            Some(TransportSlice::Udp(udp)) => Some(udp),
            _ => None,
        },
    )
}

/// A datagram for the client that has this UDP port.
pub struct Reply {
    pub client_port: u16,
    pub datagram: Vec<u8>,
}

/// Decodes the site datagrams of `crates/protocol/routing/site-datagrams.md`, which carry `relay` replies.
#[derive(Default)]
pub struct SiteDecoder {
    /// The fragments by offset, for each session ID and record number.
    fragments: HashMap<Vec<u8>, BTreeMap<u16, Vec<u8>>>,
}

impl SiteDecoder {
    /// Appends the replies in `datagram`. Returns `None` at the first byte that starts no record.
    pub fn extract_replies(&mut self, datagram: &[u8], replies: &mut Vec<Reply>) -> Option<()> {
        let records =
            datagram.get(SITE_HEADER_LENGTH..datagram.len().checked_sub(SITE_TAG_LENGTH)?)?;
        self.decode_records(&datagram[3..11], records, replies)
    }

    fn decode_records(
        &mut self,
        session_id: &[u8],
        mut records: &[u8],
        replies: &mut Vec<Reply>,
    ) -> Option<()> {
        while let Some(&record_type) = records.first() {
            let length = read_u16(records, 1)?;
            let (body, rest) = records[3..].split_at_checked(length.into())?;
            match record_type {
                // Flags and an IPv4 address precede the port.
                RECORD_REPLY => replies.push(Reply {
                    client_port: read_u16(body, 5)?,
                    datagram: body[7..].to_vec(),
                }),
                RECORD_FRAGMENT => {
                    if let Some(record) = self.add_fragment(session_id, body) {
                        self.decode_records(session_id, &record, replies);
                    }
                }
                _ => {}
            }
            records = rest;
        }
        Some(())
    }

    /// Returns the record once it is complete.
    fn add_fragment(&mut self, session_id: &[u8], body: &[u8]) -> Option<Vec<u8>> {
        let (record_length, offset) = (read_u16(body, 4)?, read_u16(body, 6)?);
        let key = [session_id, &body[..4]].concat();
        let parts = self.fragments.entry(key.clone()).or_default();
        parts.insert(offset, body[8..].to_vec());
        if parts.values().map(Vec::len).sum::<usize>() < record_length.into() {
            return None;
        }
        Some(
            self.fragments
                .remove(&key)?
                .into_values()
                .flatten()
                .collect(),
        )
    }
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

/// A packet number space.
#[derive(Clone, Copy, Eq, Hash, PartialEq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Space {
    Initial,
    Handshake,
    Application,
}

/// One protected QUIC packet.
pub struct Packet<'a> {
    pub space: Space,
    pub bytes: &'a [u8],
    pub connection_id: &'a [u8],
    pub number_offset: usize,
}

/// Removes the first packet from `datagram`. Returns `None` if it has no packet number
/// ([RFC 9000 §17](https://www.rfc-editor.org/rfc/rfc9000#section-17)).
pub fn take_packet<'a>(datagram: &mut &'a [u8], connection_id_length: usize) -> Option<Packet<'a>> {
    if datagram.first()? & 0x80 == 0 {
        let number_offset = 1 + connection_id_length;
        return Some(Packet {
            space: Space::Application,
            connection_id: datagram.get(1..number_offset)?,
            bytes: std::mem::take(datagram),
            number_offset,
        });
    }
    let mut rest = datagram.get(5..)?;
    let connection_id = take_length_prefixed(&mut rest)?;
    let _source_connection_id = take_length_prefixed(&mut rest)?;
    let space = match datagram[0] >> 4 & 3 {
        0 => {
            let _token = take_length_prefixed(&mut rest)?;
            Space::Initial
        }
        2 => Space::Handshake,
        _ => return None,
    };
    let payload = take_length_prefixed(&mut rest)?;
    let bytes = datagram.split_off(..datagram.len() - rest.len())?;
    Some(Packet {
        space,
        bytes,
        connection_id,
        number_offset: bytes.len() - payload.len(),
    })
}

/// The source connection ID, if `datagram` is a Retry packet.
pub fn parse_retry(datagram: &[u8]) -> Option<&[u8]> {
    let mut rest = datagram.get(5..).filter(|_| datagram[0] & 0xb0 == 0xb0)?;
    let _destination_connection_id = take_length_prefixed(&mut rest)?;
    take_length_prefixed(&mut rest)
}

/// The prefix is a variable-length integer, as which a connection ID's length byte also parses.
fn take_length_prefixed<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let prefix = bytes.split_off(..1 << (bytes.first()? >> 6))?;
    let high_bits = usize::from(prefix[0] & 0x3f);
    let length =
        (prefix[1..].iter()).fold(high_bits, |length, &byte| length << 8 | usize::from(byte));
    bytes.split_off(..length)
}
