//! Joins the three histories into one view of each connection.

use std::fmt;

use quic_handoff_history::ApplicationRecord;
use rustc_hash::FxHashMap;

use crate::clients::{Client, End};
use crate::connection_id::IdDecoder;
use crate::wire::Trace;
use crate::{Histories, Promise, Report};

/// One connection, as its client, the applications and the wire saw it.
pub(crate) struct Connection<'a> {
    pub client: &'a Client<'a>,
    pub end: End<'a>,
    pub key: Option<u64>,
    pub deliveries: Vec<&'a ApplicationRecord>,
    pub trace: &'a Trace,
    /// The time of the run's last datagram, of any connection.
    pub history_end_us: u64,
}

impl fmt::Display for Connection<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "connection {}", self.client.number)?;
        if let Some(key) = self.key {
            write!(formatter, " (key {key:014x})")?;
        }
        Ok(())
    }
}

/// Stands for a connection of which no packet reached a node.
static EMPTY_TRACE: std::sync::LazyLock<Trace> = std::sync::LazyLock::new(Trace::default);

/// Matches the histories up, and reports whatever one of them has and another lacks.
pub(crate) fn join_histories<'a>(
    histories: &'a Histories<'_>,
    clients: &'a [Client<'a>],
    traces: &'a [Trace],
    report: &mut Report,
) -> Vec<Connection<'a>> {
    let mut traces: FxHashMap<&[u8], &Trace> = traces
        .iter()
        .map(|trace| (&trace.original_destination_id[..], trace))
        .collect();
    let mut deliveries: FxHashMap<u64, Vec<&ApplicationRecord>> = FxHashMap::default();
    for record in &histories.applications {
        let (ApplicationRecord::Received { connection_key, .. }
        | ApplicationRecord::Finished { connection_key, .. }) = *record;
        deliveries.entry(connection_key).or_default().push(record);
    }
    let id_decoder = IdDecoder::new(&histories.run.connection_id_key);

    let history_end_us = (histories.wire.iter()).fold(0, |end_us, it| end_us.max(it.time_us));
    let mut connections = Vec::new();
    for client in clients {
        let trace = traces.remove(client.initial_destination_id);
        let trace = trace.unwrap_or(&EMPTY_TRACE);
        let key = trace.accepted_source_id.as_ref();
        let key = key.and_then(|id| id_decoder.decode_connection_key(id));
        let deliveries = key.and_then(|key| deliveries.remove(&key));
        let Some(end) = client.end else {
            let description = format!("connection {} has no Ended record", client.number);
            report.add_violation(Promise::Evidence, client.opened_us, description);
            continue;
        };
        connections.push(Connection {
            client,
            end,
            key,
            deliveries: deliveries.unwrap_or_default(),
            trace,
            history_end_us,
        });
    }
    for key in deliveries.keys() {
        let description = format!("no client matches the application's connection key {key:014x}");
        report.add_violation(Promise::Evidence, u64::MAX, description);
    }
    for id in traces.keys() {
        let id = hex::encode(id);
        let description = format!("no client matches the Initial packets for connection ID {id}");
        report.add_violation(Promise::Evidence, u64::MAX, description);
    }
    connections
}
