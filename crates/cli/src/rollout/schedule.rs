//! Decides which node is patched next, to which targets it drains, and how many run at once.
//!
//! Each node drains to one that has just been patched, and so is empty. A connection then moves once,
//! unless it was on one of the first nodes, and the load stays even.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;

use quic_handoff_types::ServerId;

/// The preferred targets of a drain without an empty one. A drain uses no more if they have room.
const TARGET_COUNT: usize = 8;
/// How often one node's drain is started at most.
const MAX_ATTEMPT_COUNT: u32 = 8;
/// The site struggles if one in this many drains goes badly. Fewer only show slow machines.
pub const TROUBLED_DRAIN_DIVISOR: usize = 4;
/// The first wave has one in this many nodes, but at least the second number. Nothing shows yet how
/// many drains the site can carry.
const INITIAL_CONCURRENCY_DIVISOR: usize = 10;
const MIN_INITIAL_CONCURRENCY: usize = 16;

pub struct Schedule {
    queue: VecDeque<ServerId>,
    /// Nodes that could not be patched at their turn. Each gets one more, after all others.
    deferred: BTreeSet<ServerId>,
    active: BTreeSet<ServerId>,
    /// The nodes that will not be drained.
    settled: Vec<ServerId>,
    /// Those among them that were patched, and have not been a target since.
    empty_targets: VecDeque<ServerId>,
    slow_targets: BTreeSet<ServerId>,
    attempt_counts: BTreeMap<ServerId, u32>,
    /// The machine of each node that needs a drain.
    pub hosts: BTreeMap<ServerId, IpAddr>,
    /// No drain prefers these, even after their patch. Their machines need that time for the next drain.
    pub slow_nodes: BTreeSet<ServerId>,
    max_unavailable: usize,
    /// How many nodes may be in progress now. It halves when the site struggles, and grows by one
    /// with each drain that goes well.
    concurrency: usize,
    /// Whether each of the latest `concurrency` drains since the halving went well.
    recent_outcomes: VecDeque<bool>,
    start_count: usize,
    /// The `start_count` at the latest halving. Earlier drains ran under the old load.
    reduction_index: usize,
    /// The patched nodes that do not answer, which count as unavailable.
    pub silent_count: usize,
}

pub enum Step {
    Patch(Assignment),
    Wait,
    Finish,
}

pub struct Assignment {
    pub server_id: ServerId,
    pub preferred_targets: Vec<ServerId>,
    /// Counts this node's drains from 1.
    pub attempt: u32,
    /// Counts all assignments from 0.
    pub index: usize,
    has_empty_target: bool,
    started_alone: bool,
}

/// How an [`Assignment`] has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Completion {
    /// The node was patched, and is empty and serving.
    Emptied,
    /// Its drain must be repeated.
    Unfinished,
    /// It was not touched, and may be ready later.
    Deferred,
    /// It is no target, and needs no further turn.
    Ended,
}

/// Moves the nodes with under a third of the median `spare_cpu` forward, because their drains take
/// longest. They are spaced out, so that a wave has few of them, and they stay in the first half of
/// `queue`, because the first wave drains to its end. Returns them.
pub fn advance_slow_nodes(
    queue: &mut Vec<ServerId>,
    spare_cpu: &BTreeMap<ServerId, u64>,
) -> BTreeSet<ServerId> {
    let mut values: Vec<_> = spare_cpu.values().copied().collect();
    values.sort_unstable();
    let threshold = values.get(values.len() / 2).map_or(0, |median| median / 3);
    let is_slow = |id: &mut ServerId| spare_cpu.get(id).is_some_and(|&it| it < threshold);
    let mut slow_nodes: Vec<_> = queue.extract_if(.., is_slow).collect();
    slow_nodes.sort_by_key(|id| spare_cpu[id]);
    let max_spacing = (queue.len() + slow_nodes.len()) / 2 / slow_nodes.len().max(1);
    let spacing = max_spacing.clamp(1, TROUBLED_DRAIN_DIVISOR + 1);
    for (rank, &server_id) in slow_nodes.iter().enumerate() {
        queue.insert((rank * spacing).min(queue.len()), server_id);
    }
    slow_nodes.into_iter().collect()
}

impl Schedule {
    pub fn new(queue: Vec<ServerId>, settled: Vec<ServerId>, max_unavailable: usize) -> Self {
        let site_size = queue.len() + settled.len();
        let initial_concurrency =
            (site_size / INITIAL_CONCURRENCY_DIVISOR).max(MIN_INITIAL_CONCURRENCY);
        Self {
            queue: queue.into(),
            deferred: BTreeSet::new(),
            active: BTreeSet::new(),
            settled,
            empty_targets: VecDeque::new(),
            slow_targets: BTreeSet::new(),
            attempt_counts: BTreeMap::new(),
            hosts: BTreeMap::new(),
            slow_nodes: BTreeSet::new(),
            max_unavailable,
            concurrency: max_unavailable.min(initial_concurrency),
            recent_outcomes: VecDeque::new(),
            start_count: 0,
            reduction_index: 0,
            silent_count: 0,
        }
    }

    /// `is_serving` tells which nodes can be targets.
    pub fn take_step(&mut self, is_serving: impl Fn(ServerId) -> bool) -> Step {
        if self.queue.is_empty() && self.active.is_empty() {
            return Step::Finish;
        }
        let limit = (self.concurrency).min(self.max_unavailable.saturating_sub(self.silent_count));
        if self.active.len() >= limit {
            return Step::Wait;
        }
        let Some(server_id) = self.take_next_node() else {
            return Step::Wait;
        };
        let empty_target = self.empty_targets.pop_front();
        let attempt_count = self.attempt_counts.entry(server_id).or_default();
        *attempt_count += 1;
        let assignment = Assignment {
            server_id,
            attempt: *attempt_count,
            preferred_targets: match empty_target {
                Some(target) => vec![target],
                None => self.select_loaded_targets(is_serving),
            },
            index: self.start_count,
            has_empty_target: empty_target.is_some(),
            started_alone: self.active.is_empty(),
        };
        self.start_count += 1;
        self.active.insert(server_id);
        Step::Patch(assignment)
    }

    /// Drains on one machine compete for its CPU time, so this takes the first node of the next wave
    /// whose machine has the fewest in progress. A repeated drain keeps its position.
    fn take_next_node(&mut self) -> Option<ServerId> {
        let count_competitors = |id: &ServerId| match self.hosts.get(id) {
            Some(host) if !self.attempt_counts.contains_key(id) => (self.active.iter())
                .filter(|&other| self.hosts.get(other) == Some(host))
                .count(),
            _ => 0,
        };
        let wave = self.queue.iter().take(self.concurrency).enumerate();
        let (index, _) = wave.min_by_key(|(_, id)| count_competitors(id))?;
        self.queue.remove(index)
    }

    /// Prefers nodes that will not be drained, if there is one for each simultaneous drain, and else
    /// those that are drained last. Simultaneous drains get different ones.
    fn select_loaded_targets(&self, is_serving: impl Fn(ServerId) -> bool) -> Vec<ServerId> {
        let is_usable = |id: &&ServerId| {
            is_serving(**id) && !self.slow_targets.contains(id) && !self.slow_nodes.contains(id)
        };
        let mut targets: Vec<_> = self.settled.iter().filter(is_usable).copied().collect();
        if targets.len() >= self.concurrency {
            return targets;
        }
        // The rest of this wave leaves at once, and the next one may while this drain still runs.
        let wave_rest = self.concurrency.saturating_sub(self.active.len() + 1);
        let later = self.queue.iter().skip(wave_rest).filter(is_usable);
        let later_count = later.clone().count();
        let share =
            (later_count.saturating_sub(self.concurrency) / self.concurrency).min(TARGET_COUNT);
        let later = later.rev().copied();
        if self.concurrency == 1 || share == 0 {
            targets.extend(later);
        } else {
            targets.extend(later.skip(self.active.len() * share).take(share));
        }
        targets
    }

    /// Whether the drain of `assignment` may be repeated at all.
    pub fn has_attempts_left(assignment: &Assignment) -> bool {
        assignment.attempt < MAX_ATTEMPT_COUNT
    }

    /// Whether another node was in progress at some time during `assignment`.
    pub fn has_overlapped(&self, assignment: &Assignment) -> bool {
        !assignment.started_alone || self.start_count > assignment.index + 1
    }

    /// Adapts the concurrency to the drain of `assignment`. Returns the new value if it has fallen.
    pub fn adapt_concurrency(
        &mut self,
        assignment: &Assignment,
        is_healthy: bool,
    ) -> Option<usize> {
        if assignment.index < self.reduction_index {
            return None;
        }
        let previous = self.concurrency;
        self.recent_outcomes.push_front(is_healthy);
        self.recent_outcomes.truncate(previous);
        let troubled_count = self
            .recent_outcomes
            .iter()
            .filter(|is_healthy| !**is_healthy)
            .count();
        if is_healthy {
            self.concurrency = (previous + 1).min(self.max_unavailable);
        } else if troubled_count * TROUBLED_DRAIN_DIVISOR >= previous {
            self.recent_outcomes.clear();
            (self.concurrency, self.reduction_index) = ((previous / 2).max(1), self.start_count);
        }
        (self.concurrency < previous).then_some(self.concurrency)
    }

    pub fn avoid_target(&mut self, server_id: ServerId) {
        self.slow_targets.insert(server_id);
        self.empty_targets.retain(|&it| it != server_id);
    }

    pub fn complete_assignment(&mut self, assignment: &Assignment, completion: Completion) {
        let server_id = assignment.server_id;
        self.active.remove(&server_id);
        match completion {
            Completion::Emptied if self.slow_nodes.contains(&server_id) => {}
            Completion::Emptied => {
                self.slow_targets.remove(&server_id);
                self.settled.push(server_id);
                self.empty_targets.push_back(server_id);
            }
            // It may be cordoned, so it comes before any other node is taken out of service.
            Completion::Unfinished => self.queue.push_front(server_id),
            Completion::Deferred if self.deferred.insert(server_id) => {
                self.queue.push_back(server_id)
            }
            Completion::Deferred | Completion::Ended => {}
        }
        if assignment.has_empty_target && completion == Completion::Deferred {
            (self.empty_targets).push_front(assignment.preferred_targets[0]);
        }
    }

    /// The queued nodes, from the one that is patched last.
    pub fn iter_last_nodes(&self) -> impl Iterator<Item = ServerId> {
        self.queue.iter().rev().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_schedule(node_count: u16, max_unavailable: usize) -> Schedule {
        let queue = (1..=node_count).map(ServerId).collect();
        Schedule::new(queue, Vec::new(), max_unavailable)
    }

    fn start_wave(schedule: &mut Schedule) -> Vec<Assignment> {
        std::iter::from_fn(|| match schedule.take_step(|_| true) {
            Step::Patch(assignment) => Some(assignment),
            Step::Wait | Step::Finish => None,
        })
        .collect()
    }

    fn finish_wave(schedule: &mut Schedule, wave: &[Assignment], is_healthy: bool) {
        for assignment in wave {
            schedule.adapt_concurrency(assignment, is_healthy);
            schedule.complete_assignment(assignment, Completion::Emptied);
        }
    }

    #[test]
    fn only_the_first_wave_drains_to_unpatched_nodes_and_spares_the_second() {
        let mut schedule = create_schedule(400, 40);
        let mut previous = start_wave(&mut schedule);
        let targets = previous.iter().flat_map(|it| &it.preferred_targets);
        let mut targets: Vec<_> = targets.map(|id| id.0).collect();
        targets.sort();
        assert_eq!(targets, Vec::from_iter(81..=400));
        for _ in 1..10 {
            finish_wave(&mut schedule, &previous, true);
            let wave = start_wave(&mut schedule);
            assert_eq!(wave.len(), 40);
            for (assignment, earlier) in wave.iter().zip(&previous) {
                assert_eq!(assignment.preferred_targets, [earlier.server_id]);
            }
            previous = wave;
        }
        finish_wave(&mut schedule, &previous, true);
        assert!(matches!(schedule.take_step(|_| true), Step::Finish));
    }

    #[test]
    fn nodes_of_one_machine_take_turns() {
        // The first five share a machine, as after `advance_slow_nodes`.
        let mut schedule = create_schedule(100, 10);
        let get_host = |id: u8| IpAddr::from([10, 0, 0, id.max(5)]);
        schedule.hosts = (1..=100)
            .map(|id| (ServerId(id.into()), get_host(id)))
            .collect();
        for expected_id in 1..=5 {
            let wave = start_wave(&mut schedule);
            let ids = wave.iter().map(|it| it.server_id.0);
            assert_eq!(wave.len(), 10);
            assert_eq!(Vec::from_iter(ids.filter(|&id| id <= 5)), [expected_id]);
            finish_wave(&mut schedule, &wave, true);
        }
    }

    #[test]
    fn slow_nodes_are_no_preferred_targets_before_or_after_their_patch() {
        let mut schedule = create_schedule(100, 10);
        let slow_nodes = [1, 25].map(ServerId);
        schedule.slow_nodes = slow_nodes.into();
        for _ in 0..10 {
            let wave = start_wave(&mut schedule);
            for targets in wave.iter().map(|it| &it.preferred_targets) {
                assert!(!targets.is_empty() && !targets.iter().any(|id| slow_nodes.contains(id)));
            }
            finish_wave(&mut schedule, &wave, true);
        }
    }

    #[test]
    fn concurrency_halves_once_for_each_bad_wave_and_recovers() {
        let mut schedule = create_schedule(400, 40);
        let wave_sizes = [false, false, false, true, true, true, true].map(|is_healthy| {
            let wave = start_wave(&mut schedule);
            finish_wave(&mut schedule, &wave, is_healthy);
            wave.len()
        });
        assert_eq!(wave_sizes, [40, 20, 10, 5, 10, 20, 40]);
    }

    #[test]
    fn concurrency_above_a_tenth_of_the_site_is_reached_by_doubling() {
        let mut schedule = create_schedule(1000, 300);
        let wave_sizes = [(); 3].map(|()| {
            let wave = start_wave(&mut schedule);
            finish_wave(&mut schedule, &wave, true);
            wave.len()
        });
        assert_eq!(wave_sizes, [100, 200, 300]);
    }

    #[test]
    fn few_slow_machines_do_not_reduce_the_concurrency() {
        let mut schedule = create_schedule(400, 40);
        for _ in 0..10 {
            let wave = start_wave(&mut schedule);
            assert_eq!(wave.len(), 40);
            finish_wave(&mut schedule, &wave[..37], true);
            finish_wave(&mut schedule, &wave[37..], false);
        }
    }

    #[test]
    fn slow_nodes_come_early_and_apart() {
        let mut queue: Vec<_> = (1..=12).map(ServerId).collect();
        let get_spare_cpu = |id: ServerId| match id.0 {
            11 => 20,
            12 => 0,
            _ => 100 + u64::from(id.0),
        };
        let spare_cpu = queue.iter().map(|&id| (id, get_spare_cpu(id))).collect();
        advance_slow_nodes(&mut queue, &spare_cpu);
        assert_eq!(queue, [12, 1, 2, 11, 3, 4, 5, 6, 7, 8, 9, 10].map(ServerId));
    }

    #[test]
    fn silent_patched_nodes_count_as_unavailable() {
        let mut schedule = create_schedule(10, 3);
        schedule.silent_count = 3;
        assert!(matches!(schedule.take_step(|_| true), Step::Wait));
        schedule.silent_count = 1;
        assert_eq!(start_wave(&mut schedule).len(), 2);
    }

    #[test]
    fn repeated_drain_comes_first_and_avoids_its_slow_target() {
        let mut schedule = create_schedule(4, 1);
        let wave = start_wave(&mut schedule);
        finish_wave(&mut schedule, &wave, true);
        let wave = start_wave(&mut schedule);
        schedule.avoid_target(ServerId(1));
        schedule.complete_assignment(&wave[0], Completion::Unfinished);
        let retry = &start_wave(&mut schedule)[0];
        assert_eq!((retry.server_id, retry.attempt), (ServerId(2), 2));
        assert_eq!(retry.preferred_targets, [ServerId(4), ServerId(3)]);
    }

    #[test]
    fn deferred_node_gets_one_more_turn_and_passes_its_target_on() {
        let mut schedule = create_schedule(3, 1);
        let mut turns = Vec::new();
        while let Step::Patch(assignment) = schedule.take_step(|_| true) {
            turns.push((assignment.server_id.0, assignment.preferred_targets[0].0));
            let completion = match assignment.server_id.0 {
                2 => Completion::Deferred,
                _ => Completion::Emptied,
            };
            schedule.complete_assignment(&assignment, completion);
        }
        assert_eq!(turns, [(1, 3), (2, 1), (3, 1), (2, 3)]);
    }
}
