//! The probe application: a small stateful protocol that lets any QUIC client check delivery
//! across handoffs. `docs/probe-protocol.md` specifies it.

mod record;
mod request;
mod subscription;

use std::time::{Duration, Instant};

use quic_handoff_application::{
    Application, Connection, DatagramExpiry, Descriptor, Event, Incoming, RestoreError, StreamId,
};
use quic_handoff_history::{ApplicationHistory, ApplicationRecord, HistoryWriter};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use request::{RequestError, RequestStream, RequestTotals};

/// The ALPN protocol of the probe application.
pub const PROTOCOL: &[u8] = b"handoff-probe/1";

/// The application error code of a connection that is closed for an invalid request.
const INVALID_REQUEST: u64 = 1;

/// The probe application.
#[derive(Default)]
pub struct Probe {
    history: ApplicationHistory,
    event_cost: Duration,
    datagram_expiry: DatagramExpiry,
}

/// What the probe application keeps for a connection.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ProbeState {
    session: RequestTotals,
    streams: SmallVec<[RequestStream; 1]>,
}

impl Application for Probe {
    type State = ProbeState;

    fn describe(&self) -> Descriptor {
        Descriptor::new("probe", PROTOCOL)
    }

    fn accept(&mut self, _connection: &mut dyn Connection) -> ProbeState {
        ProbeState::default()
    }

    fn handle_event(
        &mut self,
        state: &mut ProbeState,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        if !self.event_cost.is_zero() {
            spin_for(self.event_cost);
        }
        let subscriptions = &mut state.session.subscriptions;
        match event {
            Event::Readable(stream) if stream.is_bidirectional() => {
                let index = state.find_stream(stream).unwrap_or_else(|| {
                    state.streams.push(RequestStream::new(stream));
                    state.streams.len() - 1
                });
                self.serve_stream(state, connection, index);
            }
            Event::Readable(stream) => discard_input(connection, stream),
            Event::Writable(stream) | Event::Stopped { stream, .. }
                if stream.is_bidirectional() =>
            {
                if let Some(index) = state.find_stream(stream) {
                    self.serve_stream(state, connection, index);
                }
            }
            Event::Stopped { stream, .. } => subscriptions.remove(connection, stream),
            Event::Writable(_) | Event::StreamsAvailable | Event::Timer => {
                subscriptions.write_ticks(connection);
            }
            Event::Datagram(payload) => {
                connection.mark_stateless();
                // The protocol drops a reply that does not fit.
                let parts = [&encode_server_id(connection)[..], payload];
                let _ = connection.send_datagram_with_expiry(&parts, self.datagram_expiry);
            }
        }
    }

    fn save(&self, state: &ProbeState, output: &mut Vec<u8>) {
        postcard::to_io(state, output).expect("writing to a vector cannot fail");
    }

    fn restore(&self, _version: u32, bytes: &[u8]) -> Result<ProbeState, RestoreError> {
        let state: ProbeState = postcard::from_bytes(bytes)?;
        if !(state.session.is_valid() && state.streams.iter().all(RequestStream::is_valid)) {
            return Err("probe state has a length, count or interval out of range".into());
        }
        Ok(state)
    }

    fn flush(&mut self) {
        self.history.flush();
    }
}

impl From<ApplicationHistory> for Probe {
    fn from(history: ApplicationHistory) -> Self {
        Self {
            history,
            ..Self::default()
        }
    }
}

impl Probe {
    /// A probe that passes `sink` a record of everything that it reads from request streams.
    pub fn with_history(sink: impl FnMut(ApplicationRecord) + Send + 'static) -> Self {
        ApplicationHistory::from_sink(sink).into()
    }

    /// Like [`Self::with_history`], with a `writer` that [`Application::flush`] flushes.
    pub fn with_history_writer(
        writer: HistoryWriter<impl std::io::Write + Send + 'static>,
    ) -> Self {
        ApplicationHistory::from_writer(writer).into()
    }

    /// Keeps the worker busy for `event_cost` in each event, as a real application would.
    pub fn with_event_cost(self, event_cost: Duration) -> Self {
        Self { event_cost, ..self }
    }

    /// Sends the replies to datagrams with `datagram_expiry`.
    pub fn with_datagram_expiry(self, datagram_expiry: DatagramExpiry) -> Self {
        Self {
            datagram_expiry,
            ..self
        }
    }

    fn serve_stream(
        &mut self,
        state: &mut ProbeState,
        connection: &mut dyn Connection,
        index: usize,
    ) {
        match state.streams[index].serve(&mut state.session, connection, &mut self.history) {
            Ok(request::Progress::Open) => {}
            Ok(request::Progress::Ended) => drop(state.streams.swap_remove(index)),
            Err(error) => reject_request(connection, error),
        }
    }
}

impl ProbeState {
    fn find_stream(&self, stream: StreamId) -> Option<usize> {
        self.streams.iter().position(|entry| entry.id() == stream)
    }
}

#[cold]
fn spin_for(duration: Duration) {
    let start = Instant::now();
    while start.elapsed() < duration {}
}

#[cold]
fn reject_request(connection: &mut dyn Connection, error: RequestError) {
    connection.close(INVALID_REQUEST, &error.to_string());
}

fn discard_input(connection: &mut dyn Connection, stream: StreamId) {
    while let Incoming::Data(bytes) = connection.peek(stream) {
        let length = bytes.len();
        connection.consume(stream, length);
    }
}

fn encode_server_id(connection: &dyn Connection) -> [u8; 4] {
    u32::from(connection.server_id().0).to_be_bytes()
}
