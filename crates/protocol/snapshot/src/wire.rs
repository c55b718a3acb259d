//! A Protocol Buffers codec for the messages that a freeze waits for. `build.rs` implements
//! [`Fields`] from the schema.
//!
//! It writes the same bytes as prost, but from the end to the start. A message's length is then known
//! without computing it again at each level of nesting (`journal/groups.md`).

use quic_handoff_types::SecretBytes;

const VARINT_TYPE: u64 = 0;
const FIXED64_TYPE: u64 = 1;
const DELIMITED_TYPE: u64 = 2;
const FIXED32_TYPE: u64 = 5;
/// It holds a snapshot without buffered data.
const INITIAL_CAPACITY: usize = 2 << 10;

/// A message of the schema.
pub(crate) trait Fields: Default {
    /// Prepends the fields, in descending order of their numbers.
    fn write_fields(&self, writer: &mut Writer);

    /// Merges the field whose number and wire type are `key`, or skips it if it is unknown.
    fn read_field(&mut self, key: u64, input: &mut &[u8]) -> Option<()>;
}

/// Encodes `message`, and leaves no copy of it behind.
pub(crate) fn encode_message(message: &impl Fields) -> SecretBytes {
    let mut writer = Writer {
        buffer: vec![0; INITIAL_CAPACITY].into(),
        start: INITIAL_CAPACITY,
    };
    message.write_fields(&mut writer);
    writer.buffer[writer.start..].to_vec().into()
}

/// Returns `None` if `input` is malformed.
pub(crate) fn decode_message<M: Fields>(input: &[u8]) -> Option<M> {
    let mut message = M::default();
    merge_message(&mut message, input).map(|()| message)
}

fn merge_message(message: &mut impl Fields, mut input: &[u8]) -> Option<()> {
    while !input.is_empty() {
        message.read_field(read_varint(&mut input)?, &mut input)?;
    }
    Some(())
}

/// Fills a buffer from its end.
pub(crate) struct Writer {
    buffer: SecretBytes,
    start: usize,
}

impl Writer {
    #[inline(always)]
    fn count_bytes(&self) -> usize {
        self.buffer.len() - self.start
    }

    #[inline(always)]
    fn prepend_space(&mut self, length: usize) -> &mut [u8] {
        if length > self.start {
            self.grow_buffer(length);
        }
        self.start -= length;
        &mut self.buffer[self.start..][..length]
    }

    #[cold]
    fn grow_buffer(&mut self, length: usize) {
        let start = (length + INITIAL_CAPACITY).max(self.buffer.len());
        let mut buffer = SecretBytes::from(vec![0; start + self.count_bytes()]);
        buffer[start..].copy_from_slice(&self.buffer[self.start..]);
        *self = Self { buffer, start };
    }

    #[inline(always)]
    fn prepend_varint(&mut self, value: u64) {
        match value {
            ..0x80 => self.prepend_space(1)[0] = value as u8,
            _ => self.prepend_long_varint(value),
        }
    }

    fn prepend_long_varint(&mut self, mut value: u64) {
        for byte in self.prepend_space(value.ilog2() as usize / 7 + 1) {
            *byte = value as u8 | u8::from(value >= 0x80) << 7;
            value >>= 7;
        }
    }

    #[inline(always)]
    fn prepend_delimited(&mut self, write_body: impl FnOnce(&mut Self)) {
        let end = self.count_bytes();
        write_body(self);
        self.prepend_varint((self.count_bytes() - end) as u64);
    }
}

/// Removes a Protocol Buffers varint from `input`. Returns `None` if it is malformed.
#[inline(always)]
pub fn read_varint(input: &mut &[u8]) -> Option<u64> {
    match *input.split_off_first()? {
        byte @ ..0x80 => Some(byte.into()),
        byte => read_long_varint(byte, input),
    }
}

fn read_long_varint(first_byte: u8, input: &mut &[u8]) -> Option<u64> {
    let mut value = u64::from(first_byte & 0x7f);
    for shift in (7..64).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return (shift < 63 || byte < 2).then_some(value);
        }
    }
    None
}

#[inline(always)]
fn read_delimited<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(read_varint(input)?).ok()?;
    input.split_off(..length)
}

#[cold]
fn skip_field(key: u64, input: &mut &[u8]) -> Option<()> {
    match key & 7 {
        _ if !(1 << 3..1 << 32).contains(&key) => None,
        VARINT_TYPE => read_varint(input).map(drop),
        FIXED64_TYPE => input.split_off(..8).map(drop),
        DELIMITED_TYPE => read_delimited(input).map(drop),
        FIXED32_TYPE => input.split_off(..4).map(drop),
        _ => None,
    }
}

/// How a value of type `T` is stored, and from that a field of each cardinality.
trait Encoding<T: Default + PartialEq> {
    const WIRE_TYPE: u64;

    fn write_value(value: &T, writer: &mut Writer);

    fn read_value(value: &mut T, input: &mut &[u8]) -> Option<()>;

    #[inline(always)]
    fn write_present(number: u64, value: &T, writer: &mut Writer) {
        Self::write_value(value, writer);
        writer.prepend_varint(number << 3 | Self::WIRE_TYPE);
    }

    #[inline(always)]
    fn write_singular(number: u64, value: &T, writer: &mut Writer) {
        if *value != T::default() {
            Self::write_present(number, value, writer);
        }
    }

    #[inline(always)]
    fn write_optional(number: u64, value: &Option<T>, writer: &mut Writer) {
        if let Some(value) = value {
            Self::write_present(number, value, writer);
        }
    }

    #[inline(always)]
    fn write_repeated(number: u64, values: &[T], writer: &mut Writer) {
        let values = values.iter().rev();
        if Self::WIRE_TYPE == DELIMITED_TYPE {
            values.for_each(|value| Self::write_present(number, value, writer));
        } else if values.len() > 0 {
            writer.prepend_delimited(|writer| values.for_each(|it| Self::write_value(it, writer)));
            writer.prepend_varint(number << 3 | DELIMITED_TYPE);
        }
    }

    #[inline(always)]
    fn read_singular(key: u64, value: &mut T, input: &mut &[u8]) -> Option<()> {
        (key & 7 == Self::WIRE_TYPE).then_some(())?;
        Self::read_value(value, input)
    }

    #[inline(always)]
    fn read_optional(key: u64, value: &mut Option<T>, input: &mut &[u8]) -> Option<()> {
        Self::read_singular(key, value.get_or_insert_default(), input)
    }

    #[inline(always)]
    fn read_repeated(key: u64, values: &mut Vec<T>, input: &mut &[u8]) -> Option<()> {
        let mut read_element = |input: &mut &[u8]| {
            values.push(T::default());
            Self::read_value(values.last_mut()?, input)
        };
        if key & 7 == Self::WIRE_TYPE {
            return read_element(input);
        }
        let mut packed = read_delimited(input).filter(|_| key & 7 == DELIMITED_TYPE)?;
        while !packed.is_empty() {
            read_element(&mut packed)?;
        }
        Some(())
    }
}

struct Varint;
struct ZigZag;
struct Fixed64;
struct Delimited;
struct Nested;

macro_rules! implement_varint {
    ($encoding:ty, $type:ty, $encode:expr, $decode:expr) => {
        impl Encoding<$type> for $encoding {
            const WIRE_TYPE: u64 = VARINT_TYPE;

            #[inline(always)]
            fn write_value(value: &$type, writer: &mut Writer) {
                writer.prepend_varint($encode(*value));
            }

            #[inline(always)]
            fn read_value(value: &mut $type, input: &mut &[u8]) -> Option<()> {
                read_varint(input).map(|bits| *value = $decode(bits))
            }
        }
    };
}

implement_varint!(Varint, u64, u64::from, u64::from);
implement_varint!(Varint, u32, u64::from, |bits| bits as u32);
implement_varint!(Varint, i32, |value| value as u64, |bits| bits as i32);
implement_varint!(Varint, bool, u64::from, |bits| bits != 0);
implement_varint!(
    ZigZag,
    i32,
    |value: i32| u64::from((value << 1 ^ value >> 31) as u32),
    |bits| (bits as u32 >> 1) as i32 ^ -(bits as i32 & 1)
);

impl Encoding<u64> for Fixed64 {
    const WIRE_TYPE: u64 = FIXED64_TYPE;

    fn write_value(value: &u64, writer: &mut Writer) {
        (writer.prepend_space(8)).copy_from_slice(&value.to_le_bytes());
    }

    fn read_value(value: &mut u64, input: &mut &[u8]) -> Option<()> {
        *value = u64::from_le_bytes(input.split_off(..8)?.try_into().ok()?);
        Some(())
    }
}

impl Encoding<Vec<u8>> for Delimited {
    const WIRE_TYPE: u64 = DELIMITED_TYPE;

    fn write_value(value: &Vec<u8>, writer: &mut Writer) {
        writer.prepend_delimited(|it| it.prepend_space(value.len()).copy_from_slice(value));
    }

    fn read_value(value: &mut Vec<u8>, input: &mut &[u8]) -> Option<()> {
        read_delimited(input).map(|bytes| *value = bytes.to_vec())
    }
}

impl Encoding<String> for Delimited {
    const WIRE_TYPE: u64 = DELIMITED_TYPE;

    fn write_value(value: &String, writer: &mut Writer) {
        let bytes = value.as_bytes();
        writer.prepend_delimited(|it| it.prepend_space(bytes.len()).copy_from_slice(bytes));
    }

    fn read_value(value: &mut String, input: &mut &[u8]) -> Option<()> {
        *value = str::from_utf8(read_delimited(input)?).ok()?.to_owned();
        Some(())
    }
}

impl<M: Fields + PartialEq> Encoding<M> for Nested {
    const WIRE_TYPE: u64 = DELIMITED_TYPE;

    #[inline(always)]
    fn write_value(value: &M, writer: &mut Writer) {
        writer.prepend_delimited(|writer| value.write_fields(writer));
    }

    #[inline(always)]
    fn read_value(value: &mut M, input: &mut &[u8]) -> Option<()> {
        merge_message(value, read_delimited(input)?)
    }
}

include!(concat!(env!("OUT_DIR"), "/fields.rs"));

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use prost::Message;

    use super::*;
    use crate::{Application, Keys, Path, SendHalf, SentPackets, Session, Snapshot};

    const END_GROUP_TYPE: u8 = 4;

    /// Well-formed fields with arbitrary numbers and wire types.
    fn generate_fields() -> impl Strategy<Value = Vec<Vec<u8>>> {
        let encode_varint = |value| {
            let mut bytes = Vec::new();
            prost::encoding::encode_varint(value, &mut bytes);
            bytes
        };
        let encode_field = move |(number, (wire_type, body)): (u64, (u64, Vec<u8>))| {
            let length = (wire_type == DELIMITED_TYPE).then(|| encode_varint(body.len() as u64));
            let key = encode_varint(number << 3 | wire_type);
            [key, length.unwrap_or_default(), body].concat()
        };
        let number = || prop_oneof![4 => 1..8u64, 1 => 0..52u64];
        let value = prop_oneof![
            (any::<u64>(), 0..64).prop_map(move |it| (VARINT_TYPE, encode_varint(it.0 >> it.1))),
            any::<[u8; 8]>().prop_map(|bytes| (FIXED64_TYPE, bytes.to_vec())),
            any::<[u8; 4]>().prop_map(|bytes| (FIXED32_TYPE, bytes.to_vec())),
            (any::<u8>(), 0..13u32).prop_map(|it| (DELIMITED_TYPE, vec![it.0; (1 << it.1) - 1])),
        ];
        let leaf = (number(), value).prop_map(encode_field);
        let field = leaf.prop_recursive(4, 16, 2, move |inner| {
            let body = prop::collection::vec(inner, 0..3);
            (number(), body.prop_map(|it| (DELIMITED_TYPE, it.concat()))).prop_map(encode_field)
        });
        prop::collection::vec(field, 0..60)
    }

    /// Appends each field that keeps the message valid, and then damages single bytes.
    fn assert_codecs_agree<M: Fields + Message + PartialEq + std::fmt::Debug>(fields: &[Vec<u8>]) {
        let mut valid_bytes = Vec::new();
        for field in fields {
            let bytes = [&valid_bytes[..], field].concat();
            assert_eq!(decode_message::<M>(&bytes[..bytes.len() - 1]), None);
            let message = decode_message::<M>(&bytes);
            assert_eq!(message, M::decode(&bytes[..]).ok());
            if let Some(message) = message {
                assert_eq!(*encode_message(&message), message.encode_to_vec());
                valid_bytes = bytes;
            }
        }
        for (index, field) in fields.iter().enumerate().take(valid_bytes.len()) {
            let mut bytes = valid_bytes.clone();
            bytes[index] ^= field[field.len() - 1];
            match (decode_message::<M>(&bytes), M::decode(&bytes[..]).ok()) {
                // Only prost skips an unknown group, a wire type that proto3 does not have.
                (None, Some(_)) => assert!(bytes.iter().any(|byte| byte & 7 == END_GROUP_TYPE)),
                (message, expected) => assert_eq!(message, expected),
            }
        }
    }

    proptest! {
        #[test]
        fn codec_agrees_with_prost(fields in generate_fields()) {
            assert_codecs_agree::<Snapshot>(&fields);
            assert_codecs_agree::<Application>(&fields);
            assert_codecs_agree::<Keys>(&fields);
            assert_codecs_agree::<Path>(&fields);
            assert_codecs_agree::<SendHalf>(&fields);
            assert_codecs_agree::<SentPackets>(&fields);
            assert_codecs_agree::<Session>(&fields);
        }
    }
}
