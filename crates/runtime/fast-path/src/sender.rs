//! Sends replies through `AF_XDP`, where that is possible and cheaper than a socket.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver};

use quic_handoff_io::{XdpSender, read_clock};
use quic_handoff_types::{Ecn, Instant};

use crate::netlink::MacAddress;
use crate::next_hop::{NextHops, REFRESH_INTERVAL};

/// A longer datagram usually starts a GSO batch, which a socket sends in one GSO message for a tenth of
/// the cost. A shorter one also fits every path's MTU.
const MAX_DATAGRAM_LENGTH: usize = 1100;
/// An `AF_XDP` socket counts datagrams, not bytes.
const TYPICAL_DATAGRAM_LENGTH: usize = 256;

pub(crate) enum Gateway {
    /// Every datagram goes to this MAC address.
    Fixed(MacAddress),
    Resolved(NextHops),
}

/// One worker's transmit queue on the interface. Flush it before the sockets that take the
/// datagrams that it declines, and a destination's datagrams keep their order.
pub struct FastSender {
    socket: Option<XdpSender>,
    /// Delivers `socket` when its queue is free, which during an upgrade the old process has, or when
    /// its device is up again.
    pending_socket: Receiver<XdpSender>,
    /// The process's open sockets.
    open_count: Arc<AtomicUsize>,
    /// When the device's address is next read, and whether the next datagram is a batch's first.
    refresh_time: Instant,
    is_flushed: bool,
    latest_mark: u64,
    gateway: Gateway,
    /// The destination of the latest declined datagram since the last flush.
    declined_destination: Option<SocketAddr>,
    sent_count: u64,
}

impl FastSender {
    pub(crate) fn new(
        pending_socket: Receiver<XdpSender>,
        gateway: Gateway,
        open_count: Arc<AtomicUsize>,
    ) -> Self {
        Self {
            socket: pending_socket.try_recv().ok(),
            pending_socket,
            open_count,
            refresh_time: Instant::default(),
            is_flushed: true,
            latest_mark: 0,
            gateway,
            declined_destination: None,
            sent_count: 0,
        }
    }

    /// A sender that asks the kernel for no route, and sends every datagram to `gateway_mac`.
    pub fn with_gateway(socket: XdpSender, gateway_mac: [u8; 6]) -> Self {
        Self {
            socket: Some(socket),
            ..Self::new(
                mpsc::channel().1,
                Gateway::Fixed(gateway_mac),
                Arc::new(1.into()),
            )
        }
    }

    /// Queues a datagram. Returns false if the caller must send it through a socket.
    #[inline]
    pub fn push(
        &mut self,
        source: SocketAddr,
        destination: SocketAddr,
        ecn: Ecn,
        payload: &[u8],
    ) -> bool {
        let Some(socket) = &mut self.socket else {
            return false;
        };
        if std::mem::take(&mut self.is_flushed) {
            let now = read_clock();
            if now >= self.refresh_time {
                self.refresh_time = now + REFRESH_INTERVAL;
                socket.refresh_device();
            }
        }
        let mac = match &mut self.gateway {
            _ if self.declined_destination == Some(destination) => None,
            Gateway::Fixed(mac) => Some(*mac),
            Gateway::Resolved(_) if payload.len() > MAX_DATAGRAM_LENGTH => None,
            Gateway::Resolved(next_hops) => {
                next_hops.get_next_hop(destination.ip()).map(|hop| hop.mac)
            }
        };
        let is_queued = mac.is_some_and(|mac| socket.push(mac, source, destination, ecn, payload));
        if is_queued {
            self.sent_count += 1;
        } else {
            self.declined_destination = Some(destination);
        }
        is_queued
    }

    /// Returns whether the device took every datagram.
    #[inline]
    pub fn flush(&mut self) -> bool {
        (self.declined_destination, self.is_flushed) = (None, true);
        if let Some(socket) = self.socket.take_if(|socket| socket.is_disabled()) {
            self.start_reopening(socket);
        }
        if let Gateway::Resolved(next_hops) = &mut self.gateway {
            next_hops.poll_answers();
        }
        if self.socket.is_none() {
            self.socket = self.pending_socket.try_recv().ok();
            self.mark_output(self.latest_mark);
        }
        self.socket.as_mut().is_none_or(XdpSender::transmit)
    }

    /// Closing and opening a socket can wait for the kernel, so another thread does both.
    #[cold]
    fn start_reopening(&mut self, socket: XdpSender) {
        tracing::warn!(
            "the AF_XDP device is down or removed, or its queue takes no frame, so this worker sends through sockets"
        );
        self.open_count.fetch_sub(1, Ordering::Relaxed);
        let (sender, receiver) = mpsc::channel();
        self.pending_socket = receiver;
        let open_count = Arc::downgrade(&self.open_count);
        let reopen = move || {
            if let Some(socket) = socket.reopen(|| open_count.strong_count() > 0)
                && let Some(open_count) = open_count.upgrade()
            {
                open_count.fetch_add(1, Ordering::Relaxed);
                let _ = sender.send(socket);
            }
        };
        let thread = std::thread::Builder::new().name("xdp-queues".into());
        if let Err(error) = thread.spawn(reopen) {
            tracing::warn!(%error, "cannot start the thread that opens AF_XDP again");
        }
    }

    /// Records a mark that covers every datagram so far. Marks must increase.
    pub fn mark_output(&mut self, mark: u64) {
        self.latest_mark = mark;
        if let Some(socket) = &mut self.socket {
            socket.set_generation(mark);
        }
    }

    /// Whether every datagram that `mark` covers has left the device.
    pub fn poll_output(&mut self, mark: u64) -> bool {
        self.socket.as_mut().is_none_or(|socket| {
            socket.transmit();
            !socket.has_unsent_datagram_before(mark)
        })
    }

    /// About how many bytes have not left the device.
    pub fn count_unsent_bytes(&mut self) -> usize {
        (self.socket.as_mut()).map_or(0, XdpSender::count_unsent_datagrams)
            * TYPICAL_DATAGRAM_LENGTH
    }

    /// The datagrams that it has taken so far.
    pub fn count_sent_datagrams(&self) -> u64 {
        self.sent_count
    }
}
