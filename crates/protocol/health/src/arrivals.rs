//! The target's own check that the clients of its new connections receive its packets.
//!
//! A source normally takes such a connection back first. This check covers a source that has
//! crashed or confirms nothing, and a client that was silent until the drain had ended.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use quic_handoff_types::{ConnectionKey, Instant};

use crate::host::{HealthHost, list_client_keys};
use crate::policy::POLICY;

/// A connection should move on after this many checks in which its client had sent packets and
/// acknowledged none. The source's longest wait for a client with a short round trip is 400 ms.
const MIN_FAILED_CHECK_COUNT: u8 = 3;
/// The same if the worker reaches other clients, so that this one is probably only slow.
const MIN_ISOLATED_CHECK_COUNT: u8 = 8;
/// Such a client moves its whole group, in which another member may be in an outage on the next node.
/// So a member also gets its idle timeout divided by this, up to [`MAX_MEMBER_WAIT`].
const MEMBER_WAIT_DIVISOR: u32 = 4;
const MAX_MEMBER_WAIT: Duration = Duration::from_millis(7_500);
/// Earlier checks do not count. The source waits for up to 4 probe timeouts.
const MIN_TIMEOUT_COUNT: u8 = 5;
/// The connections that show whether the worker reaches any client.
const SAMPLE_COUNT: usize = 64;

/// The connections that this worker has activated, and whose clients have not acknowledged it.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// In the order of their next checks.
    unconfirmed: VecDeque<Arrival>,
    /// Whether the worker reached any IPv4 and any IPv6 client at `sampled_at`, if that was needed.
    reached_families: [Option<bool>; 2],
    sampled_at: Instant,
    /// Those that should move to another node.
    pub unreached_keys: BTreeSet<ConnectionKey>,
}

struct Arrival {
    key: ConnectionKey,
    epoch: u64,
    check_at: Instant,
    check_count: u8,
    failed_check_count: u8,
}

impl Arrival {
    /// Whether the client has failed for long enough on a worker that reaches other clients.
    fn has_isolated_wait_ended(&self, host: &mut impl HealthHost, idle_timeout: Duration) -> bool {
        let member_wait = (idle_timeout / MEMBER_WAIT_DIVISOR).min(MAX_MEMBER_WAIT);
        self.failed_check_count >= MIN_ISOLATED_CHECK_COUNT
            && (POLICY.retry_delay * self.failed_check_count.into() >= member_wait
                || host.find_group(self.key).is_none())
    }
}

impl Arrivals {
    pub fn record_activation(&mut self, now: Instant, key: ConnectionKey, epoch: u64) {
        self.unconfirmed.push_back(Arrival {
            key,
            epoch,
            check_at: compute_check_time(now),
            check_count: 0,
            failed_check_count: 0,
        });
    }

    pub fn next_timeout(&self) -> Instant {
        (self.unconfirmed.front()).map_or(Instant::NEVER, |arrival| arrival.check_at)
    }

    /// Makes the checks that are due. They do not count while answers may wait for `input_delay`.
    pub fn poll(&mut self, now: Instant, input_delay: Duration, host: &mut impl HealthHost) {
        if now >= self.sampled_at + POLICY.retry_delay {
            (self.reached_families, self.sampled_at) = ([None; 2], now);
        }
        while self.next_timeout() <= now
            && let Some(mut arrival) = self.unconfirmed.pop_front()
        {
            self.unreached_keys.remove(&arrival.key);
            if host.get_epoch(arrival.key) != Some(arrival.epoch) {
                continue;
            }
            let response = host.poll_client_response(arrival.key).unwrap_or_default();
            if response.is_confirmed {
                continue;
            }
            if response.elapsed_timeout_count >= MIN_TIMEOUT_COUNT
                && input_delay < POLICY.min_client_timeout
            {
                arrival.check_count = arrival.check_count.saturating_add(1);
                arrival.failed_check_count = arrival
                    .failed_check_count
                    .saturating_add(response.is_sending.into());
            }
            if arrival.failed_check_count >= MIN_FAILED_CHECK_COUNT {
                // A client that acknowledges no node would otherwise move for ever. Nor would another
                // node reach one that the routers do not.
                let failed_before = response.was_only_sending
                    || response.was_silent && arrival.failed_check_count == arrival.check_count;
                let is_reached = &mut self.reached_families[usize::from(response.is_ipv6)];
                let is_reached =
                    *is_reached.get_or_insert_with(|| has_confirmed_client(host, response.is_ipv6));
                if is_reached && (failed_before || host.replies_through_routers()) {
                    continue;
                } else if !is_reached
                    || arrival.has_isolated_wait_ended(host, response.idle_timeout)
                {
                    self.unreached_keys.insert(arrival.key);
                }
            }
            arrival.check_at = compute_check_time(now);
            self.unconfirmed.push_back(arrival);
        }
        if self.unconfirmed.is_empty() {
            self.unconfirmed.shrink_to_fit();
        }
    }
}

fn compute_check_time(now: Instant) -> Instant {
    (now + POLICY.retry_delay).round_up(POLICY.retry_delay / 50)
}

fn has_confirmed_client(host: &mut impl HealthHost, is_ipv6: bool) -> bool {
    // A group's own response is that of one member, whose address family may differ.
    (list_client_keys(host).into_iter().take(SAMPLE_COUNT))
        .filter_map(|key| host.poll_client_response(key))
        .any(|response| response.is_confirmed && response.is_ipv6 == is_ipv6)
}
