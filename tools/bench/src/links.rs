//! The runs on slow and on long links between nodes.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quic_handoff_cluster::{VethNetwork, run_script};
use quic_handoff_history::print_progress;
use quic_handoff_load::Workload;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::{Scenario, ScenarioReport, run_scenario};

const LINK_QDISC: &str = "tbf rate 1gbit burst 128kb latency 50ms";
const PEER_ROUND_TRIP: Duration = Duration::from_millis(30);
const PEER_LOSS_RATE: f64 = 0.001;
/// One thread is saturated by a drain at the full rate, and then adds 8 ms to each packet.
const DELAY_THREAD_COUNT: usize = 3;
const DELAY_DEVICE: &str = "delay";

/// Runs the `downloads` workload, with a 1 Gbit/s link for each node.
pub(crate) fn run_downloads(scenario: &Scenario) -> Result<ScenarioReport> {
    let scenario = Scenario {
        workload: Workload::load_by_name("downloads")?,
        ..scenario.clone()
    };
    let network = get_network(&scenario)?;
    let run_on_nodes = |script: &str| {
        list_nodes(&scenario).try_for_each(|index| network.run_script(index, script))
    };
    run_on_nodes(&format!("tc qdisc replace dev uplink root {LINK_QDISC}"))?;
    let report = run_scenario(&scenario, crate::create_directory()?.path(), &mut |_| {});
    run_on_nodes("tc qdisc delete dev uplink root")?;
    report
}

/// Runs `scenario` with 30 ms and 0.1% loss between any two nodes.
pub(crate) fn run_distant_peers(scenario: &Scenario) -> Result<ScenarioReport> {
    // The delay line takes some of the generator's cores.
    let scenario = &Scenario {
        generator_threads: (scenario
            .generator_threads
            .saturating_sub(DELAY_THREAD_COUNT * usize::from(scenario.pins_threads)))
        .max(1),
        ..scenario.clone()
    };
    let network = get_network(scenario)?;
    let _delay_line = DelayLine::start(scenario.seed)?;
    let change_routes = |verb: &str| {
        for peer in list_nodes(scenario) {
            let address = VethNetwork::get_member_ip(peer);
            run_script(&format!("ip rule {verb} iif site to {address} lookup 100"))?;
            for index in list_nodes(scenario).filter(|&index| index != peer) {
                network.run_script(index, &format!("ip route {verb} {address} via 10.9.0.1"))?;
            }
        }
        anyhow::Ok(())
    };
    change_routes("add")?;
    let report = run_scenario(scenario, crate::create_directory()?.path(), &mut |_| {});
    change_routes("delete")?;
    report
}

fn get_network(scenario: &Scenario) -> Result<&VethNetwork> {
    (scenario.site.network.as_deref()).context("the downloads and distant-peers parts need --veth")
}

/// The nodes' indices among the network's members.
fn list_nodes(scenario: &Scenario) -> std::ops::RangeInclusive<usize> {
    let first = scenario.site.router_workers.min(1);
    first..=first + scenario.peer_count
}

/// Delays and drops the packets of routing table 100. Not every kernel has `netem`.
struct DelayLine {
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<io::Result<()>>>,
}

impl DelayLine {
    fn start(seed: u64) -> Result<Self> {
        let queues: io::Result<Vec<_>> =
            (0..DELAY_THREAD_COUNT).map(|_| open_tun_queue()).collect();
        let queues = queues.context("cannot create a TUN device")?;
        run_script(&format!(
            "ip link set {DELAY_DEVICE} up txqueuelen 30000
             ip route add default dev {DELAY_DEVICE} table 100
             echo 1 > /proc/sys/net/ipv4/ip_forward
             for name in all site {DELAY_DEVICE}; do
                 echo 0 > /proc/sys/net/ipv4/conf/$name/rp_filter
             done"
        ))?;
        let is_stopped = Arc::<AtomicBool>::default();
        let mut random = StdRng::seed_from_u64(seed);
        let start_thread = |queue| {
            let (random, flag) = (StdRng::from_rng(&mut random), is_stopped.clone());
            // With this name, it is pinned and sampled like a thread of the generator.
            (std::thread::Builder::new().name("load-delay".into()))
                .spawn(move || delay_packets(&queue, random, &flag))
        };
        Ok(Self {
            threads: queues
                .into_iter()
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
                print_progress(format_args!("the delay between the nodes failed: {error}"));
            }
        }
    }
}

fn delay_packets(mut device: &File, mut random: StdRng, is_stopped: &AtomicBool) -> io::Result<()> {
    let mut queue: VecDeque<(Instant, Vec<u8>)> = VecDeque::new();
    let mut buffer = vec![0; 1 << 16];
    while !is_stopped.load(Ordering::Relaxed) {
        let now = Instant::now();
        while let Some((_, packet)) = queue.pop_front_if(|(due_at, _)| *due_at <= now) {
            device.write_all(&packet)?;
        }
        let timeout = queue.front().map_or(PEER_ROUND_TRIP, |next| next.0 - now);
        let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
        if poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&timeout))? > 0 {
            let length = device.read(&mut buffer)?;
            if !random.random_bool(PEER_LOSS_RATE) {
                let due_at = Instant::now() + PEER_ROUND_TRIP / 2;
                queue.push_back((due_at, buffer[..length].to_vec()));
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
