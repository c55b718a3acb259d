//! Connection snapshots that move together with a group, or with a join of one.
//!
//! A bundle is a zero byte, a length-delimited [`BundleHeader`], and the snapshots. No Protocol
//! Buffers message starts with a zero byte, so a release without groups refuses a bundle.

use prost::Message;
use quic_handoff_types::SecretBytes;

use crate::bundle_header::Content;
use crate::{BundleHeader, DecodeError, require, require_present};

const MARKER: u8 = 0;

/// A decoded bundle.
pub struct Bundle<'a> {
    /// What the connections have in common.
    pub content: Content,
    /// The key and the encoded snapshot of each connection.
    pub parts: Vec<(u64, &'a [u8])>,
}

impl<'a> Bundle<'a> {
    /// Encodes a bundle, into a buffer that is allocated once and zeroized on drop.
    pub fn encode(content: Content, parts: &[(u64, &[u8])]) -> SecretBytes {
        let header = BundleHeader {
            content: Some(content),
            connection_keys: parts.iter().map(|part| part.0).collect(),
            snapshot_lengths: parts.iter().map(|part| part.1.len() as u32).collect(),
        };
        let header = header.encode_length_delimited_to_vec();
        let slices = [&[MARKER][..], &header].into_iter();
        let slices: Vec<_> = slices.chain(parts.iter().map(|part| part.1)).collect();
        SecretBytes::from(slices.concat())
    }

    /// Returns `None` if `bytes` is not a bundle, and so may be the snapshot of one connection.
    pub fn decode(bytes: &'a [u8]) -> Result<Option<Self>, DecodeError> {
        let Some(mut rest) = bytes.strip_prefix(&[MARKER]) else {
            return Ok(None);
        };
        let header =
            BundleHeader::decode_length_delimited(&mut rest).or(Err(DecodeError::Malformed))?;
        let lengths = header
            .snapshot_lengths
            .iter()
            .map(|&length| length as usize);
        let total_length: usize = lengths.clone().sum();
        require(
            total_length == rest.len() && lengths.len() == header.connection_keys.len(),
            "snapshot_lengths",
            total_length,
            "one for each key, with the sum of the bytes after the header",
        )?;
        let parts = (header.connection_keys.iter().zip(lengths))
            .filter_map(|(key, length)| Some((*key, rest.split_off(..length)?)))
            .collect();
        let content = require_present(&header.content, "content")?.clone();
        Ok(Some(Self { content, parts }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Join, Snapshot};

    #[test]
    fn bundle_is_no_snapshot_and_needs_all_its_bytes() {
        let parts = [(7, &b"abc"[..]), (9, b"de")];
        let bytes = Bundle::encode(Content::Join(Join::default()), &parts);
        assert_eq!(Bundle::decode(&bytes).unwrap().unwrap().parts, parts);
        assert!(Snapshot::decode(&bytes).is_err());
        assert!((1..bytes.len()).all(|length| Bundle::decode(&bytes[..length]).is_err()));
    }
}
