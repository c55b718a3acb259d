//! `health`.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quic_handoff_config::read_metrics_address;

use crate::output::print_outcome;

const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// The endpoint to ask
    #[arg(value_parser = ["ready", "live"])]
    endpoint: String,
    /// The configuration file of a node, a router or a connector on this machine
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_health(arguments: &Arguments) -> Result<()> {
    let Arguments { endpoint, config } = arguments;
    let address = read_metrics_address(config)?;
    let status_line = fetch_status_line(address, endpoint)
        .with_context(|| format!("metrics_address {address} does not answer"))?;
    ensure!(
        status_line.starts_with("HTTP/1.1 200 "),
        "/{endpoint} answered {:?}",
        status_line.trim_end()
    );
    print_outcome(endpoint);
    Ok(())
}

fn fetch_status_line(address: SocketAddr, endpoint: &str) -> std::io::Result<String> {
    let mut connection = TcpStream::connect_timeout(&address, TIMEOUT)?;
    connection.set_read_timeout(Some(TIMEOUT))?;
    connection.write_all(format!("HEAD /{endpoint} HTTP/1.0\r\n\r\n").as_bytes())?;
    let mut status_line = String::new();
    BufReader::new(connection).read_line(&mut status_line)?;
    Ok(status_line)
}
