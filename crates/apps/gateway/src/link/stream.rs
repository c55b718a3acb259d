//! The reliable half of an established link, on a non-blocking socket.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use quic_handoff_application::ConnectionKey;
use quic_handoff_io::count_unacknowledged_bytes;
use rustix::event::epoll::EventFlags;
use serde::{Deserialize, Serialize};

use super::Epoll;
use super::cipher::RecordCipher;
use super::congestion::TcpProgress;
use crate::protocol::{Frame, read_frames};

/// The capacity that the output keeps after a burst.
const IDLE_CAPACITY: usize = 256 << 10;
/// The most reads before the worker's other sockets get their turn. Only a backlog reaches it.
const MAX_READS_PER_EVENT: usize = 16;

/// The state of a handover has this variant's index before the cipher.
#[derive(Serialize, Deserialize)]
enum Protection {
    Records(Box<RecordCipher>),
}

/// Everything but the socket, which each method is given.
#[derive(Serialize, Deserialize)]
pub struct LinkStream {
    protection: Protection,
    /// Plaintext that does not make a whole frame yet.
    input: Vec<u8>,
    /// Ciphertext that the socket has not taken, from `output_start`. Channel windows bound it, and
    /// a peer that stops reading ends the link.
    output: Vec<u8>,
    output_start: usize,
    #[serde(skip)]
    token: u64,
    is_write_blocked: bool,
    /// The bytes that the socket has taken from this process.
    #[serde(skip)]
    written_size: u64,
    /// The end offset and the size of each queued run of datagram frames, and their total size.
    #[serde(skip)]
    datagram_runs: (VecDeque<(u64, usize)>, usize),
}

impl LinkStream {
    pub(super) fn new(cipher: RecordCipher) -> Self {
        Self {
            protection: Protection::Records(Box::new(cipher)),
            input: Vec::new(),
            output: Vec::new(),
            output_start: 0,
            token: 0,
            is_write_blocked: false,
            written_size: 0,
            datagram_runs: Default::default(),
        }
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.output.len() - self.output_start
    }

    pub(super) fn read_progress(&self, socket: &TcpStream) -> TcpProgress {
        let unsent_size = self.count_unsent_bytes() as u64;
        // It fails only on a listener.
        let unacknowledged_size = count_unacknowledged_bytes(socket).unwrap_or(0) as u64;
        TcpProgress {
            queued_size: self.written_size + unsent_size,
            pending_size: unsent_size + unacknowledged_size,
        }
    }

    /// The unsent bytes without the datagrams, which have their own limit and must not starve streams.
    pub fn count_unsent_stream_bytes(&self) -> usize {
        self.count_unsent_bytes()
            .saturating_sub(self.datagram_runs.1)
    }

    fn get_interest(&self) -> EventFlags {
        let mut flags = EventFlags::IN;
        flags.set(EventFlags::OUT, self.is_write_blocked);
        flags
    }

    pub fn register(&mut self, socket: &TcpStream, epoll: &Epoll, token: u64) -> io::Result<()> {
        self.token = token;
        epoll.add(socket, token, self.get_interest())
    }

    /// Handles a readiness event: writes what was blocked, and passes on the frames that have arrived.
    pub fn handle_event(
        &mut self,
        mut socket: &TcpStream,
        epoll: &Epoll,
        buffer: &mut [u8],
        mut handle: impl FnMut(ConnectionKey, Frame<'_>),
    ) -> io::Result<()> {
        if self.is_write_blocked {
            self.flush(socket, epoll)?;
        }
        for _ in 0..MAX_READS_PER_EVENT {
            let read_length = match socket.read(buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
            let Protection::Records(cipher) = &mut self.protection;
            cipher.open(&buffer[..read_length], &mut self.input)?;
            let length = read_frames(&self.input, &mut handle)
                .ok_or_else(|| io::Error::other("a frame is over the size limit"))?;
            self.input.drain(..length);
            if read_length < buffer.len() {
                break;
            }
        }
        Ok(())
    }

    /// Encrypts `frames`, which leave with the next [`send_queued`](Self::send_queued).
    pub fn queue_frames(&mut self, frames: &[u8]) {
        let Protection::Records(cipher) = &mut self.protection;
        cipher.seal(frames, &mut self.output);
    }

    /// Like [`queue_frames`](Self::queue_frames), for datagrams that UDP cannot carry.
    pub fn queue_datagrams(&mut self, frames: &[u8]) {
        let previous_size = self.count_unsent_bytes();
        self.queue_frames(frames);
        let unsent_size = self.count_unsent_bytes();
        let (runs, total_size) = &mut self.datagram_runs;
        runs.push_back((
            self.written_size + unsent_size as u64,
            unsent_size - previous_size,
        ));
        *total_size += unsent_size - previous_size;
    }

    pub fn send_queued(&mut self, socket: &TcpStream, epoll: &Epoll) -> io::Result<()> {
        if self.is_write_blocked {
            Ok(())
        } else {
            self.flush(socket, epoll)
        }
    }

    fn flush(&mut self, mut socket: &TcpStream, epoll: &Epoll) -> io::Result<()> {
        while self.count_unsent_bytes() > 0 {
            let length = match socket.write(&self.output[self.output_start..]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
            self.output_start += length;
            self.written_size += length as u64;
        }
        let (runs, total_size) = &mut self.datagram_runs;
        while let Some((_, size)) = runs.pop_front_if(|(end, _)| *end <= self.written_size) {
            *total_size -= size;
        }
        if self.output_start >= self.count_unsent_bytes() {
            self.output.drain(..std::mem::take(&mut self.output_start));
            self.output.shrink_to(IDLE_CAPACITY);
        }
        if self.is_write_blocked == self.output.is_empty() {
            self.is_write_blocked = !self.output.is_empty();
            epoll.modify(socket, self.token, self.get_interest())?;
        }
        Ok(())
    }
}
