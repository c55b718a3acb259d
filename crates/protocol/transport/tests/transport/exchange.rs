//! A scripted exchange between a quinn client and the server, on a lossy, reordering link.
//!
//! Both sides run the same [`Script`]. Each sends bulk data through small windows, opens more
//! streams than the peer allows at once, resets one stream, stops one, and pauses its reading.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_transport::{BufferPool, Connection, Event, Incoming, StreamConfig, StreamError};
use quic_handoff_types::StreamId;
use quinn_proto::{Dir, ReadError, TransportConfig, VarInt, WriteError};
use rustls::SupportedCipherSuite;

use crate::pair::{Pair, create_client_config};
use crate::server::{create_client_tls, create_server_config};

/// The streams of each direction that each side opens, and how many of them may be open at once.
pub const STREAM_COUNT: u64 = 12;
const CONCURRENCY: u32 = 5;
const STREAM_WINDOW: u32 = 24_000;
const CONNECTION_WINDOW: u32 = 40_000;
const BULK_LENGTH: u64 = 150_000;
/// A stream is reset after this many bytes are written, or stopped after this many are read.
const ABORT_LENGTH: u64 = 30_000;
/// The most bytes that are read from a stream in one step, so that unread bytes remain.
const READ_LIMIT: usize = 1500;
const STEP: Duration = Duration::from_millis(2);
const TIMEOUT: Duration = Duration::from_secs(120);

/// What happens on a stream, in each direction that it has.
#[derive(Clone, Copy, PartialEq)]
enum Plan {
    Finish { length: u64 },
    Reset,
    Stop,
}

fn get_plan(id: StreamId) -> Plan {
    match id.index() {
        0 => Plan::Finish {
            length: BULK_LENGTH,
        },
        1 => Plan::Reset,
        2 => Plan::Stop,
        index => Plan::Finish {
            length: (index - 3) * 431,
        },
    }
}

/// The stream's byte at `offset`. It differs between streams, and has no short period.
fn get_byte(id: StreamId, offset: u64) -> u8 {
    let mixed = (offset + (id.0 << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 56) as u8
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Finished,
    Reset(u64),
    Stopped(u64),
}

/// What one side observed, without the details that depend on timing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transcript {
    pub received: BTreeMap<StreamId, (Vec<u8>, End)>,
    pub sent: BTreeMap<StreamId, End>,
}

/// The stream operations that both implementations have.
trait Side {
    fn open_stream(&mut self, is_bidirectional: bool) -> Option<StreamId>;
    /// Returns the accepted length, or the code of STOP_SENDING.
    fn write_bytes(&mut self, id: StreamId, bytes: &[u8]) -> Result<usize, u64>;
    /// Returns up to [`READ_LIMIT`] bytes, or the stream's end.
    fn read_bytes(&mut self, id: StreamId) -> Result<Vec<u8>, End>;
    fn finish_stream(&mut self, id: StreamId);
    fn reset_stream(&mut self, id: StreamId, error_code: u64);
    fn stop_stream(&mut self, id: StreamId, error_code: u64);
}

/// One side's application. It touches a stream only while events say that it is ready, so a lost
/// event stalls the exchange.
#[derive(Clone, Default)]
pub struct Script {
    opened_counts: [u64; 2],
    is_open_blocked: bool,
    /// The streams in progress, with the bytes written and read so far.
    sending: BTreeMap<StreamId, u64>,
    receiving: BTreeMap<StreamId, Vec<u8>>,
    writable: BTreeSet<StreamId>,
    readable: BTreeSet<StreamId>,
    transcript: Transcript,
}

impl Script {
    fn run_step(&mut self, side: &mut dyn Side, is_reading: bool) -> Result<(), String> {
        if !self.is_open_blocked {
            self.open_streams(side);
        }
        for id in std::mem::take(&mut self.writable) {
            self.write_stream(side, id);
        }
        if is_reading {
            for id in std::mem::take(&mut self.readable) {
                self.read_stream(side, id)?;
            }
        }
        Ok(())
    }

    fn open_streams(&mut self, side: &mut dyn Side) {
        for is_bidirectional in [false, true] {
            while self.opened_counts[usize::from(is_bidirectional)] < STREAM_COUNT {
                let Some(id) = side.open_stream(is_bidirectional) else {
                    self.is_open_blocked = true;
                    break;
                };
                self.opened_counts[usize::from(is_bidirectional)] += 1;
                self.add_stream(id, true, is_bidirectional);
            }
        }
    }

    fn add_stream(&mut self, id: StreamId, can_send: bool, can_receive: bool) {
        if can_send {
            self.sending.insert(id, 0);
            self.writable.insert(id);
        }
        if can_receive {
            self.receiving.insert(id, Vec::new());
        }
    }

    fn mark_readable(&mut self, id: StreamId) {
        if !self.receiving.contains_key(&id) && !self.transcript.received.contains_key(&id) {
            self.add_stream(id, id.is_bidirectional(), true);
        }
        self.readable.insert(id);
    }

    fn end_sending(&mut self, id: StreamId, end: End) {
        if self.sending.remove(&id).is_some() {
            self.transcript.sent.insert(id, end);
        }
    }

    fn write_stream(&mut self, side: &mut dyn Side, id: StreamId) {
        let Some(offset) = self.sending.get_mut(&id) else {
            return;
        };
        let length = match get_plan(id) {
            Plan::Finish { length } => length,
            Plan::Reset => ABORT_LENGTH,
            Plan::Stop => u64::MAX,
        };
        while *offset < length {
            let bytes: Vec<u8> = (*offset..length)
                .take(3000)
                .map(|offset| get_byte(id, offset))
                .collect();
            match side.write_bytes(id, &bytes) {
                Ok(0) => return,
                Ok(count) => *offset += count as u64,
                Err(error_code) => return self.end_sending(id, End::Stopped(error_code)),
            }
        }
        if get_plan(id) == Plan::Reset {
            side.reset_stream(id, 100 + id.0);
            self.end_sending(id, End::Reset(100 + id.0));
        } else {
            side.finish_stream(id);
            self.end_sending(id, End::Finished);
        }
    }

    fn read_stream(&mut self, side: &mut dyn Side, id: StreamId) -> Result<(), String> {
        let Some(received) = self.receiving.get_mut(&id) else {
            return Ok(());
        };
        let end = match side.read_bytes(id) {
            Ok(bytes) if bytes.is_empty() => return Ok(()),
            Ok(bytes) => {
                let offset = received.len() as u64;
                if !bytes
                    .iter()
                    .zip(offset..)
                    .all(|(&byte, offset)| byte == get_byte(id, offset))
                {
                    return Err(format!("stream {id} has wrong bytes after offset {offset}"));
                }
                received.extend(bytes);
                if get_plan(id) != Plan::Stop || (received.len() as u64) < ABORT_LENGTH {
                    self.readable.insert(id);
                    return Ok(());
                }
                side.stop_stream(id, 200 + id.0);
                received.truncate(ABORT_LENGTH as usize);
                End::Stopped(200 + id.0)
            }
            Err(end) => end,
        };
        let mut bytes = self.receiving.remove(&id).unwrap();
        if matches!(end, End::Reset(_)) {
            // The bytes were checked, but how many arrive before a reset depends on timing.
            bytes.clear();
        }
        self.transcript.received.insert(id, (bytes, end));
        Ok(())
    }

    fn is_complete(&self) -> bool {
        let half_count = 3 * STREAM_COUNT as usize;
        self.transcript.sent.len() == half_count && self.transcript.received.len() == half_count
    }
}

impl Side for (&mut Connection, &mut BufferPool) {
    fn open_stream(&mut self, is_bidirectional: bool) -> Option<StreamId> {
        self.0.open_stream(is_bidirectional)
    }

    fn write_bytes(&mut self, id: StreamId, bytes: &[u8]) -> Result<usize, u64> {
        match self.0.write(id, bytes, self.1) {
            Ok(length) => Ok(length),
            Err(StreamError::Stopped(error_code)) => Err(error_code),
            Err(StreamError::Closed) => Ok(0),
        }
    }

    fn read_bytes(&mut self, id: StreamId) -> Result<Vec<u8>, End> {
        let bytes = match self.0.peek(id) {
            Incoming::Data(bytes) => bytes[..bytes.len().min(READ_LIMIT)].to_vec(),
            Incoming::Pending | Incoming::Closed => Vec::new(),
            Incoming::Finished => return Err(End::Finished),
            Incoming::Reset(error_code) => return Err(End::Reset(error_code)),
        };
        self.0.consume(id, bytes.len(), self.1);
        Ok(bytes)
    }

    fn finish_stream(&mut self, id: StreamId) {
        self.0.finish(id);
    }

    fn reset_stream(&mut self, id: StreamId, error_code: u64) {
        self.0.reset(id, error_code, self.1);
    }

    fn stop_stream(&mut self, id: StreamId, error_code: u64) {
        self.0.stop(id, error_code, self.1);
    }
}

fn convert_to_varint(value: u64) -> VarInt {
    VarInt::from_u64(value).unwrap()
}

fn convert_to_quinn_id(id: StreamId) -> quinn_proto::StreamId {
    convert_to_varint(id.0).into()
}

impl Side for quinn_proto::Connection {
    fn open_stream(&mut self, is_bidirectional: bool) -> Option<StreamId> {
        let direction = if is_bidirectional { Dir::Bi } else { Dir::Uni };
        self.streams().open(direction).map(|id| StreamId(id.into()))
    }

    fn write_bytes(&mut self, id: StreamId, bytes: &[u8]) -> Result<usize, u64> {
        match self.send_stream(convert_to_quinn_id(id)).write(bytes) {
            Ok(length) => Ok(length),
            Err(WriteError::Stopped(error_code)) => {
                // quinn leaves the answer to STOP_SENDING to its application.
                self.reset_stream(id, error_code.into());
                Err(error_code.into())
            }
            Err(WriteError::Blocked | WriteError::ClosedStream) => Ok(0),
        }
    }

    fn read_bytes(&mut self, id: StreamId) -> Result<Vec<u8>, End> {
        let mut stream = self.recv_stream(convert_to_quinn_id(id));
        let Ok(mut chunks) = stream.read(true) else {
            return Ok(Vec::new());
        };
        let result = match chunks.next(READ_LIMIT) {
            Ok(Some(chunk)) => Ok(chunk.bytes.to_vec()),
            Ok(None) => Err(End::Finished),
            Err(ReadError::Blocked) => Ok(Vec::new()),
            Err(ReadError::Reset(error_code)) => Err(End::Reset(error_code.into())),
        };
        let _ = chunks.finalize();
        result
    }

    // These fail only if the peer has misbehaved, which the transcript then shows.
    fn finish_stream(&mut self, id: StreamId) {
        let _ = self.send_stream(convert_to_quinn_id(id)).finish();
    }

    fn reset_stream(&mut self, id: StreamId, error_code: u64) {
        let _ = self
            .send_stream(convert_to_quinn_id(id))
            .reset(convert_to_varint(error_code));
    }

    fn stop_stream(&mut self, id: StreamId, error_code: u64) {
        let _ = self
            .recv_stream(convert_to_quinn_id(id))
            .stop(convert_to_varint(error_code));
    }
}

pub struct Exchange {
    pub pair: Pair,
    server_script: Script,
    client_script: Script,
    step_count: u32,
}

impl Exchange {
    /// An established connection that uses `suite`, on which the scripts have not started.
    pub fn new(suite: SupportedCipherSuite, seed: u64) -> Self {
        use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider};

        let mut server_config = create_server_config();
        server_config.streams = StreamConfig {
            max_bidirectional_streams: CONCURRENCY,
            max_unidirectional_streams: CONCURRENCY,
            initial_stream_window: STREAM_WINDOW,
            initial_connection_window: CONNECTION_WINDOW,
            max_stream_window: 2 * STREAM_WINDOW,
            max_connection_window: 2 * CONNECTION_WINDOW,
            ..StreamConfig::default()
        };
        let mut provider = default_provider();
        // Initial packets need the second suite.
        provider.cipher_suites = vec![suite, cipher_suite::TLS13_AES_128_GCM_SHA256];
        let mut transport = TransportConfig::default();
        transport
            .max_concurrent_bidi_streams(CONCURRENCY.into())
            .max_concurrent_uni_streams(CONCURRENCY.into())
            .stream_receive_window(STREAM_WINDOW.into())
            .receive_window(CONNECTION_WINDOW.into())
            .keep_alive_interval(Some(Duration::from_millis(200)));
        let mut client_config = create_client_config(create_client_tls(provider, None));
        client_config.transport_config(Arc::new(transport));

        let mut pair = Pair::new(server_config, client_config, seed);
        pair.server.handler = Box::new(|_, _, _| {});
        pair.run_until(|pair| pair.server.events.contains(&Event::Established));
        pair.link.jitter = Duration::from_millis(6);
        pair.link.loss_probability = 0.04;
        Self {
            pair,
            server_script: Script::default(),
            client_script: Script::default(),
            step_count: 0,
        }
    }

    /// Runs to the end, and returns the transcripts of the server and the client.
    pub fn run_to_end(&mut self) -> Result<[Transcript; 2], String> {
        self.run_with(|_| {})
    }

    /// The state of the server's application, with the events that it has yet to handle.
    pub fn save_application(&self) -> (Script, Vec<Event>) {
        (self.server_script.clone(), self.pair.server.events.clone())
    }

    pub fn restore_application(&mut self, saved: (Script, Vec<Event>)) {
        (self.server_script, self.pair.server.events) = saved;
    }

    /// Like [`Self::run_to_end`], with a call of `after_step` after each step.
    pub fn run_with(
        &mut self,
        mut after_step: impl FnMut(&mut Self),
    ) -> Result<[Transcript; 2], String> {
        while !(self.server_script.is_complete() && self.client_script.is_complete()) {
            if self.pair.elapsed > TIMEOUT {
                let (server, client) = (&self.server_script, &self.client_script);
                return Err(format!(
                    "exchange stalled: server sends {:?} and receives {:?}, client sends {:?} and receives {:?}",
                    server.sending,
                    server.receiving.keys(),
                    client.sending,
                    client.receiving.keys()
                ));
            }
            self.run_step()?;
            after_step(self);
        }
        Ok([&mut self.server_script, &mut self.client_script]
            .map(|script| std::mem::take(&mut script.transcript)))
    }

    /// Runs both applications, and then the network for 2 ms.
    pub fn run_step(&mut self) -> Result<(), String> {
        if let Some(error) = self.pair.find_client_error() {
            return Err(format!("client failed: {error}"));
        }
        if let Some(reason) = self.pair.server.find_close_reason() {
            return Err(format!("server closed: {reason:?}"));
        }
        self.step_count += 1;
        self.inject_events();
        self.collect_server_events();
        self.collect_client_events();
        let server = &mut self.pair.server;
        let mut server_side = (
            &mut **server.connection.as_mut().unwrap(),
            &mut server.node.buffers,
        );
        self.server_script
            .run_step(&mut server_side, self.step_count % 500 < 350)?;
        self.client_script
            .run_step(&mut self.pair.client, self.step_count % 450 < 300)?;
        self.pair.run_for(STEP);
        Ok(())
    }

    /// Updates keys from both sides, rebinds, migrates, and sends datagrams, at unrelated periods.
    fn inject_events(&mut self) {
        let is_due = |period: u32| self.step_count.is_multiple_of(period);
        let pair = &mut self.pair;
        if is_due(211) {
            pair.client.force_key_update();
        }
        if is_due(307) {
            pair.server.connection().request_key_update();
        }
        if is_due(401) {
            pair.client_address.set_port(pair.client_address.port() + 1);
        }
        if self.step_count == 1000 {
            pair.client_address.set_ip([203, 0, 113, 9].into());
        }
        if is_due(17) {
            let _ = pair.client.datagrams().send(vec![7; 90].into(), true);
        }
        let (connection, buffers) = (
            pair.server.connection.as_mut().unwrap(),
            &mut pair.server.node.buffers,
        );
        if is_due(23)
            && let Some(datagram) = connection.peek_datagram().map(<[u8]>::to_vec)
        {
            connection.pop_datagram(buffers);
            let _ = connection.send_datagram(&[&datagram], buffers);
        }
    }

    fn collect_server_events(&mut self) {
        let script = &mut self.server_script;
        for event in self.pair.server.events.drain(..) {
            match event {
                Event::Readable(id) => script.mark_readable(id),
                Event::Writable(id) => drop(script.writable.insert(id)),
                Event::Stopped { id, error_code } => {
                    script.end_sending(id, End::Stopped(error_code))
                }
                Event::StreamsAvailable => script.is_open_blocked = false,
                _ => {}
            }
        }
    }

    /// The client is not under test, so it polls all of its streams instead of following events.
    fn collect_client_events(&mut self) {
        let script = &mut self.client_script;
        self.pair.client_events.clear();
        for direction in [Dir::Bi, Dir::Uni] {
            while let Some(id) = self.pair.client.streams().accept(direction) {
                script.mark_readable(StreamId(id.into()));
            }
        }
        script.is_open_blocked = false;
        script.writable.extend(script.sending.keys());
        script.readable.extend(script.receiving.keys());
    }
}
