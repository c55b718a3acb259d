//! The work of a large room, counted in the members that it visits.

use std::time::Duration;

use quic_handoff_application::{
    Address, Connection, ConnectionKey, Group, GroupError, Members, MessageId, ServerId,
    Unavailable,
};
use quic_handoff_rooms::protocol::MAX_MEMBER_COUNT;
use quic_handoff_rooms::{Client, Room};

#[derive(Default)]
struct CountingMembers {
    keys: Vec<ConnectionKey>,
    age: Duration,
    timer: Option<Duration>,
    visit_count: usize,
}

impl Members<Client> for CountingMembers {
    fn name(&self) -> &str {
        "lobby"
    }

    fn id(&self) -> u64 {
        1
    }

    fn epoch(&self) -> u64 {
        0
    }

    fn server_id(&self) -> ServerId {
        ServerId(1)
    }

    fn age(&self) -> Duration {
        self.age
    }

    fn set_timer(&mut self, deadline: Option<Duration>) {
        self.timer = deadline;
    }

    fn keys(&self) -> &[ConnectionKey] {
        &self.keys
    }

    fn access(
        &mut self,
        _: ConnectionKey,
        _: &mut dyn FnMut(&mut Client, &mut dyn Connection),
    ) -> Result<(), Unavailable> {
        self.visit_count += 1;
        Err(Unavailable::Absent)
    }

    fn send_message(&mut self, _: Address<'_>, _: &[u8]) -> Result<MessageId, GroupError> {
        Err(GroupError::Unsupported)
    }
}

impl CountingMembers {
    /// The interval between two of 4,000 joins or leaves a second.
    fn advance_clock(&mut self, room: &mut Room) {
        self.age += Duration::from_micros(250);
        if self.timer.take_if(|timer| *timer <= self.age).is_some() {
            room.handle_timer(self);
        }
    }
}

#[test]
fn join_refusal_and_leave_visit_a_constant_number_of_members() {
    let (mut room, mut members) = (Room::default(), CountingMembers::default());
    for key in (0..MAX_MEMBER_COUNT as u64).map(ConnectionKey::from_bits) {
        members.advance_clock(&mut room);
        members.keys.push(key);
        room.join(&mut members, key).unwrap();
    }
    let visit_count = members.visit_count;
    assert!(visit_count < 15 * MAX_MEMBER_COUNT, "{visit_count}");

    let refusal = room.join(&mut members, ConnectionKey::from_bits(1 << 20));
    assert_eq!(refusal, Err("the room has 4096 members".to_owned()));
    assert_eq!(members.visit_count, visit_count);

    while let Some(&key) = members.keys.last() {
        members.advance_clock(&mut room);
        room.leave(&mut members, key);
        members.keys.pop();
    }
    let visit_count = members.visit_count - visit_count;
    assert!(visit_count < 15 * MAX_MEMBER_COUNT, "{visit_count}");
    assert_eq!(members.timer, None);
}
