//! One connection: its state, grouped by concern, and its timers.

mod ack_frequency;
mod application;
mod close;
mod compact;
mod confirmation;
mod control;
mod final_flight;
mod handoff;
mod handshake;
mod handshake_acks;
mod handshake_handoff;
mod idle;
mod lazy;
mod local_ids;
mod migration;
mod path;
mod paths;
mod precopy;
mod probes;
mod qlog;
mod receive;
mod remote_ids;
mod replication;
mod reset_tokens;
mod retention;
mod send_limits;
mod session;
mod takeover;
mod transmit;
mod transmit_handshake;

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_types::{ConnectionId, ConnectionKey, Instant, ResetToken};

use self::ack_frequency::AckFrequency;
pub use self::application::Event;
pub use self::close::CloseReason;
use self::close::Closing;
use self::control::{Control, kind};
pub use self::handoff::{Frozen, Prepared};
use self::handshake::Handshake;
use self::idle::IdleTimer;
pub use self::lazy::LazyConnection;
use self::paths::Paths;
pub use self::probes::PendingProbe;
use self::qlog::Qlog;
pub use self::qlog::format_qlog_header;
pub(crate) use self::receive::{Arrival, DecryptedPacket};
pub use self::replication::{LoggedState, ReplayedTransport};
pub use self::transmit::Transmit;
use crate::buffer::BufferPool;
use crate::context::Context;
use crate::crypto::{LongHeaderKeys, OneRttKeys};
use crate::datagrams::{Datagrams, FrameLimits};
use crate::parameters::HandshakeIds;
use crate::prefetch::prefetch_prefix;
use crate::recovery::{Outcome, Recovery, SentFrame, Space};
use crate::streams::Streams;

/// The server side of a QUIC connection.
///
/// After each input (a datagram, a timeout or an application call), the owner calls
/// [`poll_event`](Self::poll_event) and [`poll_transmit`](Self::poll_transmit) until they return
/// `None`, and then reads [`next_timeout`](Self::next_timeout).
// The fields that each packet needs come first, so that they share cache lines.
#[repr(C)]
pub struct Connection {
    phase: Phase,
    is_established_event_pending: bool,
    /// Set whenever `control` or `paths` may have a frame to send, so that other packets need not
    /// read them.
    has_control_work: bool,
    are_reset_tokens_changed: bool,
    /// Since [`Self::capture_base`]: whether `control`, `paths` or the ACK policy may have changed,
    /// and whether a packet has failed authentication.
    has_control_change: bool,
    has_authentication_failure: bool,
    /// Whether `control` has a takeover, so that other connections' packets need not read it.
    has_takeover: bool,
    /// Present until the handshake is confirmed.
    handshake: Option<Box<Handshake>>,
    /// Present in every phase after [`Phase::Established`].
    closing: Option<Box<Closing>>,
    qlog: Option<Box<Qlog>>,
    idle: IdleTimer,
    paths: Paths,
    /// Present once the handshake is confirmed.
    keys: Option<OneRttKeys>,
    recovery: Recovery,
    /// Present if the server may ask the client for fewer ACKs.
    ack_frequency: Option<AckFrequency>,
    streams: Streams,
    datagrams: Datagrams,
    /// Few packets need it.
    control: Box<Control>,
}

// The allocator's next size class is 2,048 bytes.
const _: () = assert!(size_of::<Connection>() <= 1792);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Handshaking,
    Established,
    /// The server has closed the connection, and answers packets with CONNECTION_CLOSE.
    Closing,
    /// The client has closed the connection, and the server sends nothing more.
    Draining,
    Drained,
}

impl Connection {
    pub(crate) fn new(
        context: &mut Context,
        key: ConnectionKey,
        ids: HandshakeIds,
        reset_token: ResetToken,
        initial_keys: LongHeaderKeys,
        address: SocketAddr,
        is_address_validated: bool,
    ) -> Box<Self> {
        let control = Box::new(Control::new(key, ids.server, reset_token, ids.client));
        Box::new(Self {
            phase: Phase::Handshaking,
            is_established_event_pending: false,
            has_control_work: false,
            are_reset_tokens_changed: false,
            has_control_change: false,
            has_authentication_failure: false,
            has_takeover: false,
            closing: None,
            qlog: None,
            idle: IdleTimer::new(context.config.idle_timeout),
            paths: Paths::new(address, &ids, is_address_validated),
            handshake: Some(Handshake::new(context, ids, &reset_token, initial_keys)),
            keys: None,
            recovery: Recovery::new(context.now, &context.config.recovery, context.random),
            ack_frequency: None,
            streams: Streams::new(&context.config.streams),
            datagrams: Datagrams::default().with_frame_limits(FrameLimits {
                local: context.config.max_datagram_frame_size,
                peer: 0,
            }),
            control,
        })
    }

    /// The key that identifies the connection within its site.
    pub fn key(&self) -> ConnectionKey {
        self.control.key
    }

    /// The negotiated idle timeout.
    pub fn idle_timeout(&self) -> Duration {
        self.idle.timeout()
    }

    /// The destination ID of the client's Initial packets, until the handshake is confirmed.
    pub fn initial_destination_id(&self) -> Option<ConnectionId> {
        self.handshake
            .as_ref()
            .map(|handshake| handshake.ids.initial_destination)
    }

    /// Whether the handshake is neither confirmed nor closed.
    #[inline]
    pub fn is_handshaking(&self) -> bool {
        self.phase == Phase::Handshaking
    }

    /// Whether the handshake is confirmed and the connection is not closed.
    #[inline]
    pub fn is_established(&self) -> bool {
        self.phase == Phase::Established
    }

    /// Whether either side has closed the connection, or it has timed out.
    #[inline]
    pub fn is_closed(&self) -> bool {
        self.phase > Phase::Established
    }

    /// Whether the connection has ended and its state can be released.
    #[inline]
    pub fn is_drained(&self) -> bool {
        self.phase == Phase::Drained
    }

    /// Updates the keys as soon as RFC 9001 permits it. Does nothing during the handshake.
    pub fn request_key_update(&mut self) {
        if let Some(keys) = &mut self.keys {
            keys.request_update();
            self.idle.request_ping();
        }
    }

    /// Replaces all of the server's connection IDs, once any earlier rotation is complete.
    pub fn rotate_connection_ids(&mut self) {
        self.control.local_ids.request_rotation();
        self.has_control_work = true;
    }

    /// The QUIC-LB config ID of every ID that the client may still use, if all are known to have one.
    pub fn get_id_config(&self) -> Option<u8> {
        self.control.local_ids.get_common_config_id()
    }

    /// Whether the client may still use an ID from before the latest [`Self::rotate_connection_ids`].
    pub fn is_rotating_connection_ids(&self) -> bool {
        self.control.local_ids.is_rotating()
    }

    /// Starts to load the connection into the CPU cache, without reading it. A caller that knows
    /// its next connection calls this one connection ahead.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_prefix(self, std::mem::offset_of!(Self, control));
    }

    /// Starts to load the allocations that sending a packet needs, and with `is_receiving` also
    /// receiving one. It reads their addresses, so it waits for [`Self::prefetch`].
    #[inline]
    pub fn prefetch_allocations(&self, is_receiving: bool) {
        if let Some(keys) = &self.keys {
            keys.prefetch_write_key();
            if is_receiving {
                keys.prefetch_read_key();
            }
        }
        self.recovery.prefetch();
        self.streams.prefetch();
    }

    /// Starts to load the memory that the application's next writes fill. It waits for
    /// [`Self::prefetch_allocations`].
    #[inline]
    pub fn prefetch_buffers(&self) {
        self.streams.prefetch_buffers();
    }

    /// When [`Self::handle_timeout`] is due, or [`Instant::NEVER`].
    #[inline]
    pub fn next_timeout(&self) -> Instant {
        if let Some(closing) = &self.closing {
            return closing.deadline;
        }
        let phase_deadline = match (&self.keys, &self.handshake) {
            (Some(keys), _) => keys.next_timeout(),
            (None, handshake) => handshake
                .as_ref()
                .map_or(Instant::NEVER, |handshake| handshake.get_deadline()),
        };
        self.recovery
            .next_timeout(self.is_amplification_blocked())
            .min(phase_deadline)
            .min(self.idle.next_timeout())
            .min(self.paths.next_timeout())
    }

    /// Handles the timers that have expired, if any.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        if self.is_closed() {
            return self.handle_close_timeout(now);
        }
        if self
            .handshake
            .as_ref()
            .is_some_and(|handshake| handshake.get_deadline() <= now)
        {
            return self.abandon_handshake(context);
        }
        let worker_silence = now - context.buffers.last_activity_at;
        if self.idle.handle_timeout(now)
            || self
                .idle
                .is_ingress_lost(worker_silence, self.recovery.pto())
        {
            return self.close_after_idle_timeout(now);
        }
        if self.idle.is_ping_due() {
            self.streams.repeat_blocked_frames();
        }
        if let Some(keys) = &mut self.keys {
            keys.handle_timeout(now, &self.recovery, context.config.key_update_interval);
        }
        if self.paths.next_timeout() <= now {
            self.update_paths(now, |paths, recovery| {
                paths.handle_timeout(now, recovery.pto())
            });
        }
        if let Some(silence_micros) = self.idle.get_tested_silence_micros() {
            // The window then has room for PING frames when the liveness test starts.
            self.recovery.limit_long_pto(silence_micros / 3);
        }
        let is_blocked = self.is_amplification_blocked();
        let (recovery, mut senders) = self.split_senders(context.buffers);
        recovery.handle_timeout(now, is_blocked, &mut |space, frame, outcome| {
            senders.report_outcome(space, frame, outcome)
        });
    }

    /// Ends the connection's life on this worker, and returns its buffers to `buffers`.
    pub fn release(mut self: Box<Self>, buffers: &mut BufferPool) {
        self.streams.release(buffers);
        self.datagrams.release(buffers);
        self.control.release(buffers);
        if let Some(handshake) = &mut self.handshake {
            handshake.release(buffers);
        }
    }

    /// The keep-alive interval after a packet in `space`. Without one, the idle timeout would
    /// discard data that waits for credit.
    #[inline]
    fn select_keep_alive_interval(&self, context: &Context, space: Space) -> Option<Duration> {
        (self.handshake.as_ref())
            .and_then(|handshake| handshake.get_keep_alive_interval(space))
            .or(context.config.keep_alive_interval)
            .or_else(|| (self.streams.is_flow_control_blocked()).then(|| self.idle.timeout() / 3))
    }

    #[inline]
    fn split_senders<'a>(
        &'a mut self,
        buffers: &'a mut BufferPool,
    ) -> (&'a mut Recovery, Senders<'a>) {
        let Self {
            recovery,
            ack_frequency,
            streams,
            control,
            has_control_work,
            handshake,
            ..
        } = self;
        (
            recovery,
            Senders {
                ack_frequency,
                streams,
                control,
                has_control_work,
                handshake,
                buffers,
            },
        )
    }
}

/// The parts of a connection that retransmit frames.
struct Senders<'a> {
    ack_frequency: &'a mut Option<AckFrequency>,
    streams: &'a mut Streams,
    control: &'a mut Control,
    has_control_work: &'a mut bool,
    handshake: &'a mut Option<Box<Handshake>>,
    buffers: &'a mut BufferPool,
}

impl Senders<'_> {
    /// Tells the sender of `frame` that it was acknowledged or lost.
    #[inline]
    fn report_outcome(&mut self, space: Space, frame: SentFrame, outcome: Outcome) {
        let SentFrame::Control {
            kind,
            value,
            length,
        } = frame
        else {
            return self.streams.on_frame_outcome(frame, outcome, self.buffers);
        };
        if let (kind::ACK_FREQUENCY, Some(ack_frequency)) = (kind, &mut *self.ack_frequency) {
            ack_frequency.handle_outcome(outcome);
        } else if space == Space::Application {
            self.control
                .handle_outcome(kind, value, length, outcome, self.buffers);
            *self.has_control_work = true;
        } else if let Some(level) = self
            .handshake
            .as_mut()
            .and_then(|handshake| handshake.get_level_mut(space))
        {
            level
                .output
                .handle_outcome(value, length, outcome, self.buffers);
        }
    }
}
