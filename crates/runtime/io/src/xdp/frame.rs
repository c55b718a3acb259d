//! Ethernet, IP and UDP headers.

use std::net::{IpAddr, SocketAddr};

use quic_handoff_types::Ecn;

pub(super) const ETHERNET_HEADER_LENGTH: usize = 14;
const UDP_HEADER_LENGTH: usize = 8;
const UDP_PROTOCOL: u8 = 17;
const HOP_LIMIT: u8 = 64;

/// The destination's MAC address, followed by the source's.
pub(super) type MacAddresses = [u8; 12];

/// Writes one frame to the start of `buffer`, and returns its length. Returns `None` if it does not
/// fit, or if the addresses are of different families.
#[inline]
pub(super) fn write_frame(
    buffer: &mut [u8],
    mac_addresses: &MacAddresses,
    source: SocketAddr,
    destination: SocketAddr,
    ecn: Ecn,
    payload: &[u8],
) -> Option<usize> {
    let udp_length = u16::try_from(UDP_HEADER_LENGTH + payload.len()).ok()?;
    let (ethernet, packet) = buffer.split_first_chunk_mut::<ETHERNET_HEADER_LENGTH>()?;
    ethernet[..12].copy_from_slice(mac_addresses);
    let (ip_header_length, address_sum) = match (source.ip(), destination.ip()) {
        // https://www.rfc-editor.org/rfc/rfc791#section-3.1, with Don't Fragment set.
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            ethernet[12..].copy_from_slice(&0x0800u16.to_be_bytes());
            let header = packet.first_chunk_mut::<20>()?;
            let [high, low] = udp_length.checked_add(20)?.to_be_bytes();
            let mut words = [
                [0x45, ecn as u8, high, low],
                [0, 0, 0x40, 0],
                [HOP_LIMIT, UDP_PROTOCOL, 0, 0],
                source.octets(),
                destination.octets(),
            ];
            // Reading the sums back from `buffer` would wait until it is in the cache.
            [words[2][2], words[2][3]] = finish_checksum(sum_words(words.as_flattened()));
            header.copy_from_slice(words.as_flattened());
            (header.len(), sum_words(words[3..].as_flattened()))
        }
        // https://www.rfc-editor.org/rfc/rfc8200#section-3
        (IpAddr::V6(source), IpAddr::V6(destination)) => {
            ethernet[12..].copy_from_slice(&0x86ddu16.to_be_bytes());
            let header = packet.first_chunk_mut::<40>()?;
            let [high, low] = udp_length.to_be_bytes();
            header[..8].copy_from_slice(&[
                0x60,
                (ecn as u8) << 4,
                0,
                0,
                high,
                low,
                UDP_PROTOCOL,
                HOP_LIMIT,
            ]);
            header[8..24].copy_from_slice(&source.octets());
            header[24..].copy_from_slice(&destination.octets());
            (
                header.len(),
                sum_words(&source.octets()) + sum_words(&destination.octets()),
            )
        }
        _ => return None,
    };
    // https://www.rfc-editor.org/rfc/rfc768
    let datagram = packet[ip_header_length..].get_mut(..udp_length.into())?;
    let fields = [source.port(), destination.port(), udp_length, 0].map(u16::to_be_bytes);
    datagram[..UDP_HEADER_LENGTH].copy_from_slice(fields.as_flattened());
    datagram[UDP_HEADER_LENGTH..].copy_from_slice(payload);
    let pseudo_header_sum = address_sum + sum_words([[0, UDP_PROTOCOL], fields[2]].as_flattened());
    let checksum =
        finish_checksum(pseudo_header_sum + sum_words(fields.as_flattened()) + sum_words(payload));
    // A checksum of zero would mean that there is none.
    datagram[6..8].copy_from_slice(&if checksum == [0; 2] {
        [0xff; 2]
    } else {
        checksum
    });
    Some(ETHERNET_HEADER_LENGTH + ip_header_length + datagram.len())
}

/// Adds 32-bit words in native byte order, which gives the same checksum as 16-bit words in network
/// order ([RFC 1071 §2](https://www.rfc-editor.org/rfc/rfc1071#section-2)).
#[inline]
fn sum_words(bytes: &[u8]) -> u64 {
    let (words, remainder) = bytes.as_chunks();
    let last_word = std::array::from_fn(|index| remainder.get(index).copied().unwrap_or(0));
    let sum: u64 = words
        .iter()
        .map(|&word| u64::from(u32::from_ne_bytes(word)))
        .sum();
    sum + u64::from(u32::from_ne_bytes(last_word))
}

#[inline]
fn finish_checksum(mut sum: u64) -> [u8; 2] {
    // Four folds suffice for a sum under 2^63, and a branch on it would be mispredicted.
    for _ in 0..4 {
        sum = (sum & 0xffff) + (sum >> 16);
    }
    (!(sum as u16)).to_ne_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The definition of the checksum: a valid region sums to all ones.
    fn is_checksum_valid(parts: &[&[u8]]) -> bool {
        let bytes = parts.concat();
        let words = bytes
            .chunks(2)
            .map(|pair| u32::from(pair[0]) << 8 | u32::from(*pair.get(1).unwrap_or(&0)));
        words.sum::<u32>().is_multiple_of(0xffff)
    }

    #[test]
    fn checksums_are_valid_for_each_family_and_length() {
        for (source, destination, ip_header_length, address_offset) in [
            ("192.0.2.1:443", "198.51.100.7:50000", 20, 12),
            ("[2001:db8::1]:443", "[2001:db8::ff:7]:50000", 40, 8),
        ] {
            for length in 0..300 {
                let payload: Vec<_> = (0..length)
                    .map(|index| (index * 37 + length) as u8)
                    .collect();
                let mut buffer = [0xaa; 400];
                let frame_length = write_frame(
                    &mut buffer,
                    &[2; 12],
                    source.parse().unwrap(),
                    destination.parse().unwrap(),
                    Ecn::Ect0,
                    &payload,
                )
                .unwrap();
                let (header, datagram) =
                    buffer[ETHERNET_HEADER_LENGTH..frame_length].split_at(ip_header_length);
                assert_eq!(&datagram[UDP_HEADER_LENGTH..], payload);
                assert!(is_checksum_valid(&[
                    &header[address_offset..],
                    &[0, UDP_PROTOCOL],
                    &datagram[4..6],
                    datagram
                ]));
                assert!(ip_header_length == 40 || is_checksum_valid(&[header]));
            }
        }
    }

    #[test]
    fn frame_that_exceeds_the_buffer_is_refused() {
        let address = "192.0.2.1:443".parse().unwrap();
        let write_payload = |length| {
            write_frame(
                &mut [0; 100],
                &[2; 12],
                address,
                address,
                Ecn::NotEct,
                &vec![0; length],
            )
        };
        assert_eq!((write_payload(58), write_payload(59)), (Some(100), None));
    }
}
