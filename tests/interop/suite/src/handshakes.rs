//! Scripts in which the handshake moves, and its node is killed.

use std::time::Duration;

use anyhow::{Result, ensure};

use crate::capture::get_long_header_id;
use crate::process::wait_until;
use crate::proxy::Direction::{ToClient, ToServer};
use crate::proxy::Impairment;
use crate::scenario::Scenario;

/// The time for a client that has begun to answer a flight to answer all of it.
const FLIGHT_TIME: Duration = Duration::from_millis(150);

/// The server's flight reaches the client after two nodes have passed the handshake on.
pub fn move_before_server_flight(scenario: &mut Scenario) -> Result<()> {
    start_handshake(scenario)?;
    move_handshake(scenario)?;
    move_handshake(scenario)?;
    release_server_flight(scenario)?;
    complete_handshake(scenario, 2)
}

/// The client has sent its Finished, which is lost, and repeats it with a dead node's ID.
pub fn move_before_client_finished(scenario: &mut Scenario) -> Result<()> {
    start_handshake(scenario)?;
    release_server_flight(scenario)?;
    move_handshake(scenario)?;
    complete_handshake(scenario, 1)
}

/// Returns when the proxy holds the server's first flight, and drops what the client sends.
fn start_handshake(scenario: &Scenario) -> Result<()> {
    (scenario.proxy).set_impairment(&[ToClient], Impairment::Hold)?;
    scenario.driver.start_connecting();
    wait_until("the server has sent a Handshake packet", || {
        let records = scenario.proxy.lock_records();
        let answers = records.datagrams.iter();
        // Only a datagram with CRYPTO data is padded.
        let mut answers = answers.filter(|datagram| datagram.direction == ToClient);
        Ok(answers.any(|datagram| datagram.payload.len() >= 1200))
    })?;
    (scenario.proxy).set_impairment(&[ToServer], Impairment::Loss(1.0))
}

fn release_server_flight(scenario: &Scenario) -> Result<()> {
    (scenario.proxy).set_impairment(&[ToClient], Impairment::None)?;
    wait_until("the client uses the server's connection ID", || {
        let records = scenario.proxy.lock_records();
        let sent = (records.datagrams.iter()).filter(|datagram| datagram.direction == ToServer);
        let mut ids = sent.filter_map(get_long_header_id);
        let first_id = ids.next();
        Ok(ids.any(|id| Some(id) != first_id))
    })?;
    std::thread::sleep(FLIGHT_TIME);
    Ok(())
}

fn move_handshake(scenario: &mut Scenario) -> Result<()> {
    let mut indices = (0..scenario.cluster.nodes.len()).cycle();
    let mut index = 0;
    wait_until("a node has the handshake", || {
        index = indices.next().expect("the cycle never ends");
        Ok((scenario.cluster.get_status(index)).is_ok_and(|status| status.handshakes == 1))
    })?;
    scenario.drain_node(index)?;
    scenario.cluster.nodes[index].kill()
}

/// The epoch shows that the client has continued the handshake that moved, and not a new one.
fn complete_handshake(scenario: &mut Scenario, expected_epoch: u64) -> Result<()> {
    (scenario.proxy).set_impairment(&[ToServer], Impairment::None)?;
    scenario.driver.wait_until_connected()?;
    scenario.driver.start_traffic();
    scenario.wait_for_new_owner()?;
    let epoch = &scenario.inspect_snapshot()?["epoch"];
    ensure!(
        epoch == expected_epoch,
        "the connection's epoch is {epoch}, expected {expected_epoch}"
    );
    for index in 0..scenario.cluster.nodes.len() {
        if index != scenario.get_owner_index() {
            scenario.cluster.restart_node(index)?;
        }
    }
    scenario.hand_off(1)
}
