//! Connection termination ([RFC 9000 §10](https://www.rfc-editor.org/rfc/rfc9000#section-10)).

use quic_handoff_types::{Instant, Purpose};

use super::transmit::Contents;
use super::{Connection, DecryptedPacket, Phase, Transmit};
use crate::codec::{MAX_VARINT, Writer};
use crate::context::Context;
use crate::error::{ErrorCode, TransportError};
use crate::frame::Frame;
use crate::packet::MIN_DATAGRAM_SIZE;
use crate::recovery::Space;

/// The longest reason phrase that is sent. Longer ones are truncated.
const MAX_REASON_LENGTH: usize = 400;

/// Why a connection ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// The client's application closed it.
    PeerApplication {
        /// The application's error code.
        error_code: u64,
        /// The reason phrase, which is untrusted text.
        reason: String,
    },
    /// The client's transport closed it.
    PeerTransport {
        /// The transport error code.
        code: ErrorCode,
        /// The reason phrase, which is untrusted text.
        reason: String,
    },
    /// [`Connection::close`] was called, or [`Connection::abort`] with `NO_ERROR`.
    Application,
    /// The server detected an error, or [`Connection::abort`] was called with one.
    Transport(TransportError),
    /// Nothing arrived within the idle timeout.
    IdleTimeout,
    /// The handshake did not complete within the handshake timeout.
    HandshakeTimeout,
    /// The client sent a stateless reset.
    StatelessReset,
}

#[derive(Default)]
pub(super) struct Closing {
    /// When the connection is drained.
    pub(super) deadline: Instant,
    /// Present until [`Connection::poll_event`] has reported it.
    pub(super) unreported_reason: Option<CloseReason>,
    /// Present once [`Connection::retain_input`] has been called.
    pub(super) retained_reason: Option<CloseReason>,
    pub(super) is_closed_by_server: bool,
    frame: CloseFrame,
    pub(super) is_frame_due: bool,
    received_count: u64,
    /// Whether `deadline` has been postponed for a frame that was due.
    is_extended: bool,
}

impl Closing {
    /// The state of a drained connection that has yet to report `reason`.
    pub(super) fn restore(reason: CloseReason) -> Self {
        Self {
            deadline: Instant::NEVER,
            unreported_reason: Some(reason),
            ..Self::default()
        }
    }
}

#[derive(Clone, Default)]
struct CloseFrame {
    error_code: u64,
    /// `None` if the application closed the connection.
    frame_type: Option<u64>,
    reason: String,
}

impl CloseFrame {
    fn new(error_code: u64, frame_type: Option<u64>, reason: &str) -> Self {
        Self {
            error_code: error_code.min(MAX_VARINT),
            frame_type,
            reason: reason[..reason.floor_char_boundary(MAX_REASON_LENGTH)].to_owned(),
        }
    }

    /// Writes the frame, without its reason phrase if that does not fit.
    fn write(&self, space: Space, writer: &mut Writer) -> bool {
        let error_code = self.error_code;
        [self.reason.as_bytes(), &[]].into_iter().any(|reason| {
            let frame = match self.frame_type {
                Some(frame_type) => Frame::TransportClose {
                    error_code,
                    frame_type,
                    reason,
                },
                None if space == Space::Application => {
                    Frame::ApplicationClose { error_code, reason }
                }
                // https://www.rfc-editor.org/rfc/rfc9000#section-10.2.3
                None => Frame::TransportClose {
                    error_code: ErrorCode::APPLICATION_ERROR.0,
                    frame_type: 0,
                    reason: &[],
                },
            };
            frame.write(writer)
        })
    }
}

impl Connection {
    /// Closes the connection for the application. `error_code` is capped at 2^62 - 1, and `reason`
    /// at 400 bytes. Data that the client has not received is discarded.
    pub fn close(&mut self, now: Instant, error_code: u64, reason: &str) {
        self.enter_closed_phase(
            now,
            Phase::Closing,
            CloseReason::Application,
            Some(CloseFrame::new(error_code, None, reason)),
        );
    }

    /// Closes the connection with a transport error.
    #[cold]
    pub fn abort(&mut self, now: Instant, error: TransportError) {
        let frame = CloseFrame::new(error.code.0, Some(error.frame_type), &error.reason);
        let reason = match error.code == ErrorCode::NO_ERROR {
            true => CloseReason::Application,
            false => CloseReason::Transport(error),
        };
        self.enter_closed_phase(now, Phase::Closing, reason, Some(frame));
    }

    /// Follows the client's close. One CONNECTION_CLOSE in reply lets it stop repeating its own
    /// ([RFC 9000 §10.2.2](https://www.rfc-editor.org/rfc/rfc9000#section-10.2.2)).
    #[cold]
    pub(super) fn start_draining(&mut self, now: Instant, reason: CloseReason, should_reply: bool) {
        self.stop_closing();
        let frame = should_reply.then(|| CloseFrame::new(ErrorCode::NO_ERROR.0, Some(0), ""));
        self.enter_closed_phase(now, Phase::Draining, reason, frame);
    }

    /// Unacknowledged packets may have reached the client and restarted its idle timer. It then gets
    /// a CONNECTION_CLOSE frame, or it would wait for another timeout.
    #[cold]
    pub(super) fn close_after_idle_timeout(&mut self, now: Instant) {
        let frame = (self.recovery.is_awaiting_ack())
            .then(|| CloseFrame::new(ErrorCode::NO_VIABLE_PATH.0, Some(0), "idle timeout"));
        self.enter_closed_phase(now, Phase::Drained, CloseReason::IdleTimeout, frame);
    }

    /// Ends a handshake at its deadline. A client with Handshake keys may know the longer idle
    /// timeout, so it gets a CONNECTION_CLOSE frame
    /// ([RFC 9000 §10.1](https://www.rfc-editor.org/rfc/rfc9000#section-10.1)). Any other client
    /// gets none, because its next Initial packet can still start a handshake.
    #[cold]
    pub(super) fn abandon_handshake(&mut self, context: &mut Context) {
        let frame = self.handshake.as_mut().and_then(|handshake| {
            handshake.discard_initial_level(context.buffers);
            handshake.get_level_mut(Space::Handshake)?;
            let error_code = ErrorCode::CONNECTION_REFUSED.0;
            Some(CloseFrame::new(error_code, Some(0), "handshake timed out"))
        });
        let reason = CloseReason::HandshakeTimeout;
        self.enter_closed_phase(context.now, Phase::Drained, reason, frame);
    }

    /// Does nothing if the connection is already closed: the first reason stands.
    fn enter_closed_phase(
        &mut self,
        now: Instant,
        phase: Phase,
        reason: CloseReason,
        frame: Option<CloseFrame>,
    ) {
        if self.is_closed() {
            return;
        }
        if let Some(qlog) = &mut self.qlog {
            qlog.record_close(now, &reason);
        }
        self.phase = phase;
        self.closing = Some(Box::new(Closing {
            deadline: if phase == Phase::Drained {
                Instant::NEVER
            } else {
                now + self.recovery.pto() * 3
            },
            unreported_reason: Some(reason),
            retained_reason: None,
            is_closed_by_server: phase == Phase::Closing,
            is_frame_due: frame.is_some(),
            frame: frame.unwrap_or_default(),
            received_count: 0,
            is_extended: false,
        }));
    }

    /// Whether no more packets may be processed
    /// ([RFC 9001 §6.6](https://www.rfc-editor.org/rfc/rfc9001#section-6.6)).
    #[inline]
    pub(super) fn has_reached_aead_limit(&self) -> bool {
        self.closing.as_ref().is_some_and(|closing| {
            closing.frame.frame_type.is_some()
                && closing.frame.error_code == ErrorCode::AEAD_LIMIT_REACHED.0
        })
    }

    /// Whether the server has closed the connection for a transport error of the client.
    pub(super) fn has_client_error(&self) -> bool {
        self.closing.as_ref().is_some_and(|closing| {
            closing.frame.frame_type.is_some()
                && ![ErrorCode::NO_ERROR.0, ErrorCode::INTERNAL_ERROR.0]
                    .contains(&closing.frame.error_code)
        })
    }

    /// Moves from the closing phase to the draining phase, with the same deadline.
    fn stop_closing(&mut self) {
        if let Some(closing) = &mut self.closing {
            closing.is_frame_due = false;
            self.phase = self.phase.max(Phase::Draining);
        }
    }

    /// Repeats CONNECTION_CLOSE for exponentially fewer of the client's packets
    /// ([RFC 9000 §10.2.1](https://www.rfc-editor.org/rfc/rfc9000#section-10.2.1)).
    #[cold]
    pub(super) fn handle_packet_while_closing(&mut self, packet: &DecryptedPacket) {
        if packet.iter_frames().any(|frame| {
            matches!(
                frame,
                Frame::TransportClose { .. } | Frame::ApplicationClose { .. }
            )
        }) {
            self.stop_closing();
        } else if let Some(closing) = &mut self.closing {
            closing.received_count += 1;
            closing.is_frame_due |= closing.received_count.is_power_of_two();
        }
    }

    /// The closing period starts again once if a frame is still due, because the caller can be late.
    pub(super) fn handle_close_timeout(&mut self, now: Instant) {
        let may_send = self.phase == Phase::Closing && !self.is_amplification_blocked();
        if let Some(closing) = self
            .closing
            .as_mut()
            .filter(|closing| closing.deadline <= now)
        {
            if may_send && closing.is_frame_due && !closing.is_extended {
                (closing.deadline, closing.is_extended) = (now + self.recovery.pto() * 3, true);
                return;
            }
            closing.deadline = Instant::NEVER;
            closing.is_frame_due = false;
            self.phase = Phase::Drained;
        }
    }

    /// Sends CONNECTION_CLOSE in each space that has keys, with new packet numbers each time.
    #[cold]
    pub(super) fn write_close_datagram(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if self.is_amplification_blocked()
            || self.keys.as_ref().is_some_and(|keys| !keys.can_seal())
        {
            return None;
        }
        let closing = self
            .closing
            .as_mut()
            .filter(|closing| closing.is_frame_due)?;
        closing.is_frame_due = false;
        let frame = closing.frame.clone();
        let datagram = &mut buffer[..self.paths.active.send_allowance().min(MIN_DATAGRAM_SIZE)];
        let mut length = 0;
        for space in [Space::Initial, Space::Handshake, Space::Application] {
            let draft = match space {
                Space::Application => self.begin_short_packet(datagram),
                _ => self.begin_long_packet(space, datagram, length),
            };
            if let Some(mut draft) = draft {
                draft.append(datagram, |writer| frame.write(space, writer));
                draft.pad(datagram, 0);
                length = draft.end();
                self.finish_packet(context, space, &draft, datagram, Contents::default());
            }
        }
        Some(self.prepare_transmit(length, Purpose::Close))
    }
}
