//! An application that reads slowly and records what it gets, and a client of either protocol.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use quic_handoff_application::{
    Address, Application, Connection, ConnectionKey, Delivery, Descriptor, Event, Group, Incoming,
    Members, MessageId, Notice, Removal, RestoreError, StreamId,
};
use quic_handoff_harness::{Handoffs, Session};
use quic_handoff_webtransport::WebTransport;

use crate::{CONNECT_FIELDS, CONTROL_PREFACE, DATA_STREAM_HEADER, encode_headers};

/// The CONNECT stream.
pub const REQUEST: StreamId = StreamId(0);
/// A DATA frame with the close capsule, for the code 7 and the reason "bye".
pub const CLOSE_CAPSULE: &[u8] = b"\x00\x0a\x68\x43\x07\0\0\0\x07bye";
const READ_INTERVAL: Duration = Duration::from_millis(100);
const READ_SIZE: usize = 8 << 10;

/// How the application treats its input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// It reads [`READ_SIZE`] bytes of each stream in each [`READ_INTERVAL`].
    Slow,
    /// It holds its input for two seconds, and then reads like `Slow`.
    Held,
    /// It reads a byte only after it has written 16 bytes for it, or that write has failed.
    Amplifying,
    /// It holds its input until it has joined a group.
    Joining,
    /// It never reads.
    Idle,
    /// It reports backpressure, and reads [`READ_SIZE`] bytes of each stream at this interval.
    Backpressured(Duration),
}

/// What the applications of both nodes have seen.
#[derive(Debug, Default)]
pub struct Log {
    pub bytes: BTreeMap<StreamId, Vec<u8>>,
    pub ends: BTreeMap<StreamId, Incoming<'static>>,
    pub datagrams: Vec<Vec<u8>>,
    /// Each removal other than a move.
    pub closes: Vec<Removal>,
    pub keys: Vec<ConnectionKey>,
    pub handled_message_count: usize,
    /// The connections that were taken out of their group before their removal.
    pub left_count: usize,
    pub deliveries: Vec<Delivery>,
}

/// Some datagrams are commands: see [`Reader::run_command`].
pub struct Reader {
    mode: Mode,
    log: Rc<RefCell<Log>>,
}

impl Reader {
    fn schedule_read(&self, connection: &mut dyn Connection) {
        let interval = match self.mode {
            Mode::Backpressured(interval) => interval,
            _ => READ_INTERVAL,
        };
        connection.set_timer(Some(connection.age() + interval));
    }

    fn read_stream(&self, connection: &mut dyn Connection, stream: StreamId, mut limit: usize) {
        let log = &mut *self.log.borrow_mut();
        while limit > 0 {
            let end = match connection.peek(stream) {
                Incoming::Data(bytes) => {
                    let bytes = bytes[..bytes.len().min(limit).min(64)].to_vec();
                    let reply = bytes.repeat(16);
                    if self.mode == Mode::Amplifying {
                        match connection.reserve(stream, reply.len()) {
                            Ok(length) if length < reply.len() => return,
                            _ => _ = connection.write(stream, &reply),
                        }
                    }
                    connection.consume(stream, bytes.len());
                    limit -= bytes.len();
                    log.bytes.entry(stream).or_default().extend(bytes);
                    continue;
                }
                Incoming::Finished => Incoming::Finished,
                Incoming::Reset(error_code) => Incoming::Reset(error_code),
                Incoming::Pending | Incoming::Closed => return,
            };
            log.ends.insert(stream, end);
        }
    }

    fn run_command(&self, connection: &mut dyn Connection, command: &[u8]) {
        match command {
            b"close" => connection.close(1, "done"),
            b"join" => connection.join_group("room").unwrap(),
            b"message" => {
                let address = Address::Connection(self.log.borrow().keys[0]);
                connection.send_message(address, b"hello").unwrap();
            }
            _ => self.log.borrow_mut().datagrams.push(command.to_vec()),
        }
    }
}

impl Application for Reader {
    /// The IDs of the announced streams.
    type State = Vec<u8>;

    fn describe(&self) -> Descriptor {
        Descriptor::new("reader", b"reader")
    }

    fn accept(&mut self, connection: &mut dyn Connection) -> Vec<u8> {
        self.log.borrow_mut().keys.push(connection.key());
        match self.mode {
            Mode::Slow | Mode::Backpressured(_) => self.schedule_read(connection),
            Mode::Held => {
                connection.hold_input();
                connection.set_timer(Some(connection.age() + Duration::from_secs(2)));
            }
            Mode::Joining => {
                connection.hold_input();
                connection.join_group("room").unwrap();
            }
            Mode::Amplifying | Mode::Idle => {}
        }
        Vec::new()
    }

    fn handle_event(
        &mut self,
        streams: &mut Vec<u8>,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        match event {
            Event::Readable(stream) | Event::Writable(stream) | Event::Stopped { stream, .. }
                if self.mode == Mode::Amplifying =>
            {
                self.read_stream(connection, stream, usize::MAX)
            }
            Event::Readable(stream) if !streams.contains(&(stream.0 as u8)) => {
                streams.push(stream.0 as u8)
            }
            Event::Timer => {
                connection.admit();
                for &id in &*streams {
                    self.read_stream(connection, StreamId(id.into()), READ_SIZE);
                }
                self.schedule_read(connection);
            }
            Event::Datagram(command) => self.run_command(connection, command),
            _ => {}
        }
    }

    fn save(&self, streams: &Vec<u8>, output: &mut Vec<u8>) {
        output.extend(streams);
    }

    fn restore(&self, _: u32, bytes: &[u8]) -> Result<Vec<u8>, RestoreError> {
        Ok(bytes.to_vec())
    }

    fn is_input_backpressured(&self, _: &Vec<u8>) -> bool {
        matches!(self.mode, Mode::Backpressured(_))
    }

    fn remove(&mut self, _: ConnectionKey, _: Vec<u8>, removal: Removal) {
        if removal != Removal::Moved {
            self.log.borrow_mut().closes.push(removal);
        }
    }

    fn uses_groups(&self) -> bool {
        true
    }

    fn create_group(&mut self, _: &str) -> Result<Box<dyn Group<Vec<u8>>>, String> {
        Ok(Box::new(Room))
    }

    fn restore_group(&self, _: u32, _: &[u8]) -> Result<Box<dyn Group<Vec<u8>>>, RestoreError> {
        Ok(Box::new(Room))
    }

    fn handle_notice(
        &mut self,
        _: &mut Vec<u8>,
        connection: &mut dyn Connection,
        notice: Notice<'_>,
    ) {
        self.log.borrow_mut().left_count += usize::from(matches!(notice, Notice::Left));
        if matches!(notice, Notice::Joined) {
            connection.admit();
        }
        self.log.borrow_mut().handled_message_count +=
            usize::from(matches!(notice, Notice::Message(_)));
    }

    fn handle_delivery(&mut self, _: MessageId, delivery: Delivery) {
        self.log.borrow_mut().deliveries.push(delivery);
    }
}

struct Room;

impl Group<Vec<u8>> for Room {
    fn handle_message(&mut self, _: &mut dyn Members<Vec<u8>>, _: Option<ConnectionKey>, _: &[u8]) {
    }

    fn save(&self, _: &mut Vec<u8>) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Native,
    Http3,
}

pub type ReaderSession = Session<WebTransport<Reader>>;

impl Protocol {
    /// Connects to a [`Reader`]. An HTTP/3 client has not sent its request yet.
    pub fn connect(self, mode: Mode, handoffs: Handoffs) -> (ReaderSession, Rc<RefCell<Log>>) {
        let log = Rc::<RefCell<Log>>::default();
        let create_application = |_| {
            let log = log.clone();
            WebTransport(Reader { mode, log })
        };
        let name: &[u8] = match self {
            Self::Native => b"reader",
            Self::Http3 => b"h3",
        };
        let client = Session::connect_with_protocol(create_application, handoffs, name);
        (client, log)
    }

    pub fn open_session(self, client: &mut ReaderSession) {
        if self == Self::Http3 {
            let control = client.open_unidirectional_stream();
            client.write(control, CONTROL_PREFACE);
            assert_eq!(client.open_stream(), REQUEST);
            client.write(REQUEST, &encode_headers(&CONNECT_FIELDS));
        }
    }

    pub fn open_stream(self, client: &mut ReaderSession) -> StreamId {
        let stream = client.open_stream();
        if self == Self::Http3 {
            client.write(stream, DATA_STREAM_HEADER);
        }
        stream
    }

    pub fn send_datagram(self, client: &mut ReaderSession, payload: &[u8]) {
        match self {
            Self::Native => client.send_datagram(payload),
            Self::Http3 => client.send_datagram(&[&[0], payload].concat()),
        }
    }
}
