//! Takes each connection through admission, and attaches it to its link.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_application::{
    Connection, ConnectionKey, Connections, Event, Instant, Metrics, Removal, StreamId,
    Unavailable, WorkerId,
};

use super::admission::{Admission, Stage, encode_session_info, read_first_message};
use super::backlog::Backlogs;
use super::counters::Counters;
use super::links::Links;
use super::session::{GatewaySession, Sink};
use super::{AuthorizationRequest, LinkAddress, NetworkEvent, Verdict};
use crate::protocol::{
    Attachment, DropReason, ErrorCode, Frame, NO_SESSION, Output, PathReport,
    encode_http_session_info,
};
use crate::{GatewaySettings, Route};

/// The client's first bidirectional stream. Another stream's bytes can arrive before its own.
const FIRST_MESSAGE_STREAM: StreamId = StreamId(0);

/// What the gateway keeps for a connection.
#[derive(Debug)]
pub struct GatewayState {
    /// The index of its connector, once it has a route.
    pub(super) connector: usize,
    pub(super) session: GatewaySession,
    /// The count of its attachments since it arrived on this worker.
    attachment_count: u32,
    /// It is `None` once the connector has confirmed the session.
    admission: Option<Box<Admission>>,
    /// Whether the replication log has the session as open.
    pub(super) is_logged_open: bool,
}

impl GatewayState {
    pub(super) fn new(
        connector: usize,
        session: GatewaySession,
        admission: Option<Box<Admission>>,
    ) -> Self {
        Self {
            connector,
            session,
            attachment_count: 0,
            admission,
            is_logged_open: false,
        }
    }

    fn start_admission(stage: Stage) -> Self {
        Self::new(0, GatewaySession::default(), Some(Admission::new(stage)))
    }

    pub(super) fn is_open(&self) -> bool {
        self.admission.is_none()
    }

    pub(super) fn get_stage(&self) -> Option<&Stage> {
        Some(&self.admission.as_ref()?.stage)
    }
}

pub(super) struct Relay {
    pub settings: Arc<GatewaySettings>,
    pub links: Links,
    pub authorization_requests: Vec<(ConnectionKey, AuthorizationRequest)>,
    /// The connector of each connection that has a route.
    routed: BTreeMap<ConnectionKey, usize>,
    /// The connections that have a stream whose reset waits.
    resetting_keys: BTreeSet<ConnectionKey>,
    backlogs: Backlogs,
    counters: Counters,
    redial_time: Duration,
    /// This worker's [`Frame::Origin`].
    origin: Frame<'static>,
}

pub(super) fn encode_worker_id(worker: WorkerId) -> u64 {
    u64::from(worker.server_id.0) << 32 | u64::from(worker.index)
}

impl Relay {
    pub fn new(
        settings: Arc<GatewaySettings>,
        redial_time: Duration,
        origin: Frame<'static>,
    ) -> Self {
        let mut links = Links::default();
        links.configure(&settings.connectors);
        Self {
            links,
            settings,
            authorization_requests: Vec::new(),
            routed: BTreeMap::new(),
            resetting_keys: BTreeSet::new(),
            backlogs: Backlogs::default(),
            counters: Counters::default(),
            redial_time,
            origin,
        }
    }

    /// How long a session waits for a link. The path can return at the end of `resume_timeout`.
    pub fn get_link_timeout(&self) -> Duration {
        self.settings.resume_timeout + self.redial_time
    }

    pub fn report_metrics(&self, metrics: &mut Metrics) {
        self.links.report_metrics(metrics);
        self.counters.report_metrics(metrics);
        self.backlogs.drops.report_metrics(metrics);
    }

    fn close(&mut self, connection: &mut dyn Connection, code: ErrorCode, reason: &str) {
        (self.counters).close_connection(connection, code.to_u64(), reason);
    }

    fn close_unreachable(&mut self, connection: &mut dyn Connection) {
        let reason = "the connector is unreachable";
        self.close(connection, ErrorCode::ConnectorUnreachable, reason);
    }

    pub fn accept(&mut self, connection: &mut dyn Connection) -> GatewayState {
        let settings = self.settings.clone();
        if (connection.origin()).is_some_and(|origin| !settings.allows_origin(origin)) {
            let reason = "the page's origin is not in allowed_origins";
            self.close(connection, ErrorCode::Rejected, reason);
            return GatewayState::start_admission(Stage::Authorizing(None));
        }
        if settings.route.is_none() && settings.authorization.is_none() {
            let reason = "the gateway serves only HTTP requests";
            self.close(connection, ErrorCode::Rejected, reason);
            return GatewayState::start_admission(Stage::Authorizing(None));
        }
        connection.defer_admission();
        let is_native = connection.request_path().is_none();
        let stage = match &settings.authorization {
            Some(authorization) if authorization.max_first_message_size > 0 && is_native => {
                connection.set_timer(Some(connection.age() + authorization.timeout));
                Stage::FirstMessage {
                    buffer: Vec::new(),
                    max_size: authorization.max_first_message_size,
                    callback_timeout: authorization.timeout,
                }
            }
            Some(authorization) => {
                self.request_authorization(connection, None, authorization.timeout)
            }
            None => Stage::Authorizing(None),
        };
        let mut state = GatewayState::start_admission(stage);
        if let Some(route) = &settings.route
            && let Err(cause) = self.apply_route(&mut state, connection, route, false)
        {
            self.apply_verdict(&mut state, connection, &Verdict::Failed(cause));
        }
        state
    }

    /// Requests an HTTP session from the connector `name`.
    pub fn open_http_session(
        &mut self,
        connection: &mut dyn Connection,
        name: &str,
    ) -> GatewayState {
        let mut state = GatewayState::start_admission(Stage::Opening(encode_http_session_info()));
        let Some(index) = self.settings.find_connector(name) else {
            self.close_unreachable(connection);
            return state;
        };
        state.connector = (self.links).find_or_add(name, self.settings.connectors[index].address);
        self.await_link(&mut state, connection);
        self.attach(&mut state, connection);
        state
    }

    fn request_authorization(
        &mut self,
        connection: &mut dyn Connection,
        first_message: Option<&[u8]>,
        timeout: Duration,
    ) -> Stage {
        connection.set_timer(Some(connection.age() + timeout));
        let request = AuthorizationRequest::new(connection, first_message);
        self.authorization_requests
            .push((connection.key(), request));
        Stage::Authorizing(first_message.map(Vec::from))
    }

    fn apply_verdict(
        &mut self,
        state: &mut GatewayState,
        connection: &mut dyn Connection,
        verdict: &Verdict,
    ) {
        if !matches!(state.get_stage(), Some(Stage::Authorizing(_))) {
            return;
        }
        match verdict {
            Verdict::Accepted(route) => {
                if let Err(cause) = self.apply_route(state, connection, route, true) {
                    return self.apply_verdict(state, connection, &Verdict::Failed(cause));
                }
            }
            Verdict::Rejected(reason) => self.close(connection, ErrorCode::Rejected, reason),
            Verdict::Failed(cause) => {
                tracing::warn!(connection = %connection.key(), cause, "authorization failed");
                let code = ErrorCode::AuthorizationFailed;
                self.close(connection, code, "authorization failed");
            }
        }
        self.counters.record_verdict(verdict);
    }

    fn apply_route(
        &mut self,
        state: &mut GatewayState,
        connection: &mut dyn Connection,
        route: &Route,
        is_from_callback: bool,
    ) -> Result<(), String> {
        let address = (self.settings.check_route(route, is_from_callback))
            .map_err(|error| error.to_string())?;
        state.connector = self.links.find_or_add(&route.connector, address);
        if let Some(admission) = &mut state.admission {
            admission.stage = Stage::Opening(encode_session_info(connection, route));
        }
        connection.admit();
        self.await_link(state, connection);
        self.attach(state, connection);
        Ok(())
    }

    /// Starts the timer, unless it runs: refused handoffs must not extend the wait.
    fn await_link(&self, state: &mut GatewayState, connection: &mut dyn Connection) {
        if !std::mem::replace(&mut state.session.is_awaiting_link, true) {
            connection.set_timer(Some(connection.age() + self.get_link_timeout()));
        }
    }

    /// Continues a connection that runs again. Only a takeover can interrupt its admission.
    pub fn activate(&mut self, state: &mut GatewayState, connection: &mut dyn Connection) {
        match state.get_stage() {
            Some(Stage::FirstMessage { .. }) => {}
            Some(Stage::Authorizing(first_message)) => {
                let request = AuthorizationRequest::new(connection, first_message.as_deref());
                (self.authorization_requests).push((connection.key(), request));
            }
            Some(Stage::Opening(_)) | None => self.attach(state, connection),
        }
        self.backlogs.resume(connection);
    }

    /// Opens or claims the session if its link is up, and otherwise starts to wait for the link.
    fn attach(&mut self, state: &mut GatewayState, connection: &mut dyn Connection) {
        let key = connection.key();
        if self.routed.insert(key, state.connector).is_none() {
            self.links.use_endpoint(state.connector).session_count += 1;
        }
        let Some(output) = self
            .links
            .get_output(self.links.select(state.connector, key))
        else {
            return self.await_link(state, connection);
        };
        state.attachment_count += 1;
        let attachment = Attachment {
            epoch: connection.epoch(),
            sequence: state.attachment_count,
        };
        if let Some(Stage::Opening(info)) = state.get_stage() {
            output.push(key, Frame::Open(attachment, info));
        } else {
            state.session.is_awaiting_link = false;
            connection.set_timer(None);
            state.session.attach(connection, attachment, output);
        }
    }

    /// Passes on the rest of a connection that has ended. One that is not open yet does so when it is.
    pub fn handle_close(&mut self, state: &mut GatewayState, connection: &mut dyn Connection) {
        if state.is_open() {
            let sink = self.get_sink(state, connection.key());
            state.session.serve_all_channels(connection, sink);
        }
    }

    pub fn count_pending_input(&self, state: &GatewayState) -> usize {
        match &state.admission {
            Some(admission) => admission.early_datagrams.len(),
            None => state.session.count_unconfirmed_input(),
        }
    }

    /// Whether a closed client's input waits for its connector. Without room in its store, a connector
    /// confirms only when the backend's socket becomes writable, which can take megabytes of reading.
    /// A link that stays down ends the wait through the connection's timer.
    pub fn is_input_backpressured(&self, state: &GatewayState) -> bool {
        match state.get_stage() {
            Some(stage) => matches!(stage, Stage::Opening(_)),
            None => self.count_pending_input(state) > 0,
        }
    }

    pub fn announce_next_owner(&mut self, key: ConnectionKey, target: WorkerId) {
        if let Some(&connector) = self.routed.get(&key)
            && let Some(output) = self.links.get_output(self.links.select(connector, key))
        {
            output.push(key, Frame::NextOwner(encode_worker_id(target)));
        }
    }

    /// Forgets a connection, and tells its connector. The datagrams that wait for a moved
    /// connection go back to the connector, which passes them to the new owner.
    pub fn remove(&mut self, key: ConnectionKey, state: &GatewayState, removal: &Removal) {
        let mut backlog = self.backlogs.remove(key);
        if let Some(connector) = self.routed.remove(&key) {
            self.links.use_endpoint(connector).session_count -= 1;
            let link = self.links.select(connector, key);
            let frame = if *removal == Removal::Moved {
                for payload in backlog.take_all() {
                    self.return_datagram(link, key, &payload);
                }
                Frame::Detach
            } else {
                Frame::Close
            };
            self.links.send_last_frame(link, key, frame);
        }
        let early_count = (state.admission.as_ref()).map_or(0, |held| held.early_datagrams.len());
        (self.backlogs.drops).add(DropReason::NoSession, backlog.len() + early_count);
    }

    fn return_datagram(&mut self, link: LinkAddress, key: ConnectionKey, payload: &[u8]) {
        if !(self.links).send_last_frame(link, key, Frame::ReturnedDatagram(payload)) {
            self.backlogs.drops.add(DropReason::LinkDown, 1);
        }
    }

    /// Sends the waiting datagrams that fit now, and returns the time for the next attempt.
    pub fn poll_backlogs(&mut self, connections: &mut dyn Connections<GatewayState>) -> Instant {
        let now = connections.now();
        for key in self.backlogs.list_due_keys(now) {
            // A frozen connection keeps its datagrams until it is activated or removed.
            let _ = connections.access(key, &mut |_, connection| {
                connection.mark_stateless();
                self.backlogs.resume(connection);
            });
        }
        self.backlogs.next_timeout()
    }

    /// Sends the resets that are due. No event tells of an acknowledgment, so call it periodically.
    pub fn poll_resets(&mut self, connections: &mut dyn Connections<GatewayState>) {
        for key in std::mem::take(&mut self.resetting_keys) {
            // The attachment of a frozen connection makes the connector repeat the failure.
            let _ = connections.access(key, &mut |state, connection| {
                let sink = self.get_sink(state, key);
                state.session.check_pending_resets(connection, sink);
                if state.session.has_pending_reset() {
                    self.resetting_keys.insert(key);
                }
            });
        }
    }

    /// Lets the deferred channels of `link` send in turn, until it has no more capacity.
    pub fn resume_channels(
        &mut self,
        connections: &mut dyn Connections<GatewayState>,
        link: LinkAddress,
    ) {
        while let Some((key, number)) =
            (self.links.get_output(link)).and_then(Output::select_channel)
        {
            // A frozen connection sends everything again when it attaches.
            let _ = connections.access(key, &mut |state, connection| {
                let sink = self.get_sink(state, key);
                state.session.resume_channel(connection, number, sink);
            });
        }
    }

    #[inline]
    fn get_sink(&mut self, state: &GatewayState, key: ConnectionKey) -> Sink<'_> {
        self.links
            .get_output(self.links.select(state.connector, key))
    }

    #[inline]
    pub fn handle_event(
        &mut self,
        state: &mut GatewayState,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        if !state.is_open() {
            return self.handle_early_event(state, connection, event);
        }
        let key = connection.key();
        let sink = self.get_sink(state, key);
        match event {
            Event::Readable(stream) => state.session.handle_readable(connection, stream, sink),
            Event::Writable(stream) => state.session.handle_writable(connection, stream, sink),
            Event::Stopped { stream, .. } => state.session.handle_stopped(connection, stream, sink),
            Event::Datagram(payload) => {
                connection.mark_stateless();
                self.relay_datagram(state, key, payload);
            }
            Event::Timer => self.close_unreachable(connection),
            Event::StreamsAvailable => {}
        }
    }

    #[inline]
    fn relay_datagram(&mut self, state: &GatewayState, key: ConnectionKey, payload: &[u8]) {
        match self.get_sink(state, key) {
            Some(output) => output.push(key, Frame::Datagram(payload)),
            None => self.backlogs.drops.add(DropReason::LinkDown, 1),
        }
    }

    /// Handles an event before the session is open. Stream bytes stay in the connection until then.
    #[cold]
    fn handle_early_event(
        &mut self,
        state: &mut GatewayState,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        let Some(admission) = &mut state.admission else {
            return;
        };
        match (event, &mut admission.stage) {
            (Event::Readable(stream), stage) => {
                state.session.add_stream(stream);
                if let Stage::FirstMessage {
                    buffer,
                    max_size,
                    callback_timeout,
                } = stage
                    && stream == FIRST_MESSAGE_STREAM
                {
                    match read_first_message(connection, stream, buffer, *max_size) {
                        Ok(None) => {}
                        Ok(message) => {
                            *stage =
                                self.request_authorization(connection, message, *callback_timeout)
                        }
                        Err(reason) => {
                            self.close(connection, ErrorCode::InvalidFirstMessage, &reason)
                        }
                    }
                }
            }
            (Event::Datagram(payload), _) => {
                admission.hold_datagram(payload, &mut self.backlogs.drops)
            }
            (Event::Timer, Stage::FirstMessage { .. }) => {
                let reason = "first message timed out";
                self.close(connection, ErrorCode::InvalidFirstMessage, reason);
            }
            (Event::Timer, Stage::Authorizing(_)) => {
                let verdict = Verdict::Failed("the callback timed out".to_owned());
                self.apply_verdict(state, connection, &verdict);
            }
            (Event::Timer, Stage::Opening(_)) => {
                let link = self.links.select(state.connector, connection.key());
                if self.links.is_answering(link) {
                    // The request waits in an overloaded connector's backlog.
                    connection.set_timer(Some(connection.age() + self.get_link_timeout()));
                } else {
                    self.close_unreachable(connection);
                }
            }
            _ => {}
        }
    }

    pub fn handle_network_event(
        &mut self,
        connections: &mut dyn Connections<GatewayState>,
        event: NetworkEvent<'_>,
    ) {
        if let NetworkEvent::Frame(link, _, frame) = event
            && !matches!(frame, Frame::Datagram(_) | Frame::Barrier)
        {
            self.links.record_frame(link);
        }
        match event {
            NetworkEvent::Up(link, worker_count) => {
                self.links.set_up(link, worker_count);
                self.attach_all(connections, link);
            }
            NetworkEvent::Down(link) => {
                self.links.set_down(link);
                self.attach_all(connections, link);
            }
            NetworkEvent::Frame(link, _, Frame::Ping) => self.links.handle_ping(link),
            NetworkEvent::Frame(link, _, Frame::SupportsClosing(_)) => {
                if let Some(output) = self.links.get_output(link) {
                    // Each new process of the connector sends that frame, and knows no origin yet.
                    output.push(NO_SESSION, self.origin);
                }
                self.links.send_removed_nodes(link);
            }
            NetworkEvent::Frame(link, _, Frame::Cordoned(is_cordoned)) => {
                self.links.use_endpoint(link.connector).is_cordoned = is_cordoned;
            }
            NetworkEvent::Frame(link, key, Frame::Barrier) => {
                self.links.send_last_frame(link, key, Frame::BarrierReached);
            }
            NetworkEvent::Frame(link, key, Frame::Datagram(payload)) => {
                let now = connections.now();
                let result = connections.access(key, &mut |state, connection| {
                    connection.mark_stateless();
                    if state.connector == link.connector {
                        (self.backlogs).send_datagram(now, key, Some(connection), payload);
                    }
                });
                match result {
                    Ok(()) => {}
                    Err(Unavailable::Frozen) if self.routed.get(&key) == Some(&link.connector) => {
                        self.backlogs.send_datagram(now, key, None, payload);
                    }
                    Err(_) => self.return_datagram(link, key, payload),
                }
            }
            NetworkEvent::Frame(link, key, frame) => {
                // If this fails, the next attachment makes the connector repeat the frame.
                let _ = connections.access(key, &mut |state, connection| {
                    if state.connector == link.connector {
                        self.handle_frame(state, connection, frame);
                    }
                });
            }
            NetworkEvent::Identified(connector, id) => {
                self.links.use_endpoint(connector).id = Some(id);
            }
            NetworkEvent::Reloaded(settings) => {
                self.links.configure(&settings.connectors);
                self.settings = settings;
            }
            NetworkEvent::Authorized(key, verdict) => {
                // The connection can have closed meanwhile.
                let _ = connections.access(key, &mut |state, connection| {
                    self.apply_verdict(state, connection, &verdict)
                });
            }
        }
    }

    /// Attaches the sessions of a link that has changed. A frozen one attaches when it runs again.
    fn attach_all(&mut self, connections: &mut dyn Connections<GatewayState>, link: LinkAddress) {
        let routed = self
            .routed
            .iter()
            .filter(|(key, connector)| self.links.select(**connector, **key) == link);
        for key in routed.map(|(key, _)| *key).collect::<Vec<_>>() {
            let _ =
                connections.access(key, &mut |state, connection| self.attach(state, connection));
        }
    }

    #[inline]
    fn handle_frame(
        &mut self,
        state: &mut GatewayState,
        connection: &mut dyn Connection,
        frame: Frame<'_>,
    ) {
        let key = connection.key();
        match frame {
            Frame::Data(number, data) => {
                let sink = self.get_sink(state, key);
                state.session.handle_data(connection, number, &data, sink);
            }
            Frame::ChannelFailed(number, code, offset) => {
                let sink = self.get_sink(state, key);
                state
                    .session
                    .handle_failure(connection, number, code, offset, sink);
                if state.session.has_pending_reset() {
                    self.resetting_keys.insert(key);
                }
            }
            Frame::Opened => {
                let is_opening =
                    |admission: &mut Box<Admission>| matches!(admission.stage, Stage::Opening(_));
                if let Some(mut admission) = state.admission.take_if(is_opening) {
                    self.attach(state, connection);
                    for payload in admission.early_datagrams.take_all() {
                        self.relay_datagram(state, key, &payload);
                    }
                }
            }
            Frame::Closing => state.session.is_close_confirmed = true,
            Frame::QueryPath => {
                connection.mark_stateless();
                let report = postcard::to_stdvec(&PathReport::new(connection));
                if let (Some(output), Ok(report)) = (self.get_sink(state, key), report) {
                    output.push(key, Frame::PathReport(&report));
                }
            }
            Frame::ClosedByBackend(reason) => {
                let reason = String::from_utf8_lossy(reason);
                self.close(connection, ErrorCode::ClosedByBackend, &reason);
            }
            Frame::Closed(code) => {
                let reason = ErrorCode::describe(code).unwrap_or("the connector ended the session");
                self.counters.close_connection(connection, code, reason);
            }
            _ => {}
        }
    }
}
