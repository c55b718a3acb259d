use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, BorrowedFd};

use libc::c_int;
use quic_handoff_types::Ecn;

use crate::UdpSocket;
use crate::system::{ControlMessage, MessageFields, RawAddress, check_result};

const MESSAGES_PER_CALL: usize = 64;
/// `UDP_MAX_SEGMENTS` of the oldest kernels with GSO.
const MAX_BATCH_SEGMENTS: usize = 64;
/// The largest UDP payload over IPv4, which also limits a GSO batch.
const MAX_BATCH_LENGTH: usize = 65_507;

/// What a [`SendQueue`] has done since it was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SendCounters {
    /// Datagrams that the kernel accepted.
    pub sent_datagrams: u64,
    /// Messages that the kernel accepted. A GSO batch is one message.
    pub sent_messages: u64,
    /// Datagrams discarded because the queue was full.
    pub overflow_drops: u64,
    /// Datagrams that the kernel refused, for example for lack of a route.
    pub error_drops: u64,
    /// Datagrams above the interface's MTU that may not be fragmented. Such is a failed MTU probe.
    pub oversize_drops: u64,
}

impl SendCounters {
    /// The datagrams that were not sent, for any reason.
    pub fn count_drops(&self) -> u64 {
        self.overflow_drops + self.error_drops + self.oversize_drops
    }
}

/// A bounded, ordered queue of datagrams for one socket.
///
/// Consecutive datagrams of one size to one destination leave as a GSO batch, whose last datagram
/// may be shorter. What the socket does not accept stays queued for the next flush.
pub struct SendQueue {
    /// The payloads of `messages`, back to back from `start`.
    buffer: Vec<u8>,
    start: usize,
    capacity: usize,
    messages: VecDeque<Message>,
    /// The source address of each datagram, if it is not the socket's.
    source: Option<IpAddr>,
    uses_segmentation: bool,
    fields: Vec<MessageFields>,
    headers: Vec<libc::mmsghdr>,
    counters: SendCounters,
}

// SAFETY: the raw pointers are rebuilt for each system call, and refer to the queue's own memory.
unsafe impl Send for SendQueue {}

#[derive(Clone, Copy)]
struct Message {
    destination: SocketAddr,
    ecn: Ecn,
    length: usize,
    segment_size: usize,
    segment_count: usize,
}

impl SendQueue {
    /// A queue for up to `capacity` bytes of payload. Memory is allocated as it is needed.
    pub fn new(capacity: usize) -> Self {
        Self {
            buffer: Vec::new(),
            start: 0,
            capacity,
            messages: VecDeque::new(),
            source: None,
            uses_segmentation: true,
            fields: Vec::new(),
            headers: Vec::new(),
            counters: SendCounters::default(),
        }
    }

    /// Makes every later datagram a message of its own, instead of part of a GSO batch.
    pub fn disable_segmentation(&mut self) {
        self.uses_segmentation = false;
    }

    /// Sends from `address`, as a socket of [`UdpSocket::bind_sender`] must.
    pub fn set_source_address(&mut self, address: IpAddr) {
        self.source = Some(address);
    }

    /// Queues a copy of `payload`. Returns `false`, and counts a drop, if the queue is full.
    #[inline]
    pub fn push(&mut self, destination: SocketAddr, ecn: Ecn, payload: &[u8]) -> bool {
        let length = payload.len();
        if self.count_queued_bytes() + length > self.capacity {
            self.counters.overflow_drops += 1;
            return false;
        }
        self.buffer.extend_from_slice(payload);
        match self.messages.back_mut() {
            Some(last)
                if self.uses_segmentation && last.accepts_segment(destination, ecn, length) =>
            {
                last.length += length;
                last.segment_count += 1;
            }
            _ => self.messages.push_back(Message {
                destination,
                ecn,
                length,
                segment_size: length,
                segment_count: 1,
            }),
        }
        true
    }

    /// Sends what the socket accepts. Returns `false` if the
    /// socket's buffer filled first; flush again a little later.
    pub fn flush(&mut self, socket: &UdpSocket) -> bool {
        self.flush_until_rejection(socket, || 0)
    }

    /// Like [`Self::flush`], for a socket whose egress filter rejects every message from some time on, which
    /// the system call does not report. `count_rejections` returns the filter's total. Those messages stay queued.
    #[inline]
    pub fn flush_until_rejection(
        &mut self,
        socket: &UdpSocket,
        count_rejections: impl Fn() -> u64,
    ) -> bool {
        let mut is_complete = true;
        while is_complete && !self.is_empty() {
            let (sender, source) = socket.get_sender();
            let previous_rejection_count = count_rejections();
            match self.send_batch(sender, source.or(self.source)) {
                Ok(message_count) => {
                    let rejection_count =
                        count_rejections().saturating_sub(previous_rejection_count);
                    let message_count = message_count.saturating_sub(rejection_count as usize);
                    is_complete = rejection_count == 0;
                    self.counters.sent_messages += message_count as u64;
                    self.counters.sent_datagrams += self.remove_messages(message_count);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => is_complete = false,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                // Another thread has just called `stop_receiving`, which changes the sender.
                Err(_) if socket.get_sender().1 != source => {}
                Err(error) => self.handle_refusal(&error),
            }
        }
        self.compact_buffer();
        is_complete
    }

    /// Drops every queued datagram, and counts it in [`SendCounters::error_drops`].
    pub fn discard_all(&mut self) {
        self.counters.error_drops += self.remove_messages(self.messages.len());
    }

    /// Moves every datagram of `other` to the end of this queue, whatever its capacity.
    pub fn append(&mut self, other: &mut Self) {
        self.buffer.extend_from_slice(&other.buffer[other.start..]);
        self.messages.append(&mut other.messages);
        other.buffer.clear();
        other.start = 0;
    }

    /// The number of queued messages. A GSO batch is one message.
    #[inline]
    pub fn count_sendable_messages(&self) -> usize {
        self.messages.len()
    }

    /// The payload bytes in the queue.
    #[inline]
    pub fn count_queued_bytes(&self) -> usize {
        self.buffer.len() - self.start
    }

    /// Whether nothing is queued.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// The totals so far.
    pub fn counters(&self) -> SendCounters {
        self.counters
    }

    fn compact_buffer(&mut self) {
        if self.start >= self.buffer.len() / 2 {
            self.buffer.drain(..self.start);
            self.start = 0;
        }
    }

    fn send_batch(&mut self, sender: BorrowedFd<'_>, source: Option<IpAddr>) -> io::Result<usize> {
        let message_count = self.count_sendable_messages().min(MESSAGES_PER_CALL);
        let mut payload = self.buffer.as_mut_ptr().wrapping_add(self.start);
        self.fields.clear();
        for message in self.messages.range(..message_count) {
            let address = RawAddress::encode(message.destination);
            self.fields
                .push(MessageFields::new(address, payload, message.length));
            payload = payload.wrapping_add(message.length);
        }
        self.headers.clear();
        for (message, fields) in self.messages.iter().zip(&mut self.fields) {
            let control_count = message.write_control_messages(&mut fields.control);
            let header = fields.build_header_with_source(control_count, source);
            self.headers.push(header);
        }
        // SAFETY: the headers point into `fields` and `buffer`, which are unchanged since the
        // pointers were taken.
        check_result(unsafe {
            libc::sendmmsg(
                sender.as_raw_fd(),
                self.headers.as_mut_ptr(),
                message_count as _,
                0,
            )
        })
        .map(|sent_count| sent_count as usize)
    }

    /// Removes the first `message_count` messages, and returns how many datagrams they held.
    fn remove_messages(&mut self, message_count: usize) -> u64 {
        let mut datagram_count = 0;
        for message in self.messages.drain(..message_count) {
            self.start += message.length;
            datagram_count += message.segment_count as u64;
        }
        datagram_count
    }

    /// Handles the kernel's refusal of the first message. A GSO batch is split, because the kernel
    /// fragments single datagrams that exceed the MTU, and some devices cannot segment at all.
    fn handle_refusal(&mut self, error: &io::Error) {
        let gso_batch = self.messages[0];
        if gso_batch.segment_count == 1 {
            tracing::debug!(destination = %gso_batch.destination, %error, "cannot send a datagram");
            let count = self.remove_messages(1);
            match error.raw_os_error() {
                Some(libc::EMSGSIZE) => self.counters.oversize_drops += count,
                _ => self.counters.error_drops += count,
            }
            return;
        }
        if error.raw_os_error() == Some(libc::EIO) {
            self.disable_segmentation();
        }
        self.messages.pop_front();
        for offset in (0..gso_batch.length).step_by(gso_batch.segment_size).rev() {
            let length = gso_batch.segment_size.min(gso_batch.length - offset);
            self.messages.push_front(Message {
                length,
                segment_size: length,
                segment_count: 1,
                ..gso_batch
            });
        }
    }
}

impl Message {
    #[inline]
    fn accepts_segment(&self, destination: SocketAddr, ecn: Ecn, length: usize) -> bool {
        self.destination == destination
            && self.ecn == ecn
            && (1..=self.segment_size).contains(&length)
            && self.length == self.segment_size * self.segment_count
            && self.segment_count < MAX_BATCH_SEGMENTS
            && self.length + length <= MAX_BATCH_LENGTH
    }

    /// Returns the number of control messages written.
    #[inline]
    fn write_control_messages(&self, control: &mut [ControlMessage]) -> usize {
        let mut count = 0;
        if self.ecn != Ecn::NotEct {
            let (level, kind) = match self.destination {
                SocketAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_TOS),
                SocketAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_TCLASS),
            };
            control[count] = ControlMessage::new(level, kind, &(self.ecn as c_int).to_ne_bytes());
            count += 1;
        }
        if self.segment_count > 1 {
            let segment_size = (self.segment_size as u16).to_ne_bytes();
            control[count] = ControlMessage::new(libc::SOL_UDP, libc::UDP_SEGMENT, &segment_size);
            count += 1;
        }
        count
    }
}
