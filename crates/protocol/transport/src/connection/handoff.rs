//! Freeze and restore. [`Frozen`] and [`Prepared`] have no method that encrypts a packet or reaches
//! the application's data, so only a [`Connection`] can send.

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require, require_present};
use quic_handoff_types::{ConnectionId, ConnectionKey, Instant};

use super::ack_frequency::AckFrequency;
use super::close::Closing;
use super::compact::{Compact, decode_transport};
use super::control::Control;
use super::final_flight::FinalFlight;
use super::handshake::Handshake;
use super::idle::IdleTimer;
use super::lazy::LazyConnection;
use super::local_ids::LocalIds;
use super::paths::Paths;
use super::qlog::Qlog;
use super::remote_ids::RemoteIds;
use super::session::TlsParameters;
use super::takeover::Takeover;
use super::{Connection, Phase};
use crate::buffer::BufferPool;
use crate::context::Context;
use crate::crypto::{DerivedKeys, OneRttKeys};
use crate::datagrams::Datagrams;
use crate::prefetch::prefetch_value;
use crate::recovery::{Recovery, RecoveryConfig, Space};
use crate::streams::{CopyProgress, RetainedStreams, StreamConfig, StreamCopy, Streams};

/// The typical size of a snapshot without buffered data, rounded up.
const BASE_SNAPSHOT_SIZE: usize = 1024;
/// The typical size of a stream without its bytes.
const STREAM_SNAPSHOT_SIZE: usize = 32;

/// A connection on the source that is offered to another node.
pub struct Frozen {
    connection: LazyConnection,
    frozen_at: Instant,
}

/// A restored connection that this node does not own yet.
pub struct Prepared {
    connection: LazyConnection,
    /// The instant that stands for the freeze in the connection's timers.
    base: Instant,
    /// The time for which the source had kept the snapshot before the freeze.
    age: Duration,
}

impl Connection {
    /// Whether the connection is established, open, and has reported [`Event::Established`], or is
    /// closed after [`Self::retain_input`].
    ///
    /// [`Event::Established`]: super::Event::Established
    #[inline]
    pub fn can_freeze(&self) -> bool {
        self.is_established() && !self.is_established_event_pending
            || self.closing.as_deref().is_some_and(Closing::can_freeze)
    }

    /// Whether the client has sent nothing since `since`, and has nothing to acknowledge or to receive.
    pub fn is_idle_since(&self, since: Instant) -> bool {
        self.is_established()
            && self.recovery.is_idle_since(since)
            && !self.streams.has_pending_frames()
            && !self.datagrams.has_pending_frames()
    }

    /// Keeps the IDs of a connection that has just been activated until [`Self::rotate_connection_ids`].
    pub fn defer_id_rotation(&mut self) {
        self.control.local_ids.defer_rotation();
    }

    /// The approximate size in bytes of the encoded snapshot.
    pub fn estimate_snapshot_size(&self) -> usize {
        BASE_SNAPSHOT_SIZE
            + self.client_certificate().map_or(0, <[u8]>::len)
            + (self.handshake.as_ref()).map_or(0, |open| open.tls.estimate_snapshot_size())
            + self.streams.buffered_bytes()
            + self.streams.count_streams().saturating_sub(4) * STREAM_SNAPSHOT_SIZE
            + (self.recovery.estimate_snapshot_size()).saturating_sub(BASE_SNAPSHOT_SIZE)
            + self.datagrams.buffered_bytes()
            + self.qlog.as_ref().map_or(0, |qlog| qlog.buffered_bytes())
    }

    /// Whether the connection has much more stream data than it may send now, as in a download.
    #[inline]
    pub fn has_send_backlog(&self) -> bool {
        const MIN_BACKLOG_BYTES: usize = 16 << 10;
        self.streams.has_pending_frames() && self.streams.buffered_bytes() >= MIN_BACKLOG_BYTES
    }

    /// The connection's state, with times relative to `base`. Only that of a [`Frozen`] connection
    /// may be restored, because a running one goes on to use the same packet numbers.
    pub fn inspect(&self, base: Instant) -> snapshot::Transport {
        self.encode_state(base, &CopyProgress::default())
    }

    pub(super) fn encode_state(
        &self,
        base: Instant,
        progress: &CopyProgress,
    ) -> snapshot::Transport {
        // The ignored fields are constant in a connection that can freeze, are derived, or are in
        // the outer snapshot. A compact connection must keep each of them, or be ruled out by it.
        let Self {
            phase: _,
            is_established_event_pending: _,
            has_control_work: _,
            are_reset_tokens_changed: _,
            has_control_change: _,
            has_authentication_failure: _,
            has_takeover: _,
            handshake,
            closing,
            qlog,
            idle,
            paths,
            keys,
            recovery,
            ack_frequency,
            streams,
            datagrams,
            control,
        } = self;
        let Control {
            key: _,
            session,
            local_ids,
            remote_ids,
            final_flight,
            takeover,
        } = &**control;
        prefetch_value(self);
        self.prefetch_saved_allocations();
        snapshot::Transport {
            recovery: Some(recovery.to_snapshot(base)),
            ack_frequency: ack_frequency.as_ref().map(|state| state.to_snapshot(base)),
            streams: Some(streams.to_snapshot(progress)),
            datagrams: Some(datagrams.to_snapshot(base)),
            session: Some(session.to_snapshot(datagrams.frame_limits)),
            keys: keys.as_ref().map(|keys| keys.to_snapshot(base)),
            local_ids: Some(local_ids.to_snapshot()),
            remote_ids: Some(remote_ids.to_snapshot()),
            paths: Some(paths.to_snapshot(base)),
            idle_timer: Some(idle.to_snapshot(base)),
            final_flight: final_flight.as_ref().map(|flight| flight.to_snapshot()),
            qlog: qlog.as_ref().map(|qlog| qlog.to_snapshot(base)),
            handshake: (handshake.as_ref()).map(|open| open.to_snapshot(base)),
            datagram_floor: takeover.as_ref().map_or(0, |it| it.datagram_floor),
            close: closing.as_deref().and_then(Closing::to_snapshot),
        }
    }

    fn prefetch_saved_allocations(&self) {
        self.keys.iter().for_each(OneRttKeys::prefetch_schedule);
        self.recovery.prefetch();
        self.streams.prefetch();
        self.control.local_ids.prefetch();
        self.control.remote_ids.prefetch();
    }

    /// Stops the connection between packets. Returns it unchanged unless [`Self::can_freeze`] or
    /// [`Self::is_handshaking`].
    pub fn freeze(self: Box<Self>, now: Instant) -> Result<Frozen, Box<Self>> {
        match self.can_freeze() || self.is_handshaking() {
            true => Ok(Frozen {
                connection: self.into(),
                frozen_at: now,
            }),
            false => Err(self),
        }
    }

    /// Validates and restores all of `saved` but its handshake and its keys, as if frozen at `base`.
    pub(super) fn restore_sections(
        saved: &snapshot::Transport,
        copy: &mut StreamCopy,
        (key, base): (ConnectionKey, Instant),
        (recovery_config, stream_config): (&RecoveryConfig, &StreamConfig),
        buffers: &mut BufferPool,
    ) -> Result<Box<Self>, InvalidField> {
        let snapshot::Transport {
            datagram_floor,
            recovery,
            ack_frequency,
            streams,
            datagrams,
            session,
            keys,
            local_ids,
            remote_ids,
            paths,
            idle_timer,
            final_flight,
            qlog,
            handshake,
            close,
        } = saved;
        require(
            close.is_none() || handshake.is_none(),
            "close",
            format_args!("present"),
            "absent during the handshake",
        )?;
        let remote_ids = RemoteIds::from_snapshot(require_present(remote_ids, "remote_ids")?)?;
        let paths = Paths::from_snapshot(require_present(paths, "paths")?, &remote_ids, base)?;
        let recovery = Recovery::from_snapshot(
            require_present(recovery, "recovery")?,
            recovery_config,
            base,
        )?;
        require(
            keys.is_none() == handshake.is_some()
                && keys.is_none() == recovery.has_space(Space::Handshake),
            "keys",
            format_args!("{}", if keys.is_some() { "present" } else { "absent" }),
            "present exactly if handshake and recovery.handshake are absent",
        )?;
        let (session, frame_limits) =
            TlsParameters::from_snapshot(require_present(session, "session")?)?;
        Ok(Box::new(Self {
            phase: match handshake {
                Some(_) => Phase::Handshaking,
                None if close.is_some() => Phase::Drained,
                None => Phase::Established,
            },
            is_established_event_pending: false,
            has_control_work: true,
            are_reset_tokens_changed: true,
            has_control_change: false,
            has_authentication_failure: false,
            has_takeover: *datagram_floor > 0,
            handshake: None,
            closing: (close.as_ref()).map(|saved| Box::new(Closing::from_snapshot(saved))),
            qlog: qlog
                .as_ref()
                .map(|qlog| Qlog::from_snapshot(qlog, base))
                .transpose()?,
            idle: IdleTimer::from_snapshot(require_present(idle_timer, "idle_timer")?, base),
            paths,
            keys: None,
            recovery,
            ack_frequency: ack_frequency
                .as_ref()
                .map(|saved| AckFrequency::from_snapshot(saved, base))
                .transpose()?,
            streams: Streams::from_snapshot(
                require_present(streams, "streams")?,
                copy,
                stream_config,
                buffers,
            )?,
            datagrams: Datagrams::from_snapshot(
                require_present(datagrams, "datagrams")?,
                base,
                buffers,
            )?
            .with_frame_limits(frame_limits),
            control: Box::new(Control {
                takeover: Takeover::restore(*datagram_floor),
                key,
                session,
                local_ids: LocalIds::from_snapshot(require_present(local_ids, "local_ids")?)?,
                remote_ids,
                final_flight: final_flight
                    .as_ref()
                    .map(|flight| FinalFlight::from_snapshot(flight, buffers))
                    .transpose()?,
            }),
        }))
    }

    /// Restarts the timers of a connection that was frozen for `frozen_for`, and whose timers
    /// take `base` as the time of the freeze.
    pub(super) fn restart(
        mut self: Box<Self>,
        base: Instant,
        now: Instant,
        frozen_for: Duration,
    ) -> Box<Self> {
        self.are_reset_tokens_changed = true;
        self.recovery.resume(base, now, frozen_for);
        self.streams.set_send_budget(self.recovery.send_budget());
        self.datagrams.resume(base, now, frozen_for);
        self.idle.rebase_timers(base, now, frozen_for);
        self.paths.postpone_timers(now - base);
        if let Some(keys) = &mut self.keys {
            keys.postpone_timer(now - base);
        }
        if let Some(handshake) = &mut self.handshake {
            handshake.deadline += now - base;
            handshake.max_deadline += now - base;
        }
        if let Some(qlog) = &mut self.qlog {
            qlog.record_restart(base, now, frozen_for);
        }
        self
    }
}

impl LazyConnection {
    /// See [`Connection::freeze`]. A compact connection stays compact.
    pub fn freeze(self, now: Instant) -> Result<Frozen, Self> {
        match self.can_freeze() || self.is_handshaking() {
            true => Ok(Frozen {
                connection: self,
                frozen_at: now,
            }),
            false => Err(self),
        }
    }
}

impl Frozen {
    /// The connection's state for a target that keeps it compact, unless it has work or data.
    pub fn encode_compact(&self) -> Option<snapshot::CompactTransport> {
        match self.connection.get_compact() {
            Some(compact) => Some(compact.to_snapshot(self.frozen_at)),
            None => self
                .connection
                .is_quiescent()
                .then(|| snapshot::CompactTransport {
                    transport: Some(snapshot::Secret::new(&self.encode().encode_compact())),
                    age_micros: 0,
                }),
        }
    }

    /// Whether the connection was compact at its freeze.
    pub fn is_compact(&self) -> bool {
        self.connection.is_compact()
    }

    /// See [`Connection::get_id_config`].
    pub fn get_id_config(&self) -> Option<u8> {
        self.connection.get_id_config()
    }

    /// The client's current address.
    pub fn client_address(&self) -> std::net::SocketAddr {
        self.connection.client_address()
    }

    /// Whether the connection had been idle for `duration` at its freeze.
    pub fn was_idle_for(&self, duration: Duration) -> bool {
        self.connection.is_idle_since(self.frozen_at - duration)
    }

    /// The time of the freeze.
    pub fn frozen_at(&self) -> Instant {
        self.frozen_at
    }

    /// Starts to load the connection into the cache, for [`Self::encode`].
    pub fn prefetch(&self) {
        self.connection
            .get_restored()
            .inspect(|it| prefetch_value(*it));
    }

    /// Starts to load its allocations too. It waits for [`Self::prefetch`].
    pub fn prefetch_allocations(&self) {
        (self.connection.get_restored()).inspect(|it| it.prefetch_saved_allocations());
    }

    /// The negotiated idle timeout.
    pub fn idle_timeout(&self) -> Duration {
        self.connection.idle_timeout()
    }

    /// The connection's state.
    pub fn encode(&self) -> snapshot::Transport {
        self.encode_after_copy(&CopyProgress::default())
    }

    /// Takes the streams, for the bytes that [`Self::encode_after_copy`] has left out. The
    /// connection must then be released.
    pub fn take_streams(&mut self) -> RetainedStreams {
        self.connection.streams.take_retained()
    }

    /// The next streams, which [`Self::encode_after_copy`] then leaves out, unless few remain.
    pub fn save_segment(&self, progress: &mut CopyProgress) -> Option<snapshot::Streams> {
        self.connection.streams.save_segment(progress)
    }

    /// The connection's state, without the stream bytes that `progress` has.
    pub fn encode_after_copy(&self, progress: &CopyProgress) -> snapshot::Transport {
        self.connection.encode_state(self.frozen_at, progress)
    }

    /// Replaces the connection's IDs if it resumes, as [`Connection::rotate_connection_ids`] does.
    pub fn rotate_connection_ids(&mut self) {
        self.connection.rotate_connection_ids();
    }

    /// Continues the connection here. No other node may ever activate its snapshot.
    pub fn resume(self, context: &mut Context) -> Box<Connection> {
        (self.connection.into_connection()).restart(
            self.frozen_at,
            context.now,
            context.now - self.frozen_at,
        )
    }

    /// Discards the connection, and returns its buffers to `buffers`.
    pub fn release(self, buffers: &mut BufferPool) {
        self.connection.release(buffers);
    }
}

impl Prepared {
    /// See [`Connection::get_id_config`].
    pub fn get_id_config(&self) -> Option<u8> {
        self.connection.get_id_config()
    }

    /// The client's current address.
    pub fn client_address(&self) -> std::net::SocketAddr {
        self.connection.client_address()
    }

    /// The negotiated idle timeout.
    pub fn idle_timeout(&self) -> Duration {
        self.connection.idle_timeout()
    }

    /// Validates `saved` and derives its keys. It issues no connection ID, and never panics.
    pub fn restore(
        saved: &snapshot::Transport,
        key: ConnectionKey,
        context: &mut Context,
    ) -> Result<Self, InvalidField> {
        Self::restore_with_copy(saved, &mut StreamCopy::default(), None, key, context)
    }

    /// Like [`Self::restore`], and takes the stream bytes that `saved` lacks out of `copy`. It uses
    /// `derived_keys` if they are still those of `saved`.
    pub fn restore_with_copy(
        saved: &snapshot::Transport,
        copy: &mut StreamCopy,
        derived_keys: Option<DerivedKeys>,
        key: ConnectionKey,
        context: &mut Context,
    ) -> Result<Self, InvalidField> {
        let (base, config) = (context.now, context.config);
        let limits = (&config.recovery, &config.streams);
        let mut connection =
            Connection::restore_sections(saved, copy, (key, base), limits, context.buffers)?;
        if let Some(saved) = &saved.handshake {
            let (recovery, address) = (&connection.recovery, connection.paths.active.address);
            connection.handshake =
                Some(Handshake::from_snapshot(saved, recovery, address, context)?);
        }
        if let Some(saved) = &saved.keys {
            OneRttKeys::restore_into(&mut connection.keys, saved, derived_keys, base)?;
        }
        Ok(Self {
            connection: connection.into(),
            base,
            age: Duration::ZERO,
        })
    }

    /// Like [`Self::restore`], with the same checks. A connection without work or data stays compact,
    /// and no key is derived.
    pub fn restore_compact(
        saved: &snapshot::CompactTransport,
        key: ConnectionKey,
        context: &mut Context,
    ) -> Result<Self, InvalidField> {
        let bytes = &require_present(&saved.transport, "compact_transport.transport")?.value;
        let (transport, base) = (decode_transport(bytes)?, context.now);
        let age_micros = saved.age_micros;
        require(
            age_micros < 1 << 50,
            "compact_transport.age_micros",
            age_micros,
            "below 2^50",
        )?;
        require_present(&transport.keys, "keys")?;
        let connection =
            match Compact::from_snapshot((&transport, bytes), key, base, context.config)? {
                Some(compact) => LazyConnection::from_compact(compact),
                None => Self::restore(&transport, key, context)?.connection,
            };
        Ok(Self {
            connection,
            base,
            age: Duration::from_micros(age_micros),
        })
    }

    /// Starts to load the connection into the cache, for [`Self::activate`].
    pub fn prefetch(&self) {
        self.connection
            .get_restored()
            .inspect(|it| prefetch_value(*it));
    }

    /// Starts to load its allocations too. It waits for [`Self::prefetch`].
    pub fn prefetch_allocations(&self) {
        (self.connection.get_restored()).inspect(|it| it.recovery.prefetch());
    }

    /// As [`Connection::initial_destination_id`].
    pub fn initial_destination_id(&self) -> Option<ConnectionId> {
        self.connection.initial_destination_id()
    }

    /// The negotiated ALPN protocol, which is empty until the ClientHello is accepted.
    pub fn protocol(&self) -> &[u8] {
        self.connection.protocol()
    }

    /// Takes ownership of the connection, `frozen_for` after its freeze. Its next packet replaces
    /// the connection IDs. A snapshot may be activated only once, on one node.
    pub fn activate(self, context: &mut Context, frozen_for: Duration) -> Box<Connection> {
        self.activate_lazily(context, frozen_for).into_connection()
    }

    /// Like [`Self::activate`], and a compact connection stays compact.
    pub fn activate_lazily(
        mut self,
        context: &mut Context,
        frozen_for: Duration,
    ) -> LazyConnection {
        let (now, age) = (context.now, frozen_for.saturating_add(self.age));
        context.buffers.last_activity_at = now;
        if let Some(compact) = self.connection.get_compact_mut() {
            compact.activate(now, age);
            return self.connection;
        }
        let mut connection = (self.connection.into_connection()).restart(self.base, now, age);
        connection.rotate_connection_ids();
        connection.into()
    }

    /// Discards the connection, and returns its buffers to `buffers`.
    pub fn release(self, buffers: &mut BufferPool) {
        self.connection.release(buffers);
    }
}
