//! The reliable half of an established link, on a non-blocking socket.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::TcpStream;

use quic_handoff_application::ConnectionKey;
use quic_handoff_io::count_unacknowledged_bytes;
use rustix::event::epoll::EventFlags;
use serde::{Deserialize, Serialize};

use super::Epoll;
use super::cipher::RecordCipher;
use super::congestion::TcpProgress;
use super::tls_records::TlsRecordCipher;
use crate::protocol::{Frame, read_frames};

/// The capacity that the output keeps after a burst.
const IDLE_CAPACITY: usize = 256 << 10;
/// The most reads before the worker's other sockets get their turn. Only a backlog reaches it.
const MAX_READS_PER_EVENT: usize = 16;

#[derive(Serialize, Deserialize)]
pub(super) enum Protection {
    Records(Box<RecordCipher>),
    /// Of link version 1, at a connector.
    TlsRecords(Box<TlsRecordCipher>),
    /// Of link version 1, at a node. Its state cannot leave the process.
    #[serde(skip)]
    Tls(Box<rustls::Connection>),
}

impl Protection {
    pub(super) fn seal(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        match self {
            Self::Records(cipher) => cipher.seal(plaintext, output),
            Self::TlsRecords(cipher) => cipher.seal(plaintext, output),
            Self::Tls(tls) => {
                tls.set_buffer_limit(None);
                tls.writer().write_all(plaintext)?;
                while tls.wants_write() {
                    tls.write_tls(output)?;
                }
            }
        }
        Ok(())
    }

    fn open(&mut self, mut ciphertext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        let tls = match self {
            Self::Records(cipher) => return cipher.open(ciphertext, output),
            Self::TlsRecords(cipher) => return cipher.open(ciphertext, output),
            Self::Tls(tls) => tls,
        };
        while !ciphertext.is_empty() {
            if tls.read_tls(&mut ciphertext)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            tls.process_new_packets().map_err(io::Error::other)?;
            let mut reader = tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                output.extend_from_slice(plaintext);
                let length = plaintext.len();
                reader.consume(length);
            }
        }
        Ok(())
    }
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
    pub(super) fn new(protection: Protection) -> Self {
        Self {
            protection,
            input: Vec::new(),
            output: Vec::new(),
            output_start: 0,
            token: 0,
            is_write_blocked: false,
            written_size: 0,
            datagram_runs: Default::default(),
        }
    }

    pub fn is_version_1(&self) -> bool {
        !matches!(self.protection, Protection::Records(_))
    }

    /// Whether its state can be serialized.
    pub fn is_movable(&self) -> bool {
        !matches!(self.protection, Protection::Tls(_))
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
            (self.protection).open(&buffer[..read_length], &mut self.input)?;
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
    pub fn queue_frames(&mut self, frames: &[u8]) -> io::Result<()> {
        self.protection.seal(frames, &mut self.output)
    }

    /// Like [`queue_frames`](Self::queue_frames), for datagrams that UDP cannot carry.
    pub fn queue_datagrams(&mut self, frames: &[u8]) -> io::Result<()> {
        let previous_size = self.count_unsent_bytes();
        self.queue_frames(frames)?;
        let unsent_size = self.count_unsent_bytes();
        let (runs, total_size) = &mut self.datagram_runs;
        runs.push_back((
            self.written_size + unsent_size as u64,
            unsent_size - previous_size,
        ));
        *total_size += unsent_size - previous_size;
        Ok(())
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
