//! An exhaustive check of the production [`ProcessRegistry`].
//!
//! Nodes 0 and 1 are the seeds. Any node can leave, return or restart, and any exchange can be lost
//! or delayed, which covers every pause and partition. The one assumption is that the seeds do not
//! both lose their memory: one restarts only while the other is registered or has never restarted.

use quic_handoff_directory::Process;
use quic_handoff_directory::machine::{Hello, ProcessRegistry, Welcome};
use quic_handoff_types::mutation::{Mutation, set_active_mutation};
use stateright::{Model, Property};

use crate::{create_process, get_address, list_failures};

const SITE_SIZE: usize = 3;
const SEED_COUNT: usize = 2;
const MUTUAL_KNOWLEDGE: &str = "registered processes are on each other's registries";
const RECOVERY: &str = "every node is registered after the last restart or departure";

struct Site {
    is_bootstrapped: bool,
    max_restart_count: u8,
    max_departure_count: u8,
    /// The most messages that wait while others are exchanged.
    max_delay_count: u8,
    mutation: Option<Mutation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Body {
    Hello(Hello),
    Welcome(Welcome),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: [(Process, ProcessRegistry); SITE_SIZE],
    /// The sender, the receiver and the body of a message that can arrive at any later time.
    delayed: Option<(Process, Process, Body)>,
    restart_count: u8,
    departure_count: u8,
    delay_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ProcessState {
    Delivered,
    HelloDelayed,
    WelcomeDelayed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// The sender, the receiver, and what the network does.
    Exchange(usize, usize, ProcessState),
    DeliverDelayed,
    /// The observer, and the node whose earlier processes it learns to be dead.
    ProveDeath(usize, usize),
    Found(usize),
    Restart(usize),
    Leave(usize),
    Return(usize),
}

fn start_process(node: usize, incarnation: u64) -> (Process, ProcessRegistry) {
    let process = create_process(node, incarnation);
    let mut process_registry = ProcessRegistry::new(process, 1, get_address(node));
    process_registry.set_member(true);
    (process, process_registry)
}

impl State {
    /// Like the production schedule, it compares registries once all members have acknowledged.
    fn exchange(
        &mut self,
        sender: usize,
        receiver: usize,
        process_state: ProcessState,
        is_mutated: bool,
    ) {
        let ((from, process_registry), to) = (&self.nodes[sender], self.nodes[receiver].0);
        let compares = process_registry.is_acknowledged_by_members() || is_mutated;
        let (from, hello) = (*from, Body::Hello(process_registry.create_hello(compares)));
        if process_state == ProcessState::HelloDelayed {
            self.delayed = Some((from, to, hello));
        } else if let Some(welcome) = self.deliver(from, to, &hello) {
            match process_state {
                ProcessState::WelcomeDelayed => self.delayed = Some((to, from, welcome)),
                _ => _ = self.deliver(to, from, &welcome),
            }
        }
    }

    fn deliver(&mut self, sender: Process, receiver: Process, body: &Body) -> Option<Body> {
        let (_, process_registry) = self.nodes.iter_mut().find(|node| node.0 == receiver)?;
        match body {
            Body::Hello(hello) => {
                return Some(Body::Welcome(process_registry.handle_hello(sender, hello)));
            }
            Body::Welcome(welcome) => process_registry.handle_welcome(sender, welcome),
        }
        None
    }

    /// Membership can be outdated, so any process of a seed's node counts.
    fn bootstrap_site(&mut self, node: usize) {
        let incarnations = 0..=u64::from(self.restart_count);
        let process_registry = &mut self.nodes[node].1;
        let find_seed = |seed| {
            let mut processes = incarnations.clone().map(|run| create_process(seed, run));
            processes.find(|process| process_registry.is_confirmed_by(*process))
        };
        if let Some(seeds) = (0..SEED_COUNT).map(find_seed).collect::<Option<Vec<_>>>() {
            process_registry.bootstrap_site(seeds);
        }
    }
}

impl Model for Site {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            nodes: std::array::from_fn(|node| start_process(node, 0)),
            delayed: None,
            restart_count: 0,
            departure_count: 0,
            delay_count: 0,
        };
        while self.is_bootstrapped && !state.nodes.iter().all(|node| node.1.is_registered()) {
            for node in 0..SITE_SIZE {
                for offset in 1..SITE_SIZE {
                    state.exchange(
                        node,
                        (node + offset) % SITE_SIZE,
                        ProcessState::Delivered,
                        false,
                    );
                }
                state.bootstrap_site(node);
            }
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.delayed.as_ref().map(|_| Action::DeliverDelayed));
        for (node, (process, process_registry)) in state.nodes.iter().enumerate() {
            for other in (0..SITE_SIZE).filter(|other| *other != node) {
                actions.push(Action::ProveDeath(node, other));
                if process_registry.is_registered() {
                    continue;
                }
                actions.push(Action::Exchange(node, other, ProcessState::Delivered));
                if state.delay_count < self.max_delay_count {
                    let process_states = [ProcessState::HelloDelayed, ProcessState::WelcomeDelayed];
                    actions.extend(
                        process_states
                            .map(|process_state| Action::Exchange(node, other, process_state)),
                    );
                }
            }
            actions.push(Action::Found(node));
            let keeps_memory = node >= SEED_COUNT || {
                let (other_seed, process_registry) = &state.nodes[1 - node];
                process_registry.is_registered() || other_seed.incarnation == 0
            };
            if state.restart_count < self.max_restart_count && keeps_memory {
                actions.push(Action::Restart(node));
            }
            if !process_registry.is_member(*process) {
                actions.push(Action::Return(node));
            } else if state.departure_count < self.max_departure_count {
                actions.push(Action::Leave(node));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        set_active_mutation(self.mutation);
        let mut state = state.clone();
        match action {
            Action::Exchange(sender, receiver, process_state) => {
                state.delay_count += u8::from(process_state != ProcessState::Delivered);
                state.exchange(sender, receiver, process_state, self.mutation.is_some());
            }
            Action::DeliverDelayed => {
                let (sender, receiver, body) = state.delayed.take()?;
                let answer = state.deliver(sender, receiver, &body);
                state.delayed = answer.map(|welcome| (receiver, sender, welcome));
            }
            Action::ProveDeath(observer, node) => {
                for incarnation in 0..state.nodes[node].0.incarnation {
                    (state.nodes[observer].1).record_death(create_process(node, incarnation));
                }
            }
            Action::Found(node) => state.bootstrap_site(node),
            Action::Restart(node) => {
                state.restart_count += 1;
                state.nodes[node] = start_process(node, state.nodes[node].0.incarnation + 1);
            }
            Action::Leave(node) => {
                state.departure_count += 1;
                state.nodes[node].1.set_member(false);
            }
            Action::Return(node) => state.nodes[node].1.set_member(true),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MUTUAL_KNOWLEDGE, |_, state: &State| {
                let registered = state.nodes.iter().filter(|node| node.1.is_registered());
                (registered.clone()).all(|(_, process_registry)| {
                    registered.clone().all(|n| process_registry.is_member(n.0))
                })
            }),
            Property::sometimes(RECOVERY, |site: &Self, state: &State| {
                (state.restart_count, state.departure_count)
                    == (site.max_restart_count, site.max_departure_count)
                    && state.nodes.iter().all(|node| node.1.is_registered())
            }),
        ]
    }
}

const FIRST_START: Site = Site {
    is_bootstrapped: false,
    max_restart_count: 0,
    max_departure_count: 0,
    max_delay_count: 1,
    mutation: None,
};

const RESTARTS: Site = Site {
    is_bootstrapped: true,
    max_restart_count: 2,
    max_delay_count: 0,
    ..FIRST_START
};

#[test]
fn bootstrapping_processes_learn_of_each_other() {
    assert_eq!(list_failures(FIRST_START), [""; 0]);
}

#[test]
fn process_registries_stay_complete_through_overlapping_restarts() {
    assert_eq!(list_failures(RESTARTS), [""; 0]);
}

#[test]
fn process_registries_stay_complete_when_a_node_leaves_and_returns() {
    let site = Site {
        max_restart_count: 1,
        max_departure_count: 1,
        ..RESTARTS
    };
    assert_eq!(list_failures(site), [""; 0]);
}

#[test]
#[ignore = "visits two million states, in about a minute"]
fn process_registries_stay_complete_through_a_restart_of_every_node_or_with_delays() {
    for (max_restart_count, max_delay_count) in [(3, 0), (2, 1)] {
        let site = Site {
            max_restart_count,
            max_delay_count,
            ..RESTARTS
        };
        assert_eq!(list_failures(site), [""; 0]);
    }
}

#[test]
fn registration_without_every_acknowledgment_hides_a_process() {
    let site = Site {
        mutation: Some(Mutation::RegisterUnacknowledged),
        ..RESTARTS
    };
    assert_eq!(list_failures(site), [MUTUAL_KNOWLEDGE]);
}
