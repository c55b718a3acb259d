//! Moves connections between the workers of a large node, so that few workers are well used.
//!
//! A nearly idle worker pays a wake-up and its own tunnel datagrams for each packet, which is
//! several times the packet's work (`journal/wake-ups.md`). So the first workers take the connections
//! of the others, and give some back when their load rises. A sudden load cannot wait for the load
//! samples, so a saturated worker hands connections to many others at once.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_ownership::{Candidate, Host, LoadSample, SAMPLE_INTERVAL};
use quic_handoff_routing::MemberState;
use quic_handoff_types::{ConnectionKey, Instant, WorkerId};

use super::table::{ApplicationSession, Phase, Slot};
use super::{Output, Worker};

/// A node whose connections together use fewer cores than this moves nothing.
const MIN_NODE_CORES: f64 = 0.15;
/// At least one worker in this many stays active, which bounds the effect of a sudden load.
const MAX_CONCENTRATION: usize = 8;
/// Enough workers are active to keep their mean load below this share of a core,
const TARGET_CORES: f64 = 0.45;
/// and their mean connection count below this, which bounds the time to spread a sudden load.
const TARGET_CONNECTION_COUNT: usize = 2_000;
/// An active worker with a higher load gives connections away,
const MAX_CORES: f64 = 0.65;
/// if another has at least this much less.
const MIN_DIFFERENCE_CORES: f64 = 0.2;
/// A worker is saturated if it uses more of a core than this in each [`SATURATION_WINDOW`],
const SATURATED_CORES: f64 = 0.95;
const SATURATION_WINDOW: Duration = Duration::from_millis(4);
/// for longer than a burst of arriving handoffs or the backlog of a short interruption lasts.
const MIN_SATURATED_TIME: Duration = SATURATION_WINDOW.saturating_mul(3);
/// A worker that shares its core is saturated when its packets wait longer than this.
const MAX_INPUT_DELAY: Duration = MIN_SATURATED_TIME.saturating_mul(2);
/// After a saturated worker has spread connections, none is concentrated for this long.
const SPREAD_HOLD_TIME: Duration = SMOOTHING_TIME.saturating_mul(2);
/// A saturated worker sends one batch to each of this many others at a time.
const SPREAD_TARGET_COUNT: usize = 8;
/// The time constant of a worker's load.
const SMOOTHING_TIME: Duration = SAMPLE_INTERVAL.saturating_mul(4);
/// The most connections in one move, which any idle target grants at once.
const BATCH_SIZE: usize = 16;
/// The same for a worker above [`MAX_CORES`].
const RELIEF_BATCH_SIZE: usize = 4 * BATCH_SIZE;
/// A larger connection stays, because saving it delays every other connection of both workers.
const MAX_SNAPSHOT_SIZE: usize = 32 << 10;
/// A younger connection may end before it repays a move that only saves CPU time.
const MIN_AGE: Duration = Duration::from_secs(1);
/// A drain recalls a connection only from the worker that it gave it to. It may do so while its node
/// is draining, or for this long after its latest handoff if it has a limit.
const MIN_TIME_SINCE_ARRIVAL: Duration = Duration::from_secs(15);

/// What one worker carries, with the moves that were planned since its latest sample.
#[derive(Clone, Copy, Debug, Default)]
struct WorkerShare {
    cores: f64,
    connection_count: usize,
    /// Until when the worker keeps all the others active.
    hold_end: Instant,
}

/// The shares of one node's workers. Clones refer to the same.
#[derive(Clone, Default)]
pub(crate) struct ShareTable(Arc<Mutex<Vec<WorkerShare>>>);

/// The target and the limits of one move.
#[derive(Clone, Copy)]
struct Move {
    target_index: usize,
    max_cores: f64,
    max_count: usize,
    /// Whether the source is too busy.
    is_relief: bool,
}

/// One worker's part in the balancing of its node.
pub(crate) struct Balancer {
    shares: ShareTable,
    is_steered_by_id: bool,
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
    pub(crate) fn new(shares: ShareTable, worker_count: u8, is_steered_by_id: bool) -> Self {
        (shares.lock()).resize(worker_count.into(), WorkerShare::default());
        Self {
            shares,
            is_steered_by_id,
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
            self.handoff.set_limit_divisor(divisor);
        }
    }

    /// Starts the moves that saturation or the latest sample calls for, if any.
    #[inline]
    pub(super) fn balance_workers(&mut self, now: Instant, output: &mut impl Output) {
        let Some(balancer) = &mut self.balancer else {
            return;
        };
        if now - balancer.window_start.0 >= SATURATION_WINDOW {
            let input_delay = self.handoff.capacity().get_input_delay(now);
            balancer.finish_window(now, output.read_cpu_time().unwrap_or_default(), input_delay);
        }
        if (balancer.has_new_sample || balancer.should_spread)
            && (self.admission.is_accepting || self.is_cordoned())
            && !self.handoff.is_moving_connections()
            && let Some(mut balancer) = self.balancer.take()
        {
            self.start_moves(&mut balancer, now, output);
            balancer.should_spread &= self.handoff.is_moving_connections();
            self.balancer = Some(balancer);
        }
    }

    /// Whether a source may ask for its connections later than their arrival suggests.
    pub(super) fn is_any_node_draining(&self) -> bool {
        let nodes = self.core.egress.members().nodes();
        nodes.iter().any(|it| it.state == MemberState::Draining)
    }

    fn is_cordoned(&self) -> bool {
        let node = self.core.egress.members().get_node(self.core.id.server_id);
        node.is_some_and(|node| node.state == MemberState::Cordoned)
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
            let target = WorkerId {
                index: planned.target_index as u8,
                ..self.core.id
            };
            let (handoff, host) = &mut self.borrow_handoff(now, output);
            selected.retain(|&(key, _)| {
                matches!(host.check_candidate(key), Candidate::Movable { snapshot_size } if snapshot_size <= MAX_SNAPSHOT_SIZE)
            });
            let (keys, loads): (Vec<_>, Vec<_>) = selected.into_iter().unzip();
            (balancer.shares).record_move(
                index,
                planned.target_index,
                keys.len(),
                loads.iter().sum(),
            );
            handoff.move_connections(now, target, &keys, host);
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
        let arrival_time = self.handoff.statistics().remote_activation_time;
        let may_get_recall = arrival_time.is_some_and(|it| now < it + MIN_TIME_SINCE_ARRIVAL)
            || self.is_any_node_draining();
        let (table, first_slot) = (&self.core.table, balancer.next_slot);
        let entries = (table.iter().skip_while(|it| it.0 < first_slot))
            .chain(table.iter().take_while(|it| it.0 < first_slot));
        for (slot, entry) in entries {
            if keys.len() == planned.max_count || total_cores > 0.9 * planned.max_cores {
                break;
            }
            balancer.next_slot = slot + 1;
            let Phase::Running(connection, ApplicationSession::Established(_)) = &entry.phase
            else {
                continue;
            };
            let metadata = &entry.metadata;
            let cores = self.core.meter.compute_usage(now, metadata.account).cores;
            // The kernel chooses a service socket by the client's address, wherever the connection is.
            let follows_id = || {
                let ingress = (metadata.reply_route).get_ingress(connection.client_address());
                balancer.is_steered_by_id || ingress.is_some()
            };
            if total_cores + cores <= planned.max_cores
                && (planned.is_relief || metadata.compute_age(now) >= MIN_AGE)
                && !(may_get_recall && self.transfers.lineages.has_other_owner(metadata.key))
                && follows_id()
                && (metadata.epoch == 0 || connection.get_client_response(now).is_confirmed)
                && !connection.is_rotating_connection_ids()
            {
                keys.push((metadata.key, cores));
                total_cores += cores;
            }
        }
        keys
    }
}

impl ShareTable {
    fn lock(&self) -> MutexGuard<'_, Vec<WorkerShare>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether the last worker has under a quarter of the first one's connections.
    fn is_concentrated(&self) -> bool {
        let shares = self.lock();
        shares[shares.len() - 1].connection_count < shares[0].connection_count / 4
    }

    fn count_connections(&self) -> usize {
        self.lock().iter().map(|share| share.connection_count).sum()
    }

    fn record_sample(&self, index: usize, sample: &LoadSample) {
        let share = &mut self.lock()[index];
        let weight = sample.duration.div_duration_f64(SMOOTHING_TIME).min(1.0);
        let cores = sample.cpu_time.div_duration_f64(sample.duration);
        share.cores += weight * (cores - share.cores);
        share.connection_count = sample.connection_count;
    }

    /// Moves from the saturated worker `index` to the first ones with few connections. They go by
    /// count, because the loads are not measured yet, and end when it has no more than the mean.
    fn plan_spread(&self, now: Instant, index: usize) -> Vec<Move> {
        let total_count = self.count_connections();
        let mut shares = self.lock();
        let mean_count = total_count.div_ceil(shares.len());
        let surplus = shares[index].connection_count.saturating_sub(mean_count);
        let has_room =
            |share: WorkerShare| share.connection_count < mean_count && share.cores < MAX_CORES;
        let targets: Vec<_> = (0..shares.len())
            .filter(|&target_index| has_room(shares[target_index]))
            .take(SPREAD_TARGET_COUNT.min(surplus))
            .collect();
        if !targets.is_empty() {
            shares[index].hold_end = now + SPREAD_HOLD_TIME;
        }
        let to_move = |&target_index| Move {
            target_index,
            max_cores: f64::INFINITY,
            max_count: BATCH_SIZE.min(surplus / targets.len()),
            is_relief: true,
        };
        targets.iter().map(to_move).collect()
    }

    /// The move that the samples call for from worker `index`. It takes no worker beyond
    /// `max_connection_count`.
    fn plan_move(&self, now: Instant, index: usize, max_connection_count: usize) -> Option<Move> {
        let shares = self.lock();
        let active_count = match shares.iter().any(|share| now < share.hold_end) {
            true => shares.len(),
            false => count_active_workers(&shares, max_connection_count),
        };
        let is_relief = shares[index].cores > MAX_CORES;
        let connection_limit = match is_relief {
            true => max_connection_count,
            false => max_connection_count.min(TARGET_CONNECTION_COUNT * 5 / 4),
        };
        let (target_index, target) = (shares[..active_count].iter().enumerate())
            .filter(|(_, share)| share.connection_count < connection_limit)
            .min_by(|left, right| left.1.cores.total_cmp(&right.1.cores))?;
        let difference = shares[index].cores - target.cores;
        let (max_cores, batch_size) = if is_relief && difference >= MIN_DIFFERENCE_CORES {
            // Slightly over half, so that one of two equal connections fits.
            (0.55 * difference, RELIEF_BATCH_SIZE)
        } else if index >= active_count && shares[index].connection_count > 0 {
            (TARGET_CORES.midpoint(MAX_CORES) - target.cores, BATCH_SIZE)
        } else {
            return None;
        };
        Some(Move {
            target_index,
            max_cores,
            max_count: batch_size.min(connection_limit - target.connection_count),
            is_relief,
        })
    }

    /// Counts a move at once, so that other workers choose other targets. Samples correct the
    /// estimate, also if the move fails.
    fn record_move(&self, source: usize, target: usize, connection_count: usize, cores: f64) {
        let mut shares = self.lock();
        let cores = cores.min(shares[source].cores);
        shares[source].cores -= cores;
        shares[source].connection_count -= connection_count.min(shares[source].connection_count);
        shares[target].cores += cores;
        shares[target].connection_count += connection_count;
    }
}

fn count_active_workers(shares: &[WorkerShare], max_connection_count: usize) -> usize {
    let cores: f64 = shares.iter().map(|share| share.cores).sum();
    if cores < MIN_NODE_CORES {
        return shares.len();
    }
    let connection_count: usize = shares.iter().map(|share| share.connection_count).sum();
    ((cores / TARGET_CORES).ceil() as usize)
        .max(connection_count.div_ceil(max_connection_count.clamp(1, TARGET_CONNECTION_COUNT)))
        .clamp(shares.len().div_ceil(MAX_CONCENTRATION), shares.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKER_COUNT: usize = 32;

    /// A node whose connections all have the same load.
    struct Model {
        shares: ShareTable,
        now: Instant,
        connection_counts: [usize; WORKER_COUNT],
        max_connection_count: usize,
    }

    impl Model {
        fn new(connections_per_worker: usize, max_connection_count: usize) -> Self {
            Self {
                shares: ShareTable(Arc::new(Mutex::new(vec![
                    WorkerShare::default();
                    WORKER_COUNT
                ]))),
                now: Instant::default(),
                connection_counts: [connections_per_worker; WORKER_COUNT],
                max_connection_count,
            }
        }

        /// Returns the number of moved connections.
        fn run_samples(&mut self, sample_count: usize, connection_cores: f64) -> usize {
            let mut moved_count = 0;
            for index in (0..WORKER_COUNT).cycle().take(sample_count * WORKER_COUNT) {
                let connection_count = self.connection_counts[index];
                let cores = (connection_count as f64 * connection_cores).min(1.0);
                let sample = LoadSample {
                    duration: SAMPLE_INTERVAL,
                    cpu_time: SAMPLE_INTERVAL.mul_f64(cores),
                    connection_count,
                    ..LoadSample::default()
                };
                self.now += SAMPLE_INTERVAL / WORKER_COUNT as u32;
                self.shares.record_sample(index, &sample);
                let moves = match cores > SATURATED_CORES {
                    true => self.shares.plan_spread(self.now, index),
                    false => Vec::from_iter(self.shares.plan_move(
                        self.now,
                        index,
                        self.max_connection_count,
                    )),
                };
                for planned in moves {
                    let target = planned.target_index;
                    let count = ((planned.max_cores / connection_cores) as usize)
                        .min(planned.max_count)
                        .min(connection_count);
                    let cores = count as f64 * connection_cores;
                    self.shares.record_move(index, target, count, cores);
                    self.connection_counts[index] -= count;
                    self.connection_counts[target] += count;
                    moved_count += count;
                }
            }
            moved_count
        }

        fn count_used_workers(&self) -> usize {
            self.connection_counts.iter().filter(|&&it| it > 0).count()
        }

        fn find_max_count(&self) -> usize {
            self.connection_counts.into_iter().max().unwrap()
        }
    }

    #[test]
    fn moderate_load_concentrates_and_a_tenfold_load_spreads_within_a_second() {
        let mut model = Model::new(250, 50_000);
        model.run_samples(40, 0.0002);
        assert_eq!(model.count_used_workers(), 4);
        assert_eq!(model.run_samples(100, 0.0002), 0);

        model.run_samples(20, 0.002);
        assert!(
            model.find_max_count() < 500,
            "{:?}",
            model.connection_counts
        );
        model.run_samples(40, 0.002);
        assert_eq!(model.run_samples(100, 0.002), 0);
    }

    #[test]
    fn light_load_and_saturating_connections_stay_on_their_workers() {
        assert_eq!(Model::new(250, 50_000).run_samples(100, 0.000015), 0);
        assert_eq!(Model::new(1, 50_000).run_samples(100, 1.0), 0);
    }

    #[test]
    fn concentration_respects_the_connection_limits() {
        for (connections_per_worker, limit, expected_max) in [(250, 500, 500), (1000, 50_000, 2500)]
        {
            let mut model = Model::new(connections_per_worker, limit);
            model.run_samples(200, 0.03 / connections_per_worker as f64);
            assert_eq!(model.count_used_workers(), 16);
            assert!(model.find_max_count() <= expected_max);
        }
    }
}
