//! Client connections as plain buffers, which the simulation moves between gateways.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use quic_handoff_application::{
    Connection, ConnectionKey, Connections, DatagramError, DatagramExpiry, Direction, Incoming,
    Instant, PathStatistics, ServerId, StreamError, StreamId, Unavailable,
};
use quic_handoff_gateway::application::GatewayState;

/// How one direction of a stream ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    Finished,
    Reset(u64),
}

#[derive(Default)]
pub struct Stream {
    /// Everything that the client has sent.
    pub sent: Vec<u8>,
    pub sent_end: Option<End>,
    pub received: Vec<u8>,
    pub received_end: Option<End>,
    /// How many more bytes flow control admits towards the client.
    pub credit: usize,
    consumed_length: usize,
    is_input_closed: bool,
}

pub struct FakeConnection {
    pub key: ConnectionKey,
    pub epoch: u64,
    pub age: Duration,
    pub timer: Option<Duration>,
    pub streams: BTreeMap<StreamId, Stream>,
    pub datagrams: Vec<Vec<u8>>,
    pub last_expiry: Option<DatagramExpiry>,
    pub is_datagram_queue_full: bool,
    pub statistics: PathStatistics,
    pub close_code: Option<u64>,
    pub is_closed: bool,
    pub is_webtransport: bool,
}

impl FakeConnection {
    pub fn new(key: ConnectionKey) -> Self {
        Self {
            key,
            epoch: 0,
            age: Duration::ZERO,
            timer: None,
            streams: BTreeMap::new(),
            datagrams: Vec::new(),
            last_expiry: None,
            is_datagram_queue_full: false,
            statistics: PathStatistics::default(),
            close_code: None,
            is_closed: false,
            is_webtransport: false,
        }
    }

    fn get_stream(&mut self, stream: StreamId) -> &mut Stream {
        self.streams.get_mut(&stream).unwrap()
    }
}

impl Connection for FakeConnection {
    fn key(&self) -> ConnectionKey {
        self.key
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn server_id(&self) -> ServerId {
        unimplemented!("the gateway does not depend on its node")
    }

    fn client_address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, 1).into()
    }

    fn protocol(&self) -> &[u8] {
        b"test"
    }

    fn server_name(&self) -> Option<&str> {
        None
    }

    fn client_certificate(&self) -> Option<&[u8]> {
        None
    }

    fn request_path(&self) -> Option<&str> {
        self.is_webtransport.then_some("/")
    }

    fn round_trip_time(&self) -> Duration {
        Duration::ZERO
    }

    fn age(&self) -> Duration {
        self.age
    }

    fn set_timer(&mut self, deadline: Option<Duration>) {
        self.timer = deadline;
    }

    fn peek(&mut self, stream: StreamId) -> Incoming<'_> {
        let stream = self.get_stream(stream);
        let unread = &stream.sent[stream.consumed_length..];
        let end = match stream.sent_end {
            _ if stream.is_input_closed => return Incoming::Closed,
            Some(End::Reset(code)) => Incoming::Reset(code),
            _ if !unread.is_empty() => return Incoming::Data(&unread[..unread.len().min(5_000)]),
            Some(End::Finished) => Incoming::Finished,
            None => return Incoming::Pending,
        };
        stream.is_input_closed = true;
        end
    }

    fn consume(&mut self, stream: StreamId, length: usize) {
        self.get_stream(stream).consumed_length += length;
    }

    fn stop(&mut self, stream: StreamId, error_code: u64) {
        let stream = self.get_stream(stream);
        stream.is_input_closed = true;
        stream.sent_end.get_or_insert(End::Reset(error_code));
    }

    fn open_stream(&mut self, _direction: Direction) -> Option<StreamId> {
        unimplemented!("the gateway opens no streams")
    }

    fn reserve(&mut self, stream: StreamId, length: usize) -> Result<usize, StreamError> {
        Ok(self.get_stream(stream).credit.min(length))
    }

    fn write(&mut self, stream: StreamId, bytes: &[u8]) -> Result<usize, StreamError> {
        let length = self.reserve(stream, bytes.len())?;
        let stream = self.get_stream(stream);
        assert_eq!(stream.received_end, None);
        stream.received.extend_from_slice(&bytes[..length]);
        stream.credit -= length;
        Ok(length)
    }

    fn finish(&mut self, stream: StreamId) {
        assert_eq!(
            self.get_stream(stream).received_end.replace(End::Finished),
            None
        );
    }

    fn reset(&mut self, stream: StreamId, error_code: u64) {
        assert_eq!(
            self.get_stream(stream)
                .received_end
                .replace(End::Reset(error_code)),
            None
        );
    }

    fn max_datagram_size(&self) -> Option<usize> {
        Some(1_200)
    }

    fn send_datagram(&mut self, parts: &[&[u8]]) -> Result<(), DatagramError> {
        self.datagrams.push(parts.concat());
        Ok(())
    }

    fn send_datagram_with_expiry(
        &mut self,
        parts: &[&[u8]],
        expiry: DatagramExpiry,
    ) -> Result<(), DatagramError> {
        self.last_expiry = Some(expiry);
        self.send_datagram(parts)
    }

    fn has_datagram_capacity(&self, _length: usize) -> bool {
        !self.is_datagram_queue_full
    }

    fn path_statistics(&self) -> PathStatistics {
        self.statistics
    }

    fn is_closed(&self) -> bool {
        self.is_closed
    }

    fn close(&mut self, error_code: u64, _reason: &str) {
        self.close_code.get_or_insert(error_code);
    }
}

/// A connection, and where it is.
pub struct Client {
    pub connection: FakeConnection,
    pub node: usize,
    /// It is `None` once the connection has ended.
    pub state: Option<GatewayState>,
    /// The saved state while the connection is frozen.
    pub snapshot: Option<Vec<u8>>,
}

/// The connections as the gateway of `node` sees them. A key is an index into `clients`.
pub struct NodeView<'a> {
    pub now: Instant,
    pub node: usize,
    pub clients: &'a mut [Client],
}

impl Connections<GatewayState> for NodeView<'_> {
    fn now(&self) -> Instant {
        self.now
    }

    fn is_descriptor_readable(&self) -> bool {
        true
    }

    fn access(
        &mut self,
        key: ConnectionKey,
        action: &mut dyn FnMut(&mut GatewayState, &mut dyn Connection),
    ) -> Result<(), Unavailable> {
        let client = &mut self.clients[key.to_bits() as usize];
        let state = client
            .state
            .as_mut()
            .filter(|_| client.node == self.node)
            .ok_or(Unavailable::Absent)?;
        if client.snapshot.is_some() {
            return Err(Unavailable::Frozen);
        }
        action(state, &mut client.connection);
        Ok(())
    }
}
