//! Tells the failure of a machine from the crash of a process.
//!
//! A crash suggests a bad release, and stops the rollout. One machine of a large site may fail at any
//! time, so that is only reported. A second one suggests a bad patch of the machines themselves.

use std::net::IpAddr;
use std::sync::{Mutex, OnceLock};
use std::time::Instant;

use quic_handoff_admin::DrainProgress;
use quic_handoff_types::ServerId;

use super::executor::Executor;
use super::ledger::lock_mutex;
use super::report::describe_losses;
use crate::output::{format_list, print_progress};

#[derive(Default)]
pub struct MachineFailures {
    failed_host: OnceLock<IpAddr>,
    unresolved_drains: Mutex<Vec<UnresolvedDrain>>,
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

    /// Takes connections out of the report's losses if the processes that hold them answer again.
    pub fn resolve_drains(&self, executor: &Executor) {
        for UnresolvedDrain {
            source,
            end_time,
            drain,
        } in lock_mutex(&self.unresolved_drains).drain(..)
        {
            let min_uptime_ms = drain.elapsed_ms + end_time.elapsed().as_secs_f64() * 1e3;
            let targets = || drain.failed_targets.iter().map(|target| target.server_id);
            let has_survived = |server_id| {
                (executor.site.connect(executor.ledger.get_node(server_id)))
                    .is_ok_and(|(_, status)| status.uptime_ms as f64 > min_uptime_ms)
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
