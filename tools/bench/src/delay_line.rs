//! Delays and drops the packets of one routing table. Not every kernel has `netem`.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quic_handoff_cluster::run_script;
use quic_handoff_history::print_progress;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// The table whose packets take the delay line.
pub const ROUTING_TABLE: u8 = 100;
const DELAY_DEVICE: &str = "delay";
/// A thread without packets notices the stop within this time.
const IDLE_TIMEOUT: Duration = Duration::from_millis(30);

/// Delays the packets of [`ROUTING_TABLE`] until it is dropped. The namespace must have a device named `site`.
pub struct DelayLine {
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<io::Result<()>>>,
}

impl DelayLine {
    /// Starts a thread for each of `schedulers`. A scheduler gets the time and the length of an IP
    /// packet, and returns when it arrives, or `None` to drop it.
    pub fn start<const N: usize>(
        schedulers: [impl FnMut(Instant, usize) -> Option<Instant> + Send + 'static; N],
    ) -> Result<Self> {
        let queues: io::Result<Vec<_>> = (0..N).map(|_| open_tun_queue()).collect();
        let queues = queues.context("cannot create a TUN device")?;
        run_script(&format!(
            "ip link set {DELAY_DEVICE} up txqueuelen 30000
             ip route add default dev {DELAY_DEVICE} table {ROUTING_TABLE}
             echo 1 > /proc/sys/net/ipv4/ip_forward
             for name in all site {DELAY_DEVICE}; do
                 echo 0 > /proc/sys/net/ipv4/conf/$name/rp_filter
             done"
        ))?;
        let is_stopped = Arc::<AtomicBool>::default();
        let start_thread = |(queue, scheduler)| {
            let flag = is_stopped.clone();
            // With this name, it is pinned and sampled like a thread of the generator.
            (std::thread::Builder::new().name("load-delay".into()))
                .spawn(move || delay_packets(&queue, scheduler, &flag))
        };
        Ok(Self {
            threads: (queues.into_iter().zip(schedulers))
                .map(start_thread)
                .collect::<io::Result<_>>()?,
            is_stopped,
        })
    }
}

impl Drop for DelayLine {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            if let Ok(Err(error)) = thread.join() {
                print_progress(format_args!("the delay line failed: {error}"));
            }
        }
    }
}

fn delay_packets(
    mut device: &File,
    mut schedule_packet: impl FnMut(Instant, usize) -> Option<Instant>,
    is_stopped: &AtomicBool,
) -> io::Result<()> {
    let mut queue: VecDeque<(Instant, Vec<u8>)> = VecDeque::new();
    let mut buffer = vec![0; 1 << 16];
    while !is_stopped.load(Ordering::Relaxed) {
        let now = Instant::now();
        while let Some((_, packet)) = queue.pop_front_if(|(due_at, _)| *due_at <= now) {
            device.write_all(&packet)?;
        }
        let timeout = queue.front().map_or(IDLE_TIMEOUT, |next| next.0 - now);
        let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
        if poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&timeout))? > 0 {
            let length = device.read(&mut buffer)?;
            if let Some(due_at) = schedule_packet(Instant::now(), length) {
                let index = queue.partition_point(|(time, _)| *time <= due_at);
                queue.insert(index, (due_at, buffer[..length].to_vec()));
            }
        }
    }
    Ok(())
}

/// The device lasts as long as its queues. Each flow stays on one of them, and so in order.
#[allow(unsafe_code, reason = "no dependency wraps TUNSETIFF")]
fn open_tun_queue() -> io::Result<File> {
    let file = File::options()
        .read(true)
        .write(true)
        .open("/dev/net/tun")?;
    // SAFETY: zero is valid for the request, whose name stays terminated, and which outlives the call.
    let result = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        for (slot, byte) in request.ifr_name.iter_mut().zip(DELAY_DEVICE.bytes()) {
            *slot = byte as _;
        }
        request.ifr_ifru.ifru_flags =
            (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as _;
        libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request)
    };
    (result == 0)
        .then_some(file)
        .ok_or_else(io::Error::last_os_error)
}
