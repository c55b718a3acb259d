//! What clients have shown about one target, and what follows for its window and for a client that
//! has not answered yet (`journal/confirmation.md`).

use std::time::Duration;

use quic_handoff_types::{ClientResponse, Instant, timing};

use crate::state::State;

/// The connections that a node may have on a target before any has confirmed.
const INITIAL_WINDOW: usize = 16;
/// The least share of that for each worker, so that one lost packet does not stop it.
const MIN_INITIAL_WINDOW: usize = 2;
/// The growth of the window for each confirmation. Two round trips open it to thousands.
const CONFIRMATION_GROWTH: usize = 32;
/// The growth for a client that is silent on the source too, so that silent clients end.
const SILENCE_GROWTH: usize = 8;
/// One client in this many may stay silent on a target that reaches others, without a test.
const SILENT_SHARE_DIVISOR: u64 = 8;
/// So may this many more that were active when they moved.
const ACTIVE_SILENT_COUNT: u64 = 2;
/// The least wait on such a target. It outlasts a radio outage, and ends within the routing lag.
const MIN_PROVEN_WAIT: Duration = Duration::from_millis(400);
/// The least wait on any other.
const MIN_WAIT: Duration = timing::MAX_STALL.checked_div(2).unwrap();
/// The longest wait for a client, whatever its round-trip time.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(3);
/// Among this many clients some are always on a congested path, and must not prolong the drain.
const WIDE_CONFIRMATION_COUNT: u64 = 256;
/// Replaces [`MAX_WAIT`] for a target with that many confirmations.
const MAX_WIDELY_CONFIRMED_WAIT: Duration = Duration::from_secs(1);
/// A target gets no connections while more than one in this many of its clients is overdue.
const SUSPECT_SHARE_DIVISOR: u64 = 16;
/// After a failure the worker waits this long for the controller, which sees every worker's results.
const FAILURE_PAUSE: Duration = Duration::from_millis(20);
/// The same at most, after an unconfirmed target has closed a connection on its arrival.
const CLOSE_PAUSE: Duration = Duration::from_secs(1);
/// A client acknowledges its target through the source. A source that is this far behind its client
/// packets reads that acknowledgment too late, and stalls its clients longer than a failed target would.
const MAX_INPUT_DELAY: Duration = Duration::from_secs(1);

/// The results of one worker's handoffs to one target, in the current or the latest drain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TargetReport {
    /// Connections whose clients acknowledged a packet of the target, and that stayed there.
    pub confirmed_count: u64,
    /// Connections that were left there without a confirmation.
    pub unconfirmed_count: u64,
    /// Groups that moved there and stayed, with or without members.
    pub group_count: u64,
    /// Connections that the target closed before it had processed a packet of their clients.
    pub closed_count: u64,
    /// Unconfirmed connections that it closed after that, possibly for the client's own error.
    pub closed_after_input_count: u64,
    /// One bit for each of their clients' addresses, chosen by a hash.
    pub closing_client_mask: u64,
    /// Connections that came back, and whose clients then acknowledged the target after all.
    pub late_count: u64,
    /// The times that a connection came back, and its client acknowledged only the source.
    pub failed_count: u64,
    /// The first failures of connections that moved after every confirmed one of their family.
    pub conclusive_failure_count: u64,
    /// The failures of a second trial: of the same connection, or of one that moved after an earlier
    /// failure, with no confirmation since. One outage of the clients cannot cause both.
    pub reproduced_failure_count: u64,
    /// For IPv4 and IPv6, the clients that acknowledged the target, and the conclusive failures.
    pub family_counts: [(u64, u64); 2],
    /// The shortest idle timeout of a connection that was committed to the target.
    pub min_idle_timeout: Option<Duration>,
    /// Unconfirmed connections that the target neither reported on nor returned.
    pub unrecovered_count: u64,
}

impl TargetReport {
    /// Adds the counts of `other`.
    pub fn add(&mut self, other: &Self) {
        self.confirmed_count += other.confirmed_count;
        self.unconfirmed_count += other.unconfirmed_count;
        self.late_count += other.late_count;
        for (counts, other) in self.family_counts.iter_mut().zip(other.family_counts) {
            *counts = (counts.0 + other.0, counts.1 + other.1);
        }
        self.conclusive_failure_count += other.conclusive_failure_count;
        self.group_count += other.group_count;
        self.min_idle_timeout = self
            .min_idle_timeout
            .into_iter()
            .chain(other.min_idle_timeout)
            .min();
        self.closed_count += other.closed_count;
        self.closed_after_input_count += other.closed_after_input_count;
        self.closing_client_mask |= other.closing_client_mask;
        self.failed_count += other.failed_count;
        self.reproduced_failure_count += other.reproduced_failure_count;
        self.unrecovered_count += other.unrecovered_count;
    }
}

#[derive(Default)]
pub(crate) struct TargetStats {
    pub report: TargetReport,
    /// Connections that have moved there and have no result yet.
    pub pending_count: usize,
    /// Connections that are overdue, on their way back, or being tested on the source.
    pub suspect_count: usize,
    /// The open connections among those that the latest reconfirmation has asked.
    pub sampled_count: usize,
    /// When the target last returned a connection.
    pub returned_at: Instant,
    /// Whether acknowledgments may wait among the worker's unread packets. No client is then
    /// overdue, and the window does not apply.
    pub has_unread_answers: bool,
    /// The first failure since the latest confirmation.
    failed_at: Option<Instant>,
    window_growth: usize,
    paused_until: Instant,
    close_pause_end: Instant,
    /// Whether a client of any worker has confirmed the target since its last failure.
    pub is_confirmed: bool,
    /// Whether an IPv4 and an IPv6 client of any worker have confirmed it.
    pub confirmed_families: [bool; 2],
    /// For IPv4 and IPv6, which can fail separately, when the latest confirmed connection moved.
    confirmed_move_times: [Option<Instant>; 2],
    untested_silent_count: u64,
    tested_silent_count: u64,
}

impl TargetStats {
    /// How many more connections may move there now.
    pub fn get_allowance(&self, now: Instant, worker_count: u8) -> usize {
        if self.has_unread_answers {
            return usize::MAX;
        }
        let max_suspect_count = self.report.confirmed_count / SUSPECT_SHARE_DIVISOR;
        let is_paused = self.suspect_count as u64 > max_suspect_count
            || now < self.paused_until
            || !self.is_confirmed && now < self.close_pause_end;
        let window = if is_paused {
            0
        } else {
            (INITIAL_WINDOW / usize::from(worker_count)).max(MIN_INITIAL_WINDOW)
                + self.window_growth
        };
        window.saturating_sub(self.pending_count)
    }

    /// Notes that the worker's client packets wait for up to `input_delay`. Such a worker could not take
    /// many connections back in time, so an unconfirmed target qualifies only with `is_close_imminent`.
    pub fn record_input_delay(&mut self, input_delay: Duration, is_close_imminent: bool) {
        self.has_unread_answers = input_delay >= MAX_INPUT_DELAY
            && self.report.failed_count + self.report.closed_count == 0
            && (self.is_confirmed || is_close_imminent);
    }

    pub fn is_widely_confirmed(&self) -> bool {
        self.report.confirmed_count >= WIDE_CONFIRMATION_COUNT
    }

    /// The longest wait for a client, on the target and in its test on the source.
    pub fn get_max_wait(&self) -> Duration {
        match self.is_widely_confirmed() {
            true => MAX_WIDELY_CONFIRMED_WAIT,
            false => MAX_WAIT,
        }
    }

    pub fn window_growth(&self) -> usize {
        self.window_growth
    }

    /// Notes that the client of a connection that moved at `moved_at` has acknowledged the target.
    pub fn record_confirmation(&mut self, moved_at: Instant, is_ipv6: bool) {
        self.failed_at = None;
        self.report.family_counts[usize::from(is_ipv6)].0 += 1;
        self.widen_window();
        let latest = &mut self.confirmed_move_times[usize::from(is_ipv6)];
        *latest = Some(moved_at).max(*latest);
    }

    /// Notes that a client has received the target's packets.
    pub fn widen_window(&mut self) {
        self.is_confirmed = true;
        self.window_growth += CONFIRMATION_GROWTH;
    }

    /// Notes a close before any packet of the client. It frees a slot in the window, which must not
    /// be filled before the controller has judged the target.
    pub fn record_close(&mut self, now: Instant) {
        self.report.closed_count += 1;
        self.close_pause_end = now + CLOSE_PAUSE;
    }

    /// Notes a close that the client with `client_hash` may have caused.
    pub fn record_close_after_input(&mut self, client_hash: u8) {
        self.report.closed_after_input_count += 1;
        self.report.closing_client_mask |= 1 << (client_hash >> 2);
    }

    /// Notes a connection that says nothing about the target.
    pub fn record_no_result(&mut self) {
        self.window_growth += 1;
    }

    /// Notes a returned client that does not answer the source either.
    pub fn record_silence(&mut self) {
        self.tested_silent_count += 1;
        self.window_growth += SILENCE_GROWTH;
    }

    /// Whether a connection of that address family that moved at `moved_at` or later is confirmed.
    pub fn is_proven(&self, moved_at: Instant, is_ipv6: bool) -> bool {
        self.confirmed_move_times[usize::from(is_ipv6)] >= Some(moved_at)
    }

    /// Returns whether the failure is the first to put the target's earlier confirmations in doubt.
    pub fn record_failure(
        &mut self,
        now: Instant,
        moved_at: Instant,
        is_ipv6: bool,
        is_repeated: bool,
    ) -> bool {
        let is_conclusive = !is_repeated && !self.is_proven(moved_at, is_ipv6);
        let follows_failure = self.failed_at.is_some_and(|time| time <= moved_at);
        self.report.failed_count += 1;
        self.report.conclusive_failure_count += u64::from(is_conclusive);
        self.report.reproduced_failure_count += u64::from(is_repeated || follows_failure);
        let was_confirmed = self.is_confirmed;
        if is_conclusive {
            self.report.family_counts[usize::from(is_ipv6)].1 += 1;
            self.failed_at.get_or_insert(now);
            self.close_window(now);
        }
        is_conclusive && was_confirmed
    }

    /// Makes the target start again with a few connections.
    pub fn close_window(&mut self, now: Instant) {
        (self.is_confirmed, self.window_growth) = (false, 0);
        (self.paused_until, self.close_pause_end) = (now + FAILURE_PAUSE, now);
    }

    /// A lost packet is repeated after 1 probe timeout, and again after 3. The fewer doubts there
    /// are about the target, the more repetitions a client gets.
    pub fn classify_client(
        &mut self,
        now: Instant,
        moved_at: Instant,
        response: &ClientResponse,
    ) -> State {
        let confirmed_move_time = self.confirmed_move_times[usize::from(response.is_ipv6)];
        let is_proven = self.is_proven(moved_at, response.is_ipv6);
        let (timeout_count, min_wait) = match confirmed_move_time {
            Some(_) if is_proven => (4, MIN_PROVEN_WAIT),
            Some(_) => (3, MIN_WAIT),
            None => (2, MIN_WAIT),
        };
        let waited_for = now - moved_at;
        if (response.elapsed_timeout_count < timeout_count || waited_for < min_wait)
            && waited_for < self.get_max_wait()
        {
            return State::Pending;
        }
        let mut silent_limit = 0;
        let has_reached_family =
            confirmed_move_time.is_some() || self.confirmed_families[usize::from(response.is_ipv6)];
        if is_proven {
            silent_limit += self.report.confirmed_count / SILENT_SHARE_DIVISOR
                + self.tested_silent_count * SILENCE_GROWTH as u64;
        }
        // Without replies, most active clients would go on sending. One that only listens does not.
        if response.was_active && self.is_confirmed && has_reached_family {
            silent_limit += ACTIVE_SILENT_COUNT;
        }
        if !response.is_sending && self.untested_silent_count < silent_limit {
            self.untested_silent_count += 1;
            return State::Silent;
        }
        State::Overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn close_on_arrival_pauses_a_target_until_a_client_confirms_it() {
        let (mut stats, now) = (TargetStats::default(), Instant::default());
        stats.record_close(now);
        assert_eq!(stats.get_allowance(now + CLOSE_PAUSE / 2, 1), 0);
        assert_eq!(stats.get_allowance(now + CLOSE_PAUSE, 1), INITIAL_WINDOW);
        stats.record_confirmation(now, false);
        assert!(stats.get_allowance(now, 1) > INITIAL_WINDOW);
    }

    #[test]
    fn silent_listener_is_tested_unless_its_address_family_has_confirmed_the_target() {
        for (is_ipv6, expected) in [(false, State::Silent), (true, State::Overdue)] {
            let (mut stats, moved_at) = (TargetStats::default(), Instant::default());
            stats.record_confirmation(moved_at, false);
            let response = ClientResponse {
                was_active: true,
                is_ipv6,
                ..ClientResponse::default()
            };
            let state = stats.classify_client(moved_at + MAX_WAIT, moved_at, &response);
            assert_eq!(state, expected);
        }
    }
}
