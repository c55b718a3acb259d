//! Runs a rollout's schedule, with a thread for each node in progress.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, mpsc};
use std::time::Duration;

use quic_handoff_admin::MemberStatus;
use quic_handoff_types::ServerId;

use super::Arguments;
use super::handshakes::Roots;
use super::ledger::{Ledger, lock_mutex};
use super::machine_failures::MachineFailures;
use super::monitor::{MONITOR_INTERVAL, Monitor};
use super::patch::{NodePatch, Outcome};
use super::report::Report;
use super::schedule::{
    Assignment, Completion, Schedule, Step, TROUBLED_DRAIN_DIVISOR, advance_slow_nodes,
};
use super::state::{RolloutState, Stage};
use crate::output::print_progress;
use crate::site::Site;

/// How long a node may fail to answer before the rollout gives it up, unless `--restart-timeout` is less.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// What the threads of a rollout share.
pub struct Executor<'a> {
    pub arguments: &'a Arguments,
    pub site: &'a Site,
    pub ledger: Ledger<'a>,
    pub monitor: Monitor,
    pub machine_failures: MachineFailures,
    /// The release of the nodes that an earlier run has patched.
    pub earlier_release: Option<String>,
    pub silence_timeout: Duration,
    pub roots: Roots,
    pub reachability: super::handshakes::Reachability,
    schedule: Mutex<Schedule>,
    /// Why each deferred node was not patched. It does not stop the others.
    omissions: Mutex<BTreeMap<ServerId, String>>,
}

impl<'a> Executor<'a> {
    pub fn new(
        arguments: &'a Arguments,
        site: &'a Site,
        state_path: &'a Path,
        state: RolloutState,
        members: Vec<MemberStatus>,
        roots: Roots,
    ) -> Self {
        let mut pending_nodes: Vec<_> = state.list_nodes_at(Stage::Pending).collect();
        let mut slow_nodes = Default::default();
        // With fewer at once, one slow node would halve the concurrency.
        if usize::from(arguments.max_unavailable) > TROUBLED_DRAIN_DIVISOR {
            let loads = members.iter();
            let spare_cpu = loads.filter_map(|it| Some((it.server_id?, it.load?.spare.cpu)));
            slow_nodes = advance_slow_nodes(&mut pending_nodes, &spare_cpu.collect());
        }
        let get_host = |&id: &ServerId| (id, state.nodes[&id].address.ip());
        let hosts = pending_nodes.iter().map(get_host).collect();
        // Nodes that may be down come first, because they count as unavailable.
        let queue: Vec<_> = (state.list_nodes_at(Stage::Started))
            .chain(pending_nodes)
            .filter(|server_id| !arguments.skip.contains(server_id))
            .collect();
        let settled = (state.nodes.keys().copied())
            .filter(|server_id| !queue.contains(server_id))
            .collect();
        let mut schedule = Schedule::new(queue.clone(), settled, arguments.max_unavailable.into());
        (schedule.hosts, schedule.slow_nodes) = (hosts, slow_nodes);
        Self {
            arguments,
            site,
            earlier_release: state.release.clone(),
            ledger: Ledger::new(state_path, state, queue),
            monitor: Monitor::new(members),
            machine_failures: MachineFailures::default(),
            silence_timeout: SILENCE_TIMEOUT.min(arguments.restart_timeout),
            roots,
            reachability: Default::default(),
            schedule: Mutex::new(schedule),
            omissions: Mutex::default(),
        }
    }

    /// After a failure, nodes in progress are finished and no other is started.
    pub fn patch_nodes(&self) -> Report {
        std::thread::scope(|scope| {
            let (stop_sender, stop_receiver) = mpsc::channel::<()>();
            scope.spawn(move || self.monitor.watch_site(self, &stop_receiver));
            self.run_schedule();
            drop(stop_sender);
            self.machine_failures.resolve_drains(self);
            if self.ledger.get_stop_reason().is_none() {
                self.monitor.check_all_patched_nodes(self);
            }
        });
        let mut report = self.ledger.take_report();
        (report.failures).extend(lock_mutex(&self.omissions).values().cloned());
        report
    }

    pub fn lock_schedule(&self) -> MutexGuard<'_, Schedule> {
        lock_mutex(&self.schedule)
    }

    /// Notes that a node has drained and stopped by itself.
    pub fn record_stop(&self, server_id: ServerId) {
        self.lock_schedule().avoid_target(server_id);
        let report = &mut self.ledger.lock_entries().report;
        if !report.stopped.contains(&server_id) {
            print_progress(format_args!("node {server_id}: it has drained and stopped"));
            report.stopped.push(server_id);
            report.remaining.retain(|&it| it != server_id);
        }
    }

    fn run_schedule(&self) {
        let (sender, receiver) = mpsc::channel();
        std::thread::scope(|scope| {
            while self.ledger.get_stop_reason().is_none() {
                let serving_nodes = self.monitor.list_serving_nodes();
                let step = (self.lock_schedule()).take_step(|id| serving_nodes.contains(&id));
                match step {
                    Step::Patch(assignment) => {
                        let sender = sender.clone();
                        scope.spawn(move || {
                            let completion = self.run_assignment(&assignment);
                            (self.lock_schedule()).complete_assignment(&assignment, completion);
                            sender.send(())
                        });
                    }
                    Step::Wait => drop(receiver.recv_timeout(MONITOR_INTERVAL)),
                    Step::Finish => break,
                }
            }
        });
    }

    fn run_assignment(&self, assignment: &Assignment) -> Completion {
        let server_id = assignment.server_id;
        lock_mutex(&self.omissions).remove(&server_id);
        (self.ledger.lock_entries().report.held).retain(|&it| it != server_id);
        let defer = |reason: String| {
            let omission = format!("node {server_id}: not patched, because {reason}");
            print_progress(&omission);
            lock_mutex(&self.omissions).insert(server_id, omission);
            Completion::Deferred
        };
        match NodePatch::new(self, assignment).patch_node() {
            Ok(Outcome::Serving) => Completion::Emptied,
            Ok(Outcome::PatchedAndHeld) => Completion::Ended,
            Ok(Outcome::DrainUnfinished) => Completion::Unfinished,
            Ok(Outcome::Held(state)) => {
                self.ledger.lock_entries().report.held.push(server_id);
                defer(format!(
                    "it is {state}, which a restart would undo; run `undrain --node {server_id}` to include it"
                ))
            }
            Ok(Outcome::Unreachable(error)) => defer(format!("{error:#}")),
            Ok(Outcome::Stopped) => {
                self.record_stop(server_id);
                Completion::Deferred
            }
            Err(error) => {
                (self.ledger).record_failure(format!("node {server_id}: {error:#}"));
                Completion::Ended
            }
        }
    }
}
