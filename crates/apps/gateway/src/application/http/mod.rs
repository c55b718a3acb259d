//! The node's side of the HTTP proxy.
//!
//! The requests of a connection have one session for each connector that their routes name. The
//! [`Gateway`] relays it like any other, so it resumes by offset after a handoff or on a new link.

mod request;
mod view;

use std::collections::BTreeSet;
use std::time::Duration;

use quic_handoff_application::{
    Application, CloseReason, CommitProgress, Connection, ConnectionKey, Connections, Event,
    Instant, Removal, RestoreError, StreamId, Unavailable, WorkerId,
};
use quic_handoff_http3::http::Method;
use quic_handoff_http3::{Code, RequestHead, Requests, Service, ServiceConnections};
use rustc_hash::FxHashMap;
use serde_bytes::ByteBuf;

use self::request::{ProxiedRequest, send_error};
use self::view::SessionView;
use super::{Gateway, GatewayState, Network};
use crate::config::select_route;

const STATE_VERSION: u8 = 1;
/// A cancelled request returns its stream credit to the client while it still waits for a channel. With
/// this many of them, a connection's new requests are rejected.
const MAX_CANCELLED_COUNT: usize = 128;

/// Passes HTTP/3 requests to the backends of the gateway's `http_routes`.
#[derive(Default)]
pub struct HttpProxy {
    /// The connection of each session.
    connection_keys: FxHashMap<ConnectionKey, ConnectionKey>,
    /// The same pairs, with the connection first.
    session_keys: BTreeSet<(ConnectionKey, ConnectionKey)>,
    /// The sessions that the gateway has ended, and has yet to remove.
    ended_sessions: Vec<(ConnectionKey, GatewayState)>,
    ending_streams: Vec<StreamId>,
}

/// What the [`HttpProxy`] keeps for a connection.
#[derive(Default)]
pub struct HttpProxyState {
    sessions: Vec<Session>,
    /// By stream ID.
    proxied: FxHashMap<u64, ProxiedRequest>,
    opened_session_count: u32,
}

struct Session {
    key: ConnectionKey,
    connector: String,
    deadline: Option<Duration>,
    /// It is `None` until the session is requested. One that is not open yet has sent nothing, so the
    /// next node of a handoff requests it again.
    state: Option<GatewayState>,
}

type SavedSession = (ConnectionKey, String, Option<Duration>, Option<ByteBuf>);

impl HttpProxyState {
    fn iter_states(&self) -> impl Iterator<Item = &GatewayState> {
        self.sessions.iter().filter_map(|it| it.state.as_ref())
    }

    fn list_session_keys(&self) -> Vec<ConnectionKey> {
        self.sessions.iter().map(|session| session.key).collect()
    }

    /// The low 32 bits of a key select the link, and stay. The others differ from the connection's, whose
    /// own key is that of its WebTransport session.
    fn add_session(&mut self, connection_key: ConnectionKey, connector: &str) -> ConnectionKey {
        self.opened_session_count = self.opened_session_count % 0xff_ffff + 1;
        let bits = connection_key.to_bits() ^ u64::from(self.opened_session_count) << 32;
        let key = ConnectionKey::from_bits(bits);
        self.sessions.reserve_exact(1);
        self.sessions.push(Session {
            key,
            connector: connector.to_owned(),
            deadline: None,
            state: None,
        });
        key
    }

    fn remove_request_if_ended(&mut self, requests: &Requests<'_>, stream: StreamId) {
        if !requests.is_response_open(stream)
            && (self.proxied.get(&stream.0)).is_some_and(ProxiedRequest::is_input_closed)
        {
            self.proxied.remove(&stream.0);
            if self.proxied.is_empty() {
                self.proxied.shrink_to(1);
            }
        }
    }

    fn has_too_many_cancelled_requests(&self, requests: &Requests<'_>) -> bool {
        let is_cancelled = |id: &&u64| !requests.is_response_open(StreamId(**id));
        self.proxied.len() >= MAX_CANCELLED_COUNT
            && self.proxied.keys().filter(is_cancelled).count() >= MAX_CANCELLED_COUNT
    }

    fn update_timer(&self, requests: &mut Requests<'_>) {
        requests.set_timer(self.sessions.iter().filter_map(|it| it.deadline).min());
    }
}

impl HttpProxy {
    /// Calls `action` with the session `key`, and takes it out of `state` if that ends it.
    fn access_session(
        &mut self,
        state: &mut HttpProxyState,
        requests: &mut Requests<'_>,
        key: ConnectionKey,
        action: impl FnOnce(&mut Session, &mut SessionView<'_, '_>),
    ) {
        let Some(index) = state.sessions.iter().position(|it| it.key == key) else {
            return;
        };
        let session = &mut state.sessions[index];
        let mut view = SessionView {
            key,
            deadline: session.deadline,
            is_ended: false,
            proxied: &mut state.proxied,
            requests,
            ending_streams: &mut self.ending_streams,
        };
        action(session, &mut view);
        let has_new_deadline =
            std::mem::replace(&mut session.deadline, view.deadline) != view.deadline;
        if view.is_ended {
            let session = state.sessions.remove(index);
            self.ended_sessions
                .extend(session.state.map(|it| (key, it)));
        }
        if has_new_deadline {
            state.update_timer(requests);
        }
        for stream in self.ending_streams.drain(..) {
            state.remove_request_if_ended(requests, stream);
        }
    }

    fn notify_session<N: Network>(
        &mut self,
        gateway: &mut Gateway<N>,
        (state, requests): (&mut HttpProxyState, &mut Requests<'_>),
        key: ConnectionKey,
        event: Event<'_>,
    ) {
        self.access_session(state, requests, key, |session, view| {
            if let Some(state) = &mut session.state {
                gateway.handle_event(state, view, event);
            }
        });
    }

    /// Attaches the session `key`, or requests it.
    fn start_session<N: Network>(
        &mut self,
        gateway: &mut Gateway<N>,
        (state, requests): (&mut HttpProxyState, &mut Requests<'_>),
        key: ConnectionKey,
    ) {
        let connection_key = requests.connection().key();
        self.connection_keys.insert(key, connection_key);
        self.session_keys.insert((connection_key, key));
        self.access_session(state, requests, key, |session, view| {
            if let Some(state) = &mut session.state {
                return gateway.activate(state, view);
            }
            let state = (gateway.relay.get_mut()).open_http_session(view, &session.connector);
            let state = session.state.insert(state);
            let waiting = view.proxied.iter().filter(|(_, it)| it.session_key == key);
            for stream in waiting
                .map(|(id, _)| StreamId(*id))
                .collect::<BTreeSet<_>>()
            {
                gateway.handle_event(state, view, Event::Readable(stream));
            }
            gateway.request_poll();
        });
    }

    fn remove_session<N: Network>(
        &mut self,
        gateway: &mut Gateway<N>,
        key: ConnectionKey,
        state: GatewayState,
        removal: Removal,
    ) {
        if let Some(connection_key) = self.connection_keys.remove(&key) {
            self.session_keys.remove(&(connection_key, key));
        }
        gateway.remove(key, state, removal);
    }
}

impl<N: Network> Service<Gateway<N>> for HttpProxy {
    type State = HttpProxyState;

    fn is_enabled(&self, gateway: &Gateway<N>) -> bool {
        !gateway.relay.borrow().settings.http_routes.is_empty()
    }

    fn handle_request(
        &mut self,
        gateway: &mut Gateway<N>,
        state: &mut HttpProxyState,
        requests: &mut Requests<'_>,
        stream: StreamId,
        request: &RequestHead<'_>,
    ) {
        if state.has_too_many_cancelled_requests(requests) {
            return requests.abort(stream, Code::H3_REQUEST_REJECTED);
        }
        let relay = gateway.relay.get_mut();
        let route = match select_route(&relay.settings.http_routes, &request.uri) {
            Ok(route) => route,
            Err(status) => {
                return send_error(requests, stream, status, request.method == Method::HEAD);
            }
        };
        let address = (relay.settings.find_connector(&route.connector))
            .map(|index| relay.settings.connectors[index].address);
        let existing = state.sessions.iter().find(|session| {
            (session.state.as_ref())
                .is_some_and(|it| Some(relay.links.get_endpoint(it.connector).address) == address)
        });
        let existing_key = existing.map(|session| session.key);
        let key = existing_key
            .unwrap_or_else(|| state.add_session(requests.connection().key(), &route.connector));
        let proxied = ProxiedRequest::new(request, route, key, requests, stream);
        state.proxied.insert(stream.0, proxied);
        match existing_key {
            Some(_) => {
                self.notify_session(gateway, (state, requests), key, Event::Readable(stream))
            }
            None => self.start_session(gateway, (state, requests), key),
        }
    }

    fn handle_event(
        &mut self,
        gateway: &mut Gateway<N>,
        state: &mut HttpProxyState,
        requests: &mut Requests<'_>,
        event: Event<'_>,
    ) {
        if let Event::Readable(stream) | Event::Writable(stream) | Event::Stopped { stream, .. } =
            event
        {
            if let Some(key) = state.proxied.get(&stream.0).map(|it| it.session_key) {
                self.ending_streams.push(stream);
                self.notify_session(gateway, (state, requests), key, event);
            }
            return;
        }
        let age = requests.connection().age();
        let due_keys: Vec<_> = (state.sessions.iter_mut())
            .filter_map(|it| it.deadline.take_if(|time| *time <= age).map(|_| it.key))
            .collect();
        for key in due_keys {
            self.notify_session(gateway, (state, requests), key, Event::Timer);
        }
        state.update_timer(requests);
    }

    fn save(&self, gateway: &Gateway<N>, state: &HttpProxyState, output: &mut Vec<u8>) {
        let save_session = |session: &Session| {
            let bytes = session
                .state
                .as_ref()
                .filter(|it| it.is_open())
                .map(|state| {
                    let mut bytes = Vec::new();
                    gateway.save(state, &mut bytes);
                    ByteBuf::from(bytes)
                });
            (
                session.key,
                session.connector.clone(),
                session.deadline,
                bytes,
            )
        };
        let sessions: Vec<SavedSession> = state.sessions.iter().map(save_session).collect();
        let saved = (sessions, &state.proxied, state.opened_session_count);
        postcard::to_io(&(STATE_VERSION, saved), output).expect("writing to a vector cannot fail");
    }

    fn restore(&self, gateway: &Gateway<N>, bytes: &[u8]) -> Result<HttpProxyState, RestoreError> {
        let Some((&STATE_VERSION, bytes)) = bytes.split_first() else {
            return Err(format!("unknown HTTP proxy state format {:?}", bytes.first()).into());
        };
        let (sessions, proxied, opened_session_count): (Vec<SavedSession>, _, _) =
            postcard::from_bytes(bytes)?;
        let restore_session = |(key, connector, deadline, bytes): SavedSession| {
            let state = bytes.map(|bytes| gateway.restore(1, &bytes)).transpose()?;
            Ok::<_, RestoreError>(Session {
                key,
                connector,
                deadline,
                state,
            })
        };
        Ok(HttpProxyState {
            sessions: (sessions.into_iter().map(restore_session)).collect::<Result<_, _>>()?,
            proxied,
            opened_session_count,
        })
    }

    fn activate(
        &mut self,
        gateway: &mut Gateway<N>,
        state: &mut HttpProxyState,
        requests: &mut Requests<'_>,
    ) {
        for key in state.list_session_keys() {
            self.start_session(gateway, (state, requests), key);
        }
    }

    fn estimate_state_size(&self, state: &HttpProxyState) -> usize {
        let session_sizes = state.iter_states().map(|it| it.session.estimate_size());
        (session_sizes.chain(state.proxied.values().map(ProxiedRequest::estimate_size))).sum()
    }

    fn handle_close(
        &mut self,
        gateway: &mut Gateway<N>,
        state: &mut HttpProxyState,
        requests: &mut Requests<'_>,
    ) {
        for key in state.list_session_keys() {
            self.access_session(state, requests, key, |session, view| {
                if let Some(state) = &mut session.state {
                    gateway.handle_close(state, view);
                }
            });
        }
    }

    fn count_pending_input(&self, gateway: &Gateway<N>, state: &HttpProxyState) -> usize {
        let session_counts = state
            .iter_states()
            .map(|it| gateway.count_pending_input(it));
        let requests = state.proxied.values();
        session_counts.sum::<usize>()
            + requests
                .map(ProxiedRequest::count_unsent_bytes)
                .sum::<usize>()
    }

    fn is_input_backpressured(&self, gateway: &Gateway<N>, state: &HttpProxyState) -> bool {
        (state.iter_states()).any(|state| gateway.is_input_backpressured(state))
    }

    fn handle_commit(&mut self, gateway: &mut Gateway<N>, key: ConnectionKey, target: WorkerId) {
        let pairs = self
            .session_keys
            .range((key, ConnectionKey::from_bits(0))..);
        for (_, session_key) in pairs.take_while(|pair| pair.0 == key) {
            gateway.handle_commit(*session_key, target);
        }
    }

    fn remove(
        &mut self,
        gateway: &mut Gateway<N>,
        _key: ConnectionKey,
        state: HttpProxyState,
        removal: &Removal,
    ) {
        for session in state.sessions {
            if let Some(state) = session.state {
                self.remove_session(gateway, session.key, state, removal.clone());
            }
        }
    }

    fn poll(
        &mut self,
        gateway: &mut Gateway<N>,
        connections: &mut dyn ServiceConnections<GatewayState, HttpProxyState>,
    ) -> Instant {
        let deadline = gateway.poll(&mut AllSessions {
            proxy: self,
            connections,
        });
        for (key, state) in std::mem::take(&mut self.ended_sessions) {
            self.remove_session(gateway, key, state, Removal::Closed(CloseReason::Server));
        }
        deadline
    }
}

/// The worker's connections and its HTTP sessions, as the gateway sees them.
struct AllSessions<'a> {
    proxy: &'a mut HttpProxy,
    connections: &'a mut dyn ServiceConnections<GatewayState, HttpProxyState>,
}

impl Connections<GatewayState> for AllSessions<'_> {
    fn now(&self) -> Instant {
        self.connections.now()
    }

    fn commit_progress(&self) -> CommitProgress {
        self.connections.commit_progress()
    }

    fn is_descriptor_readable(&self) -> bool {
        self.connections.is_descriptor_readable()
    }

    fn access(
        &mut self,
        key: ConnectionKey,
        action: &mut dyn FnMut(&mut GatewayState, &mut dyn Connection),
    ) -> Result<(), Unavailable> {
        let Some(&connection_key) = self.proxy.connection_keys.get(&key) else {
            return self.connections.access(key, action);
        };
        let mut result = Err(Unavailable::Absent);
        (self.connections).access_requests(connection_key, &mut |state, requests| {
            (self.proxy).access_session(state, requests, key, |session, view| {
                if let Some(state) = &mut session.state {
                    action(state, view);
                    result = Ok(());
                }
            });
        })?;
        result
    }
}
