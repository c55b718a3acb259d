//! The life of a WebTransport session.

use std::collections::BTreeSet;
use std::time::Duration;

use quic_handoff_application::{CloseReason, Connection, Event, Shutdown, StreamId};
use quic_handoff_http3::http::header::ORIGIN;
use quic_handoff_http3::http::{Request, StatusCode};
use quic_handoff_http3::{
    Code, Endpoint, Session, SessionMessage, SessionSyntax, encode_frame, encode_headers,
    frame_type,
};
use serde::{Deserialize, Serialize};

use crate::error_code::decode_stream_error;
use crate::session::SessionHandle;

const MAX_CLOSE_REASON_LENGTH: usize = 1024;
pub(crate) const SYNTAX: SessionSyntax = SessionSyntax {
    protocol: b"webtransport",
    settings: &[
        [0x08, 1],        // SETTINGS_ENABLE_CONNECT_PROTOCOL
        [0x33, 1],        // SETTINGS_H3_DATAGRAM
        [0x2b60_3742, 1], // SETTINGS_ENABLE_WEBTRANSPORT of draft 02, which browsers speak
        [0xc671_706a, 1], // SETTINGS_WEBTRANSPORT_MAX_SESSIONS of draft 07
    ],
    stream_signal: 0x41,
    stream_type: 0x54,
    unknown_session_code: WT_SESSION_GONE,
    close_capsule_type: 0x2843,
    close_capsule_lengths: 4..=4 + MAX_CLOSE_REASON_LENGTH as u64,
};
/// After its session ends, a connection lives this long plus three round trips, so that the client
/// handles the end of the CONNECT stream before the CONNECTION_CLOSE frame.
const CLOSE_DELAY: Duration = Duration::from_millis(200);
const WT_SESSION_GONE: u64 = 0x170d_7b68;
/// Chromium sends H3_CONNECT_ERROR for WT_SESSION_GONE. Firefox sends H3_REQUEST_CANCELLED, which can
/// also cancel a single stream, after the end of the CONNECT stream.
const SESSION_GONE_CODES: [u64; 2] = [WT_SESSION_GONE, Code::H3_CONNECT_ERROR.value()];

/// The state of a WebTransport session, for [`Http3::with_sessions`](crate::Http3::with_sessions).
#[derive(Serialize, Deserialize)]
pub struct WebTransportSession {
    pub(crate) request: SessionRequest,
    /// The client's streams that the application reads.
    pub(crate) data_streams: BTreeSet<u64>,
    pub(crate) ending: Option<Ending>,
    pub(crate) admission: Admission,
    /// Only then does a connection move before its request has an answer, because the application
    /// may otherwise wait for a result that arrives on this worker.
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

impl Session for WebTransportSession {
    const SYNTAX: Option<&SessionSyntax> = Some(&SYNTAX);

    fn open(connection: &mut dyn Connection, stream: StreamId, request: &Request<()>) -> Self {
        connection.ignore_session_resets(Some(stream), &SESSION_GONE_CODES);
        let (path, origin) = (
            request.uri().path_and_query(),
            request.headers().get(ORIGIN),
        );
        Self {
            request: SessionRequest {
                id: stream.0,
                path: path.map(ToString::to_string).unwrap_or_default(),
                origin: origin.map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned()),
            },
            data_streams: BTreeSet::new(),
            ending: None,
            admission: Admission::Pending,
            has_requested_join: false,
        }
    }

    fn complete_accept(&mut self, endpoint: &mut Endpoint, connection: &mut dyn Connection) {
        if self.admission == Admission::Pending {
            self.admit(endpoint, connection);
        }
    }

    #[inline]
    fn stream(&self) -> StreamId {
        StreamId(self.request.id)
    }

    #[inline]
    fn has_stream(&self, stream: StreamId) -> bool {
        self.data_streams.contains(&stream.0)
    }

    fn handle_message(
        &mut self,
        endpoint: &mut Endpoint,
        connection: &mut dyn Connection,
        message: SessionMessage,
    ) {
        match message {
            SessionMessage::Stream(stream) => _ = self.data_streams.insert(stream.0),
            SessionMessage::Close(payload) => {
                let (error_code, reason) = payload.split_first_chunk().unwrap_or((&[0; 4], &[]));
                let ending = Ending::Client {
                    error_code: u32::from_be_bytes(*error_code).into(),
                    reason: String::from_utf8_lossy(reason).into_owned(),
                };
                self.end(endpoint, connection, ending);
            }
        }
    }

    #[inline]
    fn convert_event(mut event: Event<'_>) -> Event<'_> {
        if let Event::Stopped { error_code, .. } = &mut event {
            *error_code = decode_stream_error(*error_code);
        }
        event
    }

    /// Only its own close ends that, because the client may hold the acknowledgment of input that
    /// arrived before any other end.
    #[inline]
    fn is_application_reading(&self) -> bool {
        !matches!(self.ending, Some(Ending::Server))
    }

    #[inline]
    fn access(
        &mut self,
        endpoint: &mut Endpoint,
        connection: &mut dyn Connection,
        action: impl FnOnce(&mut dyn Connection),
    ) {
        action(&mut SessionHandle {
            session: self,
            endpoint,
            connection,
        });
    }

    /// Keeps the acknowledged bytes of the streams that a browser resets when it closes its session.
    fn activate(&self, endpoint: &Endpoint, connection: &mut dyn Connection) {
        if self.is_application_reading() {
            let stream = self.is_open(endpoint).then_some(self.stream());
            connection.ignore_session_resets(stream, &SESSION_GONE_CODES);
        }
    }

    fn can_freeze(&self) -> bool {
        self.admission == Admission::Answered || self.has_requested_join
    }

    fn estimate_size(&self) -> usize {
        let SessionRequest { path, origin, .. } = &self.request;
        path.len() + origin.as_ref().map_or(0, String::len) + 4 * self.data_streams.len()
    }

    fn into_close_reason(self) -> Option<CloseReason> {
        Some(match self.ending? {
            Ending::Client { error_code, reason } => CloseReason::Client { error_code, reason },
            Ending::Server => CloseReason::Server,
            Ending::ProtocolError => CloseReason::TransportError,
        })
    }
}

impl WebTransportSession {
    fn is_open(&self, endpoint: &Endpoint) -> bool {
        self.ending.is_none() && !endpoint.has_failed
    }

    /// Answers the session's request with status 200, unless it has its answer.
    #[inline]
    pub(crate) fn admit(&mut self, endpoint: &mut Endpoint, connection: &mut dyn Connection) {
        if std::mem::take(&mut self.admission) != Admission::Answered && self.is_open(endpoint) {
            let response =
                encode_response(StatusCode::OK, "sec-webtransport-http3-draft", "draft02");
            endpoint.output.write(connection, self.stream(), &response);
        }
    }

    /// Ends the session for the application. A request without an answer gets status 403.
    pub(crate) fn close(
        &mut self,
        endpoint: &mut Endpoint,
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
            connection.shut_down(shutdown, Code::H3_NO_ERROR.value(), "no open session");
        } else if self.is_open(endpoint) {
            let error_code = u32::try_from(error_code).unwrap_or(u32::MAX).to_be_bytes();
            let reason = &reason.as_bytes()[..reason.floor_char_boundary(MAX_CLOSE_REASON_LENGTH)];
            let frames = if std::mem::take(&mut self.admission) == Admission::Answered {
                let payload = [&error_code, reason].concat();
                let capsule = encode_frame(SYNTAX.close_capsule_type, &payload);
                encode_frame(frame_type::DATA, &capsule)
            } else {
                let content_type = "text/plain; charset=utf-8";
                let headers = encode_response(StatusCode::FORBIDDEN, "content-type", content_type);
                [headers, encode_frame(frame_type::DATA, reason)].concat()
            };
            endpoint.output.write(connection, self.stream(), &frames);
            if endpoint.output.is_blocked(self.stream()) {
                self.reset_application_streams(endpoint, connection);
            }
            self.end(endpoint, connection, Ending::Server);
            connection.leave_group();
            // A hold would also withhold the event that lets a blocked capsule follow.
            connection.admit();
        }
    }

    /// Makes the client return the connection's credit that unread streams have taken. Chromium returns
    /// a stream's credit only when both directions have ended.
    fn reset_application_streams(&self, endpoint: &mut Endpoint, connection: &mut dyn Connection) {
        for stream in connection.list_streams() {
            if stream != self.stream() && !endpoint.has_stream(stream) {
                endpoint.abort_stream(connection, stream, WT_SESSION_GONE);
            }
        }
    }

    fn end(&mut self, endpoint: &mut Endpoint, connection: &mut dyn Connection, ending: Ending) {
        if !self.is_open(endpoint) {
            return;
        }
        endpoint.output.finish(connection, self.stream());
        let shutdown = Shutdown {
            final_stream: (ending == Ending::Server).then_some(self.stream()),
            delay: CLOSE_DELAY + 3 * connection.round_trip_time(),
            keeps_input: ending != Ending::Server,
        };
        connection.shut_down(shutdown, Code::H3_NO_ERROR.value(), "no open session");
        self.ending = Some(ending);
        self.activate(endpoint, connection);
    }
}

fn encode_response(status: StatusCode, name: &str, value: &str) -> Vec<u8> {
    let mut frame = Vec::new();
    encode_headers(Some(status), [(name, value.as_bytes())], &mut frame);
    frame
}
