//! Measures how client packets reach each worker of another node without this one.
//!
//! Heartbeats and handoff messages use other ports than client packets, and a client's acknowledgment
//! may have come through the source. So members that pass client packets on relay numbered, full-size
//! probes to the target's tunnel sockets. The answers give reachability, loss and round trip together.
//!
//! While one is missing, the same relay also gets *control* probes for this worker, which show whether
//! the fault is the target's. If those are missing too, the probes also go to the relay's control
//! socket, which heartbeats reach, and the target is asked to send them. Such a relay may not reach this
//! node, so a third node's answer also shows that it works.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quic_handoff_health::{Delivery, LossVerdict, POLICY, ProbeStats, evaluate_probe_loss};
use quic_handoff_peer::Route;
use quic_handoff_routing::{
    Channel, Endpoint, ForwardTag, Incarnation, MemberState, MemberTable, RecordKind,
};
use quic_handoff_types::{Instant, ReplyMode, ServerId, WorkerId};
use quic_handoff_worker_messages::{ProbeRelay, ProbeStream};

use crate::egress::{BUDGET_RETRY_INTERVAL, Egress, PROBE_SEQUENCE_FLAG, Recovery, is_path_probe};

/// With more pairs of a relay and a worker, a stream has a sample that covers each relay and worker.
const MAX_PATH_COUNT: usize = 32;
/// The unanswered probes of one relay beyond which its rounds slow down.
const PROBE_WINDOW: usize = 16;
/// A longer gap is an outage, and counts as this many lost probes.
const MAX_GAP_LENGTH: u32 = 8;
/// With its tag, a probe is at least as long as the record of a client packet of 1,200 bytes.
const PADDING: [u8; 1_232] = [0; 1_232];
/// A probe's sequence number has [`PROBE_SEQUENCE_FLAG`], and this many bits each for the ID of its
/// series, the index of its path and its round.
const FIELD_BITS: u32 = 21;
const FIELD_MASK: u32 = (1 << FIELD_BITS) - 1;
/// Marks the path index of a copy that takes another way to the relay.
const FALLBACK_FLAG: u32 = 1 << (FIELD_BITS - 1);
/// The path indexes of the control probes for this worker and for a third node.
const CONTROL_INDEX: u32 = FALLBACK_FLAG - 1;
const THIRD_PEER_INDEX: u32 = FALLBACK_FLAG - 2;

/// The payload of [`RecordKind::ProbeRequest`].
pub(crate) struct ProbeRequest {
    pub(super) router: Incarnation,
    /// The probe's destination.
    pub(super) worker: WorkerId,
    /// Whether the requesting node does not hear the router.
    pub(super) is_unheard: bool,
}

impl ProbeRequest {
    fn encode(router: Incarnation, worker: WorkerId, is_unheard: bool) -> Vec<u8> {
        let [low, high] = worker.server_id.0.to_le_bytes();
        [
            &router.0.to_le_bytes()[..],
            &[low, high, worker.index, is_unheard.into()],
        ]
        .concat()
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

pub(crate) struct Prober {
    local: WorkerId,
    streams: BTreeMap<u32, ProbeStream>,
    series: BTreeMap<u32, Series>,
    series_count: u32,
    next_timeout: Instant,
}

/// The probes of one stream through one relay. Each round has one for each path.
#[derive(Default)]
struct Series {
    stream_id: u32,
    relay: ProbeRelay,
    paths: Vec<Path>,
    stats: ProbeStats,
    /// The verdict at the latest round, without the time that the loss has lasted.
    loss_verdict: LossVerdict,
    sampling_interval: Duration,
    round_count: u32,
    /// When the latest rounds were sent.
    send_times: VecDeque<Instant>,
    control_count: u32,
    next_control_number: u32,
    /// Whether any probe has passed the relay since the latest round.
    has_new_answer: bool,
    /// Whether only the other ways to the relay have worked since it was last silent.
    uses_fallback: bool,
    /// Whether the site was congested at the latest round. A loss then causes no further probes.
    is_congested: bool,
}

#[derive(Default)]
struct Path {
    worker_index: u8,
    /// For the even and the odd rounds, whose answers take different routes, the next one expected.
    next_numbers: [u32; 2],
    /// One more than the latest round that was answered, and when that was sent.
    answered_count: u32,
    verified_at: Option<Instant>,
    silence: Duration,
}

impl Prober {
    pub(super) fn new(local: WorkerId) -> Self {
        Self {
            local,
            streams: BTreeMap::new(),
            series: BTreeMap::new(),
            series_count: 0,
            next_timeout: Instant::NEVER,
        }
    }

    /// Replaces the streams. A relay that stays in its stream keeps its statistics.
    pub(crate) fn set_streams(&mut self, now: Instant, streams: Vec<ProbeStream>) {
        self.streams = streams.into_iter().map(|it| (it.id, it)).collect();
        self.series.retain(|_, series| {
            (self.streams.get(&series.stream_id))
                .is_some_and(|it| it.relays.contains(&series.relay))
        });
        for stream in self.streams.values() {
            for (position, &relay) in stream.relays.iter().enumerate() {
                if !(self.series.values()).any(|it| (it.stream_id, it.relay) == (stream.id, relay))
                {
                    self.series_count = (self.series_count + 1) & FIELD_MASK;
                    (self.series).insert(self.series_count, Series::new(stream, position));
                }
            }
        }
        self.next_timeout = now;
    }

    /// The statistics of each relay, by the ID of its stream.
    pub(crate) fn collect_stats(&self) -> BTreeMap<u32, Vec<ProbeStats>> {
        let mut stats = BTreeMap::from_iter(self.streams.keys().map(|&id| (id, Vec::new())));
        for series in self.series.values() {
            (stats.entry(series.stream_id).or_default()).push(series.stats);
        }
        stats
    }

    /// Records the answer with `sequence`, and returns whether that is a probe's number.
    #[inline]
    pub(super) fn handle_answer(&mut self, now: Instant, sequence: u64) -> bool {
        let is_probe = is_path_probe(sequence);
        let [id, index, round] =
            [2, 1, 0].map(|it| (sequence >> (it * FIELD_BITS)) as u32 & FIELD_MASK);
        if is_probe && let Some(series) = self.series.get_mut(&id) {
            series.record_answer(now, index, round);
            let due_time = series.compute_due_time(&self.streams[&series.stream_id]);
            self.next_timeout = self.next_timeout.min(due_time);
        }
        is_probe
    }

    #[inline]
    pub(crate) fn next_timeout(&self) -> Instant {
        self.next_timeout
    }

    /// Sends the rounds that are due.
    #[inline]
    pub(super) fn poll(&mut self, now: Instant, egress: &mut Egress) {
        if now < self.next_timeout {
            return;
        }
        self.next_timeout = Instant::NEVER;
        let mut all_series = Vec::from_iter(&mut self.series);
        // Those whose loss is undecided share one rate.
        let undecided =
            (all_series.iter()).filter(|(_, it)| !it.is_loss_decided(&self.streams[&it.stream_id]));
        let sampling_interval =
            POLICY.min_poll_interval / 4 * (2 * undecided.count().max(1) as u32 - 1);
        // The series that has waited longest gets the next tokens.
        all_series.sort_by_key(|(_, series)| series.send_times.back().copied());
        for (&id, series) in all_series {
            let stream = &self.streams[&series.stream_id];
            // The probes of a healthy path are no recovery traffic, unless the site is congested.
            let is_routine = !series.has_missing_answer() && series.is_loss_decided(stream);
            let is_free = !egress.budget.is_congested() && (series.round_count == 0 || is_routine);
            series.sampling_interval = sampling_interval;
            if now >= series.compute_due_time(stream) {
                let mut send_round =
                    |egress: &mut Egress| series.send_round(now, (self.local, id), stream, egress);
                if is_free {
                    send_round(egress);
                } else if egress.budget.take_tokens(Recovery::PathCheck, 0) {
                    egress.charge_path_probes(send_round);
                }
            }
            let due_time = series.compute_due_time(stream);
            self.next_timeout = self.next_timeout.min(match now < due_time {
                true => due_time,
                false => now + BUDGET_RETRY_INTERVAL,
            });
        }
    }
}

impl Series {
    fn new(stream: &ProbeStream, position: usize) -> Self {
        let (relay_count, worker_count) = (stream.relays.len(), usize::from(stream.worker_count));
        let stride = ((relay_count * worker_count).div_ceil(MAX_PATH_COUNT))
            .clamp(1, relay_count.min(worker_count).max(1));
        let indexes = ((position % stride) as u8..stream.worker_count).step_by(stride);
        let create_path = |worker_index| Path {
            worker_index,
            ..Path::default()
        };
        let relay = stream.relays[position];
        Self {
            stream_id: stream.id,
            relay,
            paths: indexes.map(create_path).collect(),
            stats: ProbeStats {
                relay: relay.get_endpoint().map(|endpoint| endpoint.site_address),
                ..ProbeStats::default()
            },
            uses_fallback: matches!(relay, ProbeRelay::UnheardRouter(_)),
            ..Self::default()
        }
    }

    fn has_missing_answer(&self) -> bool {
        (self.paths.iter()).any(|path| path.answered_count < self.round_count)
    }

    fn is_loss_decided(&self, stream: &ProbeStream) -> bool {
        let verdict = evaluate_probe_loss(&POLICY, &self.stats);
        !stream.is_continuous || matches!(verdict, LossVerdict::Passed | LossVerdict::Failed(_))
    }

    /// The time between the latest round and the next. Together, the relays of a healthy stream have
    /// the rate of two, however many they are. A slow or silent relay gets fewer rounds.
    fn compute_interval(&self, stream: &ProbeStream) -> Duration {
        let stats = &self.stats;
        let unanswered_counts = (self.paths.iter()).map(|it| self.round_count - it.answered_count);
        let has_window = (unanswered_counts.sum::<u32>() as usize) < PROBE_WINDOW;
        if has_window && !self.is_congested && !self.is_loss_decided(stream) {
            self.sampling_interval
        } else if stats.verified_at < Some(stream.min_probe_time)
            || !self.is_congested && stats.worker_silence + stats.relay_silence > Duration::ZERO
        {
            let backoff = stats.relay_silence + stats.worker_silence / 8;
            backoff.max(stats.round_trip).max(POLICY.poll_interval / 2)
        } else {
            let interval = POLICY.poll_interval * stream.relays.len().div_ceil(2) as u32;
            interval.max(2 * stats.round_trip)
        }
    }

    fn compute_due_time(&self, stream: &ProbeStream) -> Instant {
        match self.send_times.back() {
            _ if !stream.is_continuous && self.stats.verified_at.is_some() => Instant::NEVER,
            Some(&time) if time >= stream.min_probe_time => time + self.compute_interval(stream),
            _ => stream.min_probe_time,
        }
    }

    fn record_answer(&mut self, now: Instant, index: u32, round: u32) {
        let stats = &mut self.stats;
        (self.has_new_answer, stats.relay_silence) = (true, Duration::ZERO);
        self.uses_fallback &= index & FALLBACK_FLAG != 0;
        let index = index & !FALLBACK_FLAG;
        if index == CONTROL_INDEX {
            let next_number = &mut self.next_control_number;
            return record_number(&mut stats.source_delivery, next_number, round);
        }
        let Some(path) = (self.paths.get_mut(index as usize)).filter(|_| round < self.round_count)
        else {
            return;
        };
        let route = round as usize % 2;
        let next_number = &mut path.next_numbers[route];
        record_number(&mut stats.deliveries[route], next_number, round / 2);
        let age = (self.round_count - 1 - round) as usize;
        let send_time = self.send_times.iter().rev().nth(age).copied();
        // A relayed answer may wait behind this worker's own client packets.
        if let Some(sample) = send_time.filter(|_| route == 0).map(|time| now - time) {
            stats.round_trip = match stats.round_trip.is_zero() {
                true => sample,
                false => (3 * stats.round_trip + sample) / 4,
            };
        }
        path.answered_count = path.answered_count.max(round + 1);
        path.verified_at = path.verified_at.max(Some(send_time.unwrap_or_default()));
        (path.silence, stats.has_answer) = (Duration::ZERO, true);
        self.summarize_paths();
    }

    fn summarize_paths(&mut self) {
        let paths = self.paths.iter();
        self.stats.verified_at = paths.clone().map(|path| path.verified_at).min().flatten();
        if let Some(path) = paths.max_by_key(|path| path.silence) {
            (self.stats.worker_silence, self.stats.silent_worker) =
                (path.silence, path.worker_index);
        }
    }

    /// Adds the interval since the latest round to each duration that it has prolonged.
    fn count_interval(&mut self, now: Instant, stream: &ProbeStream) {
        let elapsed = (self.send_times.back()).map_or(Duration::ZERO, |&time| now - time);
        // A longer time is a pause of this worker, or a wait for tokens.
        let interval = elapsed.min(self.compute_interval(stream).max(POLICY.poll_interval));
        if std::mem::take(&mut self.has_new_answer) || self.relay == ProbeRelay::Local {
            let silent_paths =
                (self.paths.iter_mut()).filter(|it| it.answered_count < self.round_count);
            silent_paths.for_each(|path| path.silence += interval);
            self.summarize_paths();
        } else {
            self.stats.relay_silence += interval;
        }
        let stats = &mut self.stats;
        self.uses_fallback |=
            stats.relay_silence >= POLICY.compute_answer_timeout(stats.round_trip);
        let undelayed = ProbeStats {
            loss_duration: Duration::ZERO,
            ..*stats
        };
        let verdict = evaluate_probe_loss(&POLICY, &undelayed);
        let has_worsened = std::mem::replace(&mut self.loss_verdict, verdict) < verdict
            && verdict == LossVerdict::Suspect;
        stats.loss_duration = match verdict {
            LossVerdict::Passed => Duration::ZERO,
            _ if stats.deliveries.iter().all(|it| it.lost_count == 0) => Duration::ZERO,
            _ if has_worsened => interval,
            _ => stats.loss_duration + elapsed.min(POLICY.min_answer_timeout),
        };
    }

    fn send_round(
        &mut self,
        now: Instant,
        (local, id): (WorkerId, u32),
        stream: &ProbeStream,
        egress: &mut Egress,
    ) {
        self.count_interval(now, stream);
        self.is_congested = egress.budget.is_congested();
        let needs_control = self.stats.loss_duration > Duration::ZERO
            || self.stats.worker_silence + self.stats.relay_silence >= POLICY.poll_interval / 2;
        let round = self.round_count;
        let answer_route;
        (answer_route, self.stats.has_reply_path) =
            select_answer_route(egress.members(), egress.reply_mode, id, round);
        let create_worker = |server_id, index| WorkerId { server_id, index };
        let paths = (self.paths.iter()).map(|path| create_worker(stream.target, path.worker_index));
        let mut probes = Vec::from_iter(paths.zip(0..).map(|(it, index)| (it, index, round)));
        let relay = self.relay.get_endpoint();
        if needs_control && relay.is_some() {
            probes.push((local, CONTROL_INDEX, self.control_count));
            self.control_count = (self.control_count + 1) & FIELD_MASK;
        }
        if self.uses_fallback && needs_control {
            let third_nodes = (egress.members().nodes().iter())
                .filter(|node| ![local.server_id, stream.target].contains(&node.server_id))
                .filter(|node| node.state == MemberState::Serving && node.is_reachable);
            let third_node = third_nodes.cycle().nth(round as usize % MAX_PATH_COUNT);
            probes
                .extend(third_node.map(|it| (create_worker(it.server_id, 0), THIRD_PEER_INDEX, 0)));
        }
        let is_unheard = matches!(self.relay, ProbeRelay::UnheardRouter(_));
        for (worker, index, number) in probes {
            let [tag, fallback_tag] = [index, index | FALLBACK_FLAG].map(|index| ForwardTag {
                origin: local,
                sequence: encode_sequence([id, index, number]),
                route: answer_route.to_byte(),
            });
            let Some(relay) = relay else {
                let kind = RecordKind::ForwardProbe(tag);
                egress.send_record(worker, Route::Direct, kind, &PADDING);
                continue;
            };
            if !is_unheard {
                send_relayed_probe(egress, relay, Channel::Tunnel, tag, worker);
            }
            if self.uses_fallback && !is_unheard {
                send_relayed_probe(egress, relay, Channel::Control, fallback_tag, worker);
            }
            if self.uses_fallback {
                let request = ProbeRequest::encode(relay.incarnation, worker, is_unheard);
                let kind = RecordKind::ProbeRequest(fallback_tag);
                egress.send_record(
                    create_worker(stream.target, 0),
                    Route::Direct,
                    kind,
                    &request,
                );
            }
        }
        self.round_count = FIELD_MASK.min(round + 1);
        self.send_times.push_back(now);
        if self.send_times.len() > POLICY.max_sample_size as usize {
            self.send_times.pop_front();
        }
    }
}

/// The route of the answers in `round` of the series `id`, and whether the relayed ones take the path of replies.
fn select_answer_route(
    members: &MemberTable,
    mode: ReplyMode,
    id: u32,
    round: u32,
) -> (Route, bool) {
    // The target applies a relayed route's index to its own list, which begins with its preferred routers.
    let router_count = members.routers().len() as u32;
    let has_reply_path = mode == ReplyMode::Relay
        && router_count > 0
        && members.router_entries().iter().all(|it| it.is_preferred);
    let route = match round % 2 {
        0 => Route::Direct,
        _ if has_reply_path => Route::Relayed((id + round / 2) % router_count),
        _ => Route::Relayed(round / 2),
    };
    (route, has_reply_path)
}

fn encode_sequence(fields: [u32; 3]) -> u64 {
    PROBE_SEQUENCE_FLAG
        | (fields.into_iter()).fold(0, |bits, it| bits << FIELD_BITS | u64::from(it))
}

/// Counts the answer to the probe `number`. A probe is lost only if a later one is answered, so a busy
/// or paused node loses none. Old probes fade, so that a repaired link passes again.
fn record_number(delivery: &mut Delivery, next_number: &mut u32, number: u32) {
    delivery.delivered_count += 1;
    match number.checked_sub(*next_number) {
        Some(gap_length) => {
            delivery.lost_count += gap_length.min(MAX_GAP_LENGTH);
            *next_number = number + 1;
        }
        None => delivery.lost_count = delivery.lost_count.saturating_sub(1),
    }
    if delivery.count_packets() >= 2 * POLICY.max_sample_size + 2 {
        delivery.delivered_count /= 2;
        delivery.lost_count /= 2;
    }
}

/// Sends a probe with `tag` to the `channel` socket of `relay`, for the tunnel socket of `worker`.
pub(super) fn send_relayed_probe(
    egress: &mut Egress,
    relay: Endpoint,
    channel: Channel,
    tag: ForwardTag,
    worker: WorkerId,
) {
    let index = u8::from(channel == Channel::Tunnel) * (worker.index % relay.worker_count);
    let destination = relay.get_destination(index, channel);
    egress.send_relayed_probe(&destination, worker, tag, &PADDING);
}

#[cfg(test)]
mod tests {
    use quic_handoff_routing::RouterEntry;

    use super::*;

    #[test]
    fn answers_return_through_a_router_that_uses_only_some_of_its_workers() {
        let routers = [1, 2].map(|host| Endpoint {
            site_address: ([192, 0, 2, host], 7000).into(),
            incarnation: Incarnation(host.into()),
            worker_count: 2,
        });
        let entries = routers.map(|router| RouterEntry {
            endpoint: Endpoint {
                worker_count: 1,
                ..router
            },
            total_worker_count: router.worker_count,
            ingress: None,
            is_reachable: true,
            is_preferred: true,
            is_remote: false,
        });
        let members =
            MemberTable::new(Vec::new(), routers.into()).with_router_entries(entries.into());
        let routes =
            [1, 3, 5].map(|round| select_answer_route(&members, ReplyMode::Relay, 0, round));
        assert_eq!(routes, [0, 1, 0].map(|index| (Route::Relayed(index), true)));
    }
}
