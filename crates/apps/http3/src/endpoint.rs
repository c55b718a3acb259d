//! The state of an HTTP/3 connection that its requests and its session share.

use std::collections::BTreeSet;
use std::time::Duration;

use h3::error::Code;
use http::StatusCode;
use quic_handoff_application::{Connection, Direction, Incoming, Shutdown, StreamId};
use serde::{Deserialize, Serialize};

use crate::field_section::{MAX_FIELD_SECTION_SIZE, decode_fields, encode_headers};
use crate::frame_reader::decode_integer;
use crate::input::{Input, Message, Role, Violation, frame_type, stream_type};
use crate::output::{PendingOutput, encode_frame, encode_integers};
use crate::session::{SessionMessage, SessionSyntax};

/// Setting identifiers ([RFC 9114 §7.2.4.1](https://www.rfc-editor.org/rfc/rfc9114#section-7.2.4.1)).
const SETTINGS_MAX_FIELD_SECTION_SIZE: u64 = 0x06;
const SETTINGS_H3_DATAGRAM: u64 = 0x33;
const SETTINGS_RESERVED_FOR_HTTP2: [u64; 5] = [0x00, 0x02, 0x03, 0x04, 0x05];
/// A connection that has had neither a session nor a request for its handler by then is closed.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// The server's end of an HTTP/3 connection.
#[derive(Default, Serialize, Deserialize)]
pub struct Endpoint {
    /// The streams that the layer itself uses.
    pub streams: Streams,
    /// The bytes that wait for flow control.
    pub output: PendingOutput,
    /// Whether a protocol error has ended the connection.
    pub has_failed: bool,
    /// Whether a session has been opened.
    pub has_session: bool,
    /// It exists from the first request for the handler. Until then the session has the timer alone.
    pub(crate) deadlines: Option<Deadlines>,
}

/// The control streams, and the client's streams that belong to no request or session yet.
#[derive(Default, Serialize, Deserialize)]
pub struct Streams {
    control_stream: u64,
    /// The client's SETTINGS_H3_DATAGRAM, once its SETTINGS frame has arrived.
    client_accepts_datagrams: Option<bool>,
    /// A bit for each type of critical stream that the client has opened.
    critical_stream_types: u8,
    inputs: Vec<Input>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Deadlines {
    pub(crate) session: Option<Duration>,
    pub(crate) requests: Option<Duration>,
}

impl Deadlines {
    fn get_earliest(&self) -> Option<Duration> {
        self.session.into_iter().chain(self.requests).min()
    }
}

/// What a stream has delivered, for the rest of the layer.
pub(crate) enum Arrival {
    /// The client's SETTINGS, for which the request of a session waits.
    Settings,
    /// The payload of a request's HEADERS frame.
    Request(Vec<u8>),
    /// A request's HEADERS frame is longer than [`MAX_FIELD_SECTION_SIZE`].
    OversizedRequest,
    Session(SessionMessage),
}

impl Endpoint {
    /// Opens the control stream and sends SETTINGS.
    pub(crate) fn start(connection: &mut dyn Connection, syntax: Option<&SessionSyntax>) -> Self {
        let mut endpoint = Self::default();
        connection.set_timer(Some(connection.age() + FIRST_REQUEST_TIMEOUT));
        let Some(stream) = connection.open_stream(Direction::Unidirectional) else {
            let detail = "initial_max_streams_uni is 0, but HTTP/3 needs a control stream";
            let violation = Violation(Code::H3_STREAM_CREATION_ERROR, detail.into());
            endpoint.fail(connection, violation);
            return endpoint;
        };
        endpoint.streams.control_stream = stream.0;
        let mut settings = vec![
            SETTINGS_MAX_FIELD_SECTION_SIZE,
            MAX_FIELD_SECTION_SIZE as u64,
        ];
        settings.extend(syntax.map_or(&[][..], |syntax| syntax.settings.as_flattened()));
        let frame = encode_frame(frame_type::SETTINGS, &encode_integers(&settings));
        let bytes = [encode_integers(&[stream_type::CONTROL]), frame].concat();
        endpoint.output.write(connection, stream, &bytes);
        endpoint
    }

    /// An endpoint whose handler has had no request, from its saved parts.
    pub fn from_parts(streams: Streams, output: PendingOutput) -> Self {
        Self {
            streams,
            output,
            ..Self::default()
        }
    }

    /// Whether the client has sent SETTINGS_H3_DATAGRAM = 1.
    #[inline]
    pub fn client_accepts_datagrams(&self) -> bool {
        self.streams.client_accepts_datagrams == Some(true)
    }

    /// Whether `stream` is one of [`streams`](Self::streams).
    pub fn has_stream(&self, stream: StreamId) -> bool {
        self.is_control_stream(stream) || self.find_input(stream).is_some()
    }

    /// The session's deadline.
    pub fn get_session_timer(&self, connection: &dyn Connection) -> Option<Duration> {
        (self.deadlines.as_ref()).map_or(connection.timer(), |deadlines| deadlines.session)
    }

    /// Sets the session's deadline, which shares the connection's timer with that of the requests.
    pub fn set_session_timer(
        &mut self,
        connection: &mut dyn Connection,
        deadline: Option<Duration>,
    ) {
        match self.deadlines {
            None => connection.set_timer(deadline),
            Some(_) => self.change_deadlines(connection, |it| it.session = deadline),
        }
    }

    pub(crate) fn change_deadlines(
        &mut self,
        connection: &mut dyn Connection,
        change: impl FnOnce(&mut Deadlines),
    ) {
        let deadlines = self.deadlines.get_or_insert_with(|| Deadlines {
            session: connection.timer().filter(|_| self.has_session),
            requests: None,
        });
        change(deadlines);
        connection.set_timer(deadlines.get_earliest());
    }

    /// Handles the connection's timer. Returns whether it is for the session, and for the requests.
    pub(crate) fn take_due_deadlines(&mut self, connection: &mut dyn Connection) -> (bool, bool) {
        let Some(deadlines) = &mut self.deadlines else {
            if !self.has_session {
                self.close_unused(connection);
            }
            return (self.has_session, false);
        };
        let earliest = deadlines.get_earliest();
        let [session, requests] = [&mut deadlines.session, &mut deadlines.requests]
            .map(|deadline| deadline.take_if(|it| Some(*it) == earliest).is_some());
        connection.set_timer(deadlines.get_earliest());
        (session, requests)
    }

    /// Whether a session or the handler may want the connection's input.
    pub(crate) fn is_used(&self) -> bool {
        self.has_session || self.deadlines.is_some()
    }

    pub(crate) fn close_unused(&self, connection: &mut dyn Connection) {
        connection.close(Code::H3_NO_ERROR.value(), "no open session");
    }

    pub(crate) fn is_control_stream(&self, stream: StreamId) -> bool {
        stream.0 == self.streams.control_stream
    }

    pub(crate) fn estimate_size(&self) -> usize {
        let inputs = self.streams.inputs.iter();
        self.output.estimate_size() + inputs.map(Input::estimate_size).sum::<usize>()
    }

    pub(crate) fn list_inputs(&self) -> Vec<StreamId> {
        let inputs = self.streams.inputs.iter();
        inputs.map(|input| StreamId(input.id)).collect()
    }

    pub(crate) fn fail(&mut self, connection: &mut dyn Connection, violation: Violation) {
        self.has_failed = true;
        let shutdown = Shutdown {
            final_stream: None,
            delay: Duration::ZERO,
            keeps_input: self.is_used(),
        };
        connection.shut_down(shutdown, violation.0.value(), &violation.1);
    }

    /// Sends a response without a body.
    pub(crate) fn send_status(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        status: StatusCode,
    ) {
        let mut frame = Vec::new();
        encode_headers(Some(status), [], &mut frame);
        self.output.write(connection, stream, &frame);
        self.output.finish(connection, stream);
    }

    /// Ends both directions of `stream` with a stream error.
    pub fn abort_stream(&mut self, connection: &mut dyn Connection, stream: StreamId, code: u64) {
        self.output.discard(stream);
        connection.stop(stream, code);
        if stream.is_bidirectional() || !stream.is_client_initiated() {
            connection.reset(stream, code);
        }
    }

    fn find_input(&self, stream: StreamId) -> Option<usize> {
        (self.streams.inputs.iter()).position(|input| input.id == stream.0)
    }

    /// Goes on reading the request on `stream`, as the CONNECT stream of a session.
    pub(crate) fn add_session_stream(&mut self, stream: StreamId) {
        self.has_session = true;
        let mut input = Input::new(stream);
        input.role = Role::RequestBody;
        self.streams.inputs.push(input);
    }

    /// Reads `stream` up to its next arrival. A stream that has delivered a request is forgotten.
    pub(crate) fn read_stream(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        syntax: Option<&SessionSyntax>,
        session_stream: Option<StreamId>,
    ) -> Option<Arrival> {
        let mut input = match self.find_input(stream) {
            Some(index) => self.streams.inputs.remove(index),
            None => Input::new(stream),
        };
        match self.read_input(connection, &mut input, syntax, session_stream) {
            Ok((is_open, arrival)) => {
                if is_open {
                    let inputs = &mut self.streams.inputs;
                    inputs.insert(inputs.partition_point(|it| it.id < input.id), input);
                }
                arrival
            }
            Err(violation) => {
                connection.stop(stream, violation.0.value());
                self.fail(connection, violation);
                None
            }
        }
    }

    /// Also returns whether the layer goes on reading the stream.
    fn read_input(
        &mut self,
        connection: &mut dyn Connection,
        input: &mut Input,
        syntax: Option<&SessionSyntax>,
        session_stream: Option<StreamId>,
    ) -> Result<(bool, Option<Arrival>), Violation> {
        let stream = StreamId(input.id);
        while !self.has_failed || self.is_used() {
            let has_settings = self.streams.client_accepts_datagrams.is_some();
            match (input.role, session_stream) {
                _ if input.is_deferred && !has_settings => break,
                (Role::Data { .. }, None) => break,
                (Role::Data { session_id }, Some(session)) if session_id == session.0 => {
                    let message = SessionMessage::Stream(stream);
                    return Ok((false, Some(Arrival::Session(message))));
                }
                (Role::Data { .. }, Some(_)) => {
                    let code = syntax.map_or(0, |syntax| syntax.unknown_session_code);
                    self.abort_stream(connection, stream, code);
                    return Ok((false, None));
                }
                _ => {}
            }
            let mut bytes = match connection.peek(stream) {
                Incoming::Data(bytes) => bytes,
                Incoming::Pending => break,
                // The event was queued before the stream's request ended.
                Incoming::Closed if input.role == Role::Unknown => return Ok((false, None)),
                end => {
                    let is_clean = end == Incoming::Finished;
                    return Ok((false, self.handle_end(connection, input, is_clean)?));
                }
            };
            let available_length = bytes.len();
            let message = input.parse(&mut bytes, syntax)?;
            let length = available_length - bytes.len();
            let message = match message {
                Some(Message::Headers(payload))
                    if !has_settings && syntax.is_some() && is_session_request(&payload) =>
                {
                    input.defer_request(payload, length);
                    break;
                }
                message => message,
            };
            connection.consume(stream, length);
            match message {
                None => {}
                Some(Message::CriticalStream(stream_type)) => {
                    self.add_critical_stream(stream_type)?
                }
                Some(Message::UnknownStream) => {
                    connection.stop(stream, Code::H3_STREAM_CREATION_ERROR.value());
                    return Ok((false, None));
                }
                Some(Message::Settings(payload)) => {
                    self.streams.client_accepts_datagrams = Some(parse_settings(&payload)?);
                    return Ok((true, Some(Arrival::Settings)));
                }
                Some(Message::Headers(payload)) => {
                    return Ok((false, Some(Arrival::Request(payload))));
                }
                Some(Message::OversizedHeaders) => {
                    return Ok((false, Some(Arrival::OversizedRequest)));
                }
                Some(Message::Session(message)) => {
                    return Ok((true, Some(Arrival::Session(message))));
                }
            }
        }
        Ok((true, None))
    }

    fn add_critical_stream(&mut self, stream_type: u64) -> Result<(), Violation> {
        if self.streams.critical_stream_types & 1 << stream_type != 0 {
            let detail = format!("second stream of type {stream_type}");
            return Err(Violation(Code::H3_STREAM_CREATION_ERROR, detail));
        }
        self.streams.critical_stream_types |= 1 << stream_type;
        Ok(())
    }

    fn handle_end(
        &mut self,
        connection: &mut dyn Connection,
        input: &Input,
        is_clean: bool,
    ) -> Result<Option<Arrival>, Violation> {
        let stream = StreamId(input.id);
        match input.role {
            Role::ControlBeforeSettings | Role::Control | Role::Qpack => {
                let detail = format!("critical stream {} ended", input.id);
                Err(Violation(Code::H3_CLOSED_CRITICAL_STREAM, detail))
            }
            Role::RequestBeforeHeaders | Role::RequestBody
                if is_clean && !input.is_between_frames() =>
            {
                Err(Violation::for_truncated_frame(stream))
            }
            Role::RequestBody => Ok(Some(Arrival::Session(SessionMessage::Close(Vec::new())))),
            _ => {
                self.abort_stream(connection, stream, Code::H3_REQUEST_INCOMPLETE.value());
                Ok(None)
            }
        }
    }
}

/// Only such a request depends on the client's SETTINGS, and curl sometimes never sends those.
fn is_session_request(payload: &[u8]) -> bool {
    decode_fields(payload).is_ok_and(|fields| fields.iter().any(|it| *it.name == *b":protocol"))
}

/// Returns whether the client accepts datagrams.
fn parse_settings(mut payload: &[u8]) -> Result<bool, Violation> {
    let (mut identifiers, mut accepts_datagrams) = (BTreeSet::new(), false);
    while !payload.is_empty() {
        let Some((identifier, value)) =
            decode_integer(&mut payload).zip(decode_integer(&mut payload))
        else {
            let detail = "the SETTINGS frame ends inside a setting".into();
            return Err(Violation(Code::H3_FRAME_ERROR, detail));
        };
        if SETTINGS_RESERVED_FOR_HTTP2.contains(&identifier)
            || !identifiers.insert(identifier)
            || identifier == SETTINGS_H3_DATAGRAM && value > 1
        {
            let detail = format!("setting {identifier:#x} = {value} is invalid or repeated");
            return Err(Violation(Code::H3_SETTINGS_ERROR, detail));
        }
        accepts_datagrams |= identifier == SETTINGS_H3_DATAGRAM && value == 1;
    }
    Ok(accepts_datagrams)
}
