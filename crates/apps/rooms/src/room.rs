//! One room: it numbers the events, and sends them and voice to its members.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_application::{ConnectionKey, Group, Members, RestoreError};
use serde::{Deserialize, Serialize};

use crate::Client;
use crate::protocol::{MAX_MEMBER_COUNT, MemberId, Response, RoomEvent};

/// The first byte of a member's message to its room. A voice datagram follows.
pub(crate) const VOICE: u8 = 0;
/// The first byte of a member's message to its room. A chat payload follows.
pub(crate) const CHAT: u8 = 1;
/// A smaller room sends each event at once.
const MIN_BATCHING_MEMBER_COUNT: usize = 64;
/// A larger one sends its joins and leaves at most once in this time for each member, which is about
/// twice the cost of a packet and its acknowledgment (`journal/join-storm.md`).
const BATCH_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(25);

/// A room, for any connection state that contains a [`Client`].
#[derive(Default, Serialize, Deserialize)]
pub struct Room {
    next_sequence: u64,
    join_count: u32,
    member_ids: BTreeMap<ConnectionKey, MemberId>,
    /// The room freezes only while it has no frames, so only a checkpoint has it.
    #[serde(skip)]
    batch: EventBatch,
}

/// The events that the members have not been sent yet.
#[derive(Default, Serialize, Deserialize)]
struct EventBatch {
    frames: Vec<u8>,
    /// The offset in `frames` of the first event of each member that has joined in this batch.
    first_offsets: BTreeMap<ConnectionKey, usize>,
    /// The room's age from which the batch may be sent.
    due_age: Duration,
    has_timer: bool,
}

impl EventBatch {
    fn get_frames(&self, member: ConnectionKey) -> &[u8] {
        &self.frames[self.first_offsets.get(&member).copied().unwrap_or(0)..]
    }
}

impl<State: AsMut<Client>> Group<State> for Room {
    fn join(&mut self, members: &mut dyn Members<State>, key: ConnectionKey) -> Result<(), String> {
        if self.member_ids.len() >= MAX_MEMBER_COUNT {
            return Err(format!("the room has {MAX_MEMBER_COUNT} members"));
        }
        // IDs start at a random value, so that a client's ID differs in its next room.
        let member_id = (members.id() as u32).wrapping_add(self.join_count);
        self.join_count = self.join_count.wrapping_add(1);
        let mut frame = Vec::new();
        Response::Joined {
            room_id: members.id(),
            member_id,
            members: self.member_ids.values().copied().collect(),
        }
        .encode(&mut frame);
        // A connection that has just ended gets `leave` next.
        let _ = members.access(key, &mut |client, connection| {
            let client = client.as_mut();
            client.set_member_id(member_id);
            client.write_frame(connection, &frame);
        });
        self.member_ids.insert(key, member_id);
        (self.batch.first_offsets).insert(key, self.batch.frames.len());
        self.append_event(members, member_id, RoomEvent::MemberJoined);
        self.schedule_batch(members);
        Ok(())
    }

    fn leave(&mut self, members: &mut dyn Members<State>, key: ConnectionKey) {
        if let Some(member_id) = self.member_ids.remove(&key) {
            self.append_event(members, member_id, RoomEvent::MemberLeft);
            self.schedule_batch(members);
            // The member is gone when a delayed batch is sent.
            if let frames @ [_, ..] = self.batch.get_frames(key) {
                let _ = members.access(key, &mut |client, connection| {
                    client.as_mut().write_frame(connection, frames);
                });
            }
        }
    }

    fn handle_message(
        &mut self,
        members: &mut dyn Members<State>,
        sender: Option<ConnectionKey>,
        message: &[u8],
    ) {
        match (sender, message) {
            (Some(sender), [VOICE, datagram @ ..]) => {
                if self.batch.frames.is_empty() {
                    members.mark_stateless();
                }
                // Each member gets a packet anyway.
                self.send_batch(members);
                members.access_all(&mut |_, connection| {
                    if connection.key() != sender {
                        // A client that accepts no datagrams gets only chat.
                        let _ = connection.send_datagram(&[datagram]);
                    }
                });
            }
            (Some(sender), [CHAT, payload @ ..]) => {
                if let Some(&member_id) = self.member_ids.get(&sender) {
                    self.append_event(members, member_id, RoomEvent::Chat(payload));
                    self.send_batch(members);
                }
            }
            _ => {}
        }
    }

    fn handle_timer(&mut self, members: &mut dyn Members<State>) {
        self.send_batch(members);
    }

    fn can_freeze(&self) -> bool {
        self.batch.frames.is_empty()
    }

    fn prepare_freeze(&mut self, members: &mut dyn Members<State>) {
        self.send_batch(members);
    }

    fn save(&self, output: &mut Vec<u8>) {
        postcard::to_io(self, output).expect("writing to a vector cannot fail");
    }

    fn checkpoint(&self, output: &mut Vec<u8>) {
        postcard::to_io(&(self, &self.batch), output).expect("writing to a vector cannot fail");
    }

    fn estimate_state_size(&self) -> usize {
        self.member_ids.len() * size_of::<(ConnectionKey, MemberId)>()
    }
}

impl Room {
    /// Rebuilds a room from the `bytes` that [`Group::save`] or [`Group::checkpoint`] wrote.
    pub fn restore(bytes: &[u8]) -> Result<Self, RestoreError> {
        let (mut room, batch) = postcard::take_from_bytes::<Self>(bytes)?;
        if !batch.is_empty() {
            room.batch = postcard::from_bytes(batch)?;
        }
        let mut offsets = room.batch.first_offsets.values();
        match offsets.all(|&offset| offset <= room.batch.frames.len()) {
            true => Ok(room),
            false => Err("the room's batch has an offset beyond its frames".into()),
        }
    }

    fn append_event<State>(
        &mut self,
        members: &dyn Members<State>,
        member_id: MemberId,
        event: RoomEvent<'_>,
    ) {
        Response::Event {
            sequence: self.next_sequence,
            server_id: members.server_id().0.into(),
            member_id,
            event,
        }
        .encode(&mut self.batch.frames);
        self.next_sequence += 1;
    }

    /// Sends the batch if it is due, and otherwise sets the timer for it.
    fn schedule_batch<State: AsMut<Client>>(&mut self, members: &mut dyn Members<State>) {
        if self.member_ids.len() < MIN_BATCHING_MEMBER_COUNT
            || members.age() >= self.batch.due_age
            || members.is_preparing_freeze()
        {
            self.send_batch(members);
        } else {
            self.batch.has_timer = true;
            members.set_timer(Some(self.batch.due_age));
        }
    }

    fn send_batch<State: AsMut<Client>>(&mut self, members: &mut dyn Members<State>) {
        if self.batch.frames.is_empty() {
            return;
        }
        let batch = std::mem::take(&mut self.batch);
        members.access_all(&mut |client, connection| {
            let frames = batch.get_frames(connection.key());
            client.as_mut().write_frame(connection, frames);
        });
        if batch.has_timer {
            members.set_timer(None);
        }
        self.batch.due_age =
            members.age() + BATCH_INTERVAL_PER_MEMBER * self.member_ids.len() as u32;
    }
}
