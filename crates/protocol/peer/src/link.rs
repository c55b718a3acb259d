//! Peer links, and the end-to-end encryption of messages under their keys.
//!
//! After its prefix, a sealed message has the link ID (8 bytes), the sender's counter (8) and the
//! AES-256-GCM ciphertext. Every worker of both nodes has the same key, so the nonce is the
//! sender's server ID, worker index and counter. The destination is associated data.

use std::collections::BTreeMap;
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use bytes::{Buf, BufMut};
use quic_handoff_types::{Instant, SecretBytes, ServerId, WorkerId, timing};

use crate::message::{Kind, Payload};

const HEADER_SIZE: usize = 2 + 8 + 8;

/// The bytes that sealing adds to a [`Payload`].
pub const SEAL_OVERHEAD: usize = HEADER_SIZE + 16;

/// How long the key of a replaced or removed link still serves the batches that use it.
const RETIRED_LINK_LIFETIME: Duration = timing::HANDOFF_RECORD_LIFETIME;

/// A worker of another node, and the link to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Peer {
    /// The other worker.
    pub worker: WorkerId,
    link_id: u64,
}

struct Link {
    server_id: ServerId,
    worker_count: u8,
    key: LessSafeKey,
    expires_at: Instant,
}

/// The links of one worker.
pub(crate) struct Links {
    local: WorkerId,
    links: BTreeMap<u64, Link>,
    /// The link that new handoffs to each node use.
    current: BTreeMap<ServerId, u64>,
    next_expiry: Instant,
    /// When each node's key was last missing, for a message in either direction.
    pub request_times: BTreeMap<ServerId, Instant>,
    /// It is shared by all links, so it does not restart when a key is added again.
    counter: u64,
    buffer: Vec<u8>,
}

impl Links {
    /// Creates the links of the worker `local`, which sends messages of up to `max_message_size` bytes.
    pub fn new(local: WorkerId, max_message_size: usize) -> Self {
        Self {
            local,
            links: BTreeMap::new(),
            current: BTreeMap::new(),
            next_expiry: Instant::NEVER,
            request_times: BTreeMap::new(),
            counter: 0,
            // Plaintext is encrypted in place, and a reallocation would leave a copy of it.
            buffer: Vec::with_capacity(max_message_size),
        }
    }

    /// Adds or replaces the link to `server_id`. Only the two processes may know `secret`.
    pub fn add(&mut self, now: Instant, server_id: ServerId, worker_count: u8, secret: &[u8; 32]) {
        self.remove(now, server_id);
        let secret = hmac::Key::new(hmac::HMAC_SHA256, secret);
        let link_id = hmac::sign(&secret, b"link id").as_ref().get_u64();
        let key = UnboundKey::new(&AES_256_GCM, hmac::sign(&secret, b"link key").as_ref())
            .expect("HMAC-SHA256 yields the 32 bytes of an AES-256 key");
        let link = Link {
            server_id,
            worker_count: worker_count.max(1),
            key: LessSafeKey::new(key),
            expires_at: Instant::NEVER,
        };
        self.links.insert(link_id, link);
        self.current.insert(server_id, link_id);
        self.request_times.remove(&server_id);
    }

    /// Retires the link to `server_id`. Its key still serves the exchanges in progress until it expires.
    pub fn remove(&mut self, now: Instant, server_id: ServerId) {
        let link_id = self.current.remove(&server_id);
        if let Some(link) = link_id.and_then(|link_id| self.links.get_mut(&link_id)) {
            link.expires_at = now + RETIRED_LINK_LIFETIME;
            self.next_expiry = self.next_expiry.min(link.expires_at);
        }
    }

    /// Deletes the keys that have expired.
    pub fn remove_expired(&mut self, now: Instant) {
        if now >= self.next_expiry {
            self.links.retain(|_, link| now < link.expires_at);
            let expiries = self.links.values().map(|link| link.expires_at);
            self.next_expiry = expiries.min().unwrap_or(Instant::NEVER);
        }
    }

    /// When [`Self::remove_expired`] is due.
    pub fn next_timeout(&self) -> Instant {
        self.next_expiry
    }

    /// Current and retired links.
    pub fn count_entries(&self) -> usize {
        self.links.len()
    }

    /// The worker count of a node, if it has a current link.
    pub fn get_worker_count(&self, server_id: ServerId) -> Option<u8> {
        Some(self.links.get(self.current.get(&server_id)?)?.worker_count)
    }

    /// The peer for a new handoff to `worker`.
    pub fn get_peer(&self, worker: WorkerId) -> Option<Peer> {
        let link_id = *self.current.get(&worker.server_id)?;
        Some(Peer { worker, link_id })
    }

    /// Encrypts `message`, under the node's current link if that of `peer` has expired. Returns
    /// `None` if there is neither.
    pub fn seal(&mut self, peer: Peer, message: &impl Payload) -> Option<&[u8]> {
        let link_id = match self.links.contains_key(&peer.link_id) {
            true => peer.link_id,
            false => *self.current.get(&peer.worker.server_id)?,
        };
        let key = &self.links.get(&link_id)?.key;
        self.counter += 1;
        self.buffer.clear();
        self.buffer.put_slice(&Kind::Sealed.to_prefix());
        self.buffer.put_u64(link_id);
        self.buffer.put_u64(self.counter);
        message.encode(&mut self.buffer);
        let tag = key
            .seal_in_place_separate_tag(
                build_nonce(self.local, self.counter),
                Aad::from(encode_worker(peer.worker)),
                &mut self.buffer[HEADER_SIZE..],
            )
            .expect("a message is far below the AES-GCM size limit");
        self.buffer.put_slice(tag.as_ref());
        Some(&self.buffer)
    }

    /// Authenticates and decrypts the bytes after the prefix of a sealed message.
    pub fn open(
        &mut self,
        now: Instant,
        origin: WorkerId,
        mut sealed: &[u8],
    ) -> Option<(Peer, SecretBytes)> {
        let link_id = sealed.try_get_u64().ok()?;
        let counter = sealed.try_get_u64().ok()?;
        let Some(link) = self.links.get_mut(&link_id) else {
            // An interrupted dial leaves its new key at one end only.
            self.request_times.insert(origin.server_id, now);
            return None;
        };
        if link.server_id != origin.server_id {
            return None;
        }
        let mut plaintext = SecretBytes::from(sealed.to_vec());
        let aad = Aad::from(encode_worker(self.local));
        let nonce = build_nonce(origin, counter);
        let length = link
            .key
            .open_in_place(nonce, aad, &mut plaintext)
            .ok()?
            .len();
        plaintext.truncate(length);
        // After two dials have crossed, each end can have retired the key that the other sends with.
        if self.current.contains_key(&origin.server_id) {
            link.expires_at = link.expires_at.max(now + RETIRED_LINK_LIFETIME);
        }
        let peer = Peer {
            worker: origin,
            link_id,
        };
        Some((peer, plaintext))
    }
}

fn encode_worker(worker: WorkerId) -> [u8; 4] {
    let [high, low] = worker.server_id.0.to_be_bytes();
    [high, low, worker.index, 0]
}

fn build_nonce(sender: WorkerId, counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..4].copy_from_slice(&encode_worker(sender));
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
