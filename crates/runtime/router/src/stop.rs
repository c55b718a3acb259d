//! Decides when a router that was told to stop may exit.

use std::fmt;
use std::time::Duration;

use quic_handoff_config::RouterDrainConfig;
use quic_handoff_types::{ArrivalIntervals, Instant, OutageDetector, timing};

/// A router that no balancer needs exits once it has forwarded nothing for this long.
const IDLE_PERIOD: Duration = Duration::from_millis(300);
/// Or this long after the request, because junk and traffic to a shared port never end.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// The router has stopped while a balancer still sent it the packets of live clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BalancerTimeoutError {
    timeout: Duration,
    packet_count: u64,
}

impl fmt::Display for BalancerTimeoutError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the router has stopped after drain.balancer_timeout = {:?}, and cut off the clients that the balancer still sends to it ({} packets since the signal); check that the balancer follows /ready",
            self.timeout, self.packet_count
        )
    }
}

impl std::error::Error for BalancerTimeoutError {}

/// The totals of a router's workers.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    /// Client datagrams with a connection ID of this site. Junk has none.
    pub(crate) client_packet_count: u64,
    /// Everything that the router has passed on.
    pub(crate) forwarded_count: u64,
    /// When another router last had a client's packet.
    pub(crate) peer_packet: Option<Instant>,
}

pub(crate) struct StopTimer {
    config: RouterDrainConfig,
    traffic: Traffic,
    client_arrivals: ArrivalIntervals,
    outage_detector: OutageDetector,
    has_clients: bool,
    last_forward_time: Instant,
    /// When the stop was requested, and the `client_packet_count` then.
    request: Option<(Instant, u64)>,
}

impl StopTimer {
    pub(crate) fn new(config: RouterDrainConfig) -> Self {
        Self {
            config,
            traffic: Traffic::default(),
            client_arrivals: ArrivalIntervals::default(),
            outage_detector: OutageDetector::default(),
            has_clients: false,
            last_forward_time: Instant::default(),
            request: None,
        }
    }

    /// Call it at least at every heartbeat, also before a stop.
    pub(crate) fn record_traffic(&mut self, now: Instant, traffic: Traffic) {
        let previous = std::mem::replace(&mut self.traffic, traffic);
        if traffic.client_packet_count != previous.client_packet_count {
            self.client_arrivals
                .record_arrival(now, timing::HEARTBEAT_INTERVAL);
        }
        if traffic.forwarded_count != previous.forwarded_count {
            self.last_forward_time = now;
        }
        let quiet_period =
            (self.client_arrivals).compute_quiet_period(self.config.balancer_quiet_period);
        let last_packet = self.get_last_packet();
        self.has_clients = (self.outage_detector).may_be_outage(
            now,
            last_packet,
            traffic.peer_packet,
            quiet_period,
        ) || last_packet.is_some_and(|time| now - time < quiet_period);
    }

    pub(crate) fn get_last_packet(&self) -> Option<Instant> {
        self.client_arrivals.latest_arrival()
    }

    /// Whether a balancer may still send clients here.
    pub(crate) fn has_clients(&self) -> bool {
        self.has_clients
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.request.is_some()
    }

    pub(crate) fn start_stop(&mut self, now: Instant) {
        self.request = Some((now, self.traffic.client_packet_count));
    }

    pub(crate) fn cancel_stop(&mut self) {
        self.request = None;
    }

    /// Returns the result of the stop once the router should exit. `has_alternative` says whether a
    /// balancer could move its clients elsewhere, and `is_announced` whether the nodes know of the stop.
    pub(crate) fn poll_exit(
        &self,
        now: Instant,
        has_alternative: bool,
        is_announced: bool,
    ) -> Option<Result<(), BalancerTimeoutError>> {
        let (start_time, initial_count) = self.request?;
        if has_alternative && self.has_clients {
            let error = BalancerTimeoutError {
                timeout: self.config.balancer_timeout,
                packet_count: self.traffic.client_packet_count - initial_count,
            };
            return (now - start_time >= error.timeout).then_some(Err(error));
        }
        let is_idle = now - self.last_forward_time.max(start_time) >= IDLE_PERIOD;
        (is_idle && is_announced || now - start_time >= IDLE_TIMEOUT).then_some(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// Junk arrives at every tick, and a client packet at every `interval_ticks` until `end_tick` after
    /// the request. Returns the tick of the exit, and whether it is a success.
    fn run_stop(interval_ticks: i32, end_tick: i32, has_alternative: bool) -> (i32, bool) {
        let mut timer = StopTimer::new(RouterDrainConfig::default());
        let (mut now, mut traffic) = (Instant::default(), Traffic::default());
        for tick in -300.. {
            now += TICK;
            traffic.forwarded_count += 1;
            traffic.client_packet_count +=
                u64::from(tick % interval_ticks == 0 && tick <= end_tick);
            timer.record_traffic(now, traffic);
            if tick == 0 {
                timer.start_stop(now);
            }
            if let Some(result) = timer.poll_exit(now, has_alternative, true) {
                return (tick, result.is_ok());
            }
        }
        unreachable!()
    }

    #[test]
    fn router_forwards_until_the_balancer_has_removed_it() {
        assert_eq!(run_stop(1, 900, true), (910, true));
    }

    #[test]
    fn gap_between_the_packets_of_a_quiet_client_does_not_end_the_wait() {
        assert_eq!(run_stop(30, 600, true), (660, true));
    }

    /// The balancer removes the router after 12 s, and all clients are cut off for `outage_ticks` from 3 s on.
    #[test]
    fn outage_of_all_clients_does_not_end_the_wait() {
        for (outage_ticks, expected_tick) in [(25, 130), (1_000, 179)] {
            let mut timer = StopTimer::new(RouterDrainConfig::default());
            let (mut now, mut traffic) = (Instant::default(), Traffic::default());
            timer.start_stop(now);
            let exit_tick = (1..).find(|tick| {
                now += TICK;
                if !(30..30 + outage_ticks).contains(tick) {
                    traffic.client_packet_count += u64::from(*tick <= 120 && *tick != 55);
                    traffic.peer_packet = Some(now);
                }
                timer.record_traffic(now, traffic);
                timer.poll_exit(now, true, true).is_some()
            });
            assert!(
                exit_tick.unwrap() >= expected_tick && exit_tick.unwrap() < expected_tick + 25,
                "{exit_tick:?}"
            );
        }
    }

    /// The packets would resume after 2.5 s. No other router has clients, so that looks like the router's removal.
    #[test]
    #[should_panic(expected = "the router exits during the outage")]
    fn known_issue_outage_of_the_clients_ends_the_wait() {
        let (exit_tick, _) = run_stop(1, 30, true);
        assert!(exit_tick > 55, "the router exits during the outage");
    }

    #[test]
    fn stop_fails_if_the_balancer_outlasts_the_timeout() {
        assert_eq!(run_stop(1, i32::MAX, true), (1_200, false));
    }

    #[test]
    fn junk_does_not_hold_a_router_and_the_only_router_does_not_wait() {
        assert_eq!(run_stop(1, -100, true), (20, true));
        assert_eq!(run_stop(1, i32::MAX, false), (20, true));
    }
}
