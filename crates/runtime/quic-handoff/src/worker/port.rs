//! One local address of a worker: the socket that receives there, and all that send from it.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_fast_path::EgressDeadline;
use quic_handoff_io::{RouteTable, SendCounters, SendQueue, SocketOptions, UdpSocket};
use quic_handoff_types::{ConnectionKey, Ecn, Instant};
use quic_handoff_worker::{SendSockets, SocketPool};

/// The most bytes that wait in user space for one socket.
pub(super) const QUEUE_CAPACITY: usize = 16 << 20;
const ROUTE_TABLE_LIFETIME: Duration = Duration::from_secs(5);

pub(super) struct Port {
    pub(super) pool: SocketPool,
    pub(super) senders: Senders,
    routes: RouteTable,
    routes_expire_at: Instant,
    /// Datagrams for an unreachable next hop.
    discarded_count: u64,
}

struct Sender {
    socket: UdpSocket,
    queue: SendQueue,
    /// The datagrams of [`Port::suspend_datagrams`].
    suspended: SendQueue,
}

impl Sender {
    fn new(socket: UdpSocket) -> Self {
        Self {
            socket,
            queue: SendQueue::new(QUEUE_CAPACITY),
            suspended: SendQueue::new(QUEUE_CAPACITY),
        }
    }

    fn flush(&mut self, deadline: Option<&EgressDeadline>) -> bool {
        let count_rejections = || deadline.map_or(0, EgressDeadline::count_rejections);
        (self.queue).flush_until_rejection(&self.socket, count_rejections)
    }
}

pub(super) struct Senders {
    /// The first is bound to the address. The others name it in each datagram.
    sockets: Vec<Sender>,
    /// One further socket, opened in advance, so that a drain works at the descriptor limit.
    spare: Option<UdpSocket>,
    options: SocketOptions,
    /// Whether opening a socket has failed since the routes were last read.
    has_open_failed: bool,
    deadline: Option<EgressDeadline>,
}

impl Port {
    /// `socket` was bound with `options`.
    pub(super) fn new(socket: UdpSocket, options: SocketOptions) -> Self {
        let address = socket.local_address();
        let spare = UdpSocket::bind_sender(address, &options).inspect_err(|error| {
            tracing::warn!(%error, "handoffs wait until the only socket on {address} is empty");
        });
        Self {
            pool: SocketPool::default(),
            senders: Senders {
                sockets: vec![Sender::new(socket)],
                spare: spare.ok(),
                options,
                has_open_failed: false,
                deadline: None,
            },
            routes: RouteTable::read(address.is_ipv4()),
            routes_expire_at: Instant::default(),
            discarded_count: 0,
        }
    }

    /// Applies `deadline` to every present and later socket.
    pub(super) fn apply_deadline(&mut self, deadline: &EgressDeadline) -> io::Result<()> {
        let senders = &mut self.senders;
        senders.deadline = Some(deadline.clone());
        let mut sockets = (senders.sockets.iter().map(|it| &it.socket)).chain(&senders.spare);
        sockets.try_for_each(|socket| deadline.add_socket(socket))
    }

    /// Stops sending the queued datagrams, until [`Self::resume_datagrams`].
    pub(super) fn suspend_datagrams(&mut self) {
        (self.senders.sockets.iter_mut()).for_each(|it| it.suspended.append(&mut it.queue));
    }

    pub(super) fn resume_datagrams(&mut self) {
        (self.senders.sockets.iter_mut()).for_each(|it| it.queue.append(&mut it.suspended));
    }

    /// Drops the datagrams that are queued or suspended.
    pub(super) fn discard_datagrams(&mut self) {
        self.resume_datagrams();
        (self.senders.sockets.iter_mut()).for_each(|it| it.queue.discard_all());
    }

    /// The socket that receives.
    pub(super) fn get_socket(&self) -> &UdpSocket {
        &self.senders.sockets[0].socket
    }

    /// Sets whether the port gets a share of the datagrams for its address. To resume, it replaces
    /// its socket, which happens only while the node has no connection to hand off.
    pub(super) fn set_receiving(&mut self, is_receiving: bool) -> io::Result<()> {
        let socket = &mut self.senders.sockets[0].socket;
        let options = SocketOptions {
            is_send_only: !is_receiving,
            ..self.senders.options
        };
        if !is_receiving {
            socket.stop_receiving()?;
            (self.senders.deadline.iter()).try_for_each(|it| it.add_socket(socket))?;
        } else if self.senders.options.is_send_only {
            let replacement = UdpSocket::bind(socket.local_address(), &options)?;
            *socket = register_socket(replacement, self.senders.deadline.as_ref())?;
        }
        self.senders.options = options;
        Ok(())
    }

    /// Queues a datagram. Without a `key`, it can hold packets of any connection.
    #[inline]
    pub(super) fn push(
        &mut self,
        key: Option<ConnectionKey>,
        destination: SocketAddr,
        ecn: Ecn,
        datagram: &[u8],
    ) {
        let next_hop = self.routes.get_next_hop(destination.ip());
        match (self.pool).select_socket(next_hop, key, datagram.len(), &mut self.senders) {
            Some(index) => {
                _ = self.senders.sockets[index]
                    .queue
                    .push(destination, ecn, datagram)
            }
            None => self.discarded_count += 1,
        }
    }

    /// Returns whether the kernel took every datagram.
    pub(super) fn flush(&mut self, now: Instant) -> bool {
        let mut is_flushed = true;
        for sender in &mut self.senders.sockets {
            is_flushed &= sender.flush(self.senders.deadline.as_ref());
        }
        self.pool.poll(now, &mut self.senders);
        if now >= self.routes_expire_at {
            self.routes = RouteTable::read(self.get_socket().local_address().is_ipv4());
            self.routes_expire_at = now + ROUTE_TABLE_LIFETIME;
            self.senders.has_open_failed = false;
        }
        is_flushed
    }

    pub(super) fn list_counters(&self) -> impl Iterator<Item = SendCounters> {
        let discarded = SendCounters {
            error_drops: self.discarded_count,
            ..SendCounters::default()
        };
        let queues = self.senders.sockets.iter().map(|it| &it.queue);
        queues.map(SendQueue::counters).chain([discarded])
    }
}

fn register_socket(socket: UdpSocket, deadline: Option<&EgressDeadline>) -> io::Result<UdpSocket> {
    deadline.map_or(Ok(()), |it| it.add_socket(&socket))?;
    Ok(socket)
}

impl SendSockets for Senders {
    fn open_socket(&mut self) -> bool {
        let address = self.sockets[0].socket.local_address();
        if self.spare.is_none() && !self.has_open_failed {
            let socket = UdpSocket::bind_sender(address, &self.options);
            self.spare = (socket.and_then(|it| register_socket(it, self.deadline.as_ref()))).ok();
        }
        self.has_open_failed = self.spare.is_none();
        if let Some(socket) = self.spare.take() {
            let mut sender = Sender::new(socket);
            sender.queue.set_source_address(address.ip());
            self.sockets.push(sender);
        }
        !self.has_open_failed
    }

    fn flush_socket(&mut self, index: usize) {
        self.sockets[index].flush(self.deadline.as_ref());
    }

    fn count_unsent_bytes(&mut self, index: usize) -> usize {
        let sender = &self.sockets[index];
        let queued_bytes =
            sender.queue.count_queued_bytes() + sender.suspended.count_queued_bytes();
        // A socket that cannot be measured must not count as empty.
        queued_bytes + sender.socket.count_unsent_bytes().unwrap_or(1)
    }
}
