//! Scripts in which the connection's node crashes, and the site resets the connection.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::capture::{Dissection, field};
use crate::proxy::{CapturedDatagram, Direction};
use crate::scenario::Scenario;

/// Shorter than every client's own timeouts, so only a reset ends the connection within it.
const RESET_TIMEOUT: Duration = Duration::from_secs(5);
/// It exceeds the time for which a router keeps copies of packets with the handshake's connection ID.
/// An earlier crash also produces resets with that ID's token.
pub const CRASH_DELAY: Duration = Duration::from_millis(1_500);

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

/// Kills and restarts the owner `delay` after `handoff_count` handoffs, and expects the connection to end.
pub fn crash_owner(scenario: &mut Scenario, handoff_count: usize, delay: Duration) -> Result<()> {
    scenario.connect()?;
    scenario.hand_off(handoff_count)?;
    std::thread::sleep(delay);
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

/// Whether a stateless reset among `datagrams` has the token of the handshake's connection ID. Fails if
/// none has a token that the site has issued.
pub fn has_reset_with_handshake_token(
    datagrams: &[CapturedDatagram],
    dissection: &Dissection,
) -> Result<bool> {
    let trailers: Vec<_> = (datagrams.iter())
        .filter(|datagram| datagram.direction == Direction::ToClient)
        .filter_map(|datagram| Some(u128::from_be_bytes(*datagram.payload.last_chunk()?)))
        .collect();
    let has_reset = |name| -> Result<bool> {
        let tokens = dissection.list_values(Direction::ToClient, name);
        ensure!(!tokens.is_empty(), "the capture has no field {name}");
        let tokens = tokens.iter().map(|token| u128::from_str_radix(token, 16));
        let tokens = tokens.collect::<Result<Vec<_>, _>>()?;
        Ok(tokens.iter().any(|token| trailers.contains(token)))
    };
    let has_handshake_token = has_reset(field::HANDSHAKE_RESET_TOKEN)?;
    ensure!(
        has_handshake_token || has_reset(field::NEW_ID_RESET_TOKEN)?,
        "the client got no stateless reset with a token that the site has issued"
    );
    Ok(has_handshake_token)
}
