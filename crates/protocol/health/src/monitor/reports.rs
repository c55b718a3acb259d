//! Applies what a target reports about its arrivals.

use std::time::Duration;

use quic_handoff_types::{ClientResponse, ConnectionKey, Instant};

use super::HealthMonitor;
use crate::context::Context;
use crate::ledger::Move;
use crate::message::{Message, Observation, decode_report};
use crate::phase::{Phase, RecallReason, Trial};
use crate::policy::POLICY;

impl HealthMonitor {
    /// Returns `None` if the report lacks an entry.
    pub(super) fn handle_report<H>(
        &mut self,
        context: &mut Context<'_, H>,
        Message { id, body, .. }: Message<'_>,
    ) -> Option<()> {
        let (now, queries) = (context.now, &mut self.ledger.queries);
        let Some(query) = queries.get(&id) else {
            return Some(());
        };
        let observations = decode_report(body, query.keys.len())?;
        let mut observations = Vec::from_iter(query.keys.iter().copied().zip(observations));
        let query = queries.remove(&id)?;
        let server_id = query.target.worker.server_id;
        (context.channel).finish_request(now, server_id, &query.timer?);
        // A confirmation changes the result of the other clients.
        observations.sort_by_key(|(_, observation)| !observation.is_confirmed());
        let (mut open_keys, mut ended_count) = (Vec::new(), 0);
        for (key, observation) in observations {
            let Some(&entry) = self.ledger.get_queried(key, id) else {
                continue;
            };
            match (observation, entry.phase) {
                (Observation::Suspended, _) => {}
                (Observation::OnWorker(index), phase) => {
                    self.ledger.set_phase(key, phase).target.worker.index = index
                }
                (Observation::Running(response), _) if !response.is_closed_by_server => {
                    let phase = self.apply_response(now, key, &entry, &response);
                    match phase {
                        // Only a drain follows a connection beyond its result.
                        Phase::Confirmed | Phase::Unconfirmed if !self.is_drain_active => {
                            self.ledger.finish_move(key, phase)
                        }
                        Phase::Pending(Trial::Resumed) if phase != entry.phase => {
                            // The silence before it resumed counts as its first test.
                            self.histories.entry(key).or_default().may_retest = Some(true);
                            self.ledger.set_phase(key, phase).start_time = now
                        }
                        _ => _ = self.ledger.set_phase(key, phase),
                    }
                }
                (_, Phase::Pending(Trial::Recheck { has_started })) => {
                    let count = &mut self.ledger.get_target(server_id).sampled_count;
                    *count = count.saturating_sub(has_started.into());
                    ended_count += 1;
                    self.ledger.finish_move(key, Phase::Confirmed);
                }
                _ => self.record_end(now, key, &entry, observation),
            }
            open_keys.extend(self.ledger.get_queried(key, id).map(|_| key));
        }
        let entries = open_keys.iter().map(|key| &self.ledger.moves[key]);
        // A target that answers, but never returns a connection, also has to time out.
        let is_recalling = (entries.clone()).any(|it| matches!(it.phase, Phase::Recalled(_)));
        if let Some(send_at) = entries.map(|it| self.compute_query_time(now, it)).min() {
            let stalled_duration = match is_recalling {
                true => query.stalled_duration + POLICY.retry_delay.min(send_at - query.send_time),
                false => Duration::ZERO,
            };
            self.ledger
                .schedule_queries(&open_keys, send_at, stalled_duration);
        }
        // Doubling finds a few open connections among thousands of closed ones in a few round trips.
        let sampled_count = self.ledger.get_target(server_id).sampled_count;
        if ended_count > 0 && sampled_count < POLICY.initial_window {
            self.ledger.recheck(now, server_id, 2 * ended_count);
        }
        Some(())
    }

    /// Counts a connection that has closed or left the target without a confirmation.
    fn record_end(&mut self, now: Instant, key: ConnectionKey, entry: &Move, end: Observation) {
        self.ledger.remove_move(key);
        let target = self.ledger.get_target(entry.server_id());
        match end {
            _ if entry.phase == Phase::Unconfirmed => {}
            Observation::ClosedAfterInput(client_hash) => {
                target.stats.closed_after_input_count += 1;
                target.stats.closing_client_mask |= 1 << (client_hash >> 2);
            }
            // A join leaves input unread, which can make any node close the connection.
            Observation::Running(_) if !entry.is_directed => target.record_close(now),
            _ => {
                let has_left =
                    matches!((end, entry.phase), (Observation::Absent, Phase::Pending(_)));
                target.stats.departed_count += u64::from(has_left);
                target.window_growth += 1
            }
        }
    }

    /// Counts the `response` of an open connection, and returns its next phase.
    fn apply_response(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        entry: &Move,
        response: &ClientResponse,
    ) -> Phase {
        let (history, start_time) = (self.histories.get(&key), entry.start_time);
        let may_retest = history.and_then(|it| it.may_retest);
        let was_confirmed =
            history.is_some_and(|it| it.confirmed_targets.contains(&entry.server_id()));
        let target = self.ledger.get_target(entry.server_id());
        if let Phase::Pending(Trial::Recheck { has_started }) = entry.phase {
            target.sampled_count += u64::from(!has_started);
        }
        match entry.phase {
            Phase::Recalled(RecallReason::Failure | RecallReason::Overload) => entry.phase,
            // A late confirmation does not reopen a target that has failed since.
            Phase::Recalled(_) if response.is_confirmed => Phase::Confirmed,
            phase if response.is_confirmed => {
                target.record_success(start_time, response.is_ipv6);
                let (trials, is_lost) = (&mut target.stats.trials, response.has_lost_request);
                match phase {
                    Phase::Pending(Trial::Recheck { .. }) => {
                        trials.recheck_delivery.record_packet(is_lost);
                        self.recheck_counts.0 += 1;
                    }
                    Phase::Pending(Trial::Arrival) => {
                        trials.first_delivery.record_packet(is_lost);
                        self.control_times.extend((!is_lost).then_some(start_time));
                    }
                    _ => {}
                }
                Phase::Confirmed
            }
            Phase::Pending(Trial::Recheck { .. }) => {
                let min_timeout = match target.is_in_doubt() {
                    true => POLICY.min_client_timeout,
                    false => POLICY.proven_client_timeout,
                };
                if !target.is_wait_over(now - start_time, response, (2, min_timeout)) {
                    Phase::Pending(Trial::Recheck { has_started: true })
                } else if target.is_in_doubt() {
                    Phase::Overdue
                } else {
                    // Silence is no evidence of loss.
                    target.stats.trials.recheck_delivery.record_packet(false);
                    self.recheck_counts.1 += 1;
                    Phase::Confirmed
                }
            }
            Phase::Pending(Trial::Arrival | Trial::Join)
                if response.was_silent || may_retest.is_some() =>
            {
                target.window_growth += 1;
                Phase::Unconfirmed
            }
            phase if target.has_unread_answers(self.load) => phase,
            Phase::Pending(trial) => {
                let is_exempt = was_confirmed && target.is_proven(start_time, response.is_ipv6);
                match target.classify_client(now, (trial, start_time), response) {
                    Phase::Overdue if is_exempt => Phase::Unconfirmed,
                    phase => phase,
                }
            }
            Phase::Unconfirmed
                if response.is_sending
                    && !was_confirmed
                    && may_retest != Some(false)
                    && !target.is_widely_confirmed()
                    && !(target.is_confirmed && target.summary.shares_reply_path) =>
            {
                Phase::Pending(Trial::Resumed)
            }
            phase => phase,
        }
    }
}
