//! A program that polls once in each step, on production workers in virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quic_handoff::{Application, Descriptor, StreamId};
use quic_handoff_harness::{Handoffs, Session, StreamEnd};

use crate::bridge::{Bridge, add_webtransport};
use crate::connection::{Command, Write};
use crate::error::ErrorKind;
use crate::event::{Event, EventType};
use crate::hub::{SharedHub, UnitId};

/// Counts each connection's input, echoes its streams, and joins the group that a datagram names. It
/// panics at an event of a connection or group that it does not hold.
struct Program {
    hub: Arc<SharedHub>,
    /// The input count and the group of each connection.
    connections: BTreeMap<u64, (u64, u64)>,
    groups: Vec<u64>,
    defers_saves: bool,
    pending_saves: Vec<UnitId>,
    log: Vec<EventType>,
    closed_counts: Vec<u64>,
}

impl Program {
    fn run_frame(&mut self) {
        while let Some(event) = self.hub.take_event() {
            self.log.push(event.event_type);
            self.handle_event(event);
            if !self.defers_saves {
                self.save_units();
            }
        }
    }

    fn save_units(&mut self) {
        for id in std::mem::take(&mut self.pending_saves) {
            let is_saved =
                |key: u64, group| [UnitId::Connection(key), UnitId::Group(group)].contains(&id);
            let mut saved = self.connections.clone();
            saved.retain(|key, state| is_saved(*key, state.1));
            let bytes = postcard::to_stdvec(&saved).unwrap();
            match self.hub.lock().save_unit(id, bytes.into()) {
                Ok(()) => {
                    self.connections
                        .retain(|key, state| !is_saved(*key, state.1));
                    self.groups.retain(|&group| UnitId::Group(group) != id);
                }
                Err(error) => assert_eq!(error.kind, ErrorKind::Cancelled),
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        let (key, group) = (event.connection, event.group);
        match event.event_type {
            EventType::Connected => assert!(self.connections.insert(key, (0, 0)).is_none()),
            EventType::Closed => self
                .closed_counts
                .push(self.connections.remove(&key).unwrap().0),
            EventType::GroupCreated => self.groups.push(group),
            EventType::GroupEnded => self.groups.retain(|&other| other != group),
            EventType::Joined | EventType::Left => {
                assert!(self.groups.contains(&group));
                let is_member = event.event_type == EventType::Joined;
                self.connections.get_mut(&key).unwrap().1 = group * u64::from(is_member);
            }
            EventType::SaveConnection => self.pending_saves.push(UnitId::Connection(key)),
            EventType::SaveGroup => self.pending_saves.push(UnitId::Group(group)),
            EventType::RestoreConnection | EventType::RestoreGroup => {
                self.groups.extend((group != 0).then_some(group));
                for (key, state) in postcard::from_bytes::<BTreeMap<_, _>>(&event.data).unwrap() {
                    assert!(self.connections.insert(key, state).is_none());
                }
            }
            _ => self.handle_input(event),
        }
    }

    fn handle_input(&mut self, event: Event) {
        let (count, group) = self.connections.get_mut(&event.connection).unwrap();
        assert_eq!(*group, event.group);
        *count += event.data.len() as u64;
        let command = match event.event_type {
            EventType::Datagram => match event.data.strip_prefix(b"join ") {
                Some(name) => Command::JoinGroup(String::from_utf8(name.to_vec()).unwrap()),
                None => Command::SendDatagram(count.to_string().into()),
            },
            EventType::StreamData | EventType::StreamEnd => {
                let (bytes, is_last) = (event.data, event.event_type == EventType::StreamEnd);
                Command::Write(event.stream, Write::Data { bytes, is_last })
            }
            _ => return,
        };
        let result = self.hub.lock().push_command(event.connection, command);
        assert!(result.is_ok() || result.is_err_and(|it| it.kind == ErrorKind::Absent));
    }
}

struct Site<A: Application = Bridge> {
    session: Session<A>,
    programs: Vec<Program>,
}

impl Site {
    fn start(client_count: usize) -> Self {
        Self::start_with_layer(client_count, |bridge| bridge, b"test/1")
    }

    fn start_match(client_count: usize) -> Self {
        let mut site = Self::start(client_count);
        for index in 0..client_count {
            site.send_datagram(index, b"join a");
            site.run_frames(if index == 0 { 25 } else { 4 });
        }
        assert_eq!(site.programs[0].connections.len(), client_count);
        site
    }
}

impl<A: Application> Site<A> {
    fn start_with_layer(client_count: usize, add_layer: fn(Bridge) -> A, protocol: &[u8]) -> Self {
        let mut programs = Vec::new();
        let create_bridge = |context| {
            let hub = Arc::new(SharedHub::new(1).unwrap());
            programs.push(Program {
                hub: hub.clone(),
                connections: BTreeMap::new(),
                groups: Vec::new(),
                defers_saves: false,
                pending_saves: Vec::new(),
                log: Vec::new(),
                closed_counts: Vec::new(),
            });
            add_layer(Bridge::new(
                context,
                hub,
                Descriptor::new("test", b"test/1"),
                true,
            ))
        };
        let mut session = Session::connect_with_protocol(create_bridge, Handoffs::Never, protocol);
        (1..client_count).for_each(|_| _ = session.add_client());
        session.select_client(0);
        Self { session, programs }
    }

    fn run_frames(&mut self, count: usize) {
        for _ in 0..count {
            self.programs.iter_mut().for_each(Program::run_frame);
            self.session.step();
        }
    }

    fn send_datagram(&mut self, client_index: usize, payload: &[u8]) {
        self.programs.iter_mut().for_each(Program::run_frame);
        self.session.select_client(client_index);
        self.session.send_datagram(payload);
    }

    fn assert_counts(&mut self, client_index: usize, expected: impl IntoIterator<Item = u64>) {
        self.session.select_client(client_index);
        let expected = Vec::from_iter(expected.into_iter().map(|it| it.to_string().into_bytes()));
        assert_eq!(self.session.transcript().datagrams, expected);
    }

    fn count_events(&self, program_index: usize, event_type: EventType) -> usize {
        let log = self.programs[program_index].log.iter();
        log.filter(|&&other| other == event_type).count()
    }
}

#[test]
fn input_that_the_program_has_not_taken_moves_with_its_save() {
    let mut site = Site::start(1);
    let stream = site.session.open_stream();
    site.run_frames(1);
    site.session.start_drain(0);
    site.session.step();
    site.session.write(stream, b"abc");
    site.session.send_datagram(b"x");
    site.session.finish(stream);
    site.run_frames(3);
    assert_eq!(
        site.programs[0].log,
        [EventType::Connected, EventType::SaveConnection]
    );
    site.assert_counts(0, [4]);
    let reply = &site.session.transcript().streams[&stream];
    assert_eq!(
        (&reply.bytes[..], reply.end),
        (&b"abc"[..], Some(StreamEnd::Finished))
    );
    assert!(site.programs[0].hub.lock().connections.is_empty());
}

#[test]
fn input_continues_until_a_deferred_save() {
    let mut site = Site::start(1);
    site.programs[0].defers_saves = true;
    site.session.start_drain(0);
    (0..20).for_each(|_| site.send_datagram(0, b"x"));
    site.assert_counts(0, 1..20);
    site.programs[0].save_units();
    site.run_frames(3);
    site.assert_counts(0, 1..=20);
    assert_eq!(site.session.count_handoffs(), 1);
}

#[test]
fn save_after_a_cancelled_drain_fails() {
    let mut site = Site::start(1);
    site.programs[0].defers_saves = true;
    site.session.start_drain(0);
    site.run_frames(3);
    site.session.cancel_drain(0);
    assert_eq!(site.programs[0].pending_saves.len(), 1);
    site.programs[0].save_units();
    assert_eq!(site.programs[0].connections.len(), 1);
}

#[test]
fn failed_moves_restore_the_unit_on_its_source() {
    let faults: [fn(&mut Session<Bridge>); 2] = [
        |session| session.cut_link_at_next_commit(std::time::Duration::from_millis(400)),
        |session| session.delay_next_offer(1, std::time::Duration::from_millis(300)),
    ];
    for inject_fault in faults {
        for is_group in [false, true] {
            let mut site = if is_group {
                Site::start_match(3)
            } else {
                Site::start(1)
            };
            let restore =
                [EventType::RestoreConnection, EventType::RestoreGroup][usize::from(is_group)];
            inject_fault(&mut site.session);
            site.session.start_drain(0);
            (0..40).for_each(|_| site.send_datagram(0, b"x"));
            site.run_frames(2);
            let first_count = if is_group { 7 } else { 1 };
            site.assert_counts(0, first_count..first_count + 40);
            assert!(site.count_events(0, restore) > 0);
            assert!(site.programs[0].connections.is_empty());
        }
    }
}

#[test]
fn group_moves_as_one_unit_while_members_join_and_close() {
    for delay in 0..6 {
        let mut site = Site::start_match(3);
        let late_index = site.session.add_client();
        site.send_datagram(late_index, b"join a");
        site.run_frames(delay / 2);
        site.session.start_drain(0);
        site.run_frames(delay % 2);
        site.session.select_client(2);
        site.session.close(0, "");
        (0..30).for_each(|_| site.send_datagram(1, b"x"));
        site.run_frames(2);
        site.assert_counts(1, 7..37);
        let [source, target] = &site.programs[..] else {
            unreachable!()
        };
        assert!(
            source.connections.is_empty() && source.groups.is_empty(),
            "{delay}"
        );
        assert!(source.hub.lock().groups.is_empty());
        let groups = Vec::from_iter(target.connections.values().map(|state| state.1));
        assert_eq!(groups, [target.groups[0]; 3], "{delay}");
        assert_eq!(
            [&source.closed_counts[..], &target.closed_counts].concat(),
            [6]
        );
    }
}

#[test]
fn late_removal_by_the_previous_worker_leaves_the_group_running() {
    let mut site = Site::start_match(2);
    let program = &site.programs[0];
    for &key in program.connections.keys() {
        program.hub.lock().remove_moved_connection(key, 1);
    }
    site.send_datagram(1, b"x");
    site.run_frames(2);
    site.assert_counts(1, [7]);
}

#[test]
fn group_ends_with_its_last_member() {
    let mut site = Site::start_match(1);
    site.session.close(0, "");
    site.run_frames(2);
    let expected = [EventType::Left, EventType::GroupEnded, EventType::Closed];
    assert!(site.programs[0].log.ends_with(&expected));
}

#[test]
fn paused_program_holds_back_streams_and_gets_all_input_before_the_close() {
    let mut site = Site::start(1);
    site.run_frames(1);
    let stream = site.session.open_stream();
    site.session.write(stream, &vec![7; 340_000]);
    site.session.run_for(std::time::Duration::from_secs(1));
    let hub = site.programs[0].hub.clone();
    let queued_size = hub
        .lock()
        .connections
        .values()
        .next()
        .unwrap()
        .queues
        .estimate_size();
    assert!(queued_size < 340_000, "{queued_size}");
    site.session.close(0, "");
    site.run_frames(10);
    assert_eq!(site.programs[0].closed_counts, [340_000]);
}

#[test]
fn full_output_is_refused_and_moves_and_then_becomes_writable() {
    let mut site = Site::start(1);
    site.run_frames(1);
    site.session.set_reading(false);
    let (hub, key) = (
        site.programs[0].hub.clone(),
        *site.programs[0].connections.keys().next().unwrap(),
    );
    let stream = hub.lock().open_stream(key, false).unwrap();
    let write = |stream| {
        let (bytes, is_last) = (Bytes::from(vec![7; 3_000_000]), false);
        let result = hub
            .lock()
            .push_command(key, Command::Write(stream, Write::Data { bytes, is_last }));
        result.map_err(|error| error.kind)
    };
    assert_eq!(write(stream), Ok(()));
    assert_eq!(write(stream), Err(ErrorKind::Full));
    assert_eq!(write(stream + 4), Err(ErrorKind::Invalid));
    site.session.start_drain(0);
    site.run_frames(30);
    assert_eq!(write(stream), Err(ErrorKind::Absent));
    site.session.set_reading(true);
    site.run_frames(30);
    assert_eq!(
        site.session.transcript().streams[&StreamId(stream)]
            .bytes
            .len(),
        3_000_000
    );
    assert_eq!(site.count_events(1, EventType::Writable), 1);
}

fn write_stream(program: &Program, stream: u64, is_last: bool) -> Result<(), ErrorKind> {
    let (key, bytes) = (*program.connections.keys().next().unwrap(), "w".into());
    let command = Command::Write(stream, Write::Data { bytes, is_last });
    (program.hub.lock().push_command(key, command)).map_err(|error| error.kind)
}

#[test]
fn write_that_could_not_arrive_is_refused() {
    let mut site = Site::start(1);
    site.run_frames(1);
    assert_eq!(
        write_stream(&site.programs[0], 0, false),
        Err(ErrorKind::Absent)
    );
    let streams = [(); 2].map(|()| site.session.open_stream());
    streams.iter().for_each(|it| site.session.write(*it, b"a"));
    site.run_frames(1);
    site.session.start_drain(0);
    site.run_frames(3);
    assert_eq!(write_stream(&site.programs[1], 0, true), Ok(()));
    site.session.stop(streams[1], 5);
    for id in [0, 4, 8] {
        assert_eq!(
            write_stream(&site.programs[1], id, false),
            Err(ErrorKind::Absent)
        );
    }
    assert_eq!(site.session.transcript().streams[&streams[0]].bytes, b"aw");
}

/// Returns the client's control stream and its CONNECT stream.
fn open_webtransport_session<A: Application>(site: &mut Site<A>) -> [StreamId; 2] {
    // The control stream's type, and SETTINGS_H3_DATAGRAM = 1.
    let control = site.session.open_unidirectional_stream();
    site.session.write(control, &[0x00, 0x04, 0x02, 0x33, 0x01]);
    let fields = wtransport_proto::qpack::Encoder::encode([
        (":method", "CONNECT"),
        (":protocol", "webtransport"),
        (":scheme", "https"),
        (":authority", "localhost"),
        (":path", "/play?token=1"),
    ]);
    let connect = site.session.open_stream();
    let headers = [&[0x01, 0x40, fields.len() as u8][..], &fields].concat();
    site.session.write(connect, &headers);
    [control, connect]
}

#[test]
fn reset_does_not_reach_the_streams_of_http3() {
    let mut site = Site::start_with_layer(1, |bridge| add_webtransport(bridge, ""), b"h3");
    let [control, connect] = open_webtransport_session(&mut site);
    site.run_frames(1);
    let key = *site.programs[0].connections.keys().next().unwrap();
    for stream in [control, connect, StreamId(3)] {
        let command = Command::Write(stream.0, Write::Reset(7));
        _ = site.programs[0].hub.lock().push_command(key, command);
    }
    site.run_frames(2);
    site.send_datagram(0, b"\0x");
    site.run_frames(2);
    let transcript = site.session.transcript();
    for stream in [connect, StreamId(3)] {
        assert_eq!(transcript.streams[&stream].end, None);
    }
    assert_eq!(transcript.datagrams.len(), 1);
}

#[test]
fn webtransport_session_moves_with_its_streams_and_datagrams() {
    let mut site = Site::start_with_layer(1, |bridge| add_webtransport(bridge, ""), b"h3");
    let [_, connect] = open_webtransport_session(&mut site);
    let echo = site.session.open_stream();
    let event = site.programs[0].hub.take_event().unwrap();
    assert_eq!(event.data, "localhost/play?token=1");
    let key = event.connection;
    site.programs[0].handle_event(event);
    for id in [connect.0, 3] {
        assert_eq!(
            write_stream(&site.programs[0], id, false),
            Err(ErrorKind::Absent)
        );
    }
    let pushed = site.programs[0].hub.lock().open_stream(key, false).unwrap();
    assert_eq!(write_stream(&site.programs[0], pushed, false), Ok(()));
    site.session.write(echo, b"\x40\x41\x00abc");
    site.run_frames(1);
    site.session.start_drain(0);
    site.run_frames(3);
    assert_eq!(write_stream(&site.programs[1], pushed, true), Ok(()));
    site.session.write(echo, b"d");
    site.send_datagram(0, b"\0x");
    site.run_frames(2);
    let transcript = site.session.transcript();
    assert_eq!(transcript.streams[&echo].bytes, b"abcd");
    assert_eq!(
        transcript.streams[&StreamId(pushed)].bytes,
        b"\x40\x54\x00ww"
    );
    assert_eq!(transcript.datagrams, [b"\x005"]);
}
