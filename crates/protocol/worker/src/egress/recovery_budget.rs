//! Bounds what a worker sends in answer to silence and loss (`journal/overload-collapse.md`).
//!
//! One token bucket pays for all of it. Each [`Recovery`] class has a share of the rate reserved, so
//! that none starves another, and what it leaves unused goes to a common pool.

use std::time::Duration;

use quic_handoff_types::Instant;

/// How soon work that found the budget empty tries again.
pub(crate) const BUDGET_RETRY_INTERVAL: Duration = Duration::from_millis(4);

/// The tokens for each second are the sum of this, ...
const BASE_RATE: f64 = 500.0;
/// ... this fraction of the usual packet rate, ...
const USUAL_RATE_SHARE: f64 = 0.2;
/// ... and this many for each connection, so that each gets probes before its idle timeout.
const RATE_PER_CONNECTION: f64 = 0.1;
/// [`BASE_RATE`] assumes an idle link, so the worst congestion takes this fraction of it away.
const BASE_RATE_REDUCTION: f64 = 0.8;
/// From this [severity](quic_handoff_routing::Congestion::get_severity) on, routine checks need tokens too.
const MIN_CONGESTED_SEVERITY: f64 = 0.1;
/// The common pool holds the tokens of this many seconds, and each reserve of this many.
const POOL_SECONDS: f64 = 1.0;
const RESERVE_SECONDS: f64 = 1.0;
/// The usual packet rate is a moving average over about this many seconds, which outlasts an outage.
const USUAL_RATE_SECONDS: f64 = 5.0;
const MIN_REFILL_INTERVAL: Duration = Duration::from_millis(1);

/// A class of recovery traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recovery {
    /// The probe of a connection's first timeout, which mostly repairs an isolated loss.
    FirstProbe,
    /// A probe for a client that has stayed silent.
    LaterProbe,
    /// A PING or a copy of a reply, through another router. Also what asks routers to pack datagrams.
    Detour,
    /// The retransmission of a forwarded packet, or a probe for its acknowledgment.
    Forwarding,
    /// A repeated probe of a drain's path check, or a probe that measures a path's loss.
    PathCheck,
    /// During congestion, a request for credit and each connection in it.
    Handoff,
    /// A query for a connection's owner.
    Lookup,
}

const CLASS_COUNT: usize = Recovery::Lookup as usize + 1;

pub(crate) struct RecoveryBudget {
    /// A negative reserve is a debt.
    reserves: [f64; CLASS_COUNT],
    pool: f64,
    rate: f64,
    usual_rate: f64,
    pub(super) severity: f64,
    refilled_at: Instant,
    /// The `usual_count` of the latest refill.
    usual_count: u64,
    /// How often the budget has delayed or cancelled a packet or a record.
    pub(crate) denied_count: u64,
}

impl RecoveryBudget {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            reserves: [BASE_RATE * RESERVE_SECONDS / CLASS_COUNT as f64; CLASS_COUNT],
            pool: BASE_RATE * POOL_SECONDS,
            rate: BASE_RATE,
            usual_rate: 0.0,
            severity: 0.0,
            refilled_at: now,
            usual_count: 0,
            denied_count: 0,
        }
    }

    /// `usual_count` is the number of packets so far that the worker would have sent without any loss.
    #[inline]
    pub(crate) fn refill(&mut self, now: Instant, usual_count: u64, connection_count: usize) {
        if now - self.refilled_at < MIN_REFILL_INTERVAL {
            return;
        }
        let seconds = (now - std::mem::replace(&mut self.refilled_at, now)).as_secs_f64();
        let new_count = usual_count - std::mem::replace(&mut self.usual_count, usual_count);
        self.usual_rate = (self.usual_rate * USUAL_RATE_SECONDS + new_count as f64)
            / (USUAL_RATE_SECONDS + seconds);
        self.rate = BASE_RATE * (1.0 - BASE_RATE_REDUCTION * self.severity)
            + USUAL_RATE_SHARE * self.usual_rate
            + RATE_PER_CONNECTION * connection_count as f64;
        let class_rate = self.rate / CLASS_COUNT as f64;
        for reserve in &mut self.reserves {
            let tokens = *reserve + class_rate * seconds;
            *reserve = tokens.min(class_rate * RESERVE_SECONDS);
            self.pool += tokens - *reserve;
        }
        for index in 0..CLASS_COUNT {
            self.repay_debt(index);
        }
        self.pool = self.pool.min(self.rate * POOL_SECONDS);
    }

    #[inline]
    pub(crate) fn has_token(&self, class: Recovery) -> bool {
        self.reserves[class as usize] + self.pool >= 1.0
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.severity >= MIN_CONGESTED_SEVERITY
    }

    /// Takes `cost` tokens if `class` has at least one, and returns whether it had.
    pub(crate) fn take_tokens(&mut self, class: Recovery, cost: u32) -> bool {
        let has_token = self.has_token(class);
        match has_token {
            true => self.charge(class, cost),
            false => self.denied_count += 1,
        }
        has_token
    }

    /// Takes a token for a packet that only saves time, if the pool is more than half full.
    pub(crate) fn take_surplus_token(&mut self) -> bool {
        let has_surplus = self.pool > self.rate * POOL_SECONDS / 2.0;
        self.pool -= f64::from(has_surplus);
        has_surplus
    }

    /// Takes `cost` tokens. What is missing becomes a debt of `class`, of at most one full pool.
    pub(crate) fn charge(&mut self, class: Recovery, cost: u32) {
        let reserve = &mut self.reserves[class as usize];
        *reserve = (*reserve - f64::from(cost)).max(-self.pool - self.rate * POOL_SECONDS);
        self.repay_debt(class as usize);
    }

    fn repay_debt(&mut self, index: usize) {
        let amount = (-self.reserves[index]).min(self.pool).max(0.0);
        self.reserves[index] += amount;
        self.pool -= amount;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tokens that each of `classes` gets in 10 s, if they ask in that order without end. The worker
    /// has 5,000 connections, and sends 5,000 packets a second.
    fn count_tokens<const N: usize>(classes: [Recovery; N]) -> [u32; N] {
        let (mut budget, mut counts) = (RecoveryBudget::new(Instant::default()), [0; N]);
        for millis in 0..60_000 {
            budget.refill(Instant::from_micros(1000 * millis), 5 * millis, 5_000);
            for (class, count) in classes.iter().zip(&mut counts) {
                while budget.take_tokens(*class, 1) {
                    *count += u32::from(millis >= 50_000);
                }
            }
        }
        counts.map(|count| (count + 50) / 100 * 100)
    }

    #[test]
    fn one_class_can_use_the_whole_rate_and_starves_no_other() {
        assert_eq!(count_tokens([Recovery::LaterProbe]), [20_000]);
        let counts = count_tokens([Recovery::LaterProbe, Recovery::FirstProbe, Recovery::Lookup]);
        assert_eq!(counts.iter().sum::<u32>(), 20_000);
        assert!(
            counts
                .iter()
                .all(|&count| count >= 19_000 / CLASS_COUNT as u32),
            "{counts:?}"
        );
    }

    #[test]
    fn debt_of_a_broadcast_blocks_only_its_own_class() {
        let mut budget = RecoveryBudget::new(Instant::default());
        assert!(budget.take_tokens(Recovery::Lookup, 800));
        assert!(!budget.has_token(Recovery::Lookup) && !budget.take_surplus_token());
        assert!(budget.has_token(Recovery::FirstProbe));
        budget.refill(Instant::from_micros(500_000), 0, 0);
        assert!(budget.has_token(Recovery::Lookup));
    }
}
