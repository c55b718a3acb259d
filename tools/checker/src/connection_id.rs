//! Reads single-block QUIC-LB connection IDs.

use aws_lc_rs::cipher::{AES_128, DecryptingKey, DecryptionContext, UnboundCipherKey};

/// An ID's plaintext starts with a 2-byte server ID, a 1-byte worker index and the 7-byte key.
pub(crate) struct IdDecoder(DecryptingKey);

impl IdDecoder {
    pub fn new(key: &[u8; 16]) -> Self {
        let cipher = UnboundCipherKey::new(&AES_128, key).and_then(DecryptingKey::ecb);
        Self(cipher.expect("any 16 bytes are an AES-128 key"))
    }

    /// The node that issued `id`.
    pub fn decode_server_id(&self, id: &[u8]) -> Option<u16> {
        let block = self.decrypt_block(id)?;
        Some(u16::from_be_bytes([block[0], block[1]]))
    }

    pub fn decode_connection_key(&self, id: &[u8]) -> Option<u64> {
        let key = &self.decrypt_block(id)?[3..10];
        Some(key.iter().fold(0, |key, &byte| key << 8 | u64::from(byte)))
    }

    fn decrypt_block(&self, id: &[u8]) -> Option<[u8; 16]> {
        let mut block: [u8; 16] = id.get(1..17)?.try_into().ok()?;
        self.0.decrypt(&mut block, DecryptionContext::None).ok()?;
        Some(block)
    }
}
