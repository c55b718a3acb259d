//! P1: each stream's bytes reach the application in order, exactly once, on one machine, and
//! nothing that was acknowledged to the client is lost.

use std::collections::BTreeMap;
use std::fmt;

use quic_handoff_history::{ApplicationRecord, Outcome};
use rangemap::RangeSet;

use super::{fail, survival};
use crate::clients::SentStream;
use crate::connection::Connection;
use crate::{Counts, Run, Violation};

/// One read by an application. The end of the stream sorts after the data at its offset.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Read {
    offset: u64,
    is_end: bool,
    length: u64,
    crc: u32,
    server_id: u16,
}

/// The first `length` bytes of a stream, and whether its FIN follows them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Prefix {
    length: u64,
    has_fin: bool,
}

impl fmt::Display for Prefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let suffix = if self.has_fin { " and the FIN" } else { "" };
        write!(formatter, "{} bytes{suffix}", self.length)
    }
}

pub(super) fn check_streams(
    run: &Run,
    connection: &Connection,
    counts: &mut Counts,
) -> Result<(), Violation> {
    let mut delivered_prefixes = BTreeMap::new();
    let unsent = SentStream::default();
    let has_takeover = run.has_replication && !connection.trace.list_replaced_owners().is_empty();
    for (stream, reads) in group_reads(connection) {
        // An owner that has sent nothing leaves no gap of its own on the wire.
        let has_faulty_reader =
            (reads.iter()).any(|read| run.has_fault_of_node(read.server_id, u64::MAX));
        let may_fail_over =
            run.has_replication && !run.faults.is_empty() && (has_takeover || has_faulty_reader);
        let sent = connection.client.streams.get(&stream).unwrap_or(&unsent);
        match measure_exact_prefix(sent, &reads, may_fail_over) {
            Ok(prefix) => {
                counts.stream_bytes += prefix.length;
                delivered_prefixes.insert(stream, prefix);
            }
            Err(cause) => return fail(connection.end.time_us, format!("stream {stream}: {cause}")),
        }
    }
    if survival::may_have_lost_unread_input(run, connection) || may_outlive_history(connection) {
        return Ok(());
    }
    for (stream, acknowledged) in measure_acknowledged_prefixes(connection) {
        let delivered = delivered_prefixes.get(&stream).copied().unwrap_or_default();
        if delivered < acknowledged && !connection.trace.aborted_uploads.contains(&stream) {
            let description = format!(
                "stream {stream}: {acknowledged} were acknowledged, but the application got {delivered}"
            );
            return fail(connection.end.time_us, description);
        }
    }
    Ok(())
}

/// Whether the client has gone without a close that a node saw, and the history ends before twice
/// the owner's idle timeout. An application that waits to send its reply has then not read on yet.
fn may_outlive_history(connection: &Connection) -> bool {
    let trace = connection.trace;
    let last_packet_us = (trace.received.last().map(|packet| packet.time_us))
        .max(trace.sent.last().map(|packet| packet.time_us));
    let timeout_us = trace.idle_timeout_us.unwrap_or(u64::MAX);
    connection.end.outcome != Outcome::Completed
        && trace.closed_us.is_none()
        && last_packet_us
            .unwrap_or(0)
            .saturating_add(timeout_us.saturating_mul(2))
            > connection.history_end_us
}

fn group_reads(connection: &Connection) -> BTreeMap<u64, Vec<Read>> {
    let mut streams: BTreeMap<u64, Vec<Read>> = BTreeMap::new();
    for &record in &connection.deliveries {
        let (stream, offset, is_end, length, crc, server_id) = match *record {
            ApplicationRecord::Received {
                server_id,
                stream,
                offset,
                length,
                crc,
                ..
            } => (stream, offset, false, length, crc, server_id),
            ApplicationRecord::Finished {
                server_id,
                stream,
                offset,
                ..
            } => (stream, offset, true, 0, 0, server_id),
        };
        streams.entry(stream).or_default().push(Read {
            offset,
            is_end,
            length,
            crc,
            server_id,
        });
    }
    streams.values_mut().for_each(|reads| reads.sort());
    streams
}

/// Returns the prefix of `sent` that `reads` cover exactly once, or once on each node if the connection
/// `may_fail_over`. The replies then show that the surviving state has each byte once.
fn measure_exact_prefix(
    sent: &SentStream,
    reads: &[Read],
    may_fail_over: bool,
) -> Result<Prefix, String> {
    let mut delivered = 0;
    let mut has_ended = false;
    let mut node_prefixes = BTreeMap::new();
    for read in reads {
        let (node, offset) = (read.server_id, read.offset);
        let previous: &mut Prefix =
            (node_prefixes.entry(may_fail_over.then_some(node))).or_default();
        if offset < previous.length || previous.has_fin {
            return Err(format!("node {node} got offset {offset} a second time"));
        }
        if offset > delivered {
            return Err(format!(
                "node {node} got offset {offset}, but no node got {delivered}"
            ));
        }
        let end = offset.saturating_add(read.length);
        let expected = sent.data.get(offset as usize..end as usize);
        if expected.map(crc32fast::hash) != Some(read.crc) {
            return Err(format!(
                "node {node} got bytes {offset}..{end} that the client did not send"
            ));
        }
        if read.is_end && !(sent.is_finished && offset == sent.data.len() as u64) {
            return Err(format!(
                "node {node} saw a clean end at {offset} that the client did not send"
            ));
        }
        (previous.length, previous.has_fin) = (end, read.is_end);
        (delivered, has_ended) = (delivered.max(end), has_ended || read.is_end);
    }
    Ok(Prefix {
        length: delivered,
        has_fin: has_ended,
    })
}

fn measure_acknowledged_prefixes(connection: &Connection) -> impl Iterator<Item = (u64, Prefix)> {
    let trace = connection.trace;
    let mut streams: BTreeMap<u64, (RangeSet<u64>, Option<u64>)> = BTreeMap::new();
    for frame in &trace.stream_frames {
        if trace.acknowledged.contains(&frame.packet_number) {
            let (ranges, final_size) = streams.entry(frame.stream).or_default();
            if !frame.range.is_empty() {
                ranges.insert(frame.range.clone());
            }
            if frame.has_fin {
                *final_size = Some(frame.range.end);
            }
        }
    }
    streams.into_iter().map(|(stream, (ranges, final_size))| {
        let length = ranges.get(&0).map_or(0, |range| range.end);
        let has_fin = final_size == Some(length);
        (stream, Prefix { length, has_fin })
    })
}

/// The replies show that one instance of the application ran at a time, with its state whole.
pub(super) fn check_replies(
    _: &Run,
    connection: &Connection,
    counts: &mut Counts,
) -> Result<(), Violation> {
    let (replies, end) = (&connection.client.replies, connection.end);
    counts.replies += replies.len() as u64;
    if end.outcome == Outcome::Corrupted {
        return fail(end.time_us, format!("a reply was wrong: {}", end.detail));
    }
    let mut request_counts: Vec<(u64, u64)> = replies
        .iter()
        .filter_map(|reply| Some((reply.request_count?, reply.time_us)))
        .collect();
    request_counts.sort_unstable();
    let has_all_replies = end.outcome == Outcome::Completed
        && connection.trace.aborted_uploads.is_empty()
        && !connection.trace.has_aborted_reply;
    let mut previous = 0;
    for (request_count, time_us) in request_counts {
        if request_count == previous || has_all_replies && request_count != previous + 1 {
            return fail(
                time_us,
                format!("request_count {request_count} follows {previous}"),
            );
        }
        previous = request_count;
    }
    Ok(())
}
