//! The streams of one client connection, and their channels to the connector.

use std::collections::VecDeque;
use std::convert::Infallible;

use quic_handoff_application::{Connection, Incoming, StreamId};
use serde::{Deserialize, Serialize};

use crate::protocol::{Attachment, Data, ErrorCode, Frame, Output, Pipe, WINDOW_SIZE};

/// A finished stream can return its credit to the client while its channel still holds bytes and a
/// backend socket. With this many such channels, new streams wait, and so use up that credit.
const MAX_FINISHED_CHANNEL_COUNT: usize = 256;
/// Above this many unconfirmed bytes in a session, each channel's window is [`RESERVED_WINDOW_SIZE`].
const SESSION_WINDOW_SIZE: usize = 2 * WINDOW_SIZE;
/// It exceeds the connector's confirmation threshold, so a channel at this limit gets a frame.
const RESERVED_WINDOW_SIZE: usize = 8 << 10;

/// A client that reads nothing until its write ends gets a deferred failure after this many checks,
/// which take 5 s.
const MAX_IDLE_CHECK_COUNT: u32 = 50;

/// The link's output, or `None` while nothing can be sent. A later attachment sends it all.
pub(super) type Sink<'a> = Option<&'a mut Output>;

#[derive(Debug, Serialize, Deserialize)]
struct Channel {
    number: u64,
    stream: u64,
    pipe: Pipe,
    /// The client has sent STOP_SENDING, or its connection has ended.
    is_stopped: bool,
    /// It is not saved, because the connector repeats a failure for each attachment.
    #[serde(skip)]
    pending_reset: Option<PendingReset>,
    /// It is not saved either.
    #[serde(skip)]
    deferred_failure: Option<Box<DeferredFailure>>,
    /// The end of the pipe's output at the latest [`GatewaySession::save_changes`].
    #[serde(skip)]
    logged_offset: u64,
}

/// Firefox also fails its read at a STOP_SENDING, so a WebTransport stream's failure waits behind the
/// backend's last bytes. The channel does not change meanwhile, so it can move to any release.
#[derive(Debug)]
struct DeferredFailure {
    code: u64,
    /// See [`PendingReset::is_due`].
    is_due: bool,
    /// The reply's delivered bytes, and the checks since they changed.
    delivered_offset: u64,
    idle_check_count: u32,
}

/// A reset discards what the client has not read, so it waits behind the backend's last bytes.
#[derive(Debug)]
struct PendingReset {
    code: u64,
    /// The client had all bytes at the previous check, so its application has had time to read them.
    is_due: bool,
}

/// The part of a connection's state that moves with it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct GatewaySession {
    /// In the order of their numbers.
    channels: Vec<Channel>,
    next_channel_number: u64,
    /// Streams that have no channel yet. Their bytes stay in the connection.
    waiting_streams: VecDeque<u64>,
    /// The connection's timer runs until the session is attached.
    pub is_awaiting_link: bool,
    /// The connector has echoed [`Frame::Closing`].
    #[serde(skip)]
    pub is_close_confirmed: bool,
}

impl GatewaySession {
    pub fn estimate_size(&self) -> usize {
        self.channels
            .iter()
            .map(|channel| 16 + channel.pipe.count_unconfirmed_bytes())
            .sum()
    }

    /// The client's bytes and stream ends that the connector has not confirmed, and one more until
    /// it knows of the close: it would otherwise take a lost link for this node's death, and reset.
    pub fn count_unconfirmed_input(&self) -> usize {
        // The connector can still have a channel that is removed here.
        let is_close_pending = !self.is_close_confirmed && self.next_channel_number > 0;
        (self.channels.iter().map(|channel| &channel.pipe))
            .map(|pipe| {
                let has_unconfirmed_end = pipe.is_finished() && !pipe.is_finish_confirmed();
                pipe.count_unconfirmed_bytes() + usize::from(has_unconfirmed_end)
            })
            .sum::<usize>()
            + usize::from(is_close_pending)
    }

    /// Appends the session without the client's bytes that the previous call had.
    pub fn save_changes(&mut self, output: &mut Vec<u8>) {
        let mut prefixes = Vec::new();
        for (index, channel) in self.channels.iter_mut().enumerate() {
            let offset = channel.pipe.get_output_offset();
            let offset = std::mem::replace(&mut channel.logged_offset, offset);
            let prefix = channel.pipe.take_output_before(offset);
            prefixes.extend((!prefix.is_empty()).then_some((index, prefix)));
        }
        postcard::to_io(self, output).expect("writing to a vector cannot fail");
        for (index, prefix) in prefixes {
            self.channels[index].pipe.prepend_output(prefix);
        }
    }

    pub fn apply_changes(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let mut session: Self = postcard::from_bytes(bytes)?;
        for channel in &mut session.channels {
            if let Some(index) = self.find_channel(channel.number) {
                (channel.pipe).prepend_output_of(&mut self.channels[index].pipe);
            }
        }
        *self = session;
        Ok(())
    }

    fn find_stream(&self, stream: StreamId) -> Option<usize> {
        self.channels
            .iter()
            .position(|channel| channel.stream == stream.0)
    }

    fn find_channel(&self, number: u64) -> Option<usize> {
        self.channels
            .binary_search_by_key(&number, |channel| channel.number)
            .ok()
    }

    /// Queues a stream that has no channel.
    pub fn add_stream(&mut self, stream: StreamId) {
        if !self.waiting_streams.contains(&stream.0) {
            self.waiting_streams.push_back(stream.0);
        }
    }

    fn can_open_channel(&self) -> bool {
        let finished = (self.channels.iter()).filter(|channel| channel.pipe.is_finished());
        self.channels.len() < MAX_FINISHED_CHANNEL_COUNT
            || finished.count() < MAX_FINISHED_CHANNEL_COUNT
    }

    fn open_waiting_streams(&mut self, connection: &mut dyn Connection, mut sink: Sink<'_>) {
        while let Some(&stream) = self.waiting_streams.front()
            && self.can_open_channel()
        {
            self.waiting_streams.pop_front();
            let number = self.next_channel_number;
            self.next_channel_number = number.saturating_add(1);
            let mut pipe = Pipe::default();
            match connection.peek(StreamId(stream)) {
                // The event was queued before the stream's channel failed and was removed.
                Incoming::Closed => continue,
                Incoming::Reset(code) => {
                    connection.reset(StreamId(stream), code);
                    continue;
                }
                Incoming::Finished => pipe.finish(),
                Incoming::Data(_) | Incoming::Pending => {}
            }
            if self.channels.is_empty() {
                // Most sessions have one channel, and a vector starts with room for four.
                self.channels.reserve_exact(1);
            }
            self.channels.push(Channel {
                number,
                stream,
                pipe,
                is_stopped: false,
                pending_reset: None,
                deferred_failure: None,
                logged_offset: 0,
            });
            if let Some(output) = &mut sink {
                output.push(connection.key(), Frame::OpenChannel(number, stream));
            }
            self.transfer_channel(connection, self.channels.len() - 1, sink.as_deref_mut());
        }
    }

    /// Claims the session, and sends everything that the connector has not confirmed.
    pub fn attach(
        &mut self,
        connection: &mut dyn Connection,
        attachment: Attachment,
        output: &mut Output,
    ) {
        let key = connection.key();
        let numbers: Vec<u8> = self
            .channels
            .iter()
            .flat_map(|channel| channel.number.to_be_bytes())
            .collect();
        output.push(key, Frame::Attach(attachment, &numbers));
        for channel in &mut self.channels {
            channel.pipe.rewind();
            output.push(key, Frame::OpenChannel(channel.number, channel.stream));
        }
        self.serve_all_channels(connection, Some(output));
    }

    /// Also tells the connector if the connection has ended, so that it takes the rest at once.
    pub fn serve_all_channels(&mut self, connection: &mut dyn Connection, mut sink: Sink<'_>) {
        if let Some(output) = &mut sink
            && connection.is_closed()
        {
            output.push(connection.key(), Frame::Closing);
        }
        for index in (0..self.channels.len()).rev() {
            self.transfer_channel(connection, index, sink.as_deref_mut());
        }
        self.open_waiting_streams(connection, sink);
    }

    pub fn handle_readable(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        sink: Sink<'_>,
    ) {
        if let Some(index) = self.find_stream(stream) {
            self.serve_channel(connection, index, sink);
        } else {
            self.add_stream(stream);
            self.open_waiting_streams(connection, sink);
        }
    }

    pub fn handle_writable(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        sink: Sink<'_>,
    ) {
        if let Some(index) = self.find_stream(stream) {
            self.serve_channel(connection, index, sink);
        }
    }

    /// Handles STOP_SENDING. The client's bytes still reach the backend, and the channel is
    /// removed after their end.
    pub fn handle_stopped(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        sink: Sink<'_>,
    ) {
        if let Some(index) = self.find_stream(stream) {
            self.channels[index].is_stopped = true;
            self.serve_channel(connection, index, sink);
        }
    }

    pub fn handle_data(
        &mut self,
        connection: &mut dyn Connection,
        number: u64,
        data: &Data<'_>,
        sink: Sink<'_>,
    ) {
        if let Some(index) = self.find_channel(number) {
            self.channels[index].pipe.handle_data(data);
            self.serve_channel(connection, index, sink);
        }
    }

    /// Sends more of a channel that has waited for its link.
    pub fn resume_channel(&mut self, connection: &mut dyn Connection, number: u64, sink: Sink<'_>) {
        if let Some(index) = self.find_channel(number) {
            self.serve_channel(connection, index, sink);
        }
    }

    pub fn handle_failure(
        &mut self,
        connection: &mut dyn Connection,
        number: u64,
        code: u64,
        offset: u64,
        sink: Sink<'_>,
    ) {
        let Some(index) = self.find_channel(number) else {
            return;
        };
        let channel = &mut self.channels[index];
        // Frames of an earlier attachment were dropped, and the latest one repeats them and the failure.
        if channel.pipe.get_received_offset() < offset {
            return;
        }
        if let Some(failure) = &mut channel.deferred_failure {
            failure.code = code;
        } else if connection.request_path().is_some()
            && !channel.pipe.is_finished()
            && !channel.has_whole_reply(connection, code)
        {
            channel.deferred_failure = Some(Box::new(DeferredFailure {
                code,
                is_due: false,
                delivered_offset: channel.pipe.get_delivered_offset(),
                idle_check_count: 0,
            }));
        } else {
            self.apply_failure(connection, index, code, sink);
        }
    }

    fn apply_failure(
        &mut self,
        connection: &mut dyn Connection,
        index: usize,
        code: u64,
        mut sink: Sink<'_>,
    ) {
        // What the backend wrote before it closed or reset still reaches the client.
        let channel = &mut self.channels[index];
        connection.stop(StreamId(channel.stream), code);
        channel.pipe.abandon_output();
        if code != ErrorCode::BackendClosed.to_u64() {
            if channel.is_reply_acknowledged(connection) {
                self.abort_channel(connection, index, code, sink.as_deref_mut());
                return self.open_waiting_streams(connection, sink);
            }
            let is_due = false;
            channel.pending_reset = Some(PendingReset { code, is_due });
        }
        self.serve_channel(connection, index, sink);
    }

    pub fn has_pending_reset(&self) -> bool {
        self.channels
            .iter()
            .any(|it| it.pending_reset.is_some() || it.deferred_failure.is_some())
    }

    /// Stops or resets the streams whose last bytes the client had acknowledged at the previous call.
    pub fn check_pending_resets(&mut self, connection: &mut dyn Connection, mut sink: Sink<'_>) {
        for index in (0..self.channels.len()).rev() {
            let channel = &mut self.channels[index];
            if let Some(code) = channel.poll_deferred_failure(connection) {
                self.apply_failure(connection, index, code, sink.as_deref_mut());
                continue;
            }
            let is_acknowledged = channel.is_reply_acknowledged(connection);
            if let Some(PendingReset { code, is_due }) = &mut channel.pending_reset
                && std::mem::replace(is_due, is_acknowledged)
            {
                let code = *code;
                self.abort_channel(connection, index, code, sink.as_deref_mut());
            }
        }
        self.open_waiting_streams(connection, sink);
    }

    /// Serves one channel. If it ends, a waiting stream can get its own.
    fn serve_channel(&mut self, connection: &mut dyn Connection, index: usize, mut sink: Sink<'_>) {
        self.transfer_channel(connection, index, sink.as_deref_mut());
        self.open_waiting_streams(connection, sink);
    }

    /// Takes the client's bytes while the windows have room. The error is a reset's code.
    fn read_stream(&mut self, connection: &mut dyn Connection, index: usize) -> Result<(), u64> {
        if self.channels[index].read_stream(connection, RESERVED_WINDOW_SIZE)? {
            let session_capacity = SESSION_WINDOW_SIZE.saturating_sub(self.estimate_size());
            let channel = &mut self.channels[index];
            let window_size = channel.pipe.count_unconfirmed_bytes() + session_capacity;
            channel.read_stream(connection, window_size.min(WINDOW_SIZE))?;
        }
        Ok(())
    }

    /// Moves as many bytes as possible in both directions, and removes a channel that has ended.
    fn transfer_channel(
        &mut self,
        connection: &mut dyn Connection,
        index: usize,
        mut sink: Sink<'_>,
    ) {
        if let Err(code) = self.read_stream(connection, index) {
            return self.abort_channel(connection, index, code, sink);
        }
        let channel = &mut self.channels[index];
        channel.is_stopped |= connection.is_closed();
        let had_output = channel.pipe.count_undelivered_bytes() > 0;
        channel.write_stream(connection);
        // If the last bytes need no acknowledgment, their reset has nothing to wait for.
        if let Some(PendingReset { code, .. }) = channel.pending_reset
            && had_output
            && channel.is_reply_acknowledged(connection)
        {
            return self.abort_channel(connection, index, code, sink);
        }
        if channel.pipe.is_finish_confirmed() && channel.pipe.is_end_delivered() {
            // The connector only frees the channel, which is not worth a wake-up.
            let (key, mut channel) = (connection.key(), self.channels.remove(index));
            if let Some(output) = sink {
                output.push_delayable(|output| {
                    output.push_channel(key, channel.number, &mut channel.pipe);
                    output.push(key, Frame::RemoveChannel(channel.number));
                });
            }
            return;
        }
        if let Some(output) = &mut sink {
            output.push_channel(connection.key(), channel.number, &mut channel.pipe);
        }
        if channel.pipe.is_finish_confirmed() && channel.is_stopped {
            self.remove_channel(connection, index, sink);
        }
    }

    fn abort_channel(
        &mut self,
        connection: &mut dyn Connection,
        index: usize,
        code: u64,
        sink: Sink<'_>,
    ) {
        let channel = &self.channels[index];
        let stream = StreamId(channel.stream);
        connection.stop(stream, code);
        if stream.is_bidirectional() && !channel.pipe.is_end_delivered() {
            connection.reset(stream, code);
        }
        self.remove_channel(connection, index, sink);
    }

    fn remove_channel(&mut self, connection: &dyn Connection, index: usize, sink: Sink<'_>) {
        let channel = self.channels.remove(index);
        if let Some(output) = sink {
            output.push(connection.key(), Frame::RemoveChannel(channel.number));
        }
    }
}

impl Channel {
    fn is_reply_acknowledged(&self, connection: &dyn Connection) -> bool {
        self.pipe.count_undelivered_bytes() == 0
            && connection.count_unacknowledged_bytes(StreamId(self.stream)) == 0
    }

    /// Whether the client has all that precedes the failure `code`, or reads no more. A reset follows
    /// the reply on the link, and the news of a closed socket can precede it.
    fn has_whole_reply(&self, connection: &dyn Connection, code: u64) -> bool {
        let is_complete = code != ErrorCode::BackendClosed.to_u64() || self.pipe.is_end_delivered();
        self.is_stopped
            || !StreamId(self.stream).is_bidirectional()
            || is_complete && self.is_reply_acknowledged(connection)
    }

    /// Takes the code of a deferred failure that is due.
    fn poll_deferred_failure(&mut self, connection: &dyn Connection) -> Option<u64> {
        let has_reply = self.has_whole_reply(connection, self.deferred_failure.as_ref()?.code);
        let offset = self.pipe.get_delivered_offset();
        let is_due = |failure: &mut Box<DeferredFailure>| {
            if std::mem::replace(&mut failure.delivered_offset, offset) != offset {
                failure.idle_check_count = 0;
            }
            failure.idle_check_count += 1;
            std::mem::replace(&mut failure.is_due, has_reply)
                || failure.idle_check_count > MAX_IDLE_CHECK_COUNT
        };
        Some(self.deferred_failure.take_if(is_due)?.code)
    }

    /// Takes the client's bytes until `window_size` are unconfirmed, and returns whether more wait.
    fn read_stream(
        &mut self,
        connection: &mut dyn Connection,
        window_size: usize,
    ) -> Result<bool, u64> {
        let stream = StreamId(self.stream);
        while !self.pipe.is_finished() {
            let free_capacity = window_size.saturating_sub(self.pipe.count_unconfirmed_bytes());
            match connection.peek(stream) {
                Incoming::Data(_) if free_capacity == 0 => return Ok(true),
                Incoming::Data(bytes) => {
                    let length = bytes.len().min(free_capacity);
                    self.pipe.push(&bytes[..length]);
                    connection.consume(stream, length);
                }
                Incoming::Pending => break,
                Incoming::Finished => self.pipe.finish(),
                Incoming::Reset(code) => return Err(code),
                Incoming::Closed => return Err(0),
            }
        }
        Ok(false)
    }

    /// Gives the client the backend's bytes. A unidirectional or stopped stream discards them, so
    /// that the backend does not block on its output and still reads its input.
    fn write_stream(&mut self, connection: &mut dyn Connection) {
        let stream = StreamId(self.stream);
        let Ok(is_end) = self.pipe.deliver(|bytes| {
            if stream.is_bidirectional() && !self.is_stopped {
                match connection.write(stream, bytes) {
                    Ok(length) => return Ok::<_, Infallible>(length),
                    Err(_) => self.is_stopped = true,
                }
            }
            Ok(bytes.len())
        });
        if is_end && stream.is_bidirectional() && !self.is_stopped {
            connection.finish(stream);
        }
    }
}
