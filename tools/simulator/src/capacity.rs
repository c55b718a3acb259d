//! Finite packet rates, CPU time and queues, which [`Action::LimitCapacity`](crate::Action) sets
//! relative to the site's usual traffic.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use quic_handoff_types::Instant;

use crate::simulation::Simulation;
use crate::{Bottleneck, Member};

/// A packet rate, with a drop-tail queue or a token bucket in front of it.
#[derive(Clone, Copy)]
struct RateLimit {
    nanos_per_packet: u64,
    /// A packet is dropped if the earlier ones need longer than this.
    max_backlog_nanos: u64,
    /// When the earlier packets have been served.
    idle_nanos: u64,
}

impl RateLimit {
    fn new(packet_cost: Duration, max_backlog: Duration) -> Self {
        Self {
            nanos_per_packet: packet_cost.as_nanos() as u64,
            max_backlog_nanos: max_backlog.as_nanos() as u64,
            idle_nanos: 0,
        }
    }

    /// When a packet that arrives at `now` has been served, or `None` if it is dropped.
    fn admit_packet(&mut self, now: Instant) -> Option<Instant> {
        let now_nanos = now.as_micros() * 1000;
        let start_nanos = self.idle_nanos.max(now_nanos);
        (start_nanos - now_nanos <= self.max_backlog_nanos).then(|| {
            self.idle_nanos = start_nanos + self.nanos_per_packet;
            Instant::from_micros(self.idle_nanos / 1000)
        })
    }
}

/// The CPU time of a thread for each datagram that it receives or sends, and its sockets' buffers.
#[derive(Clone, Copy)]
pub(crate) struct CpuLimit {
    pub datagram_cost: Duration,
    /// The most datagrams that wait in one socket.
    pub max_queue_length: usize,
}

impl Default for CpuLimit {
    fn default() -> Self {
        Self {
            datagram_cost: Duration::ZERO,
            max_queue_length: usize::MAX,
        }
    }
}

/// The limits of the site. The default has none.
#[derive(Default)]
pub(crate) struct Capacity {
    policer: Option<RateLimit>,
    interfaces: BTreeMap<Member, RateLimit>,
    pub worker_cpu: CpuLimit,
    pub router_cpu: CpuLimit,
}

impl Capacity {
    /// Whether the network takes a datagram between two members.
    pub(crate) fn pass_policer(&mut self, now: Instant) -> bool {
        (self.policer.as_mut()).is_none_or(|limit| limit.admit_packet(now).is_some())
    }

    /// When a datagram between two members has crossed the interface of `member`, unless it is dropped.
    pub(crate) fn cross_interface(&mut self, now: Instant, member: Member) -> Option<Instant> {
        (self.interfaces.get_mut(&member)).map_or(Some(now), |limit| limit.admit_packet(now))
    }
}

impl Simulation<'_> {
    pub(crate) fn limit_capacity(
        &mut self,
        bottleneck: Bottleneck,
        percent: u32,
        queue_time: Duration,
    ) {
        let simulation = &mut self.simulation;
        let (now, scenario) = (simulation.now, simulation.scenario);
        let rates = (simulation.traffic).compute_usual_rates(now, |load| load.site_datagrams);
        let thread_rates = (simulation.traffic).compute_usual_rates(now, |load| {
            load.site_datagrams - load.control_datagrams + load.client_packets
        });
        let compute_cost = |rate: f64| Duration::from_secs_f64(100.0 / (rate * f64::from(percent)));
        let limit_cpu = |rate: f64| CpuLimit {
            datagram_cost: compute_cost(rate),
            max_queue_length: queue_time.div_duration_f64(compute_cost(rate)) as usize,
        };
        let capacity = &mut simulation.capacity;
        match bottleneck {
            Bottleneck::Network => {
                // Each datagram counts for its sender and for its receiver.
                let cost = compute_cost(rates.values().sum::<f64>() / 2.0);
                capacity.policer = Some(RateLimit::new(cost, queue_time));
            }
            Bottleneck::Interfaces => {
                for member in scenario.list_members() {
                    let cost = compute_cost(find_max_rate(&rates, member));
                    (capacity.interfaces).insert(member, RateLimit::new(cost, queue_time));
                }
            }
            Bottleneck::WorkerCpu => {
                let rate = find_max_rate(&thread_rates, Member::Node(1));
                capacity.worker_cpu = limit_cpu(rate / f64::from(scenario.worker_count));
            }
            Bottleneck::RouterCpu => {
                capacity.router_cpu = limit_cpu(find_max_rate(&thread_rates, Member::Router(0)));
            }
        }
    }
}

/// The machines of one role are alike, so the busiest one with the role of `member` determines their size.
fn find_max_rate(rates: &BTreeMap<Member, f64>, member: Member) -> f64 {
    (rates.iter())
        .filter(|(other, _)| discriminant(*other) == discriminant(&member))
        .fold(1.0, |max_rate, (_, rate)| rate.max(max_rate))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overloaded_queue_serves_its_rate_with_a_bounded_delay() {
        let mut limit = RateLimit::new(Duration::from_micros(100), Duration::from_millis(10));
        let delays: Vec<_> = (0..20_000)
            .map(|index| Instant::from_micros(50 * index))
            .filter_map(|now| Some(limit.admit_packet(now)? - now))
            .collect();
        assert_eq!(delays.len(), 10_100);
        assert_eq!(delays.iter().max(), Some(&Duration::from_micros(10_100)));
    }
}
