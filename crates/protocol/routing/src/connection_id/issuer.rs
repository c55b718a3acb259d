//! Issues one worker's connection IDs and stateless reset tokens.

use std::ops::Range;
use std::sync::Arc;

use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{ConnectionId, ConnectionKey, ResetToken, WorkerId};

use super::cipher::Cipher;
use super::{DecodedId, IdConfig, IdKeyring};
use crate::Incarnation;
use crate::serial::{compute_first_serial, compute_serial_index};

/// A saved generation covers this many IDs in advance, so that few of them cause a write.
const RESERVED_ID_COUNT: u64 = 4096;

/// The IDs that a worker has issued since a connection last left it. Their connections are on no
/// other worker, so they end with the process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Generation {
    /// The worker's process.
    pub issuer: Incarnation,
    /// How many IDs the worker had issued before each.
    pub indexes: Range<u64>,
}

/// Passes each worker's [`Generation`] to the node's next process, which can then reset those
/// connections without a survivor query.
pub trait GenerationStore: Send + Sync {
    /// The latest generation that was saved, by a process that has stopped. It may be lost, but an
    /// earlier one must never take its place.
    fn load_generation(&self, worker_index: u8) -> Option<Generation>;
    /// Replaces the worker's generation before it returns.
    fn save_generation(&self, worker_index: u8, generation: Generation);
}

/// Issues one worker's connection IDs and stateless reset tokens.
///
/// A token is a function of its ID, its issuer's incarnation and the ID key, so any node can compute
/// it after the issuer's death. No node reveals one unless the connection is proven to have ended
/// ([RFC 9000 §21.11](https://www.rfc-editor.org/rfc/rfc9000#section-21.11)).
pub struct IdIssuer {
    keyring: Arc<IdKeyring>,
    worker: WorkerId,
    incarnation: Incarnation,
    /// That of the active config.
    reset_cipher: Cipher,
    issued_count: u64,
    /// The value of `issued_count` when a connection last left the worker.
    generation_start: u64,
    store: Option<Arc<dyn GenerationStore>>,
    /// The end of the indexes in `store`.
    saved_end: u64,
    /// The last generation of the node's previous process.
    inherited: Option<Generation>,
}

impl IdIssuer {
    /// Creates the issuer of `worker` in the process `incarnation`.
    pub fn new(keyring: Arc<IdKeyring>, worker: WorkerId, incarnation: Incarnation) -> Self {
        Self {
            reset_cipher: keyring.active().derive_reset_cipher(),
            keyring,
            worker,
            incarnation,
            issued_count: 0,
            generation_start: 0,
            store: None,
            saved_end: 0,
            inherited: None,
        }
    }

    /// Takes over the generation in `store`, and saves its own there. Call it before any ID is issued.
    pub fn attach_store(&mut self, store: Arc<dyn GenerationStore>) {
        let generation = store.load_generation(self.worker.index);
        self.inherited = generation.filter(|it| !it.indexes.is_empty());
        self.store = Some(store);
    }

    /// Leaves the node's next process no generation, because any connection may outlive this one.
    pub fn detach_store(&mut self) {
        if let Some(store) = self.store.take() {
            store.save_generation(
                self.worker.index,
                self.build_generation(self.generation_start),
            );
        }
    }

    /// The node's previous process, if the store shows that connections may have ended with it.
    pub fn predecessor(&self) -> Option<Incarnation> {
        self.inherited.as_ref().map(|generation| generation.issuer)
    }

    /// The keyring in use.
    #[inline]
    pub fn keyring(&self) -> &Arc<IdKeyring> {
        &self.keyring
    }

    /// Issues later IDs under the active config of `keyring`.
    pub fn set_keyring(&mut self, keyring: Arc<IdKeyring>) {
        self.reset_cipher = keyring.active().derive_reset_cipher();
        self.keyring = keyring;
    }

    /// Issues a new ID that routes to this worker, for the connection `key`.
    pub fn issue_id(&mut self, key: ConnectionKey) -> (ConnectionId, ResetToken) {
        if self.issued_count >= self.saved_end {
            self.save_generation(self.issued_count + RESERVED_ID_COUNT);
        }
        let config = self.keyring.active();
        let first_serial = compute_first_serial(self.incarnation, self.worker.index);
        let id = DecodedId {
            worker: self.worker,
            key,
            serial: first_serial.wrapping_add(self.issued_count as u32),
            config_id: config.config_id,
        };
        self.issued_count += 1;
        let token = compute_token(&self.reset_cipher, self.incarnation, &id);
        (config.encode(self.worker, key, id.serial), token)
    }

    /// The index of the next ID.
    pub fn next_index(&self) -> u64 {
        self.issued_count
    }

    /// Issues no further ID with an index below `index`.
    pub fn skip_to_index(&mut self, index: u64) {
        self.issued_count = self.issued_count.max(index);
    }

    /// Makes every ID issued so far ineligible for [`get_reset_token`](Self::get_reset_token). The
    /// worker calls it whenever a connection leaves it, because some clients honour the token of a
    /// retired ID.
    pub fn start_generation(&mut self) {
        if std::mem::replace(&mut self.generation_start, self.issued_count) != self.issued_count
            && !Mutation::KeepSavedGeneration.is_active()
        {
            self.save_generation(self.issued_count);
        }
    }

    /// The reset token of `id`, if this worker issued it since the latest
    /// [`start_generation`](Self::start_generation), or its predecessor did.
    pub fn get_reset_token(&self, id: &DecodedId) -> Option<ResetToken> {
        // After the serial has wrapped around, an index can also be that of an earlier generation.
        let get_index = |issuer| u64::from(compute_serial_index(issuer, id.worker, id.serial));
        let Generation { issuer, indexes } = match get_index(self.incarnation) < self.issued_count {
            true => self.build_generation(self.issued_count),
            false => self.inherited.clone()?,
        };
        (id.worker == self.worker && indexes.contains(&get_index(issuer)))
            .then(|| self.keyring.compute_reset_token(issuer, id))?
    }

    fn build_generation(&self, end: u64) -> Generation {
        Generation {
            issuer: self.incarnation,
            indexes: self.generation_start..end,
        }
    }

    fn save_generation(&mut self, end: u64) {
        self.saved_end = end;
        if let Some(store) = &self.store {
            store.save_generation(self.worker.index, self.build_generation(end));
        }
    }
}

impl IdKeyring {
    /// The token that the process `issuer` gave to `id`. It must reach a client only if the
    /// connection has ended. Returns `None` if the ID's config is not in the keyring.
    pub fn compute_reset_token(&self, issuer: Incarnation, id: &DecodedId) -> Option<ResetToken> {
        let config = (self.configs.iter()).find(|config| config.config_id == id.config_id)?;
        Some(compute_token(&config.derive_reset_cipher(), issuer, id))
    }
}

impl IdConfig {
    /// No ID encrypts a block of ones, so the key never appears on the wire.
    fn derive_reset_cipher(&self) -> Cipher {
        let mut key = [0xff; 16];
        self.cipher.encrypt(&mut key);
        Cipher::new(&key)
    }
}

/// CBC-MAC, which is a pseudorandom function for inputs of one length. It covers every field of the
/// ID, so changing a plaintext server ID yields no token of the original.
fn compute_token(cipher: &Cipher, issuer: Incarnation, id: &DecodedId) -> ResetToken {
    let blocks = [
        u128::from(issuer.0)
            | u128::from(id.worker.server_id.0) << 64
            | u128::from(id.worker.index) << 80
            | u128::from(id.config_id) << 88,
        u128::from(id.key.to_bits()) | u128::from(id.serial) << 64,
    ];
    blocks.into_iter().fold([0; 16], |state, block| {
        let mut state = (u128::from_le_bytes(state) ^ block).to_le_bytes();
        cipher.encrypt(&mut state);
        state
    })
}
