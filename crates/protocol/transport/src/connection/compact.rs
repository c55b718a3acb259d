//! An idle connection as its encoded snapshot, which takes a fifth of the memory and moves as a copy of
//! bytes (`journal/idle-handoffs.md`).

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require_present};
use quic_handoff_types::{ClientResponse, ConnectionKey, Instant, ResetToken, SecretBytes};
use smallvec::SmallVec;

use super::Connection;
use super::local_ids::LocalIdValues;
use crate::buffer::BufferPool;
use crate::config::ServerConfig;
use crate::crypto::{LocalKeyState, OneRttKeys};
use crate::prefetch::prefetch_value;
use crate::recovery::{LocalRecoveryState, RecoveryConfig};
use crate::streams::{SessionResets, StreamConfig, StreamCopy};

/// A connection with more streams takes too long to restore for one packet.
const MAX_STREAM_COUNT: usize = 16;

/// An encoded connection that has passed every check of a restore, so [`Self::restore`] cannot fail.
pub(super) struct Compact {
    pub(super) summary: Summary,
    key: ConnectionKey,
    bytes: SecretBytes,
    /// The times in `bytes` are relative to the instant that precedes `base` by `age`.
    base: Instant,
    age: Duration,
    /// The settings with which `bytes` was checked.
    limits: (RecoveryConfig, StreamConfig),
    pub(super) session_resets: Option<SessionResets>,
    /// Absent if the connection has arrived by a handoff, and has not run since.
    local_state: Option<Box<LocalState>>,
}

/// What the owner can read without a restore.
pub(super) struct Summary {
    pub(super) client_address: SocketAddr,
    pub(super) protocol: SmallVec<[u8; 16]>,
    pub(super) snapshot_size: usize,
    pub(super) idle_timeout: Duration,
    pub(super) round_trip_time: Duration,
    pub(super) next_timeout: Instant,
    pub(super) last_received_at: Instant,
    pub(super) id_config: Option<u8>,
    pub(super) is_rotating: bool,
    /// Whether an activation has requested new IDs, which the next turn must send.
    pub(super) is_rotation_due: bool,
    pub(super) awaits_full_size_confirmation: bool,
    pub(super) is_input_held: bool,
    pub(super) are_reset_tokens_changed: bool,
    pub(super) reset_token: Option<ResetToken>,
}

/// The state that a snapshot omits, because it is valid only on the current owner.
struct LocalState {
    recovery: LocalRecoveryState,
    keys: LocalKeyState,
    local_ids: LocalIdValues,
    client_response: ClientResponse,
}

impl Connection {
    /// Whether only a packet, the application or the idle timer can give the connection work.
    pub(super) fn is_quiescent(&self) -> bool {
        self.is_established()
            && self.recovery.is_quiescent()
            && !self.is_established_event_pending
            && !(self.has_takeover
                && self.may_repeat_datagrams(self.get_packet_numbers().received_end))
            && self.qlog.is_none()
            && !self.idle.is_ping_due()
            && self.keys.as_ref().is_none_or(OneRttKeys::is_quiescent)
            && self.paths.is_quiescent()
            && self.streams.is_quiescent()
            && self.streams.count_streams() <= MAX_STREAM_COUNT
            && self.datagrams.is_empty()
            && self.control.final_flight.is_none()
            && self.control.local_ids.is_quiescent()
            && !self.control.has_pending_frames()
    }

    fn build_summary(&self) -> Summary {
        Summary {
            client_address: self.client_address(),
            protocol: self.protocol().into(),
            snapshot_size: self.estimate_snapshot_size(),
            idle_timeout: self.idle.timeout(),
            round_trip_time: self.round_trip_time(),
            next_timeout: self.idle.next_timeout(),
            last_received_at: self.recovery.get_last_received_time(),
            id_config: self.get_id_config(),
            is_rotating: self.is_rotating_connection_ids(),
            is_rotation_due: false,
            awaits_full_size_confirmation: self.awaits_full_size_confirmation(),
            is_input_held: self.is_input_held(),
            are_reset_tokens_changed: self.are_reset_tokens_changed,
            reset_token: self.iter_reset_tokens().next().map(|(_, token)| *token),
        }
    }
}

impl Compact {
    /// Encodes `connection`, which the caller must then release. Returns `None`, and leaves it
    /// unchanged, unless it is quiescent.
    pub(super) fn from_connection(
        connection: &mut Connection,
        now: Instant,
        config: &ServerConfig,
    ) -> Option<Box<Self>> {
        let keys = connection
            .keys
            .as_ref()
            .filter(|_| connection.is_quiescent())?;
        let (bytes, key) = (connection.inspect(now).encode_compact(), connection.key());
        let limits = (config.recovery, config.streams);
        restore_without_keys(&decode_transport(&bytes).ok()?, key, now, &limits).ok()?;
        Some(Box::new(Self {
            summary: connection.build_summary(),
            key,
            bytes,
            base: now,
            age: Duration::ZERO,
            limits,
            session_resets: connection.streams.get_session_resets(),
            local_state: Some(Box::new(LocalState {
                keys: keys.save_local_state(),
                local_ids: connection.control.local_ids.save_values(),
                client_response: connection.get_client_response(now),
                recovery: connection.recovery.take_local_state(),
            })),
        }))
    }

    /// Checks `saved`, which `bytes` encodes. Returns `None` if it is valid, but not quiescent.
    pub(super) fn from_snapshot(
        (saved, bytes): (&snapshot::Transport, &[u8]),
        key: ConnectionKey,
        now: Instant,
        config: &ServerConfig,
    ) -> Result<Option<Box<Self>>, InvalidField> {
        if !saved
            .keys
            .as_ref()
            .is_some_and(OneRttKeys::is_quiescent_snapshot)
        {
            return Ok(None);
        }
        let limits = (config.recovery, config.streams);
        let connection = restore_without_keys(saved, key, now, &limits)?;
        Ok(connection.is_quiescent().then(|| {
            Box::new(Self {
                summary: connection.build_summary(),
                key,
                bytes: bytes.to_vec().into(),
                base: now,
                age: Duration::ZERO,
                limits,
                session_resets: None,
                local_state: None,
            })
        }))
    }

    /// Starts a connection from [`Self::from_snapshot`] at `now`, which is `age` after its encoding.
    pub(super) fn activate(&mut self, now: Instant, age: Duration) {
        let summary = &mut self.summary;
        if summary.next_timeout != Instant::NEVER {
            summary.next_timeout = now + (summary.next_timeout - self.base).saturating_sub(age);
        }
        summary.last_received_at = summary.last_received_at + (now - self.base) - age;
        (summary.is_rotating, summary.is_rotation_due) = (true, true);
        (self.base, self.age) = (now, age);
    }

    /// The connection as it would be if it had never been encoded.
    #[cold]
    pub(super) fn restore(&self) -> Box<Connection> {
        let mut connection = self
            .restore_snapshot()
            .expect("the same bytes were restored with the same limits");
        match self.local_state.as_deref() {
            Some(state) => {
                connection.recovery.restore_local_state(&state.recovery);
                (connection.keys.iter_mut()).for_each(|it| it.restore_local_state(state.keys));
                (connection.control.local_ids).restore_values(&state.local_ids);
            }
            None => {
                connection = connection.restart(self.base, self.base, self.age);
                connection.rotate_connection_ids();
                if !self.summary.is_rotation_due {
                    connection.defer_id_rotation();
                }
            }
        }
        connection.are_reset_tokens_changed = self.summary.are_reset_tokens_changed;
        if let Some(resets) = self.session_resets {
            connection.streams.ignore_session_resets(resets);
        }
        connection
    }

    fn restore_snapshot(&self) -> Result<Box<Connection>, InvalidField> {
        let saved = decode_transport(&self.bytes)?;
        let mut connection = restore_without_keys(&saved, self.key, self.base, &self.limits)?;
        let keys = require_present(&saved.keys, "keys")?;
        OneRttKeys::restore_into(&mut connection.keys, keys, None, self.base)?;
        Ok(connection)
    }

    /// The transport section of a snapshot that is taken at `frozen_at`.
    pub(super) fn to_snapshot(&self, frozen_at: Instant) -> snapshot::CompactTransport {
        snapshot::CompactTransport {
            transport: Some(snapshot::Secret::new(&self.bytes)),
            age_micros: (frozen_at - self.base).saturating_add(self.age).as_micros() as u64,
        }
    }

    pub(super) fn is_arrival(&self) -> bool {
        self.local_state.is_none()
    }

    /// Whether the client has acknowledged a packet of this owner.
    pub(super) fn is_confirmed(&self) -> bool {
        (self.local_state.as_ref()).is_some_and(|state| state.client_response.is_confirmed)
    }

    /// See [`Connection::get_client_response`]. It is known only if the connection has run here.
    pub(super) fn get_client_response(&self, now: Instant) -> Option<ClientResponse> {
        let state = self.local_state.as_ref()?;
        Some((state.recovery).advance_client_response(state.client_response, self.base, now))
    }

    pub(super) fn prefetch_allocations(&self) {
        prefetch_value(&**self.bytes);
        self.local_state.iter().for_each(|it| prefetch_value(&**it));
    }
}

pub(super) fn decode_transport(bytes: &[u8]) -> Result<snapshot::Transport, InvalidField> {
    snapshot::Transport::decode_compact(bytes).ok_or_else(|| {
        let value = format_args!("malformed");
        InvalidField::new("compact_transport.transport", value, "a Transport message")
    })
}

/// Makes every check of a restore, and derives no key.
fn restore_without_keys(
    saved: &snapshot::Transport,
    key: ConnectionKey,
    base: Instant,
    (recovery, streams): &(RecoveryConfig, StreamConfig),
) -> Result<Box<Connection>, InvalidField> {
    OneRttKeys::check_snapshot(require_present(&saved.keys, "keys")?)?;
    let (copy, buffers) = (&mut StreamCopy::default(), &mut BufferPool::default());
    Connection::restore_sections(saved, copy, (key, base), (recovery, streams), buffers)
}
