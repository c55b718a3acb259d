//! The `connection` commands.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quic_handoff_admin::{
    AddressFilter, Client, ConnectionReport, ConnectionSearch, Error as AdminError,
};
use quic_handoff_transport::format_qlog_header;
use quic_handoff_types::{ConnectionKey, ServerId};
use serde_json::json;

use crate::node_set::call_concurrently;
use crate::output::{print_json, print_outcome, print_progress, print_result, print_table};
use crate::site::{NodeAddress, NodeSelection, Site};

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
    /// Print the connections of a client address, with their round-trip times, losses and handoffs.
    /// It searches the site, or only --node
    Find {
        #[command(flatten)]
        selection: NodeSelection,
        /// The client's current address, as the site sees it
        #[arg(long = "address", value_name = "IP[:PORT]")]
        filter: AddressFilter,
        /// The most connections to print
        #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..=10_000))]
        limit: u16,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Close a connection. It searches the site, or only --node
    Close {
        #[command(flatten)]
        selection: NodeSelection,
        /// The connection's key: 14 hexadecimal digits, as in the logs
        key: ConnectionKey,
    },
    /// Print a connection's state as JSON, without secrets or payloads. It searches the site, or only
    /// --node
    Inspect {
        #[command(flatten)]
        selection: NodeSelection,
        /// The connection's key: 14 hexadecimal digits, as in the logs
        key: ConnectionKey,
    },
    /// Print a qlog trace of a connection's packets, without secrets or payloads. Without --node, it
    /// follows handoffs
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
        Command::Find {
            selection,
            filter,
            limit,
            json,
        } => print_connections(&selection, filter, limit.into(), json),
        Command::Close { selection, key } => {
            let (server_id, _, report) = find_owner(&selection, key, Client::close_connection)?;
            let address = report.client_address;
            print_outcome(format_args!(
                "node {server_id} has closed connection {key} of {address}"
            ));
            Ok(())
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

fn print_connections(
    selection: &NodeSelection,
    filter: AddressFilter,
    limit: usize,
    is_json: bool,
) -> Result<()> {
    let mut connections = BTreeMap::<_, (ServerId, ConnectionReport)>::new();
    let (mut is_truncated, mut is_repetition) = (false, false);
    let search = loop {
        let id = rand::random();
        let request = ConnectionSearch { id, filter };
        let mut search = search_nodes(
            selection,
            |client| client.start_search(request),
            |client| client.find_connections(request, limit + 1).map(Some),
        )?;
        for (server_id, _, reports) in search.answers.drain(..) {
            is_truncated |= reports.len() > limit;
            for report in reports {
                // A connection that moves during the search can be on two nodes.
                let get_rank = |it: &ConnectionReport| (it.sent_packets.is_some(), it.epoch);
                let known = connections.get(&report.key);
                if known.is_none_or(|known| get_rank(&known.1) < get_rank(&report)) {
                    connections.insert(report.key, (server_id, report));
                }
            }
        }
        // A repetition gets the statistics of the connections that were in a handoff.
        if is_repetition || connections.values().all(|it| it.1.sent_packets.is_some()) {
            break search;
        }
        is_repetition = true;
        std::thread::sleep(SEARCH_RETRY_DELAY);
    };
    search.print_warnings();
    let (is_truncated, node_count) = (is_truncated || connections.len() > limit, search.node_count);
    let connections = Vec::from_iter(connections.into_values().take(limit));
    if is_json {
        let connections = connections.iter().map(|(server_id, report)| {
            let mut fields = json!(report);
            fields["key"] = report.key.to_string().into();
            fields["server_id"] = json!(server_id);
            fields["handoffs"] = report.epoch.into();
            fields
        });
        print_json(&json!({
            "connections": Vec::from_iter(connections),
            "is_truncated": is_truncated,
            "unanswered_nodes": Vec::from_iter(search.errors.keys()),
        }))?;
    } else if !connections.is_empty() {
        let header = [
            "KEY",
            "NODE",
            "CLIENT",
            "AGE",
            "ROUND TRIP",
            "LOST PACKETS",
            "HANDOFFS",
        ];
        let rows = connections.iter().map(format_row);
        print_table([header.map(String::from)].into_iter().chain(rows))?;
    }
    if is_truncated {
        print_progress("warning: the address has more connections than --limit");
    }
    ensure!(
        !connections.is_empty(),
        "no connection of that address was found on the {node_count} nodes searched"
    );
    Ok(())
}

fn format_row((server_id, report): &(ServerId, ConnectionReport)) -> [String; 7] {
    let round_trip = report.round_trip_time_ms.map(|it| format!("{it:.1} ms"));
    let loss = (report.lost_packets.zip(report.sent_packets)).map(|(lost_count, sent_count)| {
        let percent = 100.0 * lost_count as f64 / sent_count.max(1) as f64;
        format!("{lost_count} of {sent_count} ({percent:.1}%)")
    });
    let [round_trip, loss] = [round_trip, loss].map(|it| it.unwrap_or("in a handoff".into()));
    [
        report.key.to_string(),
        server_id.to_string(),
        report.client_address.to_string(),
        humantime::format_duration(Duration::from_secs(report.age_ms / 1000)).to_string(),
        round_trip,
        loss,
        report.epoch.to_string(),
    ]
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
fn find_owner<T: Send>(
    selection: &NodeSelection,
    key: ConnectionKey,
    request: impl Fn(&mut Client, ConnectionKey) -> Result<Option<T>, AdminError> + Sync,
) -> Result<(ServerId, Client, T)> {
    let run_search = || search_nodes(selection, |_| Ok(()), |client| request(client, key));
    let mut search = run_search()?;
    if search.answers.is_empty() {
        std::thread::sleep(SEARCH_RETRY_DELAY);
        search = run_search()?;
    }
    search.print_warnings();
    search.answers.pop().with_context(|| {
        format!(
            "connection {key} was not found on the {} nodes searched",
            search.node_count
        )
    })
}

struct Search<T> {
    /// The nodes that have found something.
    answers: Vec<(ServerId, Client, T)>,
    /// How many nodes have answered.
    node_count: usize,
    /// Why each other node has not.
    errors: BTreeMap<ServerId, String>,
}

impl<T> Search<T> {
    fn print_warnings(&self) {
        (self.errors.values()).for_each(|error| print_progress(format_args!("warning: {error}")));
    }
}

/// Sends `prepare` to all selected nodes at once, and `request` when all have answered or failed.
fn search_nodes<T: Send>(
    selection: &NodeSelection,
    prepare: impl Fn(&mut Client) -> Result<(), AdminError> + Sync,
    request: impl Fn(&mut Client) -> Result<Option<T>, AdminError> + Sync,
) -> Result<Search<T>> {
    let site = Site::load(&selection.config)?;
    let mut nodes = match selection.node {
        Some(server_id) => vec![site.find_node(server_id)?],
        None => site.list_nodes()?,
    };
    let results = call_concurrently(&mut nodes, |node: &mut NodeAddress| -> Result<_> {
        let (mut client, status) = site.connect(*node)?;
        prepare(&mut client).with_context(|| format!("node {}", node.server_id))?;
        Ok((client, status.silent_nodes))
    });
    let (mut clients, mut errors) = (Vec::new(), BTreeMap::new());
    for (node, result) in nodes.iter().zip(results) {
        match result {
            Ok((client, silent_ids)) => {
                clients.push((node.server_id, client));
                let is_unlisted = |id: &ServerId| nodes.iter().all(|it| it.server_id != *id);
                let silent_ids = silent_ids.into_iter().filter(|_| selection.node.is_none());
                for id in silent_ids.filter(is_unlisted) {
                    errors.insert(id, format!("node {id} is silent, and was not searched"));
                }
            }
            Err(error) => drop(errors.insert(node.server_id, format!("{error:#}"))),
        }
    }
    let results = call_concurrently(&mut clients, |(server_id, client)| {
        request(client).with_context(|| format!("node {server_id}"))
    });
    let (mut answers, mut node_count) = (Vec::new(), 0);
    for ((server_id, client), result) in clients.into_iter().zip(results) {
        node_count += usize::from(result.is_ok());
        match result {
            Ok(answer) => answers.extend(answer.map(|it| (server_id, client, it))),
            Err(error) => drop(errors.insert(server_id, format!("{error:#}"))),
        }
    }
    Ok(Search {
        answers,
        node_count,
        errors,
    })
}
