//! Sends UDP datagrams through an `AF_XDP` socket, past the kernel's UDP, routing and qdisc layers.

mod device;
mod frame;
mod ring;
mod stall;

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, mem, ptr, slice, thread};

use libc::c_int;
use quic_handoff_types::Ecn;
use socket2::{Domain, Socket, Type};

use crate::read_clock;
use crate::system::{check_result, explain_error, set_socket_option};
use device::Device;
use frame::{ETHERNET_HEADER_LENGTH, MacAddresses, write_frame};
use ring::{Mapping, Ring};
use stall::StallDetector;

const FRAME_SIZE: usize = 2048;
/// Also the length of both rings, so neither can overflow.
const FRAME_COUNT: usize = 512;
/// The kernel releases a closed socket's queue and locked memory in the background, so a restart must wait for it.
const BIND_ATTEMPT_COUNT: usize = 100;
const BIND_RETRY_DELAY: Duration = Duration::from_millis(20);
const REOPEN_DELAY: Duration = Duration::from_millis(200);

/// A transmit-only `AF_XDP` socket in copy mode, which every driver supports. It needs
/// `CAP_NET_RAW` and no XDP program, and leaves received packets to the kernel.
pub struct XdpSender {
    transmit: Ring<libc::xdp_desc, FRAME_COUNT>,
    completion: Ring<u64, FRAME_COUNT>,
    socket: Socket,
    frames: Mapping,
    /// Offsets into `frames` that the kernel is not using.
    free_offsets: Vec<u64>,
    produced_count: u32,
    /// The generation of each frame's datagram, or `u64::MAX` if the frame is free.
    frame_generations: Box<[u64; FRAME_COUNT]>,
    generation: u64,
    mac_addresses: MacAddresses,
    max_frame_length: usize,
    device_index: u32,
    queue_index: u32,
    is_disabled: bool,
    /// Whether the device had no transmit queue with this index at a transmission.
    lacks_queue: bool,
    stall_detector: StallDetector,
}

impl XdpSender {
    /// Opens queue `queue_index` of the Ethernet device `interface`.
    pub fn open(interface: &str, queue_index: u32) -> io::Result<Self> {
        let mut result = Self::try_open(interface, queue_index);
        for _ in 1..BIND_ATTEMPT_COUNT {
            if let Err(io::ErrorKind::ResourceBusy | io::ErrorKind::QuotaExceeded) =
                result.as_ref().map_err(io::Error::kind)
            {
                thread::sleep(BIND_RETRY_DELAY);
                result = Self::try_open(interface, queue_index);
            }
        }
        result
    }

    /// Like [`open`](Self::open), but fails at once: with `ResourceBusy` if another socket has the
    /// queue, and with `QuotaExceeded` if the user's locked memory would exceed the limit.
    pub fn try_open(interface: &str, queue_index: u32) -> io::Result<Self> {
        Self::create(interface, queue_index).map_err(|mut error| {
            let requirement = match error.raw_os_error() {
                Some(libc::EPERM) => " (it needs CAP_NET_RAW)",
                Some(libc::EINVAL) => {
                    " (the device needs a transmit queue for each worker: see `ethtool -l`)"
                }
                Some(libc::ENOBUFS) => {
                    error = io::Error::new(io::ErrorKind::QuotaExceeded, error);
                    " (it locks 1 MiB for each worker: see `ulimit -l`)"
                }
                _ => "",
            };
            explain_error(
                format_args!("open AF_XDP on queue {queue_index} of {interface:?}{requirement}"),
                error,
            )
        })
    }

    /// Whether this process's limit of locked memory allows `queue_count` queues and nothing else.
    pub fn fits_memory_limit(queue_count: u32) -> bool {
        let mut limit = libc::rlimit {
            rlim_cur: 0,
            rlim_max: 0,
        };
        // SAFETY: the pointer is valid for the call. After a failure the limit stays 0.
        unsafe { libc::getrlimit(libc::RLIMIT_MEMLOCK, &mut limit) };
        limit.rlim_cur / (FRAME_COUNT * FRAME_SIZE) as libc::rlim_t >= queue_count.into()
    }

    /// Whether the device was down, had been removed, or took no frame from this queue any more.
    /// The socket then sends nothing more, not even the frames that it has queued.
    pub fn is_disabled(&self) -> bool {
        self.is_disabled
    }

    /// Closes the socket, and opens its queue again once the device is up and has it. Returns `None` if the
    /// device is gone or cannot tell when a missing queue returns, or once `is_needed` returns false.
    pub fn reopen(self, is_needed: impl Fn() -> bool) -> Option<Self> {
        let (device_index, queue_index) = (self.device_index, self.queue_index);
        let lacks_queue = self.lacks_queue;
        drop(self);
        while is_needed() {
            let device = Device::query_by_index(device_index).ok()?;
            if lacks_queue {
                device.count_transmit_queues()?;
            }
            if device.is_up
                && let Ok(sender) = Self::create(&device.name, queue_index)
            {
                return Some(sender);
            }
            thread::sleep(REOPEN_DELAY);
        }
        None
    }

    /// Uses the device's current MAC address and MTU for later datagrams.
    pub fn refresh_device(&mut self) {
        if let Ok(device) = Device::query_by_index(self.device_index) {
            self.set_device(&device);
        }
    }

    fn set_device(&mut self, device: &Device) {
        self.mac_addresses[6..].copy_from_slice(&device.mac);
        self.max_frame_length = FRAME_SIZE.min(ETHERNET_HEADER_LENGTH + device.mtu);
    }

    /// How many datagrams have not left the device yet.
    pub fn count_unsent_datagrams(&mut self) -> usize {
        self.transmit();
        FRAME_COUNT - self.free_offsets.len()
    }

    /// Sets the number that later datagrams are recorded with.
    pub fn set_generation(&mut self, generation: u64) {
        self.generation = generation;
    }

    /// Whether a datagram of a lower generation had not left the device at the last flush.
    pub fn has_unsent_datagram_before(&self, generation: u64) -> bool {
        !self.is_disabled && self.frame_generations.iter().any(|&own| own < generation)
    }

    /// Queues a datagram for `next_hop`. Returns `false` if it exceeds the MTU, if no frame is free,
    /// or if the socket is disabled.
    #[inline]
    pub fn push(
        &mut self,
        next_hop: [u8; 6],
        source: SocketAddr,
        destination: SocketAddr,
        ecn: Ecn,
        payload: &[u8],
    ) -> bool {
        if self.free_offsets.is_empty() {
            self.transmit();
        }
        self.mac_addresses[..6].copy_from_slice(&next_hop);
        let Some(&offset) = self.free_offsets.last().filter(|_| !self.is_disabled) else {
            return false;
        };
        // SAFETY: a free frame is inside the mapping, and the kernel does not access it.
        let buffer = unsafe {
            slice::from_raw_parts_mut(
                self.frames.start.add(offset as usize),
                self.max_frame_length,
            )
        };
        let Some(length) = write_frame(
            buffer,
            &self.mac_addresses,
            source,
            destination,
            ecn,
            payload,
        ) else {
            return false;
        };
        self.free_offsets.pop();
        self.frame_generations[offset as usize / FRAME_SIZE] = self.generation;
        let descriptor = libc::xdp_desc {
            addr: offset,
            len: length as u32,
            options: 0,
        };
        // SAFETY: the ring has an entry for every frame, so the kernel has finished with this one.
        unsafe {
            self.transmit
                .get_entry(self.produced_count)
                .write(descriptor)
        };
        self.produced_count = self.produced_count.wrapping_add(1);
        true
    }

    /// Hands the queued frames to the device, and takes back those that it has sent. Returns
    /// `false` if the device is busy; call it again a little later.
    pub fn transmit(&mut self) -> bool {
        self.transmit
            .producer()
            .store(self.produced_count, Ordering::Release);
        let mut consumed_count = self.transmit.consumer().load(Ordering::Acquire);
        while consumed_count != self.produced_count && !self.is_disabled {
            // One call sends at most 32 frames and then fails, so only the counter shows progress.
            // SAFETY: an empty message has no buffer.
            let result =
                unsafe { libc::send(self.socket.as_raw_fd(), ptr::null(), 0, libc::MSG_DONTWAIT) };
            self.is_disabled = result < 0
                && matches!(
                    io::Error::last_os_error().raw_os_error(),
                    Some(libc::ENETDOWN | libc::ENXIO)
                );
            let previous_count = mem::replace(
                &mut consumed_count,
                self.transmit.consumer().load(Ordering::Acquire),
            );
            if previous_count == consumed_count {
                self.detect_stall(consumed_count, result >= 0);
                break;
            }
        }
        let end = self.completion.producer().load(Ordering::Acquire);
        let mut position = self.completion.consumer().load(Ordering::Relaxed);
        while position != end {
            // SAFETY: the kernel has published the entries before `end`.
            let offset = unsafe { self.completion.get_entry(position).read() };
            self.free_offsets.push(offset);
            self.frame_generations[offset as usize / FRAME_SIZE] = u64::MAX;
            position = position.wrapping_add(1);
        }
        self.completion.consumer().store(end, Ordering::Release);
        consumed_count == self.produced_count || self.is_disabled
    }

    /// Handles a call of `send` that has left the ring at `consumed_count`. A frame in the ring
    /// leaves only in such a call, so disabling the socket discards it. A frame that the device
    /// has taken can still leave, and keeps the socket enabled.
    #[cold]
    fn detect_stall(&mut self, consumed_count: u32, has_succeeded: bool) {
        // Linux reports success without sending if the device has no such transmit queue.
        self.lacks_queue |= has_succeeded;
        let has_timed_out = self
            .stall_detector
            .record_stall(consumed_count, read_clock());
        if has_succeeded || has_timed_out {
            self.is_disabled |= !self.has_frames_in_device();
        }
    }

    /// The kernel charges each frame to the socket until its transmission has completed.
    fn has_frames_in_device(&self) -> bool {
        let mut values = [0u32; libc::SK_MEMINFO_WMEM_ALLOC as usize + 1];
        let mut length = size_of_val(&values) as libc::socklen_t;
        // SAFETY: the pointer and the length describe `values`.
        let result = unsafe {
            libc::getsockopt(
                self.socket.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_MEMINFO,
                values.as_mut_ptr().cast(),
                &mut length,
            )
        };
        result < 0 || values[libc::SK_MEMINFO_WMEM_ALLOC as usize] > 0
    }

    fn create(interface: &str, queue_index: u32) -> io::Result<Self> {
        let device = Device::query(interface)?;
        // The kernel also binds an index that only has a receive queue.
        if (device.count_transmit_queues()).is_some_and(|count| queue_index >= count) {
            return Err(io::Error::from_raw_os_error(libc::EINVAL));
        }
        let socket = Socket::new(Domain::from(libc::AF_XDP), Type::RAW, None)?;
        socket.set_send_buffer_size(FRAME_COUNT * FRAME_SIZE)?;
        let descriptor = socket.as_raw_fd();
        let frames = Mapping::new(None, FRAME_COUNT * FRAME_SIZE)?;
        let offsets = register_frames(descriptor, &frames)?;
        bind_queue(descriptor, device.index, queue_index)?;
        let mut sender = Self {
            transmit: Ring::map(descriptor, libc::XDP_PGOFF_TX_RING, offsets.tx)?,
            completion: Ring::map(
                descriptor,
                libc::XDP_UMEM_PGOFF_COMPLETION_RING as _,
                offsets.cr,
            )?,
            socket,
            frames,
            free_offsets: (0..FRAME_COUNT)
                .map(|index| (index * FRAME_SIZE) as u64)
                .collect(),
            produced_count: 0,
            frame_generations: Box::new([u64::MAX; FRAME_COUNT]),
            generation: 0,
            mac_addresses: [0; 12],
            max_frame_length: 0,
            device_index: device.index,
            queue_index,
            is_disabled: false,
            lacks_queue: false,
            stall_detector: StallDetector::default(),
        };
        sender.set_device(&device);
        Ok(sender)
    }
}

/// Registers the frames and creates the rings. Returns the rings' layout.
fn register_frames(socket: RawFd, frames: &Mapping) -> io::Result<libc::xdp_mmap_offsets> {
    // SAFETY: both structures consist of integers, for which zero is valid.
    let (mut region, mut offsets): (libc::xdp_umem_reg, libc::xdp_mmap_offsets) =
        unsafe { mem::zeroed() };
    region.addr = frames.start as u64;
    region.len = (FRAME_COUNT * FRAME_SIZE) as u64;
    region.chunk_size = FRAME_SIZE as u32;
    set_socket_option(socket, libc::SOL_XDP, libc::XDP_UMEM_REG, region)?;
    // The kernel requires a fill ring even of a socket that never receives.
    for ring in [
        libc::XDP_UMEM_FILL_RING,
        libc::XDP_UMEM_COMPLETION_RING,
        libc::XDP_TX_RING,
    ] {
        set_socket_option(socket, libc::SOL_XDP, ring, FRAME_COUNT as c_int)?;
    }
    let mut length = size_of_val(&offsets) as libc::socklen_t;
    // SAFETY: the pointer and the length describe `offsets`.
    check_result(unsafe {
        libc::getsockopt(
            socket,
            libc::SOL_XDP,
            libc::XDP_MMAP_OFFSETS,
            (&raw mut offsets).cast(),
            &mut length,
        )
    })?;
    Ok(offsets)
}

fn bind_queue(socket: RawFd, device_index: u32, queue_index: u32) -> io::Result<()> {
    let address = libc::sockaddr_xdp {
        sxdp_family: libc::AF_XDP as _,
        sxdp_flags: libc::XDP_COPY,
        sxdp_ifindex: device_index,
        sxdp_queue_id: queue_index,
        sxdp_shared_umem_fd: 0,
    };
    // SAFETY: the pointer and the length describe `address`.
    check_result(unsafe {
        libc::bind(
            socket,
            (&raw const address).cast(),
            size_of_val(&address) as _,
        )
    })
    .map(drop)
}
