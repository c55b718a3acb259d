//! Measures the packet loss between another node and the members that pass client packets to it.
//!
//! A path check repeats its probes until one arrives, so it passes on a link that loses most packets.
//! Here each probe is numbered and sent once. It counts as lost only if a later one has been answered,
//! so a busy or paused node loses none. Each relay also returns probes to this worker, which shows the
//! loss on this node's own link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_peer::Route;
use quic_handoff_routing::{Channel, Endpoint, ForwardTag, MemberTable};
use quic_handoff_types::{Instant, ReplyMode, ServerId, WorkerId};
use quic_handoff_worker_messages::{LossCheck, LossResult};

use crate::egress::{Egress, PROBE_SEQUENCE_FLAG, Recovery};

/// Each round sends one probe of each series. Probes of one round could share a datagram, and its loss.
const ROUND_INTERVAL: Duration = Duration::from_millis(1);
/// A series passes once the answers of this many rounds in a row have had no gap.
const MIN_GAPLESS_ROUND_COUNT: u32 = 16;
/// A path that reorders probes, or a busy worker, takes longer for that. So from this time on, a series
/// also passes with [`MIN_EARLY_ANSWER_COUNT`] answers and [`MIN_EARLY_DELIVERY_RATE`].
const EARLY_RESULT_DELAY: Duration = Duration::from_millis(100);
const MIN_EARLY_ANSWER_COUNT: u32 = 4;
const MIN_EARLY_DELIVERY_RATE: f64 = 0.8;
/// A series can fail only after this many rounds, or at [`TIMEOUT`].
const ROUND_COUNT: u32 = 256;
/// A series that is still undecided passes. Path checks and confirmations find a path that is cut.
const TIMEOUT: Duration = Duration::from_secs(1);
/// The fewest answered or lost probes from which a delivery rate is computed.
const MIN_SAMPLE_SIZE: u32 = 32;
/// With fewer gaps, the loss may be an outage that has ended.
const MIN_GAP_COUNT: u32 = 4;
/// A series fails below this share of the delivery rate that it would have if the node's link were like
/// this node's, minus [`SAMPLING_MARGIN`].
const MIN_RELATIVE_DELIVERY_RATE: f64 = 0.7;
const SAMPLING_MARGIN: f64 = 0.08;
/// It passes early if its rate exceeds that limit by this, divided by the square root of its sample size.
/// That is at least three standard deviations.
const MIN_SCALED_EXCESS: f64 = 1.5;
/// A probe's sequence number has these bits, the check's ID (32 bits), and [`INDEX_BITS`] each for the
/// index of its series and for its round.
const LOSS_SEQUENCE_FLAGS: u64 = PROBE_SEQUENCE_FLAG | 1 << 62;
const INDEX_BITS: u32 = 12;

pub(crate) struct LossProber {
    local: WorkerId,
    checks: BTreeMap<ServerId, Check>,
    next_timeout: Instant,
}

struct Check {
    id: u32,
    start_time: Instant,
    round_count: u32,
    relays: Vec<Relay>,
    result: LossResult,
}

struct Relay {
    endpoint: Endpoint,
    has_passed: bool,
    /// The routes by which the target answers. The first round selects them.
    answer_routes: Vec<Route>,
    /// The probes that it returns to this worker, then those of each of `answer_routes`.
    series: [Series; SERIES_COUNT],
}

/// The most series of one relay.
const SERIES_COUNT: usize = 10;

#[derive(Clone, Copy, Default)]
struct Series {
    answer_count: u32,
    /// The probes up to the latest one that was answered.
    sample_size: u32,
    gap_count: u32,
    /// The rounds since the latest gap in which answers arrived, and the latest of them.
    gapless_round_count: u32,
    answer_round: u32,
}

impl LossProber {
    pub(super) fn new(local: WorkerId) -> Self {
        Self {
            local,
            checks: BTreeMap::new(),
            next_timeout: Instant::NEVER,
        }
    }

    pub(crate) fn start_check(&mut self, now: Instant, request: LossCheck) {
        (self.checks)
            .retain(|_, it| it.result == LossResult::Pending || now < it.start_time + 10 * TIMEOUT);
        let create_relay = |endpoint| Relay {
            endpoint,
            has_passed: false,
            answer_routes: Vec::new(),
            series: Default::default(),
        };
        let check = Check {
            id: request.id,
            start_time: now,
            round_count: 0,
            relays: request.relays.into_iter().map(create_relay).collect(),
            result: LossResult::Pending,
        };
        self.checks.insert(request.target, check);
        self.next_timeout = self.next_timeout.min(now + ROUND_INTERVAL);
    }

    /// The ID and the state of the latest check of each node.
    pub(crate) fn list_results(&self) -> BTreeMap<ServerId, (u32, LossResult)> {
        let checks = self.checks.iter();
        (checks.map(|(&target, check)| (target, (check.id, check.result)))).collect()
    }

    /// Records the answer with `sequence`, and returns whether that is a loss probe's number.
    #[inline]
    pub(super) fn handle_answer(&mut self, sequence: u64) -> bool {
        if sequence & LOSS_SEQUENCE_FLAGS != LOSS_SEQUENCE_FLAGS {
            return false;
        }
        let id = (sequence >> (2 * INDEX_BITS)) as u32;
        let [index, round] = [INDEX_BITS, 0].map(|shift| (sequence >> shift) % (1 << INDEX_BITS));
        if let Some(check) = self.checks.values_mut().find(|check| check.id == id)
            && let Some(relay) = check.relays.get_mut(index as usize / SERIES_COUNT)
        {
            relay.series[index as usize % SERIES_COUNT]
                .record_answer(round as u32, check.round_count);
        }
        true
    }

    #[inline]
    pub(super) fn next_timeout(&self) -> Instant {
        self.next_timeout
    }

    /// Ends the checks that have a result, and sends the next round of the others if the budget allows.
    #[inline]
    pub(super) fn poll(&mut self, now: Instant, egress: &mut Egress) {
        if now < self.next_timeout {
            return;
        }
        self.next_timeout = Instant::NEVER;
        let has_token = egress.budget.take_tokens(Recovery::PathCheck, 0);
        for (&target, check) in &mut self.checks {
            if check.result == LossResult::Pending {
                check.result = check.compute_result(now);
            }
            if check.result == LossResult::Pending {
                if has_token {
                    egress
                        .charge_path_probes(|egress| check.send_round(self.local, target, egress));
                }
                self.next_timeout = now + ROUND_INTERVAL;
            }
        }
    }
}

impl Check {
    fn compute_result(&mut self, now: Instant) -> LossResult {
        let elapsed = now - self.start_time;
        let is_complete = self.round_count >= ROUND_COUNT || elapsed >= TIMEOUT;
        for relay in self.relays.iter_mut().filter(|it| !it.has_passed) {
            relay.has_passed = relay.passes_early(elapsed);
            if let Some(series) = relay.find_best_series() {
                // Its probes cross this node's link as the returned ones do, and then the target's.
                let expected_rate = relay.series[0].compute_delivery_rate().powi(2);
                let rate = series.compute_delivery_rate();
                let excess = rate - (MIN_RELATIVE_DELIVERY_RATE * expected_rate - SAMPLING_MARGIN);
                relay.has_passed |= excess * f64::from(series.sample_size).sqrt()
                    >= MIN_SCALED_EXCESS
                    || is_complete && excess >= 0.0;
                if is_complete && !relay.has_passed && series.gap_count >= MIN_GAP_COUNT {
                    return LossResult::Failed {
                        relay: relay.endpoint.site_address,
                        loss_percent: (100.0 * (1.0 - rate)).round() as u8,
                    };
                }
            }
        }
        match elapsed >= TIMEOUT || self.relays.iter().all(|it| it.has_passed) {
            true => LossResult::Passed,
            false => LossResult::Pending,
        }
    }

    fn send_round(&mut self, local: WorkerId, server_id: ServerId, egress: &mut Egress) {
        let target = WorkerId {
            server_id,
            index: 0,
        };
        let relays = self.relays.iter_mut().enumerate();
        for (relay_index, relay) in relays.filter(|(_, it)| !it.has_passed) {
            if self.round_count == 0 {
                relay.answer_routes =
                    select_answer_routes(relay.endpoint, egress.members(), egress.reply_mode);
            }
            let target_paths = relay.answer_routes.iter().map(|&route| (target, route));
            let paths = std::iter::once((local, Route::Direct)).chain(target_paths);
            let destination = relay.endpoint.get_destination(0, Channel::Tunnel);
            for (offset, (worker, answer_route)) in paths.enumerate() {
                let index = (relay_index * SERIES_COUNT + offset) as u64;
                let tag = ForwardTag {
                    origin: local,
                    sequence: LOSS_SEQUENCE_FLAGS
                        | (u64::from(self.id) << INDEX_BITS | index) << INDEX_BITS
                        | u64::from(self.round_count),
                    route: answer_route.to_byte(),
                };
                egress.send_relayed_probe(&destination, worker, tag, &[]);
            }
        }
        self.round_count += 1;
    }
}

/// The routes for the answers to the probes that go through `relay`. The best of them counts.
///
/// The target applies the index of [`Route::Relayed`] to its own preferred routers. If this node does not
/// prefer every router, the two lists may differ, and any index may be that of `relay`.
fn select_answer_routes(
    relay: Endpoint,
    members: &MemberTable,
    reply_mode: ReplyMode,
) -> Vec<Route> {
    let entries = members.router_entries();
    let indices = if entries.iter().all(|it| it.is_preferred) {
        // The `worker_count` of `relay` includes only the workers that it uses.
        let index = (members.routers().iter()).position(|it| it.site_address == relay.site_address);
        vec![index.unwrap_or(0)]
    } else {
        // A router has an entry for each of its service addresses.
        let routers: BTreeSet<_> = entries.iter().map(|it| it.endpoint.site_address).collect();
        (0..routers.len().min(SERIES_COUNT - 2)).collect()
    };
    let relayed_routes = (indices.into_iter()).map(|index| Route::Relayed(index as u32));
    // Where replies leave through the router, the way back to it must work too.
    let direct_route = (reply_mode != ReplyMode::Relay).then_some(Route::Direct);
    relayed_routes.chain(direct_route).collect()
}

impl Relay {
    /// Whether few probes are lost, or so few return to this worker that nothing can be compared.
    fn passes_early(&self, elapsed: Duration) -> bool {
        let [returned, answered @ ..] = &self.series;
        let has_high_rate = |series: &Series| {
            series.answer_count >= MIN_EARLY_ANSWER_COUNT
                && series.compute_delivery_rate() >= MIN_EARLY_DELIVERY_RATE
        };
        (answered.iter()).any(|it| it.gapless_round_count >= MIN_GAPLESS_ROUND_COUNT)
            || elapsed >= EARLY_RESULT_DELAY
                && (returned.answer_count < MIN_EARLY_ANSWER_COUNT
                    || answered.iter().any(has_high_rate))
    }

    /// Of the target's series that have a delivery rate, the one that lost the fewest answers.
    fn find_best_series(&self) -> Option<Series> {
        let series = self.series[1..].iter().copied();
        (series.filter(|it| it.sample_size >= MIN_SAMPLE_SIZE)).max_by_key(|it| it.answer_count)
    }
}

impl Series {
    fn record_answer(&mut self, probe_round: u32, current_round: u32) {
        if probe_round > self.sample_size {
            (self.gap_count, self.gapless_round_count) = (self.gap_count + 1, 0);
        }
        // Answers that arrive together may have shared each datagram, so they count once.
        if std::mem::replace(&mut self.answer_round, current_round) != current_round {
            self.gapless_round_count += 1;
        }
        self.answer_count += 1;
        self.sample_size = self.sample_size.max(probe_round + 1);
    }

    fn compute_delivery_rate(&self) -> f64 {
        f64::from(self.answer_count) / f64::from(self.sample_size.max(1))
    }
}

#[cfg(test)]
mod tests {
    use quic_handoff_routing::{Incarnation, RouterEntry};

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
            ingress: None,
            is_reachable: true,
            is_preferred: true,
        });
        let relay = entries[1].endpoint;
        let members =
            MemberTable::new(Vec::new(), routers.into()).with_router_entries(entries.into());
        let routes = select_answer_routes(relay, &members, ReplyMode::Relay);
        assert_eq!(routes, [Route::Relayed(1)]);
    }
}
