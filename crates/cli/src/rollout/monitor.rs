//! Watches the site during a rollout. One member list serves all nodes in progress, and only a
//! patched node that it does not show is asked itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use quic_handoff_admin::{MemberStatus, NodeState};
use quic_handoff_types::ServerId;

use super::executor::Executor;
use super::handshakes::check_counters;
use super::ledger::lock_mutex;
use super::session::{Probe, Session, has_stopped_gracefully};
use crate::output::{format_list, print_progress};

pub const MONITOR_INTERVAL: Duration = Duration::from_millis(250);
/// When a patched node's handshake counters are read. Some handshakes fail only at their timeout.
const CHECK_DELAYS: [Duration; 3] = [
    Duration::from_millis(500),
    Duration::from_secs(4),
    Duration::from_secs(30),
];
/// The site struggles if one in this many nodes has become overloaded since the start.
const OVERLOAD_DIVISOR: usize = 20;
/// A release that makes nodes drain and exit looks like a scale-in, until it has stopped this many
/// patched nodes, and most of them.
const MIN_SUSPICIOUS_STOP_COUNT: usize = 3;

pub struct Monitor {
    initial_overloaded_count: usize,
    view: Mutex<View>,
}

#[derive(Default)]
struct View {
    live_nodes: BTreeMap<ServerId, MemberStatus>,
    /// The processes that were drained when they were last listed.
    drained_incarnations: BTreeMap<ServerId, u64>,
    /// The nodes that this run has patched, unless they have stopped since.
    patched: BTreeMap<ServerId, PatchedNode>,
    stopped_count: usize,
}

struct PatchedNode {
    incarnation: u64,
    /// When it is asked although the member list shows it, from the latest.
    check_times: Vec<Instant>,
    silent_since: Option<Instant>,
    has_pending_check: bool,
}

impl Monitor {
    pub fn new(members: Vec<MemberStatus>) -> Self {
        let mut view = View::default();
        view.set_members(members);
        Self {
            initial_overloaded_count: view.count_overloaded_nodes(),
            view: Mutex::new(view),
        }
    }

    pub fn add_patched_node(&self, server_id: ServerId, incarnation: u64) {
        let node = PatchedNode {
            incarnation,
            check_times: CHECK_DELAYS
                .iter()
                .rev()
                .map(|&it| Instant::now() + it)
                .collect(),
            silent_since: None,
            has_pending_check: false,
        };
        self.lock_view().patched.insert(server_id, node);
    }

    pub fn get_patched_incarnation(&self, server_id: ServerId) -> Option<u64> {
        Some(self.lock_view().patched.get(&server_id)?.incarnation)
    }

    pub fn list_serving_nodes(&self) -> BTreeSet<ServerId> {
        self.list_nodes(|node| node.state == NodeState::Serving)
    }

    pub fn list_nodes(&self, filter: impl Fn(&MemberStatus) -> bool) -> BTreeSet<ServerId> {
        let view = self.lock_view();
        let nodes = view.live_nodes.values().filter(|node| filter(node));
        nodes.filter_map(|node| node.server_id).collect()
    }

    pub fn has_overload_spread(&self) -> bool {
        let view = self.lock_view();
        view.count_overloaded_nodes()
            > self.initial_overloaded_count + view.live_nodes.len() / OVERLOAD_DIVISOR
    }

    /// Whether a node that does not answer had drained. See [`has_stopped_gracefully`].
    pub fn has_stopped(&self, executor: &Executor, server_id: ServerId) -> bool {
        let expected = self.get_patched_incarnation(server_id);
        let drained = (self.lock_view().drained_incarnations.get(&server_id)).copied();
        drained.is_some_and(|drained| expected.is_none_or(|it| it == drained))
            || has_stopped_gracefully(executor.site, server_id, expected)
    }

    /// Runs until the sender of `stop_receiver` is dropped.
    pub fn watch_site(&self, executor: &Executor, stop_receiver: &Receiver<()>) {
        std::thread::scope(|scope| {
            while stop_receiver.recv_timeout(MONITOR_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                // The only node of a site does not answer between its two processes.
                if let Ok(members) = executor.site.list_members() {
                    self.lock_view().set_members(members);
                }
                let server_ids = self.lock_view().take_due_checks();
                for server_id in server_ids {
                    scope.spawn(move || self.check_patched_node(executor, server_id));
                }
                self.check_silent_nodes(executor);
            }
        });
    }

    /// The last check, in which a silent node is a failure too.
    pub fn check_all_patched_nodes(&self, executor: &Executor) {
        let server_ids: Vec<_> = self.lock_view().patched.keys().copied().collect();
        std::thread::scope(|scope| {
            for server_id in server_ids {
                scope.spawn(move || self.check_patched_node(executor, server_id));
            }
        });
        let silent_ids = self.lock_view().list_silent_nodes(Duration::ZERO);
        report_silent_nodes(executor, silent_ids);
    }

    /// Asks the node itself, because heartbeats may lag. One that has died or restarted stops the
    /// rollout, because that suggests a bad release.
    pub fn check_patched_node(&self, executor: &Executor, server_id: ServerId) {
        let Some(incarnation) = self.get_patched_incarnation(server_id) else {
            return;
        };
        let node = executor.ledger.get_node(server_id);
        let mut is_silent = false;
        let has_machine_failed = || {
            let silent_ids = self.lock_view().list_silent_nodes(Duration::ZERO);
            let was_silent = silent_ids.contains(&server_id);
            (executor.machine_failures).excuse_lost_process(executor, server_id, was_silent)
        };
        match Session::probe_node(executor.site, node, executor.silence_timeout) {
            Probe::Answering(_, status) if status.incarnation != incarnation => {
                let failure =
                    format!("patched node {server_id} has restarted since it was patched");
                if has_machine_failed() {
                    executor.ledger.record_tolerated_failure(failure);
                    self.add_patched_node(server_id, status.incarnation);
                } else {
                    executor.ledger.record_failure(failure);
                }
            }
            Probe::Answering(mut session, status) => {
                if let Err(error) = check_counters(executor, &mut session, &status) {
                    (executor.ledger).record_failure(format!("node {server_id}: {error:#}"));
                    self.lock_view().patched.remove(&server_id);
                }
            }
            _ if self.has_stopped(executor, server_id) => self.record_stop(executor, server_id),
            Probe::Down(error) if !has_machine_failed() => (executor.ledger)
                .record_failure(format!("patched node {server_id} is down: {error:#}")),
            Probe::Silent(_) | Probe::Down(_) => {
                is_silent = true;
                executor.lock_schedule().avoid_target(server_id);
            }
        }
        if let Some(node) = self.lock_view().patched.get_mut(&server_id) {
            if is_silent && node.silent_since.is_none() {
                print_progress(format_args!(
                    "node {server_id}: it is silent, and counts as unavailable until it answers"
                ));
            }
            node.silent_since = is_silent.then(|| node.silent_since.unwrap_or_else(Instant::now));
            node.has_pending_check = false;
        }
    }

    fn record_stop(&self, executor: &Executor, server_id: ServerId) {
        executor.record_stop(server_id);
        let (stopped_count, running_count) = {
            let mut view = self.lock_view();
            view.stopped_count += usize::from(view.patched.remove(&server_id).is_some());
            (view.stopped_count, view.patched.len())
        };
        if stopped_count >= MIN_SUSPICIOUS_STOP_COUNT && stopped_count > running_count {
            executor.ledger.record_failure(format!(
                "{stopped_count} patched nodes have stopped, which suggests a bad release"
            ));
        }
    }

    /// Silent nodes leave fewer that may be unavailable, and none if they are on several machines.
    /// The rollout fails if they leave none for long.
    fn check_silent_nodes(&self, executor: &Executor) {
        let max_unavailable = executor.arguments.max_unavailable.into();
        let count_unavailable = |server_ids: &[ServerId]| {
            let nodes = server_ids.iter().map(|&it| executor.ledger.get_node(it));
            match BTreeSet::from_iter(nodes.map(|node| node.address.ip())).len() {
                0 | 1 => server_ids.len(),
                _ => max_unavailable,
            }
        };
        let silent_ids = self.lock_view().list_silent_nodes(Duration::ZERO);
        let silent_count = count_unavailable(&silent_ids);
        executor.lock_schedule().silent_count = silent_count;
        let overdue_ids = self.lock_view().list_silent_nodes(executor.silence_timeout);
        if count_unavailable(&overdue_ids) >= max_unavailable {
            report_silent_nodes(executor, overdue_ids);
        }
    }

    fn lock_view(&self) -> MutexGuard<'_, View> {
        lock_mutex(&self.view)
    }
}

fn report_silent_nodes(executor: &Executor, server_ids: Vec<ServerId>) {
    if !server_ids.is_empty() {
        executor.ledger.record_failure(format!(
            "patched node {} is down, paused or cut off: it does not answer",
            format_list(server_ids)
        ));
    }
}

impl View {
    fn set_members(&mut self, members: Vec<MemberStatus>) {
        let nodes = members.into_iter();
        self.live_nodes = nodes.filter_map(|it| Some((it.server_id?, it))).collect();
        for (&server_id, node) in &self.live_nodes {
            match node.state {
                NodeState::Drained => self
                    .drained_incarnations
                    .insert(server_id, node.incarnation),
                _ => self.drained_incarnations.remove(&server_id),
            };
        }
    }

    fn take_due_checks(&mut self) -> Vec<ServerId> {
        let mut server_ids = Vec::new();
        for (&server_id, node) in &mut self.patched {
            let member = self.live_nodes.get(&server_id);
            let is_listed = member.is_some_and(|it| it.incarnation == node.incarnation);
            let is_due = (node.check_times.pop_if(|time| *time <= Instant::now())).is_some();
            if (is_due || !is_listed || node.silent_since.is_some()) && !node.has_pending_check {
                node.has_pending_check = true;
                server_ids.push(server_id);
            }
        }
        server_ids
    }

    fn list_silent_nodes(&self, min_duration: Duration) -> Vec<ServerId> {
        let is_silent = |node: &PatchedNode| {
            (node.silent_since).is_some_and(|time| time.elapsed() >= min_duration)
        };
        let nodes = self.patched.iter().filter(|(_, node)| is_silent(node));
        nodes.map(|(&server_id, _)| server_id).collect()
    }

    fn count_overloaded_nodes(&self) -> usize {
        let loads = self.live_nodes.values().filter_map(|node| node.load);
        loads.filter(|load| load.is_overloaded).count()
    }
}
