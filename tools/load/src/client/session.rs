//! The probe traffic of one established connection.

use std::collections::VecDeque;
use std::time::Duration;

use quic_handoff_types::Instant;
use quinn_proto::{Connection, Dir, StreamEvent, StreamId};
use rand::RngExt;

use super::FastRandom;
use super::datagrams::DatagramTracker;
use super::recorder::{Recorder, Violation};
use super::schedule::Schedule;
use super::streams::{Request, RequestStream, TickStream};
use super::traffic::Traffic;
use crate::webtransport::{self, DATAGRAM_HEADER, REQUEST_STREAM_HEADER, TICK_STREAM_HEADER};
use crate::workload::{ClientProfile, Streams};

/// A connection with more unanswered requests counts as lost, which bounds its memory.
const MAX_PENDING_REQUESTS: u64 = 100_000;
/// How long a finishing client waits for datagram replies.
const DATAGRAM_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// A finishing client waits for one more record of each subscription that is at least this fast.
const MAX_AWAITED_TICK_PERIOD: Duration = Duration::from_secs(2);

pub(super) struct ProbeSession {
    profile: ClientProfile,
    is_webtransport: bool,
    random: FastRandom,
    echo_schedule: Schedule,
    datagram_schedule: Schedule,
    reset_schedule: Schedule,
    /// Set for a slow reader, which reads its request streams only at these times.
    read_schedule: Option<Schedule>,
    burst_phase: u32,
    /// The open request streams, in ID order. The first `fixed_count` stay open until the end.
    streams: Vec<RequestStream>,
    fixed_count: usize,
    next_fixed_index: usize,
    transfer_stream_id: Option<StreamId>,
    /// Requests that each wait for credit to open a stream.
    blocked_requests: VecDeque<Request>,
    tick_streams: Vec<TickStream>,
    datagrams: DatagramTracker,
    finishing_since: Option<Instant>,
}

impl ProbeSession {
    pub fn new(profile: ClientProfile, is_webtransport: bool, mut random: FastRandom) -> Self {
        Self {
            echo_schedule: Schedule::NEVER,
            datagram_schedule: Schedule::NEVER,
            reset_schedule: Schedule::NEVER,
            read_schedule: None,
            burst_phase: random.random(),
            streams: Vec::new(),
            fixed_count: 0,
            next_fixed_index: 0,
            transfer_stream_id: None,
            blocked_requests: VecDeque::new(),
            tick_streams: Vec::new(),
            datagrams: DatagramTracker::default(),
            finishing_since: None,
            profile,
            is_webtransport,
            random,
        }
    }

    fn compute_tick_period(&self) -> Duration {
        let ticks = self.profile.class.ticks.as_ref();
        let rate_hz = ticks.map_or(0.0, |ticks| ticks.rate_hz * self.profile.rate_scale);
        Duration::from_secs_f64(1.0 / rate_hz.clamp(0.001, 1000.0))
    }

    fn open_stream(&mut self, connection: &mut Connection) -> Option<&mut RequestStream> {
        let id = connection.streams().open(Dir::Bi)?;
        let mut stream = RequestStream::new(id, self.random.random());
        stream.unwritten_header = self.select_header(REQUEST_STREAM_HEADER);
        self.streams.push(stream);
        self.streams.last_mut()
    }

    fn select_header(&self, webtransport_header: &'static [u8]) -> &'static [u8] {
        if self.is_webtransport {
            webtransport_header
        } else {
            &[]
        }
    }

    fn read_request_streams(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        // In reverse, because reading the end of a stream removes it.
        (0..self.streams.len())
            .rev()
            .try_for_each(|index| self.read_stream(self.streams[index].id, connection, recorder))
    }

    fn send_echo(
        &mut self,
        scheduled_at: Instant,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        let echo = self.profile.class.echo.as_ref();
        let echo = echo.expect("only a class with echo requests schedules them");
        let request = Request {
            scheduled_at: Some(scheduled_at),
            payload_length: echo.request_bytes.draw_value(&mut self.random),
            response_length: echo.response_bytes.draw_value(&mut self.random),
        };
        recorder.summary.counters.messages_sent += 1;
        if let Streams::PerMessage = echo.streams {
            self.blocked_requests.push_back(request);
            return self.send_blocked_requests(connection, recorder);
        }
        let stream = &mut self.streams[self.next_fixed_index];
        self.next_fixed_index = (self.next_fixed_index + 1) % self.fixed_count;
        stream.enqueue_request(request);
        stream.write_requests(connection, recorder)
    }

    fn send_blocked_requests(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        while let Some(&request) = self.blocked_requests.front()
            && let Some(stream) = self.open_stream(connection)
        {
            stream.enqueue_request(request);
            stream.enqueue_fin();
            stream.write_requests(connection, recorder)?;
            self.blocked_requests.pop_front();
        }
        Ok(())
    }

    /// Sends the next closed-loop request once the previous one is answered.
    fn continue_transfer(
        &mut self,
        index: usize,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        let stream = &mut self.streams[index];
        if self.transfer_stream_id == Some(stream.id)
            && stream.count_pending_requests() == 0
            && let Some(transfer) = &self.profile.class.transfer
        {
            stream.enqueue_request(Request {
                scheduled_at: None,
                payload_length: transfer.request_bytes.draw_value(&mut self.random),
                response_length: transfer.response_bytes.draw_value(&mut self.random),
            });
            recorder.summary.counters.messages_sent += 1;
            stream.write_requests(connection, recorder)?;
        }
        Ok(())
    }

    fn find_stream(&self, id: StreamId) -> Option<usize> {
        self.streams.binary_search_by_key(&id, |it| it.id).ok()
    }

    fn read_stream(
        &mut self,
        id: StreamId,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        let add_context = |violation| format!("stream {}: {violation}", u64::from(id));
        if let Some(stream) = self.tick_streams.iter_mut().find(|it| it.id == id) {
            return stream.read_ticks(connection, recorder).map_err(add_context);
        }
        let Some(index) = self.find_stream(id) else {
            return Ok(());
        };
        let has_ended = self.streams[index].read_responses(connection, recorder);
        if has_ended.map_err(add_context)? {
            self.streams.remove(index);
            return Ok(());
        }
        self.continue_transfer(index, connection, recorder)
    }
}

impl Traffic for ProbeSession {
    fn profile(&self) -> &ClientProfile {
        &self.profile
    }

    fn start_traffic(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
        start: Instant,
    ) -> Result<(), Violation> {
        if self.is_webtransport {
            webtransport::request_session(connection)
                .ok_or("the server gives no credit for a WebTransport session")?;
        }
        let class = self.profile.class.clone();
        self.fixed_count = match class.echo.as_ref().map(|echo| echo.streams) {
            Some(Streams::Fixed(count)) => count as usize,
            _ => 1,
        };
        for index in 0..self.fixed_count + usize::from(class.transfer.is_some()) {
            if self.open_stream(connection).is_none() {
                return Err(format!("the server allows only {index} concurrent streams"));
            }
        }
        let interval_us = self.compute_tick_period().as_micros() as u32;
        let subscriptions = class.ticks.iter().flat_map(|ticks| {
            std::iter::repeat_n((interval_us, ticks.bytes), ticks.subscriptions as usize)
        });
        self.streams[0].write_preamble(connection, recorder, subscriptions)?;
        if class.transfer.is_some() {
            self.transfer_stream_id = Some(self.streams[self.fixed_count].id);
            self.continue_transfer(self.fixed_count, connection, recorder)?;
        }

        self.read_schedule = class
            .read_interval
            .map(|interval| Schedule::periodic(start, Some(interval), &mut self.random));
        let compute_period = |rate_hz| Some(self.profile.compute_period(rate_hz));
        if let Some(echo) = &class.echo {
            let create = if echo.poisson {
                Schedule::poisson
            } else {
                Schedule::periodic
            };
            self.echo_schedule = create(start, compute_period(echo.rate_hz), &mut self.random);
        }
        if let Some(resets) = &class.resets {
            let period = compute_period(resets.rate_hz);
            self.reset_schedule = Schedule::poisson(start, period, &mut self.random);
        }
        if let Some(datagrams) = &class.datagrams {
            let period = compute_period(datagrams.rate_hz);
            self.datagram_schedule = Schedule::periodic(start, period, &mut self.random);
            if let Some(bursts) = datagrams.bursts {
                self.datagram_schedule
                    .skip_silence(bursts, self.burst_phase);
            }
        }
        Ok(())
    }

    fn verify_datagram(
        &mut self,
        datagram: &[u8],
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        let reply = (datagram.strip_prefix(self.select_header(DATAGRAM_HEADER)))
            .ok_or("a datagram is not of the WebTransport session")?;
        self.datagrams.verify_reply(reply, recorder)
    }

    fn next_deadline(&self, now: Instant) -> Instant {
        let grace_end = self
            .finishing_since
            .map(|since| since + DATAGRAM_GRACE_PERIOD);
        self.echo_schedule
            .next_deadline()
            .min(self.datagram_schedule.next_deadline())
            .min(self.reset_schedule.next_deadline())
            .min(
                self.read_schedule
                    .as_ref()
                    .map_or(Instant::NEVER, Schedule::next_deadline),
            )
            .min(grace_end.filter(|&end| end > now).unwrap_or(Instant::NEVER))
    }

    fn is_overloaded(&self, recorder: &Recorder) -> bool {
        let counters = &recorder.summary.counters;
        let lost_count = counters.datagrams_lost + counters.datagrams_lost_by_injection;
        counters.messages_sent - counters.replies_verified - lost_count > MAX_PENDING_REQUESTS
    }

    fn send_due_messages(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        while let Some(scheduled_at) = self.echo_schedule.pop_due(recorder.now, &mut self.random) {
            self.send_echo(scheduled_at, connection, recorder)?;
        }
        while let Some(scheduled_at) = self
            .datagram_schedule
            .pop_due(recorder.now, &mut self.random)
        {
            let datagrams = self.profile.class.datagrams.as_ref();
            let datagrams = datagrams.expect("only a class with datagrams schedules them");
            if let Some(bursts) = datagrams.bursts {
                self.datagram_schedule
                    .skip_silence(bursts, self.burst_phase);
            }
            let length = datagrams.bytes.draw_value(&mut self.random) as u16;
            // A server may drop datagrams until it has accepted the session.
            if self.is_webtransport && recorder.summary.counters.replies_verified == 0 {
                continue;
            }
            let mut payload = self
                .datagrams
                .create_payload(scheduled_at, length, recorder);
            if self.is_webtransport {
                payload = [DATAGRAM_HEADER, &payload].concat().into();
            }
            recorder.summary.counters.messages_sent += 1;
            let result = connection.datagrams().send(payload, true);
            result.map_err(|error| format!("cannot send a datagram of {length} bytes: {error}"))?;
        }
        while self
            .reset_schedule
            .pop_due(recorder.now, &mut self.random)
            .is_some()
        {
            let code = self.random.random();
            if let Some(stream) = self.open_stream(connection) {
                stream.reset(connection, code);
            }
        }
        while let Some(schedule) = &mut self.read_schedule
            && schedule.pop_due(recorder.now, &mut self.random).is_some()
        {
            self.read_request_streams(connection, recorder)?;
        }
        Ok(())
    }

    fn handle_stream_event(
        &mut self,
        event: StreamEvent,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        match event {
            StreamEvent::Opened { dir } => {
                while let Some(id) = connection.streams().accept(dir) {
                    let is_control_stream = self.is_webtransport && id.index() == 0;
                    if is_control_stream {
                        continue;
                    }
                    let body_length = match &self.profile.class.ticks {
                        Some(it) if self.tick_streams.len() < it.subscriptions as usize => it.bytes,
                        _ => return Err(format!("the server opened {id} without a subscription")),
                    };
                    let mut stream = TickStream::new(id, body_length);
                    stream.unread_header = self.select_header(TICK_STREAM_HEADER);
                    self.tick_streams.push(stream);
                    self.read_stream(id, connection, recorder)?;
                }
                Ok(())
            }
            StreamEvent::Readable { id } if id.dir() == Dir::Bi && self.read_schedule.is_some() => {
                Ok(())
            }
            StreamEvent::Readable { id } => self.read_stream(id, connection, recorder),
            StreamEvent::Writable { id } => self.find_stream(id).map_or(Ok(()), |index| {
                self.streams[index].write_requests(connection, recorder)
            }),
            StreamEvent::Available { .. } => self.send_blocked_requests(connection, recorder),
            // A stopped stream fails at its next write, unless the client has reset it.
            StreamEvent::Finished { .. } | StreamEvent::Stopped { .. } => Ok(()),
        }
    }

    /// Stops the schedules, sends a last echo request that shows the final owner and its
    /// `request_count`, and finishes every stream.
    fn finish_traffic(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        self.finishing_since = Some(recorder.now);
        self.echo_schedule = Schedule::NEVER;
        self.datagram_schedule = Schedule::NEVER;
        self.reset_schedule = Schedule::NEVER;
        self.transfer_stream_id = None;
        if self.read_schedule.take().is_some() {
            self.read_request_streams(connection, recorder)?;
        }
        self.streams[0].enqueue_request(Request {
            scheduled_at: None,
            payload_length: 16,
            response_length: 16,
        });
        recorder.summary.counters.messages_sent += 1;
        self.streams.iter_mut().try_for_each(|stream| {
            stream.enqueue_fin();
            stream.write_requests(connection, recorder)
        })
    }

    fn find_unfinished_work(&self, now: Instant) -> Option<&'static str> {
        let Some(since) = self.finishing_since else {
            return Some("the handshake");
        };
        let ticks = self.profile.class.ticks.as_ref();
        let is_live = |stream: &&TickStream| stream.last_record_at >= since;
        if !self.streams.is_empty() || !self.blocked_requests.is_empty() {
            Some("a response or the end of a stream")
        } else if self.compute_tick_period() <= MAX_AWAITED_TICK_PERIOD
            && self.tick_streams.iter().filter(is_live).count()
                < ticks.map_or(0, |it| it.subscriptions as usize)
        {
            Some("a tick record")
        } else if self.datagrams.is_reply_expected() && now < since + DATAGRAM_GRACE_PERIOD {
            Some("a datagram reply")
        } else {
            None
        }
    }

    fn is_overtaken_reply_expected(&self, now: Instant) -> bool {
        self.datagrams.is_overtaken_reply_expected(now)
    }

    fn record_injected_drop(&mut self) {
        self.datagrams.record_injected_drop();
    }

    fn count_unanswered_datagrams(&mut self, recorder: &mut Recorder) {
        self.datagrams.expire_pending(Instant::NEVER, recorder);
    }
}
