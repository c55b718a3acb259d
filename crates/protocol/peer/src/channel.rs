//! One worker's keys and path estimates, and the datagram and request services on them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_types::{Instant, SecretBytes, ServerId, WorkerId};

use crate::link::{Links, Peer, SEAL_OVERHEAD};
use crate::message::{Payload, SEGMENT_HEADER_SIZE};
use crate::path::{Delivery, ESTIMATE_PERIOD, PeerPath};
use crate::retry::RetryTimer;
use crate::route::{PeerOutput, Priority, Route, list_routes};

/// One worker's end of the channels to all other workers.
pub struct PeerChannel {
    /// How long the packing of a congested site may delay a round trip. The worker keeps it current.
    pub congestion_delay: Duration,
    /// How many workers of the node share its link.
    pub sending_worker_count: u8,
    links: Links,
    has_new_request: bool,
    max_message_size: usize,
    paths: BTreeMap<ServerId, PeerPath>,
    /// It gets the samples of all nodes, and stands for those that have none.
    site_path: PeerPath,
    /// The way through the routers, which clients' packets take.
    router_path: PeerPath,
    next_sweep: Instant,
    pub(crate) legacy_nodes: BTreeSet<ServerId>,
}

impl PeerChannel {
    /// Creates the channel of the worker `local`, which sends messages of up to `max_message_size` bytes.
    pub fn new(local: WorkerId, max_message_size: usize) -> Self {
        Self {
            congestion_delay: Duration::ZERO,
            sending_worker_count: 1,
            links: Links::new(local, max_message_size),
            has_new_request: false,
            max_message_size,
            paths: BTreeMap::new(),
            site_path: PeerPath::default(),
            router_path: PeerPath::default(),
            next_sweep: Instant::default(),
            legacy_nodes: BTreeSet::new(),
        }
    }

    /// Adds or replaces the link to `server_id`. Only the two processes may know `secret`.
    pub fn add_link(
        &mut self,
        now: Instant,
        server_id: ServerId,
        worker_count: u8,
        secret: &[u8; 32],
    ) {
        self.links.add(now, server_id, worker_count, secret);
    }

    /// Retires the link to `server_id`. Its key still serves the exchanges in progress until it expires.
    pub fn remove_link(&mut self, now: Instant, server_id: ServerId) {
        self.links.remove(now, server_id);
    }

    /// Asks the controller to dial `server_id`. Repeat it for as long as [`Self::get_peer`] fails.
    pub fn request_link(&mut self, now: Instant, server_id: ServerId) {
        self.has_new_request |= self.links.request_times.insert(server_id, now).is_none();
    }

    /// Whether a further link has been requested since the previous call.
    #[inline]
    pub fn take_new_link_request(&mut self) -> bool {
        std::mem::take(&mut self.has_new_request)
    }

    /// When a link to each node was last requested, or the node used a key that this worker lacks.
    pub fn link_request_times(&self) -> &BTreeMap<ServerId, Instant> {
        &self.links.request_times
    }

    /// Current and retired links.
    pub fn count_links(&self) -> usize {
        self.links.count_entries()
    }

    /// The worker count of a node, if it has a current link.
    pub fn get_worker_count(&self, server_id: ServerId) -> Option<u8> {
        self.links.get_worker_count(server_id)
    }

    /// The peer for a new exchange with `worker`, if its node has a current link.
    pub fn get_peer(&self, worker: WorkerId) -> Option<Peer> {
        self.links.get_peer(worker)
    }

    /// The most data in one segment of a stream.
    pub fn max_segment_size(&self) -> usize {
        self.max_message_size - SEAL_OVERHEAD - SEGMENT_HEADER_SIZE
    }

    /// Deletes the keys and the estimates that have expired.
    #[inline]
    pub fn remove_expired(&mut self, now: Instant) {
        self.links.remove_expired(now);
        if now >= self.next_sweep {
            self.next_sweep = now + ESTIMATE_PERIOD / 4;
            let is_recent = |path: &PeerPath| now - path.sampled_at < ESTIMATE_PERIOD;
            (self.links.request_times).retain(|_, time| now - *time < ESTIMATE_PERIOD);
            self.paths.retain(|_, path| is_recent(path));
            for path in [&mut self.site_path, &mut self.router_path] {
                *path = Some(*path).filter(is_recent).unwrap_or_default();
            }
        }
    }

    /// When a key expires.
    pub fn next_timeout(&self) -> Instant {
        self.links.next_timeout()
    }

    /// The path to `server_id`, or the mean of all paths if it has no recent sample.
    pub fn get_path(&self, server_id: ServerId) -> PeerPath {
        *self.paths.get(&server_id).unwrap_or(&self.site_path)
    }

    /// The smoothed round trip to `server_id`.
    pub fn get_rtt(&self, server_id: ServerId) -> Duration {
        self.get_path(server_id).get_rtt()
    }

    /// The time after which an answer of `server_id` is late, also in a congested site.
    pub fn get_retry_timeout(&self, server_id: ServerId) -> Duration {
        (self.get_path(server_id).get_retry_timeout()).max(self.get_client_delay())
    }

    /// The same for a message to any node.
    pub fn get_site_retry_timeout(&self) -> Duration {
        (self.site_path.get_retry_timeout()).max(self.get_client_delay())
    }

    /// How long the site often delays a client's request and its reply, apart from any handoff.
    pub fn get_client_delay(&self) -> Duration {
        (self.router_path.get_retry_timeout()).max(self.congestion_delay)
    }

    /// Adds the round trip of a message to `server_id` and its answer.
    pub fn record_rtt(&mut self, now: Instant, server_id: ServerId, sample: Duration) {
        let path = self.paths.entry(server_id).or_default();
        path.record_rtt(now, sample, self.sending_worker_count);
        (self.site_path).record_rtt(now, sample, self.sending_worker_count);
    }

    /// Adds the round trip of a record that a router has returned.
    pub fn record_router_rtt(&mut self, now: Instant, sample: Duration) {
        self.router_path.record_rtt(now, sample, 1);
    }

    /// Adds the time from a message's first transmission to its answer. `is_ambiguous` says that it was
    /// retransmitted, so that the answer may belong to any copy. That is no sample, and only extends the
    /// timeout until the next one ([RFC 6298 §3](https://www.rfc-editor.org/rfc/rfc6298#section-3)).
    pub fn record_answer(
        &mut self,
        now: Instant,
        server_id: ServerId,
        elapsed: Duration,
        is_ambiguous: bool,
    ) {
        if !is_ambiguous {
            return self.record_rtt(now, server_id, elapsed);
        }
        let timeout = self.get_path(server_id).get_retry_timeout();
        let path = self.paths.entry(server_id).or_default();
        path.backoff_timeout = (elapsed + elapsed / 4).clamp(timeout, 2 * timeout);
        path.sampled_at = now;
    }

    pub(crate) fn record_delivery(
        &mut self,
        now: Instant,
        server_id: ServerId,
        delivery: Delivery,
        is_retransmission: bool,
    ) {
        self.record_answer(now, server_id, delivery.rtt, is_retransmission);
        if let Some(path) = self.paths.get_mut(&server_id) {
            path.record_delivery(now, delivery);
        }
    }

    /// Encrypts `message` and sends it once by `route`, unless the node of `peer` has no link.
    pub fn send(
        &mut self,
        peer: Peer,
        route: Route,
        message: &impl Payload,
        output: &mut impl PeerOutput,
    ) {
        if let Some(sealed) = self.links.seal(peer, message) {
            output.send_message(peer.worker, route, sealed);
        }
    }

    /// Sends `message` by every route of retransmission number `attempt`.
    pub fn send_attempt(
        &mut self,
        peer: Peer,
        attempt: u8,
        message: &impl Payload,
        output: &mut impl PeerOutput,
    ) {
        for route in list_routes(attempt) {
            self.send(peer, route, message, output);
        }
    }

    /// The timer of a request to `server_id` that is first sent `now`.
    pub fn start_request(
        &self,
        now: Instant,
        server_id: ServerId,
        priority: Priority,
    ) -> RetryTimer {
        let timeout = match priority {
            // These records never wait to be packed.
            Priority::Urgent | Priority::Handoff => self.get_path(server_id).get_retry_timeout(),
            _ => self.get_retry_timeout(server_id),
        };
        RetryTimer::start(now, timeout, priority)
    }

    /// Takes the round trip of the request of `timer`, whose first answer has arrived.
    pub fn finish_request(&mut self, now: Instant, server_id: ServerId, timer: &RetryTimer) {
        self.record_answer(now, server_id, now - timer.started_at, timer.attempt > 0);
    }

    /// Authenticates and decrypts the bytes after the prefix of a sealed message.
    pub fn open(
        &mut self,
        now: Instant,
        origin: WorkerId,
        sealed: &[u8],
    ) -> Option<(Peer, SecretBytes)> {
        self.links.open(now, origin, sealed)
    }
}
