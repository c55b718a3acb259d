//! The node's side of the gateway.

mod admission;
mod backlog;
mod callback;
mod checkpoint;
mod counters;
mod dependency;
mod factory;
mod held_frames;
mod http;
mod links;
mod relay;
mod session;
mod sockets;

use std::cell::RefCell;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use quic_handoff_application::{
    Application, Connection, ConnectionKey, Connections, Descriptor, Event, Instant, Metrics,
    Removal, RestoreError, ServerId, SettingsReloader, WorkerContext, WorkerId,
};

pub use admission::{AuthorizationRequest, Verdict};
pub use factory::GatewayFactory;
pub use http::{HttpProxy, HttpProxyState};
pub use links::LinkAddress;
pub use relay::GatewayState;
pub use sockets::SocketNetwork;

use self::dependency::Dependency;
use self::relay::{Relay, encode_worker_id};
use self::session::GatewaySession;
use crate::GatewaySettings;
use crate::pacer::{NODE_TICK, Pacer};
use crate::protocol::{ConnectorId, DELIVERY_TIMEOUT, Frame, NO_SESSION, Output};

/// Each move also costs a connector an attachment and a barrier, and no node knows a connector's spare
/// capacity. A drain so takes most of the 2 s within which it should end (`journal/gateway-speed.md`).
const MIN_DRAIN_DURATION: Duration = Duration::from_millis(1500);

/// The links and the authorization callback of one worker.
pub trait Network: 'static {
    /// Reports what has happened. `is_readable` tells whether the descriptor has woken the worker.
    fn receive(&mut self, is_readable: bool, handle: &mut dyn FnMut(NetworkEvent<'_>));

    /// Sends `output` on a link that is up.
    fn transmit(&mut self, link: LinkAddress, output: &Output);

    /// The reliable frames' bytes that still wait for the TCP connection of `link`. When it takes some, the
    /// descriptor becomes readable.
    fn count_unsent_bytes(&self, _link: LinkAddress) -> usize {
        0
    }

    /// How long a new link can take once the path to its connector works again.
    fn get_redial_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Tells this worker from those of earlier and later processes with the same server ID.
    fn get_instance_id(&self) -> u64 {
        0
    }

    /// Closes a link whose connector has stopped answering, and dials again. No event follows
    /// until the new link is up.
    fn close_link(&mut self, link: LinkAddress);

    /// Starts the callback. Its verdict must follow as an event.
    fn authorize(&mut self, key: ConnectionKey, request: AuthorizationRequest);

    /// Starts to dial the connector at `address` under the index `connector`, or closes its links.
    fn set_connector(&mut self, _connector: usize, _address: Option<SocketAddr>) {}

    /// Adds the network's counters to `metrics`.
    fn report_metrics(&self, _metrics: &mut Metrics) {}

    /// See [`Application::settings_reloader`].
    fn settings_reloader(&self) -> Option<SettingsReloader> {
        None
    }

    /// The descriptor that is readable when [`receive`](Self::receive) has something to report.
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

/// Something that happened on a [`Network`].
pub enum NetworkEvent<'a> {
    /// The connector of this index has told its identity, on a link that is about to be up.
    Identified(usize, ConnectorId),
    /// A link is up, to a connector with this many workers.
    Up(LinkAddress, u8),
    /// A link has failed. Frames that were sent on it may be lost.
    Down(LinkAddress),
    /// A frame arrived.
    Frame(LinkAddress, ConnectionKey, Frame<'a>),
    /// The callback for a connection has ended.
    Authorized(ConnectionKey, Verdict),
    /// The settings have changed, or the address of a host name in them.
    Reloaded(Arc<GatewaySettings>),
}

/// The application that relays each client's streams and datagrams to a backend.
pub struct Gateway<N = SocketNetwork> {
    network: N,
    /// Only `restore` changes it through a shared reference, to dial a connector.
    relay: RefCell<Relay>,
    worker_id: WorkerId,
    waker: Waker,
    is_wake_pending: bool,
    pacer: Pacer,
    /// The connection of the latest event. A run of its events counts once, so that an upload does
    /// not wait for ticks that only it would fill.
    latest_key: ConnectionKey,
    /// The latest failure of a dependency check, which a peer repeats.
    logged_refusal: Option<String>,
}

impl<N: Network> Gateway<N> {
    /// Creates one worker's gateway from validated `settings`. Nodes use [`GatewayFactory`].
    pub fn new(settings: Arc<GatewaySettings>, context: WorkerContext, network: N) -> Self {
        let origin = Frame::Origin(
            encode_worker_id(context.worker_id),
            network.get_instance_id(),
        );
        Self {
            relay: RefCell::new(Relay::new(settings, network.get_redial_time(), origin)),
            network,
            worker_id: context.worker_id,
            waker: context.waker,
            is_wake_pending: false,
            pacer: Pacer::default(),
            latest_key: NO_SESSION,
            logged_refusal: None,
        }
    }

    fn find_connector(&self, dependency: &Dependency, is_released: bool) -> Result<usize, String> {
        let relay = &mut *self.relay.borrow_mut();
        let result = dependency.find_connector(&relay.settings, &mut relay.links, is_released);
        if !relay.links.changes.is_empty() {
            self.waker.wake_by_ref();
        }
        result
    }

    /// Makes the worker poll, for frames that were queued after this iteration's poll.
    fn request_poll(&mut self) {
        if !std::mem::replace(&mut self.is_wake_pending, true) {
            self.waker.wake_by_ref();
        }
    }
}

impl<N: Network> Application for Gateway<N> {
    type State = GatewayState;

    fn describe(&self) -> Descriptor {
        let relay = self.relay.borrow();
        let names = relay.settings.protocols.iter();
        Descriptor {
            protocols: names.map(|name| name.as_bytes().to_vec()).collect(),
            ..Descriptor::new("gateway", b"")
        }
    }

    fn accept(&mut self, connection: &mut dyn Connection) -> GatewayState {
        self.relay.get_mut().accept(connection)
    }

    #[inline]
    fn handle_event(
        &mut self,
        state: &mut GatewayState,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        let key = connection.key();
        if std::mem::replace(&mut self.latest_key, key) != key {
            self.pacer.record_events(1);
        }
        self.relay.get_mut().handle_event(state, connection, event);
    }

    /// The connector's address and identity come last, if they are known.
    fn save(&self, state: &GatewayState, output: &mut Vec<u8>) {
        let Dependency { connector, process } =
            Dependency::new(self.relay.borrow().links.get_endpoint(state.connector));
        postcard::to_io(&(connector, self.worker_id, &state.session), &mut *output)
            .and_then(|output| process.map(|it| postcard::to_io(&it, output)).transpose())
            .expect("writing to a vector cannot fail");
    }

    fn restore(&self, _version: u32, bytes: &[u8]) -> Result<GatewayState, RestoreError> {
        if let Some(result) = self.restore_checkpoint(bytes) {
            return result;
        }
        let ((connector, source, session), rest): ((_, WorkerId, GatewaySession), _) =
            postcard::take_from_bytes(bytes)?;
        let process = (!rest.is_empty()).then(|| postcard::from_bytes(rest));
        let dependency = Dependency {
            connector,
            process: process.transpose()?,
        };
        let connector = self.find_connector(&dependency, source == self.worker_id)?;
        Ok(GatewayState::new(connector, session, None))
    }

    fn checkpoint(&self, state: &GatewayState, output: &mut Vec<u8>) {
        self.write_checkpoint(state, output);
    }

    fn save_changes(&self, state: &mut GatewayState, output: &mut Vec<u8>) -> bool {
        state.session.save_changes(output);
        let is_open = state.is_open();
        std::mem::replace(&mut state.is_logged_open, is_open)
    }

    fn apply_changes(
        &self,
        state: &mut GatewayState,
        _version: u32,
        bytes: &[u8],
    ) -> Result<(), RestoreError> {
        Ok(state.session.apply_changes(bytes)?)
    }

    /// A connector that this node has lost too must not make every target unfit for the other sessions.
    /// Its own sessions move only to a node that reaches it, or else end here.
    fn list_dependencies(&self) -> Vec<String> {
        (self.relay.borrow().links.iter())
            .filter(|(_, it)| it.session_count > 0 && it.id.is_some() && it.has_link())
            .filter_map(|(_, endpoint)| serde_json::to_string(&Dependency::new(endpoint)).ok())
            .collect()
    }

    fn check_dependency(&mut self, dependency: &str) -> Result<(), String> {
        let dependency = serde_json::from_str(dependency)
            .map_err(|error| format!("unknown dependency {dependency:?}: {error}"))?;
        let result = self.find_connector(&dependency, false).map(drop);
        if let Err(cause) = &result
            && self.logged_refusal.replace(cause.clone()).as_ref() != Some(cause)
        {
            tracing::info!(cause, "cannot take a peer's sessions yet");
        }
        result
    }

    fn checks_dependencies_in_restore(&self) -> bool {
        true
    }

    fn activate(&mut self, state: &mut GatewayState, connection: &mut dyn Connection) {
        self.relay.get_mut().activate(state, connection);
        self.request_poll();
    }

    /// The callback is asked once and the session is opened once, so both finish before a move.
    fn can_freeze(&self, state: &GatewayState) -> bool {
        state.is_open()
    }

    fn estimate_state_size(&self, state: &GatewayState) -> usize {
        state.session.estimate_size()
    }

    fn handle_close(&mut self, state: &mut GatewayState, connection: &mut dyn Connection) {
        self.relay.get_mut().handle_close(state, connection);
        self.request_poll();
    }

    fn count_pending_input(&self, state: &GatewayState) -> usize {
        self.relay.borrow().count_pending_input(state)
    }

    fn is_input_backpressured(&self, state: &GatewayState) -> bool {
        self.relay.borrow().is_input_backpressured(state)
    }

    /// The waits for the callback and for a link have their own timers.
    fn unread_input_timeout(&self) -> Duration {
        DELIVERY_TIMEOUT.max(self.relay.borrow().get_link_timeout())
    }

    fn handle_commit(&mut self, key: ConnectionKey, target: WorkerId) {
        self.relay.get_mut().announce_next_owner(key, target);
    }

    fn remove(&mut self, key: ConnectionKey, state: GatewayState, removal: Removal) {
        self.relay.get_mut().remove(key, &state, &removal);
        self.request_poll();
    }

    fn poll(&mut self, connections: &mut dyn Connections<GatewayState>) -> Instant {
        let (network, relay) = (&mut self.network, self.relay.get_mut());
        self.is_wake_pending = false;
        for link in relay.links.enter_term(connections.commit_progress().term) {
            network.close_link(link);
            relay.handle_network_event(connections, NetworkEvent::Down(link));
        }
        for (key, request) in relay.authorization_requests.drain(..) {
            network.authorize(key, request);
        }
        network.receive(connections.is_descriptor_readable(), &mut |event| {
            relay.handle_network_event(connections, event);
        });
        if connections.now() >= relay.links.ping_at {
            relay.poll_resets(connections);
            for link in relay.links.send_pings(connections.now()) {
                network.close_link(link);
                relay.handle_network_event(connections, NetworkEvent::Down(link));
            }
        }
        for (connector, address) in relay.links.changes.drain(..) {
            network.set_connector(connector, address);
        }
        let deadline = relay.poll_backlogs(connections).min(relay.links.ping_at);
        self.pacer.record_batch(connections.now(), NODE_TICK);
        for link in (relay.links).list_ready_links(|link| network.count_unsent_bytes(link)) {
            relay.resume_channels(connections, link);
        }
        (relay.links).flush(connections.commit_progress(), |link, output| {
            network.transmit(link, output)
        });
        let ready_links = (relay.links).list_ready_links(|link| network.count_unsent_bytes(link));
        match ready_links.is_empty() {
            true => deadline,
            false => connections.now(),
        }
    }

    /// Until a connector has seen that a connection has left, it sends that client's datagrams here.
    fn is_idle(&self) -> bool {
        self.relay.borrow().links.is_settled()
    }

    fn report_metrics(&self, metrics: &mut Metrics) {
        self.relay.borrow().report_metrics(metrics);
        self.network.report_metrics(metrics);
    }

    fn settings_reloader(&self) -> Option<SettingsReloader> {
        self.network.settings_reloader()
    }

    fn handle_removed_nodes(&mut self, server_ids: &[ServerId]) {
        self.relay.get_mut().links.set_removed_nodes(server_ids);
        self.request_poll();
    }

    fn next_batch_time(&self) -> Instant {
        self.pacer.next_batch_time()
    }

    fn min_drain_duration(&self) -> Duration {
        MIN_DRAIN_DURATION
    }

    fn wake_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.network.get_descriptor()
    }
}
