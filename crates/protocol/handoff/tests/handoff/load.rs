//! Placement by cost: credit, hot connections, wrong estimates and the pace.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_handoff::{LoadSample, Machine, Refusal, SAMPLE_INTERVAL};
use quic_handoff_locator::Search;
use quic_handoff_types::{ConnectionKey, Cost, WorkerId};

use crate::network::{Network, get_worker_id, milliseconds};

/// Just above what placement may fill.
const MAX_CORES: f64 = 0.86;

/// A network whose workers measure the load of their connections.
struct LoadedSite {
    network: Network,
    /// The true cost of each connection.
    cores: BTreeMap<ConnectionKey, f64>,
    /// Each worker's load besides those connections.
    base_cores: BTreeMap<WorkerId, f64>,
    /// The part of its core that no worker gets.
    withheld_fraction: f64,
}

impl LoadedSite {
    /// `base_cores` has the load of each worker of each node.
    fn new(base_cores: &[&[f64]]) -> Self {
        let workers = (0..).zip(base_cores).flat_map(|(node, loads)| {
            let loads = (0..).zip(*loads);
            loads.map(move |(index, cores)| (get_worker_id(node, index), *cores))
        });
        Self {
            network: Network::new(base_cores.len() as u16, base_cores[0].len() as u8, 1),
            cores: BTreeMap::new(),
            base_cores: workers.collect(),
            withheld_fraction: 0.0,
        }
    }

    /// Adds connections that each use `cores`, while their source reports `reported_cores`.
    fn add_connections(&mut self, node: u16, count: usize, cores: f64, reported_cores: f64) {
        for key in self.network.add_connections(node, count, 500) {
            self.cores.insert(key, cores);
            for process in self.network.iter_node(node) {
                process.worker.connection_cores.insert(key, reported_cores);
            }
        }
    }

    fn compute_load(&self, id: WorkerId) -> f64 {
        let keys = self.network.processes[&id].worker.entries.keys();
        self.base_cores[&id] + keys.map(|key| self.cores[key]).sum::<f64>()
    }

    fn list_loads(&self, node: u16) -> Vec<f64> {
        let workers = self.base_cores.keys().filter(|id| id.server_id.0 == node);
        workers.map(|&id| self.compute_load(id)).collect()
    }

    fn run_for(&mut self, duration: Duration) {
        const STEP_COUNT: u32 = 5;
        let step = SAMPLE_INTERVAL / STEP_COUNT;
        for _ in 0..duration.as_millis() / SAMPLE_INTERVAL.as_millis() {
            let mut cpu_times = BTreeMap::<_, Duration>::new();
            for _ in 0..STEP_COUNT {
                self.network.run_for(step);
                for &id in self.base_cores.keys() {
                    *cpu_times.entry(id).or_default() +=
                        step.mul_f64(self.compute_load(id).min(1.0));
                }
            }
            for (id, process) in &mut self.network.processes {
                let connection_count =
                    process.worker.entries.len() + usize::from(self.base_cores[id] > 0.0);
                process
                    .stack
                    .handoff
                    .capacity_mut()
                    .record_sample(LoadSample {
                        duration: SAMPLE_INTERVAL,
                        cpu_time: cpu_times[id],
                        withheld_fraction: self.withheld_fraction,
                        connection_count,
                        ..LoadSample::default()
                    });
            }
        }
    }

    fn drain_for(&mut self, sources: &[u16], targets: &[u16], duration: Duration) {
        self.run_for(milliseconds(300));
        for &source in sources {
            self.network.start_drain(source, targets);
        }
        self.run_for(duration);
    }
}

#[test]
fn peak_drain_leaves_the_peers_about_equally_loaded() {
    let mut site = LoadedSite::new(&[&[0.0], &[0.76], &[0.58], &[0.31]]);
    site.add_connections(0, 4_200, 1.5e-4, 1.5e-4);
    site.drain_for(&[0], &[1, 2, 3], milliseconds(1_300));
    assert_eq!(site.network.count_running(0), 0);
    let loads = [1, 2, 3].map(|node| site.list_loads(node)[0]);
    assert!(
        loads.iter().all(|load| (0.68..0.82).contains(load)),
        "{loads:?}"
    );
}

#[test]
fn target_is_not_overloaded_by_several_sources_whose_estimates_are_half_of_the_truth() {
    for reported_cores in [1e-3, 5e-4] {
        let mut site = LoadedSite::new(&[&[0.0], &[0.0], &[0.0], &[0.5]]);
        (0..3).for_each(|node| site.add_connections(node, 500, 1e-3, reported_cores));
        site.drain_for(&[0, 1, 2], &[3], milliseconds(3_000));
        let load = site.list_loads(3)[0];
        assert!((0.82..MAX_CORES).contains(&load), "{load}");
        let (status, _) = site.network.finish_drain(0);
        assert_eq!(
            Vec::from_iter(status.refused_counts.keys()),
            [&Refusal::TargetFull]
        );
        assert_eq!(status.aborted_count, 0);
    }
}

#[test]
fn target_with_half_of_a_core_grants_half_of_the_load() {
    let mut site = LoadedSite::new(&[&[0.0], &[0.2]]);
    site.withheld_fraction = 0.5;
    site.add_connections(0, 400, 1e-3, 1e-3);
    site.drain_for(&[0], &[1], milliseconds(3_000));
    let load = site.list_loads(1)[0];
    assert!((0.4..MAX_CORES / 2.0).contains(&load), "{load}");
}

/// It cannot know yet whether it gets its whole core.
#[test]
fn idle_target_takes_a_tenth_of_a_core_before_its_first_measurement() {
    let mut site = LoadedSite::new(&[&[0.0], &[0.0]]);
    site.add_connections(0, 600, 1e-3, 1e-3);
    site.drain_for(&[0], &[1], SAMPLE_INTERVAL);
    let load = site.list_loads(1)[0];
    assert!((0.05..0.11).contains(&load), "{load}");
    site.run_for(milliseconds(1_500));
    assert_eq!(site.network.count_running(0), 0);
}

#[test]
fn target_grants_its_reserve_only_to_a_source_that_asks_for_it() {
    let mut site = LoadedSite::new(&[&[0.0], &[0.8]]);
    site.add_connections(0, 400, 1e-3, 1e-3);
    for (needs_reserve, expected) in [(false, 0.82..MAX_CORES), (true, 0.92..0.96)] {
        (site.network.get_process(0, 0).stack.handoff.capacity_mut()).needs_reserve = needs_reserve;
        site.drain_for(&[0], &[1], milliseconds(3_000));
        site.network.finish_drain(0);
        let load = site.list_loads(1)[0];
        assert!(expected.contains(&load), "{load}");
    }
}

#[test]
fn workers_of_a_target_share_its_cpu_quota() {
    let mut site = LoadedSite::new(&[&[0.0; 4], &[0.1; 4]]);
    site.network.get_process(1, 0).board.set_machine(Machine {
        cpu_quota: Some(Cost::CORE),
        ..Machine::default()
    });
    site.add_connections(0, 1_000, 1e-3, 1e-3);
    site.drain_for(&[0], &[1], milliseconds(3_000));
    let load: f64 = site.list_loads(1).iter().sum();
    assert!((0.8..MAX_CORES).contains(&load), "{load}");
}

/// The load is `mean_cores` on average, and a tenth lower or higher for 400 ms at a time.
fn run_with_noisy_target(site: &mut LoadedSite, mean_cores: f64, cycle_count: usize) {
    for factor in [0.9, 1.1].repeat(cycle_count) {
        site.base_cores
            .insert(get_worker_id(1, 0), mean_cores * factor);
        site.run_for(milliseconds(400));
    }
}

#[test]
fn noise_does_not_change_the_load_that_a_node_announces() {
    let mut site = LoadedSite::new(&[&[0.0], &[0.0]]);
    run_with_noisy_target(&mut site, 0.7, 8);
    let load = site
        .network
        .get_process(1, 0)
        .stack
        .handoff
        .capacity_mut()
        .sum_node_load();
    assert!((load.compute_utilization() - 0.7).abs() < 0.015, "{load:?}");
}

#[test]
fn target_is_not_filled_beyond_its_limit_while_noise_lowers_its_load() {
    let mut site = LoadedSite::new(&[&[0.0], &[0.7]]);
    site.add_connections(0, 500, 1e-3, 1e-3);
    site.drain_for(&[0], &[1], Duration::ZERO);
    run_with_noisy_target(&mut site, 0.7, 4);
    let mean_cores = 0.7 + site.network.count_running(1) as f64 * 1e-3;
    assert!(
        (0.82..MAX_CORES + 0.01).contains(&mean_cores),
        "{mean_cores}"
    );
}

#[test]
fn worker_that_stays_behind_with_part_of_a_core_has_nothing_spare() {
    for (cores, is_overloaded) in [(0.7, true), (0.1, false)] {
        let mut site = LoadedSite::new(&[&[cores]]);
        let now = site.network.now;
        site.network
            .get_process(0, 0)
            .stack
            .handoff
            .set_input_watermark(now);
        site.run_for(milliseconds(400));
        let load = site
            .network
            .get_process(0, 0)
            .stack
            .handoff
            .capacity_mut()
            .sum_node_load();
        assert_eq!(
            (load.is_overloaded, load.spare.cpu == 0),
            (is_overloaded, is_overloaded)
        );
    }
}

#[test]
fn hot_connections_go_to_the_workers_with_room_and_lookups_find_them_there() {
    let mut site = LoadedSite::new(&[&[0.0; 4], &[0.8, 0.1, 0.8, 0.1], &[0.0; 4]]);
    site.add_connections(0, 4, 0.3, 0.3);
    site.add_connections(0, 400, 1e-4, 1e-4);
    site.drain_for(&[0], &[1], milliseconds(1_000));
    assert_eq!(site.network.count_running(1), 404);
    assert!(site.list_loads(1).iter().all(|load| *load < MAX_CORES));

    // By then every redirect has expired, and the directory has been checked.
    site.network.run_for(milliseconds(45_000));
    for (node, index) in [(2, 0), (1, 0), (1, 1), (1, 2)] {
        let now = site.network.now;
        for (number, &key) in (0..).zip(site.cores.keys()) {
            (site.network.get_process(node, index).stack)
                .locator
                .hold_packet(now, key, Search::default(), number, 100);
        }
        site.network.run_for(milliseconds(4));
        let mut packets = site
            .network
            .get_process(node, index)
            .worker
            .forwarded_packets
            .clone();
        packets.sort_by_key(|(_, number)| *number);
        let owners = site
            .cores
            .keys()
            .map(|&key| site.network.find_owner(1, key));
        assert!(
            packets == Vec::from_iter(owners.zip(0..)),
            "worker {index} of node {node}"
        );
    }
}

#[test]
fn hot_connection_uses_a_reserve_only_if_no_worker_has_room_and_the_node_has() {
    for (target_cores, expected_loads) in [
        ([0.6, 0.7], [0.9, 0.7]),
        ([0.6, 0.5], [0.6, 0.8]),
        ([0.6, 0.84], [0.6, 0.84]),
        ([0.68, 0.68], [0.68, 0.68]),
    ] {
        let mut site = LoadedSite::new(&[&[0.0, 0.0], &target_cores]);
        site.add_connections(0, 1, 0.3, 0.3);
        site.drain_for(&[0], &[1], milliseconds(3_000));
        let loads = site.list_loads(1).into_iter();
        let loads = Vec::from_iter(loads.map(|cores| (cores * 100.0).round() / 100.0));
        assert_eq!(loads, expected_loads);
    }
}

#[test]
fn connection_that_fills_a_worker_moves_to_a_slower_one_only_if_that_is_empty() {
    let mut site = LoadedSite::new(&[&[0.0], &[0.0], &[0.05]]);
    site.withheld_fraction = 0.3;
    site.add_connections(0, 2, 0.7, 0.7);
    site.drain_for(&[0], &[1, 2], milliseconds(1_000));
    assert_eq!(
        [0, 1, 2].map(|node| site.network.count_running(node)),
        [1, 1, 0]
    );
}

#[test]
fn connection_that_fits_nowhere_does_not_keep_the_others_waiting() {
    let mut site = LoadedSite::new(&[&[0.0], &[0.6]]);
    site.add_connections(0, 1, 0.5, 0.5);
    site.add_connections(0, 100, 1e-4, 1e-4);
    site.drain_for(&[0], &[1], milliseconds(500));
    assert_eq!(site.network.count_running(1), 100);
    let (status, _) = site.network.finish_drain(0);
    assert_eq!(status.refused_counts, [(Refusal::TargetFull, 1)].into());
}

#[test]
fn pace_follows_the_idle_time_of_the_busier_side() {
    let [idle, busy_source, busy_target] = [(0.0, 0.0), (0.7, 0.0), (0.0, 0.7)].map(|loads| {
        let mut site = LoadedSite::new(&[&[loads.0], &[loads.1]]);
        site.add_connections(0, 5_000, 0.0, 0.0);
        site.drain_for(&[0], &[1], milliseconds(300));
        site.network.count_running(1)
    });
    for busy in [busy_source, busy_target] {
        assert!(
            (idle / 5..idle * 2 / 5).contains(&busy),
            "{busy} against {idle}"
        );
    }
}

#[test]
fn only_the_next_drain_is_spread_over_the_routing_lag() {
    let mut network = Network::new(2, 1, 1);
    (network.get_process(0, 0).stack)
        .handoff
        .set_drain_duration(milliseconds(500));
    for expected_ms in [480..700, 0..400] {
        network.add_connections(0, 3_000, 500);
        let (_, elapsed) = network.drain(0, &[1]);
        assert!(expected_ms.contains(&elapsed.as_millis()), "{elapsed:?}");
        network.get_process(0, 0).stack.cancel_drain();
    }
}

#[test]
fn drain_with_a_long_duration_ends_by_its_pace_deadline() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 3_000, 500);
    (network.get_process(0, 0).stack)
        .handoff
        .set_drain_duration(milliseconds(10_000));
    network.start_drain(0, &[1]);
    network.run_for(milliseconds(500));
    let deadline = network.now + milliseconds(1_000);
    (network.get_process(0, 0).stack)
        .handoff
        .set_pace_deadline(deadline);
    let (status, elapsed) = network.finish_drain(0);
    assert_eq!(status.moved_count, 3_000);
    assert!((900..1_100).contains(&elapsed.as_millis()), "{elapsed:?}");
}

#[test]
fn drain_on_a_congested_link_has_the_slowest_pace() {
    let mut network = Network::new(2, 1, 1);
    network.get_process(0, 0).worker.is_link_congested = true;
    network.add_connections(0, 15_000, 500);
    let (_, elapsed) = network.drain(0, &[1]);
    assert!((4_400..5_000).contains(&elapsed.as_millis()), "{elapsed:?}");
}

#[test]
fn slowest_pace_of_a_target_takes_15_000_connections_within_5_seconds() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 15_000, 500);
    for process in network.iter_node(1) {
        process
            .stack
            .handoff
            .capacity_mut()
            .record_sample(LoadSample {
                duration: SAMPLE_INTERVAL,
                handoff_time: Duration::from_secs(1),
                handoff_count: 1_000,
                ..LoadSample::default()
            });
    }
    let (_, elapsed) = network.drain(0, &[1]);
    assert!((3_000..5_000).contains(&elapsed.as_millis()), "{elapsed:?}");
}

#[test]
fn pace_backs_off_before_a_slow_path_queues_for_long() {
    let mut network = Network::new(2, 1, 1);
    network.bytes_per_second = 6e6;
    network.add_connections(0, 15_000, 1_000);
    let (status, elapsed) = network.drain(0, &[1]);
    let median_freeze_micros = status.freeze_times.0.value_at_quantile(0.5);
    assert!(median_freeze_micros < 8_000, "{median_freeze_micros}");
    assert!(elapsed < milliseconds(4_000), "{elapsed:?}");
}

#[test]
fn busy_worker_whose_backlog_shrinks_is_not_overloaded() {
    for (counts, expected) in [([900, 700, 500], false), ([500, 700, 900], true)] {
        let mut site = LoadedSite::new(&[&[0.0]]);
        let handoff = &mut site.network.get_process(0, 0).stack.handoff;
        handoff.set_input_watermark(Default::default());
        for queued_packet_count in counts {
            handoff.capacity_mut().record_sample(LoadSample {
                duration: milliseconds(125),
                cpu_time: milliseconds(125),
                queued_packet_count,
                ..LoadSample::default()
            });
        }
        assert_eq!(handoff.capacity_mut().is_overloaded(), expected);
    }
}
