//! The rooms application in a simulation, and the group promises of `docs/groups.md`.
//!
//! The clients verify G3 themselves: a lost or repeated room event ends a client as corrupted.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_handoff::Step;
use quic_handoff_load::{RoomLifetimes, Workload};
use quic_handoff_types::Random;
use rand::{RngExt, SeedableRng};

use crate::simulation::Simulation;
use crate::{Action, Direction, LinkConditions, MatchSettings, Member, Scenario, Trigger};

/// It outlasts every other fault, so that all nodes learn of a repair.
const REPAIR_DELAY: Duration = Duration::from_secs(7);

/// Small rooms whose members talk all the time, and change rooms about once a second.
pub fn create_rooms_workload() -> Workload {
    Workload::parse(include_str!("rooms.toml")).expect("the embedded workload is valid")
}

impl Scenario {
    /// Replaces the clients' traffic with that of [`create_rooms_workload`], and adds some clients.
    pub fn enable_rooms(&mut self) {
        let previous = std::mem::replace(&mut self.workload, create_rooms_workload());
        self.workload.connection = previous.connection;
        self.client_count += 4;
        self.repair_crashes();
    }

    /// Enables rooms, and draws states that need a copy, rooms that outlive their members, a peer round
    /// trip of several milliseconds, and a COMMIT that comes so late that its target answers with RELEASE.
    pub fn enable_matches(&mut self) {
        self.enable_rooms();
        let mut random = Random::seed_from_u64(self.seed.rotate_left(23) ^ 0x3a7c);
        self.matches = MatchSettings {
            padding_length: random.random_range(8 << 10..80 << 10),
            has_estimate: random.random_bool(0.7),
            has_pages: random.random_bool(0.5),
            empty_lifetime: Some(Duration::from_millis(random.random_range(100..2_000))),
            ..MatchSettings::default()
        };
        let distance = Action::ImpairLink {
            members: [Member::Node(1), Member::Node(2)],
            direction: Direction::Both,
            conditions: LinkConditions {
                delay: Duration::from_micros(random.random_range(1_000..5_000)),
                ..LinkConditions::default()
            },
            duration: Duration::from_secs(3),
        };
        let node = random.random_range(1..=2);
        let commit = Trigger::Step {
            node,
            step: Step::Committed,
            skip_count: random.random_range(0..3),
        };
        let pause = Action::Pause {
            member: Member::Node(node),
            duration: Duration::from_millis(random.random_range(160..300)),
        };
        self.add_action(Trigger::Time(Duration::ZERO), distance)
            .add_action(commit, pause);
    }

    /// After a crash, joins fail until its death is proven. If no node has kept its memory, they also
    /// fail until the seeds are back. The clients keep trying, so the operator sees to both.
    fn repair_crashes(&mut self) {
        let has_crash = (self.actions.iter()).any(|(trigger, action)| {
            matches!(action, Action::Kill { member: Member::Node(node), .. } if *trigger != Trigger::SafeToStop(*node))
        });
        let mut declarations = Vec::new();
        for (trigger, action) in self.actions.iter_mut().filter(|_| has_crash) {
            match action {
                Action::Kill {
                    member: Member::Node(1 | 2),
                    restart_after,
                } => _ = restart_after.get_or_insert(REPAIR_DELAY),
                Action::Kill {
                    member: Member::Node(node),
                    restart_after: None,
                } => {
                    declarations
                        .push((*trigger, Action::DeclareDead(*node).delay_by(REPAIR_DELAY)));
                }
                _ => {}
            }
        }
        self.actions.extend(declarations);
    }

    /// Whether the nodes run the rooms application.
    pub fn has_rooms(&self) -> bool {
        self.workload.rooms.is_some()
    }
}

impl Simulation<'_> {
    /// G1 as clients see it, which is all that `chaos` and `load` can check.
    pub(crate) fn check_room_lifetimes(&mut self) {
        let mut lifetimes = RoomLifetimes::default();
        for membership in
            (self.clients.list_summaries().iter()).flat_map(|client| &client.room_memberships)
        {
            lifetimes.add_period(&membership.name, membership.room_id, membership.period_us);
        }
        for name in lifetimes.find_split_rooms() {
            let text = format_args!("G1: clients were in two rooms {name} at once");
            self.simulation
                .recorder
                .record_violation(self.simulation.now, text);
        }
    }

    /// G1: no two groups of one name run. G2: a running group has all its members on its worker.
    pub(crate) fn check_groups(&mut self) {
        let simulation = &mut self.simulation;
        let mut owners = BTreeMap::new();
        let groups = Vec::from_iter(self.nodes.iter().flat_map(|(&server_id, node)| {
            let now = node.get_local_time(simulation);
            let threads = (node.workers.iter())
                .filter(move |it| !it.is_killed() && it.worker.may_run_groups(now));
            let groups = threads.flat_map(|thread| thread.worker.list_groups());
            groups.map(move |group| (server_id, group))
        }));
        let epochs = &mut simulation.recorder.group_epochs;
        for (_, group) in groups
            .iter()
            .filter(|_| simulation.scenario.has_replication)
        {
            let epoch = epochs.entry(group.id).or_default();
            *epoch = group.epoch.max(*epoch);
        }
        for (server_id, group) in groups {
            // A replaced owner runs until it hears of that, and none of its output leaves.
            if simulation.recorder.group_epochs.get(&group.id) <= Some(&group.epoch) {
                let name = group.name;
                if let Some(other) = owners.insert(name, server_id) {
                    let text = format_args!("G1: {name} runs on nodes {other} and {server_id}");
                    simulation.recorder.record_violation(simulation.now, text);
                }
                if group.absent_member_count > 0 {
                    let text = format_args!("G2: {name} runs without one of its members");
                    simulation.recorder.record_violation(simulation.now, text);
                }
            }
        }
    }
}
