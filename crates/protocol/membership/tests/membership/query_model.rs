//! An exhaustive check of the reset rule against a connection that moves during the survivor query.
//!
//! The model runs the production [`SurvivorQuery`]. Around it are nodes 1 to 3, and one connection that
//! began on node 0, which is dead. Any node can be silent for any time, and a report can arrive
//! in any later round. The coordinator starts out knowing only nodes 1 and 2. If those have just
//! started, the connection can be on node 3 before they know node 0.

use std::collections::BTreeSet;

use quic_handoff_membership::{QueryProgress, SurvivorQuery};
use quic_handoff_routing::{Incarnation, SurvivorReport, SurvivorSet};
use quic_handoff_types::ConnectionKey;
use quic_handoff_types::mutation::{Mutation, set_active_mutation};
use stateright::{Checker, Model, Property};

const KEY: ConnectionKey = ConnectionKey::from_bits(1);
const NODES: [usize; 3] = [1, 2, 3];
const MAX_ROUND: u32 = 3;
const NO_FALSE_RESET: &str = "no connection is reset while it is alive";

/// The bounds of one check.
#[derive(Clone, Copy)]
struct Site {
    max_move_count: u8,
    max_in_flight_count: usize,
    has_member_lists: bool,
    mutation: Option<Mutation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The node that runs the connection or has it frozen.
    owner: Option<usize>,
    /// The node that has it prepared, and whether COMMIT is on its way there.
    target: Option<(usize, bool)>,
    move_count: u8,
    versions: [u64; 4],
    /// Whether each node has heard of node 3. The coordinator has index 0.
    knows_last_node: [bool; 4],
    /// Whether each node has seen node 3 in a member list, without having heard it.
    has_listed_last_node: [bool; 4],
    /// Whether no member has node 0 in its registry, so that no survivor query can start.
    is_subject_unknown: bool,
    dead_node: Option<usize>,
    /// Each node's report in flight: its round, its version, and whether it lists the connection
    /// and node 3.
    reports: BTreeSet<(usize, u32, u64, bool, bool)>,
    query: SurvivorQuery,
    is_reset: bool,
    is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Prepare(usize),
    Commit,
    Activate,
    Abort,
    /// The coordinator hears node 3.
    Hear,
    /// Node 1 or 2 tells the other about node 3, as members do when their registries differ.
    Tell(usize),
    /// Node 1 or 2 sends the other a member list with node 3, which may already be paused.
    List(usize),
    /// The first heartbeat of node 0 arrives at a node that has just started.
    HearSubject,
    /// The member list of node 0 arrives at node 1 or 2.
    ListBySubject(usize),
    /// The node dies and the coordinator gets the proof, or it has drained and stops.
    Kill(usize),
    SendReport(usize),
    DeliverReport(usize),
    Advance,
}

impl State {
    fn is_held_by(&self, node: usize) -> bool {
        self.owner == Some(node) || self.target.is_some_and(|target| target.0 == node)
    }

    fn reports_last_node(&self, node: usize) -> bool {
        self.knows_last_node[node] || self.has_listed_last_node[node]
    }

    fn is_alive(&self) -> bool {
        self.owner.is_some() || self.target.is_some_and(|(_, is_committed)| is_committed)
    }

    fn list_required(&self) -> Vec<Incarnation> {
        let is_required =
            |&node: &usize| self.dead_node != Some(node) && (node != 3 || self.knows_last_node[0]);
        let nodes = NODES.into_iter().filter(is_required);
        nodes.map(|node| Incarnation(node as u64)).collect()
    }

    fn apply(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Prepare(node) => {
                let owner = self.owner.filter(|&owner| owner != node)?;
                let is_possible = self.target.is_none() && self.dead_node != Some(node);
                is_possible.then_some(())?;
                self.knows_last_node[owner] |= node == 3;
                self.target = Some((node, false));
                self.versions[node] += 1;
                self.move_count += 1;
            }
            Action::Commit => {
                self.owner.take()?;
                self.target.as_mut()?.1 = true;
            }
            Action::Activate => self.owner = Some(self.target.take().filter(|it| it.1)?.0),
            Action::Abort => drop(self.target.take().filter(|it| !it.1)?),
            Action::Hear => self.knows_last_node[0] = true,
            Action::Tell(node) => {
                (node != 3 && self.dead_node != Some(node)).then_some(())?;
                self.knows_last_node[3 - node] |= self.knows_last_node[node];
                self.has_listed_last_node[3 - node] &= !self.knows_last_node[3 - node];
            }
            Action::List(node) => {
                (node != 3 && self.dead_node != Some(node)).then_some(())?;
                let is_new = self.knows_last_node[node] && !self.knows_last_node[3 - node];
                self.has_listed_last_node[3 - node] |= is_new;
            }
            Action::HearSubject => {
                self.is_subject_unknown &= !Mutation::RecordUnlistedPeer.is_active();
            }
            Action::ListBySubject(node) => {
                self.is_subject_unknown = false;
                self.has_listed_last_node[node] = true;
            }
            Action::Kill(node) => {
                self.dead_node.is_none().then_some(())?;
                // The rule assumes that a node does not die before it has named node 3 to another.
                let is_last_observer =
                    node != 3 && self.reports_last_node(node) && !self.reports_last_node(3 - node);
                (!is_last_observer).then_some(())?;
                self.dead_node = Some(node);
                self.owner.take_if(|owner| *owner == node);
                self.target.take_if(|target| target.0 == node);
            }
            Action::SendReport(node) => {
                let is_asked = self.list_required().contains(&Incarnation(node as u64));
                let is_sent = self.reports.iter().any(|report| report.0 == node);
                (is_asked && !is_sent).then_some(())?;
                let (round, version) = (self.query.round(), self.versions[node]);
                let knows_last_node = self.reports_last_node(node);
                (self.reports).insert((
                    node,
                    round,
                    version,
                    self.is_held_by(node),
                    knows_last_node,
                ));
            }
            Action::DeliverReport(node) => {
                let report = *self.reports.iter().find(|report| report.0 == node)?;
                self.reports.remove(&report);
                let (_, round, version, is_held, knows_last_node) = report;
                self.knows_last_node[0] |=
                    knows_last_node && !Mutation::IgnoreUnknownProcesses.is_active();
                let survivors = SurvivorSet {
                    held_keys: is_held.then_some(KEY).into_iter().collect(),
                    ..SurvivorSet::default()
                };
                let report = SurvivorReport { version, survivors };
                (self.query).record_report(round, Incarnation(node as u64), &report);
            }
            Action::Advance => match self.query.finish_round(&self.list_required()) {
                QueryProgress::Waiting => return None,
                QueryProgress::NextRound => {}
                QueryProgress::Complete(survivors) => {
                    self.is_complete = true;
                    self.is_reset = !survivors.held_keys.may_contain(KEY);
                }
            },
        }
        Some(())
    }
}

impl Model for Site {
    type State = State;
    type Action = Action;

    /// Node 0 has died with the connection, or at any step of its handoff to node 1.
    fn init_states(&self) -> Vec<State> {
        let steps = [
            (None, None),
            (None, Some((1, false))),
            (None, Some((1, true))),
            (Some(1), None),
        ];
        let create_state = |(owner, target)| State {
            owner,
            target,
            ..State::default()
        };
        let new_members = self.has_member_lists.then(|| State {
            is_subject_unknown: true,
            move_count: 1,
            ..create_state((Some(3), None))
        });
        (steps.map(create_state).into_iter().chain(new_members)).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if state.is_subject_unknown {
            actions.extend([HearSubject, ListBySubject(1), ListBySubject(2)]);
        } else if !state.is_complete && state.query.round() < MAX_ROUND {
            actions.extend([Commit, Activate, Abort, Hear, Advance]);
            for node in NODES {
                actions.extend(self.has_member_lists.then_some(List(node)));
                actions.extend([Prepare, Tell, Kill, SendReport, DeliverReport].map(|it| it(node)));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        set_active_mutation(self.mutation);
        let mut next = state.clone();
        next.apply(action)?;
        (next.move_count <= self.max_move_count && next.reports.len() <= self.max_in_flight_count)
            .then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::<Self>::always(NO_FALSE_RESET, |_, state| {
            !(state.is_reset && state.is_alive())
        })];
        if self.mutation.is_none() {
            properties.extend([
                Property::<Self>::sometimes("an ended connection is reset", |_, state| {
                    state.is_reset
                }),
                Property::<Self>::sometimes(
                    "a survivor query outlasts every move",
                    |site, state| {
                        state.is_complete
                            && state.is_alive()
                            && state.move_count == site.max_move_count
                    },
                ),
            ]);
        }
        properties
    }
}

const SMALL_SITE: Site = Site {
    max_move_count: 2,
    max_in_flight_count: 1,
    has_member_lists: true,
    mutation: None,
};

fn check_site(site: Site) {
    let checker = site.checker().threads(2).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_interleaving_resets_a_live_connection() {
    check_site(SMALL_SITE);
}

#[test]
#[ignore = "needs a release build to be quick"]
fn no_interleaving_of_three_moves_resets_a_live_connection() {
    check_site(Site {
        max_move_count: 3,
        max_in_flight_count: 2,
        has_member_lists: false,
        mutation: None,
    });
}

#[test]
#[cfg(debug_assertions)]
fn each_shortcut_resets_a_live_connection() {
    for mutation in [
        Mutation::SingleSurvivorQueryRound,
        Mutation::IgnoreArrivals,
        Mutation::CountSilenceAsDenial,
        Mutation::IgnoreUnknownProcesses,
        Mutation::AcceptStaleReport,
        Mutation::IgnoreDepartures,
        Mutation::IgnoreNewMembers,
        Mutation::RecordUnlistedPeer,
    ] {
        let site = Site {
            mutation: Some(mutation),
            max_move_count: 3,
            ..SMALL_SITE
        };
        let checker = site.checker().spawn_bfs().join();
        assert!(checker.discovery(NO_FALSE_RESET).is_some(), "{mutation:?}");
    }
}
