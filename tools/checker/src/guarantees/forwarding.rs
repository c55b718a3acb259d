//! P6: packets that reach the old owner are forwarded or held, never dropped or answered with a
//! stateless reset.

use quic_handoff_history::{Outcome, WireRecord};
use rustc_hash::FxHashMap;

use super::fail;
use super::survival::{self, Dependency};
use crate::connection::Connection;
use crate::wire::{KeyId, ReceivedPacket, SentPacket, Trace};
use crate::{Counts, Fault, FaultKind, Promise, Report, Run, Violation};

/// A packet counts as dropped if the owner sends for this long after its arrival, and no ACK frame
/// ever covers it.
pub(super) const ACKNOWLEDGMENT_TIMEOUT_US: u64 = 400_000;

const SILENT_ROUTER_TIMEOUT_US: u64 = 5_000_000;

/// A QUIC packet is never retransmitted, so an ACK frame proves that this very packet was processed.
pub(super) fn check_acknowledgments(
    run: &Run,
    connection: &Connection,
    counts: &mut Counts,
) -> Result<(), Violation> {
    let trace = connection.trace;
    let (Some(confirmed_us), Some(last)) = (trace.confirmed_us, trace.periods.last()) else {
        return Ok(());
    };
    let alive_until_us = last.last_us.min(trace.closed_us.unwrap_or(u64::MAX));
    let alive = confirmed_us..alive_until_us.saturating_sub(ACKNOWLEDGMENT_TIMEOUT_US);
    let (mut result, mut is_dropped_in_doubt) = (Ok(()), false);
    for packet in &trace.received {
        if !packet.is_ack_eliciting
            || !alive.contains(&packet.time_us)
            || !is_redirected(run, trace, packet)
        {
            continue;
        }
        counts.redirected_packets += 1;
        if trace.acknowledged.contains(&packet.number) {
            continue;
        }
        let causes = (run.faults.iter()).filter_map(|it| explain_drop(run, connection, it, packet));
        if let Some(dependency) = causes.min() {
            is_dropped_in_doubt |= dependency == Dependency::InDoubt;
            counts.packets_lost_to_faults += 1;
        } else if result.is_ok() {
            let description = format!(
                "client packet {} reached node {} and was never acknowledged; {}",
                packet.number,
                packet.server_id,
                describe_owners(trace)
            );
            result = fail(packet.time_us, description);
        }
    }
    counts.dropped_in_doubt += u64::from(is_dropped_in_doubt);
    result
}

/// Whether the packet reached a node that was draining, or was not the owner.
fn is_redirected(run: &Run, trace: &Trace, packet: &ReceivedPacket) -> bool {
    let owner = trace.find_period(packet.time_us);
    owner.is_none_or(|owner| owner.server_id != packet.server_id)
        || run.drains.iter().any(|drain| {
            drain.server_id == packet.server_id && drain.overlaps(packet.time_us, packet.time_us)
        })
}

fn explain_drop(
    run: &Run,
    connection: &Connection,
    fault: &Fault,
    packet: &ReceivedPacket,
) -> Option<Dependency> {
    let held_until_us = packet.time_us + ACKNOWLEDGMENT_TIMEOUT_US;
    if !fault.affects_period(packet.time_us, held_until_us) {
        return None;
    }
    let can_drop = match fault.kind {
        // A former owner retransmits what it forwards through other members, unless a second
        // fault cuts that path too.
        FaultKind::PeerLink(first, second) => {
            let has_owned = (connection.trace.periods.iter())
                .any(|it| it.server_id == packet.server_id && it.first_us <= packet.time_us);
            let has_second_fault = (run.faults.iter()).any(|it| {
                ![fault.kind, FaultKind::UnresolvedNeighbor].contains(&it.kind)
                    && it.affects_period(packet.time_us, held_until_us)
            });
            [first, second].contains(&packet.server_id) && (!has_owned || has_second_fault)
        }
        FaultKind::Crash(server_id)
        | FaultKind::Outage(server_id)
        | FaultKind::Degradation(server_id) => {
            return survival::find_dependency(run, connection, fault, server_id);
        }
        FaultKind::BackendPause | FaultKind::ConnectorCrash | FaultKind::UnresolvedNeighbor => {
            false
        }
        // A drain stops waiting for a silent router, which may wake and use its old table.
        FaultKind::Router if fault.duration_us() < SILENT_ROUTER_TIMEOUT_US => false,
        FaultKind::Router => run.drains.iter().any(|drain| {
            drain.server_id == packet.server_id
                && drain.is_safe_to_stop
                && drain.end_us <= packet.time_us
        }),
    };
    can_drop.then_some(Dependency::OnPath)
}

fn describe_owners(trace: &Trace) -> String {
    let periods = trace.periods.iter().take(8).map(|period| {
        let (first_us, last_us) = (period.first_us, period.last_us);
        format!(
            "node {} sent from {first_us} to {last_us} us",
            period.server_id
        )
    });
    periods.collect::<Vec<_>>().join(", ")
}

/// A datagram that no key decrypts is a stateless reset or garbage. A reset is allowed only with
/// the token of a connection that was closed, or lost to a fault and never served again.
pub(super) fn check_undecryptable(
    run: &Run,
    connections: &[Connection],
    undecryptable: &[WireRecord],
    report: &mut Report,
) {
    let mut by_token: FxHashMap<&[u8; 16], &Connection> = FxHashMap::default();
    for connection in connections {
        let tokens = connection.trace.reset_tokens.iter();
        by_token.extend(tokens.map(|token| (token, connection)));
    }
    for record in undecryptable {
        let node = record.server_id;
        let description = match record
            .datagram
            .last_chunk()
            .and_then(|token| by_token.get(token))
        {
            Some(connection) => {
                let closed_us = connection.trace.closed_us.unwrap_or(u64::MAX);
                // An Initial or Handshake packet can belong to a second handshake.
                let later_packet = (connection.trace.sent.iter()).find(|packet| {
                    packet.key > KeyId::Handshake && is_built_after(run, packet, record.time_us)
                });
                if let Some(packet) = later_packet.filter(|_| record.time_us < closed_us) {
                    format!(
                        "{connection}: node {node} sent a stateless reset, but node {} still sent at {} us",
                        packet.server_id, packet.time_us
                    )
                } else if closed_us.min(connection.end.time_us) <= record.time_us
                    || is_lost_to_fault(run, connection)
                {
                    continue;
                } else {
                    format!("{connection}: node {node} sent a stateless reset")
                }
            }
            None => format!(
                "node {node} sent {} bytes to {} that no key decrypts, and that end in no known reset token",
                record.datagram.len(),
                record.client_address
            ),
        };
        report.add_violation(Promise::P6, record.time_us, description);
    }
}

/// Whether a process ran after `time_us` to build `packet`. One that had crashed or was evicted does not count.
fn is_built_after(run: &Run, packet: &SentPacket, time_us: u64) -> bool {
    let may_be_queued = run.faults.iter().any(|fault| {
        fault.kind == FaultKind::Crash(packet.server_id)
            && fault.start_us <= time_us
            && packet.time_us <= survival::compute_last_send_time(fault)
    });
    packet.time_us > time_us + run.clock_uncertainty_us && !may_be_queued
}

/// A client can close its connection while a reset is on its way. The fault must then be one that
/// would have explained the reset's arrival.
fn is_lost_to_fault(run: &Run, connection: &Connection) -> bool {
    let mut end = connection.end;
    if matches!(end.outcome, Outcome::Completed | Outcome::Abandoned) {
        end.outcome = Outcome::Reset;
    }
    let connection = Connection {
        end,
        deliveries: Vec::new(),
        ..*connection
    };
    survival::explain_loss(run, &connection).is_some()
}
