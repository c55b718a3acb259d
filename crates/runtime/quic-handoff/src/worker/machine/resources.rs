//! What the machine offers a node: the speed and the time of its cores, and its memory.

use std::collections::BTreeMap;
use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The most of a quota that counts as taken by other processes. The node competes with them for it.
const MAX_FOREIGN_FRACTION: f64 = 0.9;
/// The fields of `memory.stat` that the kernel cannot reclaim, in versions 2 and 1.
const UNRECLAIMABLE_FIELDS: [&[&str]; 2] = [
    &[
        "anon",
        "shmem",
        "sock",
        "kernel_stack",
        "pagetables",
        "percpu",
        "vmalloc",
        "slab_unreclaimable",
    ],
    &["total_rss", "total_shmem"],
];

/// The CPU time of the calling thread.
pub(crate) fn read_process_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

/// The scheduler's statistics of one thread.
#[derive(Clone)]
pub(crate) struct SchedulerStatistics(Arc<File>);

impl SchedulerStatistics {
    /// Opens those of the calling thread, if the kernel keeps any.
    pub(crate) fn open() -> Option<Self> {
        Some(Self(File::open("/proc/thread-self/schedstat").ok()?.into()))
    }

    /// The nanoseconds on a core, the nanoseconds in a run queue, and the number of those waits.
    pub(crate) fn read_totals(&self) -> Option<[u64; 3]> {
        let mut buffer = [0; 80];
        let length = self.0.read_at(&mut buffer, 0).ok()?;
        let mut fields = str::from_utf8(&buffer[..length]).ok()?.split_whitespace();
        let mut parse_field = || fields.next()?.parse().ok();
        Some([parse_field()?, parse_field()?, parse_field()?])
    }
}

/// The speed of a core, where 1 is about that of a 3 GHz x86 core. It takes 2 ms.
///
/// Each step of the computation depends on the previous one, so a busy sibling thread hardly slows
/// it, and the fastest run counts. Equal machines therefore agree, whatever their load.
pub(crate) fn measure_core_speed() -> f64 {
    const STEP_COUNT: u32 = 8_000;
    const REFERENCE_STEP_NANOS: f64 = 5.0 / 3.0;
    let time_run = |seed: u64| {
        let start = std::time::Instant::now();
        let step = |state: u64, _| (state ^ state >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        black_box((0..STEP_COUNT).fold(black_box(seed), step));
        start.elapsed()
    };
    let fastest = (1..=128).map(time_run).min().unwrap_or_default();
    f64::from(STEP_COUNT) * REFERENCE_STEP_NANOS / fastest.as_nanos().max(1) as f64
}

/// The process's resident memory in bytes.
pub(crate) fn read_resident_memory() -> Option<u64> {
    Some(read_field(Path::new("/proc/self/status"), "VmRSS:")? << 10)
}

/// The bytes of memory that the process can still get from the machine and its control `groups`.
pub(crate) fn read_available_memory(groups: &[PathBuf]) -> Option<u64> {
    let machine_bytes = read_field(Path::new("/proc/meminfo"), "MemAvailable:")? << 10;
    let group_bytes = groups.iter().filter_map(|it| read_group_headroom(it));
    group_bytes.chain([machine_bytes]).min()
}

/// The bytes that a control group of either version can add before the kernel kills or throttles it.
fn read_group_headroom(group: &Path) -> Option<u64> {
    let limits = ["memory.max", "memory.high", "memory.limit_in_bytes"];
    let limit = (limits.iter().filter_map(|it| read_number(&group.join(it)))).min()?;
    // The kernel reclaims the page cache before it enforces a limit, except for files in memory.
    let statistics = std::fs::read_to_string(group.join("memory.stat")).ok()?;
    let read_amount = |name: &&str| parse_field(&statistics, name);
    let names = (UNRECLAIMABLE_FIELDS.iter()).find(|names| read_amount(&names[0]).is_some())?;
    Some(limit.saturating_sub(names.iter().filter_map(read_amount).sum()))
}

/// The directories of the process's control groups and of their ancestors: those of version 2, and
/// those of the `cpu` and `memory` controllers of version 1.
pub(crate) fn list_control_groups() -> Vec<PathBuf> {
    parse_control_groups(&std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default())
}

fn parse_control_groups(lines: &str) -> Vec<PathBuf> {
    let groups = (lines.lines()).filter_map(|line| line.split_once(':')?.1.split_once(":/"));
    groups
        .filter(|(controllers, _)| {
            controllers
                .split(',')
                .any(|it| matches!(it, "" | "cpu" | "memory"))
        })
        .flat_map(|(controllers, group)| {
            let root = Path::new("/sys/fs/cgroup").join(controllers);
            Path::new(group).ancestors().map(move |it| root.join(it))
        })
        .collect()
}

/// Follows the CPU quotas of control groups, which other processes can share.
#[derive(Default)]
pub(crate) struct CpuQuotas {
    /// For each group with a quota, the CPU time that other processes had used at the previous call.
    foreign_seconds: BTreeMap<PathBuf, f64>,
}

impl CpuQuotas {
    /// The cores that the tightest quota of `groups` has left to this process in the `elapsed` time
    /// since the previous call. `process_time` is the process's CPU time.
    pub(crate) fn measure_cores(
        &mut self,
        groups: &[PathBuf],
        process_time: Duration,
        elapsed: Duration,
    ) -> Option<f64> {
        let measure_group = |group: &PathBuf| {
            let quota_cores = read_quota_cores(group)?;
            let nanos = (read_field(&group.join("cpu.stat"), "usage_usec").map(|it| it * 1_000))
                .or_else(|| read_number(&group.join("cpuacct.usage")));
            let seconds = nanos.map_or(0.0, |it| it as f64 / 1e9 - process_time.as_secs_f64());
            let previous = self.foreign_seconds.insert(group.clone(), seconds);
            let foreign_cores = previous.map_or(0.0, |it| (seconds - it) / elapsed.as_secs_f64());
            Some(quota_cores - foreign_cores.clamp(0.0, MAX_FOREIGN_FRACTION * quota_cores))
        };
        groups.iter().filter_map(measure_group).reduce(f64::min)
    }
}

fn read_quota_cores(group: &Path) -> Option<f64> {
    let (quota, period) = match std::fs::read_to_string(group.join("cpu.max")) {
        Ok(text) => {
            let (quota, period) = text.trim().split_once(' ')?;
            (quota.parse().ok()?, period.parse().ok()?)
        }
        Err(_) => (
            read_number(&group.join("cpu.cfs_quota_us"))?,
            read_number(&group.join("cpu.cfs_period_us"))?,
        ),
    };
    Some(quota as f64 / period as f64)
}

pub(super) fn read_number(path: &Path) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// The number after `name` in a file with one name and value on each line.
fn read_field(path: &Path, name: &str) -> Option<u64> {
    parse_field(&std::fs::read_to_string(path).ok()?, name)
}

fn parse_field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| {
        let mut fields = line.split_whitespace();
        (fields.next()? == name).then(|| fields.next()?.parse().ok())?
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn available_memory_is_within_each_kind_of_limit() {
        let version_1 = "rss 200\nshmem 50\ntotal_rss 300\ntotal_shmem 100\n";
        let version_2 =
            "anon 200\nfile 500\nshmem 50\nsock 120\nslab_reclaimable 70\nslab_unreclaimable 30\n";
        for (name, statistics) in [
            ("memory.max", version_2),
            ("memory.high", version_2),
            ("memory.limit_in_bytes", version_1),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let group = directory.path().to_owned();
            std::fs::write(group.join("memory.max"), "max\n").unwrap();
            std::fs::write(group.join("memory.stat"), statistics).unwrap();
            std::fs::write(group.join(name), "1000\n").unwrap();
            assert_eq!(read_available_memory(&[group]), Some(600), "{name}");
        }
    }

    #[test]
    fn groups_include_the_memory_controller_of_version_1() {
        let expected = ["/sys/fs/cgroup/memory/pod", "/sys/fs/cgroup/memory"].map(PathBuf::from);
        assert_eq!(parse_control_groups("8:pids:/a\n4:memory:/pod\n"), expected);
    }

    #[test]
    fn tightest_quota_counts_without_the_use_of_other_processes() {
        let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let groups = directories.each_ref().map(|it| it.path().to_owned());
        let write_file =
            |index: usize, name, text| std::fs::write(groups[index].join(name), text).unwrap();
        let (mut quotas, second) = (CpuQuotas::default(), Duration::from_secs(1));
        write_file(0, "cpu.max", "max 100000\n");
        write_file(1, "cpu.cfs_quota_us", "-1\n");
        write_file(1, "cpu.cfs_period_us", "100000\n");
        assert_eq!(quotas.measure_cores(&groups, second, second), None);

        write_file(1, "cpu.cfs_quota_us", "350000\n");
        write_file(2, "cpu.max", "200000 50000\n");
        write_file(2, "cpu.stat", "usage_usec 9000000\n");
        assert_eq!(quotas.measure_cores(&groups, second, second), Some(3.5));

        write_file(2, "cpu.stat", "usage_usec 11500000\n");
        assert_eq!(quotas.measure_cores(&groups, 2 * second, second), Some(2.5));
    }
}
