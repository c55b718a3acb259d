//! The hard cases and their targets. They are sized for 16 cores.

use std::time::Duration;

use quic_handoff_config::ReplyMode;

use super::figures::Figure::{self, *};

/// A site under a constant load, and one event.
#[derive(Clone, Copy)]
pub(crate) struct HardCase {
    pub(super) title: &'static str,
    /// The worker threads of each node.
    pub(super) node_workers: &'static [usize],
    pub(super) router_workers: usize,
    pub(super) mode: ReplyMode,
    pub(super) routing_lag: Duration,
    /// The CPU time that the application spends on each event.
    pub(super) event_cost_us: u16,
    /// The clients that connect before the event, in this order.
    pub(super) clients: &'static [Clients],
    /// Further clients like the last ones connect until a worker is this busy, on any machine.
    pub(super) min_busy_percent: f64,
    pub(super) event: Event,
    /// Upper limits.
    pub(super) targets: &'static [(Figure, f64)],
}

/// The clients of one load generator.
#[derive(Clone, Copy)]
pub(super) struct Clients {
    /// The text of a workload file.
    pub workload: &'static str,
    pub count: usize,
    /// The most handshakes a second.
    pub handshake_rate: u32,
    pub thread_count: usize,
}

#[derive(Clone, Copy)]
pub(super) enum Event {
    /// Drains the first node, which has all clients.
    Drain,
    /// Drains this many nodes as one plan.
    Evacuate(usize),
    /// Further clients connect. The event ends when each has had a reply or has failed.
    Connect(Clients),
    /// Further clients run for this time. Their own delay and losses do not count.
    Surge(Clients, Duration),
}

macro_rules! define_clients {
    ($workload:literal, $count:expr, rate = $rate:expr, threads = $threads:expr) => {
        Clients {
            workload: include_str!(concat!("../../workloads/hard-cases/", $workload, ".toml")),
            count: $count,
            handshake_rate: $rate,
            thread_count: $threads,
        }
    };
}

const DEFAULTS: HardCase = HardCase {
    title: "",
    node_workers: &[1, 1, 1],
    router_workers: 2,
    mode: ReplyMode::Direct,
    routing_lag: Duration::ZERO,
    event_cost_us: 0,
    clients: &[],
    min_busy_percent: 0.0,
    event: Event::Drain,
    targets: &[],
};

pub(crate) const SATURATED_SOURCE: HardCase = HardCase {
    title: "Drain of a saturated source",
    clients: &[
        define_clients!("idle", 42_000, rate = 3_500, threads = 5),
        define_clients!("players", 1_200, rate = 1_500, threads = 5),
    ],
    min_busy_percent: 93.0,
    targets: &[(SafeToStop, 3_200.0), (AddedStall, 50.0)],
    ..DEFAULTS
};

pub(crate) const BULK_DOWNLOADS: HardCase = HardCase {
    title: "Players beside downloads that saturate the source",
    node_workers: &[2, 4],
    router_workers: 1,
    clients: &[
        define_clients!("long-downloads", 400, rate = 2_000, threads = 7),
        define_clients!("players", 300, rate = 1_500, threads = 1),
    ],
    targets: &[(ControlStall, 50.0), (Stall, 50.0), (SafeToStop, 2_600.0)],
    ..DEFAULTS
};

pub(crate) const HOT_CONNECTIONS: HardCase = HardCase {
    title: "Eight hot connections on four workers",
    node_workers: &[4, 4],
    event_cost_us: 300,
    clients: &[define_clients!("few-hot", 108, rate = 2_000, threads = 5)],
    targets: &[(ControlStall, 20.0), (Stall, 20.0), (SafeToStop, 10_000.0)],
    ..DEFAULTS
};

pub(crate) const OVERLOAD: HardCase = HardCase {
    title: "Twice the capacity for 6 s",
    node_workers: &[1],
    event_cost_us: 40,
    clients: &[define_clients!("players", 400, rate = 1_500, threads = 4)],
    event: Event::Surge(
        define_clients!("surge", 300, rate = 100_000, threads = 6),
        Duration::from_secs(6),
    ),
    targets: &[(Stall, 300.0), (Recovery, 1_000.0)],
    ..DEFAULTS
};

pub(crate) const HANDSHAKE_STORM: HardCase = HardCase {
    title: "Handshake storm on busy nodes",
    event_cost_us: 20,
    clients: &[define_clients!("players", 1_500, rate = 3_000, threads = 4)],
    min_busy_percent: 78.0,
    event: Event::Connect(define_clients!(
        "storm",
        15_000,
        rate = 1_000_000,
        threads = 6
    )),
    targets: &[(FailedHandshakes, 0.0)],
    ..DEFAULTS
};

pub(crate) const MANY_IDLE: HardCase = HardCase {
    title: "Drain of many idle connections",
    node_workers: &[4, 4],
    clients: &[
        define_clients!("idle", 250_000, rate = 14_000, threads = 4),
        define_clients!("players", 500, rate = 1_500, threads = 1),
    ],
    targets: &[(SafeToStop, 1_500.0), (HandoffCpu, 12.0)],
    ..DEFAULTS
};

pub(crate) const MILLION_IDLE: HardCase = HardCase {
    title: "Drain of a million idle connections",
    clients: &[
        define_clients!("very-idle", 999_500, rate = 14_000, threads = 4),
        define_clients!("players", 500, rate = 1_500, threads = 1),
    ],
    targets: &[(SafeToStop, 6_000.0), (HandoffCpu, 12.0)],
    ..MANY_IDLE
};

pub(crate) const RACK_EVACUATION: HardCase = HardCase {
    title: "Drain of 12 of 16 nodes",
    node_workers: &[1; 16],
    mode: ReplyMode::Relay,
    routing_lag: Duration::from_millis(500),
    clients: &[
        define_clients!("idle", 240_000, rate = 16_000, threads = 4),
        define_clients!("players", 500, rate = 1_500, threads = 1),
    ],
    event: Event::Evacuate(12),
    targets: &[(SafeToStop, 5_000.0), (MovesPerConnection, 1.0)],
    ..DEFAULTS
};

pub(crate) const ROOM_JOIN_STORM: HardCase = HardCase {
    title: "2,048 clients on three nodes join one room",
    node_workers: &[2, 2, 2],
    router_workers: 1,
    event: Event::Connect(define_clients!(
        "large-room",
        2_048,
        rate = 4_000,
        threads = 8
    )),
    targets: &[
        (Connected, 2_000.0),
        (Stall, 300.0),
        (FailedHandshakes, 0.0),
    ],
    ..DEFAULTS
};

#[cfg(test)]
mod tests {
    use quic_handoff_load::Workload;

    use super::*;

    #[test]
    fn workloads_are_valid() {
        for case in [
            SATURATED_SOURCE,
            BULK_DOWNLOADS,
            HOT_CONNECTIONS,
            OVERLOAD,
            HANDSHAKE_STORM,
            MILLION_IDLE,
            ROOM_JOIN_STORM,
        ] {
            for clients in case.clients.iter().chain(case.event.get_clients()) {
                Workload::parse(clients.workload).expect(case.title);
            }
        }
    }
}
