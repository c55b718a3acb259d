//! Reads the current properties of an Ethernet device. The periodic queries take no routing lock.

use std::ffi::CStr;
use std::os::fd::AsRawFd;
use std::{io, mem};

use libc::c_int;
use socket2::{Domain, Socket, Type};

use crate::system::check_result;

pub(super) struct Device {
    pub(super) name: String,
    pub(super) index: u32,
    pub(super) mac: [u8; 6],
    pub(super) mtu: usize,
    pub(super) is_up: bool,
}

impl Device {
    pub(super) fn query_by_index(index: u32) -> io::Result<Self> {
        let mut buffer = [0; libc::IFNAMSIZ];
        // SAFETY: the buffer has the required length, and the call terminates the name in it.
        let name = unsafe {
            if libc::if_indextoname(index, buffer.as_mut_ptr()).is_null() {
                return Err(io::Error::last_os_error());
            }
            CStr::from_ptr(buffer.as_ptr())
        };
        Self::query(&name.to_string_lossy())
    }

    /// The transmit queues in use, as `ethtool -l` shows them, if the driver reports them.
    /// Unlike the other queries, it takes the routing lock.
    pub(super) fn count_transmit_queues(&self) -> Option<u32> {
        const ETHTOOL_GCHANNELS: u32 = 0x3c;
        let socket = Socket::new(Domain::UNIX, Type::DGRAM, None).ok()?;
        // `struct ethtool_channels`: the command, four maxima, and the four current counts.
        let mut channels = [0; 9];
        channels[0] = ETHTOOL_GCHANNELS;
        let mut request = create_request(&self.name);
        request.ifr_ifru.ifru_data = channels.as_mut_ptr().cast();
        // SAFETY: the request has a terminated name, and points to a whole `ethtool_channels`.
        check_result(unsafe {
            libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request)
        })
        .ok()?;
        let [.., transmit_count, _, combined_count] = channels;
        Some(transmit_count + combined_count).filter(|&count| count > 0)
    }

    pub(super) fn query(name: &str) -> io::Result<Self> {
        if name.len() >= libc::IFNAMSIZ || name.contains('\0') {
            return Err(io::Error::from_raw_os_error(libc::ENODEV));
        }
        let socket = Socket::new(Domain::UNIX, Type::DGRAM, None)?;
        let mut request = create_request(name);
        // SAFETY: each call gets a whole request with a terminated name, and the variant that is
        // read is the one that the call wrote.
        unsafe {
            let mut query = |operation: libc::c_ulong| {
                check_result(libc::ioctl(
                    socket.as_raw_fd(),
                    operation as _,
                    &raw mut request,
                ))
                .map(|_| request.ifr_ifru)
            };
            let address = query(libc::SIOCGIFHWADDR)?.ifru_hwaddr;
            if address.sa_family != libc::ARPHRD_ETHER {
                return Err(io::Error::other("it is not an Ethernet device"));
            }
            Ok(Self {
                name: name.to_owned(),
                is_up: c_int::from(query(libc::SIOCGIFFLAGS)?.ifru_flags) & libc::IFF_UP != 0,
                index: query(libc::SIOCGIFINDEX)?.ifru_ifindex as u32,
                mac: std::array::from_fn(|index| address.sa_data[index] as u8),
                mtu: query(libc::SIOCGIFMTU)?.ifru_mtu as usize,
            })
        }
    }
}

/// `name` must be shorter than `IFNAMSIZ`.
fn create_request(name: &str) -> libc::ifreq {
    // SAFETY: zero is valid for every field.
    let mut request: libc::ifreq = unsafe { mem::zeroed() };
    (request.ifr_name.iter_mut().zip(name.bytes())).for_each(|(slot, byte)| *slot = byte as _);
    request
}
