//! The state of one connection, and the way of its events to the service or the application.

use h3::error::Code;
use http::{Method, StatusCode};
use quic_handoff_application::{
    Application, CloseReason, Connection, Event, Removal, StreamId, Unavailable,
};

use crate::endpoint::{Arrival, Endpoint};
use crate::field_section::{DecodeError, decode_fields};
use crate::frame_reader::decode_integer;
use crate::input::Violation;
use crate::request::{RequestHead, parse_request};
use crate::requests::{RequestStreams, Requests};
use crate::{Http3, Service, Session, SessionMessage};

/// The state of a connection of [`Http3`], with those of its application, service `R` and session `E`.
pub struct LayerState<State, R, E> {
    /// `None` for a native client.
    pub(crate) http3: Option<Box<Http3State<R, E>>>,
    /// `None` until an HTTP/3 client has opened its session.
    pub(crate) inner: Option<State>,
}

pub(crate) struct Http3State<R, E> {
    pub(crate) endpoint: Endpoint,
    pub(crate) session: Option<E>,
    /// `None` until the service has had a request.
    pub(crate) requests: Option<(RequestStreams, R)>,
}

impl<R, E: Session> Http3State<R, E> {
    pub(crate) fn new(endpoint: Endpoint, session: Option<E>) -> Box<Self> {
        Box::new(Self {
            endpoint,
            session,
            requests: None,
        })
    }

    pub(crate) fn estimate_size(&self) -> usize {
        self.endpoint.estimate_size()
            + self.session.as_ref().map_or(0, E::estimate_size)
            + (self.requests.as_ref()).map_or(0, |(streams, _)| streams.estimate_size())
    }

    /// The end of the session or a protocol error precedes the connection's own end.
    pub(crate) fn convert_removal(self, removal: Removal) -> Removal {
        let reason = (self.session.and_then(E::into_close_reason)).or(self
            .endpoint
            .has_failed
            .then_some(CloseReason::TransportError));
        match reason {
            Some(reason) if removal != Removal::Moved => Removal::Closed(reason),
            _ => removal,
        }
    }

    #[inline]
    fn has_request(&self, stream: StreamId) -> bool {
        (self.requests.as_ref()).is_some_and(|(streams, _)| streams.contains(stream))
    }
}

impl<State, R, E: Session> LayerState<State, R, E> {
    /// Calls `action` with the application's view, unless it has no session or has closed it.
    #[inline]
    pub(crate) fn access(
        &mut self,
        connection: &mut dyn Connection,
        action: impl FnOnce(&mut State, &mut dyn Connection),
    ) -> Result<(), Unavailable> {
        match (&mut self.inner, self.http3.as_deref_mut()) {
            (Some(state), None) => action(state, connection),
            (
                Some(state),
                Some(Http3State {
                    endpoint,
                    session: Some(session),
                    ..
                }),
            ) if session.is_application_reading() => {
                session.access(endpoint, connection, |view| action(state, view));
            }
            _ => return Err(Unavailable::Absent),
        }
        Ok(())
    }

    /// Calls `action` with the service's view, if it has had a request.
    #[inline]
    pub(crate) fn access_requests(
        &mut self,
        connection: &mut dyn Connection,
        action: impl FnOnce(&mut R, &mut Requests<'_>),
    ) -> Result<(), Unavailable> {
        let http3 = self.http3.as_deref_mut().ok_or(Unavailable::Absent)?;
        let (streams, state) = http3.requests.as_mut().ok_or(Unavailable::Absent)?;
        let mut requests = Requests {
            streams,
            endpoint: &mut http3.endpoint,
            connection,
        };
        action(state, &mut requests);
        Ok(())
    }

    pub(crate) fn get_service_state(&self) -> Option<&R> {
        Some(&self.http3.as_ref()?.requests.as_ref()?.1)
    }

    pub(crate) fn get_session(&self) -> Option<&E> {
        self.http3.as_ref()?.session.as_ref()
    }
}

impl<A: Application, S: Service<A>, E: Session> Http3<A, S, E> {
    #[inline]
    pub(crate) fn dispatch_event(
        &mut self,
        state: &mut LayerState<A::State, S::State, E>,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        let Some(http3) = state.http3.as_deref_mut() else {
            let _ = state.access(connection, |inner, connection| {
                self.application.handle_event(inner, connection, event);
            });
            return;
        };
        let stream = match event {
            Event::Timer => {
                let (is_for_session, is_for_service) =
                    http3.endpoint.take_due_deadlines(connection);
                if is_for_service {
                    self.notify_service(state, connection, event);
                }
                if is_for_session {
                    self.notify_application(state, connection, event);
                }
                return;
            }
            Event::Datagram(mut payload) => {
                // https://www.rfc-editor.org/rfc/rfc9297#section-2.1
                let Some(quarter_id) = decode_integer(&mut payload).filter(|id| *id < 1 << 60)
                else {
                    let detail = "datagram without a valid quarter stream ID".into();
                    let violation = Violation(Code::H3_DATAGRAM_ERROR, detail);
                    return http3.endpoint.fail(connection, violation);
                };
                if (http3.session.as_ref()).is_some_and(|it| it.stream().0 / 4 == quarter_id) {
                    self.notify_application(state, connection, Event::Datagram(payload));
                }
                return;
            }
            Event::StreamsAvailable => return self.notify_application(state, connection, event),
            Event::Readable(stream) => {
                let is_for_session = !stream.is_client_initiated()
                    || (http3.session.as_ref()).is_some_and(|session| {
                        session.has_stream(stream) || !session.is_application_reading()
                    });
                if !is_for_session && !http3.has_request(stream) {
                    return self.read_stream(state, connection, stream);
                }
                stream
            }
            Event::Writable(stream) => {
                http3.endpoint.output.flush(connection, stream);
                if http3.endpoint.output.is_blocked(stream) {
                    return;
                }
                stream
            }
            Event::Stopped { stream, .. } => {
                if http3.endpoint.is_control_stream(stream) && !connection.is_closed() {
                    let detail = "STOP_SENDING on the control stream".into();
                    let violation = Violation(Code::H3_CLOSED_CRITICAL_STREAM, detail);
                    return http3.endpoint.fail(connection, violation);
                }
                http3.endpoint.output.discard(stream);
                stream
            }
        };
        if http3.has_request(stream) {
            self.notify_service(state, connection, event);
        } else if (http3.session.as_ref()).is_some_and(|session| session.stream() != stream)
            && !http3.endpoint.has_stream(stream)
        {
            self.notify_application(state, connection, event);
        }
    }

    #[inline]
    fn notify_application(
        &mut self,
        state: &mut LayerState<A::State, S::State, E>,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        // The connection announces its streams' input again when a hold ends.
        if event == Event::Timer || !connection.is_input_held() {
            let _ = state.access(connection, |inner, view| {
                (self.application).handle_event(inner, view, E::convert_event(event));
            });
        }
    }

    fn notify_service(
        &mut self,
        state: &mut LayerState<A::State, S::State, E>,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        let _ = state.access_requests(connection, |state, requests| {
            match event {
                Event::Stopped { stream, .. } => requests.end_response(stream),
                Event::Readable(stream) if requests.skip_discarded_input(stream) => return,
                _ => {}
            }
            (self.service).handle_event(&mut self.application, state, requests, event);
        });
    }

    /// Reads a stream that belongs to no request or session yet, or the CONNECT stream.
    fn read_stream(
        &mut self,
        state: &mut LayerState<A::State, S::State, E>,
        connection: &mut dyn Connection,
        stream: StreamId,
    ) {
        if self.read_arrivals(state, connection, stream) {
            self.read_waiting_streams(state, connection);
        }
        if let Some(http3) = &state.http3
            && !http3.endpoint.is_used()
            && !http3.endpoint.has_failed
            && connection.is_closed()
        {
            http3.endpoint.close_unused(connection);
        }
    }

    /// A session's request waits for SETTINGS, and a session's stream for the session.
    fn read_waiting_streams(
        &mut self,
        state: &mut LayerState<A::State, S::State, E>,
        connection: &mut dyn Connection,
    ) {
        let streams = (state.http3.as_ref()).map(|http3| http3.endpoint.list_inputs());
        for stream in streams.into_iter().flatten() {
            if self.read_arrivals(state, connection, stream) {
                return self.read_waiting_streams(state, connection);
            }
        }
    }

    /// Returns whether SETTINGS or a session has arrived. `stream` can then have more.
    fn read_arrivals(
        &mut self,
        state: &mut LayerState<A::State, S::State, E>,
        connection: &mut dyn Connection,
        stream: StreamId,
    ) -> bool {
        while let Some(Http3State {
            endpoint, session, ..
        }) = state.http3.as_deref_mut()
            && let Some(arrival) = endpoint.read_stream(
                connection,
                stream,
                E::SYNTAX,
                session.as_ref().map(E::stream),
            )
        {
            match (arrival, session) {
                (Arrival::Settings, _) => return true,
                (Arrival::Request(payload), _) => {
                    return self.start_request(state, connection, stream, &payload);
                }
                (Arrival::OversizedRequest, _) => {
                    self.refuse_oversized_request(state, connection, stream);
                    break;
                }
                (Arrival::Session(message), Some(session)) => {
                    let is_new_stream = matches!(message, SessionMessage::Stream(_));
                    session.handle_message(endpoint, connection, message);
                    if is_new_stream {
                        self.notify_application(state, connection, Event::Readable(stream));
                        break;
                    }
                }
                (Arrival::Session(_), None) => {}
            }
        }
        false
    }

    /// Returns whether the request has opened the session.
    fn start_request(
        &mut self,
        state: &mut LayerState<A::State, S::State, E>,
        connection: &mut dyn Connection,
        stream: StreamId,
        payload: &[u8],
    ) -> bool {
        let Some(http3) = state.http3.as_deref_mut() else {
            return false;
        };
        let status = match decode_fields(payload).map(parse_request) {
            Ok(Some(head)) if head.method != Method::CONNECT => {
                if self.enable_requests(http3, connection) {
                    self.serve_request(state, connection, stream, &head);
                    return false;
                }
                StatusCode::NOT_FOUND
            }
            Ok(Some(head))
                if E::SYNTAX.is_some_and(|it| head.protocol.as_deref() == Some(it.protocol)) =>
            {
                let (endpoint, request) = (&mut http3.endpoint, head.to_request());
                if http3.session.is_some() || request.uri().scheme_str() != Some("https") {
                    let code = match http3.session {
                        Some(_) => Code::H3_REQUEST_REJECTED,
                        None => Code::H3_MESSAGE_ERROR,
                    };
                    endpoint.abort_stream(connection, stream, code.value());
                    return false;
                }
                if self.allowed_origins.allows_request(&request) {
                    endpoint.add_session_stream(stream);
                    endpoint.set_session_timer(connection, None);
                    let session = http3.session.insert(E::open(connection, stream, &request));
                    session.access(endpoint, connection, |view| {
                        state.inner = Some(self.application.accept(view));
                    });
                    session.complete_accept(endpoint, connection);
                    return true;
                }
                StatusCode::FORBIDDEN
            }
            Ok(Some(_)) => StatusCode::NOT_IMPLEMENTED,
            Err(DecodeError::TooLarge) => {
                self.refuse_oversized_request(state, connection, stream);
                return false;
            }
            Ok(None) => {
                (http3.endpoint).abort_stream(connection, stream, Code::H3_MESSAGE_ERROR.value());
                return false;
            }
            Err(DecodeError::InvalidEncoding) => {
                connection.stop(stream, Code::QPACK_DECOMPRESSION_FAILED.value());
                (http3.endpoint).fail(connection, Violation::for_invalid_qpack(stream));
                return false;
            }
        };
        http3.endpoint.send_status(connection, stream, status);
        connection.stop(stream, Code::H3_NO_ERROR.value());
        false
    }

    /// A site that serves requests reads the rest, for the reason of [`Requests::discard_body`].
    fn refuse_oversized_request(
        &mut self,
        state: &mut LayerState<A::State, S::State, E>,
        connection: &mut dyn Connection,
        stream: StreamId,
    ) {
        let Some(http3) = state.http3.as_deref_mut() else {
            return;
        };
        let status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
        http3.endpoint.send_status(connection, stream, status);
        if self.enable_requests(http3, connection) {
            let _ = state.access_requests(connection, |_, it| it.discard_request(stream));
        } else {
            connection.stop(stream, Code::H3_NO_ERROR.value());
        }
    }

    /// Creates the service's state for the first request. Returns `false` if the service takes none.
    fn enable_requests(
        &self,
        http3: &mut Http3State<S::State, E>,
        connection: &mut dyn Connection,
    ) -> bool {
        if http3.requests.is_none() && self.service.is_enabled(&self.application) {
            http3.requests = Some(Default::default());
            http3.endpoint.change_deadlines(connection, |_| {});
        }
        http3.requests.is_some()
    }

    fn serve_request(
        &mut self,
        state: &mut LayerState<A::State, S::State, E>,
        connection: &mut dyn Connection,
        stream: StreamId,
        head: &RequestHead<'_>,
    ) {
        let _ = state.access_requests(connection, |state, requests| {
            if requests.add(stream, head.content_length) {
                let application = &mut self.application;
                (self.service).handle_request(application, state, requests, stream, head);
            }
        });
    }
}
