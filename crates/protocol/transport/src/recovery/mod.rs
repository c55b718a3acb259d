//! Acknowledgments, loss recovery and congestion control
//! ([RFC 9002](https://www.rfc-editor.org/rfc/rfc9002)).
//!
//! [`Recovery`] knows packets and references to their frames, never the frames' contents. It
//! reports each frame's [`Outcome`] to a callback, and the frame's owner reacts.

mod acknowledgments;
mod confirmation;
mod congestion;
mod delta;
mod ecn;
mod handoff;
mod handshake;
mod local_state;
mod loss_detection;
mod loss_history;
mod mtu;
mod pacer;
mod received_packets;
mod rtt;
mod sent_frame;
mod sent_packets;
mod statistics;

use std::time::Duration;

use quic_handoff_types::{Ecn, Instant, Random};
use rand::RngExt;

use self::confirmation::Restart;
use self::congestion::{Bbr, Cubic};
pub use self::congestion::{CongestionController, INITIAL_WINDOW};
pub use self::delta::PacketNumbers;
pub(crate) use self::delta::{
    RESERVED_SENT_COUNT, RecoveryFields, complete_snapshot, compute_reserved_received_end,
};
use self::ecn::EcnValidator;
pub use self::local_state::LocalRecoveryState;
use self::loss_detection::LONG_PTO_MICROS;
use self::loss_history::LossHistory;
use self::mtu::{BASE_MTU, MtuDiscovery};
use self::pacer::Pacer;
use self::received_packets::ReceivedPackets;
use self::rtt::RttEstimator;
pub use self::sent_frame::{FrameLog, Outcome, SentFrame};
use self::sent_packets::{ACK_ELICITING, ECT0, IN_FLIGHT, MTU_PROBE, SentPackets};
use self::statistics::PacketCounts;

/// [RFC 9000 §18.2](https://www.rfc-editor.org/rfc/rfc9000#section-18.2).
const MAX_ACK_DELAY_MICROS: u32 = (1 << 14) * 1000;
const MAX_ACK_DELAY_EXPONENT: u8 = 20;
/// The `max_ack_delay` that the server's ACK_FREQUENCY frame requests.
pub const REQUESTED_ACK_DELAY: Duration = Duration::from_millis(100);
/// Initial packet numbers start below this.
pub const INITIAL_NUMBER_RANGE: u64 = 1 << 30;
/// The part of the congestion window that data leaves for a packet with two NEW_CONNECTION_ID frames.
pub const CONTROL_RESERVE: usize = 160;

/// From this many probe timeouts in a row, probes have the base size and no ECN mark.
const BLACK_HOLE_PTO_COUNT: u8 = 2;

/// A packet number space ([RFC 9000 §12.3](https://www.rfc-editor.org/rfc/rfc9000#section-12.3)).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Space {
    /// Initial packets.
    Initial,
    /// Handshake packets.
    Handshake,
    /// 1-RTT packets.
    Application,
}

/// The server's settings for recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveryConfig {
    /// The longest that an ACK is delayed, as advertised in the transport parameters.
    pub max_ack_delay: Duration,
    /// The upper bound of path MTU discovery, as a UDP payload size.
    pub max_udp_payload_size: u16,
    /// Whether packets are marked with ECT(0) on paths that pass validation.
    pub is_ecn_enabled: bool,
    /// The algorithm for new and for restored connections.
    pub congestion_controller: CongestionController,
}

impl Default for RecoveryConfig {
    fn default() -> Self {
        Self {
            max_ack_delay: Duration::from_millis(25),
            max_udp_payload_size: 1452,
            is_ecn_enabled: true,
            congestion_controller: CongestionController::Bbr,
        }
    }
}

/// Describes a packet that was just built.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SentPacketInfo {
    /// The size in bytes, with header and authentication tag.
    pub size: usize,
    /// It has a frame other than ACK, PADDING and CONNECTION_CLOSE.
    pub is_ack_eliciting: bool,
    /// It has PADDING frames, so it counts towards the congestion window in any case.
    pub is_padded: bool,
    /// [`Recovery::write_ack`] wrote a frame into it.
    pub has_ack: bool,
    /// Its size came from [`Recovery::poll_mtu_probe`].
    pub is_mtu_probe: bool,
    /// It goes to another address than the active path's, so its fate says nothing about that path
    /// ([RFC 9000 §9.4](https://www.rfc-editor.org/rfc/rfc9000#section-9.4)).
    pub is_on_standby_path: bool,
}

#[derive(Debug)]
struct PacketSpace {
    sent: SentPackets,
    received: ReceivedPackets,
}

impl PacketSpace {
    fn new_for_handshake(first_number: u64) -> Self {
        Self {
            sent: SentPackets::new(first_number, u64::MAX),
            received: ReceivedPackets::new(Duration::ZERO),
        }
    }
}

/// The packet number spaces of a connection, and the state of its path.
///
/// A discarded space has received nothing and has nothing to send. The methods that build a packet
/// must not be called for it.
#[derive(Debug)]
pub struct Recovery {
    application: PacketSpace,
    /// The Initial and Handshake spaces. Absent once the handshake is confirmed.
    handshake: Option<Box<[Option<PacketSpace>; 2]>>,
    rtt: RttEstimator,
    controller: CongestionController,
    congestion: Cubic,
    model: Option<Box<Bbr>>,
    loss_history: Option<Box<LossHistory>>,
    pacer: Pacer,
    ecn: EcnValidator,
    mtu: MtuDiscovery,
    bytes_in_flight: u64,
    /// `bytes_in_flight` after the latest send: tells whether the window is being used.
    bytes_in_flight_after_send: u64,
    /// Lower 1-RTT packet numbers were sent before a freeze or a migration, and give no sample.
    rtt_sample_floor: u64,
    /// The packet with this number precedes a reduction of the window, which therefore does not
    /// block it ([RFC 9002 §7.3.2](https://www.rfc-editor.org/rfc/rfc9002#section-7.3.2)).
    pre_reduction_number: u64,
    long_pto_micros: u32,
    peer_max_ack_delay_micros: u32,
    peer_ack_delay_exponent: u8,
    is_ack_delay_requested: bool,
    pto_count: u8,
    is_ecn_enabled: bool,
    restart: Restart,
    counts: PacketCounts,
}

impl Recovery {
    /// The state of a new connection.
    pub fn new(now: Instant, config: &RecoveryConfig, random: &mut Random) -> Self {
        // Two nodes can answer one Initial packet with the same keys. A random start keeps them
        // from using the same packet numbers too.
        let first_initial_number = random.random_range(0..INITIAL_NUMBER_RANGE);
        Self {
            application: PacketSpace {
                sent: SentPackets::new(0, random.random_range(64..256)),
                received: ReceivedPackets::new(config.max_ack_delay),
            },
            handshake: Some(Box::new(
                [first_initial_number, 0]
                    .map(|number| Some(PacketSpace::new_for_handshake(number))),
            )),
            rtt: RttEstimator::new(),
            controller: config.congestion_controller,
            congestion: Cubic::new(),
            model: None,
            loss_history: None,
            pacer: Pacer::new(now, INITIAL_WINDOW),
            ecn: EcnValidator::new(config.is_ecn_enabled),
            mtu: MtuDiscovery::new(now, config.max_udp_payload_size, BASE_MTU),
            bytes_in_flight: 0,
            bytes_in_flight_after_send: 0,
            rtt_sample_floor: 0,
            pre_reduction_number: u64::MAX,
            long_pto_micros: LONG_PTO_MICROS,
            peer_max_ack_delay_micros: 25_000,
            peer_ack_delay_exponent: 3,
            is_ack_delay_requested: false,
            pto_count: 0,
            is_ecn_enabled: config.is_ecn_enabled,
            restart: Restart::default(),
            counts: PacketCounts::default(),
        }
    }

    /// Applies the client's transport parameters.
    pub fn set_peer_parameters(
        &mut self,
        max_ack_delay: Duration,
        ack_delay_exponent: u8,
        max_udp_payload_size: u64,
    ) {
        self.peer_max_ack_delay_micros = clamp_ack_delay(max_ack_delay);
        self.peer_ack_delay_exponent = ack_delay_exponent.min(MAX_ACK_DELAY_EXPONENT);
        self.mtu.set_peer_limit(max_udp_payload_size);
    }

    /// Subtracts ACK delays of up to [`REQUESTED_ACK_DELAY`] from later RTT samples.
    pub fn allow_requested_ack_delay(&mut self) {
        self.is_ack_delay_requested = true;
    }

    /// Starts again on a path to another IP address
    /// ([RFC 9000 §9.4](https://www.rfc-editor.org/rfc/rfc9000#section-9.4)).
    pub fn reset_path(&mut self, now: Instant) {
        self.detach_sent_packets();
        self.rtt = RttEstimator::new();
        self.congestion = Cubic::new_for_path(now);
        (self.model, self.loss_history) = (None, None);
        self.pacer = Pacer::new(now, INITIAL_WINDOW);
        self.ecn.restart(self.is_ecn_enabled);
        self.mtu.restart(now);
    }

    /// Keeps the packets that went to the previous address out of congestion control and RTT
    /// estimation ([RFC 9000 §9.4](https://www.rfc-editor.org/rfc/rfc9000#section-9.4)).
    pub fn detach_sent_packets(&mut self) {
        self.application.sent.detach_from_path();
        self.mtu.cancel_probe();
        self.bytes_in_flight = 0;
        self.bytes_in_flight_after_send = 0;
        self.rtt_sample_floor = self.application.sent.next_number;
        self.pto_count = 0;
    }

    /// Starts to load the records that the next ACK or packet touches.
    #[inline]
    pub fn prefetch(&self) {
        self.application.sent.prefetch();
        self.application.received.prefetch();
    }

    /// Whether the congestion window and the pacer allow an ack-eliciting packet now. If the pacer
    /// refuses it, [`Self::next_timeout`] includes the time at which it is allowed.
    ///
    /// A 1-RTT packet must also fit [`Self::get_window_space`], unless it is a probe. Waiting for
    /// the space of a full packet would stall small packets in a small window.
    #[inline]
    pub fn check_send(&mut self, space: Space, now: Instant) -> bool {
        let mtu = self.mtu.current();
        let min_size = match space {
            Space::Application => usize::from(mtu).min(self.congestion_window() / 8),
            _ => mtu.into(),
        };
        let is_allowed = self.has_probe(space)
            || (self.get_window_space() >= min_size
                && !self.application.sent.is_full()
                && self.pacer.check_send(now, mtu, self.get_pacing_rate()));
        if !is_allowed && let Some(model) = &mut self.model {
            model.on_send_refused();
        }
        is_allowed
    }

    /// The bytes that the congestion window has left for data.
    #[inline]
    pub fn get_window_space(&self) -> usize {
        let reserve = match self.handshake {
            Some(_) => 0,
            // Room for the PING frames that test a silent client's liveness.
            None if self.is_backed_off() => BASE_MTU.into(),
            None => CONTROL_RESERVE,
        };
        self.count_unused_window().saturating_sub(reserve)
    }

    /// The bytes that the congestion window has left for new connection IDs and PING frames.
    pub fn get_control_space(&self) -> usize {
        match &self.application.sent {
            sent if sent.is_full() => 0,
            sent if sent.next_number == self.pre_reduction_number => {
                self.count_unused_window().max(CONTROL_RESERVE)
            }
            _ => self.count_unused_window(),
        }
    }

    #[inline]
    fn count_unused_window(&self) -> usize {
        u64::from(self.congestion.window()).saturating_sub(self.bytes_in_flight) as usize
    }

    /// Whether at least half of the congestion window is in flight.
    #[inline]
    pub fn is_window_half_full(&self) -> bool {
        self.count_unused_window() <= self.congestion_window() / 2
    }

    /// Whether a probe timeout requires an ack-eliciting packet in `space`.
    #[inline]
    pub fn has_probe(&self, space: Space) -> bool {
        self.find_space(space)
            .is_some_and(|state| state.sent.probe_count > 0)
    }

    /// The number of the next packet in `space`.
    #[inline]
    pub fn next_packet_number(&self, space: Space) -> u64 {
        self.find_space(space)
            .expect(DISCARDED_SPACE)
            .sent
            .next_number
    }

    /// The largest packet number in `space` that the client has acknowledged.
    #[inline]
    pub fn largest_acked(&self, space: Space) -> Option<u64> {
        self.find_space(space)?.sent.largest_acked
    }

    /// The approximate size in bytes that the sent packets and their frames have in a snapshot.
    pub fn estimate_snapshot_size(&self) -> usize {
        self.application.sent.estimate_snapshot_size()
            + self.application.received.estimate_snapshot_size()
    }

    /// Whether the handshake is confirmed and a packet is in flight.
    #[inline]
    pub fn is_awaiting_ack(&self) -> bool {
        self.bytes_in_flight > 0 && self.handshake.is_none()
    }

    /// Whether no packet is in flight, and none has arrived after `since`.
    pub fn is_idle_since(&self, since: Instant) -> bool {
        self.bytes_in_flight == 0 && self.application.received.largest_received_at <= since
    }

    /// The log for the frames of the packet that is being built.
    #[inline]
    pub fn frames(&mut self, space: Space) -> &mut FrameLog {
        &mut self
            .find_space_mut(space)
            .expect(DISCARDED_SPACE)
            .sent
            .frames
    }

    /// Records the packet with [`Self::next_packet_number`], and advances that number.
    #[inline]
    pub fn on_packet_sent(
        &mut self,
        space: Space,
        now: Instant,
        info: SentPacketInfo,
        random: &mut Random,
    ) {
        let size = info.size.try_into().unwrap_or(u16::MAX);
        let mut flags = if info.is_ack_eliciting {
            ACK_ELICITING
        } else {
            0
        };
        if info.is_ack_eliciting || info.is_padded {
            flags |= IN_FLIGHT;
            self.bytes_in_flight += u64::from(size);
            self.bytes_in_flight_after_send = self.bytes_in_flight;
            self.report_sent_packet(now, size);
            self.pacer.spend_tokens(size);
        }
        if info.is_on_standby_path {
            self.rtt_sample_floor = self.application.sent.next_number + 1;
        } else if self.ecn_codepoint(info.is_ack_eliciting) == Ecn::Ect0 {
            flags |= ECT0;
            self.ecn.on_marked_packet_sent();
        }
        if info.is_mtu_probe {
            flags |= MTU_PROBE;
            self.mtu.on_probe_sent();
        } else if info.is_ack_eliciting {
            self.counts.sent = self.counts.sent.saturating_add(1);
            (self.mtu).on_packet_sent(self.application.sent.next_number, size);
        }
        let state = self.find_space_mut(space).expect(DISCARDED_SPACE);
        let ack_end = if info.has_ack {
            state.received.end_number()
        } else {
            0
        };
        state.sent.push(now, size, flags, ack_end, random);
    }

    /// The ECN codepoint for the next packet. The path may have begun to drop marked packets, so a
    /// packet has a mark only if a probe timeout would follow its loss, and a late probe has none.
    #[inline]
    pub fn ecn_codepoint(&self, is_ack_eliciting: bool) -> Ecn {
        let may_mark =
            (is_ack_eliciting || self.bytes_in_flight > 0) && self.pto_count < BLACK_HOLE_PTO_COUNT;
        match may_mark && self.handshake.is_none() && self.ecn.is_marking() {
            true => Ecn::Ect0,
            false => Ecn::NotEct,
        }
    }

    /// The largest UDP payload that may be sent now.
    #[inline]
    pub fn mtu(&self) -> usize {
        // If the path has stopped carrying large packets, only a small probe gets an ACK.
        match self.pto_count >= BLACK_HOLE_PTO_COUNT && self.application.sent.probe_count > 0 {
            true => BASE_MTU.into(),
            false => self.mtu.current().into(),
        }
    }

    /// Like [`Self::mtu`], but only one packet at a time tests a size that an earlier owner has found.
    /// The ACKs of the smaller ones then show its loss.
    #[inline]
    pub fn get_max_packet_size(&self) -> usize {
        let limit = (self.mtu).get_trial_limit(self.application.sent.largest_acked);
        self.mtu().min(limit.into())
    }

    /// Notes a DATAGRAM frame that needs a packet of `packet_size`.
    #[inline]
    pub fn record_datagram_need(&mut self, packet_size: usize) {
        self.mtu.record_datagram_need(packet_size);
    }

    /// Whether the path MTU allows a packet of `size`, but only an earlier owner has tested that.
    #[inline]
    pub fn is_size_untested(&self, size: usize) -> bool {
        !self.mtu.is_trusted(size) && size <= self.mtu()
    }

    /// The size of the path MTU probe to send now, if one is due and congestion control allows it.
    #[inline]
    pub fn poll_mtu_probe(&mut self, now: Instant) -> Option<usize> {
        let size = self.mtu.poll_probe(now)?;
        let is_allowed = self.handshake.is_none()
            && self.pto_count == 0
            && self.get_window_space() >= size.into()
            && self.check_send(Space::Application, now);
        is_allowed.then_some(size.into())
    }

    /// The smoothed round-trip time.
    #[inline]
    pub fn rtt(&self) -> Duration {
        Duration::from_micros(self.rtt.smoothed_micros().into())
    }

    /// The probe timeout of 1-RTT packets, without backoff.
    #[inline]
    pub fn pto(&self) -> Duration {
        Duration::from_micros(self.get_pto_micros(Space::Application))
    }

    /// The congestion window in bytes.
    pub fn congestion_window(&self) -> usize {
        self.congestion.window() as usize
    }

    /// How many buffered bytes keep the path busy: one window in flight, and one to follow it. A loss
    /// keeps bytes in the buffer for longer, so BBR's reaction to it does not lower this.
    #[inline]
    pub fn send_budget(&self) -> usize {
        let model_window = (self.model.as_deref()).map_or(0, Bbr::compute_unbounded_window);
        2 * self.congestion_window().max(model_window as usize)
    }

    #[inline]
    fn get_pto_micros(&self, space: Space) -> u64 {
        let max_ack_delay = if space == Space::Application {
            self.peer_max_ack_delay_micros
        } else {
            0
        };
        self.rtt.base_pto_micros() + u64::from(max_ack_delay)
    }

    #[inline]
    fn find_space(&self, space: Space) -> Option<&PacketSpace> {
        match space {
            Space::Application => Some(&self.application),
            _ => self.handshake.as_ref()?[space as usize].as_ref(),
        }
    }

    #[inline]
    fn find_space_mut(&mut self, space: Space) -> Option<&mut PacketSpace> {
        select_space(&mut self.application, &mut self.handshake, space)
    }

    fn iter_spaces(&self) -> impl Iterator<Item = (Space, &PacketSpace)> {
        [Space::Initial, Space::Handshake, Space::Application]
            .into_iter()
            .filter_map(|space| Some((space, self.find_space(space)?)))
    }
}

const DISCARDED_SPACE: &str = "no packet is built in a discarded packet number space";

/// Borrows one space without borrowing the rest of [`Recovery`].
#[inline]
fn select_space<'a>(
    application: &'a mut PacketSpace,
    handshake: &'a mut Option<Box<[Option<PacketSpace>; 2]>>,
    space: Space,
) -> Option<&'a mut PacketSpace> {
    match space {
        Space::Application => Some(application),
        _ => handshake.as_mut()?[space as usize].as_mut(),
    }
}

fn clamp_ack_delay(delay: Duration) -> u32 {
    delay.as_micros().min(MAX_ACK_DELAY_MICROS.into()) as u32
}

/// The microseconds from `event` to `now`, or 0 if `event` is later.
#[inline]
fn measure_age(event: Instant, now: Instant) -> u64 {
    now.as_micros().saturating_sub(event.as_micros())
}

fn subtract_age(base: Instant, age_micros: u64) -> Instant {
    Instant::from_micros(base.as_micros().saturating_sub(age_micros))
}
