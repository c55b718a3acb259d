//! Scripts in which the connection's node crashes, and the site resets the connection.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::scenario::Scenario;

/// Shorter than every client's own timeouts, so only a reset ends the connection within it.
const RESET_TIMEOUT: Duration = Duration::from_secs(5);
/// It exceeds the time for which a router keeps copies of packets with the handshake's connection ID.
/// An earlier crash also produces resets with that ID's token.
const CRASH_DELAY: Duration = Duration::from_millis(1_500);

/// The site has sent stateless resets, and the client has kept its connection.
#[derive(Debug)]
pub struct ResetIgnored;

impl fmt::Display for ResetIgnored {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the client ignored its stateless resets for {RESET_TIMEOUT:?}"
        )
    }
}

impl std::error::Error for ResetIgnored {}

/// Kills and restarts the owner after `handoff_count` handoffs, and expects the connection to end.
pub fn crash_owner(scenario: &mut Scenario, handoff_count: usize) -> Result<()> {
    scenario.connect()?;
    scenario.hand_off(handoff_count)?;
    if handoff_count > 0 && scenario.is_known_to_ignore_reset {
        std::thread::sleep(CRASH_DELAY);
    }
    scenario.driver.check_traffic()?;
    scenario.cluster.restart_node(scenario.get_owner_index())?;
    let deadline = Instant::now() + RESET_TIMEOUT;
    let mut has_ended = false;
    while !has_ended && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
        has_ended = scenario.driver.check_traffic().is_err();
    }
    crate::process::wait_until("a node has counted a stateless reset", || {
        let mut reset_count = 0;
        for index in 0..scenario.cluster.nodes.len() {
            reset_count += scenario.cluster.get_status(index)?.counters["packets.stateless_reset"];
        }
        Ok(reset_count > 0)
    })?;
    ensure!(has_ended, ResetIgnored);
    Ok(())
}
