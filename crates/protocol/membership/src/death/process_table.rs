//! Every node process that a member has heard of. Silence never removes one that may hold a
//! connection.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_routing::{Endpoint, Incarnation, MemberState};
use quic_handoff_types::{Instant, ServerId};

use crate::MemberInfo;

/// How long a drained or dead process is remembered. Forgetting one can only withhold resets.
const RETENTION: Duration = Duration::from_secs(3600);
/// The most processes that are remembered, apart from those that may hold a connection.
const MAX_INACTIVE_COUNT: usize = 4096;

/// One run of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Process {
    pub server_id: ServerId,
    pub endpoint: Endpoint,
    /// An instant, and how long the process had run by then.
    pub uptime: (Instant, Duration),
    /// The version of the process's announcement that `is_drained` is from.
    pub state_version: u32,
    pub is_drained: bool,
    pub drained_id_limit: u32,
    pub is_dead: bool,
    /// An instant, and how long its death had been known by then.
    pub proof_age: Option<(Instant, Duration)>,
}

impl Process {
    /// Returns `None` for a router, and for a node that is still joining.
    pub(super) fn from_member(now: Instant, info: &MemberInfo, state_version: u32) -> Option<Self> {
        Some(Self {
            server_id: info.role.server_id().filter(|_| state_version > 0)?,
            endpoint: info.endpoint,
            uptime: (now, info.uptime),
            state_version,
            is_drained: info.state == MemberState::Drained,
            drained_id_limit: info.drained_id_limit,
            is_dead: false,
            proof_age: None,
        })
    }

    pub(super) fn incarnation(&self) -> Incarnation {
        self.endpoint.incarnation
    }

    /// The time since it started.
    pub(super) fn compute_age(&self, now: Instant) -> Duration {
        self.uptime.1.saturating_add(now - self.uptime.0)
    }

    /// The time since its death was proven, or 0.
    pub(super) fn compute_proof_age(&self, now: Instant) -> Duration {
        (self.proof_age).map_or(Duration::ZERO, |(time, age)| age.saturating_add(now - time))
    }

    /// Whether it may hold a connection.
    pub(super) fn is_active(&self) -> bool {
        !self.is_drained && !self.is_dead
    }
}

#[derive(Default)]
pub(super) struct ProcessTable {
    /// Each process, and when its state last changed.
    entries: BTreeMap<Incarnation, (Process, Instant)>,
}

impl ProcessTable {
    pub(super) fn get(&self, incarnation: Incarnation) -> Option<&Process> {
        self.entries.get(&incarnation).map(|(process, _)| process)
    }

    pub(super) fn count_processes(&self) -> usize {
        self.entries.len()
    }

    /// The processes, sorted by incarnation.
    pub(super) fn iter(&self) -> impl Iterator<Item = &Process> {
        self.entries.values().map(|(process, _)| process)
    }

    /// Adds what `process` says: the later announcement wins, and death is final. Returns the merged
    /// entry if its death is new.
    pub(super) fn merge(&mut self, now: Instant, process: Process) -> Option<Process> {
        let alive = Process {
            is_dead: false,
            proof_age: None,
            ..process
        };
        let entry = self.entries.entry(process.incarnation());
        let (known, changed_at) = entry.or_insert((alive, now));
        known.drained_id_limit = known.drained_id_limit.max(process.drained_id_limit);
        if process.state_version > known.state_version {
            (known.state_version, known.is_drained) = (process.state_version, process.is_drained);
            *changed_at = now;
        }
        (process.is_dead && !known.is_dead).then(|| {
            (known.is_dead, *changed_at) = (true, now);
            known.proof_age = Some((now, process.compute_proof_age(now)));
            *known
        })
    }

    /// Forgets the processes that have long been dead or drained.
    pub(super) fn remove_expired(&mut self, now: Instant) {
        let inactive = self.entries.values().filter(|entry| !entry.0.is_active());
        let compute_age = |(process, changed_at): &(Process, Instant)| {
            process.compute_proof_age(now).max(now - *changed_at)
        };
        let mut ages: Vec<_> = inactive.map(compute_age).collect();
        let max_age = match ages.len() > MAX_INACTIVE_COUNT {
            true => RETENTION.min(*ages.select_nth_unstable(MAX_INACTIVE_COUNT).1),
            false => RETENTION,
        };
        (self.entries).retain(|_, entry| entry.0.is_active() || compute_age(entry) < max_age);
    }
}
