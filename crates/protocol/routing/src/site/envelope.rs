//! The envelope header, and the keys that authenticate a datagram.

use std::fmt;
use std::time::Duration;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;

use crate::keyring::{KeyringError, check_unique_ids};
use crate::table::mix_bits;
use crate::{Channel, Incarnation};

pub(super) const HEADER_LENGTH: usize = 15;
pub(super) const TAG_LENGTH: usize = 16;
const FORMAT_VERSION: u8 = 1;
const FLAG_CLIENT_TRAFFIC: u8 = 2;
/// The bits of the flags byte from this one on hold the requested interval in milliseconds.
const INTERVAL_SHIFT: u32 = 2;
/// The bits of a session ID from this one on hold the [`SenderTag`].
const SENDER_TAG_SHIFT: u32 = 44;

/// A secret that all members of a site share.
#[derive(Clone)]
pub struct SiteKey {
    id: u8,
    secret: hmac::Key,
}

impl SiteKey {
    /// A key that datagrams name by `id`.
    pub fn new(id: u8, secret: &[u8; 32]) -> Self {
        Self {
            id,
            secret: hmac::Key::new(hmac::HMAC_SHA256, secret),
        }
    }

    pub(super) fn id(&self) -> u8 {
        self.id
    }

    /// The key of one session. It depends on the receiver, so no other thread or process accepts
    /// the session's datagrams.
    pub(super) fn derive_session_key(&self, session_id: u64, receiver: ReceiverId) -> SessionKey {
        let mut context = hmac::Context::with_key(&self.secret);
        context.update(b"quic-handoff site session");
        context.update(&session_id.to_le_bytes());
        context.update(&receiver.incarnation.0.to_le_bytes());
        context.update(&receiver.thread_index.to_le_bytes());
        let key = UnboundKey::new(&AES_128_GCM, &context.sign().as_ref()[..16]);
        SessionKey(LessSafeKey::new(key.expect("an AES-128 key has 16 bytes")))
    }
}

impl fmt::Debug for SiteKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SiteKey({})", self.id)
    }
}

/// The site keys: one that authenticates outgoing datagrams, and others that are still accepted.
#[derive(Clone, Debug)]
pub struct SiteKeyring {
    /// The active key is first.
    keys: Vec<SiteKey>,
    compatible_fingerprints: Vec<u32>,
}

impl SiteKeyring {
    /// Fails if two keys have the same ID.
    pub fn new(active: SiteKey, accepted: Vec<SiteKey>) -> Result<Self, KeyringError> {
        let keys: Vec<_> = [active].into_iter().chain(accepted).collect();
        check_unique_ids(keys.iter().map(SiteKey::id))?;
        Ok(Self {
            keys,
            compatible_fingerprints: Vec::new(),
        })
    }

    /// Sets the `site_keys` fingerprints of the keyrings that have the same keys, whichever is active.
    #[must_use]
    pub fn with_compatible_fingerprints(self, compatible_fingerprints: Vec<u32>) -> Self {
        Self {
            compatible_fingerprints,
            ..self
        }
    }

    /// Whether a member is known to accept the active key, if it sends with the key `key_id` and
    /// announces `fingerprint` for its site keys.
    pub fn is_accepted_by(&self, key_id: u8, fingerprint: u32) -> bool {
        key_id == self.active().id() || self.compatible_fingerprints.contains(&fingerprint)
    }

    pub(super) fn active(&self) -> &SiteKey {
        &self.keys[0]
    }

    pub(super) fn get_key(&self, id: u8) -> Option<&SiteKey> {
        self.keys.iter().find(|key| key.id == id)
    }
}

/// One receiving thread of one process.
#[derive(Clone, Copy)]
pub(super) struct ReceiverId {
    incarnation: Incarnation,
    thread_index: u16,
}

impl ReceiverId {
    pub(super) fn new(incarnation: Incarnation, worker_index: u8, channel: Channel) -> Self {
        let thread_index = match channel {
            Channel::Control => u16::MAX,
            Channel::Tunnel | Channel::Handoff => worker_index.into(),
        };
        Self {
            incarnation,
            thread_index,
        }
    }
}

/// A hash of a worker thread, with which its session IDs begin. A collision only makes a third thread
/// pack datagrams needlessly.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SenderTag(u64);

impl SenderTag {
    pub(super) fn new(incarnation: Incarnation, worker_index: u8) -> Self {
        Self::from_session_id(mix_bits(incarnation.0 ^ u64::from(worker_index)))
    }

    pub(super) fn from_session_id(session_id: u64) -> Self {
        Self(session_id >> SENDER_TAG_SHIFT)
    }

    /// A first session ID whose successors keep the tag. Incarnations are random, so two threads'
    /// IDs are as unlikely to meet as 63 random bits.
    pub(super) fn build_session_id(self, random_bits: u64) -> u64 {
        self.0 << SENDER_TAG_SHIFT | random_bits >> (u64::BITS - SENDER_TAG_SHIFT + 1)
    }
}

/// Authenticates the datagrams of one session with AES-GMAC, whose nonce is the sequence number.
pub(super) struct SessionKey(LessSafeKey);

impl SessionKey {
    /// Overwrites the last [`TAG_LENGTH`] bytes of `datagram` with the tag of the rest.
    pub(super) fn write_tag(&self, sequence: u32, datagram: &mut [u8]) {
        let (content, tag) = datagram.split_at_mut(datagram.len() - TAG_LENGTH);
        let computed = self
            .0
            .seal_in_place_separate_tag(build_nonce(sequence), Aad::from(&*content), &mut [])
            .expect("a datagram is within the AES-GCM length limit");
        tag.copy_from_slice(computed.as_ref());
    }

    pub(super) fn verify_tag(&self, sequence: u32, content: &[u8], tag: &mut [u8]) -> bool {
        self.0
            .open_in_place(build_nonce(sequence), Aad::from(content), tag)
            .is_ok()
    }
}

fn build_nonce(sequence: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..4].copy_from_slice(&sequence.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[derive(Clone, Copy)]
pub(super) struct EnvelopeHeader {
    pub(super) key_id: u8,
    /// Whether any record is a fragment. Other datagrams are parsed only once.
    pub(super) has_fragments: bool,
    /// Whether it has clients' packets or replies on their usual path. Only such sessions' loss counts as congestion.
    pub(super) has_client_traffic: bool,
    /// The least time that the sender asks the receiver to leave between its datagrams, below 64 ms.
    pub(super) requested_interval: Duration,
    pub(super) session_id: u64,
    pub(super) sequence: u32,
}

impl EnvelopeHeader {
    /// The offset of the `has_fragments` byte.
    pub(super) const FLAGS_OFFSET: usize = 2;

    pub(super) fn encode(self, datagram: &mut [u8]) {
        let flags = u8::from(self.has_fragments)
            | (u8::from(self.has_client_traffic) * FLAG_CLIENT_TRAFFIC)
            | (self.requested_interval.subsec_millis() as u8) << INTERVAL_SHIFT;
        datagram[..3].copy_from_slice(&[FORMAT_VERSION, self.key_id, flags]);
        datagram[3..11].copy_from_slice(&self.session_id.to_le_bytes());
        datagram[11..HEADER_LENGTH].copy_from_slice(&self.sequence.to_le_bytes());
    }

    pub(super) fn decode(datagram: &[u8]) -> Option<Self> {
        let (&[version, key_id, flags], rest) = datagram.split_first_chunk()?;
        let (session_id, rest) = rest.split_first_chunk()?;
        (version == FORMAT_VERSION).then_some(Self {
            key_id,
            has_fragments: flags & 1 != 0,
            has_client_traffic: flags & FLAG_CLIENT_TRAFFIC != 0,
            requested_interval: Duration::from_millis((flags >> INTERVAL_SHIFT).into()),
            session_id: u64::from_le_bytes(*session_id),
            sequence: u32::from_le_bytes(*rest.first_chunk()?),
        })
    }
}
