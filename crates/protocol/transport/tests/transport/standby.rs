//! The replication log of one connection: the owner's output gate, and the standby's replica.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use quic_handoff_snapshot::{Application, FORMAT_VERSION, Snapshot};
use quic_handoff_transport::{Connection, LoggedState, PacketNumbers, ReplayedTransport, Transmit};
use quic_handoff_types::Instant;

/// The replica starts again when its deltas are this long.
const MAX_DELTA_BYTES: usize = 60_000;

type Datagram = (Transmit, Vec<u8>);

#[derive(Default)]
pub struct Standby {
    logged: LoggedState,
    logged_numbers: PacketNumbers,
    base: Vec<u8>,
    deltas: Vec<u8>,
    /// The datagrams that wait for the next record, with their packet numbers.
    held: Vec<(PacketNumbers, Datagram)>,
    released: VecDeque<Datagram>,
    /// The number after that of each packet that has left, on any owner.
    sent_ends: BTreeSet<u64>,
    pub record_count: u64,
    pub held_count: u64,
}

impl Standby {
    /// Takes the datagram that `connection` has just written.
    pub fn push_datagram(&mut self, connection: &Connection, datagram: Datagram) {
        let numbers = connection.get_packet_numbers();
        let must_wait = !self.held.is_empty()
            || self.deltas.is_empty()
            || connection.has_durable_change(&self.logged)
            || !numbers.is_reserved_by(self.logged_numbers);
        self.held.push((numbers, datagram));
        self.held_count += u64::from(must_wait);
        if !must_wait {
            self.release_datagrams();
        }
    }

    pub fn pop_released(&mut self) -> Option<Datagram> {
        self.released.pop_front()
    }

    pub fn is_record_due(&self, connection: &Connection) -> bool {
        !self.held.is_empty()
            || self.deltas.is_empty()
            || connection.has_durable_change(&self.logged)
            || (connection.get_packet_numbers()).needs_renewal_of(self.logged_numbers)
    }

    /// Gives the standby the connection's present state.
    pub fn write_record(&mut self, now: Instant, connection: &mut Connection) {
        if self.deltas.len() > MAX_DELTA_BYTES {
            self.restart_replica();
        }
        if self.deltas.is_empty() || connection.needs_base(&self.logged) {
            let base = Snapshot {
                format_version: FORMAT_VERSION,
                transport: Some(connection.capture_base(now, &mut self.logged)),
                application: Some(Application::default()),
                ..Snapshot::default()
            };
            self.base = base.encode().to_vec();
        }
        connection.write_delta(&mut self.logged, &mut self.deltas);
        self.logged_numbers = connection.get_packet_numbers();
        self.record_count += 1;
    }

    /// Lets the held datagrams leave, and checks that none repeats a packet number.
    pub fn release_datagrams(&mut self) {
        for (numbers, datagram) in self.held.drain(..) {
            assert!(
                self.sent_ends.insert(numbers.sent_end),
                "{numbers:?} repeats"
            );
            self.released.push_back(datagram);
        }
    }

    /// Drops the held datagrams, and returns the snapshot of a successor.
    pub fn build_snapshot(&mut self, elapsed: Duration) -> Vec<u8> {
        self.held.clear();
        let (mut transport, mut input) = (ReplayedTransport::default(), &self.deltas[..]);
        while !input.is_empty() {
            transport.apply_delta(&mut input).unwrap();
        }
        let mut snapshot = Snapshot::decode(&self.base).unwrap();
        (transport.complete_snapshot(snapshot.transport.as_mut().unwrap(), elapsed)).unwrap();
        self.restart_replica();
        snapshot.encode().to_vec()
    }

    pub fn deltas(&self) -> &[u8] {
        &self.deltas
    }

    pub fn base(&self) -> &[u8] {
        &self.base
    }

    fn restart_replica(&mut self) {
        (self.logged, self.deltas) = Default::default();
    }
}
