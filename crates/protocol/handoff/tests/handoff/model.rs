//! An exhaustive check of the production state machines.
//!
//! The model supplies what surrounds them: three nodes, their connections, and a network that
//! never forgets a message, so each can be delivered at any later time, any number of times, or
//! never. Any timeout can fire at any moment. A restarted node still receives the messages for its
//! previous process, which real link keys prevent.

use std::collections::BTreeSet;

use quic_handoff_handoff::{
    machine::CommitAction, machine::HandoffId, machine::Nonce, machine::Preparation,
    machine::ReadyAction, machine::Resolution, machine::SourceMachine, machine::TargetMachine,
    machine::TimeoutAction,
};
use quic_handoff_types::mutation::{Mutation, set_active_mutation};
use stateright::{Checker, Model, Property};

const SITE_SIZE: usize = 3;
const ONE_SENDER: &str = "at most one node sends for a connection";
const NO_REUSE: &str = "no packet number is reused";
const NO_LOSS: &str = "no connection is lost without a crash or isolation";

/// The bounds of one check.
#[derive(Clone, Copy)]
struct Site {
    /// Connection `i` starts on node `i`.
    connection_count: usize,
    max_handoff_count: u8,
    max_preparation_count: u8,
    /// Restarts, and targets that stay silent for the whole in-doubt timeout.
    max_fault_count: u8,
    mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Snapshot {
    epoch: u8,
    next_packet_number: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Running,
    Frozen {
        handoff_id: HandoffId,
        target: usize,
    },
    Committed {
        handoff_id: HandoffId,
    },
    Prepared {
        handoff_id: HandoffId,
        source: usize,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    source: SourceMachine,
    target: TargetMachine,
    connections: [Option<(Role, Snapshot)>; 2],
    has_crashed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Body {
    Offer(HandoffId, usize, Snapshot),
    Ready(Preparation),
    Commit(Preparation),
    Done(Preparation),
    Release(Preparation),
    Abort(HandoffId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Message {
    from: usize,
    to: usize,
    body: Body,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; SITE_SIZE],
    network: BTreeSet<Message>,
    /// For each connection, a bit for each packet number that has been sent.
    sent_packet_numbers: [u32; 2],
    has_reused_packet_number: bool,
    has_restored_after_release: bool,
    handoff_count: u8,
    preparation_count: u8,
    fault_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Freeze {
        node: usize,
        connection: usize,
        target: usize,
    },
    Deliver(Message),
    Commit {
        node: usize,
        connection: usize,
    },
    Timeout {
        node: usize,
        connection: usize,
    },
    InDoubtTimeout {
        node: usize,
        connection: usize,
    },
    ForgetOutcome {
        node: usize,
        handoff_id: HandoffId,
    },
    Restart {
        node: usize,
    },
}

impl State {
    fn send(&mut self, from: usize, to: usize, body: Body) {
        self.network.insert(Message { from, to, body });
    }

    /// Runs a connection, which sends one packet at once.
    fn run(&mut self, node: usize, connection: usize, mut snapshot: Snapshot, epoch_increase: u8) {
        let bit = 1 << snapshot.next_packet_number;
        self.has_reused_packet_number |= self.sent_packet_numbers[connection] & bit != 0;
        self.sent_packet_numbers[connection] |= bit;
        snapshot.next_packet_number += 1;
        snapshot.epoch += epoch_increase;
        self.nodes[node].connections[connection] = Some((Role::Running, snapshot));
    }

    /// Removes the connection of batch `id` from `node`.
    fn take_batch(&mut self, node: usize, id: HandoffId) -> Option<(usize, Snapshot)> {
        let mut entries = self.nodes[node].connections.iter_mut().enumerate();
        entries.find_map(|(connection, entry)| {
            let (_, snapshot) = entry.take_if(|(role, _)| match *role {
                Role::Running => false,
                Role::Frozen { handoff_id, .. }
                | Role::Committed { handoff_id }
                | Role::Prepared { handoff_id, .. } => handoff_id == id,
            })?;
            Some((connection, snapshot))
        })
    }

    fn apply_resolution(
        &mut self,
        node: usize,
        handoff_id: HandoffId,
        (resolution, ()): (Resolution, ()),
    ) {
        let (connection, snapshot) = self.take_batch(node, handoff_id).unwrap();
        match resolution {
            Resolution::Aborted(()) => self.run(node, connection, snapshot, 0),
            Resolution::Released => {
                self.has_restored_after_release = true;
                self.run(node, connection, snapshot, 2);
            }
            Resolution::Done | Resolution::Lost => {}
        }
    }

    fn activate(&mut self, node: usize, handoff_id: HandoffId) {
        let (connection, snapshot) = self.take_batch(node, handoff_id).unwrap();
        self.run(node, connection, snapshot, 1);
    }

    fn deliver(&mut self, site: &Site, Message { from, to, body }: Message) -> Option<()> {
        let node = &mut self.nodes[to];
        match body {
            Body::Offer(handoff_id, connection, snapshot) => {
                if node.target.is_known(handoff_id) {
                    return None;
                }
                if let Some((Role::Committed { handoff_id }, own)) = node.connections[connection]
                    && own.epoch < snapshot.epoch
                {
                    let resolution = node.source.handle_later_epoch(handoff_id)?;
                    self.apply_resolution(to, handoff_id, resolution);
                }
                let node = &mut self.nodes[to];
                if node.connections[connection].is_none()
                    && self.preparation_count < site.max_preparation_count
                {
                    self.preparation_count += 1;
                    let nonce = Nonce(self.preparation_count.into());
                    let preparation = Preparation { handoff_id, nonce };
                    node.target.prepare(preparation, ());
                    let role = Role::Prepared {
                        handoff_id,
                        source: from,
                    };
                    node.connections[connection] = Some((role, snapshot));
                    self.send(to, from, Body::Ready(preparation));
                }
            }
            Body::Ready(preparation) => {
                if node.source.handle_ready(preparation) == ReadyAction::Abort {
                    self.send(to, from, Body::Abort(preparation.handoff_id));
                }
            }
            Body::Commit(preparation) => match node.target.handle_commit(preparation) {
                CommitAction::Activate(()) => {
                    self.activate(to, preparation.handoff_id);
                    self.send(to, from, Body::Done(preparation));
                }
                CommitAction::RetransmitDone => self.send(to, from, Body::Done(preparation)),
                CommitAction::RetransmitRelease => self.send(to, from, Body::Release(preparation)),
                CommitAction::Ignore => {}
            },
            Body::Done(preparation) => {
                let resolution = node.source.handle_done(preparation)?;
                self.apply_resolution(to, preparation.handoff_id, resolution);
            }
            Body::Release(preparation) => {
                let resolution = node.source.handle_release(preparation)?;
                self.apply_resolution(to, preparation.handoff_id, resolution);
            }
            Body::Abort(handoff_id) => {
                node.target.release(handoff_id)?;
                self.take_batch(to, handoff_id);
            }
        }
        Some(())
    }

    fn expire(&mut self, node: usize, connection: usize) -> Option<()> {
        match self.nodes[node].connections[connection]?.0 {
            Role::Running => return None,
            Role::Frozen { handoff_id, .. } | Role::Committed { handoff_id } => {
                let resolution = self.nodes[node].source.abandon(handoff_id)?;
                self.apply_resolution(node, handoff_id, resolution);
            }
            Role::Prepared { handoff_id, source } => {
                let action = if self.nodes[source].has_crashed {
                    self.nodes[node].target.handle_source_timeout(handoff_id)?
                } else {
                    TimeoutAction::Release(self.nodes[node].target.release(handoff_id)?.0, ())
                };
                match action {
                    TimeoutAction::Activate(()) => self.activate(node, handoff_id),
                    TimeoutAction::Release(preparation, ()) => {
                        self.take_batch(node, handoff_id);
                        self.send(node, source, Body::Release(preparation));
                    }
                }
            }
        }
        Some(())
    }

    fn apply(&mut self, site: &Site, action: Action) -> Option<()> {
        match action {
            Action::Freeze {
                node,
                connection,
                target,
            } => {
                self.handoff_count += 1;
                let handoff_id = HandoffId(self.handoff_count.into());
                let (role, snapshot) = self.nodes[node].connections[connection].as_mut()?;
                *role = Role::Frozen { handoff_id, target };
                let offer = Body::Offer(handoff_id, connection, *snapshot);
                self.nodes[node].source.offer(handoff_id, (), ());
                self.send(node, target, offer);
            }
            Action::Deliver(message) => self.deliver(site, message)?,
            Action::Commit { node, connection } => {
                let Node {
                    source,
                    connections,
                    ..
                } = &mut self.nodes[node];
                let (role, _) = connections[connection].as_mut()?;
                let Role::Frozen { handoff_id, target } = *role else {
                    return None;
                };
                let (preparation, ..) = source.commit(handoff_id)?;
                *role = Role::Committed { handoff_id };
                self.send(node, target, Body::Commit(preparation));
            }
            Action::Timeout { node, connection } => self.expire(node, connection)?,
            Action::InDoubtTimeout { node, connection } => {
                self.fault_count += 1;
                self.expire(node, connection)?;
            }
            Action::ForgetOutcome { node, handoff_id } => {
                self.nodes[node].target.forget_outcome(handoff_id)
            }
            Action::Restart { node } => {
                self.fault_count += 1;
                self.nodes[node] = Node {
                    has_crashed: true,
                    ..Node::default()
                };
            }
        }
        Some(())
    }

    fn count_senders(&self, connection: usize) -> usize {
        let is_running =
            |node: &&Node| matches!(node.connections[connection], Some((Role::Running, _)));
        self.nodes.iter().filter(is_running).count()
    }
}

impl Site {
    /// Whether no message and no ordinary timeout can change `state` any more.
    fn is_quiescent(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.actions(state, &mut actions);
        actions.retain(|action| matches!(action, Action::Deliver(_) | Action::Timeout { .. }));
        actions
            .into_iter()
            .rev()
            .all(|action| self.next_state(state, action).is_none())
    }
}

impl Model for Site {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for connection in 0..self.connection_count {
            state.run(connection, connection, Snapshot::default(), 0);
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.network.iter().copied().map(Action::Deliver));
        let can_fail = state.fault_count < self.max_fault_count;
        for node in 0..SITE_SIZE {
            for (connection, entry) in state.nodes[node].connections.iter().enumerate() {
                match entry.map(|(role, _)| role) {
                    Some(Role::Running) if state.handoff_count < self.max_handoff_count => {
                        let targets = (0..SITE_SIZE).filter(|target| *target != node);
                        actions.extend(targets.map(|target| Action::Freeze {
                            node,
                            connection,
                            target,
                        }));
                    }
                    Some(Role::Frozen { .. }) => {
                        actions.extend([
                            Action::Commit { node, connection },
                            Action::Timeout { node, connection },
                        ]);
                    }
                    Some(Role::Prepared { .. }) => {
                        actions.push(Action::Timeout { node, connection })
                    }
                    Some(Role::Committed { .. }) if can_fail => {
                        actions.push(Action::InDoubtTimeout { node, connection });
                    }
                    _ => {}
                }
            }
            let handoff_ids = (1..=state.handoff_count).map(|number| HandoffId(number.into()));
            let known_ids = handoff_ids.filter(|id| state.nodes[node].target.is_known(*id));
            actions.extend(known_ids.map(|handoff_id| Action::ForgetOutcome { node, handoff_id }));
            if can_fail {
                actions.push(Action::Restart { node });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        // The switch is thread-local, and the checker has its own threads.
        set_active_mutation(self.mutation);
        let mut next = state.clone();
        next.apply(self, action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(ONE_SENDER, |site: &Self, state| {
                (0..site.connection_count).all(|connection| state.count_senders(connection) <= 1)
            }),
            Property::always(NO_REUSE, |_, state: &State| !state.has_reused_packet_number),
            Property::always(NO_LOSS, |site: &Self, state: &State| {
                state.fault_count > 0
                    || (0..site.connection_count)
                        .all(|connection| state.count_senders(connection) > 0)
                    || !site.is_quiescent(state)
            }),
        ];
        if self.mutation.is_none() {
            properties.extend([
                Property::sometimes("a released batch runs on its source", |_, state: &State| {
                    state.has_restored_after_release
                }),
                Property::sometimes("a connection moves away and back", |_, state: &State| {
                    let entry = state.nodes[0].connections[0];
                    !state.has_restored_after_release
                        && matches!(entry, Some((Role::Running, Snapshot { epoch: 2, .. })))
                }),
            ]);
        }
        properties
    }
}

const QUICK: Site = Site {
    connection_count: 1,
    max_handoff_count: 2,
    max_preparation_count: 3,
    max_fault_count: 1,
    mutation: None,
};

fn check_properties(site: Site, thread_count: usize) {
    let checker = site.checker().threads(thread_count).spawn_dfs().join();
    println!("{} unique states", checker.unique_state_count());
    checker.assert_properties();
}

/// Asserts that `mutation` leads to a reused packet number, and prints the shortest way.
#[cfg(debug_assertions)]
fn assert_caught(mutation: Mutation) {
    let site = Site {
        mutation: Some(mutation),
        ..QUICK
    };
    let until_reuse = stateright::HasDiscoveries::AnyOf([NO_REUSE].into());
    let checker = site.checker().finish_when(until_reuse).spawn_bfs().join();
    let actions = checker.assert_any_discovery(NO_REUSE).into_actions();
    println!(
        "{mutation:?} reuses a packet number after {} steps: {actions:?}",
        actions.len()
    );
}

#[test]
fn chained_handoffs_are_safe() {
    check_properties(QUICK, 1);
}

#[test]
fn simultaneous_handoffs_are_safe() {
    check_properties(
        Site {
            connection_count: 2,
            ..QUICK
        },
        1,
    );
}

#[test]
#[ignore = "explores millions of states; run it with --release"]
fn three_chained_handoffs_are_safe() {
    let site = Site {
        max_handoff_count: 3,
        ..QUICK
    };
    check_properties(site, 4);
}

#[test]
#[ignore = "explores millions of states; run it with --release"]
fn simultaneous_handoffs_with_two_faults_are_safe() {
    check_properties(
        Site {
            connection_count: 2,
            max_fault_count: 2,
            max_preparation_count: 4,
            ..QUICK
        },
        4,
    );
}

#[test]
#[cfg(debug_assertions)]
fn checker_catches_commit_without_nonce() {
    assert_caught(Mutation::CommitWithoutNonce);
}

#[test]
#[cfg(debug_assertions)]
fn checker_catches_release_of_unknown_nonce() {
    assert_caught(Mutation::ReleaseUnknownNonce);
}

#[test]
#[cfg(debug_assertions)]
fn checker_catches_resume_after_commit_timeout() {
    assert_caught(Mutation::ResumeAfterCommitTimeout);
}

#[test]
#[cfg(debug_assertions)]
fn checker_catches_activation_on_source_death() {
    assert_caught(Mutation::ActivateOnSourceDeath);
}

#[test]
#[cfg(debug_assertions)]
fn checker_catches_unmatched_ready() {
    assert_caught(Mutation::ReadyNotMatched);
}
