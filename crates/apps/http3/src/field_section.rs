//! QPACK ([RFC 9204](https://www.rfc-editor.org/rfc/rfc9204)) without a dynamic table, so that there is no
//! compression state to move.
//!
//! The static table is `h3`'s, and the Huffman code that of `octets`. Only the three forms of a field line
//! are here, because `h3`'s codec allocates several times for each string (`journal/http3.md`).

use std::borrow::Cow;
use std::sync::LazyLock;

use h3::qpack::{HeaderField, decode_stateless};
use octets::{Octets, OctetsMut};
use rustc_hash::FxHashMap;

use crate::input::frame_type;
use crate::output::append_frame_header;

/// The limit of a request's fields: of their HEADERS frame, and of their decoded size with 32 bytes for
/// each ([RFC 9114 §4.2.2](https://www.rfc-editor.org/rfc/rfc9114#section-4.2.2)).
pub const MAX_FIELD_SECTION_SIZE: usize = 32 << 10;
const FIELD_OVERHEAD: usize = 32;

/// The Required Insert Count and the Base.
const SECTION_PREFIX: [u8; 2] = [0, 0];
/// The leading bits of each [form](https://www.rfc-editor.org/rfc/rfc9204#section-4.5.2) of a line that
/// needs no dynamic table, and the count of the bits that follow them.
const INDEXED_LINE: (u8, u8) = (0b1100_0000, 6);
const LINE_WITH_NAME_INDEX: (u8, u8) = (0b0101_0000, 4);
const LINE_WITH_NAME: (u8, u8) = (0b0010_0000, 4);
const VALUE: (u8, u8) = (0, 8);
/// A reference to the name `:status`, and the length of a value without Huffman coding.
const STATUS_LINE_START: [u8; 3] = [0x5f, 0x09, 0x03];

static STATIC_TABLE: LazyLock<Vec<HeaderField>> = LazyLock::new(|| {
    let decode_entry = |index| {
        let mut section = SECTION_PREFIX.to_vec();
        append_integer(INDEXED_LINE, index, &mut section);
        decode_stateless(&mut &section[..], u64::MAX)
            .ok()?
            .fields
            .pop()
    };
    (0..).map_while(decode_entry).collect()
});
static NAME_INDICES: LazyLock<FxHashMap<&[u8], usize>> = LazyLock::new(|| {
    let entries = STATIC_TABLE.iter().enumerate().rev();
    entries
        .map(|(index, field)| (&*field.name, index))
        .collect()
});

#[derive(Debug, PartialEq)]
pub(crate) struct Field<'a> {
    pub(crate) name: Cow<'a, [u8]>,
    pub(crate) value: Cow<'a, [u8]>,
}

#[derive(Debug)]
pub(crate) enum DecodeError {
    TooLarge,
    /// A connection error.
    InvalidEncoding,
}

pub(crate) fn decode_fields(mut input: &[u8]) -> Result<Vec<Field<'_>>, DecodeError> {
    if input.split_off_first() != Some(&0) || input.first() >= Some(&0x80) {
        return Err(DecodeError::InvalidEncoding);
    }
    take_integer(&mut input, 7).ok_or(DecodeError::InvalidEncoding)?;
    let (mut fields, mut size) = (Vec::with_capacity(16), 0);
    while !input.is_empty() {
        let field = take_field(&mut input).ok_or(DecodeError::InvalidEncoding)?;
        size += field.name.len() + field.value.len() + FIELD_OVERHEAD;
        if size > MAX_FIELD_SECTION_SIZE {
            return Err(DecodeError::TooLarge);
        }
        fields.push(field);
    }
    Ok(fields)
}

fn take_field<'a>(input: &mut &'a [u8]) -> Option<Field<'a>> {
    let take_entry =
        |input: &mut &[u8], bit_count| STATIC_TABLE.get(take_integer(input, bit_count)?);
    // The literal forms have a bit that tells intermediaries not to index the field.
    let name = match input.first()? >> 4 {
        0b1100..=0b1111 => {
            let entry = take_entry(input, INDEXED_LINE.1)?;
            let (name, value) = (Cow::from(&*entry.name), Cow::from(&*entry.value));
            return Some(Field { name, value });
        }
        0b0101 | 0b0111 => Cow::from(&*take_entry(input, LINE_WITH_NAME_INDEX.1)?.name),
        0b0010 | 0b0011 => take_string(input, LINE_WITH_NAME.1)?,
        _ => return None,
    };
    let value = take_string(input, VALUE.1)?;
    Some(Field { name, value })
}

/// Takes an integer that starts in the low `bit_count` bits of the first byte
/// ([RFC 7541 §5.1](https://www.rfc-editor.org/rfc/rfc7541#section-5.1)). It refuses one of over 35 bits.
fn take_integer(input: &mut &[u8], bit_count: u8) -> Option<usize> {
    let mask = (1 << bit_count) - 1;
    let mut value = u64::from(*input.split_off_first()?) & mask;
    if value < mask {
        return Some(value as usize);
    }
    for shift in (0..35).step_by(7) {
        let byte = *input.split_off_first()?;
        value += u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return value.try_into().ok();
        }
    }
    None
}

/// The first of the `bit_count` bits selects Huffman coding, and the others start the length.
fn take_string<'a>(input: &mut &'a [u8], bit_count: u8) -> Option<Cow<'a, [u8]>> {
    let is_huffman_coded = input.first()? >> (bit_count - 1) & 1 == 1;
    let length = take_integer(input, bit_count - 1)?;
    let bytes = input.split_off(..length)?;
    Some(match is_huffman_coded {
        true => Octets::with_slice(bytes).get_huffman_decoded().ok()?.into(),
        false => bytes.into(),
    })
}

fn append_integer((leading_bits, bit_count): (u8, u8), value: usize, output: &mut Vec<u8>) {
    let mask = (1 << bit_count) - 1;
    output.push(leading_bits | value.min(mask) as u8);
    if let Some(mut rest) = value.checked_sub(mask) {
        while rest >= 0x80 {
            output.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        output.push(rest as u8);
    }
}

fn append_string((leading_bits, bit_count): (u8, u8), bytes: &[u8], output: &mut Vec<u8>) {
    let bit_count = bit_count - 1;
    // It is an error if the code is longer than the bytes.
    let Ok(length) = octets::huffman_encoding_len::<false>(bytes) else {
        append_integer((leading_bits, bit_count), bytes.len(), output);
        return output.extend_from_slice(bytes);
    };
    append_integer((leading_bits | 1 << bit_count, bit_count), length, output);
    let start = output.len();
    output.resize(start + length, 0);
    (OctetsMut::with_slice(&mut output[start..]).put_huffman_encoded::<false>(bytes))
        .expect("the slice has the code's length");
}

/// Appends a HEADERS frame to `output`: a response's with a `status`, and otherwise trailers. Names are
/// converted to lowercase, and [connection-specific](is_connection_specific) fields are omitted.
pub fn encode_headers<'a>(
    status: Option<http::StatusCode>,
    fields: impl IntoIterator<Item = (&'a str, &'a [u8])>,
    output: &mut Vec<u8>,
) {
    let (mut payload, mut name) = (Vec::with_capacity(512), Vec::with_capacity(64));
    payload.extend(SECTION_PREFIX);
    if let Some(status) = status {
        payload.extend(STATUS_LINE_START);
        payload.extend_from_slice(status.as_str().as_bytes());
    }
    for (original_name, value) in fields {
        name.clear();
        name.extend(original_name.bytes().map(|byte| byte.to_ascii_lowercase()));
        match NAME_INDICES.get(&name[..]) {
            Some(index) => append_integer(LINE_WITH_NAME_INDEX, *index, &mut payload),
            None if is_connection_specific(&name) => continue,
            None => append_string(LINE_WITH_NAME, &name, &mut payload),
        }
        append_string(VALUE, value.trim_ascii(), &mut payload);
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

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::frame_reader::decode_integer;

    fn create_field(random: &mut StdRng) -> HeaderField {
        let entry = STATIC_TABLE[random.random_range(0..STATIC_TABLE.len())].clone();
        let alphabet = [b'a'..=b'z', 0x21..=0xff][random.random_range(0..2)].clone();
        let value: Vec<_> = (0..random.random_range(0..400))
            .map(|_| random.random_range(alphabet.clone()))
            .collect();
        match random.random_range(0..3) {
            0 => entry,
            1 => entry.with_value(value),
            _ => HeaderField::new("x-~".repeat(random.random_range(1..60)), value),
        }
    }

    #[test]
    fn both_directions_agree_with_h3() {
        assert_eq!(STATIC_TABLE.len(), 99);
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let fields: Vec<_> = (0..8).map(|_| create_field(&mut random)).collect();
            let (mut section, mut frame) = (Vec::new(), Vec::new());
            h3::qpack::encode_stateless(&mut section, &fields).unwrap();
            let pairs = fields
                .iter()
                .map(|it| (str::from_utf8(&it.name).unwrap(), &*it.value));
            encode_headers(None, pairs, &mut frame);
            let mut payload = &frame[1..];
            assert_eq!(decode_integer(&mut payload), Some(payload.len() as u64));
            for bytes in [&section, payload] {
                let decoded = decode_fields(bytes).unwrap().into_iter();
                assert!(
                    decoded
                        .map(|it| HeaderField::new(it.name, it.value))
                        .eq(fields.clone())
                );
            }
            assert_eq!(
                decode_stateless(&mut payload, u64::MAX).unwrap().fields,
                fields
            );
        }
    }

    #[test]
    fn dynamic_references_and_truncated_lines_are_invalid() {
        for section in [
            &b""[..],
            b"\0",
            b"\x01\0\xc1",
            b"\0\x80\xc1",
            b"\0\0\x80",
            b"\0\0\x10",
            b"\0\0\x40\0",
            b"\0\0\x00\0",
            b"\0\0\xff\x24",
            b"\0\0\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
            b"\0\0\x51\x05abc",
            b"\0\0\x51\x81\x00",
            b"\0\0\x51\x84\xff\xff\xff\xff",
        ] {
            let result = decode_fields(section);
            assert!(
                matches!(result, Err(DecodeError::InvalidEncoding)),
                "{section:x?}"
            );
        }
    }
}
