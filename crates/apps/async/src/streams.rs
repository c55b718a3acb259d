//! One connection's streams: the requests that arrive on them, and the output that waits for them.

use std::collections::{BTreeMap, VecDeque};

use bytes::BytesMut;
use quic_handoff_application::{Bytes, Connection, Direction, Incoming, StreamId};
use serde::{Deserialize, Serialize};

use crate::error_code::{INTERRUPTED, REQUEST_FAILED, REQUEST_TOO_LONG};
use crate::output::Output;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Streams {
    /// The client's streams, by ID.
    requests: BTreeMap<u64, RequestStream>,
    /// Those that may hold a request, in the order of their turns.
    readable: VecDeque<u64>,
    /// The server's unidirectional streams, by ID.
    pushes: BTreeMap<u64, Output>,
    /// Those that wait for the client's stream limit.
    unopened_pushes: VecDeque<Output>,
    /// The stream of [`Self::push_ordered`], once it is open.
    ordered_stream: Option<u64>,
    /// The streams whose output or room has changed.
    #[serde(skip)]
    writable: Vec<u64>,
    #[serde(skip)]
    pub(crate) reply_backlog: usize,
    #[serde(skip)]
    pub(crate) push_backlog: usize,
}

#[derive(Default, Serialize, Deserialize)]
struct RequestStream {
    input: BytesMut,
    is_input_finished: bool,
    turn: Turn,
    has_replied: bool,
    /// The code with which the next flush stops the stream.
    error_code: Option<u64>,
    output: Output,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Turn {
    #[default]
    WaitingForInput,
    /// It is in [`Streams::readable`].
    Queued,
    Running,
    Ended,
}

enum ReadResult {
    Request(Bytes),
    Pending,
    End(Option<u64>),
}

/// [`Server::measure_request`](crate::Server::measure_request).
type MeasureRequest<'a> = &'a dyn Fn(&[u8], bool) -> Option<usize>;

impl Streams {
    pub(crate) fn mark_readable(&mut self, stream: StreamId) {
        let entry = self.requests.entry(stream.0).or_default();
        if entry.turn == Turn::WaitingForInput {
            entry.turn = Turn::Queued;
            self.readable.push_back(stream.0);
        }
    }

    pub(crate) fn mark_writable(&mut self, stream: StreamId) {
        if self.writable.last() != Some(&stream.0) {
            self.writable.push(stream.0);
        }
    }

    pub(crate) fn count_readable(&self) -> usize {
        self.readable.len()
    }

    /// Returns the next complete request. Its stream is not read until [`Self::finish_request`].
    pub(crate) fn poll_request(
        &mut self,
        connection: &mut dyn Connection,
        max_length: usize,
        measure_request: MeasureRequest<'_>,
    ) -> Option<(StreamId, Bytes)> {
        while let Some(id) = self.readable.pop_front() {
            let Some(entry) = self.requests.get_mut(&id) else {
                continue;
            };
            match entry.read_request(connection, StreamId(id), max_length, measure_request) {
                ReadResult::Request(request) => {
                    entry.turn = Turn::Running;
                    return Some((StreamId(id), request));
                }
                ReadResult::Pending => entry.turn = Turn::WaitingForInput,
                ReadResult::End(error_code) => {
                    entry.end(error_code);
                    self.writable.push(id);
                }
            }
        }
        None
    }

    /// `result` is the reply, or the stream's error code.
    pub(crate) fn finish_request(&mut self, stream: StreamId, result: Result<Vec<u8>, u64>) {
        let Some(entry) = self.requests.get_mut(&stream.0) else {
            return;
        };
        match result {
            Ok(reply) => {
                if stream.is_bidirectional() {
                    append_output(&mut entry.output, reply.into(), &mut self.reply_backlog);
                }
                (entry.has_replied, entry.turn) = (true, Turn::WaitingForInput);
                if entry.is_input_finished && entry.input.is_empty() {
                    entry.end(None);
                } else {
                    self.mark_readable(stream);
                }
            }
            Err(error_code) => entry.end(Some(error_code)),
        }
        self.mark_writable(stream);
    }

    pub(crate) fn interrupt_requests(&mut self) {
        (self.requests.values_mut())
            .filter(|entry| entry.turn == Turn::Running)
            .for_each(|entry| entry.end(Some(INTERRUPTED)));
    }

    /// Queues a new stream that ends after `bytes`.
    pub(crate) fn push_stream(&mut self, bytes: Bytes) {
        let mut output = Output::default();
        output.is_finished = true;
        append_output(&mut output, bytes, &mut self.push_backlog);
        self.push_backlog += size_of::<Output>();
        self.unopened_pushes.push_back(output);
    }

    /// Appends `bytes` to the one stream of the server that never ends.
    pub(crate) fn push_ordered(&mut self, bytes: Bytes) {
        if let Some(id) = self.ordered_stream {
            let output = self.pushes.entry(id).or_default();
            append_output(output, bytes, &mut self.push_backlog);
            return self.mark_writable(StreamId(id));
        }
        if (self.unopened_pushes.front()).is_none_or(|output| output.is_finished) {
            self.push_backlog += size_of::<Output>();
            self.unopened_pushes.push_front(Output::default());
        }
        append_output(&mut self.unopened_pushes[0], bytes, &mut self.push_backlog);
    }

    /// Writes what the streams accept, and forgets those that have ended.
    pub(crate) fn flush(&mut self, connection: &mut dyn Connection) {
        while !self.unopened_pushes.is_empty()
            && let Some(StreamId(id)) = connection.open_stream(Direction::Unidirectional)
            && let Some(mut output) = self.unopened_pushes.pop_front()
        {
            output.mark_all_changed();
            self.push_backlog -= size_of::<Output>();
            if !output.is_finished {
                self.ordered_stream = Some(id);
            }
            self.pushes.insert(id, output);
            self.writable.push(id);
        }
        for id in self.writable.drain(..) {
            if let Some(entry) = self.requests.get_mut(&id) {
                if entry.flush(connection, StreamId(id), &mut self.reply_backlog) {
                    self.requests.remove(&id);
                }
            } else if let Some(output) = self.pushes.get_mut(&id)
                && flush_output(output, connection, StreamId(id), &mut self.push_backlog)
            {
                self.pushes.remove(&id);
            }
        }
    }

    /// Makes the next flush try each output, because `writable` does not move.
    pub(crate) fn mark_all_writable(&mut self) {
        (self.writable).extend(self.requests.keys().chain(self.pushes.keys()));
    }

    pub(crate) fn estimate_size(&self) -> usize {
        let input_length: usize = self.requests.values().map(|it| it.input.len()).sum();
        input_length + self.reply_backlog + self.push_backlog
    }

    /// The pages of all outputs, in the order of [`Self::restore_pages`].
    pub(crate) fn iter_pages(&self) -> impl Iterator<Item = &Bytes> {
        (self.requests.values().map(|entry| &entry.output))
            .chain(self.pushes.values())
            .chain(&self.unopened_pushes)
            .flat_map(Output::iter_pages)
    }

    /// Each output, with its stream unless that is unopened.
    fn iter_outputs(&mut self) -> impl Iterator<Item = (Option<u64>, &mut Output)> {
        (self
            .requests
            .iter_mut()
            .map(|(id, entry)| (id, &mut entry.output)))
        .chain(&mut self.pushes)
        .map(|(id, output)| (Some(*id), output))
        .chain(self.unopened_pushes.iter_mut().map(|output| (None, output)))
    }

    /// Gives the decoded outputs their pages. Returns `None` unless `bytes` has their total length.
    pub(crate) fn restore_pages(&mut self, mut bytes: Bytes) -> Option<()> {
        (self.iter_outputs()).try_for_each(|(_, output)| output.restore_pages(&mut bytes))?;
        self.measure_backlogs();
        bytes.is_empty().then_some(())
    }

    /// Appends the bytes that the outputs have got since the previous call.
    pub(crate) fn append_changes(&mut self, changes: &mut Vec<u8>) {
        (self.unopened_pushes.iter_mut()).for_each(Output::mark_all_changed);
        (self.iter_outputs()).for_each(|(_, output)| output.append_changes(changes));
    }

    /// Like [`Self::restore_pages`], from the outputs of `previous` and the `changes` since.
    pub(crate) fn apply_changes(&mut self, mut previous: Self, mut changes: &[u8]) -> Option<()> {
        let outputs = previous.iter_outputs();
        let mut outputs = BTreeMap::from_iter(outputs.map(|(id, it)| (id, std::mem::take(it))));
        (self.iter_outputs())
            .try_for_each(|(id, output)| output.apply_changes(outputs.remove(&id), &mut changes))?;
        self.measure_backlogs();
        changes.is_empty().then_some(())
    }

    fn measure_backlogs(&mut self) {
        let replies = self.requests.values().map(|entry| &entry.output);
        self.reply_backlog = replies.map(Output::measure_memory).sum();
        let pushes = self.pushes.values().chain(&self.unopened_pushes);
        self.push_backlog = pushes.map(Output::measure_memory).sum::<usize>()
            + self.unopened_pushes.len() * size_of::<Output>();
    }
}

impl RequestStream {
    fn read_request(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        max_length: usize,
        measure_request: MeasureRequest<'_>,
    ) -> ReadResult {
        loop {
            if self.is_input_finished && self.input.is_empty() && self.has_replied {
                return ReadResult::End(None);
            }
            let is_empty_stream = self.is_input_finished && self.input.is_empty();
            let length = (is_empty_stream || !self.input.is_empty())
                .then(|| measure_request(&self.input, self.is_input_finished))
                .flatten()
                .filter(|&length| length > 0 || is_empty_stream);
            if length.unwrap_or(self.input.len()) > max_length {
                return ReadResult::End(Some(REQUEST_TOO_LONG));
            }
            if let Some(length) = length.filter(|&length| length <= self.input.len()) {
                let request = match length == self.input.len() {
                    true => std::mem::take(&mut self.input),
                    false => self.input.split_to(length),
                };
                return ReadResult::Request(request.freeze());
            }
            if self.is_input_finished {
                return ReadResult::End((!is_empty_stream).then_some(REQUEST_FAILED));
            }
            match connection.peek(stream) {
                Incoming::Data(bytes) => {
                    let length = (bytes.len()).min((max_length - self.input.len()).max(1));
                    self.input.extend_from_slice(&bytes[..length]);
                    connection.consume(stream, length);
                }
                Incoming::Pending => return ReadResult::Pending,
                Incoming::Finished => self.is_input_finished = true,
                Incoming::Reset(_) => return ReadResult::End(Some(REQUEST_FAILED)),
                Incoming::Closed => return ReadResult::End(None),
            }
        }
    }

    fn end(&mut self, error_code: Option<u64>) {
        (self.turn, self.error_code) = (Turn::Ended, error_code);
        self.input = BytesMut::new();
        self.output.is_finished = true;
    }

    /// Returns whether the stream has ended in both directions.
    fn flush(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        backlog: &mut usize,
    ) -> bool {
        if let Some(error_code) = self.error_code.take() {
            connection.stop(stream, error_code);
            // A reset would discard the replies to earlier requests.
            if stream.is_bidirectional() && !self.has_replied {
                connection.reset(stream, error_code);
                return true;
            }
        }
        match stream.is_bidirectional() {
            true => flush_output(&mut self.output, connection, stream, backlog),
            false => self.turn == Turn::Ended,
        }
    }
}

fn append_output(output: &mut Output, bytes: Bytes, backlog: &mut usize) {
    *backlog -= output.measure_memory();
    output.append(bytes);
    *backlog += output.measure_memory();
}

fn flush_output(
    output: &mut Output,
    connection: &mut dyn Connection,
    stream: StreamId,
    backlog: &mut usize,
) -> bool {
    *backlog -= output.measure_memory();
    let has_ended = output.flush(connection, stream);
    *backlog += output.measure_memory();
    has_ended
}
