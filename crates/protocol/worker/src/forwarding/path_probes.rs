//! Tests that client packets reach every worker of another node without this one.
//!
//! Heartbeats and handoff messages use other ports than client packets, and a client's acknowledgment
//! may have come through the source. So each member that passes client packets on is asked to relay a
//! padded probe to the target's tunnel sockets.
//!
//! With each retry, the same relay also gets a probe for this worker. While that one is unanswered too, the fault is the
//! relay's or this node's, and says nothing about the target. The probes then also go to the relay's
//! control socket, which heartbeats reach. The target is
//! asked to send them too, which also covers a router that this node does not hear. Such a router may
//! not reach this node either, so a third node's answer also shows that it works.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_peer::Route;
use quic_handoff_routing::{Channel, Endpoint, ForwardTag, Incarnation, MemberState, RecordKind};
use quic_handoff_types::{Instant, ServerId, WorkerId};
use quic_handoff_worker_messages::{PathCheck, PathResult};

use crate::egress::{BUDGET_RETRY_INTERVAL, Egress, PROBE_SEQUENCE_FLAG, Recovery, is_path_probe};

const RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// A path fails after this many retries. That outlasts the detection of a paused or dead target.
const MAX_MISS_COUNT: u8 = 80;
/// From this many on, the check is [`PathResult::Late`].
const LATE_MISS_COUNT: u8 = 4;
/// A relay also gets probes on its control socket after this many attempts without an answer.
const CONTROL_SOCKET_MISS_COUNT: u8 = 3;
/// A relay is left out after this many retries in a row in which it has not reached this worker.
const MAX_RELAY_MISS_COUNT: u8 = 12;
/// With more pairs of a relay and a worker, a check tests a sample that covers each relay and worker.
const MAX_PAIR_COUNT: usize = 64;
/// With its tag, a probe is at least as long as the record of a client packet of 1,200 bytes.
const PADDING: [u8; 1_232] = [0; 1_232];
/// Marks the sequence number of every attempt but the first. That also has [`PROBE_SEQUENCE_FLAG`],
/// the check's ID (32 bits) and the probe's index (16).
const RETRY_FLAG: u64 = 1 << 48;
/// Marks the index of a relay, in the probe that it returns to this worker.
const RELAY_INDEX_FLAG: u16 = 1 << 15;

/// The payload of [`RecordKind::ProbeRequest`].
pub(crate) struct ProbeRequest {
    pub(super) router: Incarnation,
    /// The probe's destination.
    pub(super) worker: WorkerId,
    /// Whether the requesting node does not hear the router.
    pub(super) is_unheard: bool,
}

impl ProbeRequest {
    fn encode(&self) -> Vec<u8> {
        let (router, server_id) = (self.router.0, self.worker.server_id.0);
        let rest = [self.worker.index, self.is_unheard.into()];
        [&router.to_le_bytes()[..], &server_id.to_le_bytes(), &rest].concat()
    }

    pub(super) fn decode(payload: &[u8]) -> Option<Self> {
        let (router, rest) = payload.split_first_chunk()?;
        let &[low, high, index, is_unheard] = rest.first_chunk()?;
        let server_id = ServerId(u16::from_le_bytes([low, high]));
        Some(Self {
            router: Incarnation(u64::from_le_bytes(*router)),
            worker: WorkerId { server_id, index },
            is_unheard: is_unheard != 0,
        })
    }
}

pub(crate) struct PathProber {
    local: WorkerId,
    checks: BTreeMap<ServerId, Check>,
    next_timeout: Instant,
}

struct Check {
    id: u32,
    relays: Vec<Relay>,
    /// The index of the relay and of the worker for each probe.
    probes: Vec<(usize, u8)>,
    unanswered_indexes: BTreeSet<u16>,
    has_answer: bool,
    /// Whether a worker's first answer was to a retry. A worker that is only late answers in order.
    has_lost_probe: bool,
    attempt: u32,
    retry_at: Instant,
}

struct Relay {
    endpoint: Option<Endpoint>,
    /// Whether it has reached this worker since the latest attempt.
    has_answered: bool,
    /// The attempts in a row in which it has not.
    silent_count: u8,
    /// The attempts in which it has, and has not reached all of the target's workers.
    miss_count: u8,
    /// Whether `silent_count` has reached [`CONTROL_SOCKET_MISS_COUNT`] during this check.
    uses_control_socket: bool,
    /// Whether it is one of [`PathCheck::unheard_routers`].
    is_unheard: bool,
}

impl PathProber {
    pub(super) fn new(local: WorkerId) -> Self {
        Self {
            local,
            checks: BTreeMap::new(),
            next_timeout: Instant::NEVER,
        }
    }

    pub(crate) fn start_check(&mut self, now: Instant, request: PathCheck) {
        let (relay_count, worker_count) = (request.relays.len(), usize::from(request.worker_count));
        let stride = ((relay_count * worker_count).div_ceil(MAX_PAIR_COUNT))
            .min(relay_count.min(worker_count))
            .max(1);
        let probes: Vec<_> = (0..relay_count + request.unheard_routers.len())
            .flat_map(|relay| (0..request.worker_count).map(move |worker| (relay, worker)))
            .filter(|&(relay, worker)| {
                (relay + usize::from(worker)) % stride == request.id as usize % stride
            })
            .collect();
        let create_relay = |(endpoint, is_unheard)| Relay {
            endpoint,
            has_answered: false,
            silent_count: 0,
            miss_count: 0,
            uses_control_socket: false,
            is_unheard,
        };
        let relays = (request.relays.into_iter().map(|it| (it, false)))
            .chain((request.unheard_routers.into_iter()).map(|it| (Some(it), true)));
        let check = Check {
            id: request.id,
            relays: relays.map(create_relay).collect(),
            unanswered_indexes: (0..probes.len() as u16).collect(),
            probes,
            has_answer: false,
            has_lost_probe: false,
            attempt: 0,
            retry_at: now,
        };
        self.checks.insert(request.target, check);
        self.next_timeout = now;
    }

    /// The ID and the state of the latest check of each node.
    pub(crate) fn list_results(&self) -> BTreeMap<ServerId, (u32, PathResult)> {
        let checks = self.checks.iter();
        (checks.map(|(&target, check)| (target, (check.id, check.get_result())))).collect()
    }

    /// The IDs of those checks that have lost a probe.
    pub(crate) fn list_checks_with_loss(&self) -> BTreeSet<u32> {
        let checks = self.checks.values().filter(|check| check.has_lost_probe);
        checks.map(|check| check.id).collect()
    }

    /// Records the answer with `sequence`, and returns whether that is a path probe's number.
    #[inline]
    pub(super) fn handle_answer(&mut self, sequence: u64) -> bool {
        if !is_path_probe(sequence) {
            return false;
        }
        let (id, index) = ((sequence >> 16) as u32, sequence as u16);
        if let Some(check) = self.checks.values_mut().find(|check| check.id == id) {
            if index & RELAY_INDEX_FLAG == 0 {
                let is_first_answer = check.unanswered_indexes.remove(&index);
                check.has_answer |= is_first_answer;
                check.has_lost_probe |= is_first_answer && sequence & RETRY_FLAG != 0;
            } else if let Some(relay) = check.relays.get_mut(usize::from(index ^ RELAY_INDEX_FLAG))
            {
                relay.has_answered = true;
            }
        }
        true
    }

    #[inline]
    pub(crate) fn next_timeout(&self) -> Instant {
        self.next_timeout
    }

    /// Sends the probes that are due.
    #[inline]
    pub(super) fn poll(&mut self, now: Instant, egress: &mut Egress) {
        if now < self.next_timeout {
            return;
        }
        self.checks
            .retain(|&target, _| egress.members().get_node(target).is_some());
        self.next_timeout = Instant::NEVER;
        let checks = self.checks.iter_mut();
        let mut pending: Vec<_> = checks.filter(|it| it.1.get_result().is_pending()).collect();
        // The check that has waited longest gets the next tokens.
        pending.sort_by_key(|(_, check)| check.retry_at);
        for (&target, check) in pending {
            let needs_token = check.attempt > 0 || egress.budget.is_congested();
            if now >= check.retry_at
                && (!needs_token || egress.budget.take_tokens(Recovery::PathCheck, 0))
            {
                check.retry_at = now + RETRY_INTERVAL;
                check.count_misses();
                match needs_token {
                    true => {
                        egress.charge_path_probes(|it| check.send_probes(self.local, target, it))
                    }
                    false => check.send_probes(self.local, target, egress),
                }
            }
            self.next_timeout = self.next_timeout.min(match now < check.retry_at {
                true => check.retry_at,
                false => now + BUDGET_RETRY_INTERVAL,
            });
        }
    }
}

/// Has `relay` pass a probe with `tag` on to the tunnel socket of `worker`.
pub(super) fn send_relayed_probe(
    egress: &mut Egress,
    relay: Endpoint,
    uses_control_socket: bool,
    tag: ForwardTag,
    worker: WorkerId,
) {
    let tunnel = relay.get_destination(worker.index % relay.worker_count, Channel::Tunnel);
    let control = uses_control_socket.then(|| relay.get_destination(0, Channel::Control));
    for destination in [tunnel].into_iter().chain(control) {
        egress.send_relayed_probe(&destination, worker, tag, &PADDING);
    }
}

impl Relay {
    /// Whether the target is asked to send the probes through it.
    fn needs_target(&self) -> bool {
        self.is_unheard || self.uses_control_socket
    }
}

impl Check {
    fn list_unanswered(&self) -> impl Iterator<Item = (u16, usize, u8)> {
        let probes = self.unanswered_indexes.iter();
        probes.map(|&index| {
            let (relay_index, worker_index) = self.probes[usize::from(index)];
            (index, relay_index, worker_index)
        })
    }

    fn get_result(&self) -> PathResult {
        let probes = self.list_unanswered();
        let paths = probes.map(|(_, relay, worker)| (&self.relays[relay], worker));
        match paths.max_by_key(|(relay, _)| relay.miss_count) {
            None => PathResult::Passed,
            Some((relay, worker_index)) => match relay.miss_count {
                ..LATE_MISS_COUNT => PathResult::Pending,
                LATE_MISS_COUNT..MAX_MISS_COUNT => PathResult::Late,
                MAX_MISS_COUNT.. => PathResult::Failed {
                    worker_index,
                    relay: relay.endpoint.map(|endpoint| endpoint.site_address),
                    is_partial: self.has_answer,
                },
            },
        }
    }

    /// It counts attempts and not time, so a pause of this worker or of a relay fails no path.
    fn count_misses(&mut self) {
        for relay in &mut self.relays {
            if std::mem::take(&mut relay.has_answered) || relay.endpoint.is_none() {
                (relay.silent_count, relay.miss_count) = (0, relay.miss_count.saturating_add(1));
            } else {
                relay.silent_count = relay.silent_count.saturating_add(1);
                relay.uses_control_socket |= relay.silent_count >= CONTROL_SOCKET_MISS_COUNT;
            }
        }
        self.unanswered_indexes.retain(|&index| {
            self.relays[self.probes[usize::from(index)].0].silent_count <= MAX_RELAY_MISS_COUNT
        });
    }

    fn send_probes(&mut self, local: WorkerId, server_id: ServerId, egress: &mut Egress) {
        // The answer's own path is not under test, so every second one is relayed.
        let answer_route = match self.attempt % 2 {
            0 => Route::Direct,
            _ => Route::Relayed(self.attempt / 2),
        };
        let third_nodes: Vec<_> = (egress.members().nodes().iter())
            .filter(|node| ![local.server_id, server_id].contains(&node.server_id))
            .filter(|node| node.state == MemberState::Serving && node.is_reachable)
            .map(|node| node.server_id)
            .collect();
        let third_worker = (self.attempt as usize)
            .checked_rem(third_nodes.len())
            .map(|position| WorkerId {
                server_id: third_nodes[position],
                index: 0,
            });
        let flags = PROBE_SEQUENCE_FLAG | (RETRY_FLAG * u64::from(self.attempt > 0));
        let mut send_probe = |index: u16, relay: &Relay, worker: WorkerId| {
            let tag = ForwardTag {
                origin: local,
                sequence: flags | u64::from(self.id) << 16 | u64::from(index),
                route: answer_route.to_byte(),
            };
            let Some(endpoint) = relay.endpoint else {
                egress.send_record(
                    worker,
                    Route::Direct,
                    RecordKind::ForwardProbe(tag),
                    &PADDING,
                );
                return;
            };
            if !relay.is_unheard {
                send_relayed_probe(egress, endpoint, relay.uses_control_socket, tag, worker);
            }
            if relay.needs_target() {
                let request = ProbeRequest {
                    router: endpoint.incarnation,
                    worker,
                    is_unheard: relay.is_unheard,
                };
                let (target, kind) = (
                    WorkerId {
                        server_id,
                        index: 0,
                    },
                    RecordKind::ProbeRequest(tag),
                );
                egress.send_record(target, Route::Direct, kind, &request.encode());
            }
        };
        let mut previous_relay_index = None;
        for (probe_index, relay_index, index) in self.list_unanswered() {
            let relay = &self.relays[relay_index];
            send_probe(probe_index, relay, WorkerId { server_id, index });
            if previous_relay_index.replace(relay_index) != Some(relay_index)
                && relay.endpoint.is_some()
                && self.attempt > 0
            {
                let third_worker = third_worker.filter(|_| relay.needs_target());
                for worker in [local].into_iter().chain(third_worker) {
                    send_probe(RELAY_INDEX_FLAG | relay_index as u16, relay, worker);
                }
            }
        }
        self.attempt += 1;
    }
}
