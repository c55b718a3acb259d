//! The rooms traffic of one established connection: it joins, speaks, chats and leaves.

mod payload;
mod verifier;

use std::time::Duration;

use bytes::Bytes;
use quic_handoff_history::ClientRecord;
use quic_handoff_rooms::protocol::{Request, Response, RoomEvent, Voice};
use quic_handoff_types::Instant;
use quinn_proto::{Connection, Dir, ReadError, StreamEvent, StreamId, WriteError};
use rand::RngExt;

use super::FastRandom;
use super::recorder::{Recorder, Violation};
use super::schedule::Schedule;
use super::summary::RoomMembership;
use super::traffic::Traffic;
use crate::webtransport::{self, DATAGRAM_HEADER, REQUEST_STREAM_HEADER};
use crate::workload::{ClientProfile, RoomProfile};
use payload::PayloadHeader;
use verifier::MembershipVerifier;

/// The time between a member's last voice frame and its LEAVE. It is twice the promised stall, so
/// that its own frames and those that it misses have arrived.
const LEAVE_DELAY: Duration = Duration::from_millis(600);
const JOIN_RETRY_DELAY: Duration = Duration::from_millis(200);
/// A visit is this many times shorter than a membership in the member's own room.
const VISIT_DIVISOR: u32 = 10;
/// The most voice frames that are kept because they have overtaken JOINED.
const MAX_EARLY_FRAMES: usize = 4096;

pub(super) struct RoomSession {
    profile: ClientProfile,
    room: RoomProfile,
    is_webtransport: bool,
    random: FastRandom,
    stream: Option<StreamId>,
    unwritten: Vec<u8>,
    unparsed: Vec<u8>,
    /// `None` outside a room.
    membership: Option<ActiveMembership>,
    /// When the member next joins, stops speaking or sends LEAVE.
    next_step: Instant,
    /// When the latest JOIN was sent, in microseconds on the history's clock.
    join_request_us: u64,
    early_frames: Vec<Bytes>,
    is_visiting: bool,
    is_finishing: bool,
}

struct ActiveMembership {
    verifier: MembershipVerifier,
    leave_request_us: Option<u64>,
    voice_schedule: Schedule,
    chat_schedule: Schedule,
    burst_phase: u32,
    voice_count: u32,
    chat_count: u32,
}

impl RoomSession {
    pub fn new(
        profile: ClientProfile,
        room: RoomProfile,
        is_webtransport: bool,
        random: FastRandom,
    ) -> Self {
        Self {
            profile,
            room,
            is_webtransport,
            random,
            stream: None,
            unwritten: Vec::new(),
            unparsed: Vec::new(),
            membership: None,
            next_step: Instant::NEVER,
            join_request_us: 0,
            early_frames: Vec::new(),
            is_visiting: false,
            is_finishing: false,
        }
    }

    fn get_room_name(&self) -> &str {
        match self.is_visiting {
            true => &self.room.visited_room,
            false => &self.room.home_room,
        }
    }

    fn get_datagram_header(&self) -> &'static [u8] {
        if self.is_webtransport {
            DATAGRAM_HEADER
        } else {
            &[]
        }
    }

    fn take_step(&mut self, recorder: &mut Recorder) {
        self.next_step = Instant::NEVER;
        let now_us = recorder.to_history_time(recorder.now);
        match &mut self.membership {
            None => {
                let name = self.get_room_name().to_owned();
                Request::Join(&name).encode(&mut self.unwritten);
                self.join_request_us = now_us;
                record_join(recorder, true);
            }
            Some(membership) if membership.verifier.is_leaving => {
                Request::Leave.encode(&mut self.unwritten);
                membership.leave_request_us = Some(now_us);
            }
            Some(membership) => {
                membership.verifier.is_leaving = true;
                (membership.voice_schedule, membership.chat_schedule) =
                    (Schedule::NEVER, Schedule::NEVER);
                self.next_step = recorder.now + LEAVE_DELAY + self.profile.rtt;
                // The message tells the others how many frames to expect.
                if membership.voice_count > 0 {
                    self.send_chat(recorder.now, recorder);
                }
            }
        }
    }

    fn send_chat(&mut self, scheduled_at: Instant, recorder: &mut Recorder) {
        let Some(membership) = &mut self.membership else {
            return;
        };
        let header = membership.create_header(membership.chat_count, scheduled_at, recorder);
        membership.chat_count += 1;
        let length = self.room.settings.chat_bytes.draw_value(&mut self.random);
        Request::Chat(&header.encode_payload(length)).encode(&mut self.unwritten);
        recorder.summary.counters.messages_sent += 1;
    }

    fn send_due_voice(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        let datagram_header = self.get_datagram_header();
        while let (Some(membership), Some(voice)) =
            (&mut self.membership, &self.room.settings.voice)
            && let Some(scheduled_at) = membership
                .voice_schedule
                .pop_due(recorder.now, &mut self.random)
        {
            if let Some(bursts) = voice.bursts {
                membership
                    .voice_schedule
                    .skip_silence(bursts, membership.burst_phase);
            }
            let header = membership.create_header(membership.voice_count, scheduled_at, recorder);
            membership.voice_count += 1;
            let payload = &header.encode_payload(voice.bytes.draw_value(&mut self.random));
            let (mut datagram, member_id) =
                (datagram_header.to_vec(), membership.verifier.member_id);
            Voice { member_id, payload }.encode(&mut datagram);
            recorder.summary.counters.messages_sent += 1;
            let result = connection.datagrams().send(datagram.into(), true);
            result.map_err(|error| format!("cannot send a voice frame: {error}"))?;
        }
        Ok(())
    }

    fn write_requests(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        let Some(id) = self.stream.filter(|_| !self.unwritten.is_empty()) else {
            return Ok(());
        };
        match connection.send_stream(id).write(&self.unwritten) {
            Ok(length) => {
                let (stream, data) = (id.into(), &self.unwritten[..length]);
                recorder.append_history(|connection, _| ClientRecord::Sent {
                    connection,
                    stream,
                    data,
                });
                self.unwritten.drain(..length);
            }
            Err(WriteError::Blocked) => {}
            Err(error) => return Err(format!("cannot write to the control stream: {error}")),
        }
        Ok(())
    }

    fn read_responses(
        &mut self,
        id: StreamId,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        let mut unparsed = std::mem::take(&mut self.unparsed);
        let mut stream = connection.recv_stream(id);
        let mut chunks = stream.read(true).map_err(|error| error.to_string())?;
        let end = loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => unparsed.extend_from_slice(&chunk.bytes),
                end => break end,
            }
        };
        // The client polls for output after every input.
        let _ = chunks.finalize();
        if !matches!(end, Err(ReadError::Blocked)) {
            return Err("the server ended the control stream".into());
        }
        let mut rest = &unparsed[..];
        while let Some((response, size)) =
            Response::decode(rest).map_err(|error| error.to_string())?
        {
            let frame = rest.split_off(..size).expect("a decoded frame is complete");
            recorder.summary.counters.bytes_verified += size as u64;
            self.handle_response(response, frame, recorder)?;
        }
        self.unparsed = rest.to_vec();
        Ok(())
    }

    fn handle_response(
        &mut self,
        response: Response<'_>,
        frame: &[u8],
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        if self.membership.is_none() {
            record_join(recorder, false);
        }
        match (response, &mut self.membership) {
            (
                Response::Joined {
                    room_id,
                    member_id,
                    members,
                },
                None,
            ) => {
                let (request_us, joined_us) =
                    (self.join_request_us, recorder.to_history_time(recorder.now));
                let verifier =
                    MembershipVerifier::new(room_id, member_id, members, request_us, joined_us);
                self.start_membership(verifier, recorder);
                (std::mem::take(&mut self.early_frames).into_iter())
                    .try_for_each(|frame| self.verify_datagram(&frame, recorder))
            }
            (Response::JoinFailed { .. }, None) => {
                recorder.summary.counters.failed_joins += 1;
                self.next_step = recorder.now + JOIN_RETRY_DELAY;
                Ok(())
            }
            (
                Response::Event {
                    sequence,
                    server_id,
                    member_id,
                    event,
                },
                Some(membership),
            ) => {
                let chat = membership
                    .verifier
                    .verify_event(sequence, member_id, event, frame)?;
                recorder.record_owner(server_id);
                if let Some(header) = chat {
                    let is_own = member_id == membership.verifier.member_id;
                    self.record_delivery(&header, is_own, recorder);
                } else if (member_id, event)
                    == (membership.verifier.member_id, RoomEvent::MemberLeft)
                {
                    return self.end_membership(recorder);
                }
                Ok(())
            }
            _ => Err(format!(
                "response type {:#x} is unexpected in this state",
                frame[0]
            )),
        }
    }

    /// The delay of an impaired sender's message does not count, because it includes retransmissions.
    /// The history has only the member's own messages: the checker relates a delay to the faults on
    /// one connection's path, and another member's message also takes that member's path.
    fn record_delivery(&self, header: &PayloadHeader, is_own: bool, recorder: &mut Recorder) {
        let scheduled_us = header
            .scheduled_us
            .saturating_sub(recorder.history_clock_offset_us);
        let server_id = recorder.summary.owners.last().copied();
        let scheduled_at = Some(Instant::from_micros(scheduled_us)).filter(|_| !header.is_impaired);
        match server_id {
            Some(server_id) if is_own => recorder.record_reply(server_id, None, scheduled_at),
            Some(server_id) => _ = recorder.record_delivery(server_id, scheduled_at),
            None => {}
        }
    }

    fn start_membership(&mut self, verifier: MembershipVerifier, recorder: &Recorder) {
        let (now, settings, random) = (recorder.now, &self.room.settings, &mut self.random);
        let voice = (settings.voice.as_ref()).filter(|_| self.room.is_speaker && !self.is_visiting);
        let voice_period = voice.map(|voice| self.profile.compute_period(voice.rate_hz));
        let chat_period = self.profile.compute_period(settings.chat_rate_hz);
        let (mut voice_schedule, burst_phase) = (
            Schedule::periodic(now, voice_period, random),
            random.random(),
        );
        if let Some(bursts) = voice.and_then(|voice| voice.bursts) {
            voice_schedule.skip_silence(bursts, burst_phase);
        }
        let divisor = if self.is_visiting { VISIT_DIVISOR } else { 1 };
        let mean_membership_duration = settings.mean_membership_duration.map(|mean| mean / divisor);
        self.next_step = match self.is_finishing {
            true => now,
            false => Schedule::poisson(now, mean_membership_duration, random).next_deadline(),
        };
        self.membership = Some(ActiveMembership {
            verifier,
            leave_request_us: None,
            voice_schedule,
            chat_schedule: Schedule::poisson(now, Some(chat_period), random),
            burst_phase,
            voice_count: 0,
            chat_count: 0,
        });
    }

    fn end_membership(&mut self, recorder: &mut Recorder) -> Result<(), Violation> {
        let membership = self
            .membership
            .take()
            .expect("the caller has checked the membership");
        let left_us =
            (membership.leave_request_us).ok_or("the room removed a member that had not left")?;
        let received_count = membership.verifier.count_own_chats();
        if received_count != membership.chat_count {
            return Err(format!(
                "{received_count} of the member's {} chat messages came back",
                membership.chat_count
            ));
        }
        let summary = &mut recorder.summary;
        let (lost_count, injected_count) = membership.verifier.count_lost_frames();
        summary.counters.datagrams_lost_by_injection += injected_count;
        *match summary.is_impaired {
            true => &mut summary.counters.datagrams_lost_by_injection,
            false => &mut summary.counters.datagrams_lost,
        } += lost_count;
        summary.room_memberships.push(RoomMembership {
            name: self.get_room_name().to_owned(),
            room_id: membership.verifier.room_id,
            period_us: (membership.verifier.joined_us, left_us),
        });
        self.is_visiting = !self.is_visiting;
        if self.is_finishing {
            self.stream = None;
        } else {
            self.next_step = recorder.now;
        }
        Ok(())
    }
}

fn record_join(recorder: &mut Recorder, is_pending: bool) {
    recorder.append_history(|connection, time_us| ClientRecord::Joining {
        connection,
        time_us,
        is_pending,
    });
}

impl ActiveMembership {
    fn create_header(
        &self,
        index: u32,
        scheduled_at: Instant,
        recorder: &Recorder,
    ) -> PayloadHeader {
        PayloadHeader {
            room_id: self.verifier.room_id,
            scheduled_us: recorder.to_history_time(scheduled_at),
            index,
            voice_count: self.voice_count,
            is_impaired: recorder.summary.is_impaired,
            latest_event: self.verifier.get_latest_event().unwrap_or((u64::MAX, 0)),
        }
    }
}

impl Traffic for RoomSession {
    fn profile(&self) -> &ClientProfile {
        &self.profile
    }

    fn start_traffic(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
        _start: Instant,
    ) -> Result<(), Violation> {
        if self.is_webtransport {
            webtransport::request_session(connection)
                .ok_or("the server gives no credit for a WebTransport session")?;
            self.unwritten.extend(REQUEST_STREAM_HEADER);
        }
        self.stream =
            Some((connection.streams().open(Dir::Bi)).ok_or("the server allows no stream")?);
        self.take_step(recorder);
        self.write_requests(connection, recorder)
    }

    fn verify_datagram(
        &mut self,
        datagram: &[u8],
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        let voice = (datagram
            .strip_prefix(self.get_datagram_header())
            .and_then(Voice::decode))
        .ok_or("a datagram is not a voice frame")?;
        let header = PayloadHeader::decode_payload(voice.payload)?;
        let Some(membership) = &mut self.membership else {
            if self.early_frames.len() < MAX_EARLY_FRAMES {
                self.early_frames.push(Bytes::copy_from_slice(datagram));
            }
            return Ok(());
        };
        // A late frame of the previous membership.
        if header.scheduled_us < self.join_request_us
            || header.room_id != membership.verifier.room_id
        {
            return Ok(());
        }
        membership.verifier.verify_voice(voice.member_id, &header)?;
        recorder.summary.counters.bytes_verified += datagram.len() as u64;
        self.record_delivery(&header, false, recorder);
        Ok(())
    }

    fn next_deadline(&self, _now: Instant) -> Instant {
        self.membership
            .as_ref()
            .map_or(self.next_step, |membership| {
                (membership.voice_schedule.next_deadline())
                    .min(membership.chat_schedule.next_deadline())
                    .min(self.next_step)
            })
    }

    fn send_due_messages(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        self.send_due_voice(connection, recorder)?;
        while let Some(membership) = &mut self.membership
            && let Some(scheduled_at) = membership
                .chat_schedule
                .pop_due(recorder.now, &mut self.random)
        {
            self.send_chat(scheduled_at, recorder);
        }
        if self.next_step <= recorder.now {
            self.take_step(recorder);
        }
        self.write_requests(connection, recorder)
    }

    fn handle_stream_event(
        &mut self,
        event: StreamEvent,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        match (event, self.stream) {
            // The first bytes of a stream can come with its opening.
            (StreamEvent::Readable { .. } | StreamEvent::Opened { .. }, Some(id)) => {
                self.read_responses(id, connection, recorder)
            }
            (StreamEvent::Writable { .. }, _) => self.write_requests(connection, recorder),
            _ => Ok(()),
        }
    }

    fn finish_traffic(
        &mut self,
        connection: &mut Connection,
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        self.is_finishing = true;
        if (self.membership.as_ref()).is_some_and(|membership| !membership.verifier.is_leaving) {
            self.take_step(recorder);
        }
        self.write_requests(connection, recorder)
    }

    fn find_unfinished_work(&self, _now: Instant) -> Option<&'static str> {
        self.stream.map(|_| match self.membership {
            Some(_) => "the member's own MEMBER_LEFT",
            None => "JOINED",
        })
    }
}
