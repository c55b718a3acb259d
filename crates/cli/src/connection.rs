//! `connection list`, `connection inspect` and `connection qlog`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use quic_handoff_admin::Client;
use quic_handoff_transport::format_qlog_header;
use quic_handoff_types::{ConnectionKey, ServerId};
use serde_json::json;

use crate::output::{print_progress, print_result};
use crate::site::{NodeSelection, Site};

const QLOG_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The delay before a second search. No node runs a connection while it is in a handoff.
const SEARCH_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the keys of a node's connections, one on each line
    List {
        #[command(flatten)]
        selection: NodeSelection,
        /// The most keys to print
        #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
        limit: u32,
    },
    /// Print a connection's state as JSON, without secrets or payloads. Without --node, every
    /// node of the site is searched
    Inspect {
        #[command(flatten)]
        selection: NodeSelection,
        /// The connection's key: 14 hexadecimal digits, as in the logs
        key: ConnectionKey,
    },
    /// Print a qlog trace of a connection's packets, without secrets or payloads. Without --node,
    /// the trace follows the connection through handoffs
    Qlog {
        #[command(flatten)]
        selection: NodeSelection,
        /// The connection's key: 14 hexadecimal digits, as in the logs
        key: ConnectionKey,
        /// How long to trace
        #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
        duration: Duration,
    },
}

pub fn run_connection(command: Command) -> Result<()> {
    match command {
        Command::List { selection, limit } => {
            let keys = selection.connect()?.0.list_connections(limit as usize)?;
            keys.into_iter().try_for_each(print_result)
        }
        Command::Inspect { selection, key } => {
            let (server_id, _, connection) =
                find_owner(&selection, key, Client::inspect_connection)?;
            let report = json!({ "server_id": server_id, "connection": connection });
            print_result(format_args!("{report:#}"))
        }
        Command::Qlog {
            selection,
            key,
            duration,
        } => print_qlog(&selection, key, duration),
    }
}

fn print_qlog(selection: &NodeSelection, key: ConnectionKey, duration: Duration) -> Result<()> {
    let (_, mut owner, mut records) = find_owner(selection, key, Client::collect_qlog)?;
    // A node sends the header once for each trace, and a trace outlives the command that started it.
    let header = format_qlog_header(key);
    if !records.starts_with(&header) {
        records.insert_str(0, &header);
    }
    let start = Instant::now();
    loop {
        records.lines().try_for_each(print_result)?;
        if start.elapsed() >= duration {
            return Ok(());
        }
        std::thread::sleep(QLOG_POLL_INTERVAL);
        match owner.collect_qlog(key) {
            Ok(Some(new_records)) => records = new_records,
            Ok(None) | Err(_) => {
                (_, owner, records) = find_owner(selection, key, Client::collect_qlog)
                    .context("the trace ended before --duration")?;
            }
        }
    }
}

/// Sends `request` to the selected nodes, and returns the one that runs the connection `key`.
fn find_owner<T>(
    selection: &NodeSelection,
    key: ConnectionKey,
    request: impl Fn(&mut Client, ConnectionKey) -> Result<Option<T>, quic_handoff_admin::Error>,
) -> Result<(ServerId, Client, T)> {
    let site = Site::load(&selection.config)?;
    let nodes = match selection.node {
        Some(server_id) => vec![site.find_node(server_id)?],
        None => site.list_nodes()?,
    };
    for delay in [Duration::ZERO, SEARCH_RETRY_DELAY] {
        std::thread::sleep(delay);
        for &node in &nodes {
            let result = (site.connect(node))
                .and_then(|(mut client, _)| Ok((request(&mut client, key)?, client)));
            match result {
                Ok((Some(answer), client)) => return Ok((node.server_id, client, answer)),
                Ok((None, _)) => {}
                Err(error) => print_progress(format_args!("warning: {error:#}")),
            }
        }
    }
    bail!(
        "connection {key} was not found on the {} nodes searched",
        nodes.len()
    )
}
