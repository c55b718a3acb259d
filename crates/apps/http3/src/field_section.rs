//! QPACK ([RFC 9204](https://www.rfc-editor.org/rfc/rfc9204)) without a dynamic table, so that there is no
//! compression state to move.

use h3::qpack::{DecoderError, HeaderField, decode_stateless, encode_stateless};

use crate::input::frame_type;
use crate::output::append_frame_header;

/// The limit of a request's fields: of their HEADERS frame, and of their decoded size with 32 bytes for
/// each ([RFC 9114 §4.2.2](https://www.rfc-editor.org/rfc/rfc9114#section-4.2.2)).
pub const MAX_FIELD_SECTION_SIZE: usize = 32 << 10;

/// The Required Insert Count and the Base, which are both 0.
const PREFIX_LENGTH: usize = 2;
/// A reference to the name `:status`, and the length of a literal value. Every status has this form, as
/// in release 0.1.1, so that it is readable in a capture.
const STATUS_LINE_START: [u8; 3] = [0x5f, 0x09, 0x03];

pub(crate) enum DecodeError {
    TooLarge,
    /// A connection error.
    InvalidEncoding,
}

pub(crate) fn decode_fields(mut payload: &[u8]) -> Result<Vec<HeaderField>, DecodeError> {
    match decode_stateless(&mut payload, MAX_FIELD_SECTION_SIZE as u64) {
        Ok(decoded) => Ok(decoded.fields),
        Err(DecoderError::HeaderTooLong(_)) => Err(DecodeError::TooLarge),
        Err(_) => Err(DecodeError::InvalidEncoding),
    }
}

/// Appends a HEADERS frame to `output`: a response's with a `status`, and otherwise trailers. Names are
/// converted to lowercase, and [connection-specific](is_connection_specific) fields are omitted.
pub fn encode_headers<'a>(
    status: Option<http::StatusCode>,
    fields: impl IntoIterator<Item = (&'a str, &'a [u8])>,
    output: &mut Vec<u8>,
) {
    let fields = (fields.into_iter())
        .map(|(name, value)| HeaderField::new(name.to_ascii_lowercase(), value.trim_ascii()))
        .filter(|field| !is_connection_specific(&field.name));
    let mut payload = Vec::with_capacity(256);
    encode_stateless(&mut payload, fields).expect("every byte has a Huffman code");
    if let Some(status) = status {
        let line = STATUS_LINE_START.into_iter().chain(status.as_str().bytes());
        payload.splice(PREFIX_LENGTH..PREFIX_LENGTH, line);
    }
    append_frame_header(frame_type::HEADERS, payload.len(), output);
    output.extend_from_slice(&payload);
}

/// Whether the lowercase `name` concerns one HTTP/1.1 connection, so that HTTP/3 forbids it
/// ([RFC 9114 §4.2](https://www.rfc-editor.org/rfc/rfc9114#section-4.2)).
pub fn is_connection_specific(name: &[u8]) -> bool {
    matches!(
        name,
        b"connection"
            | b"keep-alive"
            | b"proxy-connection"
            | b"te"
            | b"transfer-encoding"
            | b"upgrade"
    )
}
