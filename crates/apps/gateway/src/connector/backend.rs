//! The production [`Backend`]: kernel sockets in the worker's epoll instance.

use std::cell::{Cell, RefCell};
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, Shutdown, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_application::{Instant, Metrics};
use quic_handoff_io::{count_receive_drops, count_unacknowledged_bytes, read_clock};
use rustix::event::epoll::EventFlags;
use rustix::io::Errno;
use slab::Slab;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use super::descriptors::{DescriptorBudget, get_descriptor_limit};
use super::peer_queue::count_queued_bytes;
use super::ports::{
    LOOPBACK_ALIASES, MIN_QUARANTINE_TIME, PortPair, PortQuarantine, QUARANTINE_TIME,
    is_loopback_alias,
};
use super::stream_ports::{ORPHAN_REUSE_DELAY, REUSE_DELAY, StreamPorts};
use super::{Backend, BackendDatagramSocket, BackendStream, SocketId};
use crate::link::{Epoll, enlarge_receive_buffer};
use crate::protocol::{DropCounts, DropReason};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// The least time between two warnings of a worker about its backend sockets.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A socket that has overflowed holds at least this many datagrams of any size.
const MIN_OVERFLOW_COUNT: u32 = 4;
/// How often the kernel may choose a UDP port that is in quarantine, before other addresses are tried.
const MAX_PORT_ATTEMPT_COUNT: usize = 32;
/// This many of those attempts accept a port of `allowed_backends`, which can cover the ephemeral range.
const MIN_ANY_PORT_ATTEMPT_COUNT: usize = 24;
/// How many ports outside the ephemeral range one search tries.
const MAX_SPARE_PORT_ATTEMPT_COUNT: usize = 256;
const PORT_SEARCH_INTERVAL: Duration = Duration::from_millis(10);

/// The worker's epoll instance, the sockets that its tokens stand for, and their failures.
pub(super) struct Registry {
    pub epoll: Epoll,
    /// A token is an index here. It is resolved before any socket can close and free it.
    pub socket_ids: RefCell<Slab<SocketId>>,
    /// While it is `false`, another process serves the sockets, so closing one must have no effect.
    pub is_owner: Cell<bool>,
    pub budget: Arc<DescriptorBudget>,
    pub quarantine: Arc<PortQuarantine>,
    stream_ports: Arc<StreamPorts>,
    next_port_search_time: Cell<Instant>,
    failures: RefCell<Failures>,
}

#[derive(Default)]
struct Failures {
    drops: DropCounts,
    descriptor_limit_count: u64,
    connect_count: u64,
    next_warning_time: Instant,
}

pub(super) struct SocketBackend(pub Rc<Registry>);

pub(super) struct BackendSocket {
    /// The thread that sends it in a handover shares it.
    socket: Arc<Socket>,
    token: usize,
    registry: Rc<Registry>,
    resets_on_drop: bool,
    held_port: Option<HeldPort>,
    /// The latest handover has sent it before its freeze.
    pub is_sent: Cell<bool>,
    /// The datagrams received since the socket was last empty or its drops were read.
    burst_count: u32,
    /// The kernel's count of its drops, when it was last read.
    overflow_count: u64,
}

/// A local TCP port that its socket releases when it closes.
struct HeldPort {
    backend: SocketAddr,
    port: u16,
    reuse_delay: Duration,
}

impl Registry {
    pub fn new(
        epoll: Epoll,
        budget: Arc<DescriptorBudget>,
        quarantine: Arc<PortQuarantine>,
        stream_ports: Arc<StreamPorts>,
    ) -> Self {
        Self {
            epoll,
            socket_ids: RefCell::default(),
            is_owner: Cell::new(false),
            budget,
            quarantine,
            stream_ports,
            next_port_search_time: Cell::default(),
            failures: RefCell::default(),
        }
    }

    pub fn report_metrics(&self, metrics: &mut Metrics) {
        let count = self.socket_ids.borrow().len() as u64;
        metrics.add_gauge("backend_sockets", "Open sockets to backends", &[], count);
        let failures = self.failures.borrow();
        for (reason, count) in [
            ("descriptor_limit", failures.descriptor_limit_count),
            ("connect", failures.connect_count),
        ] {
            let help = "Backend sockets that could not be opened, by reason";
            metrics.add_counter("socket_failures", help, &[("reason", reason)], count);
        }
        failures.drops.report_metrics(metrics);
    }

    fn record_socket_failure(&self, error: &io::Error) {
        let failures = &mut *self.failures.borrow_mut();
        let advice = match Errno::from_io_error(error) {
            Some(Errno::MFILE | Errno::NFILE) => {
                failures.descriptor_limit_count += 1;
                "; raise the descriptor limit (LimitNOFILE, `ulimit -n`)"
            }
            errno => {
                failures.connect_count += 1;
                match errno {
                    Some(Errno::ADDRNOTAVAIL | Errno::ADDRINUSE | Errno::AGAIN) => {
                        "; widen net.ipv4.ip_local_port_range"
                    }
                    _ => "",
                }
            }
        };
        if failures.is_warning_due() {
            tracing::warn!(%error, descriptor_limit = get_descriptor_limit(), "cannot open a backend socket{advice}");
        }
    }

    fn record_drops(&self, reason: DropReason, count: usize) {
        self.failures.borrow_mut().drops.add(reason, count);
    }
}

impl Failures {
    fn is_warning_due(&mut self) -> bool {
        let now = read_clock();
        let is_due = now >= self.next_warning_time;
        if is_due {
            self.next_warning_time = now + WARNING_INTERVAL;
        }
        is_due
    }
}

impl SocketBackend {
    fn connect(&self, id: SocketId, address: SocketAddr) -> io::Result<BackendSocket> {
        let socket = match self.0.budget.has_room_for_socket() {
            true if id.channel.is_some() => open_tcp_socket(address, &self.0.stream_ports),
            true => open_udp_socket(address, &self.0).map(|socket| (socket, None)),
            false => Err(Errno::MFILE.into()),
        };
        (socket.and_then(|(socket, held_port)| self.register(id, socket, held_port)))
            .inspect_err(|error| self.0.record_socket_failure(error))
    }

    /// Takes over a socket of the previous process, without any effect on it.
    pub fn adopt(&self, id: SocketId, socket: Socket) -> io::Result<BackendSocket> {
        let held_port = (id.channel.and_then(|_| get_addresses(&socket)))
            .map(|(backend, local_address)| HeldPort {
                backend,
                port: local_address.port(),
                reuse_delay: REUSE_DELAY,
            })
            .filter(|it| (self.0.stream_ports).adopt(read_clock(), it.backend, it.port));
        let mut socket = self.register(id, socket, held_port)?;
        if id.channel.is_none() {
            socket.overflow_count = count_receive_drops(&socket)?;
            if let Some(pair) = get_port_pair(&socket.socket) {
                self.0.quarantine.adopt(pair);
            }
        }
        Ok(socket)
    }

    fn register(
        &self,
        id: SocketId,
        socket: Socket,
        held_port: Option<HeldPort>,
    ) -> io::Result<BackendSocket> {
        let flags = match id.channel {
            Some(_) => {
                EventFlags::IN
                    | EventFlags::OUT
                    | EventFlags::RDHUP
                    | EventFlags::PRI
                    | EventFlags::ET
            }
            None => EventFlags::IN,
        };
        self.0.budget.add_socket();
        let socket = BackendSocket {
            socket: Arc::new(socket),
            token: self.0.socket_ids.borrow_mut().insert(id),
            registry: self.0.clone(),
            resets_on_drop: id.channel.is_some(),
            held_port,
            is_sent: Cell::new(false),
            burst_count: 0,
            overflow_count: 0,
        };
        self.0.epoll.add(&socket, socket.token as u64, flags)?;
        Ok(socket)
    }
}

fn open_tcp_socket(
    backend: SocketAddr,
    ports: &StreamPorts,
) -> io::Result<(Socket, Option<HeldPort>)> {
    let (socket, bound_port) = ports.connect_socket(read_clock(), backend, |port| {
        let socket = connect_tcp_socket(backend, port)?;
        let local_address = (socket.local_addr()?.as_socket()).ok_or(ErrorKind::InvalidData)?;
        // The kernel chooses the backend's own address only if nothing listens there, and the socket
        // then connects to itself.
        if local_address.port() == backend.port()
            && (local_address.ip() == backend.ip() || backend.ip().to_canonical().is_unspecified())
        {
            return Err(Errno::CONNREFUSED.into());
        }
        Ok((socket, local_address.port()))
    })?;
    let held_port = bound_port.map(|port| HeldPort {
        backend,
        port,
        reuse_delay: REUSE_DELAY,
    });
    Ok((socket, held_port))
}

fn connect_tcp_socket(address: SocketAddr, local_port: Option<u16>) -> io::Result<Socket> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )?;
    if let Some(port) = local_port {
        // Only a socket with this option can take the port from the TIME_WAIT of another that had it.
        socket.set_reuse_address(true)?;
        socket.bind(&SocketAddr::new(get_unspecified_host(address), port).into())?;
    }
    socket.set_tcp_nodelay(true)?;
    // The backend sees a reset, not a clean end, even if this process is killed.
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_tcp_user_timeout(Some(CONNECT_TIMEOUT))?;
    match socket.connect(&address.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}

/// Opens a socket from an address that no recent client of this backend has had.
fn open_udp_socket(address: SocketAddr, registry: &Registry) -> io::Result<Socket> {
    let connect_from = |local_address: SocketAddr| {
        let socket = Socket::new(
            Domain::for_address(address),
            Type::DGRAM.nonblocking(),
            None,
        )?;
        socket.bind(&local_address.into())?;
        socket.connect(&address.into())?;
        enlarge_receive_buffer(SockRef::from(&socket))?;
        Ok::<_, io::Error>(socket)
    };
    let (now, quarantine) = (read_clock(), &registry.quarantine);
    let claim_port = |socket: &Socket, min_age| {
        // With the port of a stopped local backend, a socket would receive its own datagrams.
        get_port_pair(socket).is_some_and(|pair| {
            pair.local_address.port() != pair.backend_port && quarantine.claim(now, pair, min_age)
        })
    };
    let open_from = |local_address, min_age| {
        (connect_from(local_address).ok()).filter(|socket| claim_port(socket, min_age))
    };
    let any_host = get_unspecified_host(address);
    // Each datagram of a client without a socket comes here, so a failed search is not repeated at once.
    let (attempt_count, spare_attempt_count) = match now < registry.next_port_search_time.get() {
        true => (1, 0),
        false => (MAX_PORT_ATTEMPT_COUNT, MAX_SPARE_PORT_ATTEMPT_COUNT),
    };
    let has_backend_port = |socket: &Socket| {
        get_port_pair(socket)
            .is_some_and(|pair| quarantine.is_backend_port(pair.local_address.port()))
    };
    for remaining_count in (0..attempt_count).rev() {
        match connect_from((any_host, 0).into()) {
            Ok(socket)
                if remaining_count >= MIN_ANY_PORT_ATTEMPT_COUNT && has_backend_port(&socket) => {}
            Ok(socket) if claim_port(&socket, QUARANTINE_TIME) => return Ok(socket),
            Ok(_) => {}
            Err(error) if error.kind() == ErrorKind::AddrInUse => break,
            Err(error) => return Err(error),
        }
    }
    if address.is_ipv4() && address.ip().is_loopback() {
        // All of 127.0.0.0/8 is local, and each address has its own ports.
        let host = Ipv4Addr::from_bits(rand::random_range(LOOPBACK_ALIASES));
        if let Some(socket) = open_from((host, 0).into(), QUARANTINE_TIME) {
            return Ok(socket);
        }
    }
    while let Some(mut local_address) = quarantine.take_oldest(now, address.port()) {
        if !is_loopback_alias(local_address) {
            local_address.set_ip(any_host);
        }
        if let Some(socket) = open_from(local_address, MIN_QUARANTINE_TIME) {
            return Ok(socket);
        }
    }
    let spare_socket = std::iter::from_fn(|| quarantine.take_spare_port(now))
        .take(spare_attempt_count)
        .find_map(|port| open_from((any_host, port).into(), QUARANTINE_TIME));
    if spare_socket.is_none() && attempt_count > 1 {
        (registry.next_port_search_time).set(now + PORT_SEARCH_INTERVAL);
    }
    spare_socket.ok_or_else(|| Errno::ADDRNOTAVAIL.into())
}

fn get_unspecified_host(address: SocketAddr) -> IpAddr {
    match address {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    }
}

/// The backend's address, and the local one.
fn get_addresses(socket: &Socket) -> Option<(SocketAddr, SocketAddr)> {
    Some((
        socket.peer_addr().ok()?.as_socket()?,
        socket.local_addr().ok()?.as_socket()?,
    ))
}

fn get_port_pair(socket: &Socket) -> Option<PortPair> {
    get_addresses(socket).map(|(backend, local_address)| PortPair {
        backend_port: backend.port(),
        local_address,
    })
}

impl Backend for SocketBackend {
    type Stream = BackendSocket;
    type DatagramSocket = BackendSocket;

    fn connect_stream(&mut self, id: SocketId, address: SocketAddr) -> io::Result<BackendSocket> {
        self.connect(id, address)
    }

    fn connect_datagram_socket(
        &mut self,
        id: SocketId,
        address: SocketAddr,
    ) -> io::Result<BackendSocket> {
        self.connect(id, address)
    }
}

impl AsFd for BackendSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// The other process of a handover can still have a copy, so closing alone may do nothing.
impl Drop for BackendSocket {
    fn drop(&mut self) {
        self.registry.epoll.remove(&self.socket);
        if self.resets_on_drop && self.registry.is_owner.get() {
            // It fails only on a connection that has ended.
            let _ = rustix::net::connect_unspec(&self.socket);
        }
        if let Some(held) = &self.held_port {
            let reuse_time = read_clock() + held.reuse_delay;
            (self.registry.stream_ports).release(held.backend, held.port, reuse_time);
        }
        self.registry.budget.remove_socket();
        let id = self.registry.socket_ids.borrow_mut().remove(self.token);
        if id.channel.is_none()
            && let Some(pair) = get_port_pair(&self.socket)
        {
            let is_owner = self.registry.is_owner.get();
            (self.registry.quarantine).release(read_clock(), pair, is_owner);
        }
    }
}

impl Read for BackendSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self.socket).read(buffer)
    }
}

impl Write for BackendSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self.socket).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl BackendStream for BackendSocket {
    fn complete_connect(&mut self) -> Option<io::Error> {
        let keepalive = TcpKeepalive::new()
            .with_time(KEEPALIVE_INTERVAL)
            .with_interval(KEEPALIVE_INTERVAL);
        // The connect timeout must not apply to a backend that only stops reading.
        let result = (self.socket.set_tcp_user_timeout(None))
            .and_then(|()| self.socket.set_tcp_keepalive(&keepalive))
            .and_then(|()| self.socket.take_error());
        (result.unwrap_or_else(Some)).inspect(|error| self.registry.record_socket_failure(error))
    }

    fn finish(&mut self) {
        // It fails only on a connection that has ended, which the next read reports.
        let _ = self.socket.shutdown(Shutdown::Write);
    }

    fn take_error(&mut self) -> Option<io::Error> {
        self.socket.take_error().unwrap_or_else(Some)
    }

    fn count_unacknowledged_bytes(&self) -> usize {
        // It fails only on a listener.
        count_unacknowledged_bytes(&self.socket).unwrap_or(0)
    }

    fn count_unread_bytes(&self) -> Option<usize> {
        let (backend, local) = get_addresses(&self.socket)?;
        count_queued_bytes(backend, local)
    }

    fn close(mut self) {
        self.resets_on_drop = false;
        // The socket has a peer until the backend's FIN, and a new connection from its port would reset it.
        if let Some((backend, local_address)) = get_addresses(&self.socket) {
            self.held_port = Some(HeldPort {
                backend,
                port: local_address.port(),
                reuse_delay: ORPHAN_REUSE_DELAY,
            });
        }
        // If this fails the backend sees a reset, which is the safe side.
        let _ = self.socket.set_linger(None);
    }
}

impl BackendSocket {
    pub fn share_socket(&self) -> Arc<Socket> {
        self.socket.clone()
    }

    /// Counts the datagrams that the kernel has dropped since the last call.
    fn record_overflow(&mut self) {
        let total = count_receive_drops(&self.socket).unwrap_or(self.overflow_count);
        let count = total.saturating_sub(std::mem::replace(&mut self.overflow_count, total));
        (self.registry).record_drops(DropReason::BackendOverflow, count as usize);
        if count > 0 && self.registry.failures.borrow_mut().is_warning_due() {
            tracing::warn!(
                count,
                "a backend's burst overflowed its UDP socket; check net.core.rmem_max and the connector's load"
            );
        }
    }
}

impl BackendDatagramSocket for BackendSocket {
    fn send(&mut self, header: &[u8], payload: &[u8]) {
        let parts = [IoSlice::new(header), IoSlice::new(payload)];
        if let Err(error) = self.socket.send_vectored(&parts) {
            // This error belongs to an earlier datagram, which met a closed port.
            let is_earlier = error.kind() == ErrorKind::ConnectionRefused;
            let has_failed_again = is_earlier && self.socket.send_vectored(&parts).is_err();
            let count = 1 + usize::from(has_failed_again);
            self.registry.record_drops(DropReason::BackendError, count);
        }
    }

    fn receive(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let result = (&*self.socket).read(buffer);
        if (result.as_ref()).is_err_and(|error| error.kind() != ErrorKind::WouldBlock) {
            self.registry.record_drops(DropReason::BackendError, 1);
        }
        self.burst_count += u32::from(result.is_ok());
        // A socket that never empties is checked too.
        if (result.is_err() || self.burst_count == 1024)
            && std::mem::take(&mut self.burst_count) >= MIN_OVERFLOW_COUNT
        {
            self.record_overflow();
        }
        result.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;
    use crate::connector::spare_ports::read_port_ranges;

    fn quarantine_ports(backend_port: u16, ports: RangeInclusive<u16>) -> Registry {
        let budget = Arc::new(DescriptorBudget::new(1));
        let registry = Registry::new(
            Epoll::new().unwrap(),
            budget,
            Arc::default(),
            Arc::default(),
        );
        for port in ports {
            let pair = PortPair {
                backend_port,
                local_address: (Ipv4Addr::LOCALHOST, port).into(),
            };
            registry.quarantine.insert(read_clock(), pair);
        }
        registry
    }

    #[test]
    fn port_of_an_adopted_stream_is_not_tried_until_the_stream_closes() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        // The kernel's choice always fails, so the secondary ports are tried from the highest.
        let connect = |ports: &StreamPorts, now, tried_ports: &mut Vec<u16>| {
            let result = ports.connect_socket(now, address, |port| {
                let port = port.ok_or(Errno::ADDRNOTAVAIL)?;
                tried_ports.push(port);
                Ok((connect_tcp_socket(address, Some(port))?, port))
            });
            result.unwrap()
        };
        let (socket, port) = connect(&StreamPorts::default(), read_clock(), &mut Vec::new());
        let _accepted = listener.accept().unwrap();
        let backend = SocketBackend(Rc::new(quarantine_ports(address.port(), 1..=1)));
        let id = SocketId {
            key: quic_handoff_application::ConnectionKey::from_bits(1),
            channel: Some(0),
        };
        let adopted = backend.adopt(id, socket).unwrap();
        let (ports, mut tried_ports) = (&backend.0.stream_ports, Vec::new());
        connect(ports, read_clock(), &mut tried_ports);
        assert!(!tried_ports.contains(&port.unwrap()), "{tried_ports:?}");

        drop(adopted);
        let mut is_tried = false;
        let _ = ports.connect_socket::<()>(read_clock() + REUSE_DELAY, address, |other| {
            is_tried |= other == port;
            Err(Errno::ADDRNOTAVAIL.into())
        });
        assert!(is_tried);
    }

    /// The unspecified address leads to this machine, and counts as any other than loopback.
    #[test]
    fn client_of_another_machines_backend_gets_a_port_after_a_mass_reconnection() {
        let address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 9));
        let ephemeral_ports = read_port_ranges("ip_local_port_range").unwrap().remove(0);
        let registry = quarantine_ports(address.port(), ephemeral_ports.clone());
        let sockets = [(); 10].map(|()| {
            open_udp_socket(address, &registry).expect("every ephemeral port is in quarantine")
        });
        for socket in &sockets {
            let port = get_port_pair(socket).unwrap().local_address.port();
            assert!(!ephemeral_ports.contains(&port));
        }
    }

    #[test]
    fn clients_get_other_loopback_addresses_while_every_port_is_in_quarantine() {
        let backend = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = backend.local_addr().unwrap();
        let registry = quarantine_ports(address.port(), 1..=u16::MAX);
        let socket = std::net::UdpSocket::from(open_udp_socket(address, &registry).unwrap());
        socket.send(b"request").unwrap();
        let (_, sender) = backend.recv_from(&mut [0; 10]).unwrap();
        assert_ne!(sender.ip(), Ipv4Addr::LOCALHOST);
        backend.send_to(b"reply", sender).unwrap();
        socket.set_nonblocking(false).unwrap();
        assert_eq!(socket.recv(&mut [0; 10]).unwrap(), 5);
    }
}
