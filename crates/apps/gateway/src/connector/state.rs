//! Saves and restores a connector's sessions, for a process that continues on the same sockets.

use std::io;

use anyhow::Context;
use quic_handoff_application::ConnectionKey;
use serde::Serialize;

use super::http::get_connection_number;
use super::linger::Linger;
use super::{Backend, BackendSession, Connector, LinkId, SocketId};

/// A part of the saved state ends with the session that fills this size.
const PART_SIZE: usize = 32 << 10;

/// A session, whether it is closing, and its lingering channels.
type SavedLingering = (ConnectionKey, bool, Vec<u64>);

/// A socket of a session.
pub enum SessionSocket<S, D> {
    /// The TCP connection of a channel.
    Stream(S),
    /// The UDP socket.
    Datagram(D),
}

impl<B: Backend> Connector<B> {
    /// Everything but the sockets, in small parts, so that the new process restores one while this
    /// one saves the next. Call it right after [`flush`](Self::flush).
    pub fn save_sessions(&self) -> impl Iterator<Item = Vec<u8>> {
        let links: Vec<_> = self.outputs.keys().collect();
        let state = (&self.barriers, &self.scheduled_channels, self.is_cordoned);
        let summary = (self.sessions.len(), links, state, self.list_lingering());
        let first_part = append_value(Vec::new(), &(summary, &self.http));
        let mut sessions = self.sessions.values();
        std::iter::once(first_part).chain(std::iter::from_fn(move || {
            let mut part = Vec::with_capacity(2 * PART_SIZE);
            while part.len() < PART_SIZE
                && let Some(session) = sessions.next()
            {
                part = append_value(part, session);
            }
            (!part.is_empty()).then_some(part)
        }))
    }

    fn list_lingering(&self) -> Vec<SavedLingering> {
        let sessions = (self.lingering.keys.iter()).filter_map(|key| self.sessions.get(key));
        let save_session = |session: &BackendSession<B>| {
            let channels = session.channels.iter().filter(|it| it.linger.is_some());
            let numbers = channels.map(|channel| channel.number).collect();
            (session.key, session.is_closing, numbers)
        };
        sessions.map(save_session).collect()
    }

    /// Every open socket.
    pub fn list_sockets(
        &self,
    ) -> impl Iterator<Item = (SocketId, SessionSocket<&B::Stream, &B::DatagramSocket>)> {
        let http_sockets =
            (self.http.list_sockets()).map(|(id, it)| (id, SessionSocket::Stream(it)));
        http_sockets.chain(self.sessions.iter().flat_map(|(&key, session)| {
            let streams = session.channels.iter().filter_map(|channel| {
                let stream = SessionSocket::Stream(channel.stream.as_ref()?);
                Some((Some(channel.number), stream))
            });
            let datagram_socket = session.datagram_socket.iter();
            (streams.chain(datagram_socket.map(|it| (None, SessionSocket::Datagram(it)))))
                .map(move |(channel, socket)| (SocketId { key, channel }, socket))
        }))
    }

    /// Reads the parts of [`save_sessions`](Self::save_sessions) into a new connector, and returns
    /// its links. [`insert_socket`](Self::insert_socket) must follow for each socket.
    pub fn restore_sessions(
        &mut self,
        mut read_part: impl FnMut() -> anyhow::Result<Vec<u8>>,
    ) -> anyhow::Result<Vec<LinkId>> {
        let first_part = read_part()?;
        let (summary, rest) = postcard::take_from_bytes(&first_part)?;
        let (session_count, links, state, lingering): (usize, Vec<LinkId>, _, Vec<SavedLingering>) =
            summary;
        // Release 0.1.1 has no HTTP sessions.
        if !rest.is_empty() {
            self.http = postcard::from_bytes(rest)?;
        }
        (self.barriers, self.scheduled_channels, self.is_cordoned) = state;
        self.sessions.reserve(session_count);
        while self.sessions.len() < session_count {
            let mut part = &read_part()?[..];
            while !part.is_empty() {
                let mut session: BackendSession<B>;
                (session, part) = postcard::take_from_bytes(part)?;
                if session.is_closed {
                    session.close();
                    self.lingering.keys.insert(session.key);
                }
                self.sessions.insert(session.key, session);
            }
        }
        for (key, is_closing, numbers) in lingering {
            let session =
                (self.sessions.get_mut(&key)).context("a lingering session is missing")?;
            session.is_closing = is_closing;
            for channel in &mut session.channels {
                if numbers.binary_search(&channel.number).is_ok() {
                    channel.linger = Some(Linger::NEW);
                }
            }
            self.lingering.keys.insert(key);
        }
        links.iter().for_each(|link| self.add_link(*link));
        self.announce_closing_support();
        self.schedule_unsent_output();
        self.sweep_at = Default::default();
        Ok(links)
    }

    /// Makes the channels with unsent output join their links' queues, which are not saved.
    pub(super) fn schedule_unsent_output(&mut self) {
        self.http
            .schedule_unsent_output(&mut self.scheduled_channels);
        for session in self.sessions.values_mut() {
            for channel in (session.channels.iter_mut()).filter(|it| !it.pipe.is_output_sent()) {
                channel.schedule(session.key, &mut self.scheduled_channels);
            }
        }
    }

    /// Gives a restored session the socket `id`.
    pub fn insert_socket(
        &mut self,
        id: SocketId,
        socket: SessionSocket<B::Stream, B::DatagramSocket>,
    ) -> io::Result<()> {
        let create_error = || io::Error::other(format!("{id:?} belongs to no session"));
        match (socket, get_connection_number(id)) {
            (SessionSocket::Stream(stream), Some(number)) => {
                *self.http.find_socket(number).ok_or_else(create_error)? = Some(stream);
            }
            (SessionSocket::Stream(stream), None) => {
                let session = self.sessions.get_mut(&id.key).ok_or_else(create_error)?;
                let index = id.channel.and_then(|number| session.find_channel(number));
                session.channels[index.ok_or_else(create_error)?].stream = Some(stream);
            }
            (SessionSocket::Datagram(socket), _) => {
                let session = self.sessions.get_mut(&id.key).ok_or_else(create_error)?;
                session.datagram_socket = Some(socket);
            }
        }
        Ok(())
    }
}

fn append_value(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_io(value, bytes).expect("writing to a vector cannot fail")
}

/// For `#[serde(with = "...")]`. All processes of a machine share the clock's origin.
pub(super) mod instant {
    use quic_handoff_application::Instant;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(time: &Instant, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(time.as_micros())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Instant, D::Error> {
        u64::deserialize(deserializer).map(Instant::from_micros)
    }
}
