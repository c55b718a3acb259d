//! Turns an HTTP/1.1 response ([RFC 9112](https://www.rfc-editor.org/rfc/rfc9112)) into HTTP/3 frames.

use std::mem::MaybeUninit;

use httparse::{Header, ParserConfig, Status};
use quic_handoff_http3::http::StatusCode;
use quic_handoff_http3::{append_frame_header, encode_headers, frame_type, is_connection_specific};
use serde::{Deserialize, Serialize};

use crate::protocol::RequestOptions;

/// The limit of the head, of the trailers and of a chunk's size line.
const MAX_HEAD_SIZE: usize = 64 << 10;
const MAX_FIELD_COUNT: usize = 256;

/// Why a response is invalid, for the log.
pub(super) type Cause = &'static str;

/// It can stop, and be saved, after any byte.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ResponseParser {
    stage: Stage,
    /// The start of a head, of a line or of the trailers.
    partial: Vec<u8>,
    /// The final response's status, once its head is complete.
    status: Option<u16>,
    /// Whether the backend keeps the connection for another request, and has sent nothing beyond the response.
    is_persistent: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    #[default]
    Head,
    /// With the remaining length, which is above 0.
    Length(u64),
    UntilClose,
    ChunkSize,
    ChunkData(u64),
    ChunkEnd,
    Trailers,
    Complete,
}

impl ResponseParser {
    pub fn get_status(&self) -> Option<u16> {
        self.status
    }

    pub fn is_complete(&self) -> bool {
        self.stage == Stage::Complete
    }

    pub fn is_persistent(&self) -> bool {
        self.is_persistent
    }

    /// Handles the backend's FIN, and returns whether the response is complete.
    pub fn handle_end(&mut self) -> bool {
        if self.stage == Stage::UntilClose {
            self.stage = Stage::Complete;
        }
        self.is_complete()
    }

    /// Appends the frames for `input` to `output`. `options` are those of the request.
    pub fn parse(
        &mut self,
        input: &[u8],
        options: RequestOptions,
        output: &mut Vec<u8>,
    ) -> Result<(), Cause> {
        let mut joined = std::mem::take(&mut self.partial);
        let mut input = match joined.is_empty() {
            true => input,
            false => {
                joined.extend_from_slice(input);
                &joined
            }
        };
        while !input.is_empty() {
            let window = &input[..input.len().min(MAX_HEAD_SIZE)];
            match self.parse_part(window, options, output)? {
                Status::Complete(length) => input = &input[length..],
                Status::Partial if window.len() == MAX_HEAD_SIZE => {
                    return Err("its fields exceed 64 KiB");
                }
                Status::Partial => {
                    self.partial = input.to_vec();
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns the length of the part that `input` starts with.
    fn parse_part(
        &mut self,
        input: &[u8],
        options: RequestOptions,
        output: &mut Vec<u8>,
    ) -> Result<Status<usize>, Cause> {
        let mut append_data = |max_length: u64| {
            let length = max_length.min(input.len() as u64);
            append_frame_header(frame_type::DATA, length as usize, output);
            output.extend_from_slice(&input[..length as usize]);
            (length as usize, max_length - length)
        };
        let length;
        (length, self.stage) = match self.stage {
            Stage::Head => return self.parse_head(input, options.is_head, output),
            Stage::Length(remaining_length) => match append_data(remaining_length) {
                (length, 0) => (length, Stage::Complete),
                (length, rest) => (length, Stage::Length(rest)),
            },
            Stage::UntilClose => (append_data(u64::MAX).0, Stage::UntilClose),
            Stage::ChunkSize => match httparse::parse_chunk_size(input) {
                _ if !input[0].is_ascii_hexdigit() => return Err("a chunk has no size"),
                Ok(Status::Complete((length, 0))) => (length, Stage::Trailers),
                Ok(Status::Complete((length, size))) => (length, Stage::ChunkData(size)),
                Ok(Status::Partial) => return Ok(Status::Partial),
                Err(_) => return Err("a chunk's size is invalid"),
            },
            Stage::ChunkData(remaining_length) => match append_data(remaining_length) {
                (length, 0) => (length, Stage::ChunkEnd),
                (length, rest) => (length, Stage::ChunkData(rest)),
            },
            Stage::ChunkEnd => match input {
                [b'\r', b'\n', ..] => (2, Stage::ChunkSize),
                [b'\r'] => return Ok(Status::Partial),
                _ => return Err("a chunk is longer than its size"),
            },
            Stage::Trailers => {
                let mut fields = [httparse::EMPTY_HEADER; MAX_FIELD_COUNT];
                let status = httparse::parse_headers(input, &mut fields);
                let Status::Complete((length, fields)) =
                    status.or(Err("its trailers are invalid"))?
                else {
                    return Ok(Status::Partial);
                };
                if options.accepts_trailers {
                    encode_trailers(fields, output);
                }
                (length, Stage::Complete)
            }
            Stage::Complete => {
                self.is_persistent = false;
                (input.len(), Stage::Complete)
            }
        };
        Ok(Status::Complete(length))
    }

    fn parse_head(
        &mut self,
        input: &[u8],
        is_head: bool,
        output: &mut Vec<u8>,
    ) -> Result<Status<usize>, Cause> {
        let mut storage = [const { MaybeUninit::uninit() }; MAX_FIELD_COUNT];
        let mut head = httparse::Response::new(&mut []);
        let length = ParserConfig::default()
            .parse_response_with_uninit_headers(&mut head, input, &mut storage)
            .or(Err("its head is not HTTP/1.1, or has over 256 fields"))?;
        if length.is_partial() {
            return Ok(length);
        }
        let fields = &*head.headers;
        let status = (head.code.and_then(|code| StatusCode::from_u16(code).ok()))
            .filter(|status| *status != StatusCode::SWITCHING_PROTOCOLS)
            .ok_or("its status is below 100, or 101")?;
        let options: Vec<_> = list_values(fields, "connection").collect();
        let has_option =
            |name: &str| (options.iter()).any(|it| it.eq_ignore_ascii_case(name.as_bytes()));
        let (body_stage, content_length) = select_framing(fields)?;
        let has_no_length = status.is_informational() || status == StatusCode::NO_CONTENT;
        if !status.is_informational() {
            let has_body = !(is_head || has_no_length || status == StatusCode::NOT_MODIFIED);
            self.stage = if has_body {
                body_stage
            } else {
                Stage::Complete
            };
            self.status = Some(status.as_u16());
            self.is_persistent = self.stage != Stage::UntilClose
                && !has_option("close")
                && (head.version == Some(1) || has_option("keep-alive"));
        }
        let content_length = content_length.filter(|_| !has_no_length);
        let fields = (fields.iter().map(|field| (field.name, field.value)))
            .filter(|(name, _)| !has_option(name) && !name.eq_ignore_ascii_case("content-length"))
            .chain(content_length.map(|value| ("content-length", value)));
        encode_headers(Some(status), fields, output);
        Ok(length)
    }
}

/// Omits the fields of the framing, and a section without any other, which lsqpack cannot decode.
fn encode_trailers(fields: &[Header<'_>], output: &mut Vec<u8>) {
    let is_forwarded = |field: &&Header<'_>| {
        let name = field.name.to_ascii_lowercase();
        name != "content-length" && !is_connection_specific(name.as_bytes())
    };
    let mut fields = fields.iter().filter(is_forwarded).peekable();
    if fields.peek().is_some() {
        encode_headers(None, fields.map(|it| (it.name, it.value)), output);
    }
}

/// The comma-separated values of the fields called `name`.
fn list_values<'a>(fields: &[Header<'a>], name: &str) -> impl Iterator<Item = &'a [u8]> {
    (fields
        .iter()
        .filter(move |field| field.name.eq_ignore_ascii_case(name)))
    .flat_map(|field| field.value.split(|byte| *byte == b','))
    .map(<[u8]>::trim_ascii)
}

/// The first stage of a body, and the value of Content-Length
/// ([RFC 9112 §6.3](https://www.rfc-editor.org/rfc/rfc9112#section-6.3)).
fn select_framing<'a>(fields: &[Header<'a>]) -> Result<(Stage, Option<&'a [u8]>), Cause> {
    let mut codings = list_values(fields, "transfer-encoding");
    let mut lengths = list_values(fields, "content-length");
    match (codings.next(), lengths.next()) {
        (None, None) => Ok((Stage::UntilClose, None)),
        (Some(coding), None)
            if coding.eq_ignore_ascii_case(b"chunked") && codings.next().is_none() =>
        {
            Ok((Stage::ChunkSize, None))
        }
        (Some(_), _) => {
            Err("it has a Transfer-Encoding other than chunked, or a Content-Length too")
        }
        (None, Some(value)) => {
            let is_valid = value.iter().all(u8::is_ascii_digit) && lengths.all(|it| it == value);
            let text = str::from_utf8(value).ok().filter(|_| is_valid);
            match text.and_then(|text| text.parse().ok()) {
                Some(0) => Ok((Stage::Complete, Some(value))),
                Some(length) => Ok((Stage::Length(length), Some(value))),
                None => Err("its Content-Length is invalid"),
            }
        }
    }
}
