//! A host whose connections are only keys, which asserts the order of the endpoint's calls.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_handoff::{
    Candidate, CopyHost, HandoffHost, Outcome, Refusal, Snapshot, SourceHost, Step, TargetHost,
    Usage, compute_cooldown,
};
use quic_handoff_health::HealthHost;
use quic_handoff_locator::LocatorHost;
use quic_handoff_peer::{PeerOutput, Route};
use quic_handoff_types::{ClientResponse, ConnectionKey, Instant, ServerId, WorkerId};

pub const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Running,
    Frozen,
    Committed,
    Prepared,
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub role: Role,
    pub epoch: u64,
    pub snapshot_size: usize,
    pub movable_at: Instant,
}

/// A change of a connection's role, for the checks that span workers.
pub enum Transition {
    Stopped,
    Started,
}

#[derive(Default)]
pub struct Worker {
    pub now: Instant,
    pub entries: BTreeMap<ConnectionKey, Entry>,
    pub capacity: usize,
    pub is_link_congested: bool,
    /// Whether the site is congested, and the recovery budget is empty.
    pub lacks_tokens: bool,
    /// How long clients are expected to take to confirm a target, if not zero.
    pub client_delays: BTreeMap<ConnectionKey, Duration>,
    /// Replaces the confirmation that every client gives at once.
    pub client_response: Option<ClientResponse>,
    /// The fraction of a core that the worker reports for each connection.
    pub connection_cores: BTreeMap<ConnectionKey, f64>,
    /// The entries that are groups, with their member counts.
    pub member_counts: BTreeMap<ConnectionKey, u64>,
    pub refusal: Option<Refusal>,
    /// The transmit queue is not empty before this time.
    pub flushed_at: Instant,
    pub first_output_check_at: Option<Instant>,
    pub outbox: Vec<(WorkerId, Route, Vec<u8>)>,
    /// Each step, with the length of `outbox` at that moment.
    pub steps: Vec<(Step, usize)>,
    /// Whether a COMMIT was flushed while a connection was still frozen.
    pub has_flushed_before_removal: bool,
    pub transitions: Vec<(ConnectionKey, Transition)>,
    pub forwarded_packets: Vec<(WorkerId, u32)>,
    /// What a pass of a copy reads. With 0, nothing is copied.
    pub pass_size: usize,
    /// For each running copy, its connection and the bytes that its current pass has read.
    pub copies: BTreeMap<u64, (ConnectionKey, usize)>,
    pub copy_count: usize,
    /// How far the clock advances in a freeze, and the number of freezes.
    pub save_time: Duration,
    pub freeze_count: usize,
    /// If set, each connection is busy until this long after its entry in `preparation_times`.
    pub call_duration: Option<Duration>,
    pub preparation_times: BTreeMap<ConnectionKey, Instant>,
}

/// Snapshot bytes that depend on the key and their offset, so a misplaced fragment shows.
pub fn build_snapshot(key: ConnectionKey, size: usize) -> Vec<u8> {
    let period: Vec<u8> = (0..251u64)
        .map(|offset| (key.to_bits().wrapping_mul(offset + 1) >> 13) as u8)
        .collect();
    let mut bytes = period.repeat(size / period.len() + 1);
    bytes.truncate(size);
    bytes
}

impl Worker {
    fn change_role(&mut self, key: ConnectionKey, from: Role, to: Role) -> &mut Entry {
        let entry = self.entries.get_mut(&key).unwrap();
        assert_eq!(entry.role, from);
        entry.role = to;
        entry
    }

    fn start(&mut self, key: ConnectionKey, from: Role, epoch: u64, frozen_for: Duration) {
        let movable_at = self.now + compute_cooldown(frozen_for);
        let entry = self.change_role(key, from, Role::Running);
        (entry.epoch, entry.movable_at) = (epoch, movable_at);
        self.transitions.push((key, Transition::Started));
    }

    fn remove(&mut self, key: ConnectionKey, role: Role) {
        assert_eq!(self.entries.remove(&key).unwrap().role, role);
    }
}

impl PeerOutput for Worker {
    fn send_message(&mut self, destination: WorkerId, route: Route, message: &[u8]) {
        assert!(message.len() <= 1_200);
        self.outbox.push((destination, route, message.to_vec()));
    }
}

impl LocatorHost for Worker {
    type Packet = u32;

    fn forward_packet(&mut self, _key: ConnectionKey, owner: WorkerId, packet: u32) {
        self.forwarded_packets.push((owner, packet));
    }

    fn find_local_epoch(&mut self, key: ConnectionKey) -> Option<u64> {
        self.get_epoch(key)
    }
}

impl HealthHost for Worker {
    fn get_epoch(&mut self, key: ConnectionKey) -> Option<u64> {
        self.entries
            .get(&key)
            .filter(|entry| entry.role != Role::Committed)
            .map(|entry| entry.epoch)
    }

    fn list_connections(&mut self, keys: &mut Vec<ConnectionKey>) {
        let running = self
            .entries
            .iter()
            .filter(|(_, entry)| entry.role == Role::Running);
        keys.extend(running.map(|(key, _)| key));
    }

    fn list_members(&mut self, key: ConnectionKey) -> Option<Vec<(ConnectionKey, u64)>> {
        let indexes = 0..*self.member_counts.get(&key)?;
        Some(
            indexes
                .map(|it| (ConnectionKey::from_bits(key.to_bits() ^ (it + 1) << 40), 0))
                .collect(),
        )
    }

    fn poll_client_response(&mut self, key: ConnectionKey) -> Option<ClientResponse> {
        (self.entries.get(&key)?.role == Role::Running).then(|| ClientResponse {
            expected_delay: self.client_delays.get(&key).copied().unwrap_or_default(),
            ..self.client_response.unwrap_or(ClientResponse {
                is_confirmed: true,
                ..ClientResponse::default()
            })
        })
    }

    fn require_full_size_confirmation(&mut self, _: ConnectionKey) {}
}

impl HandoffHost for Worker {
    fn read_clock(&mut self) -> Instant {
        self.now
    }

    fn flush_messages(&mut self) {
        let is_committing = matches!(self.steps.last(), Some((Step::Committed, _)));
        self.has_flushed_before_removal |=
            is_committing && self.entries.values().any(|it| it.role == Role::Frozen);
    }

    fn reach_step(&mut self, step: Step) {
        self.steps.push((step, self.outbox.len()));
    }
}

impl CopyHost for Worker {
    fn count_copyable_bytes(&mut self, key: ConnectionKey) -> usize {
        self.pass_size.min(self.entries[&key].snapshot_size)
    }

    fn start_copy(&mut self, copy_id: u64, key: ConnectionKey, _: Duration) {
        let mut keys = self.copies.values().map(|copy| copy.0);
        assert!(keys.all(|other| other != key), "{key} has two copies");
        self.copies.insert(copy_id, (key, 0));
        self.copy_count += 1;
    }

    fn read_copy(
        &mut self,
        copy_id: u64,
        chunk: &mut Vec<u8>,
        max_length: usize,
    ) -> Result<bool, Refusal> {
        let (_, read_size) = self.copies.get_mut(&copy_id).unwrap();
        chunk.resize(max_length.min(self.pass_size - *read_size), 1);
        *read_size = (*read_size + chunk.len()) % self.pass_size;
        Ok(*read_size == 0)
    }

    fn end_copy(&mut self, copy_id: u64) {
        self.copies.remove(&copy_id);
    }
}

impl SourceHost for Worker {
    type Frozen = ();

    fn check_candidate(&mut self, key: ConnectionKey) -> Candidate {
        match self
            .entries
            .get(&key)
            .filter(|entry| entry.role == Role::Running)
        {
            None => Candidate::Gone,
            Some(entry) if self.now < entry.movable_at => Candidate::Delayed(Refusal::Cooldown),
            Some(entry) => {
                let can_freeze = self.call_duration.is_none_or(|duration| {
                    (self.preparation_times.get(&key)).is_some_and(|it| self.now >= *it + duration)
                });
                Candidate::new(can_freeze, entry.snapshot_size)
            }
        }
    }

    fn prepare_freeze(&mut self, key: ConnectionKey) {
        self.preparation_times.entry(key).or_insert(self.now);
    }

    fn get_usage(&mut self, key: ConnectionKey) -> Usage {
        Usage {
            cores: self.connection_cores.get(&key).copied().unwrap_or(0.0),
            ..Usage::default()
        }
    }

    fn take_congestion_tokens(&mut self, _: u32) -> bool {
        !self.lacks_tokens
    }

    fn is_link_congested(&self) -> bool {
        self.is_link_congested
    }

    fn freeze(&mut self, key: ConnectionKey, _target: ServerId) -> Result<((), Snapshot), Refusal> {
        self.now += self.save_time;
        self.freeze_count += 1;
        self.preparation_times.remove(&key);
        self.transitions.push((key, Transition::Stopped));
        let entry = self.change_role(key, Role::Running, Role::Frozen);
        Ok((
            (),
            Snapshot {
                epoch: entry.epoch,
                bytes: build_snapshot(key, entry.snapshot_size).into(),
            },
        ))
    }

    fn resume(&mut self, key: ConnectionKey, (): (), frozen_for: Duration) {
        self.start(key, Role::Frozen, self.entries[&key].epoch, frozen_for);
    }

    fn mark_output(&mut self) -> u64 {
        0
    }

    fn poll_output(&mut self, _key: ConnectionKey, _mark: u64) -> bool {
        self.now >= self.flushed_at
    }

    /// Like a real worker, it takes 100 ms to notice that the whole queue does not move.
    fn is_output_blocked(&mut self, _key: ConnectionKey) -> bool {
        let first_check_at = *self.first_output_check_at.get_or_insert(self.now);
        (first_check_at + Duration::from_millis(100)..self.flushed_at).contains(&self.now)
    }

    fn commit(&mut self, key: ConnectionKey, (): (), _target: WorkerId) -> Duration {
        assert!(
            self.now >= self.flushed_at,
            "COMMIT overtook the transmit queue"
        );
        self.change_role(key, Role::Frozen, Role::Committed);
        IDLE_TIMEOUT
    }

    fn finish(&mut self, key: ConnectionKey, outcome: Outcome<'_>) {
        if let Outcome::Released {
            snapshot,
            epoch,
            frozen_for,
        } = outcome
        {
            assert!(snapshot == build_snapshot(key, self.entries[&key].snapshot_size));
            self.start(key, Role::Committed, epoch, frozen_for);
        } else {
            self.remove(key, Role::Committed);
        }
    }
}

impl TargetHost for Worker {
    type Prepared = ();

    fn get_free_capacity(&mut self) -> usize {
        self.capacity.saturating_sub(self.entries.len())
    }

    fn can_hold_groups(&mut self) -> bool {
        !self.member_counts.is_empty()
    }

    fn prepare(&mut self, key: ConnectionKey, snapshot: &[u8]) -> Result<(), Refusal> {
        assert!(snapshot == build_snapshot(key, snapshot.len()));
        assert!(
            self.entries.len() < self.capacity,
            "the OFFER exceeded its credit"
        );
        if let Some(refusal) = self.refusal {
            return Err(refusal);
        }
        if self.entries.contains_key(&key) {
            return Err(Refusal::Duplicate);
        }
        let entry = Entry {
            role: Role::Prepared,
            epoch: 0,
            snapshot_size: snapshot.len(),
            movable_at: self.now,
        };
        self.entries.insert(key, entry);
        Ok(())
    }

    fn activate(&mut self, key: ConnectionKey, (): (), epoch: u64, frozen_for: Duration) {
        self.start(key, Role::Prepared, epoch, frozen_for);
    }

    fn discard(&mut self, key: ConnectionKey, (): (), _source: WorkerId) -> Duration {
        self.remove(key, Role::Prepared);
        IDLE_TIMEOUT
    }
}
