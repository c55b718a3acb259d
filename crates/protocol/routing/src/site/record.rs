//! The records inside a site datagram.
//!
//! A record is a type byte, a 2-byte length of the rest, header fields and a payload. A receiver
//! skips a type that it does not know.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use quic_handoff_types::{Ecn, ServerId, WorkerId};

use crate::IngressId;

pub(super) const PREFIX_LENGTH: usize = 3;
/// A client packet with an IPv6 address, a [`ForwardTag`] and an [`IngressId`].
pub(super) const MAX_HEADER_LENGTH: usize = PREFIX_LENGTH + 19 + 5 + 12 + IngressId::LENGTH;
/// A relayed peer message.
pub(super) const MAX_PEER_HEADER_LENGTH: usize = PREFIX_LENGTH + 3 + 3;

const TYPE_PADDING: u8 = 0;
const TYPE_CLIENT: u8 = 1;
const TYPE_REPLY: u8 = 2;
const TYPE_PEER: u8 = 3;
const TYPE_MEMBERSHIP: u8 = 4;
pub(super) const TYPE_FRAGMENT: u8 = 5;
const TYPE_TAGGED_CLIENT: u8 = 6;
const TYPE_FORWARD_PROBE: u8 = 7;
const TYPE_FORWARD_ACK: u8 = 8;
const TYPE_PROBE_REQUEST: u8 = 9;
const TYPE_DEATH: u8 = 0x20;
const TYPE_TAKEOVER: u8 = 0x30;
const TYPE_FLAG_RELAY: u8 = 0x80;

const FLAG_IPV6: u8 = 0x04;
const FLAG_ROUTED: u8 = 0x08;
const FLAG_INGRESS: u8 = 0x10;

/// What a record's payload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    /// A datagram from a client.
    Client {
        /// The datagram's source.
        client_address: SocketAddr,
        /// The datagram's ECN codepoint.
        ecn: Ecn,
        /// How long members have held the datagram, with microsecond resolution.
        held_for: Duration,
        /// How many times nodes have forwarded the datagram.
        hop_count: u8,
        /// Whether the sender ran the routing function, so the receiver must not hash it again.
        is_routed: bool,
        /// If set, the receiver answers with a [`Self::ForwardAck`].
        tag: Option<ForwardTag>,
        /// Where the datagram entered the site. A relayed record omits it.
        ingress: Option<IngressId>,
    },
    /// A request for a [`Self::ForwardAck`], without a payload.
    ForwardProbe(ForwardTag),
    /// Repeats the sequence number and the route of a tag that arrived. It has no payload.
    ForwardAck(ForwardTag),
    /// Asks a node to send a [`Self::ForwardProbe`] with this tag through the router that the payload names.
    ProbeRequest(ForwardTag),
    /// A datagram for a router to send from the service address.
    Reply {
        /// The datagram's destination.
        client_address: SocketAddr,
        /// The ECN codepoint to send it with.
        ecn: Ecn,
    },
    /// An opaque message between the workers of two nodes.
    Peer {
        /// The worker that wrote the message, which relays preserve.
        origin: WorkerId,
    },
    /// A membership message. Workers ignore it.
    Membership,
    /// A message about a dead process. Workers ignore it.
    Death,
    /// A message to or from a witness, or a fence.
    Takeover,
}

/// Identifies a forwarded packet or a probe, so that its loss can be detected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForwardTag {
    /// The worker that wrote the record, which relays preserve.
    pub origin: WorkerId,
    /// The number that the forwarding worker gave the packet or probe.
    pub sequence: u64,
    /// 0 for the direct route, or the relay attempt plus 1.
    pub route: u8,
}

impl ForwardTag {
    /// This bit of `sequence` marks a probe that measures a path, and its answer.
    pub const MEASUREMENT_FLAG: u64 = 1 << 63;
}

impl RecordKind {
    /// Whether it is a client's packet or a reply on its usual path, which nothing retransmits.
    #[inline]
    pub(super) fn is_client_traffic(self) -> bool {
        matches!(self, Self::Reply { .. } | Self::Client { tag: None, .. })
    }

    /// Whether the record may wait for others during congestion.
    #[inline]
    pub(super) fn is_deferrable(self) -> bool {
        match self {
            Self::Client { .. } | Self::Reply { .. } => true,
            Self::ForwardProbe(tag) | Self::ForwardAck(tag) => {
                tag.sequence & ForwardTag::MEASUREMENT_FLAG == 0
            }
            _ => false,
        }
    }
}

/// Everything in a record but its payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordHeader {
    /// What the payload is.
    pub kind: RecordKind,
    /// If set, the receiver only passes the record on to this worker, on the same channel and
    /// without `relay_to`.
    pub relay_to: Option<WorkerId>,
}

impl From<RecordKind> for RecordHeader {
    #[inline]
    fn from(kind: RecordKind) -> Self {
        Self {
            kind,
            relay_to: None,
        }
    }
}

/// A record's prefix and header fields.
pub(super) struct EncodedHeader {
    bytes: [u8; MAX_HEADER_LENGTH],
    length: usize,
}

impl EncodedHeader {
    /// `payload_length` plus [`MAX_HEADER_LENGTH`] must fit in 16 bits.
    #[inline]
    pub(super) fn new(header: &RecordHeader, payload_length: usize) -> Self {
        let mut encoded = Self {
            bytes: [0; MAX_HEADER_LENGTH],
            length: PREFIX_LENGTH,
        };
        if let Some(worker) = header.relay_to {
            encoded.bytes[0] = TYPE_FLAG_RELAY;
            encoded.append_worker(worker);
        }
        let record_type = match header.kind {
            RecordKind::Client {
                client_address,
                ecn,
                held_for,
                hop_count,
                is_routed,
                tag,
                ingress,
            } => {
                let ingress = ingress.filter(|_| header.relay_to.is_none());
                let routed_flag = if is_routed { FLAG_ROUTED } else { 0 };
                let ingress_flag = if ingress.is_some() { FLAG_INGRESS } else { 0 };
                encoded.append_address(client_address, ecn as u8 | routed_flag | ingress_flag);
                let micros = u32::try_from(held_for.as_micros()).unwrap_or(u32::MAX);
                encoded.append(micros.to_le_bytes());
                encoded.append([hop_count]);
                if let Some(ingress) = ingress {
                    let [bytes @ .., _, _] = ingress.to_bits().to_le_bytes();
                    encoded.append(bytes);
                }
                match tag {
                    Some(tag) => {
                        encoded.append_tag(tag);
                        TYPE_TAGGED_CLIENT
                    }
                    None => TYPE_CLIENT,
                }
            }
            RecordKind::ForwardProbe(tag) => {
                encoded.append_tag(tag);
                TYPE_FORWARD_PROBE
            }
            RecordKind::ForwardAck(tag) => {
                encoded.append_tag(tag);
                TYPE_FORWARD_ACK
            }
            RecordKind::ProbeRequest(tag) => {
                encoded.append_tag(tag);
                TYPE_PROBE_REQUEST
            }
            RecordKind::Reply {
                client_address,
                ecn,
            } => {
                encoded.append_address(client_address, ecn as u8);
                TYPE_REPLY
            }
            RecordKind::Peer { origin } => {
                encoded.append_worker(origin);
                TYPE_PEER
            }
            RecordKind::Membership => TYPE_MEMBERSHIP,
            RecordKind::Death => TYPE_DEATH,
            RecordKind::Takeover => TYPE_TAKEOVER,
        };
        encoded.bytes[0] |= record_type;
        let body_length = (encoded.length - PREFIX_LENGTH + payload_length) as u16;
        encoded.bytes[1..PREFIX_LENGTH].copy_from_slice(&body_length.to_le_bytes());
        encoded
    }

    #[inline]
    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    #[inline]
    fn append<const N: usize>(&mut self, field: [u8; N]) {
        self.bytes[self.length..][..N].copy_from_slice(&field);
        self.length += N;
    }

    #[inline]
    fn append_worker(&mut self, worker: WorkerId) {
        self.append(worker.server_id.0.to_le_bytes());
        self.append([worker.index]);
    }

    fn append_tag(&mut self, tag: ForwardTag) {
        self.append_worker(tag.origin);
        self.append(tag.sequence.to_le_bytes());
        self.append([tag.route]);
    }

    #[inline]
    fn append_address(&mut self, address: SocketAddr, flags: u8) {
        match address.ip() {
            IpAddr::V4(ip) => {
                self.append([flags]);
                self.append(ip.octets());
            }
            IpAddr::V6(ip) => {
                self.append([flags | FLAG_IPV6]);
                self.append(ip.octets());
            }
        }
        self.append(address.port().to_le_bytes());
    }
}

/// Removes the first record from `records`, and returns its type byte and body. Returns `None` at
/// the end, at padding and at a truncated record.
#[inline]
pub(super) fn split_record<'a>(records: &mut &'a mut [u8]) -> Option<(u8, &'a mut [u8])> {
    let [record_type, low, high] = take_array(records)?;
    let length = usize::from(u16::from_le_bytes([low, high]));
    let (body, rest) = std::mem::take(records).split_at_mut_checked(length)?;
    if record_type == TYPE_PADDING {
        return None;
    }
    *records = rest;
    Some((record_type, body))
}

/// Splits a record's body into header and payload. Returns `None` for a fragment, an unknown type
/// or a truncated header.
#[inline]
pub(super) fn decode_body(
    record_type: u8,
    mut body: &mut [u8],
) -> Option<(RecordHeader, &mut [u8])> {
    let relay_to = match record_type & TYPE_FLAG_RELAY {
        0 => None,
        _ => Some(take_worker(&mut body)?),
    };
    let kind = match record_type & !TYPE_FLAG_RELAY {
        client_type @ (TYPE_CLIENT | TYPE_TAGGED_CLIENT) => {
            let (client_address, flags) = take_address(&mut body)?;
            let micros = u32::from_le_bytes(take_array(&mut body)?);
            let [hop_count] = take_array(&mut body)?;
            RecordKind::Client {
                client_address,
                ecn: Ecn::from_bits(flags),
                held_for: Duration::from_micros(micros.into()),
                hop_count,
                is_routed: flags & FLAG_ROUTED != 0,
                ingress: match flags & FLAG_INGRESS {
                    0 => None,
                    _ => take_ingress(&mut body)?,
                },
                tag: match client_type {
                    TYPE_CLIENT => None,
                    _ => Some(take_tag(&mut body)?),
                },
            }
        }
        TYPE_FORWARD_PROBE => RecordKind::ForwardProbe(take_tag(&mut body)?),
        TYPE_FORWARD_ACK => RecordKind::ForwardAck(take_tag(&mut body)?),
        TYPE_PROBE_REQUEST => RecordKind::ProbeRequest(take_tag(&mut body)?),
        TYPE_REPLY => {
            let (client_address, flags) = take_address(&mut body)?;
            RecordKind::Reply {
                client_address,
                ecn: Ecn::from_bits(flags),
            }
        }
        TYPE_PEER => RecordKind::Peer {
            origin: take_worker(&mut body)?,
        },
        TYPE_MEMBERSHIP => RecordKind::Membership,
        TYPE_DEATH => RecordKind::Death,
        TYPE_TAKEOVER => RecordKind::Takeover,
        _ => return None,
    };
    Some((RecordHeader { kind, relay_to }, body))
}

#[inline]
pub(super) fn take_array<const N: usize>(bytes: &mut &mut [u8]) -> Option<[u8; N]> {
    let (field, rest) = std::mem::take(bytes).split_first_chunk_mut()?;
    *bytes = rest;
    Some(*field)
}

#[inline]
fn take_worker(bytes: &mut &mut [u8]) -> Option<WorkerId> {
    let [low, high, index] = take_array(bytes)?;
    Some(WorkerId {
        server_id: ServerId(u16::from_le_bytes([low, high])),
        index,
    })
}

#[inline]
fn take_ingress(bytes: &mut &mut [u8]) -> Option<Option<IngressId>> {
    let mut bits = [0; 8];
    bits[..IngressId::LENGTH].copy_from_slice(&take_array::<{ IngressId::LENGTH }>(bytes)?);
    Some(IngressId::from_bits(u64::from_le_bytes(bits)))
}

fn take_tag(bytes: &mut &mut [u8]) -> Option<ForwardTag> {
    Some(ForwardTag {
        origin: take_worker(bytes)?,
        sequence: u64::from_le_bytes(take_array(bytes)?),
        route: u8::from_le_bytes(take_array(bytes)?),
    })
}

#[inline]
fn take_address(bytes: &mut &mut [u8]) -> Option<(SocketAddr, u8)> {
    let [flags] = take_array(bytes)?;
    let ip = match flags & FLAG_IPV6 {
        0 => IpAddr::from(take_array::<4>(bytes)?),
        _ => IpAddr::from(take_array::<16>(bytes)?),
    };
    Some((
        SocketAddr::new(ip, u16::from_le_bytes(take_array(bytes)?)),
        flags,
    ))
}
