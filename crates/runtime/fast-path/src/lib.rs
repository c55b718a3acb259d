//! The packet path that bypasses the kernel's IP and UDP layers, and with them its firewall.
//!
//! A BPF program on the interface decrypts each connection ID, and copies the packet to its worker's
//! ring or forwards it to its node. Replies leave through `AF_XDP`. The ordinary sockets stay open,
//! and carry whatever this path declines (`journal/fast-path.md`).

mod aes;
mod assembler;
mod bpf;
mod egress_deadline;
mod forwarding;
mod netlink;
mod next_hop;
mod program;
mod receiver;
mod reply_interface;
mod sender;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::Duration;
use std::{fmt, io};

use quic_handoff_io::XdpSender;
use quic_handoff_routing::IdKeyring;
use zeroize::Zeroizing;

pub use egress_deadline::EgressDeadline;
pub use forwarding::{ForwardingTable, RecentForwarders};
pub use program::Steering;
pub use receiver::FastReceiver;
pub use reply_interface::ReplyRoute;
pub use sender::FastSender;

use bpf::{BpfArray, BpfCounters, BpfRing, Hook, attach_program, load_program};
use netlink::{Interface, MacAddress, Netlink};
use next_hop::{NextHops, Resolver};
use program::{ACTIVE_WORKERS_OFFSET, KEY_LENGTH, KEYS_OFFSET, Maps};
use sender::Gateway;

/// About 16,000 small packets. The service socket takes what does not fit.
const RING_CAPACITY: usize = 2 << 20;
const QUEUE_RETRY_DELAY: Duration = Duration::from_millis(200);
/// Addresses for documentation, which only a default route matches. Nothing is sent to them.
const REMOTE_ADDRESSES: (Ipv4Addr, Ipv6Addr) = (
    Ipv4Addr::new(198, 51, 100, 254),
    Ipv6Addr::new(0x3fff, 0, 0, 0, 0, 0, 0, 1),
);

/// The parameters of [`FastPath::start`].
pub struct FastPathOptions<'a> {
    /// The interface's name. `None` selects the one that has the service address, or else that of the
    /// default route, or else that of `site_ip`.
    pub interface: Option<&'a str>,
    /// The member's address within the site.
    pub site_ip: IpAddr,
    /// The addresses that clients send to.
    pub service_addresses: &'a [SocketAddr],
    /// Whose packets the program takes.
    pub steering: Steering,
    /// The number of workers, at least 1.
    pub worker_count: u8,
    /// Whether replies may leave through `AF_XDP`, which bypasses an [`EgressDeadline`].
    pub allows_xdp: bool,
}

/// One worker's part of the fast path.
#[derive(Default)]
pub struct WorkerPath {
    /// Its client packets.
    pub receiver: Option<FastReceiver>,
    /// `None` if it sends no replies.
    pub sender: Option<FastSender>,
}

/// A process's program and maps. Dropping it, or the end of the process, detaches the program.
pub struct FastPath {
    interface_name: String,
    mac: MacAddress,
    worker_count: u8,
    sender_count: Arc<AtomicUsize>,
    active_count: AtomicUsize,
    maps: Maps,
    /// A copy of the value of `maps.state`.
    state: Mutex<Zeroizing<Vec<u8>>>,
    resolver: Resolver,
    _link: OwnedFd,
}

impl FastPath {
    /// Attaches the program, and returns each worker's part.
    pub fn start(
        options: &FastPathOptions<'_>,
        keyring: &IdKeyring,
    ) -> io::Result<(Self, Vec<WorkerPath>)> {
        let (fast_path, paths) = Self::attach(options).map_err(|error| {
            let message = format!(
                "cannot start fast_path: {error}. It needs Linux 6.6 and the capabilities CAP_BPF, \
                 CAP_PERFMON, CAP_NET_ADMIN and CAP_NET_RAW; set fast_path.enabled to false to use sockets"
            );
            io::Error::new(error.kind(), message)
        })?;
        fast_path.set_keyring(keyring);
        Ok((fast_path, paths))
    }

    /// Makes the program decode the IDs of `keyring` that have the `encrypted` format.
    pub fn set_keyring(&self, keyring: &IdKeyring) {
        self.update_state(|state| {
            state[KEYS_OFFSET..].fill(0);
            for (first_octet, key) in keyring.list_single_block_keys() {
                let entry = &mut state[KEYS_OFFSET + usize::from(first_octet >> 5) * KEY_LENGTH..];
                entry[0] = first_octet;
                entry[8..KEY_LENGTH].copy_from_slice(&*aes::expand_key(key));
            }
        })
    }

    /// Makes a router's program use only its first `count` workers. With 0 it takes no packet.
    pub fn set_active_worker_count(&self, count: u8) {
        if self.active_count.swap(count.into(), Ordering::Relaxed) != count.into() {
            self.update_state(|state| state[ACTIVE_WORKERS_OFFSET] = count);
        }
    }

    /// The packets that the program has forwarded to nodes, without those of trials.
    pub fn count_forwarded_packets(&self) -> u64 {
        self.maps.counters.read_total(0).unwrap_or(0)
    }

    fn update_state(&self, update: impl FnOnce(&mut [u8])) {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        update(&mut state);
        if let Err(error) = self.maps.state.set_value(0, &state) {
            tracing::warn!(%error, "cannot update the fast path, so more packets take the sockets");
        }
    }

    fn attach(options: &FastPathOptions<'_>) -> io::Result<(Self, Vec<WorkerPath>)> {
        let interface = find_interface(options)?;
        let mac = interface.mac.ok_or_else(|| {
            io::Error::other(format!(
                "interface {:?} is not an Ethernet device",
                interface.name
            ))
        })?;
        let rings = (0..options.worker_count)
            .map(|_| BpfRing::new(RING_CAPACITY))
            .collect::<io::Result<Vec<_>>>()?;
        let target_count = match options.steering {
            Steering::Router { is_direct: true } => 1 << u16::BITS,
            _ => 1,
        };
        let maps = Maps {
            state: BpfArray::new(1, program::STATE_LENGTH as u32)?,
            rings: BpfArray::from_rings(&rings)?,
            targets: BpfArray::new(target_count, program::TARGET_LENGTH as u32)?,
            counters: BpfCounters::new(1)?,
        };
        let mut state = Zeroizing::new(aes::build_tables());
        state.resize(program::STATE_LENGTH, 0);
        let active_count = u8::from(matches!(options.steering, Steering::Node(_)));
        state[ACTIVE_WORKERS_OFFSET] = active_count;
        maps.state.set_value(0, &state)?;
        let resolver = Resolver::start(interface.index, options.service_addresses.to_vec())?;
        let sender_count = Arc::default();
        let mut senders = open_senders(&interface, options, &resolver, &sender_count)?.into_iter();
        let program = program::generate_program(options.steering, options.service_addresses, &maps);
        let fast_path = Self {
            _link: attach_program(&load_program(&program)?, interface.index, Hook::Ingress)?,
            interface_name: interface.name,
            mac,
            worker_count: options.worker_count,
            sender_count,
            active_count: AtomicUsize::new(active_count.into()),
            maps,
            state: Mutex::new(state),
            resolver,
        };
        tracing::info!(data_path = %fast_path, "client packets bypass the firewall and the qdisc");
        let create_path = |ring| WorkerPath {
            receiver: Some(FastReceiver::new(ring)),
            sender: senders.next(),
        };
        Ok((fast_path, rings.into_iter().map(create_path).collect()))
    }
}

impl fmt::Display for FastPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "fast path on {}, {} of {} workers send through AF_XDP",
            self.interface_name,
            self.sender_count.load(Ordering::Relaxed),
            self.worker_count
        )
    }
}

/// An address of the family of `ip` that stands for any client.
fn get_remote_address(ip: IpAddr) -> IpAddr {
    match ip {
        IpAddr::V4(_) => REMOTE_ADDRESSES.0.into(),
        IpAddr::V6(_) => REMOTE_ADDRESSES.1.into(),
    }
}

fn find_interface(options: &FastPathOptions<'_>) -> io::Result<Interface> {
    let mut netlink = Netlink::connect()?;
    let interfaces = netlink.list_interfaces()?;
    let service_ip = options.service_addresses[0].ip();
    let found = if let Some(name) = options.interface {
        interfaces.iter().find(|it| it.name == name)
    } else {
        let remote_ip = get_remote_address(service_ip);
        let candidates = [
            netlink.find_address(service_ip)?,
            (netlink.get_route(None, remote_ip)).map(|route| route.interface_index),
            netlink.find_address(options.site_ip)?,
        ];
        let mut candidates = (candidates.into_iter().flatten())
            .filter_map(|index| interfaces.iter().find(|it| it.index == index));
        let is_loopback_site = service_ip.is_loopback();
        (candidates.find(|it| it.is_loopback == is_loopback_site)).or_else(|| {
            interfaces
                .iter()
                .find(|it| it.is_loopback && is_loopback_site)
        })
    };
    found.cloned().ok_or_else(|| {
        let names: Vec<_> = interfaces.iter().map(|it| &it.name).collect();
        let value = options.interface.unwrap_or("not set");
        io::Error::other(format!(
            "fast_path.interface is {value}, but must be one of {names:?}"
        ))
    })
}

/// One sender for each worker that sends replies. A thread waits for the queues that are busy.
fn open_senders(
    interface: &Interface,
    options: &FastPathOptions<'_>,
    resolver: &Resolver,
    open_count: &Arc<AtomicUsize>,
) -> io::Result<Vec<FastSender>> {
    if interface.is_loopback
        || !options.allows_xdp
        || options.steering == (Steering::Router { is_direct: true })
    {
        return Ok(Vec::new());
    }
    let (mut waiting, receivers): (Vec<_>, Vec<_>) = (0..u32::from(options.worker_count))
        .map(|index| {
            let (sender, receiver) = mpsc::channel();
            ((index, sender), receiver)
        })
        .unzip();
    let (name, weak_count) = (interface.name.clone(), Arc::downgrade(open_count));
    // Returns whether any queue is still busy.
    let mut open_queues = move || {
        let Some(open_count) = weak_count.upgrade() else {
            return false;
        };
        waiting.retain(|(index, sender)| match XdpSender::try_open(&name, *index) {
            Ok(socket) => {
                open_count.fetch_add(sender.send(socket).is_ok().into(), Ordering::Relaxed);
                false
            }
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => true,
            Err(error) => {
                tracing::warn!(%error, "worker {index} sends through sockets");
                false
            }
        });
        !waiting.is_empty()
    };
    if open_queues() {
        std::thread::Builder::new()
            .name("xdp-queues".into())
            .spawn(move || {
                while open_queues() {
                    std::thread::sleep(QUEUE_RETRY_DELAY);
                }
            })?;
    }
    let create_sender = |socket| {
        let gateway = Gateway::Resolved(NextHops::new(resolver.clone()));
        FastSender::new(socket, gateway, open_count.clone())
    };
    Ok(receivers.into_iter().map(create_sender).collect())
}
