//! Checks recorded histories against the promises P1 to P6 of `docs/guarantees.md`.
//!
//! The checker shares no code with the transport. It parses the recorded datagrams itself, and
//! decrypts them with the clients' key log.

mod clients;
mod command;
mod connection;
mod connection_id;
mod guarantees;
mod parallel;
mod report;
mod run;
mod timeline;
mod wire;

pub use command::{Arguments, RUN_FILE_NAME, check_directories, run_check};
pub use report::{Counts, Promise, Report, Verdict, Violation};
pub use run::{Drain, Fault, FaultKind, OwnerChange, Run};

use quic_handoff_history::{ApplicationRecord, ClientRecord, WireRecord};

/// Everything that was recorded in one run.
#[derive(Clone, Debug, Default)]
pub struct Histories<'a> {
    /// The clients' TLS secrets, in the SSLKEYLOGFILE format.
    pub key_log: &'a str,
    /// What the clients sent and got, in order for each connection.
    pub clients: Vec<ClientRecord<'a>>,
    /// What the nodes' applications got, in any order.
    pub applications: Vec<ApplicationRecord>,
    /// The datagrams at the nodes' interfaces, in order of time.
    pub wire: Vec<WireRecord<'a>>,
    /// The drains and faults.
    pub run: Run,
}

/// The packets, late replies, drains and faults of the client connection `number`, a line for
/// each in order of time. `None` if the histories have no such connection.
pub fn format_timeline(
    histories: &Histories<'_>,
    number: u64,
    thread_count: usize,
) -> Option<String> {
    let wire = wire::decode_wire(histories, thread_count);
    let clients = clients::group_client_records(&histories.clients);
    let connections =
        connection::join_histories(histories, &clients, &wire.traces, &mut Report::default());
    let connection = connections
        .iter()
        .find(|connection| connection.client.number == number)?;
    Some(timeline::format_timeline(&histories.run, connection))
}

/// Checks `histories` on `thread_count` threads. The report does not depend on `thread_count`.
pub fn check_histories(histories: &Histories<'_>, thread_count: usize) -> Report {
    let wire = wire::decode_wire(histories, thread_count);
    let clients = clients::group_client_records(&histories.clients);
    let mut report = Report::default();
    report.counts.datagrams = histories.wire.len() as u64;
    let connections = connection::join_histories(histories, &clients, &wire.traces, &mut report);
    guarantees::check_run(&histories.run, &connections, &wire, &mut report);
    let shard_reports = parallel::map_shards(0..thread_count, |shard_index| {
        let mut report = Report::default();
        for connection in connections.iter().skip(shard_index).step_by(thread_count) {
            guarantees::check_connection(&histories.run, connection, &mut report);
        }
        report
    });
    for shard_report in shard_reports {
        report.merge(shard_report);
    }
    guarantees::check_in_doubt_count(&histories.run, &mut report);
    report
}
