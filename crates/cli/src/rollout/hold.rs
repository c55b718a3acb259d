//! Tells an operator's drain or cordon, which must hold, from the rollout's own.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use quic_handoff_admin::{Client, NodeState, NodeStatus};
use serde::{Deserialize, Serialize};

use super::ledger::lock_mutex;
use super::state::{NodeRecord, Stage};

const WATCH_INTERVAL: Duration = Duration::from_millis(25);

/// A process as the rollout has left it. Any difference is an operator's doing.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    incarnation: u64,
    hold_count: u64,
    /// The state and [the drain](identify_finished_drain), once the rollout's request has ended.
    /// A node of release 0.1.1 shows an operator's request only here.
    result: Option<(NodeState, Option<u64>)>,
}

impl Withdrawal {
    /// For a node that the rollout is about to drain.
    pub fn start(status: &NodeStatus) -> Self {
        Self {
            incarnation: status.incarnation,
            hold_count: get_hold_count(status),
            result: None,
        }
    }

    pub fn finish(self, status: &NodeStatus) -> Self {
        let result = Some((status.state, identify_finished_drain(status)));
        Self { result, ..self }
    }

    /// For a drain that an operator has cancelled. No state out of service matches it.
    pub fn cancel(self) -> Self {
        let result = Some((NodeState::Serving, None));
        Self { result, ..self }
    }

    fn matches(self, status: &NodeStatus) -> bool {
        let current = Self::start(status);
        self == current || self == current.finish(status)
    }
}

/// Whether somebody else than the rollout with `record` has taken the node out of service.
pub fn is_held(record: &NodeRecord, status: &NodeStatus) -> bool {
    let is_own = match record.withdrawal {
        Some(withdrawal) => withdrawal.matches(status),
        // A state file of release 0.1.1 has no withdrawals.
        None => {
            record.draining_incarnation == Some(status.incarnation)
                || record.stage == Stage::Started && status.state == NodeState::Drained
        }
    };
    status.state != NodeState::Serving && !is_own
}

/// Whether the rollout keeps a patched process out of service. An upgrade in place passes the cordon
/// of a failed check on to the new process.
pub fn is_withdrawn(record: &NodeRecord, status: &NodeStatus, is_in_place: bool) -> bool {
    record.withdrawal.is_some_and(|withdrawal| {
        let is_inherited = is_in_place
            && status.state == NodeState::Cordoned
            && status.incarnation != withdrawal.incarnation
            && get_hold_count(status) == 0;
        is_inherited || status.state != NodeState::Serving && withdrawal.matches(status)
    })
}

pub fn get_hold_count(status: &NodeStatus) -> u64 {
    status.process.as_ref().map_or(0, |it| it.hold_count)
}

/// Identifies the node's latest drain by its duration in microseconds, if it has ended.
pub fn identify_finished_drain(status: &NodeStatus) -> Option<u64> {
    let drain = (status.drain.as_ref()).filter(|drain| drain.phase.is_finished())?;
    Some((drain.elapsed_ms * 1e3) as u64)
}

/// Notices an operator's drain or cordon of a process that the command is about to replace. The new
/// process knows nothing of it.
pub struct HoldWatcher(Arc<Mutex<Option<NodeState>>>);

impl HoldWatcher {
    /// Polls `client` until its process has ended, or the result is dropped.
    pub fn start(mut client: Client, initial_hold_count: u64) -> Self {
        let held_state = Arc::default();
        let watcher = Self(Arc::clone(&held_state));
        std::thread::spawn(move || {
            while Arc::strong_count(&held_state) > 1
                && let Ok(status) = client.get_status()
            {
                let is_held = get_hold_count(&status) != initial_hold_count
                    && status.state != NodeState::Serving;
                *lock_mutex(&held_state) = is_held.then_some(status.state);
                std::thread::sleep(WATCH_INTERVAL);
            }
        });
        watcher
    }

    /// The state in which an operator has last left the process, unless that is `serving`.
    pub fn get_held_state(&self) -> Option<NodeState> {
        *lock_mutex(&self.0)
    }
}
