//! The rooms application with what games add to it: states that need a copy, and groups that a timer
//! keeps after their last member has left.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use quic_handoff_application::{Application, Bytes, ConnectionKey, Group, Members, RestoreError};
use quic_handoff_rooms::{Client, Room, Rooms};

/// What a simulation adds to the rooms application. The default adds nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MatchSettings {
    /// The further bytes of each connection's and each room's state.
    pub padding_length: usize,
    /// Whether `estimate_state_size` includes them.
    pub has_estimate: bool,
    /// Whether a connection's state has `save_pages`.
    pub has_pages: bool,
    /// For how long a room runs on without members.
    pub empty_lifetime: Option<Duration>,
    /// Whether a room with members has a timer too, which never fires.
    pub has_permanent_timer: bool,
    /// Whether a room's `can_freeze` is always false.
    pub refuses_freeze: bool,
    /// If set, a room is busy until this long after `prepare_freeze`. It excludes the other timers.
    pub call_duration: Option<Duration>,
}

/// Precedes each saved state. A restore fails unless it finds every byte.
#[derive(Clone)]
struct Padding {
    settings: MatchSettings,
    bytes: Bytes,
}

impl Padding {
    fn estimate_size(&self) -> usize {
        self.bytes.len() * usize::from(self.settings.has_estimate)
    }

    fn strip_from<'a>(&self, state: &'a [u8]) -> &'a [u8] {
        (state.strip_prefix(&self.bytes[..])).expect("a handoff has changed a state's padding")
    }
}

/// [`Rooms`], whose methods it has unless it defines them itself.
pub(crate) struct Matches {
    rooms: Rooms,
    padding: Padding,
}

impl Matches {
    pub(crate) fn new(rooms: Rooms, settings: MatchSettings) -> Self {
        let bytes = (0..settings.padding_length).map(|index| (index % 251) as u8);
        let bytes = bytes.collect();
        let padding = Padding { settings, bytes };
        Self { rooms, padding }
    }

    pub(crate) fn estimate_state_size(&self, client: &Client) -> usize {
        self.padding.estimate_size() + self.rooms.estimate_state_size(client)
    }

    pub(crate) fn save(&self, client: &Client, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.padding.bytes);
        self.rooms.save(client, output);
    }

    pub(crate) fn checkpoint(&self, client: &Client, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.padding.bytes);
        self.rooms.checkpoint(client, output);
    }

    pub(crate) fn save_pages(&self, client: &Client) -> Option<Vec<Bytes>> {
        self.padding.settings.has_pages.then(|| {
            let mut bytes = Vec::new();
            self.rooms.save(client, &mut bytes);
            vec![self.padding.bytes.clone(), bytes.into()]
        })
    }

    pub(crate) fn restore(&self, version: u32, bytes: &[u8]) -> Result<Client, RestoreError> {
        self.rooms.restore(version, self.padding.strip_from(bytes))
    }

    pub(crate) fn create_match(&self, room: Room) -> Match {
        let padding = self.padding.clone();
        Match {
            room,
            is_busy: padding.settings.call_duration.is_some(),
            padding,
        }
    }

    pub(crate) fn restore_match(&self, bytes: &[u8]) -> Result<Match, RestoreError> {
        Ok(self.create_match(Room::restore(self.padding.strip_from(bytes))?))
    }
}

impl Deref for Matches {
    type Target = Rooms;

    fn deref(&self) -> &Rooms {
        &self.rooms
    }
}

impl DerefMut for Matches {
    fn deref_mut(&mut self) -> &mut Rooms {
        &mut self.rooms
    }
}

pub(crate) struct Match {
    room: Room,
    padding: Padding,
    is_busy: bool,
}

impl<State: AsMut<Client>> Group<State> for Match {
    fn join(&mut self, members: &mut dyn Members<State>, key: ConnectionKey) -> Result<(), String> {
        let has_timer = self.padding.settings.has_permanent_timer;
        if !self.is_busy {
            members.set_timer(has_timer.then(|| members.age() + Duration::from_secs(3_600)));
        }
        self.room.join(members, key)
    }

    fn leave(&mut self, members: &mut dyn Members<State>, key: ConnectionKey) {
        self.room.leave(members, key);
        if members.keys() == [key] {
            let lifetime = self.padding.settings.empty_lifetime;
            members.set_timer(lifetime.map(|lifetime| members.age() + lifetime));
        }
    }

    fn handle_message(
        &mut self,
        members: &mut dyn Members<State>,
        sender: Option<ConnectionKey>,
        message: &[u8],
    ) {
        self.room.handle_message(members, sender, message);
    }

    fn handle_timer(&mut self, members: &mut dyn Members<State>) {
        if !Group::<State>::can_freeze(&self.room) {
            return self.room.handle_timer(members);
        }
        let is_expected = members.keys().is_empty() || members.is_preparing_freeze();
        assert!(is_expected, "a cancelled timer has fired");
        self.is_busy = false;
    }

    fn can_freeze(&self) -> bool {
        !self.padding.settings.refuses_freeze
            && !self.is_busy
            && Group::<State>::can_freeze(&self.room)
    }

    fn prepare_freeze(&mut self, members: &mut dyn Members<State>) {
        self.room.prepare_freeze(members);
        if let Some(duration) = self.padding.settings.call_duration {
            members.set_timer(Some(members.age() + duration));
        }
    }

    fn cancel_freeze(&mut self, members: &mut dyn Members<State>) {
        if self.padding.settings.call_duration.is_some() {
            self.is_busy = true;
            members.set_timer(None);
        }
    }

    fn save(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.padding.bytes);
        Group::<State>::save(&self.room, output);
    }

    fn checkpoint(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.padding.bytes);
        Group::<State>::checkpoint(&self.room, output);
    }

    /// The padding never changes.
    fn save_changes(&mut self, output: &mut Vec<u8>) -> bool {
        Group::<State>::checkpoint(&self.room, output);
        true
    }

    fn apply_changes(&mut self, _version: u32, bytes: &[u8]) -> Result<(), RestoreError> {
        self.room = Room::restore(bytes)?;
        Ok(())
    }

    fn estimate_state_size(&self) -> usize {
        self.padding.estimate_size() + Group::<State>::estimate_state_size(&self.room)
    }
}
