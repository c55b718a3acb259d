//! A [`Service`] that keeps one serializable state for each request.

use std::collections::BTreeMap;
use std::time::Duration;

use h3::error::Code;
use http::{HeaderMap, Method, Request, Response, StatusCode};
use quic_handoff_application::{
    Application, Connection, ConnectionKey, Event, Instant, Removal, RestoreError, StreamId,
    Unavailable,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::field_section::encode_headers;
use crate::input::frame_type;
use crate::output::append_frame_header;
use crate::{Body, RequestHead, Requests, Service, ServiceConnections};

/// Answers HTTP/3 requests. Its methods run on the worker's thread, and must not block.
pub trait Handler: 'static {
    /// What it keeps for a request until the response has ended. It moves in a handoff.
    type State: Serialize + DeserializeOwned + 'static;

    /// The format of [`State`](Self::State). While a connection has an open request, it moves only to
    /// a handler of the same version.
    const STATE_VERSION: u32 = 1;

    /// Starts a well-formed request. Unless that ends the response, it returns a state, and
    /// [`resume`](Self::resume) follows at once. `None` resets a response that has not ended.
    fn handle_request(
        &mut self,
        request: Request<()>,
        exchange: &mut Exchange<'_, '_>,
    ) -> Option<Self::State>;

    /// Continues a request: when more of its body has arrived, its response has more room, its timer has
    /// expired, its connection runs again after a freeze, or [`Connection::is_preparing_freeze`] has changed.
    fn resume(&mut self, _state: &mut Self::State, _exchange: &mut Exchange<'_, '_>) {}

    /// Takes back the state of a request that has ended before its response: the client has cancelled
    /// it, it is malformed, or its connection has closed.
    fn cancel(&mut self, _id: RequestId, _state: Self::State) {}

    /// Returns `false` to delay the connection's handoff, as while a result is due on this worker. Start
    /// such work in [`resume`](Self::resume), unless [`Connection::is_preparing_freeze`] is true.
    fn can_freeze(&self, _state: &Self::State) -> bool {
        true
    }

    /// Delivers results from other threads. See [`Application::poll`].
    fn poll(&mut self, _exchanges: &mut dyn Exchanges<Self::State>) -> Instant {
        Instant::NEVER
    }
}

/// Identifies a request, on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    /// Its connection.
    pub key: ConnectionKey,
    /// Its stream.
    pub stream: StreamId,
}

/// The open requests of one worker, as [`Handler::poll`] sees them.
pub trait Exchanges<State> {
    /// The worker's clock.
    fn now(&self) -> Instant;

    /// Calls `action` with the request `id`, if it is open and its connection is running on this worker.
    fn access(
        &mut self,
        id: RequestId,
        action: &mut dyn FnMut(&mut State, &mut Exchange<'_, '_>),
    ) -> Result<(), Unavailable>;
}

/// One request and its response. When the response ends, the rest of the request's body is discarded.
pub struct Exchange<'a, 'b> {
    requests: &'a mut Requests<'b>,
    stream: StreamId,
    progress: &'a mut Progress,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    deadline: Option<Duration>,
    is_head_request: bool,
    has_sent_head: bool,
    /// The handler itself has ended the response.
    is_ended: bool,
}

impl Exchange<'_, '_> {
    /// The request's identity.
    pub fn id(&self) -> RequestId {
        RequestId {
            key: self.connection().key(),
            stream: self.stream,
        }
    }

    /// The request's connection.
    pub fn connection(&self) -> &dyn Connection {
        self.requests.connection()
    }

    /// The next bytes of the request's body, or its end. Unconsumed bytes stay in the connection, move
    /// with it, and hold back the client through flow control.
    pub fn peek(&mut self) -> Body<'_> {
        self.requests.peek(self.stream)
    }

    /// Consumes the first `length` bytes that [`peek`](Self::peek) returned.
    pub fn consume(&mut self, length: usize) {
        self.requests.consume(self.stream, length);
    }

    /// Resumes the request when the [age](Connection::age) of its connection reaches `deadline`.
    pub fn set_timer(&mut self, deadline: Option<Duration>) {
        self.progress.deadline = deadline;
    }

    /// Sends a whole response. What flow control does not accept yet moves with the connection, so send a
    /// large body with [`write`](Self::write).
    pub fn respond(&mut self, response: &Response<impl AsRef<[u8]>>) {
        self.send_head(response.status(), response.headers());
        let body = response.body().as_ref();
        if !body.is_empty() && !self.progress.is_head_request {
            let mut header = Vec::new();
            append_frame_header(frame_type::DATA, body.len(), &mut header);
            self.requests.queue_frames(self.stream, &header);
            self.requests.queue_frames(self.stream, body);
        }
        self.finish();
    }

    /// Sends the response's status and fields, or an interim response. After the final one it does nothing.
    pub fn send_head(&mut self, status: StatusCode, headers: &HeaderMap) {
        if !self.progress.has_sent_head {
            self.progress.has_sent_head = !status.is_informational();
            self.send_fields(Some(status), headers);
        }
    }

    /// Writes a prefix of `bytes` to the response's body, and returns its length. If that is less than
    /// all of them, the request resumes when there is more room. The status defaults to 200.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        self.send_head(StatusCode::OK, &HeaderMap::new());
        match self.progress.is_head_request {
            true => {
                self.finish();
                0
            }
            false => self.requests.write_body(self.stream, bytes).unwrap_or(0),
        }
    }

    /// Ends the response.
    pub fn finish(&mut self) {
        self.finish_with_trailers(&HeaderMap::new());
    }

    /// Ends the response with `trailers`. Send them only for a request with `TE: trailers`: Chromium fails a
    /// response whose trailers arrive after it has read the body.
    pub fn finish_with_trailers(&mut self, trailers: &HeaderMap) {
        self.send_head(StatusCode::OK, &HeaderMap::new());
        if !trailers.is_empty() {
            self.send_fields(None, trailers);
        }
        self.progress.is_ended |= self.requests.is_response_open(self.stream);
        self.requests.finish(self.stream);
    }

    /// Abandons the response, so that the client sees an error and not a short body.
    pub fn reset(&mut self) {
        self.progress.is_ended |= self.requests.is_response_open(self.stream);
        self.requests.abort(self.stream, Code::H3_INTERNAL_ERROR);
    }

    fn send_fields(&mut self, status: Option<StatusCode>, headers: &HeaderMap) {
        let fields = (headers.iter()).map(|(name, value)| (name.as_str(), value.as_bytes()));
        let mut frame = Vec::new();
        encode_headers(status, fields, &mut frame);
        self.requests.queue_frames(self.stream, &frame);
    }
}

/// The open requests of a [`Handler`] on one connection.
pub struct HandlerState<State>(BTreeMap<u64, (State, Progress)>);

impl<State> Default for HandlerState<State> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<State> HandlerState<State> {
    /// Calls `action` with the request on `stream`. Returns its state if it has been cancelled.
    fn serve_request(
        &mut self,
        requests: &mut Requests<'_>,
        stream: StreamId,
        action: impl FnOnce(&mut State, &mut Exchange<'_, '_>),
    ) -> Option<(RequestId, State)> {
        let (state, progress) = self.0.get_mut(&stream.0)?;
        let deadline = progress.deadline;
        let mut exchange = Exchange {
            requests,
            stream,
            progress,
        };
        let id = exchange.id();
        if exchange.peek() != Body::Aborted && exchange.requests.is_response_open(stream) {
            action(state, &mut exchange);
        }
        if progress.deadline != deadline {
            self.update_timer(requests);
        }
        if requests.is_response_open(stream) {
            return None;
        }
        requests.discard_body(stream);
        let (state, progress) = self.0.remove(&stream.0)?;
        (!progress.is_ended).then_some((id, state))
    }

    fn update_timer(&self, requests: &mut Requests<'_>) {
        requests.set_timer(self.0.values().filter_map(|(_, it)| it.deadline).min());
    }

    fn resume_requests<H: Handler<State = State>>(
        &mut self,
        handler: &mut H,
        requests: &mut Requests<'_>,
    ) {
        for id in self.0.keys().copied().collect::<Vec<_>>() {
            self.resume_request(handler, requests, StreamId(id));
        }
    }

    fn resume_request<H: Handler<State = State>>(
        &mut self,
        handler: &mut H,
        requests: &mut Requests<'_>,
        stream: StreamId,
    ) {
        let resume = |state: &mut State, it: &mut Exchange<'_, '_>| handler.resume(state, it);
        if let Some((id, state)) = self.serve_request(requests, stream, resume) {
            handler.cancel(id, state);
        }
    }
}

impl<A: Application, H: Handler> Service<A> for H {
    type State = HandlerState<H::State>;

    fn handle_request(
        &mut self,
        _: &mut A,
        open: &mut Self::State,
        requests: &mut Requests<'_>,
        stream: StreamId,
        head: &RequestHead<'_>,
    ) {
        let mut progress = Progress {
            is_head_request: head.method == Method::HEAD,
            ..Progress::default()
        };
        let mut exchange = Exchange {
            requests,
            stream,
            progress: &mut progress,
        };
        match Handler::handle_request(self, head.to_request(), &mut exchange) {
            Some(state) => {
                let has_deadline = progress.deadline.is_some();
                open.0.insert(stream.0, (state, progress));
                if has_deadline {
                    open.update_timer(requests);
                }
                open.resume_request(self, requests, stream);
            }
            None if requests.is_response_open(stream) => {
                requests.abort(stream, Code::H3_INTERNAL_ERROR);
            }
            None => requests.discard_body(stream),
        }
    }

    fn handle_event(
        &mut self,
        _: &mut A,
        open: &mut Self::State,
        requests: &mut Requests<'_>,
        event: Event<'_>,
    ) {
        if let Event::Readable(stream) | Event::Writable(stream) | Event::Stopped { stream, .. } =
            event
        {
            return open.resume_request(self, requests, stream);
        }
        let age = requests.connection().age();
        let due_streams: Vec<_> = (open.0.iter_mut())
            .filter_map(|(id, (_, it))| it.deadline.take_if(|time| *time <= age).map(|_| *id))
            .collect();
        for id in due_streams {
            open.resume_request(self, requests, StreamId(id));
        }
        open.update_timer(requests);
    }

    fn save(&self, _: &A, open: &Self::State, output: &mut Vec<u8>) {
        if !open.0.is_empty() {
            postcard::to_io(&(H::STATE_VERSION, &open.0), output)
                .expect("postcard cannot encode the state of a request");
        }
    }

    fn restore(&self, _: &A, bytes: &[u8]) -> Result<Self::State, RestoreError> {
        if bytes.is_empty() {
            return Ok(HandlerState::default());
        }
        match postcard::take_from_bytes::<u32>(bytes)? {
            (version, rest) if version == H::STATE_VERSION => {
                Ok(HandlerState(postcard::from_bytes(rest)?))
            }
            (version, _) => Err(format!(
                "an open request has the state version {version}, but the handler reads {}",
                H::STATE_VERSION
            )
            .into()),
        }
    }

    fn activate(&mut self, _: &mut A, open: &mut Self::State, requests: &mut Requests<'_>) {
        open.resume_requests(self, requests);
    }

    fn prepare_freeze(&mut self, _: &mut A, open: &mut Self::State, requests: &mut Requests<'_>) {
        open.resume_requests(self, requests);
    }

    fn cancel_freeze(&mut self, _: &mut A, open: &mut Self::State, requests: &mut Requests<'_>) {
        open.resume_requests(self, requests);
    }

    fn can_freeze(&self, open: &Self::State) -> bool {
        (open.0.values()).all(|(state, _)| Handler::can_freeze(self, state))
    }

    fn remove(&mut self, _: &mut A, key: ConnectionKey, open: Self::State, removal: &Removal) {
        for (id, (state, _)) in open.0.into_iter().filter(|_| *removal != Removal::Moved) {
            let stream = StreamId(id);
            self.cancel(RequestId { key, stream }, state);
        }
    }

    fn poll(
        &mut self,
        application: &mut A,
        connections: &mut dyn ServiceConnections<A::State, Self::State>,
    ) -> Instant {
        let mut exchanges = WorkerExchanges {
            connections,
            cancelled: Vec::new(),
        };
        let deadline = Handler::poll(self, &mut exchanges);
        for (id, state) in exchanges.cancelled {
            self.cancel(id, state);
        }
        deadline.min(application.poll(connections))
    }
}

struct WorkerExchanges<'a, ApplicationState, State> {
    connections: &'a mut dyn ServiceConnections<ApplicationState, HandlerState<State>>,
    cancelled: Vec<(RequestId, State)>,
}

impl<ApplicationState, State> Exchanges<State> for WorkerExchanges<'_, ApplicationState, State> {
    fn now(&self) -> Instant {
        self.connections.now()
    }

    fn access(
        &mut self,
        id: RequestId,
        action: &mut dyn FnMut(&mut State, &mut Exchange<'_, '_>),
    ) -> Result<(), Unavailable> {
        let mut result = Err(Unavailable::Absent);
        (self.connections).access_requests(id.key, &mut |open, requests| {
            let cancelled = open.serve_request(requests, id.stream, |state, exchange| {
                action(state, exchange);
                result = Ok(());
            });
            self.cancelled.extend(cancelled);
        })?;
        result
    }
}
