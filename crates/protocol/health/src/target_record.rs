//! One worker's counts for one target, its window, and how long a client is awaited there.

use std::time::Duration;

use quic_handoff_types::{ClientResponse, Instant, timing};

use crate::context::{SourceLoad, TargetSummary};
use crate::phase::{Phase, Trial};
use crate::policy::POLICY;
use crate::stats::{ArrivalStats, TrialStats};

/// The least share of the initial window for each worker, so that one lost packet does not stop it.
const MIN_INITIAL_WINDOW: u64 = 2;
/// The silent clients that are tested at once on a target that reaches their address family.
const SILENT_SAMPLE_SIZE: u64 = 2;

#[derive(Default)]
pub(crate) struct TargetRecord {
    pub stats: ArrivalStats,
    pub summary: TargetSummary,
    /// The process that the counts are about.
    pub process_id: Option<u64>,
    pub overdue_count: u64,
    pub recalled_count: u64,
    pub testing_count: u64,
    /// The open connections among those that the latest recheck has asked.
    pub sampled_count: u64,
    /// When the target last returned a connection.
    pub returned_at: Instant,
    /// Whether a client of any worker has confirmed the target since its last failure.
    pub is_confirmed: bool,
    pub window_growth: u64,
    paused_until: Instant,
    /// Only an unconfirmed target waits for this.
    close_pause_end: Instant,
    /// The first failure since the latest confirmation.
    failed_at: Option<Instant>,
    /// For IPv4 and IPv6, which can fail separately, the start of the latest successful trial.
    proven_times: [Option<Instant>; 2],
    untested_silent_count: u64,
    tested_silent_count: u64,
}

impl TargetRecord {
    /// Adds `difference` to the counts of the connections in `phase`.
    pub fn add_count(&mut self, phase: Phase, difference: i64) {
        let stats = &mut self.stats;
        let count = match phase {
            Phase::Pending(Trial::Recheck { .. }) => {
                stats.confirmed_count = stats.confirmed_count.saturating_add_signed(difference);
                &mut stats.pending_count
            }
            Phase::Pending(_) => &mut stats.pending_count,
            Phase::Confirmed => &mut stats.confirmed_count,
            Phase::Unconfirmed => &mut stats.unconfirmed_count,
            Phase::Deferred => {
                stats.deferred_count = stats.deferred_count.saturating_add_signed(difference);
                &mut stats.unconfirmed_count
            }
            Phase::Unrecovered => &mut stats.unrecovered_count,
            Phase::Overdue => &mut self.overdue_count,
            Phase::Recalled(_) => &mut self.recalled_count,
            Phase::Testing(..) => &mut self.testing_count,
        };
        *count = count.saturating_add_signed(difference);
    }

    /// The connections that are overdue, on their way back, or being tested on the source.
    pub fn count_suspects(&self) -> u64 {
        self.overdue_count + self.recalled_count + self.testing_count
    }

    pub fn set_summary(&mut self, summary: TargetSummary) {
        if summary.attempt != self.summary.attempt {
            self.stats.trials = TrialStats {
                attempt: summary.attempt,
                ..TrialStats::default()
            };
        } else if summary.reached_families != self.summary.reached_families {
            self.widen_window();
        }
        self.summary = summary;
    }

    /// How many more connections may move there now.
    pub fn get_allowance(&self, now: Instant, load: SourceLoad, worker_count: u8) -> usize {
        if self.has_unread_answers(load) {
            return usize::MAX;
        }
        if self.count_suspects() > self.stats.confirmed_count / POLICY.initial_window
            || now < self.paused_until
            || !self.is_confirmed && now < self.close_pause_end
        {
            return 0;
        }
        let initial = (POLICY.initial_window / u64::from(worker_count)).max(MIN_INITIAL_WINDOW);
        (initial + self.window_growth).saturating_sub(self.stats.pending_count) as usize
    }

    /// Whether acknowledgments wait among the source's unread packets for longer than a failed target
    /// would stall their clients. No client is then overdue, and the window does not apply. Such a source
    /// could not take many connections back, so an unconfirmed target qualifies only before a close.
    pub fn has_unread_answers(&self, load: SourceLoad) -> bool {
        load.input_delay >= POLICY.max_drain_delay
            && self.stats.trials.failure_count + self.stats.closed_count == 0
            && (self.is_confirmed || load.is_close_imminent)
    }

    pub fn is_widely_confirmed(&self) -> bool {
        self.stats.confirmed_count >= POLICY.wide_confirmation_count
    }

    /// Whether the trial of a client of that address family that began at `start_time` or later succeeded.
    pub fn is_proven(&self, start_time: Instant, is_ipv6: bool) -> bool {
        self.proven_times[usize::from(is_ipv6)] >= Some(start_time)
    }

    /// Whether a client that has been awaited for `duration` has had `timeout_count` of its probe timeouts
    /// and `min_timeout`. Its packets and the target's also wait in the site, which it has not measured.
    pub fn is_wait_over(
        &self,
        duration: Duration,
        response: &ClientResponse,
        (timeout_count, min_timeout): (u8, Duration),
    ) -> bool {
        let duration = duration.saturating_sub(3 * self.summary.round_trip);
        let max_timeout = match self.is_widely_confirmed() {
            true => POLICY.max_drain_delay,
            false => POLICY.max_client_timeout,
        };
        response.elapsed_timeout_count >= timeout_count && duration >= min_timeout
            || duration >= max_timeout
    }

    /// The next phase of a client that has not answered since `start_time`. A lost packet is repeated
    /// after 1 probe timeout, and again after 3. The fewer doubts there are, the more repetitions it gets.
    pub fn classify_client(
        &mut self,
        now: Instant,
        (trial, start_time): (Trial, Instant),
        response: &ClientResponse,
    ) -> Phase {
        let family = usize::from(response.is_ipv6);
        let is_proven = self.is_proven(start_time, response.is_ipv6);
        // The same routers send the replies of both nodes, so a return would change nothing.
        let is_settled = self.is_widely_confirmed()
            && self.is_proven(start_time - POLICY.min_client_timeout, response.is_ipv6);
        let is_conclusive = (is_proven || is_settled) && self.summary.shares_reply_path;
        let timeouts = match trial {
            // Its return moves a whole group, so it outlasts an outage and the backoff that follows.
            Trial::Join => (4, POLICY.proven_client_timeout + timing::MAX_STALL),
            Trial::Resumed => (0, POLICY.retry_delay),
            _ if is_conclusive && is_settled => match response.elapsed_timeout_count {
                0 => (0, POLICY.min_client_timeout),
                _ => (0, Duration::ZERO),
            },
            _ if is_proven => (4, POLICY.proven_client_timeout),
            _ if self.proven_times[family].is_some() => (3, POLICY.min_client_timeout),
            _ => (2, POLICY.min_client_timeout),
        };
        if !self.is_wait_over(now - start_time, response, timeouts) {
            return Phase::Pending(trial);
        } else if is_conclusive {
            return Phase::Unconfirmed;
        }
        let is_reached = self.is_confirmed
            && (self.proven_times[family].is_some() || self.summary.reached_families[family]);
        if response.is_sending && !(is_reached && self.summary.shares_reply_path) {
            return Phase::Overdue;
        }
        // Each tested client that was silent on the source too stands for many others.
        let mut silent_limit = self.tested_silent_count * 2 * POLICY.window_growth;
        if is_proven {
            silent_limit += self.stats.confirmed_count / POLICY.tolerated_share_divisor;
        }
        // Without replies, most active clients would go on sending. One that only listens does not.
        if response.was_active && is_reached {
            silent_limit += SILENT_SAMPLE_SIZE;
        }
        if is_reached && self.untested_silent_count < silent_limit {
            self.untested_silent_count += 1;
            Phase::Unconfirmed
        } else if is_reached
            && self.count_suspects() >= SILENT_SAMPLE_SIZE
            && self.stats.trials.failure_count <= self.tested_silent_count
        {
            Phase::Pending(trial)
        } else {
            Phase::Overdue
        }
    }

    /// Notes that a client whose trial began at `start_time` has acknowledged the target.
    pub fn record_success(&mut self, start_time: Instant, is_ipv6: bool) {
        let (family, trials) = (usize::from(is_ipv6), &mut self.stats.trials);
        trials.reached_counts[family] += 1;
        if Some(start_time) >= self.proven_times[family] {
            self.proven_times[family] = Some(start_time);
            trials.consecutive_failure_counts[family] = 0;
        }
        self.failed_at = None;
        self.widen_window();
    }

    fn widen_window(&mut self) {
        self.is_confirmed = true;
        self.window_growth += POLICY.window_growth;
    }

    /// Notes that a client whose trial began at `start_time` has acknowledged only the source. Returns
    /// whether that is the first failure to put the earlier confirmations in doubt.
    pub fn record_failure(
        &mut self,
        now: Instant,
        (start_time, is_ipv6): (Instant, bool),
        is_repeated: bool,
    ) -> bool {
        let is_consecutive = !is_repeated && !self.is_proven(start_time, is_ipv6);
        let follows_failure = self.failed_at.is_some_and(|time| time <= start_time);
        let (trials, was_confirmed) = (&mut self.stats.trials, self.is_confirmed);
        trials.failure_count += 1;
        trials.reproduced_failure_count += u64::from(is_repeated || follows_failure);
        if is_consecutive {
            trials.consecutive_failure_counts[usize::from(is_ipv6)] += 1;
            self.failed_at.get_or_insert(now);
            self.close_window(now);
        }
        is_consecutive && was_confirmed
    }

    /// Whether a client has failed since the latest confirmation.
    pub fn is_in_doubt(&self) -> bool {
        self.stats.trials.consecutive_failure_counts != [0; 2]
    }

    /// Notes a returned client that does not answer the source either.
    pub fn record_silence(&mut self) {
        self.tested_silent_count += 1;
        self.window_growth += POLICY.tolerated_share_divisor;
    }

    /// Notes a close on arrival. Its slot in the window is not filled before the controller has judged it.
    pub fn record_close(&mut self, now: Instant) {
        self.stats.closed_count += 1;
        self.close_pause_end = now + POLICY.max_drain_delay;
    }

    /// Makes the target start again with a few connections, once the controller has seen the reason.
    pub fn close_window(&mut self, now: Instant) {
        (self.is_confirmed, self.window_growth) = (false, 0);
        (self.paused_until, self.close_pause_end) = (now + POLICY.poll_interval, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn close_on_arrival_pauses_a_target_until_a_client_confirms_it() {
        let (mut record, now) = (TargetRecord::default(), Instant::default());
        let get_allowance = |record: &TargetRecord, delay| {
            record.get_allowance(now + delay, SourceLoad::default(), 1) as u64
        };
        record.record_close(now);
        let pause = POLICY.max_drain_delay;
        assert_eq!(get_allowance(&record, pause / 2), 0);
        assert_eq!(get_allowance(&record, pause), POLICY.initial_window);
        record.record_success(now, false);
        assert!(get_allowance(&record, Duration::ZERO) > POLICY.initial_window);
    }

    #[test]
    fn silent_listener_is_tested_unless_its_address_family_has_confirmed_the_target() {
        for (is_ipv6, expected) in [(false, Phase::Unconfirmed), (true, Phase::Overdue)] {
            let (mut record, start_time) = (TargetRecord::default(), Instant::default());
            record.record_success(start_time, false);
            let response = ClientResponse {
                was_active: true,
                is_ipv6,
                ..ClientResponse::default()
            };
            let now = start_time + POLICY.max_client_timeout;
            let phase = record.classify_client(now, (Trial::Arrival, start_time), &response);
            assert_eq!(phase, expected);
        }
    }
}
