//! A connection that is restored from its compact form at its first use.

use std::cell::OnceCell;
use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use quic_handoff_types::{ClientResponse, ConnectionId, Instant, ResetToken, StreamId};

use super::compact::{Compact, Summary};
use super::{Connection, Event};
use crate::buffer::BufferPool;
use crate::context::Context;
use crate::prefetch::prefetch_value;
use crate::streams::SessionResets;

/// A [`Connection`] that can be kept as its encoded snapshot while it is idle.
///
/// Dereferencing it restores the connection, with its key schedule. The methods that it shares with
/// [`Connection`] give the same results without that.
pub struct LazyConnection {
    connection: OnceCell<Box<Connection>>,
    /// It is present if `connection` is empty, and is stale otherwise.
    compact: Option<Box<Compact>>,
}

impl From<Box<Connection>> for LazyConnection {
    fn from(connection: Box<Connection>) -> Self {
        Self {
            connection: connection.into(),
            compact: None,
        }
    }
}

impl Deref for LazyConnection {
    type Target = Connection;

    #[inline]
    fn deref(&self) -> &Connection {
        self.connection.get_or_init(|| {
            let compact = self.compact.as_ref();
            compact.expect("one of the forms is present").restore()
        })
    }
}

impl DerefMut for LazyConnection {
    #[inline]
    fn deref_mut(&mut self) -> &mut Connection {
        if self.compact.is_some() {
            self.discard_compact_form();
        }
        (self.connection.get_mut()).expect("one of the forms is present")
    }
}

/// Defines methods of [`Connection`] whose result for a compact connection follows from its summary.
macro_rules! define_queries {
    ($($name:ident($summary:pat_param) -> $result:ty = $value:expr;)*) => {$(
        #[doc = concat!("See [`Connection::", stringify!($name), "`].")]
        #[inline]
        pub fn $name(&self) -> $result {
            match self.get_summary() {
                Some($summary) => $value,
                None => (**self).$name(),
            }
        }
    )*};
}

impl LazyConnection {
    define_queries! {
        awaits_full_size_confirmation(summary) -> bool = summary.awaits_full_size_confirmation;
        can_freeze(_) -> bool = true;
        client_address(summary) -> SocketAddr = summary.client_address;
        count_copyable_bytes(_) -> usize = 0;
        estimate_snapshot_size(summary) -> usize = summary.snapshot_size;
        get_id_config(summary) -> Option<u8> = summary.id_config;
        has_stream_segments(_) -> bool = false;
        idle_timeout(summary) -> Duration = summary.idle_timeout;
        initial_destination_id(_) -> Option<ConnectionId> = None;
        is_closed(_) -> bool = false;
        is_established(_) -> bool = true;
        is_handshaking(_) -> bool = false;
        is_input_held(summary) -> bool = summary.is_input_held;
        is_rotating_connection_ids(summary) -> bool = summary.is_rotating;
        next_timeout(summary) -> Instant = summary.next_timeout;
        protocol(summary) -> &[u8] = &summary.protocol;
        round_trip_time(summary) -> Duration = summary.round_trip_time;
    }

    pub(super) fn from_compact(compact: Box<Compact>) -> Self {
        Self {
            connection: OnceCell::new(),
            compact: Some(compact),
        }
    }

    /// Encodes the connection and frees its state, unless it has work or data. Returns whether it did.
    pub fn make_compact(&mut self, context: &mut Context) -> bool {
        let connection = self.connection.get_mut();
        let compact =
            connection.and_then(|it| Compact::from_connection(it, context.now, context.config));
        compact.is_some_and(|compact| {
            std::mem::replace(self, Self::from_compact(compact)).release(context.buffers);
            true
        })
    }

    /// Whether the connection is stored as its snapshot.
    pub fn is_compact(&self) -> bool {
        self.connection.get().is_none()
    }

    /// Whether the connection is compact, and has no event or output before [`Self::next_timeout`].
    #[inline]
    pub fn is_dormant(&self) -> bool {
        self.get_summary().is_some_and(|it| !it.is_rotation_due)
    }

    /// Restores the connection if it is compact.
    pub fn into_connection(mut self) -> Box<Connection> {
        self.discard_compact_form();
        (self.connection.take()).expect("one of the forms is present")
    }

    /// See [`Connection::is_idle_since`].
    pub fn is_idle_since(&self, since: Instant) -> bool {
        match self.get_summary() {
            Some(summary) => summary.last_received_at <= since,
            None => (**self).is_idle_since(since),
        }
    }

    /// See [`Connection::get_client_response`].
    pub fn get_client_response(&self, now: Instant) -> ClientResponse {
        (self
            .get_compact()
            .and_then(|it| it.get_client_response(now)))
        .unwrap_or_else(|| (**self).get_client_response(now))
    }

    /// See [`Connection::request_confirmation`].
    pub fn request_confirmation(&mut self) -> bool {
        !self.get_compact().is_some_and(Compact::is_confirmed) && (**self).request_confirmation()
    }

    /// See [`Connection::defer_id_rotation`].
    pub fn defer_id_rotation(&mut self) {
        match self.get_compact_mut() {
            Some(compact) if compact.is_arrival() => compact.summary.is_rotation_due = false,
            _ => (**self).defer_id_rotation(),
        }
    }

    /// See [`Connection::ignore_session_resets`].
    pub fn ignore_session_resets(&mut self, stream: Option<StreamId>, error_codes: &'static [u64]) {
        match self.get_compact_mut() {
            Some(compact) => compact.session_resets = Some(SessionResets::new(stream, error_codes)),
            None => (**self).ignore_session_resets(stream, error_codes),
        }
    }

    /// See [`Connection::poll_event`].
    #[inline]
    pub fn poll_event(&mut self) -> Option<Event> {
        self.connection.get_mut()?.poll_event()
    }

    /// Calls `replace_tokens` with the result of [`Connection::poll_reset_tokens`], if there is one.
    #[inline]
    pub fn report_reset_tokens(
        &mut self,
        replace_tokens: impl FnOnce(&mut dyn Iterator<Item = (SocketAddr, &ResetToken)>),
    ) {
        if let Some(connection) = self.connection.get_mut() {
            if let Some(mut tokens) = connection.poll_reset_tokens() {
                replace_tokens(&mut tokens);
            }
        } else if let Some(Compact { summary, .. }) = self.compact.as_deref_mut()
            && std::mem::take(&mut summary.are_reset_tokens_changed)
        {
            replace_tokens(
                &mut (summary.reset_token.iter()).map(|it| (summary.client_address, it)),
            );
        }
    }

    /// See [`Connection::prefetch`].
    #[inline]
    pub fn prefetch(&self) {
        match self.connection.get() {
            Some(connection) => connection.prefetch(),
            None => self.compact.iter().for_each(|it| prefetch_value(&**it)),
        }
    }

    /// See [`Connection::prefetch_allocations`].
    #[inline]
    pub fn prefetch_allocations(&self, is_receiving: bool) {
        match self.connection.get() {
            Some(connection) => connection.prefetch_allocations(is_receiving),
            None => self.compact.iter().for_each(|it| it.prefetch_allocations()),
        }
    }

    /// See [`Connection::prefetch_buffers`].
    #[inline]
    pub fn prefetch_buffers(&self) {
        self.get_restored().inspect(|it| it.prefetch_buffers());
    }

    /// See [`Connection::release`].
    pub fn release(self, buffers: &mut BufferPool) {
        if let Some(connection) = self.connection.into_inner() {
            connection.release(buffers);
        }
    }

    #[inline]
    pub(super) fn get_restored(&self) -> Option<&Connection> {
        self.connection.get().map(Box::as_ref)
    }

    #[inline]
    pub(super) fn get_compact(&self) -> Option<&Compact> {
        (self.compact.as_deref()).filter(|_| self.connection.get().is_none())
    }

    pub(super) fn get_compact_mut(&mut self) -> Option<&mut Compact> {
        (self.compact.as_deref_mut()).filter(|_| self.connection.get().is_none())
    }

    #[inline]
    fn get_summary(&self) -> Option<&Summary> {
        self.get_compact().map(|compact| &compact.summary)
    }

    #[cold]
    fn discard_compact_form(&mut self) {
        if let Some(compact) = self.compact.take() {
            self.connection.get_or_init(|| compact.restore());
        }
    }
}
