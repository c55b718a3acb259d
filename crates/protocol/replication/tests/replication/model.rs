//! An exhaustive check of the production state machines.
//!
//! The owner makes every call that its machine accepts, in any order, so the result holds for any
//! policy and any timeout. A message that was sent can arrive at any later time, any number of times,
//! or never. That covers loss, reordering, pauses, crashes and every false suspicion.

use std::collections::BTreeSet;

use quic_handoff_replication::machine::{
    Ballot, Configuration, Contender, OwnerMachine, ReplicaId, ReplicaState, StandbyMachine,
    WitnessMachine,
};
use quic_handoff_routing::{Endpoint, Incarnation};
use quic_handoff_types::mutation::{Mutation, set_active_mutation};
use stateright::{Checker, Model, Property};

use crate::shortcuts::OWNER;

/// An entry reserves packet numbers and holds acknowledged bytes. So a successor that lacks a committed
/// one repeats packet numbers or loses bytes, and so do two successors.
const IS_SAFE: &str = "there is at most one successor, and it has every committed entry";

#[derive(Clone, Copy)]
struct Bounds {
    replica_count: usize,
    configuration_count: usize,
    witness_count: usize,
    mutation: Option<Mutation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    machine: StandbyMachine,
    start_index: u64,
    has_entry: bool,
    has_taken_over: bool,
    /// The highest index that it has acknowledged.
    acknowledged_index: u64,
    has_sent_departure: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    owner: OwnerMachine,
    /// `None` is the one entry.
    log: Vec<Option<Configuration>>,
    replicas: Vec<Replica>,
    witnesses: Vec<WitnessMachine>,
    has_witness_restarted: bool,
    /// Ballot numbers, each with a replica ID or 0 for the owner.
    requests: BTreeSet<(u64, u64)>,
    grants: BTreeSet<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    AppendEntry,
    AddReplica,
    RemoveReplica(ReplicaId),
    Configure { mask: u8, witness: Option<usize> },
    DeliverStart(ReplicaId),
    DeliverItem(ReplicaId, u64),
    DeliverAck(ReplicaId, u64),
    Depart(ReplicaId),
    DeliverDeparture(ReplicaId),
    DeliverRequest(u64, u64),
    DeliverGrant(u64, u64),
    RestartWitness,
}

impl State {
    fn get_replica(&mut self, id: ReplicaId) -> &mut Replica {
        &mut self.replicas[id.0 as usize - 1]
    }

    fn find_ballot(&self, number: u64) -> Option<Ballot> {
        let mut ballots = self.log.iter().flatten().filter_map(|it| it.ballot);
        ballots.find(|ballot| ballot.number == number)
    }

    fn get_witness(&self, index: usize) -> Endpoint {
        let has_restarted = index == 0 && self.has_witness_restarted;
        Endpoint {
            site_address: ([127, 0, 0, 1], index as u16).into(),
            incarnation: Incarnation(10 * (index as u64 + 1) + u64::from(has_restarted)),
            worker_count: 1,
        }
    }

    fn apply(&mut self, action: Action) -> Option<()> {
        match action {
            Action::AppendEntry => {
                self.owner.append_item();
                self.log.push(None);
            }
            Action::AddReplica => {
                let start_index = self.owner.last_index();
                self.owner.add_replica();
                self.replicas.push(Replica {
                    start_index,
                    ..Replica::default()
                });
            }
            Action::RemoveReplica(id) => drop(self.owner.remove_replica(id)),
            Action::Configure { mask, witness } => {
                let ids = (1..=2).filter(|id| mask & id != 0);
                let eligible = ids.map(|id| ReplicaId(id.into())).collect();
                let witness = witness.map(|index| self.get_witness(index));
                self.owner.append_configuration(eligible, witness)?;
                self.log.push(Some(self.owner.configuration().clone()));
            }
            Action::DeliverStart(id) => {
                let replica = self.get_replica(id);
                (replica.machine.start_replica(id, replica.start_index)).then_some(())?;
                replica.has_entry = false;
            }
            Action::DeliverItem(id, index) => {
                let item = self.log[index as usize - 1].clone();
                let replica = self.get_replica(id);
                (replica.machine.accept_item(id, index, item.as_ref())).then_some(())?;
                replica.has_entry |= item.is_none() && !replica.has_taken_over;
                replica.acknowledged_index = replica.machine.last_index()?;
                if let Some(ballot) = replica.machine.ballot() {
                    self.requests.insert((ballot.number, id.0));
                }
            }
            Action::DeliverAck(id, index) => self.owner.handle_ack(id, index),
            Action::Depart(id) => {
                let replica = self.get_replica(id);
                replica.machine.depart();
                replica.has_sent_departure |=
                    replica.machine.get_state(id) == ReplicaState::Departed;
            }
            Action::DeliverDeparture(id) => self.owner.handle_departure(id),
            Action::DeliverRequest(number, id) => {
                let ballot = self.find_ballot(number)?;
                let contender = match id {
                    0 => Contender::Owner,
                    id => Contender::Replica(ReplicaId(id)),
                };
                let witness = &mut self.witnesses[usize::from(ballot.witness.site_address.port())];
                (witness.request_vote(OWNER, ballot, contender)).then_some(())?;
                self.grants.insert((number, id));
            }
            Action::DeliverGrant(number, 0) => self.owner.handle_grant(number),
            Action::DeliverGrant(number, id) => {
                let replica = self.get_replica(ReplicaId(id));
                replica.has_taken_over |= replica.machine.handle_grant(ReplicaId(id), number);
            }
            Action::RestartWitness => {
                self.has_witness_restarted = true;
                self.witnesses[0] = WitnessMachine::new(self.get_witness(0).incarnation);
            }
        }
        if let Some(ballot) = self.owner.get_contested_ballot() {
            self.requests.insert((ballot.number, 0));
        }
        Some(())
    }

    fn list_successors(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter(|it| it.has_taken_over)
    }

    fn is_safe(&self) -> bool {
        let committed = &self.log[..self.owner.committed_index() as usize];
        let entry_index = committed.iter().position(Option::is_none);
        // A replica that started after the entry holds nothing that the entry concerns.
        let lacks_entry = |replica: &Replica| {
            !replica.has_entry && entry_index.is_some_and(|it| it as u64 >= replica.start_index)
        };
        self.list_successors().count() <= 1 && !self.list_successors().any(lacks_entry)
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let incarnations = (1..=self.witness_count as u64).map(|index| Incarnation(10 * index));
        vec![State {
            owner: OwnerMachine::default(),
            log: Vec::new(),
            replicas: Vec::new(),
            witnesses: incarnations.map(WitnessMachine::new).collect(),
            has_witness_restarted: false,
            requests: BTreeSet::new(),
            grants: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let configuration_count = state.log.iter().flatten().count();
        if configuration_count == state.log.len() {
            actions.push(Action::AppendEntry);
        }
        if state.replicas.len() < self.replica_count {
            actions.push(Action::AddReplica);
        }
        if configuration_count < self.configuration_count {
            // Witnesses are symmetric until the first ballot.
            let witness_count = self.witness_count.min(configuration_count + 1);
            for mask in 0..1 << state.replicas.len() {
                let witnesses = (0..witness_count).filter(|_| mask != 0).map(Some);
                let witnesses = witnesses.chain((configuration_count > 0).then_some(None));
                actions.extend(witnesses.map(|witness| Action::Configure { mask, witness }));
            }
        }
        for (replica, id) in state.replicas.iter().zip((1..).map(ReplicaId)) {
            let indexes = replica.start_index + 1..=state.owner.last_index();
            actions.extend(indexes.map(|index| Action::DeliverItem(id, index)));
            let indexes = replica.start_index + 1..=replica.acknowledged_index;
            actions.extend(indexes.map(|index| Action::DeliverAck(id, index)));
            actions.extend([
                Action::DeliverStart(id),
                Action::Depart(id),
                Action::RemoveReplica(id),
            ]);
            actions.extend((replica.has_sent_departure).then_some(Action::DeliverDeparture(id)));
        }
        let requests = state.requests.iter();
        actions.extend(requests.map(|&(number, id)| Action::DeliverRequest(number, id)));
        actions.extend((state.grants.iter()).map(|&(number, id)| Action::DeliverGrant(number, id)));
        // A witness without a vote has nothing to forget.
        if !state.has_witness_restarted && !state.grants.is_empty() {
            actions.push(Action::RestartWitness);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        // The switch is thread-local, and the checker has its own threads.
        set_active_mutation(self.mutation);
        let mut next = state.clone();
        next.apply(action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IS_SAFE, |_, state: &State| state.is_safe()),
            Property::sometimes("a successor has the entry", |_, state: &State| {
                state.list_successors().any(|it| it.has_entry)
            }),
            Property::sometimes("the owner continues alone", |_, state: &State| {
                state.grants.contains(&(1, 0))
                    && state.log.last() == Some(&None)
                    && state.owner.committed_index() == state.owner.last_index()
                    && state.replicas.iter().all(|it| !it.has_entry)
            }),
        ]
    }
}

const ONE_STANDBY: Bounds = Bounds {
    replica_count: 1,
    configuration_count: 3,
    witness_count: 2,
    mutation: None,
};

const TWO_STANDBYS: Bounds = Bounds {
    replica_count: 2,
    configuration_count: 2,
    witness_count: 1,
    mutation: None,
};

fn check_properties(bounds: Bounds, thread_count: usize) {
    let checker = bounds.checker().threads(thread_count).spawn_dfs().join();
    println!("{} unique states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn changes_of_the_witness_are_safe() {
    check_properties(ONE_STANDBY, 1);
}

#[test]
fn two_standbys_are_safe() {
    check_properties(TWO_STANDBYS, 1);
}

#[test]
#[ignore = "explores millions of states; run it with --release"]
fn whole_replacement_of_a_standby_is_safe() {
    let bounds = Bounds {
        configuration_count: 3,
        ..TWO_STANDBYS
    };
    check_properties(bounds, 4);
}

#[test]
#[cfg(debug_assertions)]
fn every_shortcut_is_caught() {
    for (mutation, bounds) in [
        (Mutation::GateOnlyAfterConfigurationAck, ONE_STANDBY),
        (Mutation::DismissStandbyWithoutAck, ONE_STANDBY),
        (Mutation::DropStandbyOnTimeout, ONE_STANDBY),
        (Mutation::ReconfigureWhileUnsettled, ONE_STANDBY),
        (Mutation::OneVoteEndsBothBallots, ONE_STANDBY),
        (Mutation::ReportTakeoverAsDeparture, ONE_STANDBY),
        (Mutation::RestartEndedReplica, ONE_STANDBY),
        (Mutation::AcknowledgePastGap, ONE_STANDBY),
        (Mutation::TakeOverOnStaleVote, ONE_STANDBY),
        (Mutation::AcknowledgeAfterTakeover, ONE_STANDBY),
        (Mutation::RestartedWitnessVotes, ONE_STANDBY),
        (Mutation::VoteInEarlierBallot, ONE_STANDBY),
        (Mutation::VoteTwice, ONE_STANDBY),
        (Mutation::SplitBallotOfTwoStandbys, TWO_STANDBYS),
        (Mutation::CommitOnAnyAck, TWO_STANDBYS),
    ] {
        let bounds = Bounds {
            mutation: Some(mutation),
            ..bounds
        };
        let until_violation = stateright::HasDiscoveries::AnyOf([IS_SAFE].into());
        let checker = bounds.checker().finish_when(until_violation).spawn_bfs();
        let path = checker.join().discovery(IS_SAFE);
        let actions = path.map(|it| it.into_actions());
        println!("{mutation:?}: {actions:?}");
        assert!(actions.is_some(), "{mutation:?} violates no property");
    }
}
