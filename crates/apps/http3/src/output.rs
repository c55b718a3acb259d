//! Encodes frames, and keeps the layer's own bytes that flow control has not accepted yet.

use h3::proto::varint::VarInt;
use quic_handoff_application::{Connection, StreamId};
use serde::{Deserialize, Serialize};

/// The bytes that wait for room on their streams.
#[derive(Default, Serialize, Deserialize)]
pub struct PendingOutput(Vec<PendingStream>);

#[derive(Serialize, Deserialize)]
struct PendingStream {
    id: u64,
    bytes: Vec<u8>,
    should_finish: bool,
}

impl PendingOutput {
    /// Whether `stream` has bytes that must go before any others.
    #[inline]
    pub fn is_blocked(&self, stream: StreamId) -> bool {
        self.0.iter().any(|pending| pending.id == stream.0)
    }

    /// Writes all of `bytes`, now or when `stream` has room.
    pub fn write(&mut self, connection: &mut dyn Connection, stream: StreamId, bytes: &[u8]) {
        if let Some(pending) = self.find_stream(stream) {
            pending.bytes.extend_from_slice(bytes);
        } else if let Ok(length) = connection.write(stream, bytes)
            && length < bytes.len()
        {
            self.0.push(PendingStream {
                id: stream.0,
                bytes: bytes[length..].to_vec(),
                should_finish: false,
            });
        }
    }

    /// Ends `stream` after its pending bytes.
    pub fn finish(&mut self, connection: &mut dyn Connection, stream: StreamId) {
        match self.find_stream(stream) {
            Some(pending) => pending.should_finish = true,
            None => connection.finish(stream),
        }
    }

    /// Drops the pending bytes of `stream`.
    pub fn discard(&mut self, stream: StreamId) {
        self.0.retain(|pending| pending.id != stream.0);
    }

    pub(crate) fn flush(&mut self, connection: &mut dyn Connection, stream: StreamId) {
        self.0.retain_mut(|pending| {
            if pending.id != stream.0 {
                return true;
            }
            let Ok(length) = connection.write(stream, &pending.bytes) else {
                return false;
            };
            pending.bytes.drain(..length);
            if pending.bytes.is_empty() && pending.should_finish {
                connection.finish(stream);
            }
            !pending.bytes.is_empty()
        });
    }

    pub(crate) fn estimate_size(&self) -> usize {
        self.0.iter().map(|pending| pending.bytes.len()).sum()
    }

    fn find_stream(&mut self, stream: StreamId) -> Option<&mut PendingStream> {
        self.0.iter_mut().find(|pending| pending.id == stream.0)
    }
}

fn append_integers(integers: &[u64], output: &mut Vec<u8>) {
    for &integer in integers {
        (VarInt::from_u64(integer).expect("the integer has 62 bits")).encode(output);
    }
}

/// Encodes `integers`, each below 2^62, as variable-length integers.
pub fn encode_integers(integers: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_integers(integers, &mut bytes);
    bytes
}

/// Appends the type and the length of an HTTP/3 frame or a capsule to `output`.
pub fn append_frame_header(frame_type: u64, length: usize, output: &mut Vec<u8>) {
    append_integers(&[frame_type, length as u64], output);
}

/// Encodes an HTTP/3 frame or a capsule.
pub fn encode_frame(frame_type: u64, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(2 * VarInt::MAX_SIZE + payload.len());
    append_frame_header(frame_type, payload.len(), &mut bytes);
    bytes.extend_from_slice(payload);
    bytes
}
