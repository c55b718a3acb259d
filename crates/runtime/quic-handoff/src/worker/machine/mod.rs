//! Keeps the workers informed about their machine.

mod link;
mod packing;
mod resources;

use std::io;
use std::sync::LazyLock;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use quic_handoff_config::NodeConfig;
use quic_handoff_handoff::{LoadBoard, Machine};
use quic_handoff_types::{Cost, timing};

use self::link::LinkMonitor;
pub(super) use self::packing::{Packing, RunQueueMeter};
use self::resources::{
    CpuQuotas, list_control_groups, measure_core_speed, read_available_memory,
    read_process_cpu_time, read_resident_memory,
};

/// Workers count an arrival's memory for about this long, until the figures here include it.
const REFRESH_INTERVAL: Duration = timing::LOAD_WINDOW;

static CORE_SPEED: LazyLock<f64> = LazyLock::new(measure_core_speed);

/// Describes the machine on `board`, now and from a thread that ends when the result is dropped.
pub(super) fn start_machine_monitor(
    config: &NodeConfig,
    board: LoadBoard,
) -> io::Result<Sender<()>> {
    let mut link = LinkMonitor::new(config);
    let initial_memory = read_resident_memory().unwrap_or(0);
    let (mut quotas, mut refreshed_at) = (CpuQuotas::default(), Instant::now());
    let mut refresh = move || {
        let groups = list_control_groups();
        let elapsed = std::mem::replace(&mut refreshed_at, Instant::now()).elapsed();
        let quota_cores = quotas.measure_cores(&groups, read_process_cpu_time(), elapsed);
        let compute_cpu = |cores: f64| (cores * *CORE_SPEED * Cost::CORE as f64) as u64;
        board.set_machine(Machine {
            core_capacity: compute_cpu(1.0),
            cpu_quota: quota_cores.map(compute_cpu),
            link_rate: link.poll_rate(refreshed_at),
            used_memory: (read_resident_memory().unwrap_or(0)).saturating_sub(initial_memory),
            available_memory: read_available_memory(&groups),
        });
    };
    refresh();
    let (stop_sender, stop_receiver) = mpsc::channel();
    std::thread::Builder::new()
        .name("machine".into())
        .spawn(move || {
            while stop_receiver.recv_timeout(REFRESH_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                refresh();
            }
        })?;
    Ok(stop_sender)
}
