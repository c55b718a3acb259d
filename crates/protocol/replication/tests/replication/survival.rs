//! A connection survives any one crash while its owner replaces its standby.

use quic_handoff_replication::machine::Contender;

use crate::shortcuts::{OWNER, Pair, Shortcut, State, Steps, Violation, check_model};

/// The index of the entry that copies the connection to the second replica.
const COPY_INDEX: u64 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Site {
    pair: Pair,
    has_owner_discarded: bool,
}

impl Site {
    /// Whether the replica at `position` has the connection, and runs it or can win the vote.
    fn can_replica_continue(&self, position: usize) -> bool {
        let replica = &self.pair.replicas[position];
        let can_win = replica.machine.ballot().is_some_and(|ballot| {
            (self.pair.witness.clone()).request_vote(OWNER, ballot, Contender::Replica(replica.id))
        });
        (position == 0 || replica.index >= COPY_INDEX) && (replica.has_taken_over || can_win)
    }

    /// The order of `Owner::plan_configuration`.
    fn add_replacement_steps(&self, steps: &mut Steps<'_, Self>) {
        let owner = &self.pair.owner;
        let Some(new) = self.pair.replicas.get(1) else {
            return steps.add_step("the owner starts a copy", true, |it| {
                it.pair.add_replica();
                it.pair.append_item();
            });
        };
        let is_copied = owner.get_acknowledged_index(new.id) >= Some(COPY_INDEX);
        let next: &[u64] = match owner.configuration().eligible[..] {
            [_, _] => &[2],
            [id] if id == new.id => return,
            [_] if steps.takes(Shortcut::OldStandbyLeavesBeforeCopy) && !is_copied => &[2],
            [_] if steps.takes(Shortcut::OnlyOwnerEnablesStandby) && is_copied => &[2],
            [_] if is_copied => &[1, 2],
            _ => return,
        };
        steps.add_step("the owner reconfigures", true, |it| {
            it.pair.configure_replicas(next)
        });
    }
}

impl State for Site {
    fn create_initial() -> Self {
        Self {
            pair: Pair::new(1),
            has_owner_discarded: false,
        }
    }

    fn add_steps(&self, steps: &mut Steps<'_, Self>) {
        self.add_replacement_steps(steps);
        self.pair.add_votes(steps, |it| &mut it.pair);
        for (position, replica) in self.pair.replicas.iter().enumerate() {
            steps.add_step("a standby stores an item", true, |it| {
                _ = it.pair.deliver_item(position)
            });
            for index in self.pair.list_acks(position) {
                steps.add_step("the owner gets an ACK", true, |it| {
                    it.pair.owner.handle_ack(replica.id, index)
                });
            }
            steps.add_step("a standby takes over", self.pair.has_vote(position), |it| {
                it.pair.deliver_grant(position);
            });
            let may_discard = steps.takes(Shortcut::StandbyDiscardsOnTimeout);
            steps.add_step("a standby discards its copy", may_discard, |it| {
                it.pair.replicas[position].machine.depart()
            });
            let is_replaced = replica.has_taken_over
                || steps.takes(Shortcut::LoserDiscardsOnRefusal) && self.pair.has_vote(position);
            steps.add_step("the owner resigns", is_replaced, |it| {
                it.has_owner_discarded = true
            });
        }
    }

    /// A vote follows a first failure, so the owner's crash after one would be a second.
    fn list_violations(&self, _: Option<Shortcut>) -> Vec<Violation> {
        let replicas = &self.pair.replicas;
        let survives_owner = self.pair.winner.is_some()
            || (0..replicas.len()).any(|position| self.can_replica_continue(position));
        let survives_witness =
            !self.has_owner_discarded || replicas.iter().any(|it| it.has_taken_over);
        Vec::from_iter((!(survives_owner && survives_witness)).then_some(Violation::LostConnection))
    }

    fn is_complete(&self) -> bool {
        let replicas = &self.pair.replicas;
        replicas[0].machine.ballot().is_none()
            && replicas.get(1).is_some_and(|it| it.has_taken_over)
    }
}

#[test]
fn one_crash_during_a_change_of_the_standby_loses_no_connection() {
    let shortcuts = [
        Shortcut::OldStandbyLeavesBeforeCopy,
        Shortcut::OnlyOwnerEnablesStandby,
        Shortcut::StandbyDiscardsOnTimeout,
        Shortcut::LoserDiscardsOnRefusal,
    ];
    check_model::<Site>(&shortcuts.map(|it| (it, Violation::LostConnection)));
}
