//! Gives each thread of a run its own core.
//!
//! Clients and servers share the machine. When they nearly fill it, the kernel often queues a woken
//! thread behind a busy one until its next tick, and those waits would decide the stall
//! (`journal/drain-stall.md`).

use anyhow::{Context, Result};
use quic_handoff_cluster::{Cluster, Member};
use quic_handoff_config::ReplyMode;
use rustix::io::Errno;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use crate::Scenario;
use crate::threads::{Role, Thread, list_threads};

/// The shares below are fractions of this number.
const SHARE_COUNT: usize = 32;
const BACKGROUND_SHARE: usize = 2;

impl Scenario {
    /// Divides `core_count` cores among the threads, if they outnumber the cores and each kind of
    /// thread can get its share.
    pub fn dedicate_cores(&mut self, core_count: usize) {
        let (router_share, source_share, peer_share) = match self.site.mode {
            // With replication, four workers would be saturated before any fault, and refuse clients.
            ReplyMode::Relay if self.site.has_replication => (6, 6, 6),
            ReplyMode::Relay => (7, 4, 6),
            ReplyMode::Direct => (2, 6, 9),
        };
        let generator_share =
            SHARE_COUNT - router_share - source_share - peer_share - BACKGROUND_SHARE;
        let scale_share = |share: usize| (share * core_count).div_ceil(SHARE_COUNT);
        let mut dedicated = self.clone();
        dedicated.site.router_workers = scale_share(router_share);
        dedicated.site.workers = scale_share(source_share);
        dedicated.site.peer_workers = Some(scale_share(peer_share).div_ceil(self.peer_count));
        dedicated.background_threads = scale_share(BACKGROUND_SHARE);
        dedicated.generator_threads = scale_share(generator_share);
        dedicated.pins_threads = true;
        if self.count_threads() > core_count
            && let Some(spare_count) = core_count.checked_sub(dedicated.count_threads())
        {
            dedicated.generator_threads += spare_count;
            *self = dedicated;
        }
    }

    pub(crate) fn describe_threads(&self) -> String {
        let site = &self.site;
        format!(
            "source {}, each peer {}, router {}, generator {}; {}",
            site.workers,
            site.count_peer_workers(),
            site.router_workers,
            self.count_generator_threads(),
            if self.pins_threads {
                "pinned"
            } else {
                "not pinned"
            }
        )
    }

    pub(crate) fn count_generator_threads(&self) -> usize {
        match self.background_count {
            0 => self.generator_threads,
            _ => self.generator_threads + self.background_threads,
        }
    }

    fn count_threads(&self) -> usize {
        let site = &self.site;
        site.router_workers
            + site.workers
            + self.peer_count * site.count_peer_workers()
            + self.count_generator_threads()
    }
}

/// Pins each worker of `cluster` and each load generator thread of this process to its own core.
/// A member's other threads share its workers' cores, as they would on a machine of its own.
/// Returns the cores that are left.
pub(crate) fn pin_threads(cluster: &Cluster) -> Result<CpuSet> {
    let allowed_cores = sched_getaffinity(None)?;
    let mut free_cores = list_cores(&allowed_cores);
    for threads in list_threads(cluster)? {
        let (busy_threads, other_threads): (Vec<_>, Vec<_>) =
            threads.into_iter().partition(Thread::handles_packets);
        let mut process_cores = CpuSet::new();
        for thread in busy_threads {
            let name = &thread.task.name;
            let core =
                (free_cores.next()).with_context(|| format!("no core is left for {name}"))?;
            let mut thread_cores = CpuSet::new();
            thread_cores.set(core);
            process_cores.set(core);
            sched_setaffinity(Pid::from_raw(thread.task.id()), &thread_cores)
                .with_context(|| format!("cannot pin {name} to core {core}"))?;
        }
        // The next run's processes inherit the affinity of this process's main thread.
        for thread in other_threads.iter().filter(|it| it.role != Role::Generator) {
            match sched_setaffinity(Pid::from_raw(thread.task.id()), &process_cores) {
                Err(Errno::SRCH) => {}
                result => result.with_context(|| format!("cannot pin {}", thread.task.name))?,
            }
        }
    }
    let mut cores = CpuSet::new();
    free_cores.for_each(|core| cores.set(core));
    Ok(cores)
}

pub(crate) fn list_cores(cores: &CpuSet) -> impl Iterator<Item = usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core))
}

/// Confines the next process of `member` to `cores`.
pub(crate) fn set_start_cores(member: &mut Member, cores: &CpuSet) {
    let numbers: Vec<_> = list_cores(cores).map(|core| core.to_string()).collect();
    (member.command_prefix).extend(["taskset", "-c", &numbers.join(",")].map(Into::into));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_oversubscribed_scenario(peer_count: usize, mode: ReplyMode) -> Scenario {
        let mut scenario = Scenario::size_for_connections("unused", 1);
        (scenario.peer_count, scenario.site.mode) = (peer_count, mode);
        scenario.generator_threads = 100;
        scenario
    }

    #[test]
    fn pinned_threads_fill_the_cores_exactly() {
        for mode in [ReplyMode::Relay, ReplyMode::Direct] {
            for (core_count, peer_count) in (1..=64).flat_map(|it| [(it, 1), (it, 3), (it, 15)]) {
                let mut scenario = create_oversubscribed_scenario(peer_count, mode);
                scenario.dedicate_cores(core_count);
                if scenario.pins_threads {
                    assert_eq!(scenario.count_threads(), core_count);
                } else {
                    assert_eq!(scenario.generator_threads, 100);
                    assert!(core_count != SHARE_COUNT || peer_count == 15, "{mode:?}");
                }
            }
        }
    }

    #[test]
    fn run_with_idle_cores_is_not_pinned() {
        let mut scenario = Scenario::size_for_connections("unused", 1);
        scenario.dedicate_cores(SHARE_COUNT);
        assert!(!scenario.pins_threads);
    }
}
