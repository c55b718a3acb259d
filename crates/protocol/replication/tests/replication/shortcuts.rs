//! Runs the small models, and checks that each shortcut of the design violates its property.
//!
//! A message that was sent can arrive at any later time, any number of times, or never. A pause or a crash
//! is a process that takes no further step, and any member may ask for the vote at any time.

use std::fmt::Debug;
use std::hash::Hash;

use quic_handoff_replication::machine::{
    Ballot, Configuration, Contender, OwnerMachine, ReplicaId, StandbyMachine, WitnessMachine,
    WorkerProcess,
};
use quic_handoff_routing::{Endpoint, Incarnation};
use quic_handoff_types::mutation::{Mutation, set_active_mutation};
use quic_handoff_types::{ServerId, WorkerId};
use stateright::{Checker, HasDiscoveries, Model, Property};

pub const OWNER: WorkerProcess = WorkerProcess {
    id: WorkerId {
        server_id: ServerId(1),
        index: 0,
    },
    incarnation: Incarnation(1),
};

/// A deliberate bug: in a production machine, or in the model's calls of those machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    Mutation(Mutation),
    AckBeforeCommit,
    BytesBeforeCommit,
    KeyUpdateBeforeCommit,
    TakeOverOnTimeout,
    TakeOverOnProofOfDeath,
    TargetSendsBeforeNote,
    SourceCommitsBeforeNote,
    SourceDiscardsAtCommit,
    CommitBeforeQueueIsEmpty,
    OldStandbyLeavesBeforeCopy,
    OnlyOwnerEnablesStandby,
    StandbyDiscardsOnTimeout,
    LoserDiscardsOnRefusal,
    NoEgressDeadline,
    DeadlineInUserSpace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    ReusedNumber,
    LostInput,
    ChangedOutput,
    NewerKeyOnLowerNumber,
    TwoOwners,
    LatePacket,
    LostConnection,
}

/// The steps from one state, each with its name and its result.
pub struct Steps<'a, S> {
    state: &'a S,
    pub shortcut: Option<Shortcut>,
    pub results: Vec<(&'static str, S)>,
}

impl<'a, S: Clone + PartialEq> Steps<'a, S> {
    pub fn new(state: &'a S, shortcut: Option<Shortcut>) -> Self {
        Self {
            state,
            shortcut,
            results: Vec::new(),
        }
    }

    pub fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }

    /// Adds the step `name` if it `is_enabled` and changes the state.
    pub fn add_step(&mut self, name: &'static str, is_enabled: bool, apply: impl FnOnce(&mut S)) {
        if is_enabled {
            let mut next = self.state.clone();
            apply(&mut next);
            (self.results).extend((next != *self.state).then_some((name, next)));
        }
    }
}

pub trait State: Clone + Debug + Eq + Hash + Send + Sync + 'static {
    fn create_initial() -> Self;
    fn add_steps(&self, steps: &mut Steps<'_, Self>);
    fn list_violations(&self, shortcut: Option<Shortcut>) -> Vec<Violation>;
    /// Whether the run has reached the end that the model exists for.
    fn is_complete(&self) -> bool;
}

struct Search<S> {
    /// With the violation that it must cause.
    shortcut: Option<(Shortcut, Violation)>,
    initial: S,
}

impl<S> Search<S> {
    /// The switch of mutations is thread-local, and the checker has its own threads.
    fn activate_shortcut(&self) -> Option<Shortcut> {
        let shortcut = self.shortcut.map(|it| it.0);
        set_active_mutation(match shortcut {
            Some(Shortcut::Mutation(mutation)) => Some(mutation),
            _ => None,
        });
        shortcut
    }
}

const IS_SAFE: &str = "no promise is violated";

impl<S: State> Model for Search<S> {
    type State = S;
    type Action = (&'static str, S);

    fn init_states(&self) -> Vec<S> {
        vec![self.initial.clone()]
    }

    fn actions(&self, state: &S, actions: &mut Vec<Self::Action>) {
        let mut steps = Steps::new(state, self.activate_shortcut());
        state.add_steps(&mut steps);
        actions.append(&mut steps.results);
    }

    fn next_state(&self, _: &S, (_, next): Self::Action) -> Option<S> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_safe = |search: &Self, state: &S| {
            let violations = state.list_violations(search.activate_shortcut());
            match search.shortcut {
                Some((_, expected)) => !violations.contains(&expected),
                None => violations.is_empty(),
            }
        };
        vec![
            Property::always(IS_SAFE, is_safe),
            Property::sometimes("a run completes", |_, state: &S| state.is_complete()),
        ]
    }
}

/// Explores every state of the model `S`, and then finds the violation of each of `shortcuts`.
pub fn check_model<S: State>(shortcuts: &[(Shortcut, Violation)]) {
    let create_checker = |shortcut| {
        let initial = S::create_initial();
        Search { shortcut, initial }.checker()
    };
    let checker = create_checker(None).spawn_dfs().join();
    println!("{} unique states", checker.unique_state_count());
    checker.assert_properties();
    // A release build has no mutations.
    for &shortcut in shortcuts.iter().filter(|_| cfg!(debug_assertions)) {
        let until_violation = HasDiscoveries::AnyOf([IS_SAFE].into());
        let checker = create_checker(Some(shortcut)).finish_when(until_violation);
        let path = checker.spawn_bfs().join().discovery(IS_SAFE);
        let names = path.map(|it| Vec::from_iter(it.into_actions().into_iter().map(|it| it.0)));
        println!("{shortcut:?}: {names:?}");
        assert!(names.is_some(), "{shortcut:?} is not caught");
    }
}

/// An owner, its replicas and their witness.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pair {
    pub owner: OwnerMachine,
    /// The configuration of each item that has one.
    pub log: Vec<Option<Configuration>>,
    pub replicas: Vec<Replica>,
    pub witness: WitnessMachine,
    pub ballot: Ballot,
    pub winner: Option<Contender>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    pub id: ReplicaId,
    pub machine: StandbyMachine,
    pub start_index: u64,
    /// The index of its latest item.
    pub index: u64,
    pub has_taken_over: bool,
}

impl Pair {
    /// Each of `replica_count` replicas has acknowledged the first item, which makes it eligible.
    pub fn new(replica_count: usize) -> Self {
        let witness = Endpoint {
            site_address: ([127, 0, 0, 1], 1).into(),
            incarnation: Incarnation(2),
            worker_count: 1,
        };
        let mut pair = Self {
            owner: OwnerMachine::default(),
            log: Vec::new(),
            replicas: Vec::new(),
            witness: WitnessMachine::new(witness.incarnation),
            ballot: Ballot { number: 1, witness },
            winner: None,
        };
        let eligible = Vec::from_iter((0..replica_count).map(|_| pair.add_replica()));
        pair.owner.append_configuration(eligible, Some(witness));
        pair.log.push(Some(pair.owner.configuration().clone()));
        for position in 0..replica_count {
            pair.deliver_item(position);
            pair.owner.handle_ack(pair.replicas[position].id, 1);
        }
        pair
    }

    pub fn add_replica(&mut self) -> ReplicaId {
        let (id, index) = (self.owner.add_replica(), self.owner.last_index());
        let mut machine = StandbyMachine::default();
        machine.start_replica(id, index);
        self.replicas.push(Replica {
            id,
            machine,
            start_index: index,
            index,
            has_taken_over: false,
        });
        id
    }

    pub fn append_item(&mut self) {
        self.owner.append_item();
        self.log.push(None);
    }

    pub fn configure_replicas(&mut self, eligible: &[u64]) {
        let eligible = eligible.iter().copied().map(ReplicaId).collect();
        if self.owner.append_configuration(eligible, None).is_some() {
            self.log.push(Some(self.owner.configuration().clone()));
        }
    }

    /// Returns whether the replica at `position` has accepted its next item.
    pub fn deliver_item(&mut self, position: usize) -> bool {
        let replica = &mut self.replicas[position];
        let is_accepted = self.log.get(replica.index as usize).is_some_and(|item| {
            (replica.machine).accept_item(replica.id, replica.index + 1, item.as_ref())
        });
        replica.index += u64::from(is_accepted);
        is_accepted
    }

    /// The indexes that the replica at `position` has acknowledged.
    pub fn list_acks(&self, position: usize) -> std::ops::RangeInclusive<u64> {
        self.replicas[position].start_index + 1..=self.replicas[position].index
    }

    pub fn request_vote(&mut self, contender: Contender) {
        if self.witness.request_vote(OWNER, self.ballot, contender) {
            self.winner = Some(contender);
        }
    }

    /// Gives the replica at `position` a vote. Returns whether it takes over.
    pub fn deliver_grant(&mut self, position: usize) -> bool {
        let replica = &mut self.replicas[position];
        let is_promoted = replica.machine.handle_grant(replica.id, self.ballot.number);
        replica.has_taken_over |= is_promoted;
        is_promoted
    }

    pub fn has_vote(&self, position: usize) -> bool {
        self.winner == Some(Contender::Replica(self.replicas[position].id))
    }

    /// Adds each member's request for the vote, and the owner's receipt of it.
    pub fn add_votes<S: Clone + PartialEq>(
        &self,
        steps: &mut Steps<'_, S>,
        get_pair: fn(&mut S) -> &mut Self,
    ) {
        let replicas = (self.replicas.iter()).filter(|it| it.machine.ballot().is_some());
        for contender in (replicas.map(|it| Contender::Replica(it.id))).chain([Contender::Owner]) {
            steps.add_step("the witness votes", true, |it| {
                get_pair(it).request_vote(contender)
            });
        }
        let is_granted = self.winner == Some(Contender::Owner);
        steps.add_step("the owner gets the vote", is_granted, |it| {
            get_pair(it).owner.handle_grant(self.ballot.number)
        });
    }
}
