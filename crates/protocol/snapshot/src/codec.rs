//! Encoding, and decoding with validation of the outer message.

use quic_handoff_types::SecretBytes;

use crate::prediction::xor_predictions;
use crate::wire::{decode_message, encode_message};
use crate::{
    FORMAT_VERSION, InvalidField, MAX_APPLICATION_NAME_LENGTH, MAX_SNAPSHOT_SIZE,
    SUPPORTED_FEATURES, Snapshot, require, require_present,
};

/// The reason why bytes are not a snapshot that this release can restore.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input exceeds [`MAX_SNAPSHOT_SIZE`].
    #[error("snapshot size {0} exceeds the limit of {MAX_SNAPSHOT_SIZE} bytes")]
    TooLarge(usize),
    /// The input is not a Protocol Buffers message of this schema.
    #[error("malformed snapshot: not a Protocol Buffers message of this schema")]
    Malformed,
    /// The format version is not [`FORMAT_VERSION`].
    #[error("snapshot format_version {0} is not the supported version {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    /// These required features are not in [`SUPPORTED_FEATURES`].
    #[error("snapshot required_features has the unsupported bits {0:#x}")]
    UnsupportedFeatures(u64),
    /// A field of the outer message is invalid.
    #[error(transparent)]
    InvalidField(#[from] InvalidField),
}

impl Snapshot {
    /// Encodes the snapshot into a buffer that is zeroized on drop.
    pub fn encode(mut self) -> SecretBytes {
        self.toggle_predictions();
        encode_message(&self)
    }

    /// Decodes `bytes`, and checks the size, the version, the features and the outer fields.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_SNAPSHOT_SIZE {
            return Err(DecodeError::TooLarge(bytes.len()));
        }
        let mut snapshot: Self = decode_message(bytes).ok_or(DecodeError::Malformed)?;
        snapshot.validate()?;
        snapshot.toggle_predictions();
        Ok(snapshot)
    }

    fn toggle_predictions(&mut self) {
        if let Some(transport) = &mut self.transport {
            xor_predictions(transport);
        }
    }

    fn validate(&self) -> Result<(), DecodeError> {
        if self.format_version != FORMAT_VERSION {
            return Err(DecodeError::UnsupportedVersion(self.format_version));
        }
        let unsupported_features = self.required_features & !SUPPORTED_FEATURES;
        if unsupported_features != 0 {
            return Err(DecodeError::UnsupportedFeatures(unsupported_features));
        }
        let key = self.connection_key;
        require(key < 1 << 56, "connection_key", key, "below 2^56")?;
        require(self.epoch < 1 << 62, "epoch", self.epoch, "below 2^62")?;
        if self.compact_transport.is_none() {
            require_present(&self.transport, "transport")?;
        }
        let name_length = require_present(&self.application, "application")?
            .name
            .len();
        require(
            name_length <= MAX_APPLICATION_NAME_LENGTH,
            "application.name length",
            name_length,
            "at most 255",
        )?;
        Ok(())
    }
}

impl crate::Transport {
    /// Encodes the message for [`CompactTransport`](crate::CompactTransport).
    pub fn encode_compact(mut self) -> SecretBytes {
        xor_predictions(&mut self);
        encode_message(&self)
    }

    /// The inverse of [`Self::encode_compact`]. Returns `None` if `bytes` is malformed.
    pub fn decode_compact(bytes: &[u8]) -> Option<Self> {
        let mut transport = decode_message(bytes)?;
        xor_predictions(&mut transport);
        Some(transport)
    }
}

impl crate::Keys {
    /// Encodes the keys alone, for a copy before the freeze.
    pub fn encode_copy(&self) -> SecretBytes {
        encode_message(self)
    }

    /// The inverse of [`Self::encode_copy`].
    pub fn decode_copy(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_message(bytes).ok_or(DecodeError::Malformed)
    }
}

impl crate::Streams {
    /// Encodes a segment of a connection's streams. It has no keys.
    pub fn encode_segment(&self) -> Vec<u8> {
        std::mem::take(&mut encode_message(self))
    }

    /// The inverse of [`Self::encode_segment`].
    pub fn decode_segment(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_message(bytes).ok_or(DecodeError::Malformed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Application, Secret, Transport};

    fn decode_changed(change: impl FnOnce(&mut Snapshot)) -> Result<Snapshot, DecodeError> {
        let mut snapshot = Snapshot {
            format_version: FORMAT_VERSION,
            transport: Some(Transport::default()),
            application: Some(Application::default()),
            ..Snapshot::default()
        };
        change(&mut snapshot);
        Snapshot::decode(&snapshot.encode())
    }

    #[test]
    fn decode_refuses_what_it_cannot_honour() {
        assert_eq!(
            decode_changed(|snapshot| snapshot.format_version = 3),
            Err(DecodeError::UnsupportedVersion(3))
        );
        assert_eq!(
            decode_changed(|snapshot| snapshot.required_features = 1 << 63),
            Err(DecodeError::UnsupportedFeatures(1 << 63))
        );
        assert_eq!(
            decode_changed(|snapshot| snapshot.transport = None)
                .unwrap_err()
                .to_string(),
            "snapshot field transport is absent, but must be present"
        );
        assert_eq!(
            Snapshot::decode(&vec![0; MAX_SNAPSHOT_SIZE + 1]),
            Err(DecodeError::TooLarge(MAX_SNAPSHOT_SIZE + 1))
        );
        assert!(matches!(
            Snapshot::decode(&[0x32, 5, 0]),
            Err(DecodeError::Malformed)
        ));
    }

    #[test]
    fn decode_ignores_a_field_of_a_later_release() {
        let snapshot = decode_changed(|snapshot| snapshot.epoch = 7).unwrap();
        let bytes = [&snapshot.clone().encode()[..], &[15 << 3, 1]].concat();
        assert_eq!(Snapshot::decode(&bytes), Ok(snapshot));
    }

    #[test]
    fn debug_output_omits_key_material() {
        assert_eq!(format!("{:?}", Secret::new(&[7; 32])), "Secret(32 bytes)");
    }
}
