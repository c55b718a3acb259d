//! One connection's bytes, keys and packet numbers, on an owner and on its successor.
//!
//! Each input byte gets a response that names its executor, as from an application that is not
//! deterministic. A packet stands for a whole reservation of packet numbers.

use quic_handoff_transport::PacketNumbers;
use quic_handoff_types::mutation::Mutation;

use crate::shortcuts::Violation::*;
use crate::shortcuts::{Pair, Shortcut, State, Steps, Violation, check_model};

const MAX_EVENT_COUNT: u8 = 2;
const MAX_ENTRY_COUNT: usize = 2;
const MAX_PACKET_COUNT: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Connection {
    responses: Vec<u8>,
    key_generation: u8,
    sent_end: u64,
}

impl Connection {
    fn get_numbers(&self) -> PacketNumbers {
        PacketNumbers {
            sent_end: self.sent_end,
            received_end: 0,
        }
    }

    fn use_numbers(&mut self) {
        self.sent_end += PacketNumbers::RESERVED_SENT_COUNT;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Packet {
    /// What it reveals, after its numbers.
    content: Connection,
    acknowledged_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Site {
    pair: Pair,
    owner: Connection,
    has_owner_died: bool,
    /// The connection as of each item.
    entries: Vec<Connection>,
    successor: Option<Connection>,
    wire: Vec<Packet>,
    event_count: u8,
}

impl Site {
    /// The owner's next packet, unless the output gate holds it.
    fn release_packet(&self, shortcut: Option<Shortcut>) -> Option<Packet> {
        let committed = &self.entries[self.pair.owner.committed_index() as usize - 1];
        let select = |it| {
            if shortcut == Some(it) {
                &self.owner
            } else {
                committed
            }
        };
        let mut content = Connection {
            responses: select(Shortcut::BytesBeforeCommit).responses.clone(),
            key_generation: select(Shortcut::KeyUpdateBeforeCommit).key_generation,
            sent_end: self.owner.sent_end,
        };
        content.use_numbers();
        (content
            .get_numbers()
            .is_reserved_by(committed.get_numbers()))
        .then(|| Packet {
            content,
            acknowledged_count: select(Shortcut::AckBeforeCommit).responses.len(),
        })
    }

    fn add_owner_steps(&self, steps: &mut Steps<'_, Self>) {
        let may_change = self.event_count < MAX_EVENT_COUNT;
        steps.add_step("the owner handles a byte", may_change, |it| {
            it.owner.responses.push(0);
            it.event_count += 1;
        });
        steps.add_step("the owner updates its keys", may_change, |it| {
            it.owner.key_generation += 1;
            it.event_count += 1;
        });
        let has_entry =
            self.entries.len() <= MAX_ENTRY_COUNT && self.entries.last() != Some(&self.owner);
        steps.add_step("the owner writes an entry", has_entry, |it| {
            it.pair.append_item();
            it.entries.push(it.owner.clone());
        });
        for index in self.pair.list_acks(0) {
            let id = self.pair.replicas[0].id;
            steps.add_step("the owner gets an ACK", true, |it| {
                it.pair.owner.handle_ack(id, index)
            });
        }
        if let Some(packet) = self.release_packet(steps.shortcut) {
            steps.add_step(
                "the owner sends",
                self.wire.len() < MAX_PACKET_COUNT,
                |it| {
                    it.owner.use_numbers();
                    it.wire.push(packet);
                },
            );
        }
        steps.add_step(
            "the owner dies",
            steps.takes(Shortcut::TakeOverOnProofOfDeath),
            |it| it.has_owner_died = true,
        );
    }
}

impl State for Site {
    fn create_initial() -> Self {
        Self {
            pair: Pair::new(1),
            owner: Connection::default(),
            has_owner_died: false,
            entries: vec![Connection::default()],
            successor: None,
            wire: Vec::new(),
            event_count: 0,
        }
    }

    fn add_steps(&self, steps: &mut Steps<'_, Self>) {
        if !self.has_owner_died {
            self.add_owner_steps(steps);
        }
        self.pair.add_votes(steps, |it| &mut it.pair);
        steps.add_step("the standby stores an entry", true, |it| {
            _ = it.pair.deliver_item(0)
        });
        let may_take_over = self.pair.has_vote(0)
            || steps.takes(Shortcut::TakeOverOnTimeout)
            || self.has_owner_died;
        steps.add_step("the standby takes over", may_take_over, |it| {
            if it.pair.deliver_grant(0) {
                let logged = &it.entries[it.pair.replicas[0].index as usize - 1];
                it.successor = Some(Connection {
                    sent_end: logged.get_numbers().compute_successor_start().unwrap(),
                    ..logged.clone()
                });
            }
        });
        if let Some(successor) = &self.successor {
            let may_change = self.event_count < MAX_EVENT_COUNT;
            steps.add_step("the successor handles a byte", may_change, |it| {
                it.successor.as_mut().unwrap().responses.push(1);
                it.event_count += 1;
            });
            steps.add_step(
                "the successor sends",
                self.wire.len() < MAX_PACKET_COUNT,
                |it| {
                    let content = it.successor.as_mut().unwrap();
                    content.use_numbers();
                    it.wire.push(Packet {
                        content: content.clone(),
                        acknowledged_count: successor.responses.len(),
                    });
                },
            );
        }
    }

    fn list_violations(&self, _: Option<Shortcut>) -> Vec<Violation> {
        let mut checks = Vec::new();
        for (position, packet) in self.wire.iter().enumerate() {
            let first = &packet.content;
            for second in self.wire[..position].iter().map(|it| &it.content) {
                let mut responses = first.responses.iter().zip(&second.responses);
                let key_order = first.key_generation.cmp(&second.key_generation);
                let number_order = first.sent_end.cmp(&second.sent_end);
                checks.extend([
                    (ReusedNumber, number_order.is_eq()),
                    (ChangedOutput, responses.any(|(left, right)| left != right)),
                    (
                        NewerKeyOnLowerNumber,
                        key_order.is_ne() && key_order == number_order.reverse(),
                    ),
                ]);
            }
            let successor = self.successor.as_ref();
            let is_lost =
                successor.is_some_and(|it| it.responses.len() < packet.acknowledged_count);
            checks.push((LostInput, is_lost));
        }
        (checks.into_iter().filter(|it| it.1).map(|it| it.0)).collect()
    }

    fn is_complete(&self) -> bool {
        (self.wire.iter()).any(|it| it.content.responses == [0])
            && (self.wire.iter()).any(|it| it.content.responses == [0, 1])
    }
}

#[test]
fn successor_loses_no_byte_and_repeats_no_packet_number() {
    check_model::<Site>(&[
        (Shortcut::AckBeforeCommit, LostInput),
        (Shortcut::BytesBeforeCommit, ChangedOutput),
        (Shortcut::KeyUpdateBeforeCommit, NewerKeyOnLowerNumber),
        (
            Shortcut::Mutation(Mutation::ContinueAtLoggedNumber),
            ReusedNumber,
        ),
        (
            Shortcut::Mutation(Mutation::ExceedReservation),
            ReusedNumber,
        ),
        (Shortcut::TakeOverOnTimeout, ReusedNumber),
        (Shortcut::TakeOverOnProofOfDeath, ReusedNumber),
    ]);
}
