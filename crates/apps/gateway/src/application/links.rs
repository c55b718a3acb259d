//! The connectors that a worker uses and its links to them, as the gateway's logic sees them.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_application::{CommitProgress, ConnectionKey, Instant, Metrics, ServerId};

use super::held_frames::HeldFrames;
use crate::ConnectorEntry;
use crate::protocol::{ConnectorId, Frame, NO_SESSION, Output, select_worker};

const PING_INTERVAL: Duration = Duration::from_millis(100);
/// After more pings than this since the latest echo, the node refuses handoffs. Pings do not wait
/// for their echoes, so the limit does not depend on the round-trip time.
const MAX_REACHABLE_PING_COUNT: u8 = 2;
/// After this many without any frame on its TCP connection, the link is closed. Counting pings, not
/// time, ignores a pause of this node.
const MAX_PING_COUNT: u8 = 30;
/// A connector that is not in the settings is dropped after this many pings without a session or an
/// offer. A prepared connection is activated or discarded long before.
const MAX_UNUSED_PING_COUNT: u16 = 600;

/// Names the link to one worker of one connector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkAddress {
    /// The worker's index of the connector. At first it is the index in
    /// [`GatewaySettings::connectors`](crate::GatewaySettings::connectors).
    pub connector: usize,
    /// The index of the connector's worker.
    pub worker: u8,
}

#[derive(Default)]
struct Link {
    is_up: bool,
    has_echoed: bool,
    /// The pings sent since the latest echo.
    ping_count: u8,
    /// The pings sent since the latest frame. An echo can wait behind a lot of data.
    silent_count: u8,
    /// The pings that have no echo yet.
    unanswered_count: u32,
    /// The echoes that must arrive before the connector is known to have what connections left.
    unsettled_count: u32,
    output: Output,
    held: HeldFrames,
}

/// The connector at one address.
pub(super) struct Endpoint {
    pub name: String,
    pub address: SocketAddr,
    /// Of the process that answered last.
    pub id: Option<ConnectorId>,
    pub session_count: usize,
    pub is_cordoned: bool,
    is_configured: bool,
    unused_ping_count: u16,
    /// The link to each of its workers. There is none once it has been dropped.
    links: Vec<Link>,
}

impl Endpoint {
    /// Whether the link to any of its workers is up.
    pub fn has_link(&self) -> bool {
        self.links.iter().any(|link| link.is_up)
    }

    /// Whether the links to all of its workers are up and answer pings.
    pub fn is_reachable(&self) -> bool {
        (self.links.iter()).all(|link| link.is_up && link.ping_count <= MAX_REACHABLE_PING_COUNT)
    }
}

#[derive(Default)]
pub(super) struct Links {
    endpoints: Vec<Endpoint>,
    /// The indices that have got an address or lost it, for the network.
    pub changes: Vec<(usize, Option<SocketAddr>)>,
    pub ping_at: Instant,
    /// See [`CommitProgress::term`].
    term: u64,
    /// The payload of [`Frame::RemovedNodes`].
    removed_nodes: Vec<u8>,
}

impl Links {
    /// Adds the connectors of `entries`. Others stay while they are used.
    pub fn configure(&mut self, entries: &[ConnectorEntry]) {
        for endpoint in &mut self.endpoints {
            endpoint.is_configured = false;
        }
        for entry in entries {
            let index = self.find_or_add(&entry.name, entry.address);
            let endpoint = &mut self.endpoints[index];
            if !std::mem::replace(&mut endpoint.is_configured, true) {
                endpoint.name.clone_from(&entry.name);
            }
        }
    }

    /// The index of the connector at `address`. A new one is dialed.
    pub fn find_or_add(&mut self, name: &str, address: SocketAddr) -> usize {
        if let Some((index, _)) = self
            .iter()
            .find(|(_, endpoint)| endpoint.address == address)
        {
            return index;
        }
        let endpoint = Endpoint {
            name: name.to_owned(),
            address,
            id: None,
            session_count: 0,
            is_cordoned: false,
            is_configured: false,
            unused_ping_count: 0,
            links: vec![Link::default()],
        };
        let free_index = (self.endpoints.iter()).position(|endpoint| endpoint.links.is_empty());
        let index = free_index.unwrap_or(self.endpoints.len());
        match self.endpoints.get_mut(index) {
            Some(slot) => *slot = endpoint,
            None => self.endpoints.push(endpoint),
        }
        self.changes.push((index, Some(address)));
        index
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Endpoint)> {
        (self.endpoints.iter().enumerate()).filter(|(_, endpoint)| !endpoint.links.is_empty())
    }

    pub fn get_endpoint(&self, connector: usize) -> &Endpoint {
        &self.endpoints[connector]
    }

    /// Also keeps a connector that is not in the settings for a while.
    pub fn use_endpoint(&mut self, connector: usize) -> &mut Endpoint {
        let endpoint = &mut self.endpoints[connector];
        endpoint.unused_ping_count = 0;
        endpoint
    }

    /// The link that carries the session of `key`. Every node computes the same worker.
    #[inline]
    pub fn select(&self, connector: usize, key: ConnectionKey) -> LinkAddress {
        let worker = select_worker(key, self.endpoints[connector].links.len());
        LinkAddress { connector, worker }
    }

    #[inline]
    fn get_mut(&mut self, link: LinkAddress) -> Option<&mut Link> {
        (self.endpoints[link.connector].links).get_mut(usize::from(link.worker))
    }

    /// The output of a link that is up.
    #[inline]
    pub fn get_output(&mut self, link: LinkAddress) -> Option<&mut Output> {
        self.get_mut(link)
            .filter(|link| link.is_up)
            .map(|link| &mut link.output)
    }

    /// Queues a frame of a connection that is no longer here, so no attachment would repeat it.
    /// Returns whether the link is up.
    pub fn send_last_frame(&mut self, link: LinkAddress, key: ConnectionKey, frame: Frame) -> bool {
        let Some(link) = self.get_mut(link).filter(|link| link.is_up) else {
            return false;
        };
        link.output.push(key, frame);
        link.unsettled_count = link.unanswered_count + 1;
        true
    }

    /// Whether the connectors have echoed a ping after each [last frame](Self::send_last_frame).
    /// They then send nothing more for those connections.
    pub fn is_settled(&self) -> bool {
        let mut links = self.endpoints.iter().flat_map(|endpoint| &endpoint.links);
        links.all(|link| link.unsettled_count == 0)
    }

    pub fn set_up(&mut self, link: LinkAddress, worker_count: u8) {
        let links = &mut self.endpoints[link.connector].links;
        links.resize_with(worker_count.max(1).into(), Link::default);
        if let Some(link) = self.get_mut(link) {
            *link = Link {
                is_up: true,
                ..Link::default()
            };
            link.output.push(NO_SESSION, Frame::Hello);
        }
    }

    pub fn set_down(&mut self, link: LinkAddress) {
        if let Some(link) = self.get_mut(link) {
            *link = Link::default();
        }
    }

    fn iter_links(&mut self) -> impl Iterator<Item = (LinkAddress, &mut Link)> {
        (self.endpoints.iter_mut().enumerate()).flat_map(|(connector, endpoint)| {
            (0..=u8::MAX)
                .map(move |worker| LinkAddress { connector, worker })
                .zip(&mut endpoint.links)
        })
    }

    /// Tells every connector which nodes it must refuse.
    pub fn set_removed_nodes(&mut self, server_ids: &[ServerId]) {
        self.removed_nodes = (server_ids.iter().flat_map(|id| id.0.to_be_bytes())).collect();
        for link in Vec::from_iter(self.iter_links().map(|it| it.0)) {
            self.send_removed_nodes(link);
        }
    }

    /// Repeats that on `link`, for a new process of its connector.
    pub fn send_removed_nodes(&mut self, link: LinkAddress) {
        let links = &mut self.endpoints[link.connector].links;
        if let Some(link) = (links.get_mut(usize::from(link.worker))).filter(|link| link.is_up)
            && !self.removed_nodes.is_empty()
        {
            (link.output).push(NO_SESSION, Frame::RemovedNodes(&self.removed_nodes));
        }
    }

    /// Pings every link that is up, and returns those that have been silent for too long.
    pub fn send_pings(&mut self, now: Instant) -> Vec<LinkAddress> {
        self.ping_at = now + PING_INTERVAL;
        self.drop_unused_endpoints();
        let mut silent_links = Vec::new();
        for (address, link) in self.iter_links().filter(|(_, link)| link.is_up) {
            link.ping_count = link.ping_count.saturating_add(1);
            link.silent_count += 1;
            link.unanswered_count += 1;
            link.output.push(NO_SESSION, Frame::Ping);
            silent_links.extend((link.silent_count > MAX_PING_COUNT).then_some(address));
        }
        silent_links
    }

    fn drop_unused_endpoints(&mut self) {
        for (index, endpoint) in self.endpoints.iter_mut().enumerate() {
            if endpoint.is_configured || endpoint.session_count > 0 || endpoint.links.is_empty() {
                continue;
            }
            endpoint.unused_ping_count += 1;
            if endpoint.unused_ping_count > MAX_UNUSED_PING_COUNT {
                endpoint.links.clear();
                self.changes.push((index, None));
            }
        }
    }

    /// Notes a frame that has arrived on the link's TCP connection.
    #[inline]
    pub fn record_frame(&mut self, link: LinkAddress) {
        if let Some(link) = self.get_mut(link) {
            link.silent_count = 0;
        }
    }

    pub fn handle_ping(&mut self, link: LinkAddress) {
        if let Some(link) = self.get_mut(link) {
            (link.has_echoed, link.ping_count) = (true, 0);
            link.unanswered_count = link.unanswered_count.saturating_sub(1);
            link.unsettled_count = link.unsettled_count.saturating_sub(1);
        }
    }

    /// Whether the link has echoed a ping, and has not timed out since.
    pub fn is_answering(&mut self, link: LinkAddress) -> bool {
        self.get_mut(link).is_some_and(|link| link.has_echoed)
    }

    /// Reads each link's backlog, and returns the links on which a deferred channel can send.
    pub fn list_ready_links(
        &mut self,
        count_unsent_bytes: impl Fn(LinkAddress) -> usize,
    ) -> Vec<LinkAddress> {
        let is_ready = |(address, link): (_, &mut Link)| {
            link.output.backlog_size = count_unsent_bytes(address) + link.held.count_bytes();
            link.output.has_ready_channel().then_some(address)
        };
        self.iter_links().filter_map(is_ready).collect()
    }

    /// Returns the links that must close, because a standby has taken over since the previous call.
    /// Their frames may reveal what that standby lacks, and the remaining sessions attach again.
    pub fn enter_term(&mut self, term: u64) -> Vec<LinkAddress> {
        if std::mem::replace(&mut self.term, term) == term {
            return Vec::new();
        }
        let links = self.iter_links().filter(|(_, link)| link.is_up);
        links.map(|(address, _)| address).collect()
    }

    /// Passes every output that has urgent frames to `transmit`, and clears it. Reliable frames wait for the standby.
    pub fn flush(
        &mut self,
        progress: CommitProgress,
        mut transmit: impl FnMut(LinkAddress, &Output),
    ) {
        for (address, link) in self.iter_links() {
            if !link.output.has_urgent_frames() && link.held.count_bytes() == 0 {
                continue;
            }
            link.held
                .exchange_frames(&mut link.output.reliable, progress);
            if !link.output.is_empty() {
                transmit(address, &link.output);
            }
            link.output.clear();
        }
    }

    pub fn report_metrics(&self, metrics: &mut Metrics) {
        let is_needed = |endpoint: &Endpoint| endpoint.is_configured || endpoint.session_count > 0;
        for (_, endpoint) in self.iter().filter(|(_, endpoint)| is_needed(endpoint)) {
            let address = endpoint.address.to_string();
            let labels = [("address", &*address), ("connector", &endpoint.name)];
            let is_reachable = endpoint.is_reachable();
            for (name, help, value) in [
                (
                    "connector_sessions",
                    "This node's connections that use a connector",
                    endpoint.session_count,
                ),
                (
                    "connector_links",
                    "This node's links to a connector that are up",
                    endpoint.links.iter().filter(|link| link.is_up).count(),
                ),
                (
                    "connector_unreachable_workers",
                    "This node's workers that lack a working link to a connector",
                    (!is_reachable).into(),
                ),
                (
                    "connector_cordoned_workers",
                    "This node's workers that know a connector to be cordoned",
                    (is_reachable && endpoint.is_cordoned).into(),
                ),
            ] {
                metrics.add_gauge(name, help, &labels, value as u64);
            }
        }
    }
}
