//! Symmetric keys that the members of a site share.
//!
//! A member encrypts with the active key and accepts every key of the keyring. So a key is
//! replaced in three steps, each applied to all members before the next: add the new key,
//! activate it, remove the old one.

use std::fmt;
use std::ops::RangeInclusive;
use std::path::Path;

use aws_lc_rs::digest;
use quic_handoff_routing::IdFormat;
use quic_handoff_types::KeyringFingerprints;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::error::{ConfigError, Validation, require, require_range};
use crate::file::{Secrecy, read_toml};
use crate::staged_file::write_secret_file;

/// The IDs of site keys and token keys. Those of connection ID keys depend on the format.
const KEY_IDS: RangeInclusive<u8> = 0..=6;

/// The keys that nodes and routers have.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteKeyring {
    /// The layout of the connection IDs that nodes issue.
    #[serde(default)]
    pub connection_id_format: IdFormat,
    /// Authenticate site datagrams.
    pub site_keys: Keyring<32>,
    /// Encrypt connection IDs. A key's ID is its QUIC-LB config ID.
    pub connection_id_keys: Keyring<16>,
}

impl SiteKeyring {
    /// New random keys.
    pub fn generate(connection_id_format: IdFormat) -> Self {
        Self {
            connection_id_format,
            site_keys: Keyring::generate(0),
            connection_id_keys: Keyring::generate(*connection_id_format.config_ids().start()),
        }
    }

    /// Applies one step of a rotation of `site_keys`, and returns the ID of the newest key.
    pub fn rotate_site_keys(&mut self, step: RotationStep) -> Result<u8, String> {
        self.site_keys.rotate(step, KEY_IDS)
    }

    /// Like [`Self::rotate_site_keys`], for `connection_id_keys`.
    pub fn rotate_connection_id_keys(&mut self, step: RotationStep) -> Result<u8, String> {
        self.connection_id_keys
            .rotate(step, self.connection_id_format.config_ids())
    }

    /// What a member that has loaded these keys reports.
    pub fn compute_fingerprints(&self) -> KeyringFingerprints {
        KeyringFingerprints {
            site_keys: self.site_keys.compute_fingerprint(),
            connection_id_keys: self.connection_id_keys.compute_fingerprint(),
            each_connection_id_key: std::array::from_fn(|index| {
                let key = self.connection_id_keys.iter_active_first().nth(index);
                // Another format makes another cipher of the same key.
                let format_mask = u32::from(self.connection_id_format != IdFormat::default());
                key.map_or(0, |key| (compute_fingerprint([key]) ^ format_mask).max(1))
            }),
        }
    }

    /// Whether a member that reports `loaded` has these keys, or lacks only their latest `add` and
    /// `activate` steps.
    pub fn is_derived_from(&self, loaded: KeyringFingerprints) -> bool {
        self.site_keys.is_derived_from(loaded.site_keys)
            && self
                .connection_id_keys
                .is_derived_from(loaded.connection_id_keys)
    }

    /// Reads and validates the file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let keyring: Self = read_toml(path, Secrecy::Secret)?;
        (keyring.site_keys.validate("site_keys", KEY_IDS))
            .and(keyring.connection_id_keys.validate(
                "connection_id_keys",
                keyring.connection_id_format.config_ids(),
            ))
            .map_err(|reason| ConfigError::invalid(path, reason))?;
        Ok(keyring)
    }

    /// Writes the file atomically. A new one has mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_secret_file(path, self.format_toml().as_bytes())
    }

    /// The content of the file.
    pub fn format_toml(&self) -> Zeroizing<String> {
        format_keyring(self)
    }
}

/// The keys that only nodes have.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeKeyring {
    /// Encrypt TLS session tickets and address validation tokens.
    pub token_keys: Keyring<32>,
}

impl NodeKeyring {
    /// New random keys.
    pub fn generate() -> Self {
        Self {
            token_keys: Keyring::generate(0),
        }
    }

    /// Applies one step of a rotation of `token_keys`, and returns the ID of the newest key.
    pub fn rotate_token_keys(&mut self, step: RotationStep) -> Result<u8, String> {
        self.token_keys.rotate(step, KEY_IDS)
    }

    /// Reads and validates the file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let keyring: Self = read_toml(path, Secrecy::Secret)?;
        keyring
            .token_keys
            .validate("token_keys", KEY_IDS)
            .map_err(|reason| ConfigError::invalid(path, reason))?;
        Ok(keyring)
    }

    /// Writes the file atomically. A new one has mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_secret_file(path, self.format_toml().as_bytes())
    }

    /// The content of the file.
    pub fn format_toml(&self) -> Zeroizing<String> {
        format_keyring(self)
    }
}

/// A hash of `keys`, their IDs and their order. It is never 0.
fn compute_fingerprint<'a, const LENGTH: usize>(
    keys: impl IntoIterator<Item = &'a Key<LENGTH>>,
) -> u32 {
    let mut context = digest::Context::new(&digest::SHA256);
    context.update(b"quic-handoff keyring fingerprint");
    for key in keys {
        context.update(&[key.id]);
        context.update(&*key.secret);
    }
    let prefix = context.finish().as_ref().first_chunk().copied();
    u32::from_be_bytes(prefix.expect("SHA-256 has 32 bytes")).max(1)
}

fn format_keyring(keyring: &impl Serialize) -> Zeroizing<String> {
    Zeroizing::new(toml::to_string(keyring).expect("a keyring has only values that TOML has"))
}

/// The accepted keys for one purpose, of `LENGTH` bytes each, of which one is active.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keyring<const LENGTH: usize> {
    /// The ID of the key that encrypts.
    pub active: u8,
    /// The accepted keys, oldest first.
    pub keys: Vec<Key<LENGTH>>,
}

impl<const LENGTH: usize> Keyring<LENGTH> {
    fn generate(id: u8) -> Self {
        Self {
            active: id,
            keys: vec![Key::generate(id)],
        }
    }

    /// The key that encrypts.
    ///
    /// # Panics
    /// If no key has the ID `active`. In a loaded keyring, one has.
    pub fn active_key(&self) -> &Key<LENGTH> {
        self.find_key(self.active)
            .expect("validation found the active key")
    }

    /// The active key, followed by the other accepted keys.
    pub fn iter_active_first(&self) -> impl Iterator<Item = &Key<LENGTH>> {
        let others = self.keys.iter().filter(|key| key.id != self.active);
        std::iter::once(self.active_key()).chain(others)
    }

    /// The accepted key with the ID `id`.
    pub fn find_key(&self, id: u8) -> Option<&Key<LENGTH>> {
        self.keys.iter().find(|key| key.id == id)
    }

    /// Whether `other` has one of these keys.
    pub fn shares_key_with(&self, other: &Self) -> bool {
        self.keys.iter().any(|key| other.contains_key(key))
    }

    /// Whether a running member that has these keys can go on with `next`. Its peers and its clients
    /// use the active key, or the newest one once that is activated. They may have retired every key
    /// that precedes these, so `next` must not activate one of those.
    pub(crate) fn can_change_to(&self, next: &Self) -> bool {
        let mut keys = [self.active_key()].into_iter().chain(self.keys.last());
        let mut unretired_keys = next.keys.iter().skip_while(|key| !self.contains_key(key));
        keys.any(|key| next.contains_key(key)) && unretired_keys.any(|key| key.id == next.active)
    }

    fn contains_key(&self, key: &Key<LENGTH>) -> bool {
        (self.find_key(key.id)).is_some_and(|own| own.secret == key.secret)
    }

    /// A hash of the keys and of the active key's ID. It is never 0.
    fn compute_fingerprint(&self) -> u32 {
        compute_fingerprint(self.iter_active_first())
    }

    /// The fingerprints of these keys with each of them active.
    pub(crate) fn list_compatible_fingerprints(&self) -> Vec<u32> {
        let mut keyring = self.clone();
        let compute = |key: &Key<LENGTH>| {
            keyring.active = key.id;
            keyring.compute_fingerprint()
        };
        self.keys.iter().map(compute).collect()
    }

    /// Whether adding and activating keys leads from the keyring with `fingerprint` to this one.
    fn is_derived_from(&self, fingerprint: u32) -> bool {
        let mut earlier = self.clone();
        while earlier.compute_fingerprint() != fingerprint {
            match &earlier.keys[..] {
                [.., previous, newest] if newest.id == earlier.active => {
                    earlier.active = previous.id
                }
                [_, _, ..] => drop(earlier.keys.pop()),
                _ => return false,
            }
        }
        true
    }

    fn rotate(&mut self, step: RotationStep, ids: RangeInclusive<u8>) -> Result<u8, String> {
        let newest_id = self.keys.last().map_or(self.active, |key| key.id);
        match (step, newest_id == self.active) {
            (RotationStep::Add, true) => {
                // IDs cycle, so the ID of a key that was just retired is the last to be reused.
                let id = (newest_id..=*ids.end())
                    .chain(ids)
                    .find(|&id| self.find_key(id).is_none())
                    .ok_or("every key ID is in use; retire the old keys first")?;
                self.keys.push(Key::generate(id));
                return Ok(id);
            }
            (RotationStep::Activate, false) => self.active = newest_id,
            (RotationStep::Retire, true) => self.keys.retain(|key| key.id == newest_id),
            (RotationStep::Activate, true) => {
                return Err(format!(
                    "the newest key, {newest_id}, is already active; add a key first"
                ));
            }
            (RotationStep::Add | RotationStep::Retire, false) => {
                return Err(format!(
                    "the newest key, {newest_id}, is not active yet; activate it first"
                ));
            }
        }
        Ok(newest_id)
    }

    fn validate(&self, name: &str, ids: RangeInclusive<u8>) -> Validation {
        for (index, key) in self.keys.iter().enumerate() {
            let id_key = format!("{name}.keys[{index}].id");
            require_range(&id_key, key.id, *ids.start(), *ids.end())?;
            let is_unique = self.keys[..index].iter().all(|other| other.id != key.id);
            require(is_unique, &id_key, key.id, "another key has the same ID")?;
        }
        require(
            self.find_key(self.active).is_some(),
            &format!("{name}.active"),
            self.active,
            "no key has this ID",
        )
    }
}

/// A step of a key rotation. Every member must have loaded one step before any gets the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep {
    /// Adds a random key, which is accepted but not active.
    Add,
    /// Activates the newest key.
    Activate,
    /// Removes every key but the newest, which must be active.
    Retire,
}

/// One key. It is zeroized on drop, and `Debug` omits the secret.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Key<const LENGTH: usize> {
    /// Identifies the key on the wire.
    pub id: u8,
    /// The key's bytes, in the file as hexadecimal digits.
    #[serde(with = "hexadecimal_secret")]
    pub secret: Zeroizing<[u8; LENGTH]>,
}

impl<const LENGTH: usize> Key<LENGTH> {
    fn generate(id: u8) -> Self {
        let mut secret = Zeroizing::new([0; LENGTH]);
        aws_lc_rs::rand::fill(&mut *secret).expect("the operating system supplies random bytes");
        Self { id, secret }
    }
}

impl<const LENGTH: usize> fmt::Debug for Key<LENGTH> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Key");
        fields.field("id", &self.id).finish_non_exhaustive()
    }
}

mod hexadecimal_secret {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use zeroize::Zeroizing;

    pub(super) fn serialize<S: Serializer, const LENGTH: usize>(
        secret: &Zeroizing<[u8; LENGTH]>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&Zeroizing::new(hex::encode(secret.as_slice())))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>, const LENGTH: usize>(
        deserializer: D,
    ) -> Result<Zeroizing<[u8; LENGTH]>, D::Error> {
        let digits = Zeroizing::new(String::deserialize(deserializer)?);
        let mut secret = Zeroizing::new([0; LENGTH]);
        hex::decode_to_slice(digits.as_bytes(), &mut *secret).map_err(|_| {
            D::Error::custom(format_args!("must be {} hexadecimal digits", 2 * LENGTH))
        })?;
        Ok(secret)
    }
}
