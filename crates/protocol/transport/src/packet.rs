//! Packet headers, packet numbers and header protection
//! ([RFC 9000 §17](https://www.rfc-editor.org/rfc/rfc9000#section-17)).

use std::ops::Range;

use quic_handoff_types::{ConnectionId, SecretBytes};

use crate::codec::{MAX_VARINT, Reader, Writer};
use crate::context::ConnectionIdIssuer;
use crate::crypto::{HeaderKey, PacketKey, TAG_LENGTH};

/// The only QUIC version that the transport implements.
pub(crate) const VERSION: u32 = 1;

/// The datagram size that every path must carry, and the smallest for an Initial packet
/// ([RFC 9000 §14](https://www.rfc-editor.org/rfc/rfc9000#section-14)).
pub(crate) const MIN_DATAGRAM_SIZE: usize = 1200;

pub(crate) const LONG_HEADER_BIT: u8 = 0x80;
pub(crate) const FIXED_BIT: u8 = 0x40;
const KEY_PHASE_BIT: u8 = 0x04;

/// The type of a packet. For long headers of version 1, the discriminant is the type field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketKind {
    /// An Initial packet.
    Initial = 0,
    /// A 0-RTT packet, which the server never accepts.
    ZeroRtt = 1,
    /// A Handshake packet.
    Handshake = 2,
    /// A Retry packet, which only servers send.
    Retry = 3,
    /// A 1-RTT packet.
    Short,
    /// A long header packet of a version other than 1.
    UnsupportedVersion,
}

/// The unprotected header fields of a packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DatagramHeader<'a> {
    /// The packet's type.
    pub kind: PacketKind,
    /// The Destination Connection ID.
    pub destination_id: &'a [u8],
    pub(crate) version: u32,
    pub(crate) source_id: &'a [u8],
    pub(crate) token: &'a [u8],
    /// From the Packet Number field to the end of the packet. Empty if there is no such field.
    pub(crate) protected: Range<usize>,
}

impl<'a> DatagramHeader<'a> {
    /// Parses the header of the first packet in `datagram`. Returns `None` if it is malformed or
    /// is a Version Negotiation packet.
    #[inline]
    pub fn parse(datagram: &'a [u8], issuer: &dyn ConnectionIdIssuer) -> Option<Self> {
        let (&first_byte, rest) = datagram.split_first()?;
        if first_byte & LONG_HEADER_BIT != 0 {
            return Self::parse_long(datagram);
        }
        let destination_id = rest.get(..issuer.get_id_length(*rest.first()?))?;
        (first_byte & FIXED_BIT != 0).then_some(Self {
            kind: PacketKind::Short,
            destination_id,
            version: VERSION,
            source_id: &[],
            token: &[],
            protected: 1 + destination_id.len()..datagram.len(),
        })
    }

    fn parse_long(datagram: &'a [u8]) -> Option<Self> {
        let mut reader = Reader::new(datagram);
        let first_byte = reader.read_u8()?;
        let version =
            Some(u32::from_be_bytes(reader.read_array()?)).filter(|&version| version != 0)?;
        let mut read_id = || {
            reader
                .read_u8()
                .and_then(|length| reader.read_bytes(length.into()))
        };
        let mut header = Self {
            kind: PacketKind::UnsupportedVersion,
            version,
            destination_id: read_id()?,
            source_id: read_id()?,
            token: &[],
            protected: datagram.len()..datagram.len(),
        };
        if version != VERSION {
            return Some(header);
        }
        // The fixed bit may be 0: a client with a token of the server that this site has replaced
        // greases it (https://www.rfc-editor.org/rfc/rfc9287#section-3.1).
        if header.destination_id.len().max(header.source_id.len()) > ConnectionId::MAX_LENGTH {
            return None;
        }
        header.kind = [
            PacketKind::Initial,
            PacketKind::ZeroRtt,
            PacketKind::Handshake,
            PacketKind::Retry,
        ][usize::from(first_byte >> 4 & 3)];
        if header.kind == PacketKind::Initial {
            header.token = reader.read_prefixed_bytes()?;
        }
        if header.kind != PacketKind::Retry {
            let length = reader.read_prefixed_bytes()?.len();
            let end = datagram.len() - reader.remaining().len();
            header.protected = end - length..end;
        }
        Some(header)
    }
}

/// A received packet whose header protection is removed, but which is not yet authenticated.
pub(crate) struct UnmaskedPacket<'a> {
    pub(crate) number: u64,
    header: &'a [u8],
    body: &'a mut [u8],
}

impl<'a> UnmaskedPacket<'a> {
    /// Removes header protection in place. Returns `None` if `packet` is too short.
    #[inline]
    pub(crate) fn new(
        packet: &'a mut [u8],
        number_offset: usize,
        key: &HeaderKey,
        largest_received: Option<u64>,
    ) -> Option<Self> {
        let mask = key.compute_mask(packet, number_offset)?;
        packet[0] ^= mask[0] & get_protected_bits(packet[0]);
        let number_length = usize::from(packet[0] & 3) + 1;
        let (header, body) = packet.split_at_mut(number_offset + number_length);
        let mut truncated = 0;
        for (byte, mask) in header[number_offset..].iter_mut().zip(&mask[1..]) {
            *byte ^= mask;
            truncated = truncated << 8 | u64::from(*byte);
        }
        Some(Self {
            number: expand_packet_number(truncated, number_length, largest_received),
            header,
            body,
        })
    }

    #[inline]
    pub(crate) fn key_phase(&self) -> bool {
        self.header[0] & KEY_PHASE_BIT != 0
    }

    #[inline]
    pub(crate) fn has_reserved_bits(&self) -> bool {
        let reserved_bits = if self.header[0] & LONG_HEADER_BIT == 0 {
            0x18
        } else {
            0x0c
        };
        self.header[0] & reserved_bits != 0
    }

    /// The size of the Packet Number field in bytes.
    #[inline]
    pub(crate) fn get_number_length(&self) -> usize {
        usize::from(self.header[0] & 3) + 1
    }

    /// The packet's number if `expected` is the next one, and not the largest received plus one.
    pub(crate) fn expand_number_near(&self, expected: u64) -> u64 {
        let length = self.get_number_length();
        let truncated = self.number & ((1 << (8 * length)) - 1);
        expand_packet_number(truncated, length, expected.checked_sub(1))
    }

    /// Whether `key` authenticates the packet as `number`. It decrypts a copy.
    pub(crate) fn is_authentic_as(&self, number: u64, key: &PacketKey) -> bool {
        let mut copy = SecretBytes::from(self.body.to_vec());
        key.open(number, self.header, &mut copy).is_some()
    }

    /// Returns the payload if `key` authenticates the packet.
    #[inline]
    pub(crate) fn decrypt(self, key: &PacketKey) -> Option<&'a [u8]> {
        key.open(self.number, self.header, self.body)
    }
}

#[inline]
const fn get_protected_bits(first_byte: u8) -> u8 {
    if first_byte & LONG_HEADER_BIT == 0 {
        0x1f
    } else {
        0x0f
    }
}

/// The packet number nearest to the next expected one that ends in `truncated`
/// ([RFC 9000 §17.1](https://www.rfc-editor.org/rfc/rfc9000#section-17.1)).
#[inline]
fn expand_packet_number(truncated: u64, length: usize, largest_received: Option<u64>) -> u64 {
    let expected = largest_received.map_or(0, |largest| (largest + 1).min(MAX_VARINT));
    let window = 1 << (8 * length);
    let candidate = expected & !(window - 1) | truncated;
    if candidate + window / 2 <= expected && candidate + window <= MAX_VARINT {
        candidate + window
    } else if candidate > expected + window / 2 && candidate >= window {
        candidate - window
    } else {
        candidate
    }
}

/// A packet number, with a length that spans twice its distance from the largest acknowledged.
#[derive(Clone, Copy)]
pub(crate) struct PacketNumber {
    pub(crate) value: u64,
    length: usize,
}

impl PacketNumber {
    #[inline]
    pub(crate) fn new(value: u64, largest_acked: Option<u64>) -> Self {
        let length = match largest_acked.map_or(value + 1, |largest| value.saturating_sub(largest))
        {
            0..0x80 => 1,
            0x80..0x8000 => 2,
            0x8000..0x80_0000 => 3,
            _ => 4,
        };
        Self { value, length }
    }
}

/// Writes the fields that all long headers have, from the first byte to the source ID.
pub(crate) fn write_long_header(
    writer: &mut Writer,
    first_byte: u8,
    version: u32,
    destination_id: &[u8],
    source_id: &[u8],
) {
    writer.write_u8(LONG_HEADER_BIT | FIXED_BIT | first_byte);
    writer.write_bytes(&version.to_be_bytes());
    for id in [destination_id, source_id] {
        writer.write_u8(id.len() as u8);
        writer.write_bytes(id);
    }
}

/// The position of a packet that is being built in a datagram and is not yet encrypted.
pub(crate) struct PacketDraft {
    pub(crate) number: PacketNumber,
    start: usize,
    payload: Range<usize>,
}

impl PacketDraft {
    /// The most bytes that a short header and the tag add to a payload, without the ID.
    pub(crate) const MAX_SHORT_OVERHEAD: usize = 1 + 4 + TAG_LENGTH;

    /// The most bytes that a long header and the tag add to a payload.
    pub(crate) const MAX_LONG_OVERHEAD: usize =
        1 + 4 + 2 * (1 + ConnectionId::MAX_LENGTH) + 1 + 2 + 4 + TAG_LENGTH;

    /// Writes a short header at the start of `datagram`.
    #[inline]
    pub(crate) fn begin_short(
        datagram: &mut [u8],
        destination_id: &[u8],
        key_phase: bool,
        number: PacketNumber,
    ) -> Self {
        let mut writer = Writer::new(datagram);
        writer.write_u8(
            FIXED_BIT | if key_phase { KEY_PHASE_BIT } else { 0 } | (number.length as u8 - 1),
        );
        writer.write_bytes(destination_id);
        Self::finish_header(writer, 0, number)
    }

    /// Writes an Initial or Handshake header at the offset `start` of `datagram`.
    pub(crate) fn begin_long(
        datagram: &mut [u8],
        start: usize,
        kind: PacketKind,
        destination_id: &[u8],
        source_id: &[u8],
        number: PacketNumber,
    ) -> Self {
        let mut writer = Writer::new(&mut datagram[start..]);
        write_long_header(
            &mut writer,
            (kind as u8) << 4 | (number.length as u8 - 1),
            VERSION,
            destination_id,
            source_id,
        );
        if kind == PacketKind::Initial {
            // A server's Token Length is zero.
            writer.write_u8(0);
        }
        // `seal` fills in the Length field.
        writer.reserve_bytes(2);
        Self::finish_header(writer, start, number)
    }

    #[inline]
    fn finish_header(mut writer: Writer, start: usize, number: PacketNumber) -> Self {
        writer.write_bytes(&number.value.to_be_bytes()[8 - number.length..]);
        let payload_start = start + writer.position();
        Self {
            number,
            start,
            payload: payload_start..payload_start,
        }
    }

    /// Lets `write_frames` append to the payload, up to the end of `datagram` less the tag.
    #[inline]
    pub(crate) fn append<T>(
        &mut self,
        datagram: &mut [u8],
        write_frames: impl FnOnce(&mut Writer) -> T,
    ) -> T {
        let limit = datagram.len() - TAG_LENGTH;
        let mut writer = Writer::new(&mut datagram[self.payload.end..limit]);
        let result = write_frames(&mut writer);
        self.payload.end += writer.position();
        result
    }

    /// Appends PADDING frames until the packet ends at `min_end` or later, and is long enough for
    /// the header protection sample.
    #[inline]
    pub(crate) fn pad(&mut self, datagram: &mut [u8], min_end: usize) {
        let payload_end = min_end
            .saturating_sub(TAG_LENGTH)
            .max(self.payload.start + 4 - self.number.length);
        if payload_end > self.payload.end {
            datagram[self.payload.end..payload_end].fill(0);
            self.payload.end = payload_end;
        }
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.payload.is_empty()
    }

    pub(crate) fn get_payload<'a>(&self, datagram: &'a [u8]) -> &'a [u8] {
        &datagram[self.payload.clone()]
    }

    /// The offset in the datagram at which the encrypted packet ends.
    #[inline]
    pub(crate) fn end(&self) -> usize {
        self.payload.end + TAG_LENGTH
    }

    /// The size of the encrypted packet.
    #[inline]
    pub(crate) fn size(&self) -> usize {
        self.end() - self.start
    }

    /// Encrypts the payload and protects the header. [`Self::pad`] must have been called.
    #[inline]
    pub(crate) fn seal(&self, datagram: &mut [u8], key: &PacketKey, header_key: &HeaderKey) {
        let packet = &mut datagram[self.start..self.end()];
        let header_length = self.payload.start - self.start;
        let number_offset = header_length - self.number.length;
        if packet[0] & LONG_HEADER_BIT != 0 {
            let length = (packet.len() - number_offset) as u16 | 0x4000;
            packet[number_offset - 2..number_offset].copy_from_slice(&length.to_be_bytes());
        }
        let (header, body) = packet.split_at_mut(header_length);
        let (payload, tag) = body.split_at_mut(self.payload.len());
        tag.copy_from_slice(key.seal(self.number.value, header, payload).as_ref());
        let mask = header_key
            .compute_mask(packet, number_offset)
            .expect("the packet is padded for the sample");
        packet[0] ^= mask[0] & get_protected_bits(packet[0]);
        for (byte, mask) in packet[number_offset..header_length]
            .iter_mut()
            .zip(&mask[1..])
        {
            *byte ^= mask;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn packet_number_matches_rfc_9000_appendix_a_examples() {
        assert_eq!(
            expand_packet_number(0x9b32, 2, Some(0xa82f_30ea)),
            0xa82f_9b32
        );
        assert_eq!(PacketNumber::new(0xac_5c02, Some(0xab_e8b3)).length, 2);
        assert_eq!(PacketNumber::new(0xac_e8fe, Some(0xab_e8b3)).length, 3);
    }

    proptest! {
        #[test]
        fn truncated_packet_number_expands_to_its_value(
            largest_acked in 0..MAX_VARINT - (1 << 31),
            bits in 0..(1u64 << 31) - 1,
            shift in 0..31u32,
            received_offset: u64,
        ) {
            let distance = (bits >> shift) + 1;
            let number = PacketNumber::new(largest_acked + distance, Some(largest_acked));
            let truncated = number.value & ((1 << (8 * number.length)) - 1);
            let largest_received = Some(largest_acked + received_offset % distance);
            prop_assert_eq!(expand_packet_number(truncated, number.length, largest_received), number.value);
        }
    }
}
