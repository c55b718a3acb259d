use std::fmt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::ROOM_SIZE;

/// What the players and the game server saw.
#[derive(Debug, Default, Serialize)]
pub struct DemoReport {
    /// Players that joined.
    pub players: u64,
    /// Connections that the drain moved.
    pub moved: u64,
    /// Chat messages that players sent.
    pub messages_sent: u64,
    /// Chat messages that players got, each in its room's order.
    pub messages_received: u64,
    /// Voice frames that players sent.
    pub voice_frames_sent: u64,
    /// Voice frames that players got.
    pub voice_frames_received: u64,
    /// The longest time from a player's message until it came back.
    pub max_delay_ms: f64,
    /// The game server's own counters.
    pub game_server: ServerCounters,
}

/// The answer to the game server's `stats` command.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ServerCounters {
    connections: u64,
    disconnections: u64,
    voice_addresses: u64,
}

impl DemoReport {
    /// Fails unless every message arrived and the game server saw no socket change.
    pub fn check_delivery(&self) -> Result<()> {
        let expected = self.messages_sent * ROOM_SIZE;
        ensure!(
            self.messages_received == expected,
            "{} of {expected} chat messages arrived",
            self.messages_received
        );
        let counters = &self.game_server;
        ensure!(
            (
                counters.connections,
                counters.disconnections,
                counters.voice_addresses
            ) == (self.players, 0, self.players),
            "the game server saw {} connections, {} disconnections and {} voice addresses for {} players",
            counters.connections,
            counters.disconnections,
            counters.voice_addresses,
            self.players
        );
        Ok(())
    }
}

impl fmt::Display for DemoReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ServerCounters {
            connections,
            disconnections,
            voice_addresses,
        } = self.game_server;
        writeln!(formatter, "moved            {} players", self.moved)?;
        let expected = self.messages_sent * ROOM_SIZE;
        writeln!(
            formatter,
            "chat messages    {} of {expected}, in order",
            self.messages_received
        )?;
        let expected = self.voice_frames_sent * (ROOM_SIZE - 1);
        writeln!(
            formatter,
            "voice frames     {} of {expected}",
            self.voice_frames_received
        )?;
        writeln!(formatter, "longest delay    {:.1} ms", self.max_delay_ms)?;
        writeln!(
            formatter,
            "game server saw  {connections} TCP connections, {disconnections} disconnections, {voice_addresses} UDP addresses"
        )
    }
}
