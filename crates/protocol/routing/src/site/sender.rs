//! Packs records into authenticated datagrams, grouped for UDP segmentation offload.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_types::{Instant, Random, WorkerId};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::envelope::{
    EnvelopeHeader, HEADER_LENGTH, ReceiverId, SenderTag, SessionKey, TAG_LENGTH,
};
use super::reassembly::{FRAGMENT_HEADER_LENGTH, append_fragment};
use super::record::{EncodedHeader, MAX_HEADER_LENGTH, MAX_PEER_HEADER_LENGTH};
use super::{
    Congestion, RecordHeader, RecordKind, SESSION_SWEEP_INTERVAL, SITE_MTU_RANGE, SessionTerm,
    SiteKeyring,
};
use crate::{Channel, Destination, Incarnation, MemberTable};

/// The IPv6 and UDP headers.
const LINK_OVERHEAD: usize = 48;
/// The kernel's limits for one `UDP_SEGMENT` send.
const MAX_BATCH_LENGTH: usize = u16::MAX as usize - LINK_OVERHEAD;
const MAX_BATCH_SEGMENTS: usize = 64;
/// A session ends before it has authenticated this many datagrams.
const MAX_SESSION_DATAGRAMS: u32 = 1 << 30;
/// A first fragment shorter than this is not worth the risk of losing one more datagram.
const MIN_FRAGMENT_LENGTH: usize = 128;
const MAX_FREE_BUFFERS: usize = 64;

/// Consecutive datagrams for one socket, ready for one `UDP_SEGMENT` send.
#[derive(Clone, Copy, Debug)]
pub struct GsoBatch<'a> {
    /// The destination socket.
    pub address: SocketAddr,
    /// The channel of the socket that should send it.
    pub channel: Channel,
    /// The length of every datagram but the last, which may be shorter.
    pub segment_size: usize,
    /// The datagrams.
    pub bytes: &'a [u8],
}

impl<'a> GsoBatch<'a> {
    /// The individual datagrams.
    pub fn datagrams(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.bytes.chunks(self.segment_size)
    }
}

/// The datagrams from one sender to one destination under one key.
struct OutboundSession {
    id: u64,
    key: SessionKey,
    next_sequence: u32,
    sent_at: Instant,
    is_recently_used: bool,
}

/// The unsent datagrams for one destination. All but the last have the full length.
struct Queue {
    destination: Destination,
    source_channel: Channel,
    buffer: Vec<u8>,
    /// The offset at which the last datagram's tag would start if that datagram were full.
    records_limit: usize,
    /// Where the records of the datagram before the last one end.
    previous_records_end: usize,
    /// Whether every record may wait for others.
    is_deferrable: bool,
    has_client_traffic: bool,
    /// Set once a flush has held the last datagram back.
    due_at: Option<Instant>,
}

impl Queue {
    #[inline]
    fn free_length(&self) -> usize {
        self.records_limit - self.buffer.len()
    }

    /// Pads the last datagram, if there is one, and reserves the header of the next.
    fn start_datagram(&mut self, datagram_length: usize) {
        self.previous_records_end = self.buffer.len();
        let start = self.buffer.len().next_multiple_of(datagram_length);
        self.buffer.resize(start + HEADER_LENGTH, 0);
        self.records_limit = start + datagram_length - TAG_LENGTH;
    }
}

/// The sending half of one thread.
///
/// Records for one destination keep their order. The sender buffers them until
/// [`flush`](Self::flush) or [`flush_due`](Self::flush_due), which the caller runs at least once in
/// each event loop iteration.
pub struct SiteSender {
    keyring: Arc<SiteKeyring>,
    configured_mtu: usize,
    /// The length for the records after the next flush.
    next_datagram_length: usize,
    datagram_length: usize,
    sessions: FxHashMap<Destination, OutboundSession>,
    /// Starts at a random value, so no two senders use the same session key.
    next_session_id: u64,
    term: SessionTerm,
    next_sweep: Instant,
    queues: Vec<Queue>,
    queue_indexes: FxHashMap<Destination, usize>,
    free_buffers: Vec<Vec<u8>>,
    oversized_record: Vec<u8>,
    next_record_number: u32,
    /// What the envelopes ask their receivers for.
    requested_interval: Duration,
    next_flush_at: Instant,
}

impl SiteSender {
    /// The longest payload of a record. A record that exceeds one datagram is fragmented.
    pub const MAX_PAYLOAD_LENGTH: usize = u16::MAX as usize - MAX_HEADER_LENGTH;

    /// A sender for a link with this `site_mtu`, which is clamped to [`SITE_MTU_RANGE`].
    pub fn new(keyring: Arc<SiteKeyring>, site_mtu: usize, random: &mut Random) -> Self {
        let configured_mtu = site_mtu.clamp(*SITE_MTU_RANGE.start(), *SITE_MTU_RANGE.end());
        let next_session_id = random.next_u64();
        Self {
            keyring,
            configured_mtu,
            next_datagram_length: configured_mtu - LINK_OVERHEAD,
            datagram_length: configured_mtu - LINK_OVERHEAD,
            sessions: FxHashMap::default(),
            next_session_id,
            term: SessionTerm::starting_at(next_session_id),
            next_sweep: Instant::default(),
            queues: Vec::new(),
            queue_indexes: FxHashMap::default(),
            free_buffers: Vec::new(),
            oversized_record: Vec::new(),
            next_record_number: 0,
            requested_interval: Duration::ZERO,
            next_flush_at: Instant::NEVER,
        }
    }

    /// Lets receivers attribute the requests of [`Self::flush_due`] to the thread `worker_index` of the
    /// process `incarnation`.
    #[must_use]
    pub fn for_worker(mut self, incarnation: Incarnation, worker_index: u8) -> Self {
        let tag = SenderTag::new(incarnation, worker_index);
        self.next_session_id = tag.build_session_id(self.next_session_id);
        self.term = SessionTerm::starting_at(self.next_session_id);
        self
    }

    /// The term of the sessions in use.
    pub fn term(&self) -> SessionTerm {
        self.term
    }

    /// Sends everything in sessions of the next term from now on, also the records that are queued.
    pub fn start_term(&mut self) {
        self.term = self.term.to_next();
        self.next_session_id = self.term.first_id();
        self.sessions.clear();
    }

    /// The keys in use.
    pub fn get_keyring(&self) -> &SiteKeyring {
        &self.keyring
    }

    /// The ID of the key that protects new datagrams.
    pub fn get_active_key_id(&self) -> u8 {
        self.keyring.active().id()
    }

    /// Authenticates later datagrams with the active key of `keyring`.
    pub fn set_keyring(&mut self, keyring: Arc<SiteKeyring>) {
        self.keyring = keyring;
        self.sessions.clear();
    }

    /// Sizes later datagrams for `limit`, such as [`MemberTable::mtu_limit`], if that is below the
    /// configured MTU. Records that no longer fit are fragmented.
    pub fn set_mtu_limit(&mut self, limit: Option<usize>) {
        let mtu = limit.unwrap_or(usize::MAX);
        self.next_datagram_length =
            mtu.clamp(*SITE_MTU_RANGE.start(), self.configured_mtu) - LINK_OVERHEAD;
        if self.queues.is_empty() {
            self.datagram_length = self.next_datagram_length;
        }
    }

    /// Queues a datagram for `destination` even without a record, for the request in its envelope.
    pub fn push_envelope(&mut self, destination: &Destination) {
        let index = self.get_queue_index(Channel::Handoff, destination);
        if self.queues[index].buffer.is_empty() {
            self.queues[index].start_datagram(self.datagram_length);
        }
    }

    /// Pads the last queued datagram of each destination to the full length.
    pub fn pad_datagrams(&mut self) {
        for queue in &mut self.queues {
            queue.buffer.resize(queue.records_limit, 0);
        }
    }

    /// The longest peer message that fits in one datagram, also when it is relayed.
    pub fn max_peer_message_length(&self) -> usize {
        self.records_capacity() - MAX_PEER_HEADER_LENGTH
    }

    /// Queues a record. Returns false, and queues nothing, if `payload` is longer than
    /// [`Self::MAX_PAYLOAD_LENGTH`].
    #[inline]
    pub fn push(
        &mut self,
        destination: &Destination,
        header: impl Into<RecordHeader>,
        payload: &[u8],
    ) -> bool {
        self.push_from_channel(destination.channel, destination, header, payload)
    }

    /// Like [`push`](Self::push), but the record leaves from the socket of `source_channel`. The
    /// records of one flush for `destination` share a socket. If any of them names the channel of
    /// `destination`, all leave from that one, because a COMMIT waits only for the tunnel socket.
    #[inline]
    pub fn push_from_channel(
        &mut self,
        source_channel: Channel,
        destination: &Destination,
        header: impl Into<RecordHeader>,
        payload: &[u8],
    ) -> bool {
        if payload.len() > Self::MAX_PAYLOAD_LENGTH {
            return false;
        }
        let header = header.into();
        let kind = header.kind;
        let header = EncodedHeader::new(&header, payload.len());
        let record_length = header.as_bytes().len() + payload.len();
        let index = self.get_queue_index(source_channel, destination);
        self.queues[index].is_deferrable &= kind.is_deferrable();
        self.queues[index].has_client_traffic |= kind.is_client_traffic();
        if record_length > self.records_capacity() {
            self.push_fragments(index, header.as_bytes(), payload);
            return true;
        }
        let queue = &mut self.queues[index];
        if record_length > queue.free_length() {
            queue.start_datagram(self.datagram_length);
        }
        queue.buffer.extend_from_slice(header.as_bytes());
        queue.buffer.extend_from_slice(payload);
        true
    }

    /// Queues a record for `worker`: directly, or through another member if `table` says that the
    /// direct link is cut. Returns false if `worker` is not in `table`.
    #[inline]
    pub fn push_to_worker(
        &mut self,
        table: &MemberTable,
        worker: WorkerId,
        channel: Channel,
        kind: RecordKind,
        payload: &[u8],
    ) -> bool {
        // Nodes use a new peer at once, so what they relay to it cannot wait for the routing lag.
        let is_relayed = !matches!(kind, RecordKind::Client { hop_count: 0, .. });
        let unapplied = (table.unapplied_nodes.iter())
            .find(|node| is_relayed && node.server_id == worker.server_id);
        let Some(node) = unapplied.or_else(|| table.get_node(worker.server_id)) else {
            return false;
        };

        if !node.is_reachable
            && let Some(relay) = table.select_router(worker.index.into(), channel)
        {
            return self.push(
                &relay,
                RecordHeader {
                    kind,
                    relay_to: Some(worker),
                },
                payload,
            );
        }
        worker.index < node.endpoint.worker_count
            && self.push(
                &node.endpoint.get_destination(worker.index, channel),
                kind,
                payload,
            )
    }

    /// Authenticates all queued datagrams and passes them to `send_batch`.
    pub fn flush(&mut self, now: Instant, mut send_batch: impl FnMut(GsoBatch<'_>)) {
        self.sweep_sessions(now);
        let mut queues = std::mem::take(&mut self.queues);
        for mut queue in queues.drain(..) {
            self.finish_queue(now, &mut queue, &mut send_batch);
        }
        self.queues = queues;
        self.datagram_length = self.next_datagram_length;
        self.next_flush_at = Instant::NEVER;
    }

    /// Like [`flush`](Self::flush), but a datagram of client packets that has room for more waits until
    /// the interval of `congestion` has passed since the previous one for its destination.
    #[inline]
    pub fn flush_due(
        &mut self,
        now: Instant,
        congestion: &Congestion,
        send_batch: impl FnMut(GsoBatch<'_>),
    ) {
        if congestion.has_interval(now) && self.datagram_length == self.next_datagram_length {
            self.flush_congested(now, congestion, send_batch);
        } else {
            self.requested_interval = Duration::ZERO;
            self.flush(now, send_batch);
        }
    }

    /// The latest time for the next [`flush_due`](Self::flush_due).
    #[inline]
    pub fn next_timeout(&self) -> Instant {
        self.next_flush_at
    }

    /// Makes the next [`flush_due`](Self::flush_due) send every record that is queued now.
    pub fn expedite_records(&mut self) {
        for queue in &mut self.queues {
            queue.due_at = Some(Instant::default());
        }
    }

    #[cold]
    fn flush_congested(
        &mut self,
        now: Instant,
        congestion: &Congestion,
        mut send_batch: impl FnMut(GsoBatch<'_>),
    ) {
        self.sweep_sessions(now);
        self.requested_interval = congestion.get_local_interval(now);
        self.next_flush_at = Instant::NEVER;
        let mut queues = std::mem::take(&mut self.queues);
        let mut index = 0;
        while let Some(queue) = queues.get_mut(index) {
            let destination = &queue.destination;
            let due_at = *queue.due_at.get_or_insert_with(|| {
                let tag = SenderTag::new(destination.incarnation, destination.worker_index);
                (self.sessions.get(destination)).map_or(now, |session| {
                    session.sent_at + congestion.get_interval(now, tag)
                })
            });
            if queue.is_deferrable && now < due_at {
                self.send_full_datagrams(now, queue, &mut send_batch);
                self.next_flush_at = self.next_flush_at.min(due_at);
                index += 1;
                continue;
            }
            self.finish_queue(now, &mut queues.swap_remove(index), &mut send_batch);
            if let Some(moved) = queues.get(index) {
                self.queue_indexes.insert(moved.destination, index);
            }
        }
        self.queues = queues;
    }

    #[inline]
    fn sweep_sessions(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + SESSION_SWEEP_INTERVAL;
            self.sessions
                .retain(|_, session| std::mem::take(&mut session.is_recently_used));
        }
    }

    /// Sends all datagrams of `queue` but the last.
    fn send_full_datagrams(
        &mut self,
        now: Instant,
        queue: &mut Queue,
        send_batch: &mut impl FnMut(GsoBatch<'_>),
    ) {
        let last_start = queue.records_limit + TAG_LENGTH - self.datagram_length;
        if last_start > 0 {
            self.send_datagrams(
                now,
                queue,
                queue.previous_records_end + TAG_LENGTH,
                send_batch,
            );
            queue.buffer.drain(..last_start);
            queue.records_limit -= last_start;
        }
    }

    /// Sends all datagrams of `queue`, and forgets it.
    #[inline]
    fn finish_queue(
        &mut self,
        now: Instant,
        queue: &mut Queue,
        send_batch: &mut impl FnMut(GsoBatch<'_>),
    ) {
        self.queue_indexes.remove(&queue.destination);
        let length = queue.buffer.len() + TAG_LENGTH;
        queue.buffer.resize(length, 0);
        self.send_datagrams(now, queue, length, send_batch);
        if self.free_buffers.len() < MAX_FREE_BUFFERS {
            queue.buffer.clear();
            queue.buffer.shrink_to(2 * MAX_BATCH_LENGTH);
            self.free_buffers.push(std::mem::take(&mut queue.buffer));
        }
    }

    /// Sends the datagrams in the first `length` bytes of `queue`.
    #[inline]
    fn send_datagrams(
        &mut self,
        now: Instant,
        queue: &mut Queue,
        length: usize,
        send_batch: &mut impl FnMut(GsoBatch<'_>),
    ) {
        self.seal_datagrams(now, queue, length);
        let segment_size = self.datagram_length;
        let batch_length = (MAX_BATCH_LENGTH / segment_size).min(MAX_BATCH_SEGMENTS) * segment_size;
        for bytes in queue.buffer[..length].chunks(batch_length) {
            send_batch(GsoBatch {
                address: queue.destination.address,
                channel: queue.source_channel,
                segment_size: segment_size.min(bytes.len()),
                bytes,
            });
        }
    }

    #[inline]
    fn records_capacity(&self) -> usize {
        self.datagram_length - HEADER_LENGTH - TAG_LENGTH
    }

    #[inline]
    fn get_queue_index(&mut self, source_channel: Channel, destination: &Destination) -> usize {
        if let Some(&index) = self.queue_indexes.get(destination) {
            if source_channel == destination.channel {
                self.queues[index].source_channel = source_channel;
            }
            return index;
        }
        let buffer = self.free_buffers.pop().unwrap_or_default();
        self.queue_indexes.insert(*destination, self.queues.len());
        self.queues.push(Queue {
            destination: *destination,
            source_channel,
            buffer,
            records_limit: 0,
            previous_records_end: 0,
            is_deferrable: true,
            has_client_traffic: false,
            due_at: None,
        });
        self.queues.len() - 1
    }

    fn push_fragments(&mut self, queue_index: usize, header: &[u8], payload: &[u8]) {
        let record = &mut self.oversized_record;
        record.clear();
        record.extend_from_slice(header);
        record.extend_from_slice(payload);
        self.next_record_number = self.next_record_number.wrapping_add(1);
        let queue = &mut self.queues[queue_index];
        let mut offset = 0;
        while offset < record.len() {
            if queue.free_length() < FRAGMENT_HEADER_LENGTH + MIN_FRAGMENT_LENGTH {
                queue.start_datagram(self.datagram_length);
            }
            let datagram_start = queue.records_limit + TAG_LENGTH - self.datagram_length;
            queue.buffer[datagram_start + EnvelopeHeader::FLAGS_OFFSET] = 1;
            let length = (queue.free_length() - FRAGMENT_HEADER_LENGTH).min(record.len() - offset);
            append_fragment(
                &mut queue.buffer,
                self.next_record_number,
                record,
                offset,
                length,
            );
            offset += length;
        }
    }

    fn seal_datagrams(&mut self, now: Instant, queue: &mut Queue, length: usize) {
        let (destination, datagrams) = (&queue.destination, &mut queue.buffer[..length]);
        let site_key = self.keyring.active();
        let mut start_session = || {
            self.next_session_id = self.next_session_id.wrapping_add(1);
            let receiver = ReceiverId::new(
                destination.incarnation,
                destination.worker_index,
                destination.channel,
            );
            OutboundSession {
                id: self.next_session_id,
                key: site_key.derive_session_key(self.next_session_id, receiver),
                next_sequence: 0,
                sent_at: now,
                is_recently_used: true,
            }
        };
        let session = self
            .sessions
            .entry(*destination)
            .or_insert_with(&mut start_session);
        if session.next_sequence >= MAX_SESSION_DATAGRAMS {
            *session = start_session();
        }
        (session.is_recently_used, session.sent_at) = (true, now);
        for datagram in datagrams.chunks_mut(self.datagram_length) {
            let header = EnvelopeHeader {
                key_id: site_key.id(),
                has_fragments: datagram[EnvelopeHeader::FLAGS_OFFSET] != 0,
                has_client_traffic: queue.has_client_traffic,
                requested_interval: self.requested_interval,
                session_id: session.id,
                sequence: session.next_sequence,
            };
            header.encode(datagram);
            session.key.write_tag(session.next_sequence, datagram);
            session.next_sequence += 1;
        }
    }
}
