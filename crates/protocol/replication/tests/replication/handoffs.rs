//! A handoff whose source and target can each be replaced at any step.
//!
//! It takes from the other models that a successor has every committed note, and that a replaced worker
//! commits no further one and sends no packet. Such a worker still handles and sends handoff messages.

use std::collections::BTreeSet;

use quic_handoff_handoff::machine::{
    CommitAction, HandoffId, Nonce, Preparation, Resolution, SourceMachine, TargetMachine,
};
use quic_handoff_replication::{BatchId, HandoffRecords, Note};
use quic_handoff_types::Instant;

use crate::shortcuts::{OWNER, Shortcut, State, Steps, Violation, check_model};

const PREPARATION: Preparation = Preparation {
    handoff_id: HandoffId(1),
    nonce: Nonce(2),
};
const BATCH: BatchId = BatchId(1, 2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Offer,
    Ready,
    Commit,
    Query,
    /// DONE or RELEASE, from the target or its successor.
    Outcome(bool),
}

/// One worker and its standby.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Side {
    is_running: bool,
    /// Each with whether the standby has the connection after it.
    notes: Vec<(Note, bool)>,
    committed_count: usize,
    /// Each with the number of notes that it waits for.
    held_messages: BTreeSet<(usize, Message)>,
    is_replaced: bool,
    is_successor_running: bool,
    is_successor_in_doubt: bool,
}

impl Side {
    fn hold_message(&mut self, note: (Note, bool), message: Message, waits_for_note: bool) {
        self.notes.push(note);
        (self.held_messages).insert((self.notes.len() * usize::from(waits_for_note), message));
    }

    fn can_send(&self, waits_for_notes: bool) -> bool {
        let is_committed = self.committed_count == self.notes.len() || !waits_for_notes;
        self.is_running && !self.is_replaced && is_committed || self.is_successor_running
    }

    /// Returns what the standby knows, and whether it has the connection if that has changed.
    fn start_takeover(&mut self) -> (HandoffRecords, Option<bool>) {
        let (mut records, notes) = (
            HandoffRecords::default(),
            &self.notes[..self.committed_count],
        );
        (notes.iter()).for_each(|it| records.apply_note(Instant::default(), it.0.clone()));
        self.is_replaced = true;
        (records, notes.last().map(|it| it.1))
    }

    fn add_steps(&self, steps: &mut Steps<'_, Site>, get_side: fn(&mut Site) -> &mut Self) {
        let can_commit = self.committed_count < self.notes.len() && !self.is_replaced;
        steps.add_step("a note is committed", can_commit, |it| {
            get_side(it).committed_count += 1
        });
        for &(count, message) in &self.held_messages {
            steps.add_step("a message leaves", count <= self.committed_count, |it| {
                it.messages.insert(message);
            });
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Site {
    source: Side,
    source_machine: SourceMachine,
    target: Side,
    target_machine: TargetMachine,
    messages: BTreeSet<Message>,
    /// Whether a packet of the source is in its transmit queue.
    has_queued_packet: bool,
    has_target_sent: bool,
    is_packet_late: bool,
}

impl Site {
    fn add_source_steps(&self, steps: &mut Steps<'_, Self>) {
        let (id, has) = (PREPARATION.handoff_id, |it| self.messages.contains(&it));
        self.source.add_steps(steps, |it| &mut it.source);
        steps.add_step("the source freezes", !has(Message::Offer), |it| {
            it.source_machine.offer(id, (), ());
            it.source.is_running = false;
            it.messages.insert(Message::Offer);
        });
        steps.add_step("the queued packet leaves", self.has_queued_packet, |it| {
            it.has_queued_packet = false;
            it.is_packet_late = it.has_target_sent && !it.source.is_replaced;
        });
        steps.add_step("the source gets READY", has(Message::Ready), |it| {
            it.source_machine.handle_ready(PREPARATION);
        });
        let may_commit = !self.has_queued_packet || steps.takes(Shortcut::CommitBeforeQueueIsEmpty);
        let waits_for_note = !steps.takes(Shortcut::SourceCommitsBeforeNote);
        let keeps_copy = !steps.takes(Shortcut::SourceDiscardsAtCommit);
        steps.add_step("the source commits", may_commit, |it| {
            if it.source_machine.commit(id).is_some() {
                let note = Note::Outgoing {
                    batch: BATCH,
                    target: OWNER.id,
                    keys: Vec::new(),
                };
                (it.source).hold_message((note, keeps_copy), Message::Commit, waits_for_note);
            }
        });
        steps.add_step("the source aborts", self.source.notes.is_empty(), |it| {
            it.source.is_running |= it.source_machine.abandon(id).is_some()
        });
        for is_activated in [false, true] {
            steps.add_step(
                "the source gets an outcome",
                has(Message::Outcome(is_activated)),
                |it| {
                    let resolved = match is_activated {
                        true => it.source_machine.handle_done(PREPARATION),
                        false => it.source_machine.handle_release(PREPARATION),
                    };
                    if let Some((resolution, ())) = resolved {
                        it.source.is_running = match resolution {
                            Resolution::Aborted(()) => true,
                            Resolution::Released => keeps_copy,
                            Resolution::Done | Resolution::Lost => false,
                        };
                        (it.source.notes).push((Note::Resolved(id.0), it.source.is_running));
                    }
                },
            );
        }
    }

    fn add_target_steps(&self, steps: &mut Steps<'_, Self>) {
        let (id, has) = (PREPARATION.handoff_id, |it| self.messages.contains(&it));
        let create_note = |is_activated| {
            let note = Note::Incoming {
                batch: BATCH,
                source: OWNER.id,
                is_activated,
            };
            (note, is_activated)
        };
        self.target.add_steps(steps, |it| &mut it.target);
        let is_new = has(Message::Offer) && !self.target_machine.is_known(id);
        steps.add_step("the target prepares", is_new, |it| {
            it.target_machine.prepare(PREPARATION, ());
            (it.target).hold_message(create_note(false), Message::Ready, true);
        });
        steps.add_step("the target gets COMMIT", has(Message::Commit), |it| {
            if it.target_machine.handle_commit(PREPARATION) == CommitAction::Activate(()) {
                it.target.is_running = true;
                (it.target).hold_message(create_note(true), Message::Outcome(true), true);
            }
        });
        steps.add_step("the target releases", true, |it| {
            (it.messages).extend(
                it.target_machine
                    .release(id)
                    .map(|_| Message::Outcome(false)),
            )
        });
        steps.add_step("the target answers a query", has(Message::Query), |it| {
            (it.messages).extend(
                it.target_machine
                    .find_outcome(PREPARATION)
                    .map(Message::Outcome),
            )
        });
    }

    fn add_successor_steps(&self, steps: &mut Steps<'_, Self>) {
        for is_activated in [false, true] {
            let is_answered = self.source.is_successor_in_doubt
                && self.messages.contains(&Message::Outcome(is_activated));
            steps.add_step(
                "the source's successor gets an outcome",
                is_answered,
                |it| {
                    (
                        it.source.is_successor_in_doubt,
                        it.source.is_successor_running,
                    ) = (false, !is_activated)
                },
            );
        }
    }
}

impl State for Site {
    fn create_initial() -> Self {
        let mut site = Self::default();
        (site.source.is_running, site.has_queued_packet) = (true, true);
        site
    }

    fn add_steps(&self, steps: &mut Steps<'_, Self>) {
        self.add_source_steps(steps);
        self.add_target_steps(steps);
        self.add_successor_steps(steps);
        let can_send = self
            .target
            .can_send(!steps.takes(Shortcut::TargetSendsBeforeNote));
        steps.add_step("the target sends", can_send, |it| it.has_target_sent = true);
        steps.add_step("the source is replaced", !self.source.is_replaced, |it| {
            let (records, has_copy) = it.source.start_takeover();
            let (is_in_doubt, has_copy) = (
                records.outgoing.contains_key(&BATCH),
                has_copy.unwrap_or(true),
            );
            it.source.is_successor_in_doubt = has_copy && is_in_doubt;
            it.source.is_successor_running = has_copy && !is_in_doubt;
            it.messages.extend(is_in_doubt.then_some(Message::Query));
        });
        steps.add_step("the target is replaced", !self.target.is_replaced, |it| {
            let (records, has_copy) = it.target.start_takeover();
            it.target.is_successor_running = has_copy.unwrap_or(false);
            (it.messages).extend(
                records
                    .incoming
                    .get(&BATCH)
                    .map(|it| Message::Outcome(it.1)),
            );
        });
    }

    fn list_violations(&self, shortcut: Option<Shortcut>) -> Vec<Violation> {
        // A replaced worker may have crashed, so nothing may depend on its steps.
        let mut steps = Steps::new(self, shortcut);
        if !self.source.is_replaced {
            self.add_source_steps(&mut steps);
        }
        if !self.target.is_replaced {
            self.add_target_steps(&mut steps);
        }
        self.add_successor_steps(&mut steps);
        let is_lost = steps.results.is_empty()
            && !(self.source.is_replaced && self.target.is_replaced)
            && !(self.source.can_send(true) || self.target.can_send(true));
        let checks = [
            (
                Violation::TwoOwners,
                self.has_target_sent && self.source.can_send(true),
            ),
            (Violation::LatePacket, self.is_packet_late),
            (Violation::LostConnection, is_lost),
        ];
        (checks.into_iter().filter(|it| it.1).map(|it| it.0)).collect()
    }

    fn is_complete(&self) -> bool {
        self.source.is_successor_running
            && self.target.is_replaced
            && self.messages.contains(&Message::Commit)
    }
}

#[test]
fn handoff_has_one_outcome_whichever_side_is_replaced() {
    check_model::<Site>(&[
        (Shortcut::TargetSendsBeforeNote, Violation::TwoOwners),
        (Shortcut::SourceCommitsBeforeNote, Violation::TwoOwners),
        (Shortcut::SourceDiscardsAtCommit, Violation::LostConnection),
        (Shortcut::CommitBeforeQueueIsEmpty, Violation::LatePacket),
    ]);
}
