//! A client without I/O: one quinn-proto connection, its schedule, its verifier and its
//! emulated link. Time and the seed are arguments, so a simulation can replay it.

mod datagrams;
mod link;
mod quic;
mod recorder;
mod records;
mod rooms;
mod schedule;
mod session;
mod streams;
mod summary;
mod traffic;

use std::time::Duration;

use bytes::Bytes;
use quic_handoff_history::{ClientRecord, Outcome as Cause};
use quic_handoff_types::Instant;
use quinn_proto::{ConnectionError, ConnectionId, Event, VarInt};
use rand::{RngExt, SeedableRng};

use crate::{ClientProfile, Connector};
use link::Link;
use quic::Quic;
pub use quic::read_client_id;
use recorder::{Recorder, Violation};
use schedule::Schedule;
pub use summary::{ClientSummary, Counters, Outcome, RoomMembership, Sample};
use traffic::AnyTraffic;

type FastRandom = rand::rngs::Xoshiro256PlusPlus;

/// A client that has not received all its replies this long after [`Client::finish`] is lost.
pub const FINISH_TIMEOUT: Duration = Duration::from_secs(30);

/// The identity of a client, and what it records.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClientOptions {
    /// The value that [`read_client_id`] returns for this client's datagrams.
    pub client_id: u32,
    /// How many earlier connections had this `client_id`.
    pub generation: u32,
    /// With `client_id` and `generation`, determines every random choice outside TLS.
    pub seed: u64,
    /// Varies the first destination connection ID. A node ignores one that an earlier handshake
    /// used, so only a simulation may derive it from `seed` alone.
    pub initial_id_salt: u128,
    /// Whether [`Client::drain_history`] returns records.
    pub records_history: bool,
    /// What to add to the client's clock to get the time of a history record.
    pub history_clock_offset_us: u64,
    /// Whether [`Client::drain_samples`] returns the delay of each message.
    pub records_samples: bool,
    /// When the message schedule starts, if not at the end of the handshake.
    pub schedule_start: Option<Instant>,
    /// Whether traffic starts only when HANDSHAKE_DONE has arrived.
    pub waits_for_handshake_done: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Handshaking { is_finish_requested: bool },
    Running,
    Finishing,
    Ended,
}

/// One connection of a workload.
///
/// After any call that changes it, call [`Client::poll_transmit`] until that returns `None`.
/// [`Client::handle_datagram`] is the exception: it only changes [`Client::next_timeout`].
pub struct Client {
    link: Link,
    /// The earliest deadline outside `link`, as of the last `poll_transmit`.
    deadline: Instant,
    phase: Phase,
    recorder: Recorder,
    session: AnyTraffic,
    random: FastRandom,
    key_update_schedule: Schedule,
    rebind_schedule: Schedule,
    /// The end of the lifetime, and after that the end of [`FINISH_TIMEOUT`].
    phase_deadline: Instant,
    schedule_start: Option<Instant>,
    waits_for_handshake_done: bool,
    abandons_handshake: bool,
    quic: Quic,
}

impl Client {
    /// Starts the handshake.
    pub fn connect(
        connector: &Connector,
        profile: ClientProfile,
        options: ClientOptions,
        now: Instant,
    ) -> Self {
        let connection_number = u64::from(options.generation) << 32 | u64::from(options.client_id);
        let base_seed: u64 = FastRandom::seed_from_u64(options.seed).random();
        let mut random = FastRandom::seed_from_u64(base_seed ^ connection_number);
        let id_bits = u128::from_le_bytes(random.random()) ^ options.initial_id_salt;
        let initial_destination_id = ConnectionId::new(&id_bits.to_le_bytes());
        let mut recorder = Recorder::default();
        recorder.now = now;
        let is_impaired = profile.is_impaired || profile.class.read_interval.is_some();
        recorder.summary.is_impaired = is_impaired;
        recorder.samples = options.records_samples.then(Vec::new);
        recorder.history = options.records_history.then(Vec::new);
        recorder.history_clock_offset_us = options.history_clock_offset_us;
        recorder.connection_number = connection_number;
        recorder.append_history(|connection, time_us| ClientRecord::Opened {
            connection,
            time_us,
            initial_destination_id: &initial_destination_id,
            is_impaired: is_impaired || profile.class.downlink_mbit_s.is_some(),
        });
        let settings = &connector.settings;
        let impairment = profile
            .class
            .impairment
            .as_ref()
            .filter(|_| profile.is_impaired);
        let rebind_interval = impairment.and_then(|it| it.rebind_interval);
        let seed = random.random();
        Self {
            link: Link::new(&profile, now, FastRandom::from_rng(&mut random)),
            deadline: now,
            phase: Phase::Handshaking {
                is_finish_requested: false,
            },
            recorder,
            session: AnyTraffic::new(
                profile,
                connector.settings.webtransport,
                FastRandom::from_rng(&mut random),
            ),
            key_update_schedule: Schedule::periodic(now, settings.key_update_interval, &mut random),
            rebind_schedule: Schedule::periodic(now, rebind_interval, &mut random),
            phase_deadline: Schedule::poisson(now, settings.mean_lifetime, &mut random)
                .next_deadline(),
            schedule_start: options.schedule_start,
            waits_for_handshake_done: options.waits_for_handshake_done,
            quic: Quic::connect(
                connector,
                options.client_id,
                initial_destination_id,
                now,
                seed,
            ),
            abandons_handshake: settings.abandoned_handshakes > 0.0
                && random.random_bool(settings.abandoned_handshakes),
            random,
        }
    }

    /// Passes a datagram that arrived at the address of `path` to the emulated link.
    pub fn handle_datagram(&mut self, now: Instant, path: u32, datagram: &[u8]) {
        self.recorder.summary.counters.packets_received += 1;
        let defers_loss = || self.session.is_overtaken_reply_expected(now);
        if !self.link.enqueue_packet(now, path, datagram, defers_loss) {
            self.session.record_injected_drop();
        }
    }

    /// When to call [`Client::handle_timeout`].
    pub fn next_timeout(&self) -> Instant {
        match self.phase {
            Phase::Ended => Instant::NEVER,
            _ => self.deadline.min(self.link.next_deadline()),
        }
    }

    /// Processes the datagrams that the link delivers by `now`, and sends the due messages.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.recorder.now = now;
        if self.phase != Phase::Ended
            && let Err(violation) = self.process_due_work(now)
        {
            self.end_connection(Cause::Corrupted, violation);
        }
    }

    fn process_due_work(&mut self, now: Instant) -> Result<(), Violation> {
        while let Some(packet) = self.link.pop_due(now) {
            self.recorder.injected_delay = packet.injected_delay;
            self.quic.handle_datagram(now, packet.bytes);
            self.process_events()?;
        }
        if self.deadline <= now && self.phase != Phase::Ended {
            self.quic.handle_timeout(now);
            self.process_events()?;
        }
        if self.phase == Phase::Running {
            self.run_schedules(now)?;
        }
        if self.phase == Phase::Finishing {
            (self.session).send_due_messages(&mut self.quic.connection, &mut self.recorder)?;
            match self.session.find_unfinished_work(now) {
                None => self.end_connection(Cause::Completed, String::new()),
                Some(work) if now >= self.phase_deadline => self.end_connection(
                    Cause::Unanswered,
                    format!("still waiting for {work} after {FINISH_TIMEOUT:?}"),
                ),
                Some(_) => {}
            }
        }
        Ok(())
    }

    fn process_events(&mut self) -> Result<(), Violation> {
        while let Some(event) = self.quic.connection.poll() {
            let (connection, recorder) = (&mut self.quic.connection, &mut self.recorder);
            match event {
                Event::ConnectionLost { reason } => self.handle_connection_error(&reason),
                // A closed connection refuses writes, and its `ConnectionLost` event follows.
                _ if connection.is_closed() => {}
                Event::Connected if self.waits_for_handshake_done => {}
                Event::Connected => self.start_traffic()?,
                Event::Stream(event) => {
                    self.session
                        .handle_stream_event(event, connection, recorder)?;
                }
                Event::DatagramReceived => {
                    while let Some(reply) = connection.datagrams().recv() {
                        self.session.verify_datagram(&reply, recorder)?;
                    }
                }
                Event::HandshakeDataReady | Event::DatagramsUnblocked => {}
            }
        }
        let connection = &self.quic.connection;
        if self.waits_for_handshake_done
            && matches!(self.phase, Phase::Handshaking { .. })
            && !connection.is_closed()
            && connection.stats().frame_rx.handshake_done > 0
        {
            self.start_traffic()?;
        }
        Ok(())
    }

    fn start_traffic(&mut self) -> Result<(), Violation> {
        let start = self.schedule_start.unwrap_or(self.recorder.now);
        (self.session).start_traffic(&mut self.quic.connection, &mut self.recorder, start)?;
        let previous_phase = std::mem::replace(&mut self.phase, Phase::Running);
        if let Phase::Handshaking {
            is_finish_requested: true,
        } = previous_phase
        {
            self.finish(self.recorder.now);
        }
        Ok(())
    }

    fn handle_connection_error(&mut self, error: &ConnectionError) {
        let cause = match error {
            ConnectionError::TimedOut => Cause::TimedOut,
            ConnectionError::Reset => Cause::Reset,
            ConnectionError::ConnectionClosed(_) | ConnectionError::ApplicationClosed(_) => {
                Cause::ClosedByServer
            }
            _ => Cause::TransportError,
        };
        self.end_connection(cause, error.to_string());
    }

    fn run_schedules(&mut self, now: Instant) -> Result<(), Violation> {
        self.session
            .send_due_messages(&mut self.quic.connection, &mut self.recorder)?;
        while self
            .key_update_schedule
            .pop_due(now, &mut self.random)
            .is_some()
        {
            self.update_keys();
        }
        while self
            .rebind_schedule
            .pop_due(now, &mut self.random)
            .is_some()
        {
            self.rebind();
        }
        if self.session.is_overloaded(&self.recorder) {
            self.end_connection(
                Cause::Unanswered,
                "too many messages without a reply".into(),
            );
        } else if now >= self.phase_deadline {
            self.finish(now);
        }
        Ok(())
    }

    /// Replaces the contents of `buffer` with the next datagram, and returns the path to send it
    /// from. The path starts at 0 and increments at each rebinding.
    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<u32> {
        let quic_now = self.quic.convert_time(now);
        loop {
            buffer.clear();
            if self
                .quic
                .connection
                .poll_transmit(quic_now, 1, buffer)
                .is_none()
            {
                if self.abandons_handshake {
                    self.link.is_blackhole = true;
                    self.abandon(now);
                }
                // After an outage, an ACK can set the probe timer to a past time, which is no lag.
                self.deadline = self.compute_deadline().max(now);
                return None;
            }
            if !self.link.draw_loss(now) {
                self.recorder.summary.counters.packets_sent += 1;
                return Some(self.link.path);
            }
            self.session.record_injected_drop();
        }
    }

    /// Key updates and rebinding need no deadline: they take effect with the next packet.
    fn compute_deadline(&mut self) -> Instant {
        let deadline = self.quic.next_deadline();
        match self.phase {
            Phase::Handshaking { .. } | Phase::Ended => deadline,
            Phase::Running | Phase::Finishing => deadline
                .min(self.session.next_deadline(self.recorder.now))
                .min(self.phase_deadline),
        }
    }

    /// Sets the period whose messages count towards the stall.
    pub fn set_window(&mut self, start: Instant, end: Instant) {
        self.recorder.window = Some((start, end));
    }

    /// Starts or ends total loss in both directions.
    pub fn set_blackhole(&mut self, is_blackhole: bool) {
        self.link.is_blackhole = is_blackhole;
        self.recorder.summary.is_impaired |= is_blackhole;
    }

    /// Moves to a new path without telling QUIC, as a NAT does. The old path drops its packets.
    /// It has no effect before the first response, because a handshake cannot change its path.
    pub fn rebind(&mut self) {
        if self.is_ready() {
            self.link.path += 1;
        }
    }

    /// Starts a key update, unless one is in progress or no response has arrived yet.
    pub fn update_keys(&mut self) {
        if self.is_ready() {
            self.quic.connection.force_key_update();
        }
    }

    /// Stops sending, waits for every reply, and then closes the connection. Injected loss ends,
    /// and so does the injected delay of a bulk transfer.
    pub fn finish(&mut self, now: Instant) {
        match &mut self.phase {
            Phase::Handshaking {
                is_finish_requested,
            } => *is_finish_requested = true,
            Phase::Running => {
                self.phase = Phase::Finishing;
                self.phase_deadline = now + FINISH_TIMEOUT;
                self.recorder.now = now;
                self.link
                    .remove_impairments(self.profile().class.transfer.is_some());
                let (connection, recorder) = (&mut self.quic.connection, &mut self.recorder);
                if let Err(violation) = self.session.finish_traffic(connection, recorder) {
                    self.end_connection(Cause::Corrupted, violation);
                }
            }
            Phase::Finishing | Phase::Ended => {}
        }
    }

    /// Closes the connection without waiting for replies.
    pub fn abandon(&mut self, now: Instant) {
        self.recorder.now = now;
        self.end_connection(Cause::Abandoned, String::new());
    }

    fn end_connection(&mut self, cause: Cause, detail: String) {
        if std::mem::replace(&mut self.phase, Phase::Ended) == Phase::Ended {
            return;
        }
        if cause == Cause::Completed {
            self.session.count_unanswered_datagrams(&mut self.recorder);
        }
        let now = self.quic.convert_time(self.recorder.now);
        self.quic
            .connection
            .close(now, VarInt::from_u32(0), Bytes::new());
        self.recorder
            .append_history(|connection, time_us| ClientRecord::Ended {
                connection,
                time_us,
                outcome: cause,
                detail: &detail,
            });
        self.recorder.summary.outcome = match cause {
            Cause::Completed => Outcome::Completed,
            Cause::Abandoned => Outcome::Abandoned,
            Cause::Corrupted => Outcome::Violation(detail),
            _ if !self.is_ready() => Outcome::ConnectFailed(detail),
            Cause::TransportError => Outcome::Violation(detail),
            _ => Outcome::Lost(detail),
        };
    }

    /// Whether the first echo response has arrived.
    pub fn is_ready(&self) -> bool {
        self.recorder.has_response()
    }

    /// Whether the workload makes this client vanish after its first flight.
    pub fn abandons_handshake(&self) -> bool {
        self.abandons_handshake
    }

    /// Whether the connection has its [`Outcome`].
    pub fn is_done(&self) -> bool {
        self.phase == Phase::Ended
    }

    /// The path that the client currently sends from.
    pub fn path(&self) -> u32 {
        self.link.path
    }

    /// The profile that the client was created with.
    pub fn profile(&self) -> &ClientProfile {
        self.session.profile()
    }

    /// The results so far.
    pub fn summary(&self) -> &ClientSummary {
        &self.recorder.summary
    }

    /// Removes the samples recorded since the last call.
    pub fn drain_samples(&mut self) -> impl Iterator<Item = Sample> {
        self.recorder
            .samples
            .iter_mut()
            .flat_map(|samples| samples.drain(..))
    }

    /// Moves the encoded [`ClientRecord`]s since the last call to the end of `output`.
    pub fn drain_history(&mut self, output: &mut Vec<u8>) {
        if let Some(history) = &mut self.recorder.history {
            output.append(history);
        }
    }
}
