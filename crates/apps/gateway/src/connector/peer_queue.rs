//! Asks the kernel how much a backend on this machine has not read, with
//! [sock_diag](https://man7.org/linux/man-pages/man7/sock_diag.7.html).

use std::net::SocketAddr;

use bytes::BufMut;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
/// Of `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_SIZE: u32 = 72;
/// In the answer: `nlmsg_type`, `idiag_state` and `idiag_rqueue`.
const TYPE_OFFSET: usize = 4;
const STATE_OFFSET: usize = 17;
const QUEUE_OFFSET: usize = 72;
const TCP_LISTEN: u8 = 10;

/// The bytes in the receive queue of the socket at `backend` that is connected to `local`. A FIN
/// counts as one. It is `None` if that socket is not in this network namespace.
pub(super) fn count_queued_bytes(backend: SocketAddr, local: SocketAddr) -> Option<usize> {
    let family = match backend {
        SocketAddr::V4(_) => AddressFamily::INET,
        SocketAddr::V6(_) => AddressFamily::INET6,
    };
    let mut request = Vec::new();
    request.put_u32_ne(REQUEST_SIZE);
    request.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    request.put_u16_ne(NLM_F_REQUEST);
    // The sequence number and the port ID.
    request.put_u64(0);
    request.put_slice(&[family.as_raw() as u8, IPPROTO_TCP, 0, 0]);
    // Any state.
    request.put_u32(u32::MAX);
    request.put_u16(backend.port());
    request.put_u16(local.port());
    for address in [backend, local] {
        match address {
            SocketAddr::V4(address) => request.put_u128(u128::from(address.ip().to_bits()) << 96),
            SocketAddr::V6(address) => request.put_u128(address.ip().to_bits()),
        }
    }
    // Any interface, and no cookie.
    request.put_u32(0);
    request.put_u64(u64::MAX);

    let (kind, flags) = (SocketType::DGRAM, SocketFlags::CLOEXEC);
    let socket = rustix::net::socket_with(
        AddressFamily::NETLINK,
        kind,
        flags,
        Some(netlink::SOCK_DIAG),
    )
    .ok()?;
    rustix::net::send(&socket, &request, SendFlags::empty()).ok()?;
    let mut answer = [0; 1024];
    rustix::net::recv(&socket, &mut answer, RecvFlags::DONTWAIT).ok()?;
    let message_type = u16::from_ne_bytes(*answer[TYPE_OFFSET..].first_chunk()?);
    let count = u32::from_ne_bytes(*answer[QUEUE_OFFSET..].first_chunk()?);
    // Without such a connection, the kernel finds a listener on that port.
    (message_type == SOCK_DIAG_BY_FAMILY && answer[STATE_OFFSET] != TCP_LISTEN)
        .then_some(count as usize)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn queue_shrinks_as_the_backend_reads_and_a_listener_has_none() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let backend = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(backend).unwrap();
        let (mut socket, local) = listener.accept().unwrap();
        client.write_all(&[1; 100]).unwrap();
        socket.read_exact(&mut [0; 30]).unwrap();
        assert_eq!(count_queued_bytes(backend, local), Some(70));
        assert_eq!(
            count_queued_bytes(backend, ([192, 0, 2, 1], 1).into()),
            None
        );
    }
}
