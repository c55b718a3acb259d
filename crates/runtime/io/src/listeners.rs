//! Finds out who has a TCP address.

use std::io;
use std::net::{IpAddr, SocketAddr};

use crate::bind_listener;

/// The state of a listening socket in `/proc/net/tcp`.
const LISTEN_STATE: &str = "0A";

/// Checks that `address` can be bound once a process has exited. `is_released` says whether that
/// process has the listener with the given address.
pub fn check_listener_address(
    address: SocketAddr,
    is_released: impl Fn(SocketAddr) -> bool,
) -> io::Result<()> {
    match bind_listener(address) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => {
            let mut listeners = list_listeners();
            listeners.retain(|&it| have_overlap(it, address));
            let listener = match listeners[..] {
                [] => Some(address),
                [listener] => Some(listener),
                // Listeners that exist beside one on `address` do not conflict with it.
                _ => listeners.contains(&address).then_some(address),
            };
            listener.is_some_and(is_released).then_some(()).ok_or(error)
        }
        result => result.map(drop),
    }
}

/// Whether TCP listeners on the two addresses exclude each other.
pub fn have_overlap(address: SocketAddr, other: SocketAddr) -> bool {
    is_covered(address, other) || is_covered(other, address)
}

/// Whether a listener on `other` gets the connections to `address`.
fn is_covered(address: SocketAddr, other: SocketAddr) -> bool {
    let (ip, other_ip) = (address.ip().to_canonical(), other.ip().to_canonical());
    address.port() == other.port()
        && (ip == other_ip || other_ip.is_unspecified() && (ip.is_ipv4() || other_ip.is_ipv6()))
}

/// The listeners of this network namespace. A kernel without IPv6 has no second table.
fn list_listeners() -> Vec<SocketAddr> {
    let tables = ["/proc/self/net/tcp", "/proc/self/net/tcp6"].map(std::fs::read_to_string);
    let lines = tables.iter().flatten().flat_map(|table| table.lines());
    lines.filter_map(parse_listener).collect()
}

/// An IP address is a series of 32-bit words in the host's byte order.
fn parse_listener(line: &str) -> Option<SocketAddr> {
    let mut fields = line.split_whitespace();
    let (ip, port) = fields.nth(1)?.split_once(':')?;
    fields.nth(1).filter(|&state| state == LISTEN_STATE)?;
    let mut bytes = Vec::new();
    for start in (0..ip.len()).step_by(8) {
        bytes.extend(
            u32::from_str_radix(ip.get(start..start + 8)?, 16)
                .ok()?
                .to_ne_bytes(),
        );
    }
    let ip = match <[u8; 4]>::try_from(bytes) {
        Ok(bytes) => IpAddr::from(bytes),
        Err(bytes) => IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?),
    };
    Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Socket, Type};

    use super::*;

    /// While the socket is open, the kernel gives its port to no other process, on any IP address.
    /// It does not listen, so a listener can bind that port explicitly.
    fn reserve_port() -> (Socket, u16) {
        let bind = |text: &str| {
            let address: SocketAddr = text.parse().unwrap();
            let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
            if address.is_ipv6() {
                socket.set_only_v6(false)?;
            }
            socket.set_reuse_address(true)?;
            socket.bind(&address.into()).map(|()| socket)
        };
        let socket = bind("[::]:0").or_else(|_| bind("0.0.0.0:0")).unwrap();
        let port = socket.local_addr().unwrap().as_socket().unwrap().port();
        (socket, port)
    }

    #[test]
    fn address_is_usable_only_if_its_listener_is_released() {
        for text in ["127.0.0.1", "0.0.0.0", "[::1]", "[::]"] {
            let (_reservation, port) = reserve_port();
            let listener = match bind_listener(format!("{text}:{port}").parse().unwrap()) {
                // The machine has no IPv6.
                Err(_) if text.starts_with('[') => continue,
                result => result.unwrap(),
            };
            let address = listener.local_addr().unwrap();
            // A read of the table can skip an entry while other listeners open and close.
            assert!(
                (0..3).any(|_| list_listeners().contains(&address)),
                "{address}"
            );
            check_listener_address(address, |it| it == address).unwrap();
            check_listener_address(address, |_| false).unwrap_err();
        }
    }
}
