//! Records the histories that the checker checks, and a human-readable log.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use quic_handoff_checker::{
    Drain, Fault, FaultKind, Histories, OwnerChange, Report, Run, check_histories,
};
use quic_handoff_history::{ApplicationRecord, ClientRecord, Direction, WireRecord};
use quic_handoff_routing::{CaptureReader, RecordKind};
use quic_handoff_types::Instant;
use rustc_hash::{FxHashMap, FxHasher};

use crate::availability::Absence;
use crate::credentials::CONNECTION_ID_KEY;
use crate::network::{Socket, resolve_address};
use crate::replication::Fences;
use crate::{Action, DrainOutcome, LinkConditions, Scenario, Totals};

/// How long after its READY a target's failure can take connections that it has not yet sent for.
const IN_DOUBT_PERIOD_US: u64 = 5_000_000;

struct WireEntry {
    time: Instant,
    server_id: u16,
    direction: Direction,
    client_address: SocketAddr,
    /// The datagram's range in `Recorder::wire_bytes`.
    range: Range<usize>,
    /// The tunnel session that has carried it.
    session_id: Option<u64>,
}

pub(crate) struct Recorder {
    log: Vec<(Instant, String)>,
    pub invariant_violations: Vec<String>,
    pub totals: Totals,
    pub drains: Vec<Drain>,
    /// The targets to which each of `drains` was restricted, if any.
    pub drain_targets: Vec<Vec<u16>>,
    pub drain_outcomes: Vec<DrainOutcome>,
    pub absences: Vec<Absence>,
    /// When each node started.
    pub start_times: Vec<(u16, Instant)>,
    /// The index in `faults` of each fault of a router, and that router.
    router_faults: Vec<(usize, u8)>,
    /// When each router first got a packet of each client.
    router_clients: FxHashMap<(u8, u64), Instant>,
    activations: Vec<OwnerChange>,
    pub commits: Vec<OwnerChange>,
    /// The epoch of each connection's latest activation.
    epochs: FxHashMap<u64, u64>,
    /// When each node sent a READY.
    pub ready_times: Vec<(u16, Instant)>,
    pub application_sender: Sender<ApplicationRecord>,
    application_receiver: Receiver<ApplicationRecord>,
    pub faults: Vec<Fault>,
    pub fences: Fences,
    /// With replication: the highest epoch at which each group has run.
    pub group_epochs: FxHashMap<u64, u64>,
    records_packets: bool,
    wire: Vec<WireEntry>,
    wire_bytes: Vec<u8>,
    capture_reader: CaptureReader,
}

impl Recorder {
    pub(crate) fn new(records_packets: bool) -> Self {
        let (application_sender, application_receiver) = mpsc::channel();
        Self {
            log: Vec::new(),
            invariant_violations: Vec::new(),
            totals: Totals::default(),
            drains: Vec::new(),
            drain_targets: Vec::new(),
            drain_outcomes: Vec::new(),
            absences: Vec::new(),
            start_times: Vec::new(),
            router_faults: Vec::new(),
            router_clients: FxHashMap::default(),
            activations: Vec::new(),
            commits: Vec::new(),
            epochs: FxHashMap::default(),
            ready_times: Vec::new(),
            application_sender,
            application_receiver,
            faults: Vec::new(),
            fences: Fences::default(),
            group_epochs: FxHashMap::default(),
            records_packets,
            wire: Vec::new(),
            wire_bytes: Vec::new(),
            capture_reader: CaptureReader::default(),
        }
    }

    pub(crate) fn log(&mut self, time: Instant, message: fmt::Arguments<'_>) {
        self.log.push((time, message.to_string()));
    }

    /// The log in the order of time. A worker logs ahead of the simulation's time.
    pub(crate) fn format_log(&mut self, includes_packets: bool) -> String {
        for entry in self.wire.iter().filter(|_| includes_packets) {
            let WireEntry {
                server_id,
                direction,
                client_address,
                range,
                ..
            } = entry;
            let form = if self.wire_bytes[range.start] & 0x80 == 0 {
                "short"
            } else {
                "long"
            };
            let message = format!(
                "node {server_id} {direction:?} {client_address}: {} bytes, {form} header",
                range.len()
            );
            self.log.push((entry.time, message));
        }
        self.log.sort_by_key(|(time, _)| *time);
        let lines = self
            .log
            .iter()
            .map(|(time, message)| format!("{:>10} us  {message}\n", time.as_micros()));
        lines.collect()
    }

    pub(crate) fn record_violation(&mut self, time: Instant, description: fmt::Arguments<'_>) {
        self.invariant_violations
            .push(format!("at {} us: {description}", time.as_micros()));
    }

    pub(crate) fn record_fault(
        &mut self,
        kind: FaultKind,
        start: Instant,
        duration: Duration,
    ) -> &mut Fault {
        let (start_us, end_us) = (start.as_micros(), (start + duration).as_micros());
        self.faults.push(Fault::new(kind, start_us, end_us));
        self.faults.last_mut().expect("a fault was just added")
    }

    /// Ends the time in which an evicted process of node `server_id` may send.
    pub(crate) fn record_process_exit(&mut self, time: Instant, server_id: u16) {
        let crashes = self
            .faults
            .iter_mut()
            .filter(|it| it.kind == FaultKind::Crash(server_id));
        for exit_us in crashes.filter_map(|fault| fault.evicted_exit_us.as_mut()) {
            *exit_us = time.as_micros().min(*exit_us);
        }
    }

    /// Notes that the latest fault hit router `index`.
    pub(crate) fn record_faulty_router(&mut self, index: u8) {
        self.router_faults.push((self.faults.len() - 1, index));
    }

    /// Notes that router `index` got a packet from the client at `address`.
    pub(crate) fn record_router_client(&mut self, time: Instant, index: u8, address: SocketAddr) {
        if let Socket::Client { index: client, .. } = resolve_address(address) {
            (self.router_clients.entry((index, client as u64))).or_insert(time);
        }
    }

    /// Notes that the node is out of service until it next rejoins.
    pub(crate) fn record_absence(&mut self, time: Instant, server_id: u16) {
        self.absences.push(Absence {
            server_id,
            start_us: time.as_micros(),
            end_us: None,
        });
    }

    /// The epoch of the latest activation of the connection `key`.
    pub(crate) fn get_epoch(&self, key: u64) -> Option<u64> {
        self.epochs.get(&key).copied()
    }

    /// Notes that the connection `key` runs on the node, at the ownership epoch `epoch`.
    pub(crate) fn record_owner(&mut self, time: Instant, server_id: u16, key: u64, epoch: u64) {
        if self.epochs.insert(key, epoch) != Some(epoch) {
            self.activations.push(OwnerChange {
                key,
                server_id,
                time_us: time.as_micros(),
            });
        }
    }

    /// Adds `duration` to each crash that ends after `min_end_time`, if its node `is_stopped`.
    pub(crate) fn extend_crashes(
        &mut self,
        is_stopped: impl Fn(u16) -> bool,
        min_end_time: Instant,
        duration: Duration,
    ) {
        for fault in &mut self.faults {
            if matches!(fault.kind, FaultKind::Crash(node) if is_stopped(node))
                && fault.end_us > min_end_time.as_micros()
            {
                fault.end_us += duration.as_micros() as u64;
            }
        }
    }

    /// The latest drain of the node.
    pub(crate) fn get_drain(&mut self, server_id: u16) -> Option<&mut Drain> {
        self.drains
            .iter_mut()
            .rfind(|drain| drain.server_id == server_id)
    }

    /// Notes that the node may send again after its latest drain.
    pub(crate) fn record_rejoin(&mut self, time: Instant, server_id: u16) {
        for drain in self
            .drains
            .iter_mut()
            .filter(|drain| drain.server_id == server_id)
        {
            drain.rejoined_us.get_or_insert(time.as_micros());
        }
        for absence in (self.absences.iter_mut()).filter(|it| it.server_id == server_id) {
            absence.end_us.get_or_insert(time.as_micros());
        }
    }

    pub(crate) fn record_packet(
        &mut self,
        time: Instant,
        server_id: u16,
        direction: Direction,
        client_address: SocketAddr,
        datagram: &[u8],
    ) {
        if !self.records_packets {
            return;
        }
        let start = self.wire_bytes.len();
        self.wire_bytes.extend_from_slice(datagram);
        let range = start..self.wire_bytes.len();
        self.wire.push(WireEntry {
            time,
            server_id,
            direction,
            client_address,
            range,
            session_id: None,
        });
    }

    /// Records the client packets in a tunnel datagram that passes the node's interface in
    /// `direction`. Packets that nodes forward to each other are not part of the history.
    pub(crate) fn record_tunnel_datagram(
        &mut self,
        time: Instant,
        server_id: u16,
        direction: Direction,
        datagram: &mut [u8],
    ) {
        let Some(mut records) = self.capture_reader.read_records(datagram) else {
            return;
        };
        let (session_id, first_index) = (records.session_id, self.wire.len());
        while let Some((header, payload)) = records.next_record() {
            match (header.kind, direction) {
                (
                    RecordKind::Client {
                        client_address,
                        hop_count: 0,
                        ..
                    },
                    Direction::FromClient,
                )
                | (RecordKind::Reply { client_address, .. }, Direction::ToClient) => {
                    self.record_packet(time, server_id, direction, client_address, payload);
                }
                (RecordKind::Client { hop_count, .. }, _) => {
                    self.totals.max_hop_count = self.totals.max_hop_count.max(hop_count);
                }
                _ => {}
            }
        }
        for entry in &mut self.wire[first_index..] {
            entry.session_id = Some(session_id);
        }
    }

    /// A hash of the time, node and length of every packet. TLS randomness changes only their content.
    pub(crate) fn compute_digest(&self) -> u64 {
        let mut hasher = FxHasher::default();
        for entry in &self.wire {
            (entry.time, entry.server_id, entry.range.len()).hash(&mut hasher);
        }
        hasher.finish()
    }

    pub(crate) fn check_histories(
        &self,
        scenario: &Scenario,
        key_log: &str,
        clients: Vec<ClientRecord<'_>>,
    ) -> Report {
        if !scenario.checks_histories {
            return check_histories(&Histories::default(), 1);
        }
        let wire = self.wire.iter().map(|entry| WireRecord {
            time_us: entry.time.as_micros(),
            server_id: entry.server_id,
            direction: entry.direction,
            client_address: entry.client_address,
            datagram: &self.wire_bytes[entry.range.clone()],
        });
        let mut faults = self.faults.clone();
        for fault in &mut faults {
            fault.is_before_ready = self.is_before_ready(fault);
        }
        // A member of a room also waits for the other members' packets.
        for &(index, router) in self.router_faults.iter().filter(|_| !scenario.has_rooms()) {
            let end_us = faults[index].end_us;
            let clients = (self.router_clients.iter())
                .filter(|(key, time)| key.0 == router && time.as_micros() <= end_us);
            faults[index].connections = Some(clients.map(|(key, _)| key.1).collect());
        }
        let has_slow_target = scenario
            .actions
            .iter()
            .any(|(_, action)| can_slow_target(action));
        let fenced = self.wire.iter().filter(|entry| {
            let reply = &self.wire_bytes[entry.range.clone()];
            (entry.session_id).is_some_and(|it| self.fences.is_fenced(it, reply))
        });
        let histories = Histories {
            key_log,
            clients,
            applications: self.application_receiver.try_iter().collect(),
            wire: wire.collect(),
            run: Run {
                connection_id_key: CONNECTION_ID_KEY,
                drains: self.drains.clone(),
                faults,
                has_slow_target,
                has_routers: scenario.router_count > 0,
                has_replication: scenario.has_replication,
                fenced_packets: fenced
                    .map(|it| (it.server_id, it.time.as_micros()))
                    .collect(),
                activations: self.activations.clone(),
                commits: Some(self.commits.clone()),
                ..Run::default()
            },
        };
        check_histories(&histories, 1)
    }

    fn is_before_ready(&self, fault: &Fault) -> bool {
        let Some(faulty_node) = fault.get_faulty_node() else {
            return false;
        };
        let period = fault.start_us.saturating_sub(IN_DOUBT_PERIOD_US)..fault.end_us;
        !(self.ready_times.iter()).any(|&(server_id, time)| {
            server_id == faulty_node && period.contains(&time.as_micros())
        })
    }
}

/// Whether `action` can raise a target's round trip above 2 ms, or the time until its READY above 10 ms.
fn can_slow_target(action: &Action) -> bool {
    match action {
        Action::Delay { action, .. } => can_slow_target(action),
        Action::ImpairLink { conditions, .. } => *conditions != LinkConditions::CUT,
        Action::Starve { .. } | Action::SlowDown { .. } => true,
        _ => false,
    }
}
