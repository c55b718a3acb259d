//! Which nodes could have taken a drain's connections.
//!
//! It uses only the scenario and the injected faults. What a node reports about itself or its peers
//! excuses neither a refused drain nor the close that follows a SIGTERM.

use quic_handoff_checker::{Fault, FaultKind};

use crate::Member;
use crate::node::get_capacity;
use crate::simulation_state::{SEED_NODES, SimulationState};

/// After a node has started or been undrained, its peers know that within this time.
const ANNOUNCEMENT_US: u64 = 100_000;

/// A period in which the scenario has a node stopped, cordoned or drained.
pub(crate) struct Absence {
    pub server_id: u16,
    pub start_us: u64,
    pub end_us: Option<u64>,
}

impl SimulationState<'_> {
    /// The peers of `source` that were in service from `start_us` to `end_us`, and had room for every client.
    pub(crate) fn list_available_targets(
        &self,
        source: u16,
        start_us: u64,
        end_us: u64,
    ) -> Vec<u16> {
        let is_blocked = |server_id| {
            self.muted_nodes.contains(&server_id)
                || self.blocked_service_nodes.contains(&server_id)
                || (self.blocked_tunnels.iter()).any(|it| it.1 == Member::Node(server_id))
        };
        let scenario = self.scenario;
        let is_available = |&server_id: &u16| {
            server_id != source
                && !scenario.allows_refusal
                && get_capacity(scenario, server_id) as usize >= 2 * scenario.client_count
                && !self.is_absent(server_id, start_us, end_us)
                && !is_blocked(server_id)
        };
        (1..=scenario.node_count).filter(is_available).collect()
    }

    /// Whether node `server_id` was out of service at any time from `start_us` to `end_us`.
    fn is_absent(&self, server_id: u16, start_us: u64, end_us: u64) -> bool {
        self.recorder.absences.iter().any(|absence| {
            absence.server_id == server_id
                && absence.start_us <= end_us
                && (absence.end_us).is_none_or(|time_us| start_us <= time_us + ANNOUNCEMENT_US)
        })
    }

    /// Whether neither node `server_id` nor one of its links had a fault from `start_us` to `end_us`.
    pub(crate) fn is_healthy(&self, server_id: u16, start_us: u64, end_us: u64) -> bool {
        let is_affected = |fault: &Fault| {
            fault.involves_node(server_id) && fault.affects_period(start_us, end_us)
        };
        !self.recorder.faults.iter().any(is_affected)
    }

    /// Whether a peer of `source` was available and healthy from `start_us` until now.
    pub(crate) fn has_healthy_peer(&self, source: u16, start_us: u64) -> bool {
        let end_us = self.now.as_micros();
        let targets = self.list_available_targets(source, start_us, end_us);
        (targets.into_iter()).any(|target| self.is_healthy(target, start_us, end_us))
    }

    /// Whether node `server_id` may know no peer at `time_us`, because since its start every other seed
    /// has been absent or affected by a fault, and at least one had a fault. One live seed is enough to join.
    fn may_be_joining(&self, server_id: u16, time_us: u64) -> bool {
        let mut starts = self.recorder.start_times.iter();
        let latest = starts.rfind(|it| it.0 == server_id && it.1.as_micros() <= time_us);
        let start_us = latest.map_or(0, |it| it.1.as_micros());
        let has_fault = |seed| {
            self.recorder.faults.iter().any(|fault| {
                fault.involves_node(seed)
                    && fault.start_us <= start_us
                    && fault.affects_period(time_us, time_us)
            })
        };
        let mut seeds = SEED_NODES.into_iter().filter(|&seed| seed != server_id);
        seeds.clone().any(has_fault)
            && seeds.all(|seed| has_fault(seed) || self.is_absent(seed, start_us, time_us))
    }

    /// Records for each drain whether it had a target. The run must have ended.
    pub(crate) fn classify_drains(&mut self) {
        for index in 0..self.recorder.drains.len() {
            let drain = &self.recorder.drains[index];
            let (start_us, end_us) = (drain.start_us, drain.end_us);
            let requested = &self.recorder.drain_targets[index];
            let mut targets = self.list_available_targets(drain.server_id, start_us, end_us);
            targets.retain(|target| requested.is_empty() || requested.contains(target));
            let has_healthy_target = !self.may_be_joining(drain.server_id, start_us)
                && (targets.iter()).any(|&target| self.is_healthy(target, start_us, end_us));
            let has_fault = self.recorder.faults.iter().any(|fault| {
                fault.kind != FaultKind::UnresolvedNeighbor
                    && fault.affects_period(start_us, end_us)
            });
            let may_lack_target =
                self.scenario.allows_refusal || self.scenario.may_lack_target || has_fault;
            let drain = &mut self.recorder.drains[index];
            drain.may_be_refused |= targets.is_empty() && may_lack_target;
            drain.has_healthy_target = has_healthy_target;
        }
    }
}
