//! Tells the failure of a machine from the crash of a process.
//!
//! A crash suggests a bad release, and stops the rollout. One machine of a large site may fail at any
//! time, so that is only reported. A second one suggests a bad patch of the machines themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use quic_handoff_admin::DrainProgress;
use quic_handoff_types::ServerId;

use super::executor::Executor;
use super::ledger::lock_mutex;
use super::report::describe_losses;
use crate::output::{format_list, print_progress};

/// One target may fail for this many patched nodes. A bad patch fails far more of them.
const PATCHES_FOR_EACH_FAILED_TARGET: usize = 16;

#[derive(Default)]
pub struct MachineFailures {
    failed_targets: Mutex<BTreeSet<ServerId>>,
    failed_host: OnceLock<IpAddr>,
    unresolved_drains: Mutex<Vec<UnresolvedDrain>>,
    /// When the rollout emptied each node, and the uptime of its process then.
    drained_processes: Mutex<BTreeMap<ServerId, (Instant, Duration)>>,
}

/// A drain that has left connections on silent targets, whose processes may still run.
struct UnresolvedDrain {
    source: ServerId,
    end_time: Instant,
    drain: DrainProgress,
}

impl MachineFailures {
    /// Whether the process of node `server_id` has ended with the first machine that has failed.
    /// `was_silent` says that its address did not even refuse connections.
    pub fn excuse_lost_process(
        &self,
        executor: &Executor,
        server_id: ServerId,
        was_silent: bool,
    ) -> bool {
        let host = executor.ledger.get_node(server_id).address.ip();
        let (mut neighbours, others): (Vec<_>, Vec<_>) = (executor.ledger.list_nodes())
            .into_iter()
            .partition(|node| node.address.ip() == host);
        neighbours.retain(|node| node.server_id != server_id);
        let are_neighbours_down = || {
            !neighbours.is_empty()
                && (neighbours.iter()).all(|&it| executor.site.connect(it).is_err())
        };
        if self.failed_host.get().is_none()
            && !others.is_empty()
            && (was_silent || are_neighbours_down())
        {
            self.failed_host.get_or_init(|| {
                print_progress(format_args!(
                    "machine {host} has failed; the rollout continues, unless another one fails"
                ));
                host
            });
        }
        self.failed_host.get() == Some(&host)
    }

    /// Whether so few targets have failed, `server_id` included, that a fault of their machines or paths explains it.
    pub fn excuse_failed_target(&self, server_id: ServerId, patched_count: usize) -> bool {
        let mut failed_targets = lock_mutex(&self.failed_targets);
        failed_targets.insert(server_id);
        failed_targets.len() * PATCHES_FOR_EACH_FAILED_TARGET <= patched_count
    }

    /// Notes that the process of `server_id`, which has run for `uptime`, is now safe to stop.
    pub fn record_drained_process(&self, server_id: ServerId, uptime: Duration) {
        lock_mutex(&self.drained_processes).insert(server_id, (Instant::now(), uptime));
    }

    /// Whether the rollout emptied node `server_id` during the last `duration`.
    pub fn was_drained_within(&self, server_id: ServerId, duration: Duration) -> bool {
        (lock_mutex(&self.drained_processes).get(&server_id))
            .is_some_and(|(drain_time, _)| drain_time.elapsed() < duration)
    }

    /// Whether the process that the rollout emptied had run throughout the `duration` before `end_time`.
    fn has_drained_process_outlasted(
        &self,
        server_id: ServerId,
        end_time: Instant,
        duration: Duration,
    ) -> bool {
        (lock_mutex(&self.drained_processes).get(&server_id)).is_some_and(
            |&(drain_time, uptime)| {
                drain_time >= end_time && uptime > drain_time - end_time + duration
            },
        )
    }

    pub fn add_unresolved_drain(&self, source: ServerId, drain: DrainProgress) {
        lock_mutex(&self.unresolved_drains).push(UnresolvedDrain {
            source,
            end_time: Instant::now(),
            drain,
        });
    }

    /// Keeps the losses of the drains of `source`. If one ended at an unknown time, no uptime shows that its targets survived it.
    pub fn forget_drains(&self, source: ServerId) {
        lock_mutex(&self.unresolved_drains).retain(|it| it.source != source);
    }

    /// Takes connections out of the report's losses if the processes that held them answer again, or
    /// have handed them on in their own turn.
    pub fn resolve_drains(&self, executor: &Executor) {
        for UnresolvedDrain {
            source,
            end_time,
            drain,
        } in lock_mutex(&self.unresolved_drains).drain(..)
        {
            let duration = Duration::from_secs_f64(drain.elapsed_ms / 1e3);
            let min_uptime = duration + end_time.elapsed();
            let targets = || drain.failed_targets.iter().map(|target| target.server_id);
            let has_survived = |server_id| {
                self.has_drained_process_outlasted(server_id, end_time, duration)
                    || (executor.site.connect(executor.ledger.get_node(server_id))).is_ok_and(
                        |(_, status)| Duration::from_millis(status.uptime_ms) > min_uptime,
                    )
            };
            if targets().all(has_survived) {
                print_progress(format_args!(
                    "node {source}: its {} connections on node {} count as unconfirmed, because that process answers again",
                    drain.unrecovered,
                    format_list(targets())
                ));
                let report = &mut executor.ledger.lock_entries().report;
                report.unrecovered -= drain.unrecovered;
                (report.failures).retain(|failure| *failure != describe_losses(source, &drain));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_targets_are_excused_only_among_many_patched_nodes() {
        assert!(!MachineFailures::default().excuse_failed_target(ServerId(1), 15));
        let failures = MachineFailures::default();
        let results = [1, 2, 1, 3].map(|id| failures.excuse_failed_target(ServerId(id), 40));
        assert_eq!(results, [true, true, true, false]);
    }

    #[test]
    fn patched_target_outlasts_a_drain_only_if_its_old_process_ran_throughout() {
        let (failures, server_id) = (MachineFailures::default(), ServerId(1));
        let (earlier_time, hour) = (Instant::now(), Duration::from_secs(3600));
        assert!(!failures.was_drained_within(server_id, hour));
        failures.record_drained_process(server_id, 2 * hour);
        assert!(failures.was_drained_within(server_id, hour));
        assert!(!failures.was_drained_within(server_id, Duration::ZERO));
        assert!(failures.has_drained_process_outlasted(server_id, earlier_time, hour));
        assert!(!failures.has_drained_process_outlasted(server_id, earlier_time, 3 * hour));
        // The target of a later drain was the new process.
        assert!(!failures.has_drained_process_outlasted(server_id, earlier_time + hour, hour));
    }
}
