//! An exhaustive check of the production [`GroupRegistry`], for one name on three registered workers.
//!
//! Any worker can start a recovery or claim the name at any moment, whatever membership says. A group
//! moves by the steps of a handoff, which `handoff` checks. Any message can be lost, or held back
//! and then delivered any number of times.

use quic_handoff_directory::machine::{GroupRegistry, Outbox, RegistryMessage};
use quic_handoff_directory::{GroupId, Holder, HolderState, NameHash, Process, Resolution};
use quic_handoff_types::mutation::{Mutation, set_active_mutation};
use stateright::{Model, Property};

use crate::{create_process, list_failures};

const SITE_SIZE: usize = 3;
const NAME: NameHash = NameHash([0; 16]);
const SHARD: u8 = 0;
const ONE_GROUP: &str = "at most one group of the name can run";
const NAME_REUSE: &str = "the name is created again after its group ends or its node dies";

/// The most actions of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Budget {
    recovery_count: u8,
    claim_count: u8,
    move_count: u8,
    end_count: u8,
    crash_count: u8,
    /// Messages that are held back.
    delay_count: u8,
}

struct Site {
    /// Whether node 1 starts with the group. Node 0 starts as the leader.
    has_group: bool,
    /// Whether other nodes than node 0 start recoveries, and node 0 can crash.
    can_leader_change: bool,
    budget: Budget,
    mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Running,
    Frozen,
    Prepared,
    Committed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    group_registry: GroupRegistry,
    /// The group's nonce, its epoch, and the worker's role.
    group: Option<(u64, u64, Role)>,
    has_crashed: bool,
    knows_crash: bool,
    claim: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; SITE_SIZE],
    /// The source and the target of the handoff in progress, and whether COMMIT has left.
    handoff: Option<(usize, usize, bool)>,
    /// The message that is on its way. The next action delivers it, loses it or holds it back.
    in_flight: Option<(usize, usize, RegistryMessage)>,
    delayed: Vec<(usize, usize, RegistryMessage)>,
    budget: Budget,
    creation_count: u8,
    has_second_group: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Deliver,
    Lose,
    Delay,
    DeliverDelayed(usize),
    StartRecovery(usize),
    Poll(usize, usize),
    RepeatReport(usize),
    Claim(usize),
    End(usize),
    Offer(usize, usize),
    Commit,
    Activate,
    FinishHandoff,
    AbortHandoff,
    Crash(usize),
    ProveDeath(usize),
}

fn get_holder(node: usize) -> Holder {
    create_process(node, 0).get_first_worker()
}

fn create_id(nonce: u64) -> GroupId {
    GroupId { name: NAME, nonce }
}

impl State {
    fn list_members(&self, observer: usize) -> Vec<(Process, u8)> {
        let is_member =
            |node: &usize| !(self.nodes[*node].has_crashed && self.nodes[observer].knows_crash);
        let members = (0..SITE_SIZE).filter(is_member);
        members.map(|node| (create_process(node, 0), 1)).collect()
    }

    /// Runs `action` on a registry, and sends the message that it produces.
    fn update<T>(
        &mut self,
        node: usize,
        action: impl FnOnce(&mut GroupRegistry, &mut Outbox) -> T,
    ) -> T {
        let mut outbox = Vec::new();
        let result = action(&mut self.nodes[node].group_registry, &mut outbox);
        assert!(outbox.len() <= 1);
        self.in_flight =
            (outbox.pop()).map(|(to, body)| (node, to.process.server_id.0.into(), body));
        result
    }

    fn deliver(&mut self, (sender, receiver, message): (usize, usize, RegistryMessage)) {
        if self.nodes[receiver].has_crashed {
            return;
        }
        let resolution = self.update(receiver, |group_registry, outbox| {
            group_registry.handle_message(get_holder(sender), &message, outbox)
        });
        if let Some((_, Resolution::Create(group))) = resolution {
            self.has_second_group |= self.can_group_run();
            self.creation_count += 1;
            self.nodes[receiver].group = Some((group.nonce, 0, Role::Running));
            self.nodes[receiver].claim = None;
        }
    }

    /// Whether a group runs, or can run again.
    fn can_group_run(&self) -> bool {
        let is_committed = self
            .handoff
            .is_some_and(|(_, _, is_committed)| is_committed);
        (self.nodes.iter().filter_map(|node| node.group)).any(|(_, _, role)| match role {
            Role::Running | Role::Frozen => true,
            Role::Prepared => is_committed,
            Role::Committed => false,
        })
    }

    fn hold(&mut self, node: usize, nonce: u64, epoch: u64, role: Role) {
        self.nodes[node].group = Some((nonce, epoch, role));
        let holder_state = match role {
            Role::Prepared => HolderState::Prepared,
            _ => HolderState::Running(epoch),
        };
        self.update(node, |group_registry, outbox| {
            group_registry.hold_group(create_id(nonce), holder_state, outbox)
        });
    }

    fn release(&mut self, node: usize) {
        if let Some((nonce, ..)) = self.nodes[node].group.take() {
            self.nodes[node]
                .group_registry
                .release_group(create_id(nonce));
        }
    }

    fn apply(&mut self, action: Action) -> Option<()> {
        let spend = |count: &mut u8| count.checked_sub(1).map(|rest| *count = rest);
        match action {
            Action::Deliver => {
                let message = self.in_flight.take()?;
                self.deliver(message);
            }
            Action::Lose => _ = self.in_flight.take().filter(|m| m.0 != m.1)?,
            Action::Delay => {
                spend(&mut self.budget.delay_count)?;
                (self.delayed).push(self.in_flight.take().filter(|m| m.0 != m.1)?);
            }
            Action::DeliverDelayed(index) => self.deliver(self.delayed[index].clone()),
            Action::StartRecovery(node) => {
                spend(&mut self.budget.recovery_count)?;
                let members = self.list_members(node);
                self.nodes[node]
                    .group_registry
                    .start_recovery(SHARD, &members);
            }
            Action::Poll(leader, node) => {
                let mut polls = self.nodes[leader].group_registry.list_polls(SHARD);
                let (_, poll) = polls.find(|poll| poll.0 == get_holder(node))?;
                self.in_flight = Some((leader, node, poll));
            }
            Action::RepeatReport(node) => self.update(node, |group_registry, outbox| {
                outbox.extend(group_registry.repeat_report(SHARD))
            }),
            Action::Claim(node) => {
                if self.nodes[node].claim.is_none() {
                    spend(&mut self.budget.claim_count)?;
                    self.nodes[node].claim = Some(self.budget.claim_count.into());
                }
                let nonce = self.nodes[node].claim;
                self.update(node, |group_registry, outbox| {
                    group_registry.send_query(NAME, nonce, outbox)
                });
            }
            Action::End(node) => {
                spend(&mut self.budget.end_count)?;
                let (nonce, ..) = self.nodes[node].group.take()?;
                self.update(node, |group_registry, outbox| {
                    group_registry.end_group(create_id(nonce), outbox)
                });
            }
            Action::Offer(source, target) => {
                spend(&mut self.budget.move_count)?;
                let (nonce, epoch, _) = self.nodes[source].group?;
                self.nodes[source].group = Some((nonce, epoch, Role::Frozen));
                self.handoff = Some((source, target, false));
                self.hold(target, nonce, epoch, Role::Prepared);
            }
            Action::Commit => {
                let (source, target, _) = self.handoff.filter(|handoff| !handoff.2)?;
                self.nodes[source].group.as_mut()?.2 = Role::Committed;
                self.handoff = Some((source, target, true));
            }
            Action::Activate => {
                let (_, target, _) = self.handoff.filter(|handoff| handoff.2)?;
                let group = self.nodes[target].group;
                let (nonce, epoch, _) = group.filter(|group| group.2 == Role::Prepared)?;
                self.hold(target, nonce, epoch + 1, Role::Running);
            }
            // DONE, or a source that gives the group up as lost.
            Action::FinishHandoff => {
                let (source, target, _) = self.handoff.filter(|handoff| handoff.2)?;
                let source_group = self.nodes[source].group;
                if source_group.is_some_and(|group| group.2 == Role::Committed) {
                    self.release(source);
                }
                let target_group = self.nodes[target].group;
                (self.handoff).take_if(|_| target_group.is_none_or(|g| g.2 != Role::Prepared));
            }
            // ABORT or RELEASE.
            Action::AbortHandoff => {
                let (source, target, _) = self.handoff.take()?;
                self.nodes[target]
                    .group
                    .filter(|group| group.2 == Role::Prepared)?;
                self.release(target);
                if let Some((nonce, epoch, Role::Frozen | Role::Committed)) =
                    self.nodes[source].group
                {
                    self.hold(source, nonce, epoch + 2, Role::Running);
                }
            }
            Action::Crash(node) => {
                spend(&mut self.budget.crash_count)?;
                self.nodes[node] = Node {
                    has_crashed: true,
                    ..start_node(node)
                };
            }
            Action::ProveDeath(node) => {
                self.nodes[node].knows_crash = self.nodes.iter().any(|node| node.has_crashed);
                let members = self.list_members(node);
                self.nodes[node].group_registry.set_members(Some(&members));
            }
        }
        Some(())
    }

    fn apply_without_delay(&mut self, action: Action) {
        self.apply(action);
        while self.apply(Action::Deliver).is_some() {}
    }
}

fn start_node(node: usize) -> Node {
    Node {
        group_registry: GroupRegistry::new(get_holder(node)),
        group: None,
        has_crashed: false,
        knows_crash: false,
        claim: None,
    }
}

impl Model for Site {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            nodes: std::array::from_fn(start_node),
            handoff: None,
            in_flight: None,
            delayed: Vec::new(),
            budget: Budget {
                recovery_count: 1,
                claim_count: 100 * u8::from(self.has_group),
                ..Budget::default()
            },
            creation_count: 0,
            has_second_group: false,
        };
        state.apply_without_delay(Action::StartRecovery(0));
        for index in 0..2 * SITE_SIZE {
            state.apply_without_delay(Action::Poll(0, index % SITE_SIZE));
        }
        state.apply_without_delay(Action::Claim(1));
        assert_eq!(state.can_group_run(), self.has_group);
        state.budget = self.budget;
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.in_flight.is_some() {
            return actions.extend([Action::Deliver, Action::Lose, Action::Delay]);
        }
        actions.extend((0..state.delayed.len()).map(Action::DeliverDelayed));
        actions.extend([
            Action::Commit,
            Action::Activate,
            Action::FinishHandoff,
            Action::AbortHandoff,
        ]);
        let live = (0..SITE_SIZE).filter(|node| !state.nodes[*node].has_crashed);
        let is_name_unknown = state.nodes.iter().any(|Node { group_registry, .. }| {
            let is_early = self.mutation == Some(Mutation::GrantBeforeShardRecovery);
            (group_registry.get_recovery(SHARD))
                .is_some_and(|(_, _, is_complete)| is_complete || is_early)
                && group_registry.find_group(NAME).is_none()
        });
        for node in live.clone() {
            actions.push(Action::RepeatReport(node));
            if node == 0 || self.can_leader_change {
                actions.extend([Action::StartRecovery(node), Action::ProveDeath(node)]);
            }
            if node != 0 || self.can_leader_change {
                actions.push(Action::Crash(node));
            }
            actions.extend(live.clone().map(|other| Action::Poll(node, other)));
            match state.nodes[node].group {
                // Unless its query can be delayed, a claim matters only while a leader could grant it.
                None if self.budget.delay_count > 0 || is_name_unknown => {
                    actions.push(Action::Claim(node))
                }
                Some((_, _, Role::Running)) => {
                    actions.push(Action::End(node));
                    let is_target = |target: &usize| {
                        state.handoff.is_none() && state.nodes[*target].group.is_none()
                    };
                    actions.extend(
                        live.clone()
                            .filter(is_target)
                            .map(|to| Action::Offer(node, to)),
                    );
                }
                _ => {}
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        set_active_mutation(self.mutation);
        let mut state = state.clone();
        state.apply(action)?;
        // A delayed answer can be declined again and again, which only lengthens a log.
        let is_bounded = state.in_flight.as_ref().is_none_or(|(_, _, message)| {
            !matches!(message, RegistryMessage::Report { first_sequence, .. } if *first_sequence > 5)
        });
        is_bounded.then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_GROUP, |_, state: &State| !state.has_second_group),
            Property::sometimes(NAME_REUSE, |_, state: &State| state.creation_count == 2),
        ]
    }
}

/// A group moves twice, and a node dies, during a recovery.
const MOVE: Site = Site {
    has_group: true,
    can_leader_change: false,
    budget: Budget {
        recovery_count: 1,
        claim_count: 1,
        move_count: 2,
        end_count: 0,
        crash_count: 1,
        delay_count: 0,
    },
    mutation: None,
};

/// Two workers claim a free name, and a group ends, while the leader changes.
const RACE: Site = Site {
    has_group: false,
    can_leader_change: true,
    budget: Budget {
        recovery_count: 1,
        claim_count: 2,
        move_count: 0,
        end_count: 1,
        crash_count: 0,
        delay_count: 1,
    },
    mutation: None,
};

#[test]
fn moving_group_is_never_created_again() {
    assert_eq!(list_failures(MOVE), [""; 0]);
}

#[test]
#[ignore = "visits three million states, in about a minute"]
fn moving_group_is_never_created_again_by_another_leader() {
    let site = Site {
        can_leader_change: true,
        ..MOVE
    };
    assert_eq!(list_failures(site), [""; 0]);
}

#[test]
fn simultaneous_claims_create_one_group() {
    assert_eq!(list_failures(RACE), [""; 0]);
}

#[test]
fn each_shortcut_creates_a_second_group() {
    for (mutation, site) in [
        (Mutation::GrantBeforeShardRecovery, MOVE),
        (Mutation::SingleShardRecoveryRound, MOVE),
        (Mutation::IgnoreDeathInShardRecovery, MOVE),
        (Mutation::HidePreparedGroup, MOVE),
        (Mutation::AcceptOutdatedGrant, RACE),
    ] {
        let mutation = Some(mutation);
        let failures = list_failures(Site { mutation, ..site });
        assert_eq!(failures, [ONE_GROUP], "{mutation:?}");
    }
}
