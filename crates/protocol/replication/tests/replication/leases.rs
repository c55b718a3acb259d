//! An owner that replies directly sends nothing after its successor, while two standbys are eligible.

use std::time::Duration;

use quic_handoff_replication::{GrantedLease, HeldLease, MIN_LEASE_DURATION, compute_lease_end};
use quic_handoff_types::Instant;
use quic_handoff_types::mutation::Mutation;

use crate::shortcuts::{Pair, Shortcut, State, Steps, Violation, check_model};

const TICK: Duration = MIN_LEASE_DURATION.checked_div(2).unwrap();
const END_TIME: Instant = Instant::from_micros(7 * TICK.as_micros() as u64);
const MAX_ITEM_COUNT: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Site {
    now: Instant,
    pair: Pair,
    /// When each item was sent.
    send_times: Vec<Instant>,
    held_leases: [HeldLease; 2],
    granted_leases: [GrantedLease; 2],
    /// Whether a packet has passed the owner's output gate, and not yet the kernel.
    has_released_packet: bool,
    has_successor_sent: bool,
    is_packet_late: bool,
}

impl Site {
    fn is_lease_valid(&self) -> bool {
        let leases = (self.pair.replicas.iter().map(|it| it.id)).zip(self.held_leases);
        self.now < compute_lease_end(self.now, &self.pair.owner, leases)
    }
}

impl State for Site {
    fn create_initial() -> Self {
        let (now, mut granted_lease) = (Instant::default(), GrantedLease::default());
        granted_lease.record_item(now, MIN_LEASE_DURATION);
        Self {
            now,
            pair: Pair::new(2),
            send_times: vec![now],
            held_leases: Default::default(),
            granted_leases: [granted_lease; 2],
            has_released_packet: false,
            has_successor_sent: false,
            is_packet_late: false,
        }
    }

    fn add_steps(&self, steps: &mut Steps<'_, Self>) {
        steps.add_step("time passes", self.now < END_TIME, |it| it.now += TICK);
        self.pair.add_votes(steps, |it| &mut it.pair);
        steps.add_step(
            "the owner sends an item",
            self.send_times.len() < MAX_ITEM_COUNT,
            |it| {
                it.pair.append_item();
                it.send_times.push(it.now);
            },
        );
        for (position, replica) in self.pair.replicas.iter().enumerate() {
            steps.add_step("a standby stores an item", true, |it| {
                if it.pair.deliver_item(position) {
                    it.granted_leases[position].record_item(it.now, MIN_LEASE_DURATION);
                }
            });
            for index in self.pair.list_acks(position) {
                let sent_at = self.send_times[index as usize - 1];
                steps.add_step("the owner gets an ACK", true, |it| {
                    it.held_leases[position].handle_ack(it.now, sent_at, MIN_LEASE_DURATION)
                });
            }
            steps.add_step("a standby takes over", self.pair.has_vote(position), |it| {
                it.pair.deliver_grant(position);
            });
            let remainder = self.granted_leases[position].measure_remainder(self.now);
            steps.add_step(
                "the successor sends",
                replica.has_taken_over && remainder.is_zero(),
                |it| it.has_successor_sent = true,
            );
        }
        let has_deadline = !steps.takes(Shortcut::NoEgressDeadline);
        steps.add_step(
            "the gate releases a packet",
            self.is_lease_valid() || !has_deadline,
            |it| it.has_released_packet = true,
        );
        let is_dropped =
            has_deadline && !steps.takes(Shortcut::DeadlineInUserSpace) && !self.is_lease_valid();
        steps.add_step(
            "the kernel sends it",
            self.has_released_packet && !is_dropped,
            |it| (it.has_released_packet, it.is_packet_late) = (false, it.has_successor_sent),
        );
    }

    fn list_violations(&self, _: Option<Shortcut>) -> Vec<Violation> {
        Vec::from_iter(self.is_packet_late.then_some(Violation::LatePacket))
    }

    fn is_complete(&self) -> bool {
        self.has_successor_sent && self.has_released_packet
    }
}

#[test]
fn replaced_owner_sends_nothing_after_its_successor() {
    let shortcuts = [
        Shortcut::NoEgressDeadline,
        Shortcut::DeadlineInUserSpace,
        Shortcut::Mutation(Mutation::CountLeaseFromAck),
        Shortcut::Mutation(Mutation::UseLongestLease),
        Shortcut::Mutation(Mutation::TakeOverWithinLease),
    ];
    check_model::<Site>(&shortcuts.map(|it| (it, Violation::LatePacket)));
}
