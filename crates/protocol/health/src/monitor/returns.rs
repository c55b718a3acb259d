//! Takes connections back, and tests their clients on the source.
//!
//! A client that then answers is evidence against the target. One that does not is silent, and moves
//! again without a confirmation.

use quic_handoff_types::{ConnectionKey, Instant, ServerId, timing};

use super::HealthMonitor;
use crate::context::Context;
use crate::host::HealthHost;
use crate::message::{Observation, observe_connection};
use crate::phase::{Phase, RecallReason};
use crate::policy::POLICY;

impl HealthMonitor {
    /// Asks for every overdue connection back. This and the next two methods need a node that the site
    /// does not take for drained.
    pub fn allow_returns(&mut self, now: Instant) {
        self.needs_poll = true;
        let keys = self.ledger.select_keys(|_, it| it.phase == Phase::Overdue);
        self.ledger.recall(now, &keys, RecallReason::Silence);
    }

    /// Asks `target` for every connection back. An earlier confirmation says nothing about it now.
    pub fn reject_target(&mut self, now: Instant, target: ServerId) {
        self.needs_poll = true;
        let keys = self.ledger.select_keys(|_, it| {
            it.server_id() == target && !matches!(it.phase, Phase::Testing(..))
        });
        self.ledger.recall(now, &keys, RecallReason::Failure);
        self.ledger.get_target(target).close_window(now);
        self.forget_confirmed_members(target);
        self.retry_targets.retain(|_, (id, _)| *id != target);
        self.backoff_ends.clear();
    }

    /// Asks the overloaded `target` for its latest `count` confirmed connections back. A drain asks for
    /// each only once: one that overloads a second target would overload any.
    pub fn recall_latest(&mut self, now: Instant, target: ServerId, count: usize) {
        self.needs_poll = true;
        let keys = self.ledger.select_keys(|key, it| {
            it.server_id() == target
                && it.phase == Phase::Confirmed
                && (self.histories.get(&key)).is_none_or(|it| !it.was_recalled_for_overload)
        });
        let keys = &keys[keys.len().saturating_sub(count)..];
        for &key in keys {
            let history = self.histories.entry(key).or_default();
            history.was_recalled_for_overload = true;
        }
        self.ledger.recall(now, keys, RecallReason::Overload);
    }

    /// Whether a target has been asked to return the connection `key`.
    pub fn is_recalled(&self, key: ConnectionKey) -> bool {
        (self.ledger.moves.get(&key)).is_some_and(|it| matches!(it.phase, Phase::Recalled(_)))
    }

    /// Whether `target` has been asked to return any connection.
    pub fn is_recalling_from(&self, target: ServerId) -> bool {
        (self.ledger.targets.get(&target)).is_some_and(|it| it.recalled_count > 0)
    }

    /// Notes that `target` has returned one connection, or the `group` with the members `keys`.
    /// Returns whether its IDs may route to a worker that gets no client packets.
    pub fn record_return(
        &mut self,
        now: Instant,
        target: ServerId,
        group: Option<ConnectionKey>,
        keys: impl Iterator<Item = ConnectionKey>,
    ) -> bool {
        let (mut is_tested, mut was_overdue) = (false, false);
        for key in keys {
            let Some(entry) = self.ledger.moves.get(&key).copied() else {
                continue;
            };
            let is_counted = match entry.phase {
                Phase::Overdue | Phase::Recalled(RecallReason::Silence) => true,
                // A failed target's probe timeouts would make the client seem silent to the next one.
                Phase::Recalled(RecallReason::Failure) => false,
                phase => {
                    if phase == Phase::Confirmed {
                        let history = self.histories.entry(key).or_default();
                        history.confirmed_targets.push(entry.server_id());
                    }
                    self.ledger.remove_move(key);
                    self.tested_keys.remove(&key);
                    continue;
                }
            };
            self.ledger.set_phase(key, Phase::Testing(now, is_counted));
            self.tested_keys.insert(key);
            (self.test_at, is_tested) = (now, true);
            was_overdue |= is_counted;
        }
        if let Some(group) = group.filter(|_| was_overdue && self.is_drain_active) {
            self.retry_targets.insert(group, (target, None));
        }
        let record = self.ledger.get_target(target);
        record.returned_at = now;
        record.stats.group_count =
            (record.stats.group_count).saturating_sub(group.is_some().into());
        is_tested && !record.summary.is_reachable
    }

    /// Whether `key` has come back, and must stay until its client answers or proves silent.
    pub fn is_probing(&self, key: ConnectionKey) -> bool {
        self.tested_keys.contains(&key)
    }

    /// The only target for the group `key`, which could move now.
    pub fn poll_retry_target(&mut self, now: Instant, key: ConnectionKey) -> Option<ServerId> {
        let (target, start_time) = self.retry_targets.get_mut(&key)?;
        (now < *start_time.get_or_insert(now) + POLICY.compute_retry_delay(1)).then_some(*target)
    }

    /// Whether the connection `key` has failed on `target` repeatedly, and waits before its next trial.
    pub fn must_avoid(&self, key: ConnectionKey, target: ServerId) -> bool {
        self.backoff_ends.contains_key(&(key, target))
    }

    /// Whether any connection is in a control probe, or must avoid a target.
    pub fn has_control_probes(&self) -> bool {
        !self.tested_keys.is_empty() || !self.backoff_ends.is_empty()
    }

    pub(super) fn poll_tests<H: HealthHost>(&mut self, context: &mut Context<'_, H>) {
        if context.now >= self.test_at && !self.tested_keys.is_empty() {
            self.test_at = context.now + POLICY.min_poll_interval;
            let mut keys = std::mem::take(&mut self.tested_keys);
            keys.retain(|&key| !self.poll_test(context, key));
            self.tested_keys = keys;
        }
    }

    /// Returns whether the test of `key` has a result.
    fn poll_test<H: HealthHost>(
        &mut self,
        context: &mut Context<'_, H>,
        key: ConnectionKey,
    ) -> bool {
        let (now, entry) = (context.now, self.ledger.moves[&key]);
        let Phase::Testing(start_time, is_counted) = entry.phase else {
            unreachable!("each of tested_keys is in Phase::Testing");
        };
        let Observation::Running(response) = observe_connection(context.host, key) else {
            return self.ledger.remove_move(key).is_some();
        };
        let (server_id, trial_start) = (entry.server_id(), entry.start_time);
        let target = self.ledger.get_target(server_id);
        let history = self.histories.entry(key).or_default();
        if response.is_confirmed {
            history.may_retest = None;
            (target.stats.trials.source_delivery).record_packet(response.has_lost_request);
        }
        // The full-size packet may be one of this worker's own, from before the handoff.
        let has_acknowledged_target = response.is_previous_full_size_confirmed
            && (response.is_previous_owner_confirmed || target.is_confirmed);
        let timeouts = (2, POLICY.min_answer_timeout);
        if response.is_confirmed && !is_counted {
        } else if has_acknowledged_target {
            // The client was only slow. No RTT sample spans a handoff, so it would be overdue again.
            history.may_retest = target.is_widely_confirmed().then_some(false);
            target.record_success(trial_start, response.is_ipv6);
        } else if response.is_confirmed {
            let failures = history.failed_targets.iter().filter(|id| **id == server_id);
            let retry_count = failures.count();
            history.failed_targets.push(server_id);
            if let Some(count) = retry_count.checked_sub(1) {
                let group = context.host.find_group(key);
                group.and_then(|group| self.retry_targets.remove(&group));
                let end = now + POLICY.compute_retry_delay(count as u32);
                self.backoff_ends.insert((key, server_id), end);
            }
            let period = trial_start - POLICY.poll_interval..=trial_start + POLICY.poll_interval;
            let has_control = self.control_times.range(period).next().is_some();
            target.stats.trials.controlled_failure_count += u64::from(has_control);
            if target.record_failure(now, (trial_start, response.is_ipv6), retry_count > 0) {
                target.sampled_count = 0;
                self.ledger.recheck(now, server_id, POLICY.initial_window);
            }
        } else if !target.is_wait_over(now - start_time, &response, timeouts)
            // Its answer may be among the packets that this worker has not read.
            || self.load.input_delay >= timing::MAX_STALL && !target.has_unread_answers(self.load)
        {
            return false;
        } else {
            history.may_retest = Some(!response.is_sending && history.may_retest.is_none());
            target.record_silence();
        }
        self.ledger.remove_move(key);
        if !self.is_drain_active {
            self.histories.remove(&key);
        }
        true
    }
}
