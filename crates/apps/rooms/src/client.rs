//! One client: it reads the requests of the control stream, and buffers what flow control delays.

use std::collections::VecDeque;

use quic_handoff_application::{
    Connection, Event, Incoming, JoinError, Notice, StreamError, StreamId,
};
use quic_handoff_history::ApplicationHistory;
use serde::{Deserialize, Serialize};

use crate::protocol::{
    HEADER_SIZE, INVALID_REQUEST, MemberId, Request, Response, SLOW_READER, Voice, join_failure,
};
use crate::rate_limit::RateLimit;
use crate::room::{CHAT, VOICE};

const REQUEST_BYTES_PER_SECOND: u32 = 32 << 10;
/// The least that a request counts against [`REQUEST_BYTES_PER_SECOND`].
const MIN_REQUEST_COST: u32 = 256;
const DATAGRAMS_PER_SECOND: u32 = 200;
const MAX_BACKLOG_BYTES: usize = 256 << 10;

/// What the rooms application keeps for a connection.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Client {
    control_stream: Option<u64>,
    membership: Membership,
    read_offset: u64,
    /// The start of the next request.
    partial_request: Vec<u8>,
    /// The responses that the control stream has not accepted yet.
    backlog: VecDeque<u8>,
    /// Whether the client has ended the control stream, in either direction.
    has_ended: bool,
    request_limit: RateLimit,
    voice_limit: RateLimit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Membership {
    #[default]
    Outside,
    /// A join or a leave is in progress, and later requests wait for it.
    Changing,
    Member(MemberId),
}

impl AsMut<Self> for Client {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}

impl Client {
    pub(crate) fn count_buffered_bytes(&self) -> usize {
        self.partial_request.len() + self.backlog.len()
    }

    pub(crate) fn set_member_id(&mut self, member_id: MemberId) {
        self.membership = Membership::Member(member_id);
    }

    pub(crate) fn handle_event(
        &mut self,
        connection: &mut dyn Connection,
        history: &mut ApplicationHistory,
        event: Event<'_>,
    ) {
        match event {
            Event::Datagram(datagram) => self.relay_voice(connection, datagram),
            Event::Readable(stream) | Event::Stopped { stream, .. }
                if !stream.is_bidirectional()
                    || *self.control_stream.get_or_insert(stream.0) != stream.0 =>
            {
                let reason = format!("stream {stream} is not the one bidirectional control stream");
                connection.close(INVALID_REQUEST, &reason);
            }
            Event::Readable(_) | Event::Timer => self.read_requests(connection, history),
            Event::Stopped { .. } => {
                self.write_backlog(connection);
                self.read_requests(connection, history);
            }
            Event::Writable(_) => self.write_backlog(connection),
            Event::StreamsAvailable => {}
        }
    }

    pub(crate) fn handle_notice(
        &mut self,
        connection: &mut dyn Connection,
        history: &mut ApplicationHistory,
        notice: Notice<'_>,
    ) {
        match notice {
            Notice::Left => self.membership = Membership::Outside,
            Notice::JoinFailed(error) => {
                self.membership = Membership::Outside;
                let code = match error {
                    JoinError::Refused(_) => join_failure::ROOM_FULL,
                    _ => join_failure::UNAVAILABLE,
                };
                let (reason, mut frame) = (&error.to_string(), Vec::new());
                Response::JoinFailed { code, reason }.encode(&mut frame);
                self.write_frame(connection, &frame);
            }
            _ => {}
        }
        self.read_requests(connection, history);
    }

    /// Sends `frame` after the backlog, or closes the connection if that would grow too long.
    pub(crate) fn write_frame(&mut self, connection: &mut dyn Connection, mut frame: &[u8]) {
        if let Some(stream) = self.control_stream
            && self.backlog.is_empty()
        {
            // An error means that the client has stopped the stream, and is about to leave.
            let length = connection.write(StreamId(stream), frame);
            frame = &frame[length.unwrap_or(frame.len())..];
        }
        if self.backlog.len() + frame.len() > MAX_BACKLOG_BYTES {
            let reason = format!("over {MAX_BACKLOG_BYTES} bytes of events are unread");
            return connection.close(SLOW_READER, &reason);
        }
        self.backlog.extend(frame);
    }

    fn write_backlog(&mut self, connection: &mut dyn Connection) {
        let Some(stream) = self.control_stream.map(StreamId) else {
            return;
        };
        while !self.backlog.is_empty() {
            let (bytes, _) = self.backlog.as_slices();
            match connection.write(stream, bytes) {
                Ok(0) => return,
                Ok(length) => drop(self.backlog.drain(..length)),
                Err(_) => self.backlog.clear(),
            }
        }
        self.backlog.shrink_to_fit();
        if self.has_ended && self.membership == Membership::Outside {
            connection.finish(stream);
        }
    }

    fn relay_voice(&mut self, connection: &mut dyn Connection, datagram: &[u8]) {
        // A successor may start with an older `voice_limit`, which only permits one more burst.
        connection.mark_stateless();
        let age = connection.age();
        if let Some(voice) = Voice::decode(datagram)
            && self.membership == Membership::Member(voice.member_id)
            && self.voice_limit.get_available_age() <= age
        {
            self.voice_limit.take_tokens(age, 1, DATAGRAMS_PER_SECOND);
            connection.send_to_group(&[&[VOICE], datagram]);
        }
    }

    fn read_requests(&mut self, connection: &mut dyn Connection, history: &mut ApplicationHistory) {
        if let Err(reason) = self.try_read_requests(connection, history) {
            connection.close(INVALID_REQUEST, &reason);
        } else if self.has_ended {
            self.leave_room(connection);
            self.write_backlog(connection);
        }
    }

    fn try_read_requests(
        &mut self,
        connection: &mut dyn Connection,
        history: &mut ApplicationHistory,
    ) -> Result<(), String> {
        let Some(stream) = self.control_stream.map(StreamId) else {
            return Ok(());
        };
        while self.membership != Membership::Changing && !self.has_ended {
            let available_age = self.request_limit.get_available_age();
            if available_age > connection.age() {
                connection.set_timer(Some(available_age));
                break;
            }
            let size = Request::parse_size(&self.partial_request).map_err(|e| e.to_string())?;
            let missing_count = size.unwrap_or(HEADER_SIZE) - self.partial_request.len();
            if missing_count == 0 {
                let frame = std::mem::take(&mut self.partial_request);
                self.handle_request(connection, &frame)?;
                continue;
            }
            match connection.peek(stream) {
                Incoming::Data(bytes) => {
                    let length = bytes.len().min(missing_count);
                    self.partial_request.extend_from_slice(&bytes[..length]);
                    history.record_data(connection, stream, self.read_offset, length);
                    self.read_offset += length as u64;
                    connection.consume(stream, length);
                }
                // After STOP_SENDING, the client leaves once the requests that have arrived are handled.
                Incoming::Pending => match connection.reserve(stream, 0) {
                    Ok(_) => break,
                    Err(error) => {
                        let error_code = match error {
                            StreamError::Stopped(error_code) => error_code,
                            StreamError::Closed => 0,
                        };
                        connection.stop(stream, error_code);
                        self.has_ended = true;
                    }
                },
                Incoming::Finished if !self.partial_request.is_empty() => {
                    return Err("the control stream ends inside a frame".into());
                }
                _ => self.has_ended = true,
            }
        }
        Ok(())
    }

    fn handle_request(
        &mut self,
        connection: &mut dyn Connection,
        frame: &[u8],
    ) -> Result<(), String> {
        let cost = MIN_REQUEST_COST.max(frame.len() as u32);
        (self.request_limit).take_tokens(connection.age(), cost, REQUEST_BYTES_PER_SECOND);
        let request = Request::decode(frame).map_err(|error| error.to_string())?;
        match (request.map(|(request, _)| request), self.membership) {
            (Some(Request::Join(name)), Membership::Outside) => {
                connection.join_group(name).map_err(|e| e.to_string())?;
                self.membership = Membership::Changing;
            }
            (Some(Request::Join(_)), _) => return Err("JOIN in a room, before LEAVE".into()),
            (Some(Request::Leave), _) => self.leave_room(connection),
            (Some(Request::Chat(payload)), Membership::Member(_)) => {
                connection.send_to_group(&[&[CHAT], payload]);
            }
            _ => {}
        }
        Ok(())
    }

    fn leave_room(&mut self, connection: &mut dyn Connection) {
        if let Membership::Member(_) = self.membership {
            self.membership = Membership::Changing;
            connection.leave_group();
        }
    }
}
