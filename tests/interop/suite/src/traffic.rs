//! Generates one connection's requests in the probe protocol, and verifies every byte of the
//! answers. `docs/probe-protocol.md` specifies the protocol. This module does no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut};
use interop_driver::{Message, SERVER_STREAM};

const RESPONSE_HEADER_LENGTH: usize = 20;
const TICK_HEADER_LENGTH: usize = 12;
const TICK_BODY_LENGTH: usize = 100;
const TICK_INTERVAL_MICROSECONDS: u32 = 20_000;
const DATAGRAM_INTERVAL: Duration = Duration::from_millis(20);
const MAX_DATAGRAM_LENGTH: usize = 1000;
/// The stream that stays open for the whole connection.
const MAIN_STREAM: u32 = 0;
const MAIN_STREAM_WINDOW: usize = 4;
const SHORT_REQUEST_LENGTH: usize = 500;

/// The traffic of a case. Every workload also subscribes to ticks.
#[derive(Clone, Copy)]
pub struct Workload {
    /// The length of each payload and each response on the main stream.
    pub request_length: usize,
    /// The number of concurrent streams that carry one request each.
    pub short_stream_count: usize,
    /// The number of unanswered datagrams, of which none may be lost. With `None`, datagrams leave
    /// at a fixed interval, and may be lost.
    pub datagram_window: Option<usize>,
}

/// The answers that one node has sent since it became the owner.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub response_bytes: usize,
    pub short_streams: usize,
    pub ticks: usize,
    pub datagrams: usize,
}

pub struct Traffic {
    workload: Workload,
    streams: BTreeMap<u32, Stream>,
    stream_count: u32,
    /// The `server_id` of each response, by `request_count`.
    responders: BTreeMap<u64, u32>,
    tick_input: Vec<u8>,
    /// The `server_id` of each tick.
    tick_senders: Vec<u32>,
    /// By their first 8 bytes, which count from 0.
    unanswered_datagrams: BTreeMap<u64, Vec<u8>>,
    datagram_count: u64,
    next_datagram_time: Instant,
    /// By `server_id`.
    pub tallies: BTreeMap<u32, Tally>,
    /// Set to start no more requests.
    pub is_stopping: bool,
}

#[derive(Default)]
struct Stream {
    checksum: crc32fast::Hasher,
    /// The `stream_crc` and `response_length` of each unanswered request.
    expected: VecDeque<(u32, usize)>,
    input: Vec<u8>,
    is_finished: bool,
}

impl Traffic {
    pub fn new(workload: Workload, now: Instant) -> Self {
        Self {
            workload,
            streams: BTreeMap::new(),
            stream_count: 0,
            responders: BTreeMap::new(),
            tick_input: Vec::new(),
            tick_senders: Vec::new(),
            unanswered_datagrams: BTreeMap::new(),
            datagram_count: 0,
            next_datagram_time: now,
            tallies: BTreeMap::new(),
            is_stopping: false,
        }
    }

    /// Returns the commands that refill the workload's windows.
    pub fn generate_commands(&mut self, now: Instant) -> Vec<Message> {
        let mut commands = Vec::new();
        if self.stream_count == 0 {
            let mut subscription = vec![1];
            subscription.put_u32(TICK_INTERVAL_MICROSECONDS);
            subscription.put_u32(TICK_BODY_LENGTH as u32);
            commands.push(Message::Data(self.open_stream().0, subscription));
        }
        if let Some(stream) = self.streams.get_mut(&MAIN_STREAM) {
            while !self.is_stopping && stream.expected.len() < MAIN_STREAM_WINDOW {
                commands.push(Message::Data(
                    MAIN_STREAM,
                    stream.create_request(self.workload.request_length),
                ));
            }
            if self.is_stopping && !std::mem::replace(&mut stream.is_finished, true) {
                commands.push(Message::Finish(MAIN_STREAM));
            }
        }
        if self.is_stopping {
            return commands;
        }
        while self.streams.len() <= self.workload.short_stream_count {
            let (index, stream) = self.open_stream();
            stream.is_finished = true;
            commands.push(Message::Data(
                index,
                stream.create_request(SHORT_REQUEST_LENGTH),
            ));
            commands.push(Message::Finish(index));
        }
        while match self.workload.datagram_window {
            Some(window) => self.unanswered_datagrams.len() < window,
            None => now >= self.next_datagram_time,
        } {
            let mut payload = self.datagram_count.to_be_bytes().to_vec();
            payload.extend(generate_payload(rand::random_range(
                0..=MAX_DATAGRAM_LENGTH - 8,
            )));
            self.unanswered_datagrams
                .insert(self.datagram_count, payload.clone());
            self.datagram_count += 1;
            self.next_datagram_time = now + DATAGRAM_INTERVAL;
            commands.push(Message::Datagram(payload));
        }
        commands
    }

    /// Fails if `event` is not exactly what the protocol prescribes.
    pub fn verify_event(&mut self, event: Message) -> Result<()> {
        match event {
            Message::Data(SERVER_STREAM, bytes) => self.verify_ticks(&bytes),
            Message::Data(index, bytes) => self
                .verify_responses(index, &bytes)
                .with_context(|| format!("stream {index}")),
            Message::Finish(index) => {
                let is_complete = |stream: Stream| stream.is_finished && stream.expected.is_empty();
                ensure!(
                    self.streams.remove(&index).is_some_and(is_complete),
                    "stream {index} ended early"
                );
                Ok(())
            }
            Message::Datagram(bytes) => {
                let mut payload = &bytes[..];
                let server_id = payload.try_get_u32()?;
                let sequence = { payload }.try_get_u64()?;
                ensure!(
                    self.unanswered_datagrams.remove(&sequence).as_deref() == Some(payload),
                    "the reply to datagram {sequence} is wrong or repeated"
                );
                self.tallies.entry(server_id).or_default().datagrams += 1;
                Ok(())
            }
            event => bail!("unexpected event {event:?}"),
        }
    }

    /// Whether everything that must be answered has been.
    pub fn is_complete(&self) -> bool {
        self.streams.is_empty()
            && (self.workload.datagram_window.is_none() || self.unanswered_datagrams.is_empty())
    }

    /// Fails unless the application has counted each request once.
    pub fn check_request_counts(&self) -> Result<()> {
        ensure!(
            self.responders
                .keys()
                .copied()
                .eq(1..=self.responders.len() as u64),
            "request_count has a gap"
        );
        Ok(())
    }

    /// Fails unless responses and ticks came from `owners`, in order. In `return_count`
    /// handoffs the source has taken the connection back once.
    pub fn check_owners(&self, owners: &[u32], return_count: usize) -> Result<()> {
        let [responders, tick_senders] = self.list_senders();
        ensure!(
            has_only_returns(&tick_senders, owners, return_count),
            "ticks came from nodes {tick_senders:?}, expected {owners:?} and at most {return_count} returns"
        );
        ensure!(
            has_only_returns(&responders, owners, return_count),
            "responses came from nodes {responders:?}, expected {owners:?} and at most {return_count} returns"
        );
        // A node can return the connection before its first tick.
        let other_count = (self.tallies.keys().filter(|id| !owners.contains(id))).count();
        ensure!(
            other_count <= return_count,
            "a datagram came from none of the nodes {owners:?}"
        );
        Ok(())
    }

    /// Fails unless responses and ticks came from `owners` in order, with any other nodes in between.
    pub fn check_owner_order(&self, owners: &[u32]) -> Result<()> {
        let [responders, tick_senders] = self.list_senders();
        ensure!(
            is_subsequence(owners, &responders) && is_subsequence(owners, &tick_senders),
            "responses came from nodes {responders:?} and ticks from {tick_senders:?}, expected {owners:?} among each"
        );
        Ok(())
    }

    /// The successive senders of responses, and those of ticks.
    fn list_senders(&self) -> [Vec<u32>; 2] {
        let responders = self.responders.values().copied().collect();
        let mut senders: [Vec<u32>; 2] = [responders, self.tick_senders.clone()];
        senders.iter_mut().for_each(Vec::dedup);
        senders
    }

    pub fn describe_progress(&self) -> String {
        format!(
            "{} open streams, {} of {} datagrams unanswered, {:?}",
            self.streams.len(),
            self.unanswered_datagrams.len(),
            self.datagram_count,
            self.tallies
        )
    }

    fn open_stream(&mut self) -> (u32, &mut Stream) {
        let index = self.stream_count;
        self.stream_count += 1;
        (index, self.streams.entry(index).or_default())
    }

    fn verify_responses(&mut self, index: u32, bytes: &[u8]) -> Result<()> {
        let stream = self.streams.get_mut(&index).context("it is not open")?;
        stream.input.extend(bytes);
        while let Some(&(checksum, length)) = stream.expected.front()
            && let Some(mut response) = stream.input.get(..RESPONSE_HEADER_LENGTH + length)
        {
            let (server_id, request_count) = (response.get_u32(), response.get_u64());
            ensure!(
                self.responders.insert(request_count, server_id).is_none(),
                "request_count {request_count} is repeated"
            );
            ensure!(response.get_u32() == checksum, "stream_crc is wrong");
            ensure!(
                response.get_u32() as usize == length,
                "response_length is wrong"
            );
            verify_body(response, checksum.into())?;
            let tally = self.tallies.entry(server_id).or_default();
            match index {
                MAIN_STREAM => tally.response_bytes += length,
                _ => tally.short_streams += 1,
            }
            stream.expected.pop_front();
            stream.input.drain(..RESPONSE_HEADER_LENGTH + length);
        }
        ensure!(
            stream.input.is_empty() || !stream.expected.is_empty(),
            "bytes follow the last response"
        );
        Ok(())
    }

    fn verify_ticks(&mut self, bytes: &[u8]) -> Result<()> {
        self.tick_input.extend(bytes);
        while let Some(mut tick) = self.tick_input.get(..TICK_HEADER_LENGTH + TICK_BODY_LENGTH) {
            let (server_id, sequence) = (tick.get_u32(), tick.get_u64());
            let expected = self.tick_senders.len() as u64;
            ensure!(
                sequence == expected,
                "tick sequence is {sequence}, expected {expected}"
            );
            verify_body(tick, sequence)?;
            self.tick_senders.push(server_id);
            self.tallies.entry(server_id).or_default().ticks += 1;
            self.tick_input
                .drain(..TICK_HEADER_LENGTH + TICK_BODY_LENGTH);
        }
        Ok(())
    }
}

impl Tally {
    pub fn is_at_least(&self, minimum: &Self) -> bool {
        self.response_bytes >= minimum.response_bytes
            && self.short_streams >= minimum.short_streams
            && self.ticks >= minimum.ticks
            && self.datagrams >= minimum.datagrams
    }
}

impl Stream {
    /// An echo request whose payload and response both have `length` bytes.
    fn create_request(&mut self, length: usize) -> Vec<u8> {
        let payload = generate_payload(length);
        self.checksum.update(&payload);
        self.expected
            .push_back((self.checksum.clone().finalize(), length));
        let encoded_length = (length as u32).to_be_bytes();
        [&[0][..], &encoded_length, &encoded_length, &payload].concat()
    }
}

/// Whether `senders` is `owners` with at most `max_count` moves to another node and back. The stay
/// after the return can be too short for a tick.
fn has_only_returns(senders: &[u32], owners: &[u32], max_count: usize) -> bool {
    let ([source, senders @ ..], [owner, owners @ ..]) = (senders, owners) else {
        return senders == owners;
    };
    let after_return = match senders {
        [_, next, rest @ ..] if next == source => rest,
        _ => senders.get(1..).unwrap_or_default(),
    };
    source == owner
        && (has_only_returns(senders, owners, max_count)
            || max_count > 0
                && !owners.is_empty()
                && has_only_returns(after_return, owners, max_count - 1))
}

fn is_subsequence(part: &[u32], whole: &[u32]) -> bool {
    let mut rest = whole.iter();
    part.iter().all(|id| rest.any(|other| other == id))
}

fn generate_payload(length: usize) -> Vec<u8> {
    let mut payload = vec![0; length];
    rand::fill(&mut payload[..]);
    payload
}

fn verify_body(body: &[u8], start: u64) -> Result<()> {
    let expected = (start..).map(|position| (position % 251) as u8);
    ensure!(
        body.iter().copied().eq(expected.take(body.len())),
        "the body is wrong"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A connection, and the right bytes of its first response, first tick and first datagram.
    fn start_traffic() -> (Traffic, [Vec<u8>; 3]) {
        let workload = Workload {
            request_length: 3,
            short_stream_count: 0,
            datagram_window: Some(1),
        };
        let mut traffic = Traffic::new(workload, Instant::now());
        let commands = traffic.generate_commands(Instant::now());
        let [
            _,
            Message::Data(_, request),
            ..,
            Message::Datagram(datagram),
        ] = &commands[..]
        else {
            panic!("unexpected commands {commands:?}");
        };
        let [mut response, mut tick, mut reply] = [(); 3].map(|()| 7_u32.to_be_bytes().to_vec());
        let checksum = crc32fast::hash(&request[9..]);
        response.put_u64(1);
        response.put_u32(checksum);
        response.put_u32(3);
        response.extend((0..3).map(|index| ((u64::from(checksum) + index) % 251) as u8));
        tick.put_u64(0);
        tick.extend(0..TICK_BODY_LENGTH as u8);
        reply.extend(datagram);
        (traffic, [response, tick, reply])
    }

    fn verify_answers(mut traffic: Traffic, [response, tick, reply]: [Vec<u8>; 3]) -> Result<()> {
        traffic.verify_event(Message::Data(MAIN_STREAM, response))?;
        traffic.verify_event(Message::Data(SERVER_STREAM, tick))?;
        traffic.verify_event(Message::Datagram(reply))?;
        traffic.check_request_counts()?;
        traffic.check_owner_order(&[7])?;
        assert!(traffic.check_owner_order(&[7, 8]).is_err());
        traffic.check_owners(&[7], 0)
    }

    #[test]
    fn right_answers_name_the_owner() {
        let (traffic, answers) = start_traffic();
        verify_answers(traffic, answers).unwrap();
    }

    #[test]
    fn connection_returns_to_its_source_only_as_often_as_reported() {
        assert!(has_only_returns(&[1, 3, 1, 2], &[1, 2], 1));
        assert!(!has_only_returns(&[1, 3, 1, 2], &[1, 2], 0));
        assert!(has_only_returns(&[1, 3, 2], &[1, 2], 1));
        assert!(!has_only_returns(&[1, 3, 1, 3, 2], &[1, 2], 1));
    }

    #[test]
    fn any_changed_byte_is_detected() {
        for (kind, length) in [
            RESPONSE_HEADER_LENGTH + 3,
            TICK_HEADER_LENGTH + TICK_BODY_LENGTH,
            MAX_DATAGRAM_LENGTH,
        ]
        .into_iter()
        .enumerate()
        {
            for offset in 0..length {
                let (traffic, mut answers) = start_traffic();
                let offset = offset % answers[kind].len();
                answers[kind][offset] ^= 1;
                assert!(
                    verify_answers(traffic, answers).is_err(),
                    "answer {kind}, offset {offset}"
                );
            }
        }
    }

    #[test]
    fn early_end_and_repeated_datagram_are_detected() {
        let (mut traffic, [.., reply]) = start_traffic();
        traffic
            .verify_event(Message::Datagram(reply.clone()))
            .unwrap();
        assert!(traffic.verify_event(Message::Datagram(reply)).is_err());
        assert!(traffic.verify_event(Message::Finish(MAIN_STREAM)).is_err());
    }
}
