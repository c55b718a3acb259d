//! Scripts in which the connection's node fails, and its standby takes over.

use std::time::{Duration, Instant};

use anyhow::Result;

use crate::process::wait_until;
use crate::scenario::Scenario;

/// Shorter than every client's idle timeout.
const MAX_PAUSE: Duration = Duration::from_millis(1_500);

/// The owner's new process must not reset the connection.
pub fn replace_dead_owner(scenario: &mut Scenario) -> Result<()> {
    scenario.connect()?;
    let index = pause_owner_until_takeover(scenario)?;
    scenario.cluster.restart_node(index)?;
    scenario.wait_for_new_owner()?;
    wait_for_more_traffic(scenario)
}

/// The owner wakes with the keys and packet numbers that it had.
pub fn replace_paused_owner(scenario: &mut Scenario) -> Result<()> {
    scenario.connect()?;
    let index = pause_owner_until_takeover(scenario)?;
    scenario.cluster.nodes[index].resume()?;
    scenario.wait_for_new_owner()?;
    wait_for_more_traffic(scenario)
}

/// Returns the index of the node, which is still paused. To the site, that is a power loss.
fn pause_owner_until_takeover(scenario: &mut Scenario) -> Result<usize> {
    let index = scenario.get_owner_index();
    // On a loaded machine, the owner may just have continued without a standby that was late.
    wait_until("another node has answered", || {
        scenario.cluster.nodes[index].pause()?;
        let deadline = Instant::now() + MAX_PAUSE;
        while Instant::now() < deadline {
            scenario.driver.check_traffic()?;
            if scenario.driver.lock_state().traffic.tallies.len() > 1 {
                return Ok(true);
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        scenario.cluster.nodes[index].resume()?;
        std::thread::sleep(MAX_PAUSE);
        Ok(false)
    })?;
    Ok(index)
}

/// Lasts beyond the time at which a restarted node resets the connections of its predecessor.
fn wait_for_more_traffic(scenario: &Scenario) -> Result<()> {
    std::thread::sleep(crate::resets::CRASH_DELAY);
    scenario.driver.check_traffic()
}
