//! Whole sites of [`Directory`]s on a lossy network, with membership that follows the partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_directory::{
    Directory, GroupId, Holder, HolderState, NameHash, Process, Resolution, Site, SiteNode,
};
use quic_handoff_types::mutation::{Mutation, set_active_mutation};
use quic_handoff_types::{Instant, Random, WorkerId};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::{create_process, get_address};

const WORKER_COUNT: u8 = 2;
const SEED_COUNT: usize = 2;
const STEP: Duration = Duration::from_millis(1);

struct Node {
    process: Process,
    workers: Vec<Directory>,
    /// Nodes reach each other if this is equal.
    side: u8,
    is_drained: bool,
    /// The nodes that its earlier process has listed on disk.
    known_nodes: Vec<usize>,
    /// The processes in its copy of the site's registry, and the silent ones whose copies have expired.
    registered: Vec<Process>,
    informed: Vec<Process>,
}

struct SiteState {
    now: Instant,
    random: Random,
    nodes: Vec<Node>,
    dead: BTreeSet<Process>,
    loss_probability: f64,
    in_flight: Vec<(Instant, WorkerId, WorkerId, Vec<u8>)>,
    message_count: usize,
    /// Every running group, with its holder and epoch.
    groups: BTreeMap<NameHash, (GroupId, Holder, u64)>,
    duplicate_count: usize,
    resolutions: BTreeMap<NameHash, Resolution>,
}

impl SiteState {
    fn start(node_count: usize, seed: u64) -> Self {
        let mut world = Self {
            now: Instant::default(),
            random: Random::seed_from_u64(seed),
            nodes: Vec::new(),
            dead: BTreeSet::new(),
            loss_probability: 0.0,
            in_flight: Vec::new(),
            message_count: 0,
            groups: BTreeMap::new(),
            duplicate_count: 0,
            resolutions: BTreeMap::new(),
        };
        world.nodes = (0..node_count)
            .map(|index| world.start_node(index))
            .collect();
        world.publish_membership();
        world.run_for(1_500);
        assert!((0..node_count).all(|node| world.is_registered(node)));
        world
    }

    fn start_node(&mut self, node: usize) -> Node {
        let process = create_process(node, self.random.random());
        let create_worker = |index| {
            let (holder, random) = (
                Holder { process, index },
                Random::from_rng(&mut self.random),
            );
            Directory::new(holder, WORKER_COUNT, random)
        };
        Node {
            process,
            workers: (0..WORKER_COUNT).map(create_worker).collect(),
            side: 0,
            is_drained: false,
            known_nodes: Vec::new(),
            registered: Vec::new(),
            informed: Vec::new(),
        }
    }

    fn is_registered(&self, node: usize) -> bool {
        (self.nodes[node].workers.iter()).all(Directory::can_hold_groups)
    }

    fn publish_membership(&mut self) {
        for index in 0..self.nodes.len() {
            let is_visible = |node: &&Node| node.side == self.nodes[index].side;
            let describe = |node: &Node| SiteNode {
                process: node.process,
                is_leaving: node.is_drained,
                is_drained: node.is_drained,
            };
            let site = Site {
                local_address: get_address(index),
                nodes: self.nodes.iter().filter(is_visible).map(describe).collect(),
                has_all_nodes: true,
                silent_nodes: Vec::new(),
                absent_nodes: (self.nodes[index].known_nodes.iter())
                    .filter(|node| !is_visible(&&self.nodes[**node]))
                    .map(|node| self.nodes[*node].process.server_id)
                    .collect(),
                absent_seeds: (0..SEED_COUNT)
                    .filter(|seed| !is_visible(&&self.nodes[*seed]))
                    .map(get_address)
                    .collect(),
                has_legacy_node: false,
                registered: (self.nodes[index]
                    .registered
                    .iter()
                    .map(|&it| (it, WORKER_COUNT)))
                .collect(),
                informed: self.nodes[index].informed.clone(),
            };
            (self.nodes[index].workers.iter_mut())
                .for_each(|worker| worker.set_site(self.now, site.clone()));
        }
    }

    fn get_worker(&mut self, worker: WorkerId) -> &mut Directory {
        &mut self.nodes[usize::from(worker.server_id.0)].workers[usize::from(worker.index)]
    }

    fn list_holders(&self) -> Vec<Holder> {
        let processes = self.nodes.iter().map(|node| node.process);
        (processes
            .flat_map(|process| (0..WORKER_COUNT).map(move |index| Holder { process, index })))
        .collect()
    }

    fn get_side(&self, worker: WorkerId) -> u8 {
        self.nodes[usize::from(worker.server_id.0)].side
    }

    fn run_for(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.now += STEP;
            let now = self.now;
            let due: Vec<_> = self.in_flight.extract_if(.., |m| m.0 <= now).collect();
            for (_, sender, receiver, bytes) in due {
                if self.get_side(sender) == self.get_side(receiver) {
                    self.get_worker(receiver)
                        .handle_message(now, sender, &bytes);
                }
            }
            for holder in self.list_holders() {
                self.poll_worker(holder);
            }
        }
    }

    fn poll_worker(&mut self, holder: Holder) {
        let node = &mut self.nodes[usize::from(holder.process.server_id.0)];
        let worker = &mut node.workers[usize::from(holder.index)];
        let send = |receiver, bytes: &[u8]| {
            self.message_count += 1;
            if !self.random.random_bool(self.loss_probability) {
                let is_late = self.random.random_bool(self.loss_probability);
                let arrival =
                    self.now + STEP * self.random.random_range(1..=1 + 300 * u32::from(is_late));
                (self.in_flight).push((arrival, holder.into(), receiver, bytes.to_vec()));
            }
        };
        worker.poll(self.now, |process| self.dead.contains(&process), send);
        while let Some((name, resolution)) = worker.poll_resolution() {
            // A worker that is not registered yet only asks.
            if resolution != Resolution::Absent {
                self.resolutions.entry(name).or_insert(resolution);
            }
            if let Resolution::Create(group) = resolution {
                let replaced = self.groups.insert(name, (group, holder, 0));
                self.duplicate_count += usize::from(replaced.is_some());
            }
        }
    }

    /// Claims `name` on `node` for up to 2 s, and returns the first answer.
    fn join(&mut self, node: usize, name: &str) -> Option<Resolution> {
        let name = NameHash::new(name);
        self.resolutions.clear();
        for _ in 0..400 {
            self.nodes[node].workers[1].send_query(name, true);
            self.run_for(5);
            if self.resolutions.contains_key(&name) {
                break;
            }
        }
        self.nodes[node].workers[1].withdraw_claim(name);
        self.resolutions.remove(&name)
    }

    fn move_group(&mut self, name: NameHash) {
        let (group, source, epoch) = self.groups[&name];
        let holders = self.list_holders().into_iter();
        let target = (holders.filter(|h| h.process != source.process)).choose(&mut self.random);
        let target = target.expect("the site has another node");
        if self.get_side(source.into()) == self.get_side(target.into())
            && self.get_worker(target.into()).can_hold_groups()
        {
            (self.get_worker(target.into())).hold_group(group, HolderState::Running(epoch + 1));
            self.get_worker(source.into()).release_group(group);
            self.groups.insert(name, (group, target, epoch + 1));
        }
    }

    fn list_names(&self, node: usize) -> Vec<NameHash> {
        let groups = self.groups.iter();
        let local = groups.filter(|(_, group)| group.1.process == self.nodes[node].process);
        local.map(|(name, _)| *name).collect()
    }

    /// Drains a node, and returns whether it became safe to stop.
    fn drain(&mut self, node: usize) -> bool {
        self.nodes[node].is_drained = true;
        self.publish_membership();
        (0..500).any(|_| {
            (self.list_names(node).into_iter()).for_each(|name| self.move_group(name));
            self.run_for(1);
            !self.nodes[node].workers[0].is_departure_pending()
        })
    }

    /// Replaces a node's process. Only `is_death_proven` tells the others about the old one.
    fn restart(&mut self, node: usize, is_death_proven: bool) {
        for name in self.list_names(node) {
            self.groups.remove(&name);
        }
        (self.dead).extend(is_death_proven.then_some(self.nodes[node].process));
        self.nodes[node] = self.start_node(node);
        self.publish_membership();
    }

    fn set_side(&mut self, node: usize, side: u8) {
        self.nodes[node].side = side;
        self.publish_membership();
    }

    /// Claims, moves or ends a random group in each step.
    fn run_with_traffic(&mut self, step_count: usize) {
        for _ in 0..step_count {
            let name = NameHash::new(&self.random.random_range(0..30).to_string());
            let holder = self.list_holders().into_iter().choose(&mut self.random);
            let holder = holder.expect("the site has a worker");
            match (
                self.groups.get(&name).copied(),
                self.random.random_range(0..20),
            ) {
                (Some((group, holder, _)), 0) => {
                    self.groups.remove(&name);
                    self.get_worker(holder.into()).end_group(group);
                }
                (Some(_), 1..5) => self.move_group(name),
                (Some(group), _) if group.1 == holder => {}
                _ => self.get_worker(holder.into()).send_query(name, true),
            }
            self.run_for(1);
        }
    }
}

fn is_creation(resolution: Option<Resolution>) -> bool {
    matches!(resolution, Some(Resolution::Create(_)))
}

#[test]
fn creation_costs_ten_messages_in_a_site_of_any_size() {
    for node_count in [4, 40] {
        let mut world = SiteState::start(node_count, 1);
        // Comparisons of registries are periodic, and none is due in this time.
        world.run_for(50);
        world.message_count = 0;
        assert!(is_creation(world.join(0, "lobby")));
        assert_eq!(world.message_count, 10, "{node_count} nodes");
    }
}

#[test]
fn name_of_a_silent_node_is_free_only_after_its_proven_death() {
    let mut world = SiteState::start(4, 2);
    let names = ["a", "b", "c", "d", "e", "f", "g", "h"];
    assert!(names.iter().all(|name| is_creation(world.join(3, name))));
    world.set_side(3, 1);
    assert!(!names.iter().any(|name| is_creation(world.join(0, name))));
    world.dead.insert(world.nodes[3].process);
    world.groups.clear();
    world.publish_membership();
    assert!(names.iter().all(|name| is_creation(world.join(0, name))));
}

#[test]
fn group_is_found_after_every_node_has_drained_and_restarted() {
    let mut world = SiteState::start(3, 3);
    assert!(is_creation(world.join(0, "lobby")));
    for node in (0..3).cycle().take(9) {
        assert!(world.drain(node));
        world.restart(node, false);
        world.run_for(100);
        assert!(world.is_registered(node));
        let holder = world.groups[&NameHash::new("lobby")].1;
        assert_eq!(world.join(node, "lobby"), Some(Resolution::Found(holder)));
    }
}

#[test]
fn drained_node_that_never_returns_blocks_nothing() {
    let mut world = SiteState::start(4, 4);
    assert!(world.drain(3));
    world.set_side(3, 1);
    world.restart(2, true);
    assert!((0..20).all(|name| is_creation(world.join(2, &name.to_string()))));
}

#[test]
fn name_of_a_group_that_was_lost_in_a_handoff_becomes_free() {
    let mut world = SiteState::start(3, 5);
    assert!(is_creation(world.join(0, "lobby")));
    let (_, (group, holder, _)) = world.groups.pop_first().unwrap();
    world.get_worker(holder.into()).release_group(group);
    assert!((0..200).any(|_| is_creation(world.join(0, "lobby"))));
}

/// Returns the number of groups that were created while one of that name was running.
fn run_faults(seed: u64) -> usize {
    let mut world = SiteState::start(4, seed);
    world.loss_probability = 0.05;
    for _ in 0..12 {
        let node = world.random.random_range(0..4);
        let keeps_memory = node >= SEED_COUNT || world.is_registered(1 - node);
        match world.random.random_range(0..5) {
            0 if keeps_memory => world.restart(node, true),
            1 if world.drain(node) && keeps_memory => world.restart(node, false),
            2 => world.set_side(node, 1),
            _ => {
                world.nodes[node].is_drained = false;
                (0..4).for_each(|node| world.set_side(node, 0));
            }
        }
        let step_count = world.random.random_range(1..1_300);
        world.run_with_traffic(step_count);
    }
    for node in 0..4 {
        world.nodes[node].is_drained = false;
        world.set_side(node, 0);
    }
    world.loss_probability = 0.0;
    world.run_for(2_000);
    let is_usable = (0..20).all(|name| is_creation(world.join(name % 4, &format!("new {name}"))));
    assert!(is_usable || world.duplicate_count > 0, "seed {seed}");
    world.duplicate_count
}

#[test]
fn no_second_group_appears_under_loss_partitions_crashes_and_drains() {
    for seed in 0..100 {
        assert_eq!(run_faults(seed), 0, "seed {seed}");
    }
}

#[test]
fn silence_as_proof_of_death_creates_a_second_group() {
    set_active_mutation(Some(Mutation::SilenceProvesGroupDeath));
    let mut world = SiteState::start(4, 6);
    assert!(is_creation(world.join(3, "lobby")));
    world.set_side(3, 1);
    assert!(is_creation(world.join(0, "lobby")));
    assert_eq!(world.duplicate_count, 1);
}

#[test]
fn altered_messages_cause_no_panic() {
    let mut world = SiteState::start(3, 7);
    for _ in 0..3_000 {
        world
            .in_flight
            .retain(|(_, _, to, _)| to.server_id.0 < 3 && to.index < WORKER_COUNT);
        for (_, _, _, bytes) in &mut world.in_flight {
            let index = world.random.random_range(0..bytes.len());
            bytes[index] = world.random.random();
        }
        world.run_with_traffic(1);
    }
    assert!(world.message_count > 3_000);
}

#[test]
fn restarted_seed_that_is_cut_off_creates_nothing() {
    let mut world = SiteState::start(3, 9);
    assert!(is_creation(world.join(2, "lobby")));
    world.restart(0, true);
    world.set_side(0, 1);
    assert_eq!(world.join(0, "lobby"), None);
}

#[test]
fn drained_node_that_is_cut_off_is_not_safe_to_stop() {
    let mut world = SiteState::start(3, 10);
    world.set_side(2, 1);
    assert!(!world.drain(2));
    world.set_side(2, 0);
    assert!(world.drain(2));
}

#[test]
fn one_restarted_seed_that_remembers_a_cut_off_node_prevents_a_second_group() {
    for remembering_seed in 0..SEED_COUNT {
        let mut world = SiteState::start(3, 11);
        assert!(is_creation(world.join(2, "lobby")));
        world.set_side(2, 1);
        world.restart(0, true);
        world.restart(1, true);
        world.nodes[remembering_seed].known_nodes = vec![0, 1, 2];
        world.publish_membership();
        assert_eq!([0, 1].map(|node| world.join(node, "lobby")), [None, None]);
        world.set_side(2, 0);
        let holder = world.groups[&NameHash::new("lobby")].1;
        assert_eq!(world.join(0, "lobby"), Some(Resolution::Found(holder)));
    }
}

/// Node 0 holds a group, and its only peer, node 1, has restarted while node 2 was silent.
fn restart_beside_a_silent_node() -> SiteState {
    let mut world = SiteState::start(3, 12);
    assert!(is_creation(world.join(0, "lobby")));
    world.set_side(2, 1);
    world.restart(1, true);
    world.run_for(2_000);
    world
}

/// Node 1 takes the group without the consent of node 2, whose copy of the site's registry has expired.
/// Node 2 returns, and learns of both deaths before it hears node 1. Returns the number of second groups.
fn count_duplicates_after_a_registration_beside_a_silent_node() -> usize {
    let mut world = restart_beside_a_silent_node();
    let now = world.now;
    (world.nodes[2].workers.iter_mut()).for_each(|worker| worker.set_copy_end(now, now));
    world.nodes[1].informed = vec![world.nodes[2].process];
    world.publish_membership();
    assert!(world.drain(0), "the only peer takes no groups");
    world.restart(0, true);
    world.set_side(0, 1);
    world.join(2, "lobby");
    // Its next copy lists node 1, which it still does not hear.
    world.nodes[2].registered = vec![world.nodes[1].process];
    world.publish_membership();
    (world.nodes[2].workers.iter_mut()).for_each(|worker| worker.set_copy_end(now, Instant::NEVER));
    world.join(2, "lobby");
    world.duplicate_count
}

#[test]
fn groups_leave_for_a_peer_that_started_beside_a_silent_node() {
    assert_eq!(
        count_duplicates_after_a_registration_beside_a_silent_node(),
        0
    );
}

#[test]
fn recovery_with_an_outdated_copy_of_the_registry_creates_a_second_group() {
    set_active_mutation(Some(Mutation::RecoverWithOutdatedCopy));
    assert_eq!(
        count_duplicates_after_a_registration_beside_a_silent_node(),
        1
    );
}

#[test]
fn silent_node_blocks_only_the_names_that_it_holds() {
    for node_count in [3, 8] {
        let mut world = SiteState::start(node_count, 13);
        let processes = Vec::from_iter(world.nodes.iter().map(|node| node.process));
        (world.nodes.iter_mut()).for_each(|node| node.registered.clone_from(&processes));
        let names = Vec::from_iter((0..100).map(|number| number.to_string()));
        assert!(
            names[..50]
                .iter()
                .all(|name| is_creation(world.join(2, name)))
        );
        world.set_side(2, 1);
        let start_time = world.now;
        assert!(
            names[50..]
                .iter()
                .all(|name| is_creation(world.join(0, name)))
        );
        assert!(world.now - start_time < Duration::from_secs(1));
        assert!(
            !names[..50]
                .iter()
                .any(|name| is_creation(world.join(1, name)))
        );
        assert!(
            !names[50..55]
                .iter()
                .any(|name| is_creation(world.join(2, name)))
        );
    }
}

#[test]
fn creation_with_the_grant_of_one_lane_creates_a_second_group() {
    set_active_mutation(Some(Mutation::CreateWithOneGrant));
    assert!((0..10).any(|seed| run_faults(seed) > 0));
}

#[test]
fn registration_without_the_silent_nodes_acknowledgment_creates_a_second_group() {
    set_active_mutation(Some(Mutation::RegisterUnacknowledged));
    let mut world = restart_beside_a_silent_node();
    assert!(world.drain(0));
    // Node 2 returns, and learns of both deaths before it hears node 1.
    world.restart(0, true);
    world.set_side(0, 1);
    world.join(2, "lobby");
    assert_eq!(world.duplicate_count, 1);
}
