//! One TCP connection to the backend.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{self, ErrorKind};

use quic_handoff_application::ConnectionKey;
use serde::{Deserialize, Serialize};

use super::linger::Linger;
use super::{BackendStream, Readiness, SocketId};
use crate::protocol::{ErrorCode, Frame, Output, Pipe};

pub(super) const BUFFER_COUNT: usize = 3;

/// Its serialized form has no socket.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Channel<S> {
    pub number: u64,
    #[serde(with = "crate::protocol::whole_pipe")]
    pub pipe: Pipe,
    /// The connector will call [`transfer`](Self::transfer) in a flush.
    pub is_scheduled: bool,
    /// It is `None` after a failure or a clean end. Dropping it resets the connection.
    #[serde(skip)]
    pub stream: Option<S>,
    /// What is written before the pipe's input: the PROXY header, and a closed client's bytes.
    #[serde(with = "crate::protocol::byte_queue")]
    stored_input: VecDeque<u8>,
    is_connected: bool,
    readiness: Readiness,
    failure: Option<ErrorCode>,
    is_failure_sent: bool,
    /// The node has been told that the backend takes no more input, ahead of the failure.
    #[serde(skip)]
    is_stop_sent: bool,
    /// The backend's machine has acknowledged all input and its end.
    #[serde(skip)]
    is_input_acknowledged: bool,
    /// The bytes that the kernel still had when the connection failed.
    #[serde(skip)]
    discarded_size: usize,
    /// It is set once no node has the channel.
    #[serde(skip)]
    pub linger: Option<Linger>,
}

impl<S: BackendStream> Channel<S> {
    pub fn new(number: u64, stream: io::Result<S>, header: Vec<u8>) -> Self {
        Self {
            number,
            pipe: Pipe::default(),
            is_scheduled: false,
            failure: stream.is_err().then_some(ErrorCode::BackendUnreachable),
            stream: stream.ok(),
            stored_input: header.into(),
            is_connected: false,
            readiness: Readiness::default(),
            is_failure_sent: false,
            is_stop_sent: false,
            is_input_acknowledged: false,
            discarded_size: 0,
            linger: None,
        }
    }

    pub fn handle_readiness(&mut self, readiness: Readiness) {
        self.readiness.add(readiness);
        if !self.is_connected
            && let Some(stream) = &mut self.stream
        {
            match stream.complete_connect() {
                None => self.is_connected = true,
                // The backend has accepted, and may have written before its reset.
                Some(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::ConnectionReset | ErrorKind::BrokenPipe
                    ) =>
                {
                    self.is_connected = true;
                    self.record_failure(&error);
                }
                Some(_) => {
                    (self.failure, self.stream) = (Some(ErrorCode::BackendUnreachable), None)
                }
            }
        }
    }

    /// Adds the channel to `queue`, unless it is there.
    pub fn schedule(&mut self, key: ConnectionKey, queue: &mut VecDeque<SocketId>) {
        if !std::mem::replace(&mut self.is_scheduled, true) {
            let channel = Some(self.number);
            queue.push_back(SocketId { key, channel });
        }
    }

    /// Repeats the channel's unconfirmed output and its failure, for a new attachment.
    pub fn rewind(&mut self) {
        self.pipe.rewind();
        (self.is_failure_sent, self.is_stop_sent) = (false, false);
    }

    /// Moves as many bytes as possible between the pipe and the backend, in both directions.
    pub fn transfer(&mut self, buffer: &mut [u8]) {
        if !self.is_connected {
            return;
        }
        if let Err(error) = self.write_backend() {
            self.record_failure(&error);
        }
        if let Err(error) = self.read_backend(buffer) {
            self.record_failure(&error);
            self.stream = None;
        }
        // After the backend's FIN, no read reports the reset that answers a later write.
        if self.pipe.is_finished()
            && let Some(error) = self.stream.as_mut().and_then(S::take_error)
        {
            self.record_failure(&error);
        }
        self.is_input_acknowledged = self.is_input_acknowledged
            || self.pipe.is_end_delivered()
                && (self.stream.as_ref()).map_or(self.failure.is_none(), |stream| {
                    stream.count_unacknowledged_bytes() == 0
                });
        // The kernel discards the unacknowledged bytes of a closed socket after a while.
        if self.pipe.is_finished() {
            match self.is_input_acknowledged {
                true => self.close_socket(),
                false => drop(self.stream.take_if(|_| self.failure.is_some())),
            }
        }
    }

    /// Takes up to `max_size` bytes out of the pipe ahead of the backend, so that the node need not
    /// keep them. Returns their count.
    pub fn store_input(&mut self, max_size: usize) -> usize {
        if self.failure.is_some() {
            return 0;
        }
        let mut stored_size = 0;
        let Ok(_) = self.pipe.deliver_bytes(|bytes| {
            let length = bytes.len().min(max_size - stored_size);
            self.stored_input.extend(&bytes[..length]);
            stored_size += length;
            Ok::<_, Infallible>(length)
        });
        stored_size
    }

    /// Its queues, each with the offset of its first byte. The byte at an offset never changes.
    pub fn get_buffers(&mut self) -> [(u64, &mut VecDeque<u8>); BUFFER_COUNT] {
        let [output, input] = self.pipe.get_buffers();
        // The PROXY header precedes offset 0, so this one can wrap.
        let stored_offset = input.0.wrapping_sub(self.stored_input.len() as u64);
        [output, input, (stored_offset, &mut self.stored_input)]
    }

    pub fn count_stored_bytes(&self) -> usize {
        self.stored_input.len()
    }

    /// Queues the frames for the node.
    pub fn send_frames(&mut self, key: ConnectionKey, output: &mut Output) {
        output.push_channel(key, self.number, &mut self.pipe);
        let Some(failure) = self.failure else {
            return;
        };
        // A reset follows everything that the backend wrote, but the client's writes fail at once.
        let is_due = failure == ErrorCode::BackendClosed
            || self.stream.is_none() && self.pipe.is_output_sent();
        let (is_sent, code) = match is_due {
            true => (&mut self.is_failure_sent, failure),
            false => (&mut self.is_stop_sent, ErrorCode::BackendClosed),
        };
        if !std::mem::replace(is_sent, true) {
            let offset = match code {
                ErrorCode::BackendClosed => 0,
                _ => self.pipe.get_output_offset(),
            };
            output.push(
                key,
                Frame::ChannelFailed(self.number, code.to_u64(), offset),
            );
        }
    }

    /// Whether both directions have ended cleanly, and the socket is closed.
    pub fn is_complete(&self) -> bool {
        self.stream.is_none() && self.failure.is_none()
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn is_input_acknowledged(&self) -> bool {
        self.is_input_acknowledged
    }

    /// The client's bytes that have arrived here, and not on the backend's machine.
    pub fn count_undelivered_bytes(&self) -> usize {
        let kernel_size = match self.failure {
            Some(_) => self.discarded_size,
            None => self.count_unacknowledged_bytes(),
        };
        self.pipe.count_undelivered_bytes() + self.stored_input.len() + kernel_size
    }

    /// The client's bytes that the backend's machine has and the backend has not read, if known.
    pub fn count_unread_bytes(&self) -> Option<usize> {
        let count = (self.stream.as_ref()).map_or(Some(0), S::count_unread_bytes)?;
        Some(count.saturating_sub(self.is_input_acknowledged.into()))
    }

    /// Closes the socket without a reset.
    pub fn close_socket(&mut self) {
        self.stream.take().into_iter().for_each(S::close);
    }

    fn count_unacknowledged_bytes(&self) -> usize {
        let count = (self.stream.as_ref()).map_or(0, S::count_unacknowledged_bytes);
        count.saturating_sub(self.pipe.is_end_delivered().into())
    }

    /// Ends the input. What the backend wrote before can still be read.
    fn record_failure(&mut self, error: &io::Error) {
        if self.failure.is_some() {
            return;
        }
        self.discarded_size = self.count_unacknowledged_bytes();
        // As the first error, EPIPE means that the backend's FIN came before its reset, so its
        // output is complete.
        let is_complete = self.pipe.is_finished() || error.kind() == ErrorKind::BrokenPipe;
        self.failure = Some(match is_complete {
            true => ErrorCode::BackendClosed,
            false => ErrorCode::BackendReset,
        });
        (self.readiness.is_readable, self.readiness.is_closed) = (true, true);
    }

    fn write_backend(&mut self) -> io::Result<()> {
        let is_open = self.failure.is_none() && !self.pipe.is_end_delivered();
        let Some(stream) = self.stream.as_mut().filter(|_| is_open) else {
            return Ok(());
        };
        let is_writable = &mut self.readiness.is_writable;
        let mut write = |bytes: &[u8]| {
            let length = match is_writable.then(|| stream.write(bytes)) {
                None => 0,
                Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => 0,
                Some(result) => result?,
            };
            *is_writable = length == bytes.len();
            Ok::<_, io::Error>(length)
        };
        while let (bytes @ [_, ..], _) = self.stored_input.as_slices() {
            let (offered_length, length) = (bytes.len(), write(bytes)?);
            self.stored_input.drain(..length);
            if length < offered_length {
                return Ok(());
            }
        }
        self.stored_input.shrink_to_fit();
        if self.pipe.deliver(&mut write)? {
            stream.finish();
        }
        Ok(())
    }

    fn read_backend(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        while let Some(stream) = &mut self.stream
            && self.readiness.is_readable
            && !self.pipe.is_finished()
            && self.pipe.get_free_capacity() > 0
        {
            let capacity = buffer.len().min(self.pipe.get_free_capacity());
            match stream.read(&mut buffer[..capacity]) {
                // The socket reports its reset only once, and then reads like a clean end.
                Ok(0) if self.failure == Some(ErrorCode::BackendReset) => self.stream = None,
                Ok(0) => self.pipe.finish(),
                Ok(length) => {
                    self.pipe.push(&buffer[..length]);
                    // A short read has emptied the socket, which saves the call that would block.
                    self.readiness.is_readable = length == capacity || self.readiness.is_closed;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.readiness.is_readable = false
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
