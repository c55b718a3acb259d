//! The HTTP/3 state of one connection, and the life of its WebTransport session.

use std::collections::BTreeSet;
use std::time::Duration;

use quic_handoff_application::{Connection, Direction, Event, Incoming, Shutdown, StreamId};
use serde::{Deserialize, Serialize};
use wtransport_proto::bytes::BytesReader;
use wtransport_proto::error::ErrorCode;
use wtransport_proto::frame::Frame;
use wtransport_proto::headers::Headers;
use wtransport_proto::qpack::Encoder;
use wtransport_proto::settings::{SettingId, Settings};

use crate::error_code::decode_stream_error;
use crate::input::{
    CLOSE_SESSION_CAPSULE, Input, MAX_CLOSE_REASON_LENGTH, MAX_FRAME_LENGTH, Message, Role,
    Violation, frame_type, stream_type,
};
use crate::output::{PendingOutput, encode_frame, encode_integers};

/// The settings that are sent, as identifier and value. QPACK's defaults leave no dynamic table,
/// and so no compression state to move.
const SETTINGS: [[u64; 2]; 5] = [
    [0x06, MAX_FRAME_LENGTH], // SETTINGS_MAX_FIELD_SECTION_SIZE
    [0x08, 1],                // SETTINGS_ENABLE_CONNECT_PROTOCOL
    [0x33, 1],                // SETTINGS_H3_DATAGRAM
    [0x2b60_3742, 1],         // SETTINGS_ENABLE_WEBTRANSPORT of draft 02, which browsers speak
    [0xc671_706a, 1],         // SETTINGS_WEBTRANSPORT_MAX_SESSIONS of draft 07
];
/// A connection that has opened no session within this time is closed.
const SESSION_TIMEOUT: Duration = Duration::from_secs(30);
/// After its session ends, a connection lives this long plus three round trips, so that the client
/// handles the end of the CONNECT stream before the CONNECTION_CLOSE frame.
const CLOSE_DELAY: Duration = Duration::from_millis(200);
const H3_REQUEST_INCOMPLETE: u64 = 0x010d;
/// WT_SESSION_GONE, and the H3_CONNECT_ERROR that Chromium sends for it. Firefox sends
/// H3_REQUEST_CANCELLED, which can also cancel a single stream, after the end of the CONNECT stream.
const SESSION_GONE_CODES: [u64; 2] = [0x170d_7b68, 0x010f];

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Http3 {
    control_stream: u64,
    /// The client's SETTINGS_H3_DATAGRAM, once its SETTINGS frame has arrived.
    pub(crate) client_accepts_datagrams: Option<bool>,
    /// A bit for each type of critical stream that the client has opened.
    critical_stream_types: u8,
    /// The client's streams that the layer reads.
    inputs: Vec<Input>,
    /// The client's streams that the application reads.
    pub(crate) data_streams: BTreeSet<u64>,
    pub(crate) output: PendingOutput,
    pub(crate) session: Option<SessionRequest>,
    /// It is saved separately, as is `admission`, because release 8a0f9d9 reads neither.
    #[serde(skip)]
    pub(crate) ending: Option<Ending>,
    #[serde(skip)]
    pub(crate) admission: Admission,
    /// Only then does a connection move before its request has an answer, because the application
    /// may otherwise wait for a result that arrives on this worker.
    #[serde(skip)]
    pub(crate) has_requested_join: bool,
}

/// Whether the request that opens the session has its answer.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Admission {
    #[default]
    Answered,
    /// Status 200 follows when the application's `accept` returns.
    Pending,
    /// The application decides later.
    Deferred,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SessionRequest {
    /// The ID of the CONNECT stream.
    pub(crate) id: u64,
    pub(crate) path: String,
    pub(crate) origin: Option<String>,
}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ending {
    Client { error_code: u64, reason: String },
    Server,
    ProtocolError,
}

/// Something for the application, which parsing has uncovered.
pub(crate) enum Notice {
    SessionOpened,
    StreamOpened(StreamId),
}

/// Whether the layer goes on reading a stream.
#[derive(PartialEq, Eq)]
enum Progress {
    Open,
    Ended,
}

impl Http3 {
    /// Opens the control stream and sends SETTINGS.
    pub(crate) fn start(connection: &mut dyn Connection) -> Self {
        let mut http3 = Self::default();
        connection.set_timer(Some(connection.age() + SESSION_TIMEOUT));
        let Some(stream) = connection.open_stream(Direction::Unidirectional) else {
            let detail = "initial_max_streams_uni is 0, but HTTP/3 needs a control stream";
            http3.fail(
                connection,
                Violation(ErrorCode::StreamCreation, detail.into()),
            );
            return http3;
        };
        http3.control_stream = stream.0;
        let settings = encode_frame(
            frame_type::SETTINGS,
            &encode_integers(SETTINGS.as_flattened()),
        );
        let bytes = [encode_integers(&[stream_type::CONTROL]), settings].concat();
        http3.output.write(connection, stream, &bytes);
        http3
    }

    pub(crate) fn estimate_size(&self) -> usize {
        let request_size = (self.session.as_ref()).map_or(0, |session| {
            session.path.len() + session.origin.as_ref().map_or(0, String::len)
        });
        request_size
            + 4 * self.data_streams.len()
            + self.inputs.iter().map(Input::estimate_size).sum::<usize>()
    }

    /// Whether the application still gets events. Only its own close ends that, because the client
    /// may hold the acknowledgment of input that arrived before any other end.
    #[inline]
    pub(crate) fn is_application_reading(&self) -> bool {
        !matches!(self.ending, Some(Ending::Server))
    }

    /// Handles `event` if it concerns the layer, and otherwise translates it for the application.
    pub(crate) fn filter_event<'a>(
        &mut self,
        connection: &mut dyn Connection,
        event: Event<'a>,
        notices: &mut Vec<Notice>,
    ) -> Option<Event<'a>> {
        match event {
            Event::Timer if self.session.is_none() => {
                connection.close(ErrorCode::NoError.to_code().into(), "no open session");
                None
            }
            Event::Writable(stream) => {
                self.output.flush(connection, stream);
                (self.is_application_stream(stream) && !self.output.is_blocked(stream))
                    .then_some(event)
            }
            _ if !self.is_application_reading() => None,
            Event::Readable(stream)
                if !stream.is_client_initiated() || self.data_streams.contains(&stream.0) =>
            {
                Some(event)
            }
            Event::Readable(stream) => {
                if self.inputs.iter().all(|input| input.id != stream.0) {
                    self.inputs.push(Input::new(stream));
                }
                self.read_inputs(connection, notices);
                if self.session.is_none() && self.ending.is_none() && connection.is_closed() {
                    connection.close(ErrorCode::NoError.to_code().into(), "no open session");
                }
                None
            }
            Event::Stopped { stream, .. }
                if stream.0 == self.control_stream && !connection.is_closed() =>
            {
                let detail = "STOP_SENDING on the control stream".into();
                self.fail(
                    connection,
                    Violation(ErrorCode::ClosedCriticalStream, detail),
                );
                None
            }
            Event::Stopped { stream, error_code } => {
                self.output.discard(stream);
                let error_code = decode_stream_error(error_code);
                (self.is_application_stream(stream))
                    .then_some(Event::Stopped { stream, error_code })
            }
            Event::Datagram(mut payload) => {
                let Some(quarter_id) = payload.get_varint().filter(|id| id.into_inner() < 1 << 60)
                else {
                    let detail = "datagram without a valid quarter stream ID".into();
                    self.fail(connection, Violation(ErrorCode::Datagram, detail));
                    return None;
                };
                (self.session.as_ref()?.id / 4 == quarter_id.into_inner())
                    .then_some(Event::Datagram(payload))
            }
            Event::Timer | Event::StreamsAvailable => Some(event),
        }
    }

    /// Answers the session's request with status 200, unless it has its answer.
    #[inline]
    pub(crate) fn admit_session(&mut self, connection: &mut dyn Connection) {
        if std::mem::take(&mut self.admission) != Admission::Answered
            && let (Some(session), None) = (&self.session, &self.ending)
        {
            let response = encode_response(&[
                (":status", "200"),
                ("sec-webtransport-http3-draft", "draft02"),
            ]);
            (self.output).write(connection, StreamId(session.id), &response);
        }
    }

    /// Ends the session for the application. A request without an answer gets status 403.
    pub(crate) fn close_session(
        &mut self,
        connection: &mut dyn Connection,
        error_code: u64,
        reason: &str,
    ) {
        if connection.is_closed() && self.is_application_reading() {
            // The session has ended otherwise, and the application gives up its input.
            let shutdown = Shutdown {
                final_stream: None,
                delay: CLOSE_DELAY,
                keeps_input: false,
            };
            connection.shut_down(
                shutdown,
                ErrorCode::NoError.to_code().into(),
                "no open session",
            );
        } else if let (Some(session), None) = (&self.session, &self.ending) {
            let error_code = u32::try_from(error_code).unwrap_or(u32::MAX).to_be_bytes();
            let reason = &reason.as_bytes()[..reason.floor_char_boundary(MAX_CLOSE_REASON_LENGTH)];
            let frames = if std::mem::take(&mut self.admission) == Admission::Answered {
                let capsule = encode_frame(CLOSE_SESSION_CAPSULE, &[&error_code, reason].concat());
                encode_frame(frame_type::DATA, &capsule)
            } else {
                let headers = encode_response(&[
                    (":status", "403"),
                    ("content-type", "text/plain; charset=utf-8"),
                ]);
                [headers, encode_frame(frame_type::DATA, reason)].concat()
            };
            let stream = StreamId(session.id);
            self.output.write(connection, stream, &frames);
            if self.output.is_blocked(stream) {
                self.reset_application_streams(connection);
            }
            self.end_session(connection, Ending::Server);
            connection.leave_group();
            // A hold would also withhold the event that lets a blocked capsule follow.
            connection.admit();
        }
    }

    /// Makes the client return the connection's credit that unread streams have taken.
    fn reset_application_streams(&mut self, connection: &mut dyn Connection) {
        for stream in connection.list_streams() {
            if self.is_application_stream(stream) {
                let error_code = ErrorCode::SessionGone.to_code().into();
                self.output.discard(stream);
                // Chromium returns a stream's credit only when both directions have ended.
                connection.stop(stream, error_code);
                connection.reset(stream, error_code);
            }
        }
    }

    fn end_session(&mut self, connection: &mut dyn Connection, ending: Ending) {
        let (Some(session), None) = (&self.session, &self.ending) else {
            return;
        };
        let stream = StreamId(session.id);
        self.output.finish(connection, stream);
        let shutdown = Shutdown {
            final_stream: (ending == Ending::Server).then_some(stream),
            delay: CLOSE_DELAY + 3 * connection.round_trip_time(),
            keeps_input: ending != Ending::Server,
        };
        connection.shut_down(
            shutdown,
            ErrorCode::NoError.to_code().into(),
            "no open session",
        );
        self.ending = Some(ending);
        self.ignore_session_resets(connection);
    }

    /// Keeps the acknowledged bytes of the streams that a browser resets when it closes its session.
    pub(crate) fn ignore_session_resets(&self, connection: &mut dyn Connection) {
        if let Some(session) = self
            .session
            .as_ref()
            .filter(|_| self.is_application_reading())
        {
            let stream = self.ending.is_none().then_some(StreamId(session.id));
            connection.ignore_session_resets(stream, &SESSION_GONE_CODES);
        }
    }

    fn fail(&mut self, connection: &mut dyn Connection, Violation(error_code, detail): Violation) {
        self.ending.get_or_insert(Ending::ProtocolError);
        let shutdown = Shutdown {
            final_stream: None,
            delay: Duration::ZERO,
            keeps_input: self.session.is_some(),
        };
        connection.shut_down(shutdown, error_code.to_code().into(), &detail);
    }

    fn is_application_stream(&self, stream: StreamId) -> bool {
        stream.0 != self.control_stream
            && (self.session.as_ref()).is_none_or(|session| session.id != stream.0)
            && self.inputs.iter().all(|input| input.id != stream.0)
    }

    /// Reads all of the layer's streams, since a request waits for SETTINGS, and a data stream for
    /// its session.
    fn read_inputs(&mut self, connection: &mut dyn Connection, notices: &mut Vec<Notice>) {
        loop {
            let get_stage =
                |http3: &Self| (http3.client_accepts_datagrams, http3.session.is_some());
            let stage = get_stage(self);
            for mut input in std::mem::take(&mut self.inputs) {
                match self.read_input(connection, &mut input, notices) {
                    Ok(Progress::Open) => self.inputs.push(input),
                    Ok(Progress::Ended) => {}
                    Err(violation) => {
                        connection.stop(StreamId(input.id), violation.0.to_code().into());
                        self.fail(connection, violation);
                    }
                }
            }
            if get_stage(self) == stage {
                return;
            }
        }
    }

    fn read_input(
        &mut self,
        connection: &mut dyn Connection,
        input: &mut Input,
        notices: &mut Vec<Notice>,
    ) -> Result<Progress, Violation> {
        let stream = StreamId(input.id);
        while self.ending.is_none() || self.session.is_some() {
            match (input.role, &self.session) {
                (Role::RequestBeforeHeaders, _) if self.client_accepts_datagrams.is_none() => break,
                (Role::Data { .. }, None) => break,
                (Role::Data { session_id }, Some(session)) => {
                    if session_id == session.id {
                        self.data_streams.insert(stream.0);
                        notices.push(Notice::StreamOpened(stream));
                    } else {
                        reject_stream(connection, stream, ErrorCode::SessionGone.to_code().into());
                    }
                    return Ok(Progress::Ended);
                }
                _ => {}
            }
            let mut bytes = match connection.peek(stream) {
                Incoming::Data(bytes) => bytes,
                Incoming::Pending => break,
                end => {
                    let is_clean = end == Incoming::Finished;
                    return self.handle_end(connection, input, is_clean);
                }
            };
            let available_length = bytes.len();
            let message = input.parse(&mut bytes)?;
            let length = available_length - bytes.len();
            connection.consume(stream, length);
            if let Some(message) = message
                && self.handle_message(connection, stream, message, notices)? == Progress::Ended
            {
                return Ok(Progress::Ended);
            }
        }
        Ok(Progress::Open)
    }

    fn handle_end(
        &mut self,
        connection: &mut dyn Connection,
        input: &Input,
        is_clean: bool,
    ) -> Result<Progress, Violation> {
        match input.role {
            Role::ControlBeforeSettings | Role::Control | Role::Qpack => {
                let detail = format!("critical stream {} ended", input.id);
                return Err(Violation(ErrorCode::ClosedCriticalStream, detail));
            }
            Role::RequestBeforeHeaders | Role::RequestBody
                if is_clean && !input.is_between_frames() =>
            {
                let detail = format!("stream {} ended inside a frame", input.id);
                return Err(Violation(ErrorCode::Frame, detail));
            }
            Role::RequestBody => {
                let (error_code, reason) = (0, String::new());
                self.end_session(connection, Ending::Client { error_code, reason });
            }
            _ => reject_stream(connection, StreamId(input.id), H3_REQUEST_INCOMPLETE),
        }
        Ok(Progress::Ended)
    }

    fn handle_message(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        message: Message,
        notices: &mut Vec<Notice>,
    ) -> Result<Progress, Violation> {
        match message {
            Message::CriticalStream(stream_type) => {
                if self.critical_stream_types & 1 << stream_type != 0 {
                    let detail = format!("second stream of type {stream_type}");
                    return Err(Violation(ErrorCode::StreamCreation, detail));
                }
                self.critical_stream_types |= 1 << stream_type;
            }
            Message::UnknownStream => {
                reject_stream(
                    connection,
                    stream,
                    ErrorCode::StreamCreation.to_code().into(),
                );
                return Ok(Progress::Ended);
            }
            Message::Settings(payload) => {
                let settings = Settings::with_frame(&Frame::new_settings(payload.into()))
                    .map_err(|error_code| Violation(error_code, "invalid SETTINGS frame".into()))?;
                let value = settings.get(SettingId::H3Datagram).map_or(0, u64::from);
                if value > 1 {
                    return Err(Violation(
                        ErrorCode::Settings,
                        format!("SETTINGS_H3_DATAGRAM is {value}"),
                    ));
                }
                self.client_accepts_datagrams = Some(value == 1);
            }
            Message::Headers(payload) => {
                // With overflow checks on, the QPACK decoder panics on an integer of over 64 bits.
                let headers = std::panic::catch_unwind(|| {
                    Headers::with_frame(&Frame::new_headers(payload.into()))
                })
                .unwrap_or(Err(ErrorCode::Decompression))
                .map_err(|error_code| Violation(error_code, "invalid HEADERS frame".into()))?;
                return Ok(self.answer_request(connection, stream, &headers, notices));
            }
            Message::CloseSession { error_code, reason } => {
                let error_code = error_code.into();
                self.end_session(connection, Ending::Client { error_code, reason });
            }
        }
        Ok(Progress::Open)
    }

    /// Opens a session for the first extended CONNECT, and answers other requests with 404.
    fn answer_request(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        headers: &Headers,
        notices: &mut Vec<Notice>,
    ) -> Progress {
        let [method, protocol, scheme, authority, path] =
            [":method", ":protocol", ":scheme", ":authority", ":path"]
                .map(|name| headers.get(name));
        let error_code = match (method, protocol, scheme, authority, path) {
            (Some("CONNECT"), Some("webtransport"), Some("https"), Some(_), Some(path))
                if self.session.is_none() =>
            {
                self.admission = Admission::Pending;
                self.session = Some(SessionRequest {
                    id: stream.0,
                    path: path.to_owned(),
                    origin: headers.get("origin").map(str::to_owned),
                });
                connection.set_timer(None);
                self.ignore_session_resets(connection);
                notices.push(Notice::SessionOpened);
                return Progress::Open;
            }
            (Some("CONNECT"), Some("webtransport"), Some("https"), Some(_), Some(_)) => {
                ErrorCode::RequestRejected
            }
            (None, ..) | (_, Some("webtransport"), ..) => ErrorCode::Message,
            _ => {
                self.output
                    .write(connection, stream, &encode_response(&[(":status", "404")]));
                self.output.finish(connection, stream);
                connection.stop(stream, ErrorCode::NoError.to_code().into());
                return Progress::Ended;
            }
        };
        reject_stream(connection, stream, error_code.to_code().into());
        Progress::Ended
    }
}

fn encode_response(fields: &[(&str, &str)]) -> Vec<u8> {
    encode_frame(
        frame_type::HEADERS,
        &Encoder::encode(fields.iter().copied()),
    )
}

fn reject_stream(connection: &mut dyn Connection, stream: StreamId, error_code: u64) {
    connection.stop(stream, error_code);
    if stream.is_bidirectional() {
        connection.reset(stream, error_code);
    }
}
