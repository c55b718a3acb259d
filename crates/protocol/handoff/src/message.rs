//! The plaintexts of handoff messages. Integers are big-endian.
//!
//! A receiver ignores unknown types, and bytes after the last fixed-size field that it knows.

use std::time::Duration;

use bytes::{Buf, BufMut};
use quic_handoff_peer::{PAYLOAD_HEADER_SIZE, Payload, StreamAck};
use quic_handoff_types::Cost;

use crate::machine::{HandoffId, Nonce, Preparation};
use crate::refusal::Refusal;

/// Tells release 0.1.1 that the target reports confirmations and stores copies. Nothing else reads it.
const CREDIT_FLAGS: u8 = 1 | 1 << 4;

/// The bytes before the data of a [`Message::Fragment`].
pub(crate) const FRAGMENT_HEADER_SIZE: usize = PAYLOAD_HEADER_SIZE + 3 * 4;

/// A source's request for credit for one batch.
#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub handoff_id: HandoffId,
    /// The source's clock, which CREDIT echoes.
    pub sent_at: u64,
    pub connection_count: u16,
    /// The estimated size of the OFFER, or 0 in a probe that reserves nothing.
    pub byte_count: u32,
    /// The source's retry timeout, from which the target derives its own.
    pub repeat_interval: Duration,
    /// What the connections use.
    pub cost: Cost,
    /// Whether they can go to no other worker.
    pub is_directed: bool,
    pub has_group: bool,
    /// Whether the source is about to close them, so that the target may use its reserve.
    pub needs_reserve: bool,
}

/// The CPU time that each worker of a target node can grant.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct SpareReport<'a> {
    /// The [`Cost::cpu`] of one of its cores.
    pub core_capacity: u64,
    /// In 255ths of that, by worker index.
    pub worker_spares: &'a [u8],
}

/// A target's answer to a request for credit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Credit<'a> {
    pub handoff_id: HandoffId,
    /// The `sent_at` of the request, for an RTT sample.
    pub requested_at: u64,
    /// The number of connections that room is reserved for.
    pub grant: Result<u16, Refusal>,
    /// The worker's unreserved capacity, by which the source weights its targets.
    pub free_capacity: u32,
    /// `None` if each key must stay on its default worker.
    pub spares: Option<SpareReport<'a>>,
}

/// A part of an OFFER. Every part but the last has `fragment_size` bytes.
#[derive(Clone, Copy)]
pub(crate) struct Fragment<'a> {
    pub handoff_id: HandoffId,
    pub total_size: u32,
    pub fragment_size: u32,
    pub index: u32,
    pub data: &'a [u8],
}

/// The fields of COMMIT and DONE.
#[derive(Clone, Copy)]
pub(crate) struct Decision {
    pub preparation: Preparation,
    /// In COMMIT, the time from the freeze until READY arrived. In DONE, until the activation.
    pub frozen_for: Duration,
    /// The repetition number of COMMIT, which selects the routes of the answer.
    pub attempt: u8,
    /// Whether that copy of COMMIT was relayed.
    pub is_relayed: bool,
    /// In COMMIT, the connections that the source does not ask about. It is left out if it is empty.
    pub deferred: u128,
}

/// A message of the handoff protocol.
#[derive(Clone, Copy)]
pub(crate) enum Message<'a> {
    Request(Request),
    Credit(Credit<'a>),
    Fragment(Fragment<'a>),
    FragmentAck(StreamAck<'a>),
    /// The XOR of the fragments of parity group `index`.
    Parity(Fragment<'a>),
    /// `results` has a byte for each offered connection: 0, or the code of its [`Refusal`].
    Ready {
        preparation: Preparation,
        attempt: u8,
        results: &'a [u8],
    },
    Commit(Decision),
    Done(Decision),
    Release {
        preparation: Preparation,
        attempt: u8,
    },
    /// The source has resolved the batch. It also acknowledges RELEASE.
    Abort(HandoffId),
}

impl Payload for Message<'_> {
    fn encode(&self, buffer: &mut Vec<u8>) {
        match *self {
            Self::Request(request) => {
                put_header(buffer, 1, request.handoff_id);
                buffer.put_u64(request.sent_at);
                buffer.put_u16(request.connection_count);
                buffer.put_u32(request.byte_count);
                put_duration(buffer, request.repeat_interval);
                for amount in request.cost.to_array() {
                    buffer.put_u64(amount);
                }
                let flags = u8::from(request.is_directed)
                    | u8::from(request.has_group) << 1
                    | u8::from(request.needs_reserve) << 2;
                buffer.put_u8(flags);
            }
            Self::Credit(credit) => {
                put_header(buffer, 2, credit.handoff_id);
                buffer.put_u64(credit.requested_at);
                buffer.put_u8(encode_result(credit.grant.map(drop)));
                buffer.put_u16(credit.grant.unwrap_or(0));
                buffer.put_u32(credit.free_capacity);
                buffer.put_u8(CREDIT_FLAGS);
                if let Some(spares) = credit.spares {
                    buffer.put_u64(spares.core_capacity);
                    buffer.put_u8(spares.worker_spares.len() as u8);
                    buffer.put_slice(spares.worker_spares);
                }
            }
            Self::Fragment(fragment) | Self::Parity(fragment) => {
                let is_parity = matches!(self, Self::Parity(_));
                put_header(buffer, if is_parity { 22 } else { 3 }, fragment.handoff_id);
                buffer.put_u32(fragment.total_size);
                buffer.put_u32(fragment.fragment_size);
                buffer.put_u32(fragment.index);
                buffer.put_slice(fragment.data);
            }
            Self::FragmentAck(ack) => ack.encode(4, buffer),
            Self::Ready {
                preparation,
                attempt,
                results,
            } => {
                put_preparation(buffer, 5, preparation, attempt);
                buffer.put_slice(results);
            }
            Self::Commit(decision) => put_decision(buffer, 6, decision),
            Self::Done(decision) => put_decision(buffer, 7, decision),
            Self::Release {
                preparation,
                attempt,
            } => put_preparation(buffer, 8, preparation, attempt),

            Self::Abort(handoff_id) => put_header(buffer, 9, handoff_id),
        }
    }
}

impl<'a> Message<'a> {
    pub fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        let message_type = bytes.try_get_u8().ok()?;
        let handoff_id = HandoffId(bytes.try_get_u128().ok()?);
        Some(match message_type {
            1 => Self::Request(Request {
                handoff_id,
                sent_at: bytes.try_get_u64().ok()?,
                connection_count: bytes.try_get_u16().ok()?,
                byte_count: bytes.try_get_u32().ok()?,
                repeat_interval: decode_duration(&mut bytes)?,
                cost: decode_cost(&mut bytes)?,
                is_directed: bytes.first().is_some_and(|flags| flags & 1 != 0),
                has_group: bytes.first().is_some_and(|flags| flags & 1 << 1 != 0),
                needs_reserve: bytes.first().is_some_and(|flags| flags & 1 << 2 != 0),
            }),
            2 => Self::Credit(Credit {
                handoff_id,
                requested_at: bytes.try_get_u64().ok()?,
                grant: decode_result(bytes.try_get_u8().ok()?).and(Ok(bytes.try_get_u16().ok()?)),
                free_capacity: bytes.try_get_u32().ok()?,
                spares: decode_spares(bytes.get(1..)?),
            }),
            3 => Self::Fragment(decode_fragment(handoff_id, bytes)?),
            22 => Self::Parity(decode_fragment(handoff_id, bytes)?),
            4 => Self::FragmentAck(StreamAck::decode(handoff_id.0, bytes)?),
            5..=8 => {
                let nonce = Nonce(bytes.try_get_u128().ok()?);
                let preparation = Preparation { handoff_id, nonce };
                let attempt = bytes.try_get_u8().ok()?;
                match message_type {
                    5 => Self::Ready {
                        preparation,
                        attempt,
                        results: bytes,
                    },
                    6 => Self::Commit(decode_decision(preparation, attempt, bytes)?),
                    7 => Self::Done(decode_decision(preparation, attempt, bytes)?),
                    _ => Self::Release {
                        preparation,
                        attempt,
                    },
                }
            }
            9 => Self::Abort(handoff_id),
            _ => return None,
        })
    }
}

pub(crate) fn encode_result(result: Result<(), Refusal>) -> u8 {
    result.map_or_else(|refusal| refusal as u8, |()| 0)
}

pub(crate) fn decode_result(code: u8) -> Result<(), Refusal> {
    match usize::from(code).checked_sub(1) {
        None => Ok(()),
        Some(index) => Err(*Refusal::ALL.get(index).unwrap_or(&Refusal::Unknown)),
    }
}

fn put_header(buffer: &mut Vec<u8>, message_type: u8, handoff_id: HandoffId) {
    buffer.put_u8(message_type);
    buffer.put_u128(handoff_id.0);
}

fn decode_fragment(handoff_id: HandoffId, mut bytes: &[u8]) -> Option<Fragment<'_>> {
    Some(Fragment {
        handoff_id,
        total_size: bytes.try_get_u32().ok()?,
        fragment_size: bytes.try_get_u32().ok()?,
        index: bytes.try_get_u32().ok()?,
        data: bytes,
    })
}

fn put_preparation(buffer: &mut Vec<u8>, message_type: u8, preparation: Preparation, attempt: u8) {
    put_header(buffer, message_type, preparation.handoff_id);
    buffer.put_u128(preparation.nonce.0);
    buffer.put_u8(attempt);
}

fn put_decision(buffer: &mut Vec<u8>, message_type: u8, decision: Decision) {
    put_preparation(buffer, message_type, decision.preparation, decision.attempt);
    put_duration(buffer, decision.frozen_for);
    buffer.put_u8(decision.is_relayed.into());
    if decision.deferred != 0 {
        buffer.put_u128(decision.deferred);
    }
}

fn decode_decision(preparation: Preparation, attempt: u8, mut bytes: &[u8]) -> Option<Decision> {
    Some(Decision {
        preparation,
        attempt,
        frozen_for: decode_duration(&mut bytes)?,
        is_relayed: bytes.try_get_u8().ok()? != 0,
        deferred: bytes.try_get_u128().unwrap_or(0),
    })
}

fn decode_cost(bytes: &mut &[u8]) -> Option<Cost> {
    let mut read_amount = || Some(bytes.try_get_u64().ok()?.min(Cost::UNKNOWN_LIMIT));
    Some(Cost::from_array([
        read_amount()?,
        read_amount()?,
        read_amount()?,
    ]))
}

fn decode_spares(mut bytes: &[u8]) -> Option<SpareReport<'_>> {
    let core_capacity = bytes.try_get_u64().ok()?;
    let worker_count = bytes.try_get_u8().ok()?;
    Some(SpareReport {
        core_capacity,
        worker_spares: bytes.split_off(..usize::from(worker_count))?,
    })
}

fn put_duration(buffer: &mut Vec<u8>, duration: Duration) {
    buffer.put_u32(u32::try_from(duration.as_micros()).unwrap_or(u32::MAX));
}

fn decode_duration(bytes: &mut &[u8]) -> Option<Duration> {
    Some(Duration::from_micros(bytes.try_get_u32().ok()?.into()))
}

#[cfg(test)]
mod tests {
    use quic_handoff_types::Random;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn arbitrary_message_is_rejected_or_has_a_stable_encoding() {
        let reencode = |bytes: &[u8]| {
            let mut encoded = Vec::new();
            Message::decode(bytes)?.encode(&mut encoded);
            Some(encoded)
        };
        let mut random = Random::seed_from_u64(1);
        let mut decoded_count = 0;
        for _ in 0..10_000 {
            let mut bytes = vec![random.random_range(0..23)];
            bytes.resize_with(random.random_range(0..80), || random.random());
            if let Some(encoded) = reencode(&bytes) {
                assert_eq!(reencode(&encoded), Some(encoded));
                decoded_count += 1;
            }
        }
        assert!(decoded_count > 1000);
    }
}
