//! The TCP connections to HTTP backends, which all of a worker's clients share.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_application::Instant;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::connector::{Backend, BackendStream, Readiness, SocketId, state};
use crate::protocol::NO_SESSION;

/// It is below the keep-alive timeout of most servers, so that they rarely close a connection while a
/// request is on its way.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// The channel of a connection's [`SocketId`] is its number, with this bit set.
const SOCKET_ID_BIT: u64 = 1 << 63;

/// Its serialized form has no sockets.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Pool<S> {
    connections: FxHashMap<u64, BackendConnection<S>>,
    /// The unused connections of each backend, the latest last. Some may have been closed.
    idle_numbers: FxHashMap<SocketAddr, Vec<u64>>,
    next_number: u64,
    #[serde(skip)]
    pub opened_count: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct BackendConnection<S> {
    /// It is `None` only during a handover. Dropping it resets the connection.
    #[serde(skip)]
    pub stream: Option<S>,
    pub readiness: Readiness,
    pub is_connected: bool,
    /// It has carried an earlier request.
    pub is_reused: bool,
    /// The session and the channel of its request.
    user: Option<SocketId>,
    /// The first check that found it idle.
    #[serde(with = "state::instant")]
    idle_since: Instant,
}

impl<S> Default for Pool<S> {
    fn default() -> Self {
        Self {
            connections: FxHashMap::default(),
            idle_numbers: FxHashMap::default(),
            next_number: SOCKET_ID_BIT,
            opened_count: 0,
        }
    }
}

/// The number of the pool's connection that `id` names, if it names one.
pub(in crate::connector) fn get_connection_number(id: SocketId) -> Option<u64> {
    (id.channel).filter(|number| id.key == NO_SESSION && number & SOCKET_ID_BIT != 0)
}

fn get_socket_id(number: u64) -> SocketId {
    SocketId {
        key: NO_SESSION,
        channel: Some(number),
    }
}

impl<S: BackendStream> Pool<S> {
    pub fn is_empty(&self) -> bool {
        self.connections.is_empty()
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut BackendConnection<S>> {
        self.connections.get_mut(&number)
    }

    pub fn list_sockets(&self) -> impl Iterator<Item = (SocketId, &S)> {
        (self.connections.iter())
            .filter_map(|(number, it)| Some((get_socket_id(*number), it.stream.as_ref()?)))
    }

    pub fn list_users(&self) -> Vec<SocketId> {
        self.connections.values().filter_map(|it| it.user).collect()
    }

    /// Gives `user` the idle connection to `address` that was used last.
    pub fn take_idle(&mut self, address: SocketAddr, user: SocketId) -> Option<u64> {
        let numbers = self.idle_numbers.get_mut(&address)?;
        std::iter::from_fn(|| numbers.pop()).find(|number| {
            let connection = self.connections.get_mut(number);
            connection.map(|it| it.user = Some(user)).is_some()
        })
    }

    /// Starts a new connection for `user`.
    pub fn connect(
        &mut self,
        backend: &mut impl Backend<Stream = S>,
        address: SocketAddr,
        user: SocketId,
    ) -> io::Result<u64> {
        let number = self.next_number;
        self.next_number += 1;
        let connection = BackendConnection {
            stream: Some(backend.connect_stream(get_socket_id(number), address)?),
            readiness: Readiness::default(),
            is_connected: false,
            is_reused: false,
            user: Some(user),
            idle_since: Instant::NEVER,
        };
        self.opened_count += 1;
        self.connections.insert(number, connection);
        Ok(number)
    }

    /// Keeps a connection to `address`, whose response is complete, for the next request.
    pub fn release(&mut self, number: u64, address: SocketAddr) {
        if let Some(connection) = self.connections.get_mut(&number) {
            (connection.user, connection.is_reused) = (None, true);
            connection.idle_since = Instant::NEVER;
            match connection.is_silent() {
                true => self.idle_numbers.entry(address).or_default().push(number),
                false => self.close(number),
            }
        }
    }

    /// Closes a connection after the bytes already written.
    pub fn close(&mut self, number: u64) {
        if let Some(mut stream) = self.connections.remove(&number).and_then(|it| it.stream) {
            stream.finish();
            stream.close();
        }
    }

    pub fn reset(&mut self, number: u64) {
        self.connections.remove(&number);
    }

    /// Returns the connection's user, which has work.
    pub fn handle_readiness(&mut self, number: u64, readiness: Readiness) -> Option<SocketId> {
        let connection = self.connections.get_mut(&number)?;
        connection.readiness.add(readiness);
        if connection.user.is_none() && !connection.is_silent() {
            self.close(number);
            return None;
        }
        connection.user
    }

    pub fn close_expired_connections(&mut self, now: Instant) {
        let mut expired_numbers = Vec::new();
        self.idle_numbers.retain(|_, numbers| {
            numbers.retain(|number| {
                let Some(connection) = self.connections.get_mut(number) else {
                    return false;
                };
                connection.idle_since = connection.idle_since.min(now);
                let is_expired = now - connection.idle_since >= IDLE_TIMEOUT;
                expired_numbers.extend(is_expired.then_some(*number));
                !is_expired
            });
            !numbers.is_empty()
        });
        expired_numbers.into_iter().for_each(|it| self.close(it));
    }
}

impl<S: BackendStream> BackendConnection<S> {
    /// Whether the backend has neither closed an unused connection nor sent anything on it.
    fn is_silent(&mut self) -> bool {
        let would_block = |stream: &mut S| {
            (stream.read(&mut [0])).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        };
        !std::mem::take(&mut self.readiness.is_readable)
            || self.stream.as_mut().is_some_and(would_block)
    }
}
