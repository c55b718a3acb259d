//! A connector's admin API: one JSON line each way, over mutual TLS on the port of its links.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;

use anyhow::{Context, Result};
use quic_handoff_config::SiteCredentials;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ConnectorConfig;
use crate::link::{ADMIN_PROTOCOL, MIN_MTU, connect_tls};

const MAX_MESSAGE_SIZE: u64 = 64 << 10;

/// What a connector is asked to do. It answers each with its status.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConnectorRequest {
    /// Nothing.
    GetStatus,
    /// Refuse new sessions.
    Cordon,
    /// Accept them again.
    Uncordon,
}

/// Whether a connector accepts new sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConnectorState {
    /// It does.
    Serving,
    /// It serves only the sessions that it has.
    Cordoned,
}

impl fmt::Display for ConnectorState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Serving => "serving",
            Self::Cordoned => "cordoned",
        })
    }
}

/// A connector's state and counters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectorStatus {
    /// Its identity, which a handover keeps and a restart changes.
    pub id: String,
    /// Its `address`.
    pub address: SocketAddr,
    /// Whether it accepts new sessions.
    pub state: ConnectorState,
    /// The version of its program.
    pub release: String,
    /// Its process ID.
    pub pid: u32,
    /// The client connections that it serves.
    pub sessions: u64,
    /// Its counters and gauges, by name.
    pub metrics: BTreeMap<String, u64>,
    /// The abstract Unix socket on which it hands over.
    pub handover_socket: String,
}

/// Sends `request` to the connector that runs with `config`, with that file's credentials.
pub fn call_connector(
    config: &ConnectorConfig,
    request: ConnectorRequest,
) -> Result<ConnectorStatus> {
    let credentials = SiteCredentials::load(&config.credentials, &config.site)?;
    let address = config.address;
    let mut stream = connect_tls(
        &config.site,
        || credentials,
        (address, MIN_MTU),
        &[ADMIN_PROTOCOL],
    )
    .with_context(|| format!("no connector answers at {address}"))?;
    write_line(&mut stream, &request)?;
    let answer: Result<_, String> = read_line(&mut stream)
        .with_context(|| format!("the connector at {address} gave no answer"))?;
    answer.map_err(anyhow::Error::msg)
}

pub(super) fn serve_request(
    mut stream: impl Read + Write,
    handle: impl FnOnce(ConnectorRequest) -> Result<ConnectorStatus>,
) -> Result<()> {
    let answer = read_line(&mut stream).and_then(handle);
    write_line(stream, &answer.map_err(|error| format!("{error:#}")))
}

fn write_line(mut stream: impl Write, value: &impl Serialize) -> Result<()> {
    stream.write_all((serde_json::to_string(value)? + "\n").as_bytes())?;
    Ok(stream.flush()?)
}

fn read_line<T: DeserializeOwned>(stream: impl Read) -> Result<T> {
    let mut line = String::new();
    BufReader::new(stream.take(MAX_MESSAGE_SIZE)).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
