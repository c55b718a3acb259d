//! One connection's input that the program has not taken, and its output that the node has not. Both move.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};
use quic_handoff::{Connection, Direction, Incoming, StreamId};
use serde::{Deserialize, Serialize};

use crate::error::{ErrorKind, Result};
use crate::event::{Event, EventType};

/// Beyond this, streams wait under flow control. Datagrams are dropped beyond twice as much.
const MAX_INPUT_SIZE: usize = 256 << 10;
/// Beyond this, the program's calls fail.
const MAX_OUTPUT_SIZE: usize = 1 << 20;
/// What an event or a command costs beside its bytes. Saved states hold sums of it.
const ITEM_SIZE: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Queues {
    /// The connection's group, as of the end of the hub's queue.
    pub(crate) group: Option<u64>,
    inputs: VecDeque<Event>,
    input_size: usize,
    /// The streams that may have unread bytes, in the order of their turns.
    readable_streams: VecDeque<u64>,
    commands: Vec<Command>,
    command_size: usize,
    /// The writes that each stream has not accepted.
    writes: BTreeMap<u64, VecDeque<Write>>,
    /// The size of `commands` and `writes`.
    output_size: usize,
    /// Whether a call has failed for `output_size`.
    is_program_blocked: bool,
    /// The server's bidirectional streams, and its unidirectional ones.
    stream_counts: [StreamCounts; 2],
    /// The streams that have an open direction. The client's are added when they are first read.
    streams: BTreeMap<u64, OpenDirections>,
    #[serde(skip)]
    pub(crate) has_applied_close: bool,
}

#[derive(Serialize, Deserialize)]
struct OpenDirections {
    is_receiving: bool,
    /// The program has not ended its side, and the client has not stopped it.
    is_sending: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Command {
    SendDatagram(Bytes),
    Write(u64, Write),
    JoinGroup(String),
    LeaveGroup,
    Close(u64, String),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Write {
    Data { bytes: Bytes, is_last: bool },
    Reset(u64),
}

#[derive(Default, Serialize, Deserialize)]
struct StreamCounts {
    /// Those whose ID the program has.
    allocated: u64,
    opened: u64,
}

impl Command {
    fn measure_memory(&self) -> usize {
        match self {
            Self::Write(_, write) => write.measure_memory(),
            Self::SendDatagram(bytes) => ITEM_SIZE + bytes.len(),
            Self::JoinGroup(text) | Self::Close(_, text) => ITEM_SIZE + text.len(),
            Self::LeaveGroup => ITEM_SIZE,
        }
    }
}

impl Write {
    fn measure_memory(&self) -> usize {
        match self {
            Self::Data { bytes, .. } => ITEM_SIZE + bytes.len(),
            Self::Reset(_) => ITEM_SIZE,
        }
    }
}

impl Queues {
    pub(crate) fn new(connection: &dyn Connection) -> Self {
        let mut queues = Self::default();
        if connection.request_path().is_some() {
            // HTTP/3 has opened its control stream.
            queues.stream_counts[1] = StreamCounts {
                allocated: 1,
                opened: 1,
            };
        }
        queues
    }

    /// Applies `change` to the directions of `stream`, which starts with all that it can have.
    fn update_stream(&mut self, stream: StreamId, change: impl FnOnce(&mut OpenDirections)) {
        let directions = self.streams.entry(stream.0).or_insert(OpenDirections {
            is_receiving: stream.is_bidirectional() || stream.is_client_initiated(),
            is_sending: stream.is_bidirectional() || !stream.is_client_initiated(),
        });
        change(directions);
        if !directions.is_receiving && !directions.is_sending {
            self.streams.remove(&stream.0);
        }
    }

    pub(crate) fn count_inputs(&self) -> usize {
        self.inputs.len()
    }

    pub(crate) fn estimate_size(&self) -> usize {
        self.input_size + self.output_size
    }

    pub(crate) fn push_input(&mut self, event: Event) {
        let is_droppable = event.event_type == EventType::Datagram;
        if !is_droppable || self.input_size < 2 * MAX_INPUT_SIZE {
            self.input_size += ITEM_SIZE + event.data.len();
            self.inputs.push_back(Event {
                group: self.group.unwrap_or(0),
                ..event
            });
        }
    }

    pub(crate) fn push_join_failure(&mut self, cause: &impl ToString) {
        let event = Event::new(EventType::JoinFailed, 0, 0);
        self.push_input(event.with_data(cause.to_string().as_bytes()));
    }

    pub(crate) fn push_stop(&mut self, stream: StreamId, code: u64) {
        self.push_input(create_stream_event(EventType::StreamStopped, stream, code));
        self.update_stream(stream, |it| it.is_sending = false);
        // That read removes a stream whose input had ended before.
        self.mark_readable(stream);
    }

    /// Also returns whether the worker can now read more.
    pub(crate) fn pop_input(&mut self) -> Option<(Event, bool)> {
        let event = self.inputs.pop_front()?;
        self.input_size -= ITEM_SIZE + event.data.len();
        Some((
            event,
            !self.readable_streams.is_empty() && self.input_size < MAX_INPUT_SIZE,
        ))
    }

    pub(crate) fn mark_readable(&mut self, stream: StreamId) {
        if !self.readable_streams.contains(&stream.0) {
            self.readable_streams.push_back(stream.0);
        }
    }

    pub(crate) fn allocate_stream(&mut self, is_bidirectional: bool) -> u64 {
        let index = usize::from(!is_bidirectional);
        let counts = &mut self.stream_counts[index];
        counts.allocated += 1;
        let id = (counts.allocated - 1) << 2 | (index as u64) << 1 | 1;
        self.update_stream(StreamId(id), |_| {});
        id
    }

    /// The counts of the server's streams of the kind of `stream`, if the server opens that.
    fn get_counts(&self, stream: StreamId) -> Option<&StreamCounts> {
        let counts = &self.stream_counts[usize::from(!stream.is_bidirectional())];
        (!stream.is_client_initiated()).then_some(counts)
    }

    pub(crate) fn push_command(&mut self, command: Command) -> Result {
        if let Command::Write(id, write) = &command {
            let stream = StreamId(*id);
            let is_valid = match self.get_counts(stream) {
                Some(counts) => stream.index() < counts.allocated,
                None => stream.is_bidirectional() || matches!(write, Write::Reset(_)),
            };
            if !is_valid {
                return Err(
                    ErrorKind::Invalid.with(format!("the server cannot send on stream {id}"))
                );
            }
            match write {
                Write::Reset(_) => _ = self.streams.remove(id),
                Write::Data { .. } if !self.streams.get(id).is_some_and(|it| it.is_sending) => {
                    let message = format!("stream {id} has ended, is stopped, or has had no event");
                    return Err(ErrorKind::Absent.with(message));
                }
                Write::Data { bytes, is_last } => {
                    // A stream's end must always be possible, and a datagram does not wait for a stream.
                    if !bytes.is_empty() {
                        self.check_room(self.output_size)?;
                    }
                    self.update_stream(stream, |it| it.is_sending = !is_last);
                }
            }
        } else if let Command::SendDatagram(_) = command {
            self.check_room(self.command_size)?;
        }
        self.output_size += command.measure_memory();
        self.command_size += command.measure_memory();
        self.commands.push(command);
        Ok(())
    }

    fn check_room(&mut self, size: usize) -> Result {
        if size < MAX_OUTPUT_SIZE {
            return Ok(());
        }
        self.is_program_blocked = true;
        Err(ErrorKind::Full.with(format!(
            "{size} bytes of output wait, and the limit is {MAX_OUTPUT_SIZE}"
        )))
    }

    /// Applies the program's calls to `connection`, and reads its streams.
    pub(crate) fn exchange(&mut self, connection: &mut dyn Connection) {
        self.open_streams(connection);
        for command in std::mem::take(&mut self.commands) {
            self.apply_command(connection, command);
        }
        self.command_size = 0;
        if self.is_program_blocked && self.output_size < MAX_OUTPUT_SIZE / 2 {
            self.is_program_blocked = false;
            self.push_input(Event::new(EventType::Writable, 0, 0));
        }
        while self.input_size < MAX_INPUT_SIZE
            && let Some(id) = self.readable_streams.pop_front()
        {
            self.read_stream(connection, StreamId(id));
        }
    }

    fn open_streams(&mut self, connection: &mut dyn Connection) {
        for (index, direction) in [Direction::Bidirectional, Direction::Unidirectional]
            .into_iter()
            .enumerate()
        {
            while self.stream_counts[index].opened < self.stream_counts[index].allocated
                && let Some(stream) = connection.open_stream(direction)
            {
                self.stream_counts[index].opened += 1;
                self.flush_stream(connection, stream);
            }
        }
    }

    fn apply_command(&mut self, connection: &mut dyn Connection, command: Command) {
        self.output_size -= command.measure_memory();
        match command {
            Command::SendDatagram(bytes) => _ = connection.send_datagram(&[&bytes]),
            Command::Write(id, write) => {
                let writes = self.writes.entry(id).or_default();
                if let Write::Reset(_) = write {
                    self.output_size -= writes
                        .drain(..)
                        .map(|it| it.measure_memory())
                        .sum::<usize>();
                }
                self.output_size += write.measure_memory();
                writes.push_back(write);
                self.flush_stream(connection, StreamId(id));
            }
            Command::JoinGroup(name) => {
                if let Err(error) = connection.join_group(&name) {
                    self.push_join_failure(&error);
                }
            }
            Command::LeaveGroup => connection.leave_group(),
            Command::Close(code, reason) => {
                self.has_applied_close = true;
                connection.close(code, &reason);
            }
        }
    }

    pub(crate) fn flush_stream(&mut self, connection: &mut dyn Connection, stream: StreamId) {
        let is_open = (self.get_counts(stream)).is_none_or(|it| stream.index() < it.opened);
        let Some(writes) = self.writes.get_mut(&stream.0).filter(|_| is_open) else {
            return;
        };
        while let Some(write) = writes.front_mut() {
            match write {
                Write::Data { bytes, is_last } => {
                    // A stream that the client has stopped discards its bytes.
                    let length = connection.write(stream, bytes).unwrap_or(bytes.len());
                    bytes.advance(length);
                    self.output_size -= length;
                    if !bytes.is_empty() {
                        return;
                    } else if *is_last {
                        connection.finish(stream);
                    }
                }
                Write::Reset(code) => {
                    connection.stop(stream, *code);
                    connection.reset(stream, *code);
                }
            }
            self.output_size -= ITEM_SIZE;
            writes.pop_front();
        }
        self.writes.remove(&stream.0);
    }

    fn read_stream(&mut self, connection: &mut dyn Connection, stream: StreamId) {
        let create_event = |event_type, code| create_stream_event(event_type, stream, code);
        match connection.peek(stream) {
            Incoming::Data(bytes) => {
                let length = bytes.len().min(MAX_INPUT_SIZE);
                self.push_input(create_event(EventType::StreamData, 0).with_data(&bytes[..length]));
                connection.consume(stream, length);
                self.readable_streams.push_back(stream.0);
                return self.update_stream(stream, |_| {});
            }
            Incoming::Pending => return,
            Incoming::Closed if !self.streams.contains_key(&stream.0) => return,
            Incoming::Closed => {}
            Incoming::Finished => self.push_input(create_event(EventType::StreamEnd, 0)),
            Incoming::Reset(code) => self.push_input(create_event(EventType::StreamReset, code)),
        }
        self.update_stream(stream, |it| it.is_receiving = false);
    }
}

fn create_stream_event(event_type: EventType, stream: StreamId, code: u64) -> Event {
    Event {
        stream: stream.0,
        code,
        ..Event::new(event_type, 0, 0)
    }
}
