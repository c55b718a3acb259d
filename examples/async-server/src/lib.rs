//! The protocol, the simulation and the database client, which both servers use.
//!
//! A client sends one JSON [`Request`] on each stream, and its input in datagrams. It gets the
//! [`World`] in a datagram at each tick, and its match's chat as lines of one stream.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub const PROTOCOL: &[u8] = b"arena/1";
pub const TICK_INTERVAL: Duration = Duration::from_micros(33_333);
pub const STORE_INTERVAL: Duration = Duration::from_secs(1);
/// The environment variable with the database's address.
pub const DATABASE_VARIABLE: &str = "ARENA_DATABASE";

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The reply is empty. A token is valid once.
    LogIn { token: String, match_name: String },
    /// The reply is empty.
    Chat(String),
    /// The reply is the number of the player's purchases as 8 bytes, and then the receipt.
    Purchase(String),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Account {
    pub player_id: u32,
    pub purchase_count: u64,
    pub inventory: Vec<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct World {
    tick: u64,
    positions: BTreeMap<u32, i32>,
}

impl World {
    pub fn apply_input(&mut self, player_id: u32, input: &[u8]) {
        let position = self.positions.entry(player_id).or_default();
        *position = position.wrapping_add(input.first().map_or(0, |&step| (step as i8).into()));
    }

    /// Returns the datagram for the players: the tick as 8 bytes, and then the positions.
    pub fn advance(&mut self) -> Vec<u8> {
        self.tick += 1;
        let positions = self.positions.values().flat_map(|it| it.to_be_bytes());
        self.tick
            .to_be_bytes()
            .into_iter()
            .chain(positions)
            .collect()
    }
}

pub fn format_chat_line(player_id: u32, text: &str) -> String {
    format!("{player_id} {text:?}\n")
}

#[derive(Serialize, Deserialize)]
pub enum Query {
    RedeemToken(String),
    Purchase(u32, String),
    LoadWorld(String),
    StoreWorld(String, String),
}

/// Sends each JSON [`Query`] on a TCP connection of its own.
#[derive(Clone)]
pub struct Database {
    address: String,
}

impl Database {
    pub fn from_environment() -> Result<Self, String> {
        let address = std::env::var(DATABASE_VARIABLE);
        let address = address.map_err(|error| format!("{DATABASE_VARIABLE}: {error}"))?;
        Ok(Self { address })
    }

    pub async fn redeem_token(&self, token: String) -> io::Result<Account> {
        Ok(serde_json::from_slice(
            &self.send_query(Query::RedeemToken(token)).await?,
        )?)
    }

    /// Returns the receipt.
    pub async fn purchase(&self, player_id: u32, item: String) -> io::Result<Vec<u8>> {
        self.send_query(Query::Purchase(player_id, item)).await
    }

    pub async fn load_world(&self, name: &str) -> io::Result<World> {
        Ok(serde_json::from_slice(
            &self.send_query(Query::LoadWorld(name.into())).await?,
        )?)
    }

    pub async fn store_world(&self, name: String, json: String) -> io::Result<()> {
        self.send_query(Query::StoreWorld(name, json))
            .await
            .map(drop)
    }

    async fn send_query(&self, query: Query) -> io::Result<Vec<u8>> {
        let (mut stream, mut reply) = (TcpStream::connect(&self.address).await?, Vec::new());
        stream.write_all(&serde_json::to_vec(&query)?).await?;
        stream.shutdown().await?;
        stream.read_to_end(&mut reply).await?;
        Ok(reply)
    }
}
