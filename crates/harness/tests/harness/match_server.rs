//! An application with large states and timers, whose clients send commands as datagrams.

use std::cell::Cell;
use std::time::Duration;

use quic_handoff_application::{
    Address, Application, Bytes, Connection, ConnectionKey, Delivery, Descriptor, Event, Group,
    Members, MessageId, Notice, RestoreError,
};
use quic_handoff_harness::{Handoffs, Session};

pub const KIB: usize = 1 << 10;

#[derive(Clone, Default)]
pub struct MatchServer {
    /// What `estimate_state_size` multiplies a state's size by.
    pub estimate_factor: usize,
    pub has_pages: bool,
    /// Whether it refuses every state.
    pub refuses_states: bool,
    /// The large states that it has saved, and those that it has restored with and without a copy.
    pub save_count: Cell<usize>,
    pub copied_count: Cell<usize>,
    pub uncopied_count: Cell<usize>,
    /// What its connections depend on, and the only thing that it reaches.
    pub database: Option<&'static str>,
    pub deliveries: Vec<Delivery>,
}

pub struct Player(Bytes);

/// A state of this length panics when it is dropped.
pub const FRAGILE_LENGTH: usize = 13;

impl Drop for Player {
    fn drop(&mut self) {
        assert!(self.0.len() != FRAGILE_LENGTH, "requested");
    }
}

/// Counts its timer's calls.
struct Match {
    round_count: u8,
    is_broken: bool,
}

fn increment_if_large(counter: &Cell<usize>, bytes: &[u8]) {
    counter.set(counter.get() + usize::from(bytes.len() >= 8 * KIB));
}

fn create_state(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

fn reply(connection: &mut dyn Connection, text: &str) {
    connection.send_datagram(&[text.as_bytes()]).unwrap();
}

impl MatchServer {
    fn restore_player(&self, counter: &Cell<usize>, bytes: Bytes) -> Result<Player, RestoreError> {
        increment_if_large(counter, &bytes);
        (!self.refuses_states)
            .then_some(Player(bytes))
            .ok_or("refused".into())
    }
}

impl Application for MatchServer {
    type State = Player;

    fn describe(&self) -> Descriptor {
        Descriptor::new("match", b"match/1")
    }

    fn list_dependencies(&self) -> Vec<String> {
        Vec::from_iter(self.database.map(str::to_owned))
    }

    fn check_dependency(&mut self, dependency: &str) -> Result<(), String> {
        ((self.database == Some(dependency)).then_some(())).ok_or("unreachable".into())
    }

    fn accept(&mut self, _: &mut dyn Connection) -> Player {
        Player(Bytes::new())
    }

    fn handle_event(&mut self, player: &mut Player, connection: &mut dyn Connection, event: Event) {
        let Event::Datagram(line) = event else { return };
        let line = str::from_utf8(line).unwrap();
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["join", name] => connection.join_group(name).unwrap(),
            ["post", name] => _ = connection.send_message(Address::Group(name), b"show match"),
            ["leave"] => connection.leave_group(),
            ["grow", length] => player.0 = create_state(length.parse().unwrap()),
            ["check"] => {
                assert_eq!(player.0, create_state(player.0.len()));
                let (length, node) = (player.0.len(), connection.server_id());
                reply(connection, &format!("{length} bytes on node {node}"));
            }
            _ => connection.send_to_group(&[line.as_bytes()]),
        }
    }

    fn handle_notice(&mut self, _: &mut Player, connection: &mut dyn Connection, notice: Notice) {
        reply(connection, &format!("{notice:?}"));
    }

    fn handle_delivery(&mut self, _: MessageId, delivery: Delivery) {
        self.deliveries.push(delivery);
    }

    fn estimate_state_size(&self, player: &Player) -> usize {
        self.estimate_factor * player.0.len()
    }

    fn save(&self, player: &Player, output: &mut Vec<u8>) {
        increment_if_large(&self.save_count, &player.0);
        output.extend_from_slice(&player.0);
    }

    fn save_pages(&self, player: &Player) -> Option<Vec<Bytes>> {
        self.has_pages.then(|| {
            increment_if_large(&self.save_count, &player.0);
            vec![player.0.clone()]
        })
    }

    fn restore(&self, _: u32, bytes: &[u8]) -> Result<Player, RestoreError> {
        self.restore_player(&self.uncopied_count, Bytes::copy_from_slice(bytes))
    }

    fn restore_pages(&self, _: u32, bytes: Bytes) -> Result<Player, RestoreError> {
        self.restore_player(&self.copied_count, bytes)
    }

    fn uses_groups(&self) -> bool {
        true
    }

    fn create_group(&mut self, _: &str) -> Result<Box<dyn Group<Player>>, String> {
        self.restore_group(0, &[0])
            .map_err(|error| error.to_string())
    }

    fn restore_group(&self, _: u32, bytes: &[u8]) -> Result<Box<dyn Group<Player>>, RestoreError> {
        Ok(Box::new(Match {
            round_count: bytes[0],
            is_broken: false,
        }))
    }
}

impl Group<Player> for Match {
    fn handle_message(
        &mut self,
        members: &mut dyn Members<Player>,
        _: Option<ConnectionKey>,
        message: &[u8],
    ) {
        match str::from_utf8(message).unwrap().split_once(' ').unwrap() {
            ("timer", millis) => {
                let delay = Duration::from_millis(millis.parse().unwrap());
                members.set_timer(Some(members.age() + delay));
            }
            ("break", _) => self.is_broken = true,
            _ => {
                let text = format!("round {} of match {}", self.round_count, members.id());
                members.access_all(&mut |_, member| reply(member, &text));
            }
        }
    }

    fn handle_timer(&mut self, members: &mut dyn Members<Player>) {
        self.round_count += 1;
        members.set_timer(Some(members.age() + Duration::from_secs(60)));
    }

    fn can_freeze(&self) -> bool {
        assert!(!self.is_broken, "requested");
        true
    }

    fn save(&self, output: &mut Vec<u8>) {
        output.push(self.round_count);
    }
}

/// Connects one client to node 1.
pub fn connect_session(server: MatchServer) -> Session<MatchServer> {
    Session::connect(|_| server.clone(), Handoffs::Never)
}

/// Sends `commands` as `client`, and returns its latest reply.
pub fn run_commands(
    session: &mut Session<MatchServer>,
    client: usize,
    commands: &[&str],
) -> String {
    session.select_client(client);
    (commands.iter()).for_each(|command| session.send_datagram(command.as_bytes()));
    let latest_reply = session.transcript().datagrams.last();
    latest_reply.map_or(String::new(), |it| String::from_utf8_lossy(it).into())
}
