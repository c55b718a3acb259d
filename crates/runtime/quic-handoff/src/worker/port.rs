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

pub(super) struct Senders {
    /// The first is bound to the address. The others name it in each datagram.
    sockets: Vec<(UdpSocket, SendQueue)>,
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
                sockets: vec![(socket, SendQueue::new(QUEUE_CAPACITY))],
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
        let mut sockets = (senders.sockets.iter().map(|it| &it.0)).chain(&senders.spare);
        sockets.try_for_each(|socket| deadline.add_socket(socket))
    }

    /// Drops the datagrams that the kernel has not taken.
    pub(super) fn discard_datagrams(&mut self) {
        (self.senders.sockets.iter_mut()).for_each(|(_, queue)| queue.discard_all());
    }

    /// The socket that receives.
    pub(super) fn get_socket(&self) -> &UdpSocket {
        &self.senders.sockets[0].0
    }

    /// Sets whether the port gets a share of the datagrams for its address. To resume, it replaces
    /// its socket, which happens only while the node has no connection to hand off.
    pub(super) fn set_receiving(&mut self, is_receiving: bool) -> io::Result<()> {
        let (socket, _) = &mut self.senders.sockets[0];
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
                    .1
                    .push(destination, ecn, datagram)
            }
            None => self.discarded_count += 1,
        }
    }

    /// Returns whether the kernel took every datagram.
    pub(super) fn flush(&mut self, now: Instant) -> bool {
        let mut is_flushed = true;
        for (socket, queue) in &mut self.senders.sockets {
            is_flushed &= queue.flush(socket);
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
        let queues = self.senders.sockets.iter().map(|(_, queue)| queue);
        queues.map(SendQueue::counters).chain([discarded])
    }
}

fn register_socket(socket: UdpSocket, deadline: Option<&EgressDeadline>) -> io::Result<UdpSocket> {
    deadline.map_or(Ok(()), |it| it.add_socket(&socket))?;
    Ok(socket)
}

impl SendSockets for Senders {
    fn open_socket(&mut self) -> bool {
        let address = self.sockets[0].0.local_address();
        if self.spare.is_none() && !self.has_open_failed {
            let socket = UdpSocket::bind_sender(address, &self.options);
            self.spare = (socket.and_then(|it| register_socket(it, self.deadline.as_ref()))).ok();
        }
        self.has_open_failed = self.spare.is_none();
        if let Some(socket) = self.spare.take() {
            let mut queue = SendQueue::new(QUEUE_CAPACITY);
            queue.set_source_address(address.ip());
            self.sockets.push((socket, queue));
        }
        !self.has_open_failed
    }

    fn flush_socket(&mut self, index: usize) {
        let (socket, queue) = &mut self.sockets[index];
        queue.flush(socket);
    }

    fn count_unsent_bytes(&mut self, index: usize) -> usize {
        let (socket, queue) = &self.sockets[index];
        // A socket that cannot be measured must not count as empty.
        queue.count_queued_bytes() + socket.count_unsent_bytes().unwrap_or(1)
    }
}
