//! The interface of a protocol that runs in an extended CONNECT request
//! ([RFC 9220](https://www.rfc-editor.org/rfc/rfc9220)).

use std::ops::RangeInclusive;

use http::Request;
use quic_handoff_application::{CloseReason, Connection, Event, StreamId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Endpoint;

/// The state of a session, which the application sees as a connection of its own.
pub trait Session: Serialize + DeserializeOwned + 'static {
    /// How its client opens it and its streams, or `None` if no client can.
    const SYNTAX: Option<&SessionSyntax>;

    /// Starts the session that `request` asks for on `stream`. The application's `accept` follows.
    fn open(connection: &mut dyn Connection, stream: StreamId, request: &Request<()>) -> Self;

    /// Called when the application's `accept` has returned.
    fn complete_accept(&mut self, endpoint: &mut Endpoint, connection: &mut dyn Connection);

    /// The CONNECT stream.
    fn stream(&self) -> StreamId;

    /// Whether the application reads `stream`, which the client has opened.
    fn has_stream(&self, stream: StreamId) -> bool;

    /// Handles what the layer has parsed for the session.
    fn handle_message(
        &mut self,
        endpoint: &mut Endpoint,
        connection: &mut dyn Connection,
        message: SessionMessage,
    );

    /// Translates an event for the application. A datagram has lost its prefix already.
    fn convert_event(event: Event<'_>) -> Event<'_>;

    /// Whether the application has not closed the session, and so still gets events.
    fn is_application_reading(&self) -> bool;

    /// Calls `action` with the application's view of the session.
    fn access(
        &mut self,
        endpoint: &mut Endpoint,
        connection: &mut dyn Connection,
        action: impl FnOnce(&mut dyn Connection),
    );

    /// Called when a frozen connection runs again.
    fn activate(&self, endpoint: &Endpoint, connection: &mut dyn Connection);

    /// Returns `false` to delay the connection's handoff.
    fn can_freeze(&self) -> bool;

    /// Roughly the size of its saved form.
    fn estimate_size(&self) -> usize;

    /// Who has ended the session, if that came before the connection's end.
    fn into_close_reason(self) -> Option<CloseReason>;
}

/// The code points of a [`Session`].
pub struct SessionSyntax {
    /// The value of `:protocol` in its request.
    pub protocol: &'static [u8],
    /// The server's settings that announce it, as identifier and value.
    pub settings: &'static [[u64; 2]],
    /// The first integer of its bidirectional streams. The session's ID follows.
    pub stream_signal: u64,
    /// The same for its unidirectional streams.
    pub stream_type: u64,
    /// The error code for a stream that names another session.
    pub unknown_session_code: u64,
    /// The type of the capsule that ends it.
    pub close_capsule_type: u64,
    /// The valid lengths of that capsule.
    pub close_capsule_lengths: RangeInclusive<u64>,
}

/// Input for a [`Session`].
pub enum SessionMessage {
    /// The client has opened a stream of the session, whose header has been read.
    Stream(StreamId),
    /// The client has ended the session: with the payload of a close capsule, or with none by
    /// ending the CONNECT stream.
    Close(Vec<u8>),
}

/// The [`Session`] of a layer that has none.
#[derive(Serialize, Deserialize)]
pub enum NoSession {}

impl Session for NoSession {
    const SYNTAX: Option<&SessionSyntax> = None;

    fn open(_: &mut dyn Connection, _: StreamId, _: &Request<()>) -> Self {
        unreachable!("no request opens a session without a syntax")
    }

    fn complete_accept(&mut self, _: &mut Endpoint, _: &mut dyn Connection) {}

    fn stream(&self) -> StreamId {
        match *self {}
    }

    fn has_stream(&self, _: StreamId) -> bool {
        match *self {}
    }

    fn handle_message(&mut self, _: &mut Endpoint, _: &mut dyn Connection, _: SessionMessage) {}

    fn convert_event(event: Event<'_>) -> Event<'_> {
        event
    }

    fn is_application_reading(&self) -> bool {
        match *self {}
    }

    fn access(
        &mut self,
        _: &mut Endpoint,
        _: &mut dyn Connection,
        _: impl FnOnce(&mut dyn Connection),
    ) {
    }

    fn activate(&self, _: &Endpoint, _: &mut dyn Connection) {}

    fn can_freeze(&self) -> bool {
        match *self {}
    }

    fn estimate_size(&self) -> usize {
        match *self {}
    }

    fn into_close_reason(self) -> Option<CloseReason> {
        match self {}
    }
}
