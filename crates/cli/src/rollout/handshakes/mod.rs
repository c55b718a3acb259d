//! Checks that new clients can connect to a patched node as they could before.
//!
//! It compares the node's settings, starts a handshake itself, and reads the counters of real clients' handshakes.

mod chain;
mod client;
mod profile;
#[cfg(test)]
mod tests;
mod trial;

use std::sync::Once;
use std::time::Duration;

use anyhow::{Result, bail};
pub use chain::Roots;
pub use profile::Profile;
use quic_handoff_admin::{NodeState, NodeStatus};
pub use trial::Reachability;

use super::executor::Executor;
use super::hold::{Withdrawal, is_withdrawn};
use super::session::Session;
use super::state::Stage;
use crate::output::print_progress;

/// A node's handshakes are failing from this many failures, if fewer than one in ten succeed.
const MIN_FAILURE_COUNT: u64 = 16;
/// How long an unpatched node is watched for comparison.
const CONTROL_PERIOD: Duration = Duration::from_secs(1);

/// Notes how clients connect to the node, unless an earlier run has. The next update saves it.
pub fn record_baseline(
    executor: &Executor,
    session: &mut Session,
    status: &NodeStatus,
) -> Result<()> {
    let server_id = status.server_id;
    let record = executor.ledger.get_record(server_id);
    if executor.arguments.allow_handshake_changes || record.had_working_handshakes.is_some() {
        return Ok(());
    }
    let mut profile = fetch_profile(executor, session, status)?;
    if let Some(profile) = profile.as_mut().filter(|_| status.is_ready) {
        profile.trials = trial::measure_baseline(executor, session, &profile.get_server_name())?;
    }
    let state = &mut executor.ledger.lock_entries().state;
    let profile_index = profile.map(|profile| {
        (state.profiles.iter().position(|it| *it == profile)).unwrap_or_else(|| {
            state.profiles.push(profile);
            state.profiles.len() - 1
        })
    });
    state.nodes.entry(server_id).and_modify(|record| {
        record.profile_index = profile_index;
        // The rollouts' own handshakes count as failures.
        let counts = HandshakeCounts::read(status);
        record.had_working_handshakes =
            Some(counts.failed < MIN_FAILURE_COUNT || !counts.are_mostly_failures());
    });
    Ok(())
}

/// Compares the settings of a patched process with the baseline.
pub fn check_profile(
    executor: &Executor,
    session: &mut Session,
    status: &NodeStatus,
) -> Result<()> {
    if let Some(baseline) = get_baseline(executor, status)
        && let Some(profile) = fetch_profile(executor, session, status)?
        && let Some(regression) = profile.find_regression(&baseline, &executor.roots)
    {
        return withdraw_node(executor, session, status, &regression);
    }
    Ok(())
}

/// Tries a client on a patched process that is ready.
pub fn check_client(executor: &Executor, session: &mut Session, status: &NodeStatus) -> Result<()> {
    if let Some(baseline) = get_baseline(executor, status).filter(|_| status.is_ready)
        && session
            .call(|client| client.get_handshake_settings())?
            .is_some()
        && let Some(regression) = trial::find_regression(
            executor,
            session,
            &baseline.get_server_name(),
            &baseline.trials,
        )?
        && !is_full(&session.get_status()?)
    {
        return withdraw_node(executor, session, status, &regression);
    }
    Ok(())
}

/// Whether the node may refuse clients for its connection limit, which its workers reach at different times.
fn is_full(status: &NodeStatus) -> bool {
    10 * (status.connections + status.handshakes) >= 9 * status.capacity
}

fn get_baseline(executor: &Executor, status: &NodeStatus) -> Option<Profile> {
    let index = executor.ledger.get_record(status.server_id).profile_index;
    let index = index.filter(|_| !executor.arguments.allow_handshake_changes)?;
    let profiles = &executor.ledger.lock_entries().state.profiles;
    profiles.get(index).cloned()
}

/// Finds the causes that no setting shows, once real clients have tried the patched process.
pub fn check_counters(
    executor: &Executor,
    session: &mut Session,
    status: &NodeStatus,
) -> Result<()> {
    let record = executor.ledger.get_record(status.server_id);
    let counts = HandshakeCounts::read(status);
    if executor.arguments.allow_handshake_changes
        || record.had_working_handshakes != Some(true)
        || counts.failed < MIN_FAILURE_COUNT.max(9 * counts.completed)
        || do_unpatched_nodes_fail(executor)
    {
        return Ok(());
    }
    let HandshakeCounts { completed, failed } = counts;
    let reason = format!(
        "{failed} of its {} handshakes have failed",
        completed + failed
    );
    withdraw_node(executor, session, status, &reason)
}

/// A flood or congestion fails handshakes on every node.
fn do_unpatched_nodes_fail(executor: &Executor) -> bool {
    let serving_nodes = executor.monitor.list_serving_nodes();
    let control =
        (executor.lock_schedule().iter_last_nodes()).find(|it| serving_nodes.contains(it));
    let measure_counts = || {
        let (mut client, status) =
            (executor.site.connect(executor.ledger.get_node(control?))).ok()?;
        std::thread::sleep(CONTROL_PERIOD);
        let (first, last) = (
            HandshakeCounts::read(&status),
            HandshakeCounts::read(&client.get_status().ok()?),
        );
        Some(HandshakeCounts {
            completed: last.completed.saturating_sub(first.completed),
            failed: last.failed.saturating_sub(first.failed),
        })
    };
    measure_counts().is_some_and(HandshakeCounts::are_mostly_failures)
}

fn fetch_profile(
    executor: &Executor,
    session: &mut Session,
    status: &NodeStatus,
) -> Result<Option<Profile>> {
    static NOTICE: Once = Once::new();
    let settings = session.call(|client| client.get_handshake_settings())?;
    if settings.is_none() {
        NOTICE.call_once(|| {
            print_progress(format_args!(
                "release {} does not report its certificates, so only real clients' handshakes are checked",
                status.release
            ))
        });
    }
    (settings.map(|settings| Profile::describe(&settings, &executor.roots))).transpose()
}

/// Keeps new clients away from the node until a later run has patched it again. It always fails.
fn withdraw_node(
    executor: &Executor,
    session: &mut Session,
    status: &NodeStatus,
    reason: &str,
) -> Result<()> {
    let (server_id, ledger) = (status.server_id, &executor.ledger);
    let is_serving = status.state == NodeState::Serving;
    let is_own = is_serving
        || is_withdrawn(
            &ledger.get_record(server_id),
            status,
            executor.arguments.in_place,
        );
    let cordon = is_serving.then(|| session.call(|client| client.cordon()));
    let status = session.get_status()?;
    if let Some(Err(error)) = cordon.filter(|_| status.state == NodeState::Serving) {
        bail!("new clients cannot connect as before: {reason}; its cordon has failed: {error:#}");
    }
    ledger.lock_entries().report.revoke_patch(server_id);
    ledger.update_record(server_id, |record| {
        record.stage = Stage::Started;
        record.withdrawal = is_own.then(|| Withdrawal::start(&status).finish(&status));
    })?;
    bail!(
        "new clients cannot connect as before, so it is left {}: {reason}; correct that, or pass --allow-handshake-changes",
        status.state
    )
}

#[derive(Clone, Copy)]
struct HandshakeCounts {
    completed: u64,
    failed: u64,
}

impl HandshakeCounts {
    fn read(status: &NodeStatus) -> Self {
        let get_count = |name| status.counters.get(name).copied().unwrap_or(0);
        Self {
            completed: get_count("accepted_connections"),
            failed: get_count("closed_connections.handshake_failure")
                + if is_full(status) {
                    0
                } else {
                    get_count("refused_connections")
                },
        }
    }

    fn are_mostly_failures(self) -> bool {
        self.failed > self.completed
    }
}
