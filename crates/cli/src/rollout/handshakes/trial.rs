//! Tries a real client on a node, before and after its patch.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quic_handoff_admin::{Client, NodeState};

use super::client::{Attempt, Permissions};
use crate::output::print_progress;
use crate::rollout::executor::Executor;
use crate::rollout::ledger::lock_mutex;
use crate::rollout::session::Session;
use crate::site::select_nodes;

/// It allows one retransmission of the Initial packet.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(1500);
/// For how long a failure on a patched node is tried again.
const RETRY_PERIOD: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The result at each service address at which a client could connect.
pub type Baseline = BTreeMap<SocketAddr, Permissions>;

/// What this machine has learned about the service addresses.
#[derive(Default)]
pub struct Reachability {
    /// All of them, once they have been listed.
    addresses: Mutex<Option<BTreeSet<SocketAddr>>>,
    /// Whether any node has answered at each.
    results: Mutex<BTreeMap<SocketAddr, bool>>,
}

/// An address at which the first nodes did not answer is not tried again: this machine may have no route to it.
pub fn measure_baseline(
    executor: &Executor,
    session: &mut Session,
    server_name: &str,
) -> Result<Baseline> {
    let Reachability { addresses, results } = &executor.reachability;
    let addresses = match &mut *lock_mutex(addresses) {
        Some(addresses) => addresses.clone(),
        unknown => {
            let members = executor.site.list_members()?.into_iter();
            unknown
                .insert(members.flat_map(|it| it.service_addresses).collect())
                .clone()
        }
    };
    let mut baseline = Baseline::new();
    for address in addresses {
        if lock_mutex(results).get(&address) == Some(&false) {
            continue;
        }
        let result = session.call(|client| try_client(client, address, server_name))?;
        let mut results = lock_mutex(results);
        if let Err(error) = &result
            && !results.contains_key(&address)
        {
            print_progress(format_args!(
                "no client is tried at {address}, because one from this machine fails before the patch: {error:#}"
            ));
        }
        *results.entry(address).or_default() |= result.is_ok();
        baseline.extend(result.ok().map(|permissions| (address, permissions)));
    }
    Ok(baseline)
}

/// Describes what a client could do before the patch, and can still do on another node, but not on this one.
pub fn find_regression(
    executor: &Executor,
    session: &mut Session,
    server_name: &str,
    baseline: &Baseline,
) -> Result<Option<String>> {
    for (&address, &old) in baseline {
        let start_time = Instant::now();
        let regression = loop {
            let is_last_attempt = start_time.elapsed() >= RETRY_PERIOD;
            match session.call(|client| try_client(client, address, server_name))? {
                Ok(permissions) => break permissions.find_regression(old),
                Err(_) if !is_last_attempt => std::thread::sleep(RETRY_INTERVAL),
                Err(_) if does_other_node_fail(executor, session, address, server_name) => {
                    break None;
                }
                // The cause may have been common to both nodes, and have just ended.
                Err(_) => {
                    break match session.call(|client| try_client(client, address, server_name))? {
                        Ok(permissions) => permissions.find_regression(old),
                        Err(error) => Some(format!("fails: {error:#}")),
                    };
                }
            }
        };
        if let Some(regression) = regression {
            return Ok(Some(format!("a client of {address} {regression}")));
        }
    }
    Ok(None)
}

/// An overload or a fault of the path from this machine fails handshakes on every node.
fn does_other_node_fail(
    executor: &Executor,
    session: &Session,
    address: SocketAddr,
    server_name: &str,
) -> bool {
    let mut members = executor.site.list_members().unwrap_or_default();
    members.retain(|it| {
        it.state == NodeState::Serving
            && it
                .server_id
                .is_some_and(|id| id != session.node.server_id && !id.is_interim())
    });
    let try_node = |node| {
        try_client(
            &mut executor.site.connect(node).ok()?.0,
            address,
            server_name,
        )
        .ok()
    };
    let result = select_nodes(&members)
        .into_iter()
        .next_back()
        .and_then(try_node);
    result.is_some_and(|it| it.is_err())
}

/// The outer error is that of the admin API.
fn try_client(
    client: &mut Client,
    address: SocketAddr,
    server_name: &str,
) -> Result<Result<Permissions>, quic_handoff_admin::Error> {
    let settings = client.get_handshake_settings()?;
    Ok(settings
        .context("its release issues no connection ID")
        .and_then(|settings| {
            let attempt = Attempt {
                address,
                server_name,
                protocols: &settings.protocols,
                initial_id: &settings.initial_id,
            };
            attempt.run_handshake(HANDSHAKE_TIMEOUT)
        }))
}
