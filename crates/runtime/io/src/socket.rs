use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::{Once, OnceLock};

use libc::c_int;
use socket2::{Domain, Protocol, Socket, Type};

use crate::open_with_reserve;
use crate::system::{MessageFields, RawAddress, check_result, explain_error, set_socket_option};

/// An interface index that no interface has.
const UNUSED_INTERFACE_INDEX: c_int = c_int::MAX;

/// How [`UdpSocket::bind`] configures a socket.
#[derive(Clone, Copy, Debug)]
pub struct SocketOptions {
    /// Lets several sockets share the address (`SO_REUSEPORT`).
    pub reuse_port: bool,
    /// Accepts GSO batches of datagrams in one message (`UDP_GRO`). The socket must then be read with
    /// slots of [`ReceiveBatch::MAX_SLOT_SIZE`](crate::ReceiveBatch::MAX_SLOT_SIZE) bytes.
    pub receive_offload: bool,
    /// Sets the Don't Fragment bit, as QUIC requires of packets to clients
    /// ([RFC 9000 §14](https://www.rfc-editor.org/rfc/rfc9000#section-14)).
    pub dont_fragment: bool,
    /// Leaves all incoming datagrams to the other sockets that share the address.
    pub is_send_only: bool,
    /// Sets [`Datagram::receive_time`](crate::Datagram::receive_time) (`SO_TIMESTAMP`).
    pub receive_timestamps: bool,
    /// The receive buffer size in bytes, or 0 for the system's default.
    pub receive_buffer_size: usize,
    /// The send buffer size in bytes, or 0 for the system's default.
    pub send_buffer_size: usize,
}

impl Default for SocketOptions {
    fn default() -> Self {
        Self {
            reuse_port: false,
            receive_offload: true,
            dont_fragment: false,
            is_send_only: false,
            receive_timestamps: false,
            receive_buffer_size: 16 << 20,
            send_buffer_size: 4 << 20,
        }
    }
}

/// A non-blocking UDP socket of one address family, which reports ECN codepoints.
#[derive(Debug)]
pub struct UdpSocket {
    socket: std::net::UdpSocket,
    local_address: SocketAddr,
    options: SocketOptions,
    /// Sends in place of `socket` after [`Self::stop_receiving`].
    sender: OnceLock<std::net::UdpSocket>,
}

impl UdpSocket {
    /// Binds a socket to `address`. Logs one warning for the process if the system caps a buffer.
    pub fn bind(address: SocketAddr, options: &SocketOptions) -> io::Result<Self> {
        let result = if options.is_send_only {
            Self::create_send_only(address, options)
        } else {
            Self::create(address, options, false)
        };
        result.map_err(|error| explain_error(format_args!("bind UDP address {address}"), error))
    }

    /// Opens a further socket for the port of `address`. It receives nothing, because it is bound to
    /// an address that no packet has, so it adds nothing to the kernel's socket lookups. Its
    /// [`SendQueue`](crate::SendQueue) must set the source address.
    pub fn bind_sender(address: SocketAddr, options: &SocketOptions) -> io::Result<Self> {
        Self::create_sender(address, options).map_err(|error| {
            explain_error(format_args!("open another UDP socket for {address}"), error)
        })
    }

    /// It never has `address` itself, where it would take datagrams from the other sockets.
    fn create_send_only(address: SocketAddr, options: &SocketOptions) -> io::Result<Self> {
        let mut local_address = address;
        local_address.set_port(0);
        // This fails unless the machine has the IP address.
        std::net::UdpSocket::bind(local_address)?;
        let sender = Self::create_sender(address, options)?;
        local_address.set_port(sender.local_address.port());
        Ok(Self {
            local_address,
            options: *options,
            ..sender
        })
    }

    fn create_sender(address: SocketAddr, options: &SocketOptions) -> io::Result<Self> {
        // The dummy address of RFC 7600, and the discard prefix of RFC 6666.
        let unused_ip: IpAddr = match address {
            SocketAddr::V4(_) => Ipv4Addr::new(192, 0, 0, 8).into(),
            SocketAddr::V6(_) => Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 8).into(),
        };
        let options = SocketOptions {
            reuse_port: true,
            is_send_only: false,
            receive_buffer_size: 0,
            ..*options
        };
        Self::create((unused_ip, address.port()).into(), &options, true)
    }

    fn create(address: SocketAddr, options: &SocketOptions, is_nonlocal: bool) -> io::Result<Self> {
        let socket = Socket::new(
            Domain::for_address(address),
            Type::DGRAM.nonblocking(),
            Some(Protocol::UDP),
        )?;
        let set_option =
            |level, name, value: c_int| set_socket_option(socket.as_raw_fd(), level, name, value);
        if address.is_ipv4() {
            socket.set_recv_tos_v4(true)?;
            let mode = if options.dont_fragment {
                libc::IP_PMTUDISC_PROBE
            } else {
                libc::IP_PMTUDISC_DONT
            };
            set_option(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, mode)?;
        } else {
            socket.set_only_v6(true)?;
            socket.set_recv_tclass_v6(true)?;
            if options.dont_fragment {
                set_option(
                    libc::IPPROTO_IPV6,
                    libc::IPV6_MTU_DISCOVER,
                    libc::IPV6_PMTUDISC_PROBE,
                )?;
                set_option(libc::IPPROTO_IPV6, libc::IPV6_DONTFRAG, 1)?;
            }
        }
        if is_nonlocal {
            set_option(libc::IPPROTO_IP, libc::IP_FREEBIND, 1)?;
        }
        if options.reuse_port {
            socket.set_reuse_port(true)?;
        }
        if options.receive_offload {
            // A kernel without GRO delivers single datagrams, which is slower and as correct.
            let _ = set_option(libc::SOL_UDP, libc::UDP_GRO, 1);
        }
        if options.receive_timestamps {
            set_option(libc::SOL_SOCKET, libc::SO_TIMESTAMP, 1)?;
        }
        set_buffer_sizes(&socket, options)?;
        socket.bind(&address.into())?;
        let socket = std::net::UdpSocket::from(socket);
        Ok(Self {
            local_address: socket.local_addr()?,
            socket,
            options: *options,
            sender: OnceLock::new(),
        })
    }

    /// Ends the socket's share of the datagrams for its address. Those that it already has can
    /// still be read. This is final. The socket can still send.
    pub fn stop_receiving(&self) -> io::Result<()> {
        if self.options.is_send_only || self.sender.get().is_some() {
            return Ok(());
        }
        // A socket on an unused interface receives nothing, and later binds ignore it. A connected
        // socket is only the fallback: recent kernels remove it from its `SO_REUSEPORT` group, and
        // the next socket to bind forms a second group with it, which takes all the traffic.
        open_with_reserve(|| Self::create_sender(self.local_address, &self.options))
            .and_then(|sender| {
                self.sender.get_or_init(|| sender.socket);
                set_socket_option(
                    self.socket.as_raw_fd(),
                    libc::SOL_SOCKET,
                    libc::SO_BINDTOIFINDEX,
                    UNUSED_INTERFACE_INDEX,
                )
            })
            .or_else(|_| self.socket.connect(self.local_address))
    }

    /// The descriptor that sends, and the source address if each message must name it.
    #[inline]
    pub(crate) fn get_sender(&self) -> (BorrowedFd<'_>, Option<IpAddr>) {
        let source = self.local_address.ip();
        match self.sender.get() {
            Some(sender) => (sender.as_fd(), Some(source)),
            None => (
                self.socket.as_fd(),
                self.options.is_send_only.then_some(source),
            ),
        }
    }

    /// The bound address, with the port that the system chose if it was 0.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Sends one datagram at once, without a queue.
    pub fn send_to(&self, payload: &[u8], destination: SocketAddr) -> io::Result<()> {
        let (sender, source) = self.get_sender();
        let address = RawAddress::encode(destination);
        let mut fields = MessageFields::new(address, payload.as_ptr().cast_mut(), payload.len());
        let header = fields.build_header_with_source(0, source).msg_hdr;
        // SAFETY: the header points into `fields` and `payload`, which the kernel only reads.
        check_result(unsafe { libc::sendmsg(sender.as_raw_fd(), &header, 0) } as c_int).map(drop)
    }

    /// The memory, in bytes, of sent datagrams that are still in the kernel (`SIOCOUTQ`).
    pub fn count_unsent_bytes(&self) -> io::Result<usize> {
        let mut total = 0;
        for socket in std::iter::once(&self.socket).chain(self.sender.get()) {
            let mut byte_count: c_int = 0;
            // SAFETY: this request writes one `c_int`. `SIOCOUTQ` is an alias of `TIOCOUTQ`.
            check_result(unsafe {
                libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut byte_count)
            })?;
            total += byte_count as usize;
        }
        Ok(total)
    }

    /// The values of `SO_COOKIE` by which a BPF program recognizes its datagrams. They change with
    /// [`Self::stop_receiving`].
    pub fn list_cookies(&self) -> io::Result<Vec<u64>> {
        let sockets = std::iter::once(&self.socket).chain(self.sender.get());
        sockets
            .map(|it| socket2::SockRef::from(it).cookie())
            .collect()
    }

    /// How many messages the kernel has dropped because the receive buffer was full.
    pub fn count_receive_drops(&self) -> io::Result<u64> {
        count_receive_drops(self)
    }
}

/// How many messages the kernel has dropped because the receive buffer of `socket` was full.
pub fn count_receive_drops(socket: impl AsFd) -> io::Result<u64> {
    let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut length = size_of_val(&values) as libc::socklen_t;
    // SAFETY: the pointer and the length describe `values`.
    check_result(unsafe {
        libc::getsockopt(
            socket.as_fd().as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            values.as_mut_ptr().cast(),
            &mut length,
        )
    })?;
    Ok(values[libc::SK_MEMINFO_DROPS as usize].into())
}

impl AsFd for UdpSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn set_buffer_sizes(socket: &Socket, options: &SocketOptions) -> io::Result<()> {
    static WARNINGS: [Once; 2] = [const { Once::new() }; 2];
    type Getter = fn(&Socket) -> io::Result<usize>;
    let buffers: [(_, _, _, Getter, _); 2] = [
        (
            options.receive_buffer_size,
            libc::SO_RCVBUFFORCE,
            libc::SO_RCVBUF,
            Socket::recv_buffer_size,
            "net.core.rmem_max",
        ),
        (
            options.send_buffer_size,
            libc::SO_SNDBUFFORCE,
            libc::SO_SNDBUF,
            Socket::send_buffer_size,
            "net.core.wmem_max",
        ),
    ];
    for ((size, privileged_option, option, get_size, sysctl), warning) in
        buffers.into_iter().zip(&WARNINGS)
    {
        if size == 0 {
            continue;
        }
        let value = c_int::try_from(size).unwrap_or(c_int::MAX);
        set_socket_option(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            privileged_option,
            value,
        )
        .or_else(|_| set_socket_option(socket.as_raw_fd(), libc::SOL_SOCKET, option, value))?;
        // The kernel doubles the value to allow for its own bookkeeping.
        let granted_size = get_size(socket)? / 2;
        if granted_size < size {
            warning.call_once(|| {
                tracing::warn!(
                    "{sysctl} caps a socket buffer at {granted_size} bytes instead of {size}, so \
                     bursts may be dropped; raise it with `sysctl -w {sysctl}={size}`"
                );
            });
        }
    }
    Ok(())
}
