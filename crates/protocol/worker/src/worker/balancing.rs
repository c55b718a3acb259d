//! Moves connections between the workers of a large node, so that few workers are well used.
//!
//! A nearly idle worker pays a wake-up and its own tunnel datagrams for each packet, which is
//! several times the packet's work (`journal/wake-ups.md`). So the first workers take the connections
//! of the others, and give some back when their load rises. A sudden load cannot wait for the load
//! samples, so a saturated worker hands connections to many others at once.

use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_handoff::LoadSample;
use quic_handoff_routing::MemberState;
use quic_handoff_types::{ConnectionKey, Instant};

use super::Worker;
use crate::connections::Slot;
use crate::load::{Move, SATURATED_CORES, ShareTable};
use crate::output::Output;

/// A worker is saturated if it uses more than [`SATURATED_CORES`] in each such window,
pub(super) const SATURATION_WINDOW: Duration = Duration::from_millis(4);
/// for longer than a burst of arriving handoffs or the backlog of a short interruption lasts.
const MIN_SATURATED_TIME: Duration = SATURATION_WINDOW.saturating_mul(3);
/// A worker that shares its core is saturated when its packets wait longer than this.
const MAX_INPUT_DELAY: Duration = MIN_SATURATED_TIME.saturating_mul(2);
/// A younger connection may end before it repays a move that only saves CPU time.
const MIN_AGE: Duration = Duration::from_secs(1);

/// One worker's part in the balancing of its node.
pub(crate) struct Balancer {
    shares: ShareTable,
    has_new_sample: bool,
    /// The start of the current [`SATURATION_WINDOW`], and the thread's CPU time then.
    window_start: (Instant, Duration),
    /// The end of the latest window with idle time.
    idle_at: Instant,
    /// Whether the worker is saturated, and may have connections to spread.
    should_spread: bool,
    /// Where the next selection starts, so that connections that cannot move do not block the others.
    next_slot: Slot,
}

impl Balancer {
    pub(super) fn new(shares: ShareTable, worker_count: u8) -> Self {
        shares.set_worker_count(worker_count);
        Self {
            shares,
            has_new_sample: false,
            window_start: Default::default(),
            idle_at: Instant::default(),
            should_spread: false,
            next_slot: 0,
        }
    }

    fn finish_window(&mut self, now: Instant, cpu_time: Duration, input_delay: Duration) {
        let (start, start_cpu_time) = std::mem::replace(&mut self.window_start, (now, cpu_time));
        let cores = (cpu_time.saturating_sub(start_cpu_time)).div_duration_f64(now - start);
        if cores <= SATURATED_CORES {
            self.idle_at = now;
        }
        self.should_spread =
            now - self.idle_at >= MIN_SATURATED_TIME || input_delay > MAX_INPUT_DELAY;
    }
}

impl<A: Application> Worker<A> {
    pub(super) fn publish_share(&mut self, sample: &LoadSample) {
        if let Some(balancer) = &mut self.balancer {
            (balancer.shares).record_sample(self.core.id.index.into(), sample);
            balancer.has_new_sample = true;
            self.core.egress.is_node_concentrated = balancer.shares.is_concentrated();
        }
    }

    /// Gives the worker as much of the node's limits for a drain as it has of the connections.
    pub(super) fn claim_drain_limits(&mut self) {
        if let Some(balancer) = &self.balancer {
            let divisor = balancer
                .shares
                .count_connections()
                .div_ceil(self.core.table.len().max(1));
            self.protocols.handoff.set_limit_divisor(divisor);
        }
    }

    /// Starts the moves that saturation or the latest sample calls for, if any.
    #[inline]
    pub(super) fn balance_workers(&mut self, now: Instant, output: &mut impl Output) {
        let Some(balancer) = &mut self.balancer else {
            return;
        };
        if now - balancer.window_start.0 >= SATURATION_WINDOW {
            let input_delay = self.protocols.handoff.capacity().get_input_delay(now);
            balancer.finish_window(now, output.read_cpu_time().unwrap_or_default(), input_delay);
        }
        if (balancer.has_new_sample || balancer.should_spread)
            && (self.admission.is_accepting
                || self.core.get_node_state() == Some(MemberState::Cordoned))
            && !self.protocols.handoff.is_moving_connections()
            && let Some(mut balancer) = self.balancer.take()
        {
            self.start_moves(&mut balancer, now, output);
            balancer.should_spread &= self.protocols.handoff.is_moving_connections();
            self.balancer = Some(balancer);
        }
    }

    fn start_moves(&mut self, balancer: &mut Balancer, now: Instant, output: &mut impl Output) {
        let index = usize::from(self.core.id.index);
        let mut moves = match balancer.should_spread {
            true => balancer.shares.plan_spread(now, index),
            false => Vec::new(),
        };
        if std::mem::take(&mut balancer.has_new_sample) && moves.is_empty() {
            // A worker keeps half of its share of the node's limit for handshakes and handoffs.
            let node_limit = self.core.table.quotas.limits.max_connections;
            let max_connection_count = node_limit / usize::from(self.admission.worker_count) / 2;
            moves.extend(balancer.shares.plan_move(now, index, max_connection_count));
        }
        for planned in moves {
            let mut selected = self.select_connections(balancer, now, planned);
            selected.retain(|&(key, _)| self.is_cheap_to_move(now, key, output));
            let (keys, loads): (Vec<_>, Vec<_>) = selected.into_iter().unzip();
            (balancer.shares).record_move(
                index,
                planned.target_index,
                keys.len(),
                loads.iter().sum(),
            );
            self.move_to_worker(now, planned.target_index, &keys);
        }
    }

    /// Returns connections that fit the limits of `planned`, each with its load.
    fn select_connections(
        &self,
        balancer: &mut Balancer,
        now: Instant,
        planned: Move,
    ) -> Vec<(ConnectionKey, f64)> {
        let (mut keys, mut total_cores) = (Vec::new(), 0.0);
        let may_move = self.build_move_filter(now);
        let (table, first_slot) = (&self.core.table, balancer.next_slot);
        let entries = (table.iter().skip_while(|it| it.0 < first_slot))
            .chain(table.iter().take_while(|it| it.0 < first_slot));
        for (slot, entry) in entries {
            if keys.len() == planned.max_count || total_cores > 0.9 * planned.max_cores {
                break;
            }
            balancer.next_slot = slot + 1;
            let metadata = &entry.metadata;
            let cores = self.core.meter.compute_usage(now, metadata.account).cores;
            if total_cores + cores <= planned.max_cores
                && (planned.is_relief || metadata.compute_age(now) >= MIN_AGE)
                && may_move(entry)
            {
                keys.push((metadata.key, cores));
                total_cores += cores;
            }
        }
        keys
    }
}
